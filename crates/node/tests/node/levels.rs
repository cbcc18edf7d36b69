//! What a switch of level does to seals, and what wallets make of members at other levels.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use thistle_liar::Plot;
use thistle_membership::wire;
use thistle_overlay::GroupId;
use thistle_protocol::replication::{Key, Kind};
use thistle_protocol::{Level, Levels, Message, Refusal, Reply, Request, Unknown};
use thistle_store::{Store, StoreExt, Table};
use thistle_world::{Filter, Id, Plan, Purse, Verdict, World};

use crate::{SOON, Scene};

pub const NEXT: Level = Level(Levels::SPOKEN.highest.0 + 1);

pub fn has_switched(world: &World, node: Id) -> bool {
    world.node(node).unwrap().status().level.unwrap().active == NEXT
}

pub fn says_due(message: &Message) -> bool {
    let Message::Membership(bytes) = message else { return false };
    match wire::Message::decode(bytes) {
        Some(wire::Message::Pong { levels, .. }) => levels.due == NEXT,
        message => matches!(message, Some(wire::Message::Due { .. })),
    }
}

#[test]
fn a_switched_node_answers_only_once_it_has_heard_a_majority_that_has_switched() {
    let mut plan = Plan { nodes: 7, outputs: Purse::outputs(1), ..Plan::default() };
    plan.config.membership.levels.highest = NEXT;
    let mut scene = Scene::of(plan);
    let nodes = scene.world.nodes();
    let held_back = Rc::new(RefCell::new(nodes[4..].to_vec()));
    let deaf = held_back.clone();
    scene.world.filter(move |envelope| {
        let is_due = says_due(&envelope.message);
        if is_due && deaf.borrow().contains(&envelope.to) { Verdict::Drop } else { Verdict::Pass }
    });
    let (spend, _) = scene.world.purse(0).pay(1);
    scene.write(&spend).unwrap();
    let is_serving = |world: &World, node: &Id| world.node(*node).unwrap().status().is_serving();

    assert!(
        scene
            .world
            .run_until(3 * SOON, |world| nodes[..4].iter().all(|it| has_switched(world, *it)))
    );
    let has_sealed =
        scene.world.run_until(SOON, |world| nodes[..4].iter().any(|it| is_serving(world, it)));
    assert!(!has_sealed, "it sealed on reports of the old level");
    assert!(!has_switched(&scene.world, nodes[4]));

    held_back.borrow_mut().remove(0);
    assert!(scene.world.run_until(SOON, |world| nodes[..5].iter().all(|it| is_serving(world, it))));
    let reply = scene.ask(nodes[0], Request::Read(spend.address()));
    assert!(matches!(reply, Reply::Record(Some(record)) if record.is_marked()));
}

/// One member has heard that the level is due, and then two others have died. Returns the living,
/// and the filter that keeps that word from all others.
fn split_switch(size: usize) -> (Scene, Vec<Id>, Filter) {
    let mut plan = Plan { nodes: size, outputs: Purse::outputs(1), ..Plan::default() };
    plan.config.membership.levels.highest = NEXT;
    let mut scene = Scene::of(plan);
    let (mut nodes, world) = (scene.world.nodes(), &mut scene.world);
    let first = nodes[0];
    let late = world.filter(move |envelope| match says_due(&envelope.message) {
        true if envelope.to != first => Verdict::Drop,
        _ => Verdict::Pass,
    });
    assert!(world.run_until(3 * SOON, |world| has_switched(world, first)));
    world.run_for(SOON / 100);
    nodes.drain(size - 2..).for_each(|node| world.crash(node));
    (scene, nodes, late)
}

#[test]
fn a_switch_that_one_member_has_made_holds_no_payment_beside_two_dead_ones() {
    let (mut scene, _, late) = split_switch(7);
    // The others count again, and find the level due no more.
    scene.world.run_for(2 * SOON);
    scene.world.lift(late);
    let (spend, _) = scene.world.purse(0).pay(1);
    scene.write(&spend).expect("5 of 7 members run");
}

/// A wallet refuses to pay from coins in a listed cell.
#[test]
fn nor_does_it_have_a_cell_listed_as_stalled_after_a_power_cut() {
    let (Scene { mut world, .. }, living, late) = split_switch(9);
    living.iter().for_each(|node| world.crash(*node));
    living.iter().for_each(|node| world.restart(*node));
    world.lift(late);
    let is_listed = |world: &World| world.honest_nodes().any(|(_, it)| !it.stalls().is_empty());
    assert!(!world.run_until(12 * SOON, is_listed), "a cell is listed");
    assert!(living.iter().all(|node| has_switched(&world, *node)));
}

#[test]
fn no_level_is_due_while_a_cell_is_stalled_although_its_silent_members_were_evicted() {
    let mut plan = Plan { nodes: 30, outputs: Purse::outputs(1), ..Plan::default() };
    plan.config.membership.levels.highest = NEXT;
    let mut world = World::found(plan);
    let down = world.group(world.purse(0).pay(1).0.address())[..3].to_vec();
    down.iter().for_each(|node| world.crash(*node));
    world.run_for(Duration::from_secs(600));
    assert_eq!(world.roster().live().len(), 27);
    assert!(world.honest_nodes().all(|(_, it)| !it.stalls().is_empty() && it.level() < NEXT));
    down.iter().for_each(|node| world.restart(*node));
    let is_over = |world: &World| world.honest_nodes().all(|(_, it)| it.level() == NEXT);
    assert!(world.run_until(Duration::from_secs(300), is_over));
}

#[test]
#[should_panic(expected = "cannot start: the store is at level")]
fn a_store_of_a_later_level_is_refused_for_that_although_a_payment_was_under_way() {
    const ITEMS: Table = Table(1);
    const UNSETTLED: Table = Table(26);
    const LEVEL: Table = Table(43);
    let mut scene = Scene::new(7);
    let (node, spend) = (scene.world.nodes()[0], scene.world.purse(0).pay(1).0);
    assert!(matches!(scene.offer(node, &spend), Reply::Acknowledged(_)));
    scene.world.crash(node);
    let (mut disk, address) = (scene.world.disk(node), spend.address());
    assert!(disk.get(UNSETTLED, &address.0.0).unwrap().is_some(), "no witness waits");
    let key = borsh::to_vec(&Key { address, kind: Kind::Spend }).unwrap();
    assert!(disk.get(ITEMS, &key).unwrap().is_some(), "it has no record");
    disk.put(ITEMS, &key, b"a record of the next level".to_vec());
    disk.save(LEVEL, &[], &NEXT);
    disk.sync().unwrap();
    scene.world.restart(node);
}

fn date(scene: &mut Scene) -> Option<Duration> {
    let client = scene.world.client(scene.client);
    let asking = scene.world.spawn(scene.client, async move { client.date().await });
    scene.world.finish(asking).unwrap()
}

#[test]
fn a_network_of_the_first_level_switches_by_itself_and_only_then_tells_its_date() {
    let mut scene = Scene::of(Plan { level: Level::FIRST, ..Plan::default() });
    assert_eq!(date(&mut scene), None);
    let is_over = |world: &World| world.honest_nodes().all(|(_, it)| it.level() == Level::SECOND);
    assert!(scene.world.run_until(3 * SOON, is_over));
    assert!(date(&mut scene).is_some());
}

#[test]
fn two_liars_do_not_move_the_date() {
    let mut scene = Scene::new(7);
    let nodes = scene.world.nodes();
    let plot = Plot::new(7, nodes[..2].iter().map(|it| scene.world.secret(*it).clone()).collect());
    nodes[..2].iter().for_each(|node| scene.world.corrupt(*node, plot.clone()));
    for _ in 0..50 {
        let before = scene.world.date().as_secs();
        let told = date(&mut scene).expect("five members tell it").as_secs();
        assert!((before..=scene.world.date().as_secs()).contains(&told), "{told}");
    }
}

#[test]
fn a_request_of_a_later_level_is_refused_with_the_levels_that_are_served() {
    let mut scene = Scene::new(7);
    let (client, replies) = (scene.client, Rc::new(RefCell::new(Vec::new())));
    let seen = replies.clone();
    scene.world.filter(move |envelope| {
        seen.borrow_mut().extend((envelope.to == client).then(|| envelope.message.clone()));
        Verdict::Pass
    });
    let mut bytes = Message::request(9, GroupId::NONE, Request::Payout).encode();
    *bytes.last_mut().unwrap() = u8::MAX;
    for bytes in [bytes, vec![u8::MAX; 40], Vec::new()] {
        scene.world.send(client, scene.world.nodes()[0], Message::Unknown(Unknown(bytes)));
    }
    scene.world.run_for(SOON);
    let body = Reply::Refused(Refusal::Unsupported(Levels::SPOKEN));
    assert_eq!(*replies.borrow(), [Message::Reply { id: 9, group: GroupId::NONE, body }]);
}

/// Has `count` of 7 members refuse every write, naming `served`. Returns whether a write succeeds, and
/// the level that the wallet is told to upgrade to.
fn write_beside(count: usize, served: Levels) -> (bool, Option<Level>) {
    let mut scene = Scene::new(7);
    let (refusers, asked) =
        (scene.world.nodes()[..count].to_vec(), Rc::new(RefCell::new(Vec::new())));
    let (seen, wallet) = (asked.clone(), scene.client);
    scene.world.filter(move |envelope| match envelope.message {
        Message::Request { id, body: Request::Write { .. }, .. }
            if envelope.from == wallet && refusers.contains(&envelope.to) =>
        {
            seen.borrow_mut().push((envelope.to, id));
            Verdict::Drop
        }
        _ => Verdict::Pass,
    });
    let (client, (spend, _)) = (scene.world.client(wallet), scene.world.purse(0).pay(1));
    let group = scene.world.roster().group(thistle_protocol::position_of(&spend.address())).id();
    let write = scene.world.spawn(wallet, async move { client.write(&spend).await.map(drop) });
    assert!(scene.world.run_until(SOON, |_| asked.borrow().len() >= count));
    for (node, id) in asked.take() {
        let body = Reply::Refused(Refusal::Unsupported(served));
        scene.world.send(node, wallet, Message::Reply { id, group, body });
    }
    let outcome = scene.world.finish(write);
    assert!(!outcome.as_ref().is_err_and(|error| error.is_final()), "{outcome:?} is no verdict");
    (outcome.is_ok(), scene.world.host(wallet).take_outdated())
}

#[test]
fn a_wallet_is_told_to_upgrade_only_if_a_group_has_dropped_its_level() {
    let later = Levels { lowest: NEXT, highest: NEXT };
    assert_eq!(write_beside(2, later), (true, None));
    assert_eq!(write_beside(3, later), (false, Some(NEXT)));
    assert_eq!(write_beside(7, later), (false, Some(NEXT)));
    assert_eq!(write_beside(7, Levels::SPOKEN), (false, None));
}
