//! The routes, and the handlers that describe the wallet as a whole.

use axum::extract::rejection::QueryRejection;
use axum::extract::{DefaultBodyLimit, Query, Request, State};
use axum::http::StatusCode;
use axum::routing::{get, post};
use axum::{Extension, Json, Router, middleware};
use serde_json::{Value, json};
use thistle_embed::{HistoryForm, MAX_PLAN_BYTES};
use thistle_teller::BalanceQuery;
use thistle_wallet::Wallet;

use crate::access::{Access, Reader};
use crate::failure::{Code, Failure};
use crate::shop::Shop;
use crate::{
    contacts, events, invoices, monitoring, page, payments, payouts, plans, proofs, requests,
};

const MAX_BODY_BYTES: usize = 16 * 1024;
/// A kilobyte for each recipient.
const MAX_BATCH_BYTES: usize = 1 << 20;
/// Half the notes that an inbox takes at the base toll.
const SYNC_DUE_PAYMENTS: u64 = 2048;

pub(crate) fn router(shop: Shop) -> Router {
    let batches = post(payments::send_batch).layer(DefaultBodyLimit::max(MAX_BATCH_BYTES));
    let payout_limit = DefaultBodyLimit::max(payouts::MAX_BODY_BYTES);
    let id_check = middleware::map_request_with_state(shop.clone(), payments::check_id_in_query);
    let plain = Router::new()
        .route("/v1/status", get(status))
        .route("/v1/addresses", post(requests::fresh))
        .route("/v1/invoices", post(invoices::create))
        .route("/v1/invoices/{reference}", get(invoices::find))
        .route("/v1/payments", post(payments::send))
        .route("/v1/payments/{id}", get(payments::find))
        .route("/v1/payments/{id}/cancel", post(payments::cancel))
        .route("/v1/payments/{id}/prepare", post(payments::prepare))
        .route("/v1/payment-ids", post(payments::mint))
        .route("/v1/sweeps", post(payments::send_all))
        .route("/v1/contacts", get(contacts::list).post(contacts::add))
        .route("/v1/contacts/remove", post(contacts::remove))
        .route("/v1/batch-payments", batches)
        .route("/v1/payouts", get(payouts::list).post(payouts::of_rows).layer(payout_limit))
        .route("/v1/payouts/end", post(payouts::end))
        .route("/v1/plans", post(plans::make))
        .route("/v1/plans/submit", post(plans::submit).layer(DefaultBodyLimit::max(MAX_PLAN_BYTES)))
        .route("/v1/upgrade", post(payouts::upgrade))
        .route("/v1/proofs", post(proofs::check))
        .route("/v1/proofs/{key}", get(proofs::make));
    // Each of these refuses the fields that it does not know.
    let queried = Router::new()
        .route("/v1/balance", get(balance))
        .route("/v1/address", get(requests::make))
        .route("/v1/request", get(requests::read))
        .route("/v1/invoice", get(invoices::find))
        .route("/v1/payment", get(payments::find))
        .route("/v1/payment/cancel", post(payments::cancel))
        .route("/v1/payment/prepare", post(payments::prepare))
        .route("/v1/payouts/file", post(payouts::of_file).layer(payout_limit).route_layer(id_check))
        .route("/v1/events", get(events::list))
        .route("/v1/history", get(events::history))
        .route("/v1/history.csv", get(events::export).layer(Extension(HistoryForm::Csv)))
        .route("/v1/history.json", get(events::export).layer(Extension(HistoryForm::Json)))
        .route("/v1/history.txt", get(events::export).layer(Extension(HistoryForm::Text)))
        .route("/v1/proof", get(proofs::of_id))
        .route("/v1/invoices", get(invoices::list))
        .route("/v1/twins", get(payments::twins))
        .route("/v1/payments", get(payments::under_way));
    page::routes()
        .route("/health", get(monitoring::health))
        .route("/metrics", get(monitoring::metrics))
        .merge(plain.route_layer(middleware::map_request(refuse_query)))
        .merge(queried.route_layer(middleware::map_request(check_query)))
        .fallback(async || {
            Code::NoSuchPath.because(
                "there is no such path; /openapi.json lists them. Behind a proxy, give an id or a \
                 reference in the query",
            )
        })
        .method_not_allowed_fallback(async || {
            let failure =
                Code::NoSuchPath.because("this path takes another method; see /openapi.json");
            (StatusCode::METHOD_NOT_ALLOWED, failure)
        })
        .layer(DefaultBodyLimit::max(MAX_BODY_BYTES))
        .layer(middleware::map_response(page::harden))
        .layer(middleware::map_response_with_state(shop.clone(), monitoring::count))
        .with_state(shop)
}

/// Or `?mode=dry_run` would pay.
async fn refuse_query(request: Request) -> Result<Request, Failure> {
    match request.uri().query() {
        None | Some("") => Ok(request),
        Some(_) => Err(Code::Invalid.because("this path takes no query; see /openapi.json")),
    }
}

async fn check_query(request: Request) -> Result<Request, Failure> {
    thistle_teller::check_query(request.uri().query().unwrap_or_default()).map(|()| request)
}

async fn status(access: Access, State(shop): State<Shop>) -> Result<Json<Value>, Failure> {
    let (has_all, has_shared) = tokio::join!(shop.has_all_payments(), shop.has_shared());
    let complete = has_all? && has_shared && !shop.copied.borrow().holds_back;
    let cursors = *shop.clerk.cursors.borrow();
    let next = shop.clerk.read(move |books| books.cursor(cursors.last_event)).await?;
    let webhook = shop
        .webhook_error
        .map(|error| json!({ "delivered": cursors.delivered, "error": *error.borrow() }));
    let mut status = json!({
        "network": shop.network,
        "address": shop.address,
        "access": access.kind(),
        "watch_only": shop.is_watch_only,
        "run": hex::encode(shop.nonce),
        "last_event": cursors.last_event,
        "next": next,
        "complete": complete,
        "webhook": webhook,
    });
    // Generated clients refuse fields that they do not know, so no other server shows these.
    if shop.is_watch_only {
        let unlogged = shop.wallet.ask(Wallet::unlogged_payments).await??;
        status["unlogged_payments"] = unlogged.into();
        status["needs_sync"] = (unlogged >= SYNC_DUE_PAYMENTS).into();
    }
    if let Access::Limited(allowance) = access {
        status["daily_limit"] = json!(allowance.limit());
        status["daily_left"] = json!(shop.wallet.ask(move |wallet| allowance.left(wallet)).await??);
    }
    Ok(Json(status))
}

async fn balance(
    _: Reader,
    State(shop): State<Shop>,
    query: Result<Query<BalanceQuery>, QueryRejection>,
) -> Result<Json<Value>, Failure> {
    thistle_teller::balance(&shop.wallet, query?.0).await.map(Json)
}
