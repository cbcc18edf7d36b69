//! Intents that an upgraded store had proposed, and had no verdict on.

use thistle_store::StoreError;

use super::slots::Intent;
use crate::books::{Books, Placed};
use crate::fold::logged::IdState;
use crate::fold::tables::DRAFTS;
use crate::order::Refusal;
use crate::plan::Plan;

impl Books {
    pub fn drafts(&self) -> Result<Vec<Intent>, StoreError> {
        Ok(self.range(DRAFTS, &[], usize::MAX)?.into_iter().map(|(_, draft)| draft).collect())
    }

    /// Whether it has orders, of which the books know nothing else.
    pub fn stands_alone(&self, plan: &Plan) -> Result<bool, StoreError> {
        for id in plan.ids() {
            let is_known = self.placed(id)?.is_some() || self.refusal(id)?.is_some();
            if is_known
                || matches!(self.id_state(id)?, IdState::Taken { .. })
                || self.receipt(id)?.is_some()
            {
                return Ok(false);
            }
        }
        Ok(!plan.orders.is_empty())
    }

    /// An order that only the draft had is refused here, unless the log has paid it.
    pub fn end_draft(&mut self, draft: Intent) -> Result<(), StoreError> {
        self.store.delete(DRAFTS, &draft.plan.entropy.0);
        let lives = draft.lives();
        let named = draft.plan.orders.into_iter().filter_map(|it| Some((it.id.clone()?, it)));
        for ((id, order), life) in named.zip(lives) {
            if matches!(self.id_state(&id)?, IdState::Open(_))
                && self.placed(&id)?.is_none()
                && self.refusal(&id)?.is_none()
            {
                self.place(&Placed { order, unix_ms: draft.plan.unix_ms, life })?;
                self.record_refused(&id, &Refusal::Withdrawn, life)?;
            }
        }
        Ok(())
    }
}
