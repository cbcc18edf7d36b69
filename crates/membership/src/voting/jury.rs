//! Whose votes count for a seat, and how many it takes.
//!
//! A seat's *jury* is the group at its position. A live seat is in that group itself, and then the
//! next member votes too, so that a dead seat does not use up one of the `f` faults. The jury may
//! thus hold `f+1` liars, and every count of `f+1` is made in the group alone.

use thistle_crypto::PublicKey;
use thistle_overlay::{Position, Prefix, Seat};

use crate::roster::book::Book;
use crate::roster::fact::Fact;

impl Book {
    /// Up to `count` live members, the closest to `position` first, without the one at it.
    pub fn nearest_others(&self, position: Position, count: usize) -> Vec<Seat> {
        let mut seats = self.roster().nearest(position, count + 1);
        seats.retain(|seat| seat.position != position);
        seats.truncate(count);
        seats
    }

    /// The jurors of the seat at `position`, itself aside, the closest first.
    pub fn neighbours(&self, position: Position) -> Vec<Seat> {
        self.nearest_others(position, self.quorum().size())
    }

    /// Whether there are too few members for a group. Departures that race can bring that about.
    pub fn is_short(&self) -> bool {
        self.roster().live().len() < self.quorum().size()
    }

    /// How many members there are beyond one group, if `fact` would take one away.
    pub fn spare_members(&self, fact: &Fact) -> Option<usize> {
        let is_member = self.roster().at(fact.position()).is_some_and(|seat| seat.stage.is_live());
        let spare = self.roster().live().len().saturating_sub(self.quorum().size());
        (is_member && fact.is_departure()).then_some(spare)
    }

    /// How many of all members do not satisfy `has_voted`.
    pub fn dissenters(&self, has_voted: impl Fn(&Seat) -> bool) -> usize {
        self.roster().live().iter().filter(|seat| !has_voted(seat)).count()
    }

    /// Shows `visit` the group and the jury of `position`, as this roster yields them and then as
    /// it did before, until it finds something.
    fn find_known<T>(
        &self,
        position: Position,
        mut visit: impl FnMut(&[Seat], &[Seat]) -> Option<T>,
    ) -> Option<T> {
        let size = self.quorum().size();
        let mut visit = |nearest: &[Seat]| {
            let group = &nearest[..size.min(nearest.len())];
            let is_live = nearest.first().is_some_and(|seat| seat.position == position);
            visit(group, if is_live { nearest } else { group })
        };
        visit(&self.roster().nearest(position, size + 1))
            .or_else(|| self.history().find_in_past(self.roster(), position, visit))
    }

    /// Those who are asked to vote on the seat at `position`. A short group may have too few
    /// honest members to refill itself, so its former members are asked as well.
    pub fn jury(&self, position: Position) -> Vec<Seat> {
        let mut asked = Vec::new();
        self.find_known(position, |_, jury| {
            for seat in jury.iter().filter_map(|seat| self.roster().at(seat.position)) {
                if !asked.contains(seat) {
                    asked.push(*seat);
                }
            }
            (!self.is_short()).then_some(())
        });
        asked
    }

    /// Whether `key` is or lately was in the jury of `position`.
    pub fn is_juror(&self, key: &PublicKey, position: Position) -> bool {
        let has_key = |_: &[Seat], jury: &[Seat]| jury.iter().find(|it| it.key == *key).map(drop);
        self.find_known(position, has_key).is_some()
    }

    /// Members of one known group at `position` that all satisfy `has_voted`, if they are enough
    /// to include an honest one.
    pub fn witnesses(
        &self,
        position: Position,
        has_voted: impl Fn(&Seat) -> bool,
    ) -> Option<Vec<Seat>> {
        self.find_known(position, |group, _| voters(group, &has_voted, self.quorum().witnesses()))
    }

    /// Members of one known jury that all satisfy `has_voted`, if they are enough to decide `fact`.
    pub fn deciders(&self, fact: &Fact, has_voted: impl Fn(&Seat) -> bool) -> Option<Vec<Seat>> {
        // Nothing else could refill a short fleet.
        if self.is_short() && !fact.is_departure() {
            return self.witnesses(fact.position(), has_voted);
        }
        let needed = self.quorum().majority();
        self.find_known(fact.position(), |_, jury| voters(jury, &has_voted, needed))
    }

    /// The other live members in whose jury the live member at `position` sits.
    pub fn wards(&self, position: Position) -> Vec<Seat> {
        let is_ward = |ward: &&Seat| {
            self.neighbours(ward.position).iter().any(|seat| seat.position == position)
        };
        // A member looks outside its own half of a prefix only if that half cannot fill a jury.
        (0..64)
            .map(|bit| Prefix::of(Position(position.0 ^ 1 << bit), 64 - bit))
            .map(|other_half| self.roster().live_under(other_half))
            .filter(|seats| seats.len() <= self.quorum().size())
            .flatten()
            .filter(is_ward)
            .copied()
            .collect()
    }
}

/// The closest `needed` of `seats` that have voted.
fn voters(seats: &[Seat], has_voted: impl Fn(&Seat) -> bool, needed: usize) -> Option<Vec<Seat>> {
    let voters: Vec<_> = seats.iter().copied().filter(has_voted).take(needed).collect();
    (voters.len() == needed).then_some(voters)
}
