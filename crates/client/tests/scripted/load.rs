//! Far more operations than the members can take at once.

use std::cell::Cell;
use std::future::pending;
use std::rc::Rc;
use std::time::Duration;

use thistle_client::{Client, Error, Reading};
use thistle_crypto::{PublicKey, hash};
use thistle_money::OneTimeKey;
use thistle_protocol::{Refusal, Reply, Request};

use crate::member::Member;
use crate::stage::{Narrow, ROUND_TRIP, Stage, warm};

pub fn key(number: u32) -> OneTimeKey {
    OneTimeKey(PublicKey(hash("key", &number).0))
}

async fn read_all(client: Client, count: u32) -> Vec<Result<Reading, Error>> {
    let start = |number| {
        let reader = client.clone();
        client.spawn(async move { reader.read(key(number)).await })
    };
    let mut results = Vec::new();
    for task in Vec::from_iter((0..count).map(start)) {
        results.push(task.await);
    }
    results
}

#[test]
fn a_backlog_longer_than_the_patience_is_served_at_the_members_pace() {
    let (mut stage, ..) = warm();
    stage.members.values_mut().for_each(|member| member.service = Duration::from_millis(2));
    stage.members.values_mut().take(2).for_each(|member| member.is_down = true);
    let (results, took) = stage.timed(async |client| read_all(client, 20_000).await);
    let failed = results.iter().filter(|result| **result != Ok(Reading::Absent)).count();
    assert_eq!(failed, 0, "after {took:?}, {:?}", stage.host.stats());
    // The members need 40 seconds for the first sends alone.
    assert!(took < Duration::from_secs(44), "{took:?}, {:?}", stage.host.stats());
}

#[test]
fn a_lookup_does_not_queue_behind_a_backlog() {
    let (mut stage, spend, _) = warm();
    stage.members.values_mut().for_each(|member| member.service = Duration::from_millis(2));
    stage.client().spawn(read_all(stage.client(), 10_000));
    stage.pass(Duration::from_secs(1));
    let (located, took) =
        stage.timed(async move |client| client.cold().locate(spend.address()).await);
    assert!(located.is_ok() && took < Duration::from_secs(2), "{took:?}");
}

#[test]
fn busy_members_are_asked_less_and_less_often() {
    let (mut stage, ..) = warm();
    stage
        .members
        .values_mut()
        .for_each(|member| member.lie(|_, _| vec![Reply::Refused(Refusal::Busy)]));
    let results = stage.run(async |client| read_all(client, 100).await);
    assert!(results.iter().all(|result| *result == Err(Error::Unavailable)));
    assert!(stage.host.stats().requests < 100 * 7 * 12, "{:?}", stage.host.stats());
}

#[test]
fn calls_to_a_stalled_cell_do_not_hold_up_others_on_the_same_nodes() {
    let (mut stage, spend, _) = warm();
    let healthy = spend.address();
    for member in stage.members.values_mut() {
        member.lie(
            move |request, honest| if request.address() == healthy { honest } else { Vec::new() },
        );
    }
    stage.client().spawn(read_all(stage.client(), 200));
    stage.pass(Duration::from_secs(5));
    assert_eq!(
        stage.timed(async move |client| client.read(spend.key()).await),
        (Ok(Reading::Absent), ROUND_TRIP)
    );
}

#[test]
fn a_long_round_trip_is_learnt_and_then_causes_no_repeats() {
    let mut stage = Stage::new(7);
    stage.members.values_mut().for_each(|member| member.delay = Duration::from_millis(900));
    let one_by_one = async |client: Client| {
        for number in 0..20 {
            client.read(key(number)).await.unwrap();
        }
    };
    stage.run(one_by_one);
    let before = stage.host.stats().retransmissions;
    stage.run(one_by_one);
    assert_eq!(stage.host.stats().retransmissions, before);
}

#[test]
fn a_lossy_run_repeats_exactly() {
    let run = || {
        let mut stage = Stage::new(60);
        stage.loss = 0.2;
        (stage.timed(async |client| read_all(client, 2000).await), stage.host.stats())
    };
    assert_eq!(run(), run());
}

#[test]
fn fast_members_do_not_run_ahead_of_the_fifth() {
    let (mut stage, ..) = warm();
    stage.members.values_mut().take(3).for_each(|member| member.service = Duration::from_millis(2));
    stage.client().spawn(read_all(stage.client(), 10_000));
    stage.pass(Duration::from_secs(4));
    let heard = Vec::from_iter(stage.members.values().map(|member| member.heard.len()));
    // The slow ones have had time for 2,000.
    assert!(heard.iter().all(|count| (1900..2600).contains(count)), "{heard:?}");
}

#[test]
fn a_refused_request_keeps_its_place_and_returns_to_all_members_together() {
    let (mut stage, ..) = warm();
    for (member, delay_ms) in stage.members.values_mut().zip((0..).step_by(5)) {
        member.heard.clear();
        member.delay += Duration::from_millis(delay_ms);
        member.lie(|_, _| vec![Reply::Refused(Refusal::Busy)]);
    }
    stage.client().spawn(read_all(stage.client(), 1000));
    for _ in 0..100 {
        stage.pass(Duration::from_millis(70));
        let reads = |member: &Member| {
            member.heard.iter().filter(|request| matches!(request, Request::Read(_))).count()
        };
        let counts = Vec::from_iter(stage.members.values().map(reads));
        assert!(counts.iter().all(|count| *count == counts[0]), "{counts:?}");
    }
    let late = Vec::from_iter((256..1000).map(|number| Request::Read(key(number).address())));
    assert_eq!(stage.heard(|request| late.contains(request)), 0);
}

#[test]
fn payments_start_no_faster_than_their_steps_get_through() {
    let (mut stage, ..) = warm();
    assert_eq!(stage.timed(async |client| drop(client.await_place().await)).1, Duration::ZERO);
    // Members that take 50 a second, and say when they are busy, leave room for very few at once.
    let clock = stage.client();
    for member in stage.members.values_mut() {
        let (clock, mut free_at) = (clock.clone(), clock.now());
        member.lie(move |_, honest| {
            if free_at > clock.now() + Duration::from_millis(250) {
                return vec![Reply::Refused(Refusal::Busy)];
            }
            free_at = free_at.max(clock.now()) + Duration::from_millis(20);
            honest
        });
    }
    let (spend, under_way) = (stage.spend(1, 1), Rc::new(()));
    for _ in 0..1000 {
        let (client, spend, counter) = (stage.client(), spend.clone(), Rc::downgrade(&under_way));
        stage.client().spawn(async move {
            let place = client.await_place().await;
            let _counted = counter.upgrade();
            place.hold_for(client.write(&spend)).await
        });
    }
    stage.pass(Duration::from_secs(10));
    assert!((2..64).contains(&Rc::strong_count(&under_way)), "{}", Rc::strong_count(&under_way));
}

#[test]
fn a_few_payments_start_together_however_much_else_the_host_has_to_do() {
    let (mut stage, ..) = warm();
    let rounds = stage.run(async |client| {
        let start = |client: Client| async move { client.await_place().await };
        let starts = Vec::from_iter((0..8).map(|_| client.spawn(start(client.clone()))));
        let mut rounds = 0;
        while !starts.iter().all(|it| it.is_finished()) {
            thistle_client::yield_now().await;
            rounds += 1;
        }
        rounds
    });
    assert_eq!(rounds, 1, "each waited for all other tasks");
}

#[test]
fn stuck_payments_keep_others_out_for_only_a_while() {
    let (mut stage, ..) = warm();
    for _ in 0..128 {
        let client = stage.client();
        stage
            .client()
            .spawn(async move { client.await_place().await.hold_for(pending::<()>()).await });
    }
    assert_eq!(
        stage.timed(async |client| drop(client.await_place().await)).1,
        Duration::from_secs(3)
    );
}

#[test]
fn a_window_that_busy_members_shrank_is_whole_again_once_they_are_calm() {
    let (mut stage, ..) = warm();
    for member in stage.members.values_mut() {
        let mut is_busy = true;
        member.lie(move |_, honest| match std::mem::take(&mut is_busy) {
            true => vec![Reply::Refused(Refusal::Busy)],
            false => honest,
        });
    }
    stage.run(async |client| read_all(client, 1).await);
    assert!(stage.timed(async |client| read_all(client, 20).await).1 > 4 * ROUND_TRIP);
    stage.pass(Duration::from_secs(10));
    assert_eq!(stage.timed(async |client| read_all(client, 100).await).1, ROUND_TRIP);
}

/// Runs transactions of one read, for ever.
fn keep_paying(stage: &Stage, payers: u32) -> Rc<Cell<u32>> {
    let ended = Rc::new(Cell::new(0));
    for number in 0..payers {
        let (client, ended) = (stage.client(), Rc::clone(&ended));
        stage.client().spawn(async move {
            loop {
                _ = client.await_place().await.hold_for(client.read(key(number))).await;
                ended.update(|count| count + 1);
            }
        });
    }
    ended
}

fn ended_within(stage: &mut Stage, ended: &Cell<u32>, seconds: u64) -> u32 {
    ended.set(0);
    stage.pass(Duration::from_secs(seconds));
    ended.get()
}

#[test]
fn payments_regain_their_rate_within_seconds_of_a_slow_spell_at_the_nodes() {
    let (mut stage, ..) = warm();
    let delay = |stage: &mut Stage, ms| {
        stage.members.values_mut().for_each(|member| member.delay = Duration::from_millis(ms));
    };
    delay(&mut stage, 100);
    let ended = keep_paying(&stage, 100);
    let calm = ended_within(&mut stage, &ended, 2);
    delay(&mut stage, 1000);
    stage.pass(Duration::from_secs(10));
    delay(&mut stage, 100);
    stage.pass(Duration::from_secs(5));
    let later = ended_within(&mut stage, &ended, 2);
    assert!(later * 10 >= calm * 9, "{calm}, and then {later}");
}

#[test]
fn a_host_does_not_take_its_own_pauses_for_a_full_link() {
    let (mut stage, ..) = warm();
    stage.members.values_mut().for_each(|member| member.delay = Duration::from_millis(100));
    // Their answers are still under way when the host wakes, so its load never seems light.
    stage.members.values_mut().take(2).for_each(|member| member.delay = Duration::from_millis(800));
    stage.client().spawn(read_all(stage.client(), 10_000));
    stage.pass(Duration::from_secs(2));
    for _ in 0..20 {
        stage.now = stage.now + Duration::from_millis(600);
        let before = stage.host.stats().requests;
        stage.pass(Duration::from_millis(100));
        assert!(!stage.client().is_network_busy());
        assert!(stage.host.stats().requests - before >= 7 * 100, "its windows have narrowed");
    }
}

#[test]
fn a_host_with_pauses_still_notices_a_narrow_link() {
    let (mut stage, ..) = warm();
    stage.narrow = Some(Narrow::new(Duration::from_micros(30)));
    let (_ended, mut busy) = (keep_paying(&stage, 100), 0);
    for _ in 0..40 {
        stage.now = stage.now + Duration::from_millis(100);
        stage.pass(Duration::from_millis(150));
        busy += u32::from(stage.client().is_network_busy());
    }
    assert!(busy > 10, "{busy}");
}
