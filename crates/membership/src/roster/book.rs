//! The roster, with what membership needs beside it: sums, the history and the copy on disk.

mod ageing;

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::sync::Arc;

use thistle_crypto::PublicKey;
use thistle_overlay::{Peer, Position, Prefix, Quorum, Roster, Seat, Stage};
use thistle_store::{Store, StoreError, StoreExt};

use crate::adopting::surroundings::scope;
use crate::message::{Extent, Span};
use crate::roster::changes::Changes;
use crate::roster::dates::Dates;
use crate::roster::fact::{Certificate, Fact};
use crate::roster::history::{History, NEIGHBOURHOOD_GROUPS, neighbourhood};
use crate::roster::retention::Retention;
use crate::{Departed, tables};

/// Sums are kept for every prefix of this depth. Deeper ones are small enough to hash on demand.
const SUM_DEPTH: u8 = 8;

#[derive(Clone)]
pub struct Book {
    roster: Roster,
    /// Only for seats that have ever moved.
    moves: BTreeMap<Position, u32>,
    /// For seats that the roster reaches at another address than their fact gives: the fact's.
    agreed_addresses: BTreeMap<Position, SocketAddr>,
    /// Of all facts, in memory or not.
    sums: Vec<u128>,
    /// Of the current facts. It is empty while all are.
    current_sums: Vec<u128>,
    /// To the current facts.
    changes: Changes,
    dates: Dates,
    seats_per_date: usize,
    retention: Retention,
    is_retention_unsaved: bool,
    /// Members of its group that have had the same current facts since the date last moved on.
    concurring: BTreeSet<PublicKey>,
    departed: Option<Departed>,
    /// The summands of those of its facts whose seats are in memory as well, and so do not count.
    shadowed: BTreeMap<Position, u128>,
    /// The node whose neighbourhood the history is about.
    owner: Option<PublicKey>,
    history: History,
    /// Adopted since the last [`Self::take_adopted`], each after the fact that it replaced.
    adopted: Vec<(Option<Fact>, Fact)>,
    /// Adopted since the last [`Self::save`].
    unsaved: Vec<Fact>,
}

fn bucket(position: Position) -> usize {
    (position.0 >> (64 - SUM_DEPTH)) as usize
}

/// Writes `fact` where [`Book::load`] finds it.
pub fn save_fact(store: &mut dyn Store, fact: &Fact) {
    store.save(tables::FACTS, &fact.position().0.to_be_bytes(), fact);
}

/// Notes in `store` that it is no longer whole without all that `departed` now has.
pub fn rely_on(store: &mut dyn Store, departed: &Departed) {
    match departed.tally().syncs {
        0 => {}
        syncs => store.save(tables::DEPARTED_SYNCS, &[], &syncs),
    }
}

impl Book {
    pub fn load(store: &dyn Store, quorum: Quorum) -> Result<Self, StoreError> {
        let (mut seats, mut moves) = (Vec::new(), BTreeMap::new());
        let (mut sums, mut dates) = (vec![0u128; 1 << SUM_DEPTH], Dates::default());
        tables::for_each(store, tables::FACTS, |fact: Fact| {
            let sum = &mut sums[bucket(fact.position())];
            *sum = sum.wrapping_add(fact.summand());
            if fact.moves > 0 {
                moves.insert(fact.position(), fact.moves);
            }
            dates.change(Stage::ABSENT, fact.seat.stage);
            seats.push(fact.seat);
        })?;
        let roster = Roster::new(quorum, seats);
        Ok(Self {
            roster,
            moves,
            agreed_addresses: BTreeMap::new(),
            sums,
            current_sums: Vec::new(),
            changes: Changes::default(),
            dates,
            seats_per_date: usize::MAX,
            retention: Retention::default(),
            is_retention_unsaved: false,
            concurring: BTreeSet::new(),
            departed: None,
            shadowed: BTreeMap::new(),
            owner: None,
            history: History::default(),
            adopted: Vec::new(),
            unsaved: Vec::new(),
        })
    }

    pub fn share(&mut self, pool: thistle_overlay::RosterPool) {
        self.roster.share(pool);
    }

    /// Takes up what `store` has about the surroundings of `owner`, and reads the date.
    pub fn resume(
        mut self,
        store: &dyn Store,
        owner: PublicKey,
        seats_per_date: usize,
    ) -> Result<Self, StoreError> {
        (self.owner, self.history) = (Some(owner), History::load(store)?);
        (self.retention, self.seats_per_date) = (Retention::load(store)?, seats_per_date);
        self.advance_date();
        Ok(self)
    }

    /// Takes up the facts that have been moved out of `store`. An empty book takes none: they can
    /// only be part of a first roster.
    pub fn extend_with(
        mut self,
        store: &dyn Store,
        departed: Option<&Departed>,
    ) -> Result<Self, StoreError> {
        let tally = departed.map(Departed::tally).unwrap_or_default();
        departed.map_or(Ok(()), Departed::check)?;
        if store.load(tables::DEPARTED_SYNCS, &[])?.is_some_and(|syncs: u64| syncs > tally.syncs) {
            return Err(StoreError::Damaged(
                "its old left facts are missing or out of date".into(),
            ));
        }
        let Some(departed) = departed.filter(|_| !self.roster.live().is_empty()) else {
            return Ok(self);
        };
        for (sum, index) in self.sums.iter_mut().zip(0..) {
            let prefix = Prefix::of(Position(index << (64 - SUM_DEPTH)), SUM_DEPTH);
            *sum = sum.wrapping_add(departed.sum(prefix));
        }
        let resident = self.roster.resident_under(Prefix::ROOT);
        for old in resident.filter_map(|seat| departed.fact_at(seat.position)) {
            let sum = &mut self.sums[bucket(old.position())];
            *sum = sum.wrapping_sub(old.summand());
            self.shadowed.insert(old.position(), old.summand());
        }
        departed.check()?;
        self.roster.extend_with(Arc::new(departed.clone()));
        self.departed = Some(departed.clone());
        Ok(self)
    }

    /// Brings a seat back into memory, where alone it can change.
    fn unshelve(&mut self, fact: Fact) {
        if self.roster.resident_at(fact.position()).is_none() {
            self.roster.unshelve(fact.seat);
            self.moves.extend((fact.moves > 0).then_some((fact.position(), fact.moves)));
            self.shadowed.insert(fact.position(), fact.summand());
        }
    }

    /// Frees what lookups have read from the disk.
    pub fn end_loans(&mut self) {
        self.roster.end_loans();
    }

    /// About how many facts there are.
    pub fn count(&self) -> usize {
        self.roster.live().len() + self.roster.idle_count() + self.shelved_count()
    }

    /// How many seats lie only on the disk.
    pub fn shelved_count(&self) -> usize {
        let shelved = self.departed.as_ref().map_or(0, |departed| departed.tally().seats);
        (shelved as usize).saturating_sub(self.shadowed.len())
    }

    pub fn history(&self) -> &History {
        &self.history
    }

    /// Keeps the valid `certificate` of a fact that was adopted without one.
    pub fn add_certificate(&mut self, fact: &Fact, certificate: Certificate) {
        self.history.add_certificate(fact, certificate);
    }

    fn own_neighbourhood(&self) -> Option<Prefix> {
        Some(neighbourhood(&self.roster, self.own_position()?))
    }

    fn own_position(&self) -> Option<Position> {
        Some(self.roster.get(&self.owner?)?.position)
    }

    /// Whether a change at `position` goes into the history.
    pub fn is_near(&self, position: Position) -> bool {
        self.own_neighbourhood().is_some_and(|scope| scope.contains(position))
            || self.neighbours(position).iter().any(|seat| Some(seat.key) == self.owner)
    }

    pub fn roster(&self) -> &Roster {
        &self.roster
    }

    pub fn quorum(&self) -> Quorum {
        self.roster.quorum()
    }

    fn fact(&self, seat: &Seat) -> Fact {
        let address = self.agreed_addresses.get(&seat.position).copied().unwrap_or(seat.address);
        Fact {
            seat: Seat { address, ..*seat },
            moves: self.moves.get(&seat.position).copied().unwrap_or(0),
        }
    }

    pub fn get(&self, key: &PublicKey) -> Option<Fact> {
        let resident = self.roster.get_resident(key).map(|seat| self.fact(seat));
        resident.or_else(|| self.departed.as_ref()?.fact_of(key))
    }

    pub fn at(&self, position: Position) -> Option<Fact> {
        let resident = self.roster.resident_at(position).map(|seat| self.fact(seat));
        resident.or_else(|| self.departed.as_ref()?.fact_at(position))
    }

    pub fn holds(&self, fact: &Fact) -> bool {
        self.at(fact.position()) == Some(*fact)
    }

    /// Whether adopting `fact` would change anything.
    pub fn lacks(&self, fact: &Fact) -> bool {
        match self.at(fact.position()) {
            Some(held) => fact.supersedes(&held),
            // A jury may have forgotten that the key is a founder's, and sold it a second seat.
            // Those who remember must take both, or their views could never agree with the rest.
            None => self.cutoff() > 0 || self.get(&fact.seat.key).is_none(),
        }
    }

    /// Believes `fact`. The caller has made sure that it may, if not by `certificate`, then by the
    /// word of its holders.
    pub fn adopt(&mut self, fact: Fact, certificate: &Certificate) {
        if !self.lacks(&fact) {
            return;
        }
        let position = fact.position();
        let (before, is_near) = (self.at(position), self.is_near(position));
        before.into_iter().for_each(|held| self.unshelve(held));
        self.roster.merge_by_position(fact.seat);
        if before.is_none_or(|old| (old.seat.address, old.moves) != (fact.seat.address, fact.moves))
        {
            self.agreed_addresses.remove(&position);
            self.roster.set_address_at(position, fact.seat.address);
        }
        self.note_adopted(before, fact);
        self.advance_date();
        if let Some(scope) = is_near.then(|| self.own_neighbourhood()).flatten() {
            let member_before = before.map(|old| old.seat).filter(|seat| seat.stage.is_live());
            self.history.add(scope, member_before, fact, certificate.clone());
        }
    }

    /// Follows the roster, in which `fact` has replaced the one `before`.
    fn note_adopted(&mut self, before: Option<Fact>, fact: Fact) {
        let position = fact.position();
        match fact.moves {
            0 => self.moves.remove(&position),
            moves => self.moves.insert(position, moves),
        };
        let sum = &mut self.sums[bucket(position)];
        let added = fact.summand().wrapping_sub(before.map_or(0, |old| old.summand()));
        *sum = sum.wrapping_add(added);
        let current = |fact: Fact| if self.is_current(&fact.seat) { fact.summand() } else { 0 };
        let added = match self.cutoff() {
            0 => added,
            _ => current(fact).wrapping_sub(before.map_or(0, current)),
        };
        if let Some(sum) = self.current_sums.get_mut(bucket(position)) {
            *sum = sum.wrapping_add(added);
        }
        if added != 0 {
            self.changes.add(position, added);
        }
        self.dates.change(before.map_or(Stage::ABSENT, |old| old.seat.stage), fact.seat.stage);
        self.adopted.push((before, fact));
        self.unsaved.push(fact);
    }

    /// Adopts `facts` in one step: no roster between them counts as one that this node has had.
    pub fn adopt_together(&mut self, facts: &[(Fact, Certificate)]) {
        let (step, entry) = (self.roster.next_step(), self.history.next_number());
        // Arrivals go first, so that the neighbourhood does not widen on the way.
        let (arrivals, departures): (Vec<_>, Vec<_>) =
            facts.iter().partition(|(fact, _)| fact.seat.stage.is_live());
        arrivals.into_iter().for_each(|(fact, certificate)| self.adopt(*fact, certificate));
        let around = self.own_position().map(|own| self.widest_around(own, facts));
        let mut far = BTreeMap::new();
        for (fact, certificate) in departures {
            let position = fact.position();
            let is_far = around.is_some_and(|it| !it.contains(position)) && !self.is_near(position);
            let member = self.at(position).filter(|it| it.seat.stage.is_live());
            match member.filter(|member| is_far && member.left() == *fact) {
                Some(member) => _ = far.insert(position, member),
                None => self.adopt(*fact, certificate),
            }
        }
        self.roster.remove_members(&far.keys().copied().collect());
        far.into_values().for_each(|member| self.note_adopted(Some(member), member.left()));
        self.advance_date();
        self.roster.join_steps(step);
        self.history.join_entries(entry);
    }

    /// Covers the scope and the neighbourhood of `position`, however many of `facts` are adopted.
    fn widest_around(&self, position: Position, facts: &[(Fact, Certificate)]) -> Prefix {
        let changed = BTreeSet::from_iter(facts.iter().map(|(fact, _)| fact.position()));
        let stays = |seat: &&Seat| !changed.contains(&seat.position);
        let stayers = |prefix| self.roster.live_under(prefix).iter().filter(stays);
        let wanted = NEIGHBOURHOOD_GROUPS * self.quorum().size();
        let mut around = scope(&self.roster, position, stayers);
        while around.depth() > 0 && stayers(around).nth(wanted - 1).is_none() {
            around = around.widened(1);
        }
        around
    }

    /// Reaches a seat at another address, without changing its fact. Returns whether that is news.
    pub fn reroute(&mut self, peer: Peer) -> bool {
        let Some(fact) = self.get(&peer.key) else { return false };
        self.unshelve(fact);
        self.agreed_addresses.insert(fact.position(), fact.seat.address);
        if peer.address == fact.seat.address {
            self.agreed_addresses.remove(&fact.position());
        }
        self.roster.set_address(&peer.key, peer.address)
    }

    /// The seats that have been rerouted, at the addresses in their facts.
    pub fn rerouted(&self) -> Vec<Peer> {
        let facts = self.agreed_addresses.keys().filter_map(|position| self.at(*position));
        facts.map(|fact| fact.seat.peer()).collect()
    }

    pub fn take_adopted(&mut self) -> Vec<(Option<Fact>, Fact)> {
        std::mem::take(&mut self.adopted)
    }

    /// Whether anything near has changed since the last [`Self::save`].
    pub fn must_save(&self) -> bool {
        self.history.has_unsaved() || self.is_retention_unsaved
    }

    pub fn save(&mut self, store: &mut dyn Store) {
        self.unsaved.drain(..).for_each(|fact| save_fact(store, &fact));
        self.history.save(store);
        if std::mem::take(&mut self.is_retention_unsaved) {
            self.retention.save(store);
        }
    }

    /// The lowest `limit` facts of `extent` in `span`, in order.
    pub fn page(&self, extent: Extent, Span { first, last }: Span, limit: usize) -> Vec<Fact> {
        let is_whole = extent == Extent::Whole || self.cutoff() == 0;
        let mut facts = Vec::new();
        for seats in [self.roster.live(), self.roster.idle()] {
            let inside = seats[seats.partition_point(|seat| seat.position < first)..].iter();
            let inside = inside.take_while(|seat| seat.position <= last);
            let wanted = inside.filter(|seat| is_whole || self.is_current(seat));
            facts.extend(wanted.take(limit).map(|seat| self.fact(seat)));
        }
        if let Some(departed) = self.departed.as_ref().filter(|_| is_whole) {
            let shelved = departed.facts_in(first, last);
            let shelved = shelved.filter(|fact| !self.shadowed.contains_key(&fact.position()));
            facts.extend(shelved.take(limit));
        }
        facts.sort_by_key(Fact::position);
        facts.truncate(limit);
        facts
    }

    /// The facts under `prefix` that are newer than its current sum `past`, if they are few and recent.
    pub fn facts_since(&self, prefix: Prefix, past: u128, limit: usize) -> Option<Vec<Fact>> {
        let changed =
            self.changes.since(prefix, (past, self.sum(Extent::Current, prefix)), limit)?;
        changed.into_iter().map(|position| self.at(position)).collect()
    }

    /// Equal sums mean equal facts.
    pub fn sum(&self, extent: Extent, prefix: Prefix) -> u128 {
        let is_whole = extent == Extent::Whole || self.cutoff() == 0;
        if prefix.depth() <= SUM_DEPTH {
            let sums = if is_whole { &self.sums } else { &self.current_sums };
            let buckets = &sums[bucket(prefix.first())..=bucket(prefix.last())];
            return buckets.iter().copied().fold(0, u128::wrapping_add);
        }
        let shelved = self.departed.as_ref().filter(|_| is_whole).map_or(0, |departed| {
            let shadowed = self.shadowed.range(prefix.first()..=prefix.last());
            shadowed.map(|(_, summand)| *summand).fold(departed.sum(prefix), u128::wrapping_sub)
        });
        let resident = self.roster.resident_under(prefix);
        let resident = resident.filter(|seat| is_whole || self.is_current(seat));
        resident.map(|seat| self.fact(seat).summand()).fold(shelved, u128::wrapping_add)
    }
}
