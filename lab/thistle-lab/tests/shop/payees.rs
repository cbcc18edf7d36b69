//! What an outage must not cost: whom a payment went to, and an invoice's 201.

use serde_json::json;
use thistle_history::FaultKind;

use crate::market::{Market, address, assert_fails};

#[test]
fn a_payment_that_ends_in_the_background_is_named_at_another_copy() {
    let mut market = Market::open(None);
    let to = address(&market.customer);
    let payment = |id| json!({ "id": id, "to": to, "amount": 7 });
    market.pay("deposit", &address(&market.shop), 20, "");
    market.await_balance(&market.shop, 20);
    market.shop.full.post("/v1/payments", &payment("logs the deposit")).unwrap();
    let other = market.restore_shop("other");
    market.strike_three(FaultKind::Pause);
    assert_fails(&market.shop.full, "/v1/payments", Some(payment("w")), 504, "same id");
    market.reopen_shop(None, |market| market.strike_three(FaultKind::Resume));
    let api = &market.shop.full;
    market.wait_until("it is paid", || api.call("/v1/payments/w", None).unwrap().0 == 200);
    let is_known = |_: &_| {
        let events = market.events(&other.full, 0);
        events.iter().any(|event| event["payment_id"] == "w" && event["to"] == to)
    };
    let known =
        market.fleet.wait_until(std::time::Duration::from_secs(20), "it is known", is_known);
    known.expect("its payee is not in the log");
}

#[test]
fn a_conflict_leaves_the_201_to_the_invoices_maker() {
    let market = Market::open(None);
    let (api, terms) = (&market.shop.full, |amount| json!({ "reference": "a", "amount": amount }));
    market.strike_three(FaultKind::Pause);
    assert_fails(api, "/v1/invoices", Some(terms(1)), 503, "repeat");
    market.strike_three(FaultKind::Resume);
    let statuses =
        [2, 1, 1].map(|amount| api.call("/v1/invoices", Some(&terms(amount))).unwrap().0);
    assert_eq!(statuses, [409, 201, 200], "nobody got the 201");
}
