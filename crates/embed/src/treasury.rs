//! What is done with payouts that needs none of their rows: listing them, ending one, and the upgrade.

use std::pin::pin;
use std::time::Duration;

use futures_util::future::select;
use serde::Serialize;
use thistle_client::Client;
use thistle_sheets::Summary;
use thistle_wallet::payout::{Name, Objection, PayoutError};
use thistle_wallet::{Wallet, WalletError};

use crate::pay::has_payment_paid;
use crate::{Error, Handle, Reply};

const CANCEL_POLL: Duration = Duration::from_millis(10);

/// All of a wallet's payouts.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
#[non_exhaustive]
pub struct Payouts {
    /// Oldest first.
    pub payouts: Vec<Summary>,
    /// Otherwise the log could not be read to its end, and any copy may have done more.
    pub complete: bool,
}

/// A payout that has no unpaid row left.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
#[non_exhaustive]
pub struct Ended {
    /// Its id.
    pub id: String,
    /// How many rows this call has dropped.
    pub dropped: usize,
    /// How many were paid or committed before.
    pub paid: usize,
}

/// See [`Handle::payouts`].
pub async fn list_payouts(
    wallet: &Wallet,
    client: &Client,
    patience: Duration,
) -> Result<Payouts, WalletError> {
    let read = async {
        let read = wallet.read_archive().await;
        wallet.ask_after_old_payouts().await.and_then(|are_known| read.map(|()| are_known))
    };
    let complete = client.timeout(patience, read).await == Some(Ok(true));
    Ok(Payouts { payouts: wallet.payouts()?.into_iter().map(Summary::from).collect(), complete })
}

/// See [`Handle::end_payout`]. It waits for as long as the network is unavailable.
pub async fn end_payout(wallet: &Wallet, client: &Client, id: &str) -> Result<Ended, Error> {
    Name::new(id).map_err(PayoutError::from)?;
    // The cancel's own answer waits for the committed rows, which a stalled cell may hold up for ever.
    let cancelled = async { wallet.cancel_by_name(id).await.map(drop) };
    let logged = async {
        while wallet.is_cancelling_name(id)? {
            client.sleep(CANCEL_POLL).await;
        }
        Ok(())
    };
    select(pin!(cancelled), pin!(logged)).await.factor_first().0?;
    if wallet.is_id_taken(id)? && wallet.payout(id)?.is_none() {
        return Err(PayoutError::from(Objection::SinglePayment(id.to_owned())).into());
    }
    let ended = wallet.end_payout(id).await?;
    let missed = wallet.missed_by_end(id).await?;
    wallet.check_archive()?;
    missed.map(has_payment_paid).transpose()?;
    Ok(Ended { id: id.to_owned(), dropped: ended.dropped, paid: ended.paid })
}

impl Handle {
    /// The payouts of every copy of the wallet. It needs only a view key.
    pub fn payouts(&self) -> Reply<Payouts> {
        let patience = self.patience;
        self.call(async move |wallet, client| Ok(list_payouts(&wallet, &client, patience).await?))
    }

    /// [Cancels](Self::cancel) a payout and drops its unpaid rows, so that no repeat pays them. An id that has
    /// no payout gets an empty one. After a time-out or a restart it may only be cancelled, so repeat the call.
    /// It fails as that cancel does if an earlier release may have booked or paid rows that it cannot see.
    pub fn end_payout(&self, id: impl Into<String>) -> Reply<Ended> {
        let (id, patience) = (id.into(), self.patience);
        self.call(async move |wallet, client| {
            let ended = client.timeout(patience, end_payout(&wallet, &client, &id)).await;
            ended.ok_or(Error::Unavailable)?
        })
    }

    /// Lets a wallet of an earlier release make payouts and complete statements. **Upgrade the program of every
    /// copy first:** earlier releases stop working with the wallet, for good.
    pub fn upgrade(&self) -> Reply<()> {
        let patience = self.patience;
        self.call(async move |wallet, client| {
            Ok(client.timeout(patience, wallet.upgrade()).await.ok_or(Error::Unavailable)??)
        })
    }
}
