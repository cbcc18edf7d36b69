//! Cancelling what a user names: an id, and the batches of any payout with that name.
//!
//! The name is stopped as an id, and then the register is read. A payout books, and then looks at that
//! id, so one of the two sees the other.

use std::collections::BTreeSet;

use futures_util::future::{try_join, try_join_all};

use super::cancel::is_derived;
use crate::{Wallet, WalletError};

/// What [`Wallet::cancel_by_name`] found. All that it found unpaid is stopped.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Cancelled {
    /// A payment with this very id had been made.
    pub is_paid: bool,
    /// How many batches a payout of this name has booked.
    pub batches: usize,
    /// How many of those had paid.
    pub paid_batches: usize,
    /// Part of the archive cannot be read. Batches that are booked there are not stopped, and may have paid.
    pub may_miss_batches: bool,
}

impl Wallet {
    /// [Cancels](Wallet::cancel) the id, and each batch of the payout that has it for a name. What this
    /// copy knows of them is stopped on disk before any node answers.
    pub async fn cancel_by_name(&self, name: &str) -> Result<Cancelled, WalletError> {
        let known = self.batches_of(name)?;
        let stop_the_rest = async {
            // A stalled name has no verdict, which must not spare the batches.
            let early = self.unless_id_stalled(name, self.cancel(name.to_owned())).await;
            let Some(is_paid) = early else {
                self.stop_new_batches(name, &known).await?;
                let is_paid = self.cancel(name.to_owned()).await?;
                return Ok(Cancelled { is_paid, ..self.stop_new_batches(name, &known).await? });
            };
            Ok(Cancelled { is_paid: is_paid?, ..self.stop_new_batches(name, &known).await? })
        };
        let (rest, paid) = try_join(stop_the_rest, self.count_paid(known.iter())).await?;
        Ok(Cancelled { paid_batches: rest.paid_batches + paid, ..rest })
    }

    /// Reads the register, and stops the batches that are not among the `known` ones.
    async fn stop_new_batches(
        &self,
        name: &str,
        known: &BTreeSet<String>,
    ) -> Result<Cancelled, WalletError> {
        let read = async |_| match self.read_archive().await {
            Err(WalletError::UnreadPages | WalletError::UndecidedPage) => Ok(false),
            read => read.map(|()| true),
        };
        // A derived id is a payment's own, and the way to cancel a batch whose booking is hidden.
        let may_miss_batches = !is_derived(name) && !self.persist(read).await?;
        let all = self.batches_of(name)?;
        let paid_batches = self.count_paid(all.difference(known)).await?;
        Ok(Cancelled { is_paid: false, batches: all.len(), paid_batches, may_miss_batches })
    }

    fn batches_of(&self, name: &str) -> Result<BTreeSet<String>, WalletError> {
        let names = self.payout_names()?.into_iter();
        Ok(names.filter(|(_, payout)| payout == name).map(|(id, _)| id).collect())
    }

    /// Cancels the ids, and counts those that had paid.
    async fn count_paid(&self, ids: impl Iterator<Item = &String>) -> Result<usize, WalletError> {
        let paid = try_join_all(ids.map(|id| self.cancel(id.clone()))).await?;
        Ok(paid.into_iter().filter(|is_paid| *is_paid).count())
    }
}
