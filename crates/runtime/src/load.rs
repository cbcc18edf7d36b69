//! Whether a host's thread is so busy that other threads should take work from it.

use std::sync::LazyLock;
use std::thread;
use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};
use thistle_protocol::Time;

/// A thread is busy once it has run for a third of the first period, and until it has for a sixteenth of the second.
const RISE: (Duration, u32) = (Duration::from_millis(250), 3);
const FALL: (Duration, u32) = (Duration::from_secs(2), 16);
/// The least time between the turns of a busy host's threads. Waking one costs as much as ten messages.
pub(crate) const BUSY_SPACING: Duration = Duration::from_millis(1);

/// The cores beside that of the host's own thread.
pub(crate) static SPARE_CORES: LazyLock<usize> =
    LazyLock::new(|| thread::available_parallelism().map_or(0, |cores| cores.get() - 1));

/// How long the calling thread has run.
pub(crate) fn thread_cpu() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap_or_default()
}

pub(crate) struct Load {
    /// When the present period began, and how long the thread had run by then.
    began: (Time, Duration),
    is_busy: bool,
}

impl Load {
    pub fn new(now: Time, cpu: Duration) -> Self {
        Self { began: (now, cpu), is_busy: false }
    }

    /// It reads the thread's `cpu` only when a period has ended.
    pub fn is_busy(&mut self, now: Time, cpu: impl FnOnce() -> Duration) -> bool {
        let (period, parts) = if self.is_busy { FALL } else { RISE };
        let (began, before) = self.began;
        if now - began >= period {
            self.began = (now, cpu());
            self.is_busy = self.began.1.saturating_sub(before) * parts >= now - began;
        }
        self.is_busy
    }

    /// When a busy thread should ask again, even if it has nothing else to do.
    pub fn next_look(&self) -> Time {
        self.began.0 + FALL.0
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_thread_stays_busy_while_others_do_most_of_its_work_and_until_it_rests() {
        let (mut now, mut cpu) = (Time(0), Duration::ZERO);
        let mut load = Load::new(now, cpu);
        for (percent, ms, is_busy) in [
            (30, 5000, false),
            (60, 500, true),
            (10, 5000, true),
            (3, 4000, false),
            (30, 500, false),
        ] {
            for _ in 0..ms / 10 {
                now = now + Duration::from_millis(10);
                cpu += Duration::from_micros(percent * 100);
                load.is_busy(now, || cpu);
            }
            assert_eq!(load.is_busy(now, || cpu), is_busy, "at {percent}%");
        }
    }
}
