//! Starting the parts, and stopping them all when one ends.

use std::fs::{self, Permissions};
use std::net::SocketAddr;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::thread::JoinHandle;
use std::time::Duration;

use anyhow::{Context, Result, anyhow};
use axum::Extension;
use futures_util::FutureExt;
use futures_util::future::select_all;
use thistle_client::Client;
use thistle_embed::local::{Desk, Directory, JournalFolder};
use thistle_program::files::{Readers, make_folder};
use thistle_program::output::notice;
use thistle_store::{Absences, DiskStore, StoreError};
use thistle_teller::limits::CANCEL_GRACE;
use thistle_wallet::Wallet;
use tokio::runtime::{self, Runtime};
use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::watch;

use crate::access::{Access, Kind, Tokens, secret};
use crate::allowance::Allowances;
use crate::books::Books;
use crate::clerk::Clerk;
use crate::copying::{Copied, Copier};
use crate::log_order::LogOrder;
use crate::names::Doubles;
use crate::shop::Shop;
use crate::socket::{self, SocketFile};
use crate::webhook::{self, Webhook};
use crate::{Args, api, listener};

pub(crate) const SHOP_FOLDER: &str = "shop";
const BOOKS_FOLDER: &str = "books";
const LOG_ORDER_FOLDER: &str = "log-order";
/// One answers about 5,000 requests a second. Between these bounds, there is one for each two cores.
const HTTP_THREADS: (usize, usize) = (2, 4);
/// Each keeps some memory.
const BLOCKING_THREADS: usize = 16;
const OWNER_ONLY: u32 = 0o700;

/// How long a stop waits for a webhook that is being posted. It is posted again at the next start.
const STOP_PATIENCE: Duration = Duration::from_secs(1);
/// The last run's orders wait until the machine has been up for this long. While it was silent, a page's
/// attempts to connect have slowed to about one a minute, and the page cannot begin new ones.
const REBOOT_GRACE: Duration = Duration::from_secs(120);

/// A listening server. Requests that need the wallet wait until it is [run](Self::run).
pub struct Server {
    address: SocketAddr,
    directory: Directory,
    socket_file: Option<SocketFile>,
    folder: PathBuf,
    wallet: Wallet,
    client: Client,
    desk: Desk,
    clerk: Clerk,
    copied: watch::Sender<Copied>,
    clerk_thread: JoinHandle<Result<(), StoreError>>,
    allowances: Allowances,
    runtime: Runtime,
}

impl Server {
    /// Listens. The tokens and the books are kept in `shop/` under `wallet_folder`.
    ///
    /// `client`'s host must have a waker, since requests arrive from other threads.
    pub fn start(
        args: &Args,
        wallet_folder: &Path,
        wallet: Wallet,
        client: Client,
    ) -> Result<Self> {
        args.sweeping.check(&wallet, client.network().id())?;
        let connections = listener::make_room()?;
        let folder = wallet_folder.join(SHOP_FOLDER);
        make_folder(&folder, Readers::Owner)?;
        // Whatever the modes of the files within, also in a folder of an earlier release or from a backup.
        fs::set_permissions(&folder, Permissions::from_mode(OWNER_ONLY))
            .with_context(|| format!("cannot make {} a private folder", folder.display()))?;
        let allowances = Allowances::open(&folder, &args.daily_limit)?;
        let fresh_token = || hex::encode(client.random_bytes::<32>());
        let tokens = Arc::new(Tokens::load(&folder, &allowances.all, fresh_token)?);
        let webhook_secret =
            secret(&folder, "webhook.secret", &webhook::new_secret(client.random_bytes()))?;
        let webhook =
            args.webhook.as_ref().map(|url| Webhook::new(url, &webhook_secret)).transpose()?;
        let books = folder.join(BOOKS_FOLDER);
        let (network, view) = (client.network().id(), wallet.view_keys().clone());
        let address_at = move |index| view.receiver(index).address(network);
        let open =
            || Books::open(Box::new(Absences::new(DiskStore::open_large(&books)?)), address_at);
        let (clerk, clerk_thread) = Clerk::start(open().map_err(|it| books_failed(it, &books))?);

        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        let runtime = runtime::Builder::new_multi_thread()
            .worker_threads((cores / 2).clamp(HTTP_THREADS.0, HTTP_THREADS.1))
            .max_blocking_threads(BLOCKING_THREADS)
            .enable_all()
            .build()?;
        // The handler outlives this. A service manager would take death by SIGHUP for a clean exit.
        runtime.block_on(async { signal(SignalKind::hangup()).map(drop) })?;
        let socket = runtime.block_on(tokio::net::TcpListener::bind(args.listen));
        let socket = socket.with_context(|| {
            format!("cannot listen on {}; choose another with --listen", args.listen)
        })?;
        let webhook_error = webhook.map(|webhook| {
            let (sender, error) = watch::channel(None);
            runtime.spawn(webhook.run(clerk.clone(), args.webhook_events.into(), sender));
            error
        });
        let ((handle, desk), address) = (Desk::new(&wallet, &client), socket.local_addr()?);
        runtime.spawn(args.sweeping.run(handle.clone()));
        let copied = watch::Sender::default();
        let shop = Shop {
            network,
            address: wallet.address(),
            is_watch_only: wallet.is_watch_only(),
            allowances: Arc::clone(&allowances.all),
            monitor: Arc::default(),
            wallet: handle,
            journal: JournalFolder::of(wallet_folder),
            clerk: clerk.clone(),
            log_order: LogOrder::new(folder.join(LOG_ORDER_FOLDER)),
            copied: copied.subscribe(),
            nonce: client.random_bytes(),
            unanswered: Default::default(),
            doubles: Doubles::default(),
            webhook_error,
        };
        let router = api::router(shop, &tokens);
        let socket_file = match runtime.block_on(async { socket::listen(&folder) }) {
            Ok((commands, file)) => {
                let router = router.clone().layer(Extension(Access::new(Kind::Read, None)?));
                runtime.spawn(listener::serve_commands(commands, socket::CONNECTIONS, router));
                Some(file)
            }
            Err(error) => {
                let folder = folder.display();
                notice!("No command can ask this server: {folder} takes no socket ({error}).");
                None
            }
        };
        runtime.spawn(listener::serve(socket, connections, router));
        Ok(Self {
            address,
            directory: Directory::new(wallet_folder.to_owned()),
            socket_file,
            folder,
            wallet,
            client,
            desk,
            clerk,
            copied,
            clerk_thread,
            allowances,
            runtime,
        })
    }

    /// Where the page is. The API is under it.
    pub fn url(&self) -> String {
        format!("http://{}", self.address)
    }

    /// Where the tokens and the books are.
    pub fn folder(&self) -> &Path {
        &self.folder
    }

    /// What to tell the operator. It holds no secret, as it often ends up in a log.
    pub fn greeting(&self) -> String {
        let (url, folder) = (self.url(), self.folder.display());
        let mut text = format!(
            "Serving on {url}\nTokens: {folder}/full.token, {folder}/read.token, {folder}/hold.token and {folder}/receive.token"
        );
        if !self.address.ip().is_loopback() {
            text += "\nWARNING: this address is not loopback, and tokens cross the network unencrypted.";
        }
        text
    }

    /// Takes the wallet online, and serves until SIGINT or SIGTERM. A task of the wallet's host.
    pub async fn run(self) -> Result<()> {
        let signals = {
            let _context = self.runtime.enter();
            [signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?]
        };
        let signalled = signals.map(|mut signal| async move { signal.recv().await }.boxed());
        self.run_until(select_all(signalled).map(drop)).await
    }

    /// As [`Self::run`], until `stop` ends. Payments under way are finished at the next start.
    pub async fn run_until(self, stop: impl Future<Output = ()>) -> Result<()> {
        let Self { folder, wallet, client, mut desk, clerk, copied, clerk_thread, runtime, .. } =
            self;
        let allowances = self.allowances;
        let copier = Copier::new(&wallet, &client, &clerk, &copied);
        wallet.hold_orders(
            CANCEL_GRACE.max(REBOOT_GRACE.saturating_sub(thistle_runtime::uptime_at_start())),
        );
        wallet.serve();
        let ended = tokio::select! {
            () = stop => Ok(()),
            () = clerk.stopped() => Ok(()),
            () = allowances.run(&wallet, &client) => Ok(()),
            served = desk.serve(&wallet, &client) => {
                Err(served.map_or_else(Into::into, |()| anyhow!("the HTTP server has stopped")))
            }
            Err(error) = copier.run() => Err(error),
        };
        self.directory.announce_stop();
        drop((self.socket_file, desk));
        runtime.shutdown_timeout(STOP_PATIENCE);
        wallet.go_offline();
        // What is left goes to the log at the next start.
        let _ = wallet.archive().await;
        drop(clerk);
        let kept = clerk_thread
            .join()
            .map_err(|_| anyhow!("the thread that keeps the shop's books panicked"))?;
        kept.map_err(|error| books_failed(error.into(), &folder.join(BOOKS_FOLDER)))?;
        allowances.close().and(ended)
    }
}

/// Says what to do. Damaged books are not rebuilt unasked, as other stores are: new ones may number the
/// events differently, and a shop that kept its cursor would then miss some or credit some twice.
fn books_failed(error: anyhow::Error, books: &Path) -> anyhow::Error {
    let books = books.display();
    match error.downcast_ref() {
        Some(StoreError::Damaged(reason)) => anyhow!(
            "the shop's books are damaged ({reason}). The money is safe. Move {books} away and start \
             again, which rebuilds them from the wallet. Then read the events from 0, and skip the ids \
             that you know"
        ),
        _ => error
            .context(format!("the money is safe, but the shop's books in {books} cannot be used")),
    }
}
