//! Every bound of the streams, with its reason.

use std::time::Duration;

use thistle_protocol::limits::MAX_MESSAGE_BYTES;

/// A shorter message is a few datagrams, which any queue holds.
pub const LONG_BYTES: usize = 4096;

/// The longest message that carries a packet. It fits one of the transport's datagrams.
pub const CARRIER_BYTES: usize = 1152;

/// Connections each way. Trusted peers and strangers each have so many, and a subnet takes no more than it leaves.
pub const CONNECTIONS: usize = 32;

/// The messages that are on their way in one connection.
pub const MESSAGES: usize = 64;

/// Their bytes. A trusted peer's fill 100 Mbit/s at a round trip of 80 ms.
pub const fn pending_bytes(is_trusted: bool) -> usize {
    if is_trusted { 4 * MAX_MESSAGE_BYTES } else { MAX_MESSAGE_BYTES }
}

/// The most packets that a connection sends at once: twice what all its messages fill.
pub const PACKETS_PER_TURN: usize = 2 * pending_bytes(true) / CARRIER_BYTES;

/// A connection ends after this much silence. For as long, a repeat or a refusal decides how a peer's long messages go.
pub const MEMORY: Duration = Duration::from_secs(15);

/// So many long messages are remembered, at least, to know a repeat by.
pub const REMEMBERED_MESSAGES: usize = 1024;
