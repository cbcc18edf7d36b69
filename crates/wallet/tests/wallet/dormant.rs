//! Nothing is called complete that lacks a payment whose note was dormant when it was paid.

use std::time::Duration;

use thistle_money::Spend;

use crate::completeness::look;
use crate::hostile::{loosen, post, write};
use crate::junk::{parked, visit};
use crate::town::{Holder, Town, settled};

/// A shop after a sync on each of `junk_days` days that met one empty promise, and `more_syncs` beyond
/// the one that sent a promise of 100 to sleep. The spend keeps that promise.
fn with_a_dormant_note(junk_days: u32, more_syncs: usize) -> (Town, Holder, Spend) {
    let mut town = Town::new(1, 7, &[(1, 1000)]);
    let (payer, mut shop) = (town.create(1), town.create(2));
    let (dust, coin) = (loosen(&mut town, &payer, 1), loosen(&mut town, &payer, 100));
    for day in 0..junk_days {
        let (_, junk) = dust.promise(&town, &shop, day);
        post(&mut town, &shop, vec![junk]);
        shop = visit(&mut town, &shop, day.into());
    }
    let (spend, note) = coin.promise(&town, &shop, 0);
    post(&mut town, &shop, vec![note]);
    for day in [20, 21, 53].into_iter().chain(std::iter::repeat_n(53, more_syncs)) {
        shop = visit(&mut town, &shop, day);
    }
    assert_eq!(parked(&shop), 0, "every note is dormant");
    (town, shop, spend)
}

/// Pays the dormant note before each of two successive turns of waking.
fn sync_after_a_late_payment(junk_days: u32) {
    for more_syncs in 0..2 {
        let (mut town, shop, spend) = with_a_dormant_note(junk_days, more_syncs);
        assert!(write(&mut town, spend));
        let looked = look(&mut town, &shop);
        town.sync(&shop);
        let synced = shop.wallet.balance();
        assert!(
            [looked, synced].iter().all(|it| !it.complete || *it == settled(100)),
            "complete without the payment: a look gave {looked:?}, and a sync {synced:?}"
        );
    }
}

#[test]
fn a_few_pages_of_junk_hide_no_dormant_payment() {
    sync_after_a_late_payment(10);
}

#[test]
#[should_panic(expected = "complete without the payment")] // Known bug: sync-complete-misses-dormant-payment
fn nor_do_more_pages_than_one_waking_reads() {
    sync_after_a_late_payment(20);
}

#[test]
#[should_panic(expected = "complete without the payment")] // Known bug: served-complete-misses-dormant-note
fn an_online_wallets_look_asks_after_dormant_notes() {
    let (mut town, shop, spend) = with_a_dormant_note(0, 0);
    town.go_online(&shop);
    town.world.run_for(Duration::from_secs(10));
    assert_eq!(look(&mut town, &shop), settled(0));
    assert!(write(&mut town, spend));
    town.world.run_for(Duration::from_secs(10));
    let looked = look(&mut town, &shop);
    town.world.run_for(Duration::from_secs(660));
    assert_eq!(shop.wallet.balance(), settled(100), "a routine round brings it");
    assert!(!looked.complete || looked == settled(100), "complete without the payment: {looked:?}");
}
