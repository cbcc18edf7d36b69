//! A simulated node's store of old left facts.

use thistle_membership::Departed;
use thistle_store::{MemoryStore, Store, StoreError, Table, Visitor};

/// Tables on the node's own disk, so that they crash, are wiped and are rolled back with it.
struct Shelf(MemoryStore);

fn spare(table: Table) -> Table {
    Table(128 + table.0)
}

/// A store that takes every idle seat at the node's next tick.
pub(crate) fn on(disk: MemoryStore) -> Departed {
    Departed::keeping(0, true, move || Ok(Box::new(Shelf(disk.clone()))))
        .expect("a simulated disk opens")
}

impl Store for Shelf {
    fn get(&self, table: Table, key: &[u8]) -> Result<Option<Vec<u8>>, StoreError> {
        self.0.get(spare(table), key)
    }

    fn put(&mut self, table: Table, key: &[u8], value: Vec<u8>) {
        self.0.put(spare(table), key, value);
    }

    fn delete(&mut self, table: Table, key: &[u8]) {
        self.0.delete(spare(table), key);
    }

    fn scan(&self, table: Table, from: &[u8], visit: &mut Visitor) -> Result<(), StoreError> {
        self.0.scan(spare(table), from, visit)
    }

    fn is_dirty(&self) -> bool {
        self.0.is_dirty()
    }

    /// Left to the node's next commit, since a sync here would take half a turn with it.
    fn sync(&mut self) -> Result<(), StoreError> {
        Ok(())
    }
}
