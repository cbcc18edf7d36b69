//! One sequence of opaque entries, on which all copies of a wallet agree. See `docs/log.md`.
//!
//! The log's one changing part, the *head*, is kept in three slots, its *homes*. Older entries lie
//! in *pages* that never change. Copies take turns to lead, by Paxos over whole heads.
//!
//! From the bottom up: `keys` says where things lie and `format` and `text` what they hold. `homes`, `storer`
//! and `fetcher` reach the network. `catch_up` folds what a head leads to. `reading` and `leading` are the two
//! loops of a `run`, and serve what callers ask through a [`Log`]. `backup` keeps the third home current for
//! `salvage`, which takes their place in a log that is given up.
//! `moving` has a log go on under another key, and `advance` lets a run bid before it has its keys.

mod advance;
mod backup;
mod catch_up;
mod cursor;
pub mod decoders;
mod draft;
mod fetcher;
mod format;
mod homes;
mod keys;
mod leading;
mod log;
mod moving;
mod outbox;
mod pending;
mod reading;
mod run;
mod salvage;
mod storer;
mod term;
mod text;
mod turns;
mod window;

use thistle_client::Client;
use thistle_crypto::PublicKey;

pub use advance::{Advance, SentAdvance};
pub use backup::Haste;
pub use cursor::Cursor;
pub use keys::{Keys, Signer};
pub use log::{Log, Reading};
pub use moving::{NextKey, Opening};
pub use pending::{Appending, Kind, Outcome, Priority, Verdict};

/// The longest entry.
pub const MAX_ENTRY_BYTES: usize = 16 << 20;

/// The log's user.
pub trait Owner {
    /// The way to the network.
    fn client(&self) -> Client;

    /// The wall clock. A wrong one costs only time.
    fn unix_ms(&self) -> u64;

    /// Takes the next decided entries, each exactly once and in order, and stores `cursor` in the same
    /// write. `first` is the number of `entries[0]`. The list is empty if only the cursor has changed.
    /// It may call [`Log::append`]. An error ends the log with [`Error::Halted`].
    fn fold(&self, first: u64, entries: &[Vec<u8>], cursor: &Cursor) -> Result<(), Halted>;

    /// Whether no copy is of release 0.6.0 or earlier. Heads are then appended to, which would stop such a copy.
    fn may_append(&self) -> bool {
        false
    }

    /// Whether entries that are not [`Priority::Awaited`] may wait while another copy leads. Not so if this one is to exit after them.
    fn may_defer(&self) -> bool {
        false
    }

    /// Whether an awaited entry is seldom followed by another within a second.
    fn writes_seldom(&self) -> bool {
        false
    }

    /// The key under which the log goes on, if the entry names one. Only the first such entry moves it, and no later
    /// one under the old key is ever folded.
    fn moves_to(&self, _entry: &[u8]) -> Option<PublicKey> {
        None
    }

    /// Takes an open [fact](Log::append_fact) as this copy begins to lead. The fold may get it later, or never.
    fn use_fact(&self, _entry: &[u8]) -> Result<(), Halted> {
        Ok(())
    }
}

/// The owner cannot go on.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Halted;

/// Why the log gave no result. The last four end it.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    /// There was no quorum in time, or no cell gave a page.
    #[error("too few of the nodes that keep the wallet's log answered: try again later")]
    Unavailable,
    /// The copy has no [`Keys::signer`].
    #[error("a watch-only copy cannot write to the wallet's log")]
    ReadOnly,
    /// This copy has [given the log up](Log::abandon).
    #[error("this copy has given up the wallet's log")]
    Abandoned,
    /// The entry is longer than [`MAX_ENTRY_BYTES`].
    #[error("the entry is too large for the wallet's log")]
    Oversized,
    /// It ends a run, which [`Log::run`] then begins anew under the next key. No caller gets it.
    #[error("the wallet's log has moved")]
    Moved,
    /// The copy has only the [next key](NextKey), and the log has been used and has not moved to that.
    #[error("the wallet's log has not moved to this copy's key")]
    Unmoved,
    /// The network's log lacks entries that this copy has folded.
    #[error("the wallet's log in the network contradicts this copy's store")]
    Contradicted,
    /// The owner's key signed something that this program cannot read.
    #[error("a newer program has written to the wallet's log: upgrade")]
    NewerFormat,
    /// [`Owner::fold`] failed, or [`Log::run`] was dropped.
    #[error("the wallet's log has stopped")]
    Halted,
}
