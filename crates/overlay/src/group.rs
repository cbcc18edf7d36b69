//! The members closest to an address, and the cells of addresses that share them.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use thistle_crypto::{Hash, PublicKey, hash};

use crate::{Cell, Position, Quorum, Seat};

/// Names a group: the hash of its members' keys and incarnations, in order of position.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct GroupId(pub Hash);

impl GroupId {
    /// Stands in a request that concerns no group, or whose sender knows none.
    pub const NONE: Self = Self(Hash([0; 32]));
}

/// The `3f+1` live members closest to an address.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Group {
    id: GroupId,
    members: Vec<Seat>,
}

impl Group {
    /// The group of exactly these members.
    pub fn new(mut members: Vec<Seat>) -> Self {
        members.sort_unstable_by_key(|seat| seat.position);
        let names: Vec<_> = members.iter().map(|seat| (seat.key, seat.stage)).collect();
        Self { id: GroupId(hash("thistle/group", &names)), members }
    }

    /// The group of `position` among `candidates`. It is short if they are too few.
    pub fn nearest(mut candidates: Vec<Seat>, position: Position, quorum: Quorum) -> Self {
        candidates.sort_unstable_by_key(|seat| seat.position.distance(position));
        candidates.truncate(quorum.size());
        Self::new(candidates)
    }

    /// The name that acknowledgements and answers give this group.
    pub fn id(&self) -> GroupId {
        self.id
    }

    /// The members, in order of position.
    pub fn members(&self) -> &[Seat] {
        &self.members
    }

    /// Where `key` stands in [`Self::members`].
    pub fn index_of(&self, key: &PublicKey) -> Option<usize> {
        self.members.iter().position(|seat| seat.key == *key)
    }

    /// Whether `key` is a member.
    pub fn contains(&self, key: &PublicKey) -> bool {
        self.index_of(key).is_some()
    }

    /// Whether `seat` is a member, in the same incarnation.
    pub fn seats(&self, seat: &Seat) -> bool {
        self.members.iter().any(|it| it.is_same_incarnation(seat))
    }

    /// How many members satisfy `counts`. Counting members, not answers, is what makes one
    /// answer repeated five times count once.
    pub fn count(&self, mut counts: impl FnMut(&PublicKey) -> bool) -> usize {
        self.members.iter().filter(|seat| counts(&seat.key)).count()
    }
}

/// Divides `within` into cells that each share their `size` closest of `nodes`, and gives those
/// nodes with each cell, in order. `nodes` must be sorted and distinct.
pub fn cells(nodes: &[Position], size: usize, within: Cell) -> Vec<(Cell, Vec<Position>)> {
    let mut found = Vec::new();
    divide(nodes, size, within, Vec::new(), &mut found);
    found
}

fn divide(
    nodes: &[Position],
    wanted: usize,
    cell: Cell,
    mut chosen: Vec<Position>,
    found: &mut Vec<(Cell, Vec<Position>)>,
) {
    let spread = nodes.first().zip(nodes.last()).map_or(0, |(low, high)| low.distance(*high));
    if wanted == 0 || nodes.len() <= wanted || spread == 0 {
        chosen.extend(nodes.iter().take(wanted));
        chosen.sort_unstable();
        found.push((cell, chosen));
        return;
    }
    // Only the first bit on which the nodes differ decides which of them an address prefers.
    let bit = 1 << spread.ilog2();
    let (zeros, ones) = nodes.split_at(nodes.partition_point(|node| node.0 & bit == 0));
    for (value, near, far) in [(0, zeros, ones), (bit, ones, zeros)] {
        let Some(half) = cell.intersection(Cell::new(bit, value)) else { continue };
        if near.len() >= wanted {
            divide(near, wanted, half, chosen.clone(), found);
        } else {
            divide(far, wanted - near.len(), half, [&chosen, near].concat(), found);
        }
    }
}
