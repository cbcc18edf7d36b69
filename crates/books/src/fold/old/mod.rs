//! What releases 0.1.0 to 0.4.0 stored, and what the importer's records do to the books.
//!
//! `slots` and `page` have the old encodings in the overlay, `store` those on disk, and `record` the fold. Records may
//! repeat, and the first for a page, a coin or an id holds.
//!
//! A watch-only copy cannot log. It *previews* what is certain, and leaves the other logged tables alone.

mod coins;
mod drafts;
#[cfg(test)]
mod formats;
mod hidden_sales;
mod ids;
mod intents;
mod invoices;
mod keepsakes;
mod letters;
mod page;
mod progress;
mod record;
mod sales;
mod slots;
mod spends;
mod store;

pub use hidden_sales::{FIRST_LATE_RANK, Hidden};
pub use intents::Certainty;
pub use invoices::OldLine;
pub use page::Item;
pub(crate) use progress::Import;
pub use record::{Content, Record};
pub use slots::{Intent, Lasting, Pointer, Value, life_of};
