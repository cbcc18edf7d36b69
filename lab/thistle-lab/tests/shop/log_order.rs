//! In the log's order, every copy has the same events, to the last byte.

use std::thread;

use serde_json::{Value, json};
use thistle_bench::{Api, Served};
use thistle_history::FaultKind;

use crate::market::{Market, address};

fn bill(api: &Api, reference: &str, amount: u64) {
    let terms = json!({ "reference": reference, "amount": amount });
    assert!(api.call("/v1/invoices", Some(&terms)).unwrap().0 < 300);
}

/// The whole list, once it has `count` events.
fn logged(market: &Market, api: &Api, count: usize) -> Value {
    let mut page = Value::Null;
    market.wait_until("the log has the events", || {
        page = api.get("/v1/events?order=log&wait=1").unwrap();
        page["events"].as_array().unwrap().len() >= count
    });
    page
}

#[test]
fn copies_that_hear_of_parts_at_once_give_the_same_bodies_and_cursors() {
    const PARTS: usize = 8;
    let mut market = Market::open(None);
    let (to, second) = (address(&market.shop), market.restore_shop("second"));
    let watcher = Served::watch(&market.fleet, 1, &market.shop_folder().join("watcher")).unwrap();
    bill(&second.full, "a", PARTS as u64);
    thread::scope(|scope| {
        for part in 0..PARTS {
            let (market, to) = (&market, &to);
            scope.spawn(move || market.pay(&part.to_string(), to, 1, "invoice:a"));
        }
    });
    let page = logged(&market, &market.shop.full, PARTS + 1);
    assert_eq!(page["events"][PARTS]["completes_invoice"], true);
    for copy in [&second, &watcher] {
        assert_eq!(logged(&market, &copy.receive, PARTS + 1), page);
    }

    // A copy that has yet to read the log takes the cursor, and repeats nothing.
    let path = format!("/v1/events?order=log&after={}", page["next"]);
    let nothing = json!({ "events": [], "next": page["next"] });
    let third = market.restore_shop("third");
    assert_eq!(third.full.get(&path).unwrap(), nothing);
    assert_eq!(logged(&market, &third.full, PARTS + 1), page);

    market.reopen_shop(None, |_| {});
    market.pay("more", &to, 1, "invoice:a");
    let longer = logged(&market, &market.shop.full, PARTS + 2);
    assert_eq!(logged(&market, &watcher.full, PARTS + 2), longer);
    assert_eq!(watcher.full.get(&path).unwrap()["events"], json!([longer["events"][PARTS + 1]]));
}

#[test]
fn a_watcher_that_told_of_parts_early_agrees_in_the_log_and_shares_its_cursors() {
    let mut market = Market::open(None);
    let to = address(&market.shop);
    market.shop.stop().unwrap();
    let watcher = Served::watch(&market.fleet, 1, &market.shop_folder().join("watcher")).unwrap();
    market.pay("part", &to, 3, "invoice:a");
    market.events(&watcher.full, 1);
    // Its own terms are in no log.
    bill(&watcher.full, "a", 7);
    market.events(&watcher.full, 2);
    assert_eq!(watcher.full.get("/v1/events?order=log").unwrap()["events"], json!([]));
    market.run_copy(1, async |wallet| {
        let terms = thistle_wallet::Terms {
            amount: Some(thistle_money::Amount(7)),
            lifetime_s: None,
            created_unix_ms: 1,
        };
        wallet.read_archive().await.unwrap();
        wallet.attach("invoice:a".into(), terms.to_bytes()).unwrap();
        wallet.await_archived("invoice:a").await.unwrap();
    });
    market.shop = market.restore_shop("seed");
    market.events(&market.shop.full, 1);
    market.pay("rest", &to, 4, "invoice:a");
    let (seed, watcher) = (&market.shop.full, &watcher.full);
    assert_eq!((market.events(seed, 3).len(), market.events(watcher, 4).len()), (3, 4));
    for (giver, taker) in [(seed, watcher), (watcher, seed)] {
        let next = giver.get("/v1/status").unwrap()["next"].take();
        let (status, page) = taker.call(&format!("/v1/events?after={next}"), None).unwrap();
        assert_eq!((status, &page["events"]), (200, &json!([])), "{page}");
    }
    assert_eq!(logged(&market, watcher, 3), logged(&market, seed, 3));
}

#[test]
fn a_copy_that_lacks_only_a_matched_event_is_behind_too() {
    let mut market = Market::open(None);
    let (to, second) = (address(&market.shop), market.restore_shop("second"));
    market.pay("part", &to, 3, "invoice:a");
    for copy in [&market.shop, &second] {
        logged(&market, &copy.full, 1);
    }
    let mut page = Value::Null;
    market.reopen_shop(None, |market| {
        bill(&second.full, "a", 7);
        page = logged(market, &second.full, 2);
        market.strike_three(FaultKind::Pause);
    });
    assert_eq!(page["events"][1]["completes_invoice"], false);
    let path = format!("/v1/events?order=log&after={}", page["next"]);
    let nothing = json!({ "events": [], "next": page["next"] });
    assert_eq!(market.shop.full.get(&path).unwrap(), nothing, "its `next` repeats an event");
    market.strike_three(FaultKind::Resume);
    assert_eq!(logged(&market, &market.shop.full, 2), page);
    assert_eq!(market.shop.full.get(&path).unwrap(), nothing);
}

#[test]
fn a_watcher_that_keeps_its_own_paid_terms_lists_those_of_the_log_also_with_a_rebuilt_store() {
    for is_rebuilt in [false, true] {
        let market = Market::open(None);
        let (to, seed) = (address(&market.shop), &market.shop.full);
        let folder = market.shop_folder().join("watcher");
        let mut watcher = Served::watch(&market.fleet, 1, &folder).unwrap();
        bill(&watcher.full, "a", 5);
        market.pay("part", &to, 5, "invoice:a");
        let is_paid = |api: &Api| api.get("/v1/invoices/a").unwrap()["status"] == "paid";
        market.wait_until("the watcher's own invoice is paid", || is_paid(&watcher.full));
        bill(seed, "a", 10);
        bill(seed, "later", 1);
        if is_rebuilt {
            drop(watcher);
            std::fs::remove_dir_all(folder.join("store")).unwrap();
            watcher = Served::watch(&market.fleet, 1, &folder).unwrap();
        }
        market.wait_until("it has read the log", || {
            watcher.full.get("/v1/invoices/later").is_ok()
                && watcher.full.get("/v1/status").unwrap()["complete"] == true
        });
        assert!(is_paid(&watcher.full) && !is_paid(seed));
        market.pay("rest", &to, 5, "invoice:a");
        let mut page = Value::Null;
        market.wait_until("the log completes the invoice", || {
            page = logged(&market, seed, 1);
            page["events"].as_array().unwrap().iter().any(|it| it["completes_invoice"] == true)
        });
        let count = page["events"].as_array().unwrap().len();
        assert_eq!(logged(&market, &watcher.full, count), page);
    }
}
