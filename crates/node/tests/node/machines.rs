//! Nodes that share a machine keep out of each other's groups.

use std::time::Duration;

use thistle_crypto::Hash;
use thistle_node::{Config, Phase, Providers, Status};
use thistle_overlay::{Position, Prefix, Seat};
use thistle_protocol::{Message, Notice, reach};
use thistle_world::{Id, Links, Plan, Purse, Verdict, World};

use crate::{SOON, Scene};

const MACHINES: usize = 8;

/// Nodes 0, 8 and 16 share a machine. All 17 sit in the given order, the first nearest to 0.
fn plan(order: [usize; 17]) -> Plan {
    let rank = |node| order.iter().position(|it| *it == node).unwrap() as u64;
    let positions = (0..17).map(|node| Position(rank(node) << 59)).collect();
    Plan { nodes: 17, machines: MACHINES, positions, outputs: Purse::outputs(8), ..Plan::default() }
}

/// The three are among the first 8, which make up all groups of the lowest quarter.
fn crowded() -> Plan {
    plan([0, 8, 16, 1, 2, 3, 4, 5, 6, 7, 9, 10, 11, 12, 13, 14, 15])
}

fn status(world: &World, node: Id) -> Status {
    world.node(node).unwrap().status()
}

fn aside(world: &World) -> Vec<Id> {
    let all = world.honest_nodes().filter(|(_, node)| node.status().phase == Phase::Aside);
    all.map(|(id, _)| id).collect()
}

fn is_spread(world: &World) -> bool {
    world.honest_nodes().all(|(_, node)| node.status().crowded.is_empty())
}

fn trio(world: &World) -> Vec<Id> {
    world.nodes().into_iter().step_by(MACHINES).collect()
}

fn write_all(scene: &mut Scene) {
    for purse in 0..8 {
        let (spend, _) = scene.world.purse(purse).pay(100);
        scene.write(&spend).unwrap();
    }
}

#[test]
fn the_third_of_a_machine_stands_aside_and_stays_so_through_a_restart_until_another_retires() {
    let mut scene = Scene::of(crowded());
    let (mut staying, world) = (trio(&scene.world), &mut scene.world);
    let [third] = aside(world)[..] else { panic!("{:?} stand aside", aside(world)) };
    staying.retain(|node| *node != third);
    assert_eq!(status(world, third).gives_way_to, [0, 1].map(|it| world.peer(staying[it])));
    assert!(is_spread(world));

    let members = world.roster().live().to_vec();
    trio(world).into_iter().for_each(|node| world.crash(node));
    world.restart(third);
    world.run_for(SOON / 2);
    staying.iter().for_each(|node| world.restart(*node));
    world.run_for(60 * SOON);
    assert_eq!((world.roster().live(), aside(world)), (&members[..], vec![third]));

    world.retire(staying[0]);
    assert!(world.run_until(3 * SOON, |world| status(world, third).is_serving()));
    world.settle();
    assert!(is_spread(world));
    write_all(&mut scene);
}

#[test]
fn the_loss_of_that_machine_stops_no_write() {
    let mut scene = Scene::of(crowded());
    trio(&scene.world).into_iter().for_each(|node| scene.world.crash(node));
    write_all(&mut scene);
    scene.world.run_for(12 * SOON);
    scene.world.settle();
    assert_eq!(scene.world.roster().live().len(), 14);
}

#[test]
fn a_node_that_stands_aside_can_retire() {
    let mut world = Scene::of(crowded()).world;
    let third = aside(&world)[0];
    world.retire(third);
    assert!(world.run_until(3 * SOON, |world| world.has_retired(third)));
}

/// Its left fact is on the others' shelves, so they take it for a stranger.
#[test]
fn a_node_that_has_long_stood_aside_learns_that_a_cell_works_again() {
    let mut world = World::found(Plan { shelves: true, ..crowded() });
    let drop_all = |world: &mut World, is_lost: fn(&Message) -> bool| {
        world.filter(move |it| if is_lost(&it.message) { Verdict::Drop } else { Verdict::Pass })
    };
    let proofs =
        drop_all(&mut world, |it| matches!(it, Message::Notice(Notice::SameMachine { .. })));
    world.run_for(SOON);
    let lists = |world: &World, node: Id| !world.node(node).unwrap().stalls().is_empty();
    let lost = world.nodes()[12..15].to_vec();
    lost.iter().for_each(|node| world.crash(*node));
    assert!(world.run_until(9 * SOON, |world| trio(world).iter().all(|it| lists(world, *it))));

    let checks = drop_all(&mut world, |it| matches!(it, Message::Stalls(_)));
    lost.iter().for_each(|node| world.restart(*node));
    world.settle();
    world.lift(proofs);
    world.run_for(3 * SOON);
    let [third] = aside(&world)[..] else { panic!("{:?} stand aside", aside(&world)) };
    let key = world.peer(third).key;
    assert!(
        world
            .honest_nodes()
            .all(|(id, it)| id == third || it.roster().get_resident(&key).is_none())
    );
    assert!(lists(&world, third));

    world.lift(checks);
    world.run_for(Duration::from_secs(22));
    assert!(!lists(&world, third), "it stays listed");
}

#[test]
fn strangers_at_the_same_address_push_nobody_out() {
    let mut world = World::found(crowded());
    let forged = Message::Notice(Notice::SameMachine { proof: Hash([7; 32]), again: false });
    let passed = forged.clone();
    world.filter(move |envelope| match &envelope.message {
        Message::Notice(Notice::SameMachine { .. }) if envelope.message != passed => Verdict::Drop,
        _ => Verdict::Pass,
    });
    for _ in 0..60 {
        for (from, to) in [(0, 1), (0, 2), (1, 0), (1, 2), (2, 0), (2, 1)] {
            world.send(trio(&world)[from], trio(&world)[to], forged.clone());
        }
        world.run_for(Duration::from_secs(1));
    }
    assert_eq!(world.roster().live().len(), 17);
    let [crowding] = &status(&world, world.nodes()[1]).crowded[..] else { panic!() };
    assert_eq!((crowding.members, crowding.can_be_spread), (3, true));
}

#[test]
fn lost_proofs_are_asked_for_again_at_the_next_review() {
    let mut world = World::found(crowded());
    let loss = world.filter(|envelope| match envelope.message {
        Message::Notice(Notice::SameMachine { .. }) => Verdict::Drop,
        _ => Verdict::Pass,
    });
    world.run_for(6 * SOON);
    assert!(world.is_settled() && !is_spread(&world));
    world.lift(loss);
    let review = thistle_node::Config::default().poll_interval + Duration::from_millis(500);
    assert!(world.run_until(review, |world| !world.is_settled()));
    world.settle();
    assert!(is_spread(&world) && aside(&world).len() == 1);
}

#[test]
fn too_few_machines_keep_all_their_members_and_say_so() {
    for machines in 1..=3 {
        let mut world = Scene::of(Plan { nodes: 18, machines, ..Plan::default() }).world;
        world.run_for(6 * SOON);
        assert_eq!(world.roster().live().len(), 18);
        for (_, node) in world.honest_nodes() {
            let crowded = node.status().crowded;
            assert!(!crowded.is_empty() && crowded.iter().all(|it| !it.can_be_spread));
        }
    }
}

#[test]
fn a_member_of_such_a_machine_that_starts_on_a_copy_comes_back() {
    let mut world = Scene::of(Plan { nodes: 15, machines: 3, ..Plan::default() }).world;
    let node = world.nodes()[0];
    // It steps out first, since it gets no records.
    let loss = world.filter(move |it| match it.message {
        Message::Replication(_) if it.to == node => Verdict::Drop,
        _ => Verdict::Pass,
    });
    world.restore(node, world.snapshot(node));
    assert!(world.run_until(6 * SOON, |world| world.roster().live().len() == 14));
    world.lift(loss);
    assert!(world.run_until(6 * SOON, |world| status(world, node).is_serving()), "it stays aside");
}

#[test]
fn a_node_that_stands_aside_comes_back_when_the_fleet_runs_short() {
    let mut world = Scene::of(crowded()).world;
    let others = Vec::from_iter(world.nodes().into_iter().filter(|it| !trio(&world).contains(it)));
    for node in &others[5..] {
        world.retire(*node);
        assert!(world.run_until(30 * SOON, |world| world.has_retired(*node)));
    }
    world.run_for(3 * SOON);
    assert_eq!((world.roster().live().len(), aside(&world)), (8, Vec::new()));
}

#[test]
fn a_leaver_waits_while_its_going_would_draw_in_a_third_node_of_a_lost_machine() {
    // The lowest quarter has just 7 members, with two of the machine. The third is in the next.
    let mut plan = plan([0, 8, 1, 2, 3, 4, 5, 6, 16, 7, 9, 10, 11, 12, 13, 14, 15]);
    plan.positions[6] = Position(u64::MAX);
    let mut scene = Scene::of(plan);
    let (leaver, world) = (scene.world.nodes()[1], &mut scene.world);
    assert!(is_spread(world) && aside(world).is_empty());
    trio(world).into_iter().for_each(|node| world.crash(node));
    world.retire(leaver);
    world.run_for(3 * SOON);
    assert_eq!(world.roster().live().len(), 17);
    assert!(world.run_until(18 * SOON, |world| world.has_retired(leaver)));
    world.settle();
    write_all(&mut scene);
}

/// When each of `nodes` is evicted, in seconds from their crash.
fn evictions(world: &mut World, nodes: &[Id]) -> Vec<u64> {
    nodes.iter().for_each(|node| world.crash(*node));
    let (start, mut left, mut times) = (world.now(), nodes.to_vec(), Vec::new());
    while !left.is_empty() && world.now() - start < 30 * SOON {
        world.run_for(Duration::from_secs(1));
        let roster = world.roster();
        left.retain(|node| roster.get(&world.peer(*node).key).unwrap().stage.is_live());
        times.resize(nodes.len() - left.len(), (world.now() - start).as_secs());
    }
    assert!(left.is_empty());
    times
}

#[test]
fn recorded_knocks_do_not_delay_a_dead_nodes_eviction() {
    let mut world = Scene::new(9).world;
    world.run_for(SOON);
    let mut others = world.nodes();
    let dead = others.pop().unwrap();
    let peer = world.peer(dead);
    world.crash(dead);
    for _ in 0..60 {
        for &node in &others {
            let reason = reach::Reason::Check { nonce: 0, reply_to: peer.address };
            let knock = reach::Message::Knock { address: world.peer(node).address, reason };
            world.replay_aside(dead, node, knock);
        }
        world.run_for(Duration::from_millis(250));
    }
    assert!(!world.roster().get(&peer.key).unwrap().stage.is_live(), "it is still a member");
}

#[test]
fn a_lost_machine_is_evicted_in_turns_and_a_lone_node_at_once() {
    let mut world = Scene::of(Plan { nodes: 72, machines: 12, ..Plan::default() }).world;
    let members_on = |world: &World, machine: usize| {
        let own = world.nodes().into_iter().skip(machine).step_by(12);
        Vec::from_iter(own.filter(|node| status(world, *node).is_serving()))
    };
    let position = |node: &Id| status(&world, *node).position;
    let last = members_on(&world, 1).into_iter().max_by_key(position).unwrap();
    assert!(evictions(&mut world, &[last])[0] <= 51);
    world.settle();

    let lost = members_on(&world, 0);
    let times = evictions(&mut world, &lost);
    assert!(times[0] <= 51 && times[lost.len() - 1] >= times[0] + 10, "{times:?}");
    assert!(times[lost.len() - 1] <= 51 + 5 * lost.len() as u64, "{times:?}");
    world.settle();
}

#[test]
fn of_two_that_crowd_a_fleet_with_room_for_one_to_go_only_one_stands_aside() {
    for seed in 0..8 {
        let config = Config { courtesy: Duration::ZERO, ..Config::default() };
        let links = Links { delay: Duration::from_millis(40), ..Links::default() };
        let plan =
            Plan { seed, nodes: 6, machines: 4, faults: 1, config, links, ..Plan::default() };
        let mut world = World::found(plan);
        world.run_for(6 * SOON);
        let stages = Vec::from_iter(world.roster().seats_under(Prefix::ROOT).map(|it| it.stage));
        assert_eq!(aside(&world).len(), 1, "seed {seed}");
        assert!(stages.iter().all(|stage| stage.incarnations() == 1), "seed {seed}: {stages:?}");
    }
}

#[test]
fn a_provider_of_a_fifth_keeps_to_two_in_a_group_is_evicted_in_turns_and_stalls_nothing() {
    let is_hosted = |ip| matches!(ip, std::net::IpAddr::V4(ip) if ip.to_bits() % 5 == 2);
    let mut config = Config::default();
    config.membership.providers = Providers::new(move |ip| is_hosted(ip).then_some(1));
    let mut scene =
        Scene::of(Plan { nodes: 300, config, outputs: Purse::outputs(8), ..Plan::default() });
    let world = &mut scene.world;
    let lost =
        Vec::from_iter(world.nodes().into_iter().filter(|it| is_hosted(world.peer(*it).machine())));
    let aside = aside(world);
    assert!(
        (8..30).contains(&aside.len()) && aside.iter().all(|it| lost.contains(it)),
        "{aside:?}"
    );
    lost.iter().for_each(|node| world.crash(*node));
    let (start, members) = (world.now(), world.roster().live().len());
    write_all(&mut scene);

    let world = &mut scene.world;
    world.run_for(start + 7 * SOON - world.now());
    let evicted = members - world.roster().live().len();
    assert!((1..20).contains(&evicted), "{evicted} in the first 25 s");
    assert!(world.honest_nodes().all(|(_, node)| node.status().stalled.is_empty()));
    while world.roster().live().len() > 300 - lost.len() {
        assert!(world.now() - start < 30 * SOON);
        world.run_for(SOON);
    }
    world.settle();
}

#[test]
fn among_fewer_members_a_node_that_starts_outside_does_not_come_in_to_crowd_its_provider() {
    let is_hosted = |ip| matches!(ip, std::net::IpAddr::V4(ip) if ip.to_bits() % 5 == 2);
    let mut config = Config::default();
    config.membership.providers = Providers::new(move |ip| is_hosted(ip).then_some(1));
    let world = &mut Scene::of(Plan { nodes: 150, config, ..Plan::default() }).world;
    assert!(aside(world).is_empty());
    let hosted =
        Vec::from_iter(world.nodes().into_iter().filter(|it| is_hosted(world.peer(*it).machine())));
    let stays_out = hosted.iter().any(|&node| {
        world.crash(node);
        while world.roster().live().len() == 150 {
            world.run_for(SOON);
        }
        world.restart(node);
        world.run_for(SOON);
        aside(world) == [node]
    });
    assert!(stays_out);
}

/// Pairs of nodes share 70 machines.
fn many_machines() -> Scene {
    Scene::of(Plan { nodes: 140, machines: 70, outputs: Purse::outputs(8), ..Plan::default() })
}

#[test]
fn among_many_machines_each_keeps_to_one_member_of_a_group() {
    let mut scene = many_machines();
    scene.world.run_for(SOON);
    scene.world.settle();
    let roster = scene.world.roster();
    let shares_a_group = |seat: &Seat| seat.would_crowd(roster.live(), roster.quorum());
    assert!(!roster.live().iter().any(shares_a_group));
    let aside = aside(&scene.world);
    assert!((1..14).contains(&aside.len()), "{aside:?}");
    write_all(&mut scene);

    let world = &mut scene.world;
    let sibling = world.id_of(&status(world, aside[0]).gives_way_to[0].key).unwrap();
    world.retire(sibling);
    assert!(world.run_until(3 * SOON, |world| status(world, aside[0]).is_serving()));
}

/// Two of 140 are too few to fail the census, and too many to be evicted at once.
#[test]
fn a_machine_that_stalls_keeps_its_members_and_a_node_that_dies_on_it_does_not() {
    let mut world = many_machines().world;
    world.run_for(SOON);
    world.settle();
    let (nodes, members) = (world.nodes(), world.roster().live().len());
    let is_serving = |node: &Id| status(&world, *node).is_serving();
    let pair = (10..70).map(|at| [nodes[at], nodes[at + 70]]).find(|it| it.iter().all(is_serving));
    let pair = pair.unwrap();
    pair.iter().for_each(|node| world.pause(*node));
    world.run_for(3 * SOON);
    assert_eq!(world.roster().live().len(), members);
    pair.iter().for_each(|node| world.resume(*node));
    world.run_for(2 * SOON);
    world.crash(pair[0]);
    world.run_for(Duration::from_secs(6));
    assert!(!world.roster().get(&world.peer(pair[0]).key).unwrap().stage.is_live());
}

#[test]
fn a_neighbour_that_gives_notice_for_ever_keeps_nobody_from_standing_aside() {
    let positions = (0..6).map(|node| Position(((node + 3) % 6) << 61)).collect();
    let mut world =
        World::found(Plan { nodes: 6, machines: 5, faults: 1, positions, ..Plan::default() });
    let nodes = world.nodes();
    for second in 0..150 {
        for sibling in [nodes[0], nodes[5]] {
            world.deliver(nodes[3], sibling, Message::Notice(Notice::Leaving));
        }
        world.run_for(Duration::from_secs(1));
        assert!(second > 100 || aside(&world).is_empty());
    }
    assert_eq!(aside(&world).len(), 1);
}

#[test]
fn a_node_that_has_long_stood_aside_is_found_although_no_listing_has_it() {
    let mut plan = Plan { shelves: true, ..crowded() };
    plan.config.membership.seats_per_date = 1;
    let Scene { mut world, client } = Scene::of(plan);
    let [third] = aside(&world)[..] else { panic!("{:?} stand aside", aside(&world)) };
    let (key, nodes) = (world.peer(third).key, world.nodes());
    // Each return makes a date.
    for node in &nodes[9..15] {
        world.wipe(*node);
        world.run_for(3 * SOON);
        world.settle();
    }
    world.crash(nodes[15]);
    world.run_for(6 * SOON);
    assert_eq!(aside(&world), [third]);
    let listing = world.node(nodes[14]).unwrap().listing();
    assert!(listing.away.iter().all(|seat| seat.key != key), "its fact is not old");

    let secrets = Vec::from_iter(nodes[1..3].iter().map(|liar| world.secret(*liar).clone()));
    let plot = thistle_liar::Plot::new(1, secrets);
    nodes[1..3].iter().for_each(|liar| world.corrupt(*liar, plot.clone()));
    let roster = thistle_overlay::Roster::new(world.network().quorum(), listing.live);
    let asker = world.client(client);
    let (seats, unanswered) =
        world.block_on(client, async move { asker.seats_aside(&roster).await });
    assert_eq!((Vec::from_iter(seats.iter().map(|seat| seat.key)), unanswered), (vec![key], 0));
}

#[test]
fn a_restart_brings_nobody_in_however_large_the_machines_share_has_grown() {
    let mut world =
        Scene::of(Plan { nodes: 33, seed: 4, machines: MACHINES, ..Plan::default() }).world;
    let machine = trio(&world);
    let others = world.nodes().into_iter().rev().filter(|node| !machine.contains(node));
    for leaver in Vec::from_iter(others.take(21)) {
        world.retire(leaver);
        assert!(world.run_until(6 * SOON, |world| world.has_retired(leaver)));
        world.run_for(SOON);
        let before = aside(&world);
        before.iter().for_each(|node| world.restart(*node));
        world.run_for(3 * SOON);
        assert_eq!(aside(&world), before, "a restart has brought it in");
    }
}
