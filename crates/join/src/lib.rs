//! Buying a seat: pay the price to the node's own key, agree on a draw, sign the ticket and the draw, open it.
//!
//! [`join`] may be dropped or killed at any point and called again. The payment happens once
//! (`paying`). The draw is decided in the overlay before it is signed (`orders`). From then
//! on the drawing group needs no help, and keeps the result for as long as it takes.
//!
//! A seat outlives its node, so an operator first looks for [`vacancies`] among those that it has.

mod disputes;
mod error;
mod journey;
mod orders;
mod paying;
mod progress;
mod rounds;
mod stalls;
mod starts;
mod tenancy;
pub mod vacancies;
mod waiving;

pub use error::JoinError;
pub use journey::{Step, join, join_unmarked, redeem};
pub use paying::is_unpaid;
pub use stalls::avoids_stalls;
pub use starts::{first_address, note_start};
pub use tenancy::{Home, Tenant, register, release, renounce};
