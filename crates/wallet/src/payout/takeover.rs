//! What a takeover may pay. Nothing shows which row a changed one was, so rows are counted, and not matched.
//!
//! Copies of the rows that it closes are always safe. A changed row is safe if every row of the file
//! replaces a closed one, and its user has been shown all that are paid. Since a paid row could still be put
//! in the place of a closed one, a row beside paid ones keeps its recipient, unless it is like none of them.

use std::collections::{BTreeSet, HashSet};

use super::objection::{Doubt, Objection, Problems};
use super::others::{Other, Others};
use super::past::Past;
use super::repeats::{Due, Tally};
use super::rows::{Mark, Name, Row};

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

    pub fn check(&self, name: &Name, followed: &HashSet<&Name>) -> Result<(), Objection> {
        let mut rows = Vec::from_iter(self.new.rows());
        rows.sort_by_key(|(_, row)| row.line);
        let (doubt, mut closed) = (self.doubt(name, rows.len(), followed), self.replaced.clone());
        cross_off(&mut rows, &mut closed, Some);
        if doubt.is_none() {
            let (amounts, memos): (HashSet<_>, HashSet<_>) =
                self.paid(followed).map(|it| (it.units, it.memo)).unzip();
            if !self.replaces_rows() || amounts.is_empty() {
                return Ok(());
            }
            cross_off(&mut rows, &mut closed, |it| Some((it.payee, it.memo)));
            cross_off(&mut rows, &mut closed, |Mark { units, memo, .. }| {
                (!amounts.contains(&units) && !memos.contains(&memo)).then_some((units, memo))
            });
        }
        let problem = "it is no copy of an unpaid row that would be closed";
        Problems::of(rows.into_iter().map(|(_, row)| (row.line, problem.to_owned())))
            .refuse(|rows| Objection::MayCorrect { rows, doubt: doubt.unwrap_or(Doubt::Moved) })
    }

    /// The paid rows of the payouts that it ends.
    fn paid(&self, followed: &HashSet<&Name>) -> impl Iterator<Item = Mark> {
        let present = self.others.all.iter().filter(|it| !followed.contains(it.name));
        let ended = present.filter(|it| it.has(|id| self.past.is_ended(id, self.rivals)));
        ended.flat_map(|it| it.rows(|id| self.past.paid.contains(id)))
    }

    /// Why a changed row, in a file of so many, may stand for one that is not closed.
    fn doubt(&self, name: &Name, rows: usize, followed: &HashSet<&Name>) -> Option<Doubt> {
        let (past, closed, is_alike) = (self.past, self.replaced.len(), self.new.likeness());
        let latest = |is_wanted: &dyn Fn(&Other) -> bool| {
            let mut present = self.others.all.iter().filter(|it| !followed.contains(it.name));
            present.rfind(|it| is_wanted(it)).map(|it| it.name.clone())
        };
        // If it closes nothing, it may be meant for any payout.
        let is_met = |it| self.new.has_payee(it) || is_alike(it);
        let has = |other: &Other, ids: &HashSet<String>| {
            other.has(|id| ids.contains(id)) && (closed == 0 || other.rows(|_| true).any(is_met))
        };
        if let Some(payout) = latest(&|it| has(it, &past.silent)) {
            Some(Doubt::Silent(payout))
        } else if let Some(payout) = latest(&|it| has(it, &past.unreported)) {
            Some(Doubt::Unreported(payout))
        } else if closed > 0 && rows != closed {
            Some(Doubt::Miscounted { rows, closed })
        } else if closed > 0 {
            // The payout that is meant may have been finished, and another have as many unpaid rows.
            let present = self.others.all.iter().rev().filter(|it| !followed.contains(it.name));
            let met =
                present.filter(|it| !it.is_of_another_month(name) && it.rows(|_| true).any(is_met));
            let has_unpaid = |it: &&Other| it.has(|id| !past.paid.contains(id));
            let mut earlier = met.skip_while(has_unpaid);
            let finished = earlier.next()?;
            // It may have taken over from those just before it. If another month would be closed, any may be meant.
            let strays =
                latest(&|it| it.is_of_another_month(name) && it.has(|id| self.rivals.contains(id)))
                    .is_some();
            let mut line =
                [finished].into_iter().chain(earlier.take_while(|it| strays || has_unpaid(it)));
            let cancelled = line.find(|it| past.once_cancelled.contains(it.name))?;
            let meant = if has_unpaid(&cancelled) { finished } else { cancelled };
            Some(Doubt::Astray(meant.name.clone()))
        } else if let Some(payout) = latest(&|it| it.is_unfinished(past)) {
            Some(Doubt::Spared(payout))
        } else {
            // A takeover begins with a cancel. A retry or another takeover may have paid those rows since.
            let is_meant = latest(&|it| {
                past.once_cancelled.contains(it.name)
                    && it.rows(|_| true).any(|row| self.new.has_payee(row))
            })
            .is_some();
            latest(&|it| {
                let is_met = |row| is_alike(row) || (is_meant && self.new.has_payee(row));
                self.rivals.is_empty() && it.rows(|id| past.paid.contains(id)).any(is_met)
            })
            .map(Doubt::Finished)
        }
    }
}

/// Takes out the rows and the closed ones that agree in these `cells`, in pairs.
fn cross_off<T: Eq + std::hash::Hash>(
    rows: &mut Vec<(Mark, &Row)>,
    closed: &mut Vec<Mark>,
    cells: impl Fn(Mark) -> Option<T>,
) {
    let mut ours = Tally::of(rows.iter().filter_map(|(mark, _)| cells(*mark)));
    let mut theirs = Tally::of(closed.iter().copied().filter_map(&cells));
    rows.retain(|(mark, _)| !cells(*mark).is_some_and(|it| theirs.take(&it)));
    closed.retain(|mark| !cells(*mark).is_some_and(|it| ours.take(&it)));
}
