//! A virtual disk on which a roster's fact takes four bytes.
//!
//! Every node writes every fact, and reads them back only when it starts. So the writes are kept
//! once, in a [`Stock`], and a disk holds only their numbers. Those lie in its [`MemoryStore`], so
//! that a crash, a snapshot or a wipe does to them what it does to all else.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::ops::ControlFlow;
use std::rc::Rc;
use std::sync::Arc;

use foldhash::HashMap;
use thistle_membership::wire::FACTS;
use thistle_store::{MemoryStore, Store, StoreError, Table, Visitor};

/// Holds the numbers: the full pages by their count, and then the page that is being filled.
const LOG: Table = Table(255);
const OPEN_PAGE: &[u8] = &[255; 4];
/// An append copies the open page.
const PAGE_BYTES: usize = 256;
/// Stands for the writing of all the founders' facts.
const FOUNDING: u32 = u32::MAX;

/// Keys and values, in order of key.
pub type Rows = Vec<(Vec<u8>, Vec<u8>)>;
/// A key, and its new value unless it is deleted.
type Write = (Vec<u8>, Option<Vec<u8>>);

/// Every distinct write that any of its disks has taken.
pub struct Stock {
    founding: Arc<Rows>,
    writes: Vec<Write>,
    numbers: HashMap<Write, u32>,
}

impl Stock {
    pub fn new(founding: Arc<Rows>) -> Rc<RefCell<Self>> {
        Rc::new(RefCell::new(Self { founding, writes: Vec::new(), numbers: HashMap::default() }))
    }
}

pub struct FactLog {
    pub disk: MemoryStore,
    pub stock: Rc<RefCell<Stock>>,
}

impl FactLog {
    /// Writes the founders' facts to an empty disk.
    pub fn found(&mut self) {
        self.append(FOUNDING);
    }

    fn write(&mut self, write: Write) {
        let mut stock = self.stock.borrow_mut();
        let Stock { writes, numbers, .. } = &mut *stock;
        let number = *numbers.entry(write).or_insert_with_key(|write| {
            writes.push(write.clone());
            writes.len() as u32 - 1
        });
        drop(stock);
        self.append(number);
    }

    /// A page starts with its own count.
    fn append(&mut self, number: u32) {
        // A disk that cannot be read has failed, and will never sync this.
        let mut page = self.disk.get(LOG, OPEN_PAGE).ok().flatten().unwrap_or_else(|| vec![0; 4]);
        if page.len() == PAGE_BYTES {
            let count = *page.first_chunk().expect("the page is full");
            let next = (u32::from_be_bytes(count) + 1).to_be_bytes().to_vec();
            self.disk.put(LOG, &count, std::mem::replace(&mut page, next));
        }
        self.disk.put(LOG, OPEN_PAGE, [&page[..], &number.to_be_bytes()].concat());
    }

    fn scan_facts(&self, from: &[u8], visit: &mut Visitor) -> Result<(), StoreError> {
        let stock = self.stock.borrow();
        let (mut founding, mut later) = (&stock.founding[..0], BTreeMap::new());
        self.disk.scan(LOG, &[], &mut |_, page| {
            for number in page[4..].as_chunks().0.iter().copied().map(u32::from_be_bytes) {
                match stock.writes.get(number as usize) {
                    Some((key, value)) => drop(later.insert(&key[..], value.as_deref())),
                    None => founding = &stock.founding[..],
                }
            }
            ControlFlow::Continue(())
        })?;
        founding = &founding[founding.partition_point(|(key, _)| &key[..] < from)..];
        let mut merge = || {
            for (key, value) in later.split_off(from) {
                let (before, rest) =
                    founding.split_at(founding.partition_point(|(other, _)| &other[..] < key));
                before.iter().try_for_each(|(key, value)| visit(key, value))?;
                founding =
                    &rest[usize::from(rest.first().is_some_and(|(other, _)| other == key))..];
                value.iter().try_for_each(|value| visit(key, value))?;
            }
            founding.iter().try_for_each(|(key, value)| visit(key, value))
        };
        let _stopped = merge();
        Ok(())
    }
}

impl Store for FactLog {
    fn get(&self, table: Table, key: &[u8]) -> Result<Option<Vec<u8>>, StoreError> {
        if table != FACTS {
            return self.disk.get(table, key);
        }
        let mut found = None;
        self.scan_facts(key, &mut |first, value| {
            found = (first == key).then(|| value.to_vec());
            ControlFlow::Break(())
        })?;
        Ok(found)
    }

    fn put(&mut self, table: Table, key: &[u8], value: Vec<u8>) {
        match table {
            FACTS => self.write((key.to_vec(), Some(value))),
            _ => self.disk.put(table, key, value),
        }
    }

    fn delete(&mut self, table: Table, key: &[u8]) {
        match table {
            FACTS => self.write((key.to_vec(), None)),
            _ => self.disk.delete(table, key),
        }
    }

    fn scan(&self, table: Table, from: &[u8], visit: &mut Visitor) -> Result<(), StoreError> {
        match table {
            FACTS => self.scan_facts(from, visit),
            _ => self.disk.scan(table, from, visit),
        }
    }

    fn is_dirty(&self) -> bool {
        self.disk.is_dirty()
    }

    fn sync(&mut self) -> Result<(), StoreError> {
        self.disk.sync()
    }
}

/// The rows of `table` whose keys are `from` or greater.
pub fn rows(store: &dyn Store, table: Table, from: &[u8]) -> Rows {
    let mut rows = Rows::new();
    let scanned = store.scan(table, from, &mut |key, value| {
        rows.push((key.to_vec(), value.to_vec()));
        ControlFlow::Continue(())
    });
    scanned.map(|()| rows).expect("a virtual disk can be read")
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;

    #[test]
    fn a_log_holds_what_a_plain_disk_does_through_writes_and_crashes() {
        let (mut random, mut plain) = (ChaCha8Rng::seed_from_u64(1), MemoryStore::new());
        (0..200).step_by(3).for_each(|key| plain.put(FACTS, &[key], vec![key]));
        let stock = Stock::new(Arc::new(rows(&plain, FACTS, &[])));
        let mut log = FactLog { disk: MemoryStore::new(), stock };
        log.found();
        log.sync().and(plain.sync()).unwrap();
        for _ in 0..2000 {
            let (step, key, value) =
                (random.random_range(0..10), [random.random()], random.random());
            for store in [&mut log as &mut dyn Store, &mut plain] {
                match step {
                    0..5 => store.put(FACTS, &key, vec![value]),
                    5..7 => store.delete(FACTS, &key),
                    7..9 => store.sync().unwrap(),
                    _ => {}
                }
            }
            if step == 9 {
                log.disk.crash();
                plain.crash();
            }
            assert_eq!(log.is_dirty(), plain.is_dirty());
            assert_eq!(log.get(FACTS, &[value]).unwrap(), plain.get(FACTS, &[value]).unwrap());
            assert_eq!(rows(&log, FACTS, &[value]), rows(&plain, FACTS, &[value]));
        }
    }
}
