//! Every seat that a node knows of.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::net::SocketAddr;
use std::sync::Arc;

use thistle_crypto::PublicKey;

use crate::seats::{Seats, Share, place, under};
use crate::shelf::Annex;
use crate::tally::{Tallies, Tally};
use crate::{Cell, Group, Position, Prefix, Quorum, RosterPool, Seat, Shelf, Stage, View, Zone};

/// How many changes a roster remembers, in order to know past groups. At 40,000 nodes and 3% churn
/// an hour this is over an hour and a half.
const REMEMBERED_CHANGES: usize = 4096;
/// The most groups that are known at one position.
const MAX_KNOWN_GROUPS: usize = 64;

/// A set of facts, merged by taking each seat's larger stage. It believes what it is given.
#[derive(Clone, Debug)]
pub struct Roster {
    quorum: Quorum,
    seats: Arc<Seats>,
    share: Option<Share>,
    annex: Option<Annex>,
    tallies: Tallies,
    /// Oldest first: a seat's position, its stage before a change, and the step that this was part of.
    changes: VecDeque<(Position, Stage, u64)>,
    /// The step of the last change that is no longer among them.
    forgotten_step: Option<u64>,
    version: u64,
    last_changed: Position,
}

impl Roster {
    /// A roster of `seats`, with no past. Of two seats at one position the later stage counts.
    pub fn new(quorum: Quorum, seats: impl IntoIterator<Item = Seat>) -> Self {
        let seats = Arc::new(Seats::new(seats.into_iter().collect()));
        Self {
            quorum,
            seats,
            share: None,
            annex: None,
            tallies: Tallies::default(),
            changes: VecDeque::new(),
            forgotten_step: None,
            version: 0,
            last_changed: Position(0),
        }
    }

    /// From now on this roster and its clones share memory with equal ones in `pool`. Nothing else
    /// about them changes.
    pub fn share(&mut self, pool: RosterPool) {
        self.share = Some(Share::new(pool, &mut self.seats));
    }

    /// From now on the seats on `shelf` belong to this roster too. Call it before any other use.
    pub fn extend_with(&mut self, shelf: Arc<dyn Shelf>) {
        (self.annex, self.tallies) = (Some(Annex::new(shelf)), Tallies::default());
    }

    /// The seats in memory that are not live and `may_go`, beyond `kept` of them, in order of position.
    /// Those that have lately changed are the last to be named.
    pub fn idle_beyond(&self, kept: usize, may_go: impl Fn(&Seat) -> bool) -> Vec<Seat> {
        let recent: BTreeSet<_> = self.changes.iter().map(|(position, ..)| *position).collect();
        let mut seats: Vec<_> = self.seats.idle.iter().copied().filter(may_go).collect();
        seats.sort_by_key(|seat| recent.contains(&seat.position));
        seats.truncate(seats.len().saturating_sub(kept));
        seats.sort_unstable_by_key(|seat| seat.position);
        seats
    }

    /// The seats in memory that are not live, in order of position.
    pub fn idle(&self) -> &[Seat] {
        &self.seats.idle
    }

    /// How many seats in memory are not live.
    pub fn idle_count(&self) -> usize {
        self.seats.idle.len()
    }

    /// Frees the memory of the idle seats at `positions`, which are in order. The shelf must have
    /// them as they are.
    pub fn shelve(&mut self, positions: &[Position]) {
        self.share = None;
        Arc::make_mut(&mut self.seats).remove_idle(positions);
    }

    /// Drops the idle seats at `positions`, which are in order. No view that is in use may cover them.
    pub fn forget(&mut self, positions: &[Position]) {
        for position in positions {
            let stage = self.resident_at(*position).map_or(Stage::ABSENT, |seat| seat.stage);
            self.tallies.change(*position, stage, Stage::ABSENT);
        }
        self.shelve(positions);
    }

    /// Follows the shelf's gain of `seats`, which this roster did not have.
    pub fn note_shelved(&mut self, seats: impl IntoIterator<Item = Seat>) {
        self.tallies.drop_over(&seats.into_iter().map(|seat| seat.position).collect());
        self.version += 2;
    }

    /// Takes `seat` into memory, as the shelf has it. That is no change.
    pub fn unshelve(&mut self, seat: Seat) {
        self.share = None;
        Arc::make_mut(&mut self.seats).put(seat);
    }

    /// Frees the seats that lookups have read from the shelf.
    pub fn end_loans(&mut self) {
        self.annex.iter_mut().for_each(Annex::end_loans);
    }

    /// The thresholds that this roster's groups use.
    pub fn quorum(&self) -> Quorum {
        self.quorum
    }

    /// Grows with every change, of a stage or of an address. The empty roster with which a new node starts
    /// has a version of its own, since the one that replaces it has had no change either.
    pub fn version(&self) -> u64 {
        if self.version == 0 && self.live().is_empty() { u64::MAX } else { self.version }
    }

    /// Where the one change since `version` lies, if there has been just one.
    pub fn sole_change_since(&self, version: u64) -> Option<Position> {
        (Some(self.version) == version.checked_add(1)).then_some(self.last_changed)
    }

    /// Adopts a fact, and returns whether it was new. A known seat keeps its address. A fact that
    /// would move a key, or put a second key at a position, is ignored.
    pub fn merge(&mut self, seat: Seat) -> bool {
        let moves_key = self.at(seat.position).is_none() && self.get(&seat.key).is_some();
        !moves_key && self.merge_by_position(seat)
    }

    /// The same, but the key may have a seat elsewhere too.
    pub fn merge_by_position(&mut self, mut seat: Seat) -> bool {
        let before = match self.at(seat.position) {
            None => Seat { stage: Stage::ABSENT, ..seat },
            Some(known) if known.key == seat.key => *known,
            Some(_) => return false,
        };
        if seat.stage <= before.stage {
            return false;
        }
        seat.address = before.address;
        self.note_change(&before, seat.stage);
        self.put(seat);
        true
    }

    /// Has the members at `positions` leave, in one step. Each departure by itself would move half of
    /// the members in memory. Any other position is ignored.
    pub fn remove_members(&mut self, positions: &BTreeSet<Position>) {
        let members = positions.iter().filter_map(|position| self.resident_at(*position));
        let mut seats = Vec::from_iter(members.copied().filter(|seat| seat.stage.is_live()));
        for seat in &mut seats {
            self.note_change(seat, seat.stage.left());
            seat.stage = seat.stage.left();
        }
        self.put_with(&seats, |all| all.put_left(&seats));
    }

    fn note_change(&mut self, before: &Seat, stage: Stage) {
        if self.changes.len() == REMEMBERED_CHANGES {
            self.forgotten_step = self.changes.pop_front().map(|(.., step)| step);
        }
        self.changes.push_back((before.position, before.stage, self.next_step()));
        self.tallies.change(before.position, before.stage, stage);
    }

    /// Names the next change, for [`Self::join_steps`].
    pub fn next_step(&self) -> u64 {
        self.version
    }

    /// Makes one step of all changes from `first` on. The groups between them are then not known ones.
    pub fn join_steps(&mut self, first: u64) {
        let steps = self.changes.iter_mut().rev().map(|(.., step)| step);
        steps
            .chain(&mut self.forgotten_step)
            .take_while(|it| **it >= first)
            .for_each(|it| *it = first);
    }

    /// Changes where a seat is reached, and returns whether that was a change.
    pub fn set_address(&mut self, key: &PublicKey, address: SocketAddr) -> bool {
        let position = self.get(key).map(|seat| seat.position);
        position.is_some_and(|position| self.set_address_at(position, address))
    }

    /// The same for the seat at `position`.
    pub fn set_address_at(&mut self, position: Position, address: SocketAddr) -> bool {
        let moved = self.at(position).copied().filter(|seat| seat.address != address);
        moved.map(|seat| self.put(Seat { address, ..seat })).is_some()
    }

    fn put(&mut self, seat: Seat) {
        self.put_with(&[seat], |all| all.put(seat));
    }

    fn put_with(&mut self, changed: &[Seat], put: impl FnOnce(&mut Seats)) {
        let Some(last) = changed.last() else { return };
        match &mut self.share {
            Some(share) => share.put(&mut self.seats, changed, put),
            None => put(Arc::make_mut(&mut self.seats)),
        }
        (self.version, self.last_changed) = (self.version + changed.len() as u64, last.position);
    }

    /// The seat of `key`, live or not. Of two, it is the later live one.
    pub fn get(&self, key: &PublicKey) -> Option<&Seat> {
        self.get_resident(key).or_else(|| self.annex.as_ref()?.lend(|shelf| shelf.get(key)))
    }

    /// The same, unless it is on the shelf. Live seats never are.
    pub fn get_resident(&self, key: &PublicKey) -> Option<&Seat> {
        self.seats.get(key)
    }

    /// The seat at `position`, live or not.
    pub fn at(&self, position: Position) -> Option<&Seat> {
        self.resident_at(position).or_else(|| self.annex.as_ref()?.lend(|shelf| shelf.at(position)))
    }

    /// The same, unless it is on the shelf.
    pub fn resident_at(&self, position: Position) -> Option<&Seat> {
        self.seats.at(position)
    }

    fn shelved(&self, first: Position, last: Position, limit: usize) -> Vec<Seat> {
        self.annex.as_ref().map(|annex| annex.shelf.page(first, last, limit)).unwrap_or_default()
    }

    /// The live members, in order of position.
    pub fn live(&self) -> &[Seat] {
        &self.seats.live
    }

    /// The live members under `prefix`, in order of position.
    pub fn live_under(&self, prefix: Prefix) -> &[Seat] {
        under(&self.seats.live, prefix)
    }

    /// Every seat under `prefix`: the live ones in order of position, then the others likewise.
    /// Those on the shelf are all read at once.
    pub fn seats_under(&self, prefix: Prefix) -> impl Iterator<Item = &Seat> {
        let shelved = self.shelved(prefix.first(), prefix.last(), usize::MAX).into_iter();
        let shelved = shelved.filter(|seat| self.resident_at(seat.position).is_none());
        let shelved = shelved.filter_map(|seat| self.annex.as_ref()?.lend(|_| Some(seat)));
        let mut idle: Vec<_> = under(&self.seats.idle, prefix).iter().chain(shelved).collect();
        idle.sort_by_key(|seat| seat.position);
        self.live_under(prefix).iter().chain(idle)
    }

    /// The same, without those on the shelf.
    pub fn resident_under(&self, prefix: Prefix) -> impl Iterator<Item = &Seat> {
        under(&self.seats.live, prefix).iter().chain(under(&self.seats.idle, prefix))
    }

    /// The longest prefix of `position` that holds `count` live members, or the root.
    fn enclosing(&self, position: Position, count: usize) -> (Prefix, &[Seat]) {
        // The members under a prefix are a run, which touches the place where `position` would be.
        let place = place(&self.seats.live, position);
        let near = &self.seats.live
            [place.saturating_sub(count)..self.seats.live.len().min(place.saturating_add(count))];
        let shared_bits =
            |seat: &Seat| seat.position.distance(position).leading_zeros().min(63) as u8;
        let depths = near
            .windows(count.max(1))
            .map(|run| shared_bits(&run[0]).min(shared_bits(&run[run.len() - 1])));
        let prefix = Prefix::of(position, if count == 0 { 63 } else { depths.max().unwrap_or(0) });
        let is_inside = |seat: &&Seat| prefix.contains(seat.position);
        let start = place - self.seats.live[..place].iter().rev().take_while(is_inside).count();
        (
            prefix,
            &self.seats.live
                [start..place + self.seats.live[place..].iter().take_while(is_inside).count()],
        )
    }

    /// Up to `count` live members, the closest to `position` first.
    pub fn nearest(&self, position: Position, count: usize) -> Vec<Seat> {
        let mut seats = self.enclosing(position, count).1.to_vec();
        seats.sort_unstable_by_key(|seat| seat.position.distance(position));
        seats.truncate(count);
        seats
    }

    /// The group of `position`.
    pub fn group(&self, position: Position) -> Group {
        Group::new(self.nearest(position, self.quorum.size()))
    }

    /// The prefix of the zone that holds `position`.
    pub fn zone_prefix(&self, position: Position) -> Prefix {
        Prefix::of(position, self.enclosing(position, self.quorum.size()).0.depth() + 1)
    }

    /// The zone that holds `position`.
    pub fn zone(&self, position: Position) -> Zone {
        let prefix = self.zone_prefix(position);
        Zone { prefix, seats: self.live_under(prefix.widened(1)).to_vec() }
    }

    /// The prefixes of all zones that overlap `cell`, in order.
    pub fn zones_over(&self, cell: Cell) -> Vec<Prefix> {
        let mut zones = Vec::new();
        let mut next = Some(cell.first());
        while let Some(position) = next {
            let zone = self.zone_prefix(position);
            zones.push(zone);
            next = zone.last().0.checked_add(1).and_then(|from| cell.next_from(Position(from)));
        }
        zones
    }

    /// The view of `position`, which its whole zone shares.
    pub fn view(&self, position: Position) -> View {
        self.view_under(self.enclosing(position, self.quorum.size()).0)
    }

    pub(crate) fn view_under(&self, scope: Prefix) -> View {
        let members = self.live_under(scope).iter().map(|seat| (seat.position, seat.stage));
        let is_young = self.annex.is_none() && under(&self.seats.idle, scope).is_empty();
        View::of(scope, members.collect(), |part| match is_young {
            true => Tally::default(),
            false => self.tallies.get_or(part, || self.tally(part)),
        })
    }

    fn tally(&self, prefix: Prefix) -> Tally {
        let mut shelved = self.shelved(prefix.first(), prefix.last(), usize::MAX);
        shelved.retain(|seat| self.resident_at(seat.position).is_none());
        let idle = under(&self.seats.idle, prefix).iter().chain(&shelved);
        Tally::of(idle.map(|seat| (seat.position, seat.stage)))
    }

    /// Whether this roster has each member of `view`, at that stage or a later one.
    pub fn knows_members(&self, view: &View) -> bool {
        let is_known = |(position, stage): &(Position, Stage)| {
            self.at(*position).is_some_and(|seat| seat.stage >= *stage)
        };
        view.members().iter().all(is_known)
    }

    /// Whether this roster knows the members of `view`, and has the same facts in its scope or
    /// [outweighs](View::outweighs) it.
    pub fn includes(&self, view: &View) -> bool {
        self.knows_members(view) && {
            let own = self.view_under(view.scope());
            own == *view || own.outweighs(view)
        }
    }

    /// The seats under `prefix` that have lately changed, the newest change first, each at the stage
    /// that it had before. They end at one that has been forgotten.
    pub fn changes_under(&self, prefix: Prefix) -> impl Iterator<Item = Seat> {
        self.steps_under(prefix).map(|(before, _)| before)
    }

    /// The same, each with whether it began its step. Only then does undoing it give a roster that was in use.
    pub fn steps_under(&self, prefix: Prefix) -> impl Iterator<Item = (Seat, bool)> {
        let near = self.changes.iter().rev().filter(move |(changed, ..)| prefix.contains(*changed));
        let mut near = near.peekable();
        std::iter::from_fn(move || {
            let &(changed, stage, step) = near.next()?;
            let earlier = near.peek().map(|(.., step)| *step).or(self.forgotten_step);
            Some((Seat { stage, ..*self.at(changed)? }, earlier != Some(step)))
        })
        .fuse()
    }

    /// The groups that this roster yields or lately yielded at `position`, newest first. Only
    /// these may be taken to hold at most `f` liars.
    pub fn known_groups(&self, position: Position) -> Vec<Group> {
        // No group has reached outside a prefix that has held a whole one all along.
        let mut scope = self.enclosing(position, self.quorum.size()).0;
        while scope.depth() > 0
            && self.live_under(scope).len() < self.quorum.size() + self.changes_under(scope).count()
        {
            scope = scope.widened(1);
        }
        let mut groups = vec![self.group(position)];
        let (mut undone, mut has_changed) = (BTreeMap::new(), false);
        for (before, began_step) in self.steps_under(scope) {
            undone.insert(before.position, before);
            let newest = &groups[groups.len() - 1];
            let distance = before.position.distance(position);
            let is_outside = newest.members().len() == self.quorum.size()
                && newest.members().iter().all(|seat| seat.position.distance(position) < distance);
            has_changed |= !is_outside;
            if !began_step || !std::mem::take(&mut has_changed) {
                continue;
            }
            let group = self.group_without(&undone, position);
            if group.id() != newest.id() {
                groups.push(group);
            }
            if groups.len() == MAX_KNOWN_GROUPS {
                break;
            }
        }
        groups
    }

    /// The group of `position` as it was while the seats in `undone` stood as given there.
    fn group_without(&self, undone: &BTreeMap<Position, Seat>, position: Position) -> Group {
        let mut count = self.quorum.size();
        let mut candidates = loop {
            let mut seats = self.nearest(position, count);
            seats.retain(|seat| !undone.contains_key(&seat.position));
            if seats.len() >= self.quorum.size() || count >= self.seats.live.len() {
                break seats;
            }
            count *= 2;
        };
        candidates.extend(undone.values().filter(|seat| seat.stage.is_live()));
        Group::nearest(candidates, position, self.quorum)
    }
}
