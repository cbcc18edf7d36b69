//! A wallet opened on the calling thread, with its store and its socket.

use std::fs::{self, File};
use std::path::Path;
use std::rc::Rc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use thistle_client::{Client, Host};
use thistle_money::{Address, Amount, Note, WalletAddress};
use thistle_program::files::{Readers, read_network, replace};
use thistle_program::home;
use thistle_protocol::Network;
use thistle_runtime::Driver;
use thistle_store::{Absences, DiskStore, StoreError};
use thistle_wallet::{Wallet, WalletError};
use tokio::sync::oneshot;

use crate::directory::Directory;
use crate::handle::{Desk, Handle};
use crate::secret::Secret;
use crate::seeds::{self, Seeds};
use crate::vault::Passphrase;
use crate::{Error, cancels, head_start, stops};

/// The longest that a command which pays waits for the log. The next sync does what it leaves.
const ARCHIVE_PATIENCE: Duration = Duration::from_secs(60);

/// Whether a wallet's keys can have been used before.
pub enum Past<'a> {
    /// They are new, but for the coins in these notes.
    None(&'a [Note]),
    /// They may have any history, which a sync must find.
    Unknown,
}

/// A host with the routes that a folder has saved.
struct Socket {
    driver: Driver,
    host: Host,
    routes_version: u64,
}

impl Socket {
    fn open(directory: &Directory, network: &Network) -> Result<Self> {
        let (driver, host) = Driver::host(network)?;
        directory.load_routes(&host.client());
        Ok(Self { driver, routes_version: host.client().routes_version(), host })
    }
}

/// An unlocked wallet with its store and a socket. No other process can open it meanwhile.
pub struct Session {
    /// The wallet.
    pub wallet: Wallet,
    /// Its folder.
    pub directory: Directory,
    driver: Driver,
    host: Host,
    routes_version: u64,
    seeds: Rc<Seeds>,
    _lock: File,
}

impl Session {
    /// Opens the wallet in `directory`, waiting for other commands. It starts offline.
    pub fn open(
        directory: Directory,
        passphrase: impl FnOnce() -> Result<Passphrase>,
    ) -> Result<Session> {
        // Nobody is asked for the passphrase of a wallet that cannot be opened.
        directory.network()?;
        let secret = directory.unlock(passphrase)?;
        Self::open_unlocked(directory, &secret)
    }

    /// The same, with what [`Directory::unlock`] has given.
    pub fn open_unlocked(directory: Directory, secret: &Secret) -> Result<Session> {
        let (network, lock) = (directory.network()?, directory.lock()?);
        // A store that has gone missing is rebuilt as in a restore.
        Self::start(Socket::open(&directory, &network)?, directory, secret, lock, true)
    }

    /// As [`Session::open`], for a command that is sure to use the network. Lookups need no key, so they
    /// run while the keys are unlocked: that of the `payee`'s inbox, and in a small network all the rest.
    /// So does the [first round trip](thistle_wallet::HeadStart) of a payment of `amount`, once the passphrase is given.
    pub fn open_for_network(
        directory: Directory,
        passphrase: impl FnOnce() -> Result<Passphrase> + Send,
        payee: Option<WalletAddress>,
        amount: Option<Amount>,
    ) -> Result<Session> {
        let mut socket = Socket::open(&directory, &directory.network()?)?;
        let client = socket.host.client();
        if let Some(payee) = payee {
            client.look_up(Address::of(&payee.inbox_key()));
        }
        drop(socket.host.client().spawn(async move { client.learn_zones_to_save().await }));
        let (sender, unlocked) = oneshot::channel();
        // It also ends if there is no passphrase to ask for.
        let (asking, asked) = oneshot::channel::<()>();
        let passphrase = || passphrase().inspect(|_| drop(asking));
        let unlock = || anyhow::Ok((directory.unlock(passphrase)?, directory.lock()?));
        let client = socket.host.client();
        let meanwhile = async {
            let _ = asked.await;
            let started =
                amount.and_then(|it| Some(head_start::take(&directory)?.start(&client, it)));
            (started, unlocked.await)
        };
        let (started, unlocked) = std::thread::scope(|scope| {
            scope.spawn(|| drop(sender.send(unlock())));
            socket.driver.block_on(&mut socket.host, meanwhile)
        })?;
        let (secret, lock) = unlocked.expect("the scope has passed on any panic")?;
        let session = Self::start(socket, directory, &secret, lock, true)?;
        started.into_iter().for_each(|it| session.wallet.take_head_start(it));
        Ok(session)
    }

    /// Opens the wallet in `directory` if it is the very one that [`Session::make`] would make there.
    /// `network_file` replaces the folder's own, if it leads to the network.
    pub fn open_as(
        directory: Directory,
        network_file: &Path,
        secret: &Secret,
        passphrase: impl FnOnce() -> Result<Passphrase>,
    ) -> Result<Session> {
        let occupied = || Error::Occupied { folder: directory.path().into(), owner: "wallet" };
        let network = read_network(network_file)?;
        let is_damaged = match directory.network() {
            Err(_) if home::is_bound(directory.path(), network.id())? => true,
            own => {
                ensure!(own?.id() == network.id(), occupied());
                false
            }
        };
        let own = directory.unlock(passphrase).with_context(occupied)?;
        ensure!(own == *secret, occupied());
        let lock = directory.lock()?;
        if is_damaged {
            directory.save_network(&network)?;
        }
        let network = seeds::adopt(&directory, &network)?;
        Self::start(Socket::open(&directory, &network)?, directory, secret, lock, true)
    }

    /// Makes a wallet in `directory`. It asks for `secret` and `passphrase` once the rest is in order.
    pub fn make(
        directory: Directory,
        network_file: &Path,
        secret: impl FnOnce() -> Result<Secret>,
        passphrase: impl FnOnce() -> Result<Passphrase>,
        past: Past,
    ) -> Result<Session> {
        let network = read_network(network_file)?;
        directory.ensure_unused()?;
        let secret = secret()?;
        secret.check_network(network.id())?;
        let passphrase = passphrase()?;
        let lock = directory.prepare(&network, network_file)?;
        if let Past::None(notes @ [_, ..]) = past {
            let text: String = notes.iter().map(|note| format!("{note}\n")).collect();
            replace(&directory.first_notes(), text.as_bytes(), Readers::Owner)?;
        }
        directory.save_secret(&secret, &passphrase)?;
        let socket = Socket::open(&directory, &network)?;
        Self::start(socket, directory, &secret, lock, matches!(past, Past::Unknown))
    }

    fn start(
        Socket { driver, host, routes_version }: Socket,
        directory: Directory,
        secret: &Secret,
        lock: File,
        restoring: bool,
    ) -> Result<Session> {
        let client = host.client();
        let network = client.network();
        let open = || {
            let store = DiskStore::open_large(directory.store()).map_err(WalletError::from)?;
            secret.open(host.client(), Box::new(Absences::new(store)), restoring)
        };
        let opened = open();
        let wallet = match opened.as_ref().err().and_then(anyhow::Error::downcast_ref) {
            Some(WalletError::Store(StoreError::Damaged(_))) => {
                directory.set_store_aside()?;
                open()?
            }
            Some(WalletError::WrongStore) if !home::is_bound(directory.path(), network.id())? => {
                return Err(home::foreign(directory.path(), network.id()).into());
            }
            _ => opened?,
        };
        home::bind(directory.path(), network.id())?;
        stops::show(&wallet, &directory)?;
        cancels::keep(&wallet, &directory)?;
        if wallet.last_sequence() == 0 && directory.first_notes().try_exists()? {
            let notes = fs::read_to_string(directory.first_notes())
                .context("cannot read the wallet's first-notes.txt")?;
            for note in notes.lines() {
                wallet.import(&note.parse().context("the wallet's first-notes.txt is damaged")?)?;
            }
            wallet.flush()?;
        }
        let seeds = Seeds::start(&client, &directory, routes_version);
        Ok(Session { wallet, directory, driver, host, routes_version, seeds, _lock: lock })
    }

    /// Refuses a watch-only wallet, before a command records that it has begun to pay.
    pub fn ensure_can_pay(&self) -> Result<()> {
        if self.wallet.is_watch_only() { Err(WalletError::WatchOnly.into()) } else { Ok(()) }
    }

    /// The client that the wallet uses.
    pub fn client(&self) -> Client {
        self.host.client()
    }

    /// A handle on the wallet, whose calls are served while this thread is in [`Session::block_on`].
    pub fn handle(&self) -> Handle {
        let (wallet, client) = (self.wallet.clone(), self.client());
        let (handle, mut desk) = Desk::new(&wallet, &client);
        drop(self.client().spawn(async move { desk.serve(&wallet, &client).await }));
        handle
    }

    /// Runs the wallet's tasks and the network until `future` ends.
    pub fn block_on<T>(&mut self, future: impl Future<Output = T>) -> Result<T> {
        Ok(self.driver.block_on(&mut self.host, future)?)
    }

    /// Logs what is waiting, unless the log stands still, or that takes a minute.
    pub fn try_to_archive(&mut self) -> Result<()> {
        let (wallet, client) = (self.wallet.clone(), self.client());
        self.block_on(client.timeout(self.directory.at_most(ARCHIVE_PATIENCE), wallet.archive()))
            .map(drop)
    }

    /// See [`Wallet::end_turn`]. It leaves the next payment a head start.
    pub fn end_turn(&mut self) -> Result<()> {
        let (wallet, patience) = (self.wallet.clone(), self.directory.at_most(ARCHIVE_PATIENCE));
        let Some(ending) = wallet.end_turn() else { return Ok(()) };
        let has_ended = self.block_on(self.client().timeout(patience, ending))?.is_some();
        let _ = head_start::leave(
            &self.directory,
            wallet.head_start().ok().flatten().filter(|_| has_ended),
        );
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
        self.seeds.close();
    }
}
