//! Who leads when.

use std::time::Duration;

use thistle_client::Task;
use thistle_crypto::hash;
use thistle_log::{Appending, Error, Log};
use thistle_world::{Plan, Verdict, World};

use crate::stage::{
    Clock, Copy, EPOCH_MS, count, entry, judge, longest, lose, millis, set_round_trip, world,
};

const TRUE: Clock = |ms| EPOCH_MS + ms;

fn copies<const N: usize>(round_trip: u64, clocks: [Clock; N]) -> (World, [Copy; N]) {
    copies_in(round_trip, round_trip, clocks)
}

fn copies_in<const N: usize>(seed: u64, round_trip: u64, clocks: [Clock; N]) -> (World, [Copy; N]) {
    let mut world = world(Plan { seed, ..Plan::default() });
    let copies = clocks.map(|clock| {
        let mut copy = Copy::new(&mut world);
        copy.clock.set(clock);
        copy.restart(&mut world);
        copy.learn_routes(&mut world);
        copy
    });
    set_round_trip(&mut world, millis(round_trip));
    (world, copies)
}

/// Leads, drafts and appends without a pause, as a busy wallet does. Gives its longest wait.
fn keep_busy(world: &World, copy: &Copy, first: u64, time: Duration) -> Task<Duration> {
    keep_busy_with(Log::append, world, copy, first, time)
}

fn keep_busy_with(
    append: fn(&Log, Vec<u8>) -> Result<Appending, Error>,
    world: &World,
    copy: &Copy,
    first: u64,
    time: Duration,
) -> Task<Duration> {
    let (client, log) = (world.client(copy.id), copy.log.clone());
    world.spawn(copy.id, async move {
        let (end, mut waits) = (client.now() + time, Vec::new());
        while client.now() < end {
            let started = client.now();
            log.lead().await.unwrap();
            append(&log, entry(first + waits.len() as u64, 400)).unwrap().outcome().await.unwrap();
            waits.push(client.now() - started);
        }
        longest(&waits)
    })
}

fn longest_wait(round_trip: u64, clocks: [Clock; 3]) -> Duration {
    let (world, copies) = &mut copies(round_trip, clocks);
    longest_wait_of(world, copies)
}

fn longest_wait_of(world: &mut World, copies: &[Copy; 3]) -> Duration {
    let tasks =
        [0, 1, 2].map(|it| keep_busy(world, &copies[it], (it as u64) << 32, millis(30_000)));
    longest(&tasks.map(|task| world.finish(task)))
}

#[test]
fn none_of_three_busy_copies_waits_5_s() {
    for round_trip in [20, 30, 40, 50, 100, 120, 250] {
        assert!(longest_wait(round_trip, [TRUE; 3]) < millis(5000), "a copy starved");
    }
}

#[test]
fn none_of_three_copies_with_streams_of_pages_waits_5_s() {
    let (world, copies) = &mut copies(250, [TRUE; 3]);
    let numbers = |index: usize| (index as u64) << 32..((index as u64) << 32) + 6000;
    let tasks = [0, 1, 2].map(|it| copies[it].stream(world, numbers(it), 150, millis(5)));
    for task in tasks {
        let times = (0..).zip(world.finish(task));
        let decided_at = Vec::from_iter(times.map(|(index, took)| millis(5) * index + took));
        let waits = Vec::from_iter(decided_at.windows(2).map(|pair| pair[1] - pair[0]));
        assert!(longest(&waits).max(decided_at[0]) < millis(5000));
    }
}

#[test]
fn far_copies_still_get_their_turns() {
    assert!(longest_wait(600, [TRUE; 3]) < millis(12_000), "a copy starved");
}

/// Each of four worlds gives its longest wait.
fn far_waits(round_trip: u64) -> [Duration; 4] {
    [0, 1, 2, 3].map(|seed| {
        let (world, copies) = &mut copies_in(seed, round_trip, [TRUE; 3]);
        longest_wait_of(world, copies)
    })
}

/// A turn takes up to three round trips, and each copy waits for three turns and its own entry.
#[test]
fn far_copies_take_their_turns_in_a_ring() {
    for round_trip in [600, 700, 800] {
        let waits = far_waits(round_trip);
        assert!(longest(&waits) < millis(round_trip * 21 / 2), "a copy missed its turn: {waits:?}");
    }
}

#[test]
#[should_panic(expected = "a copy starved")] // Known bug: far-copies-wait-over-5-s
fn none_of_three_far_copies_waits_5_s() {
    for round_trip in [600, 700, 800] {
        assert!(longest(&far_waits(round_trip)) < millis(5000), "a copy starved");
    }
}

/// A number under 1,000.
fn dice(seed: u64, throw: u64) -> u64 {
    let [low, high, ..] = hash("test", &(seed, throw)).0;
    u64::from(u16::from_le_bytes([low, high])) % 1000
}

fn lose_each_way(world: &mut World, copy: &Copy, percent: u64) {
    let (id, seed, mut sent) = (copy.id, world.client(copy.id).random_u64(), 0);
    world.filter(move |envelope| {
        sent += 1;
        let is_its = envelope.from == id || envelope.to == id;
        if is_its && dice(seed, sent) < percent * 10 { Verdict::Drop } else { Verdict::Pass }
    });
}

/// The longest wait of a copy that writes now and then, while two others lose 40% each way.
fn wait_beside_lossy_copies(seed: u64, round_trip: u64) -> Duration {
    let (world, copies) = &mut copies_in(seed, round_trip, [TRUE; 3]);
    let (healthy, lossy) = copies.split_first().unwrap();
    for copy in lossy {
        // In half the worlds they know their links as good ones.
        if seed.is_multiple_of(2) {
            copy.confirm(world).unwrap();
        }
        lose_each_way(world, copy, 40);
    }
    for (number, copy) in (1..).zip(lossy) {
        drop(keep_busy(world, copy, number << 32, millis(60_000)));
    }
    let (end, mut waits) = (world.now() + millis(60_000), Vec::new());
    while world.now() < end {
        let number = waits.len() as u64;
        world.run_for(millis(dice(seed, number) * 2));
        waits.push(world.finish(keep_busy(world, healthy, number, millis(1))));
    }
    longest(&waits)
}

#[test]
fn two_copies_on_lossy_links_keep_a_third_waiting_under_5_s() {
    for (seed, round_trip) in (0..).zip([2, 2, 100, 100, 250, 250]) {
        let wait = wait_beside_lossy_copies(seed, round_trip);
        assert!(wait < millis(5000), "a copy starved for {wait:?} in world {seed}");
    }
}

#[test]
fn nor_do_two_sound_copies_starve_a_lossy_one() {
    let (world, copies) = &mut copies(20, [TRUE; 3]);
    lose_each_way(world, &copies[0], 20);
    assert!(longest_wait_of(world, copies) < millis(5000), "a copy starved");
}

#[test]
fn none_of_three_copies_busy_with_traceable_entries_waits_5_s_or_bids_without_pause() {
    for round_trip in [20, 100, 250] {
        let (world, copies) = &mut copies(round_trip, [TRUE; 3]);
        let bids = count(world, |sent| !sent.is_accept() && !sent.is_peek());
        let tasks = [0, 1, 2].map(|it| {
            let first = (it as u64) << 32;
            keep_busy_with(Log::append_traceable, world, &copies[it], first, millis(30_000))
        });
        assert!(longest(&tasks.map(|task| world.finish(task))) < millis(5000), "a copy starved");
        assert!(bids.get() < 30 * 3 * 21, "the copies duelled: {}", bids.get());
    }
}

#[test]
fn wrong_clocks_starve_nobody() {
    let clocks: [[Clock; 3]; 5] = [
        [TRUE, |ms| EPOCH_MS + ms + 3_600_400, |ms| ms],
        [|_| EPOCH_MS, |_| EPOCH_MS, |_| 0],
        [TRUE, |ms| EPOCH_MS + ms + ms / 4000 % 2 * 90_000, |ms| EPOCH_MS - ms],
        [TRUE, |_| u64::MAX, |ms| (1 << 31) * 1000 - 8000 + ms],
        [TRUE, TRUE, |ms| EPOCH_MS + ms * 10],
    ];
    for (case, clocks) in clocks.into_iter().enumerate() {
        assert!(longest_wait(100, clocks) < millis(5000), "a copy starved in case {case}");
    }
}

#[test]
fn a_stream_of_commands_does_not_starve_a_server() {
    let (world, [server, command]) = &mut copies(20, [TRUE; 2]);
    let mut busy = keep_busy(world, server, 1 << 32, millis(10_000));
    for number in 0.. {
        assert!(command.append(world, entry(number, 100)) < millis(2500));
        command.restart(world);
        if let Some(wait) = busy.try_take() {
            return assert!(wait < millis(2500), "{wait:?}");
        }
    }
}

#[test]
fn a_copy_that_dies_as_it_wins_costs_the_next_3_s_at_most() {
    let (world, [dead, next]) = &mut copies(20, [TRUE, |ms| ms]);
    dead.timed(world, async |log| log.lead().await.unwrap());
    world.crash(dead.id);
    assert!(next.append(world, entry(0, 8)) < millis(3200));
}

#[test]
fn a_caller_that_gives_up_on_leading_bids_no_more() {
    let (world, [holder, other]) = &mut copies(20, [TRUE, |ms| ms]);
    holder.append(world, entry(1, 8));
    let client = world.client(other.id);
    let (led, _) =
        other.timed(world, async move |log| client.timeout(millis(200), log.lead()).await);
    assert_eq!(led, None);
    world.run_for(millis(5000));
    assert!(holder.append(world, entry(0, 8)) < millis(30) && !other.log.is_leading());
}

#[test]
fn a_copy_whose_clock_is_behind_does_not_wait_out_a_long_reign() {
    let (world, [holder, late]) = &mut copies(20, [TRUE, |ms| ms]);
    holder.confirm(world).unwrap();
    world.run_for(millis(30_000));
    drop(keep_busy(world, holder, 1, millis(60_000)));
    world.run_for(millis(100));
    assert!(late.append(world, entry(0, 8)) < millis(3500), "a copy starved");
}

#[test]
fn nor_does_it_make_a_bid_that_the_leader_takes_for_long_over() {
    let (world, [holder, late]) = &mut copies(20, [TRUE, |ms| ms]);
    holder.confirm(world).unwrap();
    world.run_for(millis(30_000));
    drop(keep_busy(world, holder, 1, millis(60_000)));
    world.run_for(millis(100));
    late.read(world).unwrap();
    let id = holder.id;
    let counter_bids =
        count(world, move |sent| sent.from == id && !sent.is_accept() && !sent.is_peek());
    late.append(world, entry(0, 30_000));
    assert_eq!(counter_bids.get(), 0, "its turn was cut short");
}

#[test]
fn small_entries_do_not_give_away_the_turn_that_a_large_one_waits_for() {
    let (world, [holder, rival]) = &mut copies(20, [TRUE, |ms| ms]);
    judge(world, |it| if it.home.is_none() { Verdict::Delay(millis(500)) } else { Verdict::Pass });
    holder.log.append_fact(entry(0, 8)).unwrap();
    holder.log.append(entry(1, 10_000)).unwrap();
    world.run_for(millis(100));
    rival.read(world).unwrap();
    rival.append(world, entry(2, 8));
    assert!(rival.entries().len() == 3, "its turn was cut short");
}

#[test]
fn a_copy_that_follows_the_log_fetches_an_open_page_once() {
    let (world, [writer, follower]) = &mut copies(20, [TRUE; 2]);
    lose(world, |sent| {
        sent.is_accept() && sent.home > Some(0) || sent.is_peek() && sent.home == Some(2)
    });
    drop(writer.stream(world, 0..1, 10_000, millis(0)));
    world.run_for(millis(1000));
    assert_eq!(follower.read(world).unwrap().open.len(), 1);
    let fetches = count(world, |sent| sent.is_peek() && sent.home.is_none());
    assert_eq!(follower.read(world).unwrap().open, [entry(0, 10_000)]);
    assert_eq!(fetches.get(), 0, "it fetched the page again");
}
