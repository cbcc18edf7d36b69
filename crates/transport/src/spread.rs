//! Repeats a long message more slowly each time, and without the fragments that its receiver has.
//!
//! A message goes out in one burst, of which a short queue drops the end. Bursts that follow would
//! fare no better.

use std::collections::BTreeMap;

use crate::{
    Remote,
    frame::{self, Indices, MessageId},
    limits::{
        DATAGRAM_BYTES, LONGEST_SPREAD_MICROS, REASSEMBLY_MICROS, SPREAD_BURST_DATAGRAMS,
        SPREAD_BYTES, SPREAD_GAP_MICROS, SPREAD_MEMORY_BYTES,
    },
    pool::Pool,
};
use thistle_crypto::PublicKey;

const BURST_BYTES: usize = SPREAD_BURST_DATAGRAMS * DATAGRAM_BYTES;

/// The pause between the bursts of a message of so many `datagrams`, after so many `earlier` sends.
pub fn spread_gap_micros(earlier: u32, datagrams: usize) -> u64 {
    let longest = LONGEST_SPREAD_MICROS / datagrams.div_ceil(SPREAD_BURST_DATAGRAMS).max(1) as u64;
    let gap = |doublings| SPREAD_GAP_MICROS.saturating_mul(2u64.saturating_pow(doublings));
    earlier.checked_sub(1).map_or(0, gap).min(longest)
}

pub(crate) struct Spread {
    /// How often each recent message has been sent, and what a receipt has named since.
    sends: Pool<(PublicKey, MessageId), (u32, Indices)>,
    /// By when they are due, and then in the order in which they came.
    bursts: BTreeMap<(u64, u64), (Remote, Vec<u8>)>,
    serial: u64,
    bytes: usize,
}

impl Spread {
    pub fn new() -> Self {
        let (bursts, serial, bytes) = Default::default();
        Self { sends: Pool::new(SPREAD_MEMORY_BYTES, REASSEMBLY_MICROS), bursts, serial, bytes }
    }

    /// A receipt for a message that was not lately sent to `peer` is ignored.
    pub fn hear_receipt(&mut self, peer: PublicKey, id: MessageId, held: Indices) {
        if let Some((_, receipt)) = self.sends.get_mut(&(peer, id)) {
            *receipt = held;
        }
    }

    /// What the next send leaves out. A receipt serves for one only, as the peer may drop what it has.
    pub fn receipt(&mut self, now_micros: u64, peer: PublicKey, id: MessageId) -> Indices {
        self.sends.trim(now_micros);
        self.sends.get_mut(&(peer, id)).map(|(_, held)| std::mem::take(held)).unwrap_or_default()
    }

    /// Takes the message whose fragments lie in `frames` from `start` on, and leaves those that are to go at once.
    pub fn delay(
        &mut self,
        now_micros: u64,
        to: Remote,
        id: MessageId,
        frames: &mut Vec<u8>,
        start: usize,
    ) {
        self.sends.trim(now_micros);
        let earlier = self.sends.take(&(to.key, id)).map_or(0, |(sends, _)| sends);
        self.sends.put(
            now_micros,
            (to.key, id),
            (earlier.saturating_add(1), Indices::default()),
            0,
        );
        let bytes = frames.len() - start;
        let gap_micros = spread_gap_micros(earlier, bytes.div_ceil(DATAGRAM_BYTES));
        if gap_micros == 0 || self.bytes + bytes > SPREAD_BYTES {
            return;
        }
        let mut rest = frames.split_off(start + frame::fitting(&frames[start..], BURST_BYTES));
        let mut due_micros = now_micros;
        while !rest.is_empty() {
            let burst = Vec::from_iter(rest.drain(..frame::fitting(&rest, BURST_BYTES)));
            due_micros += gap_micros;
            self.serial += 1;
            self.bytes += burst.len();
            self.bursts.insert((due_micros, self.serial), (to, burst));
        }
    }

    pub fn pop_due(&mut self, now_micros: u64) -> Option<(Remote, Vec<u8>)> {
        let (to, burst) = self.bursts.first_entry().filter(|it| it.key().0 <= now_micros)?.remove();
        self.bytes -= burst.len();
        Some((to, burst))
    }

    pub fn queued_bytes(&self) -> usize {
        self.bytes
    }

    pub fn next_micros(&self) -> Option<u64> {
        self.bursts.first_key_value().map(|((due_micros, _), _)| *due_micros)
    }
}
