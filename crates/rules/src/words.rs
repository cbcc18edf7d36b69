//! What a group says of one spend, and when that shows it saved.

use thistle_crypto::PublicKey;
use thistle_money::{Address, TxId};
use thistle_overlay::{Group, GroupId, Quorum};
use thistle_protocol::{Held, Record, SpendState};

/// One member's word on a spend.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Word {
    /// It has no spend of the key.
    Absent,
    /// It has one, and does not speak for it.
    Unmarked,
    /// It speaks for another transaction.
    Other,
    /// It speaks for this one.
    Vouches,
}

impl Word {
    /// The word on `tx` of a member that shows `state`.
    pub fn of(state: &SpendState, tx: TxId) -> Self {
        match state {
            SpendState::Absent => Self::Absent,
            SpendState::Pending | SpendState::Burnt(_) => Self::Unmarked,
            SpendState::Marked(marked) if *marked == tx => Self::Vouches,
            SpendState::Marked(_) => Self::Other,
        }
    }

    /// The same for a ticket's draw, which a later rival must not void. A mark beside a rival still
    /// counts for nothing, since both may be marked. But only one can be known to be saved.
    pub fn of_draw(record: Option<&Record>, tx: TxId) -> Self {
        match record {
            Some(Record { held: Held::Saved(_), tx: saved, .. }) => {
                Self::of(&SpendState::Marked(*saved), tx)
            }
            _ => Self::of(&record.map_or(SpendState::Absent, Record::state), tx),
        }
    }

    /// The word on whether a draw key is void, of a member that does not abstain. It vouches if it has
    /// marked no draw, and holds the `waiver` or a burn, so that it never will speak for one.
    pub fn of_waiver(record: Option<&Record>, waiver: TxId) -> Self {
        match record {
            None => Self::Absent,
            Some(record) if record.is_marked() => Self::Unmarked,
            Some(record) if record.tx == waiver || record.rival.is_some() => Self::Vouches,
            Some(_) => Self::Unmarked,
        }
    }
}

/// How a spend stands, from good to hopeless.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Finding {
    /// A majority of one group speaks for it.
    Saved(Vouched),
    /// A majority has no spend of the key.
    Missing,
    /// A majority does not speak for it.
    Unsaved,
    /// No majority has answered.
    Unreachable,
    /// An honest member speaks for another spend of the key.
    Unrelated,
    /// The key signed twice.
    Burnt,
}

/// Proof that a spend is saved, or that a waiver's key is void.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Vouched {
    pub(crate) address: Address,
    pub(crate) tx: TxId,
}

impl Vouched {
    /// Where the spend lies.
    pub fn address(&self) -> Address {
        self.address
    }

    /// Its transaction.
    pub fn tx(&self) -> TxId {
        self.tx
    }
}

/// The words on one spend, each with the group that its speaker named.
pub struct Words {
    address: Address,
    tx: TxId,
    words: Vec<(PublicKey, GroupId, Word)>,
}

impl Words {
    /// None yet, on the spend of `tx` at `address`.
    pub fn new(address: Address, tx: TxId, quorum: Quorum) -> Self {
        Self { address, tx, words: Vec::with_capacity(quorum.size()) }
    }

    /// Takes a word from a member of one of the `known` groups. One that names another group is
    /// kept, one for each member, and counts if that group becomes known.
    pub fn hear(&mut self, known: &[Group], from: PublicKey, named: GroupId, word: Word) {
        let same = self.words.iter().find(|(key, earlier, _)| (*key, *earlier) == (from, named));
        let word = same.map_or(word, |(.., said)| word.max(*said));
        let is_other = |earlier: GroupId| !earlier.is_name_of(named);
        let stays = |earlier| is_other(earlier) && known.iter().any(|it| it.is_named(earlier));
        self.words.retain(|(key, earlier, _)| *key != from || stays(*earlier));
        self.words.push((from, named, word));
    }

    /// Whether `member` has vouched for the whole of `group`.
    pub fn has_vouched(&self, member: PublicKey, group: &Group) -> bool {
        self.words.contains(&(member, group.id(), Word::Vouches))
    }

    /// What the words show in `group`, which the caller must know by other means.
    pub fn finding(&self, quorum: Quorum, group: &Group) -> Option<Finding> {
        let count = |counts: fn(Word) -> bool| {
            let words = self.words.iter().filter(move |(.., word)| counts(*word));
            group.count_together(words.map(|(key, named, _)| (key, *named)))
        };
        if count(|word| word == Word::Vouches) >= quorum.majority() {
            Some(Finding::Saved(Vouched { address: self.address, tx: self.tx }))
        } else if count(|word| word == Word::Other) >= quorum.witnesses() {
            Some(Finding::Unrelated)
        } else if count(|word| word != Word::Vouches) < quorum.majority() {
            // A saved spend has `f+1` honest marks, so a majority cannot deny it.
            None
        } else if count(|word| word != Word::Absent) > 0 {
            Some(Finding::Unsaved)
        } else {
            Some(Finding::Missing)
        }
    }

    /// How many words there are, in all groups.
    pub fn count(&self) -> usize {
        self.words.len()
    }
}
