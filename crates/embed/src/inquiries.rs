//! "Is this paid?", as its payer, its recipient and anyone else can ask. None of it stops a payment.

use std::pin::pin;
use std::time::Duration;

use futures_util::future::select;
use thistle_money::{OneTimeKey, WalletAddress};
use thistle_wallet::{Entry, Outcome, PaymentProof, Receipt, SendError, WalletError};

use crate::{Error, Handle, Reply};

/// A payer's word can outrun its note, which comes by itself. Listing the inboxes costs far more.
const NOTE_PATIENCE: Duration = Duration::from_secs(1);

/// The key that a payment to one recipient has paid.
pub fn sole_key(receipt: &Receipt) -> anyhow::Result<OneTimeKey> {
    match &receipt.outputs[..] {
        [sole] => Ok(sole.key),
        all => anyhow::bail!("this id has paid {} recipients; give the key of one", all.len()),
    }
}

impl Handle {
    /// What has become of the payment with this id. It fails with [`Error::Unavailable`] if only the
    /// network could say, and does not. Like its cancel, a cancelled id fails with [`Error::PayoutPaid`] if a
    /// payout of that name has paid rows. A request's id fails with [`SendError::RequestPaid`] if another id has paid its terms.
    pub fn outcome(&self, id: impl Into<String>) -> Reply<Outcome> {
        let (id, patience) = (id.into(), self.patience);
        self.call(async move |wallet, client| {
            let outcome = wallet.outcome(&id, patience).await.map_err(|error| match error {
                SendError::Wallet(cause) => Error::from(cause),
                error => error.into(),
            })?;
            if let (Outcome::Never(_), (paid @ 1.., batches)) =
                (&outcome, wallet.paid_batches(&id)?)
            {
                return Err(Error::PayoutPaid { paid, batches });
            }
            let Outcome::Paid(receipt) = &outcome else { return Ok(outcome) };
            match client.timeout(patience, wallet.make_final(&id, receipt)).await {
                Some(Err(burnt @ SendError::Burnt)) => Ok(Outcome::Never(burnt)),
                settled => Ok(settled.ok_or(Error::Unavailable)?.map(|()| outcome)?),
            }
        })
    }

    /// The final payment to this wallet that has this key, which its payer takes from its receipt.
    /// Check its amount and memo. It needs only a view key, and no message once the wallet has the payment.
    ///
    /// `None` takes over a second, and means that the wallet had been told of no such payment at the call.
    /// If the network cannot confirm that, it fails with [`Error::Unavailable`].
    pub fn received(&self, key: OneTimeKey) -> Reply<Option<Entry>> {
        let patience = self.patience;
        self.call(async move |wallet, client| {
            let arrival = async {
                while wallet.received_entry(&key)?.is_none() {
                    wallet.next_entries(wallet.last_sequence(), 0).await?;
                }
                Ok(())
            };
            let absence = async {
                client.sleep(NOTE_PATIENCE.min(patience)).await;
                wallet
                    .has_all_receipts(patience)
                    .await
                    .then_some(())
                    .ok_or(WalletError::Unavailable)
            };
            let (known, _) = select(pin!(arrival), pin!(absence)).await.factor_first();
            let Some(entry) = wallet.received_entry(&key)? else {
                return Ok(known.map(|()| None)?);
            };
            wallet.next_entries(entry.sequence - 1, 0).await?;
            Ok(Some(entry))
        })
    }

    /// The proof of this wallet's payment to `key`, for anyone to check. `None` if no copy has made such a
    /// payment to an address. While one is under way, it fails with [`Error::Unavailable`].
    pub fn prove(&self, key: OneTimeKey) -> Reply<Option<PaymentProof>> {
        let patience = self.patience;
        self.call(async move |wallet, client| {
            let found = client.timeout(patience, wallet.find_proof(&key)).await;
            let proof = found.ok_or(Error::Unavailable)??;
            // Whoever checks the proof learns whether it is final.
            let _ = client.timeout(patience, wallet.settle_proven(&key)).await;
            Ok(proof)
        })
    }

    /// The same for the payment with this id, which must have one recipient.
    pub fn prove_id(&self, id: impl Into<String>) -> Reply<Option<PaymentProof>> {
        let (handle, key) = (self.clone(), self.key_paid_by(id));
        Reply::new(async move {
            let Some(key) = key.await? else { return Ok(None) };
            handle.prove(key).await
        })
    }

    /// The key that the payment with this id has paid, once that is final, even if its one recipient is yet to be told.
    /// `None` if no copy has paid the id. While that is open, it fails with [`Error::Unavailable`].
    pub fn key_paid_by(&self, id: impl Into<String>) -> Reply<Option<OneTimeKey>> {
        let (handle, id) = (self.clone(), id.into());
        let outcome = self.outcome(&id);
        Reply::new(async move {
            let receipt = match outcome.await {
                Ok(Outcome::Paid(receipt)) => receipt,
                Ok(Outcome::UnderWay(_) | Outcome::BegunElsewhere) => {
                    handle.ask(move |it| it.sent_receipt(&id)).await??.ok_or(Error::Unavailable)?
                }
                Ok(_) | Err(Error::Send(SendError::RequestPaid)) => return Ok(None),
                Err(error) => return Err(error),
            };
            Ok(Some(sole_key(&receipt)?))
        })
    }

    /// Checks anyone's proof, and says whether its payment is final. With `to`, only a payment to that
    /// address passes. A proof can be shown any number of times, and by anyone who has seen it.
    pub fn check_proof(&self, proof: PaymentProof, to: Option<WalletAddress>) -> Reply<bool> {
        let patience = self.patience;
        self.call(async move |_, client| {
            let checked = client.timeout(patience, proof.check_for(&client, to)).await;
            Ok(checked.ok_or(Error::Unavailable)??)
        })
    }
}
