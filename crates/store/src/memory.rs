//! A virtual disk, for tests and the simulator.

use std::collections::BTreeMap;
use std::io;
use std::ops::Bound;
use std::sync::{Arc, RwLock, RwLockReadGuard, RwLockWriteGuard};

use crate::{Store, StoreError, Table, Visitor};

/// A store in memory. Clones share their contents, so a test can keep a handle on a node's disk.
#[derive(Clone, Debug, Default)]
pub struct MemoryStore(Arc<RwLock<Contents>>);

#[derive(Clone, Debug, Default)]
struct Contents {
    tables: BTreeMap<Table, BTreeMap<Vec<u8>, Vec<u8>>>,
    /// What each unsynced write replaced, oldest first.
    replaced: Vec<(Table, Vec<u8>, Option<Vec<u8>>)>,
    next_sync_fails: bool,
    failure: Option<StoreError>,
}

impl Contents {
    fn replace(&mut self, table: Table, key: &[u8], value: Option<Vec<u8>>) -> Option<Vec<u8>> {
        let records = self.tables.entry(table).or_default();
        match value {
            Some(value) => records.insert(key.to_vec(), value),
            None => records.remove(key),
        }
    }

    fn write(&mut self, table: Table, key: &[u8], value: Option<Vec<u8>>) {
        let replaced = self.replace(table, key, value);
        self.replaced.push((table, key.to_vec(), replaced));
    }

    fn check(&self) -> Result<(), StoreError> {
        self.failure.clone().map_or(Ok(()), Err)
    }
}

impl MemoryStore {
    /// An empty store.
    pub fn new() -> Self {
        Self::default()
    }

    /// Drops every unsynced write, as a power cut would, and makes a failed store usable again.
    pub fn crash(&self) {
        let mut contents = self.exclusive();
        while let Some((table, key, value)) = contents.replaced.pop() {
            contents.replace(table, &key, value);
        }
        contents.failure = None;
    }

    /// An independent copy of what has been synced, like a backup of the disk.
    pub fn snapshot(&self) -> Self {
        let contents = Contents { next_sync_fails: false, ..self.shared().clone() };
        let copy = Self(Arc::new(RwLock::new(contents)));
        copy.crash();
        copy
    }

    /// Makes the next sync that has something to write fail, as a full disk would.
    pub fn fail_next_sync(&self) {
        self.exclusive().next_sync_fails = true;
    }

    fn shared(&self) -> RwLockReadGuard<'_, Contents> {
        self.0.read().expect("no writer panics")
    }

    fn exclusive(&self) -> RwLockWriteGuard<'_, Contents> {
        self.0.write().expect("no writer panics")
    }
}

impl Store for MemoryStore {
    fn get(&self, table: Table, key: &[u8]) -> Result<Option<Vec<u8>>, StoreError> {
        let contents = self.shared();
        contents.check()?;
        Ok(contents.tables.get(&table).and_then(|records| records.get(key)).cloned())
    }

    fn put(&mut self, table: Table, key: &[u8], value: Vec<u8>) {
        // A copy has no spare room. An encoder leaves a kilobyte, which is most of a small wallet.
        self.exclusive().write(table, key, Some(value.as_slice().to_vec()));
    }

    fn delete(&mut self, table: Table, key: &[u8]) {
        self.exclusive().write(table, key, None);
    }

    fn scan(&self, table: Table, from: &[u8], visit: &mut Visitor) -> Result<(), StoreError> {
        let contents = self.shared();
        contents.check()?;
        if let Some(records) = contents.tables.get(&table) {
            let mut range = records.range::<[u8], _>((Bound::Included(from), Bound::Unbounded));
            let _stopped = range.try_for_each(|(key, value)| visit(key, value));
        }
        Ok(())
    }

    fn is_dirty(&self) -> bool {
        !self.shared().replaced.is_empty()
    }

    fn sync(&mut self) -> Result<(), StoreError> {
        let mut contents = self.exclusive();
        if !contents.replaced.is_empty() && std::mem::take(&mut contents.next_sync_fails) {
            contents.failure = Some(io::Error::from(io::ErrorKind::StorageFull).into());
        }
        contents.check()?;
        contents.replaced.clear();
        Ok(())
    }
}
