//! What holds a leaver back: a stalled cell, which it names, or one that its going would stall.

use std::time::Duration;

use thistle_liar::{Plot, Tactic};
use thistle_membership::wire;
use thistle_money::Address;
use thistle_node::CellState;
use thistle_overlay::{Position, Seat};
use thistle_protocol::Message;
use thistle_world::{Id, Plan, Purse, Verdict, World};

use crate::Scene;

/// Longer than a leaver waits for any cell that does not need it.
const LONG: Duration = Duration::from_secs(400);

/// Stops 3 members of one group. Gives that group, with those first.
fn stall(seed: u64) -> (Scene, Vec<Id>) {
    let mut scene =
        Scene::of(Plan { seed, nodes: 16, outputs: Purse::outputs(1), ..Plan::default() });
    let address = Address::of(&Purse::secret(seed).public());
    let group = scene.world.group(address);
    group[..3].iter().for_each(|node| scene.world.crash(*node));
    (scene, group)
}

fn assert_names_what_holds_it(scene: &Scene, leaver: Id) {
    let status = scene.world.node(leaver).unwrap().status();
    assert!(!status.stalled.is_empty(), "it names no stall: {status:?}");
    assert!(status.cells.iter().all(|cell| cell.state == CellState::Releasing), "{status:?}");
    assert_eq!(status.stalled.len(), status.unreleased, "{status:?}");
}

fn assert_leaves_once_it_reopens(scene: &mut Scene, leaver: Id, lost: &[Id]) {
    lost.iter().for_each(|node| scene.world.restart(*node));
    assert!(scene.world.run_until(LONG, |world| world.has_retired(leaver)));
}

#[test]
fn a_leaver_names_the_stalled_cell_that_keeps_it_whether_or_not_that_was_listed_first() {
    for (seed, wait) in [(1, Duration::ZERO), (2, Duration::ZERO), (1, LONG), (2, LONG)] {
        let (mut scene, group) = stall(seed);
        scene.world.run_for(wait);
        scene.world.retire(group[3]);
        scene.world.run_for(LONG);
        assert!(!scene.world.has_retired(group[3]));
        assert_names_what_holds_it(&scene, group[3]);
        assert_leaves_once_it_reopens(&mut scene, group[3], &group[..3]);
    }
}

/// They hold nothing of that cell, and no view that is owed there need name them.
#[test]
fn so_do_nodes_that_joined_the_cell_after_it_stalled() {
    for (seed, nodes) in [(4, 12), (8, 14)] {
        let mut scene =
            Scene::of(Plan { seed, nodes, outputs: Purse::outputs(5), ..Plan::default() });
        let (world, client) = (&mut scene.world, scene.client);
        let lost = world.group(world.purse(0).key().address())[..3].to_vec();
        let joiners = Vec::from_iter((0..5).map(|fare| {
            let (id, purchase) = world.buy_ticket(client, world.purse(fare));
            (id, world.finish(purchase))
        }));
        lost.iter().for_each(|node| world.crash(*node));
        let mut leaver = lost[0];
        for (id, admission) in joiners {
            world.run_for(LONG / 4);
            world.start_with(id, admission);
            leaver = id;
        }
        world.run_for(LONG / 4);
        world.retire(leaver);
        world.run_for(LONG);
        assert!(!world.has_retired(leaver));
        assert_names_what_holds_it(&scene, leaver);
        assert_leaves_once_it_reopens(&mut scene, leaver, &lost);
    }
}

/// Two groups of 4. Each has a liar that answers pings, and says for ever that it is starting.
/// Gives the liars, and a member that was told to retire long ago.
fn retire_between_idle_liars(is_told_to_all: bool) -> (World, [Id; 2], Id) {
    let positions = (0..8).map(|place| Position(place << 61)).collect();
    let mut world = World::found(Plan { nodes: 8, faults: 1, positions, ..Plan::default() });
    let (liars, leaver) = ([0, 4].map(|place| world.nodes()[place]), world.nodes()[7]);
    let absent = Message::Membership(wire::Message::Absent.encode());
    world.filter(move |sent| match is_told_to_all || sent.to == leaver || sent.message != absent {
        true => Verdict::Pass,
        false => Verdict::Drop,
    });
    let plot = Plot::new(1, Vec::new()).only(Tactic::Silent);
    liars.iter().for_each(|liar| world.corrupt(*liar, plot.clone()));
    world.run_for(LONG / 10);
    world.retire(leaver);
    world.run_for(LONG);
    (world, liars, leaver)
}

#[test]
fn liars_that_say_they_are_starting_keep_nobody_from_retiring() {
    let (world, _, leaver) = retire_between_idle_liars(true);
    assert!(world.has_retired(leaver), "it is still retiring");
}

/// They say it to the leaver alone, so no jury has cause to evict them.
#[test]
fn a_leaver_whose_going_would_bring_such_liars_together_serves_on_and_goes_once_one_is_evicted() {
    let (mut world, liars, leaver) = retire_between_idle_liars(false);
    let (mut without, status) = (world.roster(), world.node(leaver).unwrap().status());
    assert!(status.sealed > 0 && status.unsealed == 0, "{status:?}");
    let named = liars.map(|liar| status.held_by.contains(&world.peer(liar)));
    assert_eq!((named, status.held_by.len()), ([true; 2], 2), "{status:?}");
    let seat = *without.get(&world.peer(leaver).key).unwrap();
    assert!(without.merge(Seat { stage: seat.stage.left(), ..seat }));
    let group = without.group(Position(4 << 61));
    assert!(liars.iter().all(|liar| group.contains(&world.peer(*liar).key)));

    world.crash(liars[0]);
    assert!(world.run_until(LONG, |world| world.has_retired(leaver)));
}

#[test]
#[should_panic(expected = "it is still retiring")] // Known bug: retirement-never-ends
fn liars_that_say_so_to_the_leaver_alone_do_not_keep_it_from_retiring() {
    let (world, _, leaver) = retire_between_idle_liars(false);
    assert!(world.has_retired(leaver), "it is still retiring");
}

/// It leaves the roster, and stops before the far half of the fleet has released it.
#[test]
fn a_leaver_that_far_members_have_forgotten_still_goes() {
    let positions = (0..48).map(|place| Position(place * (u64::MAX / 48 + 1))).collect();
    let mut plan = Plan { nodes: 48, faults: 1, positions, shelves: true, ..Plan::default() };
    plan.config.membership.seats_per_date = 1;
    let mut world = World::found(plan);
    world.settle();
    let nodes = world.nodes();
    let (leaver, key) = (nodes[0], world.peer(nodes[0]).key);
    // Each return makes a date.
    for node in &nodes[8..14] {
        world.wipe(*node);
        world.run_for(LONG / 10);
    }
    world.cut(&[leaver], &nodes[24..]);
    world.retire(leaver);
    let seat_at = |world: &World, id| world.node(id).unwrap().roster().get(&key).copied();
    assert!(world.run_until(LONG, |world| !seat_at(world, leaver).unwrap().stage.is_live()));
    world.run_for(LONG / 10);
    world.crash(leaver);
    world.heal();
    assert!(nodes[24..].iter().all(|far| seat_at(&world, *far).is_none()), "it is remembered");
    world.restart(leaver);
    assert!(world.run_until(LONG, |world| world.has_retired(leaver)), "it is still retiring");
}

/// One group and a spare. Two liars back no departure, and say for ever that they are starting, to all members
/// but `untold` of them.
fn is_the_last_spare_taken_beside_idle_liars(untold: usize) -> bool {
    let positions = (0..8).map(|place| Position(place << 61)).collect();
    let mut world = World::found(Plan { nodes: 8, positions, ..Plan::default() });
    let nodes = world.nodes();
    let (untold, leaver) = (nodes[2..][..untold].to_vec(), nodes[7]);
    let liars = [nodes[0], nodes[1]];
    world.filter(move |sent| {
        let Message::Membership(bytes) = &sent.message else { return Verdict::Pass };
        let is_withheld = match wire::Message::decode(bytes) {
            Some(wire::Message::Absent) => untold.contains(&sent.to),
            Some(wire::Message::Endorse(fact) | wire::Message::Vouch { fact, .. }) => {
                !fact.seat.stage.is_live()
            }
            _ => false,
        };
        if is_withheld && liars.contains(&sent.from) { Verdict::Drop } else { Verdict::Pass }
    });
    let plot = Plot::new(1, Vec::new()).only(Tactic::Silent);
    liars.iter().for_each(|liar| world.corrupt(*liar, plot.clone()));
    world.run_for(LONG / 2);
    world.retire(leaver);
    world.run_for(LONG);
    world.roster().live().len() == 7
}

#[test]
fn in_a_fleet_with_one_spare_an_idle_liar_is_evicted_or_a_leaver_goes() {
    assert!(is_the_last_spare_taken_beside_idle_liars(0));
}

#[test]
#[should_panic(expected = "the jurors stay split")] // Known bug: liars-hold-the-last-spare
fn also_if_one_juror_has_no_cause_to_evict_the_liars() {
    assert!(is_the_last_spare_taken_beside_idle_liars(1), "the jurors stay split");
}
