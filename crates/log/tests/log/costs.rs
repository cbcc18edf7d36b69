//! Round trips and requests, in simulated time.

use std::cell::Cell;
use std::rc::Rc;

use futures_util::future::join;
use thistle_log::Reading;
use thistle_protocol::{Message, Refusal, Reply, Request};
use thistle_world::{Plan, Verdict, World};

use crate::stage::{Copy, count, entry, judge, longest, lose, millis, set_round_trip, world};

/// A world with round trips of 100 ms, and a copy that knows its routes.
fn far_world() -> (World, Copy) {
    let mut world = world(Plan { nodes: 40, ..Plan::default() });
    let copy = Copy::new(&mut world);
    copy.learn_routes(&mut world);
    set_round_trip(&mut world, millis(100));
    (world, copy)
}

#[test]
fn a_command_takes_two_round_trips_and_a_leader_one_to_two_homes() {
    let (world, copy) = &mut far_world();
    assert!(copy.append(world, entry(0, 100)) < millis(220));
    let requests = count(world, |_| true);
    assert!(copy.append(world, entry(1, 100)) < millis(110));
    assert_eq!(requests.take(), 14, "a third home was asked");
    assert!(copy.timed(world, async |log| log.read().await.unwrap()).1 < millis(110));
    assert_eq!(requests.take(), 14);
}

#[test]
fn an_entry_and_a_fact_after_it_take_two_heads_in_all() {
    let (world, copy) = &mut far_world();
    copy.confirm(world).unwrap();
    world.run_for(millis(2000));
    let requests = count(world, |_| true);
    copy.append(world, entry(0, 100));
    copy.timed(world, async |log| log.append_fact(entry(1, 50)).unwrap().outcome().await.unwrap());
    world.run_for(millis(2000));
    assert_eq!((copy.finish(world) < millis(10), requests.get()), (true, 28 + 7));
}

#[test]
fn a_fact_does_not_leave_the_entry_before_it_open() {
    let (world, copy) = &mut far_world();
    copy.timed(world, async |log| {
        log.append(entry(0, 100)).unwrap();
        log.append_fact(entry(1, 50)).unwrap().outcome().await.unwrap()
    });
    copy.finish(world);
    // Its promise hides the votes for the last head.
    copy.restart(world);
    copy.timed(world, async |log| log.lead_early().await.unwrap());
    copy.restart(world);
    assert!(Copy::watcher(world).read(world).unwrap().open.is_empty(), "it stayed open");
}

#[test]
fn an_early_turn_takes_no_head_and_keeps_nobody_waiting() {
    let (world, early) = &mut far_world();
    let other = Copy::new(world);
    other.learn_routes(world);
    let requests = count(world, |_| true);
    early.timed(world, async |log| log.lead_early().await.unwrap());
    world.run_for(millis(1000));
    assert_eq!(requests.get(), 14);
    other.read(world).unwrap();
    assert!(other.append(world, entry(0, 50)) < millis(220));
}

#[test]
fn a_lone_entry_waits_for_no_slow_home_and_needs_no_backup() {
    let (world, copy) = &mut far_world();
    copy.writes_seldom.set(true);
    copy.timed(world, async |log| log.lead_early().await.unwrap());
    let requests = count(world, |_| true);
    for slow in 0..3 {
        let delay = Verdict::Delay(millis(90));
        let filter =
            judge(world, move |it| if it.home == Some(slow) { delay } else { Verdict::Pass });
        assert!(copy.append_traceable(world, entry(slow as u64, 100)) < millis(110), "it waited");
        world.run_for(millis(400));
        requests.take();
        world.run_for(millis(5000));
        assert_eq!(requests.take(), 0, "a home was written twice");
        world.lift(filter);
    }
}

#[test]
fn a_home_that_misses_a_lone_entry_gets_it_later() {
    for lost in 0..3 {
        let (world, copy) = &mut far_world();
        copy.writes_seldom.set(true);
        copy.timed(world, async |log| log.lead_early().await.unwrap());
        let filter = lose(world, move |it| it.home == Some(lost));
        copy.append_traceable(world, entry(0, 100));
        world.run_for(millis(600));
        world.lift(filter);
        let repeats = count(world, move |it| it.is_accept() && it.home == Some(lost));
        world.run_for(millis(5000));
        assert!(repeats.get() >= 7, "home {lost} was left without it");
    }
}

#[test]
fn a_new_leader_turns_to_the_third_home_soon_after_one_is_late() {
    for silent in 0..3 {
        let (world, copy) = &mut far_world();
        copy.timed(world, async |log| log.lead_early().await.unwrap());
        lose(world, move |it| it.home == Some(silent));
        let took = copy.append(world, entry(0, 100));
        assert!(took < millis(250), "it waited {took:?} for home {silent}");
    }
}

#[test]
fn heads_overlap() {
    let (world, copy) = &mut far_world();
    copy.confirm(world).unwrap();
    let times = world.finish(copy.stream(world, 0..100, 100, millis(20)));
    assert!(longest(&times) < millis(110), "an entry waited for a head: {times:?}");
}

#[test]
fn entries_and_readings_of_one_moment_share_their_requests() {
    let (world, copy) = &mut far_world();
    copy.confirm(world).unwrap();
    let requests = count(world, |_| true);
    let tasks = [0, 1, 2, 3].map(|number| {
        let log = copy.log.clone();
        world.spawn(copy.id, async move {
            let appending = log.append(entry(number, 50)).unwrap();
            (log.read().await.unwrap(), appending.outcome().await.unwrap())
        })
    });
    tasks.into_iter().for_each(|task| drop(world.finish(task)));
    assert_eq!(requests.get(), 28);
}

#[test]
fn a_run_does_not_wait_for_the_one_before_however_that_ended() {
    let (world, copy) = &mut far_world();
    set_round_trip(world, millis(10));
    copy.clock.set(|_| 5000);
    copy.restart(world);
    for number in 0..80 {
        let (_, took) = copy.timed(world, async move |log| {
            log.lead().await.unwrap();
            if number < 40 || number % 4 < 2 {
                log.append(entry(number, 100)).unwrap().outcome().await.unwrap();
            }
        });
        assert!(took < millis(25), "a lone copy waited: {took:?} in run {number}");
        if number % 2 == 0 {
            assert!(copy.finish(world) < millis(25));
        }
        copy.restart(world);
    }
}

#[test]
fn a_copy_does_not_wait_for_one_that_rests() {
    let (world, first) = &mut far_world();
    set_round_trip(world, millis(10));
    let mut copies = [first.clone(), Copy::new(world)];
    copies[1].learn_routes(world);
    for number in 0..20 {
        let copy = &mut copies[number as usize % 2];
        copy.read(world).unwrap();
        assert!(copy.append(world, entry(number, 50)) < millis(25), "it waited for nothing");
        copy.finish(world);
        copy.restart(world);
    }
}

#[test]
fn a_copy_does_not_wait_for_one_that_ended_with_a_traceable_entry() {
    let (world, first) = &mut far_world();
    set_round_trip(world, millis(10));
    let mut copies = [first.clone(), Copy::new(world)];
    copies[1].learn_routes(world);
    for number in 0..20 {
        let copy = &mut copies[number as usize % 2];
        copy.read(world).unwrap();
        assert!(
            copy.append_traceable(world, entry(number, 50)) < millis(25),
            "it waited for nothing"
        );
        copy.finish(world);
        copy.restart(world);
    }
}

#[test]
fn a_bid_learns_that_another_copys_last_entry_is_decided() {
    let (world, first) = &mut far_world();
    let mut copies = [first.clone(), Copy::new(world)];
    copies[1].learn_routes(world);
    for number in 0..6 {
        let copy = &mut copies[number as usize % 2];
        let took = copy.append_traceable(world, entry(number, 50));
        assert!(number < 2 || took < millis(220), "it had the entry decided again");
        copy.restart(world);
        world.run_for(millis(2000));
    }
}

#[test]
fn a_promise_that_hides_the_votes_for_an_entry_is_soon_followed_by_a_head() {
    let (world, copy) = &mut far_world();
    copy.append_traceable(world, entry(0, 50));
    // Within the same second its bid would keep the last one's rank, and be followed by a head for that.
    world.run_for(millis(2000));
    copy.restart(world);
    copy.timed(world, async |log| log.lead_early().await.unwrap());
    world.run_for(millis(5500));
    assert_eq!(Copy::watcher(world).read(world), Ok(Reading::default()), "it stayed open");
}

#[test]
fn a_copy_carries_3000_entries_a_second_for_about_a_request_each() {
    for (round_trip, most) in [(2, 30), (80, 300), (250, 2000)] {
        let (round_trip, most) = (millis(round_trip), millis(most));
        let (world, copy) = &mut far_world();
        set_round_trip(world, round_trip);
        copy.confirm(world).unwrap();
        let (requests, gap) = (count(world, |_| true), millis(1) / 3);
        let times = world.finish(copy.stream(world, 0..18_000, 150, gap));
        let worst = longest(&times[15_000..]);
        assert!(worst < most, "{worst:?} at {round_trip:?}");
        assert!(requests.get() < 18_000);
    }
}

#[test]
fn the_log_pays_the_tolls_of_nodes_that_are_filling_up() {
    let config = thistle_node::Config { unbacked_quota_bytes: 32 * 20_000, ..Default::default() };
    let world = &mut world(Plan { nodes: 7, config, ..Plan::default() });
    let (copy, watcher) = (Copy::new(world), Copy::watcher(world));
    let tolls = Rc::new(Cell::new(0));
    let seen = Rc::clone(&tolls);
    world.filter(move |envelope| {
        if let Message::Reply { body: Reply::Refused(Refusal::Toll { .. }), .. } = envelope.message
        {
            seen.update(|tolls| tolls + 1);
        }
        Verdict::Pass
    });
    world.finish(copy.stream(world, 0..40, 1100, millis(30)));
    watcher.read(world).unwrap();
    assert!(tolls.get() > 100 && watcher.entries() == copy.entries());
}

/// Counts of `Peek`, `Prepare` and `Accept`, each taken by a call.
fn requests(world: &mut World) -> impl Fn() -> [usize; 3] + use<> {
    let counts = [
        count(world, |sent| sent.is_peek()),
        count(world, |sent| !sent.is_peek() && !sent.is_accept()),
        count(world, |sent| sent.is_accept()),
    ];
    move || counts.each_ref().map(|count| count.take())
}

#[test]
fn a_traceable_entry_takes_one_head_whether_its_copy_stays_or_exits() {
    let (world, copy) = &mut far_world();
    let (watcher, requests) = (Copy::watcher(world), requests(world));
    for number in 0..6 {
        let stays = number % 2 == 1;
        let haste = (!stays).then(|| copy.log.hasten_backups());
        copy.append_traceable(world, entry(number, 50));
        drop(haste);
        world.run_for(millis(number % 2 * 100_000));
        assert!(copy.finish(world) < millis(10), "a needless head");
        assert_eq!(requests(), [0, 14, 21], "a needless head");
        assert_eq!(watcher.read(world), Ok(Reading::default()));
        assert_eq!((watcher.entries(), requests()), (copy.entries(), [14, 0, 0]));
        copy.restart(world);
    }
}

#[test]
fn an_opened_copy_reads_bids_and_confirms_with_one_request_to_two_homes_each() {
    let (world, copy) = &mut far_world();
    copy.append(world, entry(0, 50));
    copy.finish(world);
    copy.restart(world);
    let requests = requests(world);
    copy.read(world).unwrap();
    assert_eq!(requests(), [14, 0, 0], "a third home was asked");
    copy.confirm(world).unwrap();
    assert_eq!(requests(), [0, 14, 14], "a third home was asked");
    world.run_for(millis(100_000));
    copy.finish(world);
    assert_eq!(requests(), [0, 0, 7], "a needless head");
}

#[test]
fn a_bid_serves_the_readers_who_asked_before_it_and_no_later_ones() {
    let (world, copy) = &mut far_world();
    let other = Copy::new(world);
    other.append(world, entry(0, 50));
    world.run_for(millis(2000));
    let requests = requests(world);
    copy.timed(world, async |log| join(log.read(), log.lead_early()).await.0.unwrap());
    assert_eq!((copy.entries(), requests()), (other.entries(), [0, 14, 0]));

    // The promises are given at once, and their answers are slow.
    copy.restart(world);
    let (id, log) = (copy.id, copy.log.clone());
    let slow = world.filter(move |it| match it.message {
        Message::Reply { .. } if it.to == id => Verdict::Delay(millis(3000)),
        _ => Verdict::Pass,
    });
    let _leading = world.spawn(id, async move { log.lead_early().await });
    world.run_for(millis(100));
    other.append(world, entry(1, 50));
    other.finish(world);
    copy.read(world).unwrap();
    world.lift(slow);
    assert_eq!(copy.entries(), other.entries(), "a reading missed an entry");
}

#[test]
fn a_page_is_linked_by_the_next_entrys_head_or_else_at_the_end() {
    let (world, copy) = &mut far_world();
    copy.confirm(world).unwrap();
    world.run_for(millis(2000));
    let heads = count(world, |sent| sent.is_accept() && sent.home.is_some());
    for number in 0..3 {
        copy.append_traceable(world, entry(number, 4000));
        world.run_for(millis(5000));
    }
    assert_eq!(heads.take(), 3 * 21, "a needless head");
    copy.finish(world);
    copy.restart(world);
    let pages = count(world, |sent| sent.home.is_none());
    copy.confirm(world).unwrap();
    assert_eq!(pages.get(), 0, "a page was stored twice");
}

#[test]
fn a_busy_leaders_readings_fetch_none_of_its_own_pages() {
    let (world, copy) = &mut far_world();
    copy.append(world, entry(0, 100));
    let fetches = count(world, |it| it.home.is_none() && matches!(it.request, Request::Peek(_)));
    let client = world.client(copy.id);
    copy.timed(world, async move |log| {
        let write = async {
            for number in 1..1000 {
                log.append(entry(number, 1000)).unwrap();
                client.sleep(millis(1)).await;
            }
        };
        let read = async {
            for _ in 0..10 {
                log.read().await.unwrap();
            }
        };
        join(write, read).await
    });
    assert_eq!(fetches.get(), 0);
}
