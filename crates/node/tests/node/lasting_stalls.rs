//! A dead cell gets on every list, and stays there whatever happens around it.

use std::time::Duration;

use thistle_client::{Client, Task};
use thistle_handover::{CellState, CellStatus};
use thistle_money::{Address, OneTimeKey};
use thistle_node::{Node, Phase, Status};
use thistle_overlay::Prefix;
use thistle_protocol::stalls::{Message as Word, Stalls};
use thistle_protocol::{Message, position_of};
use thistle_store::{MemoryStore, Store, Table};
use thistle_world::{Id, Links, Plan, Purse, Verdict, World};

use crate::Scene;

const KNOWN_WITHIN: Duration = Duration::from_secs(75);

/// Whether a node is stalled throughout, and so answers no client.
fn is_idle(status: Status) -> bool {
    !status.cells.is_empty() && status.stalled.len() == status.cells.len()
}

/// Whether every node lists it, but for the idle.
fn is_listed(world: &World, address: Address) -> bool {
    world.honest_nodes().all(|(_, node)| node.stalls().contains(&address) || is_idle(node.status()))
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

/// Runs until the cell is listed. Its idle members hear nothing of that if `are_deaf`. Gives the nodes that list it.
fn await_listing(world: &mut World, address: Address, are_deaf: bool) -> Vec<Id> {
    world.run_for(Duration::from_secs(20));
    let idle = world.honest_nodes().filter(|(_, node)| are_deaf && is_idle(node.status()));
    let deaf = Vec::from_iter(idle.map(|(id, _)| id));
    let filter = world.filter(move |envelope| match envelope.message {
        Message::Stalls(Word::Own(_) | Word::Rumour(_)) if deaf.contains(&envelope.to) => {
            Verdict::Drop
        }
        _ => Verdict::Pass,
    });
    assert!(comes_true(world, |world| is_listed(world, address)));
    world.run_for(Duration::from_secs(1));
    world.lift(filter);
    let listers = world.honest_nodes().filter(|(_, node)| node.stalls().contains(&address));
    let listers = Vec::from_iter(listers.map(|(id, _)| id));
    assert!(!listers.is_empty());
    assert!(!are_deaf || listers.len() < world.honest_nodes().count(), "every node has a list");
    listers
}

#[test]
fn a_dead_cell_stays_listed_while_all_nodes_restart() {
    const BEAT: Duration = Duration::from_millis(250);
    for (gap, are_deaf) in [(0, false), (500, false), (0, true), (500, true)] {
        let (Scene { mut world, client }, address, lost) = lose(3, 1);
        let world = &mut world;
        let listers = await_listing(world, address, are_deaf);
        let gap = Duration::from_millis(gap);
        let beats = (gap * 27 + KNOWN_WITHIN).div_duration_f64(BEAT) as usize;
        let keys = Vec::from_iter(healthy_keys(world).take(beats));
        // One client has the list, and keeps asking the dead cell's members too. The others are new.
        let old = world.client(client);
        assert!(world.block_on(client, list_after_read(old.clone(), keys[0])).contains(&address));
        let (reader, dead) = (old.clone(), OneTimeKey(Purse::secret(1).public()));
        let round = Vec::from_iter(keys.iter().flat_map(|key| [dead, *key]));
        let _reading = world.spawn(client, async move {
            for key in round.into_iter().cycle() {
                assert!(reader.read(key).await.is_err() || key != dead);
                assert!(reader.stalls().contains(&address), "a dead cell came off a client's list");
            }
        });
        let reads = read_at_intervals(world, keys, BEAT);
        for node in world.nodes().into_iter().filter(|node| !lost.contains(node)) {
            world.crash(node);
            world.restart(node);
            world.run_for(gap);
        }
        // A node that had no list must first notice its stall again. Until then it is part of no quorum.
        let lost = Vec::from_iter(lost.iter().map(|id| world.peer(*id)));
        let is_shut = |cell: &CellStatus| {
            cell.state != CellState::Sealed || lost.iter().all(|it| cell.members.contains(it))
        };
        let is_kept = |(id, node): (Id, &Node)| {
            node.stalls().contains(&address)
                || !listers.contains(&id) && node.status().cells.iter().all(is_shut)
        };
        let has_lapsed = comes_true(world, |world| {
            assert!(old.stalls().contains(&address), "a dead cell came off a client's list");
            !world.honest_nodes().all(is_kept)
        });
        assert!(!has_lapsed, "a dead cell came off a list");
        assert_stays_listed(world, address);
        for list in lists_of(reads) {
            assert!(list.contains(&address), "a new client was served without the dead cell");
        }
    }
}

#[test]
fn a_cell_is_listed_however_many_members_it_has_lost_and_dropped_when_they_return() {
    for (count, seed) in [(4, 0), (5, 1), (6, 2), (7, 3), (7, 4), (7, 5)] {
        let (mut scene, address, lost) = lose(count, seed);
        let world = &mut scene.world;
        world.run_for(Duration::from_secs(25));
        assert!(world.honest_nodes().all(|(_, node)| node.stalls().is_empty()));
        let is_known = comes_true(world, |world| is_listed(world, address));
        assert!(is_known, "a cell that lost {count} members is not listed");
        assert_stays_listed(world, address);

        lost.iter().for_each(|node| world.restart(*node));
        world.settle();
        world.run_for(Duration::from_secs(22));
        assert!(world.honest_nodes().all(|(_, node)| node.stalls().is_empty()));
    }
}

/// Their answers take longer than a step of the inquiry, and they had been given up as silent.
#[test]
fn a_cell_is_dropped_when_its_members_return_over_slow_links() {
    let (mut scene, address, lost) = lose(5, 1);
    let world = &mut scene.world;
    assert!(comes_true(world, |world| is_listed(world, address)), "it is not listed");
    world.set_links(Links { delay: Duration::from_millis(150), ..Links::default() });
    lost.iter().for_each(|node| world.restart(*node));
    world.settle();
    world.run_for(Duration::from_secs(22));
    assert!(world.honest_nodes().all(|(_, node)| node.stalls().is_empty()), "it stays listed");
}

#[test]
fn members_that_return_on_empty_disks_take_no_cell_off_the_list() {
    let (mut scene, address, lost) = lose(5, 1);
    let world = &mut scene.world;
    assert!(comes_true(world, |world| is_listed(world, address)), "it is not listed");
    let listers = world.honest_nodes().filter(|(_, node)| node.stalls().contains(&address));
    let listers = Vec::from_iter(listers.map(|(id, _)| id));
    lost.iter().for_each(|node| world.rollback(*node, MemoryStore::new()));
    let lists = |world: &World, id: &Id| world.node(*id).unwrap().stalls().contains(&address);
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
                .all(|it| !it.1.stalls().contains(&Address::of(&owner.public())))
    };
    let owner = (0..).map(Purse::secret).find(is_healthy).unwrap();
    // The datagram that each member sends at once is lost, and so is any for a lookup.
    let mut last_hints = std::collections::BTreeSet::new();
    scene.world.filter(move |envelope| match envelope.message {
        Message::Stalls(Word::Hint { id, .. }) if last_hints.insert((envelope.from, id)) => {
            Verdict::Drop
        }
        _ => Verdict::Pass,
    });
    let client = scene.world.client(scene.client);
    scene.world.block_on(scene.client, async move { client.prepare(&owner, 0).await }).unwrap();
    scene.world.run_for(Duration::from_millis(100));
    assert!(scene.world.client(scene.client).stalls().contains(&address), "the client has no list");
}

/// Stops all the nodes under a prefix of `depth` bits. Gives addresses all over it.
fn lose_prefix(world: &mut World, depth: u8, seed: u64) -> Vec<Address> {
    let address = |name| OneTimeKey(Purse::secret(name).public()).address();
    let prefix = Prefix::of(position_of(&address(seed)), depth);
    let roster = world.roster();
    let lost = Vec::from_iter(roster.live_under(prefix).iter().map(|it| world.id_of(&it.key)));
    assert!(lost.len() > 8);
    lost.into_iter().for_each(|node| world.crash(node.unwrap()));
    (seed..).map(address).filter(|it| prefix.contains(position_of(it))).take(32).collect()
}

#[test]
fn a_cell_is_listed_although_all_that_watched_its_members_are_lost_with_them() {
    for (seed, nodes, depth) in [(1, 60, 2), (2, 60, 1), (3, 24, 1)] {
        let mut scene = Scene::of(Plan { seed, nodes, ..Plan::default() });
        let world = &mut scene.world;
        let addresses = lose_prefix(world, depth, seed);
        world.run_for(Duration::from_secs(25));
        assert!(world.honest_nodes().all(|(_, node)| node.stalls().is_empty()));
        let are_listed = |world: &World| addresses.iter().all(|it| is_listed(world, *it));
        assert!(
            (0..50).any(|_| {
                world.run_for(Duration::from_secs(1));
                are_listed(world)
            }),
            "it is not listed"
        );
    }
}

/// Keys that no node lists.
fn healthy_keys(world: &World) -> impl Iterator<Item = OneTimeKey> {
    let keys = (0..).map(|name| OneTimeKey(Purse::secret(name).public()));
    keys.filter(|key| world.honest_nodes().all(|(_, node)| !node.stalls().contains(&key.address())))
}

async fn list_after_read(client: Client, key: OneTimeKey) -> Stalls {
    while client.read(key).await.is_err() {}
    // A list may come just after its answer.
    client.sleep(Duration::from_millis(20)).await;
    Stalls::clone(&client.stalls())
}

/// It takes up to 15 s to notice a silence, but the stall counts from the members' last word.
#[test]
fn a_dead_cell_is_listed_30_to_38_s_after_its_members_stop() {
    assert_listed_between(30, 38);
}

#[test]
#[should_panic(expected = "a node lists it late")] // Known bug: stall-listed-late
fn a_dead_cell_is_listed_half_a_minute_after_its_members_stop() {
    assert_listed_between(20, 30);
}

fn assert_listed_between(earliest_s: u64, latest_s: u64) {
    for (seed, nodes) in [(1, 10), (1, 12), (2, 30)] {
        let mut scene = Scene::of(Plan { seed, nodes, ..Plan::default() });
        let world = &mut scene.world;
        world.run_for(Duration::from_secs(20 + 2 * seed));
        let address = OneTimeKey(Purse::secret(seed).public()).address();
        world.group(address)[..3].to_vec().into_iter().for_each(|node| world.crash(node));
        world.run_for(Duration::from_secs(earliest_s));
        assert!(
            world.honest_nodes().all(|(_, node)| node.stalls().is_empty()),
            "it is listed early"
        );
        world.run_for(Duration::from_secs(latest_s - earliest_s));
        assert!(is_listed(world, address), "a node lists it late");
        let (client, key) = (world.client(scene.client), healthy_keys(world).next().unwrap());
        let list = world.block_on(scene.client, list_after_read(client, key));
        assert!(list.contains(&address), "it is listed late");
    }
}

/// Restarts the running nodes, `gap` apart, on stores that hold no list.
fn upgrade(world: &mut World, gap: Duration) {
    let nodes = Vec::from_iter(world.nodes().into_iter().filter(|node| world.is_running(*node)));
    for node in &nodes {
        world.crash(*node);
        let mut disk = world.disk(*node);
        disk.delete(Table(0), b"stalled cells");
        disk.sync().unwrap();
    }
    for node in nodes {
        world.restart(node);
        world.run_for(gap);
    }
}

/// Has new clients read healthy keys all through an upgrade and after it. Gives the list of each
/// that got an answer.
fn lists_shown(world: &mut World, dead: &[Address], gap: Duration) -> Vec<Stalls> {
    let keys = Vec::from_iter(healthy_keys(world).take(60));
    assert!(dead.iter().all(|address| is_listed(world, *address)));
    let reads = read_at_intervals(world, keys, Duration::from_secs(1));
    upgrade(world, gap);
    world.run_for(KNOWN_WITHIN);
    lists_of(reads)
}

/// Has a new client read each key, `interval` after the one before.
fn read_at_intervals(
    world: &mut World,
    keys: Vec<OneTimeKey>,
    interval: Duration,
) -> Vec<Task<Stalls>> {
    let read = |(key, turn)| {
        let id = world.add_client();
        let client = world.client(id);
        world.spawn(id, async move {
            client.sleep(interval * turn).await;
            list_after_read(client, key).await
        })
    };
    keys.into_iter().zip(1..).map(read).collect()
}

fn lists_of(mut reads: Vec<Task<Stalls>>) -> Vec<Stalls> {
    reads.iter_mut().map(|read| read.try_take().expect("a client is never served")).collect()
}

/// Whether `id` runs, and too few of its jurors do for it to finish starting.
fn lacks_jury(world: &World, id: Id) -> bool {
    let Some(node) = world.node(id) else { return false };
    let (roster, quorum, key) = (node.roster(), world.network().quorum(), world.peer(id).key);
    let nearest = roster.nearest(roster.get(&key).unwrap().position, quorum.size() + 1);
    let jurors = nearest.iter().filter(|seat| seat.key != key);
    let running = jurors.filter(|seat| world.is_running(world.id_of(&seat.key).unwrap()));
    running.count() < quorum.majority() - 1
}

#[test]
fn no_client_is_served_without_a_dead_cell_by_nodes_whose_last_release_stored_no_list() {
    for (count, seed, gap) in [(3, 1, 0), (3, 2, 500), (5, 3, 0), (7, 4, 100), (12, 1, 0)] {
        let mut scene = Scene::of(Plan { seed, nodes: 30, ..Plan::default() });
        let world = &mut scene.world;
        let mut dead = vec![OneTimeKey(Purse::secret(seed).public()).address()];
        match world.group(dead[0]).get(..count) {
            Some(lost) => lost.iter().for_each(|node| world.crash(*node)),
            None => dead = lose_prefix(world, 1, seed),
        }
        world.run_for(KNOWN_WITHIN + Duration::from_secs(30));
        for list in lists_shown(world, &dead, Duration::from_millis(gap)) {
            assert!(dead.iter().all(|it| list.contains(it)), "a dead cell came off a list");
        }
        // A node that has lost its jury cannot finish starting. It has no list, and serves no client.
        let juryless =
            Vec::from_iter(world.nodes().into_iter().filter(|it| lacks_jury(world, *it)));
        let is_kept = |(id, node): (Id, &Node)| {
            dead.iter().all(|it| node.stalls().contains(it))
                || juryless.contains(&id) && node.status().phase == Phase::Starting
        };
        let has_lapsed = comes_true(world, |it| !it.honest_nodes().all(is_kept));
        assert!(!has_lapsed, "a dead cell came off a node's list");
    }
}

#[test]
fn an_upgrade_of_a_healthy_network_shows_no_client_a_stall_and_delays_only_one_start() {
    for gap in [0, 300] {
        let mut scene = Scene::of(Plan { nodes: 30, ..Plan::default() });
        let lists = lists_shown(&mut scene.world, &[], Duration::from_millis(gap));
        assert!(lists.iter().all(Stalls::is_empty));

        let Scene { mut world, client } = scene;
        world.nodes().into_iter().for_each(|node| world.restart(node));
        let (reader, start) = (world.client(client), world.now());
        let key = OneTimeKey(Purse::secret(0).public());
        world.block_on(client, async move { reader.read(key).await }).unwrap();
        assert!(world.now() - start < Duration::from_secs(4));
    }
}

#[test]
fn upgraded_nodes_that_say_that_they_serve_answer_at_once() {
    let Scene { mut world, client } = Scene::of(Plan::default());
    upgrade(&mut world, Duration::ZERO);
    let all_serve = |world: &World| world.honest_nodes().all(|(_, it)| it.status().is_serving());
    assert!(comes_true(&mut world, all_serve));

    let (reader, start) = (world.client(client), world.now());
    let key = OneTimeKey(Purse::secret(0).public());
    world.block_on(client, async move { reader.read(key).await }).unwrap();
    assert!(world.now() - start < Duration::from_secs(2), "they said that they served");
}
