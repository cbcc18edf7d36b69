//! Authenticated, encrypted datagrams between public keys, without a handshake.
//!
//! An [`Endpoint`] turns messages into datagrams and back. It does no I/O and reads no clock.
//! Messages may be lost, reordered or delivered twice: callers resend, and every request is
//! idempotent. `docs/transport.md` describes the format and the guarantees.

mod datagram;
mod endpoint;
mod error;
mod frame;
pub mod limits;
mod links;
mod outbox;
mod path;
mod pool;
mod reassembly;
mod replay;
mod restarts;

pub use datagram::{QUIET_VERSION, VERSION, claimed_sender};
pub use endpoint::{Delivery, Endpoint, Origin, Remote, Role};
pub use error::{ReceiveError, SendError};
pub use outbox::Transmit;

/// The first `N` bytes of a digest.
fn truncated<const N: usize>(digest: thistle_crypto::Hash) -> [u8; N] {
    std::array::from_fn(|index| digest.0[index])
}
