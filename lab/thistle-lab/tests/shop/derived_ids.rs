//! Only an id that really comes from its payment request can pay after a cancel.

use serde_json::{Value, json};
use thistle_bench::Served;
use thistle_money::{Amount, WalletKeys};
use thistle_wallet::PaymentUri;

use crate::market::{Market, address};

/// The id of the payee's request for 7 units.
pub fn request_id(payee: &Served, memo: &str) -> String {
    let (address, memo) = (address(payee).as_str().unwrap().parse().unwrap(), memo.into());
    PaymentUri { address, amount: Some(Amount(7)), memo, expires: None }.payment_id().unwrap()
}

/// The name that the customer's wallet gives the id's refusal with this number. The API tells none for an
/// id that only looks derived, but a caller may have it from 0.3.0, or from the request with that id.
fn refusal_name(market: &Market, id: &str, number: u32) -> String {
    let keys = WalletKeys::from_seed(&thistle_bench::Served::seed(0).0);
    let check =
        keys.view().derive("thistle/refusal-name", &(market.fleet.network().id(), id, number));
    format!("{number}-{}", hex::encode(&check.0[..12]))
}

/// Cancels the id, sends it, and asks again after that refusal. Returns the last status. Each refusal is
/// counted in `refusals`, so that the last is named even if the API keeps it back.
fn revive(market: &Market, id: &str, memo: &str, refusals: &mut u32) -> u16 {
    let api = &market.customer.full;
    assert_eq!(api.post(&format!("/v1/payments/{id}/cancel"), &json!({})).unwrap()["paid"], false);
    let mut payment = json!({ "id": id, "to": address(&market.shop), "amount": 7, "memo": memo });
    let (status, refused) = api.call("/v1/payments", Some(&payment)).unwrap();
    assert_eq!(status, 422);
    let last = Value::from(refusal_name(market, id, *refusals + 2));
    assert!(refused.get("refusal").is_none_or(|told| *told == last), "{refused} after {last}");
    payment["after_refusal"] = last;
    *refusals += 3;
    api.call("/v1/payments", Some(&payment)).unwrap().0
}

#[test]
fn a_cancelled_id_of_the_users_own_never_pays_whatever_its_form() {
    let market = Market::open(None);
    let digits = "0123456789abcdef".repeat(2);
    let key = thistle_crypto::SecretKey::from_seed(&[1; 32]).public();
    for id in [format!("request-{digits}"), format!("payout-{digits}-12"), format!("ticket:{key}")]
    {
        let refusals = &mut 0;
        assert_eq!(revive(&market, &id, "", refusals), 422, "it paid after its cancel: {id}");
        // It stays open, since a request or a payout may have this very id.
        assert_eq!(market.customer.full.call(&format!("/v1/payments/{id}"), None).unwrap().0, 404);
        assert_eq!(revive(&market, &id, "", refusals), 422, "it paid after its cancel: {id}");
    }
    let id = format!("request-{}", "1".repeat(32));
    let payment = json!({ "id": id, "to": address(&market.customer), "amount": 7 });
    let (_, short) = market.shop.full.call("/v1/payments", Some(&payment)).unwrap();
    assert_eq!((&short["code"], short.get("refusal")), (&json!("insufficient_funds"), None));
    for (asked, sent) in [("tea", "tea"), ("", "added by the payer")] {
        assert_eq!(revive(&market, &request_id(&market.shop, asked), sent, &mut 0), 200);
    }
    market.await_balance(&market.shop, 14);
}

#[test]
fn other_terms_under_a_cancelled_requests_id_leave_the_request_payable() {
    let market = Market::open(None);
    let (id, refusals) = (request_id(&market.shop, "tea"), &mut 0);
    assert_eq!(revive(&market, &id, "coffee", refusals), 422);
    assert_eq!(revive(&market, &id, "tea", refusals), 200, "the request is closed");
    market.await_balance(&market.shop, 7);
}
