//! A joiner copies before it displaces a member, unless what it lacks cannot be had.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use thistle_crypto::Hash;
use thistle_money::Address;
use thistle_protocol::Message;
use thistle_protocol::replication::{Answer, Key, Kind, Message as Copying, Query};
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

/// A joiner that cannot become ready: two members answer no question, and a third no comparison.
struct Starved {
    scene: Scene,
    joiner: Id,
    third: Id,
    /// The answers with which the third could go on for ever, each about a range of one key.
    lies: Rc<RefCell<Vec<Copying>>>,
}

impl Starved {
    fn new() -> Self {
        let (mut scene, _) = age(Scene::new(7), 3000);
        let world = &mut scene.world;
        let (joiner, purchase) = world.buy_ticket(scene.client, world.purse(0));
        let admission = world.finish(purchase);
        let (third, silent) = (world.nodes()[0], world.nodes()[1..3].to_vec());
        let lies = Rc::new(RefCell::new(Vec::new()));
        let (prepared, mut its_log, mut count) = (lies.clone(), None, 0u64);
        world.filter(move |envelope| match envelope.message {
            Message::Replication(_) if silent.contains(&envelope.from) => Verdict::Drop,
            Message::Replication(Copying::Query(id, Query::Range { .. }))
                if (envelope.from, envelope.to) == (joiner, third) =>
            {
                count += 1;
                let mut address = Address(Hash([0; 32]));
                address.0.0[24..].copy_from_slice(&count.to_be_bytes());
                let through = Some(Key { address, kind: Kind::Spend });
                let body = Answer::Range { entries: Vec::new(), through };
                let lie = its_log.map(|(log, drops)| Copying::Answer { id, log, drops, body });
                prepared.borrow_mut().extend(lie);
                Verdict::Drop
            }
            Message::Replication(Copying::Answer { log, drops, .. }) if envelope.from == third => {
                its_log = Some((log, drops));
                Verdict::Pass
            }
            _ => Verdict::Pass,
        });
        world.start_with(joiner, admission);
        Self { scene, joiner, third, lies }
    }

    /// Does `meanwhile` every 2 s, until the joiner is a member.
    fn enters(mut self, mut meanwhile: impl FnMut(&mut Self)) {
        let has_entered = (0..150).any(|_| {
            meanwhile(&mut self);
            self.scene.world.run_until(SOON / 5, |world| is_member(world, self.joiner))
        });
        assert!(has_entered, "the joiner is kept out");
    }
}

#[test]
fn nor_do_both_kinds_together() {
    Starved::new().enters(|_| {});
}

#[test]
#[should_panic(expected = "the joiner is kept out")] // Known bug: any-progress-keeps-a-joiner-out
fn nor_does_a_member_whose_ranges_never_end() {
    Starved::new().enters(|Starved { scene, joiner, third, lies }| {
        for lie in lies.take() {
            scene.world.send(*third, *joiner, Message::Replication(lie));
        }
    });
}

#[test]
#[should_panic(expected = "the joiner is kept out")] // Known bug: any-progress-keeps-a-joiner-out
fn nor_do_steady_payments() {
    let starved = Starved::new();
    let (mut coin, mut name) = (starved.scene.world.purse(1), 100);
    starved.enters(|Starved { scene, .. }| {
        let spend;
        (spend, coin) = coin.pay(name);
        name += 1;
        scene.write(&spend).unwrap();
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
