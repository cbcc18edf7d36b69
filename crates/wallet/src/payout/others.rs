//! The other payouts, and which of them a month's payout follows on purpose.

use std::collections::{HashMap, HashSet};

use super::months::Month;
use super::past::Past;
use super::plan::{File, Plan};
use super::rows::{Booking, Mark, Name};

fn month_of(name: &Name) -> Option<Month<'_>> {
    let Name::Given(id) = name else { return None };
    Month::of(id)
}

pub struct Other<'a> {
    pub name: &'a Name,
    /// The place of its first booking. A late row does not make a payout younger.
    pub began: usize,
    pub bookings: Vec<&'a Booking>,
    month: Option<Month<'a>>,
}

impl Other<'_> {
    pub fn is_of_another_month(&self, name: &Name) -> bool {
        self.month.as_ref().zip(month_of(name)).is_some_and(|(theirs, ours)| {
            theirs.number != ours.number
                || theirs.year.zip(ours.year).is_some_and(|it| it.0 != it.1)
        })
    }

    pub fn is_unfinished(&self, past: &Past) -> bool {
        self.has(|id| past.is_open(id))
    }

    /// Whether the id of any of its batches is `wanted`.
    pub fn has(&self, wanted: impl Fn(&String) -> bool) -> bool {
        self.bookings.iter().any(|it| wanted(&it.id))
    }

    /// The rows of the batches whose ids are `wanted`.
    pub fn rows(&self, wanted: impl Fn(&String) -> bool) -> impl Iterator<Item = Mark> {
        let bookings = self.bookings.iter().filter(move |it| wanted(&it.id));
        bookings.flat_map(|it| it.rows.iter().map(|(mark, _)| *mark))
    }
}

pub struct Others<'a> {
    /// Oldest first.
    pub all: Vec<Other<'a>>,
}

impl<'a> Others<'a> {
    /// What 0.2.0 paid before this file was begun keeps its date, but is no longer compared.
    pub fn new(file: &File, plan: &Plan, past: &'a Past) -> Self {
        let ours: HashSet<usize> = plan.batches.iter().filter_map(|batch| batch.place).collect();
        let first = file.old_start(past).unwrap_or(0);
        let (mut all, mut by_name) = (Vec::new(), HashMap::new());
        for (place, booking) in past.bookings.iter().enumerate() {
            if ours.contains(&place) {
                continue;
            }
            let name = &booking.payout;
            let at = *by_name.entry(name).or_insert(all.len());
            if at == all.len() {
                all.push(Other { name, began: place, bookings: Vec::new(), month: month_of(name) });
            }
            if place >= first {
                all[at].bookings.push(booking);
            }
        }
        Others { all }
    }

    pub fn latest_with(&self, is_wanted: impl Fn(Mark) -> bool) -> Option<&'a Name> {
        self.all.iter().rfind(|it| it.rows(|_| true).any(&is_wanted)).map(|it| it.name)
    }

    /// The payouts whose rows one of this name pays again: last month's, those that began before it, and
    /// those that are named for an earlier month. If the name is a slip, its month is paid early, and that month's own run finds it paid.
    pub fn followed_by(&self, name: &Name) -> HashSet<&'a Name> {
        let Some(month) = month_of(name) else { return HashSet::new() };
        let Some(last) = self.before(&month) else { return HashSet::new() };
        let is_followed = |it: &&Other| match it.began < last.began {
            true => !self.may_be_for(it, &month),
            false => it.month.as_ref().is_some_and(|theirs| theirs.precedes(&month)),
        };
        self.all.iter().filter(is_followed).map(|it| it.name).collect()
    }

    fn before(&self, month: &Month) -> Option<&Other<'a>> {
        let names: Vec<_> = month.before().into_iter().map(Name::Given).collect();
        self.all.iter().find(|it| names.contains(it.name))
    }

    /// Those of the `followed` that are for the month before that of this name.
    pub fn last_months(
        &self,
        name: &Name,
        followed: &HashSet<&Name>,
    ) -> impl Iterator<Item = &Other<'a>> {
        let peers = self.all.iter().filter(move |it| !it.is_of_another_month(name));
        let months = peers.map(|it| it.name).chain([name]).filter_map(month_of);
        let last = Vec::from_iter(months.filter_map(|it| self.before(&it)));
        self.all.iter().filter(move |it| {
            let is_of =
                |last: &&Other| it.began >= last.began && !it.is_of_another_month(last.name);
            followed.contains(it.name) && last.iter().any(is_of)
        })
    }

    /// Whether its name says that it has paid for this month, or a later one.
    fn may_be_for(&self, other: &Other, month: &Month) -> bool {
        let Some(theirs) = &other.month else { return false };
        if theirs.year.is_some() && month.year.is_some() {
            return (theirs.year, theirs.number) >= (month.year, month.number);
        }
        let since = self.all.iter().filter(|it| it.began >= other.began);
        let months = since.filter_map(|it| Some(it.month.as_ref()?.number));
        theirs.number == month.number && months.collect::<HashSet<_>>().len() < 12
    }

    /// How many other months of the name have begun since `began`, if it has no year. `None` if it has.
    pub fn months_since(&self, name: &Name, began: usize) -> Option<usize> {
        let cycle = Some(month_of(name)?.rest_of_cycle()).filter(|it| !it.is_empty())?;
        let is_in_cycle =
            |it: &&Other| matches!(it.name, Name::Given(name) if cycle.contains(name));
        Some(self.all.iter().filter(|it| it.began > began).filter(is_in_cycle).count())
    }
}
