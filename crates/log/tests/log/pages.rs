//! Storing and fetching pages.

use std::cell::OnceCell;
use std::rc::Rc;

use std::collections::BTreeSet;

use thistle_log::{Error, MAX_ENTRY_BYTES, Reading};
use thistle_protocol::Request;
use thistle_world::{Plan, Width};

use crate::stage::{
    Copy, count, entry, keys, longest, lose, millis, page_slots, quarter, set_round_trip, world,
};

#[test]
fn a_restore_fetches_pages_side_by_side_and_about_once() {
    let world = &mut world(Plan::default());
    let (copy, watcher) = (Copy::new(world), Copy::watcher(world));
    world.finish(copy.stream(world, 0..600, 1100, millis(25)));
    watcher.learn_routes(world);
    set_round_trip(world, millis(100));
    let peeks = count(world, |sent| sent.is_peek() && sent.home.is_none());
    let (reading, took) = watcher.timed(world, async |log| log.read().await);
    println!("{took:?} {}", peeks.get());
    assert!(reading == Ok(Reading::default()) && watcher.entries() == copy.entries());
    assert!(took < millis(2000) && peeks.take() < 650, "pages came one by one, or twice");
    watcher.read(world).unwrap();
    assert_eq!(peeks.get(), 0);
}

#[test]
fn a_reader_holds_only_so_many_pages_while_it_waits_for_an_early_one() {
    let world = &mut world(Plan { nodes: 7, ..Plan::default() });
    let (copy, watcher) = (Copy::new(world), Copy::watcher(world));
    let mut first = BTreeSet::new();
    lose(world, move |sent| {
        let address = sent.request.address();
        first.extend((sent.home.is_none() && first.len() < 3).then_some(address));
        sent.is_peek() && first.contains(&address)
    });
    world.finish(copy.stream(world, 0..1000, 1100, millis(25)));
    let slots = page_slots(world);
    assert_eq!(watcher.read(world), Err(Error::Unavailable));
    let asked = slots.take().len();
    assert!((100..600).contains(&asked), "it asked {asked} slots, for 1,000 pages");
}

#[test]
fn a_reader_resumes_from_any_entry() {
    let world = &mut world(Plan::default());
    let (copy, mut watcher) = (Copy::new(world), Copy::watcher(world));
    let mut disks = Vec::new();
    for number in 0..150 {
        copy.append(world, entry(number, [600, 600, 600, 5000][number as usize % 4]));
        world.run_for(millis(20));
        disks.push(copy.disk.borrow().clone());
    }
    for disk in disks.into_iter().step_by(7) {
        watcher.disk.replace(disk);
        watcher.restart(world);
        watcher.read(world).unwrap();
        assert!(watcher.entries() == copy.entries());
    }
}

#[test]
fn no_head_names_a_page_that_only_one_cell_has() {
    let world = &mut world(Plan::default());
    let (copy, watcher) = (Copy::new(world), Copy::watcher(world));
    let first = Rc::new(OnceCell::new());
    let only = Rc::clone(&first);
    let stall = lose(world, move |sent| {
        sent.home.is_none() && sent.quarter() != *only.get_or_init(|| sent.quarter())
    });
    let stream = copy.stream(world, 0..10, 1100, millis(50));
    world.run_for(millis(20_000));
    assert_eq!(copy.entries().len(), 4, "a head named a page too soon");
    world.lift(stall);
    lose(world, move |sent| Some(&sent.quarter()) == first.get());
    watcher.read(world).unwrap();
    world.finish(stream);
    watcher.read(world).unwrap();
    assert!(watcher.entries() == copy.entries());
}

#[test]
fn pages_find_other_cells_when_two_of_theirs_are_stalled() {
    let world = &mut world(Plan::default());
    let (copy, watcher) = (Copy::new(world), Copy::watcher(world));
    let home = quarter(&keys(false).homes()[0]);
    let homeless = 6 - keys(false).homes().iter().map(quarter).sum::<u64>();
    lose(world, move |sent| [home, homeless].contains(&sent.quarter()));
    let times = world.finish(copy.stream(world, 0..40, 1100, millis(100)));
    assert!(longest(&times) < millis(14_000), "{times:?}");
    watcher.read(world).unwrap();
    assert!(watcher.entries() == copy.entries());
}

#[test]
fn a_page_that_no_cell_gives_is_never_skipped() {
    let world = &mut world(Plan::default());
    let (copy, restored) = (Copy::new(world), Copy::new(world));
    world.finish(copy.stream(world, 0..3, 1100, millis(50)));
    world.run_for(millis(1000));
    let slots = page_slots(world);
    copy.append(world, entry(3, 1100));
    world.run_for(millis(1000));
    let hidden = slots.take();
    world.finish(copy.stream(world, 4..6, 1100, millis(50)));
    let stall = lose(world, move |sent| hidden.contains(&sent.request.address()));
    assert_eq!(restored.read(world), Err(Error::Unavailable), "a page was skipped");
    assert_eq!(restored.confirm(world), Err(Error::Unavailable));
    assert_eq!(restored.entries().len(), 3);
    world.lift(stall);
    restored.confirm(world).unwrap();
    assert!(restored.entries() == copy.entries());
}

#[test]
fn the_largest_entry_is_stored_before_its_copy_bids() {
    let world = &mut world(Plan { nodes: 7, ..Plan::default() });
    let (copy, watcher) = (Copy::new(world), Copy::watcher(world));
    let large = Vec::from_iter((0..MAX_ENTRY_BYTES).map(|index| (index % 251) as u8));
    let bids = count(world, |sent| matches!(sent.request, Request::Prepare { .. }));
    let stall = lose(world, |sent| sent.home.is_none());
    let appending = copy.log.append(large.clone()).unwrap();
    world.run_for(millis(300));
    assert_eq!(bids.get(), 0, "it bid too soon");
    world.lift(stall);
    copy.timed(world, async move |_| appending.outcome().await.unwrap());
    watcher.read(world).unwrap();
    assert!(watcher.entries() == [large]);
}

#[test]
fn a_narrow_lossy_link_carries_large_pages_both_ways() {
    let world = &mut world(Plan::default());
    let (copy, watcher) = (Copy::new(world), Copy::watcher(world));
    set_round_trip(world, millis(60));
    let narrow = world.narrow(&[watcher.id], Width { kbit_per_s: 1000, queue: millis(500) });
    narrow.lose(0.02);
    world.finish(copy.stream(world, 0..1000, 2000, millis(0)));
    let (reading, took) = watcher.timed(world, async |log| log.read().await);
    println!("read 2 MB in {took:?}, {} offered", narrow.offered_bytes());
    assert!(reading.is_ok() && watcher.entries() == copy.entries());
    assert!(
        took < millis(50_000),
        "the link needs 18 s, and a page with a lost fragment comes again"
    );

    let narrow = world.narrow(&[copy.id], Width { kbit_per_s: 1000, queue: millis(500) });
    narrow.lose(0.02);
    let times = world.finish(copy.stream(world, 1000..1100, 2000, millis(0)));
    println!("wrote 200 KB in {:?}, {} offered", longest(&times), narrow.offered_bytes());
    assert!(longest(&times) < millis(150_000), "the link needs 37 s for 21 copies");

    narrow.set(Width { kbit_per_s: 200, queue: millis(500) });
    let took = copy.append(world, entry(0, 40_000));
    println!("wrote 40 KB in {took:?}");
    assert!(took > millis(15_000), "no piece outlasted the client's patience");
}

/// Run it with `--ignored --nocapture`, and watch the memory.
#[test]
#[ignore = "a measurement that takes a minute"]
fn a_restore_of_two_million_entries() {
    let world = &mut world(Plan { nodes: 7, ..Plan::default() });
    let (copy, watcher) = (Copy::new(world), Copy::watcher(world));
    for round in 0..200 {
        world.finish(copy.stream(world, round * 10_000..(round + 1) * 10_000, 20, millis(0)));
    }
    set_round_trip(world, millis(80));
    let started = std::time::Instant::now();
    let (reading, took) = watcher.timed(world, async |log| log.read().await);
    println!("{took:?} simulated, {:?} of real time", started.elapsed());
    assert!(reading.is_ok() && watcher.entries() == copy.entries());
}
