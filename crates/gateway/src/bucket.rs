//! An allowance that grows at a fixed rate, and is charged after the fact.

use std::time::{Duration, Instant};

use crate::limits::LONGEST_DEBT;

pub(crate) struct Bucket {
    per_s: u64,
    burst: u64,
    /// When all that was charged will have been earned.
    full_at: Instant,
}

impl Bucket {
    pub fn new(now: Instant, per_s: u64, burst: u64) -> Self {
        Self { per_s, burst, full_at: now }
    }

    fn time_for(&self, amount: u64) -> Duration {
        Duration::from_secs_f64(amount as f64 / self.per_s as f64)
    }

    pub fn charge(&mut self, now: Instant, amount: usize) {
        let latest = now + self.time_for(self.burst) + LONGEST_DEBT;
        self.full_at = (self.full_at.max(now) + self.time_for(amount as u64)).min(latest);
    }

    pub fn is_spent(&self, now: Instant) -> bool {
        self.full_at >= now + self.time_for(self.burst)
    }

    pub fn is_full(&self, now: Instant) -> bool {
        self.full_at <= now
    }
}
