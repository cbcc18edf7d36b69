//! Headless Chromium, driven through WebDriver.

use std::io::{BufRead, BufReader};
use std::os::unix::fs::MetadataExt;
use std::process::{Command, Stdio};

use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use serde_json::{Value, json};
use thistle_bench::Api;
use thistle_fleet::Fleet;

use crate::market::{Guard, LIMIT, Market};

const FLAGS: [&str; 8] = [
    "--headless",
    "--disable-gpu",
    "--disable-quic",
    "--no-first-run",
    "--disable-background-networking",
    "--disable-component-update",
    "--disable-sync",
    "--window-size=1000,1100",
];

/// Swallows a click beside an element until `endAim()`, which says if there was one.
/// A disabled button gets no click, but the pointer's own events.
const CATCH_MISSES: &str = "const it = document.querySelector(arguments[0]);
    const aim = new AbortController();
    let hasMissed = false;
    for (const kind of ['pointerdown', 'pointerup', 'click']) addEventListener(kind, (event) => {
        hasMissed ||= !it.contains(event.target);
        if (kind !== 'click') return;
        if (!hasMissed) return aim.abort();
        event.preventDefault();
        event.stopImmediatePropagation();
    }, { capture: true, signal: aim.signal });
    window.endAim = () => (aim.abort(), hasMissed)";

pub struct Browser {
    fleet: Fleet,
    session: Api,
    _driver: Guard,
}

/// The driver takes a free IPv6 port, and exits if IPv4 has that number in use. It then gets another turn.
fn start_driver() -> (Guard, String) {
    loop {
        let child = Command::new("chromedriver").arg("--port=0").stdout(Stdio::piped()).spawn();
        let mut driver = Guard(child.expect("this test needs chromium and chromedriver"));
        let last = BufReader::new(driver.0.stdout.as_mut().unwrap())
            .lines()
            .map(Result::unwrap)
            .find(|line| line.contains("successfully") || line.contains("IPv4 port not available"))
            .expect("chromedriver starts");
        if let Some((_, port)) = last.split_once("successfully on port ") {
            return (driver, port.trim_end_matches('.').to_owned());
        }
    }
}

impl Browser {
    pub fn open(market: &Market) -> Self {
        Self::with_flags(market, &[])
    }

    pub fn with_flags(market: &Market, more: &[&str]) -> Self {
        let (driver, port) = start_driver();
        let mut session = Api::new(format!("http://127.0.0.1:{port}/session"), String::new());
        // Chromium's sandbox refuses to start as root.
        let is_root = market.shop_folder().metadata().unwrap().uid() == 0;
        let flags = Vec::from_iter(
            [&FLAGS, more].concat().into_iter().chain(is_root.then_some("--no-sandbox")),
        );
        let wanted = json!({ "capabilities": { "alwaysMatch": { "goog:chromeOptions": { "args": flags } } } });
        let started = session.post("", &wanted).unwrap();
        session.url =
            format!("{}/{}", session.url, started["value"]["sessionId"].as_str().unwrap());
        Self { fleet: market.fleet.clone(), session, _driver: driver }
    }

    pub fn order(&self, path: &str, body: &Value) -> Value {
        self.session.post(path, body).unwrap()["value"].take()
    }

    pub fn evaluate(&self, expression: &str) -> Value {
        self.order(
            "/execute/sync",
            &json!({ "script": format!("return {expression}"), "args": [] }),
        )
    }

    fn element(&self, selector: &str) -> String {
        let found = self.order("/element", &json!({ "using": "css selector", "value": selector }));
        format!(
            "/element/{}",
            found.as_object().unwrap().values().next().unwrap().as_str().unwrap()
        )
    }

    /// Types into a field, once the page has opened it.
    pub fn fill(&self, selector: &str, text: &str) {
        let is_open = format!(
            "((it) => it?.checkVisibility() && !it.matches(':disabled'))(document.querySelector({}))",
            json!(selector)
        );
        self.fleet.wait_until(LIMIT, selector, |_| self.evaluate(&is_open) == true).unwrap();
        let element = self.element(selector);
        self.order(&format!("{element}/clear"), &json!({}));
        self.order(&format!("{element}/value"), &json!({ "text": text }));
    }

    /// Replaces a field's text in one step, as the clipboard does.
    pub fn paste(&self, selector: &str, text: &str) {
        let script = "Object.assign(document.querySelector(arguments[0]), { value: arguments[1] })
            .dispatchEvent(new InputEvent('input', { bubbles: true, inputType: 'insertFromPaste' }))";
        self.order("/execute/sync", &json!({ "script": script, "args": [selector, text] }));
    }

    /// Brings an element to the middle of the screen, and gives its centre.
    pub fn find_place(&self, selector: &str) -> Value {
        let script = "const it = document.querySelector(arguments[0]); it.scrollIntoView({ block: 'center' });
            const { x, y, width, height } = it.getBoundingClientRect(); return [x + width / 2, y + height / 2]";
        self.order("/execute/sync", &json!({ "script": script, "args": [selector] }))
    }

    /// Two clicks at one place, whatever is there by the second.
    pub fn double_click(&self, selector: &str) {
        let place = self.find_place(selector);
        self.click_at(&place, 1);
        self.click_at(&place, 2);
    }

    /// A click at a point of the screen. `count` is its number in a quick series.
    pub fn click_at(&self, place: &Value, count: u8) {
        for kind in ["mousePressed", "mouseReleased"] {
            let event = json!({ "type": kind, "x": place[0], "y": place[1], "button": "left", "clickCount": count });
            self.devtools("Input.dispatchMouseEvent", &event);
        }
    }

    /// One click on an element, by somebody who aims afresh. The page may move or hide it between the driver's aim and its press.
    /// Such a miss is kept from the page, and aimed again.
    pub fn click(&self, selector: &str) {
        let hits = |_: &Fleet| {
            self.find_place(selector);
            let away = json!({ "type": "mouseMoved", "x": 0, "y": 0 });
            self.devtools("Input.dispatchMouseEvent", &away);
            self.order("/execute/sync", &json!({ "script": CATCH_MISSES, "args": [selector] }));
            let path = format!("{}/click", self.element(selector));
            let (status, answer) = self.session.call(&path, Some(&json!({}))).unwrap();
            let misses = ["element click intercepted", "element not interactable"];
            let has_moved = misses.iter().any(|it| answer["value"]["error"] == *it);
            assert!(status == 200 || has_moved, "{selector}: {answer}");
            // The click may have loaded another page.
            self.evaluate("window.endAim?.()") != true && !has_moved
        };
        self.fleet.wait_until(LIMIT, &format!("a click hits {selector}"), hits).unwrap();
    }

    /// What a person can see of an element.
    pub fn text(&self, selector: &str) -> String {
        // In one step, since the page may replace the element at any time.
        let script = "const it = document.querySelector(arguments[0]); return it?.checkVisibility() ? it.innerText : ''";
        let question = json!({ "script": script, "args": [selector] });
        let mut text = Value::Null;
        // A page that reloads by itself cuts a script off.
        let answers = |_: &Fleet| {
            text = self.session.call("/execute/sync", Some(&question)).unwrap().1["value"].take();
            text.is_string()
        };
        let answered = self.fleet.wait_until(LIMIT, selector, answers);
        answered.unwrap_or_else(|error| panic!("{text}\n{error:#}"));
        Vec::from_iter(text.as_str().unwrap().split_whitespace()).join(" ")
    }

    pub fn value(&self, id: &str) -> Value {
        self.evaluate(&format!("document.getElementById('{id}').value"))
    }

    pub fn await_value(&self, id: &str, wanted: &str) {
        self.fleet
            .wait_until(LIMIT, &format!("{id} holds {wanted}"), |_| self.value(id) == wanted)
            .unwrap();
    }

    pub fn count(&self, selector: &str) -> Value {
        self.evaluate(&format!("document.querySelectorAll('{selector}').length"))
    }

    pub fn devtools(&self, command: &str, parameters: &Value) {
        self.order("/goog/cdp/execute", &json!({ "cmd": command, "params": parameters }));
    }

    pub fn tab(&self) -> Value {
        self.session.get("/window").unwrap()["value"].take()
    }

    pub fn turn_to(&self, tab: &Value) {
        self.order("/window", &json!({ "handle": tab }));
    }

    /// Opens an empty tab in front, and gives its handle.
    pub fn add_tab(&self) -> Value {
        let tab = self.order("/window/new", &json!({ "type": "tab" }))["handle"].take();
        self.turn_to(&tab);
        tab
    }

    /// Closes the tab, with all that it has stored, and opens an empty one.
    pub fn replace_tab(&self) {
        let fresh = self.order("/window/new", &json!({ "type": "tab" }))["handle"].take();
        self.delete("/window").unwrap();
        self.order("/window", &json!({ "handle": fresh }));
    }

    fn delete(&self, path: &str) -> Result<(), ureq::Error> {
        let agent = ureq::Agent::from(ureq::Agent::config_builder().proxy(None).build());
        agent.delete(format!("{}{path}", self.session.url)).call().map(drop)
    }

    /// Saves a picture of the page at a desk's width and at a phone's, at which all of it must fit.
    pub fn look(&self, name: &str) {
        for width in [375, 1000] {
            let screen =
                json!({ "width": width, "height": 1700, "deviceScaleFactor": 1, "mobile": false });
            self.devtools("Emulation.setDeviceMetricsOverride", &screen);
            self.look_as_it_is(&format!("{name}-{width}"));
        }
    }

    pub fn look_as_it_is(&self, name: &str) {
        let path = format!("{}/{name}.png", env!("CARGO_TARGET_TMPDIR"));
        std::fs::write(path, self.picture("")).unwrap();
        let overflowing = "[...document.querySelectorAll('.card *')].filter((it) => it.checkVisibility() && \
            it.getBoundingClientRect().right > it.closest('.card').getBoundingClientRect().right).length";
        assert_eq!(self.evaluate(overflowing), 0, "{name}");
        let fits = "document.documentElement.scrollWidth <= document.documentElement.clientWidth";
        assert_eq!(self.evaluate(fits), true, "{name}");
    }

    pub fn await_text(&self, selector: &str, wanted: &str) {
        let shown = self.fleet.wait_until(LIMIT, wanted, |_| self.text(selector).contains(wanted));
        shown.unwrap_or_else(|error| {
            panic!("{selector} lacks {wanted:?} in: {}\n{error:#}", self.text("body"))
        });
    }

    pub fn unlock(&self, api: &Api) {
        self.order("/url", &json!({ "url": api.url }));
        self.enter_token(api);
    }

    pub fn enter_token(&self, api: &Api) {
        self.fill("#token", &api.token);
        self.click("#unlock button");
    }

    fn picture(&self, path: &str) -> Vec<u8> {
        STANDARD
            .decode(
                self.session.get(&format!("{path}/screenshot")).unwrap()["value"].as_str().unwrap(),
            )
            .unwrap()
    }

    /// What a camera would read from the QR code, as it is drawn.
    pub fn scan(&self) -> Option<String> {
        let picture =
            image::load_from_memory(&self.picture(&self.element("#qr"))).unwrap().to_luma8();
        let (width, height) = (picture.width() as usize, picture.height() as usize);
        let mut prepared = rqrr::PreparedImage::prepare_from_greyscale(width, height, |x, y| {
            picture[(x as u32, y as u32)][0]
        });
        Some(prepared.detect_grids().first()?.decode().ok()?.1)
    }
}

impl Drop for Browser {
    fn drop(&mut self) {
        _ = self.delete("");
    }
}

#[test]
#[ignore = "needs chromium and chromedriver"]
fn a_click_reaches_its_button_once_although_the_page_moves() {
    let market = Market::open(None);
    let browser = Browser::open(&market);
    browser.evaluate(
        "void (document.body.innerHTML = `<p id=gap></p><button id=aim>a</button><br><button id=other>b</button>`,
            window.clicked = [], document.body.onclick = ({ target }) => clicked.push(target.id),
            aim.style.height = other.style.height = '50px',
            setInterval(() => (gap.style.height = gap.offsetHeight ? '0' : '50px'), 200))",
    );
    (0..50).for_each(|_| browser.click("#aim"));
    assert_eq!(browser.evaluate("clicked"), json!(vec!["aim"; 50]));
}
