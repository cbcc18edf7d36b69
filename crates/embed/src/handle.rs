//! The way from any thread to a wallet, which lives on its host's thread.

use std::fmt;
use std::pin::pin;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use futures_util::future::{Either, select};
use thistle_client::Client;
use thistle_money::{NetworkId, WalletAddress};
use thistle_wallet::{Wallet, WalletError};
use tokio::sync::mpsc::error::TrySendError;
use tokio::sync::{Notify, mpsc, oneshot, watch};

use crate::gate::{Gate, Open};
use crate::turns::Turns;
use crate::{Error, Reply};

/// Calls that may wait for the wallet's thread.
const QUEUED_JOBS: usize = 4096;
const DEFAULT_PATIENCE: Duration = Duration::from_secs(60);
/// The wallet's clock counts microseconds in 64 bits, so `Duration::MAX` would overflow it.
const MAX_PATIENCE: Duration = Duration::from_secs(365 * 24 * 3600);

type Job = Box<dyn FnOnce(&Wallet, &Client) + Send>;

/// An open wallet. Clones share it, and can be sent to other threads.
///
/// Get one from [`Handle::create`], [`Handle::restore`] or [`Handle::open`]. Nothing else can open the
/// folder until [`Handle::close`], which also follows when the last clone and its replies are dropped.
#[derive(Clone)]
pub struct Handle {
    jobs: mpsc::Sender<Job>,
    shared: Arc<Shared>,
    /// Its sender goes with the desk.
    desk_is_gone: watch::Receiver<()>,
    pub(crate) patience: Duration,
    pub(crate) gate: Arc<dyn Gate>,
    pub(crate) turns: Turns,
}

struct Shared {
    address: WalletAddress,
    network: NetworkId,
    is_watch_only: bool,
    closing: Notify,
    failure: OnceLock<String>,
}

/// The wallet's end of a [`Handle`].
pub struct Desk {
    jobs: mpsc::Receiver<Job>,
    shared: Arc<Shared>,
    _presence: watch::Sender<()>,
}

impl Desk {
    /// A handle on `wallet`, whose calls wait until the desk [serves](Self::serve).
    pub fn new(wallet: &Wallet, client: &Client) -> (Handle, Desk) {
        let shared = Arc::new(Shared {
            address: wallet.address(),
            network: client.network().id(),
            is_watch_only: wallet.is_watch_only(),
            closing: Notify::new(),
            failure: OnceLock::new(),
        });
        let ((jobs, queue), (_presence, desk_is_gone)) =
            (mpsc::channel(QUEUED_JOBS), watch::channel(()));
        let handle = Handle {
            jobs,
            shared: Arc::clone(&shared),
            desk_is_gone,
            patience: DEFAULT_PATIENCE,
            gate: Arc::new(Open),
            turns: Turns::default(),
        };
        (handle, Desk { jobs: queue, shared, _presence })
    }

    /// Takes calls until the handle is closed or dropped, or the wallet's disk fails. `client`'s host
    /// must have a waker.
    pub async fn serve(&mut self, wallet: &Wallet, client: &Client) -> Result<(), WalletError> {
        let take_calls = async {
            while let Some(job) = self.jobs.recv().await {
                job(wallet, client);
            }
        };
        let closed = async {
            select(pin!(take_calls), pin!(self.shared.closing.notified())).await;
        };
        let served = match select(pin!(closed), pin!(wallet.stopped())).await {
            Either::Left(_) => Ok(()),
            Either::Right((cause, _)) => Err(cause),
        };
        self.jobs.close();
        served.inspect_err(|cause| self.fail(&cause.clone().into()))
    }

    /// Gives the cause that calls will report from now on.
    pub(crate) fn fail(&self, cause: &anyhow::Error) {
        self.shared.failure.get_or_init(|| format!("{cause:#}"));
    }
}

impl Handle {
    /// The main address.
    pub fn address(&self) -> WalletAddress {
        self.shared.address
    }

    /// The network that the wallet is on.
    pub fn network(&self) -> NetworkId {
        self.shared.network
    }

    /// Whether the wallet lacks the key that spends.
    pub fn is_watch_only(&self) -> bool {
        self.shared.is_watch_only
    }

    /// A clone whose calls wait this long for the network, and not 60 seconds.
    #[must_use]
    pub fn with_patience(&self, patience: Duration) -> Handle {
        Handle { patience: patience.min(MAX_PATIENCE), ..self.clone() }
    }

    /// Stops the wallet for every clone, and replies once the folder is free.
    ///
    /// It first spends up to 5 seconds on recording the latest payments where a restore finds whom they
    /// paid. Payments under way go on at the next start. A program that dies without this loses no money.
    pub fn close(&self) -> Reply<()> {
        self.shared.closing.notify_one();
        let mut handle = self.clone();
        Reply::new(async move { handle.end().await.map_or(Ok(()), Err) })
    }

    /// Runs `job` on the wallet's thread, for whatever the handle has no call of its own.
    ///
    /// It runs to its end whether or not anyone waits. It must not block, and if it panics the wallet stops.
    pub fn run<T: Send + 'static>(
        &self,
        job: impl AsyncFnOnce(Wallet, Client) -> T + Send + 'static,
    ) -> Reply<T> {
        self.call(async |wallet, client| Ok(job(wallet, client).await))
    }

    /// Like [`Handle::run`], for a question that needs no network.
    pub fn ask<T: Send + 'static>(
        &self,
        question: impl FnOnce(&Wallet) -> T + Send + 'static,
    ) -> Reply<T> {
        self.run(async move |wallet, _| question(&wallet))
    }

    pub(crate) fn call<T: Send + 'static>(
        &self,
        job: impl AsyncFnOnce(Wallet, Client) -> Result<T, Error> + Send + 'static,
    ) -> Reply<T> {
        self.start(async |wallet, client, reply| drop(reply.send(job(wallet, client).await)))
    }

    /// Starts `job`, which sends its own result, beside the wallet's tasks.
    pub(crate) fn start<T: Send + 'static>(
        &self,
        job: impl AsyncFnOnce(Wallet, Client, oneshot::Sender<Result<T, Error>>) + Send + 'static,
    ) -> Reply<T> {
        let (reply, result) = oneshot::channel();
        let job: Job = Box::new(|wallet, client| {
            let (wallet, own_client) = (wallet.clone(), client.clone());
            drop(client.spawn(async { job(wallet, own_client, reply).await }));
        });
        let is_full = matches!(self.jobs.try_send(job), Err(TrySendError::Full(_)));
        let mut handle = self.clone();
        Reply::new(async move {
            match result.await {
                // Whoever hears this may open the folder again at once.
                Ok(Err(stopped @ Error::Stopped(_))) => Err(handle.end().await.unwrap_or(stopped)),
                Ok(result) => result,
                Err(_) if is_full => Err(Error::Busy),
                Err(_) => Err(handle.end().await.unwrap_or_else(|| WalletError::Closed.into())),
            }
        })
    }

    /// Waits until the desk has gone, and gives the failure that ended it, if one did.
    async fn end(&mut self) -> Option<Error> {
        // Nothing is ever sent.
        let _ = self.desk_is_gone.changed().await;
        self.shared.failure.get().cloned().map(Error::Stopped)
    }
}

impl fmt::Debug for Handle {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "Handle({})", self.address())
    }
}
