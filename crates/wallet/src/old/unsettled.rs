//! Making final what an earlier release has paid. It wrote no settles, and left that to the recipient.

use futures_util::future::join_all;
use thistle_books::{Cause, Posting, Receipt, SendError, WalletError};
use thistle_money::{Input, Lock, OneTimeKey, Source, TxId};
use thistle_payout_rules::Digest;

use super::Old;
use super::slots::Unknown;
use crate::context::{Finality, Result, Unsettled, finality, has_moved_on};

impl Old {
    pub async fn make_final(&self, id: &str, receipt: &Receipt) -> Result<(), SendError> {
        // Whoever is given a bare key's origin settles it.
        let (Some(output), []) = (receipt.outputs.first(), &receipt.origins[..]) else {
            return Ok(());
        };
        let attempt = async |client| match self.settle_old(receipt.transaction, output).await {
            // A payout's status tells of each row whether it is final.
            Err(WalletError::Unavailable) if Digest::in_id(id).is_some() => Ok(true),
            doubt @ (Ok(false) | Err(WalletError::Unavailable)) => {
                match finality(&client, output.key).await {
                    Finality::Final(_) | Finality::Forfeited => Ok(true),
                    Finality::NotYet => doubt,
                    Finality::Unknown => Err(WalletError::Unavailable),
                }
            }
            verdict => verdict,
        };
        if self.persist(attempt).await? { Ok(()) } else { Err(SendError::Burnt) }
    }

    /// One attempt for the transaction that paid `output`. False if one of its keys was burnt first.
    async fn settle_old(&self, id: TxId, output: &Input) -> Result<bool> {
        let Source::Lead(lead) = output.source else { return Ok(true) };
        if self.keys.is_new_seed
            || self.read(|books| books.is_seen_final(&id))?
            || self.transfers.prove(&output.key)?.is_some_and(|proof| !proof.needs_collection())
        {
            return Ok(true);
        }
        let found = self.read_transaction(lead, id).await.map_err(Unknown::error)?;
        let (Some(assembled), client) = (found, self.client()) else { return Ok(false) };
        let settle = |lock: Lock| {
            self.unless_stalled(move || lock.address(), self.settle(&client, lock, None))
        };
        let settles = join_all(assembled.locks().map(settle)).await;
        if settles.contains(&Some(Err(Unsettled::Burnt))) {
            return Ok(has_moved_on(&client, &assembled).await?);
        } else if !settles.iter().all(|it| matches!(it, Some(Ok(_)))) {
            return Err(WalletError::Unavailable);
        }
        self.change(|books| books.see_final(&id)).map(|()| true)
    }

    pub async fn settle_proven(&self, key: &OneTimeKey) -> Result<()> {
        if let Some(Posting { output, cause: Cause::Sent { transaction, .. }, .. }) =
            self.transfers.sent_to(key)?
        {
            self.settle_old(transaction, &output).await?;
        }
        Ok(())
    }
}
