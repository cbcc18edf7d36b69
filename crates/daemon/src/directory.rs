//! One node's files.
//!
//! | File | Holds |
//! |---|---|
//! | `node.key` | the secret key, which is the seat |
//! | `seed.key` | the key and the name of a named seed, if the node serves one |
//! | `node.toml` | the settings |
//! | `network.toml` | the network; written last, so it also marks a node that has a seat |
//! | `network-id` | the only network that it will ever take a file of |
//! | `admission` | the proof of a ticket and its draw; founders have none |
//! | `ticket/` | how far a join has come |
//! | `marked` | that no join of release 0.1.0, which named no payer, has paid for the key |
//! | `keyring.toml` | the keyring that has the seat |
//! | `control/` | the control socket |
//! | `contacts.toml` | its last neighbours |
//! | `board` | a copy of what the machine's nodes share |
//! | `seats-*` | when it first saw each seat, and the running time by which it counts |
//! | `retired` | the public key, once the node has given up its seat; the secret one is then deleted |
//! | `left` | the same, once it has handed over and left its seat to the keyring |
//! | `handed-over` | the stage at which this node, or one before it on its seat, finished leaving |
//! | `moves` | how often the store was said to be moved |
//! | `store/` | records and the roster, which the node can get again from its neighbours |

use std::fs;
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};
use thistle_crypto::{Hash, PublicKey, SecretKey};
use thistle_membership::{Departed, has_run};
use thistle_overlay::{Peer, Seat, Stage};
use thistle_program::files::{NETWORK_FILE, NODE_KEY_FILE, Readers, make_folder, remove, replace};
use thistle_program::home;
use thistle_protocol::Network;
use thistle_store::{DiskStore, StoreError, damaged};
use thistle_ticket::Admission;

use crate::files::{self, Version};
use crate::{Config, DaemonError, KeptSeat};

pub(crate) const STORE_FOLDER: &str = "store";
const TICKET_FOLDER: &str = "ticket";
const CONFIG_FILE: &str = "node.toml";
const RETIRED_FILE: &str = "retired";
const LEFT_FILE: &str = "left";
const HANDED_OVER_FILE: &str = "handed-over";
const MARK_FILE: &str = "marked";
const ADMISSION_FILE: &str = "admission";
const ADMISSION_MAGIC: &[u8] = b"thistle admission 1\n";

/// Damaged stores are never deleted, since one may hold a last copy. This bounds their space.
const MOST_DAMAGED_STORES: usize = 3;

/// The public key is a checksum: a damaged seed would be a node without a seat.
#[derive(Serialize, Deserialize)]
pub(crate) struct KeyFile {
    version: Version,
    pub public: PublicKey,
    pub seed: Hash,
}

impl KeyFile {
    pub fn new(seed: &[u8; 32]) -> Self {
        Self { version: Version, public: SecretKey::from_seed(seed).public(), seed: Hash(*seed) }
    }

    pub fn secret(&self) -> SecretKey {
        SecretKey::from_seed(&self.seed.0)
    }

    pub fn is_intact(&self) -> bool {
        self.secret().public() == self.public
    }
}

/// A directory that holds a node's key and settings.
#[derive(Clone, Debug)]
pub struct NodeDirectory {
    path: PathBuf,
    secret: SecretKey,
    config: Config,
}

fn refuse_gone(path: &Path) -> Result<(), DaemonError> {
    if files::exists(&path.join(RETIRED_FILE))? {
        Err(DaemonError::Retired(path.into()))
    } else if files::exists(&path.join(LEFT_FILE))? {
        Err(DaemonError::Left(path.into()))
    } else {
        Ok(())
    }
}

/// Whether the node in `path` has retired or left, so that others hold all its records.
pub(crate) fn has_gone(path: &Path) -> Result<bool, DaemonError> {
    match refuse_gone(path) {
        Err(DaemonError::Retired(_) | DaemonError::Left(_)) => Ok(true),
        result => result.map(|()| false),
    }
}

fn is_valid(admission: &Admission, network: &Network) -> bool {
    admission.verify(network.genesis(), network.quorum(), network.rules().ticket_price).is_ok()
}

impl NodeDirectory {
    /// Makes a node with a fresh key.
    pub fn create(path: impl AsRef<Path>, config: &Config) -> Result<Self, DaemonError> {
        Self::create_with_seed(path, config, &thistle_runtime::random_seed()?)
    }

    /// Makes a node whose key is that of `seed`.
    pub fn create_with_seed(
        path: impl AsRef<Path>,
        config: &Config,
        seed: &[u8; 32],
    ) -> Result<Self, DaemonError> {
        Self::prepare(path.as_ref(), config)?;
        Self::finish(path.as_ref(), config, seed)
    }

    /// Makes a node for play money, even on a file system where a backup could pass for its store.
    pub fn create_for_play(path: &Path, config: &Config) -> Result<Self, DaemonError> {
        Self::make_vacant(path, config)?;
        files::write_toml(&path.join(CONFIG_FILE), config, Readers::Anyone)?;
        Self::finish(path, config, &thistle_runtime::random_seed()?)
    }

    fn finish(path: &Path, config: &Config, seed: &[u8; 32]) -> Result<Self, DaemonError> {
        replace(&path.join(MARK_FILE), &[], Readers::Owner)?;
        let key = KeyFile::new(seed);
        files::write_toml(&path.join(NODE_KEY_FILE), &key, Readers::Owner)?;
        Ok(Self { path: path.into(), secret: key.secret(), config: config.clone() })
    }

    /// Makes all of a node in `path` but its key, and so shows that one can be made there.
    pub fn prepare(path: &Path, config: &Config) -> Result<(), DaemonError> {
        Self::make_vacant(path, config)?;
        crate::moves::check_disk(path)?;
        files::write_toml(&path.join(CONFIG_FILE), config, Readers::Anyone)
    }

    /// Makes the folder `path`, and sees that it holds nothing of another node.
    fn make_vacant(path: &Path, config: &Config) -> Result<(), DaemonError> {
        config.check()?;
        refuse_gone(path)?;
        if files::exists(&path.join(NODE_KEY_FILE))? {
            return Err(DaemonError::Occupied(path.into()));
        }
        // The new key would take these for a seat and records of its own.
        let [network, store] = [NETWORK_FILE, STORE_FOLDER].map(|name| path.join(name));
        if files::exists(&network)? {
            return Err(DaemonError::Leftover(network));
        }
        if DiskStore::exists(&store)? {
            return Err(DaemonError::Leftover(store));
        }
        Ok(make_folder(path, Readers::Anyone)?)
    }

    /// Whether `path` holds a node in any state.
    pub fn is_at(path: &Path) -> Result<bool, DaemonError> {
        Ok(files::exists(&path.join(CONFIG_FILE))? || files::exists(&path.join(NODE_KEY_FILE))?)
    }

    /// Whether `path` is known to hold no more than [`Self::prepare`] makes.
    pub fn is_only_prepared(path: &Path) -> bool {
        let lacks = |name| files::exists(&path.join(name)).is_ok_and(|exists| !exists);
        files::exists(path).is_ok() && [NODE_KEY_FILE, NETWORK_FILE].into_iter().all(lacks)
    }

    /// The public key of the node in `path`, even if it has gone.
    pub fn key_at(path: &Path) -> Option<PublicKey> {
        let retired = || fs::read_to_string(path.join(RETIRED_FILE)).ok()?.parse().ok();
        let file = files::read_secret(&path.join(NODE_KEY_FILE), KeyFile::is_intact);
        file.map(|file| file.secret().public()).ok().or_else(retired)
    }

    /// Reads the key and the settings. The node may be running.
    pub fn open(path: impl AsRef<Path>) -> Result<Self, DaemonError> {
        refuse_gone(path.as_ref())?;
        Self::open_left(path.as_ref())
    }

    /// The same, even if the node has left.
    pub fn open_left(path: &Path) -> Result<Self, DaemonError> {
        let key_path = path.join(NODE_KEY_FILE);
        if !files::exists(&key_path)? {
            return Err(DaemonError::NoNode(path.into()));
        }
        let secret = files::read_secret(&key_path, KeyFile::is_intact)?.secret();
        let config: Config = files::read_toml(&path.join(CONFIG_FILE))?;
        config.check()?;
        Ok(Self { path: path.into(), secret, config })
    }

    /// The directory.
    pub fn path(&self) -> &Path {
        &self.path
    }

    /// The node's key.
    pub fn secret(&self) -> &SecretKey {
        &self.secret
    }

    /// The node's settings.
    pub fn config(&self) -> &Config {
        &self.config
    }

    /// Has the node offer this gateway from its next start.
    pub fn set_gateway(&mut self, settings: crate::GatewaySettings) -> Result<(), DaemonError> {
        self.config.gateway = Some(settings);
        files::write_toml(&self.path.join(CONFIG_FILE), &self.config, Readers::Anyone)
    }

    /// The node as others know it.
    pub fn peer(&self) -> Peer {
        Peer { key: self.secret.public(), address: self.config.address() }
    }

    /// The store's directory.
    pub fn store_path(&self) -> PathBuf {
        self.path.join(STORE_FOLDER)
    }

    /// See [`thistle_node::Config::handed_over`].
    pub fn handed_over(&self) -> Result<Option<Stage>, DaemonError> {
        files::read_value(&self.path.join(HANDED_OVER_FILE))
    }

    /// Sets [`Self::handed_over`], if there is such a stage.
    pub fn note_handed_over(&self, stage: Option<Stage>) -> Result<(), DaemonError> {
        stage.map_or(Ok(()), |it| files::write_value(&self.path.join(HANDED_OVER_FILE), &it))
    }

    /// The directory of its old left facts. It lies inside the store's, so the two share one fate.
    pub fn departed_path(&self) -> PathBuf {
        self.store_path().join("departed")
    }

    /// Its old left facts. Their directory is made when there first are any.
    pub fn departed(&self) -> Result<Departed, DaemonError> {
        self.departed_with(|_| Ok(()))
    }

    /// The same, and shows their store to `opened` when that is opened.
    pub(crate) fn departed_with(
        &self,
        opened: impl Fn(&DiskStore) -> Result<(), StoreError> + Send + Sync + 'static,
    ) -> Result<Departed, DaemonError> {
        let path = self.departed_path();
        Ok(Departed::new(files::exists(&path)?, move || {
            let mut store = DiskStore::open_small(&path)?;
            store.keep_spares(&path)?;
            opened(&store)?;
            Ok(Box::new(store))
        })?)
    }

    /// Whether the node has founded or joined a network. It fails if only the store shows that,
    /// since founding or joining again would void the store or pay for nothing. It also fails on
    /// another node's store.
    pub fn has_seat(&self) -> Result<bool, DaemonError> {
        if files::exists(&self.path.join(NETWORK_FILE))? {
            return Ok(true);
        }
        if !DiskStore::exists(&self.store_path())? {
            return Ok(false);
        }
        // One that is in use or damaged shows no owner, and may be this node's.
        let is_anothers = DiskStore::open(self.store_path())
            .and_then(|store| thistle_node::is_anothers(&store, self.secret.public()));
        Err(match is_anothers {
            Ok(true) => StoreError::Foreign.into(),
            _ => DaemonError::NoNetworkFile(self.path.clone()),
        })
    }

    /// The store in which a join keeps its progress.
    pub fn ticket_path(&self) -> PathBuf {
        self.path.join(TICKET_FOLDER)
    }

    /// Whether release 0.1.0, which named no payer, is known not to have paid for this key.
    pub fn is_marked(&self) -> Result<bool, DaemonError> {
        files::exists(&self.path.join(MARK_FILE))
    }

    /// Whether a join has begun here and has left no sound admission, whatever else has been put here.
    pub fn is_joining(&self) -> Result<bool, DaemonError> {
        let is_unsound = |network| !matches!(self.sound_admission(&network), Ok(Some(_)));
        Ok(files::exists(&self.ticket_path())?
            && (!files::exists(&self.path.join(ADMISSION_FILE))?
                || home::network(&self.path).is_ok_and(is_unsound)))
    }

    /// Whether the node gave up its seat, and others hold all its records.
    pub fn has_retired(&self) -> Result<bool, DaemonError> {
        files::exists(&self.path.join(RETIRED_FILE))
    }

    /// The same, or that it has left its seat to another node.
    pub fn has_gone(&self) -> Result<bool, DaemonError> {
        has_gone(&self.path)
    }

    /// The key stays, since the keyring may be out of sight, and this may be the last copy.
    pub(crate) fn mark_left(&self, stage: Option<Stage>) -> Result<(), DaemonError> {
        self.note_handed_over(stage.filter(|it| it.has_left()))?;
        let key = self.secret.public().to_string();
        Ok(replace(&self.path.join(LEFT_FILE), key.as_bytes(), Readers::Anyone)?)
    }

    /// Also deletes the key.
    pub(crate) fn mark_retired(&self) -> Result<(), DaemonError> {
        let key = self.secret.public().to_string();
        replace(&self.path.join(RETIRED_FILE), key.as_bytes(), Readers::Anyone)?;
        Self::delete_retired_key(&self.path)
    }

    /// Deletes the key of the node that has retired in `path`, which may have been killed before it did.
    /// Wallets that have been away still trust that key, so a thief could use it.
    pub fn delete_retired_key(path: &Path) -> Result<(), DaemonError> {
        let [mark, key_path] = [RETIRED_FILE, NODE_KEY_FILE].map(|name| path.join(name));
        let retired = fs::read(&mark).map_err(DaemonError::file(&mark))?;
        // Up to 0.3.0 the mark was empty, and so shows no key to be the retired node's.
        let may_be_anothers = retired.is_empty()
            || files::read_secret(&key_path, KeyFile::is_intact)
                .is_ok_and(|key| key.public.to_string().as_bytes() != retired);
        if may_be_anothers { Ok(()) } else { Ok(remove(&key_path)?) }
    }

    /// The network in which the node has its seat.
    pub fn network(&self) -> Result<Network, DaemonError> {
        if !self.has_seat()? {
            return Err(DaemonError::NoSeat(self.path.clone()));
        }
        Ok(home::network(&self.path)?)
    }

    /// Binds the directory to `network` for good, unless it holds something of another.
    pub fn bind(&self, network: &Network) -> Result<(), DaemonError> {
        if !home::is_bound(&self.path, network.id())? && self.holds_another(network)? {
            return Err(home::foreign(&self.path, network.id()).into());
        }
        Ok(home::bind(&self.path, network.id())?)
    }

    /// An admission and a spend are each signed for one network.
    fn holds_another(&self, network: &Network) -> Result<bool, DaemonError> {
        if let Some(admission) = self.admission()? {
            return Ok(!is_valid(&admission, network));
        }
        let store = self.store_path();
        Ok(DiskStore::exists(&store)?
            && thistle_node::holds_foreign_spends(&DiskStore::open(store)?, network.id())?)
    }

    /// Takes a founder's seat.
    ///
    /// It refuses a node that has a seat. If all signs of that were lost, the jury exposes the new
    /// store as an old copy.
    pub fn found(&self, network: &Network, founders: &[Seat]) -> Result<(), DaemonError> {
        match self.refuse_second_seat() {
            // A founding that was cut short may be repeated.
            Err(DaemonError::NoNetworkFile(_))
                if !has_run(&DiskStore::open(self.store_path())?)? => {}
            checked => checked?,
        }
        let level = network.rules().first_level(founders).ok_or_else(|| {
            DaemonError::Founders("they are not the ones that its genesis names".into())
        })?;
        if founders.iter().all(|seat| seat.key != self.secret.public()) {
            return Err(DaemonError::Founders("this node is not one of them; join instead".into()));
        }
        self.bind(network)?;
        let mut store = self.open_store()?;
        thistle_node::found(&mut store, network, &self.secret, founders, level)?;
        // It holds an incarnation already, so a backup of it could vote.
        self.mark_store()?;
        self.write_network(network)
    }

    /// Takes the seat that a ticket bought.
    pub fn admit(&self, network: &Network, admission: &Admission) -> Result<(), DaemonError> {
        if !self.is_joining()? {
            self.refuse_second_seat()?;
        }
        self.bind(network)?;
        let path = self.path.join(ADMISSION_FILE);
        let bytes = borsh::to_vec(admission).map_err(DaemonError::file(&path))?;
        replace(&path, &[ADMISSION_MAGIC, &bytes].concat(), Readers::Anyone)?;
        self.write_network(network)
    }

    /// Destroys the node's key, which must have no seat and no money, and gives it that of `seat`.
    pub fn replace_key(&mut self, seat: &KeptSeat) -> Result<(), DaemonError> {
        let key = KeyFile::new(&seat.seed);
        files::write_toml(&self.path.join(NODE_KEY_FILE), &key, Readers::Owner)?;
        self.secret = key.secret();
        Ok(())
    }

    /// Takes a seat from a keyring.
    pub fn inherit(&self, network: &Network, seat: &KeptSeat) -> Result<(), DaemonError> {
        match &seat.admission {
            Some(admission) => self.admit(network, admission),
            None => {
                // With no admission, the record of an earlier key's join would look unfinished.
                let ticket = self.ticket_path();
                if files::exists(&ticket)? {
                    fs::remove_dir_all(&ticket).map_err(DaemonError::file(&ticket))?;
                }
                self.renew_seeds(network)
            }
        }
    }

    /// Takes the seeds of a newer file of the node's own network.
    pub fn renew_seeds(&self, newer: &Network) -> Result<(), DaemonError> {
        self.bind(newer)?;
        self.write_network(newer)
    }

    /// Its admission. A damaged one can decode, and then counts as none, so that the join is resumed.
    pub fn sound_admission(&self, network: &Network) -> Result<Option<Admission>, DaemonError> {
        Ok(self.admission()?.filter(|it| it.node == self.secret.public() && is_valid(it, network)))
    }

    fn admission(&self) -> Result<Option<Admission>, DaemonError> {
        let path = self.path.join(ADMISSION_FILE);
        if !files::exists(&path)? {
            return Ok(None);
        }
        let bytes = fs::read(&path).map_err(DaemonError::file(&path))?;
        let admission =
            bytes.strip_prefix(ADMISSION_MAGIC).and_then(|rest| borsh::from_slice(rest).ok());
        let damaged = "it is damaged; restore it from a backup, or repeat the node's join";
        admission.map(Some).ok_or(damaged).map_err(DaemonError::malformed(&path))
    }

    /// The damaged stores that were set aside and are still there.
    pub(crate) fn damaged_stores(&self) -> Vec<PathBuf> {
        damaged::list(&self.store_path())
    }

    /// Moves the store out of the way, so that the node starts as one that was wiped.
    pub(crate) fn set_store_aside(&self) -> Result<PathBuf, DaemonError> {
        if self.damaged_stores().len() >= MOST_DAMAGED_STORES {
            return Err(DaemonError::DamagedAgain(self.path.clone()));
        }
        let store = self.store_path();
        damaged::set_aside(&store).map_err(DaemonError::file(&store))
    }

    fn refuse_second_seat(&self) -> Result<(), DaemonError> {
        if self.has_seat()? { Err(DaemonError::Seated(self.path.clone())) } else { Ok(()) }
    }

    fn write_network(&self, network: &Network) -> Result<(), DaemonError> {
        Ok(replace(&self.path.join(NETWORK_FILE), network.to_toml().as_bytes(), Readers::Anyone)?)
    }
}
