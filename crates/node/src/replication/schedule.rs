//! Spreads a long copy over the time that it may take, since payments feel every byte a second.
//!
//! Addresses are hashes, so the first chunks tell how long the rest of the cells is. They do not tell of
//! a long inbox, which is added when it is met.

use std::collections::BTreeMap;
use std::time::Duration;

use thistle_overlay::Cell;
use thistle_protocol::replication::{Chunk, Key};
use thistle_protocol::{Time, position_of};

use super::run::{Run, Stride};
use crate::pacer::Pacer;
use crate::records::CHUNK_BYTES;

/// With the time that it takes to notice a loss, this is well within five minutes.
const DURATION: Duration = Duration::from_secs(220);
/// For all of a node's cells. Several nodes share the copying after a loss, each for a part of its
/// cells, so together they too move about this much.
const LEAST_BYTES_PER_S: f64 = 16e6;
/// An inbox with fewer chunks is taken for part of an even spread.
const LONG_RUN_CHUNKS: f64 = 256.0;
const MICROS_PER_S: u32 = 1_000_000;

/// How long a node that holds `held_bytes` as a member takes over any long copy, if its link allows.
pub fn planned_copy_time(held_bytes: f64) -> Duration {
    Duration::from_secs_f64(DURATION.as_secs_f64().min(held_bytes / LEAST_BYTES_PER_S))
}

pub(super) struct Schedule {
    pub pacer: Pacer,
    /// The share of all addresses that is to be copied, and the share that has been.
    planned: f64,
    covered: f64,
    bytes: f64,
    chunks: f64,
    /// How many chunks each long inbox seems to have. Those count in none of the above.
    runs: BTreeMap<Run, f64>,
}

impl Default for Schedule {
    fn default() -> Self {
        Self {
            pacer: Pacer::new(MICROS_PER_S),
            planned: 0.0,
            covered: 0.0,
            bytes: 0.0,
            chunks: 0.0,
            runs: BTreeMap::new(),
        }
    }
}

impl Schedule {
    pub fn plan(&mut self, cell: Cell, after: Option<Key>) {
        self.planned += share(cell, after, None);
    }

    pub fn note_stored(&mut self, chunk: &Chunk, bytes: usize) {
        let stride = Stride::of(chunk.after, chunk.through);
        if let Some(stride) = stride.filter(|stride| stride.count() >= LONG_RUN_CHUNKS) {
            self.runs.insert(stride.run, stride.count());
            return;
        }
        self.covered += share(chunk.cell, chunk.after, chunk.through);
        self.bytes += bytes as f64;
        self.chunks += 1.0;
    }

    /// Puts the next chunk off, by the time that this one is due. The node holds `held_share` of all
    /// addresses.
    pub fn note_asked(&mut self, now: Time, held_share: f64) {
        let scale = |share: f64| if self.covered > 0.0 { share / self.covered } else { 0.0 };
        let in_runs: f64 = self.runs.values().sum();
        let chunks = self.chunks * scale(self.planned) + in_runs;
        if chunks > 0.0 {
            let bytes = self.bytes * scale(held_share) + in_runs * CHUNK_BYTES as f64;
            let each_s = planned_copy_time(bytes).as_secs_f64() / chunks;
            self.pacer.charge(now, (each_s * f64::from(MICROS_PER_S)) as usize);
        }
    }
}

/// The share of all addresses that lie in `cell` between two keys.
pub(super) fn share(cell: Cell, after: Option<Key>, through: Option<Key>) -> f64 {
    let below = |key: Key| cell.share_below(position_of(&key.address));
    through.map_or(cell.share(), below) - after.map_or(0.0, below)
}

#[cfg(test)]
mod tests {
    use thistle_crypto::Hash;
    use thistle_money::Address;
    use thistle_protocol::inbox::NoteId;
    use thistle_protocol::replication::Kind;

    use super::*;

    /// How long it takes to copy half of all addresses, in so many chunks of 50,000 bytes.
    fn seconds_for((chunks, held_share): (u64, f64)) -> u64 {
        let key = |number: u64| {
            let mut bytes = [0; 32];
            bytes[..8].copy_from_slice(&(u64::MAX / chunks * number).to_be_bytes());
            Some(Key { address: Address(Hash(bytes)), kind: Kind::Spend })
        };
        let (mut schedule, cell) = (Schedule::default(), Cell::new(1 << 3, 0));
        schedule.plan(cell, None);
        for number in 0..chunks {
            schedule.note_asked(schedule.pacer.free_at(), held_share);
            let (after, through, digest) = (key(number), key(number + 1), Hash([0; 32]));
            schedule.note_stored(&Chunk { cell, after, through, digest }, 50_000);
        }
        (schedule.pacer.free_at() - Time(0)).as_secs_f64().round() as u64
    }

    #[test]
    fn a_short_copy_goes_at_the_least_rate_and_no_long_one_is_late() {
        let cases = [(3200, 0.5), (3200, 1.0), (100_000, 0.5), (100_000, 1.0)];
        assert_eq!(cases.map(seconds_for), [10, 20, 220, 220]);
    }

    #[test]
    fn so_does_a_copy_of_one_inbox_by_a_node_that_holds_far_more() {
        let seconds_for = |chunks: u128| {
            let key = |number: u128| {
                let id = NoteId((u128::MAX / chunks * number).to_be_bytes());
                Some(Key { address: Address(Hash([0; 32])), kind: Kind::Note(id) })
            };
            let (mut schedule, cell) = (Schedule::default(), Cell::new(15, 0));
            schedule.plan(cell, None);
            for number in 0..chunks {
                schedule.note_asked(schedule.pacer.free_at(), 1.0);
                let (after, through, digest) = (key(number), key(number + 1), Hash([0; 32]));
                schedule.note_stored(&Chunk { cell, after, through, digest }, CHUNK_BYTES);
            }
            (schedule.pacer.free_at() - Time(0)).as_secs_f64().round() as u64
        };
        assert_eq!([4900, 200_000].map(seconds_for), [10, 220]);
    }
}
