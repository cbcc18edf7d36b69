//! Scripted handovers, in groups of four. Node `n` is the `n`-th closest to [`ADDRESS`] unless a
//! test says otherwise.

use thistle_crypto::{Hash, PublicKey, hash};
use thistle_handover::{CellState, Handover};
use thistle_money::NetworkId;
use thistle_overlay::{Cell, Position, Prefix, Seat, Stage, View};
use thistle_protocol::handover::{Claim, Message};
use thistle_store::{MemoryStore, StoreExt, Table};

use crate::node::secret;
use crate::world::{Packet, World};

const ADDRESS: Position = Position(0);

/// Nodes at these sixty-fourths of the space, all sealed.
fn sealed(places: &[u64], founders: usize) -> World {
    let positions: Vec<_> = places.iter().map(|place| Position(place << 58)).collect();
    let mut world = World::new(1, &positions, founders, 1);
    world.run(6, |_| true);
    assert_eq!(world.unsealed(ADDRESS), None);
    world
}

fn save(world: &mut World, signers: &[usize]) {
    signers.iter().for_each(|signer| world.write(*signer, ADDRESS, 1));
    assert_eq!(world.saved[&ADDRESS].0, 1);
}

fn holds_spend(world: &World, number: usize) -> bool {
    world.nodes[number].shelf.spends(ADDRESS) == 1
}

#[test]
fn a_join_unseals_everyone_for_a_round_trip_and_a_half() {
    let mut world = sealed(&[4, 5, 6, 7, 0], 4);
    save(&mut world, &[1, 2, 3]);
    let fact = world.enter(4);
    world.tell_all(&[fact]);
    assert!(world.nodes.iter().all(|node| !node.is_sealed(ADDRESS)));
    world.run(4, |_| true);
    assert_eq!(world.unsealed(ADDRESS), None);
    assert!(holds_spend(&world, 4) && holds_spend(&world, 0));
}

#[test]
fn a_wholly_new_group_waits_for_the_old_one_and_then_frees_it() {
    let mut world = sealed(&[4, 5, 6, 7, 0, 1, 2, 3], 4);
    save(&mut world, &[0, 1, 2]);
    let facts: Vec<_> = (4..8).map(|joiner| world.enter(joiner)).collect();
    world.tell_all(&facts);
    world.run(120, |number| number >= 2);
    assert!((4..8).all(|joiner| !world.nodes[joiner].is_sealed(ADDRESS)));
    world.run(30, |number| number >= 1);
    assert!(
        (4..8).all(|joiner| world.nodes[joiner].is_sealed(ADDRESS) && holds_spend(&world, joiner))
    );
    assert!(!holds_spend(&world, 1) && !holds_spend(&world, 2));
}

#[test]
fn a_stalled_cell_names_the_unheard_and_leaves_its_neighbour_alone() {
    let mut world = sealed(&[0, 1, 2, 3, 32, 33, 34, 35], 8);
    world.nodes.iter_mut().for_each(|node| node.restart(7));
    world.run(120, |number| number >= 2);
    let status = world.nodes[2].handover.status(world.now);
    assert_eq!((status[0].name.as_str(), status[0].state), ("00000*", CellState::Stalled));
    assert_eq!(status[0].unheard, world.peers[..2]);
    assert_eq!(world.unsealed(Position(u64::MAX)), None);
    world.run(25, |number| number >= 1);
    assert!((1..4).all(|number| world.nodes[number].is_sealed(ADDRESS)));
}

#[test]
fn a_new_disk_does_not_answer_for_the_old_one() {
    let mut world = sealed(&[0, 1, 2, 3], 4);
    world.liars.insert(3);
    save(&mut world, &[0, 1]);
    world.wipe(1);
    let fact = world.enter(1);
    world.tell_all(&[fact]);
    world.run(50, |number| number != 0);
    assert!(!world.nodes[1].is_sealed(ADDRESS) && !world.nodes[2].is_sealed(ADDRESS));
    world.run(25, |_| true);
    assert!(world.unsealed(ADDRESS).is_none() && holds_spend(&world, 1));
}

#[test]
fn nobody_seals_in_a_short_group_and_it_is_not_waited_for() {
    let mut world = sealed(&[0, 1, 2, 3], 4);
    let left = world.leave(3, false);
    world.tell_all(&[left]);
    world.run(30, |_| true);
    assert!(world.nodes.iter().all(|node| !node.is_sealed(ADDRESS)));
    let back = world.enter(3);
    world.tell_all(&[back]);
    world.run(5, |number| number != 0);
    assert!((1..4).all(|number| world.nodes[number].is_sealed(ADDRESS)));
}

#[test]
fn a_leaver_exits_only_once_its_records_are_handed_over() {
    let mut world = sealed(&[0, 1, 2, 3, 4], 5);
    save(&mut world, &[0, 1, 2]);
    let left = world.leave(0, true);
    world.tell_all(&[left]);
    world.run(200, |number| number < 3);
    assert!(!world.nodes[0].is_gone && holds_spend(&world, 0));
    world.run(40, |_| true);
    assert!(world.nodes[0].is_gone && (1..5).all(|number| holds_spend(&world, number)));
}

/// Its farewell speaks for it there, so those members must never again seal a view that names it.
#[test]
fn a_leaver_parts_from_a_cell_only_when_its_members_hold_the_left_fact() {
    let mut world = sealed(&[0, 1, 2, 3, 8, 9, 10, 11, 12], 9);
    let left = world.leave(8, true);
    (4..9).for_each(|number| assert!(world.nodes[number].learn([left])));
    let mut farewells = Vec::new();
    for _ in 0..200 {
        world.run(1, |_| true);
        (0..9).for_each(|number| world.turn(number));
        world.in_flight.retain(|(_, to, packet)| match packet {
            Packet::Facts(..) => *to >= 4,
            Packet::Handover(Message::Farewell(farewell)) => {
                farewells.push(farewell.clone());
                true
            }
            _ => true,
        });
    }
    let cells: Vec<_> =
        farewells.iter().flat_map(|it| &it.released).flat_map(|(_, cells)| cells).collect();
    assert!(!cells.is_empty() && cells.iter().all(|cell| !cell.contains(ADDRESS)));
}

#[test]
fn a_founder_stops_following_what_has_become_far() {
    let positions: Vec<_> = (0..128).map(|number: u64| Position(number.reverse_bits())).collect();
    let mut world = World::new(1, &positions, 4, 2);
    for wave in [4..8, 8..16, 16..32, 32..64, 64..128] {
        let facts: Vec<_> = wave.map(|joiner| world.enter(joiner)).collect();
        world.tell_all(&facts);
        world.run(10, |_| true);
    }
    world.run(40, |_| true);
    world.nodes[0].learn([]);
    assert!(world.nodes[0].handover.zones().len() <= 8);
    let far = world.leave(127, false);
    assert!(!world.nodes[0].learn([far]));
}

#[test]
fn a_liar_cannot_have_the_whole_fleet_asked() {
    let positions: Vec<_> = (0..1024).map(|number| Position(number << 54)).collect();
    let mut world = World::new(1, &positions, 1024, 3);
    world.run(2, |number| number < 2);
    world.nodes[0].restart(9);
    world.run(1, |number| number < 2);
    world.turn(1);
    let far_seats = world.issued.live_under(Prefix::of(Position(u64::MAX), 8));
    let far = View::new(Prefix::ROOT, far_seats.iter().map(|it: &Seat| (it.position, it.stage)));
    let mut lies = 0;
    for (_, _, packet) in &mut world.in_flight {
        if let Packet::Handover(Message::Report(report)) = packet {
            report.views = vec![far.clone()];
            report.claims.iter_mut().for_each(|claim: &mut Claim| claim.owed = vec![0]);
            lies += 1;
        }
    }
    world.run(1, |number| number < 2);
    world.turn(0);
    assert!(lies > 0 && world.in_flight.iter().all(|(_, to, _)| *to < 512));
}

#[test]
fn a_tight_cluster_of_joiners_still_hears_the_old_group() {
    let positions = [1 << 63, 3 << 62, 1 << 62, 1 << 61, 0, 1, 2, 3].map(Position);
    let mut world = World::new(1, &positions, 4, 4);
    world.run(6, |_| true);
    save(&mut world, &[0, 1, 2]);
    let facts: Vec<_> = (4..8).map(|joiner| world.enter(joiner)).collect();
    world.tell_all(&facts);
    world.run(10, |_| true);
    assert!(world.unsealed(ADDRESS).is_none() && holds_spend(&world, 4));
}

#[test]
fn a_view_that_passed_within_one_turn_is_not_owed() {
    let mut world = sealed(&[4, 5, 6, 7, 0, 1], 4);
    save(&mut world, &[0, 1, 2]);
    // Both joiners are dead, so the one view that has them both can never be heard.
    let facts = [world.enter(4), world.enter(5), world.leave(4, false), world.leave(5, false)];
    facts.iter().for_each(|fact| world.tell_all(&[*fact]));
    assert!(!world.nodes[0].is_sealed(ADDRESS));
    world.run(6, |number| number < 4);
    assert!(
        (0..4).all(|number| world.nodes[number].is_sealed(ADDRESS) && holds_spend(&world, number))
    );
}

/// Two of four are away, while joiners pass through the group and are never seen again.
fn stall_through(changes: usize, restarts: bool) {
    let passers = (0..changes as u64 / 2).map(|number| Position(number << 40));
    let founders = [4, 5, 6, 7].map(|place| Position(place << 58));
    let mut world = World::new(1, &Vec::from_iter(founders.into_iter().chain(passers)), 4, 5);
    world.run(6, |number| number < 4);
    save(&mut world, &[0, 1, 2]);
    let mut facts = Vec::new();
    for passer in 4..world.nodes.len() {
        // Two are members at a time, so no view but the first can be heard without them.
        facts.push(world.enter(passer));
        facts.extend((passer > 5).then(|| world.leave(passer - 2, false)));
        let awake = [2, 3, passer - 1, passer];
        awake.iter().for_each(|number| _ = world.nodes[*number].learn(facts.iter().copied()));
        world.run(4, |number| awake.contains(&number));
        if restarts && passer > 8 {
            world.nodes[2].restart(passer as u64);
        }
        assert!(awake.iter().all(|number| !world.nodes[*number].is_sealed(ADDRESS)));
    }
    let last = world.nodes.len() - 1;
    for fact in &facts {
        (0..2).for_each(|number| _ = world.nodes[number].learn([*fact]));
        (0..2).for_each(|number| world.turn(number));
    }
    world.run(30, |number| number < 4 || number >= last - 1);
    assert!(world.unsealed(ADDRESS).is_none() && holds_spend(&world, last));
}

#[test]
fn a_cell_that_was_stalled_through_many_changes_reopens_when_its_members_return() {
    stall_through(600, false);
    stall_through(40, true);
}

#[test]
fn a_leaver_exits_with_a_small_farewell_however_many_have_left_before() {
    let mut world = sealed(&[0, 16, 32, 48, 8], 5);
    let leaver = |number: u64| {
        let key = PublicKey(hash("leaver", &number).0);
        Seat {
            position: Position::of(&Hash(key.0)),
            key,
            stage: Stage::FOUNDER.left(),
            ..world.seat(0)
        }
    };
    let past: Vec<_> = (0..20_000).map(leaver).collect();
    world.tell_all(&past);
    world.run(6, |_| true);
    let left = world.leave(0, true);
    world.tell_all(&[left]);
    let mut sizes = Vec::new();
    for _ in 0..40 {
        world.turn(0);
        sizes.extend(world.in_flight.iter().filter_map(|(_, _, packet)| match packet {
            Packet::Handover(message) => borsh::object_length(message).ok(),
            _ => None,
        }));
        world.run(1, |_| true);
    }
    assert!(
        world.nodes[0].is_gone && world.nodes[1].handover.has_farewell(&world.issued, &left.key)
    );
    assert!(sizes.iter().max().is_some_and(|bytes| (500..2000).contains(bytes)), "{sizes:?}");
}

#[test]
fn a_farewell_that_0_2_0_kept_is_still_kept() {
    let mut world = sealed(&[0, 1, 2, 3, 4], 5);
    let (left, mut store) = (world.leave(0, true), MemoryStore::new());
    let stages =
        Vec::from_iter(world.issued.seats_under(Prefix::ROOT).map(|it| (it.position, it.stage)));
    let released = vec![((Prefix::ROOT, stages), vec![Cell::ALL])];
    let farewell = (left.key, Stage::FOUNDER, left.stage, released, [0u8; 64]);
    store.save(Table(16), b"farewells", &vec![(left.position, farewell)]);
    let (network, me) = (NetworkId(Hash([1; 32])), world.nodes[1].me);
    let handover = Handover::open(&store, network, secret(1), me, 0).unwrap();
    assert!(handover.has_farewell(&world.issued, &left.key));
}
