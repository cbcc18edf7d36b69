//! Leaders with long heads, many of them under way, and pages that lag behind.

use thistle_log::Reading;
use thistle_world::{Plan, Verdict};

use crate::stage::{Copy, entry, judge, millis, set_round_trip, world};

/// Pages are slow or lost, and so is one home. The leader dies at each point of a page's way.
#[test]
fn a_busy_leader_that_dies_at_any_moment_leaves_all_that_it_has_folded() {
    let mut long_rounds = 0;
    for round in 0..24 {
        let world = &mut world(Plan { seed: round, nodes: 7, ..Plan::default() });
        let first = Copy::appender(world);
        let second = if round % 2 == 0 { Copy::appender(world) } else { Copy::new(world) };
        set_round_trip(world, millis(100));
        first.confirm(world).unwrap();
        let (from, lost_home) = (first.id, Some(round as usize % 4));
        judge(world, move |sent| match sent.home {
            None if sent.from == from && round % 3 == 0 => Verdict::Drop,
            None if sent.from == from => Verdict::Delay(millis(150 * (round % 3))),
            home if home == lost_home && sent.from == from => Verdict::Drop,
            _ => Verdict::Pass,
        });
        let sent = Vec::from_iter((0..40 + round).map(|number| entry(number, 700)));
        for entry in &sent {
            first.log.append(entry.clone()).unwrap();
            world.run_for(millis(15));
        }
        world.crash(first.id);
        long_rounds += usize::from(first.entries().len() >= 16);
        // The heads and pages that are under way now race with the next turn.
        second.append(world, entry(u64::MAX, 8));
        world.run_for(millis(1000));
        let (watcher, mut entries) = (Copy::watcher(world), second.entries());
        assert_eq!(watcher.read(world), Ok(Reading::default()));
        assert!(watcher.entries() == entries, "the copies differ in round {round}");
        entries.pop();
        assert!(sent.starts_with(&entries) && entries.starts_with(&first.entries()), "{round}");
    }
    assert!(long_rounds >= 12, "only {long_rounds} leaders came to long heads");
}

/// The pages that its reading waits for are another copy's.
#[test]
fn a_leader_that_has_not_heard_of_its_successor_reads_that_ones_pages() {
    let world = &mut world(Plan { nodes: 7, ..Plan::default() });
    let (first, second) = (Copy::appender(world), Copy::appender(world));
    first.append(world, entry(0, 8));
    world.run_for(millis(2000));
    world.finish(second.stream(world, 1..60, 700, millis(15)));
    second.finish(world);
    let (reading, took) = first.timed(world, async |log| log.read().await);
    assert_eq!(reading, Ok(Reading::default()));
    assert!(first.entries() == second.entries() && took < millis(100), "{took:?}");
}
