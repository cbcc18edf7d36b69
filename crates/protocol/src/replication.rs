//! How one node copies what a neighbour holds.
//!
//! Each node logs its changes. A neighbour follows that log from a cursor, and compares a cell
//! range by range only the first time. Either way it sees short entries, and fetches what it lacks.
//! One that lacks most of a cell takes it in chunks, from all of its group at once.

use std::collections::BTreeSet;

use borsh::{BorshDeserialize, BorshSerialize};
use thistle_crypto::{Hash, PublicKey, hash};
use thistle_money::{Address, Note, TxId};
use thistle_overlay::{Cell, Position, Stage};
use thistle_ticket::Admission;

use crate::inbox::{Clearance, NoteId};
use crate::limits::MAX_PAGE_ENTRIES;
use crate::slot::{Ballot, Slot};
use crate::{Held, Mark, Record, ShortId};

/// Which of the things at one address is meant.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
#[derive(BorshSerialize, BorshDeserialize)]
pub enum Kind {
    /// The spend record.
    Spend,
    /// The slot.
    Slot,
    /// A note in the inbox.
    Note(NoteId),
    /// A clearance of the inbox.
    Clearance(NoteId),
    /// The admission of the draw whose id starts with these bytes.
    Admission([u8; 16]),
    /// A further marked spend of a burnt key. To ask for it is to ask for that spend, wherever it is held.
    Marked(ShortId),
    /// The [`Word`] whose hash starts with these bytes.
    Word([u8; 16]),
}

impl Kind {
    /// No item at an address sorts above this.
    pub const LAST: Self = Self::Word([u8::MAX; 16]);
}

/// Names a replicated item. Its encoding sorts as it does.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
#[derive(BorshSerialize, BorshDeserialize)]
pub struct Key {
    /// Where it lies.
    pub address: Address,
    /// What it is.
    pub kind: Kind,
}

impl Key {
    /// Where the admission of `draw` is kept. With the draw in its name, one that proves
    /// itself for a draw that was never saved cannot take the true one's place.
    pub fn of_admission(address: Address, draw: TxId) -> Self {
        Self { address, kind: Kind::Admission(ShortId::of(draw).0) }
    }
}

/// Says that a node has claimed a mark. It never counts towards one, and keeps its holder from denying
/// the spend too soon.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Word {
    /// The spend's transaction.
    pub tx: ShortId,
    /// The node.
    pub speaker: PublicKey,
}

impl Word {
    /// Where it is kept, for the spend at `address`.
    pub fn key(&self, address: Address) -> Key {
        Key { address, kind: Kind::Word(ShortId::of(TxId(hash("thistle/word", self))).0) }
    }
}

/// Anything that a group holds. All but a mark proves itself or is harmless.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Item {
    /// A spend record.
    Spend(Record),
    /// A slot.
    Slot(Slot),
    /// A note.
    Note(Box<Note>),
    /// A clearance.
    Clearance(Clearance),
    /// A ticket's opened draw.
    Admission(Box<Admission>),
    /// A word for a mark that its holder lacks.
    Word(Word),
}

/// How much of a spend a record holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum Detail {
    /// The key's signature. A liar can strip any spend to this, and it still verifies.
    Signature,
    /// The whole transaction too.
    Transaction,
}

/// How far an item has come.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Version {
    /// A spend record.
    Spend(SpendVersion),
    /// A slot's ballots.
    Slot {
        /// Its highest of all.
        highest: Option<Ballot>,
        /// That of its value.
        accepted: Option<Ballot>,
    },
    /// A note, a clearance or an admission, which never changes.
    Fixed,
    /// All of a word. Its holder drops it on getting the mark, so it could not always be fetched.
    Word(Word),
}

/// How far a spend record has come.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SpendVersion {
    /// The held spend's transaction.
    pub tx: TxId,
    /// How much of it is held.
    pub detail: Detail,
    /// Its witness is held, so its write can be finished.
    pub has_witness: bool,
    /// Its mark.
    pub mark: Mark,
    /// The key has signed another too.
    pub is_burnt: bool,
}

impl SpendVersion {
    /// The version of `record`.
    pub fn of(record: &Record) -> Self {
        let is_lead = record.held.transaction().is_some();
        Self {
            tx: record.tx,
            detail: if is_lead { Detail::Transaction } else { Detail::Signature },
            has_witness: matches!(record.held, Held::Whole(_)),
            mark: record.held.mark(),
            is_burnt: record.rival.is_some(),
        }
    }

    /// Whether it is marked.
    pub fn is_marked(&self) -> bool {
        self.mark != Mark::None
    }

    /// Whether the holder of this version has nothing to learn from the holder of `other`.
    pub fn includes(self, other: Self) -> bool {
        if self.tx != other.tx {
            return self.is_burnt && !other.is_marked();
        }
        let needs_witness = other.has_witness && !self.is_marked() && !self.is_burnt;
        self.detail >= other.detail
            && (self.has_witness || !needs_witness)
            && self.is_burnt >= other.is_burnt
            && self.mark.includes(other.mark)
    }
}

impl Version {
    /// The version of a spend record, if this is one.
    pub fn spend(self) -> Option<SpendVersion> {
        match self {
            Self::Spend(version) => Some(version),
            _ => None,
        }
    }

    /// Whether the holder of this version has nothing to learn from the holder of `other`.
    pub fn includes(self, other: Self) -> bool {
        match (self, other) {
            (Self::Spend(mine), Self::Spend(theirs)) => mine.includes(theirs),
            (Self::Slot { highest, accepted }, Self::Slot { highest: top, accepted: value }) => {
                highest >= top && accepted >= value
            }
            _ => self == other,
        }
    }
}

impl Item {
    /// How far this item has come.
    pub fn version(&self) -> Version {
        match self {
            Self::Spend(record) => Version::Spend(SpendVersion::of(record)),
            Self::Slot(slot) => {
                Version::Slot { highest: slot.highest(), accepted: slot.accepted_ballot() }
            }
            Self::Note(_) | Self::Clearance(_) | Self::Admission(_) => Version::Fixed,
            Self::Word(word) => Version::Word(*word),
        }
    }
}

/// An item in short.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Entry {
    /// Its name.
    pub key: Key,
    /// Its version.
    pub version: Version,
}

impl Entry {
    /// Stands for all of it.
    pub fn digest(&self) -> Hash {
        hash("thistle/entry", self)
    }
}

/// Makes one reader's tags. Whoever lacks it cannot aim two entries at one tag.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Salt(pub u64);

impl Salt {
    /// Names the entry with `digest` among those that the reader has lately held.
    pub fn tag(self, digest: &Hash) -> u32 {
        (Position::of(digest).0.wrapping_mul(self.0 | 1) >> 32) as u32
    }
}

/// Entries in 4 bytes each. A tag only finds an entry, and the digest proves that it is the right one.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Tagged {
    /// By the reader's [`Salt`].
    pub tags: Vec<u32>,
    /// Of the entries' digests, in the same order.
    pub digest: Hash,
}

impl Tagged {
    /// Names the entries that have `digests`.
    pub fn of(salt: Salt, digests: &[Hash]) -> Self {
        let tags = digests.iter().map(|digest| salt.tag(digest)).collect();
        Self { tags, digest: hash("thistle/tagged", digests) }
    }
}

/// A place in one node's log.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Cursor {
    /// Names the log. It changes when the node's disk turns out empty or old.
    pub log: u64,
    /// How many entries lie before this place.
    pub entries: u64,
}

/// Names all the items that a node holds in one range.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Chunk {
    /// Only items in this cell.
    pub cell: Cell,
    /// The range starts above this key, or with the cell.
    pub after: Option<Key>,
    /// It ends at this key, or with the cell.
    pub through: Option<Key>,
    /// Of the items' bytes.
    pub digest: Hash,
}

impl Chunk {
    /// The digest of `items`, which is each [`Key`] and the row in which nodes store its [`Item`], back to back.
    pub fn digest_of(items: &[u8]) -> Hash {
        hash("thistle/chunk", items)
    }
}

/// A question from one node to a neighbour, or its answer.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Message {
    /// A question, with an unpredictable id.
    Query(u64, Query),
    /// An answer.
    Answer {
        /// The question's id.
        id: u64,
        /// Names the sender's log. A new disk cannot make good what the old one listed.
        log: u64,
        /// How many times the sender has dropped released records. What it reported before a
        /// drop can no longer be made good by copying from it.
        drops: u64,
        /// The answer itself.
        body: Answer,
    },
    /// The sender's log has a burn, or half of a conflict, so read it now.
    Changed,
}

/// What a neighbour can be asked.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Query {
    /// Gets [`Answer::Tail`], or [`Answer::Start`] if the log does not reach back to the cursor.
    Tail {
        /// Where to go on from.
        after: Option<Cursor>,
        /// Only entries in these cells.
        cells: Vec<Cell>,
        /// Include the newest entries too, although most of them are on their way to the asker.
        is_urgent: bool,
        /// Once the log is read to its end, send the next pages unasked, every few seconds.
        wants_feed: bool,
    },
    /// Compares a range. Gets [`Answer::Range`].
    Range {
        /// Only entries in this cell.
        cell: Cell,
        /// The range starts above this key, or with the cell.
        after: Option<Key>,
        /// It ends at this key, or with the cell.
        until: Option<Key>,
        /// Of the asker's own entries in the range.
        digest: Hash,
    },
    /// Gets [`Answer::Items`].
    Fetch(Vec<Key>),
    /// Asks about spends, to hear who else marks them. Gets [`Answer::Versions`].
    Describe(Vec<(Address, ShortId)>),
    /// Gets [`Answer::Chunk`]. Nodes that hold the same items end a chunk at the same key.
    Chunk {
        /// Only items in this cell.
        cell: Cell,
        /// The chunk starts above this key, or with the cell.
        after: Option<Key>,
        /// Send the items too, and not only their digest.
        wants_items: bool,
    },
    /// Unmarked spends and burns that the asker copied without answering for them. Gets [`Answer::Kept`].
    Keep(Vec<Record>),
    /// Asks whether spends can have been saved in earlier views. Gets [`Answer::Recalled`].
    Recall(Vec<Question>),
    /// From level 2: as [`Self::Tail`], but it may get [`Answer::Brief`].
    Brief {
        /// Where to go on from.
        after: Cursor,
        /// Only entries in these cells.
        cells: Vec<Cell>,
        /// As in [`Self::Tail`].
        is_urgent: bool,
        /// As in [`Self::Tail`].
        wants_feed: bool,
        /// Clients write to the asker too in these cells, so a tag will do for any but the newest entries.
        served: Vec<Cell>,
        /// For the tags.
        salt: Salt,
    },
    /// From level 2: the page of an [`Answer::Brief`] again, since the asker lacks some of its tags. Gets [`Answer::Tail`].
    Rest {
        /// Where the page began.
        after: Cursor,
        /// How many entries lay before its end.
        until: u64,
        /// Only entries in these cells.
        cells: Vec<Cell>,
        /// What to leave out, if its digest is right.
        held: Tagged,
        /// For the tags.
        salt: Salt,
    },
}

/// Whether one spend can have been saved before the asker's view.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Question {
    /// The spend.
    pub spend: (Address, ShortId),
    /// The digest of that view.
    pub view: Hash,
    /// That of the latest before which the asker knows it not to have been saved.
    pub unsaved_before: Option<Hash>,
}

/// What a node knows of one spend's past. It has the asker's view, so it speaks in no earlier one again.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Recollection {
    /// It has marked the spend.
    pub is_marked: bool,
    /// It has not been released since it was last sealed there, and so has dropped nothing.
    pub is_custodian: bool,
    /// The digest of the latest view before which it knows the spend not to have been saved.
    pub unsaved_before: Option<Hash>,
    /// The speakers of the words that it holds.
    pub speakers: Vec<PublicKey>,
    /// The first groups that it has had since the question's earlier view. The asker may have missed them.
    pub groups: Vec<Vec<(Position, Stage)>>,
    /// How far it has come towards a later ruling.
    pub shortlist: Option<Shortlist>,
}

/// Who must yet be heard before a spend can be ruled out.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Shortlist {
    /// The digest of a view.
    pub view: Hash,
    /// If the spend was saved before that, then `f+1` honest markers lie in one of these.
    pub sets: Vec<BTreeSet<(Position, Stage)>>,
    /// Those of their members that may still hold a mark. Any other marker has left its word.
    pub unheard: BTreeSet<(Position, Stage)>,
}

/// What a neighbour can answer.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Answer {
    /// The log's end. Follow it from here, and compare ranges for all that came before.
    Start(Cursor),
    /// A page of the log.
    Tail {
        /// Its entries in the cells asked for.
        entries: Vec<Entry>,
        /// The chunks that the sender took there. Each stands for the entries of its items.
        chunks: Vec<Chunk>,
        /// Where it ends.
        end: Cursor,
        /// The page was full, so ask again at once.
        more: bool,
    },
    /// The start of a range.
    Range {
        /// The sender's entries there, unless the digests are equal, and its next one above.
        entries: Vec<Entry>,
        /// The sender holds nothing else up to and including this key. `None` ends the cell.
        through: Option<Key>,
    },
    /// The first of the items asked for, as many as fit, with `None` for any that is gone. A slot
    /// that a spend has replaced since it was listed is answered with that spend.
    Items(
        #[borsh(deserialize_with = "crate::bounded::first::<MAX_PAGE_ENTRIES, _>")]
        Vec<Option<Item>>,
    ),
    /// For each spend asked about, its version, or else that of its key's record.
    Versions(
        #[borsh(deserialize_with = "crate::bounded::first::<MAX_PAGE_ENTRIES, _>")]
        Vec<Option<SpendVersion>>,
    ),
    /// The sender's next chunk.
    Chunk {
        /// Its name.
        chunk: Chunk,
        /// Its items as in [`Chunk::digest_of`], if they were wanted.
        items: Option<Vec<u8>>,
    },
    /// Where the sender is sealed, and has taken in what was offered. It stores only so many spends of unknown keys.
    Kept(Vec<Address>),
    /// What the sender knows of the spends asked about.
    Recalled {
        /// The first incarnation of its disk. It knows nothing of the marks that earlier ones gave.
        since: Option<Stage>,
        /// `None` where it has another view than the asker.
        #[borsh(deserialize_with = "crate::bounded::first::<MAX_PAGE_ENTRIES, _>")]
        spends: Vec<Option<Recollection>>,
    },
    /// From level 2: as [`Self::Tail`], with tags for the entries that the asker most likely holds.
    Brief {
        /// Those.
        tagged: Tagged,
        /// The other entries.
        entries: Vec<Entry>,
        /// As in [`Self::Tail`].
        chunks: Vec<Chunk>,
        /// Where it ends.
        end: Cursor,
        /// The page was full, so ask again at once.
        more: bool,
    },
}
