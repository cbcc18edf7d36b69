//! A key of small order has one signature for all transactions.

use std::cell::RefCell;
use std::rc::Rc;

use thistle_crypto::{PublicKey, Signature};
use thistle_money::{Amount, Body, Effect, OneTimeKey, Output, Spend, Transaction};
use thistle_protocol::replication::{Answer, Item, Key, Kind, Message as Copying, Query};
use thistle_protocol::{Message, ShortId};
use thistle_world::{Purse, Verdict};

use crate::{SOON, Scene, lock};

#[test]
fn a_marked_spend_is_not_served_with_the_witness_of_its_rival() {
    let mut scene = Scene::new(7);
    let (nodes, network, purse) =
        (scene.world.nodes(), scene.world.network().id(), scene.world.purse(0));
    let key = OneTimeKey(PublicKey(std::array::from_fn(|index| u8::from(index == 0))));
    let signature = Signature(std::array::from_fn(|index| u8::from(index == 0)));
    let pay =
        |input, output| Transaction { inputs: vec![input], effect: Effect::Pay(vec![output]) };
    let parent = pay(purse.input, Output { key, amount: Amount::TOKEN }).assemble(network).unwrap();
    scene.write(&purse.sign(&parent)).unwrap();
    let [first, second] = [100, 101].map(|name| {
        let (input, origin) = parent.output(0).unwrap();
        let body = Body::Lead(pay(input, Purse::output(name, Amount::TOKEN)));
        Spend { network, key, body, signature, origin, shortcuts: Vec::new() }
    });
    scene.offer(nodes[0], &first);
    nodes[1..4].iter().for_each(|node| drop(scene.offer(*node, &second)));
    scene.world.run_for(SOON);

    let served = Rc::new(RefCell::new(Vec::new()));
    let seen = served.clone();
    scene.world.filter(move |envelope| {
        if let Message::Replication(Copying::Answer { id: 7, body: Answer::Items(items), .. }) =
            &envelope.message
        {
            seen.replace(items.clone());
        }
        Verdict::Pass
    });
    let aside = Key { address: key.address(), kind: Kind::Marked(ShortId::of(lock(&second).tx)) };
    let fetch = Copying::Query(7, Query::Fetch(vec![aside]));
    scene.world.send(nodes[1], nodes[0], Message::Replication(fetch));
    scene.world.run_for(SOON);
    let [Some(Item::Spend(record))] = &served.take()[..] else { panic!("it is not served") };
    assert_eq!(record.tx, lock(&second).tx);
    assert_eq!(record.held.transaction(), second.transaction(), "it has another body");
}
