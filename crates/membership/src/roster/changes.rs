//! The latest changes to the roster's sums. They show what a peer lacks that is only a little behind.

use std::collections::{BTreeSet, VecDeque};

use thistle_overlay::{Position, Prefix};

/// At 3% churn an hour of 40,000 nodes this is half an hour, in 32 KB.
const MAX_CHANGES: usize = 2048;

/// Oldest first, each with the low half of what it added to the sums.
#[derive(Clone, Default)]
pub struct Changes(VecDeque<(Position, u64)>);

impl Changes {
    pub fn add(&mut self, position: Position, added: u128) {
        if self.0.len() == MAX_CHANGES {
            self.0.pop_front();
        }
        self.0.push_back((position, added as u64));
    }

    /// The seats under `prefix` that have changed since its sum, which is `present`, was `past`.
    /// `None` if that was not within its last `limit` changes.
    pub fn since(
        &self,
        prefix: Prefix,
        (past, present): (u128, u128),
        limit: usize,
    ) -> Option<BTreeSet<Position>> {
        let newest = self.0.iter().rev().filter(|(position, _)| prefix.contains(*position));
        let mut sum = present as u64;
        let last = newest.clone().take(limit).position(|(_, added)| {
            sum = sum.wrapping_sub(*added);
            sum == past as u64
        })?;
        Some(newest.take(last + 1).map(|(position, _)| *position).collect())
    }
}
