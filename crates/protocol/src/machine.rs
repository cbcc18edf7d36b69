//! The shape that every participant has: messages and time in, messages and deadlines out.

use std::ops::{Add, Sub};
use std::time::Duration;

use crate::{Message, Peer};

/// Microseconds on a participant's own monotonic clock. Times never cross the network, and no
/// safety rule depends on one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Time(pub u64);

impl Add<Duration> for Time {
    type Output = Self;

    fn add(self, duration: Duration) -> Self {
        Self(self.0.saturating_add(duration.as_micros().try_into().unwrap_or(u64::MAX)))
    }
}

/// The time since an earlier moment, or zero if it is later.
impl Sub for Time {
    type Output = Duration;

    fn sub(self, earlier: Self) -> Duration {
        Duration::from_micros(self.0.saturating_sub(earlier.0))
    }
}

/// Why a machine can go no further, such as a failed disk. It has released nothing that depended
/// on the failed step.
pub type Fatal = Box<dyn std::error::Error + Send + Sync>;

/// A participant with no I/O of its own, driven alike by a socket and by the simulator.
///
/// A driver's turn is: [`handle`](Self::handle) each message of a batch, then
/// [`advance`](Self::advance), send everything, [`commit`](Self::commit), send everything, and
/// wait for a message or the [`next_deadline`](Self::next_deadline).
pub trait Machine {
    /// Takes one message from an authenticated sender.
    fn handle(&mut self, now: Time, from: Peer, message: Message);

    /// Takes an aside that may be a recording. It is to be answered, but is no sign that its sender lives.
    fn handle_doubted(&mut self, now: Time, from: Peer, aside: crate::reach::Message) {
        self.handle(now, from, Message::Reach(aside));
    }

    /// Takes word that a long message to or from `peer` is getting on, and so is slow and not lost.
    fn note_transfer(&mut self, _now: Time, _peer: &Peer) {}

    /// Takes word that `bytes` of its messages go to `peer` again, since `peer` says that it lacks them.
    fn note_resent(&mut self, _now: Time, _peer: &Peer, _bytes: usize) {}

    /// Does the work that the batch left, and whatever has become due.
    fn advance(&mut self, now: Time);

    /// The next message that may be sent.
    fn poll_transmit(&mut self) -> Option<(Peer, Message)>;

    /// The next of those that need not wake its recipient, for a driver that can tell them apart. The
    /// recipient handles it first in its next turn, with the time of its arrival.
    fn poll_quiet(&mut self) -> Option<(Peer, Message)> {
        None
    }

    /// Whether the next [`commit`](Self::commit) has writes to make durable.
    fn is_dirty(&self) -> bool {
        false
    }

    /// Makes this turn's writes durable, and then releases the messages that waited for that.
    fn commit(&mut self) -> Result<(), Fatal>;

    /// When the next turn is due if no message comes. It may be in the past.
    fn next_deadline(&self) -> Option<Time>;

    /// Whether `peer` is known to be at its address, so that replies to it need no limit.
    fn trusts(&self, peer: &Peer) -> bool;
}

impl<M: Machine + ?Sized> Machine for Box<M> {
    fn handle(&mut self, now: Time, from: Peer, message: Message) {
        (**self).handle(now, from, message);
    }

    fn handle_doubted(&mut self, now: Time, from: Peer, aside: crate::reach::Message) {
        (**self).handle_doubted(now, from, aside);
    }

    fn note_transfer(&mut self, now: Time, peer: &Peer) {
        (**self).note_transfer(now, peer);
    }

    fn note_resent(&mut self, now: Time, peer: &Peer, bytes: usize) {
        (**self).note_resent(now, peer, bytes);
    }

    fn advance(&mut self, now: Time) {
        (**self).advance(now);
    }

    fn poll_transmit(&mut self) -> Option<(Peer, Message)> {
        (**self).poll_transmit()
    }

    fn poll_quiet(&mut self) -> Option<(Peer, Message)> {
        (**self).poll_quiet()
    }

    fn is_dirty(&self) -> bool {
        (**self).is_dirty()
    }

    fn commit(&mut self) -> Result<(), Fatal> {
        (**self).commit()
    }

    fn next_deadline(&self) -> Option<Time> {
        (**self).next_deadline()
    }

    fn trusts(&self, peer: &Peer) -> bool {
        (**self).trusts(peer)
    }
}
