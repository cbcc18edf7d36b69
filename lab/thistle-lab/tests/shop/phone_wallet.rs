//! The wallet that runs in the browser, as a holder uses it.

use qrcode::{Color, QrCode};
use serde_json::json;
use thistle_history::FaultKind;

use crate::browser::Browser;
use crate::market::address;
use crate::page::send;
use crate::phone::{PASSPHRASE, Phone};

/// Puts a QR code before the browser's camera, askew and in poor light.
fn show_to_camera(phone: &Phone, text: &str) {
    let (code, (width, height)) = (QrCode::new(text).unwrap(), (1280, 720));
    let brightness = |pixel: usize| {
        let (x, y) = (pixel % width, pixel / width);
        let module = (((x + y / 8) / 7).wrapping_sub(60), ((y + 160 - x / 8) / 7).wrapping_sub(30));
        let is_dark = module.0.max(module.1) < code.width() && code[module] == Color::Dark;
        if is_dark { 60 } else { 150 }
    };
    let mut film =
        format!("YUV4MPEG2 W{width} H{height} F10:1 Ip A1:1 C420jpeg\nFRAME\n").into_bytes();
    film.extend((0..width * height).map(brightness).chain(vec![128; width * height / 2]));
    std::fs::write(phone.market.shop_folder().join("camera.y4m"), film).unwrap();
}

/// Changes a byte at the start of each of a store's files, while no wallet has them.
fn damage(phone: &Phone, store: &str) {
    phone.order("/url", &json!({ "url": format!("{}page.css", phone.url) }));
    let script = format!(
        "(async () => {{
            let count = 0;
            for await (const [name, file] of await navigator.storage.getDirectory()) {{
                const bytes = new Uint8Array(await (await file.getFile()).arrayBuffer());
                if (!/-{store}-.$/.test(name) || !bytes.length) continue;
                bytes[9] ^= 1;
                const stream = await file.createWritable();
                await stream.write(bytes).then(() => stream.close());
                count++;
            }}
            return count;
        }})().catch(() => 0)"
    );
    phone.market.wait_until("the files are free", || phone.evaluate(&script) == 1);
}

#[test]
#[ignore = "needs chromium, chromedriver and a toolchain for wasm32"]
fn a_holder_creates_a_wallet_is_paid_scans_a_request_and_finds_it_after_a_restore() {
    let phone = Phone::new();
    let (market, words) = (&phone.market, phone.write_words());
    phone.look_as_it_is("phone-words");
    phone.confirm(&"wrong ".repeat(24));
    phone.await_text("#check-result", "That is not word");
    assert_eq!((phone.text("main"), phone.value("request")), (String::new(), json!("")));
    phone.click("#reread");
    phone.confirm(&words);
    phone.protect();
    let own = phone.address();
    phone.look_as_it_is("phone-receive");
    market.pay("wages", &json!(own), 50_000_000, "Wages");
    phone.await_balance("50");

    let bill = json!({ "reference": "tea", "amount": 2_500_000 });
    let bill = market.shop.full.post("/v1/invoices", &bill).unwrap();
    show_to_camera(&phone, bill["uri"].as_str().unwrap());
    phone.click("#scan");
    phone.await_value("amount", "2.5");
    phone.look_as_it_is("phone-send");
    phone.click("#pay");
    phone.await_text("#send-result", "Sent 2.5 tokens");
    assert_eq!(market.shop.full.get("/v1/invoices/tea").unwrap()["status"], "paid");

    phone.click("#device summary");
    phone.fill("#reveal-passphrase", &format!("{PASSPHRASE}\n"));
    phone.await_text("#revealed", &words);
    phone.click("#lock");
    phone.enter("another horse");
    phone.await_text("#unlock-result", "not this wallet's passphrase");
    phone.click("#forgot");
    phone.fill("#erase-word", "remove\n");
    phone.await_text("#welcome", "Restore");
    phone.click("#restore");
    phone.fill("#typed-words", words.rsplit_once(' ').unwrap().0);
    phone.protect();
    phone.await_text("#protect-result", "23 were given");
    phone.fill("#typed-words", &words);
    phone.protect();
    phone.await_balance("47.5");
    assert_eq!(phone.address(), own);
    phone.await_text("#history", "Received Wages +50");
    phone.click("nav [href='#payments']");
    phone.look_as_it_is("phone-history");
    phone.fill("#search", "tea");
    market.wait_until("one is found", || phone.count("#history > *") == 1);
    phone.await_text("#history", "Sent invoice:tea −2.5");
    phone.paste("#to", bill["uri"].as_str().unwrap());
    phone.await_value("amount", "2.5");
    phone.click("#pay");
    phone.await_text("#send-result", "paid before");
    market.await_balance(&market.shop, 2_500_000);
}

#[test]
#[ignore = "needs chromium, chromedriver and a toolchain for wasm32"]
fn a_payment_outlasts_paused_nodes_a_closed_tab_and_its_gateways_death() {
    let phone = Phone::with_money();
    phone.strike_three(FaultKind::Pause);
    send(&phone, &phone.market.shop, "6");
    phone.await_text("#orders", "Waiting −6");
    // A browser that is killed may lose this.
    phone.evaluate("localStorage.clear()");
    phone.reopen();
    phone.await_text("#send-result", "goes on when you next unlock it");
    phone.await_text("#spendable", "Unknown");
    phone.look_as_it_is("phone-outage");
    send(&phone, &phone.market.shop, "6");
    phone.await_text("#send-result", "already waiting, so this one was not sent");
    phone.kill_its_gateway();
    phone.strike_three(FaultKind::Resume);
    phone.await_balance("44");
    phone.market.await_balance(&phone.market.shop, 6_000_000);
}

#[test]
#[ignore = "needs chromium, chromedriver and a toolchain for wasm32"]
fn a_cancel_outlasts_a_closed_tab_and_damaged_records() {
    let mut phone = Phone::with_money();
    // No node may hear of the cancel, or the log would bring it back.
    phone.strike_gateways(FaultKind::Kill);
    send(&phone, &phone.market.shop, "6");
    phone.await_text("#orders", "Waiting −6");
    let id = phone.evaluate("document.querySelector('#orders dd:last-child').textContent");
    phone.click("#orders button");
    phone.await_text("#orders", "record that it is refused");
    damage(&phone, "store");
    // The gateways return at other ports, which takes another bundle.
    phone.strike_gateways(FaultKind::Restart);
    phone.evaluate("navigator.serviceWorker.ready.then((it) => it.unregister())");
    phone.publish("");
    phone.reopen();
    phone.await_text("#notice", "records were damaged");
    // Another copy could pay an id that was only forgotten, which is `not_found`.
    let ask =
        format!("import('/api.js').then((api) => api.findPayment({id})).catch((it) => it.code)");
    phone.market.wait_until("the id is closed", || phone.evaluate(&ask) == "cancelled");
    send(&phone, &phone.market.shop, "1");
    phone.await_balance("49");
    phone.market.await_balance(&phone.market.shop, 1_000_000);

    damage(&phone, "keys");
    phone.visit();
    phone.enter(PASSPHRASE);
    phone.await_text("#unlock-result", "restore it from its words");
}

#[test]
#[ignore = "needs chromium, chromedriver and a toolchain for wasm32"]
fn a_tab_that_closes_at_any_moment_of_a_payment_pays_it_once() {
    let phone = Phone::with_money();
    let (market, to) = (&phone.market, address(&phone.market.shop));
    let delays_ms = [2, 5, 9, 14, 20, 28, 40, 60, 100];
    for delay_ms in delays_ms {
        let memo = format!("after {delay_ms} ms");
        let fill = || {
            phone.paste("#to", to.as_str().unwrap());
            phone.fill("#amount", "1");
            phone.paste("#memo", &memo);
        };
        fill();
        // The event ends the Worker at once. The driver would take longer to close the tab than a payment takes.
        phone.evaluate(&format!(
            "new Promise((resolve) => {{
                document.getElementById('pay').click();
                setTimeout(() => resolve(dispatchEvent(new Event('pagehide'))), {delay_ms});
            }})"
        ));
        phone.reopen();
        // The holder does what the screen suggests, and enters again a payment of which it has no trace.
        let row = format!("Sent {memo} −1");
        market.wait_until(&row, || {
            let screen = phone.text("main");
            let traces = [
                "Loading",
                "Not up to date",
                "Waiting",
                "this payment",
                "This payment",
                "Sending",
                "Sent 1",
                &row,
            ];
            if screen.contains("has not got this payment") {
                phone.click("#pay");
            } else if !traces.iter().any(|it| screen.contains(it)) {
                fill();
                phone.click("#pay");
            } else {
                return screen.contains(&row) && !screen.contains("Try again");
            }
            phone.await_text("#history", &row);
            phone.await_text("#send-result", "Sent 1");
            true
        });
    }
    phone.await_balance(&(50 - delays_ms.len()).to_string());
    market.await_balance(&market.shop, delays_ms.len() as u64 * 1_000_000);
}

#[test]
#[ignore = "needs chromium, chromedriver and a toolchain for wasm32"]
fn the_bundle_installs_updates_starts_without_its_site_and_runs_in_one_tab() {
    let mut phone = Phone::with_money();
    let errors = json!({ "cmd": "Page.getInstallabilityErrors", "params": {} });
    assert_eq!(phone.order("/goog/cdp/execute", &errors)["installabilityErrors"], json!([]));
    let elsewhere = &phone.market.shop.full.url;
    let leak = format!("fetch('{elsewhere}', {{ mode: 'no-cors' }}).then(() => true, () => false)");
    assert_eq!(phone.evaluate(&leak), false);

    phone.evaluate("navigator.serviceWorker.ready.then(() => null)");
    phone.site = None;
    phone.reopen();
    send(&phone, &phone.market.shop, "1");
    phone.await_balance("49");

    phone.publish("second");
    phone.evaluate("navigator.serviceWorker.ready.then((it) => void it.update())");
    phone.await_text("#update", "new version");
    let is_new =
        "fetch('network.toml').then((it) => it.text()).then((it) => it.includes('# second'))";
    assert_eq!(phone.evaluate(is_new), false);
    phone.click("#update");
    phone.enter(PASSPHRASE);
    phone.await_balance("49");
    assert_eq!(phone.evaluate(is_new), true);

    let second = phone.order("/window/new", &json!({ "type": "tab" }))["handle"].take();
    phone.order("/window", &json!({ "handle": second }));
    phone.visit();
    phone.submit("#elsewhere");
    phone.enter(PASSPHRASE);
    phone.await_balance("49");
}

#[test]
#[ignore = "needs chromium, chromedriver and a toolchain for wasm32"]
fn a_wallet_locks_when_it_is_left_and_says_when_no_gateway_answers() {
    let phone = Phone::with_money();
    phone.evaluate(
        "[true, false].forEach((value) => {
            Object.defineProperty(document, 'hidden', { value, configurable: true });
            document.dispatchEvent(new Event('visibilitychange'));
            const later = Date.now() + 301_000;
            Date.now = () => later;
        })",
    );
    phone.enter(PASSPHRASE);
    phone.await_balance("50");
    phone.strike_gateways(FaultKind::Kill);
    phone.await_text("#connection", "no gateway to the network answers");
    phone.await_text("#balance", "Unknown The last count was 50 tokens");
}

#[test]
#[ignore = "needs chromium, chromedriver and a toolchain for wasm32"]
fn one_reload_brings_a_new_version() {
    let mut phone = Phone::with_money();
    phone.evaluate("navigator.serviceWorker.ready.then(() => null)");
    phone.reopen();
    phone.publish("second");
    phone.order("/refresh", &json!({}));
    phone.enter(PASSPHRASE);
    phone.await_balance("50");
    let network = phone.evaluate("fetch('network.toml').then((it) => it.text())");
    assert!(network.as_str().unwrap().contains("# second"), "it runs the old version");

    phone.site = None;
    phone.order("/refresh", &json!({}));
    phone.enter(PASSPHRASE);
    phone.await_balance("50");
}

#[test]
#[ignore = "needs chromium, chromedriver and a toolchain for wasm32"]
fn a_restore_with_no_gateway_gives_no_count() {
    let phone = Phone::new();
    let words = phone.write_words();
    phone.strike_gateways(FaultKind::Kill);
    phone.visit();
    phone.await_text("#welcome", "Restore");
    phone.click("#restore");
    phone.fill("#typed-words", &words);
    phone.protect();
    phone.await_text("#spendable", "Unknown");
    assert_eq!(phone.text("#balance-note"), "", "it gives a count that it never made");
}

#[test]
#[ignore = "needs chromium, chromedriver and a toolchain for wasm32"]
#[should_panic(expected = "a private window offers")] // Known bug: browser-loses-its-wallet
fn a_private_window_makes_no_wallet() {
    let phone = Phone::new();
    let private = Browser::with_flags(&phone.market, &["--incognito"]);
    private.order("/url", &json!({ "url": phone.url }));
    phone.market.wait_until("it refuses", || {
        assert_eq!(private.text("#welcome"), "", "a private window offers a wallet");
        private.text("#notice").contains("private")
    });
}

fn cancel_unheard(phone: &Phone) {
    phone.strike_three(FaultKind::Pause);
    send(phone, &phone.market.shop, "6");
    phone.await_text("#orders", "Waiting −6");
    phone.evaluate("void (Worker.prototype.postMessage = () => {})");
    phone.click("#orders button");
}

/// Gives the handles of the tab that was in front, and of the new one.
fn visit_in_a_new_tab(phone: &Phone) -> [serde_json::Value; 2] {
    let first = phone.tab();
    let second = phone.order("/window/new", &json!({ "type": "tab" }))["handle"].take();
    phone.order("/window", &json!({ "handle": second }));
    phone.visit();
    phone.await_text("#elsewhere", "Use it here");
    [first, second]
}

fn unlock_and_see_it_cancelled(phone: &Phone) {
    // Only then has the last Worker ended.
    phone.await_text("#unlock", "Passphrase");
    phone.strike_three(FaultKind::Resume);
    phone.enter(PASSPHRASE);
    phone.market.wait_until("it is cancelled", || {
        assert!(!phone.text("#history").contains("−6"), "this tab has no cancel");
        phone.text("#refused").contains("cancelled")
    });
    phone.await_balance("50");
}

#[test]
#[ignore = "needs chromium, chromedriver and a toolchain for wasm32"]
fn a_cancel_that_the_wallet_never_stored_outlasts_a_reload() {
    let phone = Phone::with_money();
    cancel_unheard(&phone);
    phone.order("/refresh", &json!({}));
    unlock_and_see_it_cancelled(&phone);
}

#[test]
#[ignore = "needs chromium, chromedriver and a toolchain for wasm32"]
fn such_a_cancel_moves_to_another_tab_with_the_wallet() {
    let phone = Phone::with_money();
    cancel_unheard(&phone);
    visit_in_a_new_tab(&phone);
    phone.submit("#elsewhere");
    unlock_and_see_it_cancelled(&phone);
}

#[test]
#[ignore = "needs chromium, chromedriver and a toolchain for wasm32"]
fn such_a_cancel_outlasts_a_tab_that_is_closed_while_locked() {
    let phone = Phone::with_money();
    cancel_unheard(&phone);
    let [first, _] = visit_in_a_new_tab(&phone);
    phone.submit("#elsewhere");
    phone.await_text("#unlock", "Passphrase");
    phone.replace_tab();
    phone.order("/window", &json!({ "handle": first }));
    unlock_and_see_it_cancelled(&phone);
}

#[test]
#[ignore = "needs chromium, chromedriver and a toolchain for wasm32"]
fn such_a_cancel_reaches_a_tab_that_was_waiting_already() {
    let phone = Phone::with_money();
    let [first, second] = visit_in_a_new_tab(&phone);
    phone.order("/window", &json!({ "handle": first }));
    cancel_unheard(&phone);
    phone.order("/refresh", &json!({}));
    phone.order("/window", &json!({ "handle": second }));
    unlock_and_see_it_cancelled(&phone);
}

#[test]
#[ignore = "needs chromium, chromedriver and a toolchain for wasm32"]
fn such_a_cancel_outlasts_its_own_tab() {
    let phone = Phone::with_money();
    cancel_unheard(&phone);
    phone.replace_tab();
    phone.visit();
    unlock_and_see_it_cancelled(&phone);
}

#[test]
#[ignore = "needs chromium, chromedriver and a toolchain for wasm32"]
fn a_cancel_that_has_counted_does_not_count_again_when_a_crash_brings_it_back() {
    let phone = Phone::with_money();
    let request = crate::page_outcomes::request(&phone.market);
    let leave_waiting = || {
        phone.strike_three(FaultKind::Pause);
        phone.paste("#to", &request);
        phone.await_value("amount", "2");
        phone.click("#pay");
        phone.await_text("#orders", "Waiting −2");
    };
    leave_waiting();
    let unstored =
        phone.evaluate("(document.querySelector('#orders button').click(), { ...localStorage })");
    assert!(unstored.to_string().contains("unstored/"));
    phone.await_text("#orders", "record that it is refused");
    phone.strike_three(FaultKind::Resume);
    phone.await_text("#refused", "cancelled");
    phone.await_text("#send-result", "Nothing was paid");
    leave_waiting();
    phone.evaluate(&format!("void Object.assign(localStorage, {unstored})"));
    phone.reopen();
    phone.strike_three(FaultKind::Resume);
    phone.await_balance("48");
}
