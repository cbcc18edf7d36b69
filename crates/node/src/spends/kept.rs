//! Spends that wait long for a record, kept on disk so that a restart does not lose half a conflict.
//!
//! Signatures are free and nothing here has passed its parent check, so the room is small and fixed.

use std::collections::BTreeMap;
use std::ops::ControlFlow;

use thistle_money::{Address, Spend};
use thistle_store::{Store, decode};

use crate::Result;
use crate::records::KEPT_SPENDS;

const MAX_SPENDS: usize = 2048;
const MAX_BYTES: usize = 16 << 20;

/// Names a kept spend.
pub(super) type Row = u64;

#[derive(Default)]
pub(super) struct Kept {
    /// The size of each.
    rows: BTreeMap<(Address, Row), usize>,
    bytes: usize,
    next: Row,
}

impl Kept {
    /// Also returns all that the store holds, oldest first.
    pub fn open(store: &dyn Store) -> Result<(Self, Vec<(Row, Spend)>)> {
        let mut found = Vec::new();
        store.scan(KEPT_SPENDS, &[], &mut |key, value| {
            found.push((decode(KEPT_SPENDS, key), decode(KEPT_SPENDS, value), value.len()));
            ControlFlow::Continue(())
        })?;
        let (mut kept, mut spends) = (Self::default(), Vec::new());
        for (key, spend, bytes) in found {
            let (row, spend): (_, Spend) = (Row::from_be_bytes(key?), spend?);
            kept.count(spend.address(), row, bytes);
            spends.push((row, spend));
        }
        Ok((kept, spends))
    }

    fn count(&mut self, address: Address, row: Row, bytes: usize) {
        self.rows.insert((address, row), bytes);
        self.bytes += bytes;
        self.next = row + 1;
    }

    pub fn len(&self) -> usize {
        self.rows.len()
    }

    /// Writes `spend`, if there is room.
    pub fn add(&mut self, store: &mut dyn Store, spend: &Spend) -> Option<Row> {
        if self.len() >= MAX_SPENDS {
            return None;
        }
        let encoded = borsh::to_vec(spend).expect("encoding into memory cannot fail");
        if self.bytes + encoded.len() > MAX_BYTES {
            return None;
        }
        let row = self.next;
        self.count(spend.address(), row, encoded.len());
        store.put(KEPT_SPENDS, &row.to_be_bytes(), encoded);
        Some(row)
    }

    /// Deletes the spends at `address` that are no longer wanted.
    pub fn retain(
        &mut self,
        store: &mut dyn Store,
        address: Address,
        is_wanted: impl Fn(Row) -> bool,
    ) {
        let rows = (address, 0)..=(address, Row::MAX);
        for ((_, row), bytes) in self.rows.extract_if(rows, |(_, row), _| !is_wanted(*row)) {
            self.bytes -= bytes;
            store.delete(KEPT_SPENDS, &row.to_be_bytes());
        }
    }
}
