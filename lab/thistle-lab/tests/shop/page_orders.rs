//! What the page says of the payments that it took, and how they are found again.

use serde_json::json;
use thistle_history::FaultKind;

use crate::browser::Browser;
use crate::market::{FORTUNE, Market, address};
use crate::page::send;

/// The key, as WebDriver spells it.
const ENTER: &str = "\u{e007}";

fn unlocked(market: &Market) -> Browser {
    let browser = Browser::open(market);
    browser.unlock(&market.customer.full);
    browser.await_text("#spendable", "9007199254.740993");
    browser
}

fn reopen(browser: &Browser, market: &Market) {
    browser.replace_tab();
    browser.unlock(&market.customer.full);
}

#[test]
#[ignore = "needs chromium and chromedriver"]
fn a_refusal_that_comes_after_the_page_was_closed_is_shown_until_it_is_dismissed() {
    let market = Market::open(None);
    let browser = unlocked(&market);
    market.strike_three(FaultKind::Pause);
    send(&browser, &market.shop, "9999999999");
    browser.await_text("#orders", "Waiting −9999999999");
    browser.replace_tab();
    market.strike_three(FaultKind::Resume);
    browser.unlock(&market.customer.full);
    browser.await_text("#refused", "Not sent 9999999999");
    browser.await_text("#refused", "but the wallet has 9007199254.740993");
    browser.look("refused");
    browser.click("#refused button");
    reopen(&browser, &market);
    browser.await_text("#history", "Received");
    browser.await_text("#spendable", "9007199254.740993");
    assert_eq!(browser.text("#refused"), "");
}

#[test]
#[ignore = "needs chromium and chromedriver"]
fn an_equal_payment_in_an_outage_is_made_only_when_the_person_says_so() {
    let market = Market::open(None);
    let browser = unlocked(&market);
    market.strike_three(FaultKind::Pause);
    send(&browser, &market.shop, "6");
    browser.await_text("#orders", "Waiting −6");
    reopen(&browser, &market);
    browser.await_text("#orders", "Waiting −6");
    send(&browser, &market.shop, "6");
    browser.await_text("#send-result", "already waiting, so this one was not sent");
    browser.click("#twice");
    market.wait_until("both wait", || browser.count("#orders .order") == 2);
    market.strike_three(FaultKind::Resume);
    market.await_balance(&market.shop, 12_000_000);
}

#[test]
#[ignore = "needs chromium and chromedriver"]
fn payments_cancelled_in_an_outage_are_not_made_with_or_without_a_restart() {
    for is_restarted in [false, true] {
        let mut market = Market::open(None);
        market.pay("float", &address(&market.shop), 50_000_000, "");
        let (browser, to) = (Browser::open(&market), address(&market.customer));
        let terms = json!({ "reference": "bill", "amount": 2_000_000 });
        let bill = market.customer.full.post("/v1/invoices", &terms).unwrap()["uri"].take();
        browser.unlock(&market.shop.full);
        browser.await_text("#spendable", "50");
        browser.fill("#to", if is_restarted { &bill } else { &to }.as_str().unwrap());
        if is_restarted {
            browser.await_value("amount", "2");
        } else {
            browser.fill("#amount", "2");
        }
        market.strike_three(FaultKind::Pause);
        browser.click("#pay");
        browser.await_text("#orders", "Waiting");
        browser.click("#orders button");
        browser.await_text("#orders", "record that it is refused");
        if is_restarted {
            market.reopen_shop(None, |_| {});
            browser.unlock(&market.shop.full);
        }
        market.strike_three(FaultKind::Resume);
        browser.await_text("#refused", "cancelled");
        market.wait_until("nothing is said to wait", || {
            let text = browser.text("main");
            !["may still be sent", "may or may not", "Cancelling"]
                .iter()
                .any(|it| text.contains(it))
        });
        market.await_balance(&market.shop, 50_000_000);

        if is_restarted {
            // A request has no other id, so it is asked for again.
            browser.fill("#to", bill.as_str().unwrap());
            browser.await_value("amount", "2");
            browser.click("#pay");
            browser.await_text("#send-result", "Sent 2 tokens");
            market.wait_until("the refusal is gone", || browser.text("#refused").is_empty());
        }
    }
}

#[test]
#[ignore = "needs chromium and chromedriver"]
fn enter_sends_nothing_and_a_result_does_not_stand_under_the_next_payment() {
    let market = Market::open(None);
    let browser = unlocked(&market);
    send(&browser, &market.shop, "1");
    browser.await_text("#send-result", "Sent 1 tokens");
    browser.fill("#to", address(&market.shop).as_str().unwrap());
    assert_eq!(browser.text("#send-result"), "");
    browser.fill("#amount", &format!("2{ENTER}"));
    browser.fill("#memo", ENTER);
    send(&browser, &market.shop, "4");
    browser.await_text("#send-result", "Sent 4 tokens");
    market.await_balance(&market.customer, FORTUNE - 5_000_000);
}

#[test]
#[ignore = "needs chromium and chromedriver"]
fn a_payment_is_found_by_what_its_row_shows() {
    let market = Market::open(None);
    let to = address(&market.shop);
    market.pay("send-a7b", &to, 12_500_000, "");
    market.pay("send-c8d", &to, 7_000_000, "");
    let browser = Browser::open(&market);
    browser.unlock(&market.customer.full);
    market.wait_until("all are shown", || browser.count("#history > *") == 3);
    let to = to.as_str().unwrap();
    let (end, both) = (&to[to.len() - 8..], "−7 −12.5");
    let shown = format!("{}…{end}", &to[..16]);
    let amounts =
        "[...document.querySelectorAll('#history .amount')].map((it) => it.innerText).join(' ')";
    for (text, found) in [
        ("7", "−7"),
        ("12,5", "−12.5"),
        (end, both),
        ("-12.5", "−12.5"),
        (&shown, both),
        ("−7", "−7"),
    ] {
        browser.fill("#search", text);
        market.wait_until(text, || browser.evaluate(amounts) == found);
    }
}

#[test]
#[ignore = "needs chromium and chromedriver"]
fn dismissing_a_refusal_leaves_another_of_the_same_millisecond() {
    let market = Market::open(None);
    let browser = unlocked(&market);
    send(&browser, &market.shop, "9999999999");
    browser.await_text("#refused", "Not sent 9999999999");
    let mut lists = market.customer.full.call("/v1/payments", None).unwrap().1;
    let mut twin = lists["refused"][0].clone();
    twin["id"] = "twin".into();
    lists["refused"].as_array_mut().unwrap().push(twin);
    let left = browser.evaluate(&format!(
        "import('/orders.js').then(({{ showOrders }}) => {{
            const lists = {lists};
            for (const order of lists.refused) order.amount = BigInt(order.amount);
            showOrders(lists);
            document.querySelector('#refused .order > p > button').click();
            return document.querySelectorAll('#refused .order').length;
        }})"
    ));
    assert_eq!(left, 1);
}

#[test]
#[ignore = "needs chromium and chromedriver"]
fn a_request_that_another_id_has_paid_is_paid_again_only_if_that_is_meant() {
    let market = Market::open(None);
    let (browser, to) = (unlocked(&market), address(&market.shop));
    market.pay("order-17", &to, 2_000_000, "bill");
    browser.paste("#to", &format!("thistle:{}?amount=2&memo=bill", to.as_str().unwrap()));
    browser.await_value("amount", "2");
    browser.click("#pay");
    browser.await_text("#send-result", "was paid before");
    market.await_balance(&market.shop, 2_000_000);
    browser.click("#twice");
    market.await_balance(&market.shop, 4_000_000);
}
