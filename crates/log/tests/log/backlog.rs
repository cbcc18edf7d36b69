//! Entries that nobody waits for.

use std::ops::Range;

use thistle_log::{Appending, Kind, Priority};
use thistle_world::{PATIENCE, Plan, Width, World};

use crate::stage::{Copy, count, entry, millis, set_round_trip, world};

const BYTES: usize = 600;

/// A copy that holds the turn.
fn scene() -> (World, Copy) {
    let mut world = world(Plan { nodes: 7, ..Plan::default() });
    set_round_trip(&mut world, millis(80));
    let copy = Copy::appender(&mut world);
    copy.confirm(&mut world).unwrap();
    (world, copy)
}

fn pile_up(copy: &Copy, numbers: Range<u64>) -> Vec<Appending> {
    let append = |it| copy.log.append_as(entry(it, BYTES), Kind::Fact, Priority::Backlog).unwrap();
    numbers.map(append).collect()
}

fn await_all(world: &mut World, entries: &[Appending]) {
    assert!(world.run_until(PATIENCE, |_| entries.iter().rev().all(Appending::has_ended)));
}

#[test]
fn a_caller_waits_for_about_a_page_of_a_backlog_on_a_narrow_link() {
    let (world, copy) = &mut scene();
    world.narrow(&[copy.id], Width { kbit_per_s: 8000, queue: millis(1000) });
    let backlog = pile_up(copy, 0..2000);
    for number in 0..5 {
        world.run_for(millis(1000));
        let took = copy.append(world, entry(number, 8));
        assert!(took < millis(2500), "it waited behind the backlog for {took:?}");
    }
    await_all(world, &backlog);
    let logged = Vec::from_iter(copy.entries().into_iter().filter(|it| it.len() == BYTES));
    assert!(logged == Vec::from_iter((0..2000).map(|it| entry(it, BYTES))), "its order is lost");
}

#[test]
fn a_backlog_costs_an_entry_of_the_same_moment_no_round_trip() {
    let (world, copy) = &mut scene();
    pile_up(copy, 0..100);
    assert!(copy.append(world, entry(0, 8)) < millis(100), "it waited for a page");
}

#[test]
fn what_is_brought_forward_is_passed_no_more_and_is_logged_once() {
    let (world, copy) = &mut scene();
    let backlog = pile_up(copy, 0..500);
    copy.log.bring_forward(&backlog[400]);
    copy.append(world, entry(0, 8));
    copy.log.bring_forward(&backlog[1]);
    copy.log.bring_all_forward();
    copy.append(world, entry(1, 8));
    let entries = copy.entries();
    assert!(entries[..2] == [entry(400, BYTES), entry(0, 8)]);
    assert!(entries.len() == 502 && entries[501] == entry(1, 8));
}

#[test]
fn a_backlog_passes_no_earlier_entry() {
    let (world, copy) = &mut scene();
    copy.log.append(entry(0, 100_000)).unwrap();
    await_all(world, &pile_up(copy, 0..10));
    assert!(copy.entries()[0] == entry(0, 100_000));
}

#[test]
fn a_backlog_moves_however_many_callers_wait() {
    let (world, copy) = &mut scene();
    let backlog = pile_up(copy, 0..1000);
    (0..10_000).for_each(|number| drop(copy.log.append(entry(number, BYTES + 8))));
    await_all(world, &backlog);
    assert!(copy.entries().len() < 5000, "it was starved");
}

#[test]
fn upkeep_leaves_the_turn_to_a_leader_that_does_its_work_but_not_for_good() {
    let (world, leader) = &mut scene();
    let standby = Copy::appender(world);
    standby.read(world).unwrap();
    let (id, own) = (standby.id, pile_up(&standby, 0..1001));
    let bids = count(world, move |sent| sent.from == id && !sent.is_peek());
    let seen = own.clone();
    standby.observe(move |first, entries| {
        seen[first as usize..][..entries.len()].iter().for_each(Appending::take_as_decided)
    });
    world.finish(leader.stream(world, 0..1000, BYTES, millis(10)));
    assert_eq!(bids.get(), 0, "it took the turn");
    world.run_for(millis(3500));
    assert!(own[1000].has_ended() && standby.entries().len() == 1001);
}
