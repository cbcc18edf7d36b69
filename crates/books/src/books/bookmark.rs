//! How far a reader with a store of its own has come through the history and the list of trade.
//!
//! Their numbers are each store's own, and either store may be rebuilt or come from a backup. So the reader
//! leaves a bookmark in both, under a name that it draws for each run.

use borsh::{BorshDeserialize, BorshSerialize};
use thistle_store::{StoreError, StoreExt};

use super::Books;
use crate::fold::tables::HEAD;

const BOOKMARK: &[u8] = b"bookmark";

/// A place in the history and the list of trade, as one run of a reader saw them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Bookmark {
    /// Random, and new for each run.
    pub run: [u8; 16],
    /// An entry's sequence number.
    pub last_entry: u64,
    /// A serial in the list of trade.
    pub last_trade: u64,
}

impl Bookmark {
    /// The place up to which the two stores that hold these are sure to agree.
    pub fn shared_with(self, other: Self) -> Self {
        if self.run != other.run {
            return Self::default();
        }
        let last_entry = self.last_entry.min(other.last_entry);
        Self { last_entry, last_trade: self.last_trade.min(other.last_trade), ..self }
    }
}

impl Books {
    pub fn bookmark(&self) -> Result<Bookmark, StoreError> {
        Ok(self.store.load(HEAD, BOOKMARK)?.unwrap_or_default())
    }

    pub fn set_bookmark(&mut self, bookmark: Bookmark) {
        self.store.save(HEAD, BOOKMARK, &bookmark);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn two_stores_share_only_what_one_run_has_marked_in_both() {
        let mark =
            |run, last_entry, last_trade| Bookmark { run: [run; 16], last_entry, last_trade };
        assert_eq!(mark(1, 5, 9).shared_with(mark(1, 7, 8)), mark(1, 5, 8));
        assert_eq!(mark(1, 5, 9).shared_with(mark(2, 5, 9)), Bookmark::default());
    }
}
