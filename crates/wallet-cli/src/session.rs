//! A wallet opened for one command, which may ask and tell its user things.

use std::cell::OnceCell;
use std::ops::{Deref, DerefMut};
use std::path::Path;
use std::rc::Rc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use thistle_embed::local::{self, Directory};
use thistle_money::{Amount, WalletAddress};
use thistle_program::output::notice;
use thistle_teller::failure::Code;
use thistle_wallet::{OpenOrder, SyncReport};

use crate::cancel::warn_of_spared_payouts;
use crate::failure::because;
use crate::passphrase::ask_passphrase;
use crate::progress::Progress;
use crate::waiting_cancels::{LOOK_GAP, Lookout};

const PROGRESS_INTERVAL: Duration = Duration::from_millis(100);

/// The folder at `path`, with its notices on standard error.
pub(crate) fn directory(path: &Path) -> Directory {
    Directory::new(path.to_owned()).telling(|text| notice!("{text}"))
}

/// A [`local::Session`] with a terminal.
pub struct Session {
    local: local::Session,
    /// Why it has stopped the wallet.
    halted: Rc<OnceCell<String>>,
}

impl From<local::Session> for Session {
    fn from(local: local::Session) -> Self {
        Session { local, halted: Rc::default() }
    }
}

impl Session {
    /// Opens the wallet in `folder`, asking for its passphrase and waiting for other commands.
    pub fn open(folder: &Path) -> Result<Session> {
        let session = Self::open_in(directory(folder))?;
        session.heed_cancels().map(|()| session)
    }

    pub(crate) fn open_in(directory: Directory) -> Result<Session> {
        local::Session::open(directory, ask_passphrase).map(Session::from)
    }

    /// See [`local::Session::open_for_network`].
    pub(crate) fn open_for_network(
        directory: Directory,
        payee: Option<WalletAddress>,
    ) -> Result<Session> {
        Self::open_to_pay(directory, payee, None)
    }

    /// The same for a command that may know the `amount` already.
    pub(crate) fn open_to_pay(
        directory: Directory,
        payee: Option<WalletAddress>,
        amount: Option<Amount>,
    ) -> Result<Session> {
        let session = local::Session::open_for_network(directory, ask_passphrase, payee, amount)?;
        session.wallet.check_unrescued()?;
        let session = Session::from(session);
        session.heed_cancels().map(|()| session)
    }

    /// From now on, it begins each cancel that waits for its folder, and stops if it may have missed one.
    pub(crate) fn heed_cancels(&self) -> Result<()> {
        let (wallet, client, halted) = (self.wallet.clone(), self.client(), self.halted.clone());
        if wallet.is_watch_only() {
            return Ok(());
        }
        let mut lookout = Lookout::begin(self.directory.path())
            .context("this command paid nothing, since no `cancel` could stop it")?;
        drop(self.client().spawn(async move {
            let blindness = loop {
                let ids = match lookout.look() {
                    Ok(ids) => ids,
                    Err(error) => break error,
                };
                for id in ids {
                    let wallet = wallet.clone();
                    // The `cancel` tells of any failure, once it has the folder and asks by itself.
                    let _ = warn_of_spared_payouts(&wallet, &id);
                    drop(client.spawn(async move { drop(wallet.cancel_by_name(&id).await) }));
                }
                client.sleep(LOOK_GAP).await;
            };
            halted.get_or_init(|| format!("{blindness:#}"));
            let _ = wallet.flush();
            wallet.close();
        }));
        Ok(())
    }

    /// See [`local::Session::block_on`].
    pub fn block_on<T>(&mut self, future: impl Future<Output = T>) -> Result<T> {
        let result = self.local.block_on(future);
        if let Some(cause) = self.halted.get() {
            bail!(because(
                Code::OutcomeUnknown,
                format!(
                    "this command has stopped, since it cannot tell whether it is cancelled ({cause}). What \
                 it had begun may or may not go through: `cancel` that, or run the same command again"
                )
            ));
        }
        result
    }

    /// The payments that a sync would go on with.
    pub(crate) fn waiting(&self) -> Result<Vec<OpenOrder>> {
        Ok([self.wallet.unnamed_orders()?, self.wallet.orders()?].concat())
    }

    /// Refuses a `command` that would sync and is not meant to pay.
    pub fn ensure_nothing_waits(&self, command: &str) -> Result<()> {
        ensure!(
            self.waiting()?.is_empty(),
            because(
                Code::Conflict,
                format!(
                    "`{command}` needs a sync, which would go on with the payments that `history` shows as \
             waiting. First finish them with `sync`, or `cancel` them"
                )
            )
        );
        Ok(())
    }

    /// Syncs for up to `limit`, showing progress.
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
        let mut progress = Progress::new(&wallet);
        self.block_on(async move {
            let (mut sync, started) = (std::pin::pin!(sync), Instant::now());
            while limit.is_none_or(|limit| started.elapsed() < limit) {
                if let Some(report) = client.timeout(PROGRESS_INTERVAL, &mut sync).await {
                    return Ok(report?);
                }
                progress.show(&wallet);
            }
            bail!(because(Code::Unavailable, "the sync did not finish within --timeout. Nothing is lost, and the next one resumes it"))
        })?
    }
}

/// The one way out of every command, whether it has succeeded or not.
impl Drop for Session {
    fn drop(&mut self) {
        if !std::thread::panicking() {
            // The command has its outcome, which nothing here may change.
            let _ = self.end_turn();
            if self.wallet.needs_rescue() {
                notice!("{}", crate::report::STOPPED);
            }
        }
    }
}

impl Deref for Session {
    type Target = local::Session;

    fn deref(&self) -> &local::Session {
        &self.local
    }
}

impl DerefMut for Session {
    fn deref_mut(&mut self) -> &mut local::Session {
        &mut self.local
    }
}
