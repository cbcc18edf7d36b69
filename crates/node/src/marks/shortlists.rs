//! Narrows down who may have saved a spend.
//!
//! A spend that was saved has `f+1` honest markers in one group. A list of sets is *true* if those
//! would all lie in one of its sets. Each function here makes a true list of true ones.

use std::collections::BTreeSet;

use thistle_crypto::Hash;
use thistle_overlay::{Position, Quorum, Stage};
use thistle_protocol::replication::Shortlist;

/// The most sets in a list that is kept or heard. A member that is unheard, and not evicted, adds one for each other that leaves.
pub(super) const MAX_SETS: usize = 16;

pub(super) type Set = BTreeSet<(Position, Stage)>;

pub(super) fn new(view: Hash, sets: Vec<Set>, mut unheard: Set) -> Shortlist {
    unheard.retain(|member| sets.iter().any(|set| set.contains(member)));
    Shortlist { view, sets, unheard }
}

/// Leaves out the sets that are too small to hold the markers, or lie within another.
pub(super) fn tidy(quorum: Quorum, sets: impl IntoIterator<Item = Set>) -> Vec<Set> {
    let sets = BTreeSet::from_iter(sets.into_iter().filter(|set| set.len() >= quorum.witnesses()));
    let is_within = |set: &Set| sets.iter().any(|other| other != set && set.is_subset(other));
    sets.iter().filter(|set| !is_within(set)).cloned().collect()
}

pub(super) fn common(quorum: Quorum, one: &[Set], other: &[Set]) -> Vec<Set> {
    tidy(quorum, one.iter().flat_map(|one| other.iter().map(move |other| one & other)))
}

/// What follows from the `lists` of one group's members, of which `f` may be false.
pub(super) fn seconded(quorum: Quorum, lists: &[&[Set]]) -> Option<Vec<Set>> {
    let narrowed = |set: &Set| {
        let is_cleared = |member| {
            let may_share_markers = |other: &Set| {
                other.contains(member) && set.intersection(other).count() >= quorum.witnesses()
            };
            let clearers = lists.iter().filter(|list| !list.iter().any(may_share_markers));
            clearers.count() >= quorum.witnesses()
        };
        set.iter().filter(|member| !is_cleared(*member)).copied().collect()
    };
    let sets = lists.iter().copied().flatten().map(narrowed);
    (lists.len() >= quorum.witnesses()).then(|| tidy(quorum, sets))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn set(members: impl IntoIterator<Item = u64>) -> Set {
        members.into_iter().map(|member| (Position(member), Stage::FOUNDER)).collect()
    }

    #[test]
    fn two_liars_take_no_marker_off_a_list_whatever_they_say() {
        let (markers, honest) = (set([0, 1, 2]), [set([0, 1, 2, 3]), set([3, 4, 5])]);
        let lie = |bits: u64| [set((0..6).filter(|bit| bits >> bit & 1 == 1))];
        for (one, other) in (0..64).flat_map(|one| (0..64).map(move |other| (one, other))) {
            let lists = [&lie(one)[..], &lie(other), &honest];
            let found = seconded(Quorum::default(), &lists).unwrap();
            assert!(found.iter().any(|set| markers.is_subset(set)));
            assert_eq!(seconded(Quorum::default(), &lists[..2]), None);
        }
    }

    #[test]
    fn nor_do_they_add_to_one_that_three_others_have() {
        let (honest, padded) = ([set(0..3)], [set(0..7), set(7..10)]);
        let lists = [&padded[..], &padded, &honest, &honest, &honest];
        assert_eq!(seconded(Quorum::default(), &lists), Some(honest.to_vec()));
    }

    #[test]
    fn two_true_lists_leave_what_they_share() {
        let quorum = Quorum::default();
        assert_eq!(common(quorum, &[set(0..4)], &[set(1..5), set(3..6)]), [set(1..4)]);
        assert_eq!(common(quorum, &[set(0..3)], &[set(1..4)]), []);
    }
}
