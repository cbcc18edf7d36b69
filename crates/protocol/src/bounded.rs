//! Lists of which only the start can mean anything.

use std::io::{Read, Result};

use borsh::BorshDeserialize;

/// Reads a list, and keeps only its first `MOST` items.
///
/// The rest would take memory wherever the message waits, and an empty place takes far more there than its
/// one byte. To refuse the message instead would let its sender spoil a proof against itself by padding it.
pub fn first<const MOST: usize, T: BorshDeserialize>(reader: &mut impl Read) -> Result<Vec<T>> {
    let mut kept = Vec::new();
    for _ in 0..u32::deserialize_reader(reader)? {
        let item = T::deserialize_reader(reader)?;
        if kept.len() < MOST {
            kept.push(item);
        }
    }
    Ok(kept)
}
