//! A clock that is read from the roster, so that equal rosters agree on it and no node's own clock matters.
//!
//! Each incarnation bears the date on which it began. The date moves on once enough seats bear it.

use std::collections::BTreeMap;

use thistle_overlay::Stage;

/// How many dates a node that asks for an incarnation may be ahead of a juror.
pub const MOST_DATES_AHEAD: u16 = 2;

#[derive(Clone, Default)]
pub struct Dates {
    /// How many seats bear each date but the first.
    counts: BTreeMap<u16, usize>,
    /// The latest date that enough seats bear or have passed.
    full: u16,
}

impl Dates {
    /// Follows a seat's change of stage.
    pub fn change(&mut self, before: Stage, after: Stage) {
        self.counts.entry(before.date()).and_modify(|count| *count = count.saturating_sub(1));
        if after.date() > self.full {
            *self.counts.entry(after.date()).or_default() += 1;
        }
    }

    /// Moves on as far as it can, with `seats_per_date` to a date. Returns whether it did.
    pub fn advance(&mut self, seats_per_date: usize) -> bool {
        let mut seats = 0;
        let full = self.counts.iter().rev().find_map(|(date, count)| {
            seats += count;
            (seats >= seats_per_date).then_some(*date)
        });
        let Some(full) = full else { return false };
        self.counts.retain(|date, _| *date > full);
        self.full = full;
        true
    }

    /// The date for a new incarnation, once the network has had enough seats to need any.
    pub fn today(&self) -> u16 {
        self.full.saturating_add(1)
    }

    /// An idle seat with an earlier date is *old*. Every live one from before it has had a whole
    /// date in which to reach everyone.
    pub fn cutoff(&self) -> u16 {
        self.full.saturating_sub(1)
    }
}
