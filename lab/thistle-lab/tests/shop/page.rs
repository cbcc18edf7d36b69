//! The page, as a person uses it.

use std::pin::pin;
use std::sync::atomic::{AtomicU64, Ordering};
use std::thread;

use futures_util::future::select;
use serde_json::json;
use thistle_bench::{Api, Served};
use thistle_client::yield_now;
use thistle_history::FaultKind;
use thistle_money::Amount;
use thistle_wallet::Payment;

use crate::browser::Browser;
use crate::market::{FORTUNE, Market, address};
use crate::proxy::{Proxy, Sends};

pub fn send(browser: &Browser, to: &Served, amount: &str) {
    browser.fill("#to", address(to).as_str().unwrap());
    browser.fill("#amount", amount);
    browser.click("#pay");
}

#[test]
#[ignore = "needs chromium and chromedriver"]
fn a_person_asks_for_money_pays_and_watches_it_arrive() {
    let market = Market::open(None);
    let browser = Browser::open(&market);
    let memo = "<img src=x onerror=alert(1)> & é+";

    // At the till, with the token that can only receive.
    browser.unlock(&Api::new(market.shop.full.url.clone(), "wrong".into()));
    browser.await_text("#unlock-result", "not one of this wallet's tokens");
    browser.unlock(&market.shop.receive);
    browser.await_text("main", "No payments yet");
    assert!(!browser.text("main").contains("Send") && !browser.text("main").contains("Spendable"));
    browser.fill("#ask-memo", memo);
    browser.fill("#ask-amount", "12.5");
    let mut request = String::new();
    market.wait_until("the QR code asks for the amount", || {
        request = browser.scan().unwrap_or_default();
        request.contains("amount=12.5&")
    });
    assert_eq!(browser.evaluate("document.getElementById('request').value"), request);
    browser.devtools(
        "Browser.grantPermissions",
        &json!({ "permissions": ["clipboardReadWrite", "clipboardSanitizedWrite"] }),
    );
    browser.click("#copy");
    browser.await_text("#receive-result", "Copied");
    assert_eq!(browser.evaluate("navigator.clipboard.readText()"), request);
    market.pay("at the till", &json!(request), 12_500_000, "");
    browser.await_text("#history", &format!("Received {memo} +12.5"));
    assert_eq!(browser.evaluate("document.querySelectorAll('#history img').length"), 0);

    // At the customer's, with the full token.
    browser.unlock(&market.customer.full);
    browser.await_text("#spendable", "9007199242.240993");
    browser.fill("#to", &request);
    browser.await_value("memo", memo);
    assert_eq!(browser.value("amount"), "12.5");
    for (amount, refusal) in [
        ("1,500", "can be read in two ways"),
        ("1.000,5", "Write an amount like 12.5"),
        ("99999999999999999999", "more money than can exist"),
        ("12,75", "asks for 12.5 tokens, not 12.75"),
    ] {
        browser.fill("#amount", amount);
        browser.click("#pay");
        browser.await_text("#send-result", refusal);
    }
    browser.fill("#amount", "13");
    browser.click("#pay");
    browser.await_text("#send-result", "asks for 12.5 tokens, not 13. Nothing was paid.");

    // The payment goes through but its answer is lost, and the person reloads.
    browser.fill("#to", address(&market.shop).as_str().unwrap());
    assert_eq!((browser.value("amount"), browser.value("memo")), (json!(""), json!("")));
    browser.fill("#amount", "13");
    browser.fill("#memo", "Coffee beans");
    browser.evaluate(
        "void (window.fetch = ((real) => async (url, options) => {
            const response = await real(url, options);
            if ((options.method === 'POST' && url.endsWith('payments')) || url.includes('payment?')) throw new TypeError('lost');
            return response;
        })(window.fetch.bind(window)))",
    );
    browser.click("#pay");
    browser.await_text("#send-result", "may or may not have gone through");
    browser.order("/refresh", &json!({}));
    browser.await_text("#send-result", "Sent 13 tokens.");
    browser.await_text("#history", "Sent Coffee beans −13");
    browser.await_text("#spendable", "9007199229.240993");
    market.await_balance(&market.customer, FORTUNE - 25_500_000);
    market.await_balance(&market.shop, 25_500_000);
    browser.look("page");

    browser.click("#lock");
    market.wait_until("the page is locked", || {
        browser.evaluate("document.querySelector('main')?.hidden") == true
    });
    assert_eq!(browser.evaluate("sessionStorage.length"), 0);
}

#[test]
#[ignore = "needs chromium and chromedriver"]
fn an_order_made_in_an_outage_is_shown_waiting_in_a_new_tab_and_is_paid_once() {
    let market = Market::open(None);
    let browser = Browser::open(&market);
    browser.unlock(&market.customer.full);
    browser.await_text("#spendable", "9007199254.740993");
    market.strike_three(FaultKind::Pause);
    browser.await_text("#connection", "the network is not answering");
    browser.await_text("#spendable", "Unknown");
    send(&browser, &market.shop, "6");
    browser.await_text("#orders", "Waiting −6");

    browser.replace_tab();
    browser.unlock(&market.customer.full);
    browser.await_text("#orders", "Waiting −6");
    browser.await_text("#send", "already waiting");
    browser.await_text("#history-note", "payments may be missing");
    browser.look("outage");
    send(&browser, &market.shop, "6");
    browser.await_text("#send-result", "already waiting, so this one was not sent");
    market.strike_three(FaultKind::Resume);
    browser.await_text("#spendable", "9007199248.740993");
    market.wait_until("nothing waits", || browser.count(".order") == 0);
    market.await_balance(&market.shop, 6_000_000);
}

#[test]
#[ignore = "needs chromium and chromedriver"]
fn after_a_proxys_own_errors_only_a_click_sends_and_never_from_another_wallet() {
    let market = Market::open(None);
    market.pay("float", &address(&market.shop), 50_000_000, "");
    let (browser, proxy) = (Browser::open(&market), Proxy::start(&market.customer.full));
    browser.unlock(&Api::new(proxy.url.clone(), market.customer.full.token.clone()));
    browser.await_text("#spendable", "9007199204.740993");

    // The wallet has paid, and the page finds that out by itself.
    proxy.treat(Sends::PassedAndAnswered504);
    send(&browser, &market.shop, "1,5");
    browser.await_text("#send-result", "Sent 1.5 tokens");

    // The wallet never hears of it, and a reload does not send it.
    proxy.treat(Sends::Answered502);
    send(&browser, &market.shop, "2");
    browser.await_text("#send-result", "has not got this payment");
    proxy.treat(Sends::Passed);
    browser.order("/refresh", &json!({}));
    browser.await_text("#send-result", "has not got this payment");
    assert_eq!(proxy.sends(), 2);
    browser.click("#pay");
    browser.await_text("#send-result", "Sent 2 tokens");
    proxy.treat(Sends::Answered502);
    send(&browser, &market.shop, "3");
    browser.await_text("#send-result", "has not got this payment");
    browser.click("#give-up");
    browser.await_text("#send-result", "Cancelled. Nothing was paid");

    // The server stops with a payment unanswered, and another wallet takes its place.
    send(&browser, &market.shop, "4");
    browser.await_text("#send-result", "has not got this payment");
    proxy.lead_to(None);
    browser.await_text("#connection", "cannot be reached");
    browser.await_text("#spendable", "Unknown");
    proxy.treat(Sends::Passed);
    proxy.lead_to(Some(&market.shop.full));
    browser.await_text("#unlock-result", "another wallet");
    assert!(!browser.text("body").contains("90071"));
    browser.enter_token(&market.shop.full);
    browser.await_text("#spendable", "53.5");
    assert_eq!(
        (browser.value("amount"), browser.text("#pay"), proxy.sends()),
        (json!(""), "Send".into(), 5)
    );
    market.await_balance(&market.customer, FORTUNE - 53_500_000);
}

#[test]
#[ignore = "needs chromium and chromedriver"]
fn a_pasted_request_brings_only_its_own_fields_and_is_paid_once() {
    let market = Market::open(None);
    let browser = Browser::open(&market);
    let uri = |terms| market.shop.full.post("/v1/invoices", &terms).unwrap()["uri"].take();
    let bill = uri(json!({ "reference": "a+b", "amount": 2_000_000 }));
    let deposits = uri(json!({ "reference": "c" }));
    browser.unlock(&market.customer.full);
    browser.await_text("#spendable", "9007199254");
    for result in ["Sent 2 tokens", "paid before. Nothing more was sent"] {
        browser.fill("#to", bill.as_str().unwrap());
        browser.await_value("memo", "invoice:a+b");
        browser.click("#pay");
        browser.await_text("#send-result", result);
    }
    browser.fill("#to", bill.as_str().unwrap());
    browser.await_value("amount", "2");
    browser.fill("#to", deposits.as_str().unwrap());
    browser.await_value("memo", "invoice:c");
    assert_eq!(browser.value("amount"), "");
    market.await_balance(&market.shop, 2_000_000);
}

#[test]
#[ignore = "needs chromium and chromedriver"]
fn every_payment_can_be_found_however_old() {
    let market = Market::open(None);
    let (to, next) = (address(&market.shop), AtomicU64::new(2));
    market.pay("oldest", &to, 1 << 52, &"W".repeat(80));
    market.events(&market.shop.full, 1);
    thread::scope(|scope| {
        for _ in 0..16 {
            scope.spawn(|| {
                while let number @ ..=319 = next.fetch_add(1, Ordering::Relaxed) {
                    market.pay(&number.to_string(), &to, number, &format!("order {number}"));
                }
            });
        }
    });
    market.events(&market.customer.full, 320);
    let browser = Browser::open(&market);
    browser.unlock(&market.customer.full);
    for rows in [100, 200, 300] {
        market.wait_until("a page is shown", || browser.count("#history > *") == rows);
        browser.click("#older");
    }
    browser.await_text("#history", "WWW");
    assert_eq!(
        (browser.count("#history > *"), browser.text("#older")),
        (json!(320), String::new())
    );
    browser.fill("#search", "www");
    market.wait_until("one is found", || browser.count("#history > *") == 1);
    let to = to.as_str().unwrap();
    browser.await_text("#history", &format!("to {}", &to[..16]));
    browser.click("#history summary");
    browser.await_text("#history", &format!("To {to} Id oldest"));
    browser.look("found");
    browser.fill("#search", "tea");
    browser.await_text("#history-note", "No payment matches");

    // The newest events are all payments out, which the token that only receives does not see.
    browser.evaluate("sessionStorage.clear()");
    browser.unlock(&market.customer.receive);
    browser.await_text("#history", "Received +9007199254.740993");
}

#[test]
#[ignore = "needs chromium and chromedriver"]
fn a_watch_only_wallet_shows_final_money_calls_pending_money_incoming_and_offers_no_send() {
    let mut market = Market::open(None);
    let to = address(&market.shop);
    market.shop.stop().unwrap();
    market.pay("a", &to, 3_000_000, "");
    let watcher = Served::watch(&market.fleet, 1, &market.shop_folder().join("watcher")).unwrap();
    let browser = Browser::open(&market);
    browser.unlock(&watcher.full);
    browser.await_text("#balance", "3 tokens");
    // A copy with the seed dies as soon as the log has its payment, so the change stays pending.
    let customer = address(&market.customer).as_str().unwrap().parse().unwrap();
    market.run_copy(1, async |wallet| {
        wallet.sync().await.unwrap();
        let sending = pin!(wallet.send(Payment::to(customer, Amount(1_000_000))));
        let logged = pin!(async {
            while !wallet.payers().unwrap().is_empty() {
                yield_now().await;
            }
        });
        select(sending, logged).await;
    });
    browser.await_text("#balance-note", "2 more is on its way in, and not final yet");
    assert_eq!(browser.text("#spendable"), "0");
    assert_eq!(browser.text("#send"), "");
}

#[test]
#[ignore = "needs chromium and chromedriver"]
fn frozen_money_is_shown_beside_the_spendable() {
    let market = Market::open(None);
    let browser = Browser::open(&market);
    browser.unlock(&market.customer.full);
    // Seven nodes are one cell, which cannot stall in part, so the answer is altered on its way.
    browser.evaluate(
        "void (window.fetch = ((real) => async (url, options) => {
            const text = await (await real(url, options)).text();
            return new Response(text.replace('\"frozen\":0', '\"frozen\":2500000'));
        })(window.fetch.bind(window)))",
    );
    browser.await_text("#balance", "9007199254.740993 tokens 2.5 more is frozen");
}
