//! One machine's idea of the time.

use std::time::Duration;

use thistle_crypto::hash;
use thistle_node::Boot;
use thistle_protocol::Time;

/// A monotonic clock that may run fast or slow.
#[derive(Clone, Copy)]
pub struct Clock {
    /// At the true time `set_at` it showed `showed`.
    set_at: Duration,
    showed: Time,
    rate: f64,
    reboots: u64,
    /// How long the machine had been up when it showed zero.
    uptime: Duration,
}

impl Clock {
    /// A clock that shows the true time.
    pub const TRUE: Self = Self {
        set_at: Duration::ZERO,
        showed: Time(0),
        rate: 1.0,
        reboots: 0,
        uptime: Duration::ZERO,
    };

    pub fn read(&self, now: Duration) -> Time {
        Time(self.showed.0 + ((now - self.set_at).as_micros() as f64 * self.rate) as u64)
    }

    /// The first true time at which the clock shows `time` or more.
    pub fn when(&self, time: Time) -> Duration {
        let microseconds = (time.0.saturating_sub(self.showed.0) as f64 / self.rate).ceil();
        self.set_at + Duration::from_micros(microseconds as u64)
    }

    pub fn set_rate(&mut self, now: Duration, rate: f64) {
        assert!(rate > 0.0, "a clock must run forward");
        *self = Self { set_at: now, showed: self.read(now), rate, ..*self };
    }

    /// Starts again from zero, as a new process's clock does.
    pub fn reset(&mut self, now: Duration) {
        let uptime = self.uptime + (self.read(now) - Time(0));
        *self = Self { set_at: now, showed: Time(0), uptime, ..*self };
    }

    /// The machine's uptime starts again too.
    pub fn reboot(&mut self, now: Duration) {
        self.reset(now);
        (self.reboots, self.uptime) = (self.reboots + 1, Duration::ZERO);
    }

    /// The boot of the machine with this `number`.
    pub fn boot(&self, number: usize) -> Boot {
        Boot { id: hash("world/boot", &(number, self.reboots)), uptime: self.uptime }
    }
}
