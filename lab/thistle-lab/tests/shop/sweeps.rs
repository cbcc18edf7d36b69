//! Paying all through the API.

use serde_json::json;

use crate::market::{Market, address, assert_fails};

#[test]
fn all_is_paid_once_for_an_id_whatever_comes_later() {
    let market = Market::open(None);
    let (shop, to) = (&market.shop, address(&market.customer));
    let sweep = |id: &str, keep: u64| json!({ "id": id, "to": to, "keep": keep });
    market.await_balance(shop, 0);
    assert_fails(&shop.full, "/v1/sweeps", Some(sweep("first", 0)), 400, "nothing to send");
    market.pay("one", &address(shop), 900, "");
    market.await_balance(shop, 900);
    assert_eq!(shop.full.post("/v1/sweeps", &sweep("first", 200)).unwrap()["amount"], 700);
    market.pay("two", &address(shop), 50, "");
    market.await_balance(shop, 250);
    let copy = market.restore_shop("copy");
    market.await_balance(&copy, 250);
    for api in [&shop.full, &copy.full] {
        let repeat = api.post("/v1/sweeps", &sweep("first", 200)).unwrap();
        assert_eq!((&repeat["amount"], &repeat["repeated"]), (&json!(700), &json!(true)));
    }
    shop.full.post("/v1/payments", &json!({ "id": "given", "to": to, "amount": 10 })).unwrap();
    assert_fails(&shop.full, "/v1/sweeps", Some(sweep("given", 0)), 409, "a different payment");
    let body = sweep("last", 0);
    std::thread::scope(|scope| {
        for api in [&shop.full, &shop.full, &copy.full] {
            scope.spawn(|| assert_eq!(api.post("/v1/sweeps", &body).unwrap()["amount"], 240));
        }
    });
    market.await_balance(shop, 0);
}
