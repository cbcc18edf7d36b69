//! The calls that wait for room on the path, and whose turn it is.
//!
//! Room is shared by bytes: between the ranks, and within each between the classes. In a fixed order, a run of
//! pages would keep a listing out for as long as it lasted.

use std::collections::VecDeque;
use std::time::Duration;

use thistle_protocol::Time;
use thistle_protocol::pace::{LONGEST_TIMEOUT, SLOW};

use crate::rank::{Rank, UPKEEP_SHARE};
use crate::window::Class;

const CLASSES: usize = Class::ALL.len();
const RANKS: [Rank; 2] = [Rank::Awaited, Rank::Upkeep];

/// What each has had. Whoever has had least goes next, and one that wanted nothing saves nothing up.
struct Shares<const N: usize>([usize; N]);

impl<const N: usize> Default for Shares<N> {
    fn default() -> Self {
        Self([0; N])
    }
}

impl<const N: usize> Shares<N> {
    fn charge(&mut self, index: usize, bytes: usize) {
        let before = self.0[index];
        self.0 = self.0.map(|had| had.saturating_sub(before));
        self.0[index] = bytes;
    }
}

#[derive(Default)]
pub(crate) struct Held {
    calls: [[VecDeque<u64>; CLASSES]; RANKS.len()],
    ranks: Shares<{ RANKS.len() }>,
    classes: [Shares<CLASSES>; RANKS.len()],
    /// How long a call of each rank has lately waited, and until when that counts.
    waits: [(Duration, Time); RANKS.len()],
}

impl Held {
    pub fn of(&self, rank: Rank, class: Class) -> &VecDeque<u64> {
        &self.calls[rank as usize][class as usize]
    }

    pub fn of_mut(&mut self, rank: Rank, class: Class) -> &mut VecDeque<u64> {
        &mut self.calls[rank as usize][class as usize]
    }

    pub fn is_empty(&self) -> bool {
        self.calls.iter().flatten().all(VecDeque::is_empty)
    }

    pub fn has_any(&self, class: Class) -> bool {
        RANKS.iter().any(|rank| !self.of(*rank, class).is_empty())
    }

    /// Whose turn it is, among the classes that have room.
    pub fn next(&self, has_room: impl Fn(Class) -> bool) -> Option<(Rank, Class)> {
        let first = |rank: Rank| {
            let ready = |class: &Class| !self.of(rank, *class).is_empty() && has_room(*class);
            let had = |class: &Class| self.classes[rank as usize].0[*class as usize];
            Some((rank, Class::ALL.into_iter().filter(ready).min_by_key(had)?))
        };
        RANKS.into_iter().filter_map(first).min_by_key(|(rank, _)| self.ranks.0[*rank as usize])
    }

    pub fn note_wait(&mut self, now: Time, rank: Rank, wait: Duration) {
        if wait >= self.wait(now, rank) || wait > SLOW {
            self.waits[rank as usize] = (wait, now + wait.min(LONGEST_TIMEOUT) * 2);
        }
    }

    /// How long calls of this rank have just had to wait.
    pub fn wait(&self, now: Time, rank: Rank) -> Duration {
        let (wait, until) = self.waits[rank as usize];
        if now < until { wait } else { Duration::ZERO }
    }

    /// Takes what such a turn has cost.
    pub fn charge(&mut self, rank: Rank, class: Class, bytes: usize) {
        let weight = if rank == Rank::Upkeep { UPKEEP_SHARE - 1 } else { 1 };
        self.ranks.charge(rank as usize, bytes * weight);
        self.classes[rank as usize].charge(class as usize, bytes);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn awaited_classes_get_equal_bytes_and_upkeep_its_share() {
        let kinds = [
            (Rank::Awaited, Class::Short, 500),
            (Rank::Awaited, Class::LongReply, 16_000),
            (Rank::Upkeep, Class::LongRequest, 8000),
        ];
        let (mut held, mut had) = (Held::default(), [0; 3]);
        kinds.iter().zip(0..).for_each(|(it, id)| held.of_mut(it.0, it.1).push_back(id));
        while had.iter().sum::<usize>() < 16_000_000 {
            let (rank, class) = held.next(|_| true).unwrap();
            let id = held.of(rank, class)[0] as usize;
            held.charge(rank, class, kinds[id].2);
            had[id] += kinds[id].2;
        }
        assert_eq!(had.map(|bytes| (bytes + 50_000) / 100_000), [70, 70, 20]);
    }
}
