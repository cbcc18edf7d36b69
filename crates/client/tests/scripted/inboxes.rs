//! Notes, tolls and watches.

use std::collections::BTreeSet;
use std::time::Duration;

use thistle_client::{NoteId, Watch};
use thistle_crypto::{SecretKey, hash};
use thistle_money::{Address, NOTE_BYTES, Note};
use thistle_overlay::GroupId;
use thistle_protocol::{Machine, Message, Peer, Refusal, Reply, Request};

use crate::member::Member;
use crate::stage::{ROUND_TRIP, Stage, seat, secret, warm};

fn inbox() -> SecretKey {
    secret("inbox", 0)
}

fn holders(stage: &mut Stage) -> Vec<&mut Member> {
    stage.group(Address::of(&inbox().public()))
}

fn note(number: u32) -> Note {
    Note(std::array::from_fn::<_, NOTE_BYTES, _>(|index| number.to_le_bytes()[index % 4]))
}

fn ids(numbers: impl IntoIterator<Item = u32>) -> BTreeSet<NoteId> {
    numbers.into_iter().map(|number| NoteId::of(&note(number))).collect()
}

fn give(member: &mut Member, numbers: impl IntoIterator<Item = u32>) {
    member
        .notes
        .extend(numbers.into_iter().map(|number| (NoteId::of(&note(number)), note(number))));
}

fn post(stage: &mut Stage, number: u32) -> Duration {
    let (result, took) =
        stage.timed(async move |client| client.post(inbox().public(), &note(number)).await);
    result.map(|()| took).unwrap()
}

fn list(stage: &mut Stage) -> BTreeSet<NoteId> {
    stage.run(async |client| client.list(&inbox()).await).unwrap().iter().map(NoteId::of).collect()
}

fn unread(watch: &mut Watch) -> Vec<Note> {
    std::iter::from_fn(|| watch.try_next()).collect()
}

#[test]
fn a_long_inbox_is_fetched_about_once_and_cleared_in_pieces() {
    let (mut stage, ..) = warm();
    holders(&mut stage).into_iter().for_each(|member| give(member, 0..1600));
    assert_eq!(list(&mut stage), ids(0..1600));
    assert!(stage.heard(|request| matches!(request, Request::Take { .. })) < 120);
    let cleared = Vec::from_iter(ids(3..1600));
    stage.run(async move |client| client.clear(&inbox(), &cleared).await).unwrap();
    assert_eq!(list(&mut stage), ids(0..3));
}

#[test]
fn an_inbox_whose_size_is_known_is_listed_whole_and_not_page_by_page() {
    let (mut stage, ..) = warm();
    holders(&mut stage).into_iter().for_each(|member| give(member, 0..1200));
    let known = list(&mut stage);
    let (unknown, took) = stage.timed(async move |client| {
        client.list_except((&inbox()).into(), |id| known.contains(&id)).await
    });
    assert_eq!(unknown, Ok(Vec::new()));
    assert!(took <= 2 * ROUND_TRIP, "its five pages took {took:?}");
    // Each part has now outgrown its page.
    holders(&mut stage).into_iter().for_each(|member| give(member, 1200..4000));
    assert_eq!(list(&mut stage), ids(0..4000));
}

#[test]
fn a_note_that_one_honest_member_of_the_majority_holds_is_listed() {
    let (mut stage, ..) = warm();
    let mut members = holders(&mut stage);
    give(members[4], 0..600);
    members[4].delay = 5 * ROUND_TRIP;
    members[5..].iter_mut().for_each(|member| member.is_down = true);
    assert_eq!(list(&mut stage), ids(0..600));
}

#[test]
fn a_note_counts_as_held_only_if_more_members_show_it_than_can_lie() {
    let (mut stage, ..) = warm();
    let mut members = holders(&mut stage);
    members[5..].iter_mut().for_each(|member| member.is_down = true);
    members[..2].iter_mut().for_each(|member| give(member, 0..40));
    give(members[2], 20..40);
    let asked = Vec::from_iter(ids(0..50));
    let held = stage.run(async move |client| client.held_notes((&inbox()).into(), &asked).await);
    assert_eq!(held.unwrap(), ids(20..40));
}

#[test]
fn liars_with_endless_pages_or_notes_they_never_give_do_not_stall_a_listing() {
    let (mut stage, ..) = warm();
    let mut members = holders(&mut stage);
    members.iter_mut().for_each(|member| give(member, 0..300));
    members[0].lie(|request, _| {
        let fake = hash("fake", request).0[..16].try_into().unwrap();
        vec![
            Reply::NoteIds { ids: vec![NoteId(fake)], more: true, notes: vec![] },
            Reply::Notes(vec![note(999)]),
        ]
    });
    members[1].lie(
        |request, honest| if matches!(request, Request::Take { .. }) { Vec::new() } else { honest },
    );
    members[2..].iter_mut().for_each(|member| member.delay = Duration::from_millis(1));
    assert_eq!(list(&mut stage), ids(0..300));
}

#[test]
fn a_raised_toll_is_paid_and_then_offered_unasked() {
    let (mut stage, ..) = warm();
    holders(&mut stage).into_iter().for_each(|member| member.toll = 50_000);
    assert_eq!(post(&mut stage, 1), 2 * ROUND_TRIP);
    assert_eq!(post(&mut stage, 2), ROUND_TRIP);
}

#[test]
fn one_members_toll_is_paid_when_the_quorum_needs_it() {
    let (mut stage, ..) = warm();
    let mut members = holders(&mut stage);
    members[0].is_down = true;
    members[1].lie(|_, _| vec![Reply::Refused(Refusal::Toll { work: u64::MAX })]);
    members[2].toll = 50_000;
    post(&mut stage, 1);
    assert_eq!(holders(&mut stage)[2].notes.len(), 1);
}

#[test]
fn two_liars_cannot_set_the_toll() {
    let (mut stage, ..) = warm();
    let mut members = holders(&mut stage);
    members[..2].iter_mut().for_each(|member| member.toll = 1 << 24);
    members[2..].iter_mut().for_each(|member| member.delay = 10 * ROUND_TRIP);
    post(&mut stage, 1);
    assert_eq!(stage.heard(|request| matches!(request, Request::Post { nonce: 10_000.., .. })), 0);
}

#[test]
fn each_watch_gets_the_waiting_notes_and_then_each_push_once() {
    let (mut stage, ..) = warm();
    post(&mut stage, 1);
    let mut watches = [stage.client().watch(&inbox()), stage.client().watch(&inbox())];
    stage.pass(5 * ROUND_TRIP);
    post(&mut stage, 2);
    assert!(watches.iter_mut().all(|watch| unread(watch) == [note(1), note(2)]));
    stage.pass(Duration::from_secs(300));
    assert!(watches.iter_mut().all(|watch| unread(watch).is_empty()));
    assert_eq!(holders(&mut stage)[0].watchers.len(), 2, "renewals keep their ids");

    drop(watches);
    stage.pass(Duration::from_secs(5));
    assert_eq!(thistle_protocol::Machine::next_deadline(&stage.host), None);
}

#[test]
fn a_watch_outlives_an_outage_and_a_new_group_and_finds_what_was_not_pushed() {
    let (mut stage, ..) = warm();
    let mut watch = stage.client().watch(&inbox());
    stage.pass(5 * ROUND_TRIP);
    stage.loss = 1.0;
    stage.pass(Duration::from_secs(200));
    stage.loss = 0.0;
    stage.set_fleet(4..11);
    holders(&mut stage).into_iter().for_each(|member| give(member, [1]));
    stage.pass(Duration::from_secs(5));
    post(&mut stage, 2);
    assert_eq!(unread(&mut watch), [note(1), note(2)]);
}

#[test]
fn a_young_watch_soon_mends_what_restarted_members_forgot_and_an_old_one_is_cheap() {
    let (mut stage, ..) = warm();
    let mut watch = stage.client().watch(&inbox());
    stage.pass(Duration::from_secs(20));
    holders(&mut stage).into_iter().for_each(|member| member.watchers.clear());
    post(&mut stage, 1);
    stage.pass(Duration::from_secs(4));
    assert_eq!(unread(&mut watch), [note(1)]);

    stage.pass(Duration::from_secs(300));
    let before = stage.host.stats().requests;
    stage.pass(Duration::from_secs(300));
    assert!((10 * 7..=14 * 7).contains(&(stage.host.stats().requests - before)));
}

#[test]
fn a_new_watch_has_a_waiting_note_in_one_round_trip() {
    let (mut stage, ..) = warm();
    holders(&mut stage).into_iter().for_each(|member| give(member, [7]));
    let (first, took) = stage.timed(async |client| client.watch(&inbox()).next().await);
    assert_eq!((first, took), (note(7), ROUND_TRIP));
}

#[test]
fn frequent_renewals_go_to_three_members_in_turn_and_any_two_may_be_down() {
    for (first, second) in (0..7).flat_map(|first| (0..first).map(move |second| (first, second))) {
        let (mut stage, ..) = warm();
        let mut watch = stage.client().watch(&inbox());
        stage.pass(Duration::from_secs(1));
        let before = stage.host.stats().requests;
        holders(&mut stage).into_iter().for_each(|member| member.watchers.clear());
        stage.pass(Duration::from_millis(2500));
        assert_eq!(stage.host.stats().requests - before, 3);
        stage.pass(Duration::from_secs(6));
        assert!(holders(&mut stage).iter().all(|member| member.watchers.len() == 1));

        holders(&mut stage).into_iter().for_each(|member| member.watchers.clear());
        [first, second].into_iter().for_each(|index| holders(&mut stage)[index].is_down = true);
        post(&mut stage, 1);
        stage.pass(Duration::from_secs(4));
        assert_eq!(unread(&mut watch), [note(1)]);
    }
}

#[test]
fn a_new_watch_asks_five_members_and_the_rest_only_if_any_of_those_is_down() {
    let pairs = (0..7).flat_map(|first| (0..first).map(move |second| vec![first, second]));
    for down in pairs.chain([vec![]]) {
        let (mut stage, ..) = warm();
        down.iter().for_each(|index| holders(&mut stage)[*index].is_down = true);
        let before = stage.host.stats().requests;
        let mut watch = stage.client().watch(&inbox());
        stage.pass(ROUND_TRIP);
        assert_eq!(stage.host.stats().requests - before, 5);
        post(&mut stage, 1);
        assert_eq!(unread(&mut watch), [note(1)], "{down:?}");
        let ((), took) = stage.timed(async move |_| watch.ready().await);
        assert!(took < Duration::from_secs(1), "{down:?}: {took:?}");
    }
}

#[test]
fn a_watch_does_not_remember_all_of_a_flood_of_pushes() {
    let (mut stage, ..) = warm();
    let mut watch = stage.client().watch(&inbox());
    stage.pass(5 * ROUND_TRIP);
    let liar = seat(0).peer();
    let is_watched = |it: &&Member| !it.watchers.is_empty();
    let member = stage.members.values().find(is_watched).unwrap();
    let (liar, id) = (Peer { key: member.secret.public(), ..liar }, member.watchers[0]);
    let mut push = |numbers: std::ops::Range<u32>| {
        let body = Reply::Notes(numbers.map(note).collect());
        stage.host.handle(stage.now, liar, Message::Reply { id, group: GroupId::NONE, body });
        stage.host.advance(stage.now);
        unread(&mut watch).len()
    };
    assert_eq!([push(0..1), push(0..1)], [1, 0]);
    (1..2100).for_each(|batch| assert_eq!(push(200 * batch..200 * (batch + 1)), 200));
    assert_eq!(push(0..1), 1, "every id is kept");
}

#[test]
fn liars_that_list_a_true_note_again_and_again_and_never_give_it_hold_it_up_only_once() {
    for copies in [256, 1] {
        let (mut stage, ..) = warm();
        stage.members.values_mut().for_each(|member| give(member, 0..150));
        let page = vec![ids(0..150).pop_last().unwrap(); copies];
        // Those with the lowest keys are asked first.
        for (liar, delay_ms) in stage.members.values_mut().zip([0, 7]) {
            let page = Reply::NoteIds { ids: page.clone(), more: true, notes: Vec::new() };
            liar.delay = Duration::from_millis(delay_ms);
            liar.lie(move |request, _| match request {
                Request::Take { .. } => vec![Reply::Notes(Vec::new())],
                _ => vec![page.clone()],
            });
        }
        let start = stage.now;
        assert_eq!(list(&mut stage), ids(0..150));
        assert!(stage.now - start <= 5 * ROUND_TRIP, "{:?}", stage.now - start);
    }
}
