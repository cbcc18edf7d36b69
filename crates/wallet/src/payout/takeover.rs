//! What a takeover may pay. Nothing shows which row a changed one was, so rows are counted, and not matched.
//!
//! Copies of the rows that it closes are always safe. A changed row is safe if every row of the file
//! replaces a closed one, and its user has been shown all that are paid. Since a paid row could still be put
//! in the place of a closed one, a row beside paid ones may change its amount or its recipient, but not both.

use std::collections::{BTreeSet, HashSet};

use super::objection::{Doubt, Objection, Problems};
use super::others::{Other, Others};
use super::past::Past;
use super::repeats::{Due, Tally};
use super::rows::{Mark, Name};

pub struct Takeover<'a> {
    new: &'a Due<'a>,
    others: &'a Others<'a>,
    past: &'a Past,
    rivals: &'a BTreeSet<String>,
    /// The closed rows that its own stand for.
    replaced: Vec<Mark>,
}

impl<'a> Takeover<'a> {
    /// It replaces no row of the months that it has `followed` by its own name.
    pub fn new(
        new: &'a Due<'a>,
        others: &'a Others<'a>,
        past: &'a Past,
        rivals: &'a BTreeSet<String>,
        followed: &HashSet<&Name>,
    ) -> Self {
        let is_closed = |id: &String| rivals.contains(id) && !past.paid.contains(id);
        let present = others.all.iter().filter(|it| !followed.contains(it.name));
        let replaced = present.flat_map(|it| it.rows(is_closed)).collect();
        Self { new, others, past, rivals, replaced }
    }

    pub fn replaces_rows(&self) -> bool {
        !self.replaced.is_empty()
    }

    /// The payouts which those that it ends had followed. They may have taken over from others in turn.
    pub fn inherited(&self, name: &Name) -> Vec<&'a Name> {
        let is_ended = |id: &String| self.past.is_ended(id, self.rivals);
        let ended = self.others.all.iter().filter(|it| it.has(is_ended));
        let ours = ended.filter(|it| !it.is_of_another_month(name));
        ours.flat_map(|it| self.others.followed_by(it.name)).collect()
    }

    pub fn check(&self, followed: &HashSet<&Name>) -> Result<(), Objection> {
        let mut rows: Vec<_> = self.new.rows().collect();
        let (doubt, is_moved) = (self.doubt(rows.len(), followed), self.moved_rows(followed));
        rows.sort_by_key(|(_, row)| row.line);
        let mut closed = Tally::of(self.replaced.iter().copied());
        let changed = rows.into_iter().filter(|(mark, _)| !closed.take(mark));
        let changed = changed.filter(|(mark, _)| doubt.is_some() || is_moved(*mark));
        let problem = "it is no copy of an unpaid row that would be closed";
        Problems::of(changed.map(|(_, row)| (row.line, problem.to_owned())))
            .refuse(|rows| Objection::MayCorrect { rows, doubt: doubt.unwrap_or(Doubt::Moved) })?;
        let problem = "no unpaid row that it could correct has its amount, or its address and memo";
        Problems::of(self.rewritten_lines(followed).into_iter().map(|it| (it, problem.to_owned())))
            .refuse(|rows| Objection::MayCorrect { rows, doubt: Doubt::Rewritten })
    }

    /// The paid rows of the payouts that it ends.
    fn paid(&self, followed: &HashSet<&Name>) -> impl Iterator<Item = Mark> {
        let present = self.others.all.iter().filter(|it| !followed.contains(it.name));
        let ended = present.filter(|it| it.has(|id| self.past.is_ended(id, self.rivals)));
        ended.flat_map(|it| it.rows(|id| self.past.paid.contains(id)))
    }

    /// Beside paid rows: the lines that are left over once each closed row has crossed off one with its
    /// amount, or with its address and memo.
    fn rewritten_lines(&self, followed: &HashSet<&Name>) -> Vec<u64> {
        type Kept = fn(Mark) -> Mark;
        const ALL: Kept = |it| it;
        const AMOUNT: Kept = |it| Mark { payee: [0; 12], memo: [0; 4], ..it };
        const RECIPIENT: Kept = |it| Mark { units: 0, ..it };
        if !self.replaces_rows() || self.paid(followed).next().is_none() {
            return Vec::new();
        }
        let left_by = |passes: [Kept; 3]| {
            let (mut rows, mut closed) = (Vec::from_iter(self.new.rows()), self.replaced.clone());
            rows.sort_by_key(|(_, row)| row.line);
            for kept in passes {
                let mut ours = Tally::of(rows.iter().map(|(mark, _)| kept(*mark)));
                let mut theirs = Tally::of(closed.iter().copied().map(kept));
                rows.retain(|(mark, _)| !theirs.take(&kept(*mark)));
                closed.retain(|mark| !ours.take(&kept(*mark)));
            }
            Vec::from_iter(rows.into_iter().map(|(_, row)| row.line))
        };
        let [one, other] = [[ALL, AMOUNT, RECIPIENT], [ALL, RECIPIENT, AMOUNT]].map(left_by);
        std::cmp::min_by_key(one, other, Vec::len)
    }

    /// Says whether a row differs from a paid one only in its address, and is less like every closed one.
    /// The counts miss that if its user has also dropped a row.
    fn moved_rows(&self, followed: &HashSet<&Name>) -> impl Fn(Mark) -> bool + use<> {
        let terms = |it: &Mark| (it.units, it.memo);
        let mut paid: HashSet<_> = self.paid(followed).map(|it| terms(&it)).collect();
        self.replaced.iter().for_each(|it| _ = paid.remove(&terms(it)));
        let debts: HashSet<_> = self.replaced.iter().map(|it| (it.payee, it.memo)).collect();
        move |it| paid.contains(&terms(&it)) && !debts.contains(&(it.payee, it.memo))
    }

    /// Why a changed row, in a file of so many, may stand for one that is not closed.
    fn doubt(&self, rows: usize, followed: &HashSet<&Name>) -> Option<Doubt> {
        let (past, closed, is_alike) = (self.past, self.replaced.len(), self.new.likeness());
        let latest = |is_wanted: &dyn Fn(&Other) -> bool| {
            let mut present = self.others.all.iter().filter(|it| !followed.contains(it.name));
            present.rfind(|it| is_wanted(it)).map(|it| it.name.clone())
        };
        // If it closes nothing, it may be meant for any payout.
        let has = |other: &Other, ids: &HashSet<String>| {
            let is_met = |it| self.new.has_payee(it) || is_alike(it);
            other.has(|id| ids.contains(id)) && (closed == 0 || other.rows(|_| true).any(is_met))
        };
        if let Some(payout) = latest(&|it| has(it, &past.silent)) {
            Some(Doubt::Silent(payout))
        } else if let Some(payout) = latest(&|it| has(it, &past.unreported)) {
            Some(Doubt::Unreported(payout))
        } else if closed > 0 {
            (rows != closed).then_some(Doubt::Miscounted { rows, closed })
        } else if let Some(payout) = latest(&|it| it.is_unfinished(past)) {
            Some(Doubt::Spared(payout))
        } else {
            latest(&|it| {
                self.rivals.is_empty() && it.rows(|id| past.paid.contains(id)).any(&is_alike)
            })
            .map(Doubt::Finished)
        }
    }
}
