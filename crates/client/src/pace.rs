//! How long to wait for a node, and how much to ask of it at once.

use std::time::Duration;

use thistle_protocol::Time;

/// The timeout before any round trip has been measured.
const FIRST_TIMEOUT: Duration = Duration::from_millis(400);

/// The least slack over the mean round trip. A steady link has almost no variance, yet its node is
/// sometimes off the processor or in a slow fsync.
const LEAST_SLACK: Duration = Duration::from_millis(60);

/// However often a node has been silent, it is tried again this soon.
pub(crate) const LONGEST_TIMEOUT: Duration = Duration::from_secs(3);

/// Requests of one kind in flight to one node: at the start, at least and at most.
const FIRST_WINDOW: usize = 128;
const LEAST_WINDOW: usize = 32;
const LARGEST_WINDOW: usize = 512;

/// Silence may be mere loss, but a node that says it is busy may be shared by thousands of clients.
const LEAST_BUSY_WINDOW: usize = 2;

/// How long a window stays small after its node was last busy.
pub(crate) const BUSY_MEMORY: Duration = Duration::from_secs(10);

/// From a send that a busy node refused until the next. It grows by half with each refusal.
const FIRST_BUSY_PAUSE: Duration = Duration::from_millis(400);

/// Timely replies that widen a well-used window by one.
const REPLIES_PER_WIDENING: usize = 8;

/// A smoothed round trip and its variation, as in RFC 6298.
#[derive(Clone, Copy, Default)]
pub(crate) struct RoundTrip(Option<(Duration, Duration)>);

impl RoundTrip {
    pub fn record(&mut self, sample: Duration) {
        self.0 = Some(match self.0 {
            None => (sample, sample / 2),
            Some((mean, variation)) => {
                ((mean * 7 + sample) / 8, (variation * 3 + mean.abs_diff(sample)) / 4)
            }
        });
    }

    pub fn timeout(self) -> Duration {
        self.0
            .map_or(FIRST_TIMEOUT, |(mean, variation)| mean + (variation * 4).max(LEAST_SLACK))
            .min(LONGEST_TIMEOUT)
    }
}

/// It depends on nothing else, so that a request returns to all members of its group together.
pub(crate) fn busy_pause(earlier_refusals: u32) -> Duration {
    (0..earlier_refusals.min(8))
        .fold(FIRST_BUSY_PAUSE, |pause, _| pause * 3 / 2)
        .min(LONGEST_TIMEOUT)
}

/// The timer and the congestion window for one kind of request to one node.
pub(crate) struct Pace {
    round_trip: RoundTrip,
    /// Doublings of the timeout since the last clean sample. Replies to repeated requests are not
    /// sampled, so without this a timeout that is too short could never correct itself.
    doublings: u32,
    window: usize,
    timely_replies: usize,
    timed_out_at: Option<Time>,
    busy_at: Option<Time>,
}

impl Pace {
    /// Most nodes are met only once, so a new one starts from what was seen of the others.
    pub fn new(round_trip: RoundTrip) -> Self {
        Self {
            round_trip,
            doublings: 0,
            window: FIRST_WINDOW,
            timely_replies: 0,
            timed_out_at: None,
            busy_at: None,
        }
    }

    pub fn window(&self) -> usize {
        self.window
    }

    /// The wait for a request that has been sent `earlier_sends` times before.
    pub fn timeout(&self, earlier_sends: u32) -> Duration {
        (self.round_trip.timeout() * (1 << earlier_sends.max(self.doublings).min(6)))
            .min(LONGEST_TIMEOUT)
    }

    pub fn answered(&mut self, sent_at: Time, now: Time, in_flight: usize) {
        self.round_trip.record(now - sent_at);
        if self.busy_at.take_if(|busy_at| now - *busy_at >= BUSY_MEMORY).is_some() {
            self.window = self.window.max(FIRST_WINDOW);
        }
        self.doublings = 0;
        // Replies come in batches, and the window is filled again only after each.
        self.timely_replies += usize::from(2 * in_flight >= self.window);
        if self.timely_replies == REPLIES_PER_WIDENING {
            self.timely_replies = 0;
            self.window = (self.window + 1).min(LARGEST_WINDOW);
        }
    }

    pub fn timed_out(&mut self, sent_at: Time, now: Time) {
        if is_new_event(&mut self.timed_out_at, sent_at, now) {
            self.window = (self.window / 2).max(LEAST_WINDOW).min(self.window);
            self.doublings = self.doublings.saturating_add(1);
        }
    }

    /// The node held the request for as long as it holds any, so the wait is a sample too.
    pub fn met_busy(&mut self, sent_at: Time, now: Time, in_flight: usize) {
        self.round_trip.record(now - sent_at);
        if is_new_event(&mut self.busy_at, sent_at, now) {
            self.window = (self.window.min(in_flight) / 2).max(LEAST_BUSY_WINDOW);
        }
    }
}

/// All requests that were in flight together count as one event.
fn is_new_event(last: &mut Option<Time>, sent_at: Time, now: Time) -> bool {
    let is_new = last.is_none_or(|last| sent_at > last);
    if is_new {
        *last = Some(now);
    }
    is_new
}
