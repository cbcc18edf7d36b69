//! How fast payouts' notes are posted.
//!
//! A link carries requests in order, so thousands of notes on a slow one would hold up every other payment
//! for minutes. Only so many are under way as take little longer than one alone.

use std::cell::Cell;
use std::time::Duration;

use thistle_client::sync::{Notify, Semaphore};

const FEWEST: usize = 8;
const FIRST: usize = 32;
/// A link that has no room for this many is *narrow*. There only a few are under way beside a single payment.
const NARROW: usize = 64;
const BESIDE_A_PAYMENT: usize = 2;
/// A batch's spend alone takes a narrow link seconds.
const NARROW_STRETCH: u32 = 5;
/// A post is late if it takes this much longer than the quickest. A payment waits as long in each round trip.
const MOST_DELAY: Duration = Duration::from_millis(300);

pub(crate) struct Pace {
    most: usize,
    window: Cell<usize>,
    under_way: Cell<usize>,
    /// Since the last time that none was under way.
    quickest: Cell<Duration>,
    posted: Cell<u64>,
    late: Cell<u64>,
    /// Held by the next to begin.
    turn: Semaphore,
    ended: Notify,
}

/// The room for one post.
pub(crate) struct Room<'a> {
    pace: &'a Pace,
    /// How many had been late at its last look.
    late: Cell<u64>,
}

impl Pace {
    pub fn new(most: usize) -> Self {
        let (under_way, quickest, posted, late, ended) = Default::default();
        let (window, turn) = (Cell::new(FIRST), Semaphore::new(1));
        Self { most, window, under_way, quickest, posted, late, turn, ended }
    }

    /// The share of the most posts that the link has room for, applied to `most`. It is at least one.
    pub fn share_of(&self, most: usize) -> usize {
        (self.window.get() * most / self.most + 1).min(most)
    }

    /// How many notes have been taken by their inboxes.
    pub fn posted(&self) -> u64 {
        self.posted.get()
    }

    fn is_narrow(&self) -> bool {
        self.late.get() > 0 && self.window.get() < NARROW
    }

    /// How long nothing may move on this link, where a wide one would get `wait`.
    pub fn allow(&self, wait: Duration) -> Duration {
        if self.is_narrow() { wait * NARROW_STRETCH } else { wait }
    }

    /// `is_paying` says whether a single payment is under way.
    pub async fn room(&self, is_paying: impl Fn() -> bool) -> Room<'_> {
        let _turn = self.turn.acquire().await;
        let limit =
            || if self.is_narrow() && is_paying() { BESIDE_A_PAYMENT } else { self.window.get() };
        while self.under_way.get() >= limit() {
            self.ended.notified().await;
        }
        if self.under_way.replace(self.under_way.get() + 1) == 0 {
            self.quickest.set(Duration::MAX);
        }
        Room { pace: self, late: self.late.clone() }
    }

    /// Takes the time of a post that has succeeded. While none is late, the window doubles in each round trip.
    pub fn time(&self, taken: Duration) {
        self.quickest.update(|quickest| quickest.min(taken));
        let is_late = taken - self.quickest.get() > MOST_DELAY;
        self.posted.update(|count| count + 1);
        self.late.update(|count| count + u64::from(is_late));
        let is_used = 2 * self.under_way.get() > self.window.get();
        self.resize(if is_late { -1 } else { is_used.into() });
    }

    fn resize(&self, step: isize) {
        self.window.update(|size| size.saturating_add_signed(step).clamp(FEWEST, self.most));
    }
}

impl Room<'_> {
    /// For a post that has had no answer for a while: whether others have been late meanwhile. If not, its
    /// inbox is silent, and must not slow the others.
    pub fn is_in_line(&self) -> bool {
        let is_in_line = self.late.replace(self.pace.late.get()) < self.pace.late.get();
        self.pace.resize(isize::from(!is_in_line));
        is_in_line
    }
}

impl Drop for Room<'_> {
    fn drop(&mut self) {
        self.pace.under_way.update(|count| count - 1);
        self.pace.ended.notify_all();
    }
}
