//! When the disks behind a round's reports were running, as far as the asker can tell.
//!
//! A disk that has just returned and one that was lost a moment before have both reported lately, and yet
//! could never have sealed together. So reports add up to a reason to bind only if they share a moment.

use std::time::Duration;

use thistle_protocol::Time;

/// A node that has not reported for this long has missed two retries, and may be gone.
const LASTS: Duration = Duration::from_secs(5);
/// The answers to one ask count as simultaneous within this time. Slower ones overlap after the next ask.
const SPREAD: Duration = Duration::from_millis(250);

/// One disk's run of reports.
#[derive(Clone, Copy)]
pub(crate) struct Presence {
    first: Time,
    last: Time,
}

impl Presence {
    /// After a report `now`, from a disk that had been present `before`.
    pub fn heard(before: Option<Self>, now: Time) -> Self {
        Self { first: before.filter(|it| it.is_recent(now)).map_or(now, |it| it.first), last: now }
    }

    pub fn is_recent(self, now: Time) -> bool {
        now < self.last + LASTS
    }

    pub fn includes(self, moment: Time) -> bool {
        self.first <= moment && moment <= self.last + SPREAD
    }

    /// Whether a report `now` would add nothing to any moment of `all`.
    pub fn is_current(self, now: Time, mut all: impl Iterator<Item = Self>) -> bool {
        self.is_recent(now) && all.all(|other| other.first <= self.last + SPREAD)
    }

    /// The moments at which most of `all` ran. Whoever ran together at any time did so at one of these.
    pub fn moments(all: &[Self]) -> Vec<Time> {
        let mut arrivals = Vec::from_iter(all.iter().map(|it| it.first));
        arrivals.sort_unstable();
        arrivals.dedup();
        // An arrival is of interest only if someone has gone before the next.
        let is_peak = |(index, moment): &(usize, &Time)| {
            let next = arrivals.get(index + 1);
            next.is_none_or(|next| {
                all.iter().any(|it| it.includes(**moment) && !it.includes(*next))
            })
        };
        arrivals.iter().enumerate().filter(is_peak).map(|(_, moment)| *moment).collect()
    }
}
