//! A record's key as the tree holds it: a prefix, the table, and the caller's key.

use smallvec::SmallVec;

use crate::Table;

/// The tree's own record starts with a lower byte than any other.
pub const CHECKPOINT: [u8; 1] = [0];
const RECORD: u8 = 1;
const PREFIX_BYTES: usize = 2;

/// A node's keys fit without an allocation.
const INLINE_BYTES: usize = 56;

/// Ordered as its bytes are.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
pub struct Key {
    /// The table and the next 15 bytes, which settle nearly every comparison, also of serials and of names.
    head: [u64; 2],
    bytes: SmallVec<[u8; INLINE_BYTES]>,
}

impl Key {
    pub fn new(table: Table, key: &[u8]) -> Self {
        let mut bytes = SmallVec::from_slice(&[RECORD, table.0]);
        bytes.extend_from_slice(key);
        Self { head: Self::head_of(table, key), bytes }
    }

    /// Of two keys, the greater never has the lesser head.
    pub fn head_of(table: Table, key: &[u8]) -> [u64; 2] {
        let (mut head, length) = ([0; 16], key.len().min(15));
        head[0] = table.0;
        head[1..1 + length].copy_from_slice(&key[..length]);
        let head = u128::from_be_bytes(head);
        [(head >> 64) as u64, head as u64]
    }

    pub fn table(&self) -> Table {
        Table(self.bytes[1])
    }

    pub fn bytes(&self) -> &[u8] {
        &self.bytes
    }

    /// The caller's part of `other`, if that is a key of the same table.
    pub fn strip<'a>(&self, other: &'a [u8]) -> Option<&'a [u8]> {
        other.strip_prefix(&self.bytes[..PREFIX_BYTES])
    }

    /// Bytes above every key of this table, and below those of the next.
    pub fn table_end(&self) -> [u8; PREFIX_BYTES] {
        (u16::from_be_bytes([RECORD, self.bytes[1]]) + 1).to_be_bytes()
    }
}
