//! What a node sees for itself: where it is stalled, where it works, and which neighbours are gone.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use foldhash::HashMap;
use thistle_crypto::PublicKey;
use thistle_handover::{CellState, CellStatus};
use thistle_overlay::{Cell, Prefix};
use thistle_protocol::Time;
use thistle_protocol::stalls::{Report, Stalls};

use crate::Status;
use crate::shared::Shared;

/// A restart or a short partition ends sooner than this, and is better waited out.
pub(super) const LISTED_AFTER: Duration = Duration::from_secs(30);
/// The same, from the last word of members that say nothing. An idle one's may be 5 s older than its stop.
const STOPPED_AFTER: Duration = Duration::from_secs(35);

const _: () = assert!(LISTED_AFTER.as_millis() < STOPPED_AFTER.as_millis());

#[derive(Default)]
pub(super) struct Own {
    /// The parts of its cells that have not worked since they stalled, and from when each is reported.
    ailing: Vec<(Cell, Time)>,
    /// When each member of its cells was last heard, or else became one. A silence is noticed much later.
    heard: HashMap<PublicKey, Time>,
    /// Since when each silent member has been so.
    missed: BTreeMap<PublicKey, Time>,
    pub report: Report,
}

impl Own {
    /// Takes every cell for stalled until it has worked, and reports it from `time`.
    pub fn doubt_all(&mut self, time: Time) {
        self.ailing = vec![(Prefix::ROOT.cell(), time)];
    }

    pub fn is_ailing(&self) -> bool {
        !self.ailing.is_empty()
    }

    pub fn misses_any(&self) -> bool {
        !self.missed.is_empty()
    }

    pub fn heard_from(&mut self, now: Time, key: &PublicKey) {
        self.heard.get_mut(key).into_iter().for_each(|heard| *heard = now);
    }

    /// Returns whether another neighbour has fallen silent.
    fn note_silences(&mut self, shared: &Shared, status: &Status) -> bool {
        let members = status.cells.iter().flat_map(|cell| &cell.members);
        let heard = |key| (key, self.heard.get(&key).copied().unwrap_or(shared.now));
        self.heard = members.map(|peer| heard(peer.key)).collect();
        let since = |(key, since)| (key, self.missed.get(&key).copied().unwrap_or(since));
        let missed = BTreeMap::from_iter(shared.membership.silent_members(shared.now).map(since));
        let has_news = missed.keys().any(|key| !self.missed.contains_key(key));
        self.missed = missed;
        has_news
    }

    /// Whether a member is silent, and has long sent nothing at all. On a full link some word gets through.
    fn has_stopped(&self, now: Time, key: &PublicKey) -> bool {
        self.missed.contains_key(key)
            && self.heard.get(key).is_some_and(|it| now - *it >= STOPPED_AFTER)
    }

    /// Returns whether another neighbour has fallen silent.
    pub fn look(&mut self, shared: &Shared, status: &Status) -> bool {
        let has_news = self.note_silences(shared, status);
        let (mut ailing, mut working, mut unsure) = (Vec::new(), Vec::new(), Vec::new());
        for it @ CellStatus { name, state, members, .. } in &status.cells {
            let cell: Cell = name.parse().expect("a cell's name leads back to it");
            // Each change of view redraws the cells and starts a new hearing, but not a new stall.
            // Nor does it widen one: a cell may now also have parts that have worked all along.
            let within = |(old, due): &(Cell, Time)| Some((old.intersection(cell)?, *due));
            let mut parts = Vec::from_iter(self.ailing.iter().filter_map(within));
            match state {
                _ if status.stalled.iter().any(|stall| stall.cell == *name) => {
                    let stopped = members.iter().filter(|it| self.has_stopped(shared.now, &it.key));
                    let is_lost = stopped.count() >= shared.network.quorum().witnesses();
                    let wait = if is_lost { Duration::ZERO } else { LISTED_AFTER };
                    parts.push((cell, shared.now + wait));
                }
                CellState::Sealing | CellState::Stalled => {}
                CellState::Sealed => {
                    working.push((cell, it));
                    continue;
                }
                CellState::Releasing => continue,
            }
            unsure.extend(parts.iter().all(|(_, due)| shared.now < *due).then_some(members));
            ailing.extend(without_covered(parts, shared.now));
        }
        // Word that part of a group's cell works takes it all off, so word of the rest must come with it.
        working.retain(|(_, it)| !unsure.contains(&&it.members));
        let long = ailing.iter().filter(|(_, due)| *due <= shared.now);
        self.report = Report {
            stalled: redrawn(shared, long.map(|(cell, _)| *cell)),
            working: Stalls::new(working.into_iter().map(|(cell, _)| cell)),
        };
        self.ailing = ailing;
        has_news
    }

    /// The cells that have missed `f+1` members for `span`, or seen them stop. None may be left to say so.
    pub fn deserted(&self, shared: &Shared, span: Duration) -> Vec<Cell> {
        let (roster, witnesses) = (shared.roster(), shared.network.quorum().witnesses());
        let is_gone = |key: &PublicKey| {
            self.missed.get(key).is_some_and(|it| shared.now - *it >= span)
                || self.has_stopped(shared.now, key)
        };
        let gone = Vec::from_iter(self.missed.keys().filter(|key| is_gone(key)));
        if gone.len() < witnesses {
            return Vec::new();
        }
        let seats = gone.into_iter().filter_map(|key| roster.get(key));
        // A group also serves the addresses beside its own prefix, if no node lies there.
        let around = seats.map(|seat| roster.view(seat.position).scope().widened(2).cell());
        let mut cells = roster.redraw(&Vec::from_iter(BTreeSet::from_iter(around)));
        cells.retain(|cell| roster.group(cell.first()).count(is_gone) >= witnesses);
        cells
    }
}

/// Drops each part that lies within one which is reported as soon.
fn without_covered(mut parts: Vec<(Cell, Time)>, now: Time) -> Vec<(Cell, Time)> {
    parts.sort_by_key(|(part, due)| (now.max(*due), part.fixed_bits()));
    let mut kept = Vec::<(Cell, Time)>::new();
    for (part, due) in parts {
        if !kept.iter().any(|(other, _)| other.covers(part)) {
            kept.push((part, due));
        }
    }
    kept
}

/// A region in the one form that the roster gives it, however it was cut.
pub(super) fn redrawn(shared: &Shared, cells: impl IntoIterator<Item = Cell>) -> Stalls {
    Stalls::new(shared.roster().redraw(&Vec::from_iter(cells)))
}
