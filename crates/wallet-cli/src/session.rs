//! A wallet opened for one command, which may ask and tell its user things.

use std::ops::{Deref, DerefMut};
use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use indicatif::{ProgressBar, ProgressFinish};
use thistle_embed::local::{self, Directory};
use thistle_money::WalletAddress;
use thistle_program::output::notice;
use thistle_wallet::{OpenOrder, SyncReport};

use crate::passphrase::ask_passphrase;

const PROGRESS_INTERVAL: Duration = Duration::from_millis(100);

/// The folder at `path`, with its notices on standard error.
pub(crate) fn directory(path: &Path) -> Directory {
    Directory::new(path.to_owned()).telling(|text| notice!("{text}"))
}

/// A [`local::Session`] with a terminal.
pub struct Session(pub(crate) local::Session);

impl Session {
    /// Opens the wallet in `folder`, asking for its passphrase and waiting for other commands.
    pub fn open(folder: &Path) -> Result<Session> {
        Self::open_in(directory(folder))
    }

    pub(crate) fn open_in(directory: Directory) -> Result<Session> {
        local::Session::open(directory, ask_passphrase).map(Session)
    }

    /// See [`local::Session::open_for_network`].
    pub(crate) fn open_for_network(
        directory: Directory,
        payee: Option<WalletAddress>,
    ) -> Result<Session> {
        let session = local::Session::open_for_network(directory, ask_passphrase, payee);
        session.map(Session).inspect(crate::waiting_cancels::heed)
    }

    /// The payments that a sync would go on with.
    pub(crate) fn waiting(&self) -> Result<Vec<OpenOrder>> {
        Ok([self.wallet.unnamed_orders()?, self.wallet.orders()?].concat())
    }

    /// Refuses a `command` that would sync and is not meant to pay.
    pub fn ensure_nothing_waits(&self, command: &str) -> Result<()> {
        ensure!(
            self.waiting()?.is_empty(),
            "`{command}` needs a sync, which would go on with the payments that `history` shows as \
             waiting. First finish them with `sync`, or `cancel` them"
        );
        Ok(())
    }

    /// Syncs for up to `limit`, showing progress at a terminal.
    pub fn sync(&mut self, limit: Option<Duration>) -> Result<SyncReport> {
        self.await_sync(limit, self.wallet.clone().sync())
    }

    /// The same, but it wakes no order.
    pub(crate) fn refresh(&mut self, limit: Option<Duration>) -> Result<SyncReport> {
        self.await_sync(limit, self.wallet.clone().refresh())
    }

    fn await_sync(
        &mut self,
        limit: Option<Duration>,
        sync: impl Future<Output = Result<SyncReport, thistle_wallet::WalletError>>,
    ) -> Result<SyncReport> {
        let (wallet, client) = (self.wallet.clone(), self.client());
        let spinner = ProgressBar::new_spinner().with_finish(ProgressFinish::AndClear);
        self.block_on(async move {
            let (mut sync, started) = (std::pin::pin!(sync), Instant::now());
            while limit.is_none_or(|limit| started.elapsed() < limit) {
                if let Some(report) = client.timeout(PROGRESS_INTERVAL, &mut sync).await {
                    return Ok(report?);
                }
                spinner.set_message(format!("Syncing: {} payments found", wallet.last_sequence()));
            }
            bail!("the sync did not finish within --timeout. Nothing is lost, and the next one resumes it")
        })?
    }
}

/// The one way out of every command, whether it has succeeded or not.
impl Drop for Session {
    fn drop(&mut self) {
        if !std::thread::panicking() {
            // The command has its outcome, which nothing here may change.
            let _ = self.end_turn();
        }
    }
}

impl Deref for Session {
    type Target = local::Session;

    fn deref(&self) -> &local::Session {
        &self.0
    }
}

impl DerefMut for Session {
    fn deref_mut(&mut self) -> &mut local::Session {
        &mut self.0
    }
}
