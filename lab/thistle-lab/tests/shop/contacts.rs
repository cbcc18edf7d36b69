//! Contacts on the page.

use serde_json::json;

use crate::market::{Market, address};
use crate::page_outcomes::till;

#[test]
#[ignore = "needs chromium and chromedriver"]
fn a_contact_is_added_paid_named_in_the_history_and_not_paid_once_another_copy_has_removed_it() {
    let market = Market::open(None);
    let (browser, _proxy) = till(&market);
    let name = "<b>Ann</b>";
    browser.fill("#contact-name", name);
    browser.fill("#contact-address", address(&market.customer).as_str().unwrap());
    browser.click("#new-contact button");
    browser.await_text("#contact-list", name);
    browser.click("#contact-list button");
    browser.await_value("to", address(&market.customer).as_str().unwrap());
    browser.fill("#amount", "3");
    browser.click("#pay");
    browser.await_text("#history .sent", &format!("to {name}"));

    let copy = market.restore_shop("copy");
    let removed = copy.full.post("/v1/contacts/remove", &json!({ "name": name })).unwrap();
    assert_eq!(removed["changed"], true);
    browser.click("#contact-list button");
    browser.await_text("#contact-result", "has been removed");
    assert_eq!(browser.value("to"), "");
}
