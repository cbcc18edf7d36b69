//! What the signer shows. Every figure is worked out from the rows, and all of a desk's text is quoted.

use std::cmp::Reverse;
use std::collections::HashSet;
use std::fmt;

use serde::Serialize;
use thistle_crypto::Hash;
use thistle_money::text::Quoted;
use thistle_money::{Amount, NetworkId, WalletAddress};

use crate::journal::Journal;
use crate::plan::{Purpose, Row, Unsigned};
use crate::signed::{Checked, PlanName};

/// The text lists so many rows. Of a longer payout it lists the largest, and the largest to new addresses.
const LISTED_ROWS: usize = 40;

/// A plan in brief.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
#[non_exhaustive]
pub struct Summary {
    /// The payment's id, or the payout's.
    pub id: String,
    /// The payout's. `None` for a single payment.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub version: Option<u32>,
    /// How many rows it pays.
    pub rows: usize,
    /// Their sum.
    pub total: Amount,
    /// [Their digest](crate::digest_of).
    pub digest: Hash,
    /// How many coins from releases up to 0.4.0 it makes spendable.
    pub collects: usize,
    /// How many notes it clears from the wallet's inboxes.
    pub clears: usize,
}

/// All that a plan does.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
#[non_exhaustive]
pub struct Review {
    /// What the journal calls it.
    pub plan: PlanName,
    /// Where it pays.
    pub network: NetworkId,
    /// Who pays.
    pub wallet: WalletAddress,
    /// What it pays.
    #[serde(flatten)]
    pub summary: Summary,
    /// How many coins it spends.
    pub coins: usize,
    /// What returns to the wallet.
    pub change: Amount,
    /// How many transactions it has.
    pub transactions: usize,
    /// The journal has it already.
    pub repeated: bool,
    /// How many plans the journal has. If that is fewer than were signed, restore it first.
    pub earlier_plans: usize,
    /// How many of its addresses no plan in the journal pays.
    pub new_addresses: usize,
    /// How many rows have the address and the amount of a row in another plan there.
    pub paid_alike: usize,
    /// Every row.
    pub payments: Vec<ShownRow>,
}

/// One row of a [`Review`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
#[non_exhaustive]
pub struct ShownRow {
    /// Who is paid.
    pub address: WalletAddress,
    /// What they get.
    pub amount: Amount,
    /// The desk's text.
    pub memo: String,
    /// No plan in the journal pays the address.
    pub is_new: bool,
}

impl Unsigned {
    /// For a plan that is well formed.
    pub fn summary(&self) -> Summary {
        let version = match self.purpose {
            Purpose::Payment { .. } | Purpose::Upkeep => None,
            Purpose::Payout { version, .. } => Some(version),
        };
        Summary {
            id: self.purpose.id().to_owned(),
            version,
            rows: self.purpose.rows().count(),
            total: self.purpose.total().unwrap_or(Amount::ZERO),
            digest: self.digest(),
            collects: self.errands.collections(),
            clears: self.errands.clearings(),
        }
    }
}

impl Journal {
    /// What to show before the plan is signed.
    pub fn review(&self, checked: &Checked) -> Review {
        let (plan, name) = (checked.plan(), checked.name());
        let is_new = |row: &&Row| !self.payees.contains(&row.to);
        let is_alike = |row: &&Row| {
            self.payments
                .get(&(row.to, row.amount))
                .is_some_and(|by| by.iter().any(|it| *it != name))
        };
        let shown = |row: &Row| ShownRow {
            address: row.to.address(plan.network),
            amount: row.amount,
            memo: row.memo.clone(),
            is_new: is_new(&row),
        };
        let rows = || plan.purpose.rows();
        Review {
            plan: name,
            network: plan.network,
            wallet: plan.wallet.address(plan.network),
            summary: plan.summary(),
            coins: plan.coins.len(),
            change: plan.change().expect("it is checked"),
            transactions: checked.transactions.len(),
            repeated: self.has(&name),
            earlier_plans: self.plans.len(),
            new_addresses: rows().filter(is_new).map(|row| row.to).collect::<HashSet<_>>().len(),
            paid_alike: rows().filter(is_alike).count(),
            payments: rows().map(shown).collect(),
        }
    }
}

impl fmt::Display for Summary {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { id, version, rows, total, .. } = self;
        let (id, noun) = (Quoted(id), if *rows == 1 { "row" } else { "rows" });
        match version {
            None if *rows == 0 => formatter.write_str("upkeep alone"),
            None => write!(formatter, "the payment {id}, of {total} tokens"),
            Some(version) => write!(
                formatter,
                "the payout {id} at version {version}, with {rows} {noun} of {total} tokens in all"
            ),
        }
    }
}

impl fmt::Display for ShownRow {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { address, amount, memo, is_new } = self;
        let mark = if *is_new { "NEW" } else { "" };
        write!(formatter, "{amount:>20}  {mark:3}  {address}  {}", Quoted(memo))
    }
}

/// The figures come last, after the largest rows, so that no others can push those off the screen.
impl fmt::Display for Review {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { plan, network, wallet, summary, coins, change, .. } = self;
        let mut rows = Vec::from_iter(&self.payments);
        rows.sort_by_key(|row| Reverse(row.amount));
        if rows.len() > LISTED_ROWS {
            let new = rows.split_off(LISTED_ROWS / 2).into_iter().filter(|row| row.is_new);
            rows.extend(new.take(LISTED_ROWS / 2));
        }
        rows.iter().rev().try_for_each(|row| writeln!(formatter, "{row}"))?;
        if rows.len() < summary.rows {
            let rest = Amount(summary.total.0 - rows.iter().map(|row| row.amount.0).sum::<u64>());
            let count = summary.rows - rows.len();
            writeln!(formatter, "{rest:>20}       in {count} rows that are NOT LISTED here")?;
        }
        writeln!(
            formatter,
            "\nPlan           {plan}\nNetwork        {network}\nFrom           {wallet}"
        )?;
        writeln!(formatter, "Pays           {summary}")?;
        writeln!(
            formatter,
            "Change         {change} tokens return to this wallet (coins spent: {coins})"
        )?;
        let Summary { collects, clears, .. } = summary;
        writeln!(
            formatter,
            "Upkeep         notes to clear: {clears}, old coins to collect: {collects}"
        )?;
        let (new, earlier) = (self.new_addresses, self.earlier_plans);
        writeln!(formatter, "New addresses  {new} (plans in the journal: {earlier})")?;
        if self.paid_alike > 0 {
            let alike = "rows have the address and the amount of a row in an earlier plan";
            writeln!(formatter, "Paid alike     {} {alike}", self.paid_alike)?;
        }
        write!(formatter, "Digest         {}", summary.digest)
    }
}
