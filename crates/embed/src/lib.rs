//! A Thistle wallet inside your program.
//!
//! A [`Handle`] creates, restores or opens a wallet's folder, the same one that `thistle wallet` uses. The
//! wallet runs on a thread of its own, where it collects payments as they arrive. Clone the handle, and
//! send it to any thread.
//!
//! Each call starts at once and gives a [`Reply`]: `.await` it on any async runtime, or
//! [`.wait()`](Reply::wait) for it on a plain thread.
//!
//! ```no_run
//! use thistle_embed::{Amount, Cursor, Handle, Pay};
//!
//! # fn main() -> Result<(), Box<dyn std::error::Error>> {
//! # let supplier = "";
//! let wallet = Handle::open("shop", "correct horse").wait()?;
//!
//! // An id pays once, however often it is sent, and from whichever copy of the wallet.
//! match wallet.pay(Pay::new("order-17", supplier, "2.5".parse::<Amount>()?)).wait() {
//!     Ok(receipt) => println!("paid, with key {}", receipt.outputs[0].key),
//!     Err(error) if error.is_refusal() => println!("not paid: {error}"),
//!     Err(error) if error.is_conflict() => println!("see what was paid before: {error}"),
//!     Err(error) if error.is_invalid() => println!("correct it, and keep its id: {error}"),
//!     Err(error) => println!("not known yet, so send the same again: {error}"),
//! }
//!
//! // Save each cursor together with what you do about its payment, and start from it next time.
//! for payment in wallet.receipts(Cursor::START) {
//!     let payment = payment?;
//!     println!("{} tokens for {:?}, up to {}", payment.amount, payment.memo, payment.cursor);
//! }
//! # Ok(()) }
//! ```
//!
//! [`local`] has the parts beneath the handle, for a program that drives the wallet on its own thread.
//! Folders, sockets and threads need Unix. The rest also builds for a browser.

mod calls;
#[cfg(unix)]
mod cancels;
mod clock;
mod contacts;
#[cfg(unix)]
mod directory;
mod error;
mod export;
mod gate;
mod handle;
#[cfg(unix)]
mod head_start;
mod inquiries;
#[cfg(unix)]
mod journal;
#[cfg(unix)]
mod opening;
mod pay;
mod payouts;
mod plans;
mod receipts;
mod reply;
mod requests;
mod rescue;
mod secret;
#[cfg(unix)]
mod seeds;
#[cfg(unix)]
mod session;
#[cfg(unix)]
mod signer;
#[cfg(unix)]
mod stops;
mod sweeps;
mod treasury;
mod turns;
mod vault;

pub use contacts::ContactList;
pub use error::Error;
pub use export::Export;
pub use handle::Handle;
#[cfg(unix)]
pub use opening::SeedWords;
pub use pay::Pay;
pub use payouts::Payout;
pub use plans::Submission;
pub use receipts::{Cursor, Incoming, Receipts};
pub use reply::Reply;
pub use requests::new_request;
#[cfg(unix)]
pub use signer::{JournalEntry, Proposal, Signer};
pub use sweeps::PayAll;
pub use thistle_money::{Amount, OneTimeKey, WalletAddress};
pub use thistle_sheets::history::{Day, Form as HistoryForm, NoDay, Query as HistoryQuery};
pub use thistle_sheets::{
    Changes, Collection, Contact, ContactError, DecimalMark, Dropped, Line, Report, RowResult,
    Search, Sheet, Summary as PayoutSummary,
};
pub use thistle_signing::{
    Conflict, File as PlanFile, FileError as PlanFileError, MAX_FILE_BYTES as MAX_PLAN_BYTES,
    PlanError, PlanName, Review, ShownRow, Signed, Summary as PlanSummary, Unsigned, digest_of,
};
pub use thistle_wallet::payout::{
    Failure as PayoutFailure, Objection, PlanningError, Status as RowStatus,
};
pub use thistle_wallet::{
    Asking, Balance, Counted, Entry, Incomplete, Kind, OpenOrder, OrderState, Outcome, Payee,
    Payment, PaymentProof, PaymentUri, ProofError, Receipt, Recipient, RescueError, RescueReport,
    Risk, SendError, SubmitError, SyncReport, UnpaidPayout, Untold, Waiting, Wallet, WalletError,
};
pub use treasury::{Ended, Payouts};

/// A wallet on the calling thread, as the command line runs it. A [`Handle`]'s thread does the same.
pub mod local {
    pub use crate::clock::unix_ms;
    #[cfg(unix)]
    pub use crate::directory::Directory;
    pub use crate::gate::{Due, Gate, Pass};
    pub use crate::handle::Desk;
    pub use crate::inquiries::sole_key;
    #[cfg(unix)]
    pub use crate::journal::{JournalFolder, note_files_in, read_plan_file, signed_files_in};
    pub use crate::payouts::for_programs;
    pub use crate::plans::{check_desk, note_shown, pay_plan, with_errands};
    pub use crate::secret::{Secret, new_seed, seed_words, unwrapped};
    #[cfg(unix)]
    pub use crate::session::{Past, Session};
    pub use crate::sweeps::{amount_under, sweep_as};
    pub use crate::treasury::{end_payout, list_payouts};
    pub use crate::vault::{Passphrase, composed};
}
