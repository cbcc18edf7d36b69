//! A dead cell gets on every list, and stays there whatever happens around it.

use std::time::Duration;

use thistle_money::{Address, OneTimeKey};
use thistle_protocol::Message;
use thistle_protocol::holes::Message as Word;
use thistle_store::MemoryStore;
use thistle_world::{Id, Plan, Purse, Verdict, World};

use crate::Scene;

const KNOWN_WITHIN: Duration = Duration::from_secs(75);

fn is_listed(world: &World, address: Address) -> bool {
    world.honest_nodes().all(|(_, node)| node.holes().contains(&address))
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
    let has_lapsed = world.run_until(KNOWN_WITHIN, |world| !is_listed(world, address));
    assert!(!has_lapsed, "a dead cell came off a list");
}

#[test]
#[should_panic(expected = "a dead cell came off a list")] // Known bug: restart-unlists-dead-cell
fn a_dead_cell_stays_listed_while_all_nodes_restart() {
    for gap in [Duration::ZERO, Duration::from_millis(500)] {
        let (mut scene, address, lost) = lose(3, 1);
        let world = &mut scene.world;
        assert!(world.run_until(KNOWN_WITHIN, |world| is_listed(world, address)));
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
#[should_panic(expected = "is not listed")] // Known bug: five-down-never-listed
fn a_cell_is_listed_however_many_members_it_has_lost_and_dropped_when_they_return() {
    for (count, seed) in [(4, 0), (5, 1), (6, 2), (7, 3), (7, 4), (7, 5)] {
        let (mut scene, address, lost) = lose(count, seed);
        let world = &mut scene.world;
        world.run_for(Duration::from_secs(25));
        assert!(world.honest_nodes().all(|(_, node)| node.holes().is_empty()));
        let is_known = world.run_until(KNOWN_WITHIN, |world| is_listed(world, address));
        assert!(is_known, "a cell that lost {count} members is not listed");
        assert_stays_listed(world, address);

        lost.iter().for_each(|node| world.restart(*node));
        world.settle();
        world.run_for(Duration::from_secs(22));
        assert!(world.honest_nodes().all(|(_, node)| node.holes().is_empty()));
    }
}

#[test]
#[should_panic(expected = "is not listed")] // Known bug: five-down-never-listed
fn members_that_return_on_empty_disks_take_no_cell_off_the_list() {
    let (mut scene, address, lost) = lose(5, 1);
    let world = &mut scene.world;
    assert!(world.run_until(KNOWN_WITHIN, |world| is_listed(world, address)), "it is not listed");
    lost.iter().for_each(|node| world.rollback(*node, MemoryStore::new()));
    let has_lapsed = world.run_until(KNOWN_WITHIN, |world| {
        world
            .honest_nodes()
            .any(|(id, node)| !lost.contains(&id) && !node.holes().contains(&address))
    });
    assert!(!has_lapsed);
}

#[test]
#[should_panic(expected = "a dead cell came off a list")] // Known bug: listed-cell-swallowed-a-send
fn a_dead_cell_stays_listed_while_the_nodes_around_it_go() {
    for seed in 0..4 {
        let (mut scene, address, lost) = lose(3, seed);
        let world = &mut scene.world;
        assert!(world.run_until(KNOWN_WITHIN, |world| is_listed(world, address)));
        let members = world.group(address);
        let others = members.iter().rev().filter(|node| !lost.contains(node));
        for node in others.take(2) {
            world.crash(*node);
            assert_stays_listed(world, address);
        }
    }
}

#[test]
#[should_panic(expected = "the client has no list")] // Known bug: listed-cell-swallowed-a-send
fn a_list_comes_with_an_answer_that_waited_for_the_disk() {
    let (mut scene, address, lost) = lose(3, 1);
    assert!(scene.world.run_until(KNOWN_WITHIN, |world| is_listed(world, address)));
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
