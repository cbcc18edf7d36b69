//! A wallet: async code on a [`Client`](thistle_client::Client) and a
//! [`Store`](thistle_store::Store), with no I/O of its own.
//!
//! The store is only a cache. Everything that keeps money safe is in the overlay, so a crash, an old
//! backup, a second copy and a restore from the seed are all one case: a wallet that knows too little.
//!
//! A payment goes through these modules:
//!
//! ```text
//! order     takes the idempotency key's slot, and queues the payment or has it refused
//! dispatch  puts queued payments and ready coins (pool, choose) into an intent
//! slots     has every slot decided for that intent, while the notes are posted (outbox)
//! transfer  signs, and writes the spends
//! claim     at the recipient: opens the note, and settles it
//! archive   at both ends: records what happened, so that notes can be cleared
//! ```
//!
//! `finality` says what is final, `freshness` what is up to date, and `search` gets a copy there.

mod abandoned;
mod addresses;
mod archive;
mod attachments;
mod balance;
pub mod bookings;
mod books;
mod choose;
mod chronicle;
mod claim;
mod clock;
mod deeds;
mod dispatch;
mod error;
mod finality;
#[cfg(test)]
mod formats;
mod freshness;
mod gaps;
mod held;
mod history;
mod holes;
mod inboxes;
mod intent;
mod keyring;
mod leases;
mod online;
mod order;
mod outbox;
mod pages;
mod payment;
mod pool;
mod proof;
mod pursuits;
mod register;
mod search;
mod slots;
mod summaries;
mod survey;
mod sync;
mod tending;
mod terms;
mod tight;
mod transfer;
mod turns;
mod undecided;
mod uri;
mod wallet;

pub use addresses::MAX_ADDRESSES;
pub use attachments::{Attachment, MAX_ATTACHMENT_BYTES};
pub use balance::Balance;
pub use chronicle::Fact;
pub use claim::treasury_delivery;
pub use clock::Clock;
pub use deeds::Deed;
pub use error::{InvalidPayment, SendError, WalletError};
pub use finality::{Finality, finality};
pub use history::{Entry, Kind};
pub use keyring::{Seed, address_of};
pub use order::{
    Cancelled, IdPeek, IdUse, MAX_EARLY_IDS, MAX_REFUSED_ORDERS, OpenOrder, OrderState,
    RefusedOrder, Waiting,
};
pub use payment::{MAX_ID_BYTES, MAX_RECIPIENTS, Payee, Payment, Receipt, Recipient};
pub use proof::{PaymentProof, ProofError};
pub use register::{MAX_REGISTER_PAGE_BYTES, RegisterEnd};
pub use sync::SyncReport;
pub use terms::{INVOICE_PREFIX, Past, Terms};
pub use uri::{PaymentUri, UriError};
pub use wallet::{Config, Wallet};
