//! What an invoice asks for, and what it survives.

use serde_json::{Value, json};
use thistle_bench::Api;
use thistle_history::FaultKind;
use thistle_store::{DiskStore, Store, StoreExt, Table};

use crate::market::{Market, address, assert_fails, copy_folder};

fn bill(api: &Api, terms: Value) -> Value {
    api.post("/v1/invoices", &terms).unwrap()
}

/// The invoice once the server is sure of it. Until then it must ask for nothing.
fn known(market: &Market, api: &Api, reference: &str) -> Value {
    let mut invoice = Value::Null;
    market.wait_until("the invoice's status is known", || {
        let status;
        (status, invoice) = api.call(&format!("/v1/invoices/{reference}"), None).unwrap();
        assert!(matches!(status, 200 | 503), "{invoice}");
        assert!(invoice["status"] != "unknown" || invoice["uri"].is_null());
        status == 200 && invoice["status"] != "unknown"
    });
    invoice
}

/// Repeats a request for as long as its outcome is unknown.
fn until_answered(market: &Market, api: &Api, path: &str, body: &Value) -> Value {
    let mut answer = Value::Null;
    market.wait_until("the request is answered", || {
        let status;
        (status, answer) = api.call(path, Some(body)).unwrap();
        assert!(matches!(status, 200 | 201 | 503 | 504), "{answer}");
        status < 300
    });
    answer
}

fn listed(api: &Api, query: &str) -> Value {
    let list = api.get(&format!("/v1/invoices?{query}")).unwrap();
    assert_eq!(list["complete"], true);
    list["invoices"].as_array().unwrap().iter().map(|it| it["reference"].clone()).collect()
}

#[test]
fn a_request_asks_for_what_is_owed_and_the_list_finds_the_overpaid_and_the_expired() {
    let market = Market::open(None);
    let (till, payer) = (&market.shop.receive, &market.customer.full);
    let first = bill(till, json!({ "reference": "parts", "amount": 1000 }));
    market.pay("part", &first["address"], 400, "invoice:parts");
    market.events(till, 1);
    let rest = known(&market, till, "parts")["uri"].take();
    assert!(rest.as_str().unwrap().contains("amount=0.0006&"), "{rest}");
    market.pay("rest", &rest, 600, "");
    market.events(till, 3);
    let paid = known(&market, till, "parts");
    assert_eq!((&paid["status"], &paid["uri"]), (&json!("paid"), &Value::Null));
    market.pay("again", &first["uri"], 1000, "");

    let deposits = bill(till, json!({ "reference": "customer" }));
    for amount in [5, 70] {
        market.pay(&format!("deposit {amount}"), &deposits["uri"], amount, "");
    }
    let in_time = bill(till, json!({ "reference": "in time", "amount": 3, "expires_in_s": 8 }));
    let receipt = market.pay("in time", &in_time["uri"], 3, "");
    let late = bill(till, json!({ "reference": "late", "amount": 9, "expires_in_s": 8 }));
    market.wait_until("it expires", || known(&market, till, "late")["status"] == "expired");
    assert_eq!(known(&market, till, "late")["uri"], Value::Null);
    let payment = json!({ "id": "late", "to": late["uri"], "amount": 9 });
    assert_fails(payer, "/v1/payments", Some(payment), 422, "expired. Nothing was paid");
    assert_eq!(market.pay("in time", &in_time["uri"], 3, "")["keys"], receipt["keys"]);

    market.await_balance(&market.shop, 2078);
    let account = known(&market, till, "customer");
    assert_eq!((&account["received"], &account["uri"]), (&json!(75), &deposits["uri"]));
    assert_eq!(known(&market, till, "parts")["overpaid"], 1000);
    assert_eq!(listed(till, ""), json!(["late", "in time", "customer", "parts"]));
    assert_eq!(listed(till, "after=in%20time&limit=1"), json!(["customer"]));
    assert_eq!(listed(till, "overpaid=true"), json!(["parts"]));
    assert_eq!(listed(till, "status=expired"), json!(["late"]));
}

#[test]
fn invoices_outlive_old_books_lost_books_and_the_whole_folder() {
    let mut market = Market::open(None);
    let (books, backup) =
        (market.shop_folder().join("shop/books"), market.shop_folder().join("backup"));
    market.reopen_shop(None, |_| copy_folder(&books, &backup));
    let paid = bill(&market.shop.full, json!({ "reference": "paid", "amount": 10 }));
    let open =
        bill(&market.shop.full, json!({ "reference": "open", "amount": 20, "expires_in_s": 9000 }));
    assert_eq!(open["backed_up"], true);
    let check = |market: &Market, api: &Api| {
        assert_eq!(known(market, api, "open"), open);
        assert_eq!(known(market, api, "paid")["status"], "paid");
        assert_eq!(listed(api, ""), json!(["open", "paid"]));
        let events = market.events(api, 2);
        let completes = Value::from_iter(events.iter().map(|it| it["completes_invoice"].clone()));
        assert_eq!(completes, json!([false, true]));
    };
    market.reopen_shop(None, |market| {
        market.pay("paid", &paid["uri"], 10, "");
        std::fs::remove_dir_all(&books).unwrap();
        copy_folder(&backup, &books);
    });
    check(&market, &market.shop.full);
    market.reopen_shop(None, |_| std::fs::remove_dir_all(&books).unwrap());
    check(&market, &market.shop.full);
    market.shop.stop().unwrap();
    check(&market, &market.restore_shop("from the words").full);
}

#[test]
fn two_copies_agree_on_an_invoice_and_an_early_payment_counts() {
    let market = Market::open(None);
    let (first, second) = (&market.shop.full, market.restore_shop("second"));
    let invoice = bill(first, json!({ "reference": "a", "amount": 10 }));
    let other_terms = json!({ "reference": "a", "amount": 11 });
    assert_fails(&second.full, "/v1/invoices", Some(other_terms), 409, "for 10 base units");
    assert_eq!(known(&market, &second.full, "a"), invoice);

    market.pay("early", &address(&market.shop), 7, "invoice:b");
    assert_eq!(market.events(first, 1)[0]["invoice"], Value::Null);
    assert_eq!(bill(first, json!({ "reference": "b", "amount": 7 }))["status"], "paid");
    let matched = &market.events(first, 2)[1];
    assert_eq!(
        [&matched["type"], &matched["amount"], &matched["completes_invoice"]],
        [&json!("matched"), &json!(0), &json!(true)]
    );
}

#[test]
fn a_new_invoice_never_asks_for_what_another_copy_has_just_shown_as_paid() {
    let market = Market::open(None);
    let (to, second) = (address(&market.shop), market.restore_shop("second"));
    let copies = [&market.shop.full, &second.full];
    for round in 0..10 {
        let (reference, [shows, bills]) =
            (round.to_string(), [0, 1].map(|it| copies[(round + it) % 2]));
        let memo = format!("invoice:{reference}");
        market.pay(&reference, &to, 5, &memo);
        market.wait_until("the half is final", || {
            let events = shows.get("/v1/events").unwrap()["events"].take();
            events.as_array().unwrap().iter().any(|event| event["memo"] == memo)
        });
        let invoice = bill(bills, json!({ "reference": reference, "amount": 10 }));
        assert!(invoice["status"] == "unknown" || invoice["received"] == 5, "{invoice}");
        assert_eq!(known(&market, bills, &reference)["received"], 5);
    }
}

/// Nodes that restart forget who watches an inbox, so only a look shows this server the note.
#[test]
fn a_new_invoice_counts_an_early_payment_of_which_its_server_was_not_told() {
    let market = Market::open(None);
    let (api, to) = (&market.shop.full, address(&market.shop));
    market.await_balance(&market.shop, 0);
    let nodes = Vec::from_iter(market.fleet.roster().live().iter().map(|seat| seat.key));
    market.fleet.strike(FaultKind::Kill, &nodes).unwrap();
    market.fleet.strike(FaultKind::Restart, &nodes).unwrap();
    market.wait_until("the fleet has settled", || market.fleet.is_settled());
    let payment = json!({ "id": "early", "to": to, "amount": 5, "memo": "invoice:early" });
    until_answered(&market, &market.customer.full, "/v1/payments", &payment);

    let terms = json!({ "reference": "early", "amount": 10 });
    let invoice = until_answered(&market, api, "/v1/invoices", &terms);
    assert!(invoice["status"] == "unknown" || invoice["received"] == 5, "{invoice}");
    assert_eq!(known(&market, api, "early")["received"], 5);
}

#[test]
fn in_an_outage_what_cannot_be_known_is_unknown_and_no_two_copies_take_one_reference() {
    let market = Market::open(None);
    let api = &market.shop.full;
    let before = bill(api, json!({ "reference": "before", "amount": 10 }));
    market.strike_three(FaultKind::Pause);
    market.wait_until("the outage shows", || api.get("/v1/status").unwrap()["complete"] == false);
    let unknown = api.get("/v1/invoices/before").unwrap();
    assert_eq!((&unknown["status"], &unknown["uri"]), (&json!("unknown"), &Value::Null));
    assert_fails(api, "/v1/invoices/never", None, 503, "could not read");
    assert_eq!(api.get("/v1/invoices").unwrap()["complete"], false);
    assert_eq!(market.customer.full.get("/v1/balance").unwrap()["complete"], false);
    let other = market.restore_shop("restored");
    assert_fails(&other.full, "/v1/invoices/before", None, 503, "could not read");
    let terms = |amount| json!({ "reference": "during", "amount": amount });
    let requests = [
        (api, terms(10)),
        (&other.full, terms(11)),
        (&other.full, json!({ "reference": "before", "amount": 10 })),
    ];
    std::thread::scope(|scope| {
        for (api, terms) in requests.clone() {
            scope.spawn(move || assert_fails(api, "/v1/invoices", Some(terms), 503, "repeat"));
        }
    });
    assert_fails(api, "/v1/invoices/during", None, 503, "could not read");
    assert_eq!(api.get("/v1/invoices").unwrap()["invoices"].as_array().unwrap().len(), 1);

    market.strike_three(FaultKind::Resume);
    assert_eq!(known(&market, api, "before"), before);
    let mut repeats = requests.map(|(api, terms)| api.call("/v1/invoices", Some(&terms)).unwrap());
    repeats[..2].sort_by_key(|(status, _)| *status);
    let [(won, winner), (lost, _), (repeated, _)] = repeats;
    assert_eq!((won, lost, repeated), (201, 409, 200));
    assert!(winner["uri"].is_string(), "{winner}");
    for api in [api, &other.full] {
        assert_eq!(known(&market, api, "during")["amount"], winner["amount"]);
    }
    assert_fails(api, "/v1/invoices/never", None, 404, "no invoice");
}

#[test]
fn deposits_that_come_during_an_upgrade_name_their_invoices_of_the_first_format() {
    let mut market = Market::open(None);
    let (to, accounts) = (address(&market.shop), ["a", "b", "c", "d"]);
    market.reopen_shop(None, |market| {
        let books = market.shop_folder().join("shop/books");
        std::fs::remove_dir_all(&books).unwrap();
        let mut store = DiskStore::open(&books).unwrap();
        // So many that logging them takes longer than collecting.
        for reference in (0..5000).map(|it| it.to_string()).chain(accounts.map(str::to_owned)) {
            store.save(Table(1), reference.as_bytes(), &(1000_u64, 0_u64));
        }
        store.sync().unwrap();
        for account in accounts {
            market.pay(account, &to, 7, &format!("invoice:{account}"));
        }
    });
    for event in market.events(&market.shop.full, 4) {
        let told = json!([event["type"], event["invoice"]["received"]]);
        assert_eq!(told, json!(["received", 7]), "it names no invoice: {event}");
    }
}

#[test]
fn a_paid_invoice_counts_every_final_payment_or_says_that_it_may_not() {
    let mut market = Market::open(None);
    let invoice = bill(&market.shop.receive, json!({ "reference": "order", "amount": 100 }));
    market.pay("one", &invoice["uri"], 100, "");
    market.events(&market.shop.receive, 2);
    market.reopen_shop(None, |market| {
        market.pay("two", &invoice["address"], 100, "invoice:order");
        market.strike_three(FaultKind::Pause);
    });
    let ask = || market.shop.receive.get("/v1/invoices/order").unwrap();
    let unchecked = ask();
    assert_eq!(unchecked["status"], "paid");
    assert_eq!(unchecked["complete"], false, "it shows no doubt");
    market.strike_three(FaultKind::Resume);
    market.wait_until("the invoice is checked", || {
        let answer = ask();
        assert!(answer["complete"] == false || answer["overpaid"] == 100, "{answer}");
        answer["complete"] == true
    });
}
