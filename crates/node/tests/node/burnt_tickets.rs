//! Draws whose ticket burns. No other spend has a parent that can stop being good.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use thistle_client::Error;
use thistle_money::{Address, Spend};
use thistle_protocol::{Message, Refusal, Reply, Request, SpendState};
use thistle_store::{Store, Table};
use thistle_ticket::{Draw, DrawReply, DrawRequest, Form, Ticket, payment};
use thistle_world::{Id, Purse, Verdict};

use crate::answered_halves::{
    KEPT, NODES, burns_within_a_minute, first_reply, let_only_checks_pass, save_without_one,
};
use crate::kept::kept;
use crate::{SOON, Scene, is_burnt, record};

/// Saves a ticket, and returns two sound draws of it, which conflict.
fn draws(scene: &mut Scene) -> [Spend; 2] {
    let (coin, network) = (scene.world.purse(0), scene.world.network().id());
    let secret = Purse::secret(100);
    let key = secret.public();
    scene.write(&coin.sign(&payment(coin.input, &key).assemble(network).unwrap())).unwrap();
    let mut dealings = Vec::new();
    for node in scene.world.group(Address::of(&key)) {
        let reply = scene.ask(node, Request::Draw(Box::new(DrawRequest::Deal { key })));
        let Reply::Draw(reply) = reply else { panic!("{reply:?}") };
        let DrawReply::Dealt(dealing) = *reply else { panic!("{reply:?}") };
        dealings.push(dealing);
    }
    [0, 1].map(|skipped| {
        let draw = Draw { key, dealings: dealings[skipped..].to_vec() };
        let ticket = Ticket { draw, coin: coin.input, form: Form::Escrowed };
        let assembled = ticket.transaction(network).assemble(network).unwrap();
        assembled.spend(&secret, ticket.draw_origin().unwrap()).unwrap()
    })
}

fn burn_ticket(scene: &mut Scene) {
    assert!(matches!(scene.write(&scene.world.purse(0).pay(200).0), Err(Error::Burnt(_))));
}

/// Runs `step`, in which a parent check of `node` must meet the burn.
fn meet_burn(scene: &mut Scene, node: Id, step: impl FnOnce(&mut Scene)) {
    let is_met = Rc::new(RefCell::new(false));
    let seen = Rc::clone(&is_met);
    let watch = scene.world.filter(move |envelope| {
        if let Message::Reply { body: Reply::State(SpendState::Burnt(_)), .. } = envelope.message {
            *seen.borrow_mut() |= envelope.to == node;
        }
        Verdict::Pass
    });
    step(scene);
    scene.world.lift(watch);
    assert!(is_met.take(), "no check met the burn");
}

#[test]
fn answers_from_before_a_burn_do_not_pass_a_draw_that_is_sent_after_it() {
    let mut scene = Scene::new(20);
    let [draw, _] = draws(&mut scene);
    // The owner has every member check the ticket while it is good, and holds the answers up.
    let answers = Rc::new(RefCell::new(Vec::new()));
    let held = Rc::clone(&answers);
    let filter = scene.world.filter(move |envelope| match envelope.message {
        Message::Reply { body: Reply::State(_), .. } => {
            held.borrow_mut().push((envelope.from, envelope.to, envelope.message.clone()));
            Verdict::Drop
        }
        _ => Verdict::Pass,
    });
    let group = scene.world.group(draw.address());
    group.iter().for_each(|node| scene.send_write(*node, &draw));
    // They forget the draw, as they do when their room for waiting spends is full.
    for node in &group {
        scene.world.crash(*node);
        let mut disk = scene.world.disk(*node);
        disk.delete(Table(8), &0_u64.to_be_bytes());
        disk.sync().unwrap();
        assert_eq!(kept(&scene, *node), []);
        scene.world.restart(*node);
    }
    scene.world.lift(filter);
    scene.world.settle();
    assert!(answers.borrow().len() >= 5 * group.len());

    burn_ticket(&mut scene);
    for (from, to, answer) in answers.take() {
        scene.world.send(from, to, answer);
    }
    assert_eq!(scene.write(&draw), Err(Error::Refused(Refusal::ParentBurnt)));
    scene.world.run_for(SOON);
    assert!(group.iter().all(|node| record(&scene.world, *node, draw.address()).is_none()));
}

#[test]
fn a_kept_draw_burns_its_key_although_its_ticket_has_burnt_since() {
    let mut scene = Scene::new(20);
    let [first, second] = draws(&mut scene);
    let group = scene.world.group(first.address());
    let loner = group[0];
    scene.isolate(loner);
    assert_eq!(scene.offer(loner, &second), KEPT);
    scene.world.cut(&[scene.client], &[loner]);
    scene.write(&first).unwrap();
    burn_ticket(&mut scene);
    // The verdict on the ticket comes before the copy of the first draw.
    let slow_copies = scene.world.filter(move |envelope| match envelope.message {
        Message::Replication(_) if envelope.to == loner => Verdict::Drop,
        _ => Verdict::Pass,
    });
    scene.world.heal();
    meet_burn(&mut scene, loner, |scene| scene.world.run_for(SOON));
    assert_eq!(record(&scene.world, loner, first.address()), None);
    scene.world.lift(slow_copies);
    scene.await_records(&group, first.address(), is_burnt);
}

#[test]
fn a_kept_draw_outlasts_a_partition_in_which_its_ticket_burns() {
    let mut scene = Scene::new(NODES);
    let [first, second] = draws(&mut scene);
    let loner = save_without_one(&mut scene, &first);
    assert_eq!(first_reply(&mut scene, loner, &second), Some(KEPT));
    burn_ticket(&mut scene);
    let filter = let_only_checks_pass(&mut scene, loner);
    meet_burn(&mut scene, loner, |scene| scene.world.run_for(Duration::from_secs(120)));
    assert_eq!(record(&scene.world, loner, second.address()), None);
    scene.world.restart(loner);
    scene.world.lift(filter);
    assert!(burns_within_a_minute(&mut scene, &second), "the key never burnt");
}

#[test]
fn a_draw_is_not_refused_for_a_burnt_ticket_before_its_group_has_seen_it() {
    let mut scene = Scene::new(NODES);
    let [first, second] = draws(&mut scene);
    let loner = save_without_one(&mut scene, &first);
    burn_ticket(&mut scene);
    let filter = let_only_checks_pass(&mut scene, loner);
    meet_burn(&mut scene, loner, |scene| {
        assert_ne!(first_reply(scene, loner, &second), Some(Reply::Refused(Refusal::ParentBurnt)));
    });
    assert_eq!(record(&scene.world, loner, second.address()), None);
    scene.world.lift(filter);
    assert!(burns_within_a_minute(&mut scene, &second), "the key never burnt");
}
