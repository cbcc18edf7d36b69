//! Copying a cell whose records nearly all lie at one address.

use std::time::Duration;

use thistle_crypto::hash;
use thistle_money::Address;
use thistle_node::{RECORDS, stored_row};
use thistle_protocol::inbox::NoteId;
use thistle_protocol::position_of;
use thistle_protocol::replication::{Item, Key, Kind};
use thistle_store::{Store, encode};
use thistle_world::{Links, World};

use crate::inboxes::note;
use crate::standbys::nearest;
use crate::{SOON, Scene};

const ROUND_TRIP: Duration = Duration::from_millis(200);

fn inbox(number: u32) -> Address {
    Address(hash("inbox", &number))
}

/// A fleet whose members and standbys hold `notes`, dealt out to so many inboxes.
fn holding(nodes: usize, notes: u32, inboxes: u32) -> World {
    let mut world = Scene::new(nodes).world;
    world.run_for(SOON);
    let holders = Vec::from_iter((0..inboxes).map(|it| nearest(&world, inbox(it), 9)));
    for node in world.nodes() {
        world.crash(node);
        let mut disk = world.disk(node);
        for number in (0..notes).filter(|it| holders[(it % inboxes) as usize].contains(&node)) {
            let note = Box::new(note(number));
            let key = Key { address: inbox(number % inboxes), kind: Kind::Note(NoteId::of(&note)) };
            disk.put(RECORDS, &encode(&key), stored_row(world.network().id(), &Item::Note(note)));
        }
        disk.sync().unwrap();
        world.restart(node);
    }
    world.settle();
    world.set_links(Links { delay: ROUND_TRIP / 2, ..Links::default() });
    world.run_for(SOON);
    world
}

fn repair_time(inboxes: u32) -> Duration {
    let mut world = holding(7, 10_000, inboxes);
    let (victim, start) = (world.nodes()[0], world.now());
    world.wipe(victim);
    world.run_for(ROUND_TRIP);
    world.settle();
    world.now() - start
}

#[test]
#[should_panic(expected = "one inbox is slow to copy")] // Known bug: one-long-inbox-slows-a-repair
fn a_repair_is_about_as_quick_if_all_notes_lie_in_one_inbox() {
    let [spread, dense] = [200, 1].map(repair_time);
    assert!(dense < 2 * spread, "one inbox is slow to copy: {dense:?}, and not {spread:?}");
}

/// Five of the first inbox's group retire. Returns the seconds for which under five members had it sealed.
fn stall_after_retirements(inboxes: u32) -> usize {
    let mut world = holding(12, 12_000, inboxes);
    let leavers = nearest(&world, inbox(0), 5);
    leavers.iter().for_each(|node| world.retire(*node));
    let is_stalled = |_: &u32| {
        world.run_for(Duration::from_secs(1));
        let nodes = world.group(inbox(0)).into_iter().filter_map(|id| world.node(id));
        nodes.filter(|node| node.sealed_group(position_of(&inbox(0))).is_some()).count() < 5
    };
    let seconds = (0..150).filter(is_stalled).count();
    assert!(leavers.iter().all(|node| world.has_retired(*node)));
    seconds
}

#[test]
#[should_panic(expected = "the cell stalls")] // Known bug: retirements-stall-a-cell-with-a-long-inbox
fn leavers_wait_for_successors_that_copy_a_long_inbox() {
    let [spread, dense] = [200, 1].map(stall_after_retirements);
    assert!(spread <= 5, "the control failed, with {spread} s");
    assert!(dense <= 5, "the cell stalls for {dense} s, and with short inboxes for {spread}");
}
