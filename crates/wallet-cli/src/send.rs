//! `send`.

use std::path::PathBuf;

use anyhow::{Context, Result, anyhow, bail, ensure};
use serde_json::json;
use thistle_crypto::hash;
use thistle_embed::local::{Directory, amount_under, check_desk, unix_ms};
use thistle_embed::{Error, PlanningError};
use thistle_money::{Amount, NetworkId};
use thistle_program::output::{Format, notice};
use thistle_sheets::Contacts;
use thistle_teller::failure::Code;
use thistle_wallet::{
    Asking, Counted, InvalidPayment, Leaving, Look, MAX_ID_BYTES, OrderState, Payee, Payment,
    PaymentUri, Receipt, Recipient, SendError, StopsHeard, Waiting, Wallet, WalletError,
};

use crate::Session;
use crate::contacts::address_of;
use crate::desk::PlanOutput;
use crate::failure::{because, of_payment, tell, unless_coded};
use crate::meanwhile::Meanwhile;
use crate::patience::Patience;
use crate::report::STALLED_RECORDS;
use crate::untold::{Batches, Untold, tell_unpaid};

#[derive(clap::Args)]
pub struct Args {
    /// An address, a contact's name, or a `thistle:` payment request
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
    /// At a desk: write a plan for the signer to this file, and pay nothing
    #[arg(long, value_name = "PLAN")]
    pub unsigned: Option<PathBuf>,
    #[command(flatten)]
    patience: Patience,
}

/// Where a payment's id comes from. Every payment has one, so that any command can be repeated.
enum Naming {
    Given(String),
    /// From a request that is meant to be paid once.
    Request(String),
    /// The folder keeps it for a repeat of this command, until the user has been told the outcome.
    Minted,
}

/// What the command was given to pay.
struct Asked {
    /// The address or the request, as the recipient made it.
    given: PaymentUri,
    /// With the arguments merged in. No amount means the whole balance.
    request: PaymentUri,
    naming: Naming,
    counted: Counted,
    /// The contact that was named in place of an address.
    contact: Option<String>,
}

impl Asked {
    fn is_alike(&self, untold: &Untold) -> bool {
        let has_amount = self.request.amount.map_or(untold.is_all, |it| it == untold.amount);
        let has_name = self.contact.is_some() && self.contact == untold.contact;
        (untold.address == self.request.address || has_name) && has_amount
    }

    fn has_id(&self, id: &str) -> bool {
        matches!(&self.naming, Naming::Given(own) | Naming::Request(own) if own == id)
    }

    /// Whether this may be a repeat of a send with the same address and amount.
    ///
    /// Someone whose `send` was cut short may type it again with a memo or an id added or left out. Only
    /// two ids of the user's own, or a request with other terms, show that the amount is meant twice.
    fn may_repeat(&self, untold: &Untold) -> bool {
        let is_request = PaymentUri::first_id(&untold.id).is_some();
        let has_terms = untold.memo == self.request.memo
            || match is_request {
                true => self.given.payment_id().is_none_or(|id| id == untold.id),
                false => self.given.memo.is_empty() || untold.memo.is_empty(),
            };
        untold.is_minted
            || match &self.naming {
                Naming::Given(id) => *id == untold.id || (is_request && has_terms),
                Naming::Request(_) => has_terms,
                Naming::Minted => true,
            }
    }
}

fn asked(args: &Args, to: &str, network: NetworkId) -> Result<Asked> {
    let given = PaymentUri::parse(to, network)?;
    let mut request = given.clone();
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
    let counted = Counted::in_request(to);
    Ok(Asked { given, request: PaymentUri { amount, ..request }, naming, counted, contact: None })
}

pub fn run(directory: Directory, args: Args, format: Format) -> Result<()> {
    let began = directory.stops_heard();
    let network = directory.network()?.id();
    let ask = |to: &str| {
        let asked = asked(&args, to, network).map_err(unless_coded(Code::Invalid));
        asked.context("this command paid nothing")
    };
    let given = (!Contacts::may_be_name(&args.address)).then(|| ask(&args.address)).transpose()?;
    // What only the wallet knows.
    let complete = |session: &mut Session, given: Option<Asked>| match given {
        Some(asked @ Asked { naming: Naming::Request(_), .. }) if !asked.counted.is_empty() => {
            let id = session
                .handle()
                .with_patience(args.patience.for_payment())
                .request_id(&args.address);
            let id = session
                .block_on(id)?
                .context("the request's id is unknown, so no new payment was begun")?;
            anyhow::Ok(Asked { naming: id.map_or(Naming::Minted, Naming::Request), ..asked })
        }
        Some(asked) => Ok(asked),
        None => {
            let asked = ask(&address_of(session, &args.address, &args.patience)?.to_string())?;
            Ok(Asked { contact: Some(Contacts::key_of(&args.address)), ..asked })
        }
    };
    if let Some(path) = &args.unsigned {
        let output = PlanOutput::check(path, None, &directory, format)?;
        let mut session = Session::open_for_network(args.patience.bound(directory), None)
            .context("no plan was made")?;
        let asked = complete(&mut session, given)?;
        return plan(session, &asked, &output, &args.patience).context("no plan was made");
    }
    let meanwhile = Meanwhile::begin(&directory).context("this command paid nothing")?;
    let directory = args.patience.bound(directory);
    let (payee, amount) = given.as_ref().map(|it| (it.request.address, it.request.amount)).unzip();
    let mut session = Session::open_to_pay(directory, payee, amount.flatten())?;
    let asked = complete(&mut session, given)?;
    let batches = Batches::list(&session)?;
    refuse_queued_repeat(&meanwhile, &asked)?;
    let mut earlier = Untold::list(&session)?;
    let outcome =
        pay(&mut session, &asked, &mut earlier, &meanwhile, &args.patience, began, format);
    // Nothing may fail a command whose payment is made.
    let _ = tell_unpaid(&mut session, &earlier);
    let _ = batches.tell_unpaid(&session, |_| true);
    outcome
}

/// A trip may be begun anew days later, at another desk. So with no id given, the terms are the id.
fn plan(
    mut session: Session,
    asked: &Asked,
    output: &PlanOutput,
    patience: &Patience,
) -> Result<()> {
    let Asked { request, naming, counted, .. } = asked;
    check_desk(&session.wallet)?;
    let id = match naming {
        Naming::Given(id) | Naming::Request(id) => Some(id.clone()),
        Naming::Minted => None,
    };
    let all = || whole_balance(&mut session, id.as_deref(), patience);
    let amount = request.amount.map_or_else(all, Ok)?;
    let terms = hash("thistle/plan-id", &(request.address, amount, &request.memo));
    let id = id.unwrap_or_else(|| format!("plan-{}", hex::encode(&terms.0[..16])));
    let has_expired = request.has_expired(unix_ms());
    let asking = Asking {
        has_expired,
        expires: request.expires,
        is_command: true,
        is_all: request.amount.is_none(),
        counted: counted.clone(),
        ..Asking::default()
    };
    let handle = session.handle().with_patience(patience.for_payment());
    match session.block_on(handle.plan_as(untold(request, id, amount, false).payment(), asking))? {
        Err(paid @ Error::Planning(PlanningError::Paid)) => {
            Err(anyhow!(paid).context("to pay the same a second time, give a new --id"))
        }
        Err(Error::Send(refusal)) => Err(with_stalled_records(&session, refusal)),
        plan => output.write(&plan?),
    }
}

/// A repeat under the same id needs no guard, and gets that id's receipt.
fn refuse_queued_repeat(meanwhile: &Meanwhile, asked: &Asked) -> Result<()> {
    for paid in meanwhile.read()? {
        ensure!(
            asked.has_id(&paid.id) || !(asked.is_alike(&paid) && asked.may_repeat(&paid)),
            because(
                Code::Conflict,
                format!(
                    "another `send` of {} tokens to this address had not ended when this one began, and has \
             paid, with the id {:?}. This one was taken for its repeat. Nothing more was paid; to \
             pay a second time, run this again",
                    paid.amount, paid.id
                )
            )
        );
    }
    Ok(())
}

/// Takes its own payment out of the `earlier` ones.
fn pay(
    session: &mut Session,
    asked: &Asked,
    earlier: &mut Vec<Untold>,
    meanwhile: &Meanwhile,
    patience: &Patience,
    began: StopsHeard,
    format: Format,
) -> Result<()> {
    let Asked { request, naming, .. } = asked;
    let has_own_id = matches!(naming, Naming::Given(_));
    let repeat = find_repeat(session, earlier, asked, meanwhile, patience)?;
    let was_untold = repeat.is_some();
    let this = match repeat {
        Some(repeat) => repeat,
        None => {
            Untold { contact: asked.contact.clone(), ..begin(session, request, naming, patience)? }
        }
    };
    earlier.retain(|untold| untold.id != this.id);
    let was_under_way = matches!(session.wallet.order(&this.id)?, OrderState::UnderWay(_));
    let is_paid = session.wallet.receipt(&this.id)?.is_some();
    // A named id that has an order or a receipt may have had it for other terms.
    if this.is_minted || !(was_under_way || is_paid) {
        this.keep(session)?;
    }
    let pass_on = || if was_untold || !is_paid { meanwhile.add(&this) } else { Ok(()) };
    let refusal = session.wallet.last_refusal_before(&this.id, began)?;
    let asking = Asking {
        refusal,
        has_expired: request.has_expired(unix_ms()),
        expires: request.expires,
        is_command: true,
        is_all: this.is_all,
        counted: asked.counted.clone(),
        unless_twin: None,
        is_attended: false,
    };
    let mut answer = send(session, &this.payment(), &asking, patience)?;
    if answer == Err(SendError::IdReused) && this.is_all {
        answer = send(session, &this.as_paid(session)?, &asking, patience)?;
    }
    let failure = match answer {
        Ok(receipt) if receipt.repeated && !was_under_way && !has_own_id => {
            session.try_to_archive()?;
            pass_on()?;
            already_paid(naming, Some(&receipt))
        }
        Ok(receipt) => {
            print(&this, &receipt, was_under_way, format)?;
            session.try_to_archive()?;
            // This payment is made, so nothing that follows may fail the command.
            match pass_on() {
                Ok(()) => this.release(session),
                Err(error) => notice!("{error:#}"),
            }
            return Ok(());
        }
        Err(SendError::IdReused) if !has_own_id => already_paid(naming, None),
        Err(refusal) => with_stalled_records(session, refusal),
    };
    Err(this.fail(session, &of_payment(failure)))
}

fn with_stalled_records(session: &Session, refusal: SendError) -> anyhow::Error {
    let is_short = matches!(refusal, SendError::Insufficient { .. } | SendError::Frozen { .. });
    match is_short && session.wallet.balance().has_stalled_records {
        true => because(Code::InsufficientFunds, format!("{refusal}. But {STALLED_RECORDS}")),
        false => refusal.into(),
    }
}

/// The untold send that this command repeats, if there is one.
fn find_repeat(
    session: &mut Session,
    earlier: &[Untold],
    asked: &Asked,
    meanwhile: &Meanwhile,
    patience: &Patience,
) -> Result<Option<Untold>> {
    let Asked { request, naming, .. } = asked;
    let is_twin = |it| is_twin(request, it);
    ensure!(
        !session.wallet.unnamed_orders()?.iter().flat_map(|it| &it.recipients).any(is_twin),
        "an earlier payment of this amount to this address is still under way, so this command \
         began no other. Finish that one with `sync`"
    );
    let mut earlier = earlier.to_vec();
    if let Some(amount) = request.amount {
        let mut old = untold(request, String::new(), amount, true);
        if let Some(id) = session.wallet.minted_id(&old.terms())?
            && earlier.iter().all(|untold| untold.id != id)
        {
            old.id = id;
            refuse_nameless(session, &old)?;
            earlier.push(old);
        }
    }
    let is_this = |untold: &Untold| match naming {
        Naming::Minted => untold.is_minted,
        _ => asked.has_id(&untold.id),
    };
    let mut alike: Vec<_> = earlier.iter().filter(|it| asked.is_alike(it)).collect();
    alike.sort_by_key(|untold| !is_this(untold));
    for untold in alike {
        let has_memo = untold.memo == request.memo;
        let state = session.wallet.order(&untold.id)?;
        match state {
            OrderState::Refused(_) if is_this(untold) => untold.release(session),
            OrderState::Refused(_) => {}
            _ if is_this(untold) && has_memo => return Ok(Some(untold.clone())),
            _ if asked.may_repeat(untold) => match naming {
                Naming::Given(id) if *id != untold.id && is_stuck(session, untold, patience)? => {
                    warn_of_stuck(session, untold, id)?
                }
                _ => refuse_twin(session, untold, state, meanwhile, patience)?,
            },
            _ => {}
        }
    }
    if request.amount.is_none() {
        refuse_old_twins(session, request, naming, meanwhile, patience)?;
    }
    Ok(None)
}

/// Whether it can be neither finished nor cancelled until a stalled cell reopens.
fn is_stuck(session: &mut Session, twin: &Untold, patience: &Patience) -> Result<bool> {
    if !session.wallet.is_id_taken(&twin.id)? || session.wallet.receipt(&twin.id)?.is_some() {
        return Ok(false);
    }
    // The answers bring the list of stalled cells.
    look_at(session, &twin.id, patience)?;
    let state = session.wallet.order(&twin.id)?;
    Ok(matches!(state, OrderState::UnderWay(it) if it.waiting == Waiting::Stalled && !it.is_sent))
}

/// Fails once for each new `id`. The cell may never reopen, and its payee must not be barred for good.
fn warn_of_stuck(session: &Session, twin: &Untold, id: &str) -> Result<()> {
    if twin.successor.as_deref() == Some(id) {
        return Ok(());
    }
    // No script may take it for an unknown outcome, since a repeat pays.
    let told = tell(&because(
        Code::Conflict,
        format!(
            "an earlier payment of this amount to this address, with the id {:?}, is still under way, so \
         this command began no other. That one waits for a stalled cell, and cannot be stopped. Both \
         are paid if that reopens; to pay all the same, run this again",
            twin.id
        ),
    ))?;
    Untold { successor: Some(id.to_owned()), ..twin.clone() }.keep(session)?;
    Err(told)
}

/// Release 0.3.0 did not record that an amount stood for `all`, so any send that it left untold may be meant.
fn refuse_old_twins(
    session: &mut Session,
    request: &PaymentUri,
    naming: &Naming,
    meanwhile: &Meanwhile,
    patience: &Patience,
) -> Result<()> {
    for twin in Untold::minted_in_store(session, request.address)? {
        if matches!(naming, Naming::Given(id) if *id == twin.id) {
            continue;
        }
        refuse_nameless(session, &twin)?;
        let state = session.wallet.order(&twin.id)?;
        ensure!(
            !matches!(state, OrderState::UnderWay(_)),
            "an earlier payment of {} tokens to this address is still under way, so this command \
             began no other. Finish that one with `sync`, or `cancel` its id, {:?}",
            twin.amount,
            twin.id
        );
        refuse_twin(session, &twin, state, meanwhile, patience)?;
    }
    Ok(())
}

/// Fails once for a send that has ended, and that has no id by which to ask how.
fn refuse_nameless(session: &Session, twin: &Untold) -> Result<()> {
    let doubt = because(
        Code::Conflict,
        format!(
            "an earlier `send` of {} tokens to this address was cut short, and may have been paid since: \
         see `history`. Nothing more was paid; to pay all the same, run this again",
            twin.amount
        ),
    );
    ensure!(!twin.id.is_empty(), twin.fail(session, &doubt));
    Ok(())
}

/// Fails, unless the `twin` can never be paid.
fn refuse_twin(
    session: &mut Session,
    twin: &Untold,
    state: OrderState,
    meanwhile: &Meanwhile,
    patience: &Patience,
) -> Result<()> {
    let receipt = match state {
        OrderState::Paid(receipt) => Some(receipt),
        OrderState::Unknown => match look_at(session, &twin.id, patience)? {
            look if look.paid().is_some() => None,
            look if look.is_closed() => return Ok(()),
            _ => bail!(under_way(twin)),
        },
        _ => bail!(under_way(twin)),
    };
    meanwhile.add(twin)?;
    Err(twin.fail(session, &already_paid(&Naming::Minted, receipt.as_ref())))
}

fn under_way(twin: &Untold) -> String {
    format!(
        "an earlier payment of this amount to this address is still under way, so this command began \
         no other. Finish that one by repeating its `send`, or `cancel` its id, {:?}",
        twin.id
    )
}

fn untold(request: &PaymentUri, id: String, amount: Amount, is_minted: bool) -> Untold {
    let (address, memo) = (request.address, request.memo.clone());
    Untold {
        id,
        is_minted,
        address,
        amount,
        is_all: request.amount.is_none(),
        memo,
        successor: None,
        contact: None,
    }
}

/// Settles the amount and the id of a payment that repeats no untold one.
fn begin(
    session: &mut Session,
    request: &PaymentUri,
    naming: &Naming,
    patience: &Patience,
) -> Result<Untold> {
    let id = match naming {
        Naming::Given(id) | Naming::Request(id) => Some(id.clone()),
        Naming::Minted => None,
    };
    ensure!(
        id.as_ref().is_none_or(|id| (1..=MAX_ID_BYTES).contains(&id.len())),
        SendError::Invalid(InvalidPayment::Id)
    );
    if let Some(id) = &id {
        refuse_other_terms(session, id, request)?;
    }
    // The folder may be a signer's, where an order would lie in wait until it first goes online.
    if session.wallet.entries_made() == 0 && session.wallet.orders()?.is_empty() {
        session.refresh(patience.for_sync()).context("no new payment was begun")?;
    }
    let amount = match request.amount {
        Some(amount) => amount,
        None => whole_balance(session, id.as_deref(), patience)?,
    };
    let mut this = untold(request, id.clone().unwrap_or_default(), amount, id.is_none());
    let network = session.client().network().id();
    this.payment().recipients[0].check(network).map_err(SendError::Invalid)?;
    if this.is_minted {
        this.id = session.wallet.new_id()?;
    }
    Ok(this)
}

/// A send would only wake the id's order, which someone who corrects a slip still has time to cancel.
fn refuse_other_terms(session: &Session, id: &str, request: &PaymentUri) -> Result<()> {
    let state = session.wallet.order(id)?;
    // What was given here may have been refused, and another copy may then have sent `all`.
    let amount = match &state {
        OrderState::Paid(receipt) => receipt.outputs[0].amount,
        OrderState::UnderWay(order) => order.recipients[0].amount,
        _ => return Ok(()),
    };
    let is_all_anew = request.amount.is_none() && !session.wallet.was_whole_balance(id, amount)?;
    ensure!(!(is_all_anew && matches!(state, OrderState::Paid(_))), not_all(id, amount));
    let OrderState::UnderWay(order) = state else { return Ok(()) };
    let is_asked = |it: &Recipient| is_twin(request, it) && it.memo == request.memo;
    ensure!(
        matches!(&order.recipients[..], [sole] if is_asked(sole) && !is_all_anew),
        "an earlier payment with the id {id:?} and another address, amount or memo is still under \
         way, so this command began no other. `history` shows it. Any `sync` or `send` goes on with \
         that one, unless you `cancel` its id first; then send this one with a new --id"
    );
    Ok(())
}

fn not_all(id: &str, amount: Amount) -> anyhow::Error {
    because(
        Code::Conflict,
        format!(
            "the id {id:?} belongs to a payment of {amount} tokens, which was given that amount, and not \
         `all`. Nothing more was paid; to send the rest, use a new --id"
        ),
    )
}

fn is_twin(request: &PaymentUri, recipient: &Recipient) -> bool {
    recipient.payee == Payee::Address(request.address)
        && request.amount.is_none_or(|amount| amount == recipient.amount)
}

/// With no id from the user, a repeat may also be meant as a second payment. Success would hide
/// that none was made.
fn already_paid(naming: &Naming, receipt: Option<&Receipt>) -> anyhow::Error {
    let (what, remedy) = match naming {
        Naming::Minted => {
            ("an earlier `send` of this payment was cut short, but", "run this again")
        }
        _ => ("this request", "give it an --id"),
    };
    let key = receipt.map(|it| format!(" (payment key {})", it.outputs[0].key)).unwrap_or_default();
    because(
        Code::Conflict,
        format!(
            "{what} has already been paid{key}. Nothing more was paid; to pay it a second time, {remedy}"
        ),
    )
}

fn print(
    Untold { id, address, .. }: &Untold,
    receipt: &Receipt,
    was_under_way: bool,
    format: Format,
) -> Result<()> {
    let (amount, key) = (receipt.outputs[0].amount, receipt.outputs[0].key);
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

/// What `all` stands for. With an id that has been used, that is what it stood for then.
fn whole_balance(session: &mut Session, id: Option<&str>, patience: &Patience) -> Result<Amount> {
    let balance = session.sync(patience.for_sync()).context("no new payment was begun")?.balance;
    if let Some(id) = id
        && let Some(amount) = ask_after(session, id, patience, amount_under)?
    {
        ensure!(session.wallet.was_whole_balance(id, amount)?, not_all(id, amount));
        return Ok(amount);
    }
    ensure!(
        session.wallet.is_all_in_reach(balance),
        "the balance could not be brought up to date, so no new payment was begun; run this \
         again later, or give an amount"
    );
    if balance.has_stalled_records {
        notice!("This may not be all: {STALLED_RECORDS}.");
    } else if !balance.complete {
        notice!(
            "This may not be all: an announced payment is undecided, and its payer has cheated."
        );
    }
    if balance.frozen > Amount::ZERO {
        notice!("Another {} tokens are frozen in a stalled cell, and stay here.", balance.frozen);
    }
    let free = session.wallet.free_funds(Leaving::PaymentsAndPayouts)?;
    let promised = Amount(session.wallet.balance().spendable.0.saturating_sub(free.0));
    if promised > Amount::ZERO {
        notice!(
            "{promised} tokens stay for the payments that wait, and for open payouts: see `history` and `payouts`."
        );
    }
    if free > Amount::ZERO {
        return Ok(free);
    }
    // An earlier run's order may wait at another copy, and only a refusal in the log stops it.
    if let Some(id) = id {
        let is_paid =
            ask_after(session, id, patience, async |it, id| it.is_paid(id.to_owned()).await)?;
        ensure!(!is_paid, "another copy has just paid the id {id:?}; run this again to see what");
    }
    Err(because(Code::InsufficientFunds, "the wallet has nothing to send"))
}

fn look_at(session: &mut Session, id: &str, patience: &Patience) -> Result<Look> {
    ask_after(session, id, patience, Wallet::look_at_id)
}

fn ask_after<T>(
    session: &mut Session,
    id: &str,
    patience: &Patience,
    question: impl AsyncFnOnce(&Wallet, &str) -> Result<T, WalletError>,
) -> Result<T> {
    let (wallet, client) = (session.wallet.clone(), session.client());
    let used = session.block_on(client.timeout(patience.for_payment(), question(&wallet, id)))?;
    Ok(used.with_context(|| {
        format!(
            "too few nodes said in time whether the id {id:?} has paid, so no new payment was begun"
        )
    })??)
}

/// The receipt, or why this copy will not pay. Any other end leaves the outcome unknown, and is the outer error.
fn send(
    session: &mut Session,
    payment: &Payment,
    asking: &Asking,
    patience: &Patience,
) -> Result<Result<Receipt, SendError>> {
    let id = payment.id.as_deref().expect("a command's payment has an id");
    let attempt = session
        .handle()
        .with_patience(patience.for_payment())
        .send_as(payment.clone(), asking.clone());
    let why = match session.block_on(attempt).unwrap_or_else(|error| Err(error.into())) {
        Ok(receipt) => return Ok(Ok(receipt)),
        Err(Error::Expired) => return Ok(Err(SendError::Expired)),
        Err(Error::Send(end @ (SendError::WatchOnly | SendError::Desk | SendError::Outdated))) => {
            return Ok(Err(end));
        }
        Err(Error::Send(refusal)) if refusal.is_refusal() => return Ok(Err(refusal)),
        Err(Error::Unfinished(why)) => {
            let why = why.map(|why| format!(" ({why})")).unwrap_or_default();
            format!("the payment did not finish in time{why}, so it")
        }
        Err(Error::Stopped(cause)) => format!("{cause}. The payment"),
        Err(Error::Other(cause)) => format!("{cause:#}. The payment"),
        Err(error) => return Err(error.into()),
    };
    bail!(
        "{why} may or may not go through. No money is lost. Run the same command again: that never \
         pays twice. Any `sync` or `send` also goes on with it, unless you `cancel` its id, {id:?}"
    )
}
