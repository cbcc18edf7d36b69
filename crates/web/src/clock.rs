//! A clock that never goes back, and runs on while the device sleeps, so that nothing old passes for recent.

use std::time::Duration;

use thistle_embed::local::unix_ms;
use thistle_protocol::Time;
use web_time::Instant;

/// A wall clock that gains less than this on the steady one has only been rounded or adjusted.
const LEAST_SLEEP: Duration = Duration::from_secs(1);

pub struct Clock {
    now: Time,
    /// It stands still in sleep, in most browsers.
    steady: Instant,
    wall_ms: u64,
}

impl Clock {
    pub fn new() -> Self {
        Self { now: Time(0), steady: Instant::now(), wall_ms: unix_ms() }
    }

    pub fn now(&mut self) -> Time {
        self.read(Instant::now(), unix_ms())
    }

    fn read(&mut self, steady: Instant, wall_ms: u64) -> Time {
        let awake = steady - self.steady;
        let by_wall = Duration::from_millis(wall_ms.saturating_sub(self.wall_ms));
        let now = self.now + if by_wall > awake + LEAST_SLEEP { by_wall } else { awake };
        *self = Self { now, steady, wall_ms };
        now
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn sleep_counts_and_a_wall_clock_that_is_set_back_does_not() {
        let (start, second) = (Instant::now(), Duration::from_secs(1));
        let mut clock = Clock { now: Time(0), steady: start, wall_ms: 50_000 };
        assert_eq!(clock.read(start + second, 51_003), Time(0) + second);
        assert_eq!(clock.read(start + 2 * second, 1000), Time(0) + 2 * second);
        assert_eq!(clock.read(start + 3 * second, 61_000), Time(0) + 62 * second);
    }
}
