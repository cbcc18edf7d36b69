//! What a new group says of a spend whose mark it has yet to inherit.

use std::time::Duration;

use thistle_client::{Error, Reading, Settled, Standing};
use thistle_liar::{Plot, Tactic};
use thistle_money::{Lock, Spend};
use thistle_protocol::replication::{self, Answer};
use thistle_protocol::{Message, Reply, ShortId, handover, position_of};
use thistle_world::{Filter, Id, Plan, Purse, Verdict, World};

use crate::junk::tight;
use crate::lone_marks::strand;
use crate::{SOON, Scene, lock, record, without_standbys};

/// Runs until a newcomer and all of `stayers` have sealed at the spend's address.
fn await_handover(scene: &mut Scene, spend: &Spend, before: &[Id], stayers: &[Id]) {
    let is_sealed_anew = |world: &World| {
        let (group, position) = (world.group(spend.address()), position_of(&spend.address()));
        let is_sealed = |id| world.node(id).is_some_and(|it| it.sealed_group(position).is_some());
        let newcomer = group.iter().find(|id| !before.contains(id));
        newcomer.is_some_and(|id| stayers.iter().chain([id]).copied().all(is_sealed))
    };
    assert!(scene.world.run_until(12 * SOON, is_sealed_anew));
}

/// Two liars and three honest members save a spend. Two of the three cannot tell their neighbours
/// until the filter is lifted, and the third leaves.
fn saved_and_handed_over(mut scene: Scene) -> (Scene, Spend, Purse, Filter) {
    let (spend, coin) = scene.paid(100).pay(101);
    let members = scene.world.group(spend.address());
    let (leaver, cut_off) = (members[0], [members[1], members[2]]);
    for liar in &members[5..] {
        scene.world.corrupt(*liar, Plot::new(1, Vec::new()).only(Tactic::Deny));
    }
    scene.hush(&members[..3]);
    let cut = scene.world.filter(move |envelope| match envelope.message {
        Message::Replication(_) if cut_off.contains(&envelope.from) => Verdict::Drop,
        _ => Verdict::Pass,
    });
    scene.vouches(&spend);
    scene.world.retire(leaver);
    await_handover(&mut scene, &spend, &members, &members[3..5]);
    (scene, spend, coin, cut)
}

fn read(scene: &mut Scene, spend: &Spend) -> Result<Reading, Error> {
    let (client, key) = (scene.world.client(scene.client), spend.key);
    scene.world.block_on(scene.client, async move { client.read(key).await })
}

fn is_denied(reading: Result<Reading, Error>) -> bool {
    matches!(reading, Ok(Reading::Unsaved(_) | Reading::Absent))
}

#[test]
fn a_newcomer_that_has_only_one_word_for_a_mark_is_not_the_fifth_denial() {
    let (mut scene, spend, ..) = saved_and_handed_over(Scene::new(8));
    assert!(!is_denied(read(&mut scene, &spend)), "a saved spend was ruled out");

    let (client, key, tx) =
        (scene.world.client(scene.client), spend.key, spend.signed().unwrap().tx);
    let asked =
        async move { (client.standing(key).await, client.marked(key, ShortId::of(tx)).await) };
    let (standing, marked) = scene.world.block_on(scene.client, asked);
    assert_ne!(standing, Ok(Standing::Unsaved));
    assert_ne!(marked, Ok(None));
}

#[test]
fn nor_is_it_much_later_and_the_spend_is_valid_once_the_others_are_heard() {
    let (mut scene, spend, _, cut) = saved_and_handed_over(Scene::new(8));
    scene.world.run_for(30 * SOON);
    assert!(!is_denied(read(&mut scene, &spend)), "a saved spend was ruled out");
    scene.world.lift(cut);
    scene.world.run_for(3 * SOON);
    assert_eq!(read(&mut scene, &spend), Ok(Reading::Valid(spend.compact())));
}

#[test]
fn nor_is_its_settle_refused_for_it() {
    let (mut scene, spend, ..) = saved_and_handed_over(Scene::new(8));
    assert_ne!(scene.settle(lock(&spend), None), Ok(Settled::Unpaid));
}

/// Three honest members mark a settle, as they would have if two liars had helped to save it. Two of them cannot
/// tell their neighbours, the payer burns its key, and the third leaves.
#[test]
fn nor_is_a_settle_denied_or_its_child_refused_while_its_mark_is_being_inherited() {
    let mut scene = Scene::new(8);
    let (spend, coin) = scene.world.purse(0).pay(100);
    let (lock, vouches, members) =
        (lock(&spend), scene.vouches(&spend), scene.world.group(spend.address()));
    let cut_off = [members[1], members[2]];
    let cut = scene.world.filter(move |envelope| match envelope.message {
        Message::Replication(_) if cut_off.contains(&envelope.from) => Verdict::Drop,
        _ => Verdict::Pass,
    });
    assert!(members[..3].iter().all(|member| scene.hand(*member, lock, &vouches)));
    scene.write(&scene.world.purse(0).pay(200).0).unwrap_err();
    for liar in &members[5..] {
        scene.world.corrupt(*liar, Plot::new(1, Vec::new()).only(Tactic::Deny));
    }
    scene.world.retire(members[0]);
    await_handover(&mut scene, &spend, &members, &members[3..5]);

    let child = coin.pay(101).0;
    assert_ne!(is_settled(&mut scene, lock), Ok(false));
    assert_eq!(
        scene.settle(lock, None),
        Ok(Settled::Contested { is_burnt: true, is_denied: false })
    );
    assert_eq!(scene.write(&child), Err(Error::Unknown));
    scene.world.lift(cut);
    scene.world.run_for(3 * SOON);
    scene.write(&child).unwrap();
}

/// Retires `leaver`, and runs until it has exited and the rest have had time to seal.
fn replace(scene: &mut Scene, leaver: Id) {
    scene.world.retire(leaver);
    assert!(scene.world.run_until(60 * SOON, |world| world.has_retired(leaver)));
    scene.world.crash(leaver);
    scene.world.run_for(SOON);
}

#[test]
fn nor_do_newcomers_deny_it_once_all_who_heard_the_word_have_left() {
    // A standby would hear the word itself.
    let plan = Plan { nodes: 14, outputs: Purse::outputs(1), ..without_standbys() };
    let (mut scene, spend, _, cut) = saved_and_handed_over(Scene::of(plan));
    let is_marker = |id| record(&scene.world, id, spend.address()).is_some_and(|it| it.is_marked());
    let mut hearers = scene.world.group(spend.address());
    hearers.retain(|id| !is_marker(*id) && !scene.world.is_lying(*id));
    assert_eq!(hearers.len(), 3);
    let leaver = scene
        .world
        .nodes()
        .into_iter()
        .find(|id| is_marker(*id) && !scene.world.group(spend.address()).contains(id));
    replace(&mut scene, leaver.unwrap());
    hearers.into_iter().for_each(|hearer| replace(&mut scene, hearer));
    assert!(!is_denied(read(&mut scene, &spend)), "a saved spend was ruled out");
    scene.world.lift(cut);
    scene.world.run_for(12 * SOON);
    assert!(!is_denied(read(&mut scene, &spend)), "a saved spend was ruled out");
}

/// Liars have used up the allowances, so the word of the first leaver stays with the one member that heard it.
#[test]
fn nor_once_the_only_member_that_heard_a_leavers_word_has_left_too() {
    let mut plan = tight(9, 0, 1000);
    plan.config.standbys = 0;
    let mut scene = Scene::of(plan);
    let spend = scene.paid(100).pay(101).0;
    let members = scene.world.group(spend.address());
    let [marker, _, third, hearer, other, ..] = members[..] else { unreachable!() };
    let nearest = scene.world.roster().nearest(position_of(&spend.address()), 9);
    let [first, second] = [7, 8].map(|rank| {
        let is_there = |id: &Id| scene.world.peer(*id).key == nearest[rank].key;
        scene.world.nodes().into_iter().find(is_there).unwrap()
    });
    for liar in &members[5..] {
        scene.world.corrupt(*liar, Plot::new(1, Vec::new()).only(Tactic::Deny));
    }
    scene.hush(&members[..3]);
    let mut cut = |pairs: Vec<(Id, Id)>| {
        scene.world.filter(move |it| match it.message {
            Message::Replication(replication::Message::Answer { .. })
                if pairs.contains(&(it.from, it.to)) =>
            {
                Verdict::Drop
            }
            _ => Verdict::Pass,
        })
    };
    cut(vec![(third, hearer), (marker, other), (marker, first), (hearer, second)]);
    let early = cut(vec![(hearer, other), (hearer, first)]);
    scene.vouches(&spend);
    replace(&mut scene, marker);
    scene.world.lift(early);
    scene.world.run_for(SOON);
    replace(&mut scene, hearer);
    scene.world.run_for(6 * SOON);
    assert!(!is_denied(read(&mut scene, &spend)), "a saved spend was ruled out");
}

/// `markers` of a group of 7 mark a spend, and a member that has not is evicted for its silence.
fn lone_marks_and_an_eviction(markers: usize) -> (Scene, Spend, Id) {
    let (mut scene, spend, members) = lone_marks(8, markers);
    scene.world.crash(members[6]);
    await_handover(&mut scene, &spend, &members, &members[..6]);
    (scene, spend, members[6])
}

#[test]
fn one_lone_mark_is_ruled_out_although_a_member_is_evicted_unheard() {
    let (mut scene, spend, _) = lone_marks_and_an_eviction(1);
    assert_eq!(read(&mut scene, &spend), Ok(Reading::Unsaved(spend.compact())));
}

#[test]
fn two_lone_marks_are_ruled_out_only_once_the_evicted_member_has_denied_them() {
    let (mut scene, spend, evicted) = lone_marks_and_an_eviction(2);
    assert_eq!(read(&mut scene, &spend), Ok(Reading::Undecided(spend.compact())));
    scene.world.restart(evicted);
    scene.world.run_for(12 * SOON);
    assert_eq!(read(&mut scene, &spend), Ok(Reading::Unsaved(spend.compact())));
}

/// The first `markers` of a group of 7 mark a spend. Gives the group too.
fn lone_marks(nodes: usize, markers: usize) -> (Scene, Spend, Vec<Id>) {
    mark_alone(Scene::new(nodes), markers)
}

fn mark_alone(mut scene: Scene, markers: usize) -> (Scene, Spend, Vec<Id>) {
    let spend = scene.paid(100).pay(101).0;
    let members = scene.world.group(spend.address());
    scene.hush(&members[..markers]);
    members[..markers].iter().for_each(|marker| _ = scene.offer(*marker, &spend));
    scene.world.run_for(3 * SOON);
    (scene, spend, members)
}

#[test]
fn one_lone_mark_is_ruled_out_although_its_group_loses_one_member_after_another() {
    let (mut scene, spend, members) = lone_marks(10, 1);
    for lost in &members[4..] {
        scene.world.crash(*lost);
        scene.world.run_for(9 * SOON);
    }
    assert_eq!(read(&mut scene, &spend), Ok(Reading::Unsaved(spend.compact())));
}

#[test]
fn two_lone_marks_are_ruled_out_after_one_marker_has_left_and_the_other_has_been_in_more_groups() {
    let (mut scene, spend, members) = lone_marks(10, 2);
    replace(&mut scene, members[0]);
    members[5..].iter().for_each(|absent| scene.world.crash(*absent));
    scene.world.run_for(9 * SOON);
    members[5..].iter().for_each(|absent| scene.world.restart(*absent));
    scene.world.run_for(30 * SOON);
    assert_eq!(read(&mut scene, &spend), Ok(Reading::Unsaved(spend.compact())));
}

fn assert_all_unsaved(scene: &mut Scene, spends: &[Spend]) {
    for spend in spends {
        let reading = read(scene, spend);
        assert_ne!(reading, Ok(Reading::Undecided(spend.compact())), "it stays undecided");
        assert_eq!(reading, Ok(Reading::Unsaved(spend.compact())));
    }
}

/// Starts 14 more nodes in a fleet of 7 with `count` pairs of lone marks, one after each `gap`.
fn lone_marks_and_newcomers(count: u32, gap: Duration) -> (Scene, Vec<Lock>) {
    let mut scene = Scene::new(7);
    let tickets = Vec::from_iter((1..=14).map(|index| {
        let (id, purchase) = scene.world.buy_ticket(scene.client, scene.world.purse(index));
        (id, scene.world.finish(purchase))
    }));
    let locks = strand(&mut scene, count);
    scene.world.run_for(SOON);
    for (id, admission) in tickets {
        scene.world.start_with(id, admission);
        scene.world.run_for(gap);
    }
    scene.world.run_for(6 * SOON);
    (scene, locks)
}

fn is_settled(scene: &mut Scene, lock: Lock) -> Result<bool, Error> {
    let client = scene.world.client(scene.client);
    scene.world.block_on(scene.client, async move { client.is_settled(lock).await })
}

#[test]
fn lone_marks_are_ruled_out_after_most_of_their_groups_have_joined_together() {
    for gap in [0, 100].map(Duration::from_millis) {
        let (mut scene, locks) = lone_marks_and_newcomers(25, gap);
        locks.into_iter().for_each(|lock| assert_eq!(is_settled(&mut scene, lock), Ok(false)));
    }
}

#[test]
fn and_after_most_or_all_of_a_group_have_retired_together() {
    for (nodes, stayers) in [(12, 2), (14, 0)] {
        let (mut scene, spend, members) = lone_marks(nodes, 2);
        let leavers = &members[stayers..];
        leavers.iter().for_each(|leaver| scene.world.retire(*leaver));
        let have_retired = |world: &World| leavers.iter().all(|leaver| world.has_retired(*leaver));
        assert!(scene.world.run_until(60 * SOON, have_retired));
        scene.world.run_for(SOON);
        scene.client = scene.world.add_client();
        assert_all_unsaved(&mut scene, &[spend]);
    }
}

/// `markers` mark a spend, and 3 others retire, `at_once` at a time, while `down` members are away.
fn retirements_in_an_outage(
    markers: usize,
    down: usize,
    at_once: usize,
) -> (Scene, Spend, Vec<Id>) {
    let (mut scene, spend, members) = lone_marks(12, markers);
    let absent = members[markers..][..down].to_vec();
    absent.iter().for_each(|member| scene.world.crash(*member));
    for leavers in members[4..].chunks(at_once) {
        leavers.iter().for_each(|leaver| scene.world.retire(*leaver));
        let have_retired = |world: &World| leavers.iter().all(|leaver| world.has_retired(*leaver));
        assert!(scene.world.run_until(60 * SOON, have_retired));
        leavers.iter().for_each(|leaver| scene.world.crash(*leaver));
    }
    (scene, spend, absent)
}

fn assert_unsaved_after_restarts(scene: &mut Scene, spend: Spend, nodes: &[Id]) {
    nodes.iter().for_each(|node| scene.world.restart(*node));
    scene.world.run_for(12 * SOON);
    scene.client = scene.world.add_client();
    assert_all_unsaved(scene, &[spend]);
}

#[test]
fn lone_marks_are_ruled_out_once_a_member_is_back_that_was_down_while_three_retired() {
    for (markers, down, at_once) in [(2, 1, 3), (1, 2, 1)] {
        let (mut scene, spend, absent) = retirements_in_an_outage(markers, down, at_once);
        assert_unsaved_after_restarts(&mut scene, spend, &absent);
    }
}

#[test]
fn and_although_all_others_have_restarted_before_it_is_back() {
    let (mut scene, spend, absent) = retirements_in_an_outage(2, 1, 3);
    let mut nodes = scene.world.nodes();
    nodes.retain(|id| scene.world.node(*id).is_some());
    assert_unsaved_after_restarts(&mut scene, spend, &[nodes, absent].concat());
}

/// A fleet that evicts nobody within a test.
fn unhurried(nodes: usize) -> Scene {
    let mut plan = Plan { nodes, outputs: Purse::outputs(16), ..Plan::default() };
    plan.config.membership.grace = 30 * SOON;
    Scene::patient(plan)
}

/// `markers` mark a spend. While `down` members are away, the nearest `count` of 12 newcomers enter.
fn joins_in_an_outage(markers: usize, down: usize, count: usize) -> (Scene, Spend, Vec<Id>) {
    let mut scene = unhurried(7);
    let mut tickets = Vec::from_iter((1..=12).map(|index| {
        let (id, purchase) = scene.world.buy_ticket(scene.client, scene.world.purse(index));
        (id, scene.world.finish(purchase))
    }));
    let (mut scene, spend, members) = mark_alone(scene, markers);
    members[markers..][..down].iter().for_each(|absent| scene.world.crash(*absent));
    let center = position_of(&spend.address());
    tickets.sort_by_key(|(_, admission)| admission.position().distance(center));
    for (id, admission) in tickets.into_iter().take(count) {
        scene.world.start_with(id, admission);
        scene.world.run_for(3 * SOON);
    }
    (scene, spend, members)
}

#[test]
fn and_although_the_three_had_been_displaced_before_they_retired() {
    let (mut scene, spend, members) = joins_in_an_outage(1, 2, 3);
    let leavers = &members[4..];
    assert!(scene.world.group(spend.address()).iter().all(|id| !leavers.contains(id)));
    leavers.iter().for_each(|leaver| replace(&mut scene, *leaver));
    assert_unsaved_after_restarts(&mut scene, spend, &members[1..3]);
}

/// In the end no running member but a marker has had the first group, or has heard its leavers.
#[test]
fn and_although_the_group_was_replaced_twice_over_meanwhile() {
    for (markers, down) in [(1, 2), (2, 1)] {
        let mut scene = unhurried(7);
        let tickets = Vec::from_iter((1..=8).map(|index| {
            let (id, purchase) = scene.world.buy_ticket(scene.client, scene.world.purse(index));
            (id, scene.world.finish(purchase))
        }));
        let (mut scene, spend, mut members) = mark_alone(scene, markers);
        let absent = members[markers..][..down].to_vec();
        // They still answer pings, so that they stay members.
        let unheard = absent.clone();
        let cut = scene.world.filter(move |envelope| match envelope.message {
            Message::Replication(_) if unheard.contains(&envelope.from) => Verdict::Drop,
            _ => Verdict::Pass,
        });
        for (id, admission) in tickets {
            scene.world.start_with(id, admission);
            scene.world.run_for(3 * SOON);
            members.push(id);
            replace(&mut scene, members.remove(3));
        }
        assert_eq!(read(&mut scene, &spend), Ok(Reading::Undecided(spend.compact())));
        scene.world.lift(cut);
        assert_unsaved_after_restarts(&mut scene, spend, &members);
    }
}

/// Two members sleep through the view in which the mark is given, and so name an earlier group too.
/// Three of that one retired when no ruling needed them.
#[test]
fn a_lone_mark_is_ruled_out_with_the_help_of_members_that_missed_its_view() {
    let mut scene = unhurried(16);
    let spend = scene.paid(100).pay(101).0;
    let first = scene.world.group(spend.address());
    let (marker, lost, sleepers) = (first[0], first[1], &first[2..4]);
    sleepers.iter().for_each(|sleeper| scene.world.crash(*sleeper));
    first[4..].iter().for_each(|leaver| replace(&mut scene, *leaver));
    scene.hush(&[marker]);
    scene.offer(marker, &spend);
    scene.world.run_for(SOON);
    let leaver = *scene.world.group(spend.address()).last().unwrap();
    replace(&mut scene, leaver);
    scene.world.crash(lost);
    assert_unsaved_after_restarts(&mut scene, spend, sleepers);
}

#[test]
fn a_leaver_whose_answers_never_arrive_is_kept_but_not_for_ever() {
    let (mut scene, _, members) = lone_marks(12, 2);
    let leaver = members[6];
    scene.world.filter(move |envelope| match envelope.message {
        Message::Replication(replication::Message::Answer {
            body: Answer::Recalled { .. },
            ..
        }) if envelope.from == leaver => Verdict::Drop,
        _ => Verdict::Pass,
    });
    scene.world.retire(leaver);
    assert!(!scene.world.run_until(6 * SOON, |world| world.has_retired(leaver)));
    assert!(scene.world.run_until(12 * SOON, |world| world.has_retired(leaver)));
}

#[test]
fn lone_marks_are_ruled_out_although_the_answers_of_three_leavers_are_lost_for_a_while() {
    let (mut scene, spend, members) = lone_marks(12, 2);
    let leavers = members[4..].to_vec();
    leavers.iter().for_each(|leaver| scene.world.retire(*leaver));
    let loss = scene.world.filter(move |envelope| match envelope.message {
        Message::Replication(replication::Message::Answer {
            body: Answer::Recalled { .. },
            ..
        }) if leavers.contains(&envelope.from) => Verdict::Drop,
        _ => Verdict::Pass,
    });
    scene.world.run_for(Duration::from_secs(40));
    scene.world.lift(loss);
    let have_retired = |world: &World| members[4..].iter().all(|leaver| world.has_retired(*leaver));
    assert!(scene.world.run_until(60 * SOON, have_retired));
    assert_unsaved_after_restarts(&mut scene, spend, &[]);
}

/// They cannot be ruled out, since the lost member may have been the third marker beside two liars.
#[test]
#[should_panic(expected = "it stays undecided")] // Known bug: evicted-marker-counts-as-a-denier
fn two_lone_marks_are_completed_although_a_member_is_lost_for_good() {
    let (mut scene, spend, _) = lone_marks_and_an_eviction(2);
    scene.world.run_for(12 * SOON);
    let reading = read(&mut scene, &spend);
    assert_ne!(reading, Ok(Reading::Undecided(spend.compact())), "it stays undecided");
    assert_eq!(reading, Ok(Reading::Valid(spend.compact())));
}

/// Two lone marks, after a member has retired and its farewell has reached all or all but one.
fn assert_unsaved_after_a_farewell(is_missed: bool) {
    let (mut scene, spend, members) = lone_marks(8, 2);
    let (absent, leaver) = (members[5], members[6]);
    let loss = scene.world.filter(move |envelope| match envelope.message {
        Message::Handover(handover::Message::Farewell(_)) if is_missed && envelope.to == absent => {
            Verdict::Drop
        }
        _ => Verdict::Pass,
    });
    scene.world.retire(leaver);
    assert!(scene.world.run_until(60 * SOON, |world| world.has_retired(leaver)));
    await_handover(&mut scene, &spend, &members, &members[..6]);
    scene.world.lift(loss);
    scene.world.run_for(12 * SOON);
    assert_all_unsaved(&mut scene, &[spend]);
}

#[test]
fn two_lone_marks_are_ruled_out_after_a_farewell() {
    assert_unsaved_after_a_farewell(false);
}

#[test]
fn two_lone_marks_are_ruled_out_by_a_member_that_missed_a_farewell() {
    assert_unsaved_after_a_farewell(true);
}

/// A liar and two honest members of 4 save a spend. One of the two cannot tell its neighbours until the
/// filter is lifted. Gives the group too, with that one first and the liar last.
fn saved_by_one_unheard() -> (Scene, Spend, Vec<Id>, Filter) {
    let plan = Plan { nodes: 6, faults: 1, outputs: Purse::outputs(1), ..Plan::default() };
    let mut scene = Scene::of(plan);
    let spend = scene.paid(100).pay(101).0;
    let members = scene.world.group(spend.address());
    let unheard = members[0];
    scene.world.corrupt(members[3], Plot::new(1, Vec::new()).only(Tactic::Deny));
    scene.hush(&members[..2]);
    let cut = scene.world.filter(move |envelope| match envelope.message {
        Message::Replication(_) if envelope.from == unheard => Verdict::Drop,
        _ => Verdict::Pass,
    });
    scene.write(&spend).unwrap();
    (scene, spend, members, cut)
}

#[test]
fn a_marker_that_is_evicted_unheard_is_no_denier() {
    let (mut scene, spend, members, cut) = saved_by_one_unheard();
    scene.world.crash(members[0]);
    await_handover(&mut scene, &spend, &members, &members[1..3]);
    assert!(!is_denied(read(&mut scene, &spend)), "a saved spend was ruled out");

    scene.world.lift(cut);
    scene.world.restart(members[0]);
    scene.world.run_for(12 * SOON);
    assert_eq!(read(&mut scene, &spend), Ok(Reading::Valid(spend.compact())));
}

#[test]
fn nor_is_one_that_has_lost_its_disk() {
    let (mut scene, spend, members, cut) = saved_by_one_unheard();
    scene.hush(&members[1..2]);
    scene.world.wipe(members[0]);
    scene.world.lift(cut);
    scene.world.run_for(12 * SOON);
    assert!(!is_denied(read(&mut scene, &spend)), "a saved spend was ruled out");
}

/// A new disk cannot tell whether the old one was lost before the mark, or had given one too.
#[test]
fn a_disk_that_was_lost_before_a_lone_mark_counts_only_if_the_group_still_named_it() {
    for has_reentered in [false, true] {
        let mut scene = Scene::new(8);
        let spend = scene.paid(100).pay(101).0;
        let members = scene.world.group(spend.address());
        scene.world.corrupt(members[6], Plot::new(1, Vec::new()).only(Tactic::Silent));
        scene.hush(&members[..1]);
        scene.world.wipe(members[5]);
        if has_reentered {
            scene.world.run_for(3 * SOON);
        }
        assert!(matches!(scene.offer(members[0], &spend), Reply::Acknowledged(_)));
        scene.world.run_for(12 * SOON);
        let expected = if has_reentered { Reading::Unsaved } else { Reading::Undecided };
        assert_eq!(read(&mut scene, &spend), Ok(expected(spend.compact())));
    }
}
