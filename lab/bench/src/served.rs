//! A wallet with a real disk behind its HTTP API, and a client of that API.

use std::path::{Path, PathBuf};
use std::sync::mpsc;
use std::thread::{self, JoinHandle};
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use futures_channel::oneshot;
use serde_json::Value;
use thistle_embed::local::unix_ms;
use thistle_fleet::{Fleet, Side};
use thistle_money::{Amount, Output, Source, WalletKeys};
use thistle_serve::{Args, Server};
use thistle_store::DiskStore;
use thistle_wallet::{Clock, Config, Seed, Wallet};
use ureq::Agent;

/// Longer than the server makes any request wait.
const TIMEOUT: Duration = Duration::from_secs(90);
const IDLE_CONNECTIONS: usize = 1024;

/// A server on a thread of its own. Dropping it stops the server.
pub struct Served {
    /// With the full token.
    pub full: Api,
    /// With the receive-only token.
    pub receive: Api,
    folder: PathBuf,
    running: Option<(oneshot::Sender<()>, JoinHandle<Result<()>>)>,
}

fn on_loopback() -> Args {
    Args {
        sweeping: Default::default(),
        listen: ([127, 0, 0, 1], 0).into(),
        webhook: None,
        webhook_events: 1,
        daily_limit: Vec::new(),
    }
}

impl Served {
    /// The seed of the wallet with this number.
    pub fn seed(wallet: u8) -> Seed {
        Seed::generate([wallet; 32])
    }

    /// A genesis that gives wallet `n` the `n`th of `balances`.
    pub fn genesis_outputs(balances: &[Amount]) -> Vec<Output> {
        let output = |(wallet, amount): (u8, &Amount)| {
            WalletKeys::from_seed(&Self::seed(wallet).0).view().own_output(
                Source::Genesis,
                wallet.into(),
                *amount,
            )
        };
        (0..=u8::MAX).zip(balances).map(output).collect()
    }

    /// Serves one of those wallets from `folder`, on a free port of loopback.
    pub fn start(
        fleet: &Fleet,
        wallet: u8,
        folder: &Path,
        webhook: Option<String>,
    ) -> Result<Self> {
        Self::start_paging(fleet, wallet, folder, webhook, on_loopback().webhook_events)
    }

    /// The same, with up to `webhook_events` in a post.
    pub fn start_paging(
        fleet: &Fleet,
        wallet: u8,
        folder: &Path,
        webhook: Option<String>,
        webhook_events: u16,
    ) -> Result<Self> {
        let args = Args { webhook, webhook_events, ..on_loopback() };
        Self::serve(fleet, folder, args, move |fleet, client, folder| {
            open(fleet, client, wallet, folder)
        })
    }

    /// The same, with a token that has a daily `limit`, such as `refunds=2.5`.
    pub fn start_limited(fleet: &Fleet, wallet: u8, folder: &Path, limit: &str) -> Result<Self> {
        let args = Args { daily_limit: vec![limit.parse()?], ..on_loopback() };
        Self::serve(fleet, folder, args, move |fleet, client, folder| {
            open(fleet, client, wallet, folder)
        })
    }

    /// With the token of this name.
    pub fn api(&self, name: &str) -> Result<Api> {
        Api::of(&self.full.url, &self.folder, name)
    }

    /// Serves a watch-only copy of one.
    pub fn watch(fleet: &Fleet, wallet: u8, folder: &Path) -> Result<Self> {
        Self::serve(fleet, folder, on_loopback(), move |_, client, folder| {
            let view = WalletKeys::from_seed(&Self::seed(wallet).0).view().clone();
            let store = Box::new(DiskStore::open(folder.join("store"))?);
            Ok(Wallet::open_watch_only(
                client,
                store,
                view,
                Self::seed(wallet).is_new(),
                Config { restoring: true, ..Config::default() },
            )?)
        })
    }

    fn serve(
        fleet: &Fleet,
        folder: &Path,
        args: Args,
        open: impl FnOnce(&Fleet, thistle_client::Client, &Path) -> Result<Wallet> + Send + 'static,
    ) -> Result<Self> {
        let ((stop, stopped), (started, url)) = (oneshot::channel(), mpsc::channel());
        let (fleet, own_folder) = (fleet.clone(), folder.to_owned());
        let thread = thread::spawn(move || {
            let (mut driver, mut host) = fleet.connect(Side::Main)?;
            let wallet = open(&fleet, host.client(), &own_folder)?;
            let server = Server::start(&args, &own_folder, wallet.clone(), host.client())?;
            started.send(server.url())?;
            driver.block_on(&mut host, server.run_until(async { _ = stopped.await }))??;
            wallet.flush()?;
            wallet.close();
            Ok(())
        });
        let Ok(url) = url.recv() else {
            return Err(join(thread).err().context("the server ended at once")?);
        };
        Ok(Self {
            full: Api::of(&url, folder, "full")?,
            receive: Api::of(&url, folder, "receive")?,
            folder: folder.to_owned(),
            running: Some((stop, thread)),
        })
    }

    /// Stops the server, and gives any error that it met.
    pub fn stop(&mut self) -> Result<()> {
        let Some((stop, thread)) = self.running.take() else { return Ok(()) };
        drop(stop);
        join(thread)
    }
}

impl Drop for Served {
    fn drop(&mut self) {
        _ = self.stop();
    }
}

fn join(thread: JoinHandle<Result<()>>) -> Result<()> {
    thread.join().map_err(|_| anyhow!("the server panicked"))?
}

fn open(
    fleet: &Fleet,
    client: thistle_client::Client,
    number: u8,
    folder: &Path,
) -> Result<Wallet> {
    // Books without a store show that the seed has been used.
    let config = Config {
        clock: Clock::Wall(unix_ms),
        restoring: folder.join("shop").exists(),
        ..Config::default()
    };
    let (is_new, store) = (!config.restoring, Box::new(DiskStore::open(folder.join("store"))?));
    let wallet = Wallet::open(client, store, &Served::seed(number), config)?;
    if is_new && let Some((input, origin)) = fleet.genesis().output(number.into()) {
        wallet.import_coin(
            wallet
                .view_keys()
                .own_coin(input, origin)
                .context("genesis does not pay this wallet")?,
        )?;
    }
    Ok(wallet)
}

/// JSON over HTTP, with a bearer token.
#[derive(Clone)]
pub struct Api {
    /// The server, without a final slash.
    pub url: String,
    /// What it is shown.
    pub token: String,
    agent: Agent,
}

impl Api {
    /// A client that keeps its connections open.
    pub fn new(url: String, token: String) -> Self {
        let config = Agent::config_builder()
            .http_status_as_error(false)
            .timeout_global(Some(TIMEOUT))
            .proxy(None);
        let config = config
            .max_idle_connections(IDLE_CONNECTIONS)
            .max_idle_connections_per_host(IDLE_CONNECTIONS);
        Self { url, token, agent: config.build().into() }
    }

    fn of(url: &str, folder: &Path, name: &str) -> Result<Self> {
        let token = std::fs::read_to_string(folder.join(format!("shop/{name}.token")))?;
        Ok(Self::new(url.to_owned(), token.trim().to_owned()))
    }

    /// The status and the body. It is a POST if there is a `body`, and otherwise a GET.
    pub fn call(&self, path: &str, body: Option<&Value>) -> Result<(u16, Value)> {
        let (status, text) = self.call_raw(path, body.map(Value::to_string))?;
        Ok((status, serde_json::from_str(&text)?))
    }

    /// The same for any text.
    pub fn call_raw(&self, path: &str, body: Option<String>) -> Result<(u16, String)> {
        let (url, bearer) = (format!("{}{path}", self.url), format!("Bearer {}", self.token));
        let mut response = match body {
            None => self.agent.get(url).header("authorization", bearer).call()?,
            Some(body) => self
                .agent
                .post(url)
                .header("authorization", bearer)
                .content_type("application/json")
                .send(body)?,
        };
        Ok((response.status().as_u16(), response.body_mut().read_to_string()?))
    }

    /// The body of a GET that must succeed.
    pub fn get(&self, path: &str) -> Result<Value> {
        successful(path, self.call(path, None)?)
    }

    /// The body of a POST that must succeed.
    pub fn post(&self, path: &str, body: &Value) -> Result<Value> {
        successful(path, self.call(path, Some(body))?)
    }
}

fn successful(path: &str, (status, body): (u16, Value)) -> Result<Value> {
    ensure!((200..300).contains(&status), "{path} answered {status}: {body}");
    Ok(body)
}
