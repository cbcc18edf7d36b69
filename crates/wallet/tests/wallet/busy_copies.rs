//! What a copy says while another goes on paying.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use thistle_money::Amount;
use thistle_protocol::{Message, Reply, Request};
use thistle_wallet::Balance;
use thistle_world::{Links, Verdict};

use crate::completeness::look;
use crate::ending_notes::fresh_address;
use crate::freshness::drop_requests;
use crate::moments::spend_the_first_coin;
use crate::restoring::watch_only;
use crate::town::{Holder, ROUND_TRIP, Town, plain, request, settled};

/// One in which only the copy that is asked will be far away.
fn close_town(grants: &[(u32, u64)]) -> Town {
    let mut town = Town::new(1, 7, grants);
    town.world.set_links(Links { delay: Duration::from_millis(5), ..Links::default() });
    town
}

#[test]
fn a_sync_neither_waits_for_the_later_payments_of_another_copy_nor_counts_them() {
    [2, 3].into_iter().for_each(sync_beside_a_payer);
}

fn sync_beside_a_payer(distance: u32) {
    let mut town = close_town(&[(1, 1_000_000)]);
    let (near, shop, mut far) = (town.create(1), town.create(2), town.restore(1));
    town.go_online(&near);
    let (wallet, client, payment) =
        (near.wallet.clone(), town.world.client(near.id), plain(&shop, 1));
    let _paying = town.world.spawn(near.id, async move {
        loop {
            let (wallet, payment) = (wallet.clone(), payment.clone());
            drop(client.spawn(async move { wallet.send(payment).await.unwrap() }));
            client.sleep(Duration::from_millis(100)).await;
        }
    });
    for _ in 0..8 {
        far = town.run_again(&far);
        town.move_away(&far, distance);
        let start = town.world.now();
        let report = town.try_sync(&far).unwrap();
        let took = town.world.now() - start;
        assert!(far.wallet.was_up_to_date(), "later payments have put it in doubt");
        let is_right = report.unfinished == 0 && report.balance.complete;
        assert!(
            is_right && took < Duration::from_secs(10),
            "it blames the network, after {took:?}"
        );
    }
}

/// The complete balances among 40 that a second copy shows, while the first is paid 100, pays it back and rests, again
/// and again. The wallet never has under 1,000.
fn shown(
    rest: Duration,
    is_served: bool,
    open: fn(&mut Town) -> Holder,
    is_synced: bool,
) -> Vec<u64> {
    let mut town = close_town(&[(1, 1000), (2, 1000)]);
    let (near, bank) = (town.create(1), town.create(2));
    let far = open(&mut town);
    town.sync(&far);
    // The listing is quick, and what follows it is not.
    let (id, payer) = (far.id, near.id);
    town.world.filter(move |it| match request(it) {
        // A server has not yet credited what it is asked to pay back.
        Some(Request::AwaitSettle(_)) if is_served && it.from == payer => Verdict::Drop,
        Some(Request::List { .. }) | None => Verdict::Pass,
        Some(Request::Settle { .. } | Request::AwaitSettle(_)) if it.from == id => {
            Verdict::Delay(ROUND_TRIP * 8)
        }
        _ if it.from == id => Verdict::Delay(ROUND_TRIP * 3),
        _ => Verdict::Pass,
    });
    if !is_synced {
        town.go_online(&far);
    }
    if is_served {
        town.go_online(&near);
    }
    town.go_online(&bank);
    let (payers, client) = ([&bank, &near].map(|it| it.wallet.clone()), town.world.client(near.id));
    let payments = [plain(&near, 100), plain(&bank, 100)];
    let _trade = town.world.spawn(near.id, async move {
        loop {
            for (payer, payment) in payers.iter().zip(&payments) {
                payer.send(payment.clone()).await.unwrap();
            }
            client.sleep(rest).await;
        }
    });
    let mut shown = Vec::new();
    for _ in 0..40 {
        let balance = match is_synced {
            true => town.try_sync(&far).unwrap().balance,
            false => look(&mut town, &far),
        };
        let total = |it: Balance| it.complete.then_some(it.spendable.0 + it.pending.0);
        shown.extend(total(balance));
    }
    assert!(shown.iter().all(|it| *it <= 1100), "{shown:?}");
    assert!(far.history().iter().all(|it| it.kind != thistle_wallet::Kind::Lost));
    shown
}

/// Each kind of copy must give so many `answers`, by a sync and by a look.
fn expect_right(rest: Duration, is_served: bool, answers: usize) {
    let copies: [fn(&mut Town) -> Holder; 2] = [|it| it.seed_only(1), |it| watch_only(it, 1)];
    let all = copies.map(|open| [true, false].map(|it| shown(rest, is_served, open, it)));
    for shown in all.as_flattened() {
        assert!(shown.iter().all(|it| *it >= 1000), "it never had so little: {all:?}");
        assert!(shown.len() >= answers, "it is seldom complete: {all:?}");
        assert!(answers == 0 || shown.contains(&1000), "{all:?}");
    }
}

#[test]
fn a_complete_balance_has_the_income_that_came_before_its_spending() {
    expect_right(Duration::from_secs(7), false, 20);
}

#[test]
fn so_it_has_while_a_servers_trade_never_pauses() {
    expect_right(ROUND_TRIP * 4, true, 20);
}

/// Such a payer never sees its income, so the reader must find a gap between two payments.
#[test]
fn or_it_is_incomplete_beside_a_ceaseless_payer_that_is_offline() {
    expect_right(ROUND_TRIP * 4, false, 0);
}

#[test]
#[should_panic(expected = "it is seldom complete")] // Known bug: ceaseless-commands-keep-a-copy-incomplete
fn a_sync_is_often_complete_beside_such_a_payer() {
    let shown = shown(ROUND_TRIP * 4, false, |it| watch_only(it, 1), true);
    assert!(shown.len() >= 20, "it is seldom complete: {shown:?}");
}

/// Eight chains of trade leave no gap. Each has the shop paid 100, and only then pay it back.
fn trade_without_gaps(town: &mut Town, shop: &Holder, bank: &Holder) {
    for _ in 0..8 {
        let payers = [bank, shop].map(|it| it.wallet.clone());
        let payments = [plain(shop, 100), plain(bank, 100)];
        drop(town.world.spawn(shop.id, async move {
            for (payer, payment) in payers.iter().zip(&payments).cycle() {
                payer.send(payment.clone()).await.unwrap();
            }
        }));
        town.world.run_for(ROUND_TRIP * 3 / 4);
    }
}

#[track_caller]
fn expect_between(balance: Balance, least: u64, most: u64) {
    assert!(balance.complete, "it is not complete");
    let total = balance.spendable.0 + balance.pending.0;
    assert!((least..=most).contains(&total), "it never had {balance:?}");
}

#[test]
fn every_copy_is_complete_and_right_while_a_servers_trade_has_no_gap() {
    let mut town = Town::new(1, 7, &[(1, 10_000), (2, 10_000)]);
    let (shop, bank) = (town.create(1), town.create(2));
    let (standby, watcher, laptop) = (town.restore(1), watch_only(&mut town, 1), town.restore(1));
    town.sync(&watcher);
    [&shop, &bank, &standby, &watcher].into_iter().for_each(|it| town.go_online(it));
    town.move_away(&watcher, 4);
    trade_without_gaps(&mut town, &shop, &bank);
    let mut given = 0;
    for _ in 0..3 {
        // No answer may be older than this.
        town.send(&bank, plain(&shop, 1000)).unwrap();
        given += 1000;
        for copy in [&watcher, &standby, &shop] {
            expect_between(look(&mut town, copy), 10_000 + given, 10_800 + given);
        }
        expect_between(town.try_sync(&laptop).unwrap().balance, 10_000 + given, 10_800 + given);
    }
}

#[test]
fn so_is_a_server_whose_listing_takes_longer_than_its_payments() {
    let mut town = Town::new(1, 7, &[(1, 10_000), (2, 10_000)]);
    let (shop, bank) = (town.create(1), town.create(2));
    [&shop, &bank].into_iter().for_each(|it| town.go_online(it));
    let id = shop.id;
    town.world.filter(move |it| match request(it) {
        Some(Request::List { watch: false, .. }) if it.from == id => {
            Verdict::Delay(ROUND_TRIP * 10)
        }
        _ => Verdict::Pass,
    });
    trade_without_gaps(&mut town, &shop, &bank);
    (0..4).for_each(|_| expect_between(look(&mut town, &shop), 10_000, 10_800));
}

#[track_caller]
fn expect_all_between(town: &mut Town, copies: [&Holder; 2], least: u64, most: u64) {
    for copy in copies.repeat(4) {
        let balance = town.ask(copy, async |it| it.checked_balance(Duration::from_secs(10)).await);
        expect_between(balance, least, most);
    }
}

#[test]
fn late_pushes_make_no_balance_too_low() {
    let mut town = Town::new(1, 7, &[(1, 10_000), (2, 10_000)]);
    let (shop, bank, watcher) = (town.create(1), town.create(2), watch_only(&mut town, 1));
    [&shop, &bank, &watcher].into_iter().for_each(|it| town.serve(it));
    let (id, mut fetches) = (shop.id, BTreeSet::new());
    town.world.filter(move |it| match &it.message {
        Message::Request { id, .. } if matches!(request(it), Some(Request::Take { .. })) => {
            fetches.insert((it.from, it.to, *id));
            Verdict::Pass
        }
        Message::Reply { id: call, body: Reply::Notes(_), .. }
            if it.to == id && !fetches.contains(&(it.to, it.from, *call)) =>
        {
            Verdict::Delay(ROUND_TRIP * 9)
        }
        Message::Reply { body: Reply::NoteIds { .. }, .. } if it.to == id => {
            Verdict::Delay(ROUND_TRIP * 10)
        }
        _ => Verdict::Pass,
    });
    trade_without_gaps(&mut town, &shop, &bank);
    expect_all_between(&mut town, [&shop, &watcher], 10_000, 10_800);
}

/// The shop pays, and the bank pays back what it has seen to be final. The shop is the last to know that it is.
#[test]
fn nor_do_late_settles_make_one_too_high() {
    let mut town = Town::new(1, 7, &[[(1, 100); 100], [(2, 100); 100]].concat());
    let (shop, bank, watcher) = (town.create(1), town.create(2), watch_only(&mut town, 1));
    [&shop, &bank, &watcher].into_iter().for_each(|it| town.serve(it));
    let (id, mut own) = (shop.id, BTreeSet::new());
    town.world.filter(move |it| match request(it) {
        Some(Request::List { watch: false, .. }) if it.from == id => {
            Verdict::Delay(ROUND_TRIP * 20)
        }
        Some(Request::Write { spend, .. }) if it.from == id => {
            own.insert(spend.key);
            Verdict::Pass
        }
        Some(Request::Settle { lock, .. }) if it.from == id && own.contains(&lock.key) => {
            Verdict::Delay(ROUND_TRIP * 30)
        }
        _ => Verdict::Pass,
    });
    let (payer, payee, client) = (shop.wallet.clone(), bank.wallet.clone(), town.world.client(id));
    let (there, back) = (plain(&bank, 100), plain(&shop, 100));
    let _trade = town.world.spawn(id, async move {
        loop {
            let (payer, there) = (payer.clone(), there.clone());
            drop(client.spawn(async move { payer.send(there).await.unwrap() }));
            while payee.balance().spendable <= Amount(10_000) {
                client.sleep(ROUND_TRIP / 8).await;
            }
            payee.send(back.clone()).await.unwrap();
        }
    });
    expect_all_between(&mut town, [&shop, &watcher], 9_900, 10_000);
}

/// Each of the chains is as in [`trade_without_gaps`], but rests at random. Returns how long the shop's payments took.
fn trade_at_random(chains: u64) -> Vec<Duration> {
    let grants = [[(1, 10_000); 200], [(2, 10_000); 200]].concat();
    let mut town = Town::new(1, 7, &grants);
    let (shop, bank, watcher) = (town.create(1), town.create(2), watch_only(&mut town, 1));
    [&shop, &bank, &watcher].into_iter().for_each(|it| town.serve(it));
    let times = Rc::new(RefCell::new(Vec::new()));
    for _ in 0..chains {
        let (payer, payee) = (bank.wallet.clone(), shop.wallet.clone());
        let (there, back) = (plain(&shop, 100), plain(&bank, 100));
        let (client, times) = (town.world.client(shop.id), Rc::clone(&times));
        drop(town.world.spawn(shop.id, async move {
            loop {
                client.sleep(Duration::from_millis(client.random_u64() % 1000)).await;
                payer.send(there.clone()).await.unwrap();
                let start = client.now();
                payee.send(back.clone()).await.unwrap();
                times.borrow_mut().push(client.now() - start);
            }
        }));
    }
    town.world.run_for(Duration::from_secs(2));
    times.take();
    for copy in [&shop, &watcher].repeat(3) {
        expect_between(look(&mut town, copy), 2_000_000, 2_000_000 + 100 * chains);
    }
    times.take()
}

#[test]
fn dense_trade_leaves_copies_complete_and_holds_few_payments_back_for_a_round_trip() {
    let mut times = trade_at_random(40);
    times.sort();
    let [usual, rare] = [90, 99].map(|percent| times[times.len() * percent / 100]);
    assert!(usual < ROUND_TRIP * 7 / 2 && rare < ROUND_TRIP * 9 / 2, "{usual:?}, {rare:?}");
}

#[test]
fn a_view_key_takes_no_servers_word_for_a_coin_that_it_knows_to_be_spent() {
    let mut town = Town::new(1, 7, &[(1, 1_000_000), (1, 10_000), (2, 10_000)]);
    let (shop, bank, watcher) = (town.create(1), town.create(2), watch_only(&mut town, 1));
    [&shop, &bank, &watcher].into_iter().for_each(|it| town.go_online(it));
    // Small coins keep the shop from touching the large one.
    town.send(&shop, plain(&bank, 100)).unwrap();
    spend_the_first_coin(&mut town);
    trade_without_gaps(&mut town, &shop, &bank);
    for _ in 0..2 {
        let balance = look(&mut town, &watcher);
        assert!(!balance.complete || balance.spendable < Amount(20_000), "a spent coin counts");
    }
}

/// How long the shop takes to pay back what it has just been paid.
fn pay_back(town: &mut Town, shop: &Holder, bank: &Holder) -> Duration {
    town.send(bank, plain(shop, 10)).unwrap();
    town.world.run_for(ROUND_TRIP * 4);
    let start = town.world.now();
    town.send(shop, plain(bank, 10)).unwrap();
    town.world.now() - start
}

fn trips_under_trade(town: &mut Town, shop: &Holder, bank: &Holder) -> [u128; 6] {
    [shop, bank].into_iter().for_each(|it| town.go_online(it));
    [(); 6].map(|()| pay_back(town, shop, bank).as_millis() / ROUND_TRIP.as_millis())
}

#[test]
fn no_order_waits_for_the_inboxes_however_silent_or_many() {
    let mut town = Town::new(1, 7, &[(1, 1000), (2, 1000)]);
    let (shop, bank) = (town.create(1), town.create(2));
    assert_eq!(trips_under_trade(&mut town, &shop, &bank), [3; 6]);
    let silence = drop_requests(&mut town, &shop, |it| matches!(it, Request::List { .. }));
    assert_eq!(trips_under_trade(&mut town, &shop, &bank), [3; 6]);
    town.world.lift(silence);
    for _ in 0..300 {
        fresh_address(&mut town, &shop);
    }
    assert_eq!(trips_under_trade(&mut town, &shop, &bank), [3; 6]);
}

/// The shop has 1,000, pays 900, is paid 100 and only then pays the 100 that has waited for the change.
#[test]
fn an_order_that_has_waited_since_its_listing_leaves_readers_to_list_again() {
    let mut town = Town::new(1, 7, &[(1, 1000), (2, 1000)]);
    let (shop, bank, far) = (town.create(1), town.create(2), town.restore(1));
    trips_under_trade(&mut town, &shop, &bank);
    let unwritten = drop_requests(&mut town, &shop, |it| matches!(it, Request::Write { .. }));
    let sends = [900, 100].map(|units| {
        let send = town.start(&shop, plain(&bank, units));
        town.world.run_for(ROUND_TRIP * 5);
        send
    });
    town.world.run_for(Duration::from_secs(5));
    town.try_sync(&far).unwrap();
    assert_eq!(far.balance(), settled(100));
    let id = shop.id;
    town.world.filter(move |it| match &it.message {
        Message::Reply { body: Reply::Notes(_), .. } if it.to == id => Verdict::Drop,
        _ => Verdict::Pass,
    });
    town.send(&bank, plain(&shop, 100)).unwrap();
    town.world.lift(unwritten);
    for send in sends {
        town.world.finish(send).unwrap();
    }
    town.ask(&far, async |wallet| wallet.read_archive().await).unwrap();
    let balance = look(&mut town, &far);
    assert!(!balance.complete || balance == settled(100), "it never had {balance:?}");
    assert_eq!(town.sync(&far).balance, settled(100));
}

#[test]
fn a_complete_balance_has_the_income_that_came_before_its_own_payment() {
    let mut town = Town::new(1, 7, &[(1, 1000), (2, 1000)]);
    let (shop, bank) = (town.create(1), town.create(2));
    town.send(&bank, plain(&shop, 100)).unwrap();
    town.send(&shop, plain(&bank, 100)).unwrap();
    let unseen = Balance { complete: false, ..settled(900) };
    assert_eq!([shop.wallet.balance().into(), look(&mut town, &shop)], [unseen; 2]);
    assert_eq!(town.sync(&shop).balance, settled(1000));
    town.go_online(&shop);
    town.send(&bank, plain(&shop, 100)).unwrap();
    town.send(&shop, plain(&bank, 100)).unwrap();
    assert_eq!(look(&mut town, &shop), settled(1000));
}
