//! Notices that this node's link is full.
//!
//! It goes by the polls of neighbours' logs, which nobody holds, and which never stop while writes
//! pile up. Only those that are answered in the end count, so dead neighbours and partitions do not look
//! like overload.

use std::time::Duration;

use thistle_protocol::Time;
use thistle_protocol::pace::LATE;

/// One that took longer than this tells of an outage that has ended.
const OUTAGE: Duration = Duration::from_secs(8);
/// A late answer adds this to the score, and a prompt one takes 1 off. So over a third must be late,
/// which `f` slow neighbours of `3f` cannot bring about.
const LATE_SCORE: u32 = 2;
const STRAINED_SCORE: u32 = 12;
const MEMORY: Duration = Duration::from_secs(20);

#[derive(Default)]
pub(crate) struct Strain {
    score: u32,
    until: Time,
}

impl Strain {
    pub fn answered(&mut self, now: Time, took: Duration) {
        if took > OUTAGE {
            return;
        }
        if took < LATE {
            self.score = self.score.saturating_sub(1);
        } else if self.score + LATE_SCORE < STRAINED_SCORE {
            self.score += LATE_SCORE;
        } else {
            self.until = now + MEMORY;
        }
    }

    pub fn is_strained(&self, now: Time) -> bool {
        now < self.until
    }
}
