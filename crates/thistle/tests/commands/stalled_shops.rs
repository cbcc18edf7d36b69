//! A shop's invoices of an earlier release, while a stalled cell hides one of that release's pages.

use std::collections::BTreeSet;

use serde_json::{Value, json};
use thistle_money::Amount;
use thistle_wallet::Terms;

use crate::old_shops::{Till, meanings};
use crate::stalled_payouts::Stall;
use crate::support::{TOKEN, wait_until};

/// A page that has only the terms of an invoice for one token.
fn page_with(reference: &str) -> Vec<u8> {
    let terms = Terms { amount: Some(Amount(TOKEN)), lifetime_s: None, created_unix_ms: 1 };
    borsh::to_vec(&vec![(6_u8, format!("invoice:{reference}"), terms.to_bytes())]).unwrap()
}

fn memos(events: &[Value], is_completion: bool) -> Vec<&str> {
    let wanted = events.iter().filter(|it| it["completes_invoice"] == is_completion);
    let mut memos = Vec::from_iter(wanted.map(|it| it["memo"].as_str().unwrap()));
    memos.sort();
    memos
}

#[test]
fn only_an_old_invoices_events_wait_for_a_hidden_page_and_each_invoice_is_then_completed_once() {
    let stall = Stall::new();
    let folder = &stall.folder;
    stall.write_old_pages(&[page_with("hidden"), page_with("old")]);
    let address = stall.begin_with_a_gap();
    let till = Till::serve(folder, "office");
    let invoice = json!({ "reference": "new", "amount": TOKEN }).to_string();
    wait_until("it is billed", || till.ask("POST /v1/invoices", &invoice)["reference"] == "new");
    let pay = |it| folder.run(&format!("wallet --dir donor send {address} 1 --memo invoice:{it}"));
    pay("old");
    wait_until("the sum does not wait", || {
        till.ask("GET /v1/invoices/old", "")["status"] == "paid"
    });
    pay("hidden");
    pay("new");
    let early = till.events(3);
    assert_eq!(memos(&early, false), ["invoice:hidden", "invoice:new"]);
    assert_eq!(memos(&early, true), ["invoice:new"]);
    assert_eq!(till.ask("GET /v1/status", "")["complete"], false);

    let _returned = stall.end();
    wait_until("the page is read", || till.ask("GET /v1/status", "")["complete"] == true);
    let events = till.events(6);
    assert_eq!(memos(&events, true), ["invoice:hidden", "invoice:new", "invoice:old"]);
    let ids = BTreeSet::from_iter(events.iter().map(|it| it["id"].as_str()));
    assert_eq!((events.len(), ids.len()), (6, 6));

    drop(till);
    std::fs::remove_dir_all(folder.path("office/shop/books")).unwrap();
    assert_eq!(meanings(&Till::serve(folder, "office").events(6)), meanings(&events));
}
