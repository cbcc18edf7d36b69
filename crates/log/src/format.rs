//! What heads and pages hold, and their encoding.

use borsh::{BorshDeserialize, BorshSerialize};
use thistle_crypto::{Hash, hash};
use thistle_protocol::limits::MAX_SLOT_VALUE_BYTES;

use crate::{Error, MAX_ENTRY_BYTES};

const VERSION: u8 = 1;
/// Lengths are rounded up to this, so that they say little of what was written.
const PADDING_BYTES: usize = 256;
/// The most bytes of items in a head. With its links, a head stays under 8 KiB.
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
    Working,
    /// It has nothing more to write.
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
    let mut bytes = borsh::to_vec(&(VERSION, value)).expect("writing to memory cannot fail");
    bytes.resize(bytes.len().next_multiple_of(PADDING_BYTES), 0);
    bytes
}

/// Decodes what the owner is known to have written.
pub(crate) fn decode<T: BorshDeserialize>(bytes: &[u8]) -> Result<T, Error> {
    let [VERSION, rest @ ..] = bytes else { return Err(Error::NewerFormat) };
    T::deserialize(&mut &*rest).map_err(|_| Error::NewerFormat)
}
