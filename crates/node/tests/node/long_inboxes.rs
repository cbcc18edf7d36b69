//! Copying a cell whose records nearly all lie at one address.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use thistle_crypto::{SecretKey, hash};
use thistle_money::Address;
use thistle_node::{RECORDS, stored_row};
use thistle_protocol::inbox::{Clearance, NoteId};
use thistle_protocol::replication::{Answer, Item, Key, Kind, Message as Copying, Query};
use thistle_protocol::{Message, Notice, position_of};
use thistle_store::{Store, encode};
use thistle_world::{Filter, Id, Links, Verdict, World};

use crate::inboxes::note;
use crate::long_cells::crash_and_lose_cursors;
use crate::standbys::nearest;
use crate::{SOON, Scene, item};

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
fn leavers_wait_for_successors_that_copy_a_long_inbox() {
    let [spread, dense] = [200, 1].map(stall_after_retirements);
    assert!(spread <= 5, "the control failed, with {spread} s");
    assert!(dense <= 5, "the cell stalls for {dense} s, and with short inboxes for {spread}");
}

fn is_sealed(world: &World, node: Id, address: Address) -> bool {
    world.node(node).is_some_and(|node| node.sealed_group(position_of(&address)).is_some())
}

/// Seven nodes that hold `items`, none of which is in a log.
fn planted(items: &[(Key, Item)]) -> World {
    let mut world = holding(7, 0, 1);
    for node in world.nodes() {
        world.crash(node);
        let mut disk = world.disk(node);
        for (key, item) in items {
            disk.put(RECORDS, &encode(key), stored_row(world.network().id(), item));
        }
        disk.sync().unwrap();
        world.restart(node);
    }
    world.settle();
    world
}

fn notes(count: u32) -> Vec<(Key, Item)> {
    let keyed = |note| {
        (Key { address: inbox(0), kind: Kind::Note(NoteId::of(&note)) }, Item::Note(Box::new(note)))
    };
    let mut notes = Vec::from_iter((0..count).map(note).map(keyed));
    notes.sort_by_key(|(key, _)| *key);
    notes
}

fn assert_holds(world: &World, node: Id, items: &[(Key, Item)]) {
    let is_held = |(key, _): &&(Key, Item)| item(world, node, key.address, key.kind).is_some();
    assert_eq!(items.iter().filter(is_held).count(), items.len());
}

/// Wipes a node, and returns the round trips until it serves again, and the bytes of chunks that it was sent.
fn repair(world: &mut World, items: &[(Key, Item)]) -> (u32, usize) {
    let (victim, start, bytes) = (world.nodes()[0], world.now(), Rc::new(Cell::new(0)));
    let tap = Rc::clone(&bytes);
    world.filter(move |sent| {
        if let Message::Replication(Copying::Answer { body, .. }) = &sent.message
            && let Answer::Chunk { items: Some(items), .. } = body
        {
            tap.update(|bytes| bytes + items.len());
        }
        Verdict::Pass
    });
    world.wipe(victim);
    world.run_for(ROUND_TRIP);
    world.settle();
    assert_holds(world, victim, items);
    ((world.now() - start).div_duration_f64(ROUND_TRIP) as u32, bytes.get())
}

/// One after another, the chunks take 1,400 round trips.
#[test]
fn the_notes_of_a_long_inbox_come_about_once_and_many_chunks_at_a_time() {
    let notes = notes(40_000);
    let (round_trips, bytes) = repair(&mut planted(&notes), &notes);
    let all = borsh::object_length(&notes).unwrap();
    assert!(round_trips < 150 && bytes < all * 11 / 10, "{round_trips}, and {bytes} of {all}");
}

/// They stay when the notes have gone. One after another, their chunks take 375 round trips.
#[test]
fn so_do_its_clearances() {
    let (network, owner) = (Scene::new(7).world.network().id(), SecretKey::from_seed(&[1; 32]));
    let clearances = Vec::from_iter((0..3000_u128).map(|number| {
        let ids = (0..256).map(|it| NoteId((256 * number + it).to_be_bytes())).collect();
        let clearance = Clearance::new(network, &owner, ids);
        let key =
            Key { address: Address::of(&owner.public()), kind: Kind::Clearance(clearance.id()) };
        (key, Item::Clearance(clearance))
    }));
    let (round_trips, _) = repair(&mut planted(&clearances), &clearances);
    assert!(round_trips < 100, "{round_trips}");
}

/// One after another, the pages take 200 round trips.
#[test]
fn a_long_inbox_is_compared_many_pages_at_a_time() {
    let mut world = planted(&notes(100_000));
    let (node, start) = (world.nodes()[0], world.now());
    crash_and_lose_cursors(&mut world, node);
    world.restart(node);
    assert!(world.run_until(10 * SOON, |world| is_sealed(world, node, inbox(0))));
    assert!(world.now() - start < 60 * ROUND_TRIP, "{:?}", world.now() - start);
}

#[test]
fn a_node_seals_only_once_every_stripe_of_an_inbox_is_compared() {
    let notes = notes(20_000);
    let mut world = planted(&notes);
    let (node, lacking) = (world.nodes()[0], notes[9000].0);
    crash_and_lose_cursors(&mut world, node);
    let mut disk = world.disk(node);
    disk.delete(RECORDS, &encode(&lacking));
    disk.sync().unwrap();
    let (beyond, last) = (Rc::new(Cell::new(false)), notes[19_000].0);
    let tap = Rc::clone(&beyond);
    let gap = world.filter(move |sent| match &sent.message {
        Message::Replication(Copying::Answer {
            body: Answer::Range { entries, through }, ..
        }) if sent.to == node => {
            tap.set(tap.get() || *through > Some(last));
            if entries.iter().any(|it| it.key == lacking) { Verdict::Drop } else { Verdict::Pass }
        }
        _ => Verdict::Pass,
    });
    world.restart(node);
    let has_sealed = world.run_until(3 * SOON, |world| is_sealed(world, node, inbox(0)));
    assert!(!has_sealed, "it seals with a gap");
    assert!(beyond.get(), "no later stripe was compared");
    world.lift(gap);
    assert!(world.run_until(3 * SOON, |world| is_sealed(world, node, inbox(0))));
    assert_holds(&world, node, &notes);
}

#[test]
fn a_copy_of_a_long_inbox_goes_on_quickly_through_crashes_of_the_copier() {
    let notes = notes(60_000);
    let mut world = planted(&notes);
    let (victim, start) = (world.nodes()[0], world.now());
    world.wipe(victim);
    for _ in 0..3 {
        let copied = |world: &World| world.node(victim).map_or(0, |node| node.counters().copied);
        assert!(world.run_until(6 * SOON, |world| copied(world) >= 12_000));
        world.crash(victim);
        world.restart(victim);
    }
    world.settle();
    assert_holds(&world, victim, &notes);
    assert!(world.now() - start < 400 * ROUND_TRIP, "{:?}", world.now() - start);
}

/// No node but `holders` gets anywhere with the first inbox.
fn slow_copies(world: &mut World, holders: Vec<Id>) -> Filter {
    world.filter(move |sent| match &sent.message {
        Message::Replication(Copying::Query(
            _,
            Query::Chunk { cell, .. } | Query::Range { cell, .. },
        )) if cell.contains(position_of(&inbox(0))) && !holders.contains(&sent.from) => {
            Verdict::Drop
        }
        _ => Verdict::Pass,
    })
}

#[test]
fn no_number_of_retirements_stalls_a_cell_however_long_its_copies_take() {
    for (nodes, count) in [(12, 5), (16, 7), (18, 9)] {
        let mut world = holding(nodes, 1000, 1);
        let (leavers, holders) = (nearest(&world, inbox(0), count), nearest(&world, inbox(0), 9));
        let slowness = slow_copies(&mut world, holders);
        leavers.iter().for_each(|node| world.retire(*node));
        let mut stalled_s = 0;
        for _ in 0..900 {
            world.run_for(Duration::from_secs(1));
            let group = world.group(inbox(0)).into_iter();
            stalled_s +=
                usize::from(group.filter(|it| is_sealed(&world, *it, inbox(0))).count() < 5);
        }
        assert!(stalled_s <= 5, "{count} leavers stall the cell for {stalled_s} s");
        world.lift(slowness);
        let have_gone = |world: &World| leavers.iter().all(|node| world.has_retired(*node));
        assert!(world.run_until(30 * SOON, have_gone));
    }
}

#[test]
fn two_liars_that_copy_for_ever_hold_a_leaver_for_a_minute() {
    let mut world = holding(12, 0, 1);
    let near = nearest(&world, inbox(0), 8);
    let (leaver, liars) = (near[0], [near[1], near[7]]);
    let ready = Message::Notice(Notice::StandingBy { is_ready: true });
    world.filter(move |sent| match liars.contains(&sent.from) && sent.message == ready {
        true => Verdict::Drop,
        false => Verdict::Pass,
    });
    let start = world.now();
    world.retire(leaver);
    while !world.has_retired(leaver) && world.now() - start < 10 * SOON {
        let copying = Message::Notice(Notice::StandingBy { is_ready: false });
        liars.iter().for_each(|liar| world.send(*liar, leaver, copying.clone()));
        world.run_for(ROUND_TRIP);
    }
    let waited_s = (world.now() - start).as_secs();
    assert!((60..80).contains(&waited_s), "{waited_s}");
}
