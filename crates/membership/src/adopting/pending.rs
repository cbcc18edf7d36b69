//! True facts that are kept out of the roster, because the groups that they would make may never have
//! been. [`crate::adopting::polls`] let all those of one scope in at once.

use std::collections::BTreeMap;
use std::time::Duration;

use thistle_overlay::{Group, Peer, Position, Prefix, Roster, Seat};
use thistle_protocol::Time;

use crate::adopting::surroundings::{self, Surroundings};
use crate::causes::Origin;
use crate::roster::book::Book;
use crate::roster::fact::{Certificate, Fact};

/// Enough for a fleet of 40,000 to have been replaced, and to have doubled.
const MAX_PENDING: usize = 128 * 1024;

pub struct Entry {
    pub fact: Fact,
    pub certificate: Certificate,
    /// The surroundings that are proven for it. It is adopted once the roster has those.
    pub among: Surroundings,
    /// If not, it rests on a group that only other pending facts make, and is told to nobody.
    pub is_proven: bool,
    pub origin: Origin,
    pub since: Time,
}

#[derive(Default)]
pub struct Pending {
    entries: BTreeMap<Position, Entry>,
    /// The group whose word last proved a fact. A node that was long away may know no other that answers.
    pub witnesses: Vec<Peer>,
    /// The members that the roster would have are no longer those that were last asked about.
    pub has_changed: bool,
}

impl Pending {
    pub fn len(&self) -> usize {
        self.entries.len()
    }

    /// The proven fact about the seat at `position`.
    pub fn at(&self, position: Position) -> Option<Fact> {
        self.entries.get(&position).filter(|entry| entry.is_proven).map(|entry| entry.fact)
    }

    pub fn certificate(&self, fact: &Fact) -> Option<&Certificate> {
        let entry = self.entries.get(&fact.position()).filter(|entry| entry.fact == *fact)?;
        Some(&entry.certificate).filter(|it| !it.is_empty())
    }

    pub fn under(&self, prefix: Prefix) -> impl Iterator<Item = &Entry> {
        self.entries.range(prefix.first()..=prefix.last()).map(|(_, entry)| entry)
    }

    pub fn add(&mut self, entry: Entry) {
        if self.len() < MAX_PENDING {
            self.entries.insert(entry.fact.position(), entry);
            self.has_changed = true;
        }
    }

    /// Whether `fact` is proven, but no surroundings of it are.
    pub fn is_unplaced(&self, fact: &Fact) -> bool {
        let entry = self.entries.get(&fact.position()).filter(|entry| entry.fact == *fact);
        entry.is_some_and(|entry| entry.is_proven && entry.among == Surroundings::UNKNOWN)
    }

    /// Notes the surroundings that have been proven for `fact`.
    pub fn place(&mut self, fact: &Fact, among: Surroundings) {
        if self.is_unplaced(fact) {
            self.entries.entry(fact.position()).and_modify(|entry| entry.among = among);
        }
    }

    /// Follows `book`, which has just adopted a fact at `position`.
    pub fn follow(&mut self, book: &Book, position: Position) {
        self.has_changed |= !self.entries.is_empty();
        if self.entries.get(&position).is_some_and(|entry| !book.lacks(&entry.fact)) {
            self.entries.remove(&position);
        }
    }

    pub fn take(&mut self, scope: Prefix) -> Vec<(Fact, Certificate)> {
        self.has_changed = true;
        let taken = self.entries.extract_if(scope.first()..=scope.last(), |_, _| true);
        taken.map(|(_, entry)| (entry.fact, entry.certificate)).collect()
    }

    /// A fact that nobody else can prove must not hold its scope up for ever.
    pub fn expire(&mut self, now: Time, limit: Duration) {
        let count = self.len();
        self.entries.retain(|_, entry| now < entry.since + limit);
        self.has_changed |= self.len() < count;
    }

    /// The members that `roster` would have under `prefix` with these facts, in no order.
    pub fn members<'a>(&'a self, roster: &'a Roster, prefix: Prefix) -> impl Iterator<Item = Seat> {
        let stayers = roster.live_under(prefix).iter().copied();
        let changed = self.under(prefix).map(|entry| entry.fact.seat);
        stayers
            .filter(|seat| !self.entries.contains_key(&seat.position))
            .chain(changed.filter(|seat| seat.stage.is_live()))
    }

    /// The prefix whose facts must be adopted together with one at `position`.
    pub fn scope(&self, roster: &Roster, position: Position) -> Prefix {
        surroundings::scope(roster, position, |prefix| self.members(roster, prefix))
    }

    /// The group that `roster` would have at `position`, without the members that are `doubted`.
    pub fn group(
        &self,
        roster: &Roster,
        position: Position,
        doubted: impl Fn(&Seat) -> bool,
    ) -> Group {
        let members = |prefix| self.members(roster, prefix).filter(|seat| !doubted(seat));
        let scope = surroundings::scope(roster, position, members);
        Group::nearest(members(scope).collect(), position, roster.quorum())
    }
}
