//! `send`.

use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use serde_json::json;
use thistle_money::{Amount, NetworkId};
use thistle_program::output::Format;
use thistle_wallet::{Payee, Payment, PaymentUri, Receipt, Recipient};

use crate::Session;
use crate::directory::Directory;
use crate::patience::Patience;

#[derive(clap::Args)]
pub struct Args {
    /// An address, or a `thistle:` payment request
    address: String,
    /// Tokens, with up to 6 decimals, or `all`; a payment request may give it
    #[arg(allow_negative_numbers = true)]
    amount: Option<String>,
    /// A name for this payment. The same one never pays twice, from any copy of the wallet
    #[arg(long, value_name = "KEY")]
    id: Option<String>,
    /// A few words for the recipient, up to 80 bytes
    #[arg(long)]
    memo: Option<String>,
    #[command(flatten)]
    patience: Patience,
}

/// The request with the arguments merged in. No amount means the whole balance.
fn request(args: &Args, network: NetworkId) -> Result<PaymentUri> {
    let mut request = PaymentUri::parse(&args.address, network)?;
    let amount = match args.amount.as_deref() {
        Some("all") => None,
        Some(text) => Some(text.parse::<Amount>()?),
        None => Some(request.amount.context("give an amount after the address")?),
    };
    if let Some(asked) = request.amount {
        ensure!(amount == Some(asked), "the request is for {asked} tokens; leave out the amount");
    }
    if let Some(memo) = &args.memo {
        ensure!(request.memo.is_empty(), "the request has a memo of its own; leave out --memo");
        request.memo.clone_from(memo);
    }
    Ok(PaymentUri { amount, ..request })
}

pub fn run(directory: Directory, args: Args, format: Format) -> Result<()> {
    let request = request(&args, directory.network()?.id()).context("nothing was paid")?;
    let mut session = Session::open_in(directory)?;
    if request.amount.is_none() {
        session.sync(args.patience.for_sync()).context("nothing was paid")?;
    }
    let amount = match request.amount {
        Some(amount) => amount,
        None => whole_balance(&session, args.id.as_deref())?,
    };
    let recipient =
        Recipient { payee: Payee::Address(request.address), amount, memo: request.memo };
    let payment = Payment { id: args.id, recipients: vec![recipient] };
    // The seed must lead to a genesis coin before it can lead to that coin's change.
    session.try_to_archive()?;
    let receipt = send(&mut session, &payment, args.patience.for_payment())?;
    let (transaction, key) = (receipt.transaction, receipt.outputs[0].key);
    let verb = if receipt.repeated { "This id has already paid" } else { "Paid" };
    let printed = format.print(
        &json!({
            "address": request.address, "amount": amount, "repeated": receipt.repeated,
            "transaction": transaction, "key": key,
        }),
        format_args!("{verb} {amount} tokens to {}\nPayment key: {key}", request.address),
    );
    session.archive_payments().and(printed)
}

/// A repeat of `send all` means the amount that it paid the first time.
fn whole_balance(session: &Session, id: Option<&str>) -> Result<Amount> {
    if let Some(receipt) = id.map(|id| session.wallet.receipt(id)).transpose()?.flatten() {
        return Ok(receipt.outputs[0].amount);
    }
    let spendable = session.wallet.balance().spendable;
    ensure!(spendable > Amount::ZERO, "the wallet has nothing to send");
    Ok(spendable)
}

fn send(session: &mut Session, payment: &Payment, patience: Duration) -> Result<Receipt> {
    let (wallet, client, attempt) = (session.wallet.clone(), session.client(), payment.clone());
    match session.block_on(async move { client.timeout(patience, wallet.send(attempt)).await })? {
        Some(result) => Ok(result?),
        None if payment.id.is_some() => bail!(
            "too few nodes answered in time, so the payment may or may not go through. No money is \
             lost. Run the same command again: its --id never pays twice"
        ),
        None => bail!(
            "too few nodes answered in time, so the payment may or may not go through. No money is \
             lost. Do not send again yet: run `sync` until it succeeds, then look in `history`"
        ),
    }
}
