//! A joiner copies before it displaces a member, unless what it lacks cannot be had.

use std::time::Duration;

use thistle_protocol::Message;
use thistle_protocol::replication::{Message as Copying, Query};
use thistle_world::{Id, Plan, Verdict, World};

use crate::standbys::{age, aged, are_held, is_saved_at, stop_copying_history};
use crate::{SOON, Scene};

fn is_member(world: &World, node: Id) -> bool {
    let seat = world.node(node).and_then(|it| it.roster().get(&world.peer(node).key).copied());
    seat.is_some_and(|seat| seat.stage.is_live())
}

/// A node that has its seat, and has begun to ask for the history.
fn seated(scene: &mut Scene) -> Id {
    let world = &mut scene.world;
    let joiner = world.join(scene.client, world.purse(0));
    let is_copying = |world: &World| world.node(joiner).unwrap().status().repair_backlog > 0;
    assert!(world.run_until(3 * SOON, is_copying) && !is_member(world, joiner));
    joiner
}

/// `hinder` holds the copy up for a minute, in a healthy fleet.
fn stays_out_until_it_has_copied(hinder: fn(&mut World, Id)) {
    let (mut scene, addresses) = aged(Plan { nodes: 8, ..Plan::default() }, 6000);
    let history = stop_copying_history(&mut scene.world);
    let joiner = seated(&mut scene);
    let world = &mut scene.world;
    hinder(world, joiner);
    // The rest of the copy takes longer than a vote.
    world.run_for(SOON / 2);
    world.lift(history);
    assert!(world.run_until(6 * SOON, |world| is_member(world, joiner)));
    assert!(are_held(world, &addresses, 9), "it entered before it had copied");
}

#[test]
fn a_joiner_that_was_cut_off_copies_before_it_enters() {
    stays_out_until_it_has_copied(|world, joiner| {
        world.isolate(joiner);
        world.run_for(6 * SOON);
        world.reconnect(joiner);
    });
}

#[test]
fn so_does_one_whose_link_passed_only_small_answers() {
    stays_out_until_it_has_copied(|world, _| world.run_for(6 * SOON));
}

#[test]
fn so_does_one_that_heard_only_two_members() {
    stays_out_until_it_has_copied(|world, joiner| {
        world.partition(&[joiner], &world.nodes()[2..8]);
        world.run_for(6 * SOON);
        world.heal();
    });
}

/// Three of seven members give no copy, so the joiner cannot become ready.
fn enters_with_what_the_rest_hold(limit: Duration, spoil: fn(&mut World, Id)) {
    let (mut scene, addresses) = aged(Plan { nodes: 7, ..Plan::default() }, 3000);
    let world = &mut scene.world;
    let fare = world.purse(0);
    let (joiner, purchase) = world.buy_ticket(scene.client, fare);
    let admission = world.finish(purchase);
    world.nodes()[..3].iter().for_each(|member| spoil(world, *member));
    world.start_with(joiner, admission);
    assert!(!world.run_until(Duration::from_secs(8), |world| is_member(world, joiner)));
    assert!(world.run_until(limit, |world| is_member(world, joiner)));
    assert!(addresses.iter().all(|address| is_saved_at(world, joiner, *address)));
}

#[test]
fn members_that_answer_no_question_do_not_keep_a_joiner_out() {
    enters_with_what_the_rest_hold(2 * SOON, |world, member| {
        world.filter(move |envelope| match envelope.message {
            Message::Replication(_) if envelope.from == member => Verdict::Drop,
            _ => Verdict::Pass,
        });
    });
}

#[test]
fn nor_do_members_that_answer_and_never_let_it_finish() {
    enters_with_what_the_rest_hold(30 * SOON, |world, member| {
        world.filter(move |envelope| match envelope.message {
            Message::Replication(Copying::Query(_, Query::Range { .. } | Query::Chunk { .. }))
                if envelope.to == member =>
            {
                Verdict::Drop
            }
            _ => Verdict::Pass,
        });
    });
}

/// `count` nodes start to copy a history that never ends, and are cut off for a minute.
fn beside_empty_joiners(count: u32) -> (Scene, Vec<Id>) {
    let (mut scene, _) = age(Scene::new(7), 3000);
    let (world, client) = (&mut scene.world, scene.client);
    let tickets = Vec::from_iter((0..count).map(|coin| {
        let (joiner, purchase) = world.buy_ticket(client, world.purse(coin));
        (joiner, world.finish(purchase))
    }));
    stop_copying_history(world);
    let joiners = Vec::from_iter(tickets.iter().map(|(joiner, _)| *joiner));
    tickets.into_iter().for_each(|(joiner, admission)| world.start_with(joiner, admission));
    world.run_for(SOON / 2);
    joiners.iter().for_each(|joiner| world.isolate(*joiner));
    world.run_for(6 * SOON);
    joiners.iter().for_each(|joiner| world.reconnect(*joiner));
    world.run_for(3 * SOON);
    (scene, joiners)
}

#[test]
fn losing_joiners_that_have_not_copied_freezes_no_cell() {
    let (mut scene, joiners) = beside_empty_joiners(3);
    joiners.iter().for_each(|joiner| scene.world.crash(*joiner));
    scene.world.run_for(12 * SOON);
    assert!(scene.world.is_settled(), "a cell is frozen");
}

#[test]
fn a_joiner_that_has_not_copied_uses_up_no_fault() {
    let (mut scene, joiners) = beside_empty_joiners(1);
    let (spend, _) = scene.world.purse(3).pay(100);
    let group = scene.world.group(spend.address());
    let silent = group.iter().filter(|member| !joiners.contains(member)).take(2);
    silent.for_each(|member| scene.world.pause(*member));
    scene.write(&spend).unwrap();
}
