//! A desk's calls: it makes plans for its [`Signer`](crate::Signer), and pays those that come back signed.

use std::time::Duration;

use futures_util::stream::{FuturesUnordered, StreamExt};
use serde::Serialize;
use thistle_client::Client;
use thistle_money::{OneTimeKey, TxId};
use thistle_signing::{PlanName, Purpose, Signed, Summary, Unsigned};
use thistle_wallet::payout::{self, Aim, PlanningError};
use thistle_wallet::{Asking, Payment, StopsHeard, SubmitError, Wallet};

use crate::calls::sync;
use crate::payouts::naming_hold;
use crate::{Error, Handle, Pay, Payout, Reply};

const UPKEEP_PATIENCE: Duration = Duration::from_secs(10);

/// A signed plan that is paid in full.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
#[non_exhaustive]
pub struct Submission {
    /// What the signer's journal calls it.
    pub plan: PlanName,
    /// What it has paid.
    #[serde(flatten)]
    pub summary: Summary,
    /// It had been submitted before, so this call began no payment.
    pub repeated: bool,
    /// The key that a single payment went to. A payout's status has those of its rows.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub key: Option<OneTimeKey>,
}

/// Refuses any wallet but a desk.
pub fn check_desk(wallet: &Wallet) -> Result<(), PlanningError> {
    wallet.is_desk().then_some(()).ok_or(PlanningError::NoDesk)
}

/// A plan on old books would waste a trip.
async fn prepare(wallet: &Wallet, client: &Client, patience: Duration) -> Result<(), Error> {
    check_desk(wallet)?;
    sync(wallet, client, patience).await?;
    if wallet.is_restoring() { Err(Error::Unavailable) } else { Ok(()) }
}

/// Adds the upkeep that is due. If that cannot be listed now, it goes with a later plan.
pub async fn with_errands(wallet: &Wallet, plan: Unsigned) -> Unsigned {
    Unsigned { errands: wallet.errands().await.unwrap_or_default(), ..plan }
}

impl Handle {
    /// A plan that pays nobody, and frees the coins that a stalled cell has paid. Like every plan, it clears the inboxes and collects old coins.
    pub fn plan_upkeep(&self) -> Reply<Unsigned> {
        let patience = self.patience;
        self.call(async move |wallet, client| {
            prepare(&wallet, &client, patience).await?;
            Ok(Unsigned { errands: wallet.errands().await?, ..wallet.plan_upkeep().await? })
        })
    }

    /// A plan for one payment to one address. It pays and reserves nothing, so **submit one plan before you
    /// make the next:** they may need the same coins.
    pub fn plan_payment(&self, pay: Pay) -> Reply<Unsigned> {
        match pay.check(self.network()) {
            Ok((payment, asking)) => self.plan_as(payment, asking),
            Err(error) => Reply::new(async { Err(error) }),
        }
    }

    /// The same for a recipient that is parsed already.
    pub fn plan_as(&self, payment: Payment, asking: Asking) -> Reply<Unsigned> {
        let patience = self.patience;
        self.call(async move |wallet, client| {
            prepare(&wallet, &client, patience).await?;
            Ok(with_errands(&wallet, wallet.plan_payment(&payment, &asking)?).await)
        })
    }

    /// Creates or opens a payout as [`Handle::payout`] does, and makes a plan for its unpaid rows. A cancel or an
    /// amendment voids the plan until it is submitted.
    pub fn plan_payout(&self, payout: Payout) -> Reply<Unsigned> {
        let patience = self.patience;
        self.call(async move |wallet, client| {
            let rows = payout.rows();
            let mut run = payout.start(&wallet, rows.as_deref())?;
            prepare(&wallet, &client, patience).await?;
            let booked = run.book(Aim::Pay, || patience).await;
            let booked = booked.map_err(|error| naming_hold(error.into(), &run))?;
            Ok(with_errands(&wallet, run.plan(&booked)?).await)
        })
    }

    /// Pays a signed plan, and replies once all of it is final and its recipients are told. It gives up when no
    /// transaction has ended within the handle's patience. A repeat, at any desk, pays nothing twice.
    ///
    /// Keep the file: it can [restore](crate::Signer::remember) the signer's journal.
    pub fn submit(&self, signed: Signed) -> Reply<Submission> {
        let patience = self.patience;
        self.start(async move |wallet, client, reply| {
            let mut paid = pay_plan(&wallet, &client, &signed, patience).await;
            if paid.is_ok() && !reply.is_closed() {
                paid = note_shown(&wallet, &signed).and(paid);
            }
            drop(reply.send(paid));
        })
    }
}

/// [`Handle::submit`], for a program that [notes](note_shown) itself when its user has seen the result.
pub async fn pay_plan(
    wallet: &Wallet,
    client: &Client,
    signed: &Signed,
    patience: Duration,
) -> Result<Submission, Error> {
    let (unsigned, mut repeated) = (signed.plan(), false);
    let transactions = signed.open(client.network().id(), wallet.view_keys())?;
    if !transactions.is_empty() {
        let submitting = wallet.submit(transactions, &unsigned.conditions);
        let submitted = client.timeout(patience, submitting).await.ok_or(Error::PlanUnfinished)?;
        let submitted = submitted.map_err(|error| match error {
            // No user knows a payout by the ids of its batches.
            SubmitError::Void(_) => SubmitError::Void(unsigned.purpose.id().into()),
            error => error,
        })?;
        await_all(wallet, client, &submitted.transactions, patience).await?;
        repeated = submitted.is_repeat;
    }
    let (plan, summary) = (signed.name(), unsigned.summary());
    let key = match &unsigned.purpose {
        Purpose::Payment { id, .. } => wallet.receipt(id)?.map(|it| it.outputs[0].key),
        Purpose::Payout { .. } | Purpose::Upkeep => None,
    };
    // Upkeep must not hold up the news of a payment for long, and the next plan has what is left.
    let patience = if summary.rows > 0 { patience.min(UPKEEP_PATIENCE) } else { patience };
    let upkeep = client.timeout(patience, wallet.run_errands(signed.errands())).await;
    if summary.rows == 0 {
        upkeep.ok_or(Error::Unavailable)??;
    }
    Ok(Submission { plan, summary, repeated, key })
}

async fn await_all(
    wallet: &Wallet,
    client: &Client,
    transactions: &[TxId],
    patience: Duration,
) -> Result<(), Error> {
    let wait = |id| wallet.await_transactions(std::slice::from_ref(id));
    let (mut ends, mut are_paid) =
        (FuturesUnordered::from_iter(transactions.iter().map(wait)), true);
    while let Some(is_paid) =
        client.timeout(patience, ends.next()).await.ok_or(Error::PlanUnfinished)?
    {
        are_paid &= is_paid?;
    }
    wallet.durable().await?;
    are_paid.then_some(()).ok_or(Error::PlanBurnt)
}

/// Records that the user has been shown the end of a plan's payout. Until then the guard doubts that they know it.
pub fn note_shown(wallet: &Wallet, signed: &Signed) -> Result<(), Error> {
    if let Purpose::Payout { name, .. } = &signed.plan().purpose {
        let run = payout::Payout::new(wallet, None, Some(name.as_str()), StopsHeard::default())?;
        // The plan is paid, whatever may be wrong with the payout's other rows.
        run.rehearse(Aim::Pay).iter().try_for_each(|it| run.note_reported(&it.results))?;
    }
    Ok(())
}
