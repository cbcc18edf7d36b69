//! A wallet: async code on a [`Client`](thistle_client::Client) and a
//! [`Store`](thistle_store::Store), with no I/O of its own.
//!
//! The store is only a cache, plus the orders and cancels that are not logged yet. Everything that keeps
//! money safe is in the wallet's one log, so a crash, an old backup, a second copy and a restore from the
//! seed are all one case: a wallet that has yet to read on.
//!
//! A payment goes through these modules:
//!
//! ```text
//! order      looks its id up, and queues the payment or has it refused
//! dispatch   puts queued payments and coins (choose, probe) into an intent
//! proposing  gives that to the log, while the notes are posted (telling)
//! log        decides whether it counts
//! transfer   signs, writes the spends, and waits for the notes
//! claim      at the recipient: opens the note, settles it, and logs that
//! ```
//!
//! `finality` says what is final, `freshness` what is up to date, and `search` gets a copy there.

mod addresses;
mod attachments;
mod balance;
mod bookmark;
mod books;
mod choose;
mod claim;
mod clock;
mod dispatch;
mod error;
mod finality;
mod flushing;
#[cfg(test)]
mod formats;
mod freshness;
mod history;
mod inboxes;
mod keyring;
mod live;
mod log;
mod migrate;
mod moments;
mod online;
mod order;
mod pace;
mod payees;
mod payment;
pub mod payout;
mod place;
mod plan;
mod pool;
mod probe;
mod proof;
mod proposing;
mod rescue;
mod search;
mod settles;
mod stalls;
mod sync;
mod telling;
mod tending;
mod terms;
mod thaw;
mod trade;
mod transfer;
mod wallet;

pub use addresses::MAX_ADDRESSES;
pub use attachments::{Attachment, MAX_ATTACHMENT_BYTES};
pub use balance::{Balance, LastBalance};
pub use bookmark::Bookmark;
pub use books::StopsHeard;
pub use claim::treasury_delivery;
pub use clock::Clock;
pub use error::{InvalidPayment, SendError, WalletError};
pub use finality::{Finality, finality};
pub use history::{Entry, Kind};
pub use keyring::{Seed, address_of};
pub use migrate::OldLine;
pub use order::{
    Asking, Fingerprint, IdPeek, IdUse, MAX_REFUSED_ORDERS, OpenOrder, OrderState, RefusedOrder,
    Waiting,
};
pub use payment::{MAX_ID_BYTES, MAX_RECIPIENTS, Payee, Payment, Receipt, Recipient};
pub use payout::Cancelled;
pub use place::Place;
pub use proof::{PaymentProof, ProofError};
pub use rescue::{RescueError, RescueReport};
pub use sync::SyncReport;
pub use terms::{COMPLETED_PREFIX, Completion, INVOICE_PREFIX, Past, Terms};
pub use thistle_money::{Counted, PaymentUri, UriError};
pub use trade::Trade;
pub use wallet::{Config, Wallet};
