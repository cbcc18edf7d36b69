//! Only an id that really comes from its payment request can pay after a cancel.

use serde_json::{Value, json};
use thistle_bench::Served;
use thistle_money::Amount;
use thistle_wallet::PaymentUri;

use crate::market::{Market, address};

/// The id of the payee's request for 7 units.
pub fn request_id(payee: &Served, memo: &str) -> String {
    let (address, memo) = (address(payee).as_str().unwrap().parse().unwrap(), memo.into());
    PaymentUri { address, amount: Some(Amount(7)), memo, expires: None }.payment_id().unwrap()
}

/// Cancels the id, sends it, and asks again after that refusal. Returns the last status.
fn revive(market: &Market, id: &str, memo: &str) -> u16 {
    let api = &market.customer.full;
    assert_eq!(api.post(&format!("/v1/payments/{id}/cancel"), &json!({})).unwrap()["paid"], false);
    let mut payment = json!({ "id": id, "to": address(&market.shop), "amount": 7, "memo": memo });
    let (status, refused) = api.call("/v1/payments", Some(&payment)).unwrap();
    assert_eq!(status, 422);
    payment["after_refusal"] = refused.get("refusal").cloned().unwrap_or(Value::Null);
    api.call("/v1/payments", Some(&payment)).unwrap().0
}

#[test]
fn a_cancelled_id_of_the_users_own_never_pays_whatever_its_form() {
    let market = Market::open(None);
    let digits = "0123456789abcdef".repeat(2);
    let key = thistle_crypto::SecretKey::from_seed(&[1; 32]).public();
    for id in [format!("request-{digits}"), format!("payout-{digits}-12"), format!("ticket:{key}")]
    {
        assert_eq!(revive(&market, &id, ""), 422, "it paid after its cancel: {id}");
        // It stays open, since a request or a payout may have this very id.
        assert_eq!(market.customer.full.call(&format!("/v1/payments/{id}"), None).unwrap().0, 404);
        assert_eq!(revive(&market, &id, ""), 422, "it paid after its cancel: {id}");
    }
    let id = format!("request-{}", "1".repeat(32));
    let payment = json!({ "id": id, "to": address(&market.customer), "amount": 7 });
    let (_, short) = market.shop.full.call("/v1/payments", Some(&payment)).unwrap();
    assert_eq!((&short["code"], short.get("refusal")), (&json!("insufficient_funds"), None));
    for (asked, sent) in [("tea", "tea"), ("", "added by the payer")] {
        assert_eq!(revive(&market, &request_id(&market.shop, asked), sent), 200);
    }
    market.await_balance(&market.shop, 14);
}

#[test]
fn other_terms_under_a_cancelled_requests_id_leave_the_request_payable() {
    let market = Market::open(None);
    let id = request_id(&market.shop, "tea");
    assert_eq!(revive(&market, &id, "coffee"), 422);
    assert_eq!(revive(&market, &id, "tea"), 200, "the request is closed");
    market.await_balance(&market.shop, 7);
}
