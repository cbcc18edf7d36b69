//! What each token may do, and that none keeps a stronger one from its work.

use std::io::{BufRead, BufReader, Write};
use std::net::TcpStream;
use std::thread;

use serde_json::{Value, json};
use thistle_bench::{Api, Served};
use thistle_history::FaultKind;

use crate::limits::{left, pay, restart};
use crate::market::{FORTUNE, Market, address, assert_fails};
use crate::treasury::rows;

/// A request that announces a body of `bytes`, and sends none. The server says when it begins to read.
fn begin(api: &Api, method: &str, path: &str, bytes: u64) -> TcpStream {
    let mut link = TcpStream::connect(api.url.trim_start_matches("http://")).unwrap();
    let head = format!(
        "{method} {path} HTTP/1.1\r\nAuthorization: Bearer {}\r\nContent-Length: {bytes}\r\n\
         Content-Type: application/json\r\nExpect: 100-continue\r\n\r\n",
        api.token
    );
    link.write_all(head.as_bytes()).map(|()| link).unwrap()
}

fn first_status(link: &TcpStream) -> u16 {
    let line = BufReader::new(link).lines().next().unwrap().unwrap();
    line.split(' ').nth(1).unwrap().parse().unwrap()
}

/// A test beside the table of routes shows that the description has them all.
#[test]
fn every_route_takes_exactly_the_tokens_that_it_lists_and_refuses_before_it_reads() {
    let mut market = Market::open(None);
    market.shop.stop().unwrap();
    market.shop =
        Served::start_limited(&market.fleet, 1, &market.shop_folder(), "limited=1").unwrap();
    market.await_balance(&market.shop, 0);
    let shop = &market.shop;
    let stranger = |token: &str| Api::new(shop.full.url.clone(), token.to_owned());
    let description = stranger("").get("/openapi.json").unwrap();
    for (path, methods) in description["paths"].as_object().unwrap() {
        let path = &path.replace(['{', '}'], "");
        for (method, operation) in methods.as_object().unwrap() {
            let body = (method == "post").then(|| json!({}));
            let security = operation.get("security").unwrap_or(&description["security"]);
            if *security == json!([]) {
                assert_eq!((&path[..], stranger("").call(path, None).unwrap().0), ("/health", 200));
                continue;
            }
            let unread =
                |api: &Api, bytes| first_status(&begin(api, &method.to_uppercase(), path, bytes));
            for token in ["", &shop.full.token[1..], &market.customer.full.token] {
                assert_fails(&stranger(token), path, body.clone(), 401, "Bearer");
                assert_eq!(unread(&stranger(token), 9), 401, "{path}");
            }
            let call = |api: &Api| api.call_raw(path, body.as_ref().map(Value::to_string)).unwrap();
            let (status, answer) = call(&shop.full);
            assert!(
                matches!(status, 200 | 400 | 404) && !answer.contains("no such path"),
                "{path}: {answer}"
            );
            assert_eq!(unread(&shop.full, 1 << 30), 400, "{path}");
            for name in ["limited", "read", "receive", "hold"] {
                let api = &shop.api(name).unwrap();
                if security.as_array().unwrap().contains(&json!({ name: [] })) {
                    assert_eq!(call(api).0, status, "{name} at {path}");
                } else {
                    assert_eq!([call(api).0, unread(api, 9)], [403; 2], "{name} at {path}");
                }
            }
        }
    }
    for (name, modes) in [
        ("full", &["pay", "dry_run", "status", "hold", "amend", "amend_dry_run"][..]),
        ("limited", &["pay", "dry_run", "status"]),
        ("read", &["status"]),
        ("hold", &["hold", "amend", "amend_dry_run"]),
        ("receive", &[]),
    ] {
        for mode in ["pay", "dry_run", "status", "hold", "amend", "amend_dry_run"] {
            let (api, may) = (&shop.api(name).unwrap(), modes.contains(&mode));
            let terms = json!({ "id": "a", "mode": mode, "rows": [] });
            let of_rows = api.call("/v1/payouts", Some(&terms)).unwrap().0;
            let path = format!("/v1/payouts/file?id=a&mode={mode}");
            let statuses = [of_rows, first_status(&begin(api, "POST", &path, 9))];
            assert_eq!(statuses, if may { [400, 100] } else { [403; 2] }, "{name} with {mode}");
        }
    }
}

#[test]
fn lesser_tokens_whose_bodies_never_come_keep_no_payout_or_batch_waiting() {
    let mut market = Market::open(None);
    let (to, clerk) = (address(&market.shop), restart(&mut market, |_| {}));
    let [read, hold] = ["read", "hold"].map(|name| market.customer.api(name).unwrap());
    let mut silent = Vec::new();
    for (api, path) in [
        (&read, "/v1/payouts"),
        (&hold, "/v1/payouts"),
        (&clerk, "/v1/payouts"),
        (&clerk, "/v1/batch-payments"),
    ] {
        let first = begin(api, "POST", path, 1 << 20);
        assert_eq!(first_status(&first), 100);
        silent.extend((0..40).map(|_| begin(api, "POST", path, 1 << 20)).chain([first]));
    }
    for (path, list) in [("/v1/payouts", "rows"), ("/v1/batch-payments", "recipients")] {
        market.customer.full.post(path, &json!({ "id": list, list: rows(&to, [1]) })).unwrap();
    }
}

#[test]
fn a_limited_token_stops_no_payout_sweep_or_payment_of_another() {
    let mut market = Market::open(None);
    let (to, clerk) = (&address(&market.shop), &restart(&mut market, |_| {}));
    let refuses = |path: &str, terms| assert_fails(clerk, path, Some(terms), 403, "full token");
    let other_copy = market.restore(0, "other copy");
    let terms = json!({ "id": "March+April", "mode": "hold", "rows": rows(to, [5]) });
    let held = other_copy.full.post("/v1/payouts", &terms).unwrap();
    for id in ["March%2BApril", "March+April", "sweep:1"] {
        refuses(&format!("/v1/payment/cancel?id={id}"), json!({}));
    }
    refuses("/v1/payments", json!({ "id": "sweep:1", "to": to, "amount": 1 }));
    refuses("/v1/sweeps", json!({ "id": "sweep:1", "to": to }));
    refuses("/v1/batch-payments", json!({ "id": "sweep:1", "recipients": rows(to, [1]) }));
    let approval = json!({ "id": "March+April", "after_refusal": held["refusal"] });
    refuses("/v1/payouts", approval.clone());
    let full = &market.customer.full;
    assert_eq!(full.post("/v1/payouts", &approval).unwrap()["paid"], 1);
    assert_eq!(clerk.post("/v1/payment/cancel?id=unused", &json!({})).unwrap()["paid"], false);

    market.await_balance(&market.customer, FORTUNE - 5);
    market.strike_three(FaultKind::Pause);
    thread::scope(|scope| {
        scope.spawn(|| pay(full, "wages", to, 50));
        market.wait_until("it waits", || clerk.get("/v1/payments").unwrap()["count"] == 1);
        assert_eq!([1, 50].map(|tokens| pay(clerk, "wages", to, tokens)), [403; 2]);
        assert_eq!(left(clerk), 100);
        refuses("/v1/payment/cancel?id=wages", json!({}));
        market.strike_three(FaultKind::Resume);
    });
    market.await_balance(&market.shop, 55);
}
