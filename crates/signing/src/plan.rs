//! What a desk asks a signer for.
//!
//! Journals keep these encodings for ever: a change needs a new version of the files.

use std::collections::HashSet;

use borsh::{BorshDeserialize, BorshSerialize};
use thistle_books::payout::{Batch, is_batch, key_of};
use thistle_books::{Conditions, Destination, Errands, Line, MAX_ID_BYTES, Order};
use thistle_crypto::{Hash, hash};
use thistle_money::{
    Amount, Coin, MAX_MEMO_BYTES, NetworkId, OneTimeKey, PayError, PublicKeys, WalletAddress,
};
use thistle_payout_rules::Name;
use thistle_protocol::stalls::Stalls;

/// The most coins of one plan. Two rounds of merges make 16 of them.
pub const MAX_COINS: usize = 4096;
/// The most rows of one plan.
pub const MAX_ROWS: usize = 200_000;
/// The most transactions that pay its rows. One transaction makes a coin for each, and the change.
pub const MAX_BATCHES: usize = 1000;

/// Coins, and whom they are to pay. What is left over returns to the wallet.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Unsigned {
    /// Where it pays.
    pub network: NetworkId,
    /// The main address of the wallet that pays.
    pub wallet: PublicKeys,
    /// When it was made, by the desk's clock.
    pub unix_ms: u64,
    /// What it spends.
    pub coins: Vec<Coin>,
    /// The cells that its outputs avoid.
    pub stalls: Stalls,
    /// What it pays.
    pub purpose: Purpose,
    /// What else takes the seed. It pays nobody.
    pub errands: Errands,
    /// What `submit` checks of a single payment. If any is set, the file has version 2, and they end it.
    #[borsh(skip)]
    pub conditions: Conditions,
}

/// What a plan pays.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Purpose {
    /// One payment.
    Payment {
        /// It pays once.
        id: String,
        /// Who gets what.
        row: Row,
    },
    /// The unpaid rows of a payout.
    Payout {
        /// The payout's id.
        name: Name,
        /// A cancel or an amendment raises it, and so voids the plan.
        version: u32,
        /// Each after its number in the payout, in ascending order.
        items: Vec<(u32, Row)>,
    },
    /// Nothing. Each of its coins, which a stalled cell has paid, is freed by paying it alone to the wallet.
    Upkeep,
}

/// A payment to an address. A plan cannot pay a bare key, which would tell a reader nothing.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Row {
    /// Who is paid.
    pub to: PublicKeys,
    /// What they get.
    pub amount: Amount,
    /// Shown to them.
    pub memo: String,
}

/// Why a plan is neither signed nor paid.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum PlanError {
    /// It names another network.
    #[error("the plan is for another network")]
    OtherNetwork,
    /// It names another wallet.
    #[error("the plan is for another wallet, {0}")]
    OtherWallet(WalletAddress),
    /// No coins, or too many.
    #[error("a plan spends 1 to {MAX_COINS} coins")]
    Coins,
    /// No rows, or too many.
    #[error("a plan pays 1 to {MAX_ROWS} rows, in at most {MAX_BATCHES} batches")]
    Rows,
    /// It breaks a rule that no desk does by mistake.
    #[error("the plan is malformed: {0}. No honest desk writes such a plan")]
    Malformed(&'static str),
    /// The wallet's keys do not lead to this coin, or its origin does not pay it that amount.
    #[error(
        "the coin {0} is not this wallet's, or its amount is false. No honest desk writes such a plan"
    )]
    FalseCoin(OneTimeKey),
    /// The rows add up to more than the coins.
    #[error("the plan's rows need {needed} tokens, but its coins hold {held}")]
    Unfunded {
        /// The rows' sum.
        needed: Amount,
        /// The coins' sum.
        held: Amount,
    },
    /// A transaction cannot be built.
    #[error("the plan cannot be paid: {0}")]
    Unpayable(#[from] PayError),
    /// The wallet's seed has not signed just this.
    #[error("the file was changed after it was signed, or this wallet's signer did not sign it")]
    Forged,
}

/// The digest of some rows, whatever their order. Two people compare it, to see that they mean the same.
pub fn digest_of<'a>(rows: impl IntoIterator<Item = (WalletAddress, Amount, &'a str)>) -> Hash {
    let mut rows = Vec::from_iter(rows);
    rows.sort_unstable();
    hash("thistle/plan-rows", &rows)
}

impl Row {
    fn line(&self) -> Line {
        Line { to: Destination::Wallet(self.to), amount: self.amount, memo: self.memo.clone() }
    }
}

impl Purpose {
    /// The payment's id, or the payout's.
    pub fn id(&self) -> &str {
        match self {
            Self::Payment { id, .. } => id,
            Self::Payout { name, .. } => name.as_str(),
            Self::Upkeep => "",
        }
    }

    /// All that it pays, in order.
    pub fn rows(&self) -> impl Iterator<Item = &Row> {
        let (single, items) = match self {
            Self::Payment { row, .. } => (Some(row), &[][..]),
            Self::Payout { items, .. } => (None, &items[..]),
            Self::Upkeep => (None, &[][..]),
        };
        single.into_iter().chain(items.iter().map(|(_, row)| row))
    }

    /// The sum of its rows, if it is well formed.
    pub fn total(&self) -> Result<Amount, PlanError> {
        let malformed = |problem| Err(PlanError::Malformed(problem));
        match self {
            Self::Payment { id, .. } if !(1..=MAX_ID_BYTES).contains(&id.len()) || is_batch(id) => {
                return malformed("no payment can have its id");
            }
            Self::Payment { .. } | Self::Upkeep => {}
            Self::Payout { name, items, .. } => {
                let numbers = items.iter().map(|(number, _)| *number).chain([u32::MAX]);
                if Name::new(name.as_str()).is_err() {
                    return malformed("no payout can have its id");
                } else if !numbers.is_sorted_by(|last, next| last < next) {
                    return malformed("its rows are repeated or out of order");
                } else if !(1..=MAX_ROWS).contains(&items.len())
                    || self.batches().len() > MAX_BATCHES
                {
                    return Err(PlanError::Rows);
                }
            }
        }
        if self.rows().any(|row| row.amount == Amount::ZERO || row.memo.len() > MAX_MEMO_BYTES) {
            return malformed("a row has no amount, or too long a memo");
        }
        let total = Amount::checked_sum(self.rows().map(|row| row.amount));
        total.ok_or(PlanError::Malformed("its rows add up to more than any supply"))
    }

    /// None for a single payment.
    pub(crate) fn batches(&self) -> Vec<Batch> {
        let Self::Payout { name, version, items } = self else { return Vec::new() };
        let items = items.iter().map(|(number, row)| (*number, row.amount.0));
        Batch::cut(key_of(name), *version, items).into_iter().map(|(batch, _)| batch).collect()
    }

    /// One for each transaction that pays rows.
    pub(crate) fn orders(&self) -> Vec<Order> {
        let mut lines = self.rows().map(Row::line);
        let mut order =
            |id, rows| Order { id: Some(id), lines: lines.by_ref().take(rows).collect() };
        match self {
            Self::Payment { id, .. } => vec![order(id.clone(), 1)],
            Self::Payout { .. } | Self::Upkeep => {
                self.batches().iter().map(|it| order(it.to_string(), it.items.len())).collect()
            }
        }
    }
}

impl Unsigned {
    /// [The digest](digest_of) of its rows.
    pub fn digest(&self) -> Hash {
        digest_of(self.purpose.rows().map(|it| (it.to.address(self.network), it.amount, &*it.memo)))
    }

    /// Its conditions, if a file of version 1 cannot say as much.
    pub(crate) fn later_fields(&self) -> Option<&Conditions> {
        let frees_coins = self.purpose == Purpose::Upkeep && !self.coins.is_empty();
        Some(&self.conditions).filter(|it| frees_coins || **it != Conditions::default())
    }

    /// What its rows leave of its coins, if it is well formed.
    pub fn change(&self) -> Result<Amount, PlanError> {
        let (needed, mut keys) = (self.purpose.total()?, HashSet::new());
        if self.coins.is_empty() && self.purpose != Purpose::Upkeep || self.coins.len() > MAX_COINS
        {
            return Err(PlanError::Coins);
        }
        if self.conditions != Conditions::default()
            && !matches!(self.purpose, Purpose::Payment { .. })
        {
            return Err(PlanError::Malformed("only a single payment has conditions"));
        }
        if !self.coins.iter().all(|coin| keys.insert(coin.input.key)) {
            return Err(PlanError::Malformed("it spends a coin twice"));
        }
        let held = Amount::checked_sum(self.coins.iter().map(|coin| coin.input.amount))
            .ok_or(PlanError::Malformed("its coins add up to more than any supply"))?;
        held.0.checked_sub(needed.0).map(Amount).ok_or(PlanError::Unfunded { needed, held })
    }

    pub(crate) fn check_owner(
        &self,
        network: NetworkId,
        wallet: PublicKeys,
    ) -> Result<(), PlanError> {
        if self.network != network {
            Err(PlanError::OtherNetwork)
        } else if self.wallet != wallet {
            Err(PlanError::OtherWallet(self.wallet.address(network)))
        } else {
            Ok(())
        }
    }
}
