//! Reading and taking a range of items as one piece.

use thistle_overlay::Cell;
use thistle_protocol::replication::{Chunk, Entry, Key};
use thistle_store::decode;

use super::cells::walk;
use super::{ITEMS, Records, encode, row};
use crate::Result;

/// A chunk ends with the item that passes this size. Neighbours must agree on it, and a payment
/// waits for at most one chunk to be stored.
pub const CHUNK_BYTES: usize = 32 * 1024;

impl Records {
    /// The chunk of `cell` that starts above `after`, and its items.
    pub fn chunk(&self, cell: Cell, after: Option<Key>) -> Result<(Chunk, Vec<u8>)> {
        let mut items = Vec::with_capacity(CHUNK_BYTES + 1024);
        let last = walk(self.store(), ITEMS, cell, after.as_ref().map(encode), |key, item| {
            items.extend_from_slice(key);
            items.extend_from_slice(&row::current(self.network, item)?);
            Ok(items.len() < CHUNK_BYTES)
        })?;
        let through = last.map(|key| decode(ITEMS, &key)).transpose()?;
        let digest = Chunk::digest_of(&items);
        self.memo.borrow_mut().note_chunk(digest);
        Ok((Chunk { cell, after, through, digest }, items))
    }

    /// Whether this node is sure to hold all of the chunk's items, or what has replaced them.
    pub fn has_held_chunk(&self, chunk: &Chunk) -> bool {
        self.memo.borrow().has_held_chunk(&chunk.digest)
    }

    /// Names the entry of a chunk's item that is about to be merged. If it is stored just so, it
    /// stays out of the log: [`Self::end_chunk`] must follow in the same turn.
    pub fn expect_in_chunk(&mut self, entry: Entry) {
        self.in_chunk = Some(entry);
    }

    /// Logs a chunk whose new items have all been merged.
    pub fn end_chunk(&mut self, chunk: &Chunk) {
        self.memo.get_mut().note_chunk(chunk.digest);
        if self.in_chunk.take().is_some() {
            self.append_chunk_to_log(chunk);
        }
    }
}
