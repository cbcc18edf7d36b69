//! The smallest unspent coins, in memory.
//!
//! A scan of the store steps over every coin that was lately spent, and payments and merges spend the smallest.

use std::collections::{BTreeSet, btree_set};

use thistle_crypto::PublicKey;
use thistle_money::OneTimeKey;

/// A coin's amount and key.
pub type Rank = (u64, OneTimeKey);

/// About 3 MiB.
pub const MAX_RANKS: usize = 65_536;

pub struct Ranks {
    coins: BTreeSet<Rank>,
    /// It has all unspent coins before this, and no other. `None` if it has them all.
    end: Option<Rank>,
}

impl Default for Ranks {
    fn default() -> Self {
        Self { coins: BTreeSet::new(), end: Some((0, OneTimeKey(PublicKey([0; 32])))) }
    }
}

/// From all unspent coins.
impl FromIterator<Rank> for Ranks {
    fn from_iter<I: IntoIterator<Item = Rank>>(coins: I) -> Self {
        Self { coins: coins.into_iter().collect(), end: None }
    }
}

impl Ranks {
    /// Where the store has those that follow.
    pub fn end(&self) -> Option<Rank> {
        self.end
    }

    /// Those from `least` on, up to the [end](Self::end).
    pub fn from(&self, least: Rank) -> btree_set::Range<'_, Rank> {
        self.coins.range(least..)
    }

    pub fn insert(&mut self, coin: Rank) {
        if self.end.is_none_or(|end| coin < end) {
            self.coins.insert(coin);
        }
        if self.coins.len() > MAX_RANKS {
            self.end = self.coins.pop_last();
        }
    }

    pub fn remove(&mut self, coin: &Rank) {
        self.coins.remove(coin);
    }

    /// Takes the first coin that the store has from the end on. False if there is no room.
    pub fn extend_to(&mut self, coin: Rank) -> bool {
        let has_room = self.coins.len() < MAX_RANKS;
        self.end = Some(coin);
        if has_room {
            self.coins.insert(coin);
            self.end = after(coin);
        }
        has_room
    }

    /// The store has none from the end on.
    pub fn extend_to_all(&mut self) {
        self.end = None;
    }
}

/// The least rank that is greater, if one is.
fn after((units, mut key): Rank) -> Option<Rank> {
    for byte in key.0.0.iter_mut().rev() {
        *byte = byte.wrapping_add(1);
        if *byte != 0 {
            return Some((units, key));
        }
    }
    Some((units.checked_add(1)?, key))
}
