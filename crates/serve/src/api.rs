//! The routes, and the handlers that move no money.

use std::sync::Arc;
use std::time::Duration;

use axum::extract::rejection::{JsonRejection, PathRejection, QueryRejection};
use axum::extract::{DefaultBodyLimit, Path, Query, State};
use axum::http::StatusCode;
use axum::routing::{get, post};
use axum::{Json, Router, middleware};
use qrcode::QrCode;
use qrcode::render::svg;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use thistle_money::{Amount, MAX_MEMO_BYTES, NetworkId, WalletAddress};
use thistle_wallet::{InvalidPayment, PaymentUri, Wallet};
use tokio::sync::watch;

use crate::access::{Access, Owner, Tokens};
use crate::books::{Invoice, MEMO_PREFIX, Page};
use crate::clerk::Clerk;
use crate::desk::Desk;
use crate::failure::{Code, Failure};
use crate::{page, payments};

const MAX_BODY_BYTES: usize = 16 * 1024;
const MAX_REFERENCE_BYTES: usize = 64;
const DEFAULT_PAGE_EVENTS: usize = 100;
const MAX_PAGE_EVENTS: usize = 1000;
const MAX_WAIT_S: u64 = 30;

const _: () = assert!(MEMO_PREFIX.len() + MAX_REFERENCE_BYTES <= MAX_MEMO_BYTES);

/// What every handler can reach.
#[derive(Clone)]
pub(crate) struct Shop {
    pub network: NetworkId,
    pub address: WalletAddress,
    pub tokens: Arc<Tokens>,
    pub desk: Desk,
    pub clerk: Clerk,
    /// Why the webhook's last attempt failed, if it did. `None` if there is no webhook.
    pub webhook_error: Option<watch::Receiver<Option<String>>>,
}

pub(crate) fn router(shop: Shop) -> Router {
    page::routes()
        .route("/v1/status", get(status))
        .route("/v1/balance", get(balance))
        .route("/v1/address", get(address))
        .route("/v1/invoices", post(create_invoice))
        .route("/v1/invoices/{reference}", get(invoice))
        .route("/v1/payments", post(payments::send))
        .route("/v1/payments/{id}", get(payments::find))
        .route("/v1/events", get(events))
        .fallback(async || {
            Code::NotFound.because("there is no such path; /openapi.json lists them")
        })
        .layer(DefaultBodyLimit::max(MAX_BODY_BYTES))
        .layer(middleware::map_response(page::harden))
        .with_state(shop)
}

async fn status(access: Access, State(shop): State<Shop>) -> Json<Value> {
    let cursors = *shop.clerk.cursors.borrow();
    let webhook = shop
        .webhook_error
        .map(|error| json!({ "delivered": cursors.delivered, "error": *error.borrow() }));
    let access = if access == Access::Full { "full" } else { "receive" };
    Json(
        json!({ "network": shop.network, "access": access, "last_event": cursors.last_event, "webhook": webhook }),
    )
}

async fn balance(_: Owner, State(shop): State<Shop>) -> Result<Json<Value>, Failure> {
    let balance = shop.desk.ask(Wallet::balance).await?;
    Ok(Json(
        json!({ "spendable": balance.spendable, "pending": balance.pending, "complete": balance.complete }),
    ))
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct AddressQuery {
    amount: Option<Amount>,
    #[serde(default)]
    memo: String,
}

async fn address(
    _: Access,
    State(Shop { address, .. }): State<Shop>,
    query: Result<Query<AddressQuery>, QueryRejection>,
) -> Result<Json<Value>, Failure> {
    let AddressQuery { amount, memo } = query?.0;
    if amount == Some(Amount::ZERO) {
        return Err(Code::Invalid.because(InvalidPayment::ZeroAmount));
    } else if memo.len() > MAX_MEMO_BYTES {
        return Err(Code::Invalid.because(InvalidPayment::Memo));
    }
    let uri = PaymentUri { address, amount, memo, expires: None }.to_string();
    let code = QrCode::new(&uri).map_err(|error| Code::Invalid.because(error))?;
    Ok(Json(
        json!({ "address": address, "uri": uri, "qr_svg": code.render::<svg::Color>().build() }),
    ))
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct NewInvoice {
    reference: String,
    amount: Amount,
}

/// An invoice, with what a payer needs.
#[derive(Serialize)]
struct Bill {
    #[serde(flatten)]
    invoice: Invoice,
    uri: String,
    address: WalletAddress,
    memo: String,
}

impl Bill {
    fn new(invoice: Invoice, address: WalletAddress) -> Json<Self> {
        let request = PaymentUri {
            address,
            amount: Some(invoice.amount),
            memo: format!("{MEMO_PREFIX}{}", invoice.reference),
            expires: None,
        };
        Json(Self { invoice, uri: request.to_string(), address, memo: request.memo })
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

async fn create_invoice(
    _: Access,
    State(shop): State<Shop>,
    body: Result<Json<NewInvoice>, JsonRejection>,
) -> Result<(StatusCode, Json<Bill>), Failure> {
    let NewInvoice { reference, amount } = body?.0;
    check_reference(&reference)?;
    if amount == Amount::ZERO {
        return Err(Code::Invalid.because(InvalidPayment::ZeroAmount));
    }
    let (invoice, is_new) =
        shop.clerk.ask(move |books| books.open_invoice(&reference, amount)).await?;
    if invoice.amount != amount {
        let asked = invoice.amount.0;
        return Err(Code::Conflict.because(format!(
            "this reference has an invoice for {asked} base units; choose another"
        )));
    }
    Ok((
        if is_new { StatusCode::CREATED } else { StatusCode::OK },
        Bill::new(invoice, shop.address),
    ))
}

async fn invoice(
    _: Access,
    State(shop): State<Shop>,
    reference: Result<Path<String>, PathRejection>,
) -> Result<Json<Bill>, Failure> {
    let reference = reference?.0;
    check_reference(&reference)?;
    let invoice = shop.clerk.ask(move |books| books.invoice(&reference)).await?;
    Ok(Bill::new(
        invoice.ok_or_else(|| Code::NotFound.because("no invoice has this reference"))?,
        shop.address,
    ))
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct EventsQuery {
    #[serde(default)]
    after: u64,
    limit: Option<usize>,
    #[serde(default)]
    wait: u64,
}

async fn events(
    access: Access,
    State(Shop { clerk, .. }): State<Shop>,
    query: Result<Query<EventsQuery>, QueryRejection>,
) -> Result<Json<Page>, Failure> {
    let EventsQuery { after, limit, wait } = query?.0;
    let (limit, last) = (limit.unwrap_or(DEFAULT_PAGE_EVENTS), clerk.cursors.borrow().last_event);
    if !(1..=MAX_PAGE_EVENTS).contains(&limit) || wait > MAX_WAIT_S {
        return Err(Code::Invalid.because(format!(
            "`limit` is 1 to {MAX_PAGE_EVENTS}, and `wait` at most {MAX_WAIT_S} seconds"
        )));
    } else if after > last {
        // Waiting here would silently skip the events up to that cursor.
        return Err(Code::Conflict.because(format!(
            "the last event is {last}, so this cursor is from other books. Start again from 0, and skip the ids that you know"
        )));
    }
    // Time running out only means an empty page.
    let _ = tokio::time::timeout(Duration::from_secs(wait), clerk.await_event(after)).await;
    Ok(Json(clerk.ask(move |books| books.page(after, limit, access == Access::Receive)).await?))
}
