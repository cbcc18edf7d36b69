//! Whose word an auditor may count.

use std::time::Duration;

use thistle_overlay::{GroupId, Prefix};
use thistle_protocol::{Message, Reply, Request, position_of};
use thistle_store::MemoryStore;
use thistle_world::Verdict;

use crate::Scene;

#[test]
fn a_member_on_an_empty_store_vouches_for_no_page() {
    let mut scene = Scene::new(20);
    let spend = scene.world.purse(0).pay(100).0;
    scene.write(&spend).unwrap();
    let (group, position) = (scene.world.group(spend.address()), position_of(&spend.address()));
    let scan = Request::Scan { prefix: Prefix::of(position, 64), after: None, is_brief: true };
    let vouches = |reply| matches!(reply, Reply::Scanned { sealed_in: Some(_), .. });
    assert!(vouches(scene.ask(group[0], scan.clone())));
    group.iter().for_each(|member| scene.world.crash(*member));
    group[..5].iter().for_each(|member| scene.world.rollback(*member, MemoryStore::new()));
    for _ in 0..20 {
        scene.world.run_for(Duration::from_secs(1));
        for member in &group[..5] {
            assert!(
                !vouches(scene.ask(*member, scan.clone())),
                "an empty store vouches for a page"
            );
        }
    }
}

#[test]
fn a_spend_is_neither_listed_nor_handed_out_before_it_is_on_disk() {
    let mut scene = Scene::new(7);
    let (node, client) = (scene.world.nodes()[0], scene.client);
    let spend = scene.world.purse(0).pay(100).0;
    // A write whose signature is known is served in its place in the turn.
    scene.ask(node, Request::Show { key: spend.key, signed: spend.signed().unwrap() });
    scene.world.pause(node);
    let write = Request::write(Box::new(spend.clone()));
    let prefix = Prefix::of(position_of(&spend.address()), 64);
    let scan = Request::Scan { prefix, after: None, is_brief: true };
    let fetch = Request::Spends(vec![spend.key]);
    for (id, request) in [(1, write), (2, scan), (3, fetch)] {
        scene.world.deliver(client, node, Message::request(id, GroupId::NONE, request));
    }
    scene.world.run_for(Duration::from_millis(1));
    scene.world.filter(move |envelope| {
        let is_answer = matches!(envelope.message, Message::Reply { id: 2 | 3, .. });
        assert!(!(is_answer && envelope.to == client), "no disk has {:?}", envelope.message);
        Verdict::Pass
    });
    scene.world.crash_before_commit(node);
    scene.world.resume(node);
    scene.world.run_for(Duration::from_millis(200));
    assert!(!scene.world.is_running(node));
}
