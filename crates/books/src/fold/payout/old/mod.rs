//! The payouts of releases up to 0.6.0, and how they become items.
//!
//! ```text
//! rows      how those releases bound rows to payments' ids
//! register  their part of the fold, up to the fence
//! adopt     at the fence, booked rows become items
//! unbooked  what releases up to 0.2.0 paid, which booked nothing
//! ```

mod adopt;
mod register;
mod rows;
#[cfg(test)]
mod tests;
mod unbooked;

pub use adopt::birth;
pub use register::{Book, Knowledge};
pub use rows::{Booking, Name};
pub use unbooked::OldFile;
