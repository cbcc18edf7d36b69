//! What the page does about an order whose server goes away.

use serde_json::json;
use thistle_history::FaultKind;

use crate::browser::Browser;
use crate::market::{Market, address};
use crate::page::send;
use crate::page_outcomes::till;
use crate::page_twins::second_tab;
use crate::proxy::Sends;

/// Unlike the page's own, such an order goes on after a restart.
fn order_as_a_program(market: &Market) {
    let (api, to) = (market.shop.full.clone(), address(&market.customer));
    let order = json!({ "id": "rent", "to": to, "amount": 3_000_000, "check_first": true });
    std::thread::spawn(move || api.post("/v1/payments", &order).is_ok());
}

fn leave_eight_waiting(market: &Market, browser: &Browser) {
    market.strike_three(FaultKind::Pause);
    for amount in 1..=8 {
        let (api, to) = (market.shop.full.clone(), address(&market.customer));
        let order =
            json!({ "id": amount.to_string(), "to": to, "amount": amount, "check_first": true });
        std::thread::spawn(move || api.post("/v1/payments", &order).is_ok());
    }
    market.wait_until("all wait", || browser.count("#orders button") == 8);
}

#[test]
#[ignore = "needs chromium and chromedriver"]
fn a_cancel_that_finds_no_server_is_repeated_until_it_arrives() {
    for button in ["#give-up", "#orders button"] {
        let market = Market::open(None);
        let (browser, proxy) = till(&market);
        market.strike_three(FaultKind::Pause);
        if button == "#give-up" {
            proxy.treat(Sends::PassedAndCutOff);
        }
        send(&browser, &market.customer, "3");
        let waiting = || market.shop.full.get("/v1/payments").unwrap()["orders"][0].clone();
        market.wait_until("the order waits", || !waiting().is_null());
        browser.await_text(button, "Cancel");
        proxy.lead_to(None);
        browser.click(button);
        browser.await_text("#order-result", "has not reached the wallet");
        if button == "#give-up" {
            browser.order("/url", &json!({ "url": "about:blank" }));
        }
        proxy.lead_to(Some(&market.shop.full));
        if button == "#give-up" {
            browser.order("/url", &json!({ "url": proxy.url }));
        }
        market.wait_until("the cancel arrives", || waiting()["waiting"] == "refusal");
        market.strike_three(FaultKind::Resume);
        browser.await_text("#refused", "cancelled");
        market.wait_until("nothing is in doubt", || !browser.text("main").contains("may still"));
        market.await_balance(&market.shop, 50_000_000);
        assert_eq!(proxy.sends(), 1);
    }
}

#[test]
#[ignore = "needs chromium and chromedriver"]
fn a_page_that_keeps_a_cancel_asks_before_a_reload_and_delivers_it_after_lock() {
    let market = Market::open(None);
    let (browser, proxy) = till(&market);
    // The driver answers the browser's question by itself, so this looks at whether the page wants it.
    let asks =
        || browser.evaluate("!dispatchEvent(new Event('beforeunload', { cancelable: true }))");
    market.strike_three(FaultKind::Pause);
    send(&browser, &market.customer, "3");
    browser.await_text("#send-result", "The wallet has this payment");
    assert_eq!(asks(), false);
    proxy.lead_to(None);
    browser.click("#orders button");
    browser.await_text("#order-result", "has not reached the wallet");
    assert_eq!(asks(), true, "a reload drops the cancel unasked");

    browser.click("#lock");
    browser.await_text("#locking", "Keep this page open");
    assert_eq!(browser.text("#wallet"), "");
    assert_eq!(browser.evaluate("'token' in sessionStorage"), false);
    assert_eq!(asks(), true, "a reload after Lock drops the cancel unasked");
    proxy.lead_to(Some(&market.shop.full));
    let waiting = || market.shop.full.get("/v1/payments").unwrap()["orders"][0]["waiting"].take();
    market.wait_until("the cancel arrives", || waiting() == "refusal");
    market.wait_until("it is locked", || !browser.text("#unlock").is_empty());
    market.strike_three(FaultKind::Resume);
    browser.enter_token(&market.shop.full);
    browser.await_text("#refused", "cancelled");
    market.await_balance(&market.shop, 50_000_000);
}

#[test]
#[ignore = "needs chromium and chromedriver"]
fn lock_does_not_wait_for_the_network_to_confirm_a_cancel() {
    let market = Market::open(None);
    let (browser, proxy) = till(&market);
    proxy.treat(Sends::Answered502);
    send(&browser, &market.customer, "3");
    browser.await_text("#send-result", "has not got this payment");
    proxy.treat(Sends::Passed);
    market.strike_three(FaultKind::Pause);
    browser.click("#give-up");
    browser.click("#lock");
    market.wait_until("it is locked", || !browser.text("#unlock").is_empty());
    market.strike_three(FaultKind::Resume);
    browser.enter_token(&market.shop.full);
    browser.await_text("#send-result", "Nothing was paid");
}

#[test]
#[ignore = "needs chromium and chromedriver"]
fn lock_waits_for_a_cancel_that_is_turned_away_while_all_else_is_answered() {
    let market = Market::open(None);
    let (browser, _proxy) = till(&market);
    market.strike_three(FaultKind::Pause);
    send(&browser, &market.customer, "3");
    browser.await_text("#send-result", "The wallet has this payment");
    browser.evaluate(
        "void (window.turnedAway = 0, window.fetch = ((real) => async (url, options) =>
            url.includes('cancel') && ++turnedAway < 100 ? new Response('', { status: 502 }) : real(url, options)
        )(window.fetch.bind(window)))",
    );
    browser.click("#orders button");
    browser.click("#lock");
    market.wait_until("it is locked", || !browser.text("#unlock").is_empty());
    let lists = market.shop.full.get("/v1/payments").unwrap();
    assert_eq!(lists["orders"][0]["waiting"], "refusal", "it has locked with the cancel in hand");
}

#[test]
#[ignore = "needs chromium and chromedriver"]
fn the_form_says_that_a_cancel_was_too_late_whichever_answer_comes_first() {
    for is_sent_first in [false, true] {
        let market = Market::open(None);
        let (browser, _proxy) = till(&market);
        market.strike_three(FaultKind::Pause);
        send(&browser, &market.customer, "3");
        browser.await_text("#send-result", "The wallet has this payment");
        browser.evaluate(
            "void (window.row = document.querySelector('#orders button'), window.fetch = ((real) => async (url, options) => {
                if (url.includes('cancel') && !window.isOpen) throw new TypeError('lost');
                return real(url, options);
            })(window.fetch.bind(window)))",
        );
        if !is_sent_first {
            browser.click("#orders button");
        }
        market.strike_three(FaultKind::Resume);
        market.await_balance(&market.shop, 47_000_000);
        if is_sent_first {
            browser.await_text("#send-result", "Sent 3 tokens");
            browser.evaluate("row.click()");
        }
        browser.evaluate("window.isOpen = true");
        browser.await_text("#send-result", "Too late to cancel. Sent 3 tokens");
    }
}

#[test]
#[ignore = "needs chromium and chromedriver"]
fn an_order_that_the_history_has_as_sent_has_no_second_row() {
    let market = Market::open(None);
    let (browser, _proxy) = till(&market);
    let payment = json!({ "id": "paid", "to": address(&market.customer), "amount": 4_000_000 });
    market.shop.full.post("/v1/payments", &payment).unwrap();
    browser.await_text("#history", "−4");
    // The list of a server that was killed between saving a payment and ending its order.
    let order = |id, amount| {
        json!({ "id": id, "amount": amount, "unix_ms": 1, "recipients": 1, "memo": "",
                "waiting": "id", "reason": "waiting" })
    };
    let orders = [order("paid", 4_000_000), order("open", 6_000_000)];
    browser.evaluate(&format!(
        "void (window.fetch = ((real) => async (url, options) => url.includes('payments?')
            ? Response.json({}) : real(url, options))(window.fetch.bind(window)))",
        json!({ "orders": orders, "count": 2, "refused": [] })
    ));
    browser.await_text("#orders", "Waiting −6");
    assert_eq!(browser.count("#orders > *"), 1);
    browser.await_text("#waiting", "A payment is");
}

#[test]
#[ignore = "needs chromium and chromedriver"]
fn a_payment_is_not_called_sent_until_its_recipient_is_told() {
    let market = Market::open(None);
    let (browser, _proxy) = till(&market);
    // Seven nodes are one cell, whose inboxes cannot stall alone, so the answers are altered on their way.
    browser.evaluate(
        "void (window.fetch = ((real) => async (url, options) => {
            if (url.endsWith('payments')) {
                window.order = { ...JSON.parse(options.body), unix_ms: 1, recipients: 1, waiting: 'telling', reason: 'paid' };
                await real(url, options);
                throw new TypeError('no answer in time');
            }
            if (window.order && url.includes('payment?')) throw new TypeError('no receipt yet');
            const lists = { orders: [window.order], count: 1, refused: [] };
            return window.order && url.includes('payments?') ? Response.json(lists) : real(url, options);
        })(window.fetch.bind(window)))",
    );
    send(&browser, &market.customer, "3");
    browser.await_text("#history", "Paid, recipient not told yet −3");
    browser.await_text("#send-result", "has not been told yet");
    browser.await_text("#untold", "cannot see the money");
    assert!(!browser.text("main").contains("Sent") && browser.count("#orders > *") == 0);
    browser.evaluate("window.order = null");
    browser.await_text("#history", "Sent −3");
    browser.await_text("#send-result", "Sent 3 tokens");
    assert_eq!(browser.text("#untold"), "");
}

#[test]
#[ignore = "needs chromium and chromedriver"]
fn a_kept_cancel_wins_against_a_restart_on_a_working_network() {
    let mut market = Market::open(None);
    let (browser, proxy) = till(&market);
    market.strike_three(FaultKind::Pause);
    order_as_a_program(&market);
    browser.await_text("#orders button", "Cancel");
    // The timers of a tab that is out of sight fire once a second.
    browser.evaluate(
        "void (window.setTimeout = ((real) => (work, ms) => real(work, Math.max(ms, 1000)))(setTimeout.bind(window)))",
    );
    proxy.lead_to(None);
    market.reopen_shop(None, |market| {
        browser.await_text("#connection", "cannot be reached");
        browser.click("#orders button");
        browser.await_text("#order-result", "has not reached the wallet");
        market.strike_three(FaultKind::Resume);
    });
    // A shop's program is quicker to call than the page.
    let payment = json!({ "id": "other", "to": address(&market.customer), "amount": 1_000_000 });
    let full = &market.shop.full;
    std::thread::scope(|scope| {
        scope.spawn(|| full.post("/v1/payments", &payment).unwrap());
        proxy.lead_to(Some(full));
    });
    market.wait_until("the order ends", || full.get("/v1/payments").unwrap()["count"] == 0);
    let refused = full.get("/v1/payments").unwrap()["refused"].take();
    assert_eq!(refused[0]["amount"], 3_000_000, "the restart has paid it");
    browser.await_text("#refused", "Not sent 3");
    market.await_balance(&market.shop, 49_000_000);
}

/// Cancels a waiting order on a page that cannot reach the server, and closes the page.
fn cancel_in_vain(is_the_pages: bool, is_restarted: bool) {
    let mut market = Market::open(None);
    let (browser, proxy) = till(&market);
    market.strike_three(FaultKind::Pause);
    if is_the_pages {
        send(&browser, &market.customer, "3");
    } else {
        order_as_a_program(&market);
    }
    browser.await_text("#orders button", "Cancel");
    proxy.lead_to(None);
    browser.click("#orders button");
    browser.await_text("#order-result", "has not reached the wallet");
    browser.replace_tab();
    if is_restarted {
        market.reopen_shop(None, |_| {});
    }
    market.strike_three(FaultKind::Resume);
    let lists = || market.shop.full.get("/v1/payments").unwrap();
    market.wait_until("the order ends", || lists()["count"] == 0);
    assert_eq!(lists()["refused"][0]["amount"], 3_000_000, "it is paid in spite of Cancel");
    market.await_balance(&market.shop, 50_000_000);
    browser.unlock(&market.shop.full);
    browser.await_text("#refused", "Not sent 3");
}

#[test]
#[ignore = "needs chromium and chromedriver"]
fn a_restarted_server_does_not_pay_the_pages_order_whose_cancel_never_reaches_it() {
    cancel_in_vain(true, true);
}

#[test]
#[ignore = "needs chromium and chromedriver"]
#[should_panic(expected = "it is paid in spite of Cancel")] // Known bug: reload-strands-a-kept-cancel
fn nor_a_programs_order() {
    cancel_in_vain(false, true);
}

#[test]
#[ignore = "needs chromium and chromedriver"]
#[should_panic(expected = "it is paid in spite of Cancel")] // Known bug: reload-strands-a-kept-cancel
fn nor_does_a_running_server_that_the_page_cannot_reach() {
    cancel_in_vain(true, false);
}

#[test]
#[ignore = "needs chromium and chromedriver"]
fn more_cancels_than_a_browser_has_connections_all_arrive_before_any_is_answered() {
    let market = Market::open(None);
    let (browser, _proxy) = till(&market);
    leave_eight_waiting(&market, &browser);
    browser.evaluate(
        "void (window.fetch = ((real) => (url, options) => real(url, options).then((answer) =>
            (window.isAnswered ||= url.includes('cancel'), answer)))(window.fetch.bind(window)))",
    );
    browser.evaluate("document.querySelectorAll('#orders button').forEach((it) => it.click())");
    market.wait_until("all cancels arrive", || {
        let lists = market.shop.full.get("/v1/payments").unwrap();
        lists["orders"].as_array().unwrap().iter().filter(|it| it["waiting"] == "refusal").count()
            == 8
    });
    assert_ne!(browser.evaluate("window.isAnswered"), true, "they wait for connections");
    market.strike_three(FaultKind::Resume);
    market.wait_until("all are refused", || browser.count("#refused > *") == 8);
    market.wait_until("nothing is in doubt", || !browser.text("main").contains("may still"));
    market.await_balance(&market.shop, 50_000_000);
}

#[test]
#[ignore = "needs chromium and chromedriver"]
fn a_cancel_that_meets_silence_is_repeated_while_its_request_is_still_open() {
    let market = Market::open(None);
    let (browser, _proxy) = till(&market);
    market.strike_three(FaultKind::Pause);
    send(&browser, &market.customer, "3");
    browser.await_text("#orders button", "Cancel");
    browser.evaluate(
        "void (window.fetch = ((real) => (url, options) => {
            if (!url.includes('cancel')) return real(url, options);
            if (window.lost) return (window.wasGivenUp ??= lost.aborted, real(url, options));
            window.lost = options.signal;
            return new Promise((_, reject) => lost.addEventListener('abort', reject));
        })(window.fetch.bind(window)))",
    );
    browser.click("#orders button");
    browser.await_text("#orders", "record that it is refused");
    assert_eq!(browser.evaluate("wasGivenUp"), false, "it waits for the lost one");
    market.strike_three(FaultKind::Resume);
    browser.await_text("#refused", "cancelled");
}

#[test]
#[ignore = "needs chromium and chromedriver"]
fn in_silence_no_cancel_waits_behind_repeats_and_the_page_warns() {
    let market = Market::open(None);
    let (browser, _proxy) = till(&market);
    leave_eight_waiting(&market, &browser);
    browser.evaluate(
        "void (window.asked = new Set(), window.fetch = (url) => new Promise(() => url.includes('cancel') && asked.add(url)))",
    );
    for count in 1..=5 {
        let asked = browser.evaluate(&format!(
            "(document.querySelectorAll('#orders button')[{count}].click(), asked.size)"
        ));
        assert_eq!(asked, count, "it waits behind repeats");
        std::thread::sleep(std::time::Duration::from_millis(600));
    }
    browser.await_text("#order-result", "Keep this page open");
}

#[test]
#[ignore = "needs chromium and chromedriver"]
fn tabs_that_send_and_cancel_in_an_outage_give_their_connections_back() {
    let market = Market::open(None);
    let (browser, proxy) = till(&market);
    let tabs = second_tab(&market, &browser, &proxy);
    market.strike_three(FaultKind::Pause);
    for (tab, amount) in tabs.iter().zip(["3", "5"]) {
        browser.turn_to(tab);
        // The server would end such a request only after 25 s, with a 504.
        browser.evaluate(
            "void (window.held = 0, window.fetch = ((real) => async (url, options) => {
                if (!/payments$|cancel/.test(url)) return real(url, options);
                held++;
                const answer = await real(url, options).finally(() => held--);
                window.isTimedOut ||= answer.status === 504;
                return answer;
            })(window.fetch.bind(window)))",
        );
        send(&browser, &market.customer, amount);
        let row = format!("Waiting −{amount}");
        browser.await_text("#orders", &row);
        browser.evaluate(&format!(
            "[...orders.children].find((it) => it.querySelector('.amount').textContent === '−{amount}')
                .querySelector('button').click()"
        ));
        browser.await_text("#send-result", "is being cancelled");
    }
    for tab in &tabs {
        browser.turn_to(tab);
        market.wait_until("it holds no connection", || browser.evaluate("held") == 0);
        assert_ne!(browser.evaluate("window.isTimedOut"), true, "it holds a connection to the end");
        assert!(!browser.text("#connection").contains("cannot be reached"));
    }
    market.strike_three(FaultKind::Resume);
    market.wait_until("both are refused", || browser.count("#refused > *") == 2);
    market.await_balance(&market.shop, 50_000_000);
}

#[test]
#[ignore = "needs chromium and chromedriver"]
fn equal_questions_of_several_tabs_do_not_wait_for_each_other_in_an_outage() {
    let market = Market::open(None);
    let (browser, proxy) = till(&market);
    second_tab(&market, &browser, &proxy);
    proxy.hold_balances();
    market.wait_until("both tabs' questions are out at once", || proxy.held_balances() == 2);
}
