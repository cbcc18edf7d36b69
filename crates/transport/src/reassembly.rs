//! Putting fragments back together.

use std::collections::BTreeMap;

use thistle_crypto::PublicKey;

use crate::{
    frame::{FRAGMENT_BYTES, Fragment, MessageId},
    limits::{KEPT_MICROS, REASSEMBLY_BYTES, REASSEMBLY_MICROS},
    pool::Pool,
};

/// Pieces are stored as they come, so that claiming a large message reserves nothing.
type Pieces = BTreeMap<u8, Vec<u8>>;

type Name = (PublicKey, MessageId, u32);

/// If the oldest always made way, a crowd would lose each message just before its resend came, and
/// finish none. So half of the room goes to those that come first.
pub(crate) struct Reassembly {
    /// These stay until they are whole, or their resend is overdue.
    kept: Pool<Name, Pieces>,
    rest: Pool<Name, Pieces>,
}

impl Reassembly {
    pub fn new() -> Self {
        let half = |lifetime_micros| Pool::new(REASSEMBLY_BYTES / 2, lifetime_micros);
        Self { kept: half(KEPT_MICROS), rest: half(REASSEMBLY_MICROS - KEPT_MICROS) }
    }

    /// The whole message, if this was its last missing piece.
    pub fn add(&mut self, now_micros: u64, sender: PublicKey, piece: &Fragment) -> Option<Vec<u8>> {
        self.expire(now_micros);
        let name = (sender, piece.id, piece.message_bytes);
        let mut pieces =
            self.kept.take(&name).or_else(|| self.rest.take(&name)).unwrap_or_default();
        pieces.entry(piece.index).or_insert_with(|| piece.bytes.to_vec());
        let bytes = pieces.len() * FRAGMENT_BYTES;
        if bytes >= piece.message_bytes as usize {
            return Some(pieces.into_values().collect::<Vec<_>>().concat());
        }
        let pool = if self.kept.has_room(bytes) { &mut self.kept } else { &mut self.rest };
        pool.put(now_micros, name, pieces, bytes);
        None
    }

    pub fn expire(&mut self, now_micros: u64) {
        while let Some((expiry_micros, name, pieces)) = self.kept.pop_expired(now_micros) {
            let bytes = pieces.len() * FRAGMENT_BYTES;
            self.rest.put(expiry_micros, name, pieces, bytes);
        }
        self.rest.trim(now_micros);
    }

    pub fn bytes(&self) -> usize {
        self.kept.bytes() + self.rest.bytes()
    }
}
