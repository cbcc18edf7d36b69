//! Earlier releases posted a note ahead of its spends. Nothing is called complete that lacks the payment of
//! such a note, however late it is paid.

use std::time::Duration;

use thistle_money::{Note, Spend};

use crate::completeness::{are_apart, has_all_receipts, has_receipts_with, look, records};
use crate::hostile::{loosen, post, write};
use crate::junk::{open_on, parked, visit};
use crate::restoring::inbox;
use crate::town::{Holder, OLD, Town, settled};
use crate::troubling_notes::unheard_of;

use super::earlier::Earlier;

/// The shop's store of release 0.4.0, once it has been upgraded and has found these notes in its inbox.
fn upgrade_with(town: &mut Town, shop: &Holder, notes: Vec<Note>) -> Holder {
    let (count, disk) = (notes.len(), Earlier::new(town, OLD).store(2, 0, &[], &[]));
    post(town, shop, notes);
    let upgraded = open_on(town, OLD, 0, disk);
    assert_eq!(town.sync(&upgraded).waiting_notes, count as u64);
    assert_eq!((parked(&upgraded), inbox(town, shop)), (count, vec![]));
    upgraded
}

/// A shop 53 days after it inherited so many empty promises, and one of 100 that the spend keeps.
fn with_an_unpaid_note(junk: u32, more_syncs: usize) -> (Town, Holder, Spend) {
    let mut town = Town::new(1, 7, &[(1, 1000)]);
    let (payer, shop) = (town.create(1), town.seed_only(OLD));
    let (dust, coin) = (loosen(&mut town, &payer, 1), loosen(&mut town, &payer, 100));
    let (spend, note, _) = coin.old_promise(&town, &shop, 0);
    let notes = (0..junk).map(|it| dust.old_promise(&town, &shop, it).1).chain([note]).collect();
    let mut shop = upgrade_with(&mut town, &shop, notes);
    for day in [20, 21, 53].into_iter().chain(std::iter::repeat_n(53, more_syncs)) {
        shop = visit(&mut town, &shop, day);
    }
    (town, shop, spend)
}

/// Pays the note after its last sync, or after one more.
fn sync_after_a_late_payment(junk: u32) {
    for more_syncs in 0..2 {
        let (mut town, shop, spend) = with_an_unpaid_note(junk, more_syncs);
        assert!(write(&mut town, spend));
        let looked = look(&mut town, &shop);
        town.sync(&shop);
        let synced = shop.balance();
        assert!(
            [looked, synced].iter().all(|it| !it.complete || *it == settled(100)),
            "complete without the payment: a look gave {looked:?}, and a sync {synced:?}"
        );
    }
}

#[test]
fn junk_hides_no_late_payment() {
    [10, 20].into_iter().for_each(sync_after_a_late_payment);
}

#[test]
fn an_online_wallets_look_asks_after_unpaid_notes() {
    let (mut town, shop, spend) = with_an_unpaid_note(0, 0);
    town.go_online(&shop);
    town.world.run_for(Duration::from_secs(10));
    assert_eq!(look(&mut town, &shop), settled(0));
    assert!(write(&mut town, spend));
    town.world.run_for(Duration::from_secs(10));
    let looked = look(&mut town, &shop);
    town.world.run_for(Duration::from_secs(660));
    assert_eq!(shop.balance(), settled(100), "a routine round brings it");
    assert!(!looked.complete || looked == settled(100), "complete without the payment: {looked:?}");
}

#[test]
fn so_does_a_look_for_receipts_with_or_without_their_memo() {
    for is_for_one_memo in [true, false] {
        let (mut town, shop, spend) = with_an_unpaid_note(20, 0);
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
fn the_seed_finds_an_unpaid_note_that_is_paid_at_last() {
    let (mut town, shop, spend) = with_an_unpaid_note(20, 0);
    town.crash(&shop);
    assert!(write(&mut town, spend));
    let restored = town.restore(OLD);
    town.drain(&restored, 100);
}

#[test]
fn a_parent_whose_cell_has_reopened_hides_nothing_in_a_later_stall() {
    let mut town = Town::new(1, 100, &[(1, 1000)]);
    let (payer, shop) = (town.create(1), town.seed_only(OLD));
    let loose = loosen(&mut town, &payer, 100);
    let (_, note, proof) = loose.old_promise(&town, &shop, 0);
    let mut shop = upgrade_with(&mut town, &shop, vec![note]);
    for day in [0, 1, 40] {
        shop = visit(&mut town, &shop, day);
    }
    town.go_online(&shop);
    let parent = loose.coin.input.key.address();
    let (lost, _) = town.make_stall(parent);
    look(&mut town, &shop);
    town.reopen(&lost);
    assert_eq!(look(&mut town, &shop), settled(0));

    let kept = [records(&town, OLD), vec![parent, proof.output.key.address()]].concat();
    let elsewhere =
        (0..).map(|it| unheard_of(it).address()).find(|it| are_apart(&town, &[*it], &kept));
    let (_, stalls) = town.make_stall(elsewhere.unwrap());
    assert!(!stalls.contains(&parent));
    assert_eq!(look(&mut town, &shop), settled(0), "the parent is still taken for stalled");
}

#[test]
fn a_commands_look_asks_after_unpaid_notes() {
    let (mut town, shop, spend) = with_an_unpaid_note(0, 0);
    let shop = open_on(&mut town, OLD, 54, shop.disk.snapshot());
    assert_eq!(look(&mut town, &shop), settled(0));
    assert!(write(&mut town, spend));
    assert!(!look(&mut town, &shop).complete, "a paid note waits");
}

#[test]
fn a_clock_that_was_wrong_hides_no_payment() {
    let today = 20_000;
    let ahead = [today, today + 365, today + 365, today];
    for days in [ahead, [today, today + 1, today + 365, today + 1], [0, 1, today, today]] {
        let (mut town, mut shop, spend) = with_an_unpaid_note(0, 0);
        for day in days {
            shop = visit(&mut town, &shop, day);
        }
        assert!(write(&mut town, spend));
        let shop = visit(&mut town, &shop, days[3]);
        assert_eq!(shop.balance(), settled(100), "hidden after {days:?}");
    }
}

#[test]
fn an_unpaid_note_of_the_old_kind_is_junk_once_the_upgrade_has_listed_the_inboxes() {
    let (mut town, shop, _) = with_an_unpaid_note(0, 0);
    let payer = town.restore(1);
    let junk = loosen(&mut town, &payer, 7).old_promise(&town, &shop, 0).1;
    post(&mut town, &shop, vec![junk]);
    assert_eq!(town.sync(&shop).waiting_notes, 1, "only the inherited one waits");
    assert_eq!(inbox(&mut town, &shop), []);
}

#[test]
fn thousands_of_inherited_notes_leave_a_served_balance_complete() {
    let mut town = Town::new(1, 7, &[(1, 1000)]);
    let (payer, shop) = (town.create(1), town.seed_only(OLD));
    let loose = loosen(&mut town, &payer, 100);
    let notes = (0..1500).map(|variant| loose.old_promise(&town, &shop, variant).1).collect();
    let shop = upgrade_with(&mut town, &shop, notes);
    crate::crowds::serve_and_look(&mut town, &shop);
}
