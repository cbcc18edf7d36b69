//! `unless_twin`: the wallet takes no order beside an equal one that its author had not seen.

use std::thread;

use serde_json::{Value, json};
use thistle_bench::Served;

use crate::market::{Market, address};

#[test]
fn of_equal_payments_that_meet_one_is_taken_and_the_others_keep_their_ids() {
    let mut market = Market::open(None);
    market.shop.stop().unwrap();
    market.shop =
        Served::start_limited(&market.fleet, 1, &market.shop_folder(), "till=32").unwrap();
    market.pay("float", &address(&market.shop), 50_000_000, "");
    market.await_balance(&market.shop, 50_000_000);
    let (till, to) = (market.shop.api("till").unwrap(), address(&market.customer));
    let pay = |id: &str, memo: &str, seen: Value| {
        let terms =
            json!({ "id": id, "to": to, "amount": 2_000_000, "memo": memo, "unless_twin": seen });
        till.call("/v1/payments", Some(&terms)).unwrap()
    };
    let answers = thread::scope(|scope| {
        let ask = |id| scope.spawn(move || pay(id, "", json!({})));
        ["a", "b", "c", "d", "e", "f", "g", "h"].map(ask).map(|it| it.join().unwrap())
    });
    let (paid, held): (Vec<_>, Vec<_>) =
        answers.into_iter().partition(|(status, _)| *status == 200);
    let [(_, first)] = &paid[..] else { panic!("{paid:?}") };
    for (status, answer) in held {
        assert_eq!((status, &answer["code"]), (409, &json!("twin")));
        assert_eq!(answer["twins"], json!([first["id"]]));
    }
    let id = first["id"].as_str().unwrap();
    assert_eq!(pay(id, "", json!({})).1["repeated"], true);
    assert_eq!(pay("worded", "other", json!({})).0, 200);

    let second = if id == "a" { "b" } else { "a" };
    let (status, receipt) = pay(second, "", json!({ "beside": [id] }));
    assert_eq!(status, 200, "{receipt}");
    let since = first["keys"][0].as_str().unwrap();
    assert_eq!(pay("third", "", json!({ "since": since })).1["twins"], json!([second]));
    let query = format!("/v1/twins?to={}&amount=2000000&since={since}", to.as_str().unwrap());
    assert_eq!(
        till.get(&query).unwrap(),
        json!({ "waiting": [], "sent": [second], "complete": true })
    );
    assert_eq!(pay("third", "", json!({ "since": receipt["keys"][0] })).0, 200);
    assert_eq!(pay("fourth", "", json!({ "since": "no key" })).0, 400);

    market.await_balance(&market.shop, 42_000_000);
    market.wait_until("only what was paid is charged", || {
        till.get("/v1/status").unwrap()["daily_left"] == 24_000_000
    });
}
