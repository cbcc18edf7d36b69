//! The time that has surely passed. Any date may be wrong, so a charge whose age is in doubt counts.
//!
//! While the machine is up, its uptime tells that time, whether or not a server runs. Dates only bridge a
//! reboot, and only as far as both the machine's and the nodes' show it. What they show is never added to the
//! clock, so it ends with the boot that showed it.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};

/// By a [`Clock`].
pub type Minute = u64;

/// A row counts for the rest of its minute, and for this many more.
const DAY_MINUTES: Minute = 24 * 60;

fn is_over(since: Minute, now: Minute) -> bool {
    now > since + DAY_MINUTES
}

/// When a row was made.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    BorshSerialize,
    BorshDeserialize
)]
pub struct Moment {
    pub minute: Minute,
    pub era: Era,
}

/// Counts the boots in which the nodes have told their date. Any other boot is of one era with the next.
pub type Era = u32;

/// What the clocks say at one moment. The dates count from 1970.
#[derive(Clone, Copy)]
pub struct Reading {
    /// Uptimes compare only if this is the same.
    pub boot: [u8; 32],
    pub uptime_s: u64,
    pub machines_date_s: u64,
    pub nodes_date_s: Option<u64>,
}

/// A clock as it is kept on disk. A *zero* is the date at which a reading puts the clock's start.
#[derive(Clone, Debug, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct Kept {
    boot: [u8; 32],
    uptime_s: u64,
    /// The clock's own time at that uptime.
    passed_s: u64,
    era: Era,
    /// Of this era.
    latest_zero_s: Option<i128>,
    /// Of this boot, since the nodes have told their date.
    earliest_zero_s: Option<i128>,
    /// The latest zeros of earlier eras.
    earlier_zeros_s: BTreeMap<Era, i128>,
}

#[derive(Default)]
pub struct Clock {
    kept: Kept,
    /// What the disk has.
    saved: Kept,
}

impl Clock {
    pub fn of(kept: Kept) -> Self {
        Self { saved: kept.clone(), kept }
    }

    /// Releases up to 0.7.0 kept no uptime, and dates that one wrong clock could have given.
    pub fn after_running(minutes: Minute) -> Self {
        Self::of(Kept { passed_s: minutes * 60, ..Kept::default() })
    }

    pub fn now(&self) -> Moment {
        Moment { minute: self.kept.passed_s / 60, era: self.kept.era }
    }

    /// Whether a day has surely passed, so that the row may be deleted.
    pub fn has_outlived(&self, since: Moment) -> bool {
        is_over(since.minute, self.now().minute)
    }

    /// Whether a row counts, by the dates of this boot.
    pub fn counts(&self, since: Moment) -> bool {
        let zeros = self.kept.earliest_zero_s.zip(self.kept.earlier_zeros_s.get(&since.era));
        let gap = zeros.map_or(0, |(now_s, then_s)| (now_s - then_s) / 60);
        // More than that ends no further row.
        let gap = gap.clamp(0, 2 * i128::from(DAY_MINUTES)) as Minute;
        !is_over(since.minute, self.now().minute + gap)
    }

    /// Goes on to `reading`. A reboot forgets the eras that `has_rows` denies.
    pub fn advance(&mut self, reading: Reading, has_rows: impl Fn(Era) -> bool) {
        let (Reading { boot, uptime_s, machines_date_s, nodes_date_s }, kept) =
            (reading, &mut self.kept);
        if boot != kept.boot {
            let has_heard_nodes = kept.earliest_zero_s.take().is_some();
            if let Some(zero_s) = kept.latest_zero_s.take_if(|_| has_heard_nodes) {
                kept.earlier_zeros_s.insert(kept.era, zero_s);
                kept.era += 1;
            }
            kept.earlier_zeros_s.retain(|era, _| has_rows(*era));
            (kept.boot, kept.uptime_s) = (boot, uptime_s);
        }
        kept.passed_s += uptime_s.saturating_sub(kept.uptime_s);
        kept.uptime_s = uptime_s;
        let zero_of = |date_s| i128::from(date_s) - i128::from(kept.passed_s);
        if let Some(nodes_date_s) = nodes_date_s {
            let date_s = machines_date_s.min(nodes_date_s);
            kept.earliest_zero_s = kept.earliest_zero_s.into_iter().chain([zero_of(date_s)]).min();
        }
        let date_s = machines_date_s.max(nodes_date_s.unwrap_or(0));
        kept.latest_zero_s = kept.latest_zero_s.max(Some(zero_of(date_s)));
    }

    /// What to save, unless the disk lacks only some seconds.
    pub fn take_news(&mut self) -> Option<Kept> {
        let gist = |it: &Kept| (it.boot, it.passed_s / 60, it.latest_zero_s, it.earliest_zero_s);
        (gist(&self.kept) != gist(&self.saved)).then(|| {
            self.saved = self.kept.clone();
            self.kept.clone()
        })
    }
}
