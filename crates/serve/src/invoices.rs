//! Making, finding and listing invoices. The wallet decides their terms, and the books follow it.

use std::collections::HashSet;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use axum::Json;
use axum::extract::rejection::{JsonRejection, QueryRejection};
use axum::extract::{Query, State};
use axum::http::request::Parts;
use axum::http::{StatusCode, Uri};
use futures_util::FutureExt;
use futures_util::future::try_join;
use serde::{Deserialize, Serialize};
use thistle_money::{Amount, MAX_MEMO_BYTES, WalletAddress};
use thistle_wallet::{
    Attachment, INVOICE_PREFIX, InvalidPayment, PaymentUri, Terms, Wallet, WalletError,
};

use crate::failure::{Code, Failure};
use crate::invoice::{Invoice, Status, memo_of};
use crate::names::{Name, Subject, ambiguous, other_reading};
use crate::payments::PATIENCE;
use crate::shop::{NETWORK_PATIENCE, Shop, level, page_limit, unix_ms};

const MAX_REFERENCE_BYTES: usize = 64;

const _: () = assert!(INVOICE_PREFIX.len() + MAX_REFERENCE_BYTES <= MAX_MEMO_BYTES);

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct NewInvoice {
    reference: String,
    amount: Option<Amount>,
    expires_in_s: Option<u32>,
}

/// An invoice as it stands, with what a payer needs.
#[derive(Serialize)]
pub(crate) struct Bill {
    reference: String,
    amount: Option<Amount>,
    received: Amount,
    overpaid: Amount,
    status: Status,
    created_unix_ms: Option<u64>,
    expires_unix_ms: Option<u64>,
    /// Asks for what is still owed. `None` if that is nothing, or cannot be known.
    uri: Option<String>,
    address: WalletAddress,
    memo: String,
    backed_up: bool,
    /// `received` has every payment that was final before the request.
    complete: bool,
}

/// The invoices that this run has offered and told nobody of. A repeat after a 503 finds them new.
///
/// An async lock would pass through the wallet's queue of tasks for each invoice, one after another.
#[derive(Clone, Default)]
pub(crate) struct Unanswered(Arc<Mutex<HashSet<String>>>);

impl Unanswered {
    fn memos(&self) -> MutexGuard<'_, HashSet<String>> {
        self.0.lock().expect("no holder panics")
    }
}

/// What the answers to one request have in common.
#[derive(Clone, Copy)]
struct Moment {
    address: WalletAddress,
    unix_ms: u64,
    has_all_payments: bool,
}

impl Moment {
    fn new(shop: &Shop, has_all_payments: bool) -> Self {
        Self { address: shop.address, unix_ms: unix_ms(), has_all_payments }
    }

    fn status(self, invoice: &Invoice) -> Status {
        invoice.status(self.unix_ms, self.has_all_payments)
    }

    fn bill(self, invoice: Invoice, attachment: Option<Attachment>, is_unseen: bool) -> Bill {
        let (terms, memo, status) =
            (invoice.terms, memo_of(&invoice.reference), self.status(&invoice));
        let is_payable = match status {
            Status::Open | Status::Underpaid => true,
            Status::Paid | Status::Expired => false,
            // Nobody has been asked to pay a new invoice, and deposits are welcome whatever has come.
            Status::Unknown => {
                (is_unseen || terms.amount.is_none())
                    && invoice.status(self.unix_ms, true) != Status::Expired
            }
        };
        let request = PaymentUri {
            address: self.address,
            amount: invoice.owed(),
            memo,
            expires: terms.expires_unix_s(),
        };
        Bill {
            amount: terms.amount,
            received: invoice.received,
            overpaid: invoice.overpaid(),
            reference: invoice.reference,
            status,
            created_unix_ms: Some(terms.created_unix_ms).filter(|time| *time > 0),
            expires_unix_ms: terms.expires_unix_s().map(|time| time * 1000),
            uri: is_payable.then(|| invoice.equal_parts.text_of(&request)),
            address: self.address,
            memo: request.memo,
            backed_up: attachment.is_some_and(|it| it.is_archived && Terms::of(&it) == Ok(terms)),
            complete: self.has_all_payments,
        }
    }
}

fn check_reference(reference: &str) -> Result<(), Failure> {
    // In a URL's path, the two names of dots would mean other paths.
    if reference.len() > MAX_REFERENCE_BYTES
        || matches!(reference, "" | "." | "..")
        || reference.contains(char::is_control)
    {
        let rule = format!(
            "a reference is 1 to {MAX_REFERENCE_BYTES} bytes with no control character, and not . or .."
        );
        return Err(Code::Invalid.because(rule));
    }
    Ok(())
}

/// An invoice as the books have it.
struct Found {
    invoice: Invoice,
    /// Its terms as the wallet has them.
    attachment: Option<Attachment>,
}

impl Found {
    fn bill(self, moment: Moment, is_unseen: bool) -> Bill {
        moment.bill(self.invoice, self.attachment, is_unseen)
    }
}

/// An invoice's terms as the wallet has them, and the length of its list of trade by then.
struct Logged(Option<Attachment>, u64);

impl Logged {
    fn of(wallet: &Wallet, memo: &str) -> Result<Self, WalletError> {
        Ok(Self(wallet.attachment(memo)?, wallet.trades_made()))
    }
}

/// If the books are behind the wallet on this invoice's terms, it waits up to `patience` for them.
async fn look_up(
    shop: &Shop,
    reference: &str,
    patience: Duration,
) -> Result<Option<Found>, Failure> {
    let name = memo_of(reference);
    let logged = shop.wallet.ask(move |wallet| Logged::of(wallet, &name)).await??;
    look_in_books(shop, reference, logged, patience).await
}

async fn look_in_books(
    shop: &Shop,
    reference: &str,
    Logged(attachment, last_trade): Logged,
    patience: Duration,
) -> Result<Option<Found>, Failure> {
    let read = || {
        let reference = reference.to_owned();
        shop.clerk.read(move |books| books.invoice(&reference))
    };
    let mut invoice = read().await?;
    if attachment
        .as_ref()
        .is_some_and(|it| Terms::of(it).ok() != invoice.as_ref().map(|it| it.terms))
    {
        if !shop.has_copied((0, last_trade), patience).await {
            return Err(Code::Unavailable.because("the books are catching up; repeat this request"));
        }
        invoice = read().await?;
    }
    Ok(invoice.map(|invoice| Found { invoice, attachment }))
}

/// `Ok` if the wallet now has every invoice that any copy of it has logged.
async fn read_archive(shop: &Shop) -> Result<Result<(), WalletError>, Failure> {
    let read = shop
        .wallet
        .run(async |wallet, client| client.timeout(NETWORK_PATIENCE, wallet.read_archive()).await);
    Ok(read.await?.unwrap_or(Err(WalletError::Unavailable)))
}

/// Has the log decide the terms of a reference that this server has no invoice for. No answer may
/// name them sooner, since another copy may be offering others.
async fn agree_on(
    wallet: &Wallet,
    name: String,
    offer: Vec<u8>,
    unanswered: &Unanswered,
) -> Result<(), WalletError> {
    // A watch-only wallet has no say in the log, and can only give way.
    if wallet.is_watch_only() && wallet.attachment(&name)?.is_none() {
        wallet.share_reading().await?;
    }
    if wallet.attach(name.clone(), offer)? {
        unanswered.memos().insert(name.clone());
    }
    if wallet.is_watch_only() { Ok(()) } else { wallet.await_archived(&name).await }
}

/// The answer for a reference that is still unknown after this reading of the log.
fn missing(archive: &Result<(), WalletError>) -> Failure {
    match archive {
        Ok(()) => Code::NotFound.because("no invoice has this reference"),
        Err(error) => Code::Unavailable.because(format!(
            "this server has no such invoice, but could not read all of the wallet's log: {error}"
        )),
    }
}

/// Fails if this reading of a reference has an invoice.
async fn ensure_unused(shop: &Shop, other: Option<&str>) -> Result<(), Failure> {
    match other {
        Some(it) if look_up(shop, it, NETWORK_PATIENCE).await?.is_some() => Err(ambiguous(it)),
        _ => Ok(()),
    }
}

pub(crate) async fn create(
    State(shop): State<Shop>,
    body: Result<Json<NewInvoice>, JsonRejection>,
) -> Result<(StatusCode, Json<Bill>), Failure> {
    let NewInvoice { reference, amount, expires_in_s } = body?.0;
    check_reference(&reference)?;
    shop.doubles.note(Subject::Invoice, &reference).await;
    if amount == Some(Amount::ZERO) {
        let advice = "leave it out to take deposits of any amount";
        return Err(Code::Invalid.because(format!("{}; {advice}", InvalidPayment::ZeroAmount)));
    } else if amount.is_some_and(|it| i64::try_from(it.0).is_err()) {
        // A generated client could never list the invoices again.
        return Err(Code::Invalid.because(format!("`amount` is at most {}", i64::MAX)));
    } else if expires_in_s == Some(0) {
        return Err(Code::Invalid.because("`expires_in_s` must be more than zero"));
    }
    let asked = Terms { amount, lifetime_s: expires_in_s, created_unix_ms: unix_ms() };
    let (offer, end) = ([&asked.to_bytes()[..], &shop.nonce].concat(), Instant::now() + PATIENCE);
    let left = || end.saturating_duration_since(Instant::now());
    let (known, name, unanswered) =
        (reference.clone(), memo_of(&reference), shop.unanswered.clone());
    let is_known = shop.clerk.read(move |books| books.invoice(&known)).await?.is_some();
    // All in one call, since each costs the wallet's thread a task.
    let asked = shop.wallet.run(async move |wallet, client| {
        let began = client.now();
        let place = client.timeout(PATIENCE, wallet.await_invoice_place()).await;
        let _place = place.ok_or(WalletError::Unavailable)?;
        let patience = PATIENCE.saturating_sub(client.now() - began);
        let agreement = async {
            if is_known {
                return Ok(());
            }
            let agreed = agree_on(&wallet, name.clone(), offer, &unanswered);
            client.timeout(patience, agreed).await.unwrap_or(Err(WalletError::Unavailable))
        };
        // Writing to the log is no look: another copy may have settled an early payment, and not logged it yet.
        let ((), level) = try_join(agreement, level(&wallet, Some(&name)).map(Ok)).await?;
        Ok::<_, WalletError>((level, Logged::of(&wallet, &name)))
    });
    let (level, logged) = asked.await?.map_err(|error| {
        Code::Unavailable
            .because(format!("the invoice may not be made yet, so repeat this request: {error}"))
    })?;
    let has_all_payments = shop.has_reached(level).await;
    let found = look_in_books(&shop, &reference, logged?, left().max(NETWORK_PATIENCE)).await?;
    let found = found.ok_or_else(Failure::busy)?;
    let terms = found.invoice.terms;
    let is_ours = found.attachment.as_ref().is_some_and(|it| it.value.ends_with(&shop.nonce));
    let is_same = (terms.amount, terms.lifetime_s) == (amount, expires_in_s);
    // An offer that has won is kept for the request that made it.
    let ends_offer = is_same || !is_ours;
    let was_unanswered = ends_offer && shop.unanswered.memos().remove(&memo_of(&reference));
    let is_new = was_unanswered && is_ours;
    if !is_same {
        let amount = terms.amount.map_or("deposits".into(), |it| format!("{} base units", it.0));
        let expiry =
            terms.lifetime_s.map_or("no expiry".into(), |it| format!("an expiry of {it} s"));
        return Err(Code::Conflict.because(format!(
            "this reference has an invoice for {amount}, with {expiry}; choose another"
        )));
    }
    let bill = found.bill(Moment::new(&shop, has_all_payments), is_new);
    Ok((if is_new { StatusCode::CREATED } else { StatusCode::OK }, Json(bill)))
}

pub(crate) async fn find(
    State(shop): State<Shop>,
    mut request: Parts,
) -> Result<Json<Bill>, Failure> {
    let name = Name::of(Subject::Invoice, &mut request).await?;
    let reference = name.text.clone();
    check_reference(&reference)?;
    let look_up = || look_up(&shop, &reference, NETWORK_PATIENCE);
    if look_up().await?.is_none() {
        let archive = read_archive(&shop).await?;
        if look_up().await?.is_none() {
            ensure_unused(&shop, name.other.as_deref()).await?;
            return name.vet(&shop, Err(missing(&archive))).await;
        }
    }
    let has_all_payments = shop.has_payments(Some(&reference)).await?;
    let found = look_up().await?.ok_or_else(Failure::busy)?;
    Ok(Json(found.bill(Moment::new(&shop, has_all_payments), false)))
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct ListQuery {
    after: Option<String>,
    limit: Option<usize>,
    status: Option<Status>,
    overpaid: Option<bool>,
}

#[derive(Serialize)]
pub(crate) struct List {
    invoices: Vec<Bill>,
    next: Option<String>,
    complete: bool,
}

pub(crate) async fn list(
    State(shop): State<Shop>,
    uri: Uri,
    query: Result<Query<ListQuery>, QueryRejection>,
) -> Result<Json<List>, Failure> {
    let ListQuery { after, limit, status, overpaid } = query?.0;
    let limit = page_limit(limit)?;
    after.as_deref().map(check_reference).transpose()?;
    let (archive, has_all_payments) =
        tokio::try_join!(read_archive(&shop), shop.has_all_payments())?;
    let has_all_terms = shop.has_terms(NETWORK_PATIENCE).await? && archive.is_ok();
    let after = match after {
        Some(reference) => {
            let found = look_up(&shop, &reference, NETWORK_PATIENCE).await?;
            if found.is_none() {
                ensure_unused(&shop, other_reading(&uri, "after").as_deref()).await?;
            }
            Some(found.ok_or_else(|| missing(&archive))?.invoice)
        }
        None => None,
    };
    let moment = Moment::new(&shop, has_all_payments);
    let is_wanted = move |invoice: &Invoice| {
        status.is_none_or(|wanted| wanted == moment.status(invoice))
            && overpaid.is_none_or(|wanted| wanted == (invoice.overpaid() > Amount::ZERO))
    };
    let (found, last) =
        shop.clerk.ask(move |books| books.invoices(after.as_ref(), limit, is_wanted)).await?;
    let invoices = shop.wallet.ask(move |wallet| {
        let bill = |invoice: Invoice| {
            let attachment = wallet.attachment(&memo_of(&invoice.reference))?;
            Ok(moment.bill(invoice, attachment, false))
        };
        found.into_iter().map(bill).collect::<Result<_, WalletError>>()
    });
    Ok(Json(List {
        invoices: invoices.await??,
        next: last.map(|invoice| invoice.reference),
        complete: has_all_terms && has_all_payments,
    }))
}
