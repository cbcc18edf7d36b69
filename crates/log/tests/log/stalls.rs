//! Cells that do not answer.

use thistle_client::Stalls;
use thistle_log::{Error, Outcome, Reading};
use thistle_world::Plan;

use crate::stage::{
    Copy, count, entry, keys, longest, lose, members, millis, page_slots, quarter, set_round_trip,
    world,
};

#[test]
fn a_fresh_command_loses_no_time_to_any_one_stalled_quarter() {
    for stalled in 0..4 {
        let world = &mut world(Plan { nodes: 40, ..Plan::default() });
        let mut copies = [Copy::new(world), Copy::new(world)];
        copies.iter().for_each(|copy| copy.learn_routes(world));
        lose(world, move |sent| sent.quarter() == stalled);
        set_round_trip(world, millis(20));
        for number in 0..12 {
            // It fetches the other's page, and stores one.
            let copy = &mut copies[number as usize % 2];
            let took = copy.append(world, entry(number, 1500)) + copy.finish(world);
            assert!(took < millis(180), "it waited for a stalled cell: {took:?} in run {number}");
            copy.restart(world);
        }
    }
}

#[test]
fn a_leader_goes_on_when_the_members_of_a_home_die() {
    // The first moment is that of a head to all three homes, and the second lies between two such.
    for (home, dies_at) in (0..3).flat_map(|home| [(home, 1000), (home, 1150)]) {
        let world = &mut world(Plan { nodes: 60, ..Plan::default() });
        let (copy, watcher) = (Copy::new(world), Copy::watcher(world));
        let stream = copy.stream(world, 0..400, 100, millis(10));
        world.run_for(millis(dies_at));
        members(world, home).into_iter().for_each(|member| world.crash(member));
        let times = world.finish(stream);
        assert!(longest(&times[50..]) < millis(150), "it waited for a dead home");
        assert!(longest(&times[150..]) < millis(20), "it kept asking a dead home");
        assert_eq!(watcher.read(world), Ok(Reading::default()));
        assert_eq!(watcher.entries().len(), 400);
    }
}

#[test]
fn pages_keep_out_of_a_listed_cell_and_a_restore_works_beside_it() {
    let world = &mut world(Plan { nodes: 40, ..Plan::default() });
    let home = keys(false).homes()[0];
    members(world, 0)[..3].iter().for_each(|member| world.crash(*member));
    world.run_for(millis(120_000));
    let (copy, restored) = (Copy::new(world), Copy::new(world));
    copy.confirm(world).unwrap();
    let stalls = Stalls::clone(&world.client(copy.id).stalls());
    assert!(stalls.contains(&home));
    let slots = page_slots(world);
    world.finish(copy.stream(world, 0..20, 1100, millis(50)));
    world.run_for(millis(1000));
    assert!(slots.take().len() > 55, "pages were sent to a listed cell");
    restored.confirm(world).unwrap();
    assert!(restored.entries() == copy.entries());
}

#[test]
fn with_two_homes_stalled_all_is_unknown_until_one_is_back() {
    let world = &mut world(Plan::default());
    let (copy, other) = (Copy::new(world), Copy::new(world));
    copy.append(world, entry(0, 8));
    let stall = lose(world, |sent| sent.home.is_some_and(|home| home > 0));
    let appending = copy.log.append(entry(1, 8)).unwrap();
    world.run_for(millis(1100));
    assert!(!copy.log.is_leading(), "it leads in an outage");
    for copy in [&copy, &other] {
        let (results, took) = copy
            .timed(world, async |log| futures_util::future::join(log.read(), log.confirm()).await);
        assert_eq!(results, (Err(Error::Unavailable), Err(Error::Unavailable)));
        assert!(took < millis(19_000));
    }
    assert!(copy.finish(world) < millis(500));
    assert_eq!(copy.entries().len(), 1);
    world.lift(stall);
    lose(world, |sent| sent.home == Some(1));
    assert_eq!(copy.timed(world, async move |_| appending.outcome().await).0, Ok(Outcome::Decided));
    assert_eq!(copy.entries(), [entry(0, 8), entry(1, 8)]);
}

#[test]
fn each_home_has_a_head_within_a_second_and_when_a_command_finishes() {
    let world = &mut world(Plan::default());
    let copy = Copy::new(world);
    copy.confirm(world).unwrap();
    let heads =
        [0, 1, 2].map(|home| count(world, move |it| it.is_accept() && it.home == Some(home)));
    let all_had_one = || heads.each_ref().map(|count| count.take() > 0) == [true; 3];
    world.finish(copy.stream(world, 0..10, 8, millis(100)));
    assert!(all_had_one(), "a home was left out under a steady load");
    copy.append(world, entry(10, 8));
    world.run_for(millis(1000));
    assert!(all_had_one(), "a home was left out when idle");
    copy.append(world, entry(11, 8));
    copy.finish(world);
    assert!(all_had_one(), "a home was left out at the end");
}

#[test]
fn a_backup_is_whole_only_once_the_third_home_has_all_that_is_folded() {
    let world = &mut world(Plan { nodes: 40, ..Plan::default() });
    let (writer, reader) = (Copy::new(world), Copy::new(world));
    let silent = lose(world, |it| it.home == Some(2));
    writer.append(world, entry(0, 8));
    reader.read(world).unwrap();
    for copy in [&writer, &reader] {
        let backup = copy.timed(world, async |log| log.back_up().await).0;
        assert_eq!(backup, Err(Error::Unavailable), "a home was left out");
    }
    world.lift(silent);
    let heads = count(world, |it| it.is_accept() && it.home == Some(2));
    assert_eq!(reader.timed(world, async |log| log.back_up().await).0, Ok(()));
    assert!(heads.get() >= 7);
}

#[test]
fn a_backup_passes_a_bid_that_only_the_third_home_has() {
    let world = &mut world(Plan { nodes: 40, ..Plan::default() });
    let (copy, mut rival) = (Copy::new(world), Copy::new(world));
    copy.append(world, entry(0, 8));
    world.run_for(millis(10_000));
    let (id, log) = (rival.id, rival.log.clone());
    lose(world, move |it| it.from == id && it.home != Some(2));
    let _bidding = world.spawn(id, async move { log.lead().await });
    world.run_for(millis(2000));
    rival.restart(world);
    copy.append(world, entry(1, 8));
    assert_eq!(copy.timed(world, async |log| log.back_up().await).0, Ok(()));
}

#[test]
fn the_homes_of_any_log_lie_in_three_quarters() {
    for seed in 0..50u8 {
        let keys = thistle_log::Keys { secret: thistle_crypto::Hash([seed; 32]), ..keys(false) };
        let [first, second, third] = keys.homes().map(|home| quarter(&home));
        assert!(first != second && second != third && first != third, "two share a quarter");
    }
}

#[test]
fn one_group_of_seven_with_two_members_down_keeps_a_log() {
    let world = &mut world(Plan { nodes: 7, ..Plan::default() });
    world.nodes()[..2].iter().for_each(|node| world.crash(*node));
    let (copy, watcher) = (Copy::new(world), Copy::watcher(world));
    let times = world.finish(copy.stream(world, 0..500, 300, millis(2)));
    assert!(longest(&times[400..]) < millis(100));
    assert_eq!(watcher.read(world), Ok(Reading::default()));
    assert_eq!(watcher.entries(), copy.entries());
}
