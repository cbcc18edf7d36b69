//! No button acts that the page has brought under the finger, or given another meaning there.

use serde_json::{Value, json};

use crate::browser::Browser;
use crate::contacts::add;
use crate::market::{Market, address};
use crate::page_outcomes::till;

/// Scrolls as the page itself may, so that the element's middle comes to `place`'s height. Then taps it there.
fn bring_and_tap(browser: &Browser, selector: &str, place: &Value) {
    let is_there = browser.evaluate(&format!(
        "((it, [x, y]) => {{
            const {{ top, height, left, width }} = it.getBoundingClientRect();
            scrollBy(0, top + height / 2 - y);
            if (x < left || x > left + width) it.style.translate = `${{x - left - width / 2}}px`;
            return it.contains(document.elementFromPoint(x, y));
        }})(document.querySelector({}), {place})",
        json!(selector)
    ));
    assert_eq!(is_there, true, "{selector} is not under the finger");
    browser.click_at(place, 1);
}

fn narrow_till(market: &Market) -> Browser {
    let (browser, _proxy) = till(market);
    let screen = json!({ "width": 375, "height": 553, "deviceScaleFactor": 1, "mobile": true });
    browser.devtools("Emulation.setDeviceMetricsOverride", &screen);
    browser
}

#[test]
#[ignore = "needs chromium and chromedriver"]
fn taps_on_a_contacts_pay_do_not_go_on_to_send() {
    let market = Market::open(None);
    add(&market.shop.full, "Bob", &address(&market.customer));
    let browser = narrow_till(&market);
    browser.await_text("#contact-list", "Bob");
    browser.fill("#amount", "3");
    let place = browser.find_place("#contact-list button");
    browser.click_at(&place, 1);
    browser.await_text("#chosen", "Bob");
    for _ in 0..3 {
        bring_and_tap(&browser, "#pay", &place);
        assert_eq!([browser.text("#pay"), browser.text("#send-result")], ["Send", ""]);
    }
    browser.await_text("#moved", "that tap did nothing");
    browser.click("#pay");
    browser.await_text("#send-result", "Sent 3 tokens");
    assert_eq!(browser.text("#moved"), "");
    market.await_balance(&market.shop, 47_000_000);
}

#[test]
#[ignore = "needs chromium and chromedriver"]
fn taps_on_remove_answer_no_question_and_reach_no_other_contact() {
    let market = Market::open(None);
    for name in ["Ann", "Bob", &"W".repeat(64)] {
        add(&market.shop.full, name, &address(&market.customer));
    }
    let browser = narrow_till(&market);
    browser.await_text("#contact-list", "WWW");
    let (remove, yes) = (".contact > button:last-of-type", ".question button");
    let place = browser.find_place(remove);
    browser.click_at(&place, 1);
    browser.await_text(".contact", "Remove this contact");
    browser.look_as_it_is("contacts");
    for other in [yes, ".contact:nth-child(2) > button:last-of-type"] {
        bring_and_tap(&browser, other, &place);
        browser.await_text(".contact", "Remove this contact");
    }
    browser.click(yes);
    market.wait_until("one is gone", || browser.count(".contact") == 2);
    assert_eq!(market.shop.full.get("/v1/contacts").unwrap()["contacts"][0]["name"], "Bob");
}

#[test]
#[ignore = "needs chromium and chromedriver"]
fn taps_on_send_pay_nothing_that_was_filled_in_between_them() {
    let market = Market::open(None);
    let browser = narrow_till(&market);
    browser.evaluate(
        "void (window.fetch = ((real) => async (url, options) => {
            if (url.includes('request?') && !window.letGo) await new Promise((go) => (window.letGo = go));
            return real(url, options);
        })(window.fetch.bind(window)))",
    );
    let request = market.customer.full.get("/v1/address?amount=40000000").unwrap()["uri"].take();
    browser.paste("#to", request.as_str().unwrap());
    let place = browser.find_place("#pay");
    browser.click_at(&place, 1);
    browser.await_text("#send-result", "amount");
    let said = browser.text("#send-result");
    browser.evaluate("letGo()");
    browser.await_value("amount", "40");
    bring_and_tap(&browser, "#pay", &place);
    assert_eq!([browser.text("#pay"), browser.text("#send-result")], ["Send", &said]);
    browser.await_text("#moved", "that tap did nothing");
}

#[test]
#[ignore = "needs chromium and chromedriver"]
#[should_panic(expected = "the newcomer is hit")] // Known bug: first-tap-hits-a-row-that-has-moved
fn a_first_tap_does_not_hit_a_row_that_has_just_come_under_the_finger() {
    let market = Market::open(None);
    add(&market.shop.full, "Bob", &address(&market.customer));
    let browser = narrow_till(&market);
    browser.await_text("#contact-list", "Bob");
    let place = browser.find_place("#contact-list button");
    add(&market.shop.full, "Ann", &address(&market.shop));
    browser.await_text("#contact-list", "Ann");
    bring_and_tap(&browser, "#contact-list button", &place);
    market.wait_until("the tap is taken", || {
        ["#chosen", "#moved"].iter().any(|it| !browser.text(it).is_empty())
    });
    assert!(!browser.text("#chosen").contains("Ann"), "the newcomer is hit");
}
