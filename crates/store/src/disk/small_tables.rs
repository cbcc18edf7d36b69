//! The records of small tables that are often scanned, as one list of the tree's files has them.
//!
//! A scan seeks in every run, even if the table is empty. A node in a handover asks thousands of times a second.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, PoisonError};

use lsm_tree::InternalValue;

use crate::{StoreError, Table};

/// A table is tried at this scan. The try costs about as much as those before it.
const TRIED_AT_SCAN: u32 = 16;
/// A small table's keys and values take no more, with its deletions.
const MOST_BYTES: usize = 64 << 10;

/// In order.
pub type Rows = Arc<[InternalValue]>;

#[derive(Default)]
pub struct SmallTables(Mutex<BTreeMap<Table, (u32, Option<Rows>)>>);

impl SmallTables {
    /// Counts a scan, and gives all the table's records if it can. `writes` gives the newest write of each key.
    pub fn scan<W: Iterator<Item = Result<InternalValue, StoreError>>>(
        &self,
        table: Table,
        writes: impl FnOnce() -> Option<W>,
    ) -> Option<Rows> {
        let mut tables = self.0.lock().unwrap_or_else(PoisonError::into_inner);
        let (scans, rows) = tables.entry(table).or_default();
        *scans = scans.saturating_add(1);
        if *scans == TRIED_AT_SCAN {
            *rows = writes().and_then(if_few);
        }
        rows.clone()
    }
}

/// A failure is left to the scan that needs that record.
fn if_few(writes: impl Iterator<Item = Result<InternalValue, StoreError>>) -> Option<Rows> {
    let (mut rows, mut room) = (Vec::new(), MOST_BYTES);
    for write in writes {
        let write = write.ok()?;
        let (key, value) = (&*write.key.user_key, &*write.value);
        room = room.checked_sub(key.len() + value.len())?;
        if !write.is_tombstone() {
            // A copy, or it would keep its whole block in memory.
            rows.push(InternalValue::from_components(key, value, 0, write.key.value_type));
        }
    }
    Some(rows.into())
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use lsm_tree::ValueType;

    use super::*;

    #[test]
    fn a_table_is_read_once_and_no_further_than_a_small_ones_end() {
        let (tables, read) = (SmallTables::default(), Cell::new(0));
        let write = |number: u32| {
            read.update(|count| count + 1);
            let key = number.to_be_bytes();
            Ok(match number % 2 {
                0 => InternalValue::from_components(key, [0; 248], 0, ValueType::Value),
                _ => InternalValue::new_tombstone(key, 0),
            })
        };
        for (table, writes, kept, most_read) in
            [(0, 0, Some(0), 0), (1, 6, Some(3), 6), (2, u32::MAX, None, 513)]
        {
            let scan = |_| tables.scan(Table(table), || Some((0..writes).map(write)));
            assert_eq!((0..100).map(scan).fold(None, |_, it| it).map(|it| it.len()), kept);
            assert_eq!(read.take(), most_read);
        }
    }
}
