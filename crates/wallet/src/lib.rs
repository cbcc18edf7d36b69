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
mod choose;
mod claim;
mod clock;
mod dispatch;
mod finality;
mod flushing;
mod freshness;
mod inboxes;
mod live;
mod log;
mod migrate;
mod moments;
mod online;
mod order;
mod pace;
mod payees;
pub mod payout;
mod place;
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

pub use attachments::MAX_ATTACHMENT_BYTES;
pub use balance::{Balance, LastBalance};
pub use claim::treasury_delivery;
pub use clock::Clock;
pub use finality::{Finality, finality};
pub use order::{
    Asking, Fingerprint, IdPeek, IdUse, OpenOrder, OrderState, RefusedOrder, Seen, Twins, Waiting,
};
pub use payout::Cancelled;
pub use place::Place;
pub use proof::{PaymentProof, ProofError};
pub use rescue::{RescueError, RescueReport};
pub use sync::SyncReport;
pub use thistle_books::old::OldLine;
pub use thistle_books::{
    Attachment, Bookmark, COMPLETED_PREFIX, Completion, Entry, INVOICE_PREFIX, InvalidPayment,
    Kind, MAX_ADDRESSES, MAX_ID_BYTES, MAX_RECIPIENTS, MAX_REFUSED_ORDERS, Past, Payee, Payment,
    Receipt, Recipient, Seed, SendError, StopsHeard, Terms, Trade, WalletError, address_of,
};
pub use thistle_money::{Counted, PaymentUri, UriError};
pub use wallet::{Config, Wallet};
