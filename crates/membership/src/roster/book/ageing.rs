//! What becomes of idle seats as they grow old: near ones go to the disk, and far ones are forgotten.
//!
//! A left fact is what refuses an old certificate. Once it is forgotten, the horizon does that: every
//! fact that it would have refused is dated before it.

use thistle_crypto::PublicKey;
use thistle_overlay::{Position, Prefix, Seat};
use thistle_store::{Store, StoreError};

use super::{Book, bucket, rely_on};
use crate::roster::departed::RESIDENT_SEATS;
use crate::roster::fact::Fact;
use crate::roster::retention::Retention;
use crate::{Departed, tables};

/// Idle seats leave memory once the surplus is this share of those that stay. That is 64 seats, and
/// at most one sync in three minutes at full scale.
const SURPLUS_DIVISOR: usize = 64;
/// The most facts that go to the disk in one sync.
const MAX_SHELVED_AT_ONCE: usize = 4096;

impl Book {
    /// The date for a new incarnation.
    pub fn today(&self) -> u16 {
        let is_young = self.dates.today() == 1 && self.count() < self.seats_per_date;
        if is_young { 0 } else { self.dates.today() }
    }

    pub fn cutoff(&self) -> u16 {
        self.dates.cutoff()
    }

    /// Whether every node holds this seat's fact, wherever it lies.
    pub fn is_current(&self, seat: &Seat) -> bool {
        seat.stage.is_live() || seat.stage.date() >= self.cutoff()
    }

    /// Whether the seat may lie on the disk. The others are all in memory, to be counted and compared.
    pub fn may_shelve(&self, seat: &Seat) -> bool {
        !seat.stage.is_live() && seat.stage.date() < self.cutoff().max(1)
    }

    pub fn retention(&self) -> &Retention {
        &self.retention
    }

    /// Whether `fact` would make a member of a seat whose later left fact this node may have
    /// forgotten, or never been told. No certificate proves such a fact.
    pub fn may_revive(&self, fact: &Fact) -> bool {
        let position = fact.position();
        fact.seat.stage.is_live()
            && fact.seat.stage.date() < self.retention.horizon
            && !self.retention.remembers(position)
            && self.roster.resident_at(position).is_none_or(|held| !held.stage.is_live())
    }

    /// Forgets nothing under `prefix` from now on, and notes what must be fetched there.
    pub fn keep(&mut self, prefix: Prefix) {
        self.is_retention_unsaved |= self.retention.keep(&self.roster, prefix);
    }

    /// Follows the date, after a change.
    pub(super) fn advance_date(&mut self) {
        if !self.dates.advance(self.seats_per_date) || self.cutoff() == 0 {
            return;
        }
        self.concurring.clear();
        self.current_sums = vec![0; self.sums.len()];
        for seat in self.roster.resident_under(Prefix::ROOT) {
            if self.is_current(seat) {
                let summand = self.fact(seat).summand();
                let sum = &mut self.current_sums[bucket(seat.position)];
                *sum = sum.wrapping_add(summand);
            }
        }
    }

    /// `peer` has the same current facts as this node. The horizon waits for `f+1` of the node's
    /// own group to say so, or one that is far behind would shut out the members that it has yet to learn of.
    pub fn note_concurrence(&mut self, peer: PublicKey) {
        if self.retention.horizon >= self.cutoff() {
            return;
        }
        let Some(own) = self.owner.and_then(|owner| self.roster.get(&owner)) else { return };
        let group = self.roster.group(own.position);
        self.concurring.extend(group.contains(&peer).then_some(peer));
        if group.count(|key| self.concurring.contains(key)) >= self.quorum().witnesses() {
            (self.retention.horizon, self.is_retention_unsaved) = (self.cutoff(), true);
        }
    }

    /// Moves surplus idle seats out of memory and `store`. No answer about the district changes.
    pub fn shelve(&mut self, store: &mut dyn Store) -> Result<(), StoreError> {
        // Its first district must be one in which it has forgotten nothing.
        if self.retention.district.is_none() && self.retention.horizon > 0 {
            return Ok(());
        }
        let kept = self.departed.as_ref().map_or(RESIDENT_SEATS, Departed::resident_seats);
        let is_shelved = |seat: &Seat| {
            let is_kept = self.retention.keeps(Prefix::of(seat.position, 64));
            is_kept || self.cutoff() == 0 || self.shadowed.contains_key(&seat.position)
        };
        let may_go = |seat: &Seat| {
            self.may_shelve(seat)
                && !self.agreed_addresses.contains_key(&seat.position)
                && match is_shelved(seat) {
                    true => self.departed.is_some(),
                    false => {
                        seat.stage.date() < self.retention.horizon && Some(seat.key) != self.owner
                    }
                }
        };
        let most = kept + kept / SURPLUS_DIVISOR;
        if self.roster.idle_count() <= most
            || self.roster.idle().iter().filter(|seat| may_go(seat)).count() <= most
        {
            return Ok(());
        }
        let (shelved, forgotten): (Vec<_>, Vec<_>) =
            self.roster.idle_beyond(kept, may_go).into_iter().partition(is_shelved);
        if let Some(departed) = &self.departed {
            for seats in shelved.chunks(MAX_SHELVED_AT_ONCE) {
                departed.put(&seats.iter().map(|seat| self.fact(seat)).collect::<Vec<_>>())?;
            }
            rely_on(store, departed);
        }
        self.save(store);
        for seat in &forgotten {
            let summand = self.fact(seat).summand();
            let sum = &mut self.sums[bucket(seat.position)];
            *sum = sum.wrapping_sub(summand);
        }
        for Seat { position, .. } in shelved.iter().chain(&forgotten) {
            store.delete(tables::FACTS, &position.0.to_be_bytes());
            self.moves.remove(position);
            self.shadowed.remove(position);
        }
        let positions =
            |seats: &[Seat]| Vec::<Position>::from_iter(seats.iter().map(|it| it.position));
        self.roster.shelve(&positions(&shelved));
        self.roster.forget(&positions(&forgotten));
        Ok(())
    }

    /// Shelves the old ones of `facts`, which `f+1` members of one group hold in a missing zone. Returns the others.
    pub fn fill_in(
        &mut self,
        facts: Vec<Fact>,
        store: &mut dyn Store,
    ) -> Result<Vec<Fact>, StoreError> {
        let is_new_and_old = |fact: &Fact| {
            self.departed.is_some()
                && self.may_shelve(&fact.seat)
                && self.at(fact.position()).is_none()
        };
        let facts = facts.into_iter().filter(|fact| !self.may_revive(fact));
        let (old, others): (Vec<_>, Vec<_>) = facts.partition(is_new_and_old);
        if let Some(departed) = self.departed.as_ref().filter(|_| !old.is_empty()) {
            departed.put(&old)?;
            rely_on(store, departed);
            for fact in &old {
                let sum = &mut self.sums[bucket(fact.position())];
                *sum = sum.wrapping_add(fact.summand());
            }
            self.roster.note_shelved(old.iter().map(|fact| fact.seat));
        }
        Ok(others)
    }

    /// All of `zone` has been [filled in](Self::fill_in).
    pub fn complete(&mut self, zone: Prefix) {
        self.retention.missing.retain(|other| *other != zone);
        self.is_retention_unsaved = true;
    }
}
