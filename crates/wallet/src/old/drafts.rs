//! Intents that an upgraded store had proposed, and had no verdict on.
//!
//! One that may have been signed is finished like any other. Otherwise its stored orders go on without it.
//! Releases up to 0.2.0 stored no orders, so their intent itself is offered to the log, once. An order would
//! try again if that did not count, which they never did: their users may have paid another way since.

use std::collections::BTreeSet;

use thistle_books::old::{Certainty, Intent};
use thistle_books::payout::is_batch;
use thistle_books::{Books, WalletError};
use thistle_money::OneTimeKey;

use super::Old;
use super::slots::Unknown;
use crate::context::Result;

impl Old {
    /// Returns the coins of the drafts that remain, which must not be logged as free yet.
    pub async fn settle_drafts(&self) -> Result<BTreeSet<OneTimeKey>> {
        let mut held = BTreeSet::new();
        for draft in self.read(Books::drafts)? {
            match self.settle_draft(&draft).await {
                Ok(true) => self.write(|books| books.end_draft(draft))?,
                Ok(false) | Err(Unknown::Error(WalletError::Unavailable)) => {
                    held.extend(draft.plan.inputs.iter().map(|input| input.key));
                }
                // The looks at its coins will meet the same cell.
                Err(Unknown::Stalled) => {}
                Err(unknown) => return Err(unknown.error()),
            }
        }
        Ok(held)
    }

    /// False while it waits for the wallet to be woken, or for a cancel.
    async fn settle_draft(&self, draft: &Intent) -> Result<bool, Unknown> {
        let Some(certainty) = self.judge(draft).await? else { return Ok(true) };
        if certainty == Certainty::Undecided {
            if !self.read(|books| books.stands_alone(&draft.plan))? {
                return Ok(true);
            }
            let mut ids = draft.plan.ids();
            let is_cancelled =
                ids.try_fold(false, |any, id| self.is_being_cancelled(id).map(|it| any || it))?;
            // The fence has made a batch void, so to offer it pays nothing.
            let is_void = self.is_upgraded()? && draft.plan.ids().any(is_batch);
            if !is_void && (is_cancelled || !self.transfers.is_awake()) {
                return Ok(false);
            }
        }
        self.enter_old(vec![draft.clone().record(certainty)]).await?;
        Ok(true)
    }
}
