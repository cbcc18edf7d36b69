//! What a rescue enters in the books. Its store has given the log up, so these stand in for records.

use std::rc::Rc;

use thistle_money::{Amount, Assembled, TxId};
use thistle_store::{StoreError, StoreExt};

use super::IdState;
use super::tables::{HEAD, SALVAGED, SWEEPS};
use crate::books::{Author, Books, Fate};
use crate::plan::{Built, Plan};

/// The store's [`Stage`], unless that is the first.
const STAGE: &[u8] = b"rescue";
/// See [`Books::paid_by_followed`].
const FOLLOWED: &[u8] = b"rescue-followed";

/// It is stored: add variants at the end, and change nothing.
#[derive(Clone, Copy, Default, PartialEq, Eq, borsh::BorshSerialize, borsh::BorshDeserialize)]
pub enum Stage {
    #[default]
    Unneeded,
    Begun,
    /// A coin's spend or a quorum of homes contradicts the salvaged log, so that log's last intents may have lost.
    Outdated,
}

/// What a store knows of a transaction that it has first met in its rescue.
/// It is stored: add variants at the end, and change nothing.
#[derive(PartialEq, Eq, borsh::BorshSerialize, borsh::BorshDeserialize)]
enum Met {
    /// The salvaged log has its intent, which may have lost.
    Proposed,
    /// Nothing had signed that intent, so it was taken back with the orders of these ids.
    Withdrawn(Vec<String>),
    /// It is final, and only its spends were seen.
    Followed,
}

impl Books {
    pub fn stage_of_rescue(&self) -> Result<Stage, StoreError> {
        Ok(self.store.load(HEAD, STAGE)?.unwrap_or_default())
    }

    pub fn enter_stage(&mut self, stage: Stage) {
        self.store.save(HEAD, STAGE, &stage);
    }

    fn met(&self, transaction: &TxId) -> Result<Option<Met>, StoreError> {
        self.store.load(SALVAGED, &transaction.0.0)
    }

    /// Notes an intent that counts.
    pub(super) fn note_proposal(&mut self, transaction: &TxId) -> Result<(), StoreError> {
        if self.stage_of_rescue()? != Stage::Unneeded {
            self.store.save(SALVAGED, &transaction.0.0, &Met::Proposed);
        }
        Ok(())
    }

    /// Notes one that does not. Its coins may be used only because the rescue has followed it.
    pub(super) fn note_unadmitted(&mut self, plan: &Plan, id: TxId) -> Result<(), StoreError> {
        if self.met(&id)? == Some(Met::Followed) {
            self.take_ids(plan, id);
        }
        Ok(())
    }

    /// Whether nothing but the salvaged log says that the open transaction was decided.
    pub fn is_only_proposed(&self, transaction: &TxId) -> Result<bool, StoreError> {
        Ok(self.met(transaction)? == Some(Met::Proposed))
    }

    pub fn is_withdrawn(&self, transaction: &TxId) -> Result<bool, StoreError> {
        Ok(matches!(self.met(transaction)?, Some(Met::Withdrawn(_))))
    }

    /// Takes back an open transaction that nothing has signed, and frees its coins. Its ids stay taken.
    pub fn withdraw_for_rescue(&mut self, built: &Built) -> Result<(), StoreError> {
        let ids = built.plan.ids().map(str::to_owned).collect();
        self.store.save(SALVAGED, &built.id().0.0, &Met::Withdrawn(ids));
        self.forget_transfer(&built.id())
    }

    /// The ids that this store will never pay: those of its waiting orders, and of what it has taken back.
    pub fn dropped_for_rescue(&self) -> Result<Vec<String>, StoreError> {
        let mut dropped = Vec::new();
        for id in self.placed_orders()?.into_iter().filter_map(|it| it.order.id) {
            if matches!(self.id_state(&id)?, IdState::Open(_)) {
                dropped.push(id);
            }
        }
        for (_, met) in self.range(SALVAGED, &[], usize::MAX)? {
            if let Met::Withdrawn(ids) = met {
                dropped.extend(ids);
            }
        }
        Ok(dropped)
    }

    /// Takes the change of a final transaction that the salvaged log lacks.
    pub fn follow_for_rescue(&mut self, assembled: &Assembled) -> Result<(), StoreError> {
        let (inputs, change) =
            (&assembled.transaction().inputs, self.keys.view.own_coins(assembled));
        if self.met(&assembled.id())? != Some(Met::Followed) {
            let spent = inputs.iter().fold(0u64, |sum, it| sum.saturating_add(it.amount.0));
            let paid = change.iter().fold(spent, |rest, it| rest.saturating_sub(it.input.amount.0));
            let total = self.paid_by_followed()?.0.saturating_add(paid);
            self.store.save(HEAD, FOLLOWED, &Amount(total));
        }
        self.store.save(SALVAGED, &assembled.id().0.0, &Met::Followed);
        for input in inputs {
            self.log_use(&input.key);
            self.retire_coin(&input.key)?;
        }
        change.iter().try_for_each(|coin| self.add_coin(coin, false).map(drop))
    }

    /// What those transactions have paid to others. The history has none of it.
    pub fn paid_by_followed(&self) -> Result<Amount, StoreError> {
        Ok(self.store.load(HEAD, FOLLOWED)?.unwrap_or_default())
    }

    pub fn open_sweep(&mut self, built: Rc<Built>) -> Result<(), StoreError> {
        let (id, coin) = (built.id(), built.plan.inputs[0]);
        // No intent that a later salvage finds may count with this coin.
        self.log_use(&coin.key);
        self.log_date(&built)?;
        self.store.save(SWEEPS, &id.0.0, &(id, coin.amount));
        self.open_transfer(built, Author::ThisRun)
    }

    pub fn is_sweep(&self, transaction: &TxId) -> Result<bool, StoreError> {
        Ok(self.store.get(SWEEPS, &transaction.0.0)?.is_some())
    }

    /// What the sweeps that have ended have paid.
    pub fn swept(&self) -> Result<Amount, StoreError> {
        let mut units = 0u64;
        for (_, (id, amount)) in self.range::<(TxId, Amount)>(SWEEPS, &[], usize::MAX)? {
            if self.fate(&id)? == Some(Fate::Paid) && !self.is_open(&id) {
                units = units.saturating_add(amount.0);
            }
        }
        Ok(Amount(units))
    }
}
