//! What an entry of the log can say.
//!
//! These encodings stay in the overlay for ever: add variants at the end, and change nothing.

use borsh::{BorshDeserialize, BorshSerialize};
use thistle_crypto::{Hash, PublicKey, Signature};
use thistle_money::{Amount, Input, Note, OneTimeKey, TxId};
use thistle_store::StoreError;
use thistle_store::short::{List, Number, Text};

use super::income::Income;
use super::signed::Signed;
use super::tight::TightPlan;
use crate::WalletError;
use crate::books::Books;
use crate::fold::{old, payout};
use crate::order::{Life, Remark, Stop};
use crate::plan::{Built, Plan};

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub enum Record {
    /// If it counts, any copy with the seed signs it, and its coins and ids are used for good.
    Intent(Intent),
    /// No copy need finish this intent: it is final and its notes are stored, or it is burnt.
    Ended {
        transaction: TxId,
        is_burnt: bool,
    },
    /// Ends the life that the id has here, or `life` if that is later, unless an intent has the id.
    Stopped {
        id: Text,
        life: Life,
        stop: Stop,
        /// The log takes equal entries for one, and another copy's may be older than this one's call.
        nonce: [u8; 8],
    },
    /// A payment is final, so its note may be cleared.
    Received(Income),
    /// A note that is in no inbox, and may yet bring money.
    Parked {
        address_number: u32,
        note: Box<Note>,
        since_unix_ms: u64,
    },
    /// The parked claim with this id has ended.
    Dropped(Hash),
    /// This address is given out, by the first writer to say so.
    Address {
        number: u32,
        nonce: [u8; 16],
    },
    /// An application's name and value. The first for a name holds.
    Attached {
        name: Text,
        value: List<u8>,
    },
    /// Other software has signed with this coin's key.
    Lost {
        coin: Input,
        unix_ms: u64,
    },
    Payout(payout::Record),
    /// What an earlier release left.
    Old(old::Record),
    /// Every copy runs release 0.7.0 or later. See `Wallet::upgrade`.
    Fence,
    /// The log goes on under this key, which desks have.
    Moved(PublicKey),
    /// After the move: the entry of a record that [asks for signatures](Record::asks_for_signatures), and the seed's
    /// word for it.
    Approved {
        entry: List<u8>,
        signature: Signature,
    },
    /// Transactions that were signed elsewhere. They count together or not at all.
    Signed(Signed),
    /// So many days since 1970 are closed, and every copy runs release 0.8.0 or later.
    Closed {
        days: u32,
    },
}

impl Record {
    /// Whether a reader has all the use of it while it is open. A sale's place in the log bears on its invoice.
    pub fn is_fact(&self) -> bool {
        match self {
            Self::Ended { is_burnt, .. } => !is_burnt,
            Self::Received(income) => income.is_plain(),
            _ => false,
        }
    }

    /// Whether a copy with the seed signs a transaction if this counts.
    pub fn asks_for_signatures(&self) -> bool {
        matches!(self, Self::Intent(_) | Self::Old(old::Record::Intent { .. }))
    }

    /// The key that the entry names, if it is a [`Record::Moved`].
    pub fn key_in(entry: &[u8]) -> Option<PublicKey> {
        let is_as_long = entry.len() == 1 + size_of::<PublicKey>();
        match is_as_long.then(|| Self::decode(entry))? {
            Ok(Self::Moved(key)) => Some(key),
            _ => None,
        }
    }

    pub fn encode(&self) -> Vec<u8> {
        borsh::to_vec(self).expect("memory takes any encoding")
    }

    /// Only the wallet's own keys can have written an entry, so one that we cannot read is from the future.
    pub fn decode(entry: &[u8]) -> Result<Self, WalletError> {
        borsh::from_slice(entry).map_err(|_| WalletError::NewerFormat)
    }
}

// The flags of a remark.
const IS_GIVEN: u32 = 1;
const IS_ALL: u32 = 2;
// The flags of the whole intent.
const FOLLOWS_INCOME: u32 = 1;
const HAS_SUM: u32 = 2;
/// Each number of a sum is written in parts of so many bits, behind a 1, so that no size shows an amount.
const PART_BITS: u32 = 22;
const PARTS: u32 = u64::BITS.div_ceil(PART_BITS);

/// What the wallet had at one moment, by a copy that was up to date.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Sum {
    /// So many entries were decided before it.
    pub log_length: u64,
    /// What was spendable, pending and frozen.
    pub amounts: [Amount; 3],
}

/// A transaction that a copy wants to make.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct Intent {
    plan: TightPlan,
    /// A copy that builds another transaction from the plan must not sign.
    pub transaction: TxId,
    /// The life of each order that has an id. Their remarks may follow, then the intent's flags, where
    /// release 0.5.0 does not look, and then a sum, where 0.6.0 does not.
    numbers: List<Number<u32>>,
}

impl Intent {
    pub fn new(built: &Built, lives: impl IntoIterator<Item = Life>) -> Self {
        let plan = TightPlan::new(&built.plan).expect("a new plan has counters, and adds up");
        Self {
            plan: plan.without_items(),
            transaction: built.id(),
            numbers: lives.into_iter().map(|life| Number(life.number())).collect(),
        }
    }

    /// Whether [`Intent::new`] takes this plan.
    pub fn can_hold(plan: &Plan) -> bool {
        TightPlan::new(plan).is_some()
    }

    /// The `books` have the lines of the items that it names.
    pub fn plan(&self, books: &Books) -> Result<Option<Plan>, StoreError> {
        Ok(self.plan.clone().with_items(books)?.plan())
    }

    /// The keys of those that it spends.
    pub fn coins(&self) -> impl Iterator<Item = &OneTimeKey> {
        self.plan.inputs().iter().map(|input| &input.key)
    }

    /// Whether it pays only the wallet itself.
    pub fn is_merge(&self) -> bool {
        !self.plan.has_orders()
    }

    pub fn has_id(&self, id: &str) -> bool {
        self.plan.has_id(id)
    }

    /// Adds one for each order that has an id.
    pub fn with_remarks(mut self, remarks: &[Option<Remark>]) -> Self {
        for remark in remarks {
            let flags = remark.map_or(0, |it| if it.is_all { IS_ALL } else { IS_GIVEN });
            self.numbers.0.push(Number(flags));
        }
        self
    }

    /// Goes after the remarks.
    pub fn with_sum(mut self, sum: Option<Sum>) -> Self {
        if let Some(Sum { log_length, amounts }) = sum {
            self.numbers.0.push(Number(HAS_SUM));
            for number in std::iter::once(log_length).chain(amounts.map(|it| it.0)) {
                let part = |at| (number >> (at * PART_BITS)) as u32 % (1 << PART_BITS);
                self.numbers.0.extend((0..PARTS).map(|at| Number(1 << PART_BITS | part(at))));
            }
        }
        self
    }

    /// What follows the flags, if they have this one.
    fn after_flag(&self, plan: &Plan, flag: u32) -> Option<&[Number<u32>]> {
        let (Number(flags), rest) = self.numbers.0.get(2 * plan.ids().count()..)?.split_first()?;
        (flags & flag != 0).then_some(rest)
    }

    pub fn sum(&self, plan: &Plan) -> Option<Sum> {
        let add =
            |sum, Number(part): &Number<u32>| sum << PART_BITS | u64::from(part % (1 << PART_BITS));
        let parts = self.after_flag(plan, HAS_SUM)?.chunks_exact(PARTS as usize);
        let mut numbers = parts.map(|parts| parts.iter().rfold(0, add));
        let log_length = numbers.next()?;
        let amounts = [numbers.next()?, numbers.next()?, numbers.next()?].map(Amount);
        Some(Sum { log_length, amounts })
    }

    /// Whether earlier entries have all the income that was final when its orders were made. Only release 0.6.0
    /// has orders wait for that.
    pub fn follows_income(&self, plan: &Plan) -> bool {
        self.after_flag(plan, FOLLOWS_INCOME).is_some()
    }

    /// Those of the ids in its `plan`.
    pub fn lives(&self, plan: &Plan) -> Vec<Life> {
        self.numbers.0.iter().zip(plan.ids()).map(|(number, _)| Life::new(number.0)).collect()
    }

    pub fn remarks(&self, plan: &Plan) -> Vec<Option<Remark>> {
        let mut numbers = self.numbers.0.iter().skip(plan.ids().count()).map(|number| number.0);
        let remark = |_| {
            let flags = numbers.next().filter(|flags| *flags != 0)?;
            Some(Remark { is_all: flags & IS_ALL != 0 })
        };
        plan.ids().map(remark).collect()
    }
}
