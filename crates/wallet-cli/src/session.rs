//! A wallet opened for one command.

use std::fs::{self, File};
use std::path::Path;
use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

use anyhow::{Context, Result, bail};
use indicatif::{ProgressBar, ProgressFinish};
use thistle_client::{Client, Host};
use thistle_program::files::{Readers, replace};
use thistle_program::home;
use thistle_program::output::notice;
use thistle_runtime::Driver;
use thistle_store::{DiskStore, StoreError};
use thistle_wallet::{Config, Seed, SyncReport, Wallet, WalletError};

use crate::directory::Directory;
use crate::secret::Secret;

/// How long a command that pays waits for the archive. The next sync does what it leaves.
const ARCHIVE_PATIENCE: Duration = Duration::from_secs(5);
const PROGRESS_INTERVAL: Duration = Duration::from_millis(100);

/// An unlocked wallet with its store and a socket. No other process can open it meanwhile.
pub struct Session {
    /// The wallet.
    pub wallet: Wallet,
    pub(crate) directory: Directory,
    is_watch_only: bool,
    driver: Driver,
    host: Host,
    routes_version: u64,
    _lock: File,
}

impl Session {
    /// Opens the wallet in `folder`, asking for its passphrase and waiting for other commands.
    pub fn open(folder: &Path) -> Result<Session> {
        Self::open_in(Directory::new(folder.to_owned()))
    }

    pub(crate) fn open_in(directory: Directory) -> Result<Session> {
        let (network, secret) = (directory.network()?, directory.unlock()?);
        let lock = directory.lock()?;
        // A store that has gone missing is rebuilt as in a restore.
        Self::start(directory, &network, &secret, lock, true)
    }

    pub(crate) fn start(
        directory: Directory,
        network: &thistle_protocol::Network,
        secret: &Secret,
        lock: File,
        restoring: bool,
    ) -> Result<Session> {
        let (driver, host) = Driver::host(network)?;
        let client = host.client();
        if let Ok(routes) = fs::read(directory.routes()) {
            // Without routes the first requests only take longer.
            let _ = client.load_routes(&routes);
        }
        let view = secret.view()?;
        let open = || {
            let store = Box::new(DiskStore::open(directory.store())?);
            let unix = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default();
            let config =
                Config { unix_ms_at_open: unix.as_millis() as u64, restoring, ..Config::default() };
            match secret {
                Secret::Seed(seed) => Wallet::open(host.client(), store, &Seed(*seed), config),
                Secret::View(..) => {
                    Wallet::open_watch_only(host.client(), store, view.clone(), config)
                }
            }
        };
        let wallet = match open() {
            Err(WalletError::Store(StoreError::Damaged(_))) => {
                directory.set_store_aside()?;
                open()?
            }
            Err(WalletError::WrongStore) if !home::is_bound(directory.path(), network.id())? => {
                return Err(home::foreign(directory.path(), network.id()).into());
            }
            opened => opened?,
        };
        home::bind(directory.path(), network.id())?;
        if wallet.last_sequence() == 0
            && let Ok(notes) = fs::read_to_string(directory.first_notes())
        {
            for note in notes.lines() {
                wallet.import(&note.parse().context("the wallet's first-notes.txt is damaged")?)?;
            }
            wallet.flush()?;
        }
        let routes_version = client.routes_version();
        let is_watch_only = matches!(secret, Secret::View(..));
        Ok(Session { wallet, directory, is_watch_only, driver, host, routes_version, _lock: lock })
    }

    /// Refuses a watch-only wallet, before a command records that it has begun to pay.
    pub fn ensure_can_pay(&self) -> Result<()> {
        if self.is_watch_only { Err(WalletError::WatchOnly.into()) } else { Ok(()) }
    }

    /// The client that the wallet uses.
    pub fn client(&self) -> Client {
        self.host.client()
    }

    /// Runs the wallet's tasks and the network until `future` ends.
    pub fn block_on<T>(&mut self, future: impl Future<Output = T>) -> Result<T> {
        Ok(self.driver.block_on(&mut self.host, future)?)
    }

    /// Syncs for up to `limit`, showing progress at a terminal.
    pub fn sync(&mut self, limit: Option<Duration>) -> Result<SyncReport> {
        let (wallet, client) = (self.wallet.clone(), self.client());
        let spinner = ProgressBar::new_spinner().with_finish(ProgressFinish::AndClear);
        self.block_on(async move {
            let (mut sync, started) = (std::pin::pin!(wallet.sync()), Instant::now());
            while limit.is_none_or(|limit| started.elapsed() < limit) {
                if let Some(report) = client.timeout(PROGRESS_INTERVAL, &mut sync).await {
                    return Ok(report?);
                }
                spinner.set_message(format!("Syncing: {} payments found", wallet.last_sequence()));
            }
            bail!("the sync did not finish within --timeout. Nothing is lost, and the next one resumes it")
        })?
    }

    /// Archives what is waiting, unless that takes long.
    pub(crate) fn try_to_archive(&mut self) -> Result<()> {
        let (wallet, client) = (self.wallet.clone(), self.client());
        self.block_on(client.timeout(ARCHIVE_PATIENCE, wallet.archive())).map(drop)
    }

    /// Records the latest payments where a restore finds whom they paid, and warns of late notes.
    pub(crate) fn archive_payments(&mut self) -> Result<()> {
        self.try_to_archive()?;
        if let Ok(count @ 1..) = self.wallet.unposted_notes() {
            notice!(
                "{count} recipients are paid, but their inboxes could not be reached to tell them. \
                 Run `sync` later."
            );
        }
        Ok(())
    }
}

impl Drop for Session {
    fn drop(&mut self) {
        // Whatever is not saved here is found again on the network.
        let flushed = self.wallet.flush();
        self.wallet.close();
        if let Err(WalletError::Store(StoreError::Damaged(_))) = flushed {
            let _ = self.directory.set_store_aside();
        }
        let client = self.client();
        if client.routes_version() != self.routes_version {
            let _ = replace(&self.directory.routes(), &client.save_routes(), Readers::Owner);
        }
    }
}
