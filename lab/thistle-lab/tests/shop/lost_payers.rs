//! What a server says of a payment that another copy made before it lost its disk.

use std::time::Duration;

use serde_json::{Value, json};
use thistle_money::Amount;
use thistle_wallet::{Payment, Receipt};

use crate::market::{Market, address};

/// A copy pays the id "w" while the shop is stopped, and is gone with its disk at once.
fn pay_and_vanish() -> (Market, Receipt) {
    let mut market = Market::open(None);
    let to = address(&market.customer).as_str().unwrap().parse().unwrap();
    market.pay("deposit", &address(&market.shop), 20, "");
    market.await_balance(&market.shop, 20);
    let mut receipt = None;
    market.reopen_shop(None, |market| {
        receipt = Some(market.run_copy(1, async |wallet| {
            wallet.sync().await.unwrap();
            let payment = Payment { id: Some("w".into()), ..Payment::to(to, Amount(7)) };
            wallet.send(payment).await.unwrap()
        }));
    });
    market.await_balance(&market.shop, 13);
    (market, receipt.unwrap())
}

#[test]
fn an_id_whose_payer_lost_its_disk_is_told_as_paid() {
    let (market, Receipt { transaction, outputs, .. }) = pay_and_vanish();
    let mut answer = (0, Value::Null);
    let is_known = |_: &_| {
        answer = market.shop.full.call("/v1/payments/w", None).unwrap();
        answer.0 != 504
    };
    let known = market.fleet.wait_until(Duration::from_secs(30), "it is known", is_known);
    known.expect("it stays unknown");
    let keys = [outputs[0].key];
    let paid = json!({ "id": "w", "amount": 7, "transaction": transaction, "keys": keys, "repeated": true });
    assert_eq!(answer, (200, paid));
}

#[test]
fn the_one_event_of_a_payment_whose_payer_lost_its_disk_names_it_at_every_copy() {
    let (market, Receipt { outputs, .. }) = pay_and_vanish();
    let to = address(&market.customer);
    for copy in [&market.shop, &market.restore_shop("restored")] {
        market.await_balance(copy, 13);
        let told =
            |it: &Value| json!([it["type"], it["amount"], it["key"], it["payment_id"], it["to"]]);
        let events = Vec::from_iter(market.events(&copy.full, 2)[1..].iter().map(told));
        assert_eq!(events, [json!(["sent", 7, outputs[0].key, "w", to])]);
    }
}
