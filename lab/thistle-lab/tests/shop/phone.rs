//! The static bundle, in a browser of a phone's size, on a fleet with two gateways.

use std::io::{BufRead, BufReader};
use std::net::SocketAddr;
use std::ops::Deref;
use std::process::{Command, Stdio};
use std::sync::Once;

use serde_json::json;
use thistle_daemon::{GatewaySettings, GatewayStatus, NodeDirectory, control};
use thistle_history::FaultKind;
use thistle_protocol::GatewayUrl;

use crate::browser::Browser;
use crate::market::{Guard, Market};

pub const PASSPHRASE: &str = "correct horse";
const BUNDLER: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../crates/web/bundle");

pub struct Phone {
    browser: Browser,
    pub url: String,
    pub site: Option<Guard>,
    gateways: Vec<NodeDirectory>,
    pub market: Market,
}

impl Deref for Phone {
    type Target = Browser;

    fn deref(&self) -> &Browser {
        &self.browser
    }
}

fn status(node: &NodeDirectory) -> GatewayStatus {
    control::status(node.path()).unwrap().gateway.unwrap()
}

impl Phone {
    pub fn new() -> Self {
        static COMPILED: Once = Once::new();
        COMPILED.call_once(|| assert!(Command::new(BUNDLER).status().unwrap().success()));
        let mut gateways = Vec::new();
        let market = Market::arranged(7, None, |nodes| {
            for node in &nodes[..2] {
                let (mut node, ip) = (node.clone(), node.peer().address.ip());
                node.set_gateway(GatewaySettings::new(SocketAddr::new(ip, 0))).unwrap();
                gateways.push(node);
            }
        });
        let camera = market.shop_folder().join("camera.y4m");
        let camera = format!("--use-file-for-fake-video-capture={}", camera.display());
        let flags =
            ["--use-fake-device-for-media-stream", "--use-fake-ui-for-media-stream", &camera];
        let browser = Browser::with_flags(&market, &flags);
        let mut phone = Self { browser, url: String::new(), site: None, gateways, market };
        phone.publish("");
        phone.visit();
        phone
    }

    /// A wallet of 50 tokens.
    pub fn with_money() -> Self {
        let phone = Self::new();
        let words = phone.write_words();
        phone.confirm(&words);
        phone.protect();
        phone.market.pay("float", &json!(phone.address()), 50_000_000, "float");
        phone.await_balance("50");
        phone
    }

    /// Serves the bundle, where it was if it has been. Another `remark` makes it another version.
    pub fn publish(&mut self, remark: &str) {
        let is_up = |node: &NodeDirectory| {
            control::status(node.path()).is_ok_and(|it| it.gateway.is_some())
        };
        self.market.wait_until("the gateways run", || self.gateways.iter().all(is_up));
        let urls = self.gateways.iter().map(|it| GatewayUrl::plain(status(it).address.unwrap()));
        let network = self.market.fleet.network().clone().with_gateways(&Vec::from_iter(urls));
        let file = self.market.shop_folder().join("bundled.toml");
        std::fs::write(&file, format!("# {remark}\n{}", network.unwrap().to_toml())).unwrap();
        let port = self.url.rsplit_once(':').map_or("0", |(_, port)| port.trim_end_matches('/'));
        let mut bundler = Command::new(BUNDLER);
        bundler.arg(file).args(["--compiled", "--port", port]).stdout(Stdio::piped());
        self.site = None;
        let site = self.site.insert(Guard(bundler.spawn().unwrap()));
        let said = BufReader::new(site.0.stdout.as_mut().unwrap()).lines().next();
        self.url = said.unwrap().unwrap().strip_prefix("Serving on ").unwrap().to_owned();
    }

    pub fn visit(&self) {
        let screen = json!({ "width": 375, "height": 740, "deviceScaleFactor": 1, "mobile": true });
        self.devtools("Emulation.setDeviceMetricsOverride", &screen);
        self.order("/url", &json!({ "url": self.url }));
    }

    /// Presses a form's first button, once that is shown.
    pub fn submit(&self, form: &str) {
        let button = format!("{form} > button");
        self.market.wait_until(&button, || !self.text(&button).is_empty());
        self.click(&button);
    }

    pub fn write_words(&self) -> String {
        self.submit("#welcome");
        self.await_text("#write", "Write down");
        self.text("#words")
    }

    pub fn confirm(&self, words: &str) {
        self.submit("#write");
        for place in 1..=3 {
            let label = format!("#asked-words label:nth-child({place})");
            let number: usize = self.text(&label).strip_prefix("Word ").unwrap().parse().unwrap();
            self.fill(&format!("{label} input"), words.split(' ').nth(number - 1).unwrap());
        }
        self.submit("#check");
    }

    pub fn protect(&self) {
        self.fill("#new-passphrase", PASSPHRASE);
        self.fill("#same-passphrase", PASSPHRASE);
        self.submit("#protect");
    }

    pub fn enter(&self, passphrase: &str) {
        self.await_text("#unlock", "Passphrase");
        self.fill("#passphrase", passphrase);
        self.submit("#unlock");
    }

    /// Closes the tab, and unlocks the wallet in a new one.
    pub fn reopen(&self) {
        self.replace_tab();
        self.visit();
        self.enter(PASSPHRASE);
        self.await_text("#balance", "Spendable");
    }

    /// What its QR code says.
    pub fn address(&self) -> String {
        self.await_text("#receive", "Receive");
        self.click("nav [href='#receive']");
        self.market.wait_until("the QR code is drawn", || self.scan().is_some());
        self.scan().unwrap()
    }

    pub fn await_balance(&self, tokens: &str) {
        self.await_text("#balance", &format!("Spendable {tokens} tokens"));
    }

    /// Does something to three nodes that are no gateway, which is one too many for a quorum.
    pub fn strike_three(&self, fault: FaultKind) {
        let keys = Vec::from_iter(self.market.fleet.roster().live().iter().map(|seat| seat.key));
        let others =
            keys.into_iter().filter(|key| self.gateways.iter().all(|it| it.peer().key != *key));
        self.market.fleet.strike(fault, &Vec::from_iter(others.take(3))).unwrap();
    }

    pub fn strike_gateways(&self, fault: FaultKind) {
        let keys = Vec::from_iter(self.gateways.iter().map(|it| it.peer().key));
        self.market.fleet.strike(fault, &keys).unwrap();
    }

    pub fn kill_its_gateway(&self) {
        let mut used = Vec::new();
        self.market.wait_until("one gateway is in use", || {
            used = self
                .gateways
                .iter()
                .filter(|it| status(it).connections > 0)
                .map(|it| it.peer().key)
                .collect();
            used.len() == 1
        });
        self.market.fleet.strike(FaultKind::Kill, &used).unwrap();
    }
}
