//! A wallet: async code on a [`Client`](thistle_client::Client) and a
//! [`Store`](thistle_store::Store), with no I/O of its own.
//!
//! The store is only a cache, plus the orders and cancels that are not logged yet. Everything that keeps
//! money safe is in the wallet's one log, so a crash, an old backup, a second copy and a restore from the
//! seed are all one case: a wallet that has yet to read on.
//!
//! Each part owns its state, and calls only those below it. News goes up as an event, through `wallet`.
//!
//! ```text
//! wallet      the handle
//! rescue      moves the coins out of a wallet whose log is lost
//! trips       logs what was signed elsewhere
//! sweeps      counts what "all" is
//! payout      runs of payouts
//! watching    searches, syncs, and being online
//! orders      looks an id up, and queues the payment or has it refused
//! dispatcher  puts queued payments and coins into intents
//! receiving   opens a note, settles it, and credits it
//! old         imports what releases up to 0.4.0 left
//! transfers   signs a decided intent, writes its spends, and posts its notes
//! context     the keys, the client, the log, the books and the tasks
//! ```

mod context;
mod dispatcher;
mod old;
mod orders;
pub mod payout;
mod receiving;
mod rescue;
mod sweeps;
mod transfers;
mod trips;
mod wallet;
mod watching;

pub use context::{Clock, Config, Finality, finality};
pub use dispatcher::{Balance, HeadStart, LastBalance, Started};
pub use orders::{
    Asking, Fingerprint, Look, OpenOrder, OrderState, Outcome, RefusedOrder, SWEEP_PREFIX, Seen,
    Twins,
};
pub use payout::Cancelled;
pub use receiving::{InvoicePlace, treasury_delivery};
pub use rescue::{RescueError, RescueReport, Risk, UnpaidPayout, Untold};
pub use sweeps::{Leaving, Sweep};
pub use thistle_books::old::OldLine;
pub use thistle_books::{
    Attachment, Bookmark, COMPLETED_PREFIX, Completion, Conditions, DeskKey, Entry, Errands,
    INVOICE_PREFIX, InvalidPayment, Kind, MAX_ADDRESSES, MAX_ID_BYTES, MAX_RECIPIENTS,
    MAX_REFUSED_ORDERS, Past, Payee, Payment, Receipt, Recipient, Seed, SendError, SignedErrands,
    StopsHeard, SubmitError, Terms, Trade, WalletError, address_of,
};
pub use thistle_money::{Counted, PaymentUri, UriError};
pub use transfers::{PaymentProof, ProofError, Waiting};
pub use trips::Submitted;
pub use wallet::{MAX_ATTACHMENT_BYTES, Place, Wallet};
pub use watching::{Incomplete, SyncReport};
