//! `send` and `cancel`.

use anyhow::{Context, Result, bail, ensure};
use jiff::Timestamp;
use serde_json::json;
use thistle_embed::Error;
use thistle_embed::local::Directory;
use thistle_money::{Amount, NetworkId};
use thistle_program::output::Format;
use thistle_wallet::{
    InvalidPayment, MAX_ID_BYTES, OpenOrder, OrderState, Payee, Payment, PaymentUri, Receipt,
    Recipient, SendError, Wallet, WalletError,
};

use crate::Session;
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

#[derive(clap::Args)]
pub struct CancelArgs {
    /// The payment's id, as `history` shows it
    id: String,
    #[command(flatten)]
    patience: Patience,
}

/// Where a payment's id comes from. Every payment has one, so that any command can be repeated.
enum Naming {
    Given(String),
    /// From a request that is meant to be paid once.
    Request(String),
    /// The wallet keeps it for a repeat of this command, until the user has been told the outcome.
    Minted,
}

/// The request with the arguments merged in. No amount means the whole balance.
fn request(args: &Args, network: NetworkId) -> Result<(PaymentUri, Naming)> {
    let mut request = PaymentUri::parse(&args.address, network)?;
    let naming = args.id.clone().map(Naming::Given);
    let naming = naming.or(request.payment_id().map(Naming::Request)).unwrap_or(Naming::Minted);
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
    Ok((PaymentUri { amount, ..request }, naming))
}

pub fn run(directory: Directory, args: Args, format: Format) -> Result<()> {
    let (request, naming) =
        request(&args, directory.network()?.id()).context("this command paid nothing")?;
    let mut session = Session::open_for_network(directory, Some(request.address))?;
    let (wallet, patience) = (session.wallet.clone(), &args.patience);
    let amount = match request.amount {
        Some(amount) => amount,
        None => whole_balance(&mut session, args.id.as_deref(), patience)?,
    };
    let (payee, memo) = (Payee::Address(request.address), request.memo.clone());
    let mut payment = Payment { id: None, recipients: vec![Recipient { payee, amount, memo }] };
    refuse_second_attempt(&wallet, &payment, &naming)?;
    let id = match &naming {
        Naming::Given(id) | Naming::Request(id) => id.clone(),
        Naming::Minted => session.block_on(wallet.mint_id(&payment))??,
    };
    payment.id = Some(id.clone());
    let was_under_way = matches!(wallet.order(&id)?, OrderState::UnderWay(_));
    if request.has_expired(Timestamp::now().as_millisecond().try_into()?) {
        let is_paid = is_paid(&mut session, &id, patience, Wallet::is_paid)?;
        ensure!(is_paid, "the request has expired. Nothing was paid; ask for a new one");
    }
    // The seed must lead to a genesis coin before it can lead to that coin's change.
    session.try_to_archive()?;
    if wallet.receipt(&id)?.is_none() {
        wallet.prepare_archive();
    }
    let told = match send(&mut session, &payment, patience)? {
        Ok(receipt) if receipt.repeated && !was_under_way && args.id.is_none() => {
            Err(already_paid(&naming, &receipt))
        }
        Ok(receipt) => Ok(print(&request, &id, &receipt, was_under_way, format)?),
        Err(refusal) if refusal.is_refusal() => Err(refusal.into()),
        Err(unknown) => return Err(unknown.into()),
    };
    if wallet.minted_id(&payment).is_ok_and(|minted| minted == Some(id)) {
        wallet.release_id(&payment)?;
    }
    told.and_then(|()| session.archive_payments())
}

/// Someone whose `send` was cut short may type it again with a memo or an id added or left out. Only
/// two ids of the user's own show that the same amount to the same address is meant twice.
fn refuse_second_attempt(wallet: &Wallet, payment: &Payment, naming: &Naming) -> Result<()> {
    let minted = wallet.minted_id(payment)?;
    let own_id = match naming {
        Naming::Given(id) | Naming::Request(id) => Some(id),
        Naming::Minted => minted.as_ref(),
    };
    let is_given = matches!(naming, Naming::Given(_));
    if let Some(id) = minted.as_ref().filter(|id| !is_given || own_id != Some(id))
        && let OrderState::Paid(receipt) = wallet.order(id)?
    {
        wallet.release_id(payment)?;
        return Err(already_paid(&Naming::Minted, &receipt));
    }
    let Recipient { payee, amount, .. } = payment.recipients[0];
    let is_twin = |order: &OpenOrder| {
        let is_alike =
            matches!(&order.recipients[..], [it] if (it.payee, it.amount) == (payee, amount));
        let is_this = Some(&order.id) == own_id && order.recipients == payment.recipients;
        let has_no_id = matches!(naming, Naming::Minted) || Some(&order.id) == minted.as_ref();
        is_alike && has_no_id && !is_this
    };
    if let Some(OpenOrder { id, .. }) = wallet.orders()?.into_iter().find(is_twin) {
        bail!(
            "an earlier payment of this amount to this address is still under way, so this command \
             began no other. Finish that one with `sync`, or `cancel` its id, {id:?}"
        );
    }
    Ok(())
}

/// With no id from the user, a repeat may also be meant as a second payment. Success would hide
/// that none was made.
fn already_paid(naming: &Naming, receipt: &Receipt) -> anyhow::Error {
    let (what, remedy) = match naming {
        Naming::Minted => {
            ("an earlier `send` of this payment was cut short, but", "run this again")
        }
        _ => ("this request", "give it an --id"),
    };
    anyhow::anyhow!(
        "{what} has already been paid (payment key {}). Nothing more was paid; to pay it a second \
         time, {remedy}",
        receipt.outputs[0].key
    )
}

fn print(
    request: &PaymentUri,
    id: &str,
    receipt: &Receipt,
    was_under_way: bool,
    format: Format,
) -> Result<()> {
    let (address, amount, key) =
        (request.address, receipt.outputs[0].amount, receipt.outputs[0].key);
    let verb = match (was_under_way, receipt.repeated) {
        (true, _) => "Finished the earlier payment of",
        (false, true) => "This id has already paid",
        (false, false) => "Paid",
    };
    format.print(
        &json!({
            "address": address, "amount": amount, "repeated": receipt.repeated, "id": id,
            "transaction": receipt.transaction, "key": key,
        }),
        format_args!("{verb} {amount} tokens to {address}\nPayment key: {key}"),
    )
}

/// A repeat of `send all` means the amount that it stood for the first time.
fn whole_balance(session: &mut Session, id: Option<&str>, patience: &Patience) -> Result<Amount> {
    session.sync(patience.for_sync()).context("no new payment was begun")?;
    match id.map(|id| session.wallet.order(id)).transpose()? {
        Some(OrderState::Paid(receipt)) => return Ok(receipt.outputs[0].amount),
        Some(OrderState::UnderWay(order)) => return Ok(order.recipients[0].amount),
        _ => {}
    }
    let spendable = session.wallet.balance().spendable;
    if let (Amount::ZERO, Some(id)) = (spendable, id) {
        ensure!(
            !is_paid(session, id, patience, Wallet::is_paid)?,
            "another copy has paid this id; see `history`"
        );
    }
    ensure!(spendable > Amount::ZERO, "the wallet has nothing to send");
    Ok(spendable)
}

fn send(
    session: &mut Session,
    payment: &Payment,
    patience: &Patience,
) -> Result<Result<Receipt, SendError>> {
    let id = payment.id.as_deref().expect("a command's payment has an id");
    let (handle, refusal) = (session.handle(), session.wallet.last_refusal(id)?);
    let attempt = handle.with_patience(patience.for_payment()).send_after(payment.clone(), refusal);
    let why = match session.block_on(attempt)? {
        Ok(receipt) => return Ok(Ok(receipt)),
        Err(Error::Send(error)) => return Ok(Err(error)),
        Err(Error::Unfinished(why)) => why.map(|why| format!(" ({why})")).unwrap_or_default(),
        Err(error) => return Err(error.into()),
    };
    bail!(
        "the payment did not finish in time{why}, so it may or may not go through. No money is \
         lost. Run the same command again: that never pays twice. Any `sync` or `send` also goes \
         on with it, unless you `cancel` its id, {id:?}"
    )
}

/// "No" binds every copy of the wallet.
fn is_paid(
    session: &mut Session,
    id: &str,
    patience: &Patience,
    stop: impl AsyncFnOnce(&Wallet, String) -> Result<bool, WalletError>,
) -> Result<bool> {
    ensure!((1..=MAX_ID_BYTES).contains(&id.len()), SendError::Invalid(InvalidPayment::Id));
    let (wallet, client) = (session.wallet.clone(), session.client());
    match session.block_on(client.timeout(patience.for_payment(), stop(&wallet, id.to_owned())))? {
        None => bail!(
            "too few nodes answered in time, so a payment with this id may or may not go through; \
             run the same command again"
        ),
        Some(answer) => Ok(answer?),
    }
}

pub fn cancel(session: &mut Session, args: &CancelArgs, format: Format) -> Result<()> {
    let id = &args.id;
    ensure!(
        !is_paid(session, id, &args.patience, Wallet::cancel)?,
        "the id {id:?} has paid, so it is too late to cancel; `sync`, and see `history`"
    );
    let outlook = match session.wallet.last_refusal(id)? {
        Some(_) => "No copy will pay it, unless it is sent again.",
        None => "No copy ever will; to pay after all, use a new id.",
    };
    format.print(
        &json!({ "id": id, "cancelled": true }),
        format_args!("The id {id:?} has not paid. {outlook}"),
    )
}
