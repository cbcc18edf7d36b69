//! The page asks if an equal payment waited or was sent at any time since its form was filled in.

use serde_json::{Value, json};
use thistle_bench::Api;
use thistle_history::FaultKind;

use crate::browser::Browser;
use crate::market::{Market, address};
use crate::page::send;
use crate::page_outcomes::{paste, request, till};
use crate::phone::Phone;
use crate::proxy::Proxy;

fn fill(browser: &Browser, market: &Market, amount: &str) {
    browser.fill("#to", address(&market.customer).as_str().unwrap());
    browser.fill("#amount", amount);
}

/// Presses a button, and fails unless the page answers with a question.
fn assert_asks(browser: &Browser, market: &Market, button: &str) {
    browser.click(button);
    market.wait_until("it asks", || {
        let said = browser.text("#send-result");
        assert!(!said.contains("Sent ") && !said.contains("Sending"), "it pays twice unasked");
        browser.text("#twice").contains("second time")
    });
}

/// Opens the till in another tab. Gives the handles of the first tab and of that one, which is in front.
pub fn second_tab(market: &Market, browser: &Browser, proxy: &Proxy) -> [Value; 2] {
    let tabs = [browser.tab(), browser.add_tab()];
    browser.unlock(&Api::new(proxy.url.clone(), market.shop.full.token.clone()));
    browser.await_text("#history", "float");
    tabs
}

fn leave_eight_waiting(market: &Market, browser: &Browser) {
    market.strike_three(FaultKind::Pause);
    send(browser, &market.customer, "8");
    browser.await_text("#orders", "Waiting −8");
}

/// Touches the form as soon as it has been paid, before the page can take another look at the wallet.
fn touch_when_paid(browser: &Browser) {
    browser.evaluate(
        "new MutationObserver((_, observer) => {
            if (!document.getElementById('send-result').textContent.includes('Sent ')) return;
            observer.disconnect();
            window.isTouched = memo.dispatchEvent(new InputEvent('input', { bubbles: true }));
        }).observe(document.getElementById('send-result'), { childList: true })",
    );
}

fn await_touch(browser: &Browser, market: &Market) {
    market.wait_until("it is paid", || browser.evaluate("window.isTouched") == true);
}

fn pay_elsewhere(api: &Api, market: &Market, id: &str) {
    let payment = json!({ "id": id, "to": address(&market.customer), "amount": 8_000_000 });
    api.post("/v1/payments", &payment).unwrap();
}

#[test]
#[ignore = "needs chromium and chromedriver"]
fn a_form_that_found_no_server_asks_about_the_order_that_was_paid_meanwhile() {
    for is_one_tab in [false, true] {
        let mut market = Market::open(None);
        let (browser, proxy) = till(&market);
        leave_eight_waiting(&market, &browser);
        if is_one_tab {
            browser.order("/refresh", &json!({}));
            browser.await_text("#send-result", "The wallet has this payment");
        } else {
            second_tab(&market, &browser, &proxy);
        }
        fill(&browser, &market, "8");
        proxy.lead_to(None);
        browser.click("#pay");
        browser.await_text("#send-result", "cannot be reached");
        market.strike_three(FaultKind::Resume);
        market.await_balance(&market.shop, 42_000_000);
        market.reopen_shop(None, |_| {});
        proxy.lead_to(Some(&market.shop.full));
        browser.await_text("#history", "Sent −8");
        assert_asks(&browser, &market, "#pay");

        browser.order("/refresh", &json!({}));
        browser.await_text("#history", "Sent −8");
        fill(&browser, &market, "8");
        assert_asks(&browser, &market, "#pay");
        market.await_balance(&market.shop, 42_000_000);
    }
}

#[test]
#[ignore = "needs chromium and chromedriver"]
fn a_form_that_was_filled_in_while_its_twin_waited_asks_once_that_is_paid() {
    let market = Market::open(None);
    let (browser, proxy) = till(&market);
    leave_eight_waiting(&market, &browser);
    second_tab(&market, &browser, &proxy);
    fill(&browser, &market, "8");
    market.strike_three(FaultKind::Resume);
    browser.await_text("#history", "Sent −8");
    browser.fill("#amount", "8.0");
    assert_asks(&browser, &market, "#pay");
    touch_when_paid(&browser);
    browser.click("#twice");
    await_touch(&browser, &market);

    // Whoever fills it in now has seen both.
    send(&browser, &market.customer, "8");
    browser.await_text("#send-result", "Sent 8 tokens");
    market.await_balance(&market.shop, 26_000_000);
}

#[test]
#[ignore = "needs chromium and chromedriver"]
fn an_order_that_was_paid_in_sight_of_one_form_is_no_twin_of_the_next() {
    let market = Market::open(None);
    let (browser, proxy) = till(&market);
    leave_eight_waiting(&market, &browser);
    second_tab(&market, &browser, &proxy);
    fill(&browser, &market, "3");
    browser.await_text("#orders", "Waiting −8");
    market.strike_three(FaultKind::Resume);
    browser.await_text("#history", "Sent −8");
    touch_when_paid(&browser);
    browser.click("#pay");
    await_touch(&browser, &market);
    send(&browser, &market.customer, "8");
    browser.await_text("#send-result", "Sent 8 tokens");
    market.await_balance(&market.shop, 31_000_000);
}

#[test]
#[ignore = "needs chromium and chromedriver"]
fn a_form_that_was_held_back_asks_about_the_payment_that_replaced_its_twin() {
    let market = Market::open(None);
    let (browser, proxy) = till(&market);
    leave_eight_waiting(&market, &browser);
    let [first, second] = second_tab(&market, &browser, &proxy);
    fill(&browser, &market, "8");
    assert_asks(&browser, &market, "#pay");
    browser.turn_to(&first);
    browser.click("#orders button");
    browser.await_text("#orders", "record that it is refused");
    market.strike_three(FaultKind::Resume);
    browser.await_text("#send-result", "Nothing was paid");
    send(&browser, &market.customer, "8");
    browser.await_text("#send-result", "Sent 8 tokens");
    browser.turn_to(&second);
    browser.await_text("#send-result", "nor was this one");
    assert_asks(&browser, &market, "#pay");
    market.await_balance(&market.shop, 42_000_000);
}

#[test]
#[ignore = "needs chromium and chromedriver"]
fn a_form_asks_about_each_payment_of_another_copy_even_after_an_answer() {
    let market = Market::open(None);
    let (browser, _proxy) = till(&market);
    let copy = market.restore_shop("copy");
    market.await_balance(&copy, 50_000_000);
    fill(&browser, &market, "8");
    for (id, button) in [("first", "#pay"), ("second", "#twice")] {
        pay_elsewhere(&copy.full, &market, id);
        assert_asks(&browser, &market, button);
    }
    market.await_balance(&market.shop, 34_000_000);
}

#[test]
#[ignore = "needs chromium and chromedriver"]
fn a_form_asks_about_an_order_that_only_its_last_server_had() {
    let market = Market::open(None);
    let (browser, proxy) = till(&market);
    let standby = market.restore_shop("standby");
    market.await_balance(&standby, 50_000_000);
    leave_eight_waiting(&market, &browser);
    second_tab(&market, &browser, &proxy);
    browser.await_text("#orders", "Waiting −8");
    fill(&browser, &market, "8");
    proxy.lead_to(None);
    browser.evaluate(&format!(
        "void (window.fetch = ((real) => (url, options) => (window.isNewRound ||= url.includes('balance'),
            real(url, {{ ...options, headers: {{ ...options.headers, Authorization: 'Bearer {}' }} }})))(window.fetch.bind(window)))",
        standby.full.token
    ));
    // No request that has the old token is still on its way.
    market.wait_until("a round begins", || browser.evaluate("window.isNewRound") == true);
    proxy.lead_to(Some(&standby.full));
    market.wait_until("the standby answers", || browser.text("#orders").is_empty());
    assert_asks(&browser, &market, "#pay");
}

#[test]
#[ignore = "needs chromium, chromedriver and a toolchain for wasm32"]
fn a_form_in_a_browsers_wallet_asks_too_even_in_the_next_tab() {
    let phone = Phone::with_money();
    let market = &phone.market;
    phone.strike_three(FaultKind::Pause);
    send(&phone, &market.customer, "8");
    phone.await_text("#send-result", "The wallet has this payment");
    fill(&phone, market, "8");
    phone.strike_three(FaultKind::Resume);
    phone.await_text("#history", "Sent −8");
    assert_asks(&phone, market, "#pay");
    phone.reopen();
    phone.await_text("#history", "Sent −8");
    fill(&phone, market, "8");
    assert_asks(&phone, market, "#pay");
    phone.await_balance("42");
}

#[test]
#[ignore = "needs chromium and chromedriver"]
fn no_run_of_taps_at_one_spot_answers_a_question_however_the_page_moves() {
    let market = Market::open(None);
    let ((browser, proxy), request) = (till(&market), request(&market));
    let screen = json!({ "width": 375, "height": 553, "deviceScaleFactor": 1, "mobile": true });
    browser.devtools("Emulation.setDeviceMetricsOverride", &screen);
    paste(&browser, &request, "");
    browser.click("#pay");
    browser.await_text("#send-result", "Sent 2 tokens");
    let bring = |id: &str, y: &Value| {
        browser.evaluate(&format!(
            "scrollBy(0, {id}.getBoundingClientRect().top + {id}.offsetHeight / 2 - {y})"
        ))
    };
    let tap = |place: &Value| {
        let there = browser.evaluate(&format!("document.elementFromPoint(...{place}).id"));
        assert_ne!(there, "twice", "a second payment is under the finger at {place}");
        browser.click_at(place, 1);
    };
    let (above_bar, on_bar) =
        (browser.evaluate("jumps.getBoundingClientRect().top - 20"), json!(525));
    for x in [45, 120, 187, 235, 330] {
        browser.paste("#to", &request);
        browser.await_value("amount", "2");
        bring("pay", &above_bar);
        tap(&json!([x, above_bar]));
        browser.await_text("#twice", "second time");
        bring("twice", &above_bar);
        browser.look_as_it_is(&format!("question-{x}"));
        for stray in [0, -12, 12] {
            bring("twice", &above_bar);
            tap(&json!([x + stray, above_bar]));
        }
        // A run may also begin on the bar, whose links move the page.
        tap(&json!([375 - x, on_bar]));
        bring("twice", &above_bar);
        tap(&json!([375 - x, above_bar]));
    }
    assert_eq!(proxy.sends(), 1);
    browser.click("#twice");
    market.await_balance(&market.shop, 46_000_000);
}

#[test]
#[ignore = "needs chromium and chromedriver"]
fn of_two_browsers_whose_sends_meet_one_pays_and_the_other_asks() {
    let market = Market::open(None);
    let tills = [till(&market), till(&market)];
    let browsers = [&tills[0].0, &tills[1].0];
    meet(&market, browsers, || browsers.iter().for_each(|it| drop(it.evaluate("letGo()"))));
}

/// Holds back two equal Sends that have found no twin, until `let_go` has each page call `letGo`.
fn meet(market: &Market, browsers: [&Browser; 2], let_go: impl FnOnce()) {
    for (browser, amount) in browsers.iter().zip(["8", "8.0"]) {
        browser.evaluate(
            "void (window.fetch = ((real) => async (url, options) => {
                if (url === 'v1/payments' && !window.letGo) await new Promise((go) => (window.letGo = go));
                return real(url, options);
            })(window.fetch.bind(window)))",
        );
        send(browser, &market.customer, amount);
        market.wait_until("it has found no twin", || browser.evaluate("!!window.letGo") == true);
    }
    let_go();
    let has_paid = |browser: &Browser| browser.text("#send-result").contains("Sent 8 tokens");
    let asks = |browser: &Browser| browser.text("#twice").contains("second time");
    market.wait_until("both have an answer", || browsers.iter().all(|it| has_paid(it) || asks(it)));
    assert_eq!(browsers.iter().filter(|it| has_paid(it)).count(), 1);
    market.await_balance(&market.shop, 42_000_000);
    let second = browsers.iter().find(|it| !has_paid(it)).unwrap();
    second.click("#twice");
    market.await_balance(&market.shop, 34_000_000);
}

#[test]
#[ignore = "needs chromium and chromedriver"]
fn of_two_copies_whose_sends_meet_one_pays_and_the_other_asks() {
    let market = Market::open(None);
    let (first, _proxy) = till(&market);
    let (copy, second) = (market.restore_shop("copy"), Browser::open(&market));
    market.await_balance(&copy, 50_000_000);
    second.unlock(&copy.full);
    second.await_text("#history", "float");
    meet(&market, [&first, &second], || {
        // Neither order can reach the log before both are taken.
        market.strike_three(FaultKind::Pause);
        for browser in [&first, &second] {
            browser.evaluate("letGo()");
        }
        for shop in [&market.shop, &copy] {
            let count = || shop.full.get("/v1/payments").unwrap()["count"].clone();
            market.wait_until("its order waits", || count() == 1);
        }
        market.strike_three(FaultKind::Resume);
    });
}
