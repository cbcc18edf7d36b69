//! Ids and references that a path cannot carry through a proxy.

use serde_json::json;
use thistle_history::FaultKind;

use crate::market::{FORTUNE, Market, address, assert_fails};

fn encoded(name: &str) -> String {
    name.bytes().map(|byte| format!("%{byte:02X}")).collect()
}

#[test]
fn every_name_can_be_asked_after_in_a_query() {
    let market = Market::open(None);
    let (payer, till, to) = (&market.customer.full, &market.shop.receive, address(&market.shop));
    for name in ["W/27/8", "a//b", "/", "..", "../x", "a/cancel", "50%", "%2F", "a+b c&id=é?#"] {
        let post = |verb: &str, id: &str| {
            payer.post(&format!("/v1/payment/{verb}?id={}", encoded(id)), &json!({})).unwrap()
        };
        let path = format!("/v1/payment?id={}", encoded(name));
        assert_eq!(post("prepare", name), json!({ "id": name, "prepared": true }));
        assert_fails(payer, &path, None, 404, "no finished payment");
        let keys = market.pay(name, &to, 1, "")["keys"].take();
        assert_eq!(payer.get(&path).unwrap()["keys"], keys, "{name}");
        assert_eq!(post("cancel", name), json!({ "id": name, "paid": true }));

        let reference = format!("{name}.");
        till.call("/v1/invoices", Some(&json!({ "reference": reference }))).unwrap();
        let bill = till.get(&format!("/v1/invoice?reference={}", encoded(&reference))).unwrap();
        assert_eq!(bill["reference"], reference);
    }
    for query in ["", "?id=a&id=b", "?id=a&b", "?reference=a"] {
        assert_fails(payer, &format!("/v1/payment{query}"), None, 400, "takes one `id`");
    }
}

#[test]
fn no_path_that_a_proxy_has_tidied_says_that_a_paid_name_is_unpaid() {
    let mut market = Market::open(None);
    let (shop, customer) = (address(&market.shop), address(&market.customer));
    // What was sent, and what is left of it once it is decoded and its dots and slashes are resolved.
    let names = [("W/27/8", "W/27/8"), ("a//b", "a/b"), ("/c", "c"), ("x/../d", "d"), ("e/", "e")];
    for (count, (name, _)) in (1..).zip(names) {
        let till = &market.shop.full;
        till.call("/v1/invoices", Some(&json!({ "reference": name, "amount": 9 }))).unwrap();
        market.pay(&count.to_string(), &shop, 9, &format!("invoice:{name}"));
        market.await_balance(&market.shop, 8 * count + 1);
        till.post("/v1/payments", &json!({ "id": name, "to": customer, "amount": 1 })).unwrap();
    }
    for _ in 0..2 {
        let till = &market.shop.full;
        for (name, tidied) in names {
            for (path, body) in [
                (format!("/v1/payments/{tidied}"), None),
                (format!("/v1/payments/{tidied}/cancel"), Some(json!({}))),
                (format!("/v1/invoices/{tidied}"), None),
                (format!("/till/v1/payments/{}", encoded(name)), None),
            ] {
                let (status, answer) = till.call(&path, body.as_ref()).unwrap();
                assert_eq!((status, &answer["code"]), (400, &json!("no_such_path")), "{path}");
            }
            assert_eq!(till.get(&format!("/v1/payments/{}", encoded(name))).unwrap()["id"], name);
        }
        assert_fails(till, "/v1/payment?id=c", None, 404, "no finished payment");
        assert_fails(till, "/v1/payments/f", None, 404, "no finished payment");
        market.reopen_shop(None, |_| {});
    }
}

#[test]
fn a_bare_plus_is_called_unpaid_only_if_that_is_true_of_both_readings() {
    let market = Market::open(None);
    let (payer, till, to) = (&market.customer.full, &market.shop.full, address(&market.shop));
    let copy = market.restore(0, "copy");
    let empty = || Some(json!({}));
    market.pay("a+b", &to, 1, "");
    market.pay("c d", &to, 1, "");
    till.call("/v1/invoices", Some(&json!({ "reference": "a+b" }))).unwrap();
    let payout = json!({ "id": "e+f", "rows": [{ "to": to, "amount": 1 }] });
    payer.post("/v1/payouts", &payout).unwrap();
    market.await_balance(&copy, FORTUNE - 3);
    for api in [payer, &copy.full] {
        for (path, body) in [
            ("/v1/payment?id=a+b", None),
            ("/v1/payment/cancel?id=a+b", empty()),
            ("/v1/payments/c+d", None),
            ("/v1/payments/c+d/cancel", empty()),
            ("/v1/payment?id=e+f", None),
            ("/v1/payment/cancel?id=e+f", empty()),
            ("/v1/payouts/file?mode=status&id=e+f", empty()),
        ] {
            assert_fails(api, path, body, 400, "%2B");
        }
        // Generated clients write a space so.
        assert_eq!(api.get("/v1/payment?id=c+d").unwrap()["id"], "c d");
        assert_eq!(api.post("/v1/payment/cancel?id=c+d", &json!({})).unwrap()["paid"], true);
        assert_fails(api, "/v1/payment?id=a%20b", None, 404, "no finished payment");
        assert_fails(api, "/v1/payment?id=g+h", None, 404, "no finished payment");
    }
    for path in ["/v1/invoice?reference=a+b", "/v1/invoices?after=a+b"] {
        assert_fails(till, path, None, 400, "%2B");
    }

    // Its request may be late, in either spelling.
    assert_eq!(payer.post("/v1/payment/cancel?id=g+h", &json!({})).unwrap()["paid"], false);
    for id in ["g+h", "g h"] {
        let late = json!({ "id": id, "to": to, "amount": 1 });
        assert_fails(payer, "/v1/payments", Some(late), 422, "cancelled");
    }
}

#[test]
fn a_cancel_with_a_bare_plus_goes_on_after_an_outage_under_both_readings() {
    let mut market = Market::open(None);
    let to = address(&market.customer);
    market.pay("float", &address(&market.shop), 50, "");
    market.await_balance(&market.shop, 50);
    let payment = |id: &str| json!({ "id": id, "to": to, "amount": 1 });
    market.strike_three(FaultKind::Pause);
    let path = "/v1/payment/cancel?id=a+b";
    assert_fails(&market.shop.full, path, Some(json!({})), 504, "");
    market.reopen_shop(None, |market| market.strike_three(FaultKind::Resume));
    for id in ["a b", "a+b"] {
        assert_fails(&market.shop.full, "/v1/payments", Some(payment(id)), 422, "cancelled");
    }
}
