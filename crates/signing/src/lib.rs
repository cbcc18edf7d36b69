//! Offline signing. A *desk* is online and cannot spend. It writes an [`Unsigned`] plan, which a *signer* with
//! the seed turns into a [`Signed`] one. Nothing here sends, waits or touches a disk.
//!
//! A plan holds only coins and rows. It has no transaction, no change and no sum, so a desk has no place for an
//! output that the signer does not show.
//!
//! ```text
//! plan     what a desk asks for
//! tree     the transactions that follow from it
//! signed   the signer's checks, and its signatures
//! journal  never one coin, id or row for two transactions
//! review   what the signer shows
//! file     both files' frame
//! ```

mod file;
mod journal;
mod plan;
mod review;
mod signed;
mod tree;

pub use file::{File, FileError, MAX_FILE_BYTES};
pub use journal::{Clash, Conflict, Journal};
pub use plan::{MAX_BATCHES, MAX_COINS, MAX_ROWS, PlanError, Purpose, Row, Unsigned, digest_of};
pub use review::{Review, ShownRow, Summary};
pub use signed::{Checked, PlanName, Signed};
pub use thistle_books::Conditions;
