//! Tokens, invoices, payments and events.

use std::os::unix::fs::PermissionsExt;
use std::thread;

use serde_json::{Value, json};
use thistle_bench::Served;
use thistle_history::FaultKind;

use crate::cursors::counted;
use crate::market::{FORTUNE, Market, address, assert_fails};

#[test]
fn only_their_owner_can_read_the_tokens() {
    let mut market = Market::open(None);
    market.shop.stop().unwrap();
    market.shop =
        Served::start_limited(&market.fleet, 1, &market.shop_folder(), "limited=1").unwrap();
    for name in [
        "full.token",
        "hold.token",
        "limited.token",
        "read.token",
        "receive.token",
        "webhook.secret",
    ] {
        let mode =
            market.shop_folder().join("shop").join(name).metadata().unwrap().permissions().mode();
        assert_eq!(mode & 0o777, 0o600, "{name}");
    }
}

#[test]
fn the_shops_folder_is_made_private_at_every_start() {
    let mut market = Market::open(None);
    let folder = market.shop_folder().join("shop");
    let mode = || folder.metadata().unwrap().permissions().mode() & 0o777;
    assert_eq!(mode(), 0o700);
    market.reopen_shop(None, |_| {
        std::fs::set_permissions(&folder, PermissionsExt::from_mode(0o755)).unwrap();
    });
    assert_eq!(mode(), 0o700);
}

#[test]
fn an_invoice_is_paid_in_two_parts_and_the_receive_token_sees_nothing_go_out() {
    let market = Market::open(None);
    let (till, path) = (&market.shop.receive, "/v1/invoices/a%2Fb%20%26%C3%A9%3F");
    let order = json!({ "reference": "a/b &é?", "amount": 1000 });
    let (status, invoice) = till.call("/v1/invoices", Some(&order)).unwrap();
    assert_eq!((status, &invoice["status"]), (201, &json!("open")));
    assert_eq!(till.call("/v1/invoices", Some(&order)).unwrap(), (200, invoice.clone()));
    assert_fails(
        till,
        "/v1/invoices",
        Some(json!({ "reference": "a/b &é?", "amount": 1 })),
        409,
        "for 1000 base units",
    );

    market.pay("part", &invoice["address"], 400, invoice["memo"].as_str().unwrap());
    market.events(till, 1);
    assert_eq!(till.get(path).unwrap()["status"], "underpaid");
    let receipt = market.pay("whole", &invoice["uri"], 1000, "");
    let events = market.events(till, 3);
    let told = |it: &Value| json!([it["type"], it["amount"], it["completes_invoice"]]);
    assert_eq!(
        Value::from_iter(events.iter().map(told)),
        json!([["received", 400, false], ["received", 1000, false], ["matched", 0, true]])
    );
    for event in &events[1..] {
        assert_eq!(
            event["invoice"],
            json!({ "reference": "a/b &é?", "amount": 1000, "received": 1400, "status": "paid" })
        );
        assert_eq!(event["key"], receipt["keys"][0]);
    }

    let refund = json!({ "id": "refund", "to": address(&market.customer), "amount": 400 });
    market.shop.full.post("/v1/payments", &refund).unwrap();
    assert_eq!(market.events(&market.shop.full, 4)[3]["payment_id"], "refund");
    assert_eq!(counted(&till.get("/v1/events").unwrap()), json!({ "events": events, "next": 4 }));
    assert_eq!(
        counted(&till.get("/v1/events?after=1&limit=1").unwrap()),
        json!({ "events": [events[1]], "next": 2 })
    );
    market.await_balance(&market.shop, 1000);
}

#[test]
fn one_id_pays_once_however_many_requests_race() {
    let market = Market::open(None);
    let to = address(&market.shop);
    let receipts = thread::scope(|scope| {
        let racers =
            Vec::from_iter((0..32).map(|_| scope.spawn(|| market.pay("once", &to, 7, ""))));
        Vec::from_iter(racers.into_iter().map(|racer| racer.join().unwrap()))
    });
    assert_eq!(receipts.iter().filter(|receipt| receipt["repeated"] == false).count(), 1);
    let found = market.customer.full.get("/v1/payments/once").unwrap();
    assert!(receipts.iter().all(|receipt| receipt["keys"] == found["keys"]));
    assert_fails(
        &market.customer.full,
        "/v1/payments",
        Some(json!({ "id": "once", "to": to, "amount": 8 })),
        409,
        "different",
    );
    market.await_balance(&market.shop, 7);
    market.await_balance(&market.customer, FORTUNE - 7);
}

#[test]
fn a_send_into_an_outage_is_unknown_and_its_repeat_pays_once() {
    let market = Market::open(None);
    let payment = json!({ "id": "outage", "to": address(&market.shop), "amount": 7 });
    let three = Vec::from_iter(market.fleet.roster().live()[..3].iter().map(|seat| seat.key));
    market.fleet.strike(FaultKind::Kill, &three).unwrap();
    assert_fails(
        &market.customer.full,
        "/v1/payments",
        Some(payment.clone()),
        504,
        "with the same id",
    );
    assert_eq!(market.shop.full.get("/v1/events").unwrap()["events"], json!([]));
    market.fleet.strike(FaultKind::Restart, &three).unwrap();
    market.wait_until("a repeat succeeds", || {
        market.customer.full.post("/v1/payments", &payment).is_ok()
    });
    market.await_balance(&market.shop, 7);
    market.await_balance(&market.customer, FORTUNE - 7);
}

#[test]
fn events_and_ids_outlive_a_restart_and_the_loss_of_the_wallets_store() {
    let mut market = Market::open(None);
    let (to, token) = (address(&market.shop), market.shop.full.token.clone());
    market.shop.full.post("/v1/invoices", &json!({ "reference": "a", "amount": 100 })).unwrap();
    market.pay("first", &to, 60, "invoice:a");
    market.events(&market.shop.full, 1);
    let refund = json!({ "id": "refund", "to": address(&market.customer), "amount": 5 });
    market.shop.full.post("/v1/payments", &refund).unwrap();
    let before = market.events(&market.shop.full, 2);

    market.reopen_shop(None, |market| _ = market.pay("while closed", &to, 30, "invoice:a"));
    assert_eq!(market.events(&market.shop.full, 3)[..2], before);
    market.reopen_shop(None, |market| {
        std::fs::remove_dir_all(market.shop_folder().join("store")).unwrap();
        market.pay("while lost", &to, 10, "invoice:a");
    });
    market.await_balance(&market.shop, 95);
    assert_eq!(market.shop.full.post("/v1/payments", &refund).unwrap()["repeated"], true);
    let after = market.events(&market.shop.full, 5);
    assert_eq!(
        (after.len(), &after[..2], &after[4]["completes_invoice"]),
        (5, &before[..], &json!(true))
    );
    assert_eq!(market.shop.full.get("/v1/invoices/a").unwrap()["received"], 100);
    assert_eq!(market.shop.full.token, token);
}

#[test]
fn bad_requests_are_refused_with_their_cause_and_pay_nothing() {
    let market = Market::open(None);
    let (api, to) = (&market.customer.full, address(&market.shop));
    let text = to.as_str().unwrap();
    let mistyped =
        format!("{}{}", &text[..text.len() - 1], if text.ends_with('q') { 'p' } else { 'q' });
    for (change, status, cause) in [
        (json!({ "to": mistyped }), 400, "This request paid nothing"),
        (json!({ "to": format!("thistle:{text}?amount=9") }), 400, "asks for 9 tokens"),
        (json!({ "to": format!("thistle:{text}?memo=a"), "memo": "b" }), 400, "a memo of its own"),
        (json!({ "amount": 0 }), 400, "more than zero"),
        (json!({ "amount": -1 }), 400, "`amount` is a whole number of base units"),
        (json!({ "amount": 1.5 }), 400, "`amount` is a whole number of base units"),
        (json!({ "amount": "1" }), 400, "`amount` is a whole number of base units"),
        (json!({ "amount": 1e30 }), 400, "from 1 to 18446744073709551615"),
        (json!({ "amount": FORTUNE + 1 }), 422, "Nothing was paid"),
        (json!({ "id": "" }), 400, "id is 1 to 128 bytes"),
        (json!({ "id": null }), 400, "id"),
        (json!({ "memo": "m".repeat(81) }), 400, "at most 80 bytes"),
        (json!({ "memo": "m".repeat(17_000) }), 400, "length limit"),
        (json!({ "fee": 1 }), 400, "unknown field"),
    ] {
        let mut payment = json!({ "id": "a", "to": to, "amount": 1 });
        change
            .as_object()
            .unwrap()
            .iter()
            .for_each(|(field, value)| payment[field] = value.clone());
        assert_fails(api, "/v1/payments", Some(payment), status, cause);
    }
    for reference in ["", "..", "a\nb", &"r".repeat(65)] {
        assert_fails(
            api,
            "/v1/invoices",
            Some(json!({ "reference": reference, "amount": 1 })),
            400,
            "a reference is",
        );
    }
    for (path, status, cause) in [
        ("/v1/events?limit=0", 400, "limit"),
        ("/v1/events?wait=31", 400, "wait"),
        ("/v1/events?after=x", 400, "after"),
        ("/v1/events?after=18446744073709551615", 409, "from other books"),
        ("/v1/address?amount=0", 400, "more than zero"),
        (
            "/v1/address?amount=18446744073709551616",
            400,
            "`amount` is a whole number of base units",
        ),
        ("/v1/events?after=-1", 400, "`after` is an event's number"),
        ("/v1/invoices?limit=many", 400, "`limit` is 1 to 1000"),
        ("/v1/invoices/%FF", 400, "UTF-8"),
        ("/v1/payments/a", 404, "Nothing was paid"),
        ("/v1/payments/b", 404, "no finished payment"),
        ("/v1/payments/a/cancel", 405, "another method"),
        ("/shop/full.token", 400, "no such path"),
    ] {
        assert_fails(api, path, None, status, cause);
    }
    market.await_balance(&market.customer, FORTUNE);
}

#[test]
fn a_minted_id_and_a_prepared_one_pay_once_and_not_before_they_are_asked_to() {
    let market = Market::open(None);
    let (to, payer) = (address(&market.shop), &market.customer.full);
    let post = |path: &str| payer.call(path, Some(&json!({}))).unwrap();
    let (status, minted) = post("/v1/payment-ids");
    assert!(status == 200 && minted != post("/v1/payment-ids").1);
    for id in [minted["id"].as_str().unwrap(), "checkout-1"] {
        let prepare = || post(&format!("/v1/payments/{id}/prepare"));
        assert_eq!(prepare(), (200, json!({ "id": id, "prepared": true })));
        assert_fails(payer, &format!("/v1/payments/{id}"), None, 404, "no finished payment");
        assert_eq!(market.pay(id, &to, 7, "")["repeated"], false);
        assert_eq!(prepare(), (200, json!({ "id": id, "prepared": false })));
        assert_eq!(market.pay(id, &to, 7, "")["repeated"], true);
    }
    assert_eq!(post(&format!("/v1/payments/{}/prepare", "x".repeat(129))).0, 400);
    market.await_balance(&market.shop, 14);
}
