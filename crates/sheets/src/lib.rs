//! What a treasurer keeps in spreadsheets: payout files, their results, and a wallet's history and contacts.
//! The command line, the HTTP API and the library all read and write them here.

mod cells;
mod contacts;
mod form;
mod headings;
pub mod history;
mod memos;
mod numbers;
mod record;
mod results;
mod search;
mod sheet;
mod shifts;
mod widths;

pub use cells::inert;
pub use contacts::{Contact, ContactError, Contacts};
pub use numbers::DecimalMark;
pub use results::{Changes, Collection, Dropped, Report, RowResult, Summary};
pub use search::Search;
pub use sheet::{Line, Row, Sheet};
