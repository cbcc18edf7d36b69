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
    /// The processor time of a host's porters and deputies. All other totals include theirs.
    pub other_threads: Duration,
}

impl Statistics {
    pub(crate) fn plus(&self, other: &Self) -> Self {
        self.combine(other, u64::saturating_add, Duration::saturating_add)
    }

    pub(crate) fn minus(&self, other: &Self) -> Self {
        self.combine(other, u64::saturating_sub, Duration::saturating_sub)
    }

    fn combine(
        &self,
        other: &Self,
        counts: fn(u64, u64) -> u64,
        times: fn(Duration, Duration) -> Duration,
    ) -> Self {
        Self {
            messages_received: counts(self.messages_received, other.messages_received),
            messages_sent: counts(self.messages_sent, other.messages_sent),
            datagrams_received: counts(self.datagrams_received, other.datagrams_received),
            datagrams_sent: counts(self.datagrams_sent, other.datagrams_sent),
            bytes_received: counts(self.bytes_received, other.bytes_received),
            bytes_sent: counts(self.bytes_sent, other.bytes_sent),
            datagrams_shed: counts(self.datagrams_shed, other.datagrams_shed),
            datagrams_rejected: counts(self.datagrams_rejected, other.datagrams_rejected),
            datagrams_foreign: counts(self.datagrams_foreign, other.datagrams_foreign),
            messages_malformed: counts(self.messages_malformed, other.messages_malformed),
            send_failures: counts(self.send_failures, other.send_failures),
            sending: times(self.sending, other.sending),
            committing: times(self.committing, other.committing),
            other_threads: times(self.other_threads, other.other_threads),
        }
    }
}
