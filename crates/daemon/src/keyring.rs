//! The seats that an operator owns, kept beside its wallet so that they outlive their machines.
//!
//! Each is one file that never changes, so copies of a keyring merge by copying files. Whether a seat
//! is in use is not kept here: the network knows that.

use std::fs;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use thistle_crypto::{Hash, PublicKey, SecretKey, hash};
use thistle_money::NetworkId;
use thistle_overlay::Position;
use thistle_program::files::{NODE_KEY_FILE, Readers, make_folder, remove, replace};
use thistle_ticket::Admission;

use crate::directory::{KeyFile, has_gone};
use crate::files::{self, Version};
use crate::{DaemonError, NodeDirectory};

const FOLDER: &str = "seats";
const EXTENSION: &str = "seat";
const MAGIC: &[u8] = b"thistle seat 1\n";
const LEASE_FILE: &str = "keyring.toml";

/// All that a new node needs to take a seat over.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct KeptSeat {
    /// Its network.
    pub network: NetworkId,
    /// The seed of its node key.
    pub seed: [u8; 32],
    /// Its place.
    pub position: Position,
    /// A founder has none.
    pub admission: Option<Admission>,
}

impl KeptSeat {
    /// Its node key.
    pub fn secret(&self) -> SecretKey {
        SecretKey::from_seed(&self.seed)
    }

    /// The seat of `node`.
    pub fn of(
        node: &NodeDirectory,
        network: NetworkId,
        position: Position,
        admission: Option<Admission>,
    ) -> Result<Self, DaemonError> {
        let key = files::read_secret(&node.path().join(NODE_KEY_FILE), KeyFile::is_intact)?;
        Ok(Self { network, seed: key.seed.0, position, admission })
    }

    fn checksum(&self) -> Hash {
        hash("thistle/kept-seat", self)
    }
}

/// A folder of seats.
pub struct Keyring(PathBuf);

impl Keyring {
    /// The keyring of the wallet in `folder`. It is made when it gets its first seat.
    pub fn beside(folder: &Path) -> Result<Self, DaemonError> {
        Ok(Self(folder.canonicalize().map_err(DaemonError::file(folder))?.join(FOLDER)))
    }

    /// The folder.
    pub fn path(&self) -> &Path {
        &self.0
    }

    fn file(&self, key: &PublicKey) -> PathBuf {
        self.0.join(key.to_string()).with_extension(EXTENSION)
    }

    /// The files that may hold seats, under any names.
    fn files(&self) -> Result<Vec<PathBuf>, DaemonError> {
        let entries = match fs::read_dir(&self.0) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(Vec::new()),
            entries => entries.map_err(DaemonError::file(&self.0))?,
        };
        let paths = entries.map(|entry| Ok(entry.map_err(DaemonError::file(&self.0))?.path()));
        let mut paths = paths.collect::<Result<Vec<_>, DaemonError>>()?;
        paths.retain(|path| path.extension().is_some_and(|it| it == EXTENSION));
        Ok(paths)
    }

    /// The file that is named for `key`, and any that hold its seat under another name.
    fn files_of(&self, key: &PublicKey) -> Result<Vec<PathBuf>, DaemonError> {
        let holds =
            |path: &PathBuf| matches!(read(path), Ok(Some(it)) if it.secret().public() == *key);
        Ok([self.file(key)].into_iter().chain(self.files()?.into_iter().filter(holds)).collect())
    }

    /// Its seats in `network`, in order of key.
    pub fn seats(&self, network: NetworkId) -> Result<Vec<KeptSeat>, DaemonError> {
        let mut seats = Vec::new();
        for path in self.files()? {
            seats.extend(read(&path)?.filter(|seat| seat.network == network));
        }
        seats.sort_by_cached_key(|seat| seat.secret().public());
        seats.dedup_by_key(|seat| seat.seed);
        Ok(seats)
    }

    /// The seat of `key`, if it is kept here.
    pub fn get(&self, key: &PublicKey) -> Result<Option<KeptSeat>, DaemonError> {
        self.files_of(key)?.iter().find_map(|path| read(path).transpose()).transpose()
    }

    /// Keeps `seat`, durably.
    pub fn add(&self, seat: &KeptSeat) -> Result<(), DaemonError> {
        let path = self.file(&seat.secret().public());
        let bytes = borsh::to_vec(&(seat, seat.checksum())).map_err(DaemonError::file(&path))?;
        make_folder(&self.0, Readers::Owner)?;
        files::hand_back(&self.0)?;
        replace(&path, &[MAGIC, &bytes].concat(), Readers::Owner)?;
        files::hand_back(&path)
    }

    /// Destroys the key of a seat that was retired.
    pub fn remove(&self, key: &PublicKey) -> Result<(), DaemonError> {
        Ok(self.files_of(key)?.iter().try_for_each(|path| remove(path))?)
    }
}

fn read(path: &Path) -> Result<Option<KeptSeat>, DaemonError> {
    let bytes = match fs::read(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
        bytes => bytes.map_err(DaemonError::file(path))?,
    };
    let kept = bytes.strip_prefix(MAGIC).and_then(|rest| borsh::from_slice(rest).ok());
    let seat = kept.filter(|(seat, sum): &(KeptSeat, Hash)| seat.checksum() == *sum);
    let damaged = "it is damaged, or a later release wrote it. Restore it from a backup, run \
        `thistle node keep` for its node, or move it out of the keyring";
    seat.map(|(seat, _)| Some(seat)).ok_or(damaged).map_err(DaemonError::malformed(path))
}

/// What a node's directory knows of the keyring that has its seat. Anyone may read it.
#[derive(Serialize, Deserialize)]
pub struct Lease {
    version: Version,
    /// The node's key.
    pub key: PublicKey,
    keyring: String,
    /// The number under which the network has this node as the seat's tenant.
    pub tenancy: Option<u32>,
}

impl Lease {
    /// Notes in the directory of `node` that `keyring` has its seat.
    pub fn write(
        node: &NodeDirectory,
        keyring: &Keyring,
        tenancy: Option<u32>,
    ) -> Result<(), DaemonError> {
        let keyring = keyring.0.to_string_lossy().into();
        let lease = Self { version: Version, key: node.peer().key, keyring, tenancy };
        let path = node.path().join(LEASE_FILE);
        files::write_toml(&path, &lease, Readers::Anyone)?;
        files::hand_back(&path)
    }

    /// The lease of the node in `directory`, unless no keyring has its seat.
    pub fn read(directory: &Path) -> Result<Option<Self>, DaemonError> {
        let path = directory.join(LEASE_FILE);
        files::exists(&path)?.then(|| files::read_toml(&path)).transpose()
    }

    /// Where the keyring was. That may be on another machine.
    pub fn keyring(&self) -> Keyring {
        Keyring(self.keyring.clone().into())
    }

    /// Whether `directory` may hold a node with `key` that has not left. One that cannot be read may.
    pub fn may_be_in(directory: &Path, key: &PublicKey) -> bool {
        let holds = || -> Result<bool, DaemonError> {
            Ok(files::exists(&directory.join(NODE_KEY_FILE))?
                && !has_gone(directory)?
                && NodeDirectory::key_at(directory).is_none_or(|held| held == *key)
                && Self::read(directory)?.is_none_or(|lease| lease.key == *key))
        };
        holds().unwrap_or(true)
    }
}
