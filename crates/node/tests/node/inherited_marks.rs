//! What a new group says of a spend whose mark it has yet to inherit.

use thistle_client::{Error, Reading, Standing};
use thistle_liar::{Plot, Tactic};
use thistle_money::Spend;
use thistle_protocol::{Message, ShortId, position_of};
use thistle_world::{Filter, Id, Plan, Purse, Verdict, World};

use crate::{SOON, Scene};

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
fn saved_and_handed_over() -> (Scene, Spend, Purse, Filter) {
    let mut scene = Scene::new(8);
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
    scene.write(&spend).unwrap();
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
    let (mut scene, spend, ..) = saved_and_handed_over();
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
    let (mut scene, spend, _, cut) = saved_and_handed_over();
    scene.world.run_for(30 * SOON);
    assert!(!is_denied(read(&mut scene, &spend)), "a saved spend was ruled out");
    scene.world.lift(cut);
    scene.world.run_for(3 * SOON);
    assert_eq!(read(&mut scene, &spend), Ok(Reading::Valid(spend.compact())));
}

#[test]
fn nor_is_a_child_refused_for_it() {
    let (mut scene, _, coin, _) = saved_and_handed_over();
    let outcome = scene.write(&coin.pay(102).0);
    assert!(!matches!(outcome, Err(Error::Refused(_))), "{outcome:?}");
}

#[test]
fn two_lone_marks_are_ruled_out_once_a_dead_member_is_evicted() {
    let mut scene = Scene::new(8);
    let spend = scene.paid(100).pay(101).0;
    let members = scene.world.group(spend.address());
    scene.hush(&members[..2]);
    members[..2].iter().for_each(|marker| _ = scene.offer(*marker, &spend));
    scene.world.run_for(3 * SOON);
    scene.world.crash(members[6]);
    await_handover(&mut scene, &spend, &members, &members[..6]);
    assert_eq!(read(&mut scene, &spend), Ok(Reading::Unsaved(spend.compact())));
}

#[test]
#[should_panic(expected = "a saved spend was ruled out")] // Known bug: evicted-marker-counts-as-a-denier
fn a_marker_that_is_evicted_unheard_is_no_denier() {
    let plan = Plan { nodes: 6, faults: 1, outputs: Purse::outputs(1), ..Plan::default() };
    let mut scene = Scene::of(plan);
    let spend = scene.paid(100).pay(101).0;
    let members = scene.world.group(spend.address());
    let (unheard, liar) = (members[0], members[3]);
    scene.world.corrupt(liar, Plot::new(1, Vec::new()).only(Tactic::Deny));
    scene.hush(&members[..2]);
    let cut = scene.world.filter(move |envelope| match envelope.message {
        Message::Replication(_) if envelope.from == unheard => Verdict::Drop,
        _ => Verdict::Pass,
    });
    scene.write(&spend).unwrap();
    scene.world.crash(unheard);
    await_handover(&mut scene, &spend, &members, &members[1..3]);
    assert!(!is_denied(read(&mut scene, &spend)), "a saved spend was ruled out");

    scene.world.lift(cut);
    scene.world.restart(unheard);
    scene.world.run_for(12 * SOON);
    assert_eq!(read(&mut scene, &spend), Ok(Reading::Valid(spend.compact())));
}
