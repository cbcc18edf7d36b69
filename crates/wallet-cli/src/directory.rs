//! A wallet's folder. Only the key file cannot be rebuilt from the network.

use std::fs::{self, File, TryLockError};
use std::os::unix::fs::{DirBuilderExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use thistle_program::files::{
    GENESIS_FILE, NETWORK_FILE, NODE_KEY_FILE, Readers, read_network, replace,
};
use thistle_program::home;
use thistle_program::output::notice;
use thistle_protocol::Network;
use thistle_store::{DiskStore, damaged};
use zeroize::Zeroizing;

use crate::secret::Secret;
use crate::vault;

/// How long a command waits for another.
const LOCK_PATIENCE: Duration = Duration::from_secs(120);
const LOCK_NOTICE_AFTER: Duration = Duration::from_secs(1);
const SERVER_NOTICE_AFTER: Duration = Duration::from_millis(250);
const LOCK_POLL: Duration = Duration::from_millis(10);

#[derive(Clone)]
pub struct Directory(PathBuf);

fn exists(path: &Path) -> Result<bool> {
    path.try_exists().with_context(|| format!("cannot look for {}", path.display()))
}

impl Directory {
    pub fn new(path: PathBuf) -> Self {
        Self(path)
    }

    pub fn path(&self) -> &Path {
        &self.0
    }

    /// What `verify` has already checked.
    pub fn walk_cache(&self) -> PathBuf {
        self.0.join("verified")
    }

    fn keys(&self) -> PathBuf {
        self.0.join("keys.json")
    }

    fn network_file(&self) -> PathBuf {
        self.0.join(NETWORK_FILE)
    }

    pub fn store(&self) -> PathBuf {
        self.0.join("store")
    }

    pub fn routes(&self) -> PathBuf {
        self.0.join("routes")
    }

    /// The notes that the wallet was made with, which no inbox holds.
    pub fn first_notes(&self) -> PathBuf {
        self.0.join("first-notes.txt")
    }

    /// A link to the output list that stood beside the network file.
    pub fn genesis_file(&self) -> PathBuf {
        self.0.join(GENESIS_FILE)
    }

    pub fn unfinished_payout(&self) -> PathBuf {
        self.0.join("unfinished-payout.json")
    }

    pub fn ensure_unused(&self) -> Result<()> {
        for (key_file, owner) in [(self.keys(), "wallet"), (self.0.join(NODE_KEY_FILE), "node")] {
            ensure!(
                !exists(&key_file)?,
                "{} already holds a {owner}, which was left alone; choose another --dir",
                self.0.display()
            );
        }
        Ok(())
    }

    fn ensure_wallet(&self) -> Result<()> {
        ensure!(
            exists(&self.keys())?,
            "there is no wallet in {}; make one with `create` or `restore`",
            self.0.display()
        );
        Ok(())
    }

    /// Makes and locks the folder of a new wallet. It is not one until [`Directory::save_secret`].
    pub fn prepare(&self, network: &Network, network_file: &Path) -> Result<File> {
        let made = fs::DirBuilder::new().recursive(true).mode(0o700).create(&self.0);
        made.with_context(|| format!("cannot make the folder {}", self.0.display()))?;
        let lock = self.lock()?;
        self.ensure_unused()?;
        // Without a key file, a store is left from an interrupted `create`, or is not ours to delete.
        ensure!(
            !DiskStore::exists(&self.store())?,
            "{} has a store but no keys; choose an empty --dir",
            self.0.display()
        );
        if read_network(&self.network_file()).ok().as_ref().map(Network::id) != Some(network.id()) {
            ensure!(
                !self.network_file().try_exists()?,
                "{} holds another network's file; choose an empty --dir",
                self.0.display()
            );
            replace(&self.network_file(), network.to_toml().as_bytes(), Readers::Owner)?;
        }
        home::bind(&self.0, network.id())?;
        if let Ok(genesis) = network_file.with_file_name(GENESIS_FILE).canonicalize() {
            // Only `verify` wants it, and that can be told where it is.
            let _ = std::os::unix::fs::symlink(genesis, self.genesis_file());
        }
        Ok(lock)
    }

    /// It holds the URL of the server that has locked it, and is otherwise empty.
    fn lock_file(&self) -> PathBuf {
        self.0.join("lock")
    }

    /// Tells other commands that waiting for the lock, which the caller holds, is of no use.
    pub fn announce_server(&self, url: &str) -> Result<()> {
        fs::write(self.lock_file(), url).context("cannot write the wallet's lock file")
    }

    /// Waits until no other command is using the wallet. The lock ends with the file, or the process.
    pub fn lock(&self) -> Result<File> {
        let path = self.lock_file();
        let file = File::options().append(true).create(true).mode(0o600).open(&path);
        let file = file.with_context(|| format!("cannot open {}", path.display()))?;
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
                let url =
                    fs::read_to_string(&path).context("cannot read the wallet's lock file")?;
                ensure!(
                    url.is_empty(),
                    "a server holds this wallet, so nothing was done. Use its page or its API at \
                     {url}, or stop it first"
                );
            }
            if start.elapsed() > LOCK_PATIENCE {
                bail!(
                    "another command is still using this wallet. Nothing was done; stop it or wait"
                );
            }
            if start.elapsed() > LOCK_NOTICE_AFTER && !std::mem::replace(&mut has_told, true) {
                notice!("Waiting for another command that is using this wallet...");
            }
            std::thread::sleep(LOCK_POLL);
        }
    }

    pub fn network(&self) -> Result<Network> {
        self.ensure_wallet()?;
        Ok(home::network(&self.0)?)
    }

    pub fn unlock(&self) -> Result<Secret> {
        self.ensure_wallet()?;
        let bytes = vault::read(&self.keys(), vault::ask_passphrase)?;
        borsh::from_slice(&bytes)
            .ok()
            .context("the key file is from a newer release; upgrade Thistle")
    }

    pub fn save_secret(&self, secret: &Secret, passphrase: &str) -> Result<()> {
        vault::write(&self.keys(), &Zeroizing::new(borsh::to_vec(secret)?), passphrase)
    }

    /// Moves a damaged store out of the way, so that the next session rebuilds it.
    pub fn set_store_aside(&self) -> Result<()> {
        damaged::list(&self.store()).iter().try_for_each(fs::remove_dir_all)?;
        let aside =
            damaged::set_aside(&self.store()).context("cannot move the damaged store aside")?;
        notice!(
            "The wallet's local records were damaged, and have been moved to {}. \
             No money is lost: `sync` rebuilds them from the network.",
            aside.display()
        );
        Ok(())
    }
}
