//! A reader that switches copies misses nothing, and a part of an export never passes for the whole.

use std::io::{Read, Write};
use std::net::TcpStream;

use serde_json::{Value, json};
use thistle_wallet::Place;

use crate::market::{Market, address};

/// The page, with the number of events behind its cursor in the place of that.
pub fn counted(page: &Value) -> Value {
    let mut page = page.clone();
    page["next"] = json!(Place::count_in(page["next"].as_u64().unwrap()));
    page
}

#[test]
fn a_cursor_is_refused_where_other_payments_are_behind_it() {
    let market = Market::open(None);
    for id in ["a", "b"] {
        market.pay(id, &address(&market.shop), 7, "");
    }
    let (shop, other) = (&market.shop.full, &market.customer.full);
    market.events(shop, 2);
    market.events(other, 2);
    let next = shop.get("/v1/events?limit=1").unwrap()["next"].take();
    assert_eq!(shop.get("/v1/status").unwrap()["next"], shop.get("/v1/events").unwrap()["next"]);
    let path = format!("/v1/events?after={next}");
    assert_eq!(shop.get(&path).unwrap()["events"][0]["sequence"], json!(2));
    assert_eq!(other.call_raw(&path, None).unwrap().0, 409, "it takes the cursor");
    assert_eq!(shop.call_raw("/v1/history.csv?after=3", None).unwrap().0, 409);
}

#[test]
fn an_export_to_a_proxy_that_has_no_chunks_states_its_length() {
    let market = Market::open(None);
    market.pay("a", &address(&market.shop), 7, "é");
    market.events(&market.shop.full, 1);
    let token = std::fs::read_to_string(market.shop_folder().join("shop/read.token")).unwrap();
    let mut link = TcpStream::connect(market.shop.full.url.trim_start_matches("http://")).unwrap();
    write!(link, "GET /v1/history.csv HTTP/1.0\r\nAuthorization: Bearer {}\r\n\r\n", token.trim())
        .unwrap();
    let mut answer = String::new();
    link.read_to_string(&mut answer).unwrap();
    let (head, body) = answer.split_once("\r\n\r\n").unwrap();
    assert_eq!(body.lines().count(), 2, "{answer}");
    let length = format!("content-length: {}", body.len());
    assert!(head.lines().any(|line| line == length), "a close would end it");
}
