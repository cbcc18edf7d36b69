//! Paying many, fresh addresses, the export and monitoring.

use std::thread;

use serde_json::{Value, json};
use thistle_bench::{Api, Served};
use thistle_history::FaultKind;

use crate::limits::restart;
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
fn a_balance_of_many_coins_is_dated_unless_they_are_checked_now() {
    let market = Market::open(None);
    let eye = Served::watch(&market.fleet, 7, &market.shop_folder().join("eye")).unwrap();
    let batch = json!({ "id": "many", "recipients": rows(&address(&eye), [1; 300]) });
    market.customer.full.post("/v1/batch-payments", &batch).unwrap();
    let is_whole = |it: &Value| it["complete"] == true && it["spendable"] == 300;
    let mut balance = Value::Null;
    for (query, is_dated) in [("", true), ("?check_coins=true", false)] {
        market.wait_until("the balance is complete", || {
            balance = eye.full.get(&format!("/v1/balance{query}")).unwrap();
            is_whole(&balance)
        });
        assert_eq!(balance["coins_checked_unix_ms"].is_u64(), is_dated, "{balance}");
    }
    let date = || eye.full.get("/v1/balance").unwrap()["coins_checked_unix_ms"].as_u64();
    market.wait_until("a complete statement has had the coins asked after", || {
        let before = date();
        let statement = eye.full.get("/v1/history.json?from=2000-01-01").unwrap();
        let after = (statement["complete"] == true).then(date).flatten();
        assert!(before.zip(after).is_none_or(|(before, after)| before < after), "{statement}");
        before.and(after).is_some()
    });
    assert_fails(&eye.full, "/v1/balance?check_coins=soon", None, 400, "check_coins");
}

#[test]
fn a_dry_run_that_fails_lists_the_rows_that_are_paid() {
    let market = Market::open(None);
    let (to, payer) = (address(&market.shop), &market.customer.full);
    let mut terms = json!({ "id": "2027-03", "rows": rows(&to, [1]) });
    assert_eq!(payout(payer, &terms).0, 200);
    let dear = json!({ "to": address(&market.customer), "amount": FORTUNE });
    terms["rows"].as_array_mut().unwrap().push(dear);
    assert_eq!(payout(payer, &with(&terms, "mode", "amend")).0, 200);
    let (status, answer) = payout(payer, &with(&terms, "mode", "dry_run"));
    let statuses = [0, 1].map(|row| answer["results"][row]["status"].as_str());
    assert_eq!((status, statuses), (409, [Some("already_paid"), Some("unpaid")]), "{answer}");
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
    for (id, told) in [("2027-03", "the file differs"), ("2027-04", "\"paid\":1,")] {
        let answer = payer.call_raw(&format!("/v1/payouts/file?id={id}"), Some(file.clone()));
        assert!(answer.as_ref().unwrap().1.contains(told), "{answer:?}");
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
fn a_payout_that_one_copy_holds_is_listed_amended_and_paid_by_another_with_no_rows() {
    let market = Market::open(None);
    let (to, payer) = (address(&market.shop), &market.customer.full);
    let (copy, read) = (market.restore(0, "copy"), market.customer.api("read").unwrap());
    let terms =
        |mode, amounts| json!({ "id": "2027-03", "mode": mode, "rows": rows(&to, amounts) });
    let held = payer.post("/v1/payouts", &terms("hold", [5, 6])).unwrap();
    let listed = copy.full.get("/v1/payouts").unwrap()["payouts"][0].take();
    assert_eq!([&listed["unpaid_total"], &listed["refusal"]], [&json!(11), &held["refusal"]]);

    let takeover = with(&terms("pay", [5, 7]), "ignore_unfinished", true);
    assert_fails(payer, "/v1/payouts", Some(takeover), 400, "the mode `amend`");
    assert_fails(payer, "/v1/payouts", Some(terms("pay", [5, 7])), 409, "as an amendment");
    let [rehearsed, amended] = ["amend_dry_run", "amend"]
        .map(|mode| copy.full.post("/v1/payouts", &terms(mode, [5, 7])).unwrap());
    for report in [&rehearsed, &amended] {
        let dropped = json!([{ "address": to, "amount": 6, "memo": "" }]);
        assert_eq!([&report["dropped"], &report["added"]], [&dropped, &json!([2])]);
    }
    let bare = json!({ "id": "2027-03" });
    let follow =
        |report: &Value| payout(payer, &with(&bare, "after_refusal", report["refusal"].clone()));
    let (status, stale) = follow(&held);
    assert_eq!((status, &stale["refusal"]), (409, &amended["refusal"]));
    assert_eq!(follow(&amended).1["paid"], 2);
    assert_eq!(payout(&read, &with(&bare, "mode", "status")).1["collected"], 2);
    assert_fails(payer, "/v1/payouts", Some(json!({ "id": "other" })), 404, "does not exist");

    let april = with(&terms("hold", [5, 7]), "id", "2027-04");
    payer.post("/v1/payouts", &april).unwrap();
    let ended = copy.full.post("/v1/payouts/end", &json!({ "id": "2027-04" })).unwrap();
    assert_eq!(ended, json!({ "id": "2027-04", "dropped": 2, "paid": 0 }));
    assert_fails(payer, "/v1/payouts", Some(with(&april, "mode", "pay")), 409, "it was dropped");
    assert_eq!(payer.post("/v1/upgrade", &json!({})).unwrap()["upgraded"], true);
    market.await_balance(&market.shop, 12);
}

#[test]
fn only_the_full_token_changes_rows_that_it_does_not_pay_for() {
    let mut market = Market::open(None);
    let (to, clerk) = (address(&market.shop), restart(&mut market, |_| {}));
    let terms = json!({ "id": "2027-03", "mode": "hold", "rows": rows(&to, [500]) });
    let held = market.customer.full.post("/v1/payouts", &terms).unwrap();
    for api in [&clerk, &market.customer.api("read").unwrap()] {
        for mode in ["hold", "amend"] {
            assert_fails(api, "/v1/payouts", Some(with(&terms, "mode", mode)), 403, "full token");
        }
        for path in ["/v1/payouts/end", "/v1/upgrade"] {
            assert_fails(api, path, Some(json!({ "id": "2027-03" })), 403, "full token");
        }
        assert_eq!(api.get("/v1/payouts").unwrap()["payouts"][0]["unpaid"], 1);
    }
    let bare = json!({ "id": "2027-03", "after_refusal": held["refusal"] });
    assert_fails(&clerk, "/v1/payouts", Some(bare), 403, "full token");
    market.await_balance(&market.customer, FORTUNE);
}

#[test]
fn the_hold_token_only_proposes_and_its_amendment_voids_an_approval() {
    let market = Market::open(None);
    let (to, full) = (address(&market.shop), &market.customer.full);
    let hold = market.customer.api("hold").unwrap();
    let terms =
        |mode, amount| json!({ "id": "2027-03", "mode": mode, "rows": rows(&to, [amount]) });
    let approval = |of: &Value| json!({ "id": "2027-03", "after_refusal": of["refusal"] });
    let refuses = |terms, cause| assert_fails(&hold, "/v1/payouts", Some(terms), 403, cause);
    let held = hold.post("/v1/payouts", &terms("hold", 5)).unwrap();
    refuses(approval(&held), "only propose");
    refuses(terms("dry_run", 5), "only propose");
    refuses(terms("status", 5), "only propose");
    refuses(with(&terms("amend", 6), "again", true), "`again`");

    let amended = hold.post("/v1/payouts", &terms("amend", 7)).unwrap();
    assert_eq!(payout(full, &approval(&held)).1["code"], "payout_stopped");
    assert_eq!(payout(full, &approval(&amended)).1["paid"], 1);
    refuses(terms("amend", 8), "has been opened");
    market.await_balance(&market.customer, FORTUNE - 7);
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
