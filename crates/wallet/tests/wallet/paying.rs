//! One copy of each wallet, on a healthy network.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use thistle_crypto::{Hash, SecretKey};
use thistle_money::{Amount, NetworkId, OneTimeKey};
use thistle_protocol::{Message, Reply, Request};
use thistle_wallet::{
    Config, InvalidPayment, Kind, MAX_RECIPIENTS, Payee, Payment, PaymentProof, ProofError,
    Recipient, SendError, WalletError, address_of,
};
use thistle_world::{Verdict, Width};

use crate::orders::ask_and_give_up;
use crate::town::{Holder, ROUND_TRIP, Town, named, plain, recipient, request, seed, settled};

/// Pays `count` times, `gap` apart, and returns the round trips that each took to be final.
fn final_times(town: &mut Town, from: &Holder, to: &Holder, count: u32, gap: Duration) -> Vec<f64> {
    let finals = Rc::new(RefCell::new(Vec::new()));
    let (record, clock) = (Rc::clone(&finals), town.world.client(to.id));
    let start = clock.now();
    to.wallet.observe(move |entry| {
        let number: u32 = entry.memo.parse().unwrap();
        let taken = clock.now() - start - gap * number;
        record.borrow_mut().push((number, taken.div_duration_f64(ROUND_TRIP)));
    });
    for number in 0..count {
        let recipients = vec![recipient(to.wallet.address(), 1000, &number.to_string())];
        town.start(from, Payment { id: None, recipients });
        town.world.run_for(gap);
    }
    assert!(
        town.world.run_until(Duration::from_secs(60), |_| finals.borrow().len() == count as usize)
    );
    let mut finals = finals.take();
    finals.sort_by_key(|(number, _)| *number);
    finals.into_iter().map(|(_, round_trips)| round_trips).collect()
}

fn online_pair() -> (Town, Holder, Holder) {
    let mut town = Town::new(1, 7, &[(1, 1_000_000_000)]);
    let (payer, shop) = (town.create(1), town.create(2));
    town.go_online(&payer);
    town.go_online(&shop);
    (town, payer, shop)
}

#[test]
fn a_payment_is_final_in_under_five_round_trips() {
    let (mut town, payer, shop) = online_pair();
    let times = final_times(&mut town, &payer, &shop, 5, Duration::from_secs(1));
    assert!(times.iter().all(|round_trips| *round_trips < 5.0), "{times:?}");
    assert_eq!(shop.balance(), settled(5000));
}

#[test]
fn a_busy_payer_is_quick_again_soon_after_a_spell_of_loss() {
    let (mut town, payer, shop) = online_pair();
    let wide = Width { kbit_per_s: 1_000_000, queue: Duration::from_secs(1) };
    let (link, client) = (town.world.narrow(&[payer.id], wide), town.world.client(payer.id));
    town.world.spawn(payer.id, async move {
        for (seconds, loss) in [(3, 0.05), (10, 0.0)] {
            client.sleep(Duration::from_secs(seconds)).await;
            link.lose(loss);
        }
    });
    let times = final_times(&mut town, &payer, &shop, 2500, Duration::from_millis(10));
    let worst = Vec::from_iter(times.chunks(100).map(|it| it.iter().copied().fold(0.0, f64::max)));
    println!("round trips, by second: {worst:.0?}");
    assert!(worst[13..].iter().all(|round_trips| *round_trips < 6.0));
}

#[test]
fn a_busy_payer_with_one_coin_soon_stops_waiting_for_change() {
    // At the higher rate entries outgrow the head, and wait for their pages.
    for (gap_ms, at_first, later) in [(10, 6.0, 5.0), (2, 9.0, 7.0)] {
        let (mut town, payer, shop) = online_pair();
        let times = final_times(&mut town, &payer, &shop, 1000, Duration::from_millis(gap_ms));
        let worst = |times: &[f64]| times.iter().copied().fold(0.0, f64::max);
        let (first, rest) = (worst(&times), &times[800 / gap_ms as usize..]);
        let mean = rest.iter().sum::<f64>() / rest.len() as f64;
        println!("round trips: worst {first:.2}; after 0.8 s {:.2}, mean {mean:.2}", worst(rest));
        assert!(first < at_first && worst(rest) < later && mean < 5.0, "{times:.1?}");
        town.wait_for(&payer, 1_000_000_000 - 1_000_000);
        assert!(payer.wallet.coins().unwrap().len() < 600, "each payment has cut a rung");
    }
}

#[test]
#[should_panic(expected = "the burst is slow")] // Known bug: cold-burst-waits-for-pages
fn a_cold_burst_at_500_a_second_takes_under_six_round_trips_and_soon_under_five() {
    let (mut town, payer, shop) = online_pair();
    let times = final_times(&mut town, &payer, &shop, 600, Duration::from_millis(2));
    let worst = |times: &[f64]| times.iter().copied().fold(0.0, f64::max);
    town.wait_for(&payer, 1_000_000_000 - 600_000);
    assert!(worst(&times) < 6.0 && worst(&times[200..]) < 5.0, "the burst is slow: {times:.1?}");
}

#[test]
fn change_that_is_spent_before_it_is_saved_is_waited_for_and_not_refused() {
    let (mut town, payer, shop) = online_pair();
    town.world.filter(|envelope| {
        let message = &envelope.message;
        assert!(!matches!(message, Message::Reply { body: Reply::Refused(_), .. }), "{message:?}");
        Verdict::Pass
    });
    // Each is too large for its change to be cut, so each spends the change of the one before.
    for halvings in 1..=8 {
        town.start(&payer, plain(&shop, 1 << (29 - halvings)));
        town.world.run_for(ROUND_TRIP / 2);
    }
    town.wait_for(&payer, 1_000_000_000 - 255 * (1 << 21));
}

#[test]
fn money_moves_on_the_moment_that_it_is_final() {
    let mut town = Town::new(1, 7, &[(1, 1000)]);
    let (first, last) = (town.create(1), town.create(3));
    let config = Config { wait_for_funds: true, ..Config::default() };
    let middle = town.open_with(2, Default::default(), config);
    [&first, &middle, &last].into_iter().for_each(|holder| town.go_online(holder));
    let start = town.world.now();
    town.start(&middle, plain(&last, 1000));
    town.start(&first, plain(&middle, 1000));
    town.wait_for(&last, 1000);
    assert!(town.world.now() - start < ROUND_TRIP * 10, "{:?}", town.world.now() - start);
}

#[test]
fn an_idle_wallet_only_renews_its_two_watches() {
    let (mut town, payer, shop) = online_pair();
    shop.wallet.go_offline();
    town.world.run_for(Duration::from_secs(70));
    let sent = Rc::new(RefCell::new(Vec::new()));
    let (record, ids) = (Rc::clone(&sent), [payer.id, shop.id]);
    town.world.filter(move |envelope| {
        if ids.contains(&envelope.from) {
            let is_renewal = matches!(request(envelope), Some(Request::List { .. }));
            record.borrow_mut().push(is_renewal && envelope.from == ids[0]);
        }
        Verdict::Pass
    });
    for window in 0..4 {
        town.world.run_for(Duration::from_secs(120));
        let sent = sent.take();
        assert!(sent.iter().all(|is_renewal| *is_renewal));
        assert!(sent.len() <= 2 * 7 * 6, "{} in window {window}", sent.len());
    }
}

#[test]
fn an_id_pays_once_however_it_is_repeated() {
    let mut town = Town::new(1, 7, &[(1, 100)]);
    let (payer, shop) = (town.create(1), town.create(2));
    let tasks = [0; 3].map(|_| town.start(&payer, named("rent", &shop, 100)));
    let receipts = tasks.map(|task| town.world.finish(task).unwrap());
    assert_eq!(receipts.iter().filter(|receipt| !receipt.repeated).count(), 1);
    assert!(receipts.iter().all(|receipt| receipt.outputs == receipts[0].outputs));
    assert_eq!(town.send(&payer, named("rent", &shop, 99)), Err(SendError::IdReused));
    assert_eq!(town.sync(&shop).received, 1);
    assert_eq!(shop.history()[0].key, receipts[0].outputs[0].key);
}

#[test]
fn a_refused_payment_leaves_its_id_and_the_money_free() {
    let mut town = Town::new(1, 7, &[(1, 100)]);
    let (payer, shop) = (town.create(1), town.create(2));
    let (needed, available) = (Amount(101), Amount(100));
    assert_eq!(
        town.send(&payer, named("a", &shop, 101)),
        Err(SendError::Insufficient { needed, available })
    );
    let (here, elsewhere) = (shop.wallet.address(), address_of(&seed(2), NetworkId(Hash([9; 32]))));
    for (recipients, cause) in [
        (vec![], InvalidPayment::Size),
        (vec![recipient(here, 1, ""); MAX_RECIPIENTS + 1], InvalidPayment::Size),
        (vec![recipient(here, 0, "")], InvalidPayment::ZeroAmount),
        (vec![recipient(here, u64::MAX, ""); 2], InvalidPayment::Overflow),
        (vec![recipient(here, 1, &"m".repeat(81))], InvalidPayment::Memo),
        (
            vec![recipient(elsewhere, 1, "")],
            InvalidPayment::Address(thistle_money::AddressError::WrongNetwork),
        ),
    ] {
        assert_eq!(
            town.send(&payer, Payment { id: None, recipients }),
            Err(SendError::Invalid(cause))
        );
    }
    assert_eq!(town.send(&payer, named("", &shop, 1)), Err(SendError::Invalid(InvalidPayment::Id)));
    let tasks =
        [named("a", &shop, 60), plain(&shop, 60)].map(|payment| town.start(&payer, payment));
    assert_eq!(
        tasks.map(|task| town.world.finish(task).is_ok()).iter().filter(|ok| **ok).count(),
        1
    );
    town.drain(&payer, 40);
}

#[test]
fn payments_that_come_together_share_a_transaction() {
    let (mut town, payer, shop) = online_pair();
    let tasks: Vec<_> = (1..=50).map(|units| town.start(&payer, plain(&shop, units))).collect();
    let paid: BTreeSet<_> =
        tasks.into_iter().map(|task| town.world.finish(task).unwrap().transaction).collect();
    assert_eq!(paid.len(), 1);
    town.wait_for(&shop, 1275);
}

#[test]
fn dust_is_merged_and_the_whole_balance_can_be_sent() {
    let mut town = Town::new(1, 7, &[(1, 600)]);
    let (payer, shop) = (town.create(1), town.create(2));
    let recipients = vec![recipient(shop.wallet.address(), 1, ""); 600];
    town.send(&payer, Payment { id: None, recipients }).unwrap();
    assert_eq!(town.sync(&shop).received, 600);
    town.drain(&shop, 600);
    let restored = town.restore(2);
    assert_eq!((restored.balance(), restored.history().len()), (settled(0), 601));
}

#[test]
fn a_bare_key_gets_the_same_coin_from_every_copy_that_asks() {
    let mut town = Town::new(1, 7, &[(1, 100)]);
    let (payer, other) = (town.create(1), town.restore(1));
    let payee = Payee::Key(OneTimeKey(SecretKey::from_seed(&[5; 32]).public()));
    let recipients = vec![Recipient { payee, amount: Amount(30), memo: String::new() }];
    let payment = Payment { id: Some("ticket".into()), recipients };
    let [first, second] = [&payer, &other].map(|copy| town.send(copy, payment.clone()).unwrap());
    assert_eq!((first.outputs.clone(), second.repeated), (second.outputs, true));
    second.origins[0].check(&first.outputs[0], town.world.network().genesis()).unwrap();
    town.drain(&other, 70);
}

#[test]
fn a_proof_shows_the_address_and_the_amount_and_nothing_else_passes() {
    let mut town = Town::new(1, 7, &[(1, 100)]);
    let (payer, shop) = (town.create(1), town.create(2));
    let key = town.send(&payer, plain(&shop, 30)).unwrap().outputs[0].key;
    let proof: PaymentProof =
        payer.wallet.prove(&key).unwrap().unwrap().to_string().parse().unwrap();
    let stranger = town.world.add_client();
    let check = |town: &mut Town, proof: PaymentProof| {
        let client = town.world.client(stranger);
        town.world.block_on(stranger, async move { proof.check(&client).await })
    };
    assert_eq!(check(&mut town, proof.clone()), Ok(true));
    let (mut more, mut other) = (proof.clone(), proof);
    (more.output.amount, other.to) = (Amount(31), payer.wallet.address());
    assert_eq!([more, other].map(|it| check(&mut town, it)), [Err(ProofError::False); 2]);
}

#[test]
fn a_full_disk_stops_the_wallet_and_loses_nothing() {
    let mut town = Town::new(1, 7, &[(1, 100)]);
    let (payer, shop) = (town.create(1), town.create(2));
    town.go_online(&payer);
    town.world.run_for(ROUND_TRIP * 5);
    payer.disk.fail_next_sync();
    let result = town.send(&payer, named("a", &shop, 30));
    assert!(matches!(result, Err(SendError::Wallet(WalletError::Store(_)))), "{result:?}");
    town.crash(&payer);
    let payer = town.open(1, payer.disk);
    town.send(&payer, named("a", &shop, 30)).unwrap();
    town.drain(&payer, 70);
    town.drain(&shop, 30);
}

#[test]
fn entries_that_a_reader_has_seen_survive_a_crash() {
    let (mut town, payer, shop) = online_pair();
    for number in 0..20 {
        town.start(&payer, named(&format!("{number:02}"), &shop, 5));
        town.world.run_for(Duration::from_millis(15));
    }
    let wallet = shop.wallet.clone();
    let seen =
        town.world.block_on(shop.id, async move { wallet.next_entries(4, 100).await }).unwrap();
    town.crash(&shop);
    let shop = town.open(2, shop.disk);
    town.go_online(&shop);
    town.wait_for(&shop, 100);
    shop.wallet.flush().unwrap();
    assert_eq!(shop.wallet.history(4, seen.len()).unwrap(), seen);
    assert!(shop.history().iter().all(|entry| matches!(entry.kind, Kind::Received { .. })));
    assert_eq!(shop.received(), (0..20).map(|number| format!("{number:02}")).collect::<Vec<_>>());
}

#[test]
fn a_busy_payer_with_only_small_coins_keeps_up() {
    let mut town = Town::new(1, 7, &[(1, 1500); 150]);
    let (payer, shop) = (town.create(1), town.create(2));
    town.go_online(&payer);
    town.go_online(&shop);
    let times = final_times(&mut town, &payer, &shop, 200, Duration::from_millis(2));
    assert!(times.iter().all(|round_trips| *round_trips < 8.0), "{times:?}");
}

#[test]
fn an_online_shop_merges_its_dust_in_a_lull() {
    let (mut town, payer, shop) = online_pair();
    let recipients = vec![recipient(shop.wallet.address(), 1, ""); 300];
    town.send(&payer, Payment { id: None, recipients }).unwrap();
    town.wait_for(&shop, 300);
    assert_eq!(shop.wallet.coins().unwrap().len(), 300);
    let is_merged = |_: &_| shop.wallet.coins().unwrap().len() <= 192;
    assert!(town.world.run_until(Duration::from_secs(30), is_merged));
    town.drain(&shop, 300);
}

#[test]
fn one_refresh_merges_a_bounded_share_of_many_coins_and_leaves_nothing_pending() {
    let mut town = Town::new(1, 7, &[(1, 1500)]);
    let (payer, shop) = (town.create(1), town.create(2));
    for _ in 0..2 {
        let recipients = vec![recipient(shop.wallet.address(), 1, ""); 750];
        town.send(&payer, Payment { id: None, recipients }).unwrap();
    }
    town.ask(&shop, async |wallet| wallet.refresh().await.unwrap());
    assert_eq!(
        (shop.balance(), shop.wallet.coins().unwrap().len()),
        (settled(1500), 1500 - 64 * 15)
    );
    // With no sync in between, the payment has to merge the rest for itself.
    town.send(&shop, plain(&payer, 1500)).unwrap();
    town.drain(&payer, 1500);
}

#[test]
fn coins_in_a_merge_that_is_stuck_are_not_at_hand() {
    for is_decided in [false, true] {
        let mut town = Town::new(1, 7, &[(1, 200)]);
        let (payer, shop) = (town.create(1), town.create(2));
        let recipients = vec![recipient(shop.wallet.address(), 1, ""); 200];
        town.go_online(&shop);
        town.send(&payer, Payment { id: None, recipients }).unwrap();
        town.wait_for(&shop, 200);
        let lost = town.world.filter(move |it| match request(it) {
            Some(Request::Write { .. }) => Verdict::Drop,
            Some(Request::Accept { .. }) if !is_decided => Verdict::Drop,
            _ => Verdict::Pass,
        });
        town.world.run_for(Duration::from_secs(30));
        let at_hand = |town: &mut Town| {
            let wallet = shop.wallet.clone();
            town.world.block_on(shop.id, async move { wallet.await_change(Amount(200)).await })
        };
        assert_eq!(shop.balance().spendable, Amount(200));
        assert!(at_hand(&mut town).unwrap() <= Amount(200 - 16), "it counts on the merge");
        town.world.lift(lost);
        town.world.run_for(Duration::from_secs(60));
        assert_eq!(at_hand(&mut town), Ok(Amount(200)));
    }
}

#[test]
fn change_is_awaited_only_for_as_long_as_it_may_be_coming() {
    let mut town = Town::new(1, 7, &[(1, 1000)]);
    let (payer, shop) = (town.create(1), town.create(2));
    let at_hand = |town: &mut Town| {
        let wallet = payer.wallet.clone();
        town.world.block_on(payer.id, async move { wallet.await_change(Amount(500)).await })
    };
    let lost = town.world.filter(|it| match request(it) {
        Some(Request::Write { .. }) => Verdict::Drop,
        _ => Verdict::Pass,
    });
    ask_and_give_up(&mut town, &payer, named("order", &shop, 100));
    assert_eq!((payer.wallet.funds(), at_hand(&mut town)), (Amount(900), Ok(Amount::ZERO)));
    town.world.lift(lost);
    assert_eq!(at_hand(&mut town), Ok(Amount(900)));
}
