//! Asks the members of cells how they stand, and judges by their answers and their silence.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use thistle_crypto::PublicKey;
use thistle_overlay::{Cell, Peer};
use thistle_protocol::Time;
use thistle_protocol::stalls::{Message, Report, Stalls};

use super::leads::Lead;
use super::own::redrawn;
use super::{STEPS_PER_RECHECK, send};
use crate::pacer::Pacer;
use crate::shared::Shared;

/// A member is asked once a step, and counts as silent after so many.
const TRIES: u32 = 8;
/// On a full link an answer may only be late, so it gets this many steps.
const STEPS_PER_STRAINED_TRY: u32 = 8;
/// What was learnt of a member counts for this many steps.
const STEPS_REMEMBERED: u32 = 3 * STEPS_PER_RECHECK;

#[derive(Default)]
pub(super) struct Inquiry {
    /// The members whose answer is awaited, how often each has been asked, and when last.
    asked: BTreeMap<PublicKey, (u32, Time)>,
    /// What each member last said of itself, unless it was silent, and when.
    reports: BTreeMap<PublicKey, (Time, Option<Report>)>,
    /// The whole cells of the groups that are being asked, and since when.
    suspects: BTreeMap<Cell, Time>,
}

impl Inquiry {
    pub fn is_waiting(&self) -> bool {
        !(self.asked.is_empty() && self.suspects.is_empty())
    }

    pub fn awaits_word_of(&self, shared: &Shared, cell: Cell) -> bool {
        shared.roster().group(cell.first()).count(|key| self.asked.contains_key(key)) > 0
    }

    /// Asks the members that have not been heard or given up since then.
    pub fn ask_about(&mut self, shared: &mut Shared, (cell, since): Lead, questions: &mut Pacer) {
        let (roster, position) = (shared.roster(), cell.first());
        let cells = roster.redraw(&[roster.zone(position).prefix.cell()]);
        if let Some(whole) = cells.into_iter().find(|cell| cell.contains(position)) {
            self.suspects.entry(whole).or_insert(since.min(shared.now));
        }
        for seat in roster.group(position).members() {
            let is_fresh = self.reports.get(&seat.key).is_some_and(|(at, _)| *at > since);
            if let (Entry::Vacant(entry), false) = (self.asked.entry(seat.key), is_fresh) {
                entry.insert((1, shared.now));
                ask(shared, seat.peer(), questions);
            }
        }
    }

    /// Takes an answer, if it is awaited or was given up. Gives the cells on which that member has changed its word.
    pub fn hear(&mut self, now: Time, from: PublicKey, report: Report) -> Option<Vec<Cell>> {
        if self.asked.remove(&from).is_none() && !self.is_silent(&from) {
            return None;
        }
        let before = self.report(&from).map(|it| it.stalled.clone()).unwrap_or_default();
        let news = report.stalled.difference(&before).collect();
        self.reports.insert(from, (now, Some(report)));
        Some(news)
    }

    /// Asks again those who have not answered, as far as `questions` allows, or gives them up.
    pub fn step(&mut self, shared: &mut Shared, step: Duration, questions: &mut Pacer) {
        let now = shared.now;
        self.reports.retain(|_, (at, _)| now - *at < step * STEPS_REMEMBERED);
        let is_strained = shared.strain.is_strained(now);
        let pause = step * if is_strained { STEPS_PER_STRAINED_TRY } else { 1 };
        self.asked.retain(|key, (tries, asked_at)| {
            if now - *asked_at < pause {
                return true;
            }
            let peer = shared.roster().get(key).map(|seat| seat.peer()).filter(|_| *tries < TRIES);
            // A check leaves out whoever is awaited, so a long wait must end with a question.
            let ends_long_wait = is_strained && *tries + 1 == TRIES;
            match peer {
                // The dead are asked by every node for ever, so once will do. They get as long to answer.
                Some(_) if !ends_long_wait && matches!(self.reports.get(key), Some((_, None))) => {
                    (*tries, *asked_at) = (*tries + 1, now);
                }
                Some(peer) if questions.is_free(now) => {
                    ask(shared, peer, questions);
                    (*tries, *asked_at) = (*tries + 1, now);
                }
                Some(_) => {}
                None => drop(self.reports.insert(*key, (now, None))),
            }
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
    pub fn judge(&mut self, shared: &Shared, known: &Stalls, is_in_touch: bool) -> Stalls {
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

        // An earlier silence is no evidence: its member may be answering just now.
        let is_deserted = |(cell, since): &(&Cell, &Time)| {
            let is_fresh =
                |key: &PublicKey| self.reports.get(key).is_some_and(|(at, _)| at >= since);
            let is_gone =
                |key: &PublicKey| is_fresh(key) && (self.is_silent(key) || names(key, cell));
            is_in_touch && count(cell, &is_gone) >= quorum.witnesses()
        };
        cells.extend(self.suspects.iter().filter(is_deserted).map(|(cell, _)| cell));
        let mut suspects = std::mem::take(&mut self.suspects);
        suspects.retain(|cell, _| self.awaits_word_of(shared, *cell));
        self.suspects = suspects;
        redrawn(shared, cells)
    }
}

pub(super) fn ask(shared: &mut Shared, member: Peer, questions: &mut Pacer) {
    questions.charge(shared.now, 1);
    send(shared, member, Message::Ask);
}
