//! What the API says of a payment, at the copy that was asked for it and at another.

use std::thread;

use serde_json::json;
use thistle_history::FaultKind;

use crate::market::{Market, address, assert_fails};

#[test]
fn an_order_under_way_is_listed_and_unknown_and_a_refusal_holds_on_both_copies() {
    let mut market = Market::open(None);
    let second = market.restore_shop("second");
    let payment = json!({ "id": "w", "to": address(&market.customer), "amount": 7, "memo": "m" });
    market.strike_three(FaultKind::Pause);
    assert_fails(&market.shop.full, "/v1/payments", Some(payment.clone()), 504, "same id");
    market.reopen_shop(None, |_| {});
    let first = &market.shop.full;
    let list = first.get("/v1/payments").unwrap();
    assert_eq!(list["count"], 1);
    for field in ["id", "to", "amount", "memo"] {
        assert_eq!(list["orders"][0][field], payment[field]);
    }
    assert_fails(first, "/v1/payments/w", None, 504, "under way");
    assert_fails(&second.full, "/v1/payments/w", None, 504, "did not say");

    market.strike_three(FaultKind::Resume);
    market.wait_until("the repeat is refused", || {
        second.full.call("/v1/payments", Some(&payment)).unwrap().0 == 422
    });
    market.pay("deposit", &address(&market.shop), 10, "");
    market.wait_until("nothing waits", || first.get("/v1/payments").unwrap()["count"] == 0);
    market.await_balance(&market.shop, 10);
    assert_fails(&second.full, "/v1/payments/w", None, 404, "refused its last request");

    // The money is there now, but a mere repeat could be a late one.
    let (status, refused) = second.full.call("/v1/payments", Some(&payment)).unwrap();
    assert_eq!((status, &refused["code"]), (422, &json!("insufficient_funds")));
    let mut again = payment.clone();
    again["after_refusal"] = json!("1-00");
    assert_fails(first, "/v1/payments", Some(again.clone()), 400, "not one of its id's");

    // Once it is asked for again and paid, the other copy's old refusal is no answer.
    again["after_refusal"] = refused["refusal"].clone();
    let receipt = first.post("/v1/payments", &again).unwrap();
    let (status, found) = second.full.call("/v1/payments/w", None).unwrap();
    assert!(status == 504 || found["keys"] == receipt["keys"], "{status} {found}");
    assert_eq!(second.full.post("/v1/payments/w/cancel", &json!({})).unwrap()["paid"], true);
}

#[test]
fn a_request_that_arrives_after_its_cancel_pays_nothing_at_either_copy() {
    let market = Market::open(None);
    let second = market.restore_shop("second");
    market.pay("deposit", &address(&market.shop), 10, "");
    let derived = crate::derived_ids::request_id(&market.customer, "");
    for id in ["late", &derived] {
        let (path, to) = (format!("/v1/payments/{id}"), address(&market.customer));
        let cancelled = second.full.post(&format!("{path}/cancel"), &json!({})).unwrap();
        assert_eq!(cancelled["paid"], false);
        for copy in [&market.shop.full, &second.full] {
            let payment = json!({ "id": id, "to": to, "amount": 7 });
            assert_fails(copy, "/v1/payments", Some(payment), 422, "Nothing was paid");
            assert_eq!(copy.call(&path, None).unwrap().0, if id == "late" { 422 } else { 404 });
        }
    }
    market.await_balance(&market.shop, 10);
}

#[test]
fn a_cancellation_that_races_a_payment_tells_the_truth() {
    let market = Market::open(None);
    let (api, to) = (&market.customer.full, address(&market.shop));
    let mut paid = 0;
    for number in 0..40 {
        let payment = json!({ "id": number.to_string(), "to": to, "amount": 1 });
        let cancel = || api.post(&format!("/v1/payments/{number}/cancel"), &json!({})).unwrap();
        let (status, raced) = thread::scope(|scope| {
            let sent = scope.spawn(|| api.call("/v1/payments", Some(&payment)).unwrap().0);
            let raced = cancel();
            (sent.join().unwrap(), raced)
        });
        assert!(status == 200 || (status == 422 && raced["paid"] == false), "{status} {raced}");
        assert_eq!(cancel()["paid"], status == 200);
        paid += u64::from(status == 200);
    }
    market.await_balance(&market.shop, paid);
}

#[test]
fn a_proof_goes_from_the_payers_api_to_the_shops() {
    let market = Market::open(None);
    let (till, to) = (&market.shop.receive, address(&market.shop));
    let key = market.pay("a", &to, 7, "tea")["keys"][0].take();
    market.events(till, 1);
    let path = format!("/v1/proofs/{}", key.as_str().unwrap());
    let proof = market.customer.full.get(&path).unwrap();
    assert_eq!(
        till.post("/v1/proofs", &proof).unwrap(),
        json!({ "address": to, "amount": 7, "key": key, "memo": "tea", "final": true })
    );
    assert_fails(&market.shop.full, &path, None, 404, "no payment");
    assert_fails(till, "/v1/proofs", Some(json!({ "proof": "paid" })), 400, "not a whole");
}
