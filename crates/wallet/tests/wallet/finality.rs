//! Claims, watch-only wallets and proofs agree on what is final.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use thistle_client::Task;
use thistle_money::{Lock, Source};
use thistle_protocol::{Message, Record, Reply, SpendState};
use thistle_wallet::{PaymentProof, ProofError};
use thistle_world::Id;

use crate::hostile::{burn_under_a_settle, verify};
use crate::restoring::watch_only;
use crate::town::{Town, finish_with_replacements, plain, settled};

fn check(town: &mut Town, checker: Id, proof: &PaymentProof) -> Task<Result<bool, ProofError>> {
    let (client, proof) = (town.world.client(checker), proof.clone());
    town.world.spawn(checker, async move { proof.check(&client).await })
}

/// The check of a proof, while `liars` say that they have marked the settle of `lock`.
fn check_with_false_marks(
    town: &mut Town,
    liars: &[Id],
    lock: Lock,
    proof: &PaymentProof,
) -> Result<bool, ProofError> {
    let (checker, liars, mut asked) = (town.world.add_client(), liars.to_vec(), Vec::new());
    let lies = Rc::new(Cell::new(0));
    let count = Rc::clone(&lies);
    let start = |town: &mut Town| check(town, checker, proof);
    let said = finish_with_replacements(town, start, move |envelope| {
        let mut message = envelope.message.clone();
        match &mut message {
            Message::Request { id, body, .. }
                if envelope.from == checker && body.address() == lock.address() =>
            {
                asked.push(*id)
            }
            Message::Reply { id, body, .. }
                if liars.contains(&envelope.from) && asked.contains(id) =>
            {
                match body {
                    Reply::State(state) => *state = SpendState::Marked(lock.tx),
                    Reply::Record(record) => *record = Some(Record::of_settle(lock).into()),
                    _ => return None,
                }
                count.update(|it| it + 1);
            }
            _ => return None,
        }
        Some(message)
    });
    assert!(lies.get() > 0);
    said
}

#[test]
fn three_honest_marks_are_not_final_until_they_have_spread() {
    let mut town = Town::new(1, 7, &[(1, 1000)]);
    let (shop, nodes, hush, proof) = burn_under_a_settle(&mut town, 3);
    let (checker, watcher) = (town.world.add_client(), watch_only(&mut town, 2));
    let task = check(&mut town, checker, &proof);
    assert_eq!(town.world.finish(task), Err(ProofError::Unavailable), "four denials are too few");
    // Any five answers now include the three marks.
    town.world.cut(&nodes[5..], &town.world.clients());
    let task = check(&mut town, checker, &proof);
    assert_eq!(town.world.finish(task), Err(ProofError::Unavailable));
    // The wallet agrees with the proof.
    assert_eq!(town.try_sync(&watcher).unwrap().unknown_notes, 1);
    let unknown = thistle_wallet::Balance { complete: false, ..settled(0) };
    assert_eq!(watcher.balance(), unknown);
    town.crash(&shop);
    town.world.heal();
    town.world.lift(hush);
    town.world.run_for(Duration::from_secs(600));
    let task = check(&mut town, checker, &proof);
    assert_eq!(town.world.finish(task), Ok(true));
    town.sync(&watcher);
    assert_eq!(watcher.balance(), settled(100));
    let restored = town.restore(2);
    town.drain(&restored, 100);
}

#[test]
fn a_final_payment_that_laggards_deny_for_long_is_unknown_and_not_contested() {
    let mut town = Town::new(1, 7, &[(1, 1000)]);
    let (payer, shop, nodes) = (town.create(1), town.create(2), town.world.nodes());
    town.world.partition(&nodes[5..], &town.world.clients());
    town.world.partition(&nodes[5..], &nodes[..5]);
    town.send(&payer, plain(&shop, 100)).unwrap();
    town.crash(&payer);
    town.world.run_for(Duration::from_secs(1));
    town.world.heal();
    town.world.partition(&nodes[5..], &nodes[..5]);
    town.world.partition(&nodes[..2], &town.world.clients());
    for _ in 0..8 {
        _ = town.try_sync(&shop);
        assert_ne!(shop.balance(), settled(0));
        town.world.run_for(Duration::from_secs(5));
    }
    town.world.heal();
    town.world.run_for(Duration::from_secs(120));
    town.sync(&shop);
    assert_eq!(shop.balance(), settled(100));
}

#[test]
fn one_honest_mark_and_two_liars_are_not_final() {
    let mut town = Town::new(1, 7, &[(1, 1000)]);
    let (shop, nodes, hush, proof) = burn_under_a_settle(&mut town, 1);
    town.crash(&shop);
    town.world.run_for(Duration::from_secs(120));
    town.world.lift(hush);
    town.world.run_for(Duration::from_secs(3600));
    let (Source::Lead(key), text) = (proof.output.source, proof.to_string()) else {
        panic!("no lead")
    };
    let tx = borsh::from_slice(&hex::decode(&text[text.len() - 64..]).unwrap()).unwrap();
    let said = check_with_false_marks(&mut town, &nodes[1..3], Lock { key, tx }, &proof);
    assert_eq!(said, Err(ProofError::Unavailable), "three honest marks look the same");
    assert_eq!(verify(&mut town, &proof), Err(ProofError::Burnt));
    assert_eq!(town.restore(2).balance(), settled(0));
}

#[test]
fn a_settle_whose_write_is_never_answered_is_judged_by_reading() {
    let mut town = Town::new(1, 7, &[(1, 1000)]);
    // No member ever marks it, so its write gets neither confirmations nor refusals.
    let (shop, ..) = burn_under_a_settle(&mut town, 0);
    assert!(!shop.balance().complete);
    town.sync(&shop);
    assert_eq!(shop.balance(), settled(0));
}
