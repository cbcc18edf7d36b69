//! Only evidence ends a note, or the doubt about it. Neither a date nor silence does.

use std::time::Duration;

use thistle_crypto::hash;
use thistle_liar::{Plot, Tactic};
use thistle_money::{Lock, Spend};
use thistle_world::Id;

use crate::completeness::{has_all_receipts, has_receipts_with, look, stall_a_final_payment};
use crate::hostile::{burn_under_a_settle, hush, hush_members, loosen, pay, post, verify, write};
use crate::junk::{open_on, parked, rubbish, visit};
use crate::restoring::inbox;
use crate::town::{Holder, Town, plain, seeds, settled};
use crate::waiting_notes::scatter;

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
            for balance in [copy.balance(), look(&mut town, &copy)] {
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
    assert_eq!((report.unknown_notes, shop.balance().complete), (1, false), "it is final");
    assert!(!shop.wallet.lacks_only_undecided_notes(), "its payer is honest");
    assert!(!look(&mut town, &shop).complete);
    behave(&mut town, nodes[0], Tactic::Honest);
    town.world.lift(hush);
    town.world.heal();
    town.drain(&shop, 5);
}

#[test]
fn nor_are_they_once_the_payer_has_burnt_its_key_however_long_that_lasts() {
    let (mut town, shop) = deny_a_burnt_payment(0);
    for seconds in [0, 120, 600] {
        town.world.run_for(Duration::from_secs(seconds));
        expect_doubt(&mut town, &shop);
    }
}

#[test]
fn nor_after_a_jump_of_the_date() {
    let (mut town, shop) = deny_a_burnt_payment(0);
    expect_doubt(&mut town, &shop);
    shop.wallet.close();
    let shop = open_on(&mut town, shop.name, 1, shop.disk.clone());
    expect_doubt(&mut town, &shop);
}

#[test]
fn nor_for_a_note_beyond_those_that_a_wallet_keeps() {
    let (mut town, shop) = deny_a_burnt_payment(300);
    assert_eq!(parked(&shop), 256);
    for copy in [town.run_again(&shop), town.seed_only(2)] {
        town.world.partition(&[copy.id], &town.world.nodes()[3..5]);
        expect_doubt(&mut town, &copy);
    }
}

/// Of its five signers, one is evicted unheard and two deny it.
#[test]
fn nor_are_the_answers_of_all_seven() {
    let mut town = Town::new(1, 8, &[(1, 1000)]);
    let (payer, shop) = (town.create(1), town.create(2));
    let loose = loosen(&mut town, &payer, 100);
    let (spend, note) = loose.promise(&town, &shop, 0);
    let (conflict, _) = loose.promise(&town, &shop, 1);
    let signers = town.world.group(spend.address())[..5].to_vec();
    assert!(write(&mut town, spend.clone()));
    let others = town.world.nodes().into_iter().filter(|it| !signers.contains(it));
    let hush = hush_members(&mut town, others.collect());
    signers[1..3].iter().for_each(|liar| behave(&mut town, *liar, Tactic::Deny));
    settle(&mut town, &payer, spend.clone());
    assert!(!write(&mut town, conflict));
    town.world.crash(signers[0]);
    town.world.lift(hush);
    town.world.run_for(Duration::from_secs(120));
    assert!(!town.world.group(spend.address()).contains(&signers[0]));
    post(&mut town, &shop, vec![note]);
    expect_doubt(&mut town, &shop);
}

#[test]
fn such_a_note_leaves_other_memos_known_at_a_restored_copy_and_is_credited_in_the_end() {
    let (mut town, _) = deny_a_burnt_payment(0);
    let (shop, nodes) = (town.seed_only(2), town.world.nodes());
    town.world.partition(&[shop.id], &nodes[3..5]);
    town.go_online(&shop);
    expect_doubt(&mut town, &shop);
    assert!(!has_receipts_with(&mut town, &shop, "cheat") && !has_all_receipts(&mut town, &shop));
    assert!(has_receipts_with(&mut town, &shop, "order"), "the invoice is unknown");
    behave(&mut town, nodes[0], Tactic::Honest);
    town.world.heal();
    town.wait_for(&shop, 100);
}

fn expect_doubt(town: &mut Town, shop: &Holder) {
    let report = town.try_sync(shop).unwrap();
    let is_complete = shop.balance().complete || look(town, shop).complete;
    assert!(!is_complete, "it lacks a final payment");
    assert_eq!((report.unknown_notes, report.unfinished), (1, 1));
}

fn settle(town: &mut Town, payer: &Holder, spend: Spend) {
    let client = town.world.client(payer.id);
    town.world.block_on(payer.id, async move {
        let vouches = client.write_with(&spend, Vec::new(), true).await.unwrap().short;
        let lock = Lock { key: spend.key, tx: spend.signed().unwrap().tx };
        client.settle(lock, Some(vouches), Duration::from_secs(10)).await.unwrap().saved().unwrap();
    });
}

/// A shop that cannot hear two signers of a final payment, which a third denies. So many notes wait before it.
fn deny_a_burnt_payment(contested_notes: u64) -> (Town, Holder) {
    let mut town = Town::new(1, 7, &[(1, 1000)]);
    let (payer, shop, nodes) = (town.create(1), town.create(2), town.world.nodes());
    let loose = loosen(&mut town, &payer, 100);
    let (spend, note, proof) = loose.promise_with_proof(&town, &shop, 0);
    let (conflict, _) = loose.promise(&town, &shop, 1);
    if contested_notes > 0 {
        let loose = loosen(&mut town, &payer, contested_notes);
        let ((spend, notes), (rival, _)) =
            (scatter(&town, &loose, &shop), loose.promise(&town, &shop, 0));
        assert!(write(&mut town, spend.clone()));
        let lone = hush(&mut town, 1);
        assert!(!pay(&mut town, spend) && !write(&mut town, rival));
        town.world.lift(lone);
        post(&mut town, &shop, notes);
        town.sync(&shop);
    }
    post(&mut town, &shop, vec![note]);
    assert!(write(&mut town, spend.clone()));
    hush(&mut town, 5);
    settle(&mut town, &payer, spend);
    assert!(!write(&mut town, conflict));
    assert_eq!(verify(&mut town, &proof), Ok(true));
    behave(&mut town, nodes[0], Tactic::Deny);
    town.world.partition(&[shop.id], &nodes[3..5]);
    town.try_sync(&shop).unwrap();
    (town, shop)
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
        assert_eq!((shop.balance(), inbox(&mut town, &shop)), (settled(0), vec![]));
        behave(&mut town, nodes[0], Tactic::Honest);
        town.world.lift(hush);
        town.world.run_for(Duration::from_secs(30));
        assert_eq!(verify(&mut town, &proof), Ok(true));
        assert_eq!(town.restore(2).balance(), settled(100), "it was cleared");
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
