//! Many customers pay invoices in two parts, while nodes fail and the shop loses its records.

use std::collections::BTreeMap;
use std::sync::RwLock;
use std::sync::atomic::{AtomicU64, Ordering};
use std::thread;
use std::time::{Duration, Instant};

use serde_json::{Value, json};
use thistle_bench::Api;
use thistle_history::FaultKind;

use crate::market::{FORTUNE, LIMIT, Market};

const CUSTOMERS: u64 = 32;
const INVOICES: u64 = 900;

/// Repeats a request, as the manual says to, until its answer is definite. That must be a success.
fn insist(api: &RwLock<Api>, path: &str, body: Option<&Value>) -> Value {
    let start = Instant::now();
    loop {
        let current = api.read().unwrap().clone();
        match current.call(path, body) {
            Ok((200 | 201, answer)) => return answer,
            Ok((503 | 504, _)) | Err(_) => thread::sleep(Duration::from_millis(50)),
            Ok(refusal) => panic!("{path}: {refusal:?}"),
        }
        assert!(start.elapsed() < LIMIT, "{path} never answered");
    }
}

/// Polls until the invoice is known to have `received`. It must never be said to have less than `before`.
fn await_total(shop: &RwLock<Api>, terms: &Value, before: u64, received: u64) -> Value {
    let start = Instant::now();
    loop {
        let invoice = insist(shop, "/v1/invoices", Some(terms));
        if invoice["status"] != "unknown" {
            let total = invoice["received"].as_u64().unwrap();
            assert!(total == before || total == received, "{invoice}");
            if total == received {
                return invoice;
            }
        }
        assert!(start.elapsed() < LIMIT, "{invoice}");
        thread::sleep(Duration::from_millis(10));
    }
}

fn buy(shop: &RwLock<Api>, payer: &RwLock<Api>, number: u64) {
    let terms = json!({ "reference": number.to_string(), "amount": 10 });
    let invoice = await_total(shop, &terms, 0, 0);
    let (to, memo) = (&invoice["address"], &invoice["memo"]);
    let part = json!({ "id": format!("part {number}"), "to": to, "memo": memo, "amount": 3 });
    insist(payer, "/v1/payments", Some(&part));
    let request = await_total(shop, &terms, 0, 3)["uri"].take();
    let rest = json!({ "id": format!("rest {number}"), "to": request, "amount": 7 });
    insist(payer, "/v1/payments", Some(&rest));
    assert_eq!(await_total(shop, &terms, 3, 10)["uri"], Value::Null);
}

#[test]
fn no_invoice_is_ever_said_to_have_less_than_it_had_and_each_is_completed_once() {
    let mut market = Market::open(None);
    let [shop, payer] = [&market.shop, &market.customer].map(|it| RwLock::new(it.full.clone()));
    let next = AtomicU64::new(0);
    thread::scope(|scope| {
        for _ in 0..CUSTOMERS {
            scope.spawn(|| {
                while let number @ ..INVOICES = next.fetch_add(1, Ordering::Relaxed) {
                    buy(&shop, &payer, number);
                }
            });
        }
        let steps: [(&[&str], _); 4] = [
            (&["shop/books"], None),
            (&[], Some((FaultKind::Pause, FaultKind::Resume))),
            (&["store", "shop/books"], None),
            (&["store"], Some((FaultKind::Kill, FaultKind::Restart))),
        ];
        for (fifths, (lost, outage)) in (1..).zip(steps) {
            market.wait_until("more is sold", || {
                next.load(Ordering::Relaxed) > fifths * INVOICES / 5
            });
            if let Some((fault, _)) = outage {
                market.strike_three(fault);
            }
            market.reopen_shop(None, |market| {
                for name in lost {
                    std::fs::remove_dir_all(market.shop_folder().join(name)).unwrap();
                }
            });
            *shop.write().unwrap() = market.shop.full.clone();
            if let Some((_, cure)) = outage {
                assert_eq!(market.shop.full.get("/v1/status").unwrap()["complete"], false);
                market.strike_three(cure);
            }
        }
    });
    market.await_balance(&market.shop, 10 * INVOICES);
    market.await_balance(&market.customer, FORTUNE - 10 * INVOICES);

    let (mut invoices, mut after) = (BTreeMap::new(), 0);
    loop {
        let page = insist(&shop, &format!("/v1/events?after={after}&limit=1000"), None);
        for event in page["events"].as_array().unwrap() {
            let (units, completions) = invoices.entry(event["memo"].to_string()).or_insert((0, 0));
            *units += event["amount"].as_u64().unwrap();
            *completions += u64::from(event["completes_invoice"] == true);
        }
        if page["next"] == after {
            break;
        }
        after = page["next"].as_u64().unwrap();
    }
    assert_eq!(Vec::from_iter(invoices.into_values()), [(10, 1); INVOICES as usize]);
}
