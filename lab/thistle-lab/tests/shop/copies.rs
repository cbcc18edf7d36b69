//! Every copy of a shop, and every rebuild of its books, gives the same events.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::thread;

use serde_json::{Value, json};
use thistle_bench::{Api, Served};
use thistle_money::Amount;
use thistle_wallet::Payment;

use crate::cursors::counted;
use crate::market::{Market, address, copy_folder};

type Events = BTreeMap<String, Value>;

/// The events by id, without their numbers, once there are `count`.
fn dated_by_id(market: &Market, api: &Api, count: u64) -> Events {
    let unnumbered = |mut event: Value| {
        event["sequence"].take();
        (event["id"].to_string(), event)
    };
    market.events(api, count).into_iter().map(unnumbered).collect()
}

/// The same without the dates, for copies that each hear of a payment before the log has it.
fn by_id(market: &Market, api: &Api, count: u64) -> Events {
    let mut events = dated_by_id(market, api, count);
    events.values_mut().for_each(|event| assert!(event["unix_ms"].take().is_u64()));
    events
}

/// The same without a payment's invoice, for copies that learn of terms and parts in different orders.
fn bare_by_id(market: &Market, api: &Api, count: u64) -> Events {
    let mut events = by_id(market, api, count);
    for payment in events.values_mut().filter(|event| event["type"] != "matched") {
        payment.as_object_mut().unwrap().remove("invoice").unwrap();
    }
    events
}

fn completions(events: &Events) -> usize {
    events.values().filter(|event| event["completes_invoice"] == true).count()
}

fn bill(api: &Api, reference: &str, amount: u64) {
    api.post("/v1/invoices", &json!({ "reference": reference, "amount": amount })).unwrap();
}

#[test]
fn a_copy_that_nobody_asks_completes_an_invoice_that_follows_its_payment() {
    let market = Market::open(None);
    let second = market.restore_shop("second");
    let watcher = Served::watch(&market.fleet, 1, &market.shop_folder().join("watcher")).unwrap();
    market.pay("early", &address(&market.shop), 7, "invoice:a");
    for copy in [&market.shop, &second, &watcher] {
        market.events(&copy.full, 1);
    }
    bill(&market.shop.full, "a", 7);
    let events = by_id(&market, &market.shop.full, 2);
    assert_eq!(completions(&events), 1);
    for copy in [&second, &watcher] {
        // Unlike the status, this does not make the server look.
        market.wait_until("the events are there", || {
            counted(&copy.full.get("/v1/events?after=1&wait=1").unwrap())["next"] == 2
        });
        assert_eq!(by_id(&market, &copy.full, 2), events);
    }
}

#[test]
fn rebuilt_books_and_a_restore_give_the_events_that_were_given_before() {
    let mut market = Market::open(None);
    let (to, till) = (address(&market.shop), &market.shop.full);
    market.pay("early", &to, 7, "invoice:a");
    market.events(till, 1);
    bill(till, "a", 7);
    bill(till, "b", 7);
    market.pay("in time", &to, 7, "invoice:b");
    market.pay("early part", &to, 3, "invoice:c");
    market.events(till, 5);
    bill(till, "c", 7);
    market.pay("the rest", &to, 4, "invoice:c");
    market.pay("too much", &to, 1, "invoice:c");
    let events = dated_by_id(&market, till, 9);
    assert_eq!(completions(&events), 3);
    let books = market.shop_folder().join("shop/books");
    market.reopen_shop(None, |_| std::fs::remove_dir_all(&books).unwrap());
    for copy in [&market.shop, &market.restore_shop("from the words")] {
        market.await_balance(copy, 22);
        market
            .wait_until("it has all", || copy.full.get("/v1/status").unwrap()["complete"] == true);
        assert_eq!(dated_by_id(&market, &copy.full, 9), events, "rebuilt events differ");
    }
}

#[test]
fn two_servers_that_heard_of_parts_at_once_rebuild_the_same_events() {
    const PARTS: u64 = 8;
    let mut market = Market::open(None);
    let (to, second) = (address(&market.shop), market.restore_shop("second"));
    bill(&second.full, "a", PARTS);
    thread::scope(|scope| {
        for part in 0..PARTS {
            let (market, to) = (&market, &to);
            scope.spawn(move || market.pay(&part.to_string(), to, 1, "invoice:a"));
        }
    });
    market.events(&market.shop.full, PARTS + 1);
    let events = dated_by_id(&market, &second.full, PARTS + 1);
    // This logs the parts, unless the other server has.
    bill(&second.full, "b", 1);
    bill(&market.shop.full, "b", 1);
    let books = market.shop_folder().join("shop/books");
    market.reopen_shop(None, |_| std::fs::remove_dir_all(&books).unwrap());
    let rebuilt = dated_by_id(&market, &market.shop.full, PARTS + 1);
    assert!(rebuilt.keys().eq(events.keys()));
    assert_eq!(dated_by_id(&market, &market.restore_shop("third").full, PARTS + 1), rebuilt);
}

/// The events of two servers, with dates and without. Neither can log, so each tells of a payment on its own reads.
fn events_of_an_unlogged_payment() -> [(Events, Events); 2] {
    let mut market = Market::open(None);
    let to = address(&market.shop);
    bill(&market.shop.full, "a", 7);
    market.shop.stop().unwrap();
    market.pay("sale", &to, 7, "invoice:a");
    ["early", "late"].map(|name| {
        let watcher = Served::watch(&market.fleet, 1, &market.shop_folder().join(name)).unwrap();
        (dated_by_id(&market, &watcher.full, 2), by_id(&market, &watcher.full, 2))
    })
}

#[test]
#[should_panic(expected = "one event has two bodies")] // Known bug: one-event-has-two-bodies
fn two_servers_that_tell_of_an_unlogged_payment_give_it_one_date() {
    let [early, late] = events_of_an_unlogged_payment();
    assert_eq!(early.0, late.0, "one event has two bodies");
}

#[test]
fn two_servers_that_tell_of_an_unlogged_payment_differ_only_in_its_date() {
    let [early, late] = events_of_an_unlogged_payment();
    assert_eq!((completions(&early.1), early.1), (1, late.1));
}

#[test]
fn a_copy_that_takes_over_between_two_halves_changes_no_event() {
    const INVOICES: u64 = 20;
    let mut market = Market::open(None);
    let to = address(&market.shop);
    let pay_halves = |market: &Market, half: u8| {
        for number in 0..INVOICES {
            market.pay(&format!("{number} {half}"), &to, 5, &format!("invoice:{number}"));
        }
    };
    (0..INVOICES).for_each(|number| bill(&market.shop.full, &number.to_string(), 10));
    pay_halves(&market, 1);
    let before = bare_by_id(&market, &market.shop.full, INVOICES);
    market.shop.stop().unwrap();
    pay_halves(&market, 2);
    let after = bare_by_id(&market, &market.restore_shop("second").full, 3 * INVOICES);
    assert!(before.iter().all(|(id, event)| after[id] == *event), "one id has two bodies");
    assert_eq!(completions(&after) as u64, INVOICES);
}

#[test]
fn every_copy_completes_an_invoice_that_another_has_just_made_and_its_payments_name_it() {
    const INVOICES: u64 = 10;
    let market = Market::open(None);
    let (to, second) = (address(&market.shop), market.restore_shop("second"));
    let watcher = Served::watch(&market.fleet, 1, &market.shop_folder().join("watcher")).unwrap();
    let copies = [&market.shop.full, &second.full, &watcher.full];
    for number in 0..INVOICES {
        bill(copies[number as usize % 2], &number.to_string(), 10);
        market.pay(&number.to_string(), &to, 10, &format!("invoice:{number}"));
    }
    for api in copies {
        // Unlike the status, this does not make the server look.
        market.wait_until("the events are there", || {
            counted(&api.get("/v1/events").unwrap())["next"] == 2 * INVOICES
        });
        let events = by_id(&market, api, 2 * INVOICES);
        assert_eq!(completions(&events) as u64, INVOICES);
        assert_eq!(events, by_id(&market, copies[0], 2 * INVOICES));
    }
    for event in market.events(copies[1], 2 * INVOICES) {
        assert_eq!(event["invoice"]["status"], "paid", "it names no invoice: {event}");
    }
}

#[test]
fn a_watch_only_server_completes_its_own_invoice_under_the_id_that_a_copy_with_the_seed_gives() {
    let market = Market::open(None);
    let to = address(&market.shop);
    let watcher = Served::watch(&market.fleet, 1, &market.shop_folder().join("watcher")).unwrap();
    let unlogged = || watcher.full.get("/v1/status").unwrap()["unlogged_payments"].take();
    bill(&watcher.full, "a", 7);
    market.pay("paid", &to, 7, "invoice:a");
    let told = bare_by_id(&market, &watcher.full, 2);
    assert_eq!(completions(&told), 1);
    bill(&market.shop.full, "a", 7);
    assert_eq!(bare_by_id(&market, &market.shop.full, 2), told);
    market.wait_until("the payment is logged", || unlogged() == 0);
}

#[test]
fn an_invoice_that_a_watch_only_server_has_called_paid_stays_so_in_rebuilt_books() {
    let market = Market::open(None);
    let folder = market.shop_folder().join("watcher");
    let watcher = Served::watch(&market.fleet, 1, &folder).unwrap();
    bill(&watcher.full, "a", 5);
    market.pay("paid", &address(&market.shop), 5, "invoice:a");
    assert_eq!(completions(&bare_by_id(&market, &watcher.full, 2)), 1);
    bill(&market.shop.full, "a", 9);
    bill(&market.shop.full, "later", 1);
    let last_status = |watcher: Served| {
        market.wait_until("the log is read", || watcher.full.get("/v1/invoices/later").is_ok());
        market.wait_until("it has all", || {
            watcher.full.get("/v1/status").unwrap()["complete"] == true
        });
        assert_eq!(completions(&bare_by_id(&market, &watcher.full, 2)), 1);
        watcher.full.get("/v1/invoices/a").unwrap()["status"].take()
    };
    assert_eq!(last_status(watcher), "paid");
    for lost in ["shop/books", "store", "shop/books"] {
        std::fs::remove_dir_all(folder.join(lost)).unwrap();
        let rebuilt = Served::watch(&market.fleet, 1, &folder).unwrap();
        assert_eq!(last_status(rebuilt), "paid", "it is no longer paid");
    }
}

#[test]
fn a_store_that_comes_back_from_a_backup_behind_its_books_loses_no_event() {
    let mut market = Market::open(None);
    let (to, store) = (address(&market.shop), market.shop_folder().join("store"));
    let backup = market.shop_folder().join("backup");
    market.pay("first", &to, 1, "");
    market.events(&market.shop.full, 1);
    market.reopen_shop(None, |_| copy_folder(&store, &backup));
    market.pay("second", &to, 2, "");
    market.events(&market.shop.full, 2);
    market.reopen_shop(None, |market| {
        market.pay("third", &to, 4, "");
        std::fs::remove_dir_all(&store).unwrap();
        copy_folder(&backup, &store);
    });
    market.await_balance(&market.shop, 7);
    let amounts = market.events(&market.shop.full, 3).into_iter().map(|mut it| it["amount"].take());
    assert_eq!(Value::from_iter(amounts), json!([1, 2, 4]));
}

#[test]
fn no_copy_is_kept_from_billing_by_others_that_never_rest() {
    let market = Market::open(None);
    let (to, is_over) = (address(&market.shop), AtomicBool::new(false));
    market.pay("logs the coin", &to, 1, "");
    let others = ["second", "third", "billing"].map(|name| market.restore(0, name));
    let paid = [0; 3].map(AtomicU64::new);
    thread::scope(|scope| {
        let payers = [&market.customer, &others[0], &others[1]].into_iter().zip(&paid);
        for (copy, (payer, count)) in payers.enumerate() {
            let (api, to, is_over) = (&payer.full, &to, &is_over);
            scope.spawn(move || {
                while !is_over.load(Ordering::Relaxed) {
                    let id = format!("{copy} {}", count.load(Ordering::Relaxed));
                    let status =
                        api.call("/v1/payments", Some(&json!({ "id": id, "to": to, "amount": 1 })));
                    count.fetch_add(
                        u64::from(status.is_ok_and(|it| it.0 == 200)),
                        Ordering::Relaxed,
                    );
                }
            });
        }
        // A panic must not leave the payers running.
        let billing = scope.spawn(|| {
            for number in 0..3 {
                let before = paid.each_ref().map(|it| it.load(Ordering::Relaxed));
                market.wait_until("each of the others has paid again", || {
                    paid.iter()
                        .zip(before)
                        .all(|(now, before)| now.load(Ordering::Relaxed) > before)
                });
                bill(&others[2].full, &number.to_string(), 5);
            }
        });
        let billed = billing.join();
        is_over.store(true, Ordering::Relaxed);
        billed.expect("it was kept out");
    });
}

#[test]
fn steady_trade_on_many_coins_leaves_a_balance_complete_and_a_restore_whole() {
    const COINS: u64 = 3000;
    let market = Market::open(None);
    let to = address(&market.shop);
    market.pay("logs the coin", &address(&market.customer), 1, "");
    let recipient = Payment::to(to.as_str().unwrap().parse().unwrap(), Amount(1)).recipients;
    market.run_copy(0, async |wallet| {
        wallet.sync().await.unwrap();
        for _ in 0..COINS / 1000 {
            wallet
                .send(Payment { id: None, recipients: vec![recipient[0].clone(); 1000] })
                .await
                .unwrap();
        }
    });
    market.await_balance(&market.shop, COINS);
    let total = |balance: &Value| {
        ["spendable", "pending"].map(|it| balance[it].as_u64().unwrap()).iter().sum::<u64>()
    };
    let mut complete = 0;
    for sold in 1..=10 {
        market.pay(&sold.to_string(), &to, 1, "");
        let balance = market.shop.full.get("/v1/balance").unwrap();
        assert!(balance["complete"] == false || total(&balance) == COINS + sold, "{balance}");
        complete += u32::from(balance["complete"] == true);
    }
    // A busy machine may miss the patience now and then.
    assert!(complete > 5, "only {complete} of 10 balances are complete");
    let balance = market.run_copy(1, async |wallet| {
        wallet.sync().await.unwrap();
        assert!(!wallet.is_restoring());
        wallet.balance()
    });
    assert_eq!(balance.spendable.0 + balance.pending.0, COINS + 10);
}

#[test]
fn only_one_of_two_copies_makes_an_invoice_that_both_are_asked_for() {
    let market = Market::open(None);
    let second = market.restore_shop("second");
    for number in 0..40 {
        let terms = json!({ "reference": number.to_string(), "amount": 5 });
        let mut statuses = thread::scope(|scope| {
            let ask = |api: &Api| api.call("/v1/invoices", Some(&terms)).unwrap().0;
            let asked = [&market.shop.full, &second.full].map(|api| scope.spawn(move || ask(api)));
            asked.map(|it| it.join().unwrap())
        });
        statuses.sort();
        assert_eq!(statuses, [200, 201], "both made it, or neither");
    }
}

#[test]
fn a_sent_event_names_its_payment_at_every_copy() {
    const EACH: u64 = 20;
    let market = Market::open(None);
    let to = address(&market.shop);
    market.pay("logs the coin", &to, 1, "");
    let second = market.restore(0, "second");
    let copies = [&market.customer.full, &second.full];
    thread::scope(|scope| {
        for (copy, api) in copies.into_iter().enumerate() {
            let to = &to;
            scope.spawn(move || {
                for number in 0..EACH {
                    let id = format!("{copy} {number}");
                    api.post("/v1/payments", &json!({ "id": id, "to": to, "amount": 1 })).unwrap();
                }
            });
        }
    });
    for api in copies {
        for event in market.events(api, 2 + 2 * EACH).iter().filter(|it| it["type"] == "sent") {
            assert!(event["payment_id"].is_string() && event["to"] == to, "lacks its id: {event}");
        }
    }
}
