//! Which rows of a plan another payout may have paid.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};

use super::others::{Other, Others};
use super::past::Past;
use super::plan::{Batch, Plan};
use super::rows::{Mark, Name, Row};

/// The least that a row can share with a paid one.
const ADDRESS: &str = "its address";

/// How many there are of each.
pub struct Tally<T>(HashMap<T, usize>);

impl<T: Eq + std::hash::Hash> Tally<T> {
    pub fn of(items: impl Iterator<Item = T>) -> Self {
        let mut counts = HashMap::new();
        items.for_each(|item| *counts.entry(item).or_default() += 1);
        Tally(counts)
    }

    /// Crosses one off, if there is one.
    pub fn take(&mut self, item: &T) -> bool {
        self.0.get_mut(item).filter(|count| **count > 0).map(|count| *count -= 1).is_some()
    }
}

/// The rows that a plan has yet to pay.
pub struct Due<'a> {
    by_payee: HashMap<[u8; 12], Vec<(Mark, &'a Row)>>,
    plan: &'a Plan<'a>,
    past: &'a Past,
}

impl<'a> Due<'a> {
    pub fn new(plan: &'a Plan, past: &'a Past) -> Self {
        Self::of(plan.unpaid(), plan, past)
    }

    /// Without those that the log has booked: they were judged then, and no payout has paid their addresses since.
    pub fn unjudged(plan: &'a Plan, past: &'a Past) -> Self {
        Self::of(plan.unpaid().filter(|it| !past.has_logged(it)), plan, past)
    }

    fn of(batches: impl Iterator<Item = &'a Batch<'a>>, plan: &'a Plan, past: &'a Past) -> Self {
        let mut by_payee: HashMap<_, Vec<_>> = HashMap::new();
        for row in batches.flat_map(Batch::present) {
            by_payee.entry(row.0.payee).or_default().push(row);
        }
        Due { by_payee, plan, past }
    }

    pub fn rows(&self) -> impl Iterator<Item = (Mark, &'a Row)> {
        self.by_payee.values().flatten().copied()
    }

    pub fn to(&self, payee: &[u8; 12]) -> impl Iterator<Item = (Mark, &'a Row)> + use<'_, 'a> {
        self.by_payee.get(payee).into_iter().flatten().copied()
    }

    /// Says whether a row has the amount of one of these, or the memo.
    pub fn likeness(&self) -> impl Fn(Mark) -> bool + use<> {
        let amounts: HashSet<_> = self.rows().map(|(mark, _)| mark.units).collect();
        let memos: HashSet<_> = self.rows().map(|(mark, _)| mark.memo).collect();
        move |it| amounts.contains(&it.units) || (it.has_memo() && memos.contains(&it.memo))
    }

    pub fn has_payee(&self, mark: Mark) -> bool {
        self.by_payee.contains_key(&mark.payee)
    }

    /// The plan's other rows, also those that were cut from the file.
    fn done(&self) -> impl Iterator<Item = Mark> {
        let done = self.plan.batches.iter().filter(|it| it.is_paid || self.past.has_logged(it));
        done.flat_map(|it| it.booking.rows.iter().map(|(mark, _)| *mark))
    }

    /// The rows that a payout which is not `followed` may have paid, if the `rivals` are closed unpaid.
    pub fn repeats(
        &self,
        others: &Others,
        followed: &HashSet<&Name>,
        rivals: &BTreeSet<String>,
        is_takeover: bool,
    ) -> BTreeMap<u64, String> {
        let is_ended = |id: &String| self.past.is_ended(id, rivals);
        // The payout that the user means to take over may have been finished meanwhile.
        let meant = others.latest_with(|it| is_takeover && self.has_payee(it));
        let mut problems = BTreeMap::new();
        for other in others.all.iter().filter(|it| !followed.contains(it.name)) {
            let is_silent = other.has(|id| self.past.silent.contains(id));
            let (name, alike) =
                (other.name, self.paid_by(other, is_ended, meant == Some(other.name)));
            for (line, shared) in self.overtaken_by(other).into_iter().chain(alike) {
                if shared != ADDRESS || !problems.contains_key(&line) {
                    let problem = match is_silent {
                        true => format!(
                            "{shared} may be paid by {name}, whose end a stalled cell hides"
                        ),
                        false => format!("{shared} was paid by {name}"),
                    };
                    problems.insert(line, problem);
                }
            }
        }
        problems
    }

    /// The booked lines whose addresses `other` has booked and paid since. It took them over, under
    /// release 0.3.0, which closed nothing.
    fn overtaken_by(&self, other: &Other) -> Vec<(u64, &'static str)> {
        let is_older = |it: &&Batch| !it.is_paid && it.place.is_some_and(|at| at < other.began);
        let mut rows =
            self.plan.batches.iter().filter(is_older).flat_map(Batch::present).peekable();
        if rows.peek().is_none() {
            return Vec::new();
        }
        let paid: HashSet<_> =
            other.rows(|id| self.past.paid.contains(id)).map(|it| it.payee).collect();
        rows.filter(|(it, _)| paid.contains(&it.payee)).map(|(_, it)| (it.line, ADDRESS)).collect()
    }

    /// The lines that may be rows which `other` has paid, each with what they share. Equal rows can
    /// only be counted: as many as it left unpaid are not among them.
    fn paid_by(
        &self,
        other: &Other,
        is_ended: impl Fn(&String) -> bool + Copy,
        is_meant: bool,
    ) -> Vec<(u64, &'static str)> {
        let mut paid: HashMap<_, HashSet<Mark>> = HashMap::new();
        for mark in other.rows(|id| self.past.paid.contains(id)) {
            if self.has_payee(mark) {
                paid.entry(mark.payee).or_default().insert(mark);
            }
        }
        let mut unpaid = Tally::of(other.rows(is_ended));
        // Its user may be correcting a row, and not know that it has gone through.
        let is_cut_short =
            is_meant || other.has(|id| is_ended(id) || self.past.unreported.contains(id));
        if is_cut_short {
            self.done().for_each(|mark| _ = unpaid.take(&mark));
        }
        let mut lines = Vec::new();
        for (payee, paid) in paid {
            let amounts: HashSet<_> = paid.iter().map(|it| it.units).collect();
            let memos: HashSet<_> = paid.iter().map(|it| it.memo).collect();
            let all_have_memos = paid.iter().all(|it| it.has_memo());
            for (mark, row) in self.to(&payee).filter(|(mark, _)| !unpaid.take(mark)) {
                // Without an `--id` nothing says that a file is a new one.
                let shared = if matches!(self.plan.payout, Name::Unnamed(_)) {
                    ADDRESS
                } else if paid.contains(&mark) {
                    "the same row"
                } else if amounts.contains(&mark.units) {
                    "the same row with another memo"
                } else if mark.has_memo() && memos.contains(&mark.memo) {
                    "the same row with another amount"
                } else if is_cut_short && !(mark.has_memo() && all_have_memos) {
                    ADDRESS
                } else {
                    continue;
                };
                lines.push((row.line, shared));
            }
        }
        lines
    }
}
