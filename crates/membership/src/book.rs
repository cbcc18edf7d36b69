//! The roster, with what membership needs beside it: sums, juries and the copy on disk.

use std::collections::{BTreeMap, VecDeque};
use std::net::SocketAddr;

use thistle_crypto::PublicKey;
use thistle_overlay::{Peer, Position, Prefix, Quorum, Roster, Seat, Stage};
use thistle_store::{Store, StoreError, StoreExt};

use crate::fact::Fact;
use crate::tables;

/// Sums are kept for every prefix of this depth. Deeper ones are small enough to hash on demand.
const SUM_DEPTH: u8 = 8;
/// How many arrivals and departures are remembered, in order to know past juries. A vote takes
/// well under a second, and at full scale this is over a minute.
const REMEMBERED_CHANGES: usize = 64;

#[derive(Clone)]
pub struct Book {
    roster: Roster,
    /// Only for seats that have ever moved.
    moves: BTreeMap<Position, u32>,
    /// For seats that the roster reaches at another address than their fact gives: the fact's.
    agreed_addresses: BTreeMap<Position, SocketAddr>,
    sums: Vec<u128>,
    /// Oldest first: the seats that came or went, each as it stood before.
    changes: VecDeque<(Position, Option<Seat>)>,
    /// Adopted since the last [`Self::take_adopted`].
    adopted: Vec<Fact>,
}

fn bucket(position: Position) -> usize {
    (position.0 >> (64 - SUM_DEPTH)) as usize
}

/// Writes `fact` where [`Book::load`] finds it.
pub fn save_fact(store: &mut dyn Store, fact: &Fact) {
    store.save(tables::FACTS, &fact.position().0.to_be_bytes(), fact);
}

impl Book {
    pub fn load(store: &dyn Store, quorum: Quorum) -> Result<Self, StoreError> {
        let (mut seats, mut moves) = (Vec::new(), BTreeMap::new());
        let mut sums = vec![0u128; 1 << SUM_DEPTH];
        tables::for_each(store, tables::FACTS, |fact: Fact| {
            let sum = &mut sums[bucket(fact.position())];
            *sum = sum.wrapping_add(fact.summand());
            if fact.moves > 0 {
                moves.insert(fact.position(), fact.moves);
            }
            seats.push(fact.seat);
        })?;
        let roster = Roster::new(quorum, seats);
        Ok(Self {
            roster,
            moves,
            agreed_addresses: BTreeMap::new(),
            sums,
            changes: VecDeque::new(),
            adopted: Vec::new(),
        })
    }

    pub fn share(&mut self, pool: thistle_overlay::RosterPool) {
        self.roster.share(pool);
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
        self.roster.get(key).map(|seat| self.fact(seat))
    }

    pub fn at(&self, position: Position) -> Option<Fact> {
        self.roster.at(position).map(|seat| self.fact(seat))
    }

    pub fn holds(&self, fact: &Fact) -> bool {
        self.at(fact.position()) == Some(*fact)
    }

    /// Whether adopting `fact` would change anything.
    pub fn lacks(&self, fact: &Fact) -> bool {
        match self.at(fact.position()) {
            Some(held) => fact.supersedes(&held),
            None => self.roster.get(&fact.seat.key).is_none(),
        }
    }

    /// Believes `fact`. The caller has made sure that it may.
    pub fn adopt(&mut self, fact: Fact) {
        if !self.lacks(&fact) {
            return;
        }
        let position = fact.position();
        let before = self.at(position);
        self.roster.merge(fact.seat);
        if before.is_none_or(|old| (old.seat.address, old.moves) != (fact.seat.address, fact.moves))
        {
            self.agreed_addresses.remove(&position);
            self.roster.set_address(&fact.seat.key, fact.seat.address);
        }
        match fact.moves {
            0 => self.moves.remove(&position),
            moves => self.moves.insert(position, moves),
        };
        let sum = &mut self.sums[bucket(position)];
        *sum = sum.wrapping_add(fact.summand()).wrapping_sub(before.map_or(0, |old| old.summand()));

        let was_live = before.map(|old| old.seat).filter(|seat| seat.stage.is_live());
        if was_live.is_some() != fact.seat.stage.is_live() {
            if self.changes.len() == REMEMBERED_CHANGES {
                self.changes.pop_front();
            }
            self.changes.push_back((position, was_live));
        }
        self.adopted.push(fact);
    }

    /// Reaches a seat at another address, without changing its fact. Returns whether that is news.
    pub fn reroute(&mut self, peer: Peer) -> bool {
        let Some(fact) = self.get(&peer.key) else { return false };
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

    /// The facts adopted since the last call, which the caller must save.
    pub fn take_adopted(&mut self) -> Vec<Fact> {
        std::mem::take(&mut self.adopted)
    }

    pub fn facts_under(&self, prefix: Prefix) -> impl Iterator<Item = Fact> {
        self.roster.seats_under(prefix).map(|seat| self.fact(seat))
    }

    /// Equal sums mean equal facts.
    pub fn sum(&self, prefix: Prefix) -> u128 {
        if prefix.depth() <= SUM_DEPTH {
            let buckets = &self.sums[bucket(prefix.first())..=bucket(prefix.last())];
            buckets.iter().copied().fold(0, u128::wrapping_add)
        } else {
            self.facts_under(prefix).map(|fact| fact.summand()).fold(0, u128::wrapping_add)
        }
    }

    /// Up to `count` live members, the closest to `position` first, without the one at it.
    pub fn nearest_others(&self, position: Position, count: usize) -> Vec<Seat> {
        let mut seats = self.roster.nearest(position, count + 1);
        seats.retain(|seat| seat.position != position);
        seats.truncate(count);
        seats
    }

    /// The members that decide about the seat at `position`, the closest first. They are the group
    /// that the position has without that seat.
    pub fn jury(&self, position: Position) -> Vec<Seat> {
        self.nearest_others(position, self.quorum().size())
    }

    /// The newest jury of `position` that this roster yields or lately yielded, and that `suffices`.
    fn jury_that(
        &self,
        position: Position,
        suffices: impl Fn(&[Seat]) -> bool,
    ) -> Option<Vec<Seat>> {
        let size = self.quorum().size();
        let current = self.jury(position);
        if suffices(&current) {
            return Some(current);
        }
        let mut pool = self.nearest_others(position, size + self.changes.len());
        for (changed, before) in self.changes.iter().rev().filter(|(at, _)| *at != position) {
            let distance = changed.distance(position);
            let index = pool.partition_point(|seat| seat.position.distance(position) < distance);
            match before {
                Some(seat) => pool.insert(index, *seat),
                None => pool.retain(|seat| seat.position != *changed),
            }
            let jury = &pool[..size.min(pool.len())];
            if index < size && suffices(jury) {
                return Some(jury.to_vec());
            }
        }
        None
    }

    /// Whether `key` is or lately was in the jury of `position`.
    pub fn is_juror(&self, key: &PublicKey, position: Position) -> bool {
        self.jury_that(position, |jury| jury.iter().any(|seat| seat.key == *key)).is_some()
    }

    /// Just enough members of one known jury to decide `fact`, all of whom satisfy `has_voted`.
    pub fn deciders(&self, fact: &Fact, has_voted: impl Fn(&Seat) -> bool) -> Option<Vec<Seat>> {
        let quorum = self.quorum();
        // A jury is short only in a fleet of one group or less. It may let a node in with fewer
        // votes, since nothing else can refill such a fleet, but it may not put one out.
        let is_departure = !fact.seat.stage.is_live() && fact.seat.stage != Stage::SEATED;
        let needed = |jury: &[Seat]| match jury.len().saturating_sub(quorum.faults()) {
            _ if is_departure => quorum.majority(),
            honest => honest.max(quorum.witnesses()),
        };
        let suffices =
            |jury: &[Seat]| jury.iter().filter(|seat| has_voted(seat)).count() >= needed(jury);
        let jury = self.jury_that(fact.position(), suffices)?;
        Some(jury.iter().copied().filter(&has_voted).take(needed(&jury)).collect())
    }

    /// The live members in whose jury the live member at `position` sits.
    pub fn wards(&self, position: Position) -> Vec<Seat> {
        // A member looks outside its own half of a prefix only if that half cannot fill a jury.
        (0..64)
            .map(|bit| Prefix::of(Position(position.0 ^ 1 << bit), 64 - bit))
            .map(|other_half| self.roster.live_under(other_half))
            .filter(|seats| seats.len() <= self.quorum().size())
            .flatten()
            .filter(|ward| self.jury(ward.position).iter().any(|seat| seat.position == position))
            .copied()
            .collect()
    }
}
