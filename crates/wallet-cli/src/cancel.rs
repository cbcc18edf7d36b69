//! `cancel`.

use std::collections::BTreeSet;

use anyhow::{Context, Result, bail, ensure};
use futures_util::future::{try_join, try_join_all};
use serde_json::json;
use thistle_embed::local::Directory;
use thistle_program::output::{Format, notice};
use thistle_wallet::{InvalidPayment, MAX_ID_BYTES, SendError, Wallet, WalletError};

use crate::patience::Patience;
use crate::untold::Untold;
use crate::{Session, payout};

#[derive(clap::Args)]
pub struct Args {
    /// The payment's id, as `history` shows it, or a payout's --id
    id: String,
    #[command(flatten)]
    patience: Patience,
}

pub fn run(directory: Directory, args: &Args, format: Format) -> Result<()> {
    let Args { id, patience } = args;
    let session = &mut Session::open_in(patience.bound(directory))?;
    let earlier = Untold::list(session)?;
    let mut batches = batches_of(session, id)?;
    let is_id = (1..=MAX_ID_BYTES).contains(&id.len());
    ensure!(is_id || !batches.is_empty(), SendError::Invalid(InvalidPayment::Id));
    // All that this copy knows by the name is stopped on disk before any node answers.
    let (is_paid, mut paid) = in_time(session, patience, async |wallet| {
        try_join(wallet.cancel(id.clone()), count_paid(wallet, batches.iter())).await
    })?;
    // Another copy may have booked a payout of this name. A run that books later finds it cancelled.
    let is_read = in_time(session, patience, async |wallet| match wallet.read_archive().await {
        Err(WalletError::UnreadPages | WalletError::UndecidedPage) => Ok(false),
        read => read.map(|()| true),
    })
    .context("a payout with this --id may be unfinished elsewhere; run the same command again")?;
    let known = std::mem::replace(&mut batches, batches_of(session, id)?);
    let new = batches.difference(&known);
    paid += in_time(session, patience, async |wallet| count_paid(wallet, new).await)?;
    let is_send = earlier.iter().any(|untold| untold.id == *id);
    if !is_read {
        ensure!(
            batches.is_empty(),
            "the rows that this copy knows of the payout with --id {id:?} are stopped, unless they \
             have paid. But part of the archive cannot be read, where more may be booked. Cancel it \
             in every copy that has run it"
        );
        notice!(
            "Part of the archive cannot be read. If another copy has booked a payout with this \
             --id there, that is not stopped: cancel it in that copy."
        );
    }
    ensure!(
        !is_paid,
        "the id {id:?} has paid, so it is too late to cancel; `sync`, and see `history`"
    );
    ensure!(
        paid == 0,
        "it is too late to cancel {paid} of the {} batches of the payout with --id {id:?}, which have \
         paid. All else of that name is stopped; `payout --status` lists the rows",
        batches.len()
    );
    if !is_send
        && let Some(batch) = payout::nameless_batch(session)?
        && batch != *id
    {
        bail!(
            "the id {id:?} is stopped, but a payout that release 0.2.0 began still waits, and its \
             --id is not recorded. If you mean that one, `cancel` its id, {batch:?}"
        );
    }
    let text = match (batches.is_empty(), session.wallet.last_refusal(id)?) {
        (false, _) => format!(
            "The payout with --id {id:?} has not paid. No copy will pay it, unless it is run again."
        ),
        (_, Some(_)) => {
            format!("The id {id:?} has not paid. No copy will pay it, unless it is sent again.")
        }
        (_, None) if !is_send => format!(
            "The id {id:?} has not paid. No copy ever will; to pay after all, use a new id. If it \
             is a payout's --id, no run that has begun will pay."
        ),
        (_, None) => format!(
            "The id {id:?} has not paid. No copy ever will; to pay after all, use a new id."
        ),
    };
    format.print(&json!({ "id": id, "cancelled": true }), text)?;
    earlier.iter().filter(|untold| untold.id == *id).for_each(|untold| untold.release(session));
    Ok(())
}

/// The ids that the payout with this `--id` has booked.
fn batches_of(session: &Session, name: &str) -> Result<BTreeSet<String>> {
    let names = payout::names(&session.wallet)?.into_iter();
    Ok(names.filter(|(_, payout)| payout == name).map(|(id, _)| id).collect())
}

/// Cancels the ids, and counts those that had paid.
async fn count_paid(
    wallet: &Wallet,
    ids: impl Iterator<Item = &String>,
) -> Result<usize, WalletError> {
    let paid = try_join_all(ids.map(|id| wallet.cancel(id.clone()))).await?;
    Ok(paid.into_iter().filter(|is_paid| *is_paid).count())
}

/// Waits for an answer without which it is unknown whether an id pays.
pub(crate) fn in_time<T>(
    session: &mut Session,
    patience: &Patience,
    question: impl AsyncFnOnce(&Wallet) -> Result<T, WalletError>,
) -> Result<T> {
    let (wallet, client) = (session.wallet.clone(), session.client());
    let answer = session.block_on(client.timeout(patience.for_payment(), question(&wallet)))?;
    Ok(answer.context(
        "too few nodes answered in time, so a payment with this id may or may not go through; run \
         the same command again",
    )??)
}
