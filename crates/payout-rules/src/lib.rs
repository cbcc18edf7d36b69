//! The rules of payouts. They keep no state: a [`File`] and a [`Past`] give a [`Plan`] or an [`Objection`].
//!
//! That an item pays at most once is the promise of the wallet's fold, and rests on nothing here. These
//! rules keep one debt from becoming two items. Only an id tells next month's payroll from a slip, so they
//! guess, and for that reason they only refuse.
//!
//! ```text
//! rows       rows and their marks
//! names      payouts' ids, and files' digests
//! past       what the rules ask about earlier payouts
//! matching   which row is which item
//! plan       a run, an amendment and a look
//! guard      rows that may repeat a payment
//! requests   rows that are payment requests
//! calendar   which payouts a month follows on purpose (months)
//! objection  why nothing is paid, and what to do
//! ```

mod calendar;
mod guard;
mod matching;
mod months;
mod names;
mod objection;
mod past;
mod plan;
mod requests;
mod rows;

pub use months::names_near;
pub use names::{Digest, MAX_NAME_BYTES, Name};
pub use objection::{Objection, Problems, Refusal};
pub use past::{Dealing, Item, Past, Place, Single, State, Summary};
pub use plan::{Ask, Plan, amend, compare, run};
pub use rows::{Contents, File, Mark, Payee, Request, Row, Wording};
