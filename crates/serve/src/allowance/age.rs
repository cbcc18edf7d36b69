//! How long something counts. The date may be wrong, so it only hides a row. Running time alone ends one.

use borsh::{BorshDeserialize, BorshSerialize};

pub type Minute = u64;

/// A row counts for the rest of its minute, and for this many more.
const DAY_MINUTES: Minute = 24 * 60;

/// Later than any date, so that a row from then counts from the first date that is seen.
const UNDATED: Minute = 1 << 60;

/// A moment by two clocks.
#[derive(Clone, Copy, Debug, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct Moment {
    /// Since 1970.
    pub date: Minute,
    /// How long servers have run with this tally, at least.
    pub run: Minute,
}

impl Moment {
    /// One of a run that does not know the date yet. All rows count then, as if no time lay between runs.
    pub fn undated(run: Minute) -> Self {
        Self { date: UNDATED + run, run }
    }

    pub fn is_dated(self) -> bool {
        self.date < UNDATED
    }

    fn counted_from(self, origin: i64) -> Self {
        let date = if self.is_dated() { self.run.saturating_add_signed(origin) } else { self.date };
        Self { date, ..self }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct Age {
    pub since: Moment,
    /// The first date seen that lay over a day before that. If it was the right one, the row is no younger.
    set_back_to: Option<Minute>,
}

impl Age {
    pub fn new(since: Moment) -> Self {
        Self { since, set_back_to: None }
    }

    /// Begins anew, but under no earlier date.
    pub fn renewed(self, now: Moment) -> Self {
        let date = if self.since.is_dated() { now.date.max(self.since.date) } else { now.date };
        Self::new(Moment { date, ..now })
    }

    pub fn is_over(self, now: Moment) -> bool {
        now.run > self.since.run + DAY_MINUTES
    }

    pub fn counts(self, now: Moment) -> bool {
        let date = self.set_back_to.filter(|_| self.is_far_ahead(now)).unwrap_or(self.since.date);
        !now.is_dated() || now.date <= date + DAY_MINUTES
    }

    /// Returns whether it has changed.
    pub fn heed(&mut self, now: Moment) -> bool {
        let is_news = self.set_back_to.is_none() && self.is_far_ahead(now);
        self.set_back_to = self.set_back_to.or(is_news.then_some(now.date));
        is_news
    }

    fn is_far_ahead(self, now: Moment) -> bool {
        self.since.date > now.date + DAY_MINUTES
    }
}

/// Where the dates of one run have put the start of all running time. They differ if the date has jumped.
#[derive(Clone, Copy)]
pub struct Origins {
    earliest: i64,
    latest: i64,
}

impl Default for Origins {
    fn default() -> Self {
        Self { earliest: i64::MAX, latest: i64::MIN }
    }
}

impl Origins {
    /// Returns by how much the latest has moved.
    pub fn add(&mut self, now: Moment) -> Minute {
        if !now.is_dated() {
            return 0;
        }
        let (origin, before) = (now.date as i64 - now.run as i64, self.latest);
        *self = Self { earliest: self.earliest.min(origin), latest: before.max(origin) };
        self.latest.abs_diff(before)
    }

    /// Rows are judged by this, so that no jump hides one.
    pub fn earliest(self, now: Moment) -> Moment {
        now.counted_from(self.earliest)
    }

    /// And are dated by this.
    pub fn latest(self, now: Moment) -> Moment {
        now.counted_from(self.latest)
    }
}
