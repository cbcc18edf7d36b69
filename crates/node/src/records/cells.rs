//! Walking over the items of one cell.

use std::ops::ControlFlow;

use thistle_money::Address;
use thistle_overlay::{Cell, Position};
use thistle_protocol::replication::{Entry, Item, Key, Kind};
use thistle_store::{Store, StoreError, Table, decode};

use super::{CLEARED, ITEMS, Records, encode, row};
use crate::Result;

/// The most rows that one walk touches. A jump over a gap in the cell counts as several.
const MAX_ROWS: usize = 4096;
const JUMP_ROWS: usize = 16;

/// Starting a scan costs about as much as this many rows, or two reads of single keys.
const SEEK_ROWS: usize = 24;
/// Fewer addresses than this are not worth a scan.
const LEAST_LOOKED_AHEAD: usize = 32;

/// Visits the rows of `table` in `cell` whose keys are above `after`, while `visit` returns true.
/// Keys must start with an address. Returns the last key touched, unless the cell was finished.
pub(super) fn walk(
    store: &dyn Store,
    table: Table,
    cell: Cell,
    after: Option<Vec<u8>>,
    mut visit: impl FnMut(&[u8], &[u8]) -> Result<bool>,
) -> Result<Option<Vec<u8>>> {
    enum Stop {
        Finished,
        Gap(Position),
        At(Vec<u8>),
        Failed(StoreError),
    }
    let first = cell.first().0.to_be_bytes().to_vec();
    let mut from = after.map(|key| [key, vec![0]].concat()).unwrap_or_default().max(first);
    let mut rows = 0;
    loop {
        let mut stop = Stop::Finished;
        store.scan(table, &from, &mut |key, value| {
            let position = Position(key.first_chunk().copied().map_or(0, u64::from_be_bytes));
            let is_inside = cell.contains(position);
            rows += if is_inside { 1 } else { JUMP_ROWS };
            stop = match (is_inside, (!is_inside).then(|| cell.next_from(position)).flatten()) {
                (true, _) => match visit(key, value) {
                    Ok(true) if rows < MAX_ROWS => return ControlFlow::Continue(()),
                    Ok(_) => Stop::At(key.to_vec()),
                    Err(error) => Stop::Failed(error),
                },
                (false, None) => Stop::Finished,
                (false, Some(next)) if rows < MAX_ROWS => Stop::Gap(next),
                (false, Some(_)) => Stop::At(key.to_vec()),
            };
            ControlFlow::Break(())
        })?;
        match stop {
            Stop::Finished => return Ok(None),
            Stop::Gap(next) => from = next.0.to_be_bytes().to_vec(),
            Stop::At(key) => return Ok(Some(key)),
            Stop::Failed(error) => return Err(error),
        }
    }
}

impl Records {
    /// Visits the items of `cell` above `after`, in order, while `visit` returns true. Returns the
    /// key to go on from, unless the cell was finished.
    pub fn walk(
        &self,
        cell: Cell,
        after: Option<Key>,
        mut visit: impl FnMut(Key, Item) -> bool,
    ) -> Result<Option<Key>> {
        let last = walk(self.store(), ITEMS, cell, after.as_ref().map(encode), |key, value| {
            Ok(visit(decode(ITEMS, key)?, row::read(self.network, value)?))
        })?;
        last.map(|key| decode(ITEMS, &key)).transpose()
    }

    /// The entries of `cell` above `after`, until `limit` of them or the first above `until`, with
    /// the key to go on from.
    pub fn list(
        &self,
        cell: Cell,
        after: Option<Key>,
        until: Option<Key>,
        limit: usize,
    ) -> Result<(Vec<Entry>, Option<Key>)> {
        let mut entries = Vec::new();
        let through = self.walk(cell, after, |key, item| {
            entries.push(Entry { key, version: item.version() });
            entries.len() < limit && until.is_none_or(|until| key <= until)
        })?;
        Ok((entries, through))
    }

    /// Remembers the spends and the lack of slots at `addresses`, where they are neighbours in the
    /// store. A repair asks about such runs, and one scan costs far less than a read for each.
    pub fn look_ahead(&self, addresses: impl ExactSizeIterator<Item = Address>) -> Result {
        if addresses.len() < LEAST_LOOKED_AHEAD {
            return Ok(());
        }
        let is_unknown = |address: &Address| {
            self.memo.borrow().version(&Key { address: *address, kind: Kind::Spend }).is_none()
        };
        let mut wanted: Vec<Address> = addresses.filter(is_unknown).collect();
        wanted.sort_unstable();
        wanted.dedup();
        let mut rest = &wanted[..];
        while rest.len() >= LEAST_LOOKED_AHEAD {
            let count = self.remember_run(rest)?;
            // They are scattered, and will be read singly.
            if count < 4 {
                break;
            }
            rest = &rest[count..];
        }
        Ok(())
    }

    /// Scans from the first of the sorted `addresses` until a gap. Returns how many it got past.
    fn remember_run(&self, addresses: &[Address]) -> Result<usize> {
        let keys = addresses.iter().flat_map(|address| {
            [Kind::Spend, Kind::Slot].map(|kind| Key { address: *address, kind })
        });
        let (mut keys, mut memo) = (keys.peekable(), self.memo.borrow_mut());
        let (mut passed_keys, mut skipped_rows) = (0, 0);
        let mut visit = |key: &[u8], value: &[u8]| -> Result<bool> {
            let found: Key = decode(ITEMS, key)?;
            skipped_rows += 1;
            while let Some(key) = keys.next_if(|key| *key <= found) {
                let item = (key == found).then(|| row::read(self.network, value)).transpose()?;
                memo.set_version(key, item.as_ref().map(Item::version));
                (passed_keys, skipped_rows) = (passed_keys + 1, 0);
            }
            Ok(keys.peek().is_some() && skipped_rows < SEEK_ROWS)
        };
        let mut outcome = Ok(true);
        self.store().scan(ITEMS, &addresses[0].0.0, &mut |key, value| {
            outcome = visit(key, value);
            if outcome == Ok(true) { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
        })?;
        if outcome? {
            // The table ended first.
            keys.for_each(|key| memo.set_version(key, None));
            return Ok(addresses.len());
        }
        Ok(passed_keys / 2)
    }

    /// Deletes up to `limit` items of `cell` above `after`. Returns how many, and where to go on.
    pub fn purge_items(
        &mut self,
        cell: Cell,
        after: Option<Key>,
        limit: usize,
    ) -> Result<(usize, Option<Key>)> {
        let mut found = Vec::new();
        let through = self.walk(cell, after, |key, item| {
            found.push((key, item));
            found.len() < limit
        })?;
        for (key, item) in &found {
            self.delete(key, item);
            match item {
                Item::Note(_) => self.resize_inbox(&key.address, -1)?,
                Item::Clearance(clearance) => {
                    for id in &clearance.ids {
                        self.store.delete(CLEARED, &encode(&Key { kind: Kind::Note(*id), ..*key }));
                    }
                }
                Item::Spend(record) if record.is_marked() => {
                    self.release_witness(&key.address)?;
                    self.backing.count(&mut *self.store, -1);
                    let row_bytes = encode(key).len() + row::write(self.network, item).len();
                    self.growth.freed_bytes += row_bytes as u64;
                }
                Item::Spend(_) | Item::Slot(_) | Item::Admission(_) | Item::Word(_) => {}
            }
        }
        Ok((found.len(), through))
    }
}
