//! What a driver has done since it was bound.

use std::time::Duration;

/// Running totals. Bytes are UDP payload.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Statistics {
    /// Messages given to the machine.
    pub messages_received: u64,
    /// Messages taken from the machine.
    pub messages_sent: u64,
    /// Datagrams read from the socket.
    pub datagrams_received: u64,
    /// Datagrams that the socket took.
    pub datagrams_sent: u64,
    /// Bytes read from the socket.
    pub bytes_received: u64,
    /// Bytes that the socket took.
    pub bytes_sent: u64,
    /// Datagrams dropped unopened, because of overload.
    pub datagrams_shed: u64,
    /// Datagrams that were malformed, not authentic, duplicates, or from an unproved new address.
    pub datagrams_rejected: u64,
    /// Those of them that were authentic, but of another wire version.
    pub datagrams_foreign: u64,
    /// Authentic messages that did not decode.
    pub messages_malformed: u64,
    /// Messages that the transport refused, and datagrams that the socket refused.
    pub send_failures: u64,
    /// The time spent handing datagrams to the socket.
    pub sending: Duration,
    /// The time spent in commits that had something to store.
    pub committing: Duration,
}
