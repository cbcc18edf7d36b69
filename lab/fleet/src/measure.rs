//! Readings from the operating system, and percentiles.

use std::{fs, os::unix::fs::MetadataExt, path::Path, time::Duration};

use rustix::time::{ClockId, clock_gettime};
use serde::{Deserialize, Serialize};

use crate::{Machines, Traffic};

/// What node processes, or threads of wallets, have used.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Usage {
    /// User and system time, summed over all their threads.
    pub cpu: Duration,
    /// The system time alone.
    pub kernel: Duration,
    /// How long they were ready to run, and had no core.
    pub awaiting_core: Duration,
    /// How many of them are running.
    pub running: usize,
    /// The machines that they run on.
    pub machines: Machines,
    /// What they have sent.
    pub sent: Traffic,
    /// The largest resident size that any one of them has reached.
    pub rss_mib_max: f64,
    /// The sum of those sizes, for the ones that are running.
    pub rss_mib_sum: f64,
    /// The largest without the pages of files, such as its program, which a machine's nodes share.
    pub own_mib_max: f64,
    /// The size of the largest store.
    pub disk_mib_max: f64,
}

impl Usage {
    /// A child that has not been reaped. One that has exited still shows its time, but no memory.
    pub fn of(process: u32) -> Self {
        Self::read(&format!("/proc/{process}"))
    }

    /// The time of its first thread alone.
    pub fn of_first_thread(process: u32) -> Self {
        Self::read(&format!("/proc/{process}/task/{process}"))
    }

    fn read(folder: &str) -> Self {
        let read = |file: &str| fs::read_to_string(format!("{folder}/{file}")).unwrap_or_default();
        let number = |text: &str| text.parse::<u64>().ok();
        let (stat, status) = (read("stat"), read("status"));
        // The second field is the program's name, which may hold spaces. The times are fields 14 and 15.
        let fields = stat.rsplit(')').next().unwrap_or_default().split_whitespace();
        let mut times = fields.skip(11).filter_map(number).map(|ticks| {
            Duration::from_secs_f64(ticks as f64 / rustix::param::clock_ticks_per_second() as f64)
        });
        let [user, kernel] = [(); 2].map(|()| times.next().unwrap_or_default());
        let awaited_ns = read("schedstat").split_whitespace().nth(1).and_then(number);
        let [peak_kib, files_kib] = ["VmHWM:", "RssFile:"].map(|name| {
            let line = status.lines().find_map(|line| line.strip_prefix(name));
            line.and_then(|text| text.split_whitespace().find_map(number)).unwrap_or_default()
        });
        Self {
            cpu: user + kernel,
            kernel,
            awaiting_core: Duration::from_nanos(awaited_ns.unwrap_or_default()),
            running: 1,
            rss_mib_max: (peak_kib * 10 / 1024) as f64 / 10.0,
            own_mib_max: (peak_kib.saturating_sub(files_kib) * 10 / 1024) as f64 / 10.0,
            rss_mib_sum: peak_kib as f64 / 1024.0,
            ..Self::default()
        }
    }

    pub(crate) fn of_store(folder: &Path) -> Self {
        Self {
            disk_mib_max: ((allocated_bytes(folder) * 10) >> 20) as f64 / 10.0,
            ..Self::default()
        }
    }

    /// The time of the calling thread and of `driver`'s others, with what it has sent, and the size of its whole process.
    pub fn of_thread(driver: &thistle_runtime::Driver) -> Self {
        let cpu = thread_cpu() + driver.statistics().other_threads;
        let (sent, machines) = (Traffic::of(driver), Machines::here());
        Self { cpu, sent, machines, ..Self::read("/proc/thread-self") }
    }

    /// Of something that no longer runs.
    pub fn ended(self) -> Self {
        Self { running: 0, rss_mib_sum: 0.0, ..self }
    }

    /// What was used after the `earlier` reading.
    pub fn since(&self, earlier: &Self) -> Self {
        Self {
            cpu: self.cpu.saturating_sub(earlier.cpu),
            kernel: self.kernel.saturating_sub(earlier.kernel),
            awaiting_core: self.awaiting_core.saturating_sub(earlier.awaiting_core),
            machines: self.machines.since(&earlier.machines),
            sent: self.sent.combine(&earlier.sent, u64::saturating_sub),
            ..*self
        }
    }

    /// Of two sets of processes together.
    pub fn plus(&self, other: &Self) -> Self {
        Self {
            cpu: self.cpu + other.cpu,
            kernel: self.kernel + other.kernel,
            awaiting_core: self.awaiting_core + other.awaiting_core,
            running: self.running + other.running,
            machines: self.machines.with(&other.machines),
            sent: self.sent.combine(&other.sent, u64::saturating_add),
            rss_mib_max: self.rss_mib_max.max(other.rss_mib_max),
            rss_mib_sum: self.rss_mib_sum + other.rss_mib_sum,
            own_mib_max: self.own_mib_max.max(other.own_mib_max),
            disk_mib_max: self.disk_mib_max.max(other.disk_mib_max),
        }
    }
}

/// Files that vanish while they are counted are left out.
fn allocated_bytes(folder: &Path) -> u64 {
    let size = |entry: fs::DirEntry| {
        let metadata = entry.metadata().ok()?;
        Some(if metadata.is_dir() {
            allocated_bytes(&entry.path())
        } else {
            metadata.blocks() * 512
        })
    };
    fs::read_dir(folder).into_iter().flatten().flatten().filter_map(size).sum()
}

/// The CPU time of the calling thread.
pub fn thread_cpu() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap_or_default()
}

/// A distribution of waits, in milliseconds.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct Percentiles {
    /// The median.
    pub p50: f64,
    /// What 99% did not exceed.
    pub p99: f64,
    /// What 99.9% did not exceed.
    pub p999: f64,
    /// The longest.
    pub max: f64,
}

impl Percentiles {
    /// By nearest rank, so each figure is a wait that happened. None if there are no waits.
    pub fn of(mut waits: Vec<Duration>) -> Option<Self> {
        waits.sort_unstable();
        let at = |thousandths: usize| {
            let wait = waits.get((waits.len() * thousandths).div_ceil(1000).checked_sub(1)?)?;
            Some(wait.as_micros() as f64 / 1000.0)
        };
        Some(Self { p50: at(500)?, p99: at(990)?, p999: at(999)?, max: at(1000)? })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn percentiles_are_by_nearest_rank() {
        let waits = |count| (1..=count).rev().map(Duration::from_millis).collect();
        assert_eq!(Percentiles::of(waits(0)), None);
        assert_eq!(
            Percentiles::of(waits(3)),
            Some(Percentiles { p50: 2.0, p99: 3.0, p999: 3.0, max: 3.0 })
        );
        assert_eq!(
            Percentiles::of(waits(2000)),
            Some(Percentiles { p50: 1000.0, p99: 1980.0, p999: 1998.0, max: 2000.0 })
        );
    }

    #[test]
    fn a_process_shows_at_least_the_time_of_one_of_its_threads() {
        while thread_cpu() < Duration::from_millis(100) {}
        let usage = Usage::of(std::process::id());
        assert!(usage.cpu >= Duration::from_millis(70) && usage.rss_mib_max > 1.0, "{usage:?}");
        assert!(0.0 < usage.own_mib_max && usage.own_mib_max < usage.rss_mib_max, "{usage:?}");
    }
}
