//! A budget for bulk work, so that it cannot starve payments.

use std::time::Duration;

use thistle_protocol::Time;

/// How much unused time bulk work may spend at once.
const BURST: Duration = Duration::from_millis(20);

pub(crate) struct Pacer {
    units_per_s: u32,
    burst: Duration,
    free_at: Time,
    turn_at: Time,
}

impl Pacer {
    pub fn new(units_per_s: u32) -> Self {
        Self::saving(units_per_s, BURST)
    }

    /// One that may spend at once what it has left unused for up to `burst`.
    pub fn saving(units_per_s: u32, burst: Duration) -> Self {
        Self { units_per_s: units_per_s.max(1), burst, free_at: Time(0), turn_at: Time(0) }
    }

    /// When the work done so far is paid off.
    pub fn free_at(&self) -> Time {
        self.free_at
    }

    pub fn is_free(&self, now: Time) -> bool {
        self.free_at <= now
    }

    /// Lets lapse what earlier turns left unused. A turn's bulk work is then in proportion to the
    /// turn before: one piece at a quiet node, and the same share of the time at a busy one.
    pub fn begin_turn(&mut self, now: Time) {
        if now > self.turn_at {
            self.free_at = self.free_at.max(std::mem::replace(&mut self.turn_at, now));
        }
    }

    /// Starts nothing before `time`.
    pub fn rest_until(&mut self, time: Time) {
        self.free_at = self.free_at.max(time);
    }

    pub fn charge(&mut self, now: Time, units: usize) {
        let earliest = Time(now.0.saturating_sub(self.burst.as_micros() as u64));
        let cost = Duration::from_secs(units as u64) / self.units_per_s;
        self.free_at = self.free_at.max(earliest) + cost;
    }

    /// For work that does not wait for its turn. It adds to no debt, or enough of it would stop all that does wait.
    pub fn charge_unpaced(&mut self, now: Time, units: usize) {
        if self.is_free(now) {
            self.charge(now, units);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How many pieces of 100 microseconds a turn does, when turns start `gap_us` apart.
    fn pieces_in_a_turn(gap_us: u64) -> usize {
        let (mut pacer, mut pieces) = (Pacer::new(1_000_000), 0);
        for turn in 1..=100 {
            let now = Time(1_000_000 + turn * gap_us);
            pacer.begin_turn(now);
            // The work arrives only for the last turn.
            while turn == 100 && pacer.is_free(now) {
                pacer.charge(now, 100);
                pieces += 1;
            }
        }
        pieces
    }

    #[test]
    fn unpaced_work_beyond_the_budget_leaves_paced_work_its_turns() {
        let (mut pacer, mut pieces) = (Pacer::new(4000), 0);
        for now in (1..=1000).map(|step| Time(step * 100_000)) {
            pacer.charge_unpaced(now, 1024);
            if pacer.is_free(now + Duration::from_millis(99)) {
                pacer.charge(pacer.free_at(), 1024);
                pieces += 1;
            }
        }
        assert!(pieces > 300, "{pieces}");
    }

    #[test]
    fn a_quiet_node_saves_up_no_burst_and_a_busy_one_keeps_its_share() {
        assert_eq!([50, 1_050, 10_050].map(pieces_in_a_turn), [1, 11, 101]);
    }
}
