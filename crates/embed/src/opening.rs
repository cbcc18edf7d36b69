//! Giving a wallet a thread of its own.

use std::convert::Infallible;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::path::{Path, PathBuf};
use std::pin::pin;
use std::time::Duration;
use std::{fmt, thread};

use anyhow::{Context, anyhow};
use futures_util::future::{Either, select};
use thistle_client::Client;
use thistle_money::NetworkId;
use thistle_wallet::Wallet;
use tokio::sync::oneshot;
use zeroize::Zeroizing;

use crate::directory::Holder;
use crate::local::{Desk, Directory, Passphrase, Past, Secret, Session, new_seed, seed_words};
use crate::{Error, Handle, Reply};

const PANIC: &str = "the wallet's thread panicked";
/// How long a wallet may go without learning of another copy's new addresses and payments.
const READING_GAP: Duration = Duration::from_secs(5);

/// The 24 words that restore all of a wallet's money, for anyone who sees them.
///
/// They are wiped from memory when dropped, and `Debug` hides them.
pub struct SeedWords(Zeroizing<String>);

impl SeedWords {
    pub(crate) fn of(seed: &thistle_wallet::Seed) -> Self {
        Self(Zeroizing::new(seed_words(seed)))
    }

    /// The words, with spaces between them.
    pub fn as_str(&self) -> &str {
        &self.0
    }

    /// The key with which [`Handle::watch`] sees this wallet's payments.
    pub fn view_key(&self) -> Result<String, Error> {
        Ok(Secret::from_words(&self.0)?.view_key()?.to_string())
    }

    /// The key with which [`Handle::watch`] makes a desk on this [network](Handle::network).
    pub fn desk_key(&self, network: NetworkId) -> Result<String, Error> {
        Ok(Secret::from_words(&self.0)?.desk_key(network)?)
    }
}

impl fmt::Debug for SeedWords {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("SeedWords(..)")
    }
}

impl Handle {
    /// Makes a wallet in `folder`, on the network that `network_file` describes. It needs no connection.
    ///
    /// Have the words written down. An empty `passphrase` leaves the keys unprotected.
    pub fn create(
        folder: impl AsRef<Path>,
        network_file: impl AsRef<Path>,
        passphrase: &str,
    ) -> Reply<(Handle, SeedWords)> {
        let seed = new_seed();
        let words = SeedWords::of(&seed);
        let secret = Ok(Secret::Seed(seed.0));
        let made =
            make(folder.as_ref(), network_file.as_ref(), secret, passphrase, Past::None(&[]));
        Reply::new(async { Ok((made.await?, words)) })
    }

    /// Makes a wallet in `folder` from its seed `words`, protected by a new `passphrase`.
    ///
    /// It replies at once, and finds its money in the background. [`Handle::sync`] waits for that.
    pub fn restore(
        folder: impl AsRef<Path>,
        network_file: impl AsRef<Path>,
        words: &str,
        passphrase: &str,
    ) -> Reply<Handle> {
        let secret = Secret::from_words(words);
        make(folder.as_ref(), network_file.as_ref(), secret, passphrase, Past::Unknown)
    }

    /// Like [`Handle::restore`], for a wallet that sees payments and cannot spend.
    /// `thistle wallet view-key` prints the `view_key`.
    ///
    /// With what `thistle wallet desk-key` prints, it makes a desk. That also keeps the wallet's records,
    /// and finishes the payments that are signed elsewhere.
    pub fn watch(
        folder: impl AsRef<Path>,
        network_file: impl AsRef<Path>,
        view_key: &str,
        passphrase: &str,
    ) -> Reply<Handle> {
        let secret = Secret::from_view_or_desk_key(view_key);
        make(folder.as_ref(), network_file.as_ref(), secret, passphrase, Past::Unknown)
    }

    /// Opens the wallet in `folder`. It needs no connection. A wallet without a passphrase opens with any.
    ///
    /// It waits up to two minutes for a `thistle wallet` command to end, and not for a server or a program.
    pub fn open(folder: impl AsRef<Path>, passphrase: &str) -> Reply<Handle> {
        let directory = Directory::new(anchored(folder.as_ref()));
        let passphrase = Passphrase::new(passphrase.to_owned());
        spawn(|| Session::open(directory, || Ok(passphrase)))
    }
}

/// What `path` means at the call, since the program may change its working directory afterwards.
fn anchored(path: &Path) -> PathBuf {
    std::env::current_dir().unwrap_or_default().join(path)
}

fn make(
    folder: &Path,
    network_file: &Path,
    secret: anyhow::Result<Secret>,
    passphrase: &str,
    past: Past<'static>,
) -> Reply<Handle> {
    let (directory, network_file) = (Directory::new(anchored(folder)), anchored(network_file));
    let passphrase = Passphrase::new(passphrase.to_owned());
    spawn(move || Session::make(directory, &network_file, || secret, || Ok(passphrase), past))
}

fn spawn(open: impl FnOnce() -> anyhow::Result<Session> + Send + 'static) -> Reply<Handle> {
    let (reply, opened) = oneshot::channel();
    let thread = thread::Builder::new().name("thistle-wallet".into()).spawn(|| {
        let announced = open().and_then(|session| {
            session.directory.announce(&Holder::Program(std::process::id()))?;
            Ok(session)
        });
        match announced {
            Ok(session) => host(session, reply),
            Err(error) => drop(reply.send(Err(error.into()))),
        }
    });
    Reply::new(async {
        thread.context("cannot start the wallet's thread")?;
        opened.await.unwrap_or_else(|_| Err(anyhow!(PANIC).into()))
    })
}

fn host(mut session: Session, reply: oneshot::Sender<Result<Handle, Error>>) {
    let (handle, mut desk) = Desk::new(&session.wallet, &session.client());
    drop(reply.send(Ok(handle)));
    // After a panic the wallet's memory may be half changed, and none of it is used again.
    let ended = catch_unwind(AssertUnwindSafe(|| serve(&mut session, &mut desk)));
    if let Err(cause) = ended.unwrap_or_else(|_| Err(anyhow!(PANIC))) {
        // A store that has failed keeps its own error, by which the session sets it aside.
        session.wallet.close();
        desk.fail(&cause);
    }
    // Calls fail, and `close` replies, only once the folder is free.
    drop(session);
    drop(desk);
}

fn serve(session: &mut Session, desk: &mut Desk) -> anyhow::Result<()> {
    let (wallet, client) = (session.wallet.clone(), session.client());
    session.block_on(async {
        wallet.serve();
        let (served, reading) =
            (pin!(desk.serve(&wallet, &client)), pin!(keep_reading(&wallet, &client)));
        match select(served, reading).await {
            Either::Left((served, _)) => served,
            Either::Right((never, _)) => match never {},
        }
    })??;
    // Whoever opens the folder now has only to wait.
    let announced = session.directory.announce(&Holder::Command);
    wallet.go_offline();
    session.try_to_archive()?;
    wallet.flush()?;
    announced
}

/// No inbox that the wallet watches tells of a payment to an address that another copy has just made.
async fn keep_reading(wallet: &Wallet, client: &Client) -> Infallible {
    loop {
        client.sleep(READING_GAP).await;
        // The next reading makes up for this one, and the desk hears of a failed disk.
        let _ = wallet.read_archive().await;
    }
}
