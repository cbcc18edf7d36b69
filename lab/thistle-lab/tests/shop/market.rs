//! A fleet, a customer with money, and a shop with none.

use std::path::{Path, PathBuf};
use std::process::{Child, Command};
use std::time::Duration;

use serde_json::{Value, json};
use tempfile::TempDir;
use thistle_bench::{Api, Served};
use thistle_daemon::NodeDirectory;
use thistle_embed::local::unix_ms;
use thistle_fleet::{Fleet, Plan, Side};
use thistle_history::FaultKind;
use thistle_money::Amount;
use thistle_store::MemoryStore;
use thistle_wallet::{Clock, Config, Wallet};

pub const LIMIT: Duration = Duration::from_secs(120);

/// More than a JavaScript number holds exactly.
pub const FORTUNE: u64 = (1 << 53) + 1;

pub struct Market {
    pub customer: Served,
    pub shop: Served,
    pub fleet: Fleet,
    folder: TempDir,
}

impl Market {
    pub fn open(webhook: Option<String>) -> Self {
        Self::with_nodes(7, webhook)
    }

    pub fn with_nodes(nodes: usize, webhook: Option<String>) -> Self {
        Self::arranged(nodes, webhook, |_| {})
    }

    /// `arrange` sees the nodes' folders before they start.
    pub fn arranged(
        nodes: usize,
        webhook: Option<String>,
        arrange: impl FnOnce(&[NodeDirectory]),
    ) -> Self {
        let program = env!("CARGO_BIN_EXE_thistle-lab").into();
        let plan =
            Plan { program, ..Plan::new(nodes, Served::genesis_outputs(&[Amount(FORTUNE)])) };
        let fleet = Fleet::start_with(plan, |_, nodes| {
            arrange(nodes);
            Ok(())
        })
        .unwrap();
        let folder = tempfile::tempdir().unwrap();
        let customer = Served::start(&fleet, 0, &folder.path().join("customer"), None).unwrap();
        let shop = Served::start(&fleet, 1, &folder.path().join("seller"), webhook).unwrap();
        Self { customer, shop, fleet, folder }
    }

    pub fn shop_folder(&self) -> PathBuf {
        self.folder.path().join("seller")
    }

    /// Stops the shop, does `meanwhile`, and starts it again.
    pub fn reopen_shop(&mut self, webhook: Option<String>, meanwhile: impl FnOnce(&Self)) {
        self.shop.stop().unwrap();
        meanwhile(self);
        self.shop = Served::start(&self.fleet, 1, &self.shop_folder(), webhook).unwrap();
    }

    /// Serves the shop's seed words from an empty folder.
    pub fn restore_shop(&self, name: &str) -> Served {
        self.restore(1, name)
    }

    pub fn restore(&self, wallet: u8, name: &str) -> Served {
        let folder = self.folder.path().join(name);
        std::fs::create_dir_all(folder.join("shop")).unwrap();
        Served::start(&self.fleet, wallet, &folder, None).unwrap()
    }

    /// Runs `work` in a copy of a wallet that has only its seed, and that is then gone with its disk.
    pub fn run_copy<T>(&self, wallet: u8, work: impl AsyncFnOnce(&Wallet) -> T) -> T {
        let (mut driver, mut host) = self.fleet.connect(Side::Main).unwrap();
        let config = Config { clock: Clock::Wall(unix_ms), restoring: true, ..Config::default() };
        let (disk, seed) = (Box::new(MemoryStore::new()), Served::seed(wallet));
        let wallet = Wallet::open(host.client(), disk, &seed, config).unwrap();
        let result = driver.block_on(&mut host, work(&wallet)).unwrap();
        wallet.close();
        result
    }

    /// Does something to three of the seven nodes, which is one too many for a quorum.
    pub fn strike_three(&self, fault: FaultKind) {
        let three = Vec::from_iter(self.fleet.roster().live()[..3].iter().map(|seat| seat.key));
        self.fleet.strike(fault, &three).unwrap();
    }

    /// The customer pays.
    pub fn pay(&self, id: &str, to: &Value, amount: u64, memo: &str) -> Value {
        self.customer
            .full
            .post("/v1/payments", &json!({ "id": id, "to": to, "amount": amount, "memo": memo }))
            .unwrap()
    }

    pub fn wait_until(&self, what: &str, mut done: impl FnMut() -> bool) {
        self.fleet.wait_until(LIMIT, what, |_| done()).unwrap();
    }

    /// All events, once there are `count`.
    pub fn events(&self, api: &Api, count: u64) -> Vec<Value> {
        self.wait_until("the events are there", || {
            api.get("/v1/status").unwrap()["last_event"].as_u64() >= Some(count)
        });
        serde_json::from_value(api.get("/v1/events").unwrap()["events"].take()).unwrap()
    }

    pub fn await_balance(&self, served: &Served, spendable: u64) {
        let wanted = json!({ "spendable": spendable, "pending": 0, "frozen": 0, "complete": true, "has_stalled_records": false });
        self.wait_until(&format!("the balance is {wanted}"), || {
            let mut plain = served.full.get("/v1/balance").unwrap();
            plain.as_object_mut().unwrap().remove("coins_checked_unix_ms");
            plain == wanted && served.full.get("/v1/balance?check_coins=true").unwrap() == wanted
        });
    }
}

#[track_caller]
pub fn assert_fails(api: &Api, path: &str, body: Option<Value>, status: u16, cause: &str) {
    let answer = api.call(path, body.as_ref()).unwrap();
    assert!(
        answer.0 == status && answer.1["message"].as_str().unwrap().contains(cause),
        "{path}: {answer:?}"
    );
}

pub fn address(served: &Served) -> Value {
    served.receive.get("/v1/address").unwrap()["address"].take()
}

pub fn copy_folder(from: &Path, to: &Path) {
    assert!(Command::new("cp").arg("-a").args([from, to]).status().unwrap().success());
}

/// A child process that ends with its test, even if that fails.
pub struct Guard(pub Child);

impl Drop for Guard {
    fn drop(&mut self) {
        _ = self.0.kill();
        _ = self.0.wait();
    }
}
