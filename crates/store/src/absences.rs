//! Remembering what a store lacks.
//!
//! A miss asks the filter of every file that may have the key, so it costs more as the store grows. And an owner asks
//! for a new key at each of its steps before it writes it, and of tables that have never had a row.

use std::cell::{Cell, RefCell};
use std::ops::ControlFlow;
use std::task::{Poll, Waker};

use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::{Result, Store, Table, Visitor};

/// About two seconds of the busiest shop's new keys, in 5 MiB.
const SLOTS: usize = 1 << 16;
/// A slot has the table, the key's length plus one, and the key. A longer key is not remembered.
const SLOT_BYTES: usize = 80;
/// A store that has had fewer misses remembers nothing, and so takes no memory.
const FEW_MISSES: u32 = 16_384;

type Slot = [u8; SLOT_BYTES];

/// A store that answers repeated misses from memory. Nothing else may write to the one within.
pub struct Absences<S> {
    store: S,
    misses: Cell<u32>,
    /// Keys that the store lacks, each in the one slot that its hash names. They are compared whole.
    slots: RefCell<Vec<Slot>>,
    /// Whether each table is empty, once that has been asked.
    is_empty: [Cell<Option<bool>>; 256],
    /// Such a store refuses everything.
    has_failed: bool,
}

fn index_of(table: Table, key: &[u8]) -> usize {
    xxh3_64_with_seed(key, table.0.into()) as usize % SLOTS
}

fn slot_of(table: Table, key: &[u8]) -> Option<Slot> {
    let mut slot = [0; SLOT_BYTES];
    slot.get_mut(2..2 + key.len())?.copy_from_slice(key);
    (slot[0], slot[1]) = (table.0, key.len() as u8 + 1);
    Some(slot)
}

impl<S: Store> Absences<S> {
    /// It has the records of `store`.
    pub fn new(store: S) -> Self {
        let ((misses, slots), is_empty) = (Default::default(), [const { Cell::new(None) }; 256]);
        Self { store, misses, slots, is_empty, has_failed: false }
    }

    fn is_empty(&self, table: Table) -> Result<bool> {
        let known = &self.is_empty[usize::from(table.0)];
        if known.get().is_none() {
            let mut is_empty = true;
            self.store.scan(table, &[], &mut |_, _| {
                is_empty = false;
                ControlFlow::Break(())
            })?;
            known.set(Some(is_empty));
        }
        Ok(known.get() == Some(true))
    }

    fn note(&mut self, outcome: Result<()>) -> Result<()> {
        self.has_failed |= outcome.is_err();
        outcome
    }
}

impl<S: Store> Store for Absences<S> {
    fn get(&self, table: Table, key: &[u8]) -> Result<Option<Vec<u8>>> {
        if self.misses.get() < FEW_MISSES || self.has_failed {
            let value = self.store.get(table, key)?;
            self.misses.update(|count| count.saturating_add(value.is_none().into()));
            return Ok(value);
        } else if self.is_empty(table)? {
            return Ok(None);
        }
        let Some(slot) = slot_of(table, key) else { return self.store.get(table, key) };
        let (mut slots, index) = (self.slots.borrow_mut(), index_of(table, key));
        if slots.get(index) == Some(&slot) {
            return Ok(None);
        }
        let value = self.store.get(table, key)?;
        if value.is_none() {
            slots.resize(SLOTS, [0; SLOT_BYTES]);
            slots[index] = slot;
        }
        Ok(value)
    }

    fn put(&mut self, table: Table, key: &[u8], value: Vec<u8>) {
        self.is_empty[usize::from(table.0)].set(Some(false));
        if let Some(slot) = self.slots.get_mut().get_mut(index_of(table, key)) {
            slot[1] = 0;
        }
        self.store.put(table, key, value);
    }

    fn delete(&mut self, table: Table, key: &[u8]) {
        self.store.delete(table, key);
    }

    fn scan(&self, table: Table, from: &[u8], visit: &mut Visitor) -> Result<()> {
        if self.is_empty[usize::from(table.0)].get() == Some(true) && !self.has_failed {
            return Ok(());
        }
        self.store.scan(table, from, visit)
    }

    fn is_dirty(&self) -> bool {
        self.store.is_dirty()
    }

    fn sync(&mut self) -> Result<()> {
        let outcome = self.store.sync();
        self.note(outcome)
    }

    fn start_sync(&mut self) -> Result<()> {
        let outcome = self.store.start_sync();
        self.note(outcome)
    }

    fn poll_sync(&mut self, waker: &Waker) -> Poll<Result<()>> {
        self.store.poll_sync(waker).map(|outcome| self.note(outcome))
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::{MemoryStore, StoreExt};

    /// Counts its reads.
    #[derive(Default)]
    struct Counted(MemoryStore, Cell<u32>);

    impl Store for Counted {
        fn get(&self, table: Table, key: &[u8]) -> Result<Option<Vec<u8>>> {
            self.1.update(|count| count + 1);
            self.0.get(table, key)
        }

        fn put(&mut self, table: Table, key: &[u8], value: Vec<u8>) {
            self.0.put(table, key, value);
        }

        fn delete(&mut self, table: Table, key: &[u8]) {
            self.0.delete(table, key);
        }

        fn scan(&self, table: Table, from: &[u8], visit: &mut Visitor) -> Result<()> {
            self.0.scan(table, from, visit)
        }

        fn is_dirty(&self) -> bool {
            self.0.is_dirty()
        }

        fn sync(&mut self) -> Result<()> {
            self.0.sync()
        }
    }

    fn busy_store() -> Absences<Counted> {
        Absences { misses: FEW_MISSES.into(), ..Absences::new(Counted::default()) }
    }

    #[test]
    fn a_missing_key_is_read_once_and_an_empty_table_never() {
        let mut store = busy_store();
        store.put(Table(1), b"other", Vec::new());
        for table in [1, 2, 1, 2, 1].map(Table) {
            assert_eq!(store.get(table, b"key"), Ok(None));
        }
        assert_eq!(store.store.1.get(), 1);
    }

    proptest! {
        #[test]
        fn it_answers_as_the_store_within(
            steps in prop::collection::vec((0..4, 0..3_u8, 0..2_u8, prop::sample::select(&[0, 1, 78, 79][..])), 0..80),
        ) {
            let mut store = busy_store();
            for (action, table, byte, length) in steps {
                let (table, key) = (Table(table), vec![byte; length]);
                match action {
                    0 => store.save(table, &key, &byte),
                    1 => store.delete(table, &key),
                    2 => prop_assert_eq!(store.range::<u8>(table, &key, 9), store.store.range(table, &key, 9)),
                    _ => {}
                }
                prop_assert_eq!(store.get(table, &key), store.store.get(table, &key));
            }
        }
    }
}
