//! Equal payments on the page: none is made unasked, and none is taken for another.

use serde_json::json;
use thistle_history::FaultKind;

use crate::browser::Browser;
use crate::market::{Market, address};
use crate::page::send;
use crate::page_outcomes::{paste, request, till};
use crate::proxy::Sends;

/// Cancels the first waiting payment, in an outage.
fn cancel(browser: &Browser) {
    browser.await_text("#orders", "Waiting");
    browser.click("#orders button");
    browser.await_text("#orders", "record that it is refused");
}

#[test]
#[ignore = "needs chromium and chromedriver"]
fn a_tap_on_send_brings_no_second_payment_under_the_finger() {
    let market = Market::open(None);
    let ((browser, proxy), request) = (till(&market), request(&market));
    let screen = json!({ "width": 375, "height": 667, "deviceScaleFactor": 1, "mobile": true });
    browser.devtools("Emulation.setDeviceMetricsOverride", &screen);
    paste(&browser, &request, "");
    browser.click("#pay");
    browser.await_text("#send-result", "Sent 2 tokens");
    let found = [5, 10, 20, 30, 40, 60, 90, 300].map(|above_bar| {
        browser.paste("#to", &request);
        browser.await_value("amount", "2");
        let y = browser.evaluate(&format!(
            "((y) => (scrollBy(0, pay.getBoundingClientRect().top + pay.offsetHeight / 2 - y), y))
                (jumps.getBoundingClientRect().top - {above_bar})"
        ));
        let place = json!([180, y]);
        browser.click_at(&place, 1);
        browser.await_text("#twice", "second time");
        let there = browser.evaluate(&format!("document.elementFromPoint(...{place}).id"));
        assert_ne!(there, "twice", "a second payment is under the finger at {above_bar}");
        browser.click_at(&place, 1);
        there
    });
    assert_eq!(found, ["send-result"; 8], "the answer is not where Send was");
    // A phone may move the page by itself, as its keyboard closes.
    browser.click_at(&browser.find_place("#twice"), 2);
    assert_eq!((browser.text("#twice").is_empty(), proxy.sends()), (false, 1));
    market.await_balance(&market.shop, 48_000_000);
}

#[test]
#[ignore = "needs chromium and chromedriver"]
fn trying_again_asks_if_an_equal_payment_was_made_meanwhile() {
    let market = Market::open(None);
    let (browser, proxy) = till(&market);
    let other = Browser::open(&market);
    other.unlock(&market.shop.full);
    other.await_text("#spendable", "50");
    let lose = |amount| {
        proxy.treat(Sends::Answered502);
        send(&browser, &market.customer, amount);
        browser.await_text("#send-result", "has not got this payment");
        proxy.treat(Sends::Passed);
    };
    let try_in_vain = || {
        let sends = proxy.sends();
        browser.click("#pay");
        market.wait_until("it asks", || {
            assert_eq!(proxy.sends(), sends, "an equal payment is sent unasked");
            !browser.text("#twice").is_empty()
        });
    };

    lose("3");
    send(&other, &market.customer, "3");
    browser.await_text("#history", "Sent −3");
    try_in_vain();
    browser.order("/refresh", &json!({}));
    browser.await_text("#send-result", "has not got this payment");
    try_in_vain();
    try_in_vain();
    browser.click("#twice");
    browser.await_text("#send-result", "Sent 3 tokens");
    market.wait_until("both have rows", || browser.count("#history .sent") == 2);

    // Those that came before it are no reason to ask.
    lose("3");
    browser.click("#pay");
    browser.await_text("#send-result", "Sent 3 tokens");

    lose("5");
    market.strike_three(FaultKind::Pause);
    send(&other, &market.customer, "5");
    other.await_text("#orders", "Waiting −5");
    try_in_vain();
    market.strike_three(FaultKind::Resume);
    browser.await_text("#send-result", "The history shows");
    browser.click("#give-up");
    browser.await_text("#send-result", "Cancelled");
    assert_eq!(browser.text("#twice"), "");
    assert!(!browser.text("#send").contains("Nothing was paid"));
    market.await_balance(&market.shop, 36_000_000);
}

#[test]
#[ignore = "needs chromium and chromedriver"]
fn a_form_that_ended_unpaid_asks_if_it_was_paid_elsewhere() {
    let market = Market::open(None);
    let ((browser, proxy), api) = (till(&market), &market.shop.full);
    let end_unpaid = || {
        proxy.treat(Sends::Answered502);
        send(&browser, &market.customer, "3");
        browser.await_text("#send-result", "has not got this payment");
        proxy.treat(Sends::Passed);
        let id = browser.evaluate("JSON.parse(sessionStorage.attempt).id");
        api.post(&format!("/v1/payment/cancel?id={}", id.as_str().unwrap()), &json!({})).unwrap();
        browser.await_text("#send-result", "Nothing was paid");
    };
    end_unpaid();
    let payment = json!({ "id": "again", "to": address(&market.customer), "amount": 3_000_000 });
    api.post("/v1/payments", &payment).unwrap();
    browser.await_text("#history", "Sent −3");
    let sends = proxy.sends();
    browser.click("#pay");
    market.wait_until("it asks", || {
        assert_eq!(proxy.sends(), sends, "it is paid a second time unasked");
        !browser.text("#twice").is_empty()
    });
    browser.await_text("#send-result", "was made meanwhile");
    browser.click("#twice");
    browser.await_text("#send-result", "Sent 3 tokens");
    market.wait_until("both have rows", || browser.count("#history .sent") == 2);

    // Those that came before it are no reason to ask.
    end_unpaid();
    market.await_balance(&market.shop, 44_000_000);
    browser.click("#pay");
    browser.await_text("#send-result", "Sent 3 tokens");
    market.await_balance(&market.shop, 41_000_000);
}

#[test]
#[ignore = "needs chromium and chromedriver"]
fn a_cancel_is_no_verdict_on_the_equal_payment_that_follows_it() {
    let market = Market::open(None);
    let (browser, _proxy) = till(&market);
    for (amount, is_sent_here) in [(3, true), (4, false)] {
        market.strike_three(FaultKind::Pause);
        send(&browser, &market.customer, &amount.to_string());
        cancel(&browser);
        market.strike_three(FaultKind::Resume);
        browser.await_text("#refused", &format!("Not sent {amount}"));
        browser.await_text("#send-result", "cancelled");
        if is_sent_here {
            send(&browser, &market.customer, &amount.to_string());
        } else {
            let (to, units) = (address(&market.customer), amount * 1_000_000);
            let payment = json!({ "id": "elsewhere", "to": to, "amount": units });
            market.shop.full.post("/v1/payments", &payment).unwrap();
        }
        browser.await_text("#history", &format!("Sent −{amount}"));
        let shown = browser.text("#payments");
        assert!(!shown.contains("Nothing was paid"), "a payment is denied: {shown}");
    }
}

#[test]
#[ignore = "needs chromium and chromedriver"]
fn a_payment_is_not_held_back_for_one_that_was_cancelled() {
    let market = Market::open(None);
    let (browser, _proxy) = till(&market);
    market.strike_three(FaultKind::Pause);
    send(&browser, &market.customer, "6");
    browser.await_text("#send-result", "The wallet has this payment");
    send(&browser, &market.customer, "6");
    browser.await_text("#send-result", "already waiting, so this one was not sent");
    cancel(&browser);
    market.strike_three(FaultKind::Resume);
    browser.await_text("#refused", "cancelled");
    assert_eq!(browser.text("#twice"), "", "it is still held");
    browser.click("#pay");
    browser.await_text("#send-result", "Sent 6 tokens");
    market.await_balance(&market.shop, 44_000_000);
}

#[test]
#[ignore = "needs chromium and chromedriver"]
fn a_second_request_for_the_same_amount_is_paid_at_once() {
    let market = Market::open(None);
    let (browser, _proxy) = till(&market);
    paste(&browser, &request(&market), "");
    browser.click("#pay");
    browser.await_text("#send-result", "Sent 2 tokens");
    paste(&browser, &request(&market), "");
    browser.click("#pay");
    browser.await_text("#send-result", ".");
    assert_eq!(browser.text("#send-result"), "Sent 2 tokens.", "it is taken for the first");
}
