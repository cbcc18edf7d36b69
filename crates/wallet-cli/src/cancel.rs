//! `cancel`.

use anyhow::{Context, Result, bail, ensure};
use serde_json::json;
use thistle_embed::local::{self, Directory};
use thistle_program::output::{Format, notice};
use thistle_teller::failure::Code;
use thistle_wallet::payout::MAX_NAME_BYTES;
use thistle_wallet::{
    Cancelled, InvalidPayment, MAX_ID_BYTES, OrderState, Payee, PaymentUri, Recipient, SendError,
    Wallet,
};

use crate::failure::because;
use crate::passphrase::ask_passphrase;
use crate::patience::Patience;
use crate::untold::Untold;
use crate::{Session, waiting_cancels};

#[derive(clap::Args)]
pub struct Args {
    /// The payment's id, as `history` shows it, or a payout's --id
    id: String,
    /// Tell only of the single payment with this id. A payout with that --id is stopped all the same
    #[arg(long)]
    payment: bool,
    /// Also drop a payout's unpaid rows, so that running it again pays nothing
    #[arg(long, conflicts_with = "payment")]
    for_good: bool,
    #[command(flatten)]
    patience: Patience,
}

pub fn run(directory: Directory, args: &Args, format: Format) -> Result<()> {
    let Args { id, payment, for_good, patience } = args;
    // A payout's name may be longer than a payment's id, but a pasted request is neither.
    let is_request = PaymentUri::parse(id, directory.network()?.id()).is_ok();
    let longest = if is_request { MAX_ID_BYTES } else { MAX_NAME_BYTES };
    ensure!((1..=longest).contains(&id.len()), SendError::Invalid(InvalidPayment::Id));
    let secret = directory.unlock(ask_passphrase)?;
    let folder = directory.path().to_owned();
    let open = || local::Session::open_unlocked(patience.bound(directory), &secret);
    let opened = waiting_cancels::post_during(&folder, id, open)?;
    if let Err(error) = &opened
        && let Some(thistle_embed::Error::HeldByCommand) = error.downcast_ref()
    {
        bail!(
            "another command is still using this wallet, and may or may not have carried out this \
             cancel; run the same command again to finish it"
        );
    }
    let session = &mut Session::from(opened?);
    if *for_good {
        return end_payout(session, id, patience, format);
    }
    let earlier = Untold::list(session)?;
    let is_ordered =
        !matches!(session.wallet.order(id)?, OrderState::Unknown | OrderState::Refused(_));
    let cancelled = cancel_in_time(session, id, patience)?;
    let batches = match cancelled {
        Cancelled::Paid => {
            bail!(because(
                Code::Conflict,
                format!(
                    "the id {id:?} has paid, so it is too late to cancel; `sync`, and see `history`"
                )
            ))
        }
        Cancelled::RequestPaid => bail!(because(
            Code::Conflict,
            format!(
                "the id {id:?} is stopped, but a payment under another has the terms of its request; see `history`"
            )
        )),
        _ if *payment => 0,
        Cancelled::Unpaid { batches } => batches,
        Cancelled::MayMissBatches => bail!(
            "no `send` with the id {id:?} has paid, or will. But a stalled cell hides whether an earlier \
             release has booked or paid a payout with this --id. Rows that it booked there are NOT stopped \
             until some copy can read them. In each copy that has run it, `cancel` the ids that `history` \
             shows as waiting"
        ),
        Cancelled::MayBeOldPayout => bail!(because(
            Code::Conflict,
            format!(
                "{}. If you mean a single payment, add --payment",
                thistle_embed::Error::MayBeOldPayout
            )
        )),
        Cancelled::PayoutPaid { paid, batches } => bail!(because(
            Code::Conflict,
            format!(
                "it is too late to cancel {paid} of the {batches} batches of the payout with --id \
             {id:?}, which have paid. All else of that name is stopped; `payout --status` with that --id lists the rows"
            )
        )),
    };
    let is_send = earlier.iter().any(|untold| untold.id == *id);
    if !is_ordered
        && batches == 0
        && let Some(waiting) = waiting_payment_to(session, id)?
    {
        bail!(because(
            Code::Invalid,
            format!(
                "this is an address, and the payment to it is NOT stopped. `cancel` its id, {waiting:?}"
            )
        ));
    }
    if !is_ordered && !is_send && !payment {
        warn_of_spared_payouts(&session.wallet, id)?;
    }
    let text = match (batches == 0, session.wallet.last_refusal(id)?) {
        (false, _) => format!(
            "The payout with --id {id:?} has not paid. No copy will pay it, unless it is run again."
        ),
        (_, Some(_)) => {
            format!("The id {id:?} has not paid. No copy will pay it, unless it is sent again.")
        }
        (_, None) if !is_send && !payment => format!(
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

fn end_payout(session: &mut Session, id: &str, patience: &Patience, format: Format) -> Result<()> {
    let (wallet, client) = (session.wallet.clone(), session.client());
    let ending = client.timeout(patience.for_payment(), local::end_payout(&wallet, &client, id));
    let ended = session.block_on(ending)?.context(
        "too few nodes answered in time, so the payout may or may not have ended; run the same \
         command again",
    )??;
    if ended.dropped + ended.paid == 0 {
        for payout in wallet.unstopped_payouts()? {
            notice!(
                "The payout {id:?} has no rows. But {payout} is unfinished, and is NOT stopped."
            );
        }
    }
    let text = format!(
        "The payout with --id {id:?} has ended. Its {} unpaid rows are dropped, and no copy will pay \
         them. {} rows were paid or committed before.",
        ended.dropped, ended.paid
    );
    format.print(&ended, text)
}

/// An `id` that names nothing here may be a slip for one that does.
pub(crate) fn warn_of_spared_payouts(wallet: &Wallet, id: &str) -> Result<()> {
    let is_known =
        wallet.orders()?.iter().any(|order| order.id == id) || wallet.payout(id)?.is_some();
    for payout in wallet.unstopped_payouts()?.iter().filter(|_| !is_known) {
        notice!("No payout has the --id {id:?}. But {payout} is unfinished, and is NOT stopped.");
    }
    Ok(())
}

/// The id of an order that waits here, if `text` is the address of one of its recipients.
fn waiting_payment_to(session: &Session, text: &str) -> Result<Option<String>> {
    let Ok(uri) = PaymentUri::parse(text, session.client().network().id()) else {
        return Ok(None);
    };
    let pays_it = |it: &Recipient| it.payee == Payee::Address(uri.address);
    let mut orders = session.wallet.orders()?.into_iter();
    Ok(orders.find(|order| order.recipients.iter().any(pays_it)).map(|order| order.id))
}

/// Waits for the answer, without which it is unknown whether the id pays.
fn cancel_in_time(session: &mut Session, id: &str, patience: &Patience) -> Result<Cancelled> {
    let (wallet, client) = (session.wallet.clone(), session.client());
    let answer =
        session.block_on(client.timeout(patience.for_payment(), wallet.cancel_by_name(id)))?;
    if answer.is_none()
        && wallet.is_id_taken(id)?
        && let OrderState::UnderWay(order) = wallet.order(id)?
    {
        bail!("the payment with the id {id:?} can no longer be stopped. It is {}", order.waiting);
    }
    if answer.is_none()
        && let batches @ [first, ..] = &wallet.committed_batches(id)?[..]
    {
        bail!(
            "the payout with --id {id:?} is cancelled, but {} of its batches can no longer be stopped: the \
             first is {}. `payout --dry-run` lists the rows",
            batches.len(),
            first.waiting
        );
    }
    Ok(answer.context(
        "too few nodes answered in time, so a payment with this id may or may not go through; run \
         the same command again",
    )??)
}
