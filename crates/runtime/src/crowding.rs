//! What Linux tells of how full the machine is. Other systems tell nothing.

use std::{fs::File, os::unix::fs::FileExt, time::Duration};

/// The clock ticks of the cores that this thread may run on, since they started.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(crate) struct Ticks {
    pub idle: u64,
    pub all: u64,
}

/// Where the readings come from.
pub(crate) trait Gauges {
    /// How long the calling thread has been ready to run but without a core.
    fn total_wait(&self) -> Option<Duration>;

    fn ticks(&self) -> Option<Ticks>;
}

pub(crate) struct System;

impl Gauges for System {
    fn total_wait(&self) -> Option<Duration> {
        thread_local!(static FILE: Option<File> = File::open("/proc/thread-self/schedstat").ok());
        let mut text = [0; 64];
        let length = FILE.with(|file| file.as_ref()?.read_at(&mut text, 0).ok())?;
        let nanos = str::from_utf8(&text[..length]).ok()?.split(' ').nth(1)?.parse().ok()?;
        Some(Duration::from_nanos(nanos))
    }

    #[cfg(target_os = "linux")]
    fn ticks(&self) -> Option<Ticks> {
        use rustix::thread::{CpuSet, sched_getaffinity};
        let own = sched_getaffinity(None).ok()?;
        let is_own = |core| core < CpuSet::MAX_CPU && own.is_set(core);
        Some(count_ticks(&std::fs::read_to_string("/proc/stat").ok()?, is_own))
    }

    #[cfg(not(target_os = "linux"))]
    fn ticks(&self) -> Option<Ticks> {
        None
    }
}

/// A core's line counts user, nice, system, idle, waiting for a disk, two kinds of interrupt, stolen,
/// and then guests, which the first two include.
#[cfg(target_os = "linux")]
fn count_ticks(stat: &str, is_own: impl Fn(usize) -> bool) -> Ticks {
    let mut ticks = Ticks::default();
    for (core, counts) in stat.lines().map_while(|it| it.strip_prefix("cpu")?.split_once(' ')) {
        if core.parse().is_ok_and(&is_own) {
            for (column, count) in counts.split(' ').take(8).enumerate() {
                let count = count.parse().unwrap_or(0);
                ticks.all += count;
                ticks.idle += if matches!(column, 3 | 4) { count } else { 0 };
            }
        }
    }
    ticks
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;

    #[test]
    fn only_the_threads_own_cores_count_and_waiting_for_a_disk_is_idle() {
        let stat = "cpu  9 9 9 9 9 9 9 9 9 9\ncpu0 9 9 9 9 9 9 9 9 9 9\n\
                    cpu1 1 2 4 8 16 32 64 128 256 512\nintr 5 5 5 5 5\n";
        assert_eq!(count_ticks(stat, |core| core == 1), Ticks { idle: 24, all: 255 });
        assert!(System.ticks().is_some_and(|ticks| ticks.all > ticks.idle));
    }
}
