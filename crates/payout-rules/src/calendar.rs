//! Which payouts a month's payout follows on purpose.

use std::collections::HashSet;

use crate::months::Month;
use crate::names::Name;
use crate::past::{Place, Summary};

fn month_of(name: &Name) -> Option<Month<'_>> {
    name.is_given().then(|| Month::of(name.as_str()))?
}

struct Dated<'a> {
    payout: &'a Summary,
    born: Place,
    month: Option<Month<'a>>,
}

/// The payouts that have items, but for the one in hand.
pub struct Calendar<'a> {
    month: Option<Month<'a>>,
    others: Vec<Dated<'a>>,
}

impl<'a> Calendar<'a> {
    pub fn new(name: &'a Name, payouts: &'a [Summary]) -> Self {
        let others = payouts.iter().filter(|it| it.name != *name && it.items > 0);
        let date = |payout: &'a Summary| {
            Some(Dated { payout, born: payout.born?, month: month_of(&payout.name) })
        };
        Calendar { month: month_of(name), others: others.filter_map(date).collect() }
    }

    /// The numbers of the payouts whose rows are due again: last month's, those that began before it, and
    /// those that are named for an earlier month. If the name is a slip, its month is paid early, and that
    /// month's own run finds it paid.
    pub fn followed(&self) -> HashSet<u32> {
        let (Some(month), Some(last)) = (&self.month, self.last().map(|it| it.born)) else {
            return HashSet::new();
        };
        let is_followed = |it: &&Dated| match it.born < last {
            true => !self.may_be_for(it, month),
            false => it.month.as_ref().is_some_and(|theirs| theirs.precedes(month)),
        };
        self.others.iter().filter(is_followed).map(|it| it.payout.number).collect()
    }

    /// When last month's payout began, if payments can be compared with that.
    pub fn last_month(&self) -> Option<Place> {
        self.last().filter(|it| !it.payout.is_undated).map(|it| it.born)
    }

    fn last(&self) -> Option<&Dated<'a>> {
        self.named(self.month.as_ref()?.before()).min_by_key(|it| it.born)
    }

    /// How many other months of the name have begun since `born`, if it has no year.
    pub fn months_since(&self, born: Place) -> Option<usize> {
        let cycle = Some(self.month.as_ref()?.rest_of_cycle()).filter(|it| !it.is_empty())?;
        Some(self.named(cycle).filter(|it| it.born > born).count())
    }

    fn named(&self, names: Vec<String>) -> impl Iterator<Item = &Dated<'a>> {
        self.others
            .iter()
            .filter(move |it| names.iter().any(|name| name == it.payout.name.as_str()))
    }

    /// Whether its name says that it has paid for this month, or a later one.
    fn may_be_for(&self, other: &Dated, month: &Month) -> bool {
        let Some(theirs) = &other.month else { return false };
        if theirs.year.is_some() && month.year.is_some() {
            return (theirs.year, theirs.number) >= (month.year, month.number);
        }
        let since = self.others.iter().filter(|it| it.born >= other.born);
        let months = since.filter_map(|it| Some(it.month.as_ref()?.number));
        theirs.number == month.number && months.collect::<HashSet<_>>().len() < 12
    }
}
