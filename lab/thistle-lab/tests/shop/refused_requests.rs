//! Requests that are invalid or only look, and must change nothing.

use serde_json::json;

use crate::market::{FORTUNE, Market, address, assert_fails};
use crate::treasury::rows;

#[test]
fn no_route_ignores_a_field_of_its_query() {
    let market = Market::open(None);
    let (to, payer) = (address(&market.shop), &market.customer.full);
    for (path, body) in [
        ("/v1/payments", json!({ "id": "a", "to": to, "amount": 1 })),
        ("/v1/batch-payments", json!({ "id": "a", "recipients": rows(&to, [1]) })),
    ] {
        assert_fails(payer, &format!("{path}?mode=dry_run"), Some(body), 400, "takes no query");
    }
    let (_, described) = payer.call("/openapi.json", None).unwrap();
    for (path, methods) in described["paths"].as_object().unwrap() {
        for method in methods.as_object().unwrap().keys().filter(|_| path.starts_with("/v1/")) {
            let path = format!("{}?rehearse=true", path.replace(['{', '}'], ""));
            assert_fails(payer, &path, (method == "post").then(|| json!({})), 400, "query");
        }
    }
    market.await_balance(&market.customer, FORTUNE);
}

#[test]
fn a_query_that_is_not_utf_8_names_no_other_id() {
    let market = Market::open(None);
    let payer = &market.customer.full;
    market.pay("rückgabe-17", &address(&market.shop), 1, "");
    for (path, body) in [
        ("/v1/payment?id=", None),
        ("/v1/payment/cancel?id=", Some(json!({}))),
        ("/v1/payouts/file?id=", Some(json!({}))),
        ("/v1/invoice?reference=", None),
        ("/v1/address?memo=", None),
        ("/v1/history?search=", None),
    ] {
        assert_fails(payer, &format!("{path}r%FCckgabe-17"), body, 400, "UTF-8");
    }
    assert_eq!(payer.call("/v1/payment?id=r%C3%BCckgabe-17", None).unwrap().0, 200);
}

#[test]
fn only_a_name_that_is_in_use_keeps_its_double_from_being_cancelled() {
    let market = Market::open(None);
    let (to, payer) = (address(&market.shop), &market.customer.full);
    let payout = |id, mode, units| json!({ "id": id, "mode": mode, "rows": rows(&to, [units]) });
    let read = market.customer.api("read").unwrap();
    assert_fails(&read, "/v1/payouts", Some(payout("/a", "status", 1)), 404, "does not exist");
    assert_fails(payer, "/v1/payouts", Some(payout("/a", "pay", FORTUNE + 1)), 409, "add funds");
    let payment = json!({ "id": "/a", "to": "nobody", "amount": 1 });
    assert_fails(payer, "/v1/payments", Some(payment), 400, "address");
    let (status, answer) = payer.call("/v1/payments/a/cancel", Some(&json!({}))).unwrap();
    assert_eq!(status, 200, "{answer}");
    payer.post("/v1/payouts", &payout("/b", "pay", 1)).unwrap();
    assert_fails(payer, "/v1/payments/b/cancel", Some(json!({})), 400, "a proxy could");
}

#[test]
fn a_look_at_a_paid_payouts_name_answers_as_its_cancel_did() {
    let market = Market::open(None);
    let (to, payer) = (address(&market.shop), &market.customer.full);
    payer.post("/v1/payouts", &json!({ "id": "march", "rows": rows(&to, [1]) })).unwrap();
    assert_fails(payer, "/v1/payment/cancel?id=march", Some(json!({})), 409, "had paid 1 of");
    for api in [payer, &market.restore(0, "copy").full] {
        assert_fails(api, "/v1/payment?id=march", None, 409, "had paid 1 of");
    }
}
