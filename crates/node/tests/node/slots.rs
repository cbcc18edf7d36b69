//! The acceptor's rules.

use thistle_crypto::{SecretKey, puzzle};
use thistle_protocol::limits::MAX_SLOT_VALUE_BYTES;
use thistle_protocol::replication::{Message as Copying, Query};
use thistle_protocol::slot::{Ballot, Promise, Proposal, base_work, toll_subject};
use thistle_protocol::{Message, Refusal, Reply, Request, position_of};
use thistle_world::{Purse, Verdict, World};

use crate::Scene;

fn ballot(round: u32) -> Ballot {
    Ballot { generation: 0, round, nonce: 7 }
}

pub fn prepare(scene: &mut Scene, owner: &SecretKey, round: u32) -> Reply {
    let promise = Promise::new(scene.world.network().id(), owner, ballot(round));
    let nonce = puzzle::solve(&toll_subject(&owner.public(), ballot(round)), base_work(0));
    scene.ask(scene.world.nodes()[0], Request::Prepare { owner: owner.public(), promise, nonce })
}

fn accept_as(
    scene: &mut Scene,
    owner: &SecretKey,
    signer: &SecretKey,
    round: u32,
    value: &[u8],
) -> Reply {
    let proposal =
        Box::new(Proposal::new(scene.world.network().id(), signer, ballot(round), value.to_vec()));
    let nonce =
        puzzle::solve(&toll_subject(&owner.public(), ballot(round)), base_work(value.len()));
    scene.ask(scene.world.nodes()[0], Request::Accept { owner: owner.public(), proposal, nonce })
}

fn accept(scene: &mut Scene, owner: &SecretKey, round: u32, value: &[u8]) -> Reply {
    accept_as(scene, owner, owner, round, value)
}

/// The highest round, and the value.
fn standing(reply: Reply) -> (Option<u32>, Option<Vec<u8>>) {
    let Reply::Slot { slot, .. } = reply else { panic!("{reply:?} is not a slot") };
    (slot.highest().map(|ballot| ballot.round), slot.accepted.map(|proposal| proposal.value))
}

#[test]
fn a_promise_shuts_out_lower_ballots_and_reports_the_value_even_after_a_restart() {
    let (mut scene, owner) = (Scene::new(7), Purse::secret(900));
    assert_eq!(accept(&mut scene, &owner, 1, b"one"), Reply::Done);
    assert_eq!(standing(prepare(&mut scene, &owner, 3)), (Some(3), Some(b"one".to_vec())));
    let node = scene.world.nodes()[0];
    scene.world.crash(node);
    scene.world.restart(node);
    scene.world.settle();
    assert_eq!(standing(prepare(&mut scene, &owner, 2)), (Some(3), Some(b"one".to_vec())));
    assert_eq!(standing(accept(&mut scene, &owner, 2, b"two")), (Some(3), Some(b"one".to_vec())));
    assert_eq!(accept(&mut scene, &owner, 3, b"three"), Reply::Done);
    assert_eq!(accept(&mut scene, &owner, 3, b"three"), Reply::Done);
    assert_eq!(
        standing(accept(&mut scene, &owner, 3, b"other")),
        (Some(3), Some(b"three".to_vec()))
    );
}

#[test]
fn only_the_owner_fills_a_slot_and_only_up_to_the_limit() {
    let (mut scene, owner) = (Scene::new(7), Purse::secret(900));
    let forged = accept_as(&mut scene, &owner, &Purse::secret(901), 1, b"theirs");
    assert_eq!(forged, Reply::Refused(Refusal::BadSignature));
    let oversized = accept(&mut scene, &owner, 1, &vec![0; MAX_SLOT_VALUE_BYTES + 1]);
    assert_eq!(oversized, Reply::Refused(Refusal::Oversized));
    assert_eq!(accept(&mut scene, &owner, 1, &vec![0; MAX_SLOT_VALUE_BYTES]), Reply::Done);
}

#[test]
fn a_saved_spend_takes_the_place_of_its_intent() {
    let (mut scene, owner) = (Scene::new(7), Purse::secret(0));
    assert_eq!(accept(&mut scene, &owner, 1, b"intent"), Reply::Done);
    let spend = scene.world.purse(0).pay(100).0;
    scene.write(&spend).unwrap();
    scene.world.run_for(crate::SOON);
    let Reply::Slot { slot, spent } = accept(&mut scene, &owner, 9, b"again") else {
        panic!("accepted")
    };
    assert_eq!((slot.highest(), spent), (None, spend.signed().ok()));
}

#[test]
fn a_member_that_holds_the_spend_without_its_mark_or_its_slot_accepts_nothing() {
    let (mut scene, owner) = (Scene::new(7), Purse::secret(100));
    let (nodes, spend) = (scene.world.nodes(), scene.paid(100).pay(101).0);
    let (member, marker) = (nodes[0], nodes[1]);
    scene.hush(&[marker]);
    scene.send_write(marker, &spend);
    scene.await_records(&[member], spend.address(), |record| !record.is_marked());
    let Reply::Slot { spent, .. } = accept(&mut scene, &owner, 1, b"outbid long ago") else {
        panic!("accepted")
    };
    assert_eq!(spent, spend.signed().ok());
}

#[test]
fn a_member_that_finds_a_listed_slot_replaced_seals_only_with_the_spend() {
    let (mut scene, owner) = (Scene::new(7), Purse::secret(0));
    let (laggard, spend) = (scene.world.nodes()[6], scene.world.purse(0).pay(100).0);
    let address = spend.address();
    scene.world.crash(laggard);
    assert_eq!(accept(&mut scene, &owner, 1, b"intent"), Reply::Done);
    scene.world.run_for(crate::SOON);
    scene.world.filter(move |envelope| match envelope.message {
        Message::Request { .. } if envelope.to == laggard => Verdict::Drop,
        _ => Verdict::Pass,
    });
    let fetches = scene.world.filter(move |envelope| match envelope.message {
        Message::Replication(Copying::Query(_, Query::Fetch(_))) if envelope.from == laggard => {
            Verdict::Hold
        }
        _ => Verdict::Pass,
    });
    scene.world.restart(laggard);
    scene.world.run_for(crate::SOON);
    scene.write(&spend).unwrap();
    scene.world.run_for(crate::SOON);
    scene.world.lift(fetches);
    let is_sealed =
        |world: &World| world.node(laggard).unwrap().sealed_group(position_of(&address)).is_some();
    assert!(!is_sealed(&scene.world) && scene.world.run_until(crate::SOON, is_sealed));
    assert!(crate::record(&scene.world, laggard, address).is_some());
}
