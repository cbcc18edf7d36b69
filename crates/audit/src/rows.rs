//! All that the cache knows of one key is one row, and the rows that were used last stay in memory.
//!
//! A spend is asked about a dozen times on its way to a verdict. That costs the store one look-up and a write or two.

use std::ops::ControlFlow;

use borsh::{BorshDeserialize, BorshSerialize};
use foldhash::HashMap;
use thistle_money::{OneTimeKey, TxId};
use thistle_store::{Store, StoreError, StoreExt, Table, decode};

use crate::{
    cache::{Mark, Saved},
    sieve::Sieve,
};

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
    /// If there is one, it has every key with a row.
    sieve: Option<Sieve>,
}

impl Rows {
    /// Reads all keys once, so that from then on an absent one costs next to nothing.
    pub fn sift(&mut self, store: &dyn Store) -> Result<(), StoreError> {
        if self.sieve.is_none() {
            let (mut sieve, mut outcome) = (Sieve::new(), Ok(()));
            self.changed.keys().for_each(|key| sieve.add(*key));
            store.scan(ROWS, &[], &mut |key, _| {
                outcome = decode(ROWS, key).map(|key| sieve.add(key));
                if outcome.is_ok() { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
            })?;
            self.sieve = Some(outcome.map(|()| sieve)?);
        }
        Ok(())
    }

    fn lacks(&self, key: OneTimeKey) -> bool {
        self.sieve.as_ref().is_some_and(|sieve| !sieve.may_have(key))
    }

    pub fn read<T>(
        &mut self,
        store: &dyn Store,
        key: OneTimeKey,
        read: impl FnOnce(&Row) -> T,
    ) -> Result<T, StoreError> {
        if let Some(row) = self.changed.get(&key).or_else(|| self.young.get(&key)) {
            return Ok(read(row));
        } else if self.lacks(key) {
            return Ok(read(&Row::default()));
        }
        let row = self.take(store, key)?;
        let value = read(&row);
        self.keep(key, row);
        Ok(value)
    }

    /// The row of `key`, which the next flush writes.
    pub fn change(&mut self, store: &dyn Store, key: OneTimeKey) -> Result<&mut Row, StoreError> {
        if self.lacks(key) {
            self.sieve.iter_mut().for_each(|sieve| sieve.add(key));
        } else if !self.changed.contains_key(&key) {
            let row = self.take(store, key)?;
            self.changed.insert(key, row);
        }
        Ok(self.changed.entry(key).or_default())
    }

    pub fn changed(&self) -> usize {
        self.changed.len()
    }

    pub fn flush(&mut self, store: &mut dyn Store) {
        let mut changed = std::mem::take(&mut self.changed);
        for (key, row) in changed.drain() {
            store.save(ROWS, &key.0.0, &row);
            self.keep(key, row);
        }
        self.changed = changed;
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
            std::mem::swap(&mut self.old, &mut self.young);
            self.young.clear();
            self.young_bytes = 0;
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

    #[test]
    fn a_sieve_loses_no_row_from_before_or_after_it_and_keeps_no_absent_one() {
        let (mut rows, mut store) = (Rows::default(), MemoryStore::new());
        let key = |it: usize| OneTimeKey(PublicKey(hash("row", &it).0));
        rows.change(&store, key(0)).unwrap().is_after_settles = true;
        rows.flush(&mut store);
        rows.change(&store, key(1)).unwrap().is_after_settles = true;
        rows.sift(&store).unwrap();
        rows.change(&store, key(2)).unwrap().is_after_settles = true;
        for number in 0..1000 {
            assert_eq!(rows.read(&store, key(number), |row| row.is_after_settles), Ok(number < 3));
        }
        assert_eq!(rows.young.len() + rows.changed.len(), 3);
    }
}
