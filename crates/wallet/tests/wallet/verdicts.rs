//! Only evidence ends a note, or the doubt about it. Neither a date nor silence does.

use std::time::Duration;

use thistle_crypto::hash;
use thistle_liar::{Plot, Tactic};
use thistle_money::Lock;
use thistle_world::Id;

use crate::completeness::{look, stall_a_final_payment};
use crate::hostile::{burn_under_a_settle, hush, loosen, post, verify, write};
use crate::junk::{parked, rubbish, visit};
use crate::restoring::inbox;
use crate::town::{Town, plain, seeds, settled};

pub fn behave(town: &mut Town, node: Id, tactic: Tactic) {
    town.world.corrupt(node, Plot::new(1, Vec::new()).only(tactic));
}

#[test]
fn no_date_of_any_run_makes_a_balance_complete() {
    let (mut town, standby, _) = stall_a_final_payment(0, false);
    standby.wallet.flush().unwrap();
    for seed in seeds("THISTLE_DATE_SEEDS", 0..6) {
        let mut copy = town.open(standby.name, standby.disk.snapshot());
        for run in 0..4 {
            let day = 100 * u64::from(hash("days", &seed).0[run]);
            copy = visit(&mut town, &copy, day);
            for balance in [copy.wallet.balance(), look(&mut town, &copy)] {
                let is_in_doubt = balance.has_stalled_records && !balance.complete;
                assert!(is_in_doubt, "it may be final: seed {seed}, day {day}");
            }
        }
    }
}

#[test]
fn three_denials_are_no_answer() {
    let mut town = Town::new(1, 7, &[(1, 1000)]);
    let (payer, shop, nodes) = (town.create(1), town.create(2), town.world.nodes());
    let hush = hush(&mut town, 5);
    town.send(&payer, plain(&shop, 5)).unwrap();
    behave(&mut town, nodes[0], Tactic::Deny);
    town.world.partition(&[shop.id], &nodes[3..5]);
    let report = town.try_sync(&shop).unwrap();
    assert_eq!((report.unknown_notes, shop.wallet.balance().complete), (1, false), "it is final");
    assert!(!look(&mut town, &shop).complete);
    behave(&mut town, nodes[0], Tactic::Honest);
    town.world.lift(hush);
    town.world.heal();
    town.drain(&shop, 5);
}

#[test]
fn nor_are_they_once_the_payer_has_burnt_its_key() {
    deny_a_burnt_payment_for(Duration::from_secs(120));
}

/// A cheat's two marks beside two silent liars look the same, and must not block a wallet for good.
#[test]
#[should_panic(expected = "it lacks a final payment")] // Known bug: complete-balance-lacks-a-contested-final-payment
fn nor_however_long_that_lasts() {
    deny_a_burnt_payment_for(Duration::from_secs(600));
}

fn deny_a_burnt_payment_for(time: Duration) {
    let mut town = Town::new(1, 7, &[(1, 1000)]);
    let (payer, shop, nodes) = (town.create(1), town.create(2), town.world.nodes());
    let loose = loosen(&mut town, &payer, 100);
    let (spend, note, proof) = loose.promise_with_proof(&town, &shop, 0);
    let (conflict, _) = loose.promise(&town, &shop, 1);
    post(&mut town, &shop, vec![note]);
    assert!(write(&mut town, spend.clone()));
    hush(&mut town, 5);
    let client = town.world.client(payer.id);
    town.world.block_on(payer.id, async move {
        let vouches = client.write_with(&spend, Vec::new(), true).await.unwrap().short;
        let lock = Lock { key: spend.key, tx: spend.signed().unwrap().tx };
        client.settle(lock, Some(vouches), Duration::from_secs(10)).await.unwrap().saved().unwrap();
    });
    assert!(!write(&mut town, conflict));
    assert_eq!(verify(&mut town, &proof), Ok(true));
    behave(&mut town, nodes[0], Tactic::Deny);
    town.world.partition(&[shop.id], &nodes[3..5]);
    town.try_sync(&shop).unwrap();
    for wait in [Duration::ZERO, time] {
        town.world.run_for(wait);
        town.try_sync(&shop).unwrap();
        assert_ne!(look(&mut town, &shop), settled(0), "it lacks a final payment");
    }
}

#[test]
fn noise_is_junk_whatever_version_it_names() {
    let mut town = Town::new(1, 7, &[(1, 1000)]);
    let shop = town.create(2);
    post(&mut town, &shop, (0..=u8::MAX).flat_map(|version| rubbish(version, 1)).collect());
    let waiting_notes = town.sync(&shop).waiting_notes;
    assert_eq!((waiting_notes, parked(&shop)), (0, 0), "they are kept");
    assert_eq!((inbox(&mut town, &shop), parked(&town.restore(2))), (vec![], 0));
}

/// One of the three markers denies its mark, and the other two are heard or not.
#[test]
fn a_settle_that_is_saved_after_it_was_denied_under_a_burn_is_credited() {
    for are_markers_heard in [true, false] {
        let mut town = Town::new(1, 7, &[(1, 1000)]);
        let (shop, nodes, hush, proof) = burn_under_a_settle(&mut town, 3);
        behave(&mut town, nodes[0], Tactic::Deny);
        if !are_markers_heard {
            town.world.partition(&[shop.id], &nodes[1..3]);
        }
        town.sync(&shop);
        assert_eq!((shop.wallet.balance(), inbox(&mut town, &shop)), (settled(0), vec![]));
        behave(&mut town, nodes[0], Tactic::Honest);
        town.world.lift(hush);
        town.world.run_for(Duration::from_secs(30));
        assert_eq!(verify(&mut town, &proof), Ok(true));
        assert_eq!(town.restore(2).wallet.balance(), settled(100), "it was cleared");
        town.world.heal();
        town.drain(&shop, 100);
    }
}

#[test]
fn a_lone_mark_under_a_burn_keeps_a_bounded_number_of_notes() {
    let mut town = Town::new(1, 7, &[(1, 1000)]);
    let (shop, ..) = burn_under_a_settle(&mut town, 1);
    let (note, receiver) = (inbox(&mut town, &shop).remove(0), shop.wallet.view_keys().receiver(0));
    let client = town.world.client(shop.id);
    let copies = (0..600).map(|_| receiver.reseal(&note, client.random_bytes()).unwrap());
    post(&mut town, &shop, copies.collect());
    town.sync(&shop);
    assert!([parked(&shop), parked(&town.restore(2))].iter().all(|it| (1..=256).contains(it)));
    assert_eq!((look(&mut town, &shop), inbox(&mut town, &shop)), (settled(0), vec![]));
    crate::crowds::serve_and_look(&mut town, &shop);
}
