//! Which answers count together, in a group of seven.

use thistle_crypto::{PublicKey, hash};
use thistle_overlay::{Group, GroupId, Mandate, Position, Quorum, Seat, Stage};

fn group(size: u64) -> Group {
    let seat = |place| Seat {
        position: Position(place),
        key: PublicKey(hash("key", &place).0),
        stage: Stage::FOUNDER,
        address: ([127, 0, 0, 1], 1).into(),
    };
    Group::new((0..size).map(seat).collect())
}

/// The places of those that count, if each of the first members leaves out those given.
fn counted(left_out: &[&[usize]]) -> Vec<usize> {
    let group = group(7);
    let names = left_out.iter().map(|places| group.name_without(places.iter().copied()));
    let answers = group.members().iter().map(|seat| &seat.key).zip(names);
    let common = group.common_name(answers.clone());
    let counting = answers.enumerate().filter(|(_, (key, name))| group.counts(common, key, *name));
    counting.map(|(place, _)| place).collect()
}

#[test]
fn sealed_members_count_with_those_that_bridge_one_change_or_two() {
    assert_eq!(counted(&[&[], &[5], &[6], &[5, 6], &[]]), [0, 1, 2, 3, 4]);
    assert_eq!(counted(&[&[5], &[6], &[], &[5], &[6]]), [0, 1, 2, 3, 4]);
}

#[test]
fn a_newcomer_does_not_count_with_those_that_leave_it_out() {
    assert_eq!(counted(&[&[], &[0], &[0], &[0], &[0]]), [1, 2, 3, 4]);
}

#[test]
fn two_liars_cannot_keep_one_of_five_sealed_members_out() {
    assert_eq!(counted(&[&[], &[], &[], &[], &[], &[0], &[0]]), [0, 1, 2, 3, 4]);
}

#[test]
fn a_name_leaves_out_two_members_at_most_and_nobody_else() {
    let group = group(7);
    assert!(group.is_named(group.name_without([0, 6])));
    for name in [group.name_without([0, 1, 2]), group.name_without([7]), GroupId::NONE] {
        assert!(!group.is_named(name));
    }
}

#[test]
fn a_bridge_needs_a_whole_group_of_which_a_majority_has_stayed() {
    let bridges = |faults, size, newcomers| {
        let has_stayed = |seat: &Seat| seat.position.0 >= newcomers;
        Mandate::among(Quorum::new(faults).unwrap(), group(size).into(), has_stayed).is_some()
    };
    assert!(bridges(2, 7, 2) && bridges(1, 4, 1) && bridges(10, 31, 2));
    assert!(!bridges(2, 7, 3) && !bridges(1, 4, 2) && !bridges(2, 6, 0));
}
