//! What the log says that earlier releases did with an id.

use thistle_crypto::Hash;
use thistle_money::{Amount, TxId};
use thistle_payout_rules::Digest;
use thistle_store::{StoreError, StoreExt};

use super::record::Reader;
use crate::books::Books;
use crate::fold::logged::IdState;
use crate::fold::tables::UNPAID_IDS;
use crate::order::Life;
use crate::plan::Built;

impl Books {
    /// Every record about an id follows a look at its old slot.
    pub fn has_logged_id(&self, id: &str) -> Result<bool, StoreError> {
        Ok(self.id_state(id)? != IdState::Open(Life::FIRST)
            || self.store.get(UNPAID_IDS, id.as_bytes())?.is_some())
    }

    pub(crate) fn may_have_paid_with(&self, id: &str, own: TxId) -> Result<bool, StoreError> {
        Ok(matches!(self.id_state(id)?, IdState::Taken { transaction, .. } if transaction == own)
            || !self.has_logged_id(id)?)
    }

    pub(in crate::fold) fn log_unpaid(&mut self, id: &str, life: Life) -> Result<(), StoreError> {
        if !self.has_logged_id(id)? {
            self.store.save(UNPAID_IDS, id.as_bytes(), &());
            self.log_life(id, life)?;
        }
        Ok(())
    }

    /// A signature is certain, so even a watch-only copy may enter it ahead of the log.
    pub(super) fn log_paid(
        &mut self,
        id: &str,
        transaction: TxId,
        order: Hash,
        total: Amount,
        reader: Reader,
    ) -> Result<(), StoreError> {
        if matches!(self.id_state(id)?, IdState::Open(_)) {
            self.log_id(id, IdState::Taken { transaction, order, total });
        }
        // A batch's id says whom it paid only together with its booking.
        let says_whom = Digest::in_id(id).is_none() || self.payout_of(id)?.is_some();
        if reader == Reader::Fold && says_whom { self.explain(&transaction) } else { Ok(()) }
    }

    pub(super) fn log_ids(&mut self, built: &Built) -> Result<(), StoreError> {
        for order in &built.plan.orders {
            if let Some(id) = &order.id {
                let total = Amount(order.total());
                self.log_paid(id, built.id(), order.digest(), total, Reader::Preview)?;
            }
        }
        Ok(())
    }
}
