//! The journal's encoding of one sync.
//!
//! A frame is a checksum, the sync's number and the length of its writes (each a little-endian
//! `u64`), then the writes, each the borsh form of (table, key, optional value). The checksum is
//! seeded with the store's secret salt, so a stored value cannot pose as a frame.

use std::ops::Range;

use borsh::BorshSerialize;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::{StoreError, Table};

const HEADER_BYTES: usize = 24;

/// A table, a key, and its value unless it is deleted.
pub type Write<'a> = (Table, &'a [u8], Option<&'a [u8]>);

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
pub fn write_at(buffer: &[u8], start: usize) -> Write<'_> {
    take_write(&mut &buffer[start..]).expect("a write is whole")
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

#[inline]
fn word(bytes: &[u8], at: usize) -> Option<u64> {
    Some(u64::from_le_bytes(*bytes.get(at..)?.first_chunk()?))
}

/// Takes one write off the front of `bytes`, and copies nothing.
#[inline]
fn take_write<'a>(bytes: &mut &'a [u8]) -> Option<Write<'a>> {
    let take_list = |bytes: &mut &'a [u8]| {
        let length = u32::from_le_bytes(*bytes.split_off(..4)?.first_chunk()?);
        bytes.split_off(..length as usize)
    };
    let (table, key) = (Table(*bytes.split_off_first()?), take_list(bytes)?);
    match bytes.split_off_first()? {
        0 => Some((table, key, None)),
        1 => Some((table, key, Some(take_list(bytes)?))),
        _ => None,
    }
}

#[cfg(unix)]
fn are_writes(mut bytes: &[u8]) -> bool {
    while !bytes.is_empty() {
        if take_write(&mut bytes).is_none() {
            return false;
        }
    }
    true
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

    /// The first intact frame anywhere in `bytes` whose number is among `numbers`.
    #[cfg(unix)]
    pub fn find(bytes: &'a [u8], salt: u64, numbers: Range<u64>) -> Option<Self> {
        // Stored values are full of small numbers, and the checksum of each could take megabytes.
        let is_likely = |start: &usize| {
            let writes = || {
                let length = usize::try_from(word(bytes, start + 16)?).ok()?;
                bytes[start + HEADER_BYTES..].get(..length)
            };
            word(bytes, start + 8).is_some_and(|number| numbers.contains(&number))
                && writes().is_some_and(are_writes)
        };
        let mut likely = (0..bytes.len()).filter(is_likely);
        likely.find_map(|start| Self::parse(&bytes[start..], salt, |_| true))
    }

    /// Passes each write to `write`, in order.
    pub fn replay(
        &self,
        mut write: impl FnMut(Table, &[u8], Option<&[u8]>),
    ) -> Result<(), StoreError> {
        let mut rest = &self.bytes[HEADER_BYTES..];
        while !rest.is_empty() {
            let malformed = || StoreError::Damaged(format!("sync {} is malformed", self.number));
            let (table, key, value) = take_write(&mut rest).ok_or_else(malformed)?;
            write(table, key, value);
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_frame_is_found_at_any_place_and_gives_back_its_writes() {
        let writes: [Write; 3] = [
            (Table(3), b"k", Some(b"value")),
            (Table(4), b"gone", None),
            (Table(0), b"", Some(b"")),
        ];
        for (count, start) in (0..=writes.len()).flat_map(|it| [(it, 0), (it, 1), (it, 100)]) {
            let mut bytes = vec![0; start];
            begin(&mut bytes);
            writes[..count].iter().for_each(|it| _ = push(&mut bytes, it.0, it.1, it.2));
            seal(&mut bytes[start..], 7, 2);
            let found = Sealed::find(&bytes, 7, 2..3).unwrap();
            let mut left = writes[..count].iter();
            found
                .replay(|table, key, value| assert_eq!(left.next(), Some(&(table, key, value))))
                .unwrap();
            assert!(left.next().is_none() && found.bytes.len() == bytes.len() - start);
            assert!(Sealed::find(&bytes, 7, 3..9).or(Sealed::find(&bytes, 8, 2..3)).is_none());
        }
    }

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
