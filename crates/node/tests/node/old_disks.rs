//! A disk that has not shown itself to be the newest serves nobody and gives up no seat.

use std::time::Duration;

use thistle_membership::wire;
use thistle_node::Phase;
use thistle_overlay::Position;
use thistle_protocol::{Message, position_of};
use thistle_store::MemoryStore;
use thistle_world::{Id, Plan, Purse, Verdict, World};

use crate::{SOON, Scene};

fn plan(nodes: usize) -> Plan {
    Plan { nodes, outputs: Purse::outputs(64), ..Plan::default() }
}

fn serves(world: &World, nodes: &[Id]) -> bool {
    nodes.iter().any(|id| world.node(*id).is_some_and(|node| node.status().sealed > 0))
}

/// Seven nodes after a power cut. The first `old` have disks from before a saved spend.
fn power_cut(old: usize) -> (Scene, Vec<Id>) {
    let mut scene = Scene::of(plan(7));
    let nodes = scene.world.nodes();
    scene.world.run_for(SOON);
    let disks = Vec::from_iter(nodes[..old].iter().map(|id| scene.world.snapshot(*id)));
    scene.paid(100);
    scene.world.run_for(SOON);
    nodes.iter().for_each(|id| scene.world.crash(*id));
    nodes.iter().zip(disks).for_each(|(id, disk)| scene.world.rollback(*id, disk));
    (scene, nodes)
}

/// Two founders stop, `uptime` after the launch, and miss a payment. After a power cut they return
/// to three others, which have been started `starts` times on images of stores that had never run.
fn assert_first_disks_stay_out(seed: u64, uptime: Duration, starts: usize) {
    let mut world = World::found(Plan { seed, ..plan(7) });
    let nodes = world.nodes();
    let (behind, old) = (&nodes[..2], &nodes[2..5]);
    let images = Vec::from_iter(old.iter().map(|id| world.snapshot(*id)));
    assert!(world.run_until(SOON, |it| behind.iter().all(|id| serves(it, &[*id]))));
    world.run_for(uptime);
    behind.iter().for_each(|id| world.crash(*id));
    let mut scene = Scene { client: world.add_client(), world };
    scene.paid(100);

    let world = &mut scene.world;
    nodes.iter().for_each(|id| world.crash(*id));
    old.iter().zip(images).for_each(|(id, image)| world.rollback(*id, image));
    for _ in 1..starts {
        world.run_for(Duration::from_secs(3));
        old.iter().for_each(|id| world.restart(*id));
    }
    world.run_for(Duration::from_secs(3));
    behind.iter().for_each(|id| world.restart(*id));
    let has_served = world.run_until(6 * SOON, |it| serves(it, old));
    assert!(!has_served, "a store that never ran serves: seed {seed}");
}

#[test]
fn founders_that_go_back_to_the_stores_that_never_ran_keep_their_group_shut() {
    assert_first_disks_stay_out(0, SOON, 1);
}

#[test]
fn a_juror_that_stops_as_soon_as_it_serves_can_expose_the_stores_that_never_ran() {
    (0..20).for_each(|seed| assert_first_disks_stay_out(seed, Duration::ZERO, 1));
}

#[test]
fn a_store_that_never_ran_gains_nothing_by_starts_that_no_jury_has_passed() {
    for uptime in [Duration::ZERO, SOON] {
        assert_first_disks_stay_out(0, uptime, 3);
    }
}

#[test]
fn a_juror_exposes_an_old_disk_however_late_it_starts_and_whatever_that_disk_has_done_since() {
    for (writes, restarts) in [(0, false), (40, false), (40, true)] {
        let (mut scene, nodes) = power_cut(5);
        scene.world.run_for(SOON);
        // The old disks' counters pass the stamps that the late jurors hold.
        for purse in 1..=writes {
            scene.write(&scene.world.purse(purse).pay(200).0).unwrap();
        }
        let world = &mut scene.world;
        if restarts {
            nodes[..5].iter().for_each(|id| world.restart(*id));
        }
        world.run_for(30 * SOON);
        // Any stamp that they send gets there before the jurors' answers.
        let slow = world.filter(|envelope| match &envelope.message {
            Message::Membership(bytes) if is_recall(bytes) => Verdict::Drop,
            _ => Verdict::Pass,
        });
        nodes[5..].iter().for_each(|id| world.restart(*id));
        for purse in 41..=writes + 5 {
            scene.write(&scene.world.purse(purse).pay(200).0).unwrap();
        }
        scene.world.run_for(SOON);
        scene.world.lift(slow);
        scene.world.run_for(SOON);
        assert!(!serves(&scene.world, &nodes[..5]), "an old disk still serves");
    }
}

#[test]
fn a_leaver_whose_disk_is_exposed_while_it_gives_notice_waits_for_the_real_one() {
    let (mut scene, nodes) = power_cut(5);
    let world = &mut scene.world;
    world.run_for(SOON);
    world.retire(nodes[0]);
    world.run_for(Duration::from_millis(10));
    nodes[5..].iter().for_each(|id| world.restart(*id));
    world.run_for(6 * SOON);
    assert!(world.node(nodes[0]).unwrap().status().awaits_old_disk);
}

fn is_recall(bytes: &[u8]) -> bool {
    matches!(wire::Message::decode(bytes), Some(wire::Message::Recall { .. }))
}

/// Four old disks and an empty one pass each other. A fifth voice would let them seal.
#[test]
fn an_old_disk_seals_with_no_juror_whose_answer_it_lacks() {
    let (mut scene, nodes) = power_cut(4);
    let (world, intact) = (&mut scene.world, nodes[5]);
    world.wipe(nodes[4]);
    world.run_for(SOON);
    world.filter(move |envelope| match &envelope.message {
        Message::Membership(bytes) if envelope.to == intact && is_recall(bytes) => Verdict::Drop,
        _ => Verdict::Pass,
    });
    world.restart(intact);
    assert!(!world.run_until(3 * SOON, |it| serves(it, &nodes[..4])), "an old disk has sealed");
}

/// Two members miss a write, and the two that keep it are down. The five that run then hold exactly
/// what they would if it had never been sent. This pins a limit: no protocol could refuse the rival.
#[test]
fn three_snapshots_of_whole_disks_cannot_be_told_from_a_write_that_was_never_sent() {
    let mut scene = Scene::of(plan(7));
    let nodes = scene.world.nodes();
    scene.world.run_for(SOON);
    nodes[..2].iter().for_each(|id| scene.world.crash(*id));
    let disks = Vec::from_iter(nodes[2..5].iter().map(|id| scene.world.snapshot(*id)));
    scene.paid(100);
    nodes.iter().for_each(|id| scene.world.crash(*id));
    nodes[..2].iter().for_each(|id| scene.world.restart(*id));
    nodes[2..5].iter().zip(disks).for_each(|(id, disk)| scene.world.rollback(*id, disk));
    scene.world.run_for(SOON);
    let (rival, client) = (scene.world.purse(0).pay(101).0, scene.world.client(scene.client));
    let write = async move {
        client.timeout(SOON, client.write(&rival)).await.is_some_and(|it| it.is_ok())
    };
    assert!(scene.world.block_on(scene.client, write), "five members must do");
}

/// Nodes 0, 8 and 16 share a machine. Two are in the lowest quarter's group, and one is next in line.
fn lost_machine() -> (Scene, Vec<Id>) {
    let order = [0, 8, 1, 2, 3, 4, 5, 6, 16, 7, 9, 10, 11, 12, 13, 14, 15];
    let rank = |node| order.iter().position(|it| *it == node).unwrap_or(node) as u64;
    let mut positions = Vec::from_iter((0..24).map(|node| Position(rank(node) << 59)));
    positions[6] = Position(u64::MAX);
    let mut scene = Scene::patient(Plan { machines: 8, positions, ..plan(24) });
    let lost = Vec::from_iter(scene.world.nodes().into_iter().step_by(8));
    lost.iter().for_each(|id| scene.world.crash(*id));
    (scene, lost)
}

#[test]
fn a_leaver_goes_on_waiting_when_a_lost_machine_starts_on_empty_disks() {
    for first in 0..3 {
        let (mut scene, mut lost) = lost_machine();
        lost.swap(0, first);
        let (leaver, world) = (scene.world.nodes()[1], &mut scene.world);
        world.retire(leaver);
        world.run_for(SOON / 2);
        let copiers = lost.clone();
        let slow = world.filter(move |envelope| match envelope.message {
            Message::Replication(_) if copiers.contains(&envelope.to) => Verdict::Drop,
            _ => Verdict::Pass,
        });
        for id in lost {
            world.wipe(id);
            world.run_for(Duration::from_secs(3));
        }
        world.lift(slow);
        let is_whole = |world: &World| world.has_retired(leaver) && world.is_settled();
        assert!(world.run_until(30 * SOON, is_whole), "a cell stays shut: {first}");
    }
}

#[test]
fn a_leaver_waits_for_as_long_as_the_lost_nodes_are_not_evicted() {
    let (mut scene, _) = lost_machine();
    let (leaver, world) = (scene.world.nodes()[1], &mut scene.world);
    let key = world.peer(leaver).key;
    let no_evictions = world.filter(move |envelope| {
        let Message::Membership(bytes) = &envelope.message else { return Verdict::Pass };
        match wire::Message::decode(bytes) {
            Some(wire::Message::Endorse(fact)) if fact.seat.key != key => Verdict::Drop,
            _ => Verdict::Pass,
        }
    });
    world.retire(leaver);
    world.run_for(30 * SOON);
    assert_eq!(world.roster().live().len(), 24, "it has left");
    world.lift(no_evictions);
    assert!(world.run_until(30 * SOON, |world| world.has_retired(leaver) && world.is_settled()));
}

#[test]
fn a_wish_to_retire_on_an_empty_disk_leaves_the_real_one_its_seat() {
    let mut scene = Scene::of(plan(12));
    let spend = scene.world.purse(0).pay(100).0;
    scene.write(&spend).unwrap();
    let (group, world) = (scene.world.group(spend.address()), &mut scene.world);
    world.run_for(SOON);
    group[..3].iter().for_each(|id| world.crash(*id));
    let real = world.snapshot(group[0]);
    world.rollback(group[0], MemoryStore::new());
    world.retire(group[0]);
    world.run_for(30 * SOON);
    world.rollback(group[0], real);
    let is_open = |world: &World| {
        let node = world.node(group[0]).unwrap();
        node.status().phase == Phase::Member
            && node.sealed_group(position_of(&spend.address())).is_some()
    };
    assert!(world.run_until(6 * SOON, is_open), "the real disk is shut out");
}

#[test]
fn an_empty_disk_that_a_cell_waits_for_does_not_say_that_it_stands_aside() {
    for first in 0..5 {
        let mut scene = Scene::of(Plan { machines: 4, ..plan(12) });
        let world = &mut scene.world;
        world.run_for(6 * SOON);
        let wiped = &world.group(world.purse(0).key().address())[first..first + 3];
        wiped.iter().for_each(|id| world.wipe(*id));
        world.run_for(6 * SOON);
        let mut waiting = Vec::from_iter(wiped.iter().map(|id| world.node(*id).unwrap().status()));
        waiting.retain(|status| status.awaits_old_disk);
        assert!(!waiting.is_empty());
        let is_plain =
            waiting.iter().all(|it| it.phase == Phase::Joining && it.gives_way_to.is_empty());
        assert!(is_plain, "it says that it stands aside");
    }
}

/// Three members are cut off, and their backups, with no store, are started at other addresses.
#[test]
fn copies_that_await_the_old_disks_give_way_when_those_return() {
    for (seed, wait) in (0..12).zip([25, 60, 300].into_iter().cycle()) {
        let mut scene = Scene::of(Plan { seed, ..plan(7) });
        let coin = scene.paid(100);
        let world = &mut scene.world;
        world.run_for(SOON);
        let real = world.nodes()[4..].to_vec();
        let copies = Vec::from_iter(real.iter().map(|id| world.start_copy(*id, false)));
        let others = [&world.nodes()[..4], &copies].concat();
        world.partition(&real, &others);
        copies.iter().for_each(|id| world.wipe(*id));
        world.run_for(Duration::from_secs(wait));
        assert!(copies.iter().all(|id| world.node(*id).unwrap().status().awaits_old_disk));
        world.heal();
        world.run_for(Duration::from_secs(45));
        // One real disk reopens the group. The other copies may then become members first.
        assert!(real.iter().any(|id| world.is_running(*id)), "a copy has stopped the real disk");
        for (real, copy) in real.iter().zip(&copies) {
            assert_ne!(world.is_running(*real), world.is_running(*copy), "seed {seed}");
        }
        assert!(world.roster().live().iter().all(|seat| seat.stage.incarnations() <= 2));
        scene.write(&coin.pay(200).0).unwrap();
    }
}
