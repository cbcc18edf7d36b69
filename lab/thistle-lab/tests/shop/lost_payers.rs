//! What a server says of a payment that another copy made, and has not archived.

use std::time::Duration;

use serde_json::{Value, json};
use thistle_embed::local::unix_ms;
use thistle_fleet::Side;
use thistle_money::Amount;
use thistle_store::MemoryStore;
use thistle_wallet::{Clock, Config, Payment, Receipt, Wallet};

use crate::market::{LIMIT, Market, address};

/// Runs `work` in a copy of the shop's wallet, which does nothing more until it is run again.
fn run_copy<T>(market: &Market, disk: &MemoryStore, work: impl AsyncFnOnce(&Wallet) -> T) -> T {
    let (mut driver, mut host) = market.fleet.connect(Side::Main).unwrap();
    let config = Config { clock: Clock::Wall(unix_ms), restoring: true, ..Config::default() };
    let wallet = Wallet::open(
        host.client(),
        Box::new(disk.clone()),
        &thistle_bench::Served::seed(1),
        config,
    );
    let wallet = wallet.unwrap();
    let result = driver.block_on(&mut host, work(&wallet)).unwrap();
    wallet.flush().unwrap();
    wallet.close();
    result
}

/// A copy pays the id "w" while the shop is stopped. Only `disk` then says to whom.
fn pay_unarchived(disk: &MemoryStore) -> (Market, Receipt) {
    let mut market = Market::open(None);
    let to = address(&market.customer).as_str().unwrap().parse().unwrap();
    market.pay("deposit", &address(&market.shop), 20, "");
    market.await_balance(&market.shop, 20);
    let mut receipt = None;
    market.reopen_shop(None, |market| {
        receipt = Some(run_copy(market, disk, async |wallet| {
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
    let (market, Receipt { transaction, outputs, .. }) = pay_unarchived(&MemoryStore::new());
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
fn a_payment_that_is_archived_minutes_late_is_named_by_an_event() {
    let disk = MemoryStore::new();
    let (market, _) = pay_unarchived(&disk);
    let api = &market.shop.full;
    let has_event = |_: &_| api.get("/v1/status").unwrap()["last_event"] == 2;
    market.fleet.wait_until(Duration::from_secs(300), "it has an event", has_event).unwrap();
    run_copy(&market, &disk, async |wallet| wallet.sync().await.unwrap());
    let is_named = |_: &_| market.events(api, 2).iter().any(|event| event["payment_id"] == "w");
    let named = market.fleet.wait_until(Duration::from_secs(15), "it is named", is_named);
    named.expect("no event names it");
    let events = market.events(api, 3);
    let told = |event: &Value| json!([event["type"], event["amount"], event["key"]]);
    let key = &events[1]["key"];
    assert_eq!(
        Vec::from_iter(events[1..].iter().map(told)),
        [json!(["sent", 7, key]), json!(["named", 0, key])]
    );
    // A shop that changes copies skips the restored one's `sent`, which has the payee.
    let restored = market.restore_shop("restored");
    let has_name =
        |_: &_| market.events(&restored.full, 2).iter().any(|it| it["id"] == events[2]["id"]);
    let named = market.fleet.wait_until(LIMIT, "the restored copy names it", has_name);
    named.expect("another copy has no `named` event");
}
