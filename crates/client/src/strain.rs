//! What all nodes' answers together say of the load: that nodes are busy, or that links are full.
//!
//! No node can report a full link, and a host meets most groups only once, so their windows never
//! close. Only calls that are answered in the end count, so dead nodes and partitions do not look
//! like overload.

use std::collections::VecDeque;
use std::time::Duration;

use thistle_crypto::PublicKey;
use thistle_protocol::Time;
use thistle_protocol::pace::{LATE, LONGEST_TIMEOUT};

/// How long a sign of overload is remembered.
pub(crate) const BUSY_MEMORY: Duration = Duration::from_secs(10);
/// More than the witnesses of the largest group.
const REMEMBERED_BUSY_NODES: usize = 32;
/// Answers are judged together for this long, and until there are this many.
const PERIOD: Duration = Duration::from_secs(1);
const LEAST_ANSWERS: u32 = 16;
/// A period is bad if one answer in this many is late, or needed a resend.
const LATE_ONE_IN: u32 = 3;
/// One or two bad periods in a row may be a pause of this host, or of one cell.
const BAD_PERIODS: u32 = 3;
/// For this long after a strain, a backlog is probably draining. Nodes' timers make a queue wasteful
/// long before it overflows, so one period is then enough, and is bad if its answers merely took
/// this much longer than they used to.
const WARY_FOR: Duration = Duration::from_secs(30);
const WARY_DELAY: Duration = Duration::from_millis(100);
/// Queues are *clogged* if a strain comes with answers that were late without a resend, which loss
/// alone cannot bring about. Few answers come then, so that is remembered longer.
const CLOG_MEMORY: Duration = Duration::from_secs(30);
/// An answer is compared with this many before it. They are counted, since few come in a clog.
const RECENT_ANSWERS: usize = 128;
/// The timeout in a clog. With its jitter it is less than the transport keeps fragments.
const CLOG_TIMEOUT: Duration = Duration::from_secs(11);
/// Resends after a call's first are paid for by answers. Time pays for this many, and so many can be saved up.
const FREE_RESEND_EVERY: Duration = Duration::from_millis(20);
const SAVED_RESENDS: u32 = 1024;

#[derive(Default)]
pub(crate) struct Strain {
    period_ends: Time,
    answers: u32,
    late_answers: u32,
    /// The answers whose time is known, and those among them that have stood in a queue.
    timed: (u32, u32),
    /// What the last of those whose time is known took, the latest first.
    recent: VecDeque<Duration>,
    /// What this period's answers took together.
    took: Duration,
    /// The mean of the quickest period. It creeps up, since a host may move.
    usual: Option<Duration>,
    bad_periods: u32,
    wary_until: Time,
    strained_until: Time,
    clogged_until: Time,
    /// When time will have paid for all resends so far.
    resends_paid_for: Duration,
    /// The nodes that were last busy, and when, the latest first.
    busy: VecDeque<(PublicKey, Time)>,
}

impl Strain {
    /// Takes the first answer to a call that a node serves without asking others, and how long
    /// it took unless the call was resent. `Busy` counts as late, whatever the call.
    pub fn answered(&mut self, now: Time, took: Option<Duration>) {
        if self.answers == 0 {
            self.period_ends = now + PERIOD;
        }
        self.answers += 1;
        self.late_answers += u32::from(took.is_none_or(|took| took > LATE));
        if let Some(took) = took {
            self.recent.truncate(RECENT_ANSWERS - 1);
            self.recent.push_front(took);
            let has_queued = self.has_queued(took);
            self.timed = (self.timed.0 + 1, self.timed.1 + u32::from(has_queued));
        }
        self.took += took.unwrap_or(LATE);
        if self.answers >= LEAST_ANSWERS && now >= self.period_ends {
            self.end_period(now);
        }
    }

    /// On a long path every answer is late, with no queue at all. One that has grown long also makes
    /// them slower than usual, but all alike, whereas queues fill and drain and differ among nodes.
    fn has_queued(&self, took: Duration) -> bool {
        took > LATE
            && self.usual.is_some_and(|usual| took > 2 * usual)
            && self.recent.iter().any(|other| took > *other * 3 / 2)
    }

    fn end_period(&mut self, now: Time) {
        let mean = self.took / self.answers;
        let usual = self.usual.map_or(mean, |usual| mean.min(usual + usual / 512));
        let is_bad = self.late_answers * LATE_ONE_IN >= self.answers;
        self.bad_periods = if is_bad { self.bad_periods.saturating_add(1) } else { 0 };
        let (timed, late) = std::mem::take(&mut self.timed);
        if self.bad_periods >= BAD_PERIODS || now < self.wary_until && mean > usual + WARY_DELAY {
            (self.strained_until, self.wary_until) = (now + BUSY_MEMORY, now + WARY_FOR);
            if late > 0 && late * LATE_ONE_IN >= timed {
                self.clogged_until = now + CLOG_MEMORY;
            }
        } else {
            (self.strained_until, self.clogged_until) = (Time(0), Time(0));
        }
        (self.usual, self.took, self.answers, self.late_answers) =
            (Some(usual), Duration::ZERO, 0, 0);
    }

    pub fn is_strained(&self, now: Time) -> bool {
        now < self.strained_until || self.is_clogged(now)
    }

    pub fn is_clogged(&self, now: Time) -> bool {
        now < self.clogged_until
    }

    pub fn met_busy(&mut self, now: Time, node: PublicKey) {
        self.busy.retain(|(key, _)| *key != node);
        self.busy.truncate(REMEMBERED_BUSY_NODES - 1);
        self.busy.push_front((node, now));
    }

    /// Whether so many `nodes` have lately been busy.
    pub fn were_busy(&self, now: Time, nodes: usize) -> bool {
        self.busy.get(nodes - 1).is_some_and(|(_, time)| now - *time < BUSY_MEMORY)
    }

    /// `timeout`, or the longest while resends would only lengthen the queues.
    pub fn stretch(&self, now: Time, timeout: Duration) -> Duration {
        if self.is_strained(now) { LONGEST_TIMEOUT } else { timeout }
    }

    /// The pause before a resend. In a clog, the resends of a backlog would keep the links full.
    pub fn resend_after(&self, now: Time, timeout: Duration) -> Duration {
        if self.is_clogged(now) { CLOG_TIMEOUT } else { self.stretch(now, timeout) }
    }

    /// Takes any reply.
    pub fn earn_resend(&mut self) {
        self.resends_paid_for = self.resends_paid_for.saturating_sub(FREE_RESEND_EVERY);
    }

    /// Whether a call that has met silence again may be resent. If so, that is charged.
    pub fn may_resend(&mut self, now: Time) -> bool {
        let now = now - Time(0);
        let may = self.resends_paid_for < now + FREE_RESEND_EVERY * SAVED_RESENDS;
        if may {
            self.resends_paid_for = self.resends_paid_for.max(now) + FREE_RESEND_EVERY;
        }
        may
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Gives 100 answers a second, and returns whether the host was strained at any of them.
    fn hear(strain: &mut Strain, now: &mut Time, seconds: u32, took_ms: Option<u64>) -> bool {
        (0..100 * seconds).fold(false, |was_strained, _| {
            *now = *now + Duration::from_millis(10);
            strain.answered(*now, took_ms.map(Duration::from_millis));
            was_strained | strain.is_strained(*now)
        })
    }

    #[test]
    fn only_lasting_lateness_is_a_strain_and_after_it_a_short_queue_is_one_too() {
        let (strain, now) = (&mut Strain::default(), &mut Time(0));
        assert!(!hear(strain, now, 5, Some(80)));
        assert!(!hear(strain, now, 1, None));
        assert!(!hear(strain, now, 20, Some(400)));
        assert!(hear(strain, now, 4, None));
        hear(strain, now, 3, Some(80));
        assert!(!hear(strain, now, 3, Some(80)));
        assert!(hear(strain, now, 3, Some(400)));
        hear(strain, now, 35, Some(80));
        assert!(!hear(strain, now, 3, Some(400)));
    }

    #[test]
    fn slow_answers_are_a_clog_until_prompt_ones_come_and_lost_ones_are_none() {
        let (strain, now) = (&mut Strain::default(), &mut Time(0));
        hear(strain, now, 5, Some(80));
        hear(strain, now, 10, None);
        assert_eq!(strain.resend_after(*now, LATE), LONGEST_TIMEOUT);
        hear(strain, now, 3, Some(2000));
        assert_eq!(strain.resend_after(*now, LATE), CLOG_TIMEOUT);
        hear(strain, now, 3, Some(80));
        assert_eq!(strain.resend_after(*now, LATE), LATE);
    }

    #[test]
    fn a_long_path_is_no_clog_until_its_answers_slow_down() {
        let (strain, now) = (&mut Strain::default(), &mut Time(0));
        hear(strain, now, 20, Some(1000));
        assert!(!strain.is_clogged(*now), "distance passes for a clog");
        hear(strain, now, 3, Some(3000));
        assert!(strain.is_clogged(*now));
    }

    #[test]
    fn nor_is_a_path_that_has_been_long_for_five_minutes() {
        let (strain, now) = (&mut Strain::default(), &mut Time(0));
        hear(strain, now, 20, Some(80));
        hear(strain, now, 300, Some(1000));
        assert!(!strain.is_clogged(*now), "distance passes for a clog");
    }

    #[test]
    #[should_panic(expected = "jitter passes for a clog")] // Known bug: jitter-counts-as-a-clog
    fn nor_is_one_that_has_been_long_and_unsteady_for_five_minutes() {
        let (strain, now) = (&mut Strain::default(), &mut Time(0));
        hear(strain, now, 20, Some(80));
        // A wallet that pays now and then hears few answers.
        for took_ms in (700..1300).step_by(50).cycle().take(3000) {
            *now = *now + Duration::from_millis(100);
            strain.answered(*now, Some(Duration::from_millis(took_ms)));
        }
        assert!(!strain.is_clogged(*now), "jitter passes for a clog");
    }

    #[test]
    fn nor_is_loss_on_a_long_path() {
        let (strain, now) = (&mut Strain::default(), &mut Time(0));
        hear(strain, now, 5, None);
        hear(strain, now, 20, Some(2000));
        assert!(!strain.is_clogged(*now), "loss passes for a clog");
    }

    #[test]
    fn a_clog_lasts_for_as_long_as_some_answers_are_much_quicker_than_most() {
        let (strain, now) = (&mut Strain::default(), &mut Time(0));
        hear(strain, now, 5, Some(80));
        for _ in 0..300 {
            strain.answered(*now, Some(Duration::from_millis(1200)));
            hear(strain, now, 1, Some(2000));
        }
        assert!(strain.is_clogged(*now));
    }

    #[test]
    fn resends_beyond_the_reserve_are_paid_for_by_answers_or_by_time() {
        let (mut strain, now) = (Strain::default(), Time(1_000_000));
        let allowed =
            |strain: &mut Strain, now| (0..5000).filter(|_| strain.may_resend(now)).count();
        assert_eq!(allowed(&mut strain, now), 1024);
        (0..7).for_each(|_| strain.earn_resend());
        assert_eq!(allowed(&mut strain, now), 7);
        assert_eq!(allowed(&mut strain, now + Duration::from_secs(1)), 50);
    }
}
