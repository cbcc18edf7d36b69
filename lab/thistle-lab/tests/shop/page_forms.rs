//! The page's small things: what its fields take, what it says, and where a click lands.

use serde_json::json;
use thistle_bench::{Api, Served};
use thistle_history::FaultKind;

use crate::browser::Browser;
use crate::market::{Market, address};
use crate::page::send;
use crate::page_outcomes::till;

#[test]
#[ignore = "needs chromium and chromedriver"]
fn unsent_payments_are_searched_and_a_double_click_dismisses_one() {
    let market = Market::open(None);
    let (browser, _proxy) = till(&market);
    for memo in ["yacht", "castle", "island"] {
        let payment = json!({ "id": memo, "to": address(&market.customer), "amount": 90_000_000, "memo": memo });
        assert_eq!(market.shop.full.call("/v1/payments", Some(&payment)).unwrap().0, 422);
    }
    for (search, unsent, found) in [("", 3, 1), ("float", 0, 1), ("Castle", 1, 0), ("90", 3, 0)] {
        browser.fill("#search", search);
        market.wait_until(search, || {
            browser.count("#refused > *") == unsent && browser.count("#history > *") == found
        });
        assert!(!browser.text("#history-note").contains("No payment"));
    }
    browser.double_click("#refused button");
    assert_eq!(browser.count("#refused > *"), 2);
}

#[test]
#[ignore = "needs chromium and chromedriver"]
fn an_outage_brings_no_unlock_form_and_a_cancel_no_talk_of_ids() {
    let market = Market::open(None);
    let (browser, _proxy) = till(&market);
    market.strike_three(FaultKind::Pause);
    send(&browser, &market.customer, "3");
    browser.await_text("#orders", "Waiting");
    browser.order("/refresh", &json!({}));
    market.wait_until("the wallet is shown", || {
        assert_eq!(browser.text("#unlock"), "");
        browser.text("#orders").contains("Waiting")
    });
    browser.click("#orders button");
    browser.await_text("#orders", "record that it is refused");
    assert_eq!(browser.count("#orders button"), 0, "a cancelled row offers Cancel");
    market.strike_three(FaultKind::Resume);
    browser
        .await_text("#refused", "This payment was cancelled or refused. Nothing was paid. Dismiss");
}

#[test]
#[ignore = "needs chromium and chromedriver"]
fn the_send_form_takes_a_bare_fraction_names_a_cut_request_and_pays_one_twice_if_asked() {
    let market = Market::open(None);
    let (browser, _proxy) = till(&market);
    send(&browser, &market.customer, ".5");
    browser.await_text("#send-result", "Sent 0.5 tokens");
    let request = market.customer.full.get("/v1/address?amount=2500000&memo=rent").unwrap();
    let request = request["uri"].as_str().unwrap();
    for end in ["?che", "amount=2.", "&mem"] {
        browser.paste("#to", &request[..request.find(end).unwrap() + end.len()]);
        browser.await_text("#send-result", "cut short");
    }
    browser.fill("#to", &request[..request.len() - 1]);
    browser.click("#pay");
    browser.await_text("#send-result", "cut short");

    let paste = || {
        browser.paste("#to", request);
        browser.await_value("amount", "2.5");
    };
    paste();
    browser.fill("#amount", "3");
    browser.click("#pay");
    browser.await_text("#send-result", "The request asks for 2.5 tokens, not 3");
    for outcome in ["Sent 2.5 tokens", "paid before"] {
        paste();
        browser.click("#pay");
        browser.await_text("#send-result", outcome);
    }
    market.await_balance(&market.shop, 47_000_000);
    browser.double_click("#twice");
    browser.await_text("#send-result", "Sent 2.5 tokens");
    market.await_balance(&market.shop, 44_500_000);
    browser.fill("#search", ".5");
    market.wait_until("one is found", || browser.count("#history > *") == 1);
}

#[test]
#[ignore = "needs chromium and chromedriver"]
fn a_limited_token_pays_up_to_its_limit_and_a_reading_one_only_looks() {
    let market = Market::open(None);
    market.pay("float", &address(&market.shop), 50_000_000, "");
    let folder = market.shop_folder().join("copy");
    std::fs::create_dir_all(folder.join("shop")).unwrap();
    let served = Served::start_limited(&market.fleet, 1, &folder, "clerk=5").unwrap();
    let browser = Browser::open(&market);
    browser.unlock(&served.api("clerk").unwrap());
    browser.await_text("#spendable", "50");
    for outcome in ["Sent 3 tokens", "more than this token may still pay"] {
        send(&browser, &market.customer, "3");
        browser.await_text("#send-result", outcome);
    }
    market.strike_three(FaultKind::Pause);
    send(&browser, &market.customer, "1");
    browser.await_text("#orders", "Cancel");
    browser.evaluate("sessionStorage.clear()");
    browser.unlock(&served.api("read").unwrap());
    browser.await_text("#orders", "Waiting −1");
    assert_eq!((browser.text("#send"), browser.text("#orders button")), Default::default());
}

#[test]
#[ignore = "needs chromium and chromedriver"]
fn a_request_leaves_what_was_typed_in_the_fields_that_it_lacks() {
    let market = Market::open(None);
    let (browser, _proxy) = till(&market);
    let paste = |query: &str| {
        let request = market.customer.full.get(&format!("/v1/address?{query}")).unwrap();
        browser.paste("#to", request["uri"].as_str().unwrap());
    };
    browser.fill("#amount", "7");
    for memo in ["rent", "tea"] {
        paste(&format!("memo={memo}"));
        browser.await_value("memo", memo);
        assert_eq!(browser.value("amount"), "7", "what was typed is gone");
    }
    paste("amount=2000000");
    browser.await_value("amount", "2");
    assert_eq!(browser.value("memo"), "");
    browser.fill("#memo", "mine");
    paste("amount=3000000");
    browser.await_value("amount", "3");
    assert_eq!(browser.value("memo"), "mine");
}

#[test]
fn a_search_finds_each_amount_that_its_digits_can_mean() {
    let market = Market::open(None);
    let (small, large, odd) = (1_500_000, 1_500_000_000, 1_500_250_000);
    for amount in [15_000_000, odd, large, small] {
        market.pay(&format!("n{amount}"), &address(&market.shop), amount, "");
    }
    market.events(&market.customer.full, 5);
    for (text, amounts) in [
        ("1,500", vec![small, large]),
        ("1.500", vec![small, large]),
        ("1%20500", vec![large]),
        ("1,5", vec![small]),
        ("-1,500.25", vec![odd]),
        ("1.500,25", vec![odd]),
        ("0,015", vec![]),
    ] {
        let page = market.customer.full.get(&format!("/v1/history?search={text}")).unwrap();
        let events = page["events"].as_array().unwrap().iter();
        let found = Vec::from_iter(events.map(|it| it["amount"].as_u64().unwrap()));
        assert_eq!(found, amounts, "{text} finds others");
    }
}

#[test]
#[ignore = "needs chromium and chromedriver"]
fn old_unsent_payments_are_folded_away_above_the_history() {
    let market = Market::open(None);
    let (browser, _proxy) = till(&market);
    for tokens in 91..=96 {
        let (to, amount) = (address(&market.customer), tokens * 1_000_000);
        let payment = json!({ "id": tokens.to_string(), "to": to, "amount": amount });
        assert_eq!(market.shop.full.call("/v1/payments", Some(&payment)).unwrap().0, 422);
    }
    let shown = || browser.text("#refused").matches("Not sent").count();
    market.wait_until("all are listed", || browser.count("#refused > *") == 6);
    assert_eq!(shown(), 2, "they bury the history");
    browser.await_text("#refused", "Not sent 96");
    browser.await_text("#unfold", "Show 4 more");
    browser.look("folded");
    browser.click("#unfold");
    assert_eq!(shown(), 6);
}

#[test]
#[ignore = "needs chromium and chromedriver"]
fn the_page_names_a_quoted_token_and_both_readings_of_an_amount() {
    let market = Market::open(None);
    let (browser, api) = (Browser::open(&market), &market.customer.full);
    browser.unlock(&Api::new(api.url.clone(), format!("“{}”", api.token)));
    browser.await_text("#unlock-result", ".");
    assert!(browser.text("#unlock-result").contains("not one of"), "it is called an outage");
    browser.unlock(api);
    for (amount, advice) in [("1,500", "Write 1500 or 1.5."), ("2,000", "Write 2000 or 2.")] {
        send(&browser, &market.shop, amount);
        browser.await_text("#send-result", "two ways");
        assert!(browser.text("#send-result").ends_with(advice), "the advice is odd");
    }
}

#[test]
#[ignore = "needs chromium and chromedriver"]
fn a_statement_is_saved_with_its_balances_and_a_backward_period_is_refused() {
    let market = Market::open(None);
    let (browser, _proxy) = till(&market);
    let downloads = tempfile::tempdir().unwrap();
    let behaviour = json!({ "behavior": "allow", "downloadPath": downloads.path() });
    browser.devtools("Browser.setDownloadBehavior", &behaviour);
    let save = |from: &str, to: &str| {
        for (id, day) in [("first-day", from), ("last-day", to)] {
            browser.evaluate(&format!("document.getElementById('{id}').value = '{day}'"));
        }
        browser.click("#statement button");
    };
    browser.fill("#search", "nothing has this");
    save("2021-01-02", "2021-01-01");
    browser.await_text("#statement-result", "is after the last");
    save("2021-01-01", "2999-01-01");
    browser.await_text("#statement-result", "Saved, but payments may be missing");
    let file = downloads.path().join("history_2021-01-01_2999-01-01_incomplete.csv");
    let read = || std::fs::read_to_string(&file).unwrap_or_default();
    market.wait_until("the file is saved", || read().contains(",closing,"));
    assert!(read().contains(",opening,0,") && read().contains(",float,"), "{}", read());
}

#[test]
#[ignore = "needs chromium and chromedriver"]
fn a_send_that_lock_or_a_closed_tab_cut_short_is_told_of_later() {
    let market = Market::open(None);
    let (browser, proxy) = till(&market);
    let send_as_far_as = |held: &str| {
        browser.evaluate(&format!(
            "void (window.fetch = ((real) => (url, options) => url === '{held}'
                ? new Promise(() => (window.isHeld = true)) : real(url, options))(window.fetch.bind(window)))"
        ));
        send(&browser, &market.customer, "3");
        market.wait_until(held, || browser.evaluate("window.isHeld") == true);
    };
    send_as_far_as("v1/payment-ids");
    browser.click("#lock");
    market.wait_until("it is locked", || !browser.text("#unlock").is_empty());
    browser.enter_token(&market.shop.full);
    browser.await_text("#interrupted", "That payment was not sent");

    send_as_far_as("v1/payments");
    browser.order("/url", &json!({ "url": format!("{}/page.css", proxy.url) }));
    browser.replace_tab();
    browser.unlock(&thistle_bench::Api::new(proxy.url.clone(), market.shop.full.token.clone()));
    browser.await_text("#interrupted", "may not have reached the wallet");
    assert_eq!(proxy.sends(), 0);
}
