//! What the API says while a cell is stalled.

use serde_json::{Value, json};
use thistle_bench::Served;
use thistle_crypto::PublicKey;
use thistle_history::FaultKind;
use thistle_money::{Address, WalletKeys};
use thistle_protocol::position_of;

use crate::market::{Market, address, assert_fails};

/// More than any wallet here writes.
const PAGES: u64 = 12;

/// Where [`records_of`] has the first page with records. A new server's very first page only takes a lease.
const FIRST_PAGE: usize = 2;

/// The addresses of a wallet's inbox, and then of its archive's places.
fn records_of(market: &Market, wallet: u8) -> Vec<Address> {
    let (keys, network) = (
        WalletKeys::from_seed(&thistle_bench::Served::seed(wallet).0),
        market.fleet.network().id(),
    );
    let page = |number: u64| {
        let tweak = keys.view().derive("thistle/lasting-slot", &(network, (1u8, number)));
        keys.secret_of(0, &tweak).public()
    };
    let inbox = keys.view().address(network).inbox_key();
    [inbox].into_iter().chain((0..PAGES).map(page)).map(|key| Address::of(&key)).collect()
}

/// Two wallets, and three nodes whose loss stalls only the first page of one and the inbox of the other.
fn scene(market: &Market) -> (u8, u8, Vec<PublicKey>) {
    let roster = market.fleet.roster();
    let group = |address: Address| roster.group(position_of(&address));
    let hit = |wallet, lost: &[PublicKey]| -> Vec<usize> {
        let is_hit = |address| lost.iter().all(|node| group(address).contains(node));
        let records = records_of(market, wallet).into_iter().enumerate();
        records.filter_map(|(at, address)| is_hit(address).then_some(at)).collect()
    };
    let scene = (2..=u8::MAX).find_map(|paged| {
        let members = group(records_of(market, paged)[FIRST_PAGE]);
        let lost = Vec::from_iter(members.members()[..3].iter().map(|seat| seat.key));
        let boxed = (2..=u8::MAX).find(|wallet| hit(*wallet, &lost) == [0])?;
        (hit(paged, &lost) == [FIRST_PAGE]).then_some((paged, boxed, lost))
    });
    scene.unwrap()
}

fn bill(served: &Served, reference: &str) -> Value {
    served.full.post("/v1/invoices", &json!({ "reference": reference, "amount": 10 })).unwrap()
}

#[test]
fn a_server_that_is_restored_beside_hidden_terms_completes_their_invoice_with_the_same_event() {
    let market = Market::with_nodes(30, None);
    let (paged, _, lost) = scene(&market);
    let first = market.restore(paged, "first");
    let invoice = bill(&first, "old");
    market.pay("old", &invoice["address"], 10, "invoice:old");
    let told = market.events(&first.full, 1);
    market.fleet.strike(FaultKind::Kill, &lost).unwrap();

    let restored = market.restore(paged, "restored");
    market.wait_until("the restored server has the payment, and lacks the terms", || {
        let balance = restored.full.get("/v1/balance").unwrap();
        balance["has_stalled_records"] == true
            && ["spendable", "frozen"].iter().any(|part| balance[part] == 10)
    });
    market.fleet.strike(FaultKind::Restart, &lost).unwrap();
    market.wait_until("the invoice is paid", || {
        restored.full.call("/v1/invoices/old", None).unwrap().1["status"] == "paid"
    });
    assert_eq!(market.events(&restored.full, 1), told);
}

/// The invoice, if the server has it.
fn find(served: &Served, reference: &str) -> Value {
    served.full.call(&format!("/v1/invoices/{reference}"), None).unwrap().1
}

#[test]
fn a_server_that_is_restored_beside_a_hidden_part_completes_its_invoice_with_the_same_event() {
    let market = Market::with_nodes(30, None);
    let (paged, _, lost) = scene(&market);
    let first = market.restore(paged, "first");
    market.pay("early part", &address(&first), 4, "invoice:a");
    market.events(&first.full, 1);
    bill(&first, "a");
    market.pay("rest", &address(&first), 6, "invoice:a");
    let told = market.events(&first.full, 3);
    market.fleet.strike(FaultKind::Kill, &lost).unwrap();

    let restored = market.restore(paged, "restored");
    market.wait_until("it has the second part", || {
        find(&restored, "a")["received"].as_u64() >= Some(6)
    });
    market.fleet.strike(FaultKind::Restart, &lost).unwrap();
    market.wait_until("the invoice is paid", || find(&restored, "a")["status"] == "paid");
    assert_eq!(market.events(&restored.full, 2).last(), told.last(), "another event completes it");
    assert_eq!(market.events(&restored.full, 3), told);
}

#[test]
fn a_store_that_is_rebuilt_beside_hidden_terms_has_no_copy_complete_their_invoice_again() {
    let market = Market::with_nodes(30, None);
    let (paged, _, lost) = scene(&market);
    let mut first = market.restore(paged, "seller/first");
    let invoice = bill(&first, "old");
    market.pay("old", &invoice["address"], 10, "invoice:old");
    let told = market.events(&first.full, 1);
    first.stop().unwrap();
    market.fleet.strike(FaultKind::Kill, &lost).unwrap();
    std::fs::remove_dir_all(market.shop_folder().join("first/store")).unwrap();

    let rebuilt = market.restore(paged, "seller/first");
    market
        .wait_until("the terms are archived again", || find(&rebuilt, "old")["backed_up"] == true);
    let restored = market.restore(paged, "restored");
    market.wait_until("the invoice is paid", || find(&restored, "old")["status"] == "paid");
    for copy in [&restored, &rebuilt] {
        assert_eq!(market.events(&copy.full, 1), told, "it is completed again");
    }
    market.fleet.strike(FaultKind::Restart, &lost).unwrap();
    for copy in [&restored, &rebuilt] {
        market.wait_until("it has read the page", || {
            copy.full.get("/v1/status").unwrap()["complete"] == true
        });
        assert_eq!(market.events(&copy.full, 1), told, "it is completed again");
    }
}

#[test]
fn a_page_in_a_hole_makes_invoices_and_proofs_unknown_and_an_inbox_in_one_does_not() {
    let market = Market::with_nodes(30, None);
    let (paged, boxed, lost) = scene(&market);
    let writer = market.restore(paged, "writer");
    bill(&writer, "hidden");
    let mut payment = market.pay("any", &address(&market.shop), 1, "");
    let proof = format!("/v1/proofs/{}", payment["keys"][0].take().as_str().unwrap());
    market.fleet.strike(FaultKind::Kill, &lost).unwrap();

    let (reader, boxed) = (market.restore(paged, "reader"), market.restore(boxed, "boxed"));
    for served in [&reader, &boxed] {
        market.wait_until("the hole is listed", || {
            served.full.get("/v1/balance").unwrap()["has_stalled_records"] == true
        });
    }
    let new = bill(&reader, "new");
    assert!(new["backed_up"] == true && new["uri"].is_string(), "{new}");
    for path in ["/v1/invoices/hidden", "/v1/invoices?after=hidden", &proof] {
        assert_fails(&reader.full, path, None, 503, "stalled cell");
    }
    for path in ["/v1/balance", "/v1/status", "/v1/invoices"] {
        assert_eq!(reader.full.get(path).unwrap()["complete"], false, "{path}");
    }
    for served in [&writer, &boxed] {
        assert_fails(&served.full, "/v1/invoices/never", None, 404, "no invoice");
        assert_fails(&served.full, &proof, None, 404, "no payment");
    }
    market.wait_until("the writer is sure of the other's invoice", || {
        writer.full.get("/v1/invoices/new").unwrap()["status"] == "open"
    });
}
