//! The writes of one journal, in memory: its frames, and an index into them.

use std::collections::BTreeMap;
use std::ops::Range;

use xxhash_rust::xxh3::xxh3_64;

use super::key::Key;
use crate::Table;
use crate::frame;

/// A key's newest write: its value, or `None` if it was deleted.
pub type Write<'a> = Option<&'a [u8]>;

#[derive(Default)]
pub struct Recent {
    frames: Vec<u8>,
    /// Where the frame of the next sync starts.
    synced_bytes: usize,
    index: BTreeMap<Key, Option<Range<usize>>>,
    /// A bit for each key's hash, once the index has outgrown the processor's cache. Most reads find nothing here.
    filter: Vec<u64>,
    deletions: usize,
}

const FILTERED_FROM_KEYS: usize = 16_384;
/// Under a tenth of them are set by a rushed journal.
const FILTER_BITS: usize = 1 << 21;

/// A word of the filter, and a bit of it.
fn bit_of(key: &Key) -> (usize, u64) {
    let bit = xxh3_64(key.bytes()) as usize % FILTER_BITS;
    (bit / 64, 1 << (bit % 64))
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
        let place = frame::push(&mut self.frames, table, key, value);
        self.deletions += usize::from(value.is_none());
        let key = Key::new(table, key);
        if self.index.len() >= FILTERED_FROM_KEYS {
            if self.filter.is_empty() {
                self.filter = vec![0; FILTER_BITS / 64];
                self.index.keys().map(bit_of).for_each(|(word, bit)| self.filter[word] |= bit);
            }
            let (word, bit) = bit_of(&key);
            self.filter[word] |= bit;
        }
        self.index.insert(key, place);
    }

    /// Whether records come and go: neither deletions nor other writes are rare.
    pub fn has_turnover(&self) -> bool {
        (self.index.len() / 6..self.index.len() * 5 / 6).contains(&self.deletions)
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
    pub fn get(&self, key: &Key) -> Option<Write<'_>> {
        if !self.filter.is_empty()
            && let (word, bit) = bit_of(key)
            && self.filter[word] & bit == 0
        {
            return None;
        }
        self.index.get(key).map(|place| self.value(place))
    }

    /// The newest write of each key from `first` on, in order.
    pub fn from(&self, first: &Key) -> impl Iterator<Item = (&[u8], Write<'_>)> {
        self.index.range(first..).map(|(key, place)| (key.bytes(), self.value(place)))
    }

    fn value(&self, place: &Option<Range<usize>>) -> Write<'_> {
        place.clone().map(|place| &self.frames[place])
    }
}
