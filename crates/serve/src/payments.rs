//! The routes that send. The teller has their rules.

use axum::Json;
use axum::extract::rejection::{JsonRejection, QueryRejection};
use axum::extract::{FromRequestParts, Query, Request, State};
use axum::http::request::Parts;
use serde::Deserialize;
use serde_json::Value;
use thistle_embed::{Line, Pay, PayAll};
pub(crate) use thistle_teller::limits::PATIENCE;
use thistle_teller::payments::{self, NewPayment, TwinsQuery, check_id};
use thistle_wallet::{OrderState, Wallet};

use crate::access::{Payer, Proposer, Reader};
use crate::failure::{Code, Failure};
use crate::names::{Name, Subject, ambiguous, other_reading};
use crate::shop::Shop;

/// The payment's id in a request's path or query.
pub(crate) struct Id(Name);

impl FromRequestParts<Shop> for Id {
    type Rejection = Failure;

    async fn from_request_parts(parts: &mut Parts, _: &Shop) -> Result<Self, Failure> {
        let name = Name::of(Subject::Payment, parts).await?;
        check_id(&name.text).map(|()| Self(name))
    }
}

pub(crate) async fn send(
    Payer(wallet): Payer,
    State(shop): State<Shop>,
    body: Result<Json<NewPayment>, JsonRejection>,
) -> Result<Json<Value>, Failure> {
    let Json(payment) = body?;
    check_id(&payment.id)?;
    let _name = shop.doubles.hold(&payment.id);
    payments::send(&wallet, payment).await.map(Json)
}

pub(crate) async fn send_all(
    Payer(wallet): Payer,
    State(shop): State<Shop>,
    body: Result<Json<PayAll>, JsonRejection>,
) -> Result<Json<Value>, Failure> {
    let Json(pay) = body?;
    check_id(&pay.id)?;
    let _name = shop.doubles.hold(&pay.id);
    payments::send_all(&wallet, pay).await.map(Json)
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct NewBatch {
    id: String,
    recipients: Vec<Line>,
    after_refusal: Option<String>,
}

pub(crate) async fn send_batch(
    Payer(wallet): Payer,
    State(shop): State<Shop>,
    body: Result<Json<NewBatch>, JsonRejection>,
) -> Result<Json<Value>, Failure> {
    let Json(NewBatch { id, recipients, after_refusal }) = body?;
    check_id(&id)?;
    let _name = shop.doubles.hold(&id);
    let pay = recipients.into_iter().fold(None, |pay: Option<Pay>, Line { to, amount, memo }| {
        let pay = pay.map_or_else(|| Pay::new(&id, &to, amount), |pay| pay.and(&to, amount));
        Some(pay.memo(memo.unwrap_or_default()))
    });
    let pay = pay.ok_or_else(|| Code::Invalid.because("`recipients` is empty"))?;
    // Checking 1,000 addresses takes a tenth of a second.
    let start = || wallet.with_patience(PATIENCE).pay(pay.after_refusal(after_refusal));
    payments::answer(&wallet, id, tokio::task::block_in_place(start)).await.map(Json)
}

async fn has_payout(shop: &Shop, id: &str) -> Result<bool, Failure> {
    Ok(shop.wallet.ask(Wallet::payout_names).await??.values().any(|name| name == id))
}

/// Fails if this copy has a payment or a payout under this reading of an id. It waits for no network.
async fn ensure_none_known(shop: &Shop, other: &str) -> Result<(), Failure> {
    let id = other.to_owned();
    let state = shop.wallet.ask(move |wallet| wallet.order(&id)).await??;
    let has_order = matches!(state, OrderState::UnderWay(_) | OrderState::Paid(_));
    if has_order || has_payout(shop, other).await? { Err(ambiguous(other)) } else { Ok(()) }
}

/// Fails if this reading of an id has paid, or is under way, or if that is unknown.
async fn ensure_unused(shop: &Shop, other: Option<&str>) -> Result<(), Failure> {
    let Some(other) = other else { return Ok(()) };
    ensure_none_known(shop, other).await?;
    match payments::find(&shop.wallet, other.to_owned()).await {
        // A lookup is not about payouts, but it has read the log.
        Err(failure) if failure.is_denial() => ensure_none_known(shop, other).await,
        Err(failure) if !matches!(failure.code, Code::Conflict) => Err(failure),
        _ => Err(ambiguous(other)),
    }
}

/// A payout that has begun under one reading of its `id` would pay again under the other.
pub(crate) async fn check_id_in_query(
    _: Proposer,
    State(shop): State<Shop>,
    request: Request,
) -> Result<Request, Failure> {
    ensure_unused(&shop, other_reading(request.uri(), "id").as_deref()).await.map(|()| request)
}

pub(crate) async fn find(
    _: Reader,
    State(shop): State<Shop>,
    Id(name): Id,
) -> Result<Json<Value>, Failure> {
    let answer = payments::find(&shop.wallet, name.text.clone()).await;
    if answer.as_ref().is_err_and(Failure::is_denial) {
        ensure_unused(&shop, name.other.as_deref()).await?;
    }
    name.vet(&shop, answer).await.map(Json)
}

pub(crate) async fn cancel(
    Payer(wallet): Payer,
    State(shop): State<Shop>,
    mut request: Parts,
) -> Result<Json<Value>, Failure> {
    let name = Name::of(Subject::Payment, &mut request).await?;
    name.ensure_meant(&shop).await?;
    let Some(other) = name.other else {
        return payments::cancel(&wallet, name.text).await.map(Json);
    };
    ensure_none_known(&shop, &other).await?;
    // A late request or another copy could still pay the other reading. Both cancels begin at once,
    // since only one that is stored goes on after a time-out.
    let (answer, of_other) = tokio::join!(
        payments::cancel(&wallet, name.text),
        payments::cancel(&wallet, other.clone())
    );
    let answer = answer?;
    let is_unused = match of_other {
        _ if answer["paid"] == true => return Ok(Json(answer)),
        Err(failure) if matches!(failure.code, Code::Conflict) => false,
        of_other => of_other?["paid"] == false,
    };
    if is_unused { Ok(Json(answer)) } else { Err(ambiguous(&other)) }
}

pub(crate) async fn mint(Payer(wallet): Payer) -> Result<Json<Value>, Failure> {
    payments::mint(&wallet).await.map(Json)
}

pub(crate) async fn prepare(Payer(wallet): Payer, Id(name): Id) -> Result<Json<Value>, Failure> {
    payments::prepare(&wallet, name.text).await.map(Json)
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct ListQuery {
    limit: Option<usize>,
    #[serde(default)]
    search: String,
}

pub(crate) async fn under_way(
    _: Reader,
    State(shop): State<Shop>,
    query: Result<Query<ListQuery>, QueryRejection>,
) -> Result<Json<Value>, Failure> {
    let ListQuery { limit, search } = query?.0;
    payments::under_way(&shop.wallet, limit, &search).await.map(Json)
}

pub(crate) async fn twins(
    _: Reader,
    State(shop): State<Shop>,
    query: Result<Query<TwinsQuery>, QueryRejection>,
) -> Result<Json<Value>, Failure> {
    payments::twins(&shop.wallet, query?.0).await.map(Json)
}
