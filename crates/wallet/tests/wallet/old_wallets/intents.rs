//! What earlier releases left in the slots of coins and ids.

use std::ops::Range;

use thistle_money::{Coin, OneTimeKey};
use thistle_store::{Store, StoreExt, Table};
use thistle_wallet::{OrderState, SendError};
use thistle_world::Verdict;

use super::earlier::{ALL, CLOSED, Earlier, REFUSED, bytes, granted};
use super::{ALICE, pay_one, scene, spendings, takings};
use crate::restoring::watch_only;
use crate::town::{Holder, ROUND_TRIP, Town, named, settled};

fn grant_both(town: &mut Town, alice: &Earlier, coins: &[Coin; 2]) {
    alice.page(town, 0, &[granted(&coins[0], ""), granted(&coins[1], "")], ALL);
}

/// A value that two members hold is with the first two. The copy never hears those at these `positions`.
fn deafen(town: &mut Town, copy: &Holder, key: OneTimeKey, positions: Range<usize>) {
    let (id, unheard) = (copy.id, town.world.group(key.address())[positions].to_vec());
    town.world.filter(move |it| {
        if it.to == id && unheard.contains(&it.from) { Verdict::Drop } else { Verdict::Pass }
    });
}

#[test]
fn copies_that_see_different_parts_of_an_intent_agree_on_it() {
    for case in 0..27 * 3 {
        let members = [1, 3, 9].map(|unit| [0, 2, ALL][case / unit % 3]);
        let (mut town, alice, coins, bob) = scene(case as u64, 7);
        grant_both(&mut town, &alice, &coins);
        alice.propose(
            &mut town,
            &alice.intent(&coins, "rent", bob.wallet.address(), 900),
            &members,
        );
        let copies = [(); 3].map(|()| town.seed_only(ALICE));
        deafen(&mut town, &copies[case / 27], coins[0].input.key, 0..2);
        let [first, second] = [0, 1].map(|at| copies[at].wallet.clone());
        let synced = town.world.spawn(copies[0].id, async move { first.sync().await });
        let cancel =
            town.world.spawn(copies[1].id, async move { second.cancel("rent".into()).await });
        town.send(&copies[2], named("tea", &bob, 50)).unwrap();
        town.world.finish(synced).unwrap();
        let is_paid = town.world.finish(cancel).unwrap();

        assert!(is_paid || members != [ALL; 3], "a decided intent may have been signed");
        assert!(!is_paid || !members.contains(&0), "{members:?}");
        copies.iter().for_each(|copy| _ = town.sync(copy));
        assert_eq!(
            takings(&mut town, &bob),
            ["rent", "tea"][usize::from(!is_paid)..],
            "{members:?}"
        );
        town.drain(&copies[1], if is_paid { 50 } else { 950 });
    }
}

/// No member has the signature, as after a crash with the spend still on its way.
#[test]
fn a_store_that_may_have_signed_finishes_beside_a_copy_that_knows_nothing() {
    let (mut town, alice, coins, bob) = scene(1, 7);
    grant_both(&mut town, &alice, &coins);
    let rent = alice.intent(&coins[..1], "rent", bob.wallet.address(), 30);
    alice.propose(&mut town, &rent, &[ALL; 2]);
    // That release counted the change from then on, and had bound the coin.
    let mut disk = alice.store(2, 1, &[coins[1].clone(), rent.change()], &[]);
    disk.save(Table(1), &coins[0].input.key.0.0, &(1_u8, Some(&coins[0])));
    disk.put(Table(6), &rent.payment.assembled.id().0.0, [&[0], &rent.plan[..]].concat());
    disk.sync().unwrap();
    let upgraded = town.open(ALICE, disk);
    assert_eq!((upgraded.balance().spendable.0, upgraded.wallet.funds().0), (400, 970));
    assert!(matches!(upgraded.wallet.order("rent"), Ok(OrderState::UnderWay(_))));
    let other = town.seed_only(ALICE);
    let paying = town.start(&other, named("tea", &bob, 900));
    town.sync(&upgraded);
    town.world.finish(paying).unwrap();
    assert_eq!(takings(&mut town, &bob), ["rent", "tea"]);
    town.drain(&upgraded, 70);
}

#[test]
fn a_transaction_that_is_saved_in_part_is_finished_from_the_words() {
    for saved in 0..2 {
        let (mut town, alice, coins, bob) = scene(1, 7);
        grant_both(&mut town, &alice, &coins);
        let rent = alice.intent(&coins, "rent", bob.wallet.address(), 900);
        alice.propose(&mut town, &rent, &[ALL; 3]);
        alice.post(&mut town, &rent);
        alice.sign(&mut town, &rent, saved);
        let find = async |it: thistle_wallet::Wallet| {
            assert_eq!(
                it.look_at_id("rent").await.map(thistle_wallet::Look::may_have_paid),
                Ok(true)
            );
            it.find_receipt("rent").await.unwrap()
        };
        let watcher = watch_only(&mut town, ALICE);
        assert_eq!(town.ask(&watcher, find), None);
        let copy = town.restore(ALICE);
        assert_eq!((copy.balance(), takings(&mut town, &bob)), (settled(100), vec!["rent".into()]));
        let receipt = town.send(&copy, named("rent", &bob, 900)).unwrap();
        assert!(receipt.repeated);
        assert!(saved == 1 || town.ask(&watcher, find) == Some(receipt));
    }
}

#[test]
fn a_repeat_recalls_whom_a_lost_plan_paid_for_every_copy() {
    let (mut town, alice, coins, bob) = scene(1, 7);
    grant_both(&mut town, &alice, &coins);
    alice.pay(&mut town, &alice.intent(&coins, "rent", bob.wallet.address(), 900));
    let (witness, twin) = (town.restore(ALICE), town.seed_only(ALICE));
    assert_eq!(spendings(&witness), [(900, None)]);
    assert_eq!(town.send(&twin, named("rent", &bob, 901)), Err(SendError::IdReused));
    let receipt = town.send(&twin, named("rent", &bob, 900)).unwrap();
    assert!(receipt.repeated);
    town.sync(&twin);
    for copy in [town.restore(ALICE), witness] {
        town.sync(&copy);
        assert_eq!(
            (copy.balance(), spendings(&copy)),
            (settled(100), vec![(900, Some("rent".into()))])
        );
        assert_eq!(copy.wallet.receipt("rent"), Ok(Some(receipt.clone())));
        assert!(copy.wallet.prove(&receipt.outputs[0].key).unwrap().is_some());
    }
}

#[test]
fn a_note_that_was_left_behind_brings_no_coin_that_is_spent() {
    for is_online in [false, true] {
        let (mut town, alice, coins, bob) = scene(1, 7);
        let own = alice.keys.view().address(town.world.network().id());
        let income = alice.intent(&coins[..1], "income", own, 50);
        alice.pay(&mut town, &income);
        let coin = alice.collect(&mut town, &income);
        alice.propose(
            &mut town,
            &alice.intent(&[coin], "rent", bob.wallet.address(), 30),
            &[ALL; 2],
        );
        let copy = town.restore(ALICE);
        if is_online {
            town.go_online(&copy);
        }
        alice.post(&mut town, &income);
        pay_one(&mut town, &copy, &bob);
        assert_eq!(takings(&mut town, &bob), ["rent"]);
        town.drain(&copy, 19);
    }
}

#[test]
fn an_id_keeps_the_life_that_an_earlier_release_left_it_in() {
    let (mut town, alice, coins, bob) = scene(1, 7);
    grant_both(&mut town, &alice, &coins);
    alice.put(&mut town, alice.id_slot("closed"), CLOSED, ALL);
    alice.put(&mut town, alice.id_slot("refused"), REFUSED, ALL);
    // A later request leaves only a promise, which hides the value.
    alice.prepare(&mut town, alice.id_slot("closed and asked"), u32::MAX << 10);
    alice.prepare(&mut town, alice.id_slot("refused and asked"), 1 << 10);
    let copy = town.seed_only(ALICE);
    for id in ["closed", "closed and asked"] {
        for _ in 0..2 {
            assert_eq!(town.send(&copy, named(id, &bob, 1)), Err(SendError::IdClosed));
        }
    }
    for id in ["refused", "refused and asked"] {
        assert_eq!(town.send(&copy, named(id, &bob, 1)), Err(SendError::Withdrawn));
        assert!(!town.send(&copy, named(id, &bob, 1)).unwrap().repeated);
    }
    assert_eq!(takings(&mut town, &bob), ["refused", "refused and asked"]);
}

#[test]
fn a_stored_order_goes_on_only_in_its_own_life() {
    for (life, is_paid) in [(0_u32, false), (1, true)] {
        let (mut town, alice, coins, bob) = scene(1, 7);
        grant_both(&mut town, &alice, &coins);
        alice.put(&mut town, alice.id_slot("rent"), REFUSED, ALL);
        let to = bob.wallet.address().keys_on(town.world.network().id()).unwrap();
        let mut disk = alice.store(2, 1, &coins, &[]);
        let order = (Some("rent"), vec![(0_u8, to, 30_u64, "rent")]);
        disk.put(Table(15), b"rent", bytes(&(order, 1_u64, life << 10)));
        disk.sync().unwrap();
        let copy = town.open(ALICE, disk);
        town.sync(&copy);
        assert_eq!(takings(&mut town, &bob).len(), usize::from(is_paid));
    }
}

/// Releases up to 0.2.0 stored the intent, and no order.
#[test]
fn a_draft_with_no_order_is_paid_unless_another_copy_has_taken_its_coin_for_free() {
    for is_overtaken in [false, true] {
        let (mut town, alice, coins, bob) = scene(1, 7);
        grant_both(&mut town, &alice, &coins);
        let rent = alice.intent(&coins[..1], "rent", bob.wallet.address(), 30);
        let mut disk = alice.store(1, 1, &coins, &[]);
        disk.put(Table(5), &rent.plan[..32], rent.value()[1..].to_vec());
        disk.sync().unwrap();
        if is_overtaken {
            town.restore(ALICE);
        }
        let copy = town.open(ALICE, disk);
        assert_eq!(copy.wallet.orders().unwrap().len(), 1);
        town.sync(&copy);
        assert_eq!(takings(&mut town, &bob).is_empty(), is_overtaken);
        assert_eq!(copy.wallet.refused_orders().unwrap().len(), usize::from(is_overtaken));
        assert_eq!(copy.wallet.orders().unwrap().len(), 0);
    }
}

#[test]
fn a_backup_looks_at_its_own_coins_and_at_the_change_on_later_pages() {
    let (mut town, alice, coins, bob) = scene(1, 7);
    let to = bob.wallet.address();
    grant_both(&mut town, &alice, &coins);
    let rent = alice.intent(&coins[..1], "rent", to, 30);
    alice.pay(&mut town, &rent);
    alice.post(&mut town, &rent);
    alice.page(&mut town, 1, &[rent.sent()], ALL);
    for (coin, id) in [(rent.change(), "tea"), (coins[1].clone(), "wine")] {
        alice.propose(&mut town, &alice.intent(&[coin], id, to, 10), &[ALL; 2]);
    }
    let backup = town.open(ALICE, alice.store(2, 1, &coins, &[]));
    pay_one(&mut town, &backup, &bob);
    town.drain(&backup, 949);
    assert_eq!(takings(&mut town, &bob), ["rent", "tea", "wine"]);
}

/// A takeover closes a batch on the strength of such a look.
#[test]
fn a_batch_that_one_copy_has_found_unpaid_is_not_finished_by_one_that_sees_more() {
    let batch = format!("payout-{}-0", "ab".repeat(16));
    for (id, is_paid) in [("rent".to_owned(), true), (batch, false)] {
        let (mut town, alice, coins, bob) = scene(1, 7);
        grant_both(&mut town, &alice, &coins);
        alice.propose(
            &mut town,
            &alice.intent(&coins[..1], &id, bob.wallet.address(), 30),
            &[ALL, 2],
        );
        let copies = [town.seed_only(ALICE), town.seed_only(ALICE)];
        deafen(&mut town, &copies[0], coins[0].input.key, 0..2);
        deafen(&mut town, &copies[1], coins[0].input.key, 5..7);
        assert_eq!(
            town.ask(&copies[0], async move |it| it
                .look_at_id(&id)
                .await
                .map(thistle_wallet::Look::may_have_paid)),
            Ok(false)
        );
        town.world.run_for(ROUND_TRIP * 4);
        town.sync(&copies[1]);
        assert_eq!(takings(&mut town, &bob).len(), usize::from(is_paid));
    }
}

#[test]
fn change_that_was_spent_before_it_was_saved_is_not_counted_beside_what_it_became() {
    let (mut town, alice, coins, bob) = scene(1, 7);
    grant_both(&mut town, &alice, &coins);
    let rent = alice.intent(&coins[..1], "rent", bob.wallet.address(), 30);
    let tea = alice.intent(&[rent.change()], "tea", bob.wallet.address(), 5);
    let mut disk = alice.store(2, 1, &[coins[1].clone(), tea.change()], &[]);
    for intent in [&rent, &tea] {
        alice.propose(&mut town, intent, &[ALL; 2]);
        disk.save(Table(1), &intent.coins[0].input.key.0.0, &(1_u8, Some(&intent.coins[0])));
        disk.put(Table(6), &intent.payment.assembled.id().0.0, [&[0], &intent.plan[..]].concat());
    }
    disk.sync().unwrap();
    let upgraded = town.open(ALICE, disk);
    assert_eq!(upgraded.wallet.funds().0, 965);
    town.drain(&upgraded, 965);
    assert_eq!(takings(&mut town, &bob), ["rent", "tea"]);
}
