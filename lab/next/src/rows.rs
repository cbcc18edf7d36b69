//! The next level's rows. They are written only after the switch, each when it is next changed.

use std::ops::ControlFlow;

use thistle_membership::wire::LEVEL;
use thistle_node::RECORDS;
use thistle_store::{Store, StoreError, StoreExt, Table, Visitor};

use crate::NEXT;
use crate::packing::{compress, expand};

/// No row of the product starts with this.
const COMPRESSED: u8 = 0x7f;

/// A store that reads rows of both levels.
pub struct NextStore<S> {
    disk: S,
    /// The level is in the same write as the first new row, or in an earlier one.
    has_switched: bool,
}

impl<S: Store> NextStore<S> {
    /// Wraps `disk`, and changes nothing in it.
    pub fn open(disk: S) -> Result<Self, StoreError> {
        Ok(Self { has_switched: disk.load(LEVEL, &[])? == Some(NEXT), disk })
    }
}

/// How many records `disk` has in the product's format, and in the next.
pub fn count_rows(disk: &dyn Store) -> Result<[usize; 2], StoreError> {
    let mut counts = [0; 2];
    disk.scan(RECORDS, &[], &mut |_, row| {
        counts[usize::from(row.starts_with(&[COMPRESSED]))] += 1;
        ControlFlow::Continue(())
    })?;
    Ok(counts)
}

fn read(table: Table, row: &[u8]) -> Result<Vec<u8>, StoreError> {
    match row {
        [COMPRESSED, rest @ ..] if table == RECORDS => {
            expand(rest).ok_or_else(|| StoreError::Damaged("a row does not expand".into()))
        }
        _ => Ok(row.to_vec()),
    }
}

impl<S: Store> Store for NextStore<S> {
    fn get(&self, table: Table, key: &[u8]) -> Result<Option<Vec<u8>>, StoreError> {
        self.disk.get(table, key)?.map(|row| read(table, &row)).transpose()
    }

    fn put(&mut self, table: Table, key: &[u8], mut row: Vec<u8>) {
        self.has_switched |= table == LEVEL && borsh::from_slice(&row).ok() == Some(NEXT);
        if self.has_switched && table == RECORDS {
            row = [vec![COMPRESSED], compress(&row)].concat();
        }
        self.disk.put(table, key, row);
    }

    fn delete(&mut self, table: Table, key: &[u8]) {
        self.disk.delete(table, key);
    }

    fn scan(&self, table: Table, from: &[u8], visit: &mut Visitor) -> Result<(), StoreError> {
        let mut outcome = Ok(());
        self.disk.scan(table, from, &mut |key, row| match read(table, row) {
            Ok(row) => visit(key, &row),
            Err(error) => {
                outcome = Err(error);
                ControlFlow::Break(())
            }
        })?;
        outcome
    }

    fn is_dirty(&self) -> bool {
        self.disk.is_dirty()
    }

    fn sync(&mut self) -> Result<(), StoreError> {
        self.disk.sync()
    }
}
