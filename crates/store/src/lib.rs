//! An ordered key-value store with atomic, durable group commits.
//!
//! Protocol code sees only [`Store`], so it runs unchanged on a [`DiskStore`], a browser's [`ReplayedStore`]
//! and the simulator's [`MemoryStore`].

mod absences;
#[cfg(unix)]
mod disk;
mod error;
mod frame;
mod memory;
mod replayed;
pub mod short;

use std::ops::ControlFlow;
use std::task::{Poll, Waker};

use borsh::{BorshDeserialize, BorshSerialize};

pub use absences::Absences;
#[cfg(unix)]
pub use disk::{DiskStore, Scrub, damaged, journal::syncs, origin};
pub use error::{Result, StoreError};
pub use memory::MemoryStore;
pub use replayed::{PlainFile, ReplayedStore};

/// A key space of its own. A node's store gives 0..32 to the node and 32..64 to membership.
/// The last is the disk's own in a store that is followed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Table(pub u8);

/// Called with each key and value of a scan, until it breaks.
pub type Visitor<'a> = dyn FnMut(&[u8], &[u8]) -> ControlFlow<()> + 'a;

/// Tables of byte keys and values. Reads see earlier writes, synced or not.
///
/// Keys are at most 65,000 bytes: hash anything that comes from outside.
pub trait Store {
    /// The value under `key`, if there is one.
    fn get(&self, table: Table, key: &[u8]) -> Result<Option<Vec<u8>>, StoreError>;

    /// Sets the value under `key`. A crash before the next [`sync`](Store::sync) undoes it.
    fn put(&mut self, table: Table, key: &[u8], value: Vec<u8>);

    /// Removes `key`. A crash before the next [`sync`](Store::sync) undoes it.
    fn delete(&mut self, table: Table, key: &[u8]);

    /// Visits the table's records whose keys are `from` or greater, in order.
    fn scan(&self, table: Table, from: &[u8], visit: &mut Visitor) -> Result<(), StoreError>;

    /// Whether anything was written since the last sync.
    fn is_dirty(&self) -> bool;

    /// Makes all writes since the last sync durable, atomically.
    ///
    /// After a failure nobody knows what the disk holds, so the store refuses everything until it
    /// is opened again.
    fn sync(&mut self) -> Result<(), StoreError>;

    /// Begins a sync, which may go on beside later reads and writes. Those writes are no part of it.
    fn start_sync(&mut self) -> Result<(), StoreError> {
        self.sync()
    }

    /// How the last sync has ended. If it has not, `waker` is woken when it does.
    fn poll_sync(&mut self, _waker: &Waker) -> Poll<Result<(), StoreError>> {
        Poll::Ready(Ok(()))
    }
}

/// Typed access to any [`Store`], in borsh.
pub trait StoreExt: Store {
    /// The decoded value under `key`, if there is one.
    fn load<T: BorshDeserialize>(&self, table: Table, key: &[u8]) -> Result<Option<T>, StoreError> {
        self.get(table, key)?.map(|bytes| decode(table, &bytes)).transpose()
    }

    /// Up to `limit` records whose keys are `from` or greater.
    fn range<T: BorshDeserialize>(
        &self,
        table: Table,
        from: &[u8],
        limit: usize,
    ) -> Result<Vec<(Vec<u8>, T)>, StoreError> {
        let mut found = Vec::new();
        self.scan(table, from, &mut |key, value| {
            if found.len() == limit {
                return ControlFlow::Break(());
            }
            found.push(decode(table, value).map(|value| (key.to_vec(), value)));
            ControlFlow::Continue(())
        })?;
        found.into_iter().collect()
    }

    /// Encodes `value` and puts it under `key`.
    fn save<T: BorshSerialize + ?Sized>(&mut self, table: Table, key: &[u8], value: &T) {
        self.put(table, key, encode(value));
    }
}

impl<S: Store + ?Sized> StoreExt for S {}

/// Encodes `value` in just the room that it needs. Borsh would take a KiB, which is past the allocator's quick path.
pub fn encode<T: BorshSerialize + ?Sized>(value: &T) -> Vec<u8> {
    let mut bytes = Vec::with_capacity(borsh::object_length(value).unwrap_or(0));
    value.serialize(&mut bytes).expect("encoding into memory cannot fail");
    bytes
}

/// Decodes a value that [`StoreExt::save`] wrote to `table`, such as one met in a scan.
pub fn decode<T: BorshDeserialize>(table: Table, bytes: &[u8]) -> Result<T, StoreError> {
    borsh::from_slice(bytes).map_err(|error| {
        StoreError::Damaged(format!("a value in table {} does not decode: {error}", table.0))
    })
}

impl<S: Store + ?Sized> Store for Box<S> {
    fn get(&self, table: Table, key: &[u8]) -> Result<Option<Vec<u8>>, StoreError> {
        (**self).get(table, key)
    }

    fn put(&mut self, table: Table, key: &[u8], value: Vec<u8>) {
        (**self).put(table, key, value);
    }

    fn delete(&mut self, table: Table, key: &[u8]) {
        (**self).delete(table, key);
    }

    fn scan(&self, table: Table, from: &[u8], visit: &mut Visitor) -> Result<(), StoreError> {
        (**self).scan(table, from, visit)
    }

    fn is_dirty(&self) -> bool {
        (**self).is_dirty()
    }

    fn sync(&mut self) -> Result<(), StoreError> {
        (**self).sync()
    }

    fn start_sync(&mut self) -> Result<(), StoreError> {
        (**self).start_sync()
    }

    fn poll_sync(&mut self, waker: &Waker) -> Poll<Result<(), StoreError>> {
        (**self).poll_sync(waker)
    }
}
