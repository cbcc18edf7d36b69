//! The payer makes a payment final, whatever its recipient does, and wherever it dies itself.

use std::collections::BTreeSet;
use std::time::Duration;

use thistle_crypto::hash;
use thistle_money::{Note, OneTimeKey, Payee, WalletKeys};
use thistle_protocol::Request;
use thistle_wallet::{OrderState, Payment};
use thistle_world::Verdict;

use crate::completeness::look;
use crate::freshness::drop_requests;
use crate::hostile::{post, verify, write};
use crate::orders::{SECOND, ask_and_give_up};
use crate::restoring::{inbox, watch_only};
use crate::round_trips::{count_requests, leave_genesis, pay};
use crate::town::{Holder, Town, named, recipient, request, seed, settled};

/// The payer gets as far as it can without the requests that are lost, and is killed.
pub fn die_before(
    town: &mut Town,
    payer: &Holder,
    payment: Payment,
    is_lost: impl Fn(&Request) -> bool + 'static,
) {
    drop_requests(town, payer, is_lost);
    ask_and_give_up(town, payer, payment);
    town.crash(payer);
}

/// A payer that needs both its coins for the rent, their keys, and a shop that is offline.
fn scene() -> (Town, Holder, [OneTimeKey; 2], Holder) {
    let mut town = Town::new(1, 7, &[(1, 600), (1, 400)]);
    let (payer, shop) = (town.create(1), town.create(2));
    let keys = [0, 1].map(|index| town.world.genesis().output(index).unwrap().0.key);
    (town, payer, keys, shop)
}

fn rent(shop: &Holder) -> Payment {
    named("rent", shop, 900)
}

/// Signs once more with a genesis coin of the wallet `name` that is spent.
pub fn burn(town: &mut Town, name: u32, index: u32) {
    let (keys, network) = (WalletKeys::from_seed(&seed(name).0), town.world.network().id());
    let (input, origin) = town.world.genesis().output(index).unwrap();
    let coins = [keys.view().own_coin(input, origin).unwrap()];
    let again = keys.view().pay(network, &coins, &[Payee::Own(input.amount)], &hash("again", &0));
    town.cheats.borrow_mut().push(input.key);
    assert!(!write(town, keys.sign(&again.unwrap().assembled, &coins[0]).unwrap()));
}

#[test]
fn an_offline_recipient_is_final_when_the_payer_reports_and_can_spend_after_a_burn() {
    for is_restored in [false, true] {
        let (mut town, payer, _, shop) = scene();
        let key = town.send(&payer, rent(&shop)).unwrap().outputs[0].key;
        let proof = payer.wallet.prove(&key).unwrap().unwrap();
        town.crash(&payer);
        (0..2).for_each(|index| burn(&mut town, 1, index));
        assert_eq!(verify(&mut town, &proof), Ok(true));
        town.world.nodes().into_iter().for_each(|node| town.world.restart(node));
        town.world.run_for(Duration::from_secs(600));
        let shop = if is_restored { town.restore(2) } else { shop };
        town.drain(&shop, 900);
        assert_eq!(verify(&mut town, &proof), Ok(true));
        // The payer's next copy finds the intent open, and its keys burnt.
        let payer = town.restore(1);
        assert!(matches!(payer.wallet.order("rent"), Ok(OrderState::Paid(_))));
        town.drain(&payer, 100);
    }
}

#[test]
fn a_copy_spends_a_coin_that_it_knows_only_from_the_log() {
    let (mut town, payer, _, shop) = scene();
    town.send(&payer, rent(&shop)).unwrap();
    town.sync(&shop);
    assert_eq!(inbox(&mut town, &shop), []);
    town.crash(&shop);
    burn(&mut town, 1, 1);
    let restored = town.restore(2);
    town.drain(&restored, 900);
}

#[test]
fn a_watch_only_shop_credits_in_three_round_trips_too_and_its_seed_can_spend_much_later() {
    let mut town = Town::new(1, 20, &[(1, 1_000_000)]);
    let (payer, shop) = (town.create(1), watch_only(&mut town, 2));
    [&payer, &shop].into_iter().for_each(|holder| town.go_online(holder));
    town.world.run_for(5 * SECOND);
    leave_genesis(&mut town, &payer);
    assert_eq!(["a", "b", "c"].map(|id| pay(&mut town, &payer, &shop, id)), [3.0; 3]);
    assert_eq!(look(&mut town, &shop), settled(30));
    [&payer, &shop].into_iter().for_each(|holder| town.crash(holder));
    town.world.run_for(600 * SECOND);
    let cold = town.restore(2);
    town.drain(&cold, 30);
}

#[test]
fn no_note_is_posted_before_every_spend_is_saved() {
    for unsaved in 0..2 {
        let (mut town, payer, keys, shop) = scene();
        let (requests, deaf) =
            (count_requests(&mut town, payer.id), town.world.nodes()[..3].to_vec());
        let filter = town.world.filter(move |it| match request(it) {
            Some(Request::Write { spend, .. })
                if spend.key == keys[unsaved] && deaf.contains(&it.to) =>
            {
                Verdict::Drop
            }
            _ => Verdict::Pass,
        });
        let sending = town.start(&payer, rent(&shop));
        town.world.run_for(60 * SECOND);
        assert!(!requests.borrow().contains_key("Post"), "{requests:?}");
        town.world.lift(filter);
        town.world.finish(sending).unwrap();
        town.drain(&shop, 900);
    }
}

#[test]
fn neither_a_receipt_nor_change_comes_before_every_settle_is_saved() {
    for unsaved in 0..2 {
        let (mut town, payer, keys, shop) = scene();
        let is_lost = move |it: &Request| matches!(it, Request::Settle { lock, .. } if lock.key == keys[unsaved]);
        let filter = drop_requests(&mut town, &payer, is_lost);
        let sending = town.start(&payer, rent(&shop));
        town.world.run_for(60 * SECOND);
        assert_eq!((sending.is_finished(), payer.balance().spendable.0), (false, 0));
        town.world.lift(filter);
        town.world.finish(sending).unwrap();
    }
}

#[test]
fn any_copy_finishes_for_a_payer_that_died_after_any_step() {
    type Step = (&'static str, fn(&Request, OneTimeKey) -> bool, u64);
    let steps: [Step; 5] = [
        ("the intent", |it, _| matches!(it, Request::Write { .. }), 0),
        ("one spend", |it, key| matches!(it, Request::Write { spend, .. } if spend.key == key), 0),
        ("the spends", |it, _| matches!(it, Request::Settle { .. } | Request::Post { .. }), 0),
        ("the spends and the note", |it, _| matches!(it, Request::Settle { .. }), 900),
        ("the settles", |it, _| matches!(it, Request::Post { .. }), 0),
    ];
    for ((step, is_lost, found), has_disk) in
        steps.into_iter().flat_map(|it| [(it, false), (it, true)])
    {
        let (mut town, payer, keys, shop) = scene();
        die_before(&mut town, &payer, rent(&shop), move |it| is_lost(it, keys[1]));
        let watcher = watch_only(&mut town, 2);
        town.sync(&watcher);
        assert_eq!(watcher.balance(), settled(found), "after {step}");
        let copy = if has_disk { town.open(1, payer.disk) } else { town.seed_only(1) };
        town.drain(&copy, 100);
        (0..2).for_each(|index| burn(&mut town, 1, index));
        town.drain(&shop, 900);
    }
}

#[test]
fn a_recipient_with_only_a_view_key_settles_for_a_payer_that_died() {
    let (mut town, payer, _, shop) = scene();
    die_before(&mut town, &payer, rent(&shop), |it| matches!(it, Request::Settle { .. }));
    let watcher = watch_only(&mut town, 2);
    town.sync(&watcher);
    (0..2).for_each(|index| burn(&mut town, 1, index));
    town.drain(&shop, 900);
}

#[test]
fn a_final_payment_whose_note_was_never_stored_can_be_proved_and_handed_over() {
    let (mut town, payer, _, shop) = scene();
    die_before(&mut town, &payer, rent(&shop), |it| matches!(it, Request::Post { .. }));
    burn(&mut town, 1, 0);
    let books = watch_only(&mut town, 1);
    town.sync(&books);
    let key = books.history().last().unwrap().key;
    assert_eq!(verify(&mut town, &books.wallet.prove(&key).unwrap().unwrap()), Ok(true));
    shop.wallet.import(&note_of(&mut town, &books, key)).unwrap();
    town.drain(&shop, 900);
}

fn note_of(town: &mut Town, payer: &Holder, key: OneTimeKey) -> Note {
    town.ask(payer, async move |it| it.note(&key).await).unwrap().unwrap()
}

#[test]
fn one_input_that_is_burnt_before_its_settle_pays_nobody() {
    let (mut town, payer, keys, shop) = scene();
    let is_lost =
        move |it: &Request| matches!(it, Request::Settle { lock, .. } if lock.key == keys[1]);
    die_before(&mut town, &payer, rent(&shop), is_lost);
    burn(&mut town, 1, 1);
    assert_eq!((town.sync(&shop).waiting_notes, shop.balance()), (0, settled(0)));
    let copy = town.restore(1);
    assert_eq!((copy.wallet.receipt("rent"), copy.balance()), (Ok(None), settled(0)));
}

#[test]
fn no_view_key_gets_a_true_note_cleared_by_posting_it_early() {
    // A first run of the same world shows the note that the payer's view key can build from the intent.
    let (mut town, payer, _, shop) = scene();
    let key = town.send(&payer, rent(&shop)).unwrap().outputs[0].key;
    let books = watch_only(&mut town, 1);
    town.sync(&books);
    let early = note_of(&mut town, &books, key);

    let (mut town, payer, _, shop) = scene();
    let filter = drop_requests(&mut town, &payer, |it| matches!(it, Request::Write { .. }));
    let sending = town.start(&payer, rent(&shop));
    town.world.run_for(SECOND);
    let resealed = shop.wallet.view_keys().receiver(0).reseal(&early, [0; 8]).unwrap();
    post(&mut town, &shop, vec![early, resealed]);
    assert_eq!((town.sync(&shop).waiting_notes, inbox(&mut town, &shop)), (0, vec![]));
    town.world.lift(filter);
    assert_eq!(town.world.finish(sending).unwrap().outputs[0].key, key);
    town.drain(&shop, 900);
}

#[test]
fn a_payment_to_over_64_recipients_merges_its_coins_first() {
    for (lines, coins, inputs) in [(64, 4, 4), (65, 4, 1), (1000, 40, 1)] {
        let mut town = Town::new(1, 7, &vec![(1, lines); coins]);
        let (payer, shop) = (town.create(1), town.create(2));
        let recipients = vec![recipient(shop.wallet.address(), coins as u64, ""); lines as usize];
        town.send(&payer, Payment { id: None, recipients }).unwrap();
        let watcher = watch_only(&mut town, 2);
        let requests = count_requests(&mut town, watcher.id);
        assert_eq!(town.sync(&watcher).received, lines);
        assert_eq!(BTreeSet::from_iter(watcher.wallet.payers().unwrap()).len(), inputs);
        assert_eq!(requests.borrow()["Settle"], 7 * inputs as u32, "its notes share one answer");
    }
}
