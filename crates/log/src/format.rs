//! What heads and pages hold, and their encoding.

use borsh::{BorshDeserialize, BorshSerialize};
use thistle_crypto::{Hash, hash};
use thistle_protocol::limits::MAX_SLOT_VALUE_BYTES;

use crate::{Error, MAX_ENTRY_BYTES};

const VERSION: u8 = 1;
/// Lengths are rounded up to this, so that they say little of what was written.
const PADDING_BYTES: usize = 256;
/// The most bytes of items in a head that is sent whole. With its links, a head stays under 8 KiB.
pub(crate) const MAX_TAIL_BYTES: usize = 5 * 1024;
/// A longer entry is stored in pieces, before its copy takes a turn.
pub(crate) const MAX_INLINE_BYTES: usize = 4 * 1024;
/// The most bytes of items in a page, and of an entry in a piece. A lossy link still carries that.
pub(crate) const MAX_PAGE_BYTES: usize = 32 * 1024;

const _: () = assert!(MAX_INLINE_BYTES < MAX_TAIL_BYTES);
const _: () = assert!(2 * MAX_PAGE_BYTES <= MAX_SLOT_VALUE_BYTES);
const _: () = assert!(MAX_ENTRY_BYTES / MAX_PAGE_BYTES * size_of::<Name>() < MAX_PAGE_BYTES);

/// A keyed hash of a page or a piece. It leads to the slots, and proves what they give.
pub(crate) type Name = [u8; 16];

/// A point in the log, and a digest of all before it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Mark {
    pub entries: u64,
    digest: Hash,
}

impl Mark {
    pub fn after<'a>(self, items: impl IntoIterator<Item = &'a Item>) -> Self {
        items.into_iter().fold(self, |mark, item| Self {
            entries: mark.entries.saturating_add(1),
            digest: hash("thistle/log-mark", &(mark.digest, item)),
        })
    }
}

/// An entry as a head or a page holds it.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) enum Item {
    Inline(Vec<u8>),
    Pieces(Vec<Name>),
}

impl Item {
    pub fn encoded_bytes(&self) -> usize {
        borsh::object_length(self).expect("an item is far shorter than 4 GiB")
    }
}

/// An item with its pieces.
#[derive(Clone)]
pub(crate) struct Entry {
    pub item: Item,
    /// Empty if the item is inline.
    pub joined: Vec<u8>,
}

impl Entry {
    pub fn into_bytes(self) -> Vec<u8> {
        match self.item {
            Item::Inline(bytes) => bytes,
            Item::Pieces(_) => self.joined,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Link {
    pub name: Name,
    /// The length of the log up to the page's last entry, so that a reader can skip what it has.
    pub end: u64,
    /// The page's size, so that a reader asks for no more than its link carries.
    pub bytes: u32,
}

/// A stretch of the log: all that the linked pages lead to, in order, and then the items.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Page {
    pub links: Vec<Link>,
    /// Where the items begin.
    pub start: Mark,
    pub items: Vec<Item>,
}

impl Page {
    pub fn end(&self) -> u64 {
        self.start.entries.saturating_add(self.items.len() as u64)
    }
}

/// How far a leader is with its turn. Those who wait go by it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) enum Stage {
    /// It has yet to write what it came for.
    #[default]
    Starting,
    /// Those who wait are to bid in this term. If each went by its clock, one that heard the news just
    /// after a second's end would outbid one that had waited longer.
    Working { next_term: u32 },
    /// It has nothing more to write, and its count covers all but facts.
    Resting,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Head {
    pub stage: Stage,
    /// How many of this head's own entries its writer knew to be decided.
    pub decided: u64,
    /// How many pages the tail leads to.
    pub pages: u64,
    /// The whole log.
    pub tail: Page,
}

pub(crate) fn encode(value: &impl BorshSerialize) -> Vec<u8> {
    encode_to(PADDING_BYTES, value)
}

pub(crate) fn encode_to(padding_bytes: usize, value: &impl BorshSerialize) -> Vec<u8> {
    let mut bytes = borsh::to_vec(&(VERSION, value)).expect("writing to memory cannot fail");
    bytes.resize(bytes.len().next_multiple_of(padding_bytes), 0);
    bytes
}

/// Decodes what the owner is known to have written.
pub(crate) fn decode<T: BorshDeserialize>(bytes: &[u8]) -> Result<T, Error> {
    let [VERSION, rest @ ..] = bytes else { return Err(Error::NewerFormat) };
    T::deserialize(&mut &*rest).map_err(|_| Error::NewerFormat)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_encoding_of_a_head_is_pinned() {
        let items = vec![Item::Inline(vec![0xaa, 0xbb]), Item::Pieces(vec![[0xcc; 16]])];
        let links = vec![Link { name: [0xdd; 16], end: 2, bytes: 1024 }];
        let tail = Page { links, start: Mark::default().after(&items), items };
        let head = Head { stage: Stage::Resting, decided: 3, pages: 1, tail };
        let expected = concat!(
            "01 02 0300000000000000 0100000000000000",
            "01000000 dddddddddddddddddddddddddddddddd 0200000000000000 00040000",
            "0200000000000000 037f7c3e4c7a2ddd6b8c31d9ea9954df06c60cdab685015018a4e289a5c752c8",
            "02000000 00 02000000 aabb 01 01000000 cccccccccccccccccccccccccccccccc",
        );
        let bytes = encode(&head);
        assert_eq!(hex::encode(&bytes), format!("{:0<512}", expected.replace(' ', "")));
        assert_eq!(decode(&bytes), Ok(head));
    }

    #[test]
    fn bytes_that_are_cut_short_or_of_another_version_are_an_error() {
        for bytes in [&[][..], &[VERSION], &[VERSION, 9], &[VERSION + 1; 256]] {
            assert_eq!(decode::<Head>(bytes), Err(Error::NewerFormat));
        }
    }
}
