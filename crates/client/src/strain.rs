//! Notices that the network's links are full, which no node can say.
//!
//! A host meets most nodes only once, so the windows for single nodes never close. This looks at
//! all nodes together. It counts only calls that are answered in the end, so dead nodes and
//! partitions do not look like overload.

use std::time::Duration;

use thistle_protocol::Time;

use crate::pace::{BUSY_MEMORY, LONGEST_TIMEOUT};

/// Answers are judged together for this long, and until there are this many.
const PERIOD: Duration = Duration::from_secs(1);
const LEAST_ANSWERS: u32 = 16;
/// An answer is late if it needed a resend, or took longer than this.
pub(crate) const LATE: Duration = Duration::from_millis(800);
/// A period is bad if one answer in this many is late.
const LATE_ONE_IN: u32 = 3;
/// One or two bad periods in a row may be a pause of this host, or of one cell.
const BAD_PERIODS: u32 = 3;
/// Resends after a call's first are paid for by answers. Time pays for this many, and so many can be saved up.
const FREE_RESEND_EVERY: Duration = Duration::from_millis(20);
const SAVED_RESENDS: u32 = 1024;

#[derive(Default)]
pub(crate) struct Strain {
    period_ends: Time,
    answers: u32,
    late_answers: u32,
    bad_periods: u32,
    strained_until: Time,
    /// When time will have paid for all resends so far.
    resends_paid_for: Duration,
}

impl Strain {
    /// Takes the first answer to a call that a node serves without asking others.
    pub fn answered(&mut self, now: Time, is_late: bool) {
        if self.answers == 0 {
            self.period_ends = now + PERIOD;
        }
        self.answers += 1;
        self.late_answers += u32::from(is_late);
        if self.answers >= LEAST_ANSWERS && now >= self.period_ends {
            let is_bad = self.late_answers * LATE_ONE_IN >= self.answers;
            self.bad_periods = if is_bad { self.bad_periods.saturating_add(1) } else { 0 };
            let is_strained = self.bad_periods >= BAD_PERIODS;
            self.strained_until = if is_strained { now + BUSY_MEMORY } else { Time(0) };
            (self.answers, self.late_answers) = (0, 0);
        }
    }

    pub fn is_strained(&self, now: Time) -> bool {
        now < self.strained_until
    }

    /// `timeout`, or the longest while resends would only lengthen the queues.
    pub fn stretch(&self, now: Time, timeout: Duration) -> Duration {
        if self.is_strained(now) { LONGEST_TIMEOUT } else { timeout }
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
