//! What the page has said stays true, whatever is lost on the way or at the server.

use std::fs;

use serde_json::json;
use thistle_bench::Api;
use thistle_history::FaultKind;

use crate::browser::Browser;
use crate::market::{Market, address, copy_folder};
use crate::page::send;
use crate::proxy::{Proxy, Sends};

/// The shop's page, at an address that outlasts its server. The shop has 50 tokens.
pub fn till(market: &Market) -> (Browser, Proxy) {
    market.pay("float", &address(&market.shop), 50_000_000, "float");
    let (browser, proxy) = (Browser::open(market), Proxy::start(&market.shop.full));
    browser.unlock(&Api::new(proxy.url.clone(), market.shop.full.token.clone()));
    browser.await_text("#spendable", "50");
    (browser, proxy)
}

/// The customer's request for 2 tokens, which has no memo.
pub fn request(market: &Market) -> String {
    let made = market.customer.full.get("/v1/address?amount=2000000").unwrap();
    made["uri"].as_str().unwrap().to_owned()
}

pub fn paste(browser: &Browser, request: &str, memo: &str) {
    browser.fill("#to", request);
    browser.await_value("amount", "2");
    browser.fill("#memo", memo);
}

#[test]
#[ignore = "needs chromium and chromedriver"]
fn another_payment_of_a_request_is_not_taken_for_one_that_was_lost() {
    let market = Market::open(None);
    let ((browser, proxy), request) = (till(&market), request(&market));
    proxy.treat(Sends::Answered502);
    paste(&browser, &request, "April");
    browser.click("#pay");
    browser.await_text("#send-result", "has not got this payment");
    let id = market.shop.full.get(&format!("/v1/request?text={}", escaped(&request))).unwrap();
    let march =
        json!({ "id": id["payment_id"], "to": request, "amount": 2_000_000, "memo": "March" });
    market.shop.full.post("/v1/payments", &march).unwrap();
    browser.await_text("#send-result", "2 tokens");
    assert!(!browser.text("#send-result").contains("Sent"), "April's is called sent");

    paste(&browser, &request, "May");
    browser.click("#pay");
    browser.await_text("#send-result", "paid before. Nothing more was sent");
    market.await_balance(&market.shop, 48_000_000);
}

fn escaped(text: &str) -> String {
    text.bytes().map(|byte| format!("%{byte:02x}")).collect()
}

#[test]
#[ignore = "needs chromium and chromedriver"]
fn orders_that_were_lost_with_the_store_are_unknown_until_cancelled() {
    let mut market = Market::open(None);
    let (browser, proxy) = till(&market);
    let (folder, backups) = (market.shop_folder(), tempfile::tempdir().unwrap());
    let backup = backups.path().join("shop");
    market.reopen_shop(None, |_| copy_folder(&folder, &backup));
    proxy.lead_to(Some(&market.shop.full));
    market.await_balance(&market.shop, 50_000_000);
    market.strike_three(FaultKind::Pause);
    for amount in ["3", "5"] {
        send(&browser, &market.customer, amount);
        browser.await_text("#send-result", "The wallet has this payment");
    }
    market.reopen_shop(None, |market| {
        market.strike_three(FaultKind::Resume);
        fs::remove_dir_all(&folder).unwrap();
        copy_folder(&backup, &folder);
    });
    proxy.lead_to(Some(&market.shop.full));
    // A round of the page ends before the next shows anything.
    for memo in ["one", "two"] {
        market.pay(memo, &address(&market.shop), 1_000_000, memo);
        browser.await_text("#history", memo);
    }
    assert!(!browser.text("#send-result").contains("The wallet has this"), "it is said to wait");
    browser.await_text("#send-result", "has not got this payment");
    market.wait_until("both have rows", || browser.count("#refused .order") == 2);
    // The page cannot tell a backup from a standby, whose first copy may come back and pay.
    assert!(!browser.text("#refused").contains("Not sent"), "an open id is called not sent");
    browser.await_text("#refused", "Unknown 3");
    browser.await_text("#refused", "Unknown 5");

    browser.click("#pay");
    browser.await_text("#send-result", "Sent 5 tokens");
    market.wait_until("one row is left", || browser.count("#refused .order") == 1);
    browser.click("#refused button");
    browser.await_text("#refused", "Not sent 3");
    browser.click("#refused button");
    assert_eq!(browser.text("#refused"), "");
    market.await_balance(&market.shop, 47_000_000);
}

#[test]
#[ignore = "needs chromium and chromedriver"]
fn an_older_refusal_at_a_backup_is_no_verdict_on_a_later_order() {
    let mut market = Market::open(None);
    let (browser, proxy) = till(&market);
    let (folder, backups) = (market.shop_folder(), tempfile::tempdir().unwrap());
    let backup = backups.path().join("shop");
    let made = market.customer.full.get("/v1/address?amount=60000000").unwrap();
    let ask = |outcome| {
        browser.fill("#to", made["uri"].as_str().unwrap());
        browser.await_value("amount", "60");
        browser.click("#pay");
        browser.await_text("#send-result", outcome);
    };
    ask("but the wallet has 50");
    market.reopen_shop(None, |_| copy_folder(&folder, &backup));
    proxy.lead_to(Some(&market.shop.full));
    market.pay("more", &address(&market.shop), 1_000_000, "more");
    browser.await_text("#spendable", "51");
    ask("but the wallet has 51");
    market.strike_three(FaultKind::Pause);
    ask("The wallet has this payment");
    market.reopen_shop(None, |market| {
        market.strike_three(FaultKind::Resume);
        fs::remove_dir_all(&folder).unwrap();
        copy_folder(&backup, &folder);
    });
    proxy.lead_to(Some(&market.shop.full));
    let said = || browser.text("#send-result");
    market.wait_until("the order is missed", || !said().contains("The wallet has this"));
    assert!(!said().contains("Not sent"), "an open order is called not sent");
    browser.await_text("#refused", "Unknown 60");
    assert!(!browser.text("#refused").contains("Not sent"), "the older refusal is shown");
}

#[test]
#[ignore = "needs chromium and chromedriver"]
fn the_history_follows_books_that_number_their_events_otherwise() {
    let market = Market::open(None);
    let ((browser, proxy), to) = (till(&market), address(&market.shop));
    send(&browser, &market.customer, "5");
    browser.await_text("#history", "−5");
    proxy.lead_to(None);
    market.pay("late", &to, 9_000_000, "late");
    market.await_balance(&market.shop, 54_000_000);

    // A rebuild may give any order, so the new server's answer is given the one that matters.
    let rebuilt = market.restore_shop("rebuilt");
    let mut events = market.events(&rebuilt.full, 3);
    events.sort_by_key(|event| event["type"] != "sent");
    browser.evaluate(&format!(
        "void (window.fetch = ((real) => async (url, options) => {{
            const query = new URLSearchParams(url.split('?')[1]);
            const events = {}.slice(0, 3 - query.get('after'));
            if (url.includes('history')) return Response.json({{ events, next: null }});
            return real(url, {{ ...options, headers: {{ Authorization: 'Bearer {}' }} }});
        }})(window.fetch.bind(window)))",
        json!(events),
        rebuilt.full.token,
    ));
    // No request that has the old token is still on its way.
    browser.await_text("#connection", "cannot be reached");
    proxy.lead_to(Some(&rebuilt.full));
    market.wait_until("three are shown", || browser.count("#history > *") == 3);
    assert!(browser.text("#history").contains("late"), "the rows are not the books'");
}

#[test]
#[ignore = "needs chromium and chromedriver"]
fn a_cancelled_request_that_is_sent_again_is_no_longer_called_cancelled() {
    let market = Market::open(None);
    let ((browser, _proxy), request) = (till(&market), request(&market));
    paste(&browser, &request, "");
    market.strike_three(FaultKind::Pause);
    browser.click("#pay");
    browser.await_text("#orders", "Waiting");
    browser.click("#orders button");
    browser.await_text("#orders", "record that it is refused");
    market.strike_three(FaultKind::Resume);
    browser.await_text("#refused", "cancelled");
    browser.await_text("#send-result", "cancelled");
    paste(&browser, &request, "");
    browser.click("#pay");
    browser.await_text("#send-result", "Sent 2 tokens");
    market.wait_until("the refusal is gone", || browser.text("#refused").is_empty());
    assert_eq!(browser.text("#order-result"), "", "a paid request is called cancelled");
}

#[test]
#[ignore = "needs chromium and chromedriver"]
fn a_payment_that_was_held_back_still_needs_a_word_once_its_twin_is_paid() {
    let market = Market::open(None);
    let (browser, _proxy) = till(&market);
    market.strike_three(FaultKind::Pause);
    send(&browser, &market.customer, "6");
    browser.await_text("#send-result", "The wallet has this payment");
    send(&browser, &market.customer, "6");
    browser.await_text("#send-result", "already waiting, so this one was not sent");
    market.strike_three(FaultKind::Resume);
    market.wait_until("nothing waits", || browser.count(".order") == 0);
    assert!(!browser.text("#send").contains("already waiting"), "a paid one is said to wait");
    browser.click("#pay");
    browser.await_text("#send-result", "was waiting, so this one was not sent");
    browser.click("#twice");
    browser.await_text("#send-result", "Sent 6 tokens");
    market.await_balance(&market.shop, 38_000_000);
}

#[test]
#[ignore = "needs chromium and chromedriver"]
fn a_click_whose_request_arrives_twice_is_told_that_it_paid() {
    let market = Market::open(None);
    let (browser, proxy) = till(&market);
    proxy.treat(Sends::PassedTwice);
    send(&browser, &market.customer, "7");
    browser.await_text("#send-result", "Sent 7 tokens");
    paste(&browser, &request(&market), "");
    browser.click("#pay");
    browser.await_text("#send-result", "has been paid once, with 2 tokens");
    market.await_balance(&market.shop, 41_000_000);
}

#[test]
#[ignore = "needs chromium and chromedriver"]
fn a_request_that_is_being_cancelled_is_not_said_to_be_on_its_way() {
    let market = Market::open(None);
    let ((browser, _proxy), request) = (till(&market), request(&market));
    paste(&browser, &request, "");
    market.strike_three(FaultKind::Pause);
    browser.click("#pay");
    browser.await_text("#send-result", "sends it as soon as it can");
    browser.click("#orders button");
    browser.await_text("#send-result", "is being cancelled or refused");
    paste(&browser, &request, "");
    browser.click("#pay");
    browser.await_text("#send-result", "so it was not sent again");
    market.strike_three(FaultKind::Resume);
    browser.await_text("#refused", "cancelled");
    browser.click("#pay");
    browser.await_text("#send-result", "Sent 2 tokens");
    market.await_balance(&market.shop, 48_000_000);
}

#[test]
#[ignore = "needs chromium and chromedriver"]
fn a_request_whose_memo_has_line_breaks_is_paid_with_them() {
    let market = Market::open(None);
    let (browser, _proxy) = till(&market);
    let made = market.customer.full.get("/v1/address?amount=2000000&memo=two%0D%0Alines").unwrap();
    browser.fill("#to", made["uri"].as_str().unwrap());
    browser.await_value("amount", "2");
    browser.click("#pay");
    browser.await_text("#send-result", "Sent 2 tokens");
    assert_eq!(market.events(&market.shop.full, 2)[1]["memo"], "two\r\nlines");
}

#[test]
#[ignore = "needs chromium and chromedriver"]
fn pending_money_is_not_called_change_alone() {
    let market = Market::open(None);
    let (browser, _proxy) = till(&market);
    // The answer of a wallet that cannot settle a payment outside a stalled cell.
    browser.evaluate(
        "void (window.fetch = ((real) => async (url, options) => url.includes('balance')
            ? Response.json({ spendable: 0, pending: 3000000, frozen: 0, complete: true })
            : real(url, options))(window.fetch.bind(window)))",
    );
    browser.await_text("#balance-note", "3 more is");
    assert!(browser.text("#balance-note").contains("payments to you"), "it is all called change");
}
