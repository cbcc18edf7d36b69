//! Why a walk stopped without a verdict.

use thistle_crypto::Hash;
use thistle_overlay::Position;
use thistle_store::StoreError;

/// Says nothing about the money. What was checked so far stays in the cache.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// A group did not answer.
    #[error("too few of the nodes near {0} answered; run this again later, and it will resume")]
    Unavailable(Position),
    /// A group has no majority for a spend, and none against it.
    #[error("the nodes near {0} disagree on a spend; run this again later, and it will resume")]
    Undecided(Position),
    /// The cache cannot be read or written.
    #[error(
        "the cache is unusable ({0}); if that folder is only a cache, delete it and start again"
    )]
    Cache(StoreError),
    /// Another process has the folder open, so there is no telling what it holds.
    #[error(
        "it is in use, by another run or by a node or a wallet whose records it holds; wait for that \
         run, or name another --cache"
    )]
    InUse,
    /// The cache was made for something else.
    #[error("the cache belongs to another network or release; delete it or name another")]
    ForeignCache,
    /// The folder holds a store of another kind.
    #[error("it holds a node's or a wallet's records, which were left alone; name another --cache")]
    NotACache,
    /// The list of genesis outputs is not this network's.
    #[error("the genesis outputs belong to another network")]
    ForeignGenesis,
    /// There is nothing to draw.
    #[error("no finished transaction has {0} as its id or as one of its keys")]
    UnknownPayment(Hash),
}

impl From<StoreError> for Error {
    fn from(error: StoreError) -> Self {
        if error == StoreError::Locked { Self::InUse } else { Self::Cache(error) }
    }
}
