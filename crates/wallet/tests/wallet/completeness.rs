//! One fresh look decides `complete`, and nothing that is remembered counts.

use std::time::Duration;

use thistle_client::spare_inbox;
use thistle_money::{Address, Amount, WalletAddress, WalletKeys};
use thistle_protocol::{Message, Reply, Request};
use thistle_wallet::{Balance, Payment};
use thistle_world::{Id, Links, Verdict};

use crate::ending_notes::fresh_address;
use crate::freshness::{drop_requests, shower};
use crate::hostile::{Loose, loosen, post, write};
use crate::junk::visit;
use crate::restoring::{inbox, watch_only};
use crate::town::{Holder, Town, plain, seed, settled};

const LOOK: Duration = Duration::from_secs(5);

pub fn look(town: &mut Town, holder: &Holder) -> Balance {
    let wallet = holder.wallet.clone();
    town.world.block_on(holder.id, async move { wallet.checked_balance(LOOK).await })
}

pub fn has_all_receipts(town: &mut Town, holder: &Holder) -> bool {
    let wallet = holder.wallet.clone();
    town.world.block_on(holder.id, async move { wallet.has_all_receipts(LOOK).await })
}

pub fn has_receipts_with(town: &mut Town, holder: &Holder, memo: &'static str) -> bool {
    let wallet = holder.wallet.clone();
    town.world.block_on(holder.id, async move { wallet.has_receipts_with(memo, LOOK).await })
}

/// Whether each of `stalls` can be made without stalling another of them, or any of `others`.
pub fn are_apart(town: &Town, stalls: &[Address], others: &[Address]) -> bool {
    let lost = Vec::from_iter(stalls.iter().flat_map(|it| town.world.group(*it)[..3].to_vec()));
    let hits = |it: &Address| lost.iter().filter(|id| town.world.group(*it).contains(id)).count();
    stalls.iter().all(|it| hits(it) == 3) && others.iter().all(|it| hits(it) == 0)
}

/// The first inbox and the spare of one of a wallet's addresses.
pub fn inboxes(town: &Town, name: u32, number: u32) -> [Address; 2] {
    let receiver = WalletKeys::from_seed(&seed(name).0).view().receiver(number);
    let key = receiver.address(town.world.network().id()).inbox_key();
    [key, spare_inbox(&key).1].map(|key| Address::of(&key))
}

/// The homes and the main inboxes.
pub fn records(town: &Town, name: u32) -> Vec<Address> {
    town.homes(name).into_iter().chain(inboxes(town, name, 0)).collect()
}

#[test]
fn a_note_that_had_no_answer_in_an_earlier_run_is_asked_after() {
    let mut town = Town::new(1, 7, &[(1, 1000)]);
    let (payer, shop) = (town.create(1), town.create(2));
    town.send(&payer, plain(&shop, 70)).unwrap();
    drop_requests(&mut town, &shop, |it| matches!(it, Request::Settle { .. }));
    assert_eq!(town.try_sync(&shop).unwrap().unknown_notes, 1);
    let shop = town.run_again(&shop);
    assert!(!look(&mut town, &shop).complete, "a paid note waits");
}

#[test]
fn an_empty_promise_leaves_a_balance_complete() {
    let mut town = Town::new(1, 7, &[(1, 1000)]);
    let (payer, shop) = (town.create(1), town.create(2));
    let (_, note) = loosen(&mut town, &payer, 100).promise(&town, &shop, 0);
    post(&mut town, &shop, vec![note]);
    assert_eq!(look(&mut town, &shop), settled(0), "it is only junk");
}

#[test]
fn a_look_lists_an_address_that_it_learns_of_on_its_way() {
    let mut town = Town::new(1, 7, &[(1, 1000)]);
    let (payer, first, second) = (town.create(1), town.create(2), town.restore(2));
    [&first, &second].into_iter().for_each(|copy| town.go_online(copy));
    town.world.run_for(Duration::from_secs(2));
    let address = fresh_address(&mut town, &second);
    town.send(&payer, Payment::to(address, Amount(5))).unwrap();
    town.wait_for(&second, 5);
    assert!(has_all_receipts(&mut town, &first));
    assert_eq!(first.received().len(), 1, "a final payment is missing");
}

/// A copy from before a second address, and that address, whose inbox or spare is then in a stall.
fn stall_an_inbox_of_a_later_address(which: usize) -> (Town, Holder, WalletAddress) {
    let mut town = Town::new(1, 100, &[]);
    let stall = |town: &Town, name| inboxes(town, name, 1)[which];
    let name =
        (2..).find(|it| are_apart(&town, &[stall(&town, *it)], &records(&town, *it))).unwrap();
    let (first, stale) = (town.create(name), town.restore(name));
    let address = fresh_address(&mut town, &first);
    town.make_stall(stall(&town, name));
    (town, stale, address)
}

#[test]
fn a_stalled_inbox_counts_although_its_address_is_learnt_after_the_stall() {
    let (mut town, stale, _) = stall_an_inbox_of_a_later_address(0);
    assert!(!look(&mut town, &stale).complete);
    town.sync(&stale);
    let balance = stale.balance();
    assert!(balance.has_stalled_records && !balance.complete, "an inbox is unread");
}

#[test]
fn so_does_a_stalled_spare() {
    let (mut town, stale, _) = stall_an_inbox_of_a_later_address(1);
    town.sync(&stale);
    let command = town.run_again(&stale);
    let balance = look(&mut town, &command);
    assert!(balance.has_stalled_records && !balance.complete, "a spare is unread");
    town.go_online(&command);
    assert!(!has_all_receipts(&mut town, &command));
}

#[test]
fn a_stalled_inbox_does_not_excuse_a_payment_that_had_no_answer() {
    let mut town = Town::new(1, 100, &[(1, 1000)]);
    let payers = [records(&town, 1), vec![town.world.genesis().output(0).unwrap().0.key.address()]];
    let stall = |town: &Town, name| inboxes(town, name, 0)[1];
    let is_apt = |name: &u32| {
        let kept = [&payers.concat()[..], &records(&town, *name)[..4]].concat();
        are_apart(&town, &[stall(&town, *name)], &kept)
    };
    let name = (2..).find(is_apt).unwrap();
    let (payer, shop) = (town.create(1), town.create(name));
    town.make_stall(stall(&town, name));
    let known = records(&town, name);
    drop_requests(&mut town, &shop, move |it| {
        !matches!(it, Request::Locate(_)) && !known.contains(&it.address())
    });
    town.send(&payer, plain(&shop, 70)).unwrap();
    let balance = town.try_sync(&shop).unwrap().balance;
    assert!(balance.has_stalled_records && balance.spendable.0 == 0, "{balance:?}");
    assert!(!shop.wallet.is_all_in_reach(balance), "all leaves the payment out");

    let server = town.run_again(&shop);
    town.serve(&server);
    let balance = town.ask(&server, async |it| it.refresh().await).unwrap().balance;
    assert!(server.wallet.is_all_in_reach(balance) && balance.spendable.0 == 70, "{balance:?}");
    let command = town.run_again(&server);
    let balance = town.sync(&command).balance;
    assert!(balance.has_stalled_records && command.wallet.is_all_in_reach(balance));
}

/// A copy credits a payment and is lost before it logs that. Then the cell of one of the payment's keys
/// stalls: 0 is the payer's, 1 the paid key, and 2 the one that an old key is collected into. Returns a copy
/// that has not met the note, and the nodes that are gone.
pub fn stall_a_final_payment(which: usize, is_old: bool) -> (Town, Holder, Vec<Id>) {
    let mut town = Town::new(1, 100, &[(1, 1000)]);
    let payer = town.create(1);
    let loose = loosen(&mut town, &payer, 100);
    let (lost, standby) = (town.create(2), town.restore(2));
    let (network, view) = (town.world.network().clone(), lost.wallet.view_keys());
    let promise = if is_old { Loose::old_promise } else { Loose::promise_with_proof };
    let aim = |variant| {
        let (spend, note, _) = promise(&loose, &town, &lost, variant);
        let received = view.open(&note, network.genesis()).unwrap();
        let collection = view.collection(network.id(), &received.coin, received.version).unwrap();
        let coins =
            [&loose.coin, &received.coin].into_iter().chain(collection.iter().map(|it| &it.coin));
        let mut others = Vec::from_iter(coins.map(|it| it.input.key.address()));
        let stall = others.remove(which);
        let lost = town.world.group(stall)[..3].to_vec();
        let is_spared =
            |it: &Address| !lost.iter().all(|node| town.world.group(*it).contains(node));
        let is_apart = are_apart(&town, &[stall], &others);
        (is_apart && records(&town, 2).iter().all(is_spared)).then_some((spend, note, stall))
    };
    let (spend, note, stall) = (0..1000).find_map(aim).unwrap();
    town.go_online(&lost);
    assert!(write(&mut town, spend));
    post(&mut town, &lost, vec![note]);
    town.wait_for(&lost, 100);
    town.crash(&lost);
    let (gone, _) = town.make_stall(stall);
    (town, standby, gone)
}

#[test]
fn a_payment_whose_settle_is_stalled_may_be_final_and_is_credited_however_late_that_reopens() {
    let (mut town, standby, gone) = stall_a_final_payment(0, false);
    let standby = visit(&mut town, &standby, 0);
    let balance = look(&mut town, &standby);
    assert!(balance.has_stalled_records && !balance.complete, "it may be final");
    let standby = visit(&mut town, &standby, 400);
    assert_eq!((look(&mut town, &standby), inbox(&mut town, &standby)), (balance, vec![]));
    town.crash(&standby);
    town.reopen(&gone);
    let restored = town.restore(2);
    town.drain(&restored, 100);
}

#[test]
fn an_old_payment_that_was_collected_before_a_stall_is_credited() {
    for which in [0, 2] {
        let (mut town, standby, _) = stall_a_final_payment(which, true);
        assert!(!look(&mut town, &standby).complete);
        town.sync(&standby);
        assert_eq!(standby.received(), ["cheat"], "a final payment is missing");
    }
}

#[test]
fn a_run_that_asks_nobody_remembers_that_a_payment_may_be_final() {
    for is_old in [false, true] {
        let (mut town, standby, _) = stall_a_final_payment(1, is_old);
        town.sync(&standby);
        let command = town.run_again(&standby);
        assert!(command.balance().has_stalled_records, "its history passes for whole");
    }
}

#[test]
fn a_payment_whose_own_key_is_stalled_may_be_final() {
    for is_old in [false, true] {
        let (mut town, standby, _) = stall_a_final_payment(1, is_old);
        town.sync(&standby);
        let command = town.run_again(&standby);
        let balance = look(&mut town, &command);
        assert!(balance.has_stalled_records && !balance.complete, "it may be final");
        town.go_online(&command);
        assert!(!has_all_receipts(&mut town, &command));
        for (memo, is_known) in [("cheat", false), ("another", true)] {
            assert_eq!(has_receipts_with(&mut town, &command, memo), is_known);
        }
    }
}

#[test]
fn an_old_note_that_a_member_pushes_brings_no_coin_unasked() {
    let mut town = Town::new(1, 7, &[(1, 1000), (2, 8000)]);
    let (payer, other) = (town.create(1), town.restore(2));
    // With a large coin ready, which the other copy has not heard of, it prepares no small one.
    let (served, (input, origin)) = (town.restore(2), town.world.genesis().output(1).unwrap());
    served.wallet.import_coin(served.wallet.view_keys().own_coin(input, origin).unwrap()).unwrap();
    town.go_online(&served);
    town.world.run_for(Duration::from_secs(2));
    let id = served.id;
    // Members show the note late, which is all that a liar needs to do. It comes in the middle of a look.
    town.world.filter(move |envelope| match &envelope.message {
        Message::Reply { body, .. } if envelope.to == id => match body {
            Reply::Notes(_) => Verdict::Delay(Duration::from_secs(8)),
            Reply::NoteIds { notes, .. } if !notes.is_empty() => Verdict::Drop,
            Reply::NoteIds { .. } => Verdict::Delay(Duration::from_secs(3)),
            _ => Verdict::Pass,
        },
        _ => Verdict::Pass,
    });
    let start = town.world.now();
    town.send(&payer, plain(&served, 70)).unwrap();
    town.go_online(&other);
    town.wait_for(&other, 70);
    town.send(&other, plain(&payer, 70)).unwrap();
    town.world.run_for(Duration::from_secs(7) - (town.world.now() - start));
    let before = served.received().len();
    let balance = look(&mut town, &served);
    assert!(!balance.complete || balance == settled(8000), "its coin is spent");
    assert_eq!((before, served.received().len()), (1, 2));
}

#[test]
fn a_watch_only_copy_credits_an_uncollected_old_key_once() {
    let mut town = Town::new(1, 7, &[(1, 1000)]);
    let (payer, shop, watcher) = (town.create(1), town.create(2), watch_only(&mut town, 2));
    let (spend, note, _) = loosen(&mut town, &payer, 5).old_promise(&town, &shop, 0);
    assert!(write(&mut town, spend));
    post(&mut town, &shop, vec![note]);
    assert_eq!(town.sync(&watcher).waiting_notes, 0, "it is paid");
    assert_eq!(look(&mut town, &watcher), settled(5));
    let no_page = drop_requests(&mut town, &shop, |it| matches!(it, Request::Accept { .. }));
    town.try_sync(&shop).unwrap_err();
    town.world.lift(no_page);
    assert_eq!(inbox(&mut town, &shop).len(), 1);
    let looked = look(&mut town, &watcher);
    assert!(!looked.complete || looked == settled(5), "a final payment is pending: {looked:?}");
}

#[test]
fn a_sync_that_nobody_answers_ends_within_a_minute_however_much_it_has_to_ask() {
    let mut town = Town::new(1, 7, &[(1, 10_000)]);
    let (payer, shop) = (town.create(1), town.create(2));
    let loose = loosen(&mut town, &payer, 100);
    shower(&mut town, &payer, &shop, 6000, 1);
    let notes = (0..2000).map(|variant| loose.promise(&town, &shop, variant).1).collect();
    post(&mut town, &shop, notes);
    town.ask(&shop, async |wallet| wallet.refresh().await.unwrap());
    let shop = town.run_again(&shop);
    let (filter, start) = (drop_requests(&mut town, &shop, |_| true), town.world.now());
    town.try_sync(&shop).unwrap_err();
    let took = town.world.now() - start;
    assert!(took <= Duration::from_secs(60), "the sync took {took:?}");
    town.world.lift(filter);
    town.sync(&shop);
    assert_eq!(shop.balance(), settled(6000));
}

#[test]
fn a_stall_of_its_payers_cell_freezes_no_coin() {
    let (mut town, shop, gone) = stall_a_final_payment(0, false);
    town.reopen(&gone);
    town.sync(&shop);
    assert_eq!(shop.balance(), settled(100));
    town.make_stall(shop.wallet.payers().unwrap()[0].address());
    town.sync(&shop);
    assert_eq!(shop.balance().frozen, Amount::ZERO, "a coin elsewhere is frozen");
}

/// A move would show the payer that the coins have one owner, and could land in a stall that is not yet listed.
#[test]
fn a_sync_leaves_the_coins_of_one_transaction_where_they_were_paid() {
    let mut town = Town::new(1, 7, &[(1, 1000)]);
    let (payer, shop) = (town.create(1), town.create(2));
    let mut payment = Payment::to(fresh_address(&mut town, &shop), Amount(1));
    payment.recipients.extend(plain(&shop, 1).recipients);
    let paid = town.send(&payer, payment).unwrap().outputs;
    assert_eq!(town.sync(&shop).balance, settled(2));
    for coin in shop.wallet.coins().unwrap() {
        assert!(paid.iter().any(|it| it.key == coin.key), "it has moved");
    }
}

#[test]
fn a_server_on_a_slow_link_has_a_complete_balance() {
    let mut town = Town::new(1, 7, &[(1, 1000)]);
    town.world.set_links(Links { delay: Duration::from_millis(400), ..town.world.links() });
    let shop = town.create(1);
    town.serve(&shop);
    let balance = town.ask(&shop, async |it| it.recent_balance(Duration::from_secs(2)).await);
    assert_eq!(balance, settled(1000));
}
