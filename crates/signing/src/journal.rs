//! What a signer remembers. It never signs one coin, id or row for two transactions: the first would burn the
//! coin, and the others would pay twice.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::fmt;

use thistle_books::payout::Batch;
use thistle_money::text::Quoted;
use thistle_money::{Amount, OneTimeKey, PublicKeys, TxId};

use crate::plan::{Purpose, Unsigned};
use crate::signed::{Checked, PlanName, Signed};

/// The plans that a signer has signed, and not forgotten.
#[derive(Default)]
pub struct Journal {
    /// Each plan's id, and what its transactions use.
    pub(crate) plans: BTreeMap<PlanName, (String, Uses)>,
    pub(crate) payees: HashSet<PublicKeys>,
    /// The plans that have paid each address each amount.
    pub(crate) payments: HashMap<(PublicKeys, Amount), Vec<PlanName>>,
}

/// The transaction that has each coin, id and row of one plan.
pub(crate) struct Uses {
    coins: HashMap<OneTimeKey, TxId>,
    payment: Option<(String, TxId)>,
    batches: Vec<(Batch, TxId)>,
}

/// What a plan shares with one that is signed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Clash {
    /// A payment's id.
    Id,
    /// A row of a payout.
    Rows,
    /// Only a coin.
    Coins,
}

/// The signed plans that stand in a plan's way, each with its id.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub struct Conflict(pub Vec<(PlanName, String, Clash)>);

impl fmt::Display for Conflict {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(formatter, "the signer has signed otherwise before:")?;
        for (name, id, clash) in &self.0 {
            let what = match clash {
                Clash::Id => "has this id",
                Clash::Rows => "pays some of these rows",
                Clash::Coins => "spends some of these coins",
            };
            writeln!(formatter, "  the plan {name}, with the id {}, {what}", Quoted(id))?;
        }
        formatter.write_str(
            "Submit that, and then make this plan anew if it is still owed. Only if that plan is void or \
             unwanted, have the signer forget it",
        )
    }
}

impl Uses {
    fn of<K: Iterator<Item = OneTimeKey>>(
        plan: &Unsigned,
        transactions: impl Iterator<Item = (TxId, K)>,
    ) -> Self {
        let (mut coins, mut ids) = (HashMap::new(), Vec::new());
        for (id, keys) in transactions {
            coins.extend(keys.map(|key| (key, id)));
            ids.push(id);
        }
        let payment = match &plan.purpose {
            Purpose::Payment { id, .. } => ids.last().map(|last| (id.clone(), *last)),
            Purpose::Payout { .. } | Purpose::Upkeep => None,
        };
        let batches = plan.purpose.batches().into_iter().rev().zip(ids.into_iter().rev());
        Self { coins, payment, batches: batches.collect() }
    }

    /// A transaction pays once, so only plans that have `one_id` may share any.
    fn clash(&self, other: &Self, one_id: bool) -> Option<Clash> {
        let has_rows = |(batch, id): &(Batch, TxId)| {
            other
                .batches
                .iter()
                .any(|(it, by)| it.overlaps(batch) && (by != id || it.items != batch.items))
        };
        let payments = self.payment.as_ref().zip(other.payment.as_ref());
        if payments.is_some_and(|(ours, theirs)| ours.0 == theirs.0 && ours.1 != theirs.1) {
            Some(Clash::Id)
        } else if self.batches.iter().any(has_rows) {
            Some(Clash::Rows)
        } else {
            let is_taken = |(key, id)| other.coins.get(key).is_some_and(|by| by != id || !one_id);
            self.coins.iter().any(is_taken).then_some(Clash::Coins)
        }
    }
}

impl Journal {
    /// Takes in a plan that is [verified](Signed::verify). It may clash with others, as in a journal that is restored.
    pub fn add(&mut self, signed: &Signed) {
        let (name, plan) = (signed.name(), signed.plan());
        let transactions = signed.transactions.iter();
        let uses = Uses::of(plan, transactions.map(|(id, it)| (*id, it.iter().map(|it| it.0))));
        self.plans.insert(name, (plan.purpose.id().to_owned(), uses));
        for row in plan.purpose.rows() {
            self.payees.insert(row.to);
            self.payments.entry((row.to, row.amount)).or_default().push(name);
        }
    }

    /// Whether it has the plan.
    pub fn has(&self, name: &PlanName) -> bool {
        self.plans.contains_key(name)
    }

    /// Whether the plan may be signed.
    pub fn admit(&self, checked: &Checked) -> Result<(), Conflict> {
        let transactions = checked.transactions.iter();
        let keyed = transactions.map(|(id, coins)| (*id, coins.iter().map(|coin| coin.input.key)));
        let uses = Uses::of(checked.plan(), keyed);
        let clashes = self.plans.iter().filter_map(|(name, (id, it))| {
            Some((*name, id.clone(), uses.clash(it, id == checked.plan().purpose.id())?))
        });
        let clashes = Vec::from_iter(clashes);
        if clashes.is_empty() { Ok(()) } else { Err(Conflict(clashes)) }
    }
}
