//! Deliveries to a receiver on loopback, whose answers the test chooses.

use std::collections::HashMap;
use std::io::{BufRead, BufReader, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::time::{Duration, Instant};

use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use hmac::{Hmac, KeyInit, Mac};
use serde_json::{Value, json};
use thistle_bench::Served;

use crate::cursors::counted;
use crate::market::{LIMIT, Market, address, copy_folder};

struct Post {
    stream: TcpStream,
    id: String,
    login: Option<String>,
    page: Value,
}

impl Post {
    /// The next post, whose signature must be good.
    fn take(market: &Market, listener: &TcpListener) -> Self {
        let mut accepted = None;
        market.wait_until("the webhook is called", || {
            accepted = listener.accept().ok();
            accepted.is_some()
        });
        let (stream, _) = accepted.unwrap();
        stream.set_read_timeout(Some(LIMIT)).unwrap();
        let mut reader = BufReader::new(&stream);
        let mut lines =
            reader.by_ref().lines().map(Result::unwrap).take_while(|line| !line.is_empty());
        assert_eq!(lines.next().unwrap(), "POST /hook HTTP/1.1");
        let header = |line: String| {
            line.split_once(": ").map(|(name, value)| (name.to_lowercase(), value.to_owned()))
        };
        let headers: HashMap<_, _> = lines.filter_map(header).collect();
        let mut body = String::new();
        reader.take(headers["content-length"].parse().unwrap()).read_to_string(&mut body).unwrap();

        let secret =
            std::fs::read_to_string(market.shop_folder().join("shop/webhook.secret")).unwrap();
        let key = STANDARD.decode(secret.trim().strip_prefix("whsec_").unwrap()).unwrap();
        let tag =
            STANDARD.decode(headers["webhook-signature"].strip_prefix("v1,").unwrap()).unwrap();
        let signed = format!("{}.{}.{body}", headers["webhook-id"], headers["webhook-timestamp"]);
        Hmac::<sha2::Sha256>::new_from_slice(&key)
            .unwrap()
            .chain_update(signed)
            .verify_slice(&tag)
            .unwrap();
        Self {
            stream,
            id: headers["webhook-id"].clone(),
            login: headers.get("authorization").cloned(),
            page: serde_json::from_str(&body).unwrap(),
        }
    }

    fn answer(&mut self, status: &str) {
        write!(self.stream, "HTTP/1.1 {status}\r\nlocation: /moved\r\nconnection: close\r\ncontent-length: 0\r\n\r\n").unwrap();
    }
}

fn receiver() -> (TcpListener, Option<String>) {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    listener.set_nonblocking(true).unwrap();
    let url = Some(format!("http://{}/hook", listener.local_addr().unwrap()));
    (listener, url)
}

#[test]
fn a_post_is_signed_and_repeated_until_accepted_even_across_a_restart() {
    let (listener, url) = receiver();
    let mut market = Market::open(url.clone());
    let to = address(&market.shop);
    let webhook = |market: &Market| market.shop.full.get("/v1/status").unwrap()["webhook"].take();

    market.pay("first", &to, 1, "");
    let mut first = Post::take(&market, &listener);
    assert_eq!(
        counted(&first.page),
        json!({ "events": market.events(&market.shop.full, 1), "next": 1 })
    );
    market.pay("second", &to, 2, "");
    first.answer("500 Broken");
    for status in [Some("307 Moved"), None, Some("204 Accepted")] {
        let mut repeat = Post::take(&market, &listener);
        assert_eq!((&repeat.id, &repeat.page), (&first.id, &first.page));
        assert!(webhook(&market)["error"].is_string());
        status.inspect(|status| repeat.answer(status));
    }

    let unanswered = Post::take(&market, &listener);
    assert_eq!(
        (&unanswered.page["events"][0]["amount"], &counted(&unanswered.page)["next"]),
        (&json!(2), &json!(2))
    );
    market.reopen_shop(url, |_| {});
    let mut resumed = Post::take(&market, &listener);
    assert_eq!(resumed.page, unanswered.page);
    resumed.answer("200 OK");
    market.wait_until("all is delivered", || {
        webhook(&market) == json!({ "delivered": 2, "error": null })
    });
}

#[test]
fn an_event_keeps_its_one_id_through_a_restart_old_books_and_the_loss_of_everything() {
    let (listener, url) = receiver();
    let mut market = Market::open(None);
    let (to, books) = (address(&market.shop), market.shop_folder().join("shop/books"));
    let backup = market.shop_folder().join("backup");
    market.pay("1", &to, 1, "");
    market.events(&market.shop.full, 1);
    market.reopen_shop(url.clone(), |_| copy_folder(&books, &backup));
    let unanswered = Post::take(&market, &listener);
    for amount in [2, 3] {
        market.pay(&amount.to_string(), &to, amount, "");
        market.events(&market.shop.full, amount);
    }
    let events = market.events(&market.shop.full, 3);
    let ids = Vec::from_iter(events.iter().map(|event| event["id"].as_str().unwrap().to_owned()));
    assert_eq!(unanswered.id, ids[0]);

    let root = market.shop_folder();
    let lose = |name: &str| std::fs::remove_dir_all(root.join(name)).unwrap();
    let losses: [&dyn Fn(); 3] = [
        &|| {},
        &|| {
            lose("shop/books");
            copy_folder(&backup, &books);
        },
        &|| ["store", "shop/books"].into_iter().for_each(lose),
    ];
    for loss in losses {
        market.reopen_shop(url.clone(), |_| loss());
        let mut seen = [(); 3].map(|()| {
            let mut post = Post::take(&market, &listener);
            post.answer("200 OK");
            let [event] = &post.page["events"].as_array().unwrap()[..] else {
                panic!("not one event")
            };
            assert_eq!(event["id"], post.id);
            (event["amount"].as_u64(), post.id)
        });
        seen.sort();
        assert_eq!(seen.map(|(_, id)| id)[..], ids);
        market.wait_until("all is delivered", || {
            market.shop.full.get("/v1/status").unwrap()["webhook"]["delivered"] == 3
        });
    }
}

#[test]
fn a_receiver_can_ask_for_a_pause_or_for_no_more_posts() {
    let (listener, url) = receiver();
    let market = Market::open(url);
    market.pay("first", &address(&market.shop), 1, "");
    let mut first = Post::take(&market, &listener);
    let asked_at = Instant::now();
    first.answer("429 Slow Down\r\nretry-after: 3");
    Post::take(&market, &listener).answer("410 Gone");
    assert!(asked_at.elapsed() >= Duration::from_secs(3));
    market.wait_until("the status says that posts have stopped", || {
        market.shop.full.get("/v1/status").unwrap()["webhook"]
            .to_string()
            .contains("until a restart")
    });
}

#[test]
fn pages_keep_the_order_and_no_id_names_two_of_them() {
    let (listener, url) = receiver();
    let mut market = Market::open(None);
    let to = address(&market.shop);
    (1..=5).for_each(|amount| _ = market.pay(&amount.to_string(), &to, amount, ""));
    let events = market.events(&market.shop.full, 5);
    market.shop.stop().unwrap();
    market.shop = Served::start_paging(&market.fleet, 1, &market.shop_folder(), url, 2).unwrap();
    let mut refused = Post::take(&market, &listener);
    refused.answer("500 Broken");
    let ids = [(0, 2), (2, 4), (4, 5)].map(|(after, next)| {
        let mut post = Post::take(&market, &listener);
        assert_eq!(counted(&post.page), json!({ "events": events[after..next], "next": next }));
        post.answer("200 OK");
        post.id
    });
    assert!(ids[0] == refused.id && ids[0] != ids[1] && events[4]["id"] == ids[2], "{ids:?}");
    assert!(events[..4].iter().all(|event| ids.iter().all(|id| event["id"] != *id)));
}

#[test]
fn a_receiver_that_refuses_large_posts_gets_every_event_in_smaller_ones() {
    let mut market = Market::open(None);
    let to = address(&market.shop);
    let mut delivered = Vec::new();
    for (round, refusal) in (1..).zip([Some("413 Too Large"), Some("500 Broken"), None]) {
        market.reopen_shop(None, |_| {});
        (1..=6).for_each(|amount| _ = market.pay(&format!("{round}-{amount}"), &to, amount, ""));
        let (events, (listener, url)) = (market.events(&market.shop.full, 6 * round), receiver());
        market.shop.stop().unwrap();
        let folder = market.shop_folder();
        market.shop = Served::start_paging(&market.fleet, 1, &folder, url, 1000).unwrap();
        while delivered.len() < events.len() {
            let mut post = Post::take(&market, &listener);
            match post.page["events"].as_array().unwrap().clone() {
                small if small.len() <= 2 => {
                    post.answer("200 OK");
                    delivered.extend(small);
                }
                _ => refusal.into_iter().for_each(|status| post.answer(status)),
            }
        }
        assert_eq!(delivered, events);
        market.wait_until("its place is saved", || {
            market.shop.full.get("/v1/status").unwrap()["webhook"]["delivered"] == 6 * round
        });
    }
}

#[test]
fn the_login_in_a_url_is_percent_decoded() {
    let (listener, url) = receiver();
    let market = Market::open(url.map(|it| it.replace("//", "//sh%C3%B6p:p%40ss%2F@")));
    market.pay("first", &address(&market.shop), 1, "");
    let login = format!("Basic {}", STANDARD.encode("shöp:p@ss/"));
    assert_eq!(Post::take(&market, &listener).login, Some(login), "it is still encoded");
}
