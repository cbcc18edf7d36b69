//! Who keeps a node's stamps: its jury, and all others with whom it shares a group.

use std::collections::BTreeSet;

use thistle_crypto::PublicKey;
use thistle_overlay::{Position, Seat, cells};

use crate::context::Context;
use crate::roster::history::neighbourhood;

/// A circle has at most this many groups' worth of members. Most have one or two.
const MOST_GROUPS: usize = 4;

#[derive(Default)]
pub struct Circle {
    /// The closest first, so it begins with the jury.
    members: Vec<Seat>,
    jurors: usize,
    /// The groups that the node is in, or would be in as a member.
    groups: Vec<Vec<Position>>,
    /// The members of the neighbourhood, from which all that follows.
    around: Vec<Seat>,
}

impl Circle {
    /// Takes in the roster. Returns the earlier members, if they or the groups have changed.
    pub fn follow(&mut self, context: &Context) -> Option<Vec<Seat>> {
        let (roster, size) = (context.book.roster(), context.quorum().size());
        let own = context.seat()?.position;
        let near = neighbourhood(roster, own);
        // A half that cannot fill its groups draws on the other.
        let beside = roster.live_under(near.widened(1)).len() - roster.live_under(near).len();
        let scope = near.widened((beside < size).into());
        if self.around == roster.live_under(scope) {
            return None;
        }
        self.around = roster.live_under(scope).to_vec();
        let positions = BTreeSet::from_iter(self.around.iter().map(|it| it.position).chain([own]));
        let groups = cells(&Vec::from_iter(positions), size, scope.cell()).into_iter();
        let groups = groups.map(|(_, group)| group).filter(|it| it.contains(&own)).collect();
        let is_regrouped = std::mem::replace(&mut self.groups, groups) != self.groups;

        let mut members = context.book.neighbours(own);
        self.jurors = members.len();
        let mates = BTreeSet::from_iter(self.groups.concat());
        members.extend(self.around.iter().filter(|it| mates.contains(&it.position)));
        members.retain(|seat| seat.position != own);
        members.sort_by_key(|seat| seat.position.distance(own));
        members.dedup();
        members.truncate(MOST_GROUPS * size);
        (is_regrouped || members != self.members)
            .then(|| std::mem::replace(&mut self.members, members))
    }

    pub fn members(&self) -> &[Seat] {
        &self.members
    }

    pub fn jury(&self) -> &[Seat] {
        &self.members[..self.jurors]
    }

    pub fn contains(&self, key: &PublicKey) -> bool {
        self.members.iter().any(|seat| seat.key == *key)
    }

    /// The most of `keys` that share one group with the node.
    pub fn most_in_a_group(&self, keys: &[PublicKey]) -> usize {
        let named = || self.members.iter().filter(|seat| keys.contains(&seat.key));
        let count = |group: &Vec<_>| named().filter(|seat| group.contains(&seat.position)).count();
        self.groups.iter().map(count).max().unwrap_or(0)
    }
}
