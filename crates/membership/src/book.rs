//! The roster, with what membership needs beside it: sums, the chronicle and the copy on disk.

use std::collections::BTreeMap;
use std::net::SocketAddr;

use thistle_crypto::PublicKey;
use thistle_overlay::{Peer, Position, Prefix, Quorum, Roster, Seat};
use thistle_store::{Store, StoreError, StoreExt};

use crate::changes::Changes;
use crate::chronicle::{Chronicle, neighbourhood};
use crate::fact::{Certificate, Fact};
use crate::tables;

/// Sums are kept for every prefix of this depth. Deeper ones are small enough to hash on demand.
const SUM_DEPTH: u8 = 8;

#[derive(Clone)]
pub struct Book {
    roster: Roster,
    /// Only for seats that have ever moved.
    moves: BTreeMap<Position, u32>,
    /// For seats that the roster reaches at another address than their fact gives: the fact's.
    agreed_addresses: BTreeMap<Position, SocketAddr>,
    sums: Vec<u128>,
    changes: Changes,
    /// The node whose neighbourhood the chronicle is about.
    owner: Option<PublicKey>,
    chronicle: Chronicle,
    /// Adopted since the last [`Self::take_adopted`].
    adopted: Vec<Fact>,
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
            changes: Changes::default(),
            owner: None,
            chronicle: Chronicle::default(),
            adopted: Vec::new(),
            unsaved: Vec::new(),
        })
    }

    pub fn share(&mut self, pool: thistle_overlay::RosterPool) {
        self.roster.share(pool);
    }

    /// Takes up the chronicle that `store` has of the changes near `owner`.
    pub fn resume(mut self, store: &dyn Store, owner: PublicKey) -> Result<Self, StoreError> {
        (self.owner, self.chronicle) = (Some(owner), Chronicle::load(store)?);
        Ok(self)
    }

    pub fn chronicle(&self) -> &Chronicle {
        &self.chronicle
    }

    fn own_neighbourhood(&self) -> Option<Prefix> {
        Some(neighbourhood(&self.roster, self.roster.get(&self.owner?)?.position))
    }

    /// Whether a change at `position` goes into the chronicle.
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

    /// Believes `fact`. The caller has made sure that it may, if not by `certificate`, then by the
    /// word of its holders.
    pub fn adopt(&mut self, fact: Fact, certificate: &Certificate) {
        if !self.lacks(&fact) {
            return;
        }
        let position = fact.position();
        let (before, is_near) = (self.at(position), self.is_near(position));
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
        let added = fact.summand().wrapping_sub(before.map_or(0, |old| old.summand()));
        *sum = sum.wrapping_add(added);
        self.changes.add(position, added);

        if let Some(scope) = is_near.then(|| self.own_neighbourhood()).flatten() {
            let member_before = before.map(|old| old.seat).filter(|seat| seat.stage.is_live());
            self.chronicle.add(scope, member_before, fact, certificate.clone());
        }
        self.adopted.push(fact);
        self.unsaved.push(fact);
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

    pub fn take_adopted(&mut self) -> Vec<Fact> {
        std::mem::take(&mut self.adopted)
    }

    /// Whether anything near has changed since the last [`Self::save`].
    pub fn must_save(&self) -> bool {
        self.chronicle.has_unsaved()
    }

    pub fn save(&mut self, store: &mut dyn Store) {
        self.unsaved.drain(..).for_each(|fact| save_fact(store, &fact));
        self.chronicle.save(store);
    }

    pub fn facts_under(&self, prefix: Prefix) -> impl Iterator<Item = Fact> {
        self.roster.seats_under(prefix).map(|seat| self.fact(seat))
    }

    /// The facts under `prefix` that are newer than its sum `past`, if they are few and recent.
    pub fn facts_since(&self, prefix: Prefix, past: u128, limit: usize) -> Option<Vec<Fact>> {
        let changed = self.changes.since(prefix, (past, self.sum(prefix)), limit)?;
        changed.into_iter().map(|position| self.at(position)).collect()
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
}
