//! A wallet's folder. Only the key file cannot be rebuilt from the network.

use std::fs::{self, File, TryLockError};
use std::io::ErrorKind;
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use thistle_client::Client;
use thistle_program::files::{
    GENESIS_FILE, MAX_SMALL_FILE_MIB, NETWORK_FILE, NODE_KEY_FILE, Readers, exists, make_folder,
    read, read_network, replace,
};
use thistle_program::home;
use thistle_protocol::Network;
use thistle_store::{DiskStore, damaged};

use crate::Error;
use crate::secret::Secret;
use crate::vault::Passphrase;

/// How long a command waits for another.
const LOCK_PATIENCE: Duration = Duration::from_secs(120);
const LOCK_NOTICE_AFTER: Duration = Duration::from_secs(1);
const SERVER_NOTICE_AFTER: Duration = Duration::from_millis(250);
const LOCK_POLL: Duration = Duration::from_millis(10);

const PROGRAM_PREFIX: &str = "process ";

/// A wallet's folder.
#[derive(Clone)]
pub struct Directory {
    path: PathBuf,
    tell: fn(&str),
    deadline: Option<Instant>,
}

/// Who has locked a folder. Only a command is worth waiting for.
pub(crate) enum Holder<'a> {
    Command,
    Server(&'a str),
    Program(u32),
}

impl Directory {
    /// The folder at `path`, which need not exist. What its owner should know goes to `tracing`.
    pub fn new(path: PathBuf) -> Self {
        Self { path, tell: |notice| tracing::warn!("{notice}"), deadline: None }
    }

    /// Gives those notices to `tell` instead.
    #[must_use]
    pub fn telling(self, tell: fn(&str)) -> Self {
        Self { tell, ..self }
    }

    /// Ends the waits for another command and for the log at `deadline`, if not before.
    #[must_use]
    pub fn until(self, deadline: Option<Instant>) -> Self {
        Self { deadline, ..self }
    }

    /// `patience`, or what is left until the deadline.
    pub(crate) fn at_most(&self, patience: Duration) -> Duration {
        self.deadline
            .map_or(patience, |it| patience.min(it.saturating_duration_since(Instant::now())))
    }

    /// Where it is.
    pub fn path(&self) -> &Path {
        &self.path
    }

    /// What `verify` has already checked.
    pub fn walk_cache(&self) -> PathBuf {
        self.path.join("verified")
    }

    fn keys(&self) -> PathBuf {
        self.path.join("keys.json")
    }

    pub(crate) fn tell(&self, notice: &str) {
        (self.tell)(notice);
    }

    pub(crate) fn network_file(&self) -> PathBuf {
        self.path.join(NETWORK_FILE)
    }

    pub(crate) fn store(&self) -> PathBuf {
        self.path.join("store")
    }

    pub(crate) fn routes(&self) -> PathBuf {
        self.path.join("routes")
    }

    /// Gives `client` the routes that the wallet last had. Without them its first requests only take longer.
    pub fn load_routes(&self, client: &Client) {
        if let Ok(routes) = fs::read(self.routes()) {
            let _ = client.load_routes(&routes);
        }
    }

    /// The notes that the wallet was made with, which no inbox holds.
    pub(crate) fn first_notes(&self) -> PathBuf {
        self.path.join("first-notes.txt")
    }

    /// A link to the output list that stood beside the network file.
    pub fn genesis_file(&self) -> PathBuf {
        self.path.join(GENESIS_FILE)
    }

    pub(crate) fn ensure_unused(&self) -> Result<()> {
        for (key_file, owner) in [(self.keys(), "wallet"), (self.path.join(NODE_KEY_FILE), "node")]
        {
            ensure!(!exists(&key_file)?, Error::Occupied { folder: self.path.clone(), owner });
        }
        Ok(())
    }

    /// Whether it has a key file.
    pub fn holds_wallet(&self) -> Result<bool> {
        Ok(exists(&self.keys())?)
    }

    fn ensure_wallet(&self) -> Result<()> {
        ensure!(self.holds_wallet()?, Error::NoWallet(self.path.clone()));
        Ok(())
    }

    /// Makes and locks the folder of a new wallet. It is not one until [`Directory::save_secret`].
    pub(crate) fn prepare(&self, network: &Network, network_file: &Path) -> Result<File> {
        make_folder(&self.path, Readers::Owner)?;
        let lock = self.lock()?;
        self.ensure_unused()?;
        // Without a key file, a store is left from an interrupted `create`, or is not ours to delete.
        ensure!(
            !DiskStore::exists(&self.store())?,
            "{} has a store but no keys; choose an empty folder",
            self.path.display()
        );
        if read_network(&self.network_file()).ok().as_ref().map(Network::id) != Some(network.id()) {
            ensure!(
                !self.network_file().try_exists()?,
                "{} holds another network's file; choose an empty folder",
                self.path.display()
            );
        }
        self.save_network(network)?;
        home::bind(&self.path, network.id())?;
        if let Ok(genesis) = network_file.with_file_name(GENESIS_FILE).canonicalize() {
            // Only `verify` wants it, and that can be told where it is.
            let _ = std::os::unix::fs::symlink(genesis, self.genesis_file());
        }
        Ok(lock)
    }

    pub(crate) fn save_network(&self, network: &Network) -> Result<()> {
        if read_network(&self.network_file()).ok().as_ref() != Some(network) {
            home::save_network(&self.path, network, Readers::Owner)?;
        }
        Ok(())
    }

    /// It names the server or the program that has locked it, and is otherwise empty.
    fn lock_file(&self) -> PathBuf {
        self.path.join("lock")
    }

    /// Tells other commands that waiting for the lock, which the caller holds, is of no use.
    pub fn announce_server(&self, url: &str) -> Result<()> {
        self.announce(&Holder::Server(url))
    }

    /// Tells them that the server is ending, so that they wait for it.
    pub fn announce_stop(&self) {
        // Otherwise they fail, as they did a moment ago.
        _ = File::options().write(true).truncate(true).open(self.lock_file());
    }

    pub(crate) fn announce(&self, holder: &Holder) -> Result<()> {
        let text = match holder {
            Holder::Command => String::new(),
            Holder::Server(url) => (*url).to_owned(),
            Holder::Program(process) => format!("{PROGRAM_PREFIX}{process}"),
        };
        fs::write(self.lock_file(), text).context("cannot write the wallet's lock file")
    }

    /// Waits until no other command is using the wallet. The lock ends with the file, or the process.
    pub(crate) fn lock(&self) -> Result<File> {
        let path = self.lock_file();
        let file = File::options().append(true).create(true).mode(0o600).open(&path);
        let file = file.with_context(|| format!("cannot open {}", path.display()))?;
        // It takes that long to tell a server from a command.
        let patience = self.at_most(LOCK_PATIENCE).max(SERVER_NOTICE_AFTER + LOCK_POLL);
        let (start, mut has_told) = (Instant::now(), false);
        loop {
            match file.try_lock() {
                Ok(()) => return file.set_len(0).map(|()| file).context("cannot lock the wallet"),
                Err(TryLockError::WouldBlock) => {}
                Err(TryLockError::Error(error)) => {
                    return Err(error).context("cannot lock the wallet");
                }
            }
            // By now a new holder has wiped what a dead server left.
            if start.elapsed() > SERVER_NOTICE_AFTER {
                let holder = match fs::read_to_string(&path) {
                    // On SMB nobody else can read a locked file.
                    Err(error) if error.kind() == ErrorKind::PermissionDenied => String::new(),
                    text => text.context("cannot read the wallet's lock file")?,
                };
                if let Some(Ok(process)) = holder.strip_prefix(PROGRAM_PREFIX).map(str::parse) {
                    bail!(Error::HeldByProgram { process });
                }
                ensure!(holder.is_empty(), Error::HeldByServer { url: holder });
            }
            ensure!(start.elapsed() <= patience, Error::HeldByCommand);
            if start.elapsed() > LOCK_NOTICE_AFTER && !std::mem::replace(&mut has_told, true) {
                (self.tell)("Waiting for another command that is using this wallet...");
            }
            std::thread::sleep(LOCK_POLL);
        }
    }

    /// The network that the wallet is on.
    pub fn network(&self) -> Result<Network> {
        self.ensure_wallet()?;
        Ok(home::network(&self.path)?)
    }

    /// Decrypts the key file. It asks for the `passphrase` only if there is one.
    pub fn unlock(&self, passphrase: impl FnOnce() -> Result<Passphrase>) -> Result<Secret> {
        self.ensure_wallet()?;
        let name = self.keys().display().to_string();
        let file = read(&self.keys(), MAX_SMALL_FILE_MIB)
            .with_context(|| format!("cannot read {name}"))?;
        Secret::from_key_file(&name, &file, passphrase)
    }

    /// Replaces the key file.
    pub fn save_secret(&self, secret: &Secret, passphrase: &str) -> Result<()> {
        let has_hard_links = self.keys().metadata().is_ok_and(|it| it.nlink() > 1);
        replace(&self.keys(), secret.to_key_file(passphrase)?.as_bytes(), Readers::Owner)?;
        if has_hard_links {
            self.tell(
                "The key file had a hard link, which keeps the old passphrase, as any backup does.",
            );
        }
        Ok(())
    }

    /// Moves a damaged store out of the way, so that the next session rebuilds it.
    pub(crate) fn set_store_aside(&self) -> Result<()> {
        let aside = damaged::set_aside_alone(&self.store())
            .context("cannot move the damaged store aside")?;
        (self.tell)(&format!(
            "The wallet's local records were damaged, and have been moved to {}. \
             No money is lost: `sync` rebuilds them from the network. Payments that were waiting \
             are no longer among them, so ask for those again, as before.",
            aside.display()
        ));
        Ok(())
    }
}
