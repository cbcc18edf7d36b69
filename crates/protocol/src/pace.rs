//! When to ask again, and how much to ask at once. Nodes and clients both go by these alone.

use std::time::Duration;

use crate::Time;

/// However often a node has been silent, it is tried again this soon.
pub const LONGEST_TIMEOUT: Duration = Duration::from_secs(3);

/// An answer that takes this long has probably stood in the queue of a full link.
pub const LATE: Duration = Duration::from_millis(800);

/// An answer that takes this much longer than the quickest did has stood in some queue.
pub const SLOW: Duration = Duration::from_millis(250);

/// A message of this size is several datagrams, so its time tells of the link more than of the node.
pub const LARGE_BYTES: usize = 4096;

/// The timeout before any round trip has been measured.
const FIRST_TIMEOUT: Duration = Duration::from_millis(400);

/// The least slack over the mean round trip. A steady link has almost no variance, yet its node is
/// sometimes off the processor or in a slow fsync.
const LEAST_SLACK: Duration = Duration::from_millis(60);

/// The least wait for the last answer of a quorum, after the one before it. Less would often repeat
/// a question to a member that is only far away.
const STRAGGLER_SLACK: Duration = Duration::from_millis(30);

/// A window halves at most this often in the time that it takes to double. The work that was under
/// way when it last halved has by then ended.
const HALVINGS_PER_DOUBLING: u32 = 4;

/// The pause after so many earlier `tries`: `first`, doubled for each, and `longest` at most.
pub fn back_off(first: Duration, tries: u32, longest: Duration) -> Duration {
    first.saturating_mul(2u32.saturating_pow(tries)).min(longest)
}

/// When to repeat a question that left at `sent_at`, now that its quorum lacks only one answer. The
/// others show that nothing common to all is slow, so this one was probably lost.
pub fn straggler_due(sent_at: Time, now: Time) -> Time {
    now + STRAGGLER_SLACK.max((now - sent_at) / 3)
}

/// A timer that backs off.
#[derive(Clone, Copy)]
pub struct Retry {
    /// When it next fires.
    pub due: Time,
    /// The longest pause.
    pub longest: Duration,
    first: Duration,
    tries: u32,
}

impl Retry {
    /// Due after `first`, and later on never more than `longest` apart.
    pub fn new(now: Time, first: Duration, longest: Duration) -> Self {
        Self { due: now + first, longest, first, tries: 0 }
    }

    /// Whether it is due. If so, it is set again.
    pub fn fires(&mut self, now: Time) -> bool {
        let is_due = now >= self.due;
        if is_due {
            self.tries = self.tries.saturating_add(1);
            self.due = now + back_off(self.first, self.tries, self.longest);
        }
        is_due
    }

    /// Starts over.
    pub fn restart(&mut self, now: Time) {
        *self = Self::new(now, self.first, self.longest);
    }

    /// Starts over, but stays due sooner if it is.
    pub fn hurry(&mut self, now: Time) {
        (self.due, self.tries) = (self.due.min(now + self.first), 0);
    }
}

/// How long answers take: a smoothed mean and its variation, as in RFC 6298.
#[derive(Clone, Copy, Default)]
pub struct RoundTrip {
    estimate: Option<(Duration, Duration)>,
    /// Since the last sample. Without these, a timeout that is too short would never get one.
    timeouts: u32,
    timed_out_at: Option<Time>,
}

impl RoundTrip {
    /// Takes the time to an answer. It must be known which send was answered.
    pub fn record(&mut self, sample: Duration) {
        self.timeouts = 0;
        self.estimate = Some(self.estimate.map_or((sample, sample / 2), |(mean, variation)| {
            ((mean * 7 + sample) / 8, (variation * 3 + mean.abs_diff(sample)) / 4)
        }));
    }

    /// Takes a question that met silence. All that were in flight together count as one.
    pub fn time_out(&mut self, sent_at: Time, now: Time) {
        assert!(sent_at <= now, "a timeout follows its question");
        if self.timed_out_at.is_none_or(|last| sent_at > last) {
            (self.timeouts, self.timed_out_at) = (self.timeouts.saturating_add(1), Some(now));
        }
    }

    /// The smoothed mean, once there has been an answer.
    pub fn mean(&self) -> Option<Duration> {
        self.estimate.map(|(mean, _)| mean)
    }

    /// Whether a question has met silence since the last answer.
    pub fn is_silent(&self) -> bool {
        self.timeouts > 0
    }

    /// The wait for a question that has been asked `tries` times before.
    pub fn timeout(&self, tries: u32) -> Duration {
        let first = self.estimate.map(|(mean, variation)| mean + (variation * 4).max(LEAST_SLACK));
        back_off(first.unwrap_or(FIRST_TIMEOUT), tries.max(self.timeouts), LONGEST_TIMEOUT)
    }
}

/// How much work may be under way. It halves on a sign of overload, and grows back with time alone,
/// so that work which never ends cannot keep it small.
#[derive(Clone, Copy)]
pub struct Window {
    most: usize,
    doubling: Duration,
    /// When it last halved, and to what.
    halved: Option<(Time, usize)>,
}

impl Window {
    /// One with room for `most`, which doubles in the time `doubling` until it has that again.
    pub const fn new(most: usize, doubling: Duration) -> Self {
        assert!(most > 0 && !doubling.is_zero(), "a window has room, and grows by degrees");
        Self { most, doubling, halved: None }
    }

    /// The room that it has now. It is never 0.
    pub fn size(&self, now: Time) -> usize {
        let Some((since, size)) = self.halved else { return self.most };
        let (elapsed, period) = ((now - since).as_micros(), self.doubling.as_micros());
        let doubled = (size as u128) << (elapsed / period).min(32);
        (doubled + doubled * (elapsed % period) / period).min(self.most as u128) as usize
    }

    /// Whether no overload is remembered.
    pub fn is_whole(&self, now: Time) -> bool {
        self.size(now) == self.most
    }

    /// Takes a sign of overload, which came while so much was `in_use`.
    pub fn halve(&mut self, now: Time, in_use: usize) {
        let rest = self.doubling / HALVINGS_PER_DOUBLING;
        if self.halved.is_none_or(|(since, _)| now - since >= rest) {
            self.halved = Some((now, (self.size(now).min(in_use) / 2).max(1)));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MS: Duration = Duration::from_millis(1);

    fn at(ms: u32) -> Time {
        Time(0) + MS * ms
    }

    #[test]
    fn a_retry_backs_off_to_its_limit_and_starts_over_when_hurried() {
        let mut retry = Retry::new(at(0), MS * 100, MS * 500);
        let fired = Vec::from_iter((0..2000).filter(|ms| retry.fires(at(*ms))));
        assert_eq!(fired, [100, 300, 700, 1200, 1700]);
        retry.hurry(at(2000));
        assert_eq!(Vec::from_iter((2000..2400).filter(|ms| retry.fires(at(*ms)))), [2100, 2300]);
        assert_eq!(back_off(MS, u32::MAX, MS * 500), MS * 500);
    }

    #[test]
    fn a_timeout_doubles_once_for_each_flight_until_there_is_a_sample() {
        let mut round_trip = RoundTrip::default();
        (0..50).for_each(|_| round_trip.record(MS * 80));
        assert_eq!(
            [0, 1, 9].map(|tries| round_trip.timeout(tries)),
            [140, 280, 3000].map(|it| MS * it)
        );
        (0..9).for_each(|sent| round_trip.time_out(at(sent), at(sent + 140)));
        assert_eq!(round_trip.timeout(0), MS * 280);
        round_trip.record(MS * 80);
        assert_eq!(round_trip.timeout(0), MS * 140);
    }

    #[test]
    fn a_window_halves_what_is_in_use_once_for_a_burst_and_grows_back() {
        let mut window = Window::new(128, MS * 1000);
        (0..250).for_each(|ms| window.halve(at(ms), 40));
        assert_eq!(
            [0, 500, 1000, 2000, u32::MAX].map(|ms| window.size(at(ms))),
            [20, 30, 40, 80, 128]
        );
        (250..5000).for_each(|ms| window.halve(at(ms), 40));
        assert_eq!(window.size(at(5000)), 1);
    }
}
