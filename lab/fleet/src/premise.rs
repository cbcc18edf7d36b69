//! Picks victims so that no group has more than `f` faulty members.
//!
//! One roster is enough to check. Taking a faulty node out of a group lets in at most one other, and
//! adding a sound node only pushes one out. So a bound that holds for a roster with every faulty node
//! in it, and every doubtful sound one left out, holds for all rosters in between.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet, BinaryHeap},
};

use thistle_overlay::{Cell, Position, Quorum, cells};

/// The groups of one roster, and how many faulty members each has.
pub struct Premise {
    quorum: Quorum,
    members: BTreeSet<Position>,
    groups: Vec<Vec<Position>>,
    /// An address of each group but the seeds.
    addresses: Vec<Position>,
    faults: Vec<usize>,
    groups_of: BTreeMap<Position, Vec<usize>>,
}

impl Premise {
    /// `seeds` are trusted as one group is, so they count as one.
    pub fn new(
        quorum: Quorum,
        members: &BTreeSet<Position>,
        seeds: &[Position],
        faulty: &BTreeSet<Position>,
    ) -> Self {
        let sorted: Vec<Position> = members.iter().copied().collect();
        let cells = cells(&sorted, quorum.size(), Cell::ALL).into_iter();
        let found: BTreeMap<_, _> = cells.map(|(cell, group)| (group, cell.first())).collect();
        let more = (!found.contains_key(seeds)).then(|| seeds.to_vec());
        let (mut groups, addresses): (Vec<Vec<Position>>, _) = found.into_iter().unzip();
        groups.extend(more);
        let mut groups_of: BTreeMap<Position, Vec<usize>> = BTreeMap::new();
        for (index, group) in groups.iter().enumerate() {
            group.iter().for_each(|member| groups_of.entry(*member).or_default().push(index));
        }
        let faults = groups
            .iter()
            .map(|group| group.iter().filter(|member| faulty.contains(member)).count())
            .collect();
        Self { quorum, members: members.clone(), groups, addresses, faults, groups_of }
    }

    /// How many groups have more than `f` faulty members.
    pub fn broken_groups(&self) -> usize {
        self.faults.iter().filter(|faults| **faults > self.quorum.faults()).count()
    }

    /// An address of each such group.
    pub fn broken_addresses(&self) -> Vec<Position> {
        let groups = self.addresses.iter().zip(&self.faults);
        groups.filter(|(_, faults)| **faults > self.quorum.faults()).map(|(at, _)| *at).collect()
    }

    /// Takes up to `wanted` of the sound `candidates` that are in the roster, each time one that brings a group nearest to
    /// exactly `f` faulty members. Their order breaks ties.
    pub fn pick(&mut self, candidates: &[Position], wanted: usize) -> Vec<Position> {
        let mut places: BTreeMap<Position, usize> = candidates
            .iter()
            .copied()
            .zip(0..)
            .filter(|(node, _)| self.members.contains(node))
            .collect();
        // A node's score only rises, so its newest entry comes out first, and the older ones find it gone.
        let mut queue: BinaryHeap<_> =
            places.iter().map(|(node, place)| (self.worst_group(*node), Reverse(*place))).collect();
        let mut picked = Vec::new();
        while picked.len() < wanted
            && let Some((worst, Reverse(place))) = queue.pop()
        {
            let node = candidates[place];
            if places.remove(&node).is_none() || worst >= self.quorum.faults() {
                continue;
            }
            picked.push(node);
            for &group in &self.groups_of[&node] {
                self.faults[group] += 1;
                let others = self.groups[group].iter().filter_map(|member| places.get(member));
                queue.extend(others.map(|place| (self.faults[group], Reverse(*place))));
            }
        }
        picked
    }

    /// Whether all groups of `node` can take one more faulty member.
    pub fn has_room(&self, node: Position) -> bool {
        self.worst_group(node) < self.quorum.faults()
    }

    fn worst_group(&self, node: Position) -> usize {
        self.groups_of
            .get(&node)
            .into_iter()
            .flatten()
            .map(|group| self.faults[*group])
            .max()
            .unwrap_or_default()
    }
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;

    /// The most of `picked` among the closest nodes to any of many addresses, by brute force.
    fn worst(
        members: &[Position],
        picked: &[Position],
        quorum: Quorum,
        random: &mut ChaCha8Rng,
    ) -> usize {
        let mut members = members.to_vec();
        let mut count = |address: Position| {
            members.sort_by_key(|member| member.distance(address));
            members[..quorum.size()].iter().filter(|member| picked.contains(member)).count()
        };
        (0..2000).map(|_| count(Position(random.random()))).max().unwrap()
    }

    #[test]
    fn a_seed_whose_own_groups_are_not_counted_is_never_picked() {
        let (members, seed) = ((0..7).map(Position).collect(), Position(99));
        let mut premise = Premise::new(Quorum::default(), &members, &[seed], &BTreeSet::new());
        assert_eq!(premise.pick(&[seed, Position(0)], 2), [Position(0)]);
    }

    #[test]
    fn groups_get_exactly_f_victims_and_never_more_even_after_evictions() {
        for (seed, faults, wanted) in [(1, 2, 2), (2, 2, 100), (3, 3, 3), (4, 4, 100)] {
            let (mut random, quorum) =
                (ChaCha8Rng::seed_from_u64(seed), Quorum::new(faults).unwrap());
            let mut members: Vec<Position> = (0..100).map(|_| Position(random.random())).collect();
            let mut premise =
                Premise::new(quorum, &members.iter().copied().collect(), &[], &BTreeSet::new());
            let picked = premise.pick(&members, wanted);
            assert!(picked.len() == wanted || (10..40).contains(&picked.len()), "{}", picked.len());
            assert_eq!(
                (worst(&members, &picked, quorum, &mut random), premise.broken_groups()),
                (quorum.faults(), 0)
            );
            members.retain(|member| !picked[..picked.len() / 2].contains(member));
            assert!(worst(&members, &picked, quorum, &mut random) <= quorum.faults());
        }
    }
}
