//! A server says of an id, and charges a token for it, what the log has made of it.

use std::fs;

use serde_json::json;
use thistle_bench::Served;
use thistle_history::FaultKind;
use thistle_money::Amount;
use thistle_wallet::{Payment, PaymentUri, Receipt};

use crate::limits::{left, pay, restart};
use crate::market::{FORTUNE, Market, address, copy_folder};

/// A copy of the customer pays the shop, and is gone before it has logged the payment's end.
fn pay_elsewhere(market: &Market, id: &str, units: u64) -> Receipt {
    // Until its first payment, the customer's coin may be in its store alone.
    market.pay("first", &address(&market.shop), 1, "");
    let to = address(&market.shop).as_str().unwrap().parse().unwrap();
    let mut payment = Payment { id: Some(id.into()), ..Payment::to(to, Amount(units)) };
    payment.recipients[0].memo = "elsewhere".into();
    market.run_copy(0, async |wallet| wallet.send(payment).await.unwrap())
}

#[test]
fn a_standby_proves_a_payment_as_soon_as_another_copy_has_made_it() {
    let market = Market::open(None);
    market.await_balance(&market.customer, FORTUNE);
    let watcher = Served::watch(&market.fleet, 0, &market.shop_folder().join("watcher")).unwrap();
    for (id, standby) in [("a", &watcher), ("b", &market.customer), ("c", &watcher)] {
        let path = format!("/v1/proofs/{}", pay_elsewhere(&market, id, 1).outputs[0].key);
        market.wait_until("it is proved", || {
            let (status, _) = standby.full.call(&path, None).unwrap();
            assert_ne!(status, 404, "the payment is denied");
            status == 200
        });
    }
}

#[test]
fn a_request_whose_id_has_paid_other_terms_costs_its_token_nothing() {
    let mut market = Market::open(None);
    let (to, clerk) = (&address(&market.shop), &restart(&mut market, |_| {}));
    market.await_balance(&market.customer, FORTUNE);
    for (id, units) in [("less", 9), ("equal", 10), ("more", 11)] {
        pay_elsewhere(&market, id, units);
        assert_eq!(pay(clerk, id, to, 10), 409);
    }
    assert_eq!(left(clerk), 100, "a conflict was charged");
}

#[test]
fn a_cancel_at_another_copy_frees_the_charge_of_an_order_that_is_lost() {
    let mut market = Market::open(None);
    let (to, clerk) = (&address(&market.shop), &restart(&mut market, |_| {}));
    market.await_balance(&market.customer, FORTUNE);
    market.strike_three(FaultKind::Pause);
    let clerk = &std::thread::scope(|scope| {
        scope.spawn(|| assert_ne!(pay(clerk, "lost", to, 70), 200));
        market.wait_until("it waits", || clerk.get("/v1/payments").unwrap()["count"] == 1);
        restart(&mut market, |folder| fs::remove_dir_all(folder.join("store")).unwrap())
    });
    market.strike_three(FaultKind::Resume);
    market.await_balance(&market.customer, FORTUNE);
    assert_eq!(left(clerk), 30);
    assert_eq!(market.run_copy(0, async |wallet| wallet.cancel("lost".into()).await), Ok(false));
    market.wait_until("it is seen", || clerk.call("/v1/payments/lost", None).unwrap().0 == 422);
    assert_eq!(left(clerk), 100, "it is still charged");
}

#[test]
fn a_refusal_in_an_old_store_does_not_free_the_charge_of_a_later_order() {
    let mut market = Market::open(None);
    let (to, folder) = (&address(&market.shop), market.shop_folder().with_file_name("customer"));
    let [store, old, new] = ["store", "old", "new"].map(|name| folder.join(name));
    let mut terms = json!({ "id": "a", "to": to, "amount": FORTUNE + 1, "check_first": true });
    let (_, mut refused) = market.customer.full.call("/v1/payments", Some(&terms)).unwrap();
    (terms["amount"], terms["after_refusal"]) = (json!(70), refused["refusal"].take());
    let clerk = &restart(&mut market, |_| copy_folder(&store, &old));
    market.await_balance(&market.customer, FORTUNE);
    market.strike_three(FaultKind::Pause);
    let swap = |aside, back| fs::rename(&store, aside).and(fs::rename(back, &store)).unwrap();
    let clerk = &std::thread::scope(|scope| {
        scope.spawn(|| clerk.call("/v1/payments", Some(&terms)));
        market.wait_until("it waits", || clerk.get("/v1/payments").unwrap()["count"] == 1);
        restart(&mut market, |_| swap(&new, &old))
    });
    assert_eq!(left(clerk), 30, "the charge was freed");
    market.strike_three(FaultKind::Resume);
    let clerk = &restart(&mut market, |_| swap(&old, &new));
    market.await_balance(&market.shop, 70);
    assert_eq!(left(clerk), 30);
}

#[test]
fn a_repeat_of_a_refused_request_is_told_the_reason() {
    let market = Market::open(None);
    let terms = json!({ "id": "a", "to": address(&market.customer), "amount": 1 });
    let code = || market.shop.full.call("/v1/payments", Some(&terms)).unwrap().1["code"].take();
    assert_eq!([code(), code(), code()], ["insufficient_funds"; 3], "nobody cancelled");
    market.shop.full.post("/v1/payments/a/cancel", &json!({})).unwrap();
    assert_eq!(code(), "cancelled");
}

#[test]
fn a_copy_that_did_not_give_a_refusal_does_not_call_it_a_cancel() {
    let market = Market::open(None);
    let terms = json!({ "id": "a", "to": address(&market.customer), "amount": 1 });
    let code = |at: &Served| at.full.call("/v1/payments", Some(&terms)).unwrap().1["code"].take();
    assert_eq!(code(&market.shop), "insufficient_funds");
    let standby = market.restore_shop("standby");
    let codes = || [&standby, &market.shop, &standby].map(code);
    assert_eq!(codes(), ["insufficient_funds"; 3], "nobody cancelled");
    market.shop.full.post("/v1/payments/a/cancel", &json!({})).unwrap();
    assert_eq!(codes(), ["cancelled"; 3]);
}

#[test]
fn the_rest_of_an_invoice_is_paid_after_an_equal_first_part() {
    let market = Market::open(None);
    // A second payment under an id of the customer's own has paid the rest, though the shop had not counted it.
    for (reference, parts, is_paid) in [("a", 1, false), ("b", 2, false), ("c", 1, true)] {
        let (memo, terms) = (
            format!("invoice:{reference}"),
            json!({ "reference": reference, "amount": 5 * parts + 5 }),
        );
        let pay =
            |id: &str| market.pay(&format!("{reference}-{id}"), &address(&market.shop), 5, &memo);
        market.shop.full.post("/v1/invoices", &terms).unwrap();
        (0..parts).for_each(|part| _ = pay(&part.to_string()));
        let mut invoice = json!({});
        market.wait_until("the parts have come", || {
            invoice = market.shop.full.get(&format!("/v1/invoices/{reference}")).unwrap();
            invoice["received"] == 5 * parts
        });
        if is_paid {
            pay("rest");
        }
        let id = invoice["uri"].as_str().unwrap().parse::<PaymentUri>().unwrap().payment_id();
        let rest = json!({ "id": id, "to": invoice["uri"], "amount": 5 });
        for _ in 0..2 {
            let (status, _) = market.customer.full.call("/v1/payments", Some(&rest)).unwrap();
            assert_eq!(status, if is_paid { 409 } else { 200 }, "invoice {reference}");
        }
    }
    market.await_balance(&market.shop, 35);
}

#[test]
#[should_panic(expected = "the rest is called paid")] // Known bug: rest-of-an-invoice-is-called-paid
fn so_it_is_for_a_program_that_takes_the_request_apart() {
    let market = Market::open(None);
    let to = address(&market.shop);
    market.shop.full.post("/v1/invoices", &json!({ "reference": "a", "amount": 10 })).unwrap();
    market.pay("half", &to, 5, "invoice:a");
    let mut invoice = json!({});
    market.wait_until("the half has come", || {
        invoice = market.shop.full.get("/v1/invoices/a").unwrap();
        invoice["received"] == 5
    });
    let request = invoice["uri"].as_str().unwrap().parse::<PaymentUri>().unwrap();
    let (id, to) = (request.payment_id(), request.address.to_string());
    let rest = json!({ "id": id, "to": to, "amount": 5, "memo": "invoice:a" });
    let (status, _) = market.customer.full.call("/v1/payments", Some(&rest)).unwrap();
    assert!(matches!(status, 200 | 409), "{status}");
    assert_eq!(status, 200, "the rest is called paid");
}

#[test]
fn the_repeat_of_what_another_copy_has_paid_costs_its_token_nothing() {
    let mut market = Market::open(None);
    let (to, clerk) = (&address(&market.shop), &restart(&mut market, |_| {}));
    market.await_balance(&market.customer, FORTUNE);
    for id in ["a", "b", "c"] {
        pay_elsewhere(&market, id, 10);
        let terms = json!({ "id": id, "to": to, "amount": 10, "memo": "elsewhere" });
        assert_eq!(clerk.post("/v1/payments", &terms).unwrap()["repeated"], true);
    }
    assert_eq!(pay(clerk, "own", to, 1), 200);
    assert_eq!(left(clerk), 99, "a repeat was charged");
}

#[test]
fn no_invoice_has_an_amount_beyond_the_schemas_type() {
    let market = Market::open(None);
    let bill = |amount: u64| {
        let terms = json!({ "reference": "a", "amount": amount });
        market.shop.receive.call("/v1/invoices", Some(&terms)).unwrap().0
    };
    assert_eq!([1 << 63, (1 << 63) - 1].map(bill), [400, 201]);
}
