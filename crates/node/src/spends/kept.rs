//! Spends that wait for a record, kept on disk so that a restart does not lose half a conflict.
//!
//! Signatures are free and nothing here has passed its parent check, so the room is small and fixed.

use std::collections::BTreeMap;
use std::ops::ControlFlow;

use thistle_money::{Address, Spend};
use thistle_protocol::Subnet;
use thistle_store::{Store, decode};

use crate::Result;
use crate::records::KEPT_SPENDS;

const MAX_SPENDS: usize = 2048;
const MAX_BYTES: usize = 16 << 20;
/// A node that is cut off under load fills that room at once. Half as much again is reserved for
/// subnets that hold fewer spends than this, so that a rare half of a conflict still finds a place.
const FEW_SPENDS: usize = 16;

/// Names a kept spend.
pub(super) type Row = u64;

#[derive(Default)]
pub(super) struct Kept {
    /// The size of each, and its sender if that is known.
    rows: BTreeMap<(Address, Row), (usize, Option<Subnet>)>,
    counts: BTreeMap<Option<Subnet>, usize>,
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
            kept.count(spend.address(), row, bytes, None);
            spends.push((row, spend));
        }
        Ok((kept, spends))
    }

    fn count(&mut self, address: Address, row: Row, bytes: usize, sender: Option<Subnet>) {
        self.rows.insert((address, row), (bytes, sender));
        *self.counts.entry(sender).or_default() += 1;
        self.bytes += bytes;
        self.next = row + 1;
    }

    pub fn len(&self) -> usize {
        self.rows.len()
    }

    /// Writes `spend`, if there is room.
    pub fn add(
        &mut self,
        store: &mut dyn Store,
        spend: &Spend,
        sender: Option<Subnet>,
    ) -> Option<Row> {
        let has_few = self.counts.get(&sender).is_none_or(|count| *count < FEW_SPENDS);
        let room = |most: usize| if has_few { most + most / 2 } else { most };
        if self.len() >= room(MAX_SPENDS) {
            return None;
        }
        let encoded = borsh::to_vec(spend).expect("encoding into memory cannot fail");
        if self.bytes + encoded.len() > room(MAX_BYTES) {
            return None;
        }
        let row = self.next;
        self.count(spend.address(), row, encoded.len(), sender);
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
        for ((_, row), (bytes, sender)) in
            self.rows.extract_if(rows, |(_, row), _| !is_wanted(*row))
        {
            self.bytes -= bytes;
            if let Some(count @ 2..) = self.counts.remove(&sender) {
                self.counts.insert(sender, count - 1);
            }
            store.delete(KEPT_SPENDS, &row.to_be_bytes());
        }
    }
}
