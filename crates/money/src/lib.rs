//! The money rules, with no I/O. `docs/money.md` gives the formats.
//!
//! What a node checks:
//! - a [`Transaction`] turns inputs into outputs of the same total;
//! - a [`Spend`] is one input's signature of it, with the [`Origin`] that shows who paid that input;
//! - each spend pays a [`Lock`], whose settle makes it final;
//! - a [`BurnProof`] shows that one key signed two transactions;
//! - [`Genesis`] is where all money comes from.
//!
//! What a wallet does:
//! - [`ViewKeys::pay`] builds a [`Payment`] to some [`WalletAddress`]es, with a [`Note`] for each;
//! - [`ViewKeys::steer`] first keeps its keys away from addresses that are out of reach;
//! - [`ViewKeys::open`] turns a note into a [`Coin`];
//! - [`WalletKeys::sign`] makes the spends.

mod address;
mod amount;
mod assembled;
mod burn;
mod counted;
mod delivery;
mod deposit;
mod error;
mod genesis;
mod ids;
mod keys;
mod lock;
mod note;
mod origin;
mod payment;
mod receiver;
mod sealer;
mod spend;
pub mod text;
mod trail;
mod transaction;
mod tree;
mod uri;

pub use address::{AddressError, PublicKeys, WalletAddress};
pub use amount::{Amount, AmountError};
pub use assembled::Assembled;
pub use burn::{BurnError, BurnProof};
pub use counted::{Counted, Serial};
pub use delivery::Delivery;
pub use deposit::Deposit;
pub use error::SpendError;
pub use genesis::{Genesis, GenesisError, GenesisTree, MAX_GENESIS_OUTPUTS};
pub use ids::{Address, NetworkId, OneTimeKey, TxId};
pub use keys::{Coin, Collection, DeskSecret, ViewKeys, WalletKeys};
pub use lock::Lock;
pub use note::{MAX_MEMO_BYTES, NOTE_BYTES, Note, NoteError, NoteVersion, SHORT_NOTE_BYTES};
pub use origin::{Origin, Parents};
pub use payment::{COUNTERS, Draft, Paid, PaidKeys, PayError, Payee, Payment, Steering};
pub use receiver::{Received, Receiver};
pub use sealer::{Hint, Sealer};
pub use spend::{Body, Checked, Compact, Signed, Spend};
pub use trail::{MAX_SHORTCUTS, Trail};
pub use transaction::{
    Effect, Input, MAX_INPUTS, MAX_OUTPUTS, Outcome, Output, Source, Summary, Transaction,
};
pub use tree::{Proof, Subtree};
pub use uri::{PaymentUri, UriError};
