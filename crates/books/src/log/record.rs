//! What an entry of the log can say.
//!
//! These encodings stay in the overlay for ever: add variants at the end, and change nothing.

use borsh::{BorshDeserialize, BorshSerialize};
use thistle_crypto::Hash;
use thistle_money::{Input, Note, TxId};
use thistle_store::StoreError;
use thistle_store::short::{List, Number, Text};

use super::income::Income;
use super::tight::TightPlan;
use crate::WalletError;
use crate::books::Books;
use crate::fold::{old, payout};
use crate::order::{Life, Remark, Stop};
use crate::plan::{Built, Plan};

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub enum Record {
    /// If it counts, any copy signs it, and its coins and ids are used for good.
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

    pub fn encode(&self) -> Vec<u8> {
        borsh::to_vec(self).expect("memory takes any encoding")
    }

    /// Only the wallet's own key can have written an entry, so one that we cannot read is from the future.
    pub fn decode(entry: &[u8]) -> Result<Self, WalletError> {
        borsh::from_slice(entry).map_err(|_| WalletError::NewerFormat)
    }
}

// The flags of a remark.
const IS_GIVEN: u32 = 1;
const IS_ALL: u32 = 2;
/// A flag of the whole intent.
const FOLLOWS_INCOME: u32 = 1;

/// A transaction that a copy wants to make.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct Intent {
    plan: TightPlan,
    /// A copy that builds another transaction from the plan must not sign.
    pub transaction: TxId,
    /// The life of each order that has an id. Their remarks may follow, and then the intent's flags, where
    /// release 0.5.0 does not look.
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

    /// The `books` have the lines of the items that it names.
    pub fn plan(&self, books: &Books) -> Result<Option<Plan>, StoreError> {
        Ok(self.plan.clone().with_items(books)?.plan())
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

    /// Goes after the remarks, and says that [the intent follows its income](Self::follows_income).
    pub fn after_income(mut self) -> Self {
        self.numbers.0.push(Number(FOLLOWS_INCOME));
        self
    }

    /// Whether earlier entries have all the income that was final when its orders were made.
    pub fn follows_income(&self, plan: &Plan) -> bool {
        self.numbers.0.get(2 * plan.ids().count()).is_some_and(|it| it.0 & FOLLOWS_INCOME != 0)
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
