//! Payouts: named lists of *items*, each of which pays at most once, whichever copies run it and wherever
//! they are killed.
//!
//! ```text
//! rows     their way into the log
//! past     the books, as the guard in `thistle-payout-rules` needs them
//! funds    refuses what the wallet cannot afford
//! booking  a run, up to its first payment
//! paying   its batches
//! unsigned a desk's plans, for a payout or a single payment
//! results  what became of each row
//! listing  all payouts
//! cancel   holding a payout by its name, and ending it
//! old      the payouts of releases up to 0.6.0, and how they become items
//! ```

mod booking;
mod cancel;
mod funds;
mod listing;
mod live;
mod old;
mod past;
mod paying;
mod results;
mod rows;
mod unsigned;

use std::cell::Cell;

use thistle_money::Amount;

pub use booking::{Aim, Booked, Dropped, Edits, Payout, PayoutError};
pub use cancel::{Cancelled, Ended};
pub use listing::Overview;
pub use paying::Failure;
pub use results::{Rehearsal, Results, RowResult, Status};
pub use thistle_books::payout::{ROWS_PER_BATCH, is_batch};
pub use thistle_payout_rules::{Digest, MAX_NAME_BYTES, Name, Objection, Problems, Request, Row};
pub use unsigned::PlanningError;

use crate::context::part;
use crate::dispatcher::Dispatcher;
use crate::old::Old;
use crate::orders::Orders;
use crate::transfers::Transfers;
use crate::watching::Watching;
use live::Live;

part! {
    /// What this copy is doing with payouts. None of it is stored.
    pub(crate) struct Payouts(
        context, transfers: Transfers, old: Old, dispatcher: Dispatcher, orders: Orders, watching: Watching
    ) {
        cancels: cancel::Cancels,
        /// The batches that each run is going to pay, with their totals.
        dues: Live<Vec<(String, Amount)>>,
        /// The payouts that a run is paying.
        paying: Live<Name>,
        /// How many entries had been folded when old payouts were last listed as items.
        previewed: Cell<Option<u64>>,
    }
}
