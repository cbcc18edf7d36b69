//! The payouts of releases up to 0.6.0, and how they become items.

mod cancel;
mod register;
mod rows;
mod unbooked;

use std::collections::HashSet;

use futures_util::{StreamExt, stream};
use thistle_payout_rules::Digest;
use thistle_store::StoreError;

pub(crate) use register::Book;

use super::booking::Payout;
use super::results::READS_IN_FLIGHT;
use crate::books::Books;
use crate::{Wallet, WalletError};

/// What one run has asked of earlier releases.
pub(super) struct Looks {
    waives: bool,
}

impl Looks {
    /// `id` is the one that the run was given.
    pub fn new(_id: Option<&str>) -> Self {
        Self { waives: false }
    }
}

impl Books {
    pub(super) fn adopt_old_payouts(&mut self) -> Result<(), StoreError> {
        Ok(())
    }

    pub(crate) fn adopt_late(&mut self) -> Result<(), StoreError> {
        Ok(())
    }

    /// Whether an order with this id is a batch that an earlier release left waiting. Only a run pays its rows.
    pub(crate) fn is_waiting_batch(&self, id: &str) -> Result<bool, StoreError> {
        Ok(Digest::in_id(id).is_some()
            && !self.is_taken(id)?
            && (self.payout_of(id)?.is_some() || self.may_lack_bookings()?))
    }
}

impl Payout<'_> {
    /// [Waives](Wallet::waive_old_doubts) the doubts that are known now, and again those that the run finds
    /// before it books.
    pub async fn waive_old_doubts(&mut self) -> Result<(), WalletError> {
        self.old.waives = true;
        self.wallet.waive_old_doubts().await
    }

    /// It comes before each check.
    pub(super) async fn ask_earlier_releases(&mut self) -> Result<(), WalletError> {
        self.wallet.explain_old_joins().await?;
        let ids = self.wallet.read(|books| books.old_unpaid_batches())?;
        self.wallet.consult_all(&ids).await?;
        if self.old.waives {
            self.wallet.waive_old_doubts().await?;
        }
        Ok(())
    }
}

impl Wallet {
    /// Has the fold learn what the ids' old slots say, and returns those that do not answer.
    pub(crate) async fn consult_all(&self, ids: &[String]) -> Result<HashSet<String>, WalletError> {
        let consult = async |id: &String| {
            let answer = self.unless_id_stalled(id, self.consult_old_id(id)).await;
            (id.clone(), answer.unwrap_or(Err(WalletError::Unavailable)))
        };
        let mut answers = stream::iter(ids).map(consult).buffer_unordered(READS_IN_FLIGHT);
        let mut silent = HashSet::new();
        while let Some((id, answer)) = answers.next().await {
            match answer {
                Err(WalletError::Unavailable) => drop(silent.insert(id)),
                answer => answer?,
            }
        }
        Ok(silent)
    }
}
