//! Cubic, except that slight loss on a path with no queue is not taken for congestion, and that
//! it does not fill a deep queue, in which payments would wait too.
//!
//! Cubic alone carries about 1 Mbit/s over 80 ms that lose one datagram in fifty, however wide the path.

use std::any::Any;
use std::sync::Arc;
use std::time::{Duration, Instant};

use quinn_proto::congestion::{Controller, ControllerFactory, Cubic};
use quinn_proto::{Connection, RttEstimator};

/// Loss is slight below one byte in this many. A short queue that overflows soon loses more.
const SLIGHT_ONE_IN: u64 = 16;
/// It is judged over about so many bytes.
const JUDGED_BYTES: u64 = 256 * 1024;
/// What the turns of busy peers add to a round trip.
const TURN: Duration = Duration::from_millis(20);
/// The window grows to this even beside a queue, which may be jitter or not its own.
const ASSURED_BYTES: u64 = 64 * 1024;

pub(crate) struct Factory;

impl ControllerFactory for Factory {
    fn build(self: Arc<Self>, now: Instant, mtu: u16) -> Box<dyn Controller> {
        let cubic = Cubic::new(Arc::default(), now, mtu);
        Box::new(Tolerant { cubic, arrived_bytes: 0, lost_bytes: 0, has_queue: false })
    }
}

/// Whether the connection's packets stand in a queue on their way.
pub(crate) fn has_queue(quic: &Connection) -> bool {
    quic.congestion_state()
        .clone_box()
        .into_any()
        .downcast::<Tolerant>()
        .is_ok_and(|it| it.has_queue)
}

#[derive(Clone)]
struct Tolerant {
    cubic: Cubic,
    arrived_bytes: u64,
    lost_bytes: u64,
    has_queue: bool,
}

impl Controller for Tolerant {
    fn on_ack(
        &mut self,
        now: Instant,
        sent: Instant,
        bytes: u64,
        is_idle: bool,
        rtt: &RttEstimator,
    ) {
        self.has_queue = rtt.get() > rtt.min() * 3 / 2 + TURN;
        self.arrived_bytes += bytes;
        if self.arrived_bytes > JUDGED_BYTES {
            (self.arrived_bytes, self.lost_bytes) = (self.arrived_bytes / 2, self.lost_bytes / 2);
        }
        let is_enough = self.has_queue && self.window() >= ASSURED_BYTES;
        self.cubic.on_ack(now, sent, bytes, is_idle || is_enough, rtt);
    }

    fn on_congestion_event(&mut self, now: Instant, sent: Instant, is_lasting: bool, bytes: u64) {
        self.lost_bytes += bytes;
        if is_lasting || self.has_queue || self.lost_bytes * SLIGHT_ONE_IN > self.arrived_bytes {
            self.cubic.on_congestion_event(now, sent, is_lasting, bytes);
        }
    }

    fn on_mtu_update(&mut self, mtu: u16) {
        self.cubic.on_mtu_update(mtu);
    }

    fn window(&self) -> u64 {
        self.cubic.window()
    }

    fn initial_window(&self) -> u64 {
        self.cubic.initial_window()
    }

    fn clone_box(&self) -> Box<dyn Controller> {
        Box::new(self.clone())
    }

    fn into_any(self: Box<Self>) -> Box<dyn Any> {
        self
    }
}
