//! Paying many, fresh addresses, the export and monitoring.

use std::thread;

use serde_json::{Value, json};
use thistle_bench::Api;
use thistle_history::FaultKind;

use crate::market::{FORTUNE, Market, address, assert_fails};

pub fn rows(to: &Value, amounts: impl IntoIterator<Item = u64>) -> Value {
    amounts.into_iter().map(|amount| json!({ "to": to, "amount": amount })).collect()
}

fn with(terms: &Value, field: &str, value: impl Into<Value>) -> Value {
    let mut terms = terms.clone();
    terms[field] = value.into();
    terms
}

/// Repeats it while its outcome is unknown.
fn payout(api: &Api, terms: &Value) -> (u16, Value) {
    let mut answers = (0..5).map(|_| api.call("/v1/payouts", Some(terms)).unwrap());
    answers.find(|(status, _)| *status < 503).unwrap()
}

#[test]
fn a_dry_run_that_fails_lists_the_rows_that_are_paid() {
    let market = Market::open(None);
    let (to, payer) = (address(&market.shop), &market.customer.full);
    let mut terms = json!({ "id": "2027-03", "rows": rows(&to, [1]) });
    assert_eq!(payout(payer, &terms).0, 200);
    let late = format!("thistle:{}?req-expires=1", address(&market.customer).as_str().unwrap());
    terms["rows"].as_array_mut().unwrap().push(json!({ "to": late, "amount": 2 }));
    let (status, answer) = payout(payer, &with(&terms, "mode", "dry_run"));
    let statuses = [0, 1].map(|row| answer["results"][row]["status"].as_str());
    assert_eq!((status, statuses), (400, [Some("already_paid"), Some("unpaid")]), "{answer}");
}

#[test]
fn a_payout_pays_each_row_once_though_two_copies_are_each_asked_twice() {
    let market = Market::open(None);
    let (to, payer) = (address(&market.shop), &market.customer.full);
    market.pay("first", &to, 1, "");
    let (copy, read) = (market.restore(0, "copy"), market.customer.api("read").unwrap());
    let terms = json!({ "id": "2027-03", "rows": rows(&to, 1..=501) });
    assert_eq!(payout(payer, &with(&terms, "mode", "dry_run")).1["unpaid"], 501);
    assert_eq!(payout(&read, &with(&terms, "mode", "status")).0, 404);
    for mode in ["pay", "dry_run"] {
        assert_eq!(payout(&read, &with(&terms, "mode", mode)).0, 403);
    }
    let keys = |(status, report): (u16, Value)| {
        assert_eq!((status, &report["unpaid"]), (200, &json!(0)), "{report}");
        Vec::from_iter(report["results"].as_array().unwrap().iter().map(|row| row["key"].clone()))
    };
    let answers = thread::scope(|scope| {
        let racers = [payer, payer, &copy.full, &copy.full];
        racers.map(|api| scope.spawn(|| payout(api, &terms))).map(|it| keys(it.join().unwrap()))
    });
    let status = keys(payout(&read, &with(&terms, "mode", "status")));
    assert!(status.iter().all(Value::is_string) && answers.iter().all(|it| *it == status));
    let slip = Some(with(&terms, "id", "2027-3"));
    assert_fails(payer, "/v1/payouts", slip, 409, "give a new id and `again`");

    let file = format!("Amount;Address\r\n0,000007;{}\r\n", to.as_str().unwrap());
    for (id, count) in [("2027-03", "\"already_paid\":1,"), ("2027-04", "\"paid\":1,")] {
        let answer = payer.call_raw(&format!("/v1/payouts/file?id={id}"), Some(file.clone()));
        assert!(answer.as_ref().unwrap().1.contains(count), "{answer:?}");
    }
    market.await_balance(&market.customer, FORTUNE - 1 - 501 * 251 - 7);
    let (_, export) = read.call_raw("/v1/history.csv", None).unwrap();
    assert_eq!(export.lines().filter(|line| line.ends_with(",2027-03")).count(), 501);
}

#[test]
fn a_cancelled_payout_is_paid_only_by_a_request_that_names_its_last_cancel() {
    let market = Market::open(None);
    let payer = &market.customer.full;
    // No single payment has so long an id.
    let id = "wages".repeat(200);
    let cancel = format!("/v1/payment/cancel?id={id}");
    let mut terms = json!({ "id": id, "rows": rows(&address(&market.shop), [5]) });
    for _ in 0..2 {
        assert_eq!(payer.post(&cancel, &json!({})).unwrap()["paid"], false);
        let [(status, first), (_, repeat)] = [(); 2].map(|()| payout(payer, &terms));
        assert_eq!((status, &first["code"], &first), (409, &json!("payout_stopped"), &repeat));
        terms["after_refusal"] = first["refusal"].clone();
    }
    assert_eq!(payout(payer, &terms).1["paid"], 1);
    assert_eq!(payout(payer, &terms).1["already_paid"], 1);
    market.await_balance(&market.shop, 5);
}

#[test]
fn a_bad_row_is_named_and_nobody_is_paid() {
    let market = Market::open(None);
    let (to, payer) = (address(&market.shop), &market.customer.full);
    let request = |query| format!("thistle:{}?{query}", to.as_str().unwrap());
    for (path, list) in [("/v1/payouts", "rows"), ("/v1/batch-payments", "recipients")] {
        let refuses = |rows: Value, status, cause| {
            assert_fails(payer, path, Some(json!({ "id": "a", list: rows })), status, cause);
        };
        for (row, cause) in [
            (json!({ "to": "nobody", "amount": 1 }), "2: this is not a Thistle address"),
            (json!({ "to": to, "amount": 0 }), " 2: "),
            (json!({ "to": to, "amount": 1.5 }), "[1].amount` is a whole number of base units"),
            (json!({ "to": to, "amount": 1, "memo": "m".repeat(81) }), " 2: "),
            (json!({ "to": to, "amount": 1, "note": "" }), "unknown field `note`"),
            (json!({ "to": to, "amount": u64::MAX }), "add up"),
            (json!({ "to": request("memo=a"), "amount": 1, "memo": "b" }), "a memo of its own"),
        ] {
            refuses(json!([{ "to": to, "amount": 1 }, row]), 400, cause);
        }
        refuses(json!([]), 400, list);
        let late = rows(&json!(request("req-expires=5")), [1]);
        refuses(late, if list == "rows" { 400 } else { 422 }, "has expired");
    }
    let terms = json!({ "id": "b", "rows": rows(&to, [1]) });
    assert_fails(payer, "/v1/payouts?mode=dry_run", Some(terms), 400, "takes no query");
    let crowd = json!({ "id": "b", "recipients": rows(&to, 1..=1001) });
    assert_fails(payer, "/v1/batch-payments", Some(crowd), 400, "recipients");
    let terms = json!({ "id": "b", "rows": rows(&to, [1, FORTUNE]) });
    assert_eq!(payout(payer, &terms).1["code"], "payout_unfunded");
    market.await_balance(&market.customer, FORTUNE);
}

#[test]
fn a_label_has_one_fresh_address_at_every_copy_and_events_say_that_it_was_paid() {
    let market = Market::open(None);
    let (till, copy) = (&market.shop.receive, market.restore_shop("copy"));
    let fresh = |api: &Api, label: &str| {
        api.post("/v1/addresses", &json!({ "label": label })).unwrap()["address"].take()
    };
    let [ada, repeat, elsewhere] = thread::scope(|scope| {
        [till, till, &copy.receive]
            .map(|api| scope.spawn(|| fresh(api, "ada")))
            .map(|it| it.join().unwrap())
    });
    let (bob, main) = (fresh(till, "bob"), address(&market.shop));
    assert!(ada == repeat && ada == elsewhere && ada != bob && ada != main);
    assert_fails(till, "/v1/addresses", Some(json!({ "label": "" })), 400, "1 to 128 bytes");

    let recipients = [&ada, &bob, &main].into_iter().zip(1..);
    let recipients = Value::from_iter(recipients.map(|(to, it)| json!({ "to": to, "amount": it })));
    let terms = json!({ "id": "all", "recipients": recipients });
    let [first, second] =
        [(); 2].map(|()| market.customer.full.post("/v1/batch-payments", &terms).unwrap());
    assert_eq!(with(&first, "repeated", true), second);
    for api in [till, &copy.receive] {
        let mut events = market.events(api, 3);
        events.sort_by_key(|event| event["amount"].as_u64());
        let each = |field| Value::from_iter(events.iter().map(|event| event[field].clone()));
        assert_eq!((each("to"), &each("key")), (json!([ada, bob, null]), &first["keys"]));
    }
}

#[test]
fn health_and_metrics_follow_an_outage() {
    let market = Market::open(None);
    let read = market.customer.api("read").unwrap();
    let stranger = Api::new(read.url.clone(), String::new());
    let await_health = |status: u16, lines: &[&str]| {
        market.wait_until(&format!("the health is {status}, with {lines:?}"), || {
            let (_, page) = read.call_raw("/metrics", None).unwrap();
            lines.iter().all(|line| page.contains(&format!("\nthistle_wallet_{line}\n")))
                && stranger.call("/health", None).unwrap().0 == status
        });
    };
    await_health(200, &["healthy 1", "complete 1", &format!("spendable_units {FORTUNE}")]);
    market.strike_three(FaultKind::Pause);
    await_health(503, &["healthy 0", "complete 0"]);
    market.strike_three(FaultKind::Resume);
    await_health(200, &["healthy 1", "orders 0"]);
}
