//! Marks that too few members hold to pass on. Anyone can leave them on the settles of its own spends.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use thistle_money::{Amount, Effect, Lock, Spend, Transaction};
use thistle_overlay::GroupId;
use thistle_protocol::replication::{Answer, Item, Kind, Message as Replication, Query};
use thistle_protocol::{Message, Record, Request, ShortId};
use thistle_world::{Id, Purse, Verdict, World};

use crate::{SOON, Scene, is_burnt, item, lock, record};

const MINUTE: Duration = Duration::from_secs(60);

/// Saves `count` spends, and hands the vouches for their settles to the first two nodes only.
pub fn strand(scene: &mut Scene, count: u32) -> Vec<Lock> {
    let (purse, network) = (scene.world.purse(0), scene.world.network().id());
    let names = 1000..1000 + u64::from(count);
    let share = Amount(purse.input.amount.0 / u64::from(count));
    let effect = Effect::Pay(names.clone().map(|name| Purse::output(name, share)).collect());
    let parent = Transaction { inputs: vec![purse.input], effect }.assemble(network).unwrap();
    scene.write(&purse.sign(&parent)).unwrap();
    let strand = |(name, index)| {
        let child = Purse::paid_by(network, &parent, index, name).pay(1).0;
        let settle = Request::Settle { lock: lock(&child), vouches: Some(scene.vouches(&child)) };
        for node in &scene.world.nodes()[..2] {
            scene.world.send(
                scene.client,
                *node,
                Message::request(1, GroupId::NONE, settle.clone()),
            );
        }
        lock(&child)
    };
    let locks = names.zip(0..).map(strand).collect();
    scene.world.run_for(Duration::from_secs(1));
    locks
}

fn marks(scene: &Scene, node: Id, locks: &[Lock]) -> usize {
    let records = locks.iter().filter_map(|lock| record(&scene.world, node, lock.address()));
    records.filter(Record::is_marked).count()
}

fn bytes_in_a_minute(scene: &mut Scene) -> u64 {
    let before = scene.world.traffic().bytes;
    scene.world.run_for(MINUTE);
    scene.world.traffic().bytes - before
}

#[test]
fn four_marks_pass_no_child_until_a_fifth_is_made() {
    let mut scene = Scene::new(7);
    let ((parent, coin), nodes) = (scene.paid(100).pay(101), scene.world.nodes());
    let no_copies = scene.world.filter(|envelope| match envelope.message {
        Message::Replication(_) => Verdict::Drop,
        _ => Verdict::Pass,
    });
    let (lock, vouches) = (lock(&parent), scene.vouches(&parent));
    assert!(nodes[..4].iter().all(|node| scene.hand(*node, lock, &vouches)));
    let child = coin.pay(102).0;
    assert!(scene.write(&child).is_err());
    let counts = Vec::from_iter(nodes.iter().map(|node| marks(&scene, *node, &[lock])));
    assert_eq!(counts, [1, 1, 1, 1, 0, 0, 0]);
    assert!(nodes.iter().all(|node| record(&scene.world, *node, child.address()).is_none()));

    scene.world.lift(no_copies);
    scene.await_records(&nodes, lock.address(), Record::is_marked);
    scene.write(&child).unwrap();
}

#[test]
fn a_flood_of_lone_marks_does_not_spread_and_costs_little_once_it_is_given_up() {
    let mut scene = Scene::new(7);
    scene.world.run_for(MINUTE);
    let calm = bytes_in_a_minute(&mut scene);
    let children = strand(&mut scene, 1000);
    let minutes = Vec::from_iter((0..10).map(|_| bytes_in_a_minute(&mut scene)));
    println!("bytes a minute: {calm} when calm, and then {minutes:?}");
    let marks = scene.world.nodes().into_iter().map(|node| marks(&scene, node, &children));
    assert_eq!(Vec::from_iter(marks), [1000, 1000, 0, 0, 0, 0, 0]);
    assert!(minutes[9] < 2 * calm, "{calm} bytes a minute when calm, and then {minutes:?}");
}

#[test]
fn a_flood_of_lone_marks_does_not_hold_their_marker_when_it_retires() {
    let mut scene = Scene::new(8);
    let (children, leaver) = (strand(&mut scene, 1000), scene.world.nodes()[0]);
    assert!(marks(&scene, leaver, &children) > 0);
    let start = scene.world.now();
    scene.world.retire(leaver);
    assert!(scene.world.run_until(6 * SOON, |world| world.has_retired(leaver)));
    println!("retired after {:?}", scene.world.now() - start);
}

#[test]
fn a_mark_is_copied_although_its_rival_displaces_the_spend_in_the_same_errand() {
    let mut scene = Scene::new(7);
    let (nodes, purse) = (scene.world.nodes(), scene.paid(1));
    let (first, second) = (purse.pay(2).0, purse.pay(3).0);
    let (address, speaker, source, late) = (first.address(), nodes[0], nodes[1], nodes[6]);
    scene.hush(&nodes[..6]);
    // Three members mark each spend. The last copies the first spend on one word, and burns it.
    let apart = scene.world.filter(move |envelope| {
        let is_pair = [envelope.from, envelope.to].iter().all(|id| [speaker, late].contains(id));
        match envelope.message {
            Message::Replication(_) if !is_pair => Verdict::Drop,
            _ => Verdict::Pass,
        }
    });
    nodes[..3].iter().for_each(|node| scene.send_write(*node, &first));
    nodes[3..6].iter().for_each(|node| scene.send_write(*node, &second));
    scene.await_records(&nodes[..6], address, Record::is_marked);
    scene.await_records(&[late], address, |record| !record.is_marked());
    scene.send_write(late, &second);
    scene.await_records(&[late], address, is_burnt);

    let is_heard = Rc::new(Cell::new(false));
    let (hears, mut has_fetched) = (is_heard.clone(), false);
    // Later it reads one log only, and hears witnesses once it has fetched from there.
    scene.world.filter(move |envelope| {
        let Message::Replication(message) = &envelope.message else { return Verdict::Pass };
        let is_fetch = matches!(message, Replication::Query(_, Query::Fetch(_)));
        has_fetched |= is_fetch && (envelope.from, envelope.to) == (late, source);
        let may_pass = match message {
            _ if envelope.to != late => envelope.from != late || hears.get(),
            Replication::Answer { body: Answer::Versions(_), .. } => has_fetched,
            _ => hears.get() && envelope.from == source,
        };
        if may_pass { Verdict::Pass } else { Verdict::Drop }
    });
    scene.world.lift(apart);
    let marks = |world: &World, node| {
        let tx = |spend: &Spend| spend.check(world.network().genesis()).unwrap().signed.tx;
        let aside = [&first, &second].map(|spend| Kind::Marked(ShortId::of(tx(spend))));
        let items = aside.into_iter().chain([Kind::Spend]);
        let items = items.filter_map(|kind| item(world, node, address, kind));
        items.filter(|item| matches!(item, Item::Spend(record) if record.is_marked())).count()
    };
    assert!(scene.world.run_until(SOON, |world| marks(world, source) == 2));
    is_heard.set(true);
    assert!(scene.world.run_until(MINUTE, |world| marks(world, late) == 2));
}
