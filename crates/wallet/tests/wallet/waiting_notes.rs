//! However many notes wait, a wallet keeps few of them, drops none, and can be complete.

use std::time::Duration;

use thistle_crypto::hash;
use thistle_liar::Tactic;
use thistle_money::{Amount, Input, Note, Paid, Payee, Spend, Steering};
use thistle_protocol::Request;
use thistle_world::Filter;

use crate::completeness::{are_apart, has_receipts_with, look, records};
use crate::crowds::serve_and_look;
use crate::freshness::drop_requests;
use crate::hostile::{Loose, hush, loosen, pay, post, write};
use crate::junk::parked;
use crate::restoring::inbox;
use crate::town::{Holder, Town, seeds, settled};
use crate::troubling_notes::{contest, decide, promise_of, unheard_of};
use crate::verdicts::behave;

const MOST_KEPT: usize = 256;
const NOTES: u64 = 400;

/// A transaction that pays the shop the coin, unit by unit.
pub fn scatter(town: &Town, loose: &Loose, shop: &Holder) -> (Spend, Vec<Note>) {
    let (address, units) = (shop.wallet.address(), loose.coin.input.amount.0);
    let payee = |_| Payee::Wallet { address, amount: Amount(1), memo: "cheat".into() };
    let (network, coins) = (town.world.network().id(), std::slice::from_ref(&loose.coin));
    let (payees, entropy) = (Vec::from_iter((0..units).map(payee)), hash("scatter", &0));
    let view = shop.wallet.view_keys();
    let made = view.pay_steered(network, coins, &payees, &entropy, &Steering::default()).unwrap();
    let notes = made.paid.iter().filter_map(|it| match it {
        Paid::Wallet { note, .. } => Some(*note.clone()),
        _ => None,
    });
    (made.assembled.spend(&loose.secret, loose.coin.origin.clone()).unwrap(), notes.collect())
}

/// A shop with the notes of such a transaction, its spend, and another spend of the same key.
fn with_many_notes(seed: u64) -> (Town, Holder, Spend, Spend) {
    let mut town = Town::new(seed, 7, &[(1, 1000)]);
    let (payer, shop) = (town.create(1), town.create(2));
    let loose = loosen(&mut town, &payer, NOTES);
    let ((spend, notes), (rival, _)) =
        (scatter(&town, &loose, &shop), loose.promise(&town, &shop, 0));
    post(&mut town, &shop, notes);
    (town, shop, spend, rival)
}

/// Three members mark the settle, one of whom denies that, and the key burns.
fn hide_under_a_burn(town: &mut Town, spend: Spend, rival: Spend) -> Filter {
    assert!(write(town, spend.clone()));
    let hush = hush(town, 3);
    assert!(!pay(town, spend) && !write(town, rival));
    behave(town, town.world.nodes()[0], Tactic::Deny);
    hush
}

fn reveal(town: &mut Town, hush: Filter) {
    behave(town, town.world.nodes()[0], Tactic::Honest);
    town.world.lift(hush);
    town.world.run_for(Duration::from_secs(30));
}

#[test]
fn no_note_under_a_burn_is_dropped_whichever_copies_meet_it() {
    for seed in seeds("THISTLE_WAITING_SEEDS", 0..3) {
        let (mut town, mut shop, spend, rival) = with_many_notes(seed);
        let hush = hide_under_a_burn(&mut town, spend, rival);
        for choice in &hash("copies", &seed).0[..3] {
            shop = if choice & 1 == 0 { town.run_again(&shop) } else { town.seed_only(2) };
            if choice & 2 == 0 {
                serve_and_look(&mut town, &shop);
            }
            town.sync(&shop);
            assert_eq!((shop.balance(), look(&mut town, &shop)), (settled(0), settled(0)));
            assert!(parked(&shop) <= MOST_KEPT, "seed {seed}");
        }
        reveal(&mut town, hush);
        let looked = look(&mut town, &shop);
        let is_right = !looked.complete || looked == settled(NOTES);
        assert!(is_right, "a final payment is dropped: seed {seed}");
        for copy in [&town.seed_only(2), &shop] {
            town.sync(copy);
            assert_eq!(copy.balance(), settled(NOTES), "a final payment is dropped");
        }
        assert_eq!((parked(&shop), inbox(&mut town, &shop)), (0, vec![]));
    }
}

#[test]
fn few_notes_with_an_undecided_parent_are_kept_and_all_are_credited_in_the_end() {
    let (mut town, shop, spend, _) = with_many_notes(1);
    let filters = contest(&mut town, spend.clone());
    assert_eq!(town.sync(&shop).waiting_notes, NOTES);
    let shop = town.run_again(&shop);
    assert_eq!([parked(&shop), parked(&town.restore(2))], [MOST_KEPT; 2], "the wallet grows");
    assert_eq!(look(&mut town, &shop), settled(0));
    decide(&mut town, filters, spend);
    town.drain(&shop, NOTES);
}

#[test]
fn notes_without_an_answer_keep_a_balance_incomplete_whether_they_are_stored_or_not() {
    let (mut town, shop, spend, _) = with_many_notes(1);
    assert!(pay(&mut town, spend));
    let silence = drop_requests(&mut town, &shop, |it| matches!(it, Request::Settle { .. }));
    assert_eq!(town.try_sync(&shop).unwrap().unknown_notes, NOTES);
    assert_eq!(parked(&shop), MOST_KEPT, "the wallet grows");
    town.go_online(&shop);
    assert!(!look(&mut town, &shop).complete);
    town.world.lift(silence);
    town.wait_for(&shop, NOTES);
}

#[test]
fn a_stalled_note_that_is_left_in_its_inbox_counts_until_the_cell_reopens() {
    let mut town = Town::new(1, 100, &[(1, 1000)]);
    let (payer, shop) = (town.create(1), town.create(2));
    let (lead, kept) = (loosen(&mut town, &payer, 100).coin.input, records(&town, 2));
    let mut keys = (0..).map(unheard_of);
    let first = keys.find(|it| are_apart(&town, &[it.address()], &kept)).unwrap();
    let second = keys.find(|it| are_apart(&town, &[first.address(), it.address()], &kept)).unwrap();
    let (receiver, mut lost) = (shop.wallet.view_keys().receiver(0), Vec::new());
    for (key, count) in [(first, NOTES), (second, 1)] {
        let (_, note) = promise_of(&town, &shop, vec![Input { key, ..lead }]);
        lost.push(town.make_stall(key.address()).0);
        let copies = (0..count).map(|it| receiver.reseal(&note, it.to_le_bytes()).unwrap());
        post(&mut town, &shop, copies.collect());
        town.sync(&shop);
    }
    assert_eq!([parked(&shop), parked(&town.restore(2))], [MOST_KEPT; 2], "the wallet grows");

    lost[0].iter().for_each(|node| town.world.restart(*node));
    town.world.run_for(Duration::from_secs(120));
    let command = town.run_again(&shop);
    assert!(look(&mut town, &command).has_stalled_records);
    town.go_online(&command);
    town.world.run_for(Duration::from_secs(10));
    assert!(!has_receipts_with(&mut town, &command, "cheat"));
    town.reopen(&lost[1]);
    town.sync(&command);
    assert_eq!((look(&mut town, &command), inbox(&mut town, &command)), (settled(0), vec![]));
}

#[test]
fn a_note_that_was_cleared_is_credited_by_import() {
    let mut town = Town::new(1, 7, &[(1, 1000)]);
    let (payer, shop) = (town.create(1), town.create(2));
    let (spend, note) = loosen(&mut town, &payer, 100).promise(&town, &shop, 0);
    post(&mut town, &shop, vec![note.clone()]);
    town.sync(&shop);
    assert!(pay(&mut town, spend));
    post(&mut town, &shop, vec![note.clone()]);
    town.sync(&shop);
    assert_eq!((shop.balance(), inbox(&mut town, &shop)), (settled(0), vec![]));
    for _ in 0..2 {
        shop.wallet.import(&note).unwrap();
        town.sync(&shop);
        assert_eq!((shop.balance(), parked(&shop)), (settled(100), 0));
    }
    let restored = town.restore(2);
    town.drain(&restored, 100);
}
