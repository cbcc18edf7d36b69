//! Payouts: named lists of *items*, each of which pays at most once.
//!
//! ```text
//! record   what the log says of payouts
//! items    how they are stored
//! batch    the id by which an intent names items
//! fold     which records count: the promise rests on this file alone
//! rows     the rows in the log
//! old      the payouts of releases up to 0.6.0, and how they become items
//! ```

mod batch;
mod fold;
#[cfg(test)]
mod fold_tests;
mod items;
pub mod old;
mod record;
mod rows;

pub use batch::{Batch, ROWS_PER_BATCH, is_batch};
pub use fold::AFTER_FENCE;
pub use items::{Item, Key, Standing, State, Terms, key_of};
pub use record::{Cancel, Change, Record, TightRow};
pub use rows::Part;
