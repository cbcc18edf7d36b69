//! Cursors for lists that each copy of a wallet may have in another order.
//!
//! A position alone could skip an item at another copy, so a cursor also has a digest of the items behind it.
//! It is laid out as a float is: the width of the count, the count, and as much of the digest as fits. So cursors
//! grow as counts do, and have at most 15 digits, which JavaScript and spreadsheets keep.

use borsh::BorshSerialize;
use thistle_books::{Entry, Kind, WalletError};
use thistle_client::yield_now;
use thistle_crypto::hash;

use super::Wallet;
use crate::context::Result;

/// The count and the digest share these. Any smaller number is a plain count.
const SHARED_BITS: u32 = 44;
/// Entries that are read before the wallet's other tasks get a turn.
const ENTRIES_PER_READ: usize = 256;

/// How far a reader has come through a list.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Place {
    /// How many items are behind it.
    pub count: u64,
    /// The sum of their hashes, which is the same in any order.
    pub digest: u64,
}

impl Place {
    /// Goes past the item with this name.
    pub fn pass(&mut self, name: &impl BorshSerialize) {
        let part = *hash("thistle/place", name).0.first_chunk().expect("a hash has 32 bytes");
        self.digest = self.digest.wrapping_add(u64::from_le_bytes(part));
        self.count += 1;
    }

    /// Goes past an entry of the history.
    pub fn pass_entry(&mut self, entry: &Entry) {
        self.pass(&(entry.key, matches!(entry.kind, Kind::Received { .. })));
    }

    /// The number that a reader keeps.
    pub fn cursor(self) -> u64 {
        let width = u64::BITS - self.count.leading_zeros();
        let spare = SHARED_BITS.saturating_sub(width);
        u64::from(width) << SHARED_BITS | self.count << spare | self.digest & ((1 << spare) - 1)
    }

    /// How many items are behind `number`, which is a cursor or a plain count.
    pub fn count_in(number: u64) -> u64 {
        match number >> SHARED_BITS {
            width if width == 0 || width > SHARED_BITS.into() => number,
            width => (number & ((1 << SHARED_BITS) - 1)) >> (u64::from(SHARED_BITS) - width),
        }
    }

    /// Whether `number` is this place's cursor, or its plain count.
    pub fn is(self, number: u64) -> bool {
        number == self.cursor() || number == self.count
    }
}

impl Wallet {
    /// Goes on through the history until `count` entries are behind, or all, and shows each to `visit`. They may not be
    /// [durable](Wallet::durable) yet.
    pub async fn walk_history(
        &self,
        mut place: Place,
        count: u64,
        mut visit: impl FnMut(&Entry),
    ) -> Result<Place, WalletError> {
        loop {
            let entries = self.0.entries(place.count, count, ENTRIES_PER_READ)?;
            if entries.is_empty() {
                return Ok(place);
            }
            for entry in &entries {
                visit(entry);
                place.pass_entry(entry);
            }
            yield_now().await;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn after(names: &[u32]) -> Place {
        let mut place = Place::default();
        names.iter().for_each(|name| place.pass(name));
        place
    }

    #[test]
    fn cursors_grow_give_their_counts_back_and_have_15_digits() {
        let mut last = 0;
        for count in (1..SHARED_BITS).flat_map(|bits| [(1 << bits) - 1, 1 << bits]) {
            for digest in [0, u64::MAX] {
                let cursor = Place { count, digest }.cursor();
                assert!(last <= cursor && cursor < 10_u64.pow(15));
                assert_eq!([cursor, count].map(Place::count_in), [count; 2]);
                last = cursor;
            }
        }
        assert_eq!(Place::default().cursor(), 0);
        assert_eq!(Place::count_in(u64::MAX), u64::MAX);
    }

    #[test]
    fn another_order_takes_a_cursor_exactly_if_the_same_items_are_behind_it() {
        let ours = Vec::from_iter(0..100);
        for seed in 0..50_u32 {
            let mut theirs = ours.clone();
            theirs.sort_by_key(|name| name + u32::from(hash("lag", &(seed, name)).0[0] % 4));
            for count in 0..=ours.len() {
                let is_same = ours[..count].iter().all(|name| theirs[..count].contains(name));
                assert_eq!(after(&theirs[..count]).is(after(&ours[..count]).cursor()), is_same);
            }
        }
    }
}
