//! What the device keeps: three stores, so that damage to one spares the others.

use anyhow::{Context, Result};
use thistle_store::{PlainFile, ReplayedStore, Store, StoreError, Table};

use crate::bindings::File;

pub const FILE_NAMES: [&str; 6] = ["keys-0", "keys-1", "side-0", "side-1", "store-0", "store-1"];

const KEYS: Table = Table(0);

pub struct Storage {
    /// The same key file as a wallet's folder has.
    keys: Pair,
    /// Routes, the page's memory, and unfinished cancels, which the network cannot bring back.
    pub side: Pair,
    /// The wallet's own records, which it can.
    pub records: Pair,
}

/// The files of one store.
pub struct Pair([File; 2]);

impl Pair {
    pub fn open(&self) -> Result<ReplayedStore<File>, StoreError> {
        ReplayedStore::open(self.0.clone(), getrandom::u64().map_err(std::io::Error::from)?)
    }

    pub fn erase(&self) -> Result<(), StoreError> {
        Ok(self.0.iter().try_for_each(|file| file.replace_from(0, &[]))?)
    }
}

impl Storage {
    pub fn new([a, b, c, d, e, f]: [File; FILE_NAMES.len()]) -> Self {
        Self { keys: Pair([a, b]), side: Pair([c, d]), records: Pair([e, f]) }
    }

    pub fn key_file(&self) -> Result<Option<Vec<u8>>> {
        self.keys.open().and_then(|store| store.get(KEYS, b"file")).context(
            "the keys on this device cannot be read. Your money is on the network: remove the wallet \
             from this device, and restore it from its words",
        )
    }

    /// Makes this a new wallet's storage.
    pub fn begin(&self, key_file: String) -> Result<(), StoreError> {
        // An erasure may have been cut short.
        self.erase()?;
        let mut store = self.keys.open()?;
        store.put(KEYS, b"file", key_file.into_bytes());
        store.sync()?;
        // Damage to a store's last sync passes for a crash, and the keys would seem never to have been.
        store.put(KEYS, b"saved", Vec::new());
        store.sync()
    }

    pub fn erase(&self) -> Result<(), StoreError> {
        [&self.keys, &self.side, &self.records].into_iter().try_for_each(Pair::erase)
    }
}
