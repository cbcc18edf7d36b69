//! What a member holds at the address of a spent key or of a settled lock.

use borsh::{BorshDeserialize, BorshSerialize};
use thistle_crypto::{Hash, hash};
use thistle_money::{
    Address, BurnProof, Compact, Lock, OneTimeKey, Signed, Spend, Transaction, TxId,
};

/// The first half of a transaction's id, which tells the spends of one key apart.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
#[derive(BorshSerialize, BorshDeserialize)]
pub struct ShortId(pub [u8; 16]);

impl ShortId {
    /// That of `tx`.
    pub fn of(tx: TxId) -> Self {
        Self(std::array::from_fn(|index| tx.0.0[index]))
    }
}

/// What a member knows of a spend beyond its signature.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Mark {
    /// Nothing.
    None,
    /// It is saved, as no other spend of its key can be. Members find this out for tickets' draws,
    /// and up to release 0.2.0 did so for every spend.
    Saved,
    /// Its parents passed. An input names only the first key of the transaction that paid it, which
    /// may sign others, so the mark names that transaction. A genesis coin and a draw need none.
    /// Since release 0.5.0 only those, and settles, get this mark.
    Passed(Option<ShortId>),
    /// The same, where the parents that passed are the settles of that transaction.
    AfterSettles(ShortId),
}

impl Mark {
    /// The saved transaction that paid the key, if the mark names one.
    pub fn parent(self) -> Option<ShortId> {
        match self {
            Self::Passed(parent) => parent,
            Self::AfterSettles(parent) => Some(parent),
            Self::None | Self::Saved => None,
        }
    }

    /// Whether this mark says all that `other` does. A settle shows its own parent saved.
    pub fn implies(self, other: Self) -> bool {
        match (self, other) {
            (Self::Saved, Self::Passed(None)) => true,
            (Self::AfterSettles(parent), Self::Passed(named)) => named == Some(parent),
            _ => self == other,
        }
    }

    /// Whether the holder of this mark has nothing to learn from the holder of `other`.
    pub fn includes(self, other: Self) -> bool {
        let rank = |mark| match mark {
            Self::None => 0,
            Self::Passed(_) => 1,
            Self::AfterSettles(_) => 2,
            Self::Saved => 3,
        };
        rank(self) >= rank(other)
    }
}

/// A spend, in as much detail as is still needed.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Held {
    /// Unmarked. With its witness, so that any member or reader can finish the write.
    Whole(Box<Spend>),
    /// Unmarked. It was copied from a member that has marked it, before enough others said so.
    Bare(Compact),
    /// With [`Mark::Saved`].
    Saved(Compact),
    /// With [`Mark::Passed`].
    Marked(Compact, Option<ShortId>),
    /// With [`Mark::AfterSettles`].
    AfterSettles(Compact, ShortId),
    /// A settle, which has no signature. An unmarked one says nothing, and is held only for others' words.
    Settle {
        /// Its parent's key.
        key: OneTimeKey,
        /// It has [`Mark::Passed`].
        is_marked: bool,
    },
}

impl Held {
    /// The key that signed it, or its parent if it is a settle.
    pub fn key(&self) -> OneTimeKey {
        match self {
            Self::Whole(spend) => spend.key(),
            Self::Bare(compact)
            | Self::Saved(compact)
            | Self::Marked(compact, _)
            | Self::AfterSettles(compact, _) => compact.key(),
            Self::Settle { key, .. } => *key,
        }
    }

    /// Whether it is a settle.
    pub fn is_settle(&self) -> bool {
        matches!(self, Self::Settle { .. })
    }

    /// A signed spend that is held without its witness.
    pub fn as_compact(&self) -> Option<&Compact> {
        match self {
            Self::Whole(_) | Self::Settle { .. } => None,
            Self::Bare(compact)
            | Self::Saved(compact)
            | Self::Marked(compact, _)
            | Self::AfterSettles(compact, _) => Some(compact),
        }
    }

    /// The transaction, if this is the spend of its first input.
    pub fn transaction(&self) -> Option<&Transaction> {
        match self {
            Self::Whole(spend) => spend.transaction(),
            _ => self.as_compact()?.transaction(),
        }
    }

    /// The spend without its witness. `None` for a settle.
    pub fn compact(&self) -> Option<Compact> {
        match self {
            Self::Whole(spend) => Some(spend.compact()),
            _ => self.as_compact().cloned(),
        }
    }

    /// Its mark.
    pub fn mark(&self) -> Mark {
        match self {
            Self::Whole(_) | Self::Bare(_) | Self::Settle { is_marked: false, .. } => Mark::None,
            Self::Saved(_) => Mark::Saved,
            Self::Marked(_, parent) => Mark::Passed(*parent),
            Self::AfterSettles(_, parent) => Mark::AfterSettles(*parent),
            Self::Settle { is_marked: true, .. } => Mark::Passed(None),
        }
    }

    /// The same spend with `mark` in place of its own. A marked spend needs no witness.
    #[must_use]
    pub fn with_mark(self, mark: Mark) -> Self {
        let compact = match self {
            Self::Settle { key, .. } => return Self::Settle { key, is_marked: mark != Mark::None },
            Self::Whole(_) if mark == Mark::None => return self,
            Self::Whole(spend) => spend.compact(),
            Self::Bare(compact)
            | Self::Saved(compact)
            | Self::Marked(compact, _)
            | Self::AfterSettles(compact, _) => compact,
        };
        match mark {
            Mark::None => Self::Bare(compact),
            Mark::Saved => Self::Saved(compact),
            Mark::Passed(parent) => Self::Marked(compact, parent),
            Mark::AfterSettles(parent) => Self::AfterSettles(compact, parent),
        }
    }
}

/// At most two spends of one key, however many it signs. In a reply, all of it is only the
/// sender's word until checked.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Record {
    /// The held spend's transaction. Kept so that a wide one is not hashed again at each read.
    pub tx: TxId,
    /// The spend with the highest mark, and of equals the first one seen.
    pub held: Held,
    /// The key's signature on another transaction, which burns it.
    pub rival: Option<Signed>,
}

impl Record {
    /// The settle of `lock`, unmarked.
    pub fn of_settle(Lock { key, tx }: Lock) -> Self {
        Self { tx, held: Held::Settle { key, is_marked: false }, rival: None }
    }

    /// Where it belongs.
    pub fn address(&self) -> Address {
        let key = self.held.key();
        if self.held.is_settle() { Lock { key, tx: self.tx }.address() } else { key.address() }
    }

    /// Whether the held spend is marked.
    pub fn is_marked(&self) -> bool {
        self.held.mark() != Mark::None
    }

    /// The key's signature on the held spend's transaction. A settle has none.
    pub fn signed(&self) -> Option<Signed> {
        let signature = match &self.held {
            Held::Whole(spend) => spend.signature,
            held => held.as_compact()?.signature(),
        };
        Some(Signed { tx: self.tx, signature })
    }

    /// The proof that the key is burnt, if it is.
    pub fn burn_proof(&self) -> Option<BurnProof> {
        Some(BurnProof { second: self.rival?, key: self.held.key(), first: self.signed()? })
    }

    /// The record in short.
    pub fn state(&self) -> SpendState {
        match self.burn_proof() {
            Some(proof) => SpendState::Burnt(Box::new(proof)),
            None if self.is_marked() => SpendState::Marked(self.tx),
            None => SpendState::Pending,
        }
    }
}

/// All that a parent check needs to know of a record.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum SpendState {
    /// There is no record.
    Absent,
    /// One spend, unmarked.
    Pending,
    /// One spend, marked. A majority that says so shows it saved.
    Marked(TxId),
    /// Two spends, whether or not one is marked.
    Burnt(Box<BurnProof>),
}

/// A marked or burnt record, as a scan lists it.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Scanned {
    /// The key that signed.
    pub key: OneTimeKey,
    /// If this is a settle of that key's spend, the transaction.
    pub settles: Option<TxId>,
    /// The mark of the spend that its record holds.
    pub mark: Mark,
    /// It signed two transactions.
    pub is_burnt: bool,
    /// The digest of that spend, if it is marked, unless the scan is brief.
    pub digest: Option<Hash>,
}

impl Scanned {
    /// How `record` is listed, if it is marked or burnt.
    pub fn of(record: &Record, is_brief: bool) -> Option<Self> {
        let spend = (record.is_marked() && !is_brief).then(|| record.held.compact()).flatten();
        (record.is_marked() || record.rival.is_some()).then(|| Self {
            key: record.held.key(),
            settles: record.held.is_settle().then_some(record.tx),
            mark: record.held.mark(),
            is_burnt: record.rival.is_some(),
            digest: spend.as_ref().map(Self::digest_of),
        })
    }

    /// Covers every byte of `spend`.
    pub fn digest_of(spend: &Compact) -> Hash {
        hash("thistle/scanned", spend)
    }

    /// Where it lies.
    pub fn address(&self) -> Address {
        self.settles.map_or_else(|| self.key.address(), |tx| Lock { key: self.key, tx }.address())
    }
}
