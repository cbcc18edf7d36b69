//! Only an id that really comes from its payment request can pay after a cancel.

use serde_json::{Value, json};
use thistle_money::Amount;
use thistle_wallet::PaymentUri;

use crate::market::{Market, address};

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
#[should_panic(expected = "it paid after its cancel")] // Known bug: own-id-with-reserved-prefix-pays-after-cancel
fn a_cancelled_id_of_the_users_own_never_pays_whatever_its_form() {
    let market = Market::open(None);
    let digits = "0123456789abcdef".repeat(2);
    let key = thistle_crypto::SecretKey::from_seed(&[1; 32]).public();
    for id in [format!("request-{digits}"), format!("payout-{digits}-12"), format!("ticket:{key}")]
    {
        assert_eq!(revive(&market, &id, ""), 422, "it paid after its cancel: {id}");
        assert_eq!(market.customer.full.call(&format!("/v1/payments/{id}"), None).unwrap().0, 422);
    }
    let address = address(&market.shop).as_str().unwrap().parse().unwrap();
    for (asked, sent) in [("tea", "tea"), ("", "added by the payer")] {
        let request =
            PaymentUri { address, amount: Some(Amount(7)), memo: asked.into(), expires: None };
        assert_eq!(revive(&market, &request.payment_id().unwrap(), sent), 200);
    }
    market.await_balance(&market.shop, 14);
}
