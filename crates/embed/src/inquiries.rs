//! "Is this paid?", as its payer, its recipient and anyone else can ask. None of it stops a payment.

use std::pin::pin;
use std::time::Duration;

use futures_util::future::select;
use thistle_client::Client;
use thistle_money::{OneTimeKey, WalletAddress};
use thistle_wallet::{
    Entry, IdPeek, OrderState, PaymentProof, Receipt, SendError, Waiting, Wallet, WalletError,
};

use crate::{Error, Handle, Reply};

/// A payer's word can outrun its note, which comes by itself. Listing the inboxes costs far more.
const NOTE_PATIENCE: Duration = Duration::from_secs(1);

/// What has become of one of this wallet's payments.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Outcome {
    /// Some copy of the wallet has paid it.
    Paid(Receipt),
    /// This copy goes on with it.
    UnderWay(Waiting),
    /// Another copy has begun to pay it.
    BegunElsewhere,
    /// It is stopped, but its cancel has yet to stop any payout of that name.
    BeingCancelled,
    /// It has not paid, and never can.
    Never(SendError),
    /// No copy has paid it so far. Another may have an order for it, so only a
    /// [cancel](Handle::cancel) makes sure.
    NotYet {
        /// Why its last request was refused, if it had one.
        refusal: Option<SendError>,
    },
}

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
    /// payout of that name has paid rows.
    pub fn outcome(&self, id: impl Into<String>) -> Reply<Outcome> {
        let (id, patience) = (id.into(), self.patience);
        self.call(async move |wallet, client| {
            let outcome = look_up(&wallet, &client, &id, patience).await?;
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
        let (handle, outcome) = (self.clone(), self.outcome(id));
        Reply::new(async move {
            match outcome.await? {
                Outcome::Paid(receipt) => handle.prove(sole_key(&receipt)?).await,
                Outcome::UnderWay(_) | Outcome::BegunElsewhere => Err(Error::Unavailable),
                _ => Ok(None),
            }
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

/// This copy's word on an id is certain only if it is paid or under way here. The rest is for the log.
async fn look_up(
    wallet: &Wallet,
    client: &Client,
    id: &str,
    patience: Duration,
) -> Result<Outcome, WalletError> {
    let mut logged = match wallet.order(id)? {
        OrderState::Paid(_)
        | OrderState::UnderWay(_)
        | OrderState::Refused(SendError::IdClosed) => None,
        _ => client.timeout(patience, wallet.peek_id(id)).await.and_then(Result::ok),
    };
    if logged == Some(IdPeek::MayBePaid) {
        client.timeout(patience, wallet.finish_payment(id)).await.transpose()?;
        if wallet.receipt(id)?.is_none()
            && let Some(Ok(Some(receipt))) = client.timeout(patience, wallet.find_receipt(id)).await
        {
            return Ok(Outcome::Paid(receipt));
        }
    }
    // Only another copy can end what a watch-only one has seen under way.
    if wallet.is_watch_only() && matches!(wallet.order(id)?, OrderState::UnderWay(_)) {
        logged = client.timeout(patience, wallet.peek_id(id)).await.and_then(Result::ok).or(logged);
    }
    Ok(match (wallet.order(id)?, logged) {
        (OrderState::Paid(receipt), _) => Outcome::Paid(receipt),
        (OrderState::UnderWay(order), _) => Outcome::UnderWay(order.waiting),
        (OrderState::Refused(SendError::IdClosed), _) | (_, Some(IdPeek::Closed)) => {
            match wallet.is_cancelling_name(id)? {
                true => Outcome::BeingCancelled,
                false => Outcome::Never(SendError::IdClosed),
            }
        }
        (OrderState::Refused(error @ SendError::Burnt), Some(_)) => Outcome::Never(error),
        (_, Some(IdPeek::MayBePaid)) => Outcome::BegunElsewhere,
        // It may have been asked for again since, and an order on another copy's disk leaves no trace.
        (OrderState::Refused(error), Some(IdPeek::Unpaid)) => {
            Outcome::NotYet { refusal: Some(error) }
        }
        (OrderState::Unknown, Some(IdPeek::Unpaid)) => Outcome::NotYet { refusal: None },
        (_, None) => return Err(WalletError::Unavailable),
    })
}
