//! What the entries of a wallet's log can say. `income` and `tight` have their parts.

mod chores;
mod income;
mod plain;
mod record;
mod signed;
mod tight;

pub use chores::Chore;
pub use income::{Arrival, Income};
pub use plain::Plain;
pub use record::{Intent, Record, Sum};
pub use signed::{Signatures, Signed};
pub use tight::{TightArrival, TightCoin, TightPlan};
