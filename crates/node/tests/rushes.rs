//! Many nodes of one machine or provider that could all come in at once.

#[path = "node/scene.rs"]
mod scene;

use std::time::Duration;

use thistle_membership::wire;
use thistle_node::{Config, Phase, Providers, Spread};
use thistle_overlay::{Cell, cells};
use thistle_protocol::{Message, Notice, reach};
use thistle_world::{Id, Links, Plan, Purse, Verdict, World};

use crate::scene::{SOON, Scene};

const FOUNDING_MACHINES: usize = 7;
const LARGE: u16 = 1000;

fn plan(each: usize) -> Plan {
    let links = Links { delay: Duration::from_millis(40), ..Links::default() };
    let (nodes, machines) = (FOUNDING_MACHINES * each, FOUNDING_MACHINES);
    Plan { nodes, machines, links, outputs: Purse::outputs(256), ..Plan::default() }
}

/// Starts a new node on each of `machines`, all at once.
fn add(scene: &mut Scene, machines: impl Iterator<Item = u16>) -> Vec<Id> {
    let (world, client) = (&mut scene.world, scene.client);
    let mut bought = Vec::new();
    for (purse, machine) in (1..).zip(machines) {
        let (id, purchase) = world.buy_ticket(client, world.purse(purse));
        world.put_on(id, machine);
        bought.push((id, world.finish(purchase)));
    }
    let start = |(id, admission)| {
        world.start_with(id, admission);
        id
    };
    bought.into_iter().map(start).collect()
}

fn members(world: &World, nodes: &[Id]) -> Vec<Id> {
    let roster = world.roster();
    let is_live = |id: &Id| roster.get(&world.peer(*id).key).is_some_and(|it| it.stage.is_live());
    nodes.iter().copied().filter(is_live).collect()
}

/// The most of `nodes` in one group.
fn crowd(world: &World, nodes: &[Id]) -> usize {
    let roster = world.roster();
    let keys = Vec::from_iter(nodes.iter().map(|id| world.peer(*id).key));
    let positions = Vec::from_iter(roster.live().iter().map(|seat| seat.position));
    let is_one = |at: &&_| keys.contains(&roster.at(**at).unwrap().key);
    let groups = cells(&positions, roster.quorum().size(), Cell::ALL);
    groups.iter().map(|(_, it)| it.iter().filter(is_one).count()).max().unwrap()
}

/// The largest [`crowd`] in the next `seconds`.
fn watch(world: &mut World, nodes: &[Id], seconds: u64) -> usize {
    let look = |_| {
        world.run_for(Duration::from_millis(500));
        crowd(world, nodes)
    };
    (0..2 * seconds).map(look).max().unwrap()
}

fn lose(scene: &mut Scene, nodes: &[Id]) {
    nodes.iter().for_each(|node| scene.world.crash(*node));
    let (spend, _) = scene.world.purse(0).pay(1000);
    scene.write(&spend).unwrap();
}

fn comes_in_turns(each: usize, count: usize, upset: fn(&mut World, &[Id])) {
    comes_in_turns_with(plan(each), count, upset);
}

fn comes_in_turns_with(plan: Plan, count: usize, upset: fn(&mut World, &[Id])) {
    let mut scene = Scene::of(plan);
    let large = add(&mut scene, std::iter::repeat_n(LARGE, count));
    let world = &mut scene.world;
    assert!(watch(world, &large, 60) <= 2, "the joiners rushed");
    upset(world, &large);
    assert!(watch(world, &large, 90) <= 2, "those that stood aside rushed");
    assert_eq!(crowd(world, &large), 2);
    lose(&mut scene, &large);
}

fn crash_one(world: &mut World, large: &[Id]) {
    world.crash(members(world, large)[0]);
}

#[test]
fn one_crash_brings_in_one_of_thirty() {
    comes_in_turns(1, 30, crash_one);
}

#[test]
fn one_crash_among_machines_of_four_crowds_no_group() {
    comes_in_turns(4, 50, crash_one);
}

#[test]
fn nor_does_it_in_another_such_fleet() {
    comes_in_turns_with(Plan { seed: 37, ..plan(4) }, 50, crash_one);
}

#[test]
fn a_pause_of_all_its_members_brings_in_no_crowd() {
    comes_in_turns(1, 30, |world, large| {
        let paused = members(world, large);
        paused.iter().for_each(|node| world.pause(*node));
        assert!(watch(world, large, 70) <= 2);
        paused.iter().for_each(|node| world.resume(*node));
    });
}

#[test]
fn a_machine_that_restarts_after_its_eviction_returns_in_turns() {
    comes_in_turns(1, 30, |world, large| {
        large.iter().for_each(|node| world.crash(*node));
        world.run_for(12 * SOON);
        assert_eq!(members(world, large), []);
        large.iter().for_each(|node| world.restart(*node));
    });
}

#[test]
fn the_last_in_line_comes_in_although_all_before_it_are_down() {
    let mut scene = Scene::of(plan(1));
    let mut large = add(&mut scene, std::iter::repeat_n(LARGE, 30));
    let world = &mut scene.world;
    world.run_for(6 * SOON);
    large.iter().for_each(|node| world.crash(*node));
    world.run_for(12 * SOON);
    large.sort_by_key(|id| world.roster().get(&world.peer(*id).key).unwrap().position);
    world.restart(large[29]);
    world.run_for(3 * SOON);
    assert_eq!(members(world, &large), [large[29]]);
}

#[test]
fn a_crowd_that_is_already_in_stands_aside() {
    crowd_stands_aside(false);
}

/// As after an upgrade from a release that kept no board.
#[test]
fn so_does_one_that_restarts_on_a_common_empty_board() {
    crowd_stands_aside(true);
}

fn crowd_stands_aside(shares_boards: bool) {
    let mut scene = Scene::of(plan(1));
    scene.world.shares_boards = false;
    let loss = scene.world.filter(|envelope| match envelope.message {
        Message::Notice(Notice::SameMachine { .. }) => Verdict::Drop,
        _ => Verdict::Pass,
    });
    let large = add(&mut scene, std::iter::repeat_n(LARGE, 30));
    let world = &mut scene.world;
    world.run_for(30 * SOON);
    assert_eq!(members(world, &large).len(), 30);
    world.lift(loss);
    world.shares_boards = shares_boards;
    large.iter().for_each(|node| world.restart(*node));
    world.run_for(12 * SOON);
    assert_eq!(crowd(world, &large), 2);
    lose(&mut scene, &large);
}

/// Lets `count` nodes in on each of `machines`, as if they knew of no siblings, and then restarts them.
fn restart_a_crowd(scene: &mut Scene, machines: u16, count: u16) -> Vec<Id> {
    scene.world.shares_boards = false;
    let loss = scene.world.filter(|envelope| match envelope.message {
        Message::Notice(Notice::SameMachine { .. }) => Verdict::Drop,
        _ => Verdict::Pass,
    });
    let large = add(scene, (0..machines * count).map(|at| LARGE + at / count));
    let world = &mut scene.world;
    assert!(world.run_until(30 * SOON, |world| members(world, &large) == large));
    world.lift(loss);
    large.iter().for_each(|node| world.restart(*node));
    world.run_for(12 * SOON);
    large
}

#[test]
fn a_crowd_that_is_already_in_on_two_machines_stands_aside() {
    let mut scene = Scene::of(plan(1));
    let large = restart_a_crowd(&mut scene, 2, 12);
    assert!(large.chunks(12).all(|it| crowd(&scene.world, it) <= 2), "the crowd stays");
}

#[test]
fn a_crowd_whose_file_names_only_four_other_members_stands_aside() {
    let mut scene = Scene::of(plan(1));
    let seeds = scene.world.nodes();
    scene.world.set_seeds(&seeds[..4]);
    let large = restart_a_crowd(&mut scene, 1, 12);
    assert!(crowd(&scene.world, &large) <= 2, "the crowd stays");
}

#[test]
fn a_crowd_stands_aside_once_its_file_is_renewed() {
    let mut scene = Scene::of(plan(1));
    let seeds = scene.world.nodes();
    scene.world.set_seeds(&seeds[..4]);
    let large = restart_a_crowd(&mut scene, 1, 12);
    large.iter().for_each(|node| scene.world.renew_seeds(*node, &seeds));
    scene.world.run_for(12 * SOON);
    assert_eq!(crowd(&scene.world, &large), 2);
}

/// As after an upgrade from a release that kept no board.
#[test]
fn a_crowd_with_an_empty_board_goes_and_returns_on_its_operators_word() {
    let mut scene = Scene::of(plan(1));
    let large = restart_a_crowd(&mut scene, 2, 12);
    let world = &mut scene.world;
    let tell = |world: &mut World, spread| {
        large.chunks(12).for_each(|it| world.edit_board(it[0], |notes| notes.set_spread(spread)));
        world.run_for(18 * SOON);
    };
    world.shares_boards = true;
    large.iter().for_each(|node| world.restart(*node));
    for (spread, is_spread) in
        [(Spread::Off, false), (Spread::Undecided, false), (Spread::On, true)]
    {
        tell(world, spread);
        assert_eq!(members(world, &large) != large, is_spread, "{spread:?}");
    }
    assert!(large.chunks(12).all(|it| crowd(world, it) <= 2), "the crowd stays");
}

/// Nothing but the board puts them in order, and their rosters lag.
#[test]
fn a_machine_that_returns_without_pauses_over_a_lossy_link_brings_in_no_third() {
    for seed in 0..4 {
        let config = Config { courtesy: Duration::ZERO, ..Config::default() };
        let mut scene = Scene::of(Plan { seed, config, ..plan(2) });
        let large = add(&mut scene, std::iter::repeat_n(LARGE, 20));
        let world = &mut scene.world;
        assert_eq!(watch(world, &large, 30), 2, "the joiners rushed: seed {seed}");
        large.iter().for_each(|node| world.crash(*node));
        world.run_for(12 * SOON);
        assert_eq!(members(world, &large), []);
        world.set_links(Links { loss: 0.2, ..world.links() });
        large.iter().for_each(|node| world.restart(*node));
        assert_eq!(watch(world, &large, 60), 2, "they rushed back: seed {seed}");
    }
}

#[test]
fn a_large_machine_stays_spread_while_its_seeds_retire_and_it_restarts() {
    let mut scene = Scene::of(Plan { nodes: 44, machines: 44, ..plan(1) });
    let small = scene.world.nodes();
    scene.world.set_seeds(&small[..7]);
    let large = add(&mut scene, std::iter::repeat_n(LARGE, 30));
    let world = &mut scene.world;
    world.run_for(6 * SOON);
    for leaver in &small[3..25] {
        world.retire(*leaver);
        assert!(world.run_until(12 * SOON, |world| world.has_retired(*leaver)));
        world.run_for(SOON);
        assert!(crowd(world, &large) <= 2, "the crowd stays");
    }
    large.iter().for_each(|node| world.restart(*node));
    assert!(watch(world, &large, 60) <= 2, "the restart brings in a crowd");
    lose(&mut scene, &large);
}

#[test]
#[should_panic(expected = "the movers have crowded it")] // Known bug: moved-nodes-crowd-a-machine
fn members_that_move_onto_one_machine_bring_in_no_third() {
    let mut scene = Scene::of(plan(2));
    let movers = add(&mut scene, LARGE..LARGE + 8);
    let world = &mut scene.world;
    world.run_for(6 * SOON);
    let inside = members(world, &movers);
    assert!(crowd(world, &inside) > 2, "they share no group");
    let before = Vec::from_iter(inside.iter().map(|node| world.peer(*node)));
    for node in &inside {
        world.crash(*node);
        world.put_on(*node, LARGE + 100);
        world.restart(*node);
    }
    for _ in 0..1000 {
        world.run_for(Duration::from_millis(20));
        let roster = world.roster();
        let has_moved = |id: &Id| {
            roster.get(&world.peer(*id).key).is_some_and(|it| !before.contains(&it.peer()))
        };
        let moved = Vec::from_iter(inside.iter().copied().filter(has_moved));
        assert!(crowd(world, &moved) <= 2, "the movers have crowded it");
    }
}

#[test]
#[should_panic(expected = "a third is drawn in")] // Known bug: departure-draws-in-a-third
fn the_departure_of_another_machines_node_brings_in_no_third() {
    let mut scene = Scene::of(Plan { nodes: 32, machines: 32, ..plan(1) });
    let large = add(&mut scene, std::iter::repeat_n(LARGE, 16));
    let world = &mut scene.world;
    world.run_for(6 * SOON);
    assert_eq!(crowd(world, &large), 2);
    for leaver in world.nodes().into_iter().take(20) {
        world.crash(leaver);
        for _ in 0..1000 {
            world.run_for(Duration::from_millis(20));
            assert!(crowd(world, &large) <= 2, "a third is drawn in");
        }
    }
}

#[test]
fn a_machine_whose_address_changes_brings_in_no_third() {
    for seed in 0..3 {
        let mut scene = Scene::of(Plan { seed, ..plan(2) });
        let large = add(&mut scene, std::iter::repeat_n(LARGE, 20));
        let world = &mut scene.world;
        world.run_for(6 * SOON);
        // The members come last.
        let inside = members(world, &large);
        let (last, first): (Vec<Id>, Vec<Id>) = large.iter().partition(|it| inside.contains(it));
        large.iter().for_each(|node| world.crash(*node));
        large.iter().for_each(|node| world.put_on(*node, LARGE + 1));
        for nodes in [first, last] {
            nodes.iter().for_each(|node| world.restart(*node));
            assert!(watch(world, &large, 12) <= 2, "the movers rushed: seed {seed}");
        }
        assert_eq!(watch(world, &large, 90), 2, "seed {seed}");
        world.settle();
    }
}

#[test]
fn a_place_that_a_dead_node_asked_for_stays_free_until_its_operator_forgets_it() {
    let mut scene = Scene::of(plan(1));
    let large = add(&mut scene, std::iter::repeat_n(LARGE, 4));
    let world = &mut scene.world;
    world.run_for(3 * SOON);
    let (inside, status) =
        (members(world, &large), |world: &World, id| world.node(id).unwrap().status());
    let outside = Vec::from_iter(large.iter().copied().filter(|it| !inside.contains(it)));
    let askers = outside.clone();
    let loss = world.filter(move |envelope| match &envelope.message {
        Message::Membership(bytes) if askers.contains(&envelope.from) => {
            let is_petition =
                matches!(wire::Message::decode(bytes), Some(wire::Message::Petition { .. }));
            if is_petition { Verdict::Drop } else { Verdict::Pass }
        }
        _ => Verdict::Pass,
    });
    world.retire(inside[0]);
    world.run_for(3 * SOON);
    let waiter = *outside.iter().find(|it| status(world, **it).phase == Phase::Aside).unwrap();
    let [claimant] = status(world, waiter).claimants[..] else { panic!("nobody has asked") };
    world.crash(world.id_of(&claimant.key).unwrap());
    world.lift(loss);
    world.restart(waiter);
    world.run_for(60 * SOON);
    assert_eq!(members(world, &large), inside[1..]);
    world.edit_board(waiter, |notes| notes.forget(&claimant.key));
    assert!(world.run_until(3 * SOON, |world| members(world, &large).contains(&waiter)));
}

/// Eight nodes of one machine, which has been down until its members were evicted. Those come first.
fn evicted_machine() -> (Scene, Vec<Id>) {
    let mut scene = Scene::of(plan(1));
    let mut large = add(&mut scene, std::iter::repeat_n(LARGE, 8));
    let world = &mut scene.world;
    world.run_for(3 * SOON);
    let inside = members(world, &large);
    large.sort_by_key(|it| !inside.contains(it));
    large.iter().for_each(|node| world.crash(*node));
    assert!(world.run_until(60 * SOON, |world| members(world, &large).is_empty()));
    (scene, large)
}

/// A firewall, which lets no juror's knock through to these nodes.
fn wall_in(world: &mut World, nodes: &[Id]) -> thistle_world::Filter {
    let nodes = nodes.to_vec();
    world.filter(move |envelope| match &envelope.message {
        Message::Reach(reach::Message::Knock { .. }) if nodes.contains(&envelope.to) => {
            Verdict::Drop
        }
        _ => Verdict::Pass,
    })
}

#[test]
fn nodes_that_start_behind_a_firewall_hold_no_place() {
    let (mut scene, large) = evicted_machine();
    let (world, (walled, open)) = (&mut scene.world, large.split_at(2));
    wall_in(world, walled);
    for nodes in [walled, open] {
        nodes.iter().for_each(|node| world.restart(*node));
        world.run_for(6 * SOON);
    }
    assert_eq!(crowd(world, open), 2, "they are kept out");
}

#[test]
fn a_machine_that_returns_at_a_new_address_behind_a_firewall_brings_in_no_third() {
    let (mut scene, large) = evicted_machine();
    let world = &mut scene.world;
    let (walled, open) = large.split_at(2);
    let firewall = wall_in(world, walled);
    large.iter().for_each(|node| world.put_on(*node, LARGE + 1));
    for nodes in [walled, open] {
        nodes.iter().for_each(|node| world.restart(*node));
        world.run_for(6 * SOON);
    }
    world.lift(firewall);
    for _ in 0..3000 {
        world.run_for(Duration::from_millis(20));
        assert!(crowd(world, &large) <= 2, "the old claims have come through");
    }
    assert_eq!(crowd(world, &large), 2);
}

#[test]
fn strangers_beside_a_fleet_of_one_machine_push_nobody_out() {
    let mut scene = Scene::of(Plan { nodes: 20, machines: 1, ..plan(1) });
    add(&mut scene, LARGE..LARGE + 10);
    scene.world.run_for(12 * SOON);
    assert_eq!(scene.world.roster().live().len(), 30);
}

#[test]
fn nor_do_they_when_that_machine_grows() {
    let mut scene = Scene::of(Plan { nodes: 20, machines: 1, ..plan(1) });
    add(&mut scene, (LARGE..LARGE + 10).chain([0; 5]));
    scene.world.run_for(12 * SOON);
    assert_eq!(scene.world.roster().live().len(), 35);
}

/// Without a pause or a common board there are no turns, and with one seed nothing is known of the other machines.
#[test]
fn a_rush_does_not_count_towards_its_machines_share() {
    let config = Config { courtesy: Duration::ZERO, ..Config::default() };
    let mut scene = Scene::of(Plan { config, ..plan(1) });
    scene.world.shares_boards = false;
    let seeds = scene.world.nodes();
    scene.world.set_seeds(&seeds[..4]);
    let (world, mut large) = (&mut scene.world, Vec::new());
    for purse in 1..=30 {
        let (id, purchase) = world.buy_ticket(scene.client, world.purse(purse));
        world.put_on(id, LARGE);
        let admission = world.finish(purchase);
        world.start_with(id, admission);
        world.run_for(SOON / 2);
        large.push(id);
    }
    assert_eq!(crowd(world, &large), 2);
    crash_one(world, &large);
    assert!(watch(world, &large, 120) > 3, "there was no rush");
    assert_eq!(crowd(world, &large), 2);
}

#[test]
fn thirty_that_start_at_once_with_four_seeds_crowd_no_group() {
    for seed in 0..3 {
        let mut scene = Scene::of(Plan { seed, ..plan(1) });
        let seeds = scene.world.nodes();
        scene.world.set_seeds(&seeds[..4]);
        let large = add(&mut scene, std::iter::repeat_n(LARGE, 30));
        scene.world.run_for(6 * SOON);
        assert_eq!(crowd(&scene.world, &large), 2, "the crowd stays: seed {seed}");
    }
}

/// One crash among `nodes`, after 150 have joined on `machines` of one provider.
fn at_a_provider(nodes: usize, machines: u16) {
    let mut plan = Plan { nodes, machines: nodes, ..plan(1) };
    let is_hosted = |ip| matches!(ip, std::net::IpAddr::V4(ip) if ip.to_bits() as u16 >= LARGE);
    let number = move |ip| match ip {
        std::net::IpAddr::V4(own) if !is_hosted(ip) => Some(own.to_bits()),
        _ => Some(1),
    };
    plan.config.membership.providers = Providers::new(number);
    let mut scene = Scene::of(plan);
    let hosted = add(&mut scene, (0..150).map(|at| LARGE + at % machines));
    let world = &mut scene.world;
    assert!(watch(world, &hosted, 60) <= 3, "the joiners rushed");
    crash_one(world, &hosted);
    assert!(watch(world, &hosted, 70) <= 3, "those that stood aside rushed");
    assert_eq!(crowd(world, &hosted), 2);
    lose(&mut scene, &hosted);
}

#[test]
fn a_providers_nodes_come_in_turns() {
    at_a_provider(260, 150);
}

#[test]
#[ignore = "takes minutes"]
fn a_machines_nodes_come_in_turns_among_a_thousand() {
    at_a_provider(1000, 1);
}

#[test]
fn a_fleet_that_has_shrunk_to_little_more_than_one_machine_is_at_rest_within_ten_minutes() {
    shrinks_and_rests(&[80, 202]);
}

#[test]
fn so_is_another_such_fleet() {
    shrinks_and_rests(&[762, 908]);
}

fn shrinks_and_rests(seeds: &[u64]) {
    for &seed in seeds {
        let mut world =
            World::found(Plan { seed, nodes: 25, machines: 5, faults: 1, ..Plan::default() });
        world.settle();
        let stays = |place: usize| place.is_multiple_of(5) || [1, 2, 6].contains(&place);
        let leavers = Vec::from_iter((0..25).filter(|it| !stays(*it)).map(|it| world.nodes()[it]));
        leavers.iter().for_each(|it| world.retire(*it));
        let have_left = |world: &World| leavers.iter().all(|it| world.has_retired(*it));
        assert!(world.run_until(Duration::from_secs(100), have_left));
        assert!(world.run_until(Duration::from_secs(600), World::is_settled), "it stays aside");
    }
}
