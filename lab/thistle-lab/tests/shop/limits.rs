//! Tokens with a daily limit.

use std::thread;

use serde_json::{Value, json};
use thistle_bench::{Api, Served};
use thistle_history::FaultKind;

use crate::market::{FORTUNE, Market, address};
use crate::treasury::rows;

/// Serves the customer anew, with a token that may pay 100 base units.
pub fn restart(market: &mut Market, meanwhile: impl FnOnce(&std::path::Path)) -> Api {
    market.customer.stop().unwrap();
    let folder = market.shop_folder().with_file_name("customer");
    meanwhile(&folder);
    market.customer = Served::start_limited(&market.fleet, 0, &folder, "clerk=0.0001").unwrap();
    market.customer.api("clerk").unwrap()
}

pub fn pay(api: &Api, id: &str, to: &Value, amount: u64) -> u16 {
    let terms = json!({ "id": id, "to": to, "amount": amount, "check_first": true });
    api.call("/v1/payments", Some(&terms)).map_or(0, |(status, _)| status)
}

pub fn left(api: &Api) -> Value {
    api.get("/v1/status").unwrap()["daily_left"].take()
}

#[test]
fn no_race_repeat_payout_or_lost_store_gets_past_a_limit() {
    let mut market = Market::open(None);
    let (to, clerk) = (&address(&market.shop), &restart(&mut market, |_| {}));
    let answers = thread::scope(|scope| {
        let racer =
            |number: usize| scope.spawn(move || pay(clerk, &(number / 3).to_string(), to, 30));
        std::array::from_fn::<_, 30, _>(racer).map(|it| it.join().unwrap())
    });
    assert!(answers.chunks(3).all(|it| it == [200; 3] || it == [403; 3]), "{answers:?}");
    assert_eq!(left(clerk), 10);
    for (path, list, fits) in [("/v1/payouts", "rows", 3), ("/v1/batch-payments", "recipients", 5)]
    {
        let terms = |last| json!({ "id": list, list: rows(to, [1, last]) });
        assert_eq!(clerk.call(path, Some(&terms(10))).unwrap().1["code"], "over_limit");
        (0..2).for_each(|_| _ = clerk.post(path, &terms(fits)).unwrap());
    }
    market.pay("the owner's", to, 1000, "");

    let clerk = &restart(&mut market, |folder| {
        for lost in ["store", "shop/books"] {
            std::fs::remove_dir_all(folder.join(lost)).unwrap();
        }
    });
    market.await_balance(&market.customer, FORTUNE - 1100);
    let paid = answers.iter().position(|status| *status == 200).unwrap() / 3;
    assert_eq!([pay(clerk, "new", to, 1), pay(clerk, &paid.to_string(), to, 30)], [403, 200]);
    market.await_balance(&market.shop, 1100);
}

#[test]
fn a_waiting_payment_counts_across_a_restart_until_it_is_cancelled() {
    let mut market = Market::open(None);
    let (to, clerk) = (&address(&market.shop), &restart(&mut market, |_| {}));
    market.await_balance(&market.customer, FORTUNE);
    market.strike_three(FaultKind::Pause);
    let clerk = &thread::scope(|scope| {
        scope.spawn(|| assert_ne!(pay(clerk, "waits", to, 70), 200));
        market.wait_until("it waits", || clerk.get("/v1/payments").unwrap()["count"] == 1);
        restart(&mut market, |_| {})
    });
    assert_eq!([pay(clerk, "other", to, 31), pay(clerk, "waits", to, 101)], [403; 2]);
    thread::scope(|scope| {
        let cancel = scope.spawn(|| clerk.post("/v1/payments/waits/cancel", &json!({})).unwrap());
        market.wait_until("the cancel is stored", || {
            clerk.get("/v1/payments").unwrap()["orders"][0]["waiting"] == "refusal"
        });
        assert_eq!(pay(clerk, "other", to, 31), 403);
        market.strike_three(FaultKind::Resume);
        assert_eq!(cancel.join().unwrap()["paid"], false);
    });
    assert_eq!([pay(clerk, "waits", to, 70), pay(clerk, "other", to, 100)], [422, 200]);
    assert_eq!(left(clerk), 0);
    market.await_balance(&market.shop, 100);
}
