//! The payouts of releases up to 0.6.0, and how they become items.
//!
//! ```text
//! rows       how those releases bound rows to payments' ids
//! register   their part of the fold, up to the fence
//! adopt      at the fence, booked rows become items
//! unbooked   what releases up to 0.2.0 paid, which booked nothing
//! unadopted  how the guard sees that
//! runs       how a run books it, and what else it asks of earlier releases
//! cancel     what a cancel finds
//! ```

mod adopt;
mod cancel;
mod register;
mod rows;
mod runs;
#[cfg(test)]
mod tests;
mod unadopted;
mod unbooked;

pub(super) use adopt::ADOPTED;
pub(crate) use register::Book;
pub(crate) use rows::Booking;
pub(super) use runs::Looks;
pub(super) use unadopted::Unadopted;
