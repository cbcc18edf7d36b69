//! A second try on the page pays nothing twice, and blames no earlier payment.

use serde_json::json;
use thistle_history::FaultKind;

use crate::browser::Browser;
use crate::market::{Market, address};
use crate::page::send;
use crate::page_outcomes::{paste, request, till};
use crate::proxy::{Proxy, Sends};

fn pay_elsewhere(market: &Market, id: &str, tokens: u64) {
    let payment =
        json!({ "id": id, "to": address(&market.customer), "amount": tokens * 1_000_000 });
    market.shop.full.post("/v1/payments", &payment).unwrap();
}

fn lose_three_tokens(market: &Market, browser: &Browser, proxy: &Proxy) {
    proxy.treat(Sends::Answered502);
    send(browser, &market.customer, "3");
    browser.await_text("#send-result", "has not got this payment");
    proxy.treat(Sends::Passed);
}

fn asks_at_retry(market: &Market, browser: &Browser) -> bool {
    browser.click("#pay");
    let asks = || !browser.text("#twice").is_empty();
    market.wait_until("it answers", || asks() || browser.text("#send-result").contains("Sent"));
    asks()
}

#[test]
#[ignore = "needs chromium and chromedriver"]
fn a_payment_with_a_later_date_hides_no_equal_one() {
    let market = Market::open(None);
    let (browser, proxy) = till(&market);
    // What a copy with a fast clock leaves.
    browser.evaluate(
        "void (window.fetch = ((real) => async (url, options) => {
            if (!url.includes('history?')) return real(url, options);
            const page = await (await real(url, options)).json();
            page.events.forEach((it) => it.amount === 1e6 && (it.unix_ms += 6e5));
            return Response.json(page);
        })(window.fetch.bind(window)))",
    );
    pay_elsewhere(&market, "fast", 1);
    browser.await_text("#history", "Sent −1");
    lose_three_tokens(&market, &browser, &proxy);
    pay_elsewhere(&market, "twin", 3);
    browser.await_text("#history", "Sent −3");
    assert!(asks_at_retry(&market, &browser), "it is paid twice");
}

#[test]
#[ignore = "needs chromium and chromedriver"]
fn an_equal_payment_before_a_page_of_receipts_is_no_reason_to_ask() {
    let market = Market::open(None);
    let (browser, proxy) = till(&market);
    pay_elsewhere(&market, "last-month", 3);
    let shop = address(&market.shop);
    (0..101).for_each(|number| _ = market.pay(&format!("sale-{number}"), &shop, 1, ""));
    market.pay("last", &shop, 1, "last sale");
    browser.await_text("#history", "last sale");
    lose_three_tokens(&market, &browser, &proxy);
    assert!(!asks_at_retry(&market, &browser), "it is taken for a new one");
}

#[test]
#[ignore = "needs chromium and chromedriver"]
fn a_shorter_answer_pulls_no_button_under_the_finger() {
    let market = Market::open(None);
    let ((browser, _proxy), request) = (till(&market), request(&market));
    paste(&browser, &request, "");
    browser.click("#pay");
    browser.await_text("#send-result", "Sent 2 tokens");
    paste(&browser, &request, "");
    browser.evaluate("document.getElementById('send-result').textContent = 'Refused. '.repeat(60)");
    let place = || browser.evaluate("pay.offsetTop - send.offsetTop").as_f64().unwrap();
    let before = place();
    browser.click("#pay");
    browser.await_text("#twice", "second time");
    assert!(place() >= before, "the buttons rise");
}

#[test]
#[ignore = "needs chromium and chromedriver"]
fn a_wallet_that_is_behind_sends_no_second_try() {
    let market = Market::open(None);
    let (browser, proxy) = till(&market);
    lose_three_tokens(&market, &browser, &proxy);
    market.strike_three(FaultKind::Pause);
    market.wait_until("it is behind", || {
        market.shop.full.get("/v1/balance").unwrap()["complete"] == false
    });
    let sends = proxy.sends();
    browser.click("#pay");
    market.wait_until("it says why not", || {
        assert_eq!(proxy.sends(), sends, "it is sent blind");
        browser.text("#send-result").contains("not up to date")
    });
    assert_eq!(browser.text("#twice"), "Send it anyway");
    market.strike_three(FaultKind::Resume);
    market.await_balance(&market.shop, 50_000_000);
    assert!(!asks_at_retry(&market, &browser));
}

#[test]
#[ignore = "needs chromium and chromedriver"]
fn nor_a_form_that_ended_unpaid() {
    let market = Market::open(None);
    let ((browser, proxy), api) = (till(&market), &market.shop.full);
    lose_three_tokens(&market, &browser, &proxy);
    let id = browser.evaluate("JSON.parse(sessionStorage.attempt).id");
    api.post(&format!("/v1/payment/cancel?id={}", id.as_str().unwrap()), &json!({})).unwrap();
    browser.await_text("#send-result", "Nothing was paid");
    market.strike_three(FaultKind::Pause);
    market.wait_until("it is behind", || api.get("/v1/balance").unwrap()["complete"] == false);
    let sends = proxy.sends();
    browser.click("#pay");
    market.wait_until("it says why not", || {
        assert_eq!(proxy.sends(), sends, "it is sent blind");
        browser.text("#send-result").contains("not up to date")
    });
    assert_eq!(browser.text("#twice"), "Send it anyway");
    market.strike_three(FaultKind::Resume);
    market.await_balance(&market.shop, 50_000_000);
    browser.click("#twice");
    market.await_balance(&market.shop, 47_000_000);
}

#[test]
#[ignore = "needs chromium and chromedriver"]
fn a_copy_that_lists_receipts_later_hides_no_equal_payment() {
    let market = Market::open(None);
    let (browser, proxy) = till(&market);
    lose_three_tokens(&market, &browser, &proxy);
    pay_elsewhere(&market, "twin", 3);
    browser.await_text("#history", "Sent −3");
    browser.evaluate(
        "void (window.fetch = ((real) => async (url, options) => {
            if (!url.includes('history?')) return real(url, options);
            const page = await (await real(url, options)).json();
            return Response.json({ ...page, events: page.events.reverse() });
        })(window.fetch.bind(window)))",
    );
    assert!(asks_at_retry(&market, &browser), "it is paid twice");
}

#[test]
#[ignore = "needs chromium and chromedriver"]
fn the_form_goes_on_naming_a_full_disk() {
    let market = Market::open(None);
    let (browser, _proxy) = till(&market);
    browser.evaluate(
        "void (window.fetch = ((real) => async (url, options) => url.endsWith('payments')
            ? Response.json({ code: 'unavailable', message: 'the disk is full' }, { status: 503 })
            : real(url, options))(window.fetch.bind(window)))",
    );
    send(&browser, &market.customer, "3");
    browser.await_text("#send-result", "has not got this payment. The disk is full.");
}

#[test]
#[ignore = "needs chromium and chromedriver"]
fn books_that_are_behind_their_wallet_allow_no_second_try_unasked() {
    let market = Market::open(None);
    let (browser, proxy) = till(&market);
    lose_three_tokens(&market, &browser, &proxy);
    browser.evaluate(
        "void (window.fetch = ((real) => async (url, options) => url.includes('status?')
            ? Response.json({ ...(await (await real(url, options)).json()), complete: false })
            : real(url, options))(window.fetch.bind(window)))",
    );
    assert!(asks_at_retry(&market, &browser));
    browser.click("#twice");
    browser.await_text("#send-result", "Sent 3 tokens");
}
