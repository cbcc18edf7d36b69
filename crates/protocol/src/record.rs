//! What a member holds at a spent key's address.

use borsh::{BorshDeserialize, BorshSerialize};
use thistle_money::{BurnProof, Compact, OneTimeKey, Signed, Spend, Transaction, TxId};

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
    Passed(Option<ShortId>),
}

impl Mark {
    /// Whether the holder of this mark has nothing to learn from the holder of `other`.
    pub fn includes(self, other: Self) -> bool {
        let rank = |mark| match mark {
            Self::None => 0,
            Self::Passed(_) => 1,
            Self::Saved => 2,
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
}

impl Held {
    /// The key that signed.
    pub fn key(&self) -> OneTimeKey {
        match self {
            Self::Whole(spend) => spend.key(),
            Self::Bare(compact) | Self::Saved(compact) | Self::Marked(compact, _) => compact.key(),
        }
    }

    /// The transaction, if this is the spend of its first input.
    pub fn transaction(&self) -> Option<&Transaction> {
        match self {
            Self::Whole(spend) => spend.transaction(),
            Self::Bare(compact) | Self::Saved(compact) | Self::Marked(compact, _) => {
                compact.transaction()
            }
        }
    }

    /// The spend without its witness.
    pub fn compact(&self) -> Compact {
        match self {
            Self::Whole(spend) => spend.compact(),
            Self::Bare(compact) | Self::Saved(compact) | Self::Marked(compact, _) => {
                compact.clone()
            }
        }
    }

    /// Its mark.
    pub fn mark(&self) -> Mark {
        match self {
            Self::Whole(_) | Self::Bare(_) => Mark::None,
            Self::Saved(_) => Mark::Saved,
            Self::Marked(_, parent) => Mark::Passed(*parent),
        }
    }

    /// The same spend with `mark` in place of its own. A marked spend needs no witness.
    #[must_use]
    pub fn with_mark(self, mark: Mark) -> Self {
        let compact = match self {
            Self::Whole(_) if mark == Mark::None => return self,
            Self::Whole(spend) => spend.compact(),
            Self::Bare(compact) | Self::Saved(compact) | Self::Marked(compact, _) => compact,
        };
        match mark {
            Mark::None => Self::Bare(compact),
            Mark::Saved => Self::Saved(compact),
            Mark::Passed(parent) => Self::Marked(compact, parent),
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
    /// Whether the held spend is marked.
    pub fn is_marked(&self) -> bool {
        self.held.mark() != Mark::None
    }

    /// The key's signature on the held spend's transaction.
    pub fn signed(&self) -> Signed {
        let signature = match &self.held {
            Held::Whole(spend) => spend.signature,
            Held::Bare(compact) | Held::Saved(compact) | Held::Marked(compact, _) => {
                compact.signature()
            }
        };
        Signed { tx: self.tx, signature }
    }

    /// The proof that the key is burnt, if it is.
    pub fn burn_proof(&self) -> Option<BurnProof> {
        self.rival.map(|second| BurnProof { key: self.held.key(), first: self.signed(), second })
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
    /// The mark of the spend that its record holds.
    pub mark: Mark,
    /// It signed two transactions.
    pub is_burnt: bool,
    /// That spend, if it is marked, unless the scan is brief.
    pub spend: Option<Compact>,
}
