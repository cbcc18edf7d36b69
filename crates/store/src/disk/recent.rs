//! The writes of one journal, in memory: its frames, and an index into them.
//!
//! Most tables are only asked for single keys, so a table is put in order only once it is scanned.

use std::collections::BTreeMap;
use std::hash::BuildHasher;
use std::sync::OnceLock;

use foldhash::quality::RandomState;
use hashbrown::HashTable;

use super::key::Key;
use crate::Table;
use crate::frame;

/// A key's newest write: its value, or `None` if it was deleted.
pub type Write<'a> = Option<&'a [u8]>;

/// Where the newest write of each of one table's keys starts.
type Order = BTreeMap<Key, usize>;

#[derive(Default)]
pub struct Recent {
    frames: Vec<u8>,
    /// Where the frame of the next sync starts.
    synced_bytes: usize,
    /// Each key's hash, and where its newest write starts.
    index: HashTable<(u64, usize)>,
    hasher: RandomState,
    /// By table, up to the last that has a write.
    orders: Vec<Option<Box<OnceLock<Order>>>>,
    deletions: usize,
}

fn is_of(frames: &[u8], start: usize, table: Table, key: &[u8]) -> bool {
    let (its_table, its_key, _) = frame::write_at(frames, start);
    (its_table, its_key) == (table, key)
}

impl Recent {
    /// With room for `bytes` of frames, so that they are not copied as they grow.
    pub fn with_capacity(bytes: usize) -> Self {
        Self { frames: Vec::with_capacity(bytes), ..Self::default() }
    }

    fn open_frame(&mut self) {
        if !self.is_dirty() {
            frame::begin(&mut self.frames);
        }
    }

    pub fn write(&mut self, table: Table, key: &[u8], value: Write) {
        self.open_frame();
        let (start, hash) = (self.frames.len(), self.hasher.hash_one((table, key)));
        frame::push(&mut self.frames, table, key, value);
        self.deletions += usize::from(value.is_none());
        let is_same = |it: &(u64, usize)| it.0 == hash && is_of(&self.frames, it.1, table, key);
        self.index.entry(hash, is_same, |it| it.0).insert((hash, start));
        let number = usize::from(table.0);
        self.orders.resize_with(self.orders.len().max(number + 1), || None);
        if let Some(order) = self.orders[number].get_or_insert_default().get_mut() {
            order.insert(Key::new(table, key), start);
        }
    }

    /// Whether records come and go: neither deletions nor other writes are rare.
    pub fn has_turnover(&self) -> bool {
        (self.index.len() / 6..self.index.len() * 5 / 6).contains(&self.deletions)
    }

    pub fn bytes(&self) -> usize {
        self.frames.len()
    }

    pub fn is_empty(&self) -> bool {
        self.frames.is_empty()
    }

    pub fn is_dirty(&self) -> bool {
        self.frames.len() > self.synced_bytes
    }

    /// Ends the open frame, and returns it. One that is replayed from a journal may have no writes.
    pub fn seal(&mut self, salt: u64, number: u64) -> &[u8] {
        self.open_frame();
        let start = std::mem::replace(&mut self.synced_bytes, self.frames.len());
        frame::seal(&mut self.frames[start..], salt, number);
        &self.frames[start..]
    }

    /// `None` if the key was not written here.
    pub fn get(&self, table: Table, key: &[u8]) -> Option<Write<'_>> {
        let hash = self.hasher.hash_one((table, key));
        let is_same = |it: &(u64, usize)| it.0 == hash && is_of(&self.frames, it.1, table, key);
        self.index.find(hash, is_same).map(|(_, start)| frame::write_at(&self.frames, *start).2)
    }

    /// The newest write of each key of `first`'s table from that on, in order.
    pub fn from(&self, first: &Key) -> impl Iterator<Item = (&[u8], Write<'_>)> {
        let table = first.table();
        let sort = || {
            let starts = self.index.iter().map(|(_, start)| *start);
            let own = starts.filter(|start| self.frames[*start] == table.0);
            own.map(|start| (Key::new(table, frame::write_at(&self.frames, start).1), start))
                .collect()
        };
        let order = self.orders.get(usize::from(table.0)).and_then(Option::as_ref);
        let writes = order.map(|it| it.get_or_init(sort).range(first..)).unwrap_or_default();
        writes.map(|(key, start)| (key.bytes(), frame::write_at(&self.frames, *start).2))
    }

    /// The same for all tables, as a flush needs it.
    pub fn all(&self) -> impl Iterator<Item = (Key, Write<'_>)> {
        let write_at = |start| frame::write_at(&self.frames, start);
        let head = |(table, key, _)| Key::head_of(table, key);
        let mut starts =
            Vec::from_iter(self.index.iter().map(|(_, it)| (head(write_at(*it)), *it)));
        starts.sort_unstable_by(|a, b| {
            a.0.cmp(&b.0).then_with(|| write_at(a.1).1.cmp(write_at(b.1).1))
        });
        let writes = starts.into_iter().map(move |(_, start)| write_at(start));
        writes.map(|(table, key, value)| (Key::new(table, key), value))
    }
}
