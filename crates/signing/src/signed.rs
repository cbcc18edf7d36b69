//! The signer's checks, and its signatures.

use std::fmt;
use std::str::FromStr;

use borsh::{BorshDeserialize, BorshSerialize};
use thistle_books::{Plan, SignedErrands};
use thistle_crypto::{Hash, Signature, hash};
use thistle_money::{Coin, Genesis, NetworkId, OneTimeKey, TxId, ViewKeys, WalletKeys};

use crate::journal::{Conflict, Journal};
use crate::plan::{PlanError, Purpose, Unsigned};
use crate::tree::steps;

/// What a journal calls a plan. It follows from the transactions and their ids, and not from the date.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct PlanName([u8; 16]);

impl PlanName {
    fn of(plan: &Unsigned, transactions: impl Iterator<Item = TxId>) -> Self {
        let batches = Vec::from_iter(plan.purpose.batches().iter().map(ToString::to_string));
        let errands = (plan.purpose == Purpose::Upkeep).then_some(&plan.errands);
        let named = (plan.purpose.id(), batches, Vec::from_iter(transactions), errands);
        Self(*hash("thistle/plan-name", &named).0.first_chunk().expect("a hash is longer"))
    }
}

impl fmt::Display for PlanName {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&hex::encode(self.0))
    }
}

impl FromStr for PlanName {
    type Err = hex::FromHexError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        hex::FromHex::from_hex(text).map(Self)
    }
}

impl serde::Serialize for PlanName {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(self)
    }
}

/// A plan whose coins are the wallet's, with the transactions that the signer itself has built from it.
pub struct Checked {
    plan: Unsigned,
    pub(crate) transactions: Vec<(TxId, Vec<Coin>)>,
    errands: SignedErrands,
}

/// A plan with its signatures. Whoever holds it can have it paid.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Signed {
    pub(crate) plan: Unsigned,
    pub(crate) transactions: Vec<(TxId, Vec<(OneTimeKey, Signature)>)>,
    errands: SignedErrands,
    /// Of all the rest, since no spend's signature covers an id or a version.
    seal: Signature,
}

fn seal_tweak(view: &ViewKeys, network: NetworkId) -> Hash {
    view.derive("thistle/plan-seal-key", &network)
}

fn sealed(plan: &Unsigned, transactions: &impl BorshSerialize, errands: &SignedErrands) -> Hash {
    match plan.later_fields() {
        None => hash("thistle/plan-seal", &(plan, transactions, errands)),
        Some(later) => hash("thistle/plan-seal/2", &(plan, transactions, errands, later)),
    }
}

impl Unsigned {
    /// Checks all that can be checked with no network, and builds the transactions.
    ///
    /// A desk can make up a coin together with its origin. Nodes then refuse its spend.
    pub fn check(self, genesis: &Genesis, keys: &WalletKeys) -> Result<Checked, PlanError> {
        let view = keys.view();
        self.check_owner(genesis.id(), view.public())?;
        self.change()?;
        if let Some(coin) = self.coins.iter().find(|coin| !view.owns(coin, genesis)) {
            return Err(PlanError::FalseCoin(coin.input.key));
        }
        let mut transactions = Vec::new();
        for step in steps(&self, view)? {
            transactions.push((step.build(&self, view)?.assembled.id(), step.coins));
        }
        let errands = self.errands.sign(keys, genesis);
        let errands = errands.ok_or(PlanError::Malformed("its upkeep is not this wallet's"))?;
        Ok(Checked { plan: self, transactions, errands })
    }
}

impl Checked {
    /// What was asked for.
    pub fn plan(&self) -> &Unsigned {
        &self.plan
    }

    /// The name that it has once it is signed.
    pub fn name(&self) -> PlanName {
        PlanName::of(&self.plan, self.transactions.iter().map(|(id, _)| *id))
    }

    /// Signs it, unless the `journal` forbids that. **Save the result in the journal before anybody sees it.**
    pub fn sign(self, keys: &WalletKeys, journal: &Journal) -> Result<Signed, Conflict> {
        journal.admit(&self)?;
        let (network, Self { plan, transactions, errands }) = (self.plan.network, self);
        let sign = |(id, coins): (TxId, Vec<Coin>)| {
            let by = |coin| thistle_money::Signed::new(network, id, &keys.secret(coin)).signature;
            (id, Vec::from_iter(coins.iter().map(|coin| (coin.input.key, by(coin)))))
        };
        let transactions = Vec::from_iter(transactions.into_iter().map(sign));
        let sealer = keys.secret_of(0, &seal_tweak(keys.view(), network));
        Ok(Signed {
            seal: sealer.sign(&sealed(&plan, &transactions, &errands)),
            plan,
            transactions,
            errands,
        })
    }
}

impl Signed {
    /// What was signed.
    pub fn plan(&self) -> &Unsigned {
        &self.plan
    }

    /// What a journal calls it.
    pub fn name(&self) -> PlanName {
        PlanName::of(&self.plan, self.transaction_ids())
    }

    /// What the desk needs for the plan's errands.
    pub fn errands(&self) -> &SignedErrands {
        &self.errands
    }

    /// Parents come first.
    pub fn transaction_ids(&self) -> impl Iterator<Item = TxId> {
        self.transactions.iter().map(|(id, _)| *id)
    }

    /// Checks that this wallet's seed has signed just this.
    pub fn verify(&self, network: NetworkId, view: &ViewKeys) -> Result<(), PlanError> {
        self.plan.check_owner(network, view.public())?;
        let OneTimeKey(key) = view.receiver(0).key(&seal_tweak(view, network));
        let is_ours =
            key.verify(&sealed(&self.plan, &self.transactions, &self.errands), &self.seal);
        is_ours.then_some(()).ok_or(PlanError::Forged)
    }

    /// Verifies it, and gives each transaction with the signatures of its inputs. Parents come first.
    pub fn open(
        &self,
        network: NetworkId,
        view: &ViewKeys,
    ) -> Result<Vec<(Plan, Vec<Signature>)>, PlanError> {
        self.verify(network, view)?;
        let signatures = self.transactions.iter().map(|(_, it)| it.iter().map(|it| it.1).collect());
        Ok(steps(&self.plan, view)?.into_iter().map(|step| step.plan).zip(signatures).collect())
    }
}
