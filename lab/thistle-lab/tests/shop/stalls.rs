//! What a shop's servers do while a cell that holds its log is stalled.

use std::collections::BTreeMap;
use std::time::Duration;

use serde_json::{Value, json};
use thistle_bench::Served;
use thistle_crypto::{PublicKey, SecretKey};
use thistle_fleet::Side;
use thistle_history::FaultKind;
use thistle_money::{Address, Amount, WalletKeys};
use thistle_protocol::position_of;

use crate::market::{FORTUNE, Market, address, assert_fails, copy_folder};

fn homes(market: &Market, wallet: u8) -> [Address; 3] {
    let view = WalletKeys::from_seed(&Served::seed(wallet).0).view().clone();
    let secret = view.derive("thistle/log", &market.fleet.network().id());
    thistle_log::Keys { secret, owner: view.public().spend, signer: None }.homes()
}

/// The inbox and its spare.
fn inboxes(market: &Market, wallet: u8) -> [Address; 2] {
    let keys = WalletKeys::from_seed(&Served::seed(wallet).0);
    let inbox = keys.view().address(market.fleet.network().id()).inbox_key();
    [inbox, thistle_client::spare_inbox(&inbox).1].map(|key| Address::of(&key))
}

/// Three nodes of the group of an address.
fn three_at(market: &Market, address: Address) -> Vec<PublicKey> {
    let group = market.fleet.roster().group(position_of(&address));
    group.members()[..3].iter().map(|seat| seat.key).collect()
}

fn count_stalled(market: &Market, addresses: &[Address], lost: &[PublicKey]) -> usize {
    let roster = market.fleet.roster();
    let is_stalled = |address: &&Address| {
        let group = roster.group(position_of(address));
        lost.iter().filter(|node| group.contains(node)).count() >= 3
    };
    addresses.iter().filter(is_stalled).count()
}

/// A wallet, and for two of its homes three nodes whose loss stalls that one. Even together they spare its
/// inboxes, its third home and the customer's first coin, and the first three spare the customer's log.
fn scene(market: &Market) -> (u8, [Vec<PublicKey>; 2]) {
    let genesis = Served::genesis_outputs(&[Amount(FORTUNE)])[0].key.address();
    let scenes =
        (2..=u8::MAX).flat_map(|wallet| [[0, 1], [1, 2], [2, 0]].map(|pair| (wallet, pair)));
    let mut scenes = scenes.filter_map(|(wallet, pair)| {
        let own = homes(market, wallet);
        let lost = pair.map(|home| three_at(market, own[home]));
        let both = lost.concat();
        let spared = [&inboxes(market, wallet)[..], &[genesis]].concat();
        (lost.iter().all(|three| count_stalled(market, &own, three) == 1)
            && count_stalled(market, &own, &both) == 2
            && count_stalled(market, &spared, &both) == 0
            && count_stalled(market, &homes(market, 0), &both) <= 1)
            .then_some((wallet, lost))
    });
    scenes.next().unwrap()
}

/// Waits until the nodes list a stalled cell at so many of `addresses`, and `hearers` have heard.
fn await_listing(market: &Market, addresses: &[Address], count: usize, hearers: &[&Served]) {
    let (mut driver, mut host) = market.fleet.connect(Side::Main).unwrap();
    market.wait_until("the cells are listed", || {
        let client = host.client().with_patience(Duration::from_secs(1));
        let key = SecretKey::from_seed(&client.random_bytes()).public();
        let _ = driver.block_on(&mut host, client.peek(key)).unwrap();
        addresses.iter().filter(|it| client.stalls().contains(it)).count() == count
    });
    hearers.iter().for_each(|served| drop(served.full.get("/v1/balance").unwrap()));
}

fn bill(served: &Served, reference: &str) -> Value {
    let terms = json!({ "reference": reference, "amount": 10 });
    let invoice = served.full.post("/v1/invoices", &terms).unwrap();
    assert!(invoice["backed_up"] == true && invoice["uri"].is_string(), "{invoice}");
    invoice
}

fn pay(market: &Market, shop: &Served, reference: &str, amount: u64) {
    let memo = format!("invoice:{reference}");
    market.pay(&format!("{amount} for {reference}"), &address(shop), amount, &memo);
}

/// The id that completes each invoice, once `count` have one. It asks nothing that makes the server look.
fn completions(market: &Market, served: &Served, count: usize) -> BTreeMap<String, Value> {
    let mut found = Vec::new();
    market.wait_until("the invoices are completed", || {
        let events = served.full.get("/v1/events").unwrap()["events"].take();
        let events = events.as_array().unwrap().iter().filter(|it| it["completes_invoice"] == true);
        found = events.map(|it| (it["memo"].to_string(), it["id"].clone())).collect();
        found.len() >= count
    });
    let by_memo = BTreeMap::from_iter(found.clone());
    assert_eq!((found.len(), by_memo.len()), (count, count), "one is completed again: {found:?}");
    by_memo
}

fn status(market: &Market, served: &Served, reference: &str) -> Value {
    let mut invoice = Value::Null;
    market.wait_until("the status is known", || {
        invoice = served.full.get(&format!("/v1/invoices/{reference}")).unwrap();
        invoice["status"] != "unknown"
    });
    invoice["status"].take()
}

#[test]
fn beside_a_stalled_home_every_server_bills_and_tells_of_each_sale_whatever_it_has_been_through() {
    let market = Market::with_nodes(30, None);
    let (wallet, [lost, _]) = scene(&market);
    let mut first = market.restore(wallet, "seller/first");
    pay(&market, &first, "parts", 4);
    market.events(&first.full, 1);
    for reference in ["parts", "old", "unpaid"] {
        bill(&first, reference);
    }
    pay(&market, &first, "old", 10);
    let before = completions(&market, &first, 1);
    // What a kill would leave.
    let folder = market.shop_folder();
    copy_folder(&folder.join("first"), &folder.join("killed"));
    first.stop().unwrap();
    let mut first = market.restore(wallet, "seller/first");

    market.fleet.strike(FaultKind::Kill, &lost).unwrap();
    // Its first write since a clean restart comes before the cell is listed, and so does another restart.
    bill(&first, "early");
    first.stop().unwrap();
    std::fs::remove_dir_all(folder.join("first/store")).unwrap();
    let copies = ["seller/first", "seller/killed", "restored"].map(|it| market.restore(wallet, it));
    await_listing(&market, &homes(&market, wallet), 1, &[&market.customer]);
    pay(&market, &copies[0], "parts", 6);
    pay(&market, &copies[0], "early", 10);
    for (number, copy) in copies.iter().enumerate() {
        bill(copy, &number.to_string());
        pay(&market, copy, &number.to_string(), 10);
    }
    let told = completions(&market, &copies[0], 6);
    assert!(before.iter().all(|(memo, id)| told[memo] == *id), "another event completes it");
    for copy in &copies {
        assert_eq!(completions(&market, copy, 6), told);
        assert_eq!(status(&market, copy, "unpaid"), "open");
        assert_fails(&copy.full, "/v1/invoices/never", None, 404, "no invoice");
        market
            .wait_until("it has all", || copy.full.get("/v1/status").unwrap()["complete"] == true);
    }

    market.fleet.strike(FaultKind::Restart, &lost).unwrap();
    market.wait_until("the fleet has settled", || market.fleet.is_settled());
    for copy in &copies {
        assert_eq!(status(&market, copy, "unpaid"), "open");
        assert_eq!(completions(&market, copy, 6), told);
    }
}

#[test]
fn a_standby_that_was_away_for_one_stall_denies_no_invoice_in_the_next() {
    let market = Market::with_nodes(30, None);
    let (wallet, [first_lost, second_lost]) = scene(&market);
    let mut standby = market.restore(wallet, "standby");
    bill(&standby, "before");
    standby.stop().unwrap();
    let mut first = market.restore(wallet, "first");
    market.fleet.strike(FaultKind::Kill, &first_lost).unwrap();
    let made = bill(&first, "during");
    first.stop().unwrap();
    market.fleet.strike(FaultKind::Restart, &first_lost).unwrap();
    market.wait_until("the fleet has settled", || market.fleet.is_settled());

    market.fleet.strike(FaultKind::Kill, &second_lost).unwrap();
    let standby = market.restore(wallet, "standby");
    bill(&standby, "after");
    let other_terms = json!({ "reference": "during", "amount": 11 });
    for copy in [&standby, &market.restore(wallet, "restored")] {
        let found = copy.full.get("/v1/invoices/during").unwrap();
        assert_eq!(found["created_unix_ms"], made["created_unix_ms"]);
        assert_fails(
            &copy.full,
            "/v1/invoices",
            Some(other_terms.clone()),
            409,
            "for 10 base units",
        );
    }
}

#[test]
fn with_two_homes_stalled_a_server_tells_of_sales_and_says_that_all_else_is_unknown() {
    let market = Market::with_nodes(30, None);
    let (wallet, lost) = scene(&market);
    let shop = market.restore(wallet, "shop");
    for reference in ["sold", "unpaid"] {
        bill(&shop, reference);
    }
    market.fleet.strike(FaultKind::Kill, &lost.concat()).unwrap();
    await_listing(&market, &homes(&market, wallet), 2, &[&market.customer, &shop]);
    pay(&market, &shop, "sold", 10);
    let told = completions(&market, &shop, 1);
    assert_eq!(status(&market, &shop, "sold"), "paid");
    assert_eq!(shop.full.get("/v1/invoices/unpaid").unwrap()["status"], "unknown");
    let proof = format!("/v1/proofs/{}", SecretKey::from_seed(&[1; 32]).public());
    for path in ["/v1/invoices/never", "/v1/invoices?after=never", &proof] {
        assert_eq!(shop.full.call(path, None).unwrap().0, 503, "{path}");
    }
    for path in ["/v1/balance", "/v1/status", "/v1/invoices"] {
        assert_eq!(shop.full.get(path).unwrap()["complete"], false, "{path}");
    }

    market.fleet.strike(FaultKind::Restart, &lost.concat()).unwrap();
    assert_eq!(status(&market, &shop, "unpaid"), "open");
    assert_fails(&shop.full, &proof, None, 404, "no payment");
    assert_eq!(completions(&market, &market.restore(wallet, "restored"), 1), told);
}

#[test]
fn beside_a_stalled_inbox_a_server_still_knows_which_invoices_and_proofs_it_has() {
    let market = Market::with_nodes(30, None);
    let scene = (2..=u8::MAX).find_map(|wallet| {
        let lost = three_at(&market, inboxes(&market, wallet)[0]);
        (count_stalled(&market, &homes(&market, wallet), &lost) == 0).then_some((wallet, lost))
    });
    let (wallet, lost) = scene.unwrap();
    market.fleet.strike(FaultKind::Kill, &lost).unwrap();
    let shop = market.restore(wallet, "shop");
    market.wait_until("the stall is listed", || {
        shop.full.get("/v1/balance").unwrap()["has_stalled_records"] == true
    });
    bill(&shop, "new");
    assert_eq!(shop.full.get("/v1/invoices/new").unwrap()["status"], "unknown");
    assert_fails(&shop.full, "/v1/invoices/never", None, 404, "no invoice");
    let proof = format!("/v1/proofs/{}", SecretKey::from_seed(&[1; 32]).public());
    assert_fails(&shop.full, &proof, None, 404, "no payment");
}

/// A market with a payee, and the nodes without which both its inboxes stall, and the customer can still pay.
fn with_a_payee_to_lose() -> (Market, u8, Value, Vec<PublicKey>) {
    let market = Market::with_nodes(30, None);
    let genesis = Served::genesis_outputs(&[Amount(FORTUNE)])[0].key.address();
    let spared = [&inboxes(&market, 0)[..], &[genesis]].concat();
    let mut scenes = (2..=u8::MAX).filter_map(|wallet| {
        let mut lost = inboxes(&market, wallet).map(|inbox| three_at(&market, inbox)).concat();
        lost.sort();
        lost.dedup();
        (count_stalled(&market, &spared, &lost) == 0
            && count_stalled(&market, &homes(&market, 0), &lost) <= 1)
            .then_some((wallet, lost))
    });
    let (payee, lost) = scenes.next().unwrap();
    let to = address(&market.restore(payee, "payee"));
    market.await_balance(&market.customer, FORTUNE);
    (market, payee, to, lost)
}

fn becomes_overdue(market: &Market) -> bool {
    let patience = Duration::from_secs(180);
    let health = || market.customer.full.call("/health", None).unwrap().1.to_string();
    market
        .fleet
        .wait_until(patience, "it is overdue", |_| health().contains("over a minute"))
        .is_ok()
}

#[test]
fn a_server_is_not_well_while_a_payee_is_untold_for_over_a_minute() {
    let (market, _, to, lost) = with_a_payee_to_lose();
    market.fleet.strike(FaultKind::Kill, &lost).unwrap();
    let payment = json!({ "id": "untold", "to": to, "amount": 7 });
    assert_eq!(market.customer.full.call("/v1/payments", Some(&payment)).unwrap().0, 504);
    assert!(becomes_overdue(&market), "it is called well");
}

#[test]
fn nor_while_the_row_of_a_payout_waits_for_as_long() {
    let (market, _, to, lost) = with_a_payee_to_lose();
    market.fleet.strike(FaultKind::Kill, &lost).unwrap();
    let payout = json!({ "id": "wages", "rows": [{ "to": to, "amount": 7 }] });
    let (status, answer) = market.customer.full.call("/v1/payouts", Some(&payout)).unwrap();
    assert_eq!(status, 504, "{answer}");
    assert!(becomes_overdue(&market), "it is called well");
}

#[test]
fn a_server_is_not_well_while_a_payment_waits_for_over_a_minute_but_goes_on_serving() {
    let (market, payee, to, lost) = with_a_payee_to_lose();
    let (payer, health) = (&market.customer.full, |path| market.customer.full.call(path, None));
    market.fleet.strike(FaultKind::Kill, &lost).unwrap();
    await_listing(&market, &inboxes(&market, payee), 2, &[&market.customer]);
    market.wait_until("it is well", || health("/health").unwrap().0 == 200);

    let payment = json!({ "id": "waits", "to": to, "amount": 7 });
    assert_eq!(payer.call("/v1/payments", Some(&payment)).unwrap().0, 504);
    let is_overdue = |_: &_| health("/health").unwrap().1.to_string().contains("over a minute");
    market.fleet.wait_until(Duration::from_secs(180), "it is overdue", is_overdue).unwrap();
    assert_eq!(health("/health").unwrap().0, 503);
    market.wait_until("it serves", || health("/health?only=serving").unwrap().0 == 200);

    market.fleet.strike(FaultKind::Restart, &lost).unwrap();
    market.wait_until("it is well again", || health("/health").unwrap().0 == 200);
}
