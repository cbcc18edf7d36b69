//! A dead cell gets on every list, and stays there whatever happens around it.

use std::time::Duration;

use thistle_money::{Address, OneTimeKey};
use thistle_node::Status;
use thistle_overlay::Prefix;
use thistle_protocol::holes::Message as Word;
use thistle_protocol::{Message, position_of};
use thistle_store::{MemoryStore, Store, Table};
use thistle_world::{Id, Plan, Purse, Verdict, World};

use crate::Scene;

const KNOWN_WITHIN: Duration = Duration::from_secs(75);

/// Whether every node lists it, but for those that are stalled throughout, and so answer no client.
fn is_listed(world: &World, address: Address) -> bool {
    let is_idle =
        |status: Status| !status.cells.is_empty() && status.stalled.len() == status.cells.len();
    world.honest_nodes().all(|(_, node)| node.holes().contains(&address) || is_idle(node.status()))
}

/// Whether `test` comes to hold in time. It is tried four times a second.
fn comes_true(world: &mut World, test: impl Fn(&World) -> bool) -> bool {
    (0..4 * KNOWN_WITHIN.as_secs()).any(|_| {
        world.run_for(Duration::from_millis(250));
        test(world)
    })
}

/// Stops `count` members of one group. Gives an address of that group's, and those members.
fn lose(count: usize, seed: u64) -> (Scene, Address, Vec<Id>) {
    let mut scene = Scene::of(Plan { seed, nodes: 30, ..Plan::default() });
    let address = OneTimeKey(Purse::secret(seed).public()).address();
    let lost = scene.world.group(address)[..count].to_vec();
    lost.iter().for_each(|node| scene.world.crash(*node));
    (scene, address, lost)
}

fn assert_stays_listed(world: &mut World, address: Address) {
    let has_lapsed = comes_true(world, |world| !is_listed(world, address));
    assert!(!has_lapsed, "a dead cell came off a list");
}

#[test]
fn a_dead_cell_stays_listed_while_all_nodes_restart() {
    for gap in [Duration::ZERO, Duration::from_millis(500)] {
        let (mut scene, address, lost) = lose(3, 1);
        let world = &mut scene.world;
        assert!(comes_true(world, |world| is_listed(world, address)));
        world.run_for(Duration::from_secs(1));
        for node in world.nodes().into_iter().filter(|node| !lost.contains(node)) {
            world.crash(node);
            world.restart(node);
            world.run_for(gap);
        }
        assert_stays_listed(world, address);
    }
}

#[test]
fn a_cell_is_listed_however_many_members_it_has_lost_and_dropped_when_they_return() {
    for (count, seed) in [(4, 0), (5, 1), (6, 2), (7, 3), (7, 4), (7, 5)] {
        let (mut scene, address, lost) = lose(count, seed);
        let world = &mut scene.world;
        world.run_for(Duration::from_secs(25));
        assert!(world.honest_nodes().all(|(_, node)| node.holes().is_empty()));
        let is_known = comes_true(world, |world| is_listed(world, address));
        assert!(is_known, "a cell that lost {count} members is not listed");
        assert_stays_listed(world, address);

        lost.iter().for_each(|node| world.restart(*node));
        world.settle();
        world.run_for(Duration::from_secs(22));
        assert!(world.honest_nodes().all(|(_, node)| node.holes().is_empty()));
    }
}

#[test]
fn members_that_return_on_empty_disks_take_no_cell_off_the_list() {
    let (mut scene, address, lost) = lose(5, 1);
    let world = &mut scene.world;
    assert!(comes_true(world, |world| is_listed(world, address)), "it is not listed");
    let listers = world.honest_nodes().filter(|(_, node)| node.holes().contains(&address));
    let listers = Vec::from_iter(listers.map(|(id, _)| id));
    lost.iter().for_each(|node| world.rollback(*node, MemoryStore::new()));
    let lists = |world: &World, id: &Id| world.node(*id).unwrap().holes().contains(&address);
    assert!(!comes_true(world, |world| !listers.iter().all(|id| lists(world, id))));
}

/// The evictions redraw the cells, and the members have noticed the loss at different times.
#[test]
fn a_dead_cell_is_listed_in_time_and_stays_so_while_its_dead_are_evicted() {
    for seed in [0, 5, 8, 10] {
        let (mut scene, address, _) = lose(3, seed);
        let world = &mut scene.world;
        assert!(comes_true(world, |world| is_listed(world, address)), "it is not listed");
        assert_stays_listed(world, address);
        assert_eq!(world.roster().live().len(), 27);
    }
}

#[test]
fn a_list_comes_with_an_answer_that_waited_for_the_disk() {
    let (mut scene, address, lost) = lose(3, 1);
    assert!(comes_true(&mut scene.world, |world| is_listed(world, address)));
    let is_healthy = |owner: &thistle_crypto::SecretKey| {
        scene.world.group(Address::of(&owner.public())).iter().all(|node| !lost.contains(node))
            && scene
                .world
                .honest_nodes()
                .all(|it| !it.1.holes().contains(&Address::of(&owner.public())))
    };
    let owner = (0..).map(Purse::secret).find(is_healthy).unwrap();
    // The datagram that each member sends at once is lost, and so is any for a lookup.
    let mut last_hints = std::collections::BTreeSet::new();
    scene.world.filter(move |envelope| match envelope.message {
        Message::Holes(Word::Hint { id, .. }) if last_hints.insert((envelope.from, id)) => {
            Verdict::Drop
        }
        _ => Verdict::Pass,
    });
    let client = scene.world.client(scene.client);
    scene.world.block_on(scene.client, async move { client.prepare(&owner, 0).await }).unwrap();
    scene.world.run_for(Duration::from_millis(100));
    assert!(scene.world.client(scene.client).holes().contains(&address), "the client has no list");
}

#[test]
#[should_panic(expected = "it is not listed")] // Known bug: whole-prefix-never-listed
fn a_cell_is_listed_although_all_that_watched_its_members_are_lost_with_them() {
    let mut scene = Scene::of(Plan { seed: 1, nodes: 60, ..Plan::default() });
    let world = &mut scene.world;
    let address = OneTimeKey(Purse::secret(1).public()).address();
    let quarter = Prefix::of(position_of(&address), 2);
    let lost = Vec::from_iter(
        world
            .roster()
            .live()
            .iter()
            .filter(|it| quarter.contains(it.position))
            .map(|it| world.id_of(&it.key).unwrap()),
    );
    assert!(lost.len() > 8);
    lost.iter().for_each(|node| world.crash(*node));
    assert!(comes_true(world, |world| is_listed(world, address)), "it is not listed");
}

#[test]
#[should_panic(expected = "a dead cell came off a list")] // Known bug: upgrade-unlists-dead-cell
fn a_dead_cell_is_listed_at_once_by_nodes_whose_last_release_stored_no_list() {
    let (mut scene, address, lost) = lose(3, 1);
    let world = &mut scene.world;
    assert!(comes_true(world, |world| is_listed(world, address)));
    let nodes = Vec::from_iter(world.nodes().into_iter().filter(|node| !lost.contains(node)));
    for node in &nodes {
        world.crash(*node);
        let mut disk = world.disk(*node);
        disk.delete(Table(0), b"stalled cells");
        disk.sync().unwrap();
    }
    nodes.iter().for_each(|node| world.restart(*node));
    assert_stays_listed(world, address);
}
