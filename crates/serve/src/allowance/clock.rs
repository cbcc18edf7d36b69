//! The time that has surely passed. Any date may be wrong, so a charge whose age is in doubt counts.
//!
//! While the machine is up, its uptime tells that time, whether or not a server runs. Dates only bridge a
//! reboot, and only as far as both the machine's and the nodes' show it.

use borsh::{BorshDeserialize, BorshSerialize};

/// By a [`Clock`].
pub type Minute = u64;

/// A row counts for the rest of its minute, and for this many more.
const DAY_MINUTES: Minute = 24 * 60;

pub fn is_over(since: Minute, now: Minute) -> bool {
    now > since + DAY_MINUTES
}

/// What the clocks say at one moment. The dates count from 1970.
#[derive(Clone, Copy)]
pub struct Reading {
    /// Uptimes compare only if this is the same.
    pub boot: [u8; 32],
    pub uptime_s: u64,
    pub machines_date_s: u64,
    pub nodes_date_s: Option<u64>,
}

/// A clock as it is kept on disk.
#[derive(Clone, Copy, Debug, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct Kept {
    boot: [u8; 32],
    uptime_s: u64,
    /// The clock's own time at that uptime.
    passed_s: u64,
    /// The latest date at which any reading of this boot has put the clock's zero.
    zero_s: Option<i128>,
    has_heard_nodes: bool,
}

#[derive(Default)]
pub struct Clock {
    kept: Kept,
    /// The zero of the boot before, until the nodes tell how long ago that was.
    earlier_zero_s: Option<i128>,
    /// What the disk has.
    saved: Kept,
}

impl Clock {
    pub fn of(kept: Kept) -> Self {
        Self { kept, earlier_zero_s: None, saved: kept }
    }

    /// Releases up to 0.7.0 kept no uptime, and dates that one wrong clock could have given.
    pub fn after_running(minutes: Minute) -> Self {
        Self::of(Kept { passed_s: minutes * 60, ..Kept::default() })
    }

    pub fn now(&self) -> Minute {
        self.kept.passed_s / 60
    }

    /// Goes on to `reading`. Returns the minutes that it has just learnt lay before this run.
    pub fn advance(&mut self, reading: Reading) -> Minute {
        let (Reading { boot, uptime_s, machines_date_s, nodes_date_s }, kept) =
            (reading, &mut self.kept);
        if boot != kept.boot {
            self.earlier_zero_s = kept.zero_s.filter(|_| kept.has_heard_nodes);
            *kept = Kept { boot, uptime_s, passed_s: kept.passed_s, ..Kept::default() };
        }
        kept.passed_s += uptime_s.saturating_sub(kept.uptime_s);
        kept.uptime_s = uptime_s;
        let mut gap = 0;
        if let Some(nodes_date_s) = nodes_date_s
            && let Some(zero_s) = self.earlier_zero_s.take()
        {
            let date_s = machines_date_s.min(nodes_date_s);
            let gap_s = i128::from(date_s) - zero_s - i128::from(kept.passed_s);
            // More than that ends no further row.
            gap = (gap_s / 60).clamp(0, 2 * i128::from(DAY_MINUTES)) as Minute;
            kept.passed_s += gap * 60;
            kept.zero_s = None;
        }
        let date_s = machines_date_s.max(nodes_date_s.unwrap_or(0));
        kept.zero_s = kept.zero_s.max(Some(i128::from(date_s) - i128::from(kept.passed_s)));
        kept.has_heard_nodes |= nodes_date_s.is_some();
        gap
    }

    /// What to save, unless the disk lacks only some seconds.
    pub fn take_news(&mut self) -> Option<Kept> {
        let gist = |it: Kept| (it.boot, it.passed_s / 60, it.zero_s, it.has_heard_nodes);
        (gist(self.kept) != gist(self.saved)).then(|| {
            self.saved = self.kept;
            self.kept
        })
    }
}
