//! Bids that one run signs for the next.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use futures_util::future::join;
use thistle_log::{Advance, Log, Outcome};
use thistle_protocol::Request;
use thistle_world::{Links, Plan, Verdict, World};

use crate::stage::{Copy, count, entry, judge, lose, millis, world};

pub fn small_world() -> World {
    let mut world = world(Plan { nodes: 7, ..Plan::default() });
    world.set_links(Links { delay: millis(40), jitter: millis(0), ..Links::default() });
    world
}

/// The run ends, and the next begins.
pub fn leave(world: &mut World, copy: &mut Copy) -> Advance {
    copy.finish(world);
    let advance = copy.log.sign_advance(&world.client(copy.id)).expect("it has the turn");
    copy.restart(world);
    advance
}

pub fn append_fact(world: &mut World, copy: &Copy, number: u64) -> Duration {
    let append = async move |log: Log| log.append_fact(entry(number, 8))?.outcome().await;
    let (outcome, took) = copy.timed(world, append);
    assert_eq!(outcome, Ok(Outcome::Decided));
    took
}

pub fn used(world: &mut World) -> (Copy, Advance) {
    let mut copy = Copy::appender(world);
    append_fact(world, &copy, 0);
    let advance = leave(world, &mut copy);
    (copy, advance)
}

pub fn send(world: &World, copy: &Copy, advance: &Advance) {
    copy.log.take_advance(advance.clone().send(&world.client(copy.id)));
}

#[test]
fn each_run_that_has_sent_one_appends_in_one_round_trip() {
    let world = &mut small_world();
    let (mut copy, mut advance) = used(world);
    let bids = count(world, |sent| matches!(sent.request, Request::Prepare { .. }));
    for number in 1..5 {
        send(world, &copy, &advance);
        world.run_for(millis(200));
        assert!(append_fact(world, &copy, number) < millis(100));
        assert_eq!(bids.take(), 14);
        advance = leave(world, &mut copy);
    }
    assert_eq!(copy.entries(), [0, 1, 2, 3, 4].map(|it| entry(it, 8)));
}

#[test]
fn none_is_signed_that_would_hide_the_votes_for_an_intent() {
    let world = &mut small_world();
    let copy = Copy::appender(world);
    copy.append_traceable(world, entry(0, 8));
    copy.finish(world);
    assert!(copy.log.has_turn() && copy.log.sign_advance(&world.client(copy.id)).is_none());
}

/// The twin's requests are `lag_ms` late at `late` members of each home, and the other's at the rest.
fn race_twins(lag_ms: u64, late: usize) {
    let world = &mut small_world();
    let ((first, advance), mut twin) = (used(world), Copy::appender(world));
    twin.disk.replace(first.disk.borrow().clone());
    twin.restart(world);
    [&first, &twin].iter().for_each(|copy| copy.learn_routes(world));
    let (slow, twin_id) = (world.nodes()[..late].to_vec(), twin.id);
    let writers = Rc::new(RefCell::new(BTreeMap::new()));
    judge(world, move |sent| match sent.request {
        Request::Accept { proposal, .. } => {
            let writer = *writers.borrow_mut().entry(proposal.ballot).or_insert(sent.from);
            assert_eq!(writer, sent.from, "two leaders shared a ballot");
            Verdict::Pass
        }
        _ if slow.contains(&sent.to) == (sent.from == twin_id) => Verdict::Delay(millis(lag_ms)),
        _ => Verdict::Pass,
    });
    [&first, &twin].iter().for_each(|copy| send(world, copy, &advance));
    world.run_for(millis(200));
    let streams =
        [(&first, 1), (&twin, 2)].map(|(it, at)| it.stream(world, at..at + 1, 8, millis(0)));
    streams.into_iter().for_each(|stream| drop(world.finish(stream)));
    [&first, &twin].iter().for_each(|copy| copy.confirm(world).unwrap());
    assert_eq!(first.entries(), twin.entries());
    assert!([1, 2].iter().all(|it| first.entries().contains(&entry(*it, 8))));
}

#[test]
fn copies_of_a_folder_never_both_win_with_it() {
    (0..=7).for_each(|late| race_twins(10, late));
}

#[test]
fn nor_if_members_get_both_requests_at_once() {
    race_twins(0, 0);
}

#[test]
fn its_answers_serve_no_later_reading() {
    let world = &mut small_world();
    let (copy, advance) = used(world);
    send(world, &copy, &advance);
    world.run_for(millis(200));
    let other = Copy::appender(world);
    other.append(world, entry(1, 8));
    other.finish(world);
    let ((_, reading), _) = copy.timed(world, async |log| join(log.lead(), log.read()).await);
    let seen = [copy.entries(), reading.unwrap().open].concat();
    assert_eq!(seen, [entry(0, 8), entry(1, 8)], "a reading missed an entry");
}

#[test]
fn it_is_passed_over_once_the_copy_has_read_on() {
    let world = &mut small_world();
    let (copy, advance) = used(world);
    send(world, &copy, &advance);
    world.run_for(millis(200));
    let other = Copy::appender(world);
    other.append(world, entry(1, 8));
    other.finish(world);
    copy.read(world).unwrap();
    copy.append(world, entry(2, 8));
    assert_eq!(copy.entries(), [0, 1, 2].map(|it| entry(it, 8)));
}

#[test]
fn it_takes_the_turn_from_no_other_copy() {
    let world = &mut small_world();
    let (copy, advance) = used(world);
    let other = Copy::appender(world);
    other.append(world, entry(1, 8));
    send(world, &copy, &advance);
    world.run_for(millis(200));
    assert!(other.append(world, entry(2, 8)) < millis(100));
    copy.append(world, entry(3, 8));
    assert_eq!(copy.entries(), [0, 1, 2, 3].map(|it| entry(it, 8)));
}

#[test]
fn a_silent_home_does_not_hold_the_bid_up() {
    let world = &mut small_world();
    let (copy, advance) = used(world);
    lose(world, |sent| sent.home == Some(0));
    send(world, &copy, &advance);
    world.run_for(millis(200));
    let (outcome, took) = copy.timed(world, async |log| log.append(entry(1, 8))?.outcome().await);
    assert_eq!(outcome, Ok(Outcome::Decided));
    assert!(took < millis(400), "{took:?}");
}
