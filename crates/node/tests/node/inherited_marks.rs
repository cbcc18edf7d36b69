//! What a new group says of a saved spend whose mark it has yet to inherit.

use thistle_client::Reading;
use thistle_liar::{Plot, Tactic};
use thistle_protocol::{Message, position_of};
use thistle_world::{Verdict, World};

use crate::{SOON, Scene};

#[test]
#[should_panic(expected = "a saved spend was ruled out")] // Known bug: saved-spend-denied-after-a-handover
fn a_newcomer_that_has_only_one_word_for_a_mark_is_not_the_fifth_denial() {
    let mut scene = Scene::new(8);
    let spend = scene.paid(100).pay(101).0;
    let (address, members) = (spend.address(), scene.world.group(spend.address()));
    let (leaver, cut_off) = (members[0], [members[1], members[2]]);
    for liar in &members[5..] {
        scene.world.corrupt(*liar, Plot::new(1, Vec::new()).only(Tactic::Deny));
    }
    // Three honest members mark it, and two of them cannot tell their neighbours.
    scene.hush(&members[..3]);
    scene.world.filter(move |envelope| match envelope.message {
        Message::Replication(_) if cut_off.contains(&envelope.from) => Verdict::Drop,
        _ => Verdict::Pass,
    });
    scene.write(&spend).unwrap();
    scene.world.retire(leaver);
    let is_sealed_anew = |world: &World| {
        let (group, position) = (world.group(address), position_of(&address));
        let is_sealed = |id| world.node(id).is_some_and(|it| it.sealed_group(position).is_some());
        let newcomer = group.iter().find(|id| !members.contains(id));
        newcomer.is_some_and(|id| [*id, members[3], members[4]].into_iter().all(is_sealed))
    };
    assert!(scene.world.run_until(12 * SOON, is_sealed_anew));

    let client = scene.world.client(scene.client);
    let reading = scene.world.block_on(scene.client, async move { client.read(spend.key).await });
    let is_denied = matches!(reading, Ok(Reading::Unsaved(_) | Reading::Absent));
    assert!(!is_denied, "a saved spend was ruled out");
}
