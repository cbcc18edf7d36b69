//! A half of a conflict that a member has answered with more than "try again" burns its key.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::time::Duration;

use thistle_money::Spend;
use thistle_overlay::GroupId;
use thistle_protocol::{Message, Refusal, Reply, Request, position_of};
use thistle_world::{Envelope, Filter, Id, Verdict, World};

use crate::kept::kept;
use crate::{SOON, Scene, is_burnt, record};

pub const KEPT: Reply = Reply::Refused(Refusal::ParentUnreachable);
/// With no more nodes than a group, none is evicted, and each holds the parent too.
pub const NODES: usize = 7;

/// A member that is cut off, and the second spend of a key whose first the others have saved.
fn conflict(scene: &mut Scene) -> (Id, Spend) {
    let coin = scene.paid(100);
    (save_without_one(scene, &coin.pay(101).0), coin.pay(102).0)
}

/// Cuts a member off, has the others save `spend`, and returns that member.
pub fn save_without_one(scene: &mut Scene, spend: &Spend) -> Id {
    let loner = scene.world.nodes()[0];
    scene.isolate(loner);
    let deafness = scene.world.filter(move |envelope| match envelope.to == loner {
        true => Verdict::Drop,
        false => Verdict::Pass,
    });
    scene.write(spend).unwrap();
    scene.world.lift(deafness);
    loner
}

/// The member's first reply to the write, even if that is `Busy`.
pub fn first_reply(scene: &mut Scene, node: Id, spend: &Spend) -> Option<Reply> {
    let reply = Rc::new(RefCell::new(None));
    let (heard, client) = (Rc::clone(&reply), scene.client);
    scene.world.filter(move |envelope| {
        if let Message::Reply { id: 2, body, .. } = &envelope.message
            && (envelope.from, envelope.to) == (node, client)
        {
            heard.borrow_mut().get_or_insert(body.clone());
        }
        Verdict::Pass
    });
    let write = Request::write(Box::new(spend.clone()));
    scene.world.send(client, node, Message::request(2, GroupId::NONE, write));
    scene.world.run_for(SOON / 2);
    reply.take()
}

/// Lets the loner check parents, and hear nothing else of its group.
pub fn let_only_checks_pass(scene: &mut Scene, loner: Id) -> Filter {
    let client = scene.client;
    scene.world.heal();
    scene.world.filter(move |envelope| match &envelope.message {
        Message::Request { body: Request::Check { .. }, .. }
        | Message::Reply { body: Reply::State(_), .. } => Verdict::Pass,
        _ if [envelope.from, envelope.to].contains(&client) => Verdict::Pass,
        _ if [envelope.from, envelope.to].contains(&loner) => Verdict::Drop,
        _ => Verdict::Pass,
    })
}

pub fn burns_within_a_minute(scene: &mut Scene, spend: &Spend) -> bool {
    let is_burnt_everywhere = |world: &World| {
        let burns =
            |node: &Id| record(world, *node, spend.address()).is_some_and(|it| is_burnt(&it));
        world.nodes().iter().all(burns)
    };
    scene.world.run_until(Duration::from_secs(60), is_burnt_everywhere)
}

#[test]
fn a_member_with_no_room_does_not_say_that_it_keeps_a_spend() {
    let mut scene = Scene::new(NODES);
    let (loner, second) = conflict(&mut scene);
    fill_room(&mut scene, loner);
    scene.world.run_for(SOON / 2);
    let client = std::mem::replace(&mut scene.client, scene.world.add_client());
    assert_eq!(first_reply(&mut scene, loner, &second), Some(KEPT), "a newcomer finds room");
    let unpaid = scene.world.purse(2).pay(200).1.pay(0).0;
    scene.client = client;
    let busy = Reply::Refused(Refusal::Busy);
    assert_eq!(first_reply(&mut scene, loner, &unpaid), Some(busy), "it has no room");
}

/// Leaves a cut-off node no room for another spend of the scene's client.
fn fill_room(scene: &mut Scene, node: Id) {
    for name in 1000..3100 {
        scene.send_write(node, &scene.world.purse(1).pay(name).1.pay(0).0);
    }
}

#[test]
fn a_node_that_is_no_member_or_is_starting_says_busy_when_it_has_no_room() {
    for is_starting in [false, true] {
        let mut scene = Scene::new(20);
        let half = scene.paid(100).pay(101).0;
        let group = scene.world.group(half.address());
        let is_chosen = |node: &Id| group.contains(node) == is_starting;
        let node = scene.world.nodes().into_iter().find(is_chosen).unwrap();
        scene.isolate(node);
        if is_starting {
            scene.world.wipe(node);
        }
        fill_room(&mut scene, node);
        assert_eq!(first_reply(&mut scene, node, &half), Some(Reply::Refused(Refusal::Busy)));
    }
}

#[test]
fn a_half_burns_its_key_although_its_sender_did_not_take_the_node_for_a_member() {
    let mut scene = Scene::new(20);
    let coin = scene.paid(100);
    let ([first, second], group) =
        ([101, 102].map(|to| coin.pay(to).0), scene.world.group(coin.key().address()));
    scene.write(&first).unwrap();
    let stranger = scene.world.nodes().into_iter().find(|node| !group.contains(node)).unwrap();
    assert_eq!(scene.offer(stranger, &second), Reply::Refused(Refusal::NotSealed));
    scene.world.restart(stranger);
    scene.await_records(&group, first.address(), is_burnt);
}

#[test]
fn a_client_goes_on_until_a_node_that_had_no_room_takes_its_half() {
    let mut scene = Scene::new(NODES);
    let (loner, second) = conflict(&mut scene);
    scene.world.wipe(loner);
    fill_room(&mut scene, loner);
    let others = Vec::from_iter(scene.world.nodes().into_iter().filter(|node| *node != loner));
    scene.world.partition(&[scene.client], &others);
    let (client, half) = (scene.world.client(scene.client), second.clone());
    let is_answered = Rc::new(Cell::new(false));
    let noted = Rc::clone(&is_answered);
    let _write = scene.world.spawn(scene.client, async move {
        let client = client.with_patience(60 * SOON);
        client.write_observed(&half, Vec::new(), true, |_, _| noted.set(true)).await
    });
    assert!(!scene.world.run_until(SOON, |_| is_answered.get()), "it passes for heard");
    scene.world.heal();
    scene.world.partition(&[scene.client], &others);
    assert!(scene.world.run_until(30 * SOON, |_| is_answered.get()), "the client has given up");
    scene.world.isolate(scene.client);
    assert!(burns_within_a_minute(&mut scene, &second), "the key never burnt");
}

#[test]
fn a_kept_half_outlasts_a_partition_in_which_its_parent_burns() {
    let mut scene = Scene::new(NODES);
    let (loner, second) = conflict(&mut scene);
    assert_eq!(first_reply(&mut scene, loner, &second), Some(KEPT));
    scene.write(&scene.world.purse(0).pay(200).0).unwrap_err();
    let filter = let_only_checks_pass(&mut scene, loner);
    scene.world.run_for(Duration::from_secs(120));
    scene.world.restart(loner);
    scene.world.lift(filter);
    assert!(burns_within_a_minute(&mut scene, &second), "the key never burnt");
}

#[test]
fn a_half_is_not_refused_for_a_burnt_parent_before_its_group_has_seen_it() {
    let mut scene = Scene::new(NODES);
    let (loner, second) = conflict(&mut scene);
    scene.write(&scene.world.purse(0).pay(200).0).unwrap_err();
    let filter = let_only_checks_pass(&mut scene, loner);
    first_reply(&mut scene, loner, &second);
    scene.world.lift(filter);
    assert!(burns_within_a_minute(&mut scene, &second), "the key never burnt");
}

#[test]
fn halves_meet_within_a_minute_however_many_other_spends_are_kept() {
    let mut scene = Scene::new(NODES);
    let (coin, holders) = (scene.paid(100), [0, 1].map(|index| scene.world.nodes()[index]));
    // Each settle of that key has an address of its own, at the key's position.
    let stuck = position_of(&scene.world.purse(1).input.key.address());
    let unanswered = |only: Option<_>| {
        move |envelope: &Envelope| match &envelope.message {
            Message::Request { body: Request::Check(address), .. }
                if only.is_none_or(|only| only == position_of(address)) =>
            {
                Verdict::Drop
            }
            _ => Verdict::Pass,
        }
    };
    scene.world.filter(unanswered(Some(stuck)));
    // One subnet fills the room, and others most of the reserve.
    let mut names = 1000..;
    for count in std::iter::once(2048).chain([16; 60]) {
        for name in names.by_ref().take(count) {
            let junk = scene.world.purse(1).pay(name).1.pay(0).0;
            holders.iter().for_each(|holder| scene.send_write(*holder, &junk));
        }
        scene.client = scene.world.add_client();
    }
    scene.world.run_for(SOON);
    assert!(holders.iter().all(|holder| kept(&scene, *holder).len() >= 2048), "too few are kept");
    let cut = scene.world.filter(unanswered(None));
    let halves = [101, 102].map(|name| coin.pay(name).0);
    for (holder, half) in holders.into_iter().zip(&halves) {
        assert_eq!(first_reply(&mut scene, holder, half), Some(KEPT));
    }
    scene.world.lift(cut);
    assert!(burns_within_a_minute(&mut scene, &halves[0]), "the key burnt late");
}
