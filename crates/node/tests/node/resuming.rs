//! A change of group is over quickly, and a write that meets one waits for no resend.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::time::Duration;

use thistle_liar::{Plot, Tactic};
use thistle_overlay::GroupId;
use thistle_protocol::replication::{self, Answer};
use thistle_protocol::{Level, Message, Refusal, Reply, Request, handover, position_of};
use thistle_world::{Plan, Purse, Verdict, World};

use crate::{SOON, Scene};

/// Twenty round trips, and well under any resend timer.
const AT_ONCE: Duration = Duration::from_millis(45);

#[test]
fn a_parent_check_asks_again_a_member_that_did_not_know_of_its_seat() {
    let mut scene = Scene::new(7);
    let (parent, coin) = scene.world.purse(0).pay(100);
    scene.write(&parent).unwrap();
    let nodes = scene.world.nodes();
    let (checker, newcomer) = (nodes[0], nodes[1]);
    nodes[5..].iter().for_each(|node| scene.world.crash(*node));
    let first_check = Rc::new(Cell::new(None));
    let seen = Rc::clone(&first_check);
    scene.world.filter(move |envelope| match envelope.message {
        Message::Request { id, body: Request::Check { .. }, .. }
            if (envelope.from, envelope.to, seen.get()) == (checker, newcomer, None) =>
        {
            seen.set(Some(id));
            Verdict::Drop
        }
        _ => Verdict::Pass,
    });
    let (client, child) = (scene.world.client(scene.client), coin.pay(101).0);
    let write = scene.world.spawn(scene.client, async move { client.write(&child).await.is_ok() });
    assert!(scene.world.run_until(SOON, |_| first_check.get().is_some()));
    let (id, body) = (first_check.get().unwrap(), Reply::Refused(Refusal::NotSealed));
    scene.world.send(newcomer, checker, Message::Reply { id, group: GroupId::NONE, body });
    assert!(scene.world.run_until(AT_ONCE, |_| write.is_finished()));
    assert!(scene.world.finish(write));
}

#[test]
fn a_spend_that_one_member_marked_in_the_old_group_is_saved_as_soon_as_the_new_one_seals() {
    let mut scene = Scene::new(8);
    let spend = scene.paid(100).pay(101).0;
    let (position, members) = (position_of(&spend.address()), scene.world.group(spend.address()));
    let (marker, leaver, old) = (members[0], members[1], scene.world.roster().group(position).id());
    members[5..].iter().for_each(|node| scene.world.crash(*node));
    let hush = scene.world.filter(move |envelope| match envelope.message {
        Message::Reply { body: Reply::State(_), .. } if envelope.to != marker => Verdict::Hold,
        _ => Verdict::Pass,
    });
    let client = scene.world.client(scene.client);
    let write = scene.world.spawn(scene.client, async move { client.write(&spend).await.is_ok() });
    scene.world.retire(leaver);
    let has_heard =
        |world: &World| world.node(marker).unwrap().roster().group(position).id() != old;
    assert!(scene.world.run_until(SOON, has_heard) && !write.is_finished());
    scene.world.lift(hush);
    assert!(scene.world.run_until(AT_ONCE, |_| write.is_finished()));
    assert!(scene.world.finish(write));
}

#[test]
fn a_liars_word_does_not_release_a_leaver_while_the_newcomer_is_hearing_it() {
    let mut scene = Scene::new(8);
    let spend = scene.world.purse(0).pay(100).0;
    let (position, members) = (position_of(&spend.address()), scene.world.group(spend.address()));
    let newcomer = scene.world.nodes().into_iter().find(|node| !members.contains(node)).unwrap();
    let leaver = members[0];
    scene.world.corrupt(members[5], Plot::new(1, Vec::new()).only(Tactic::Deny));
    scene.world.crash(members[6]);
    let drops = Rc::new(Cell::new(0));
    let seen = Rc::clone(&drops);
    scene.world.filter(move |envelope| match &envelope.message {
        Message::Handover(handover::Message::Report(report)) if envelope.from == leaver => {
            seen.set(report.drops);
            Verdict::Pass
        }
        Message::Replication(_) if envelope.to == newcomer => Verdict::Delay(4 * AT_ONCE),
        _ => Verdict::Pass,
    });
    scene.world.retire(leaver);
    // New records keep the newcomer's copy behind until the fact is made.
    let key = scene.world.peer(leaver).key;
    let has_left = |world: &World| !world.roster().get(&key).unwrap().stage.is_live();
    let is_made = (1..64).any(|coin| {
        let (client, spend) =
            (scene.world.client(scene.client), scene.world.purse(coin).pay(100).0);
        scene.world.spawn(scene.client, async move { client.write(&spend).await.is_ok() });
        scene.world.run_until(2 * AT_ONCE, has_left)
    });
    assert!(is_made);
    let is_sealed = |world: &World| world.node(newcomer).unwrap().sealed_group(position).is_some();
    assert!(scene.world.run_until(SOON, is_sealed));
    assert_eq!(drops.get(), 0);
}

/// After `load`, node 1 reads node 0's log twice more within about two seconds.
fn assert_log_is_busy_after(mut scene: Scene, load: impl FnOnce(&mut Scene)) {
    let nodes = scene.world.nodes();
    let pages = Rc::new(RefCell::new(Vec::new()));
    let seen = Rc::clone(&pages);
    scene.world.filter(move |envelope| {
        if let Message::Replication(replication::Message::Answer { body, .. }) = &envelope.message
            && let Answer::Tail { entries, .. } | Answer::Brief { entries, .. } = body
            && [envelope.from, envelope.to] == nodes[..2]
            && !(entries.is_empty()
                && matches!(body, Answer::Tail { .. })
                && seen.borrow().is_empty())
        {
            seen.borrow_mut().push(envelope.sent_at);
        }
        Verdict::Pass
    });
    load(&mut scene);
    assert!(scene.world.run_until(2 * SOON, |_| pages.borrow().len() == 3));
    assert!(pages.borrow()[2] - pages.borrow()[0] < Duration::from_millis(2100), "{pages:?}");
}

#[test]
fn one_empty_page_does_not_make_a_busy_log_quiet() {
    // At the first level, where each entry counts whole.
    let mut plan =
        Plan { nodes: 7, level: Level::FIRST, outputs: Purse::outputs(64), ..Plan::default() };
    plan.config.membership.levels.highest = Level::FIRST;
    assert_log_is_busy_after(Scene::of(plan), |scene| {
        // Over forty entries for each second of a quiet log's rest.
        for coin in 0..64 {
            let (spend, next) = scene.world.purse(coin).pay(100 + u64::from(coin));
            scene.write(&spend).unwrap();
            scene.write(&next.pay(1000).0).unwrap();
        }
    });
}

#[test]
fn one_entry_that_the_reader_lacks_makes_a_log_busy() {
    assert_log_is_busy_after(Scene::new(7), |scene| {
        let nodes = scene.world.nodes();
        scene.world.partition(&nodes[..2], &nodes[2..]);
        crate::slots::prepare(scene, &Purse::secret(0), 1);
    });
}
