//! Which rows of a plan another payout may have paid.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};

use super::others::{Other, Others};
use super::past::Past;
use super::plan::{Batch, Plan};
use super::rows::{Mark, Name, Row};
use super::rules::Leave;

/// The least that a row can share with a paid one.
const ADDRESS: &str = "its address";
const ANOTHER_ADDRESS: &str = "the same row with another address";

/// How many there are of each.
struct Tally<T>(HashMap<T, usize>);

impl<T: Eq + std::hash::Hash> Tally<T> {
    fn of(items: impl Iterator<Item = T>) -> Self {
        let mut counts = HashMap::new();
        items.for_each(|item| *counts.entry(item).or_default() += 1);
        Tally(counts)
    }

    /// Crosses one off, if there is one.
    fn take(&mut self, item: &T) -> bool {
        self.0.get_mut(item).filter(|count| **count > 0).map(|count| *count -= 1).is_some()
    }
}

/// Removes the pairs of a row and a mark that have the same `key`, one for one.
fn cross_off<K: Eq + std::hash::Hash>(
    rows: &mut Vec<(Mark, &Row)>,
    marks: &mut Vec<Mark>,
    key: impl Fn(Mark) -> K,
) {
    let mut of_rows = Tally::of(rows.iter().map(|(mark, _)| key(*mark)));
    let mut of_marks = Tally::of(marks.iter().map(|mark| key(*mark)));
    rows.retain(|(mark, _)| !of_marks.take(&key(*mark)));
    marks.retain(|mark| !of_rows.take(&key(*mark)));
}

/// All of a row but its address.
fn terms(mark: Mark) -> (u64, [u8; 4]) {
    (mark.units, mark.memo)
}

/// The rows that a plan has yet to pay.
pub struct Due<'a> {
    by_payee: HashMap<[u8; 12], Vec<(Mark, &'a Row)>>,
    plan: &'a Plan<'a>,
    past: &'a Past,
}

impl<'a> Due<'a> {
    pub fn new(plan: &'a Plan, past: &'a Past) -> Self {
        let mut by_payee: HashMap<_, Vec<_>> = HashMap::new();
        for row in plan.unpaid().flat_map(Batch::present) {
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

    /// The lines that stand for none of the `ended` rows, of which each excuses one.
    pub fn strangers_to(&self, mut ended: Vec<Mark>) -> Vec<u64> {
        let mut rows: Vec<_> = self.rows().collect();
        rows.sort_by_key(|(_, row)| row.line);
        cross_off(&mut rows, &mut ended, |mark| mark);
        cross_off(&mut rows, &mut ended, |mark| mark.payee);
        cross_off(&mut rows, &mut ended, |mark| mark.units);
        ended.retain(|mark| mark.has_memo());
        cross_off(&mut rows, &mut ended, |mark| mark.memo);
        rows.into_iter().map(|(_, row)| row.line).collect()
    }

    /// The plan's other rows, also those that were cut from the file.
    fn done(&self) -> impl Iterator<Item = Mark> {
        let paid = self.plan.batches.iter().filter(|it| it.is_paid);
        paid.flat_map(|it| it.booking.rows.iter().map(|(mark, _)| *mark))
    }

    /// The rows that another payout may have paid, if the `rivals` are closed unpaid.
    pub fn repeats(
        &self,
        others: &Others,
        rivals: &BTreeSet<String>,
        leave: Leave,
        is_takeover: bool,
    ) -> BTreeMap<u64, String> {
        let is_ended = |id: &String| self.past.is_ended(id, rivals);
        let mut excuses = vec![(others.followed_by(&self.plan.payout), None)];
        let ended = others.all.iter().filter(|it| it.rows(is_ended).next().is_some());
        for ended in ended.filter(|it| !it.is_of_another_month(&self.plan.payout)) {
            let heirs = self.heirs(ended, others, is_ended, leave);
            excuses.push((others.followed_by(ended.name), Some(heirs)));
        }
        // The payout that the user means to take over may have been finished meanwhile.
        let meant = others.latest_with(|it| is_takeover && self.by_payee.contains_key(&it.payee));
        let ours: HashSet<_> = self.rows().map(|(mark, _)| terms(mark)).collect();
        let mistaken = others.latest_with(|it| is_takeover && ours.contains(&terms(it)));
        let mut problems = BTreeMap::new();
        for other in &others.all {
            let lines =
                excuses.iter().filter(|it| it.0.contains(other.name)).map(|it| it.1.as_ref());
            let Some(excused) = lines.collect::<Option<Vec<_>>>() else { continue };
            let found = is_takeover.then(|| self.unreported_by(other)).into_iter().flatten();
            let moved =
                (mistaken == Some(other.name)).then(|| self.readdressed(other, others, is_ended));
            let found = found.chain(moved.into_iter().flatten());
            let is_silent = other.rows(|id| self.past.silent.contains(id)).next().is_some();
            let alike = self.paid_by(other, is_ended, meant == Some(other.name));
            for (line, shared) in found.chain(self.overtaken_by(other)).chain(alike) {
                let says_less = shared == ADDRESS && problems.contains_key(&line);
                if !says_less && !excused.iter().any(|lines| lines.contains(&line)) {
                    let name = other.name;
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

    /// The lines that stand in for the rows which `ended` left unpaid, and so are of its month. Each
    /// such row has one heir among all later payouts. Only a takeover may change its amount.
    fn heirs(
        &self,
        ended: &Other,
        others: &Others,
        is_ended: impl Fn(&String) -> bool + Copy,
        leave: Leave,
    ) -> HashSet<u64> {
        let key = |mark: Mark| (mark.payee, mark.memo);
        let unpaid: HashSet<Mark> = ended.rows(is_ended).collect();
        let mut left = Tally::of(ended.rows(is_ended).map(key));
        let later = others.all.iter().filter(|it| it.began > ended.began);
        for mark in later.flat_map(|it| it.rows(move |id| !is_ended(id))).chain(self.done()) {
            left.take(&key(mark));
        }
        let rows = self.by_payee.values().flatten();
        let rows = rows.filter(|(mark, _)| leave.ignore_unfinished || unpaid.contains(mark));
        rows.filter(|(mark, _)| left.take(&key(*mark))).map(|(_, row)| row.line).collect()
    }

    /// The lines that may correct rows which were paid and not reported, whatever their memos.
    fn unreported_by(&self, other: &Other) -> Vec<(u64, &'static str)> {
        let found = || other.rows(|id| self.past.unreported.contains(id));
        let payees: HashSet<_> = found().map(|it| it.payee).collect();
        let paid: HashSet<_> = found().map(terms).collect();
        let mut closed = Tally::of(other.rows(|id| !self.past.paid.contains(id)));
        let problem = |(mark, row): (Mark, &Row)| match payees.contains(&mark.payee) {
            true => Some((row.line, ADDRESS)),
            false => paid.contains(&terms(mark)).then_some((row.line, ANOTHER_ADDRESS)),
        };
        self.rows().filter(|(mark, _)| !closed.take(mark)).filter_map(problem).collect()
    }

    /// The lines that may be rows which `other` has paid, with another address: those that correct no
    /// row which it, or a later one, has left unpaid. Each unpaid row has one correction.
    fn readdressed(
        &self,
        other: &Other,
        others: &Others,
        is_ended: impl Fn(&String) -> bool + Copy,
    ) -> Vec<(u64, &'static str)> {
        let since = others.all.iter().filter(|it| it.began >= other.began);
        let paid = other.rows(|id| self.past.paid.contains(id));
        let (paid_terms, paid_rows): (HashSet<_>, HashSet<_>) =
            paid.map(|it| (terms(it), it)).unzip();
        let mut unpaid: Vec<Mark> = since.flat_map(|it| it.rows(is_ended)).collect();
        let mut rows: Vec<_> = self.rows().collect();
        rows.sort_by_key(|(_, row)| row.line);
        cross_off(&mut rows, &mut unpaid, |mark| mark);
        // Those are refused as the same rows, unless they are excused.
        rows.retain(|(mark, _)| !paid_rows.contains(mark));
        cross_off(&mut rows, &mut unpaid, |mark| (mark.payee, mark.memo));
        cross_off(&mut rows, &mut unpaid, terms);
        let moved = rows.into_iter().filter(|(mark, _)| paid_terms.contains(&terms(*mark)));
        moved.map(|(_, row)| (row.line, ANOTHER_ADDRESS)).collect()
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
            if self.by_payee.contains_key(&mark.payee) {
                paid.entry(mark.payee).or_default().insert(mark);
            }
        }
        let mut unpaid = Tally::of(other.rows(is_ended));
        // Its user may be correcting a row, and not know that it has gone through.
        let is_cut_short = is_meant
            || other.rows(|id| is_ended(id) || self.past.unreported.contains(id)).next().is_some();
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
