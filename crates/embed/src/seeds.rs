//! Keeps a wallet's network file fresh, and says what to do when it leads nowhere.

use std::cell::Cell;
use std::fs::{self, File};
use std::rc::Rc;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, ensure};
use thistle_client::Client;
use thistle_program::files::{Readers, nobody_answers};
use thistle_program::home;
use thistle_protocol::Network;
use thistle_runtime::Driver;

use crate::directory::Directory;

/// The seeds are asked whether they are still there once the file is this old. Asking renews its date.
const TRUSTED_FOR: Duration = Duration::from_secs(6 * 3600);
/// How often an open wallet looks whether there is anything to do. Looking sends nothing.
const INTERVAL: Duration = Duration::from_secs(2);
/// How long after a check that failed, as on a full disk, the next may come.
const RETRY: Duration = Duration::from_secs(60);
/// How long a wallet is lost before it says so.
const NOTICE_AFTER: Duration = Duration::from_secs(10);
/// How long a wallet that closes waits for a check.
const CLOSING_PATIENCE: Duration = Duration::from_secs(4);
/// How long a file that is to replace the folder's may take to lead to the network.
const TRIAL_PATIENCE: Duration = Duration::from_secs(10);

pub(crate) struct Seeds {
    client: Client,
    directory: Directory,
    /// The version of the routes against which the seeds were last held.
    compared_with: Cell<u64>,
    /// A check is called for, and none has succeeded since.
    is_in_doubt: Cell<bool>,
    has_told: Cell<bool>,
}

impl Seeds {
    /// Works whenever the host of `client` is driven.
    pub fn start(client: &Client, directory: &Directory, routes_version: u64) -> Rc<Self> {
        let seeds = Rc::new(Self {
            client: client.clone(),
            directory: directory.clone(),
            compared_with: Cell::new(routes_version),
            is_in_doubt: Cell::new(false),
            has_told: Cell::new(false),
        });
        drop(client.spawn(Rc::clone(&seeds).watch()));
        seeds
    }

    async fn watch(self: Rc<Self>) {
        loop {
            self.client.sleep(INTERVAL).await;
            if let Some(since) = self.client.lost_since() {
                // Whoever was told may have brought a file. A wrong one is named at the next start.
                let _ = reload(&self.client, &self.directory);
                if self.client.now() - since >= NOTICE_AFTER {
                    self.tell_if_lost();
                }
                continue;
            }
            self.has_told.set(false);
            if self.is_check_due() {
                self.is_in_doubt.set(!log(check(&self.client, &self.directory).await));
                if self.is_in_doubt.get() {
                    self.client.sleep(RETRY).await;
                }
            }
        }
    }

    fn tell_if_lost(&self) {
        if self.client.lost_since().is_some() && !self.has_told.replace(true) {
            let advice = nobody_answers(&self.directory.network_file());
            self.directory.tell(&(advice + &self.client.gateway_failures()));
        }
    }

    fn is_check_due(&self) -> bool {
        if !self.client.is_in_touch() {
            return false;
        }
        let version = self.client.routes_version();
        if self.compared_with.replace(version) != version && self.client.doubts_seeds() {
            self.is_in_doubt.set(true);
        }
        let date = fs::metadata(self.directory.network_file()).and_then(|file| file.modified());
        self.is_in_doubt.get()
            || date.is_ok_and(|date| !date.elapsed().is_ok_and(|age| age < TRUSTED_FOR))
    }

    /// Does what is left when the wallet closes: a command is usually over before it would have looked.
    pub fn close(&self) {
        self.tell_if_lost();
        if self.is_check_due() {
            log(self.check_alone());
        }
    }

    /// On a host of its own, so that no task of the closed wallet runs again.
    fn check_alone(&self) -> Result<()> {
        let (mut driver, mut host) = Driver::host(self.client.network())?;
        let client = host.client();
        client.load_routes(&self.client.save_routes())?;
        let check = client.timeout(CLOSING_PATIENCE, check(&client, &self.directory));
        driver.block_on(&mut host, check)?.context("it took too long")?
    }
}

/// Puts the `given` file in place of the folder's, unless it leads nowhere, and returns the folder's file.
/// Either may be the older one, and only their seeds can tell.
pub(crate) fn adopt(directory: &Directory, given: &Network) -> Result<Network> {
    if *given != directory.network()? {
        let (mut driver, mut host) = Driver::host(given)?;
        let client = host.client();
        // Half of a command's time is left for the folder's own file.
        let patience = directory.at_most(2 * TRIAL_PATIENCE) / 2;
        let trial = client.timeout(patience, async {
            match client.would_do_as_seeds(&given.seeds).await {
                true => Ok(given.clone()),
                false => client.renew_seeds(given).await,
            }
        });
        match driver.block_on(&mut host, trial)? {
            Some(Ok(file)) => directory.save_network(&file)?,
            _ => directory.tell(&format!(
                "Too few seeds of the given network file answer, so {} is kept.",
                directory.network_file().display()
            )),
        }
    }
    directory.network()
}

/// Returns whether a check has succeeded.
fn log(outcome: Result<()>) -> bool {
    outcome.inspect_err(|error| tracing::info!(%error, "the seeds were not checked")).is_ok()
}

fn reload(client: &Client, directory: &Directory) -> Result<()> {
    let file = directory.network()?;
    ensure!(file.id() == client.network().id(), "the folder is another network's now");
    client.set_network_file(file);
    Ok(())
}

/// Replaces the file's fixed seeds if too few of them answer.
async fn check(client: &Client, directory: &Directory) -> Result<()> {
    reload(client, directory)?;
    let known = client.network_file();
    if client.would_do_as_seeds(&known.seeds).await {
        return Ok(File::open(directory.network_file())?.set_modified(SystemTime::now())?);
    }
    let renewed = client.renew_seeds(&known).await?;
    home::renew(directory.path(), &known, &renewed, Readers::Owner)?;
    reload(client, directory)
}
