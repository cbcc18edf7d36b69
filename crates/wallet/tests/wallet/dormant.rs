//! Nothing is called complete that lacks a payment whose note was dormant when it was paid.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use thistle_money::{Input, Spend};
use thistle_protocol::Request;
use thistle_world::Verdict;

use crate::completeness::{has_all_receipts, has_receipts_with, look};
use crate::hostile::{loosen, post, write};
use crate::junk::{parked, visit};
use crate::town::{Holder, Town, request, settled};
use crate::troubling_notes::{promise_of, unheard_of};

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

/// Pays the dormant note after its last sync, or after one more.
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
fn nor_do_more_pages_than_are_read_at_once() {
    sync_after_a_late_payment(20);
}

#[test]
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

#[test]
fn so_does_a_look_for_receipts_with_or_without_their_memo() {
    for is_for_one_memo in [true, false] {
        let (mut town, shop, spend) = with_a_dormant_note(20, 0);
        town.go_online(&shop);
        town.world.run_for(Duration::from_secs(10));
        assert!(write(&mut town, spend));
        assert!(match is_for_one_memo {
            true => has_receipts_with(&mut town, &shop, "cheat"),
            false => has_all_receipts(&mut town, &shop),
        });
        assert_eq!(shop.received(), ["cheat"], "the receipts lack it");
    }
}

#[test]
fn the_seed_finds_a_dormant_note_that_is_paid_at_last() {
    let (mut town, shop, spend) = with_a_dormant_note(20, 0);
    town.crash(&shop);
    assert!(write(&mut town, spend));
    let restored = town.restore(2);
    town.drain(&restored, 100);
}

#[test]
fn a_parent_whose_cell_has_reopened_hides_nothing_in_a_later_stall() {
    let mut town = Town::new(1, 100, &[(1, 1000)]);
    let (payer, mut shop) = (town.create(1), town.create(2));
    let loose = loosen(&mut town, &payer, 100);
    let (_, note) = loose.promise(&town, &shop, 0);
    post(&mut town, &shop, vec![note]);
    for day in [0, 1, 40] {
        shop = visit(&mut town, &shop, day);
    }
    town.go_online(&shop);
    let parent = loose.coin.input.key.address();
    let (lost, _) = town.make_hole(parent);
    look(&mut town, &shop);
    town.reopen(&lost);
    assert_eq!(look(&mut town, &shop), settled(0));

    let (_, holes) = town.make_hole(unheard_of(0).address());
    assert!(!holes.contains(&parent));
    assert_eq!(look(&mut town, &shop), settled(0), "the parent is still taken for stalled");
}

/// A served shop with 3,000 dormant notes, which name so many different parents.
fn served_under_dormant_junk(parents: u32) -> (Town, Holder) {
    let mut town = Town::new(1, 7, &[(1, 1000)]);
    let (payer, mut shop) = (town.create(1), town.create(2));
    let lead = loosen(&mut town, &payer, 100).coin.input;
    let junk = |index| {
        let input = Input { key: unheard_of(index % parents), index, ..lead };
        promise_of(&town, &shop, vec![input]).1
    };
    let notes = (0..3000).map(junk).collect();
    post(&mut town, &shop, notes);
    for day in [0, 1, 40] {
        shop = visit(&mut town, &shop, day);
    }
    assert_eq!(parked(&shop), 0, "every note is dormant");
    town.go_online(&shop);
    town.world.run_for(Duration::from_secs(10));
    (town, shop)
}

#[test]
fn dormant_notes_cost_a_served_wallets_look_one_read_for_each_parent_and_no_page() {
    let (mut town, shop) = served_under_dormant_junk(3);
    let (reads, id) = (Rc::new(Cell::new(0)), shop.id);
    let (count, homes) = (Rc::clone(&reads), town.homes(2));
    town.world.filter(move |envelope| {
        if let Some(request) = request(envelope).filter(|_| envelope.from == id) {
            let is_peek = matches!(request, Request::Peek(_));
            assert!(!is_peek || homes.contains(&request.address()), "it reads a page again");
            count.update(|it| {
                it + u32::from(matches!(request, Request::Read(_) | Request::Check { .. }))
            });
        }
        Verdict::Pass
    });
    for _ in 0..5 {
        assert_eq!(look(&mut town, &shop), settled(0));
    }
    assert!(reads.get() <= 5 * 3 * 7, "{} reads", reads.get());
}

/// How many complete answers a caller gets who asks for 40 s, and waits this long for each.
fn complete_answers(parents: u32, patience: Duration) -> u32 {
    let (mut town, shop) = served_under_dormant_junk(parents);
    let (wallet, client) = (shop.wallet.clone(), town.world.client(shop.id));
    town.world.block_on(shop.id, async move {
        let (end, mut count) = (client.now() + Duration::from_secs(40), 0);
        while client.now() < end {
            count += u32::from(wallet.has_all_receipts(patience).await);
            client.sleep(Duration::from_millis(50)).await;
        }
        count
    })
}

#[test]
fn a_caller_who_keeps_asking_gets_a_complete_answer_from_each_look() {
    // Each look takes 1.2 s, and is followed by a rest of 2.5 s.
    let count = complete_answers(1500, Duration::from_secs(2));
    assert!(count >= 9, "{count} complete answers");
    // These take 2.1 s, and rest for 5.5 s.
    let count = complete_answers(3000, Duration::from_secs(3));
    assert!(count >= 5, "{count} complete answers with 3,000 parents");
}

#[test]
#[should_panic(expected = "no answer is complete")] // Known bug: waiting-notes-make-invoices-unknown
fn three_thousand_dormant_parents_leave_a_served_wallet_complete() {
    assert!(complete_answers(3000, Duration::from_secs(2)) > 0, "no answer is complete");
}
