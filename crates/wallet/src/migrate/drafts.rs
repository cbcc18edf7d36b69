//! Intents that an upgraded store had proposed, and had no verdict on.
//!
//! One that may have been signed is finished like any other. Otherwise its stored orders go on without it.
//! Releases up to 0.2.0 stored no orders, so their intent itself is offered to the log, once. An order would
//! try again if that did not count, which they never did: their users may have paid another way since.

use std::collections::BTreeSet;

use thistle_money::OneTimeKey;
use thistle_store::{StoreError, Table};

use super::intents::Certainty;
use super::slots::{Intent, Unknown};
use crate::books::{Books, IdState, Placed};
use crate::order::Refusal;
use crate::payment::Order;
use crate::plan::Plan;
use crate::{OpenOrder, Waiting, Wallet, WalletError};

/// Entropy to intent, as earlier releases left it.
const DRAFTS: Table = Table(5);

impl Books {
    pub(super) fn drafts(&self) -> Result<Vec<Intent>, StoreError> {
        Ok(self.range(DRAFTS, &[], usize::MAX)?.into_iter().map(|(_, draft)| draft).collect())
    }

    /// Whether it has orders, of which the books know nothing else.
    fn stands_alone(&self, plan: &Plan) -> Result<bool, StoreError> {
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
    fn end_draft(&mut self, draft: Intent) -> Result<(), StoreError> {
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

impl Wallet {
    /// The orders that are under way as a draft alone.
    pub(crate) fn drafted_orders(&self) -> Result<Vec<OpenOrder>, WalletError> {
        let mut found = Vec::new();
        for Intent { plan, .. } in self.read(Books::drafts)? {
            if !self.read(|books| books.stands_alone(&plan))? {
                continue;
            }
            for Order { id, lines } in plan.orders {
                let id = id.unwrap_or_default();
                let waiting =
                    if self.is_being_cancelled(&id)? { Waiting::Refusal } else { Waiting::Network };
                let recipients = lines.iter().map(|it| it.recipient(self.0.keys.network)).collect();
                found.push(OpenOrder {
                    id,
                    unix_ms: plan.unix_ms,
                    recipients,
                    waiting,
                    is_sent: false,
                });
            }
        }
        Ok(found)
    }

    /// Returns the coins of the drafts that remain, which must not be logged as free yet.
    pub(crate) async fn settle_drafts(&self) -> Result<BTreeSet<OneTimeKey>, WalletError> {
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
            let is_void = self.is_upgraded()? && draft.plan.ids().any(crate::payout::is_batch);
            if !is_void && (is_cancelled || !self.is_awake()) {
                return Ok(false);
            }
        }
        self.enter_old(vec![draft.clone().record(certainty)]).await?;
        Ok(true)
    }
}
