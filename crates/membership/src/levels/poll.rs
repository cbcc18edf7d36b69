//! Counts the members that speak the next level: all of a small fleet, and a sample of a large one.

use std::collections::BTreeMap;

use rand::seq::IndexedRandom;
use serde::{Deserialize, Serialize};
use thistle_crypto::PublicKey;
use thistle_overlay::Seat;

use super::live_seat;
use crate::context::Context;
use crate::liveness::census::Census;

/// If 90% are ready, one sample in 300 million has 95%.
const SAMPLE: usize = 1024;
const PINGS_PER_TICK: usize = 32;
/// A silent member still counts for 2 minutes after its eviction. By then any stall that it left is listed.
const MISSED_TICKS: u32 = 24;

/// The outcome of one poll.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Count {
    /// The members that speak the next level.
    pub ready: usize,
    /// Those that do not.
    pub behind: usize,
    /// Those that answered neither of two pings, or were lately evicted after that.
    pub silent: usize,
}

/// How many of `asked` members the rest may leave behind: 5%. That would be nobody in a small fleet,
/// which may thus leave an eighth, but 3 at most.
fn tolerated(asked: usize) -> usize {
    (asked / 20).max((asked / 8).min(3))
}

impl Count {
    /// How many were asked.
    pub fn asked(self) -> usize {
        self.ready + self.behind + self.silent
    }

    /// Whether so many are ready that the rest lose their places.
    pub fn is_nearly_whole(self) -> bool {
        self.behind + self.silent <= tolerated(self.asked())
    }

    /// Whether a poll of `size` members that has come to this can no longer be nearly whole.
    fn is_hopeless(self, size: usize) -> bool {
        self.behind + self.silent > tolerated(size)
    }

    /// Whether none is behind, and at most 2% are silent.
    pub(super) fn is_whole(self) -> bool {
        self.behind == 0 && self.silent <= self.asked() / 50
    }
}

#[derive(Default)]
pub struct Poll {
    size: usize,
    unasked: Vec<Seat>,
    /// Those that have yet to answer one ping, and two.
    awaited: [Vec<Seat>; 2],
    count: Count,
    rest_ticks: usize,
    /// Those found silent, and for how many more ticks each counts once it is no member.
    missed: BTreeMap<PublicKey, u32>,
}

impl Poll {
    pub fn hear(&mut self, from: &PublicKey, is_ready: bool) {
        self.missed.remove(from);
        for awaited in &mut self.awaited {
            let answers = awaited.extract_if(.., |seat| seat.key == *from).count();
            *(if is_ready { &mut self.count.ready } else { &mut self.count.behind }) += answers;
        }
    }

    /// Pings the next few. Returns the count of a poll that has ended, and begins another.
    /// While a cell `is_stalled` no silent member is forgotten, since it may be what that cell waits for.
    pub fn tick(&mut self, context: &mut Context, is_stalled: bool) -> Option<Count> {
        self.missed.retain(|key, ticks| {
            *ticks -= u32::from(!is_stalled && live_seat(context, key).is_none());
            *ticks > 0
        });
        for seat in std::mem::take(&mut self.awaited[1]) {
            self.count.silent += 1;
            // Two samples would add up, and a poll of so large a fleet outlasts the listing of a stall.
            if context.book.roster().live().len().max(self.missed.len()) < SAMPLE {
                self.missed.insert(seat.key, MISSED_TICKS);
            }
        }
        self.awaited.swap(0, 1);
        let Self { size, count, .. } = *self;
        let is_over = count.is_hopeless(size) || count.asked() == size;
        if is_over {
            // Upgrades take days, for most of which a short look now and then is enough.
            let rest_ticks = self.unasked.len() / PINGS_PER_TICK;
            let drawn = context.book.roster().live().sample(&mut context.random, SAMPLE);
            let unasked = Vec::from_iter(drawn.copied());
            let missed = std::mem::take(&mut self.missed);
            let silent = missed.keys().filter(|key| live_seat(context, key).is_none()).count();
            let (size, count) = (unasked.len() + silent, Count { silent, ..Count::default() });
            *self = Self { size, unasked, count, rest_ticks, missed, ..Self::default() };
        }
        if let Some(left) = self.rest_ticks.checked_sub(1) {
            self.rest_ticks = left;
        } else {
            let left = self.unasked.len().saturating_sub(PINGS_PER_TICK);
            self.awaited[0] = self.unasked.split_off(left);
            Census::of(context, &self.awaited.concat());
        }
        (is_over && size > 0).then_some(count)
    }
}
