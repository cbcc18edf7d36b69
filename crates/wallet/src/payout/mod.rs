//! Payouts: named lists of *items*, each of which pays at most once, whichever copies run it and wherever
//! they are killed.
//!
//! ```text
//! record   what the log says of payouts
//! items    how they are stored
//! batch    the id by which an intent names items
//! fold     which records count: the promise rests on this file alone
//! rows     the rows in the log, and their way there
//! past     the books, as the guard in `thistle-payout-rules` needs them
//! funds    refuses what the wallet cannot afford
//! booking  a run, up to its first payment
//! paying   its batches
//! results  what became of each row
//! listing  all payouts
//! cancel   holding a payout by its name, and ending it
//! old      the payouts of releases up to 0.6.0, and how they become items
//! ```

mod batch;
mod booking;
mod cancel;
mod fold;
#[cfg(test)]
mod fold_tests;
mod funds;
mod items;
mod listing;
pub(crate) mod old;
mod past;
mod paying;
mod record;
mod results;
mod rows;

pub(crate) use batch::Batch;
pub use batch::{ROWS_PER_BATCH, is_batch};
pub use booking::{Aim, Booked, Dropped, Edits, Payout, PayoutError};
pub use cancel::{Cancelled, Ended};
pub use listing::Overview;
pub use paying::Failure;
pub(crate) use record::Record;
pub use results::{Rehearsal, Results, RowResult, Status};
pub use thistle_payout_rules::{Digest, MAX_NAME_BYTES, Name, Objection, Problems, Request, Row};

/// What this copy is doing with payouts. None of it is stored.
#[derive(Default)]
pub(crate) struct Payouts {
    cancels: cancel::Cancels,
    /// The batches that each run is going to pay, with their totals.
    dues: crate::live::Live<Vec<(String, thistle_money::Amount)>>,
    /// The payouts that a run is paying.
    paying: crate::live::Live<Name>,
    /// How many entries had been folded when old payouts were last listed as items.
    previewed: std::cell::Cell<Option<u64>>,
}
