//! All that the cache knows of one key is one row, and the rows that were used last stay in memory.
//!
//! A spend is asked about a dozen times on its way to a verdict. That costs the store one look-up and a write or two.

use std::collections::HashMap;

use borsh::{BorshDeserialize, BorshSerialize};
use thistle_money::{OneTimeKey, TxId};
use thistle_store::{Store, StoreError, StoreExt, Table};

use crate::cache::{Mark, Saved};

/// Key -> `Row`.
pub(crate) const ROWS: Table = Table(8);
/// Two generations are kept. Each holds about 20 s of the full load.
const GENERATION_BYTES: usize = 96 << 20;

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Row {
    pub saved: Option<Saved>,
    /// At a first input, once the spends of all inputs are known to be saved.
    pub mark: Option<Mark>,
    /// The transaction of its saved settle.
    pub settled: Option<TxId>,
    /// Its spend rests on settles. Those of releases before 0.5.0 rest on spends.
    pub is_after_settles: bool,
}

impl Row {
    /// About what it takes in memory, in a table that is half full.
    fn bytes(&self) -> usize {
        2 * size_of::<(OneTimeKey, Row)>() + borsh::object_length(self).unwrap_or(0)
    }
}

#[derive(Default)]
pub(crate) struct Rows {
    changed: HashMap<OneTimeKey, Row>,
    young: HashMap<OneTimeKey, Row>,
    young_bytes: usize,
    old: HashMap<OneTimeKey, Row>,
}

impl Rows {
    pub fn read<T>(
        &mut self,
        store: &dyn Store,
        key: OneTimeKey,
        read: impl FnOnce(&Row) -> T,
    ) -> Result<T, StoreError> {
        if let Some(row) = self.changed.get(&key).or_else(|| self.young.get(&key)) {
            return Ok(read(row));
        }
        let row = self.take(store, key)?;
        let value = read(&row);
        self.keep(key, row);
        Ok(value)
    }

    /// The row of `key`, which the next flush writes.
    pub fn change(&mut self, store: &dyn Store, key: OneTimeKey) -> Result<&mut Row, StoreError> {
        let row = self.changed.remove(&key).map_or_else(|| self.take(store, key), Ok)?;
        Ok(self.changed.entry(key).or_insert(row))
    }

    pub fn changed(&self) -> usize {
        self.changed.len()
    }

    pub fn flush(&mut self, store: &mut dyn Store) {
        for (key, row) in std::mem::take(&mut self.changed) {
            store.save(ROWS, &key.0.0, &row);
            self.keep(key, row);
        }
    }

    fn take(&mut self, store: &dyn Store, key: OneTimeKey) -> Result<Row, StoreError> {
        if let Some(row) = self.young.remove(&key) {
            self.young_bytes -= row.bytes();
            return Ok(row);
        }
        self.old
            .remove(&key)
            .map_or_else(|| Ok(store.load(ROWS, &key.0.0)?.unwrap_or_default()), Ok)
    }

    fn keep(&mut self, key: OneTimeKey, row: Row) {
        if self.young_bytes >= GENERATION_BYTES {
            (self.old, self.young_bytes) = (std::mem::take(&mut self.young), 0);
        }
        self.young_bytes += row.bytes();
        self.young.insert(key, row);
    }
}

#[cfg(test)]
mod tests {
    use thistle_crypto::{Hash, PublicKey, hash};
    use thistle_store::MemoryStore;

    use super::*;

    #[test]
    fn a_change_outlasts_both_generations_whether_or_not_it_was_flushed() {
        let (mut rows, mut store) = (Rows::default(), MemoryStore::new());
        let (key, tx) =
            (|it: usize| OneTimeKey(PublicKey(hash("row", &it).0)), TxId(Hash([1; 32])));
        rows.change(&store, key(0)).unwrap().settled = Some(tx);
        rows.flush(&mut store);
        rows.change(&store, key(1)).unwrap().settled = Some(tx);
        let generation = GENERATION_BYTES.div_ceil(Row::default().bytes());
        (2..3 * generation).for_each(|other| rows.read(&store, key(other), |_| ()).unwrap());
        assert!(rows.young.len() + rows.old.len() <= 2 * generation);
        for changed in [0, 1] {
            assert_eq!(rows.read(&store, key(changed), |row| row.settled), Ok(Some(tx)));
        }
    }
}
