//! Asks the members of cells how they stand, and judges by their answers and their silence.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use thistle_crypto::PublicKey;
use thistle_overlay::Cell;
use thistle_protocol::Time;
use thistle_protocol::holes::{Holes, Message, Report};

use super::own::redrawn;
use super::{STEPS_PER_RECHECK, send};
use crate::shared::Shared;

/// A member is asked once a step, and counts as silent after so many.
const TRIES: u32 = 8;
/// What was learnt of a member counts for this many steps.
const STEPS_REMEMBERED: u32 = 3 * STEPS_PER_RECHECK;

#[derive(Default)]
pub(super) struct Inquiry {
    /// The members whose answer is awaited, and how often each has been asked.
    asked: BTreeMap<PublicKey, u32>,
    /// What each member last said of itself, unless it was silent, and when.
    reports: BTreeMap<PublicKey, (Time, Option<Report>)>,
    /// The whole cells of the groups that are being asked.
    suspects: BTreeSet<Cell>,
}

impl Inquiry {
    pub fn is_waiting(&self) -> bool {
        !self.asked.is_empty()
    }

    pub fn ask_about(&mut self, shared: &mut Shared, cell: Cell) {
        let (roster, position) = (shared.roster(), cell.first());
        let cells = roster.redraw(&[roster.zone(position).prefix.cell()]);
        self.suspects.extend(cells.into_iter().find(|cell| cell.contains(position)));
        for seat in roster.group(position).members() {
            let is_silent = self.is_silent(&seat.key);
            if let Entry::Vacant(entry) = self.asked.entry(seat.key) {
                // The dead are asked by every node for ever, so once will do.
                entry.insert(if is_silent { TRIES } else { 1 });
                send(shared, seat.peer(), Message::Ask);
            }
        }
    }

    /// Takes an answer, if it is awaited. Gives the cells on which that member has changed its word.
    pub fn hear(&mut self, now: Time, from: PublicKey, report: Report) -> Option<Vec<Cell>> {
        self.asked.remove(&from)?;
        let before = self.report(&from).map(|it| it.stalled.clone()).unwrap_or_default();
        let news = report.stalled.difference(&before).collect();
        self.reports.insert(from, (now, Some(report)));
        Some(news)
    }

    /// Asks again those who have not answered, or gives them up.
    pub fn step(&mut self, shared: &mut Shared, step: Duration) {
        let now = shared.now;
        self.reports.retain(|_, (at, _)| now - *at < step * STEPS_REMEMBERED);
        self.asked.retain(|key, tries| {
            let peer = shared.roster().get(key).map(|seat| seat.peer()).filter(|_| *tries < TRIES);
            match peer {
                Some(peer) => send(shared, peer, Message::Ask),
                None => drop(self.reports.insert(*key, (now, None))),
            }
            *tries += 1;
            peer.is_some()
        });
    }

    fn report(&self, member: &PublicKey) -> Option<&Report> {
        self.reports.get(member)?.1.as_ref()
    }

    fn is_silent(&self, member: &PublicKey) -> bool {
        matches!(self.reports.get(member), Some((_, None)))
    }

    /// The list that follows `known`. Silence says nothing unless this node `is_in_touch`.
    pub fn judge(&mut self, shared: &Shared, known: &Holes, is_in_touch: bool) -> Holes {
        let quorum = shared.network.quorum();
        let count = |cell: &Cell, test: &dyn Fn(&PublicKey) -> bool| {
            shared.roster().group(cell.first()).count(test)
        };
        let names = |key: &PublicKey, cell: &Cell| {
            self.report(key).is_some_and(|report| report.stalled.covers(*cell))
        };
        let works_in = |key: &PublicKey, cell: &Cell| {
            self.report(key).is_some_and(|report| report.working.touches(*cell))
        };

        let mut cells = redrawn(shared, known.cells().iter().copied()).cells().to_vec();
        cells.retain(|cell| count(cell, &|key| works_in(key, cell)) < quorum.majority());

        // Where cells have merged, each member has long been stalled in other parts of the new one.
        let reports = self.reports.values().filter_map(|(_, report)| report.as_ref());
        let named = BTreeSet::from_iter(reports.flat_map(|report| report.stalled.cells()));
        let is_attested = |cell: &&Cell| count(cell, &|key| names(key, cell)) >= quorum.witnesses();
        cells.extend(named.into_iter().filter(is_attested));

        let is_deserted = |cell: &&Cell| {
            count(cell, &|key| self.is_silent(key) || names(key, cell)) >= quorum.witnesses()
        };
        cells.extend(self.suspects.iter().filter(|_| is_in_touch).filter(is_deserted));
        let is_awaited = |cell: &Cell| count(cell, &|key| self.asked.contains_key(key)) > 0;
        self.suspects = self.suspects.iter().copied().filter(is_awaited).collect();
        redrawn(shared, cells)
    }
}
