//! Who may read an inbox, and what filling one costs.

use std::{cell::RefCell, ops::ControlFlow, rc::Rc};

use thistle_crypto::{SecretKey, puzzle};
use thistle_money::{Address, NOTE_BYTES, Note};
use thistle_overlay::GroupId;
use thistle_protocol::inbox::{
    Clearance, Countersignature, Inbox, Keeper, NoteId, Pass, toll_subject,
};
use thistle_protocol::limits::BASE_WORK;
use thistle_protocol::replication::Kind;
use thistle_protocol::{Message, Refusal, Reply, Request};
use thistle_store::{Store, Table};
use thistle_world::{Id, Plan, Purse, Verdict};

use crate::{SOON, Scene, item};

pub fn note(number: u32) -> Note {
    let mut note = Note([0; NOTE_BYTES]);
    note.0[..4].copy_from_slice(&number.to_le_bytes());
    note
}

pub fn post(scene: &mut Scene, node: Id, inbox: &SecretKey, note: Note, work: u64) -> Reply {
    let inbox = Address::of(&inbox.public());
    let nonce = puzzle::solve(&toll_subject(&inbox, NoteId::of(&note)), work);
    scene.ask(node, Request::Post { inbox, note: Box::new(note), nonce })
}

/// The price that `node` names to the first of a few unpaid notes that is not lucky.
fn price(scene: &mut Scene, node: Id, inbox: &SecretKey) -> u64 {
    let refusal = |number| match post(scene, node, inbox, note(number), 1) {
        Reply::Refused(Refusal::Toll { work }) => Some(work),
        _ => None,
    };
    (1_000_000..1_000_010).find_map(refusal).expect("unpaid notes are refused")
}

#[test]
fn a_pass_that_a_member_has_seen_opens_nothing_for_anyone_else() {
    let (mut scene, inbox) = (Scene::new(7), Purse::secret(900));
    let (node, network) = (scene.world.nodes()[0], scene.world.network().id());
    assert_eq!(post(&mut scene, node, &inbox, note(1), BASE_WORK), Reply::Done);
    let pass = Pass::new(network, &inbox, &scene.world.peer(scene.client).key);
    let (ids, list) =
        (vec![NoteId::of(&note(1))], Request::List { pass, after: None, watch: false });
    assert_eq!(
        scene.ask(node, list.clone()),
        Reply::NoteIds { ids: ids.clone(), more: false, notes: vec![] }
    );

    scene.client = scene.world.add_client();
    let forged = Clearance {
        inbox: inbox.public(),
        ..Clearance::new(network, &Purse::secret(901), ids.clone())
    };
    for request in [list, Request::Take { pass, ids }, Request::Clear(Box::new(forged), None)] {
        assert_eq!(scene.ask(node, request), Reply::Refused(Refusal::BadSignature));
    }
}

#[test]
fn only_its_keeper_clears_an_inbox_and_a_listing_shows_the_plain_one_too() {
    let (mut scene, [lister, keeper, other]) = (Scene::new(7), [900, 901, 902].map(Purse::secret));
    let (node, network) = (scene.world.nodes()[0], scene.world.network().id());
    let inbox = Inbox { key: lister.public(), keeper: Keeper::of(&keeper.public()) };
    let client = scene.world.client(scene.client);
    scene.world.block_on(scene.client, async move {
        client.post(inbox, &note(1)).await.unwrap();
        client.post(inbox.key, &note(2)).await.unwrap();
    });
    let ids = [1, 2].map(|number| NoteId::of(&note(number)));
    let pass = Pass::new(network, &lister, &scene.world.peer(scene.client).key);
    let take = Request::Take { pass: Pass { keeper: inbox.keeper, ..pass }, ids: ids.to_vec() };
    scene.world.run_for(SOON);
    assert_eq!(scene.ask(node, take.clone()), Reply::Notes(vec![note(1), note(2)]));

    let plain = Box::new(Clearance::new(network, &lister, ids.to_vec()));
    let [right, foreign] = [&keeper, &other].map(|key| Countersignature::new(network, key, &plain));
    let forged = Countersignature { keeper: keeper.public(), ..foreign };
    for (signed, reply, left) in [
        (Some(forged), Reply::Refused(Refusal::BadSignature), vec![note(1), note(2)]),
        (None, Reply::Done, vec![note(1)]),
        (Some(foreign), Reply::Done, vec![note(1)]),
        (Some(right), Reply::Done, vec![]),
    ] {
        assert_eq!(scene.ask(node, Request::Clear(plain.clone(), signed.map(Box::new))), reply);
        assert_eq!(scene.ask(node, take.clone()), Reply::Notes(left));
    }
    scene.world.run_for(std::time::Duration::from_secs(20));
    assert_eq!(scene.ask(scene.world.nodes()[1], take), Reply::Notes(vec![]));
}

#[test]
fn a_new_watch_gets_the_first_notes_with_its_listing_and_a_renewal_only_ids() {
    let (mut scene, inbox) = (Scene::new(7), Purse::secret(900));
    let (node, network) = (scene.world.nodes()[0], scene.world.network().id());
    let mut posted = Vec::from_iter((0..6).map(note));
    for note in &posted {
        assert_eq!(post(&mut scene, node, &inbox, note.clone(), BASE_WORK), Reply::Done);
    }
    posted.sort_by_key(NoteId::of);
    let pass = Pass::new(network, &inbox, &scene.world.peer(scene.client).key);
    let ids = Vec::from_iter(posted.iter().map(NoteId::of));
    let (replies, client) = (Rc::new(RefCell::new(Vec::new())), scene.client);
    let heard = Rc::clone(&replies);
    scene.world.filter(move |envelope| {
        if let Message::Reply { id: 1, body, .. } = &envelope.message {
            heard.borrow_mut().push(body.clone());
        }
        Verdict::Pass
    });
    for _ in 0..2 {
        let watch = Request::List { pass, after: None, watch: true };
        scene.world.send(client, node, Message::request(1, GroupId::NONE, watch));
        scene.world.run_for(SOON);
    }
    let with =
        |notes: &[Note]| Reply::NoteIds { ids: ids.clone(), more: false, notes: notes.to_vec() };
    assert_eq!(replies.take(), [with(&posted[..4]), with(&[])]);
}

#[test]
fn a_member_that_missed_a_clearance_does_not_bring_the_note_back() {
    let (mut scene, inbox) = (Scene::new(7), Purse::secret(900));
    let (nodes, address) = (scene.world.nodes(), Address::of(&inbox.public()));
    let holders = |scene: &Scene, number| {
        let kind = Kind::Note(NoteId::of(&note(number)));
        nodes.iter().filter(|node| item(&scene.world, **node, address, kind).is_some()).count()
    };
    for number in [1, 2] {
        assert_eq!(post(&mut scene, nodes[0], &inbox, note(number), BASE_WORK), Reply::Done);
    }
    scene.world.run_for(SOON);
    assert_eq!((holders(&scene, 1), holders(&scene, 2)), (7, 7));
    scene.world.crash(nodes[0]);
    let client = scene.world.client(scene.client);
    let clearing = async move { client.clear(&inbox, &[NoteId::of(&note(1))]).await };
    scene.world.block_on(scene.client, clearing).unwrap();
    scene.world.restart(nodes[0]);
    scene.world.run_for(SOON);
    assert_eq!((holders(&scene, 1), holders(&scene, 2)), (0, 7));
}

#[test]
fn a_full_inbox_costs_more_and_its_neighbour_does_not() {
    let (mut scene, inbox) =
        (Scene::of(Plan { nodes: 4, faults: 1, ..Plan::default() }), Purse::secret(900));
    let node = scene.world.nodes()[0];
    for number in 0..4096 {
        assert_eq!(post(&mut scene, node, &inbox, note(number), BASE_WORK), Reply::Done);
    }
    assert_eq!(price(&mut scene, node, &inbox), 4 * BASE_WORK);
    assert_eq!(price(&mut scene, node, &Purse::secret(901)), BASE_WORK);
}

#[test]
fn the_toll_rises_as_the_quota_fills_and_falls_when_notes_are_cleared() {
    let config = thistle_node::Config { unbacked_quota_bytes: 32 * 10_000, ..Default::default() };
    let (mut scene, inbox) =
        (Scene::of(Plan { nodes: 7, config, ..Plan::default() }), Purse::secret(900));
    let (client, key) = (scene.world.client(scene.client), inbox.public());
    scene.world.block_on(scene.client, async move {
        for number in 0..100 {
            client.post(key, &note(number)).await.unwrap();
        }
    });
    scene.world.run_for(SOON);
    let node = scene.world.nodes()[0];
    assert!(price(&mut scene, node, &Purse::secret(901)) >= 64 * BASE_WORK);

    let client = scene.world.client(scene.client);
    let ids: Vec<_> = (0..100).map(|number| NoteId::of(&note(number))).collect();
    scene.world.block_on(scene.client, async move { client.clear(&inbox, &ids).await }).unwrap();
    scene.world.run_for(SOON);
    assert_eq!(price(&mut scene, node, &Purse::secret(901)), BASE_WORK);
}

/// Each paid note lets its owner store a clearance of 256 ids, which is 16 times its size.
#[test]
fn clearances_raise_the_toll_by_all_the_room_that_they_take() {
    const STEP_BYTES: usize = 10_000;
    let unbacked_quota_bytes = 32 * STEP_BYTES as u64;
    let config = thistle_node::Config { unbacked_quota_bytes, ..Default::default() };
    let (mut scene, inbox) =
        (Scene::of(Plan { nodes: 7, config, ..Plan::default() }), Purse::secret(900));
    let client = scene.world.client(scene.client);
    scene.world.block_on(scene.client, async move {
        for round in 0..7 {
            client.post(inbox.public(), &note(round)).await.unwrap();
            let ids: Vec<_> = (0..256).map(|n| NoteId::of(&note(round + 1000 * n))).collect();
            client.clear(&inbox, &ids).await.unwrap();
        }
    });
    scene.world.run_for(SOON);
    for node in scene.world.nodes() {
        let mut bytes = 0;
        for items_or_cleared in [Table(1), Table(3)] {
            let mut count = |key: &[u8], value: &[u8]| {
                bytes += key.len() + value.len();
                ControlFlow::Continue(())
            };
            scene.world.disk(node).scan(items_or_cleared, &[], &mut count).unwrap();
        }
        assert_eq!(bytes / STEP_BYTES, 11);
        scene.world.restart(node);
        scene.world.settle();
        assert_eq!(price(&mut scene, node, &Purse::secret(901)), BASE_WORK << (11 - 4));
    }
}

#[test]
fn saved_spends_make_room_for_slots_and_notes_and_a_restart_keeps_it() {
    let config = thistle_node::Config { unbacked_quota_bytes: 32 * 10_000, ..Default::default() };
    let mut scene =
        Scene::of(Plan { nodes: 7, config, outputs: Purse::outputs(1), ..Plan::default() });
    let (client, key) = (scene.world.client(scene.client), Purse::secret(900).public());
    scene.world.block_on(scene.client, async move {
        for number in 0..100 {
            client.post(key, &note(number)).await.unwrap();
        }
    });
    let (node, mut purse) = (scene.world.nodes()[0], scene.world.purse(0));
    let mut price_after = |scene: &mut Scene, names: std::ops::Range<u64>| {
        for name in names {
            let (spend, next) = purse.pay(name);
            purse = next;
            // A repeat earns nothing.
            (0..8).for_each(|_| scene.write(&spend).unwrap());
        }
        scene.world.run_for(SOON);
        price(scene, node, &Purse::secret(901))
    };
    assert!(price_after(&mut scene, 100..110) >= 16 * BASE_WORK);
    assert_eq!(price_after(&mut scene, 110..240), BASE_WORK);
    scene.world.restart(node);
    scene.world.run_for(SOON);
    assert_eq!(price(&mut scene, node, &Purse::secret(901)), BASE_WORK);
}

#[test]
fn a_busy_inbox_lists_exactly_what_was_posted_and_not_cleared() {
    let (mut scene, inbox) = (Scene::new(7), Purse::secret(900));
    let client = scene.world.client(scene.client);
    scene.world.block_on(scene.client, async move {
        let mut expected = std::collections::BTreeSet::new();
        for round in 0..4 {
            for number in 200 * round..200 * (round + 1) {
                client.post(inbox.public(), &note(number)).await.unwrap();
                expected.insert(NoteId::of(&note(number)));
            }
            let listed = client.list(&inbox).await.unwrap();
            assert_eq!(
                listed.iter().map(NoteId::of).collect::<std::collections::BTreeSet<_>>(),
                expected
            );
            let cleared: Vec<_> = expected.iter().step_by(3).copied().collect();
            client.clear(&inbox, &cleared).await.unwrap();
            expected.retain(|id| !cleared.contains(id));
        }
    });
}
