//! A wallet's books: its store, the records of its log, and the fold that decides which of those count. Nothing here
//! sends, waits or reads a clock. A change leaves [events](Event), from which the wallet learns what to do next.
//!
//! ```text
//! payment, order, plan, claim, history   what is stored
//! log     the records
//! fold    what each does. Only this module can write the logged tables
//! books   this copy's own tables, which may be ahead of the log
//! ```
//!
//! The wallet can read what the log has said,
//!
//! ```
//! # fn f(books: &mut thistle_books::Books, key: &thistle_money::OneTimeKey) {
//! let _ = books.is_coin_used(key);
//! # }
//! ```
//!
//! but can neither say it nor reach the store:
//!
//! ```compile_fail,E0624
//! # fn f(books: &mut thistle_books::Books, key: &thistle_money::OneTimeKey) {
//! books.log_use(key);
//! # }
//! ```
//!
//! ```compile_fail,E0616
//! # fn f(books: &mut thistle_books::Books) {
//! let _ = &books.store;
//! # }
//! ```

#![expect(missing_docs, reason = "only `thistle-wallet` uses it, and has the manual")]

mod books;
mod claim;
mod conditions;
mod errands;
mod error;
mod event;
mod fold;
mod history;
mod keyring;
pub mod log;
mod order;
mod payment;
mod plan;

pub use books::{
    Attachment, Author, Bookmark, Books, COMPLETED_PREFIX, Completion, End, Fate, INVOICE_PREFIX,
    Kept, MAX_ADDRESSES, MAX_REFUSED_ORDERS, NameCancel, Open, Past, Placed, Presigned, Request,
    Seen, StopsHeard, Terms, Trade, Unpaid, completion_by, may_pay_request, missing,
    names_its_request,
};
pub use claim::{Claim, Finding};
pub use conditions::Conditions;
pub use errands::{Errands, MAX_ERRANDS, SignedErrands, Uncleared};
pub use error::{InvalidPayment, SendError, SubmitError, WalletError};
pub use event::Event;
pub use fold::{DAY_MS, IdState, Stage, Tree, old, payout};
pub use history::{Cause, Direction, Entry, Kind, Posting};
pub use keyring::{DeskKey, Keyring, Power, Seed, address_of};
pub use order::{Life, Refusal, Remark, Stop, cancel_of, is_derived, is_lookalike};
pub use payment::{
    Destination, Line, MAX_ID_BYTES, MAX_RECIPIENTS, Order, Payee, Payment, Receipt, Recipient,
};
pub use plan::{Built, Plan};
