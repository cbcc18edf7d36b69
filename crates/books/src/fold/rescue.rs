//! What a rescue enters in the books. Its store has given the log up, so these stand in for records.

use std::rc::Rc;

use thistle_money::{Amount, Assembled, TxId};
use thistle_store::{StoreError, StoreExt};

use super::tables::{HEAD, SWEEPS};
use crate::books::{Author, Books, Fate};
use crate::order::{Life, Stop};
use crate::plan::Built;

/// The store's [`Stage`], unless that is the first.
const STAGE: &[u8] = b"rescue";

/// It is stored: add variants at the end, and change nothing.
#[derive(Clone, Copy, Default, PartialEq, Eq, borsh::BorshSerialize, borsh::BorshDeserialize)]
pub enum Stage {
    #[default]
    Unneeded,
    Begun,
    /// A coin's spend or a quorum of homes contradicts the salvaged log, so that log's last intents may have lost.
    Outdated,
}

impl Books {
    pub fn stage_of_rescue(&self) -> Result<Stage, StoreError> {
        Ok(self.store.load(HEAD, STAGE)?.unwrap_or_default())
    }

    pub fn enter_stage(&mut self, stage: Stage) {
        self.store.save(HEAD, STAGE, &stage);
    }

    /// A home that returns may have the id's intent, and the owner may have paid it anew by then.
    pub fn drop_for_rescue(&mut self, id: &str) -> Result<(), StoreError> {
        self.log_stop(id, Life::FIRST, Stop::Close)
    }

    /// Takes the change of a final transaction that the salvaged log lacks.
    pub fn follow_for_rescue(&mut self, assembled: &Assembled) -> Result<(), StoreError> {
        for input in &assembled.transaction().inputs {
            self.log_use(&input.key);
            self.retire_coin(&input.key)?;
        }
        let change = self.keys.view.own_coins(assembled);
        change.iter().try_for_each(|coin| self.add_coin(coin, false).map(drop))
    }

    pub fn open_sweep(&mut self, built: Rc<Built>) -> Result<(), StoreError> {
        let (id, coin) = (built.id(), built.plan.inputs[0]);
        // No intent that a later salvage finds may count with this coin.
        self.log_use(&coin.key);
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
