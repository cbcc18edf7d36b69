//! The digests of pages that were lately listed, so that comparing a cell with six neighbours reads it once.
//!
//! An old one is safe to ask with: items only merge upward, so a neighbour that has just its entries has nothing to
//! teach. It would only have the neighbour list its page, so it is not used once the log shows a change there.

use thistle_crypto::{Hash, hash};
use thistle_overlay::Cell;
use thistle_protocol::limits::MAX_PAGE_ENTRIES;
use thistle_protocol::replication::{Entry, Key};
use thistle_protocol::{Recent, position_of};

use super::Records;
use crate::Result;

/// The comparisons with two neighbours may be so many pages apart. Each takes about 270 bytes.
const PAGES: usize = 1792;
/// Looking through so many changes takes a small part of what a listing does.
const MOST_CHANGES: u64 = 8 * MAX_PAGE_ENTRIES as u64;

pub(crate) fn range_digest(entries: &[Entry]) -> Hash {
    hash("thistle/range", &entries)
}

/// A page of this node's entries.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Summary {
    pub digest: Hash,
    pub count: usize,
    /// The key to go on from, unless the cell ends.
    pub through: Option<Key>,
}

type Range = (Cell, Option<Key>, Option<Key>);

/// Each with where the log ended when it was last right.
pub(super) struct Summaries(Recent<Range, (Summary, u64)>);

impl Default for Summaries {
    fn default() -> Self {
        Self(Recent::new(PAGES))
    }
}

impl Summaries {
    pub fn age(&mut self) {
        self.0.age();
    }
}

impl Records {
    /// A page of [`Self::list`], and how many entries had to be read for it.
    pub fn summary(
        &mut self,
        cell: Cell,
        after: Option<Key>,
        until: Option<Key>,
    ) -> Result<(Summary, usize)> {
        let (summary, listed) = match self.unchanged_summary((cell, after, until)) {
            Some(summary) => (summary, 0),
            None => {
                let (entries, through) = self.list(cell, after, until, MAX_PAGE_ENTRIES)?;
                let count = entries.len();
                (Summary { digest: range_digest(&entries), count, through }, count)
            }
        };
        self.summaries.0.insert((cell, after, until), (summary, self.totals.log_end));
        Ok((summary, listed))
    }

    fn unchanged_summary(&self, range @ (cell, after, _): Range) -> Option<Summary> {
        let &(summary, mut read_to) = self.summaries.0.get(&range)?;
        let count = Some(self.totals.log_end - read_to).filter(|count| *count <= MOST_CHANGES)?;
        let is_outside = |Entry { key, .. }: &&Entry| {
            Some(*key) <= after
                || summary.through.is_some_and(|through| *key > through)
                || !cell.contains(position_of(&key.address))
        };
        // They are fewer if a chunk has come since.
        let outside = self.newest_entries(&mut read_to).take_while(is_outside).count();
        (outside as u64 == count).then_some(summary)
    }
}

#[cfg(test)]
mod tests {
    use thistle_money::{Address, NOTE_BYTES, NetworkId, Note};
    use thistle_protocol::inbox::NoteId;
    use thistle_protocol::replication::{Chunk, Kind, Version};
    use thistle_store::MemoryStore;

    use super::*;

    const INBOX: Address = Address(Hash([1; 32]));

    fn id(number: u128) -> NoteId {
        NoteId(number.to_be_bytes())
    }

    fn add(records: &mut Records, number: u128) {
        records.add_note(&INBOX, id(number), Box::new(Note([0; NOTE_BYTES]))).unwrap();
    }

    /// Whether the second page had to be read. Either way its digest is right.
    fn is_read(records: &mut Records) -> bool {
        let after = Some(Key { address: INBOX, kind: Kind::Note(id(1000)) });
        let (summary, listed) = records.summary(Cell::ALL, after, None).unwrap();
        let (entries, through) = records.list(Cell::ALL, after, None, MAX_PAGE_ENTRIES).unwrap();
        assert_eq!((summary.digest, summary.through), (range_digest(&entries), through));
        listed > 0
    }

    #[test]
    fn a_page_is_read_again_only_after_a_change_in_it_a_chunk_or_a_drop() {
        let network = NetworkId(Hash::default());
        let records = &mut Records::open(Box::new(MemoryStore::new()), network).unwrap();
        (0..2000).for_each(|number| add(records, 2 * number));
        assert!(is_read(records) && !is_read(records));
        for (number, is_inside) in [(999, false), (2025, false), (1001, true), (2021, true)] {
            add(records, number);
            assert_eq!(is_read(records), is_inside, "{number}");
        }

        let key = Key { address: INBOX, kind: Kind::Note(id(1003)) };
        records.expect_in_chunk(Entry { key, version: Version::Fixed });
        add(records, 1003);
        let digest = Hash::default();
        records.end_chunk(&Chunk { cell: Cell::ALL, after: None, through: None, digest });
        assert!(is_read(records) && !is_read(records));

        records.purge_items(Cell::ALL, Some(key), 1).unwrap();
        assert!(is_read(records));
    }
}
