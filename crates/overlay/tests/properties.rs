//! The overlay's shortcuts agree with the plain definitions, on seeded random rosters.

use proptest::prelude::*;
use proptest::test_runner::{Config, RngSeed};
use thistle_crypto::{PublicKey, hash};
use thistle_overlay::{
    Cell, Group, Position, Prefix, Quorum, Roster, RosterPool, Seat, Stage, cells,
};

fn seat(position: u64) -> Seat {
    Seat {
        position: Position(position),
        key: PublicKey(hash("key", &position).0),
        stage: Stage::FOUNDER,
        address: ([127, 0, 0, 1], 1).into(),
    }
}

fn left(position: u64) -> Seat {
    Seat { stage: Stage::FOUNDER.left(), ..seat(position) }
}

/// Few random bits, so that long shared prefixes and cells with gaps are common.
fn position() -> impl Strategy<Value = u64> {
    prop_oneof![any::<u64>(), any::<u64>().prop_map(|bits| bits & 0xe0c0_0000_0000_0007)]
}

fn positions() -> impl Strategy<Value = Vec<u64>> {
    prop::collection::btree_set(position(), 1..60).prop_map(|set| set.into_iter().collect())
}

/// A cell that fixes only some of the top and bottom four bits, so that all points can be tried.
fn small_cell() -> impl Strategy<Value = Cell> {
    any::<(u8, u8)>().prop_map(|(mask, value)| Cell::new(spread(mask), spread(value)))
}

fn spread(bits: u8) -> u64 {
    u64::from(bits >> 4) << 60 | u64::from(bits & 15)
}

fn closest(nodes: &[u64], address: u64, count: usize) -> Vec<Position> {
    let mut nodes = nodes.to_vec();
    nodes.sort_by_key(|node| node ^ address);
    nodes.truncate(count);
    nodes.sort_unstable();
    nodes.into_iter().map(Position).collect()
}

fn members(group: &Group) -> Vec<Position> {
    group.members().iter().map(|seat| seat.position).collect()
}

proptest! {
    #![proptest_config(Config { rng_seed: RngSeed::Fixed(1), cases: 1024, ..Config::default() })]

    #[test]
    fn roster_zone_and_view_all_give_the_closest(nodes in positions(), address in position(), f in 1..5u8) {
        let quorum = Quorum::new(f).unwrap();
        let roster = Roster::new(quorum, nodes.iter().copied().map(seat));
        let (expected, address) = (closest(&nodes, address, quorum.size()), Position(address));
        prop_assert_eq!(members(&roster.group(address)), expected.clone());
        let zone = roster.zone(address);
        prop_assert!(zone.prefix.contains(address));
        prop_assert_eq!(zone.group(address, quorum), roster.group(address));
        let found = roster.view(address).cells(quorum, zone.prefix.cell());
        let holding: Vec<_> = found.into_iter().filter(|(cell, _)| cell.contains(address)).collect();
        prop_assert_eq!(holding.len(), 1);
        prop_assert_eq!(&holding[0].1, &expected);
    }

    #[test]
    fn cells_divide_the_space_and_never_share_a_group(nodes in positions()) {
        let sorted: Vec<_> = nodes.iter().copied().map(Position).collect();
        let found = cells(&sorted, 7, Cell::ALL);
        let share: u128 = found.iter().map(|(cell, _)| 1u128 << (64 - cell.fixed_bits())).sum();
        prop_assert_eq!(share, 1 << 64);
        for (index, (cell, group)) in found.iter().enumerate() {
            prop_assert_eq!(group, &closest(&nodes, cell.first().0, 7));
            for (other, other_group) in &found[..index] {
                prop_assert!(cell.intersection(*other).is_none() && group != other_group);
            }
        }
    }

    #[test]
    fn lookups_find_what_a_scan_does_however_seats_cluster(
        nodes in prop::collection::btree_set(position(), 60..300),
        (address, shift, depth) in (position(), 0..3u32, 0..=64u8),
    ) {
        let roster = Roster::new(Quorum::default(), nodes.iter().map(|node| seat(node >> shift)));
        let prefix = Prefix::of(Position(address), depth);
        let inside = roster.live().iter().filter(|seat| prefix.contains(seat.position));
        prop_assert!(roster.live_under(prefix).iter().eq(inside));
        prop_assert!(roster.live().iter().all(|seat| roster.get(&seat.key) == Some(seat)));
    }

    #[test]
    fn zones_divide_the_space(nodes in positions()) {
        let roster = Roster::new(Quorum::default(), nodes.into_iter().map(seat));
        let zones = roster.zones_over(Cell::ALL);
        prop_assert_eq!((zones[0].first().0, zones[zones.len() - 1].last().0), (0, u64::MAX));
        for pair in zones.windows(2) {
            prop_assert_eq!(pair[0].last().0 + 1, pair[1].first().0);
        }
    }

    #[test]
    fn set_operations_hold_at_every_point(one in small_cell(), other in small_cell()) {
        let rest = one.without([other]);
        for point in (0..=255).map(|bits| Position(spread(bits))) {
            let (is_in_one, is_in_other) = (one.contains(point), other.contains(point));
            let pieces = rest.iter().filter(|piece| piece.contains(point)).count();
            prop_assert_eq!(pieces, usize::from(is_in_one && !is_in_other));
            let is_in_both = one.intersection(other).is_some_and(|both| both.contains(point));
            prop_assert_eq!(is_in_both, is_in_one && is_in_other);
            prop_assert!(one.hull(other).contains(point) || !(is_in_one || is_in_other));
        }
        prop_assert_eq!(other.covers(one), rest.is_empty());
    }

    #[test]
    fn a_scan_jumps_to_the_next_position_inside(mask: u8, value: u8, from: u8) {
        let top = |bits: u8| u64::from(bits) << 56;
        let cell = Cell::new(top(mask), top(value));
        let expected = (from..=255).map(|bits| Position(top(bits))).find(|next| cell.contains(*next));
        prop_assert_eq!(cell.next_from(Position(top(from))), expected);
    }

    #[test]
    fn facts_merge_in_any_order_and_every_past_group_is_known(
        facts in positions().prop_flat_map(|nodes| {
            let leavers = nodes.iter().step_by(3).copied().map(left);
            Just(nodes.iter().copied().map(seat).chain(leavers).collect::<Vec<_>>()).prop_shuffle()
        }),
        address in position().prop_map(Position),
    ) {
        let mut roster = Roster::new(Quorum::default(), []);
        let (mut yielded, mut views) = (vec![roster.group(address)], vec![roster.view(address)]);
        for fact in &facts {
            roster.merge(*fact);
            yielded.push(roster.group(address));
            views.push(roster.view(address));
        }
        let at_once = Roster::new(Quorum::default(), facts);
        prop_assert!(roster.seats_under(Prefix::ROOT).eq(at_once.seats_under(Prefix::ROOT)));
        yielded.dedup();
        yielded.reverse();
        yielded.truncate(64);
        prop_assert_eq!(roster.known_groups(address), yielded);
        views.dedup();
        for pair in views.windows(2) {
            let is_comparable = pair[0].scope().depth().abs_diff(pair[1].scope().depth()) <= 4;
            prop_assert_eq!(pair[1].outweighs(&pair[0]), is_comparable);
        }
        for (index, view) in views.iter().enumerate() {
            prop_assert!(roster.includes(view));
            prop_assert!(views[index..].iter().all(|later| !view.outweighs(later)));
        }
        prop_assert_eq!(views.last(), Some(&at_once.view(address)));
    }

    #[test]
    fn rosters_in_a_pool_hold_what_they_would_alone_and_equal_ones_hold_it_once(
        nodes in positions(),
        steps in prop::collection::vec((0..3usize, any::<prop::sample::Index>(), 0..3u8), 0..200),
    ) {
        let pool = RosterPool::default();
        let mut pairs = [(); 3].map(|()| [(); 2].map(|()| Roster::new(Quorum::default(), [])));
        pairs.iter_mut().for_each(|[shared, _]| shared.share(pool.clone()));
        for (pair, node, change) in steps {
            let node = *node.get(&nodes);
            for roster in &mut pairs[pair] {
                match change {
                    0 => roster.merge(seat(node)),
                    1 => roster.merge(left(node)),
                    _ => roster.set_address(&seat(node).key, ([127, 0, 0, 2], 1).into()),
                };
            }
            for [shared, alone] in &pairs {
                prop_assert!(shared.seats_under(Prefix::ROOT).eq(alone.seats_under(Prefix::ROOT)));
            }
        }
        let [shared, alone] = &mut pairs[0];
        alone.share(pool);
        prop_assert!(std::ptr::eq(shared.live(), alone.live()));
    }
}

#[test]
fn a_key_keeps_its_position_and_a_position_its_key() {
    let mut roster = Roster::new(Quorum::default(), [seat(1)]);
    assert!(!roster.merge(Seat { position: Position(2), ..left(1) }));
    assert!(!roster.merge(Seat { position: Position(1), ..left(2) }));
    assert_eq!(roster.live(), [seat(1)]);
}

#[test]
fn a_node_that_came_and_went_changes_the_view_but_not_the_group() {
    let mut roster = Roster::new(Quorum::default(), (0..7).map(|index| seat(index << 61)));
    let (view, group) = (roster.view(Position(0)), roster.group(Position(0)));
    roster.merge(Seat { stage: Stage::SEATED, ..seat(5) });
    assert_eq!(roster.view(Position(0)), view);
    roster.merge(left(5));
    assert!(roster.view(Position(0)).outweighs(&view));
    assert_eq!(roster.group(Position(0)), group);
}

#[test]
fn a_cell_is_named_by_its_bits() {
    assert_eq!(Cell::new(0b1101 << 60, 0b0101 << 60).to_string(), "01x1*");
    assert_eq!(Cell::ALL.to_string(), "*");
}

#[test]
fn a_first_roster_is_news_to_whoever_has_seen_the_empty_one() {
    let key = thistle_crypto::SecretKey::from_seed(&[1; 32]).public();
    let (address, stage) = ("127.0.0.1:1".parse().unwrap(), Stage::FOUNDER);
    let seat = Seat { position: Position(1), key, address, stage };
    let [empty, first] = [None, Some(seat)].map(|it| Roster::new(Quorum::default(), it));
    assert_ne!(empty.version(), first.version());
    assert_eq!(first.sole_change_since(empty.version()), None);
}
