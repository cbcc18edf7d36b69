//! Why a message or a datagram was not taken.

use crate::limits::MESSAGE_BYTES;

/// A message that was not queued.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum SendError {
    /// The message is over [`MESSAGE_BYTES`].
    #[error("a message of {0} bytes is over the limit of {MESSAGE_BYTES}; split it")]
    TooLarge(usize),
    /// The recipient's key cannot be encrypted to.
    #[error("the recipient's key is not a usable public key")]
    BadKey,
    /// Too much is queued already.
    #[error("the outbox is full; transmit what it holds, then send again")]
    Full,
}

/// A datagram from which nothing was delivered.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ReceiveError {
    /// Too short, too long, or with frames that do not parse.
    #[error("the datagram is malformed")]
    Malformed,
    /// Authentic, but from a release that speaks another wire version.
    #[error("the datagram has wire version {0}; upgrade the older side")]
    Version(u8),
    /// Damaged, forged, for another key, or from another network.
    #[error("the datagram is not authentic, or is meant for another key or network")]
    NotAuthentic,
    /// Seen before, or too old to tell.
    #[error("the datagram is a duplicate")]
    Replayed,
    /// It came to a client from a key that the client has not written to.
    #[error("the datagram is from a key that was not asked")]
    Unasked,
    /// Its sender was last heard in another stream. It is delivered once this one has returned a challenge.
    #[error("the sender has restarted, or the datagram is a recording")]
    Restarted,
    /// Its key is in use at another address. The new address has been challenged.
    #[error("the sender has a new address, which must be validated first")]
    Moved,
}
