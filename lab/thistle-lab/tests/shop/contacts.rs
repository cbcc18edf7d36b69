//! Contacts on the page, and changes that were left unfinished.

use serde_json::{Value, json};
use thistle_bench::Api;
use thistle_history::FaultKind;

use crate::browser::Browser;
use crate::market::{Market, address};
use crate::page_outcomes::till;

pub fn add(api: &Api, name: &str, address: &Value) {
    api.post("/v1/contacts", &json!({ "name": name, "address": address })).unwrap();
}

fn remove(api: &Api, name: &str) -> Value {
    api.post("/v1/contacts/remove", &json!({ "name": name })).unwrap()["changed"].take()
}

/// The page's looks at the contacts get no answer, so its list goes stale, until it calls `thaw`.
fn freeze_list(market: &Market, browser: &Browser) {
    browser.evaluate(
        "void (window.fetch = ((real) => async (url, options) => {
            if (url.includes('contacts?')) await (window.thawed ??= new Promise((go) => (window.thaw = go)));
            return real(url, options);
        })(window.fetch.bind(window)))",
    );
    market.wait_until("a look is held", || browser.evaluate("!!window.thaw") == true);
}

#[test]
#[ignore = "needs chromium and chromedriver"]
fn a_contact_is_added_paid_named_found_and_gone_once_another_copy_has_removed_it() {
    let market = Market::open(None);
    let (browser, _proxy) = till(&market);
    let (name, to) = ("<b>Ann</b>", address(&market.customer));
    let request = market.customer.full.get("/v1/address?memo=account7").unwrap()["uri"].take();
    browser.fill("#contact-name", name);
    browser.fill("#contact-address", request.as_str().unwrap());
    browser.click("#new-contact button");
    browser.await_text("#contact-result", "a contact keeps only an address");
    assert_eq!(market.shop.full.get("/v1/contacts").unwrap()["contacts"], json!([]));
    browser.fill("#contact-address", to.as_str().unwrap());
    browser.click("#new-contact button");
    browser.await_text("#contact-list", name);
    browser.click("#contact-list button");
    browser.await_value("to", to.as_str().unwrap());
    browser.fill("#amount", "3");
    browser.click("#pay");
    browser.await_text("#history .sent", &format!("to {name}"));

    let copy = market.restore_shop("copy");
    add(&copy.full, "Bob", &to);
    browser.await_text("#history .sent", &format!("to {name} / Bob,"));
    browser.fill("#search", "bob");
    market.wait_until("it alone is found", || {
        browser.count("#history > *") == 1 && browser.count("#history .sent") == 1
    });
    let yacht = json!({ "id": "yacht", "to": to, "amount": 90_000_000 });
    assert_eq!(market.shop.full.call("/v1/payments", Some(&yacht)).unwrap().0, 422);
    browser.await_text("#refused", "Not sent 90");
    assert_eq!(remove(&copy.full, name), true);
    browser.await_text("#history .sent", "to Bob,");
    assert_eq!(browser.count(".contact"), 1);
}

#[test]
#[ignore = "needs chromium and chromedriver"]
#[should_panic(expected = "only Eve is named")] // Known bug: page-names-the-wrong-contact
fn a_row_keeps_the_name_that_its_address_had() {
    let market = Market::open(None);
    let (browser, _proxy) = till(&market);
    let (api, to) = (&market.shop.full, address(&market.customer));
    add(api, "Bob", &to);
    let rent = json!({ "id": "rent", "to": to, "amount": 3 });
    assert_eq!(api.call("/v1/payments", Some(&rent)).unwrap().0, 200);
    assert_eq!(remove(api, "Bob"), true);
    add(api, "Eve", &to);
    browser.await_text("#history .sent", "to Eve");
    assert!(browser.text("#history .sent").contains("formerly Bob"), "only Eve is named");
}

#[test]
#[ignore = "needs chromium and chromedriver"]
fn a_stale_row_neither_pays_nor_removes_the_newer_contact_of_its_name() {
    for is_paid in [true, false] {
        let market = Market::open(None);
        let (copy, newer) = (market.restore_shop("copy"), address(&market.customer));
        add(&copy.full, "Bob", &address(&market.shop));
        let (browser, _proxy) = till(&market);
        browser.await_text("#contact-list", "Bob");
        freeze_list(&market, &browser);
        remove(&copy.full, "Bob");
        add(&copy.full, "Bob", &newer);
        if is_paid {
            browser.click("#contact-list button");
            browser.evaluate("thaw()");
            browser.fill("#amount", "3");
            browser.click("#pay");
            browser.await_text("#send-result", "has another address now. Nothing was paid");
        } else {
            browser.click(".contact > button:last-of-type");
            browser.click(".question button");
            browser.evaluate("thaw()");
            browser.await_text("#contact-result", "Nothing was removed");
        }
        assert_eq!(copy.full.get("/v1/contacts").unwrap()["contacts"][0]["address"], newer);
        market.await_balance(&market.shop, 50_000_000);
    }
}

#[test]
#[ignore = "needs chromium and chromedriver"]
fn a_page_that_opens_in_an_outage_warns_of_its_contacts_and_gets_them_later() {
    let market = Market::open(None);
    let (copy, browser) = (market.restore_shop("copy"), Browser::open(&market));
    add(&copy.full, "Bob", &address(&market.customer));
    market.strike_three(FaultKind::Pause);
    browser.unlock(&market.shop.full);
    browser.await_text("#contact-note", "may be missing");
    market.strike_three(FaultKind::Resume);
    browser.await_text("#contact-list", "Bob");
    market.wait_until("the warning goes", || browser.text("#contact-note").is_empty());
}
