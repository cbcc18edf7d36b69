//! A subnet is charged for the replies that it draws, and for the checks that it starts.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use thistle_client::Accepted;
use thistle_money::{Amount, Effect, Input, Transaction};
use thistle_overlay::GroupId;
use thistle_protocol::limits::MAX_SLOT_VALUE_BYTES;
use thistle_protocol::{Message, Request};
use thistle_world::{Envelope, Id, Purse, Verdict};

use crate::Scene;

fn sum(scene: &mut Scene, measure: impl Fn(&Envelope) -> usize + 'static) -> Rc<Cell<usize>> {
    let total = Rc::new(Cell::new(0));
    let counted = Rc::clone(&total);
    scene.world.filter(move |envelope| {
        counted.update(|total| total + measure(envelope));
        Verdict::Pass
    });
    total
}

/// Sends `node` one request each millisecond.
fn flood(scene: &mut Scene, flooder: Id, node: Id, requests: impl Iterator<Item = Request>) {
    for (id, request) in (1..).zip(requests) {
        scene.world.send(flooder, node, Message::request(id, GroupId::NONE, request));
        scene.world.run_for(Duration::from_millis(1));
    }
}

/// Returns the peek at a slot of the largest size.
fn fill_a_slot(scene: &mut Scene, flooder: Id) -> Request {
    store_in_slot(scene, flooder, MAX_SLOT_VALUE_BYTES)
}

fn store_in_slot(scene: &mut Scene, writer: Id, bytes: usize) -> Request {
    let (client, owner) = (scene.world.client(writer), Purse::secret(bytes as u64));
    let peek = Request::Peek(owner.public());
    let stored = scene.world.block_on(writer, async move {
        client.accept(&owner, client.author_ballot(), &vec![1; bytes]).await
    });
    assert_eq!(stored, Ok(Accepted::Decided));
    peek
}

#[test]
fn small_requests_for_a_large_slot_draw_only_their_subnets_share_of_bytes() {
    let mut scene = Scene::new(7);
    let (flooder, node) = (scene.world.add_client(), scene.world.nodes()[0]);
    let peek = fill_a_slot(&mut scene, flooder);
    let sent =
        sum(&mut scene, move |it| if it.to == flooder { it.message.encode().len() } else { 0 });
    flood(&mut scene, flooder, node, std::iter::repeat_n(peek.clone(), 2000));
    assert!(sent.get() < 12 << 20, "{} bytes in two seconds", sent.get());

    // Another subnet is served meanwhile.
    let (other, before) = (scene.client, sent.get());
    let served =
        sum(&mut scene, move |it| if it.to == other { it.message.encode().len() } else { 0 });
    flood(&mut scene, other, node, std::iter::once(peek));
    scene.world.run_for(Duration::from_millis(20));
    assert!(before > MAX_SLOT_VALUE_BYTES && served.get() > MAX_SLOT_VALUE_BYTES);
}

#[test]
fn small_requests_from_three_subnets_leave_room_on_a_link_of_100_mbit() {
    let mut scene = Scene::new(7);
    let (flooders, node) = ([(); 3].map(|()| scene.world.add_client()), scene.world.nodes()[0]);
    let peek = fill_a_slot(&mut scene, flooders[0]);
    let sent =
        sum(
            &mut scene,
            move |it| {
                if flooders.contains(&it.to) { it.message.encode().len() } else { 0 }
            },
        );
    for id in 1..=500 {
        for flooder in flooders {
            scene.world.send(flooder, node, Message::request(id, GroupId::NONE, peek.clone()));
        }
        scene.world.run_for(Duration::from_millis(4));
    }
    assert!(sent.get() * 8 / 2 < 100_000_000, "they fill the link: {} bytes in 2 s", sent.get());
}

#[test]
fn forty_subnets_neither_fill_that_link_nor_keep_a_modest_reply_from_another() {
    assert_served_beside_forty_subnets(4000);
}

#[test]
fn nor_do_they_keep_a_large_one_from_it() {
    assert_served_beside_forty_subnets(100_000);
}

fn assert_served_beside_forty_subnets(reply_bytes: usize) {
    let mut scene = Scene::new(7);
    let (flooders, node) = ([(); 40].map(|()| scene.world.add_client()), scene.world.nodes()[0]);
    let other = scene.client;
    // The smaller ones take whatever the largest leave.
    let peeks =
        [1, 4, 16, 64].map(|part| store_in_slot(&mut scene, other, MAX_SLOT_VALUE_BYTES / part));
    let wanted = store_in_slot(&mut scene, other, reply_bytes);
    scene.world.run_for(Duration::from_secs(1));
    let bytes = |it: &Envelope| it.message.encode().len();
    let sent = sum(&mut scene, move |it| if flooders.contains(&it.to) { bytes(it) } else { 0 });
    let served = sum(&mut scene, move |it| usize::from(it.to == other && bytes(it) > reply_bytes));
    for round in 0..80 {
        for flooder in flooders {
            let peek = peeks[round % 10 % peeks.len()].clone();
            scene.world.send(flooder, node, Message::request(round as u64, GroupId::NONE, peek));
        }
        if round % 20 == 9 {
            flood(&mut scene, other, node, std::iter::once(wanted.clone()));
        }
        scene.world.run_for(Duration::from_millis(25));
    }
    assert!(sent.get() * 8 / 2 < 100_000_000, "they fill the link: {} bytes in 2 s", sent.get());
    assert_eq!(served.get(), 4, "another subnet goes without");
}

#[test]
fn junk_with_sixteen_parents_starts_no_more_checks_than_the_room_for_writes_allows() {
    let mut scene = Scene::new(7);
    let (flooder, node) = (scene.world.add_client(), scene.world.nodes()[0]);
    let (network, coin) = (scene.world.network().id(), scene.world.purse(0).input);
    let junk = (0..2000).map(|number| {
        let key = |parent| Purse::output((1 + number) << 8 | parent, Amount(1)).key;
        let inputs = (0..16).map(|parent| Input { key: key(parent), amount: Amount(1), ..coin });
        let effect = Effect::Pay(vec![Purse::output(1000 + number, Amount(16))]);
        let unwritten = Transaction { inputs: inputs.collect(), effect }.assemble(network).unwrap();
        let spend = Purse::paid_by(network, &unwritten, 0, 1000 + number).pay(1).0;
        Request::write(Box::new(spend))
    });
    let checks = sum(&mut scene, |envelope| {
        usize::from(matches!(
            envelope.message,
            Message::Request { body: Request::Check { .. }, .. }
        ))
    });
    flood(&mut scene, flooder, node, junk);
    // Each parent is asked of the six other members.
    assert!(checks.get() < 5000 * 6, "{} checks for junk", checks.get());
    let honest = scene.paid(100).pay(101).0;
    assert!(matches!(scene.offer(node, &honest), thistle_protocol::Reply::Acknowledged(_)));
}
