//! The other payouts, and which of them a month's payout follows on purpose.

use std::collections::{HashMap, HashSet};

use super::months::Month;
use super::plan::{File, Plan};
use super::register::{Booking, Digest, Mark, Name, Past};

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

    /// Whether its batches are numbered from the first to a last one, as all those of one file are.
    pub fn is_whole_file(&self, digest: Digest) -> bool {
        digest.is_whole_file(self.bookings.iter().map(|it| (&it.id, it.rows.len())))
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
    past: &'a Past,
    /// Whether the plan has rows that are not booked yet.
    is_booking: bool,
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
        Others { all, past, is_booking: plan.has_new_rows() }
    }

    /// The latest payout with such a row, and those that may be later, since they have no date.
    pub fn latest_with(&self, is_wanted: impl Fn(Mark) -> bool) -> HashSet<&'a Name> {
        let found = self.all.iter().rev().filter(|it| it.rows(|_| true).any(&is_wanted));
        let mut found = found.peekable();
        let Some(last) = found.peek().map(|it| it.began) else { return HashSet::new() };
        found.filter(|it| !self.past.is_before(it.began, last)).map(|it| it.name).collect()
    }

    /// The payouts whose rows one of this name pays again: last month's, and those before it. If the
    /// name is a slip, its month is paid early, and that month's own run finds it paid.
    pub fn followed_by(&self, name: &Name) -> HashSet<&'a Name> {
        let Some(month) = month_of(name) else { return HashSet::new() };
        let names: Vec<_> = month.before().into_iter().map(Name::Given).collect();
        let Some(last) = self.all.iter().find(|it| names.contains(it.name)) else {
            return HashSet::new();
        };
        let older = self.all.iter().filter(|it| self.past.is_before(it.began, last.began));
        // A hidden name may have any month. Two unread places need `--again` anyway, so the last will do.
        let may_hide_names =
            self.is_booking && self.past.after_gaps.is_some_and(|at| at <= last.began);
        let older = older.filter(|it| match it.name {
            Name::Forgotten(_) => !may_hide_names,
            _ => !self.may_be_for(it, &month),
        });
        older.chain([last]).map(|it| it.name).collect()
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

    /// Whether the name has no year, and the payouts since `began` have gone on by two months. `None`
    /// if that depends on what a stalled cell hides, and the payments do not tell.
    pub fn have_passed(&self, name: &Name, began: usize) -> Option<bool> {
        let cycle = month_of(name).map_or(Vec::new(), |month| month.rest_of_cycle());
        let is_in_cycle =
            |it: &&Other| matches!(it.name, Name::Given(name) if cycle.contains(name));
        // Each unread place may have booked a month of which there is no other trace.
        let may_hide_months =
            !cycle.is_empty() && self.past.after_gaps.is_some_and(|at| began < at);
        let (mut later, mut doubtful) =
            (0, if may_hide_months { self.past.end.unread_places } else { 0 });
        for other in self.all.iter().filter(is_in_cycle).map(|it| it.began) {
            match self.past.order_of(other, began) {
                Some(order) => later += usize::from(order.is_gt()),
                None => doubtful += 1,
            }
        }
        (later >= 2 || later + doubtful < 2).then_some(later >= 2)
    }
}
