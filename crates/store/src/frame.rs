//! The journal's encoding of one sync.
//!
//! A frame is a checksum, the sync's number and the length of its writes (each a little-endian
//! `u64`), then the writes, each the borsh form of (table, key, optional value). The checksum is
//! seeded with the store's secret salt, so a stored value cannot pose as a frame.

use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::{StoreError, Table};

const HEADER_BYTES: usize = 24;

/// Starts a frame at the end of `buffer`.
pub fn begin(buffer: &mut Vec<u8>) {
    buffer.extend([0; HEADER_BYTES]);
}

/// Adds a write to the frame at the end of `buffer`, and says where its value lies.
pub fn push(
    buffer: &mut Vec<u8>,
    table: Table,
    key: &[u8],
    value: Option<&[u8]>,
) -> Option<Range<usize>> {
    (table.0, key, value).serialize(buffer).expect("encoding into memory cannot fail");
    value.map(|value| buffer.len() - value.len()..buffer.len())
}

/// The write that was [pushed](push) when `buffer` had `start` bytes.
#[cfg(unix)]
pub fn write_at(buffer: &[u8], start: usize) -> (Table, &[u8], Option<&[u8]>) {
    fn field(bytes: &[u8]) -> (&[u8], &[u8]) {
        let (length, rest) = bytes.split_first_chunk().expect("a write is whole");
        rest.split_at(u32::from_le_bytes(*length) as usize)
    }
    let (key, rest) = field(&buffer[start + 1..]);
    (Table(buffer[start]), key, (rest[0] == 1).then(|| field(&rest[1..]).0))
}

/// Fills in the header of a frame that has all its writes.
pub fn seal(frame: &mut [u8], salt: u64, number: u64) {
    let length = (frame.len() - HEADER_BYTES) as u64;
    frame[8..16].copy_from_slice(&number.to_le_bytes());
    frame[16..24].copy_from_slice(&length.to_le_bytes());
    let checksum = xxh3_64_with_seed(&frame[8..], salt);
    frame[..8].copy_from_slice(&checksum.to_le_bytes());
}

/// The number that a frame at the start of `bytes` would have, if they are long enough to show it.
pub fn number_at(bytes: &[u8]) -> Option<u64> {
    word(bytes, 8)
}

fn word(bytes: &[u8], at: usize) -> Option<u64> {
    Some(u64::from_le_bytes(*bytes.get(at..)?.first_chunk()?))
}

/// A whole frame with a good checksum.
pub struct Sealed<'a> {
    pub number: u64,
    pub bytes: &'a [u8],
}

impl<'a> Sealed<'a> {
    /// The frame at the start of `bytes`, if it is intact and `wanted` accepts its number.
    pub fn parse(bytes: &'a [u8], salt: u64, wanted: impl Fn(u64) -> bool) -> Option<Self> {
        let number = number_at(bytes).filter(|&number| wanted(number))?;
        let end = usize::try_from(word(bytes, 16)?).ok()?.checked_add(HEADER_BYTES)?;
        let frame = bytes.get(..end)?;
        (xxh3_64_with_seed(&frame[8..], salt) == word(bytes, 0)?)
            .then_some(Self { number, bytes: frame })
    }

    /// Passes each write to `write`, in order.
    pub fn replay(
        &self,
        mut write: impl FnMut(Table, &[u8], Option<&[u8]>),
    ) -> Result<(), StoreError> {
        let mut rest = &self.bytes[HEADER_BYTES..];
        while !rest.is_empty() {
            let (table, key, value) = <(u8, Vec<u8>, Option<Vec<u8>>)>::deserialize(&mut rest)
                .map_err(|error| StoreError::Damaged(format!("sync {}: {error}", self.number)))?;
            write(Table(table), &key, value.as_deref());
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_encoding_is_pinned() {
        let mut frame = Vec::new();
        begin(&mut frame);
        push(&mut frame, Table(3), b"k", Some(b"value"));
        push(&mut frame, Table(4), b"gone", None);
        seal(&mut frame, 7, 2);
        assert_eq!(
            hex::encode(frame),
            "c81e955073ffee1202000000000000001a0000000000000003010000006b010500000076616c75650404000000676f6e6500"
        );
    }
}
