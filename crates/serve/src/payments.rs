//! The routes that send. The teller has their rules.

use axum::Json;
use axum::extract::rejection::{JsonRejection, QueryRejection};
use axum::extract::{FromRequestParts, Query, State};
use axum::http::request::Parts;
use serde::Deserialize;
use serde_json::Value;
use thistle_embed::{Line, Pay};
pub(crate) use thistle_teller::limits::PATIENCE;
use thistle_teller::payments::{self, NewPayment, check_id};

use crate::access::{Payer, Reader};
use crate::failure::{Code, Failure};
use crate::names::{Name, Subject};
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

pub(crate) async fn find(
    _: Reader,
    State(shop): State<Shop>,
    Id(name): Id,
) -> Result<Json<Value>, Failure> {
    name.vet(&shop, payments::find(&shop.wallet, name.text.clone()).await).await.map(Json)
}

pub(crate) async fn cancel(
    Payer(wallet): Payer,
    State(shop): State<Shop>,
    mut request: Parts,
) -> Result<Json<Value>, Failure> {
    let name = Name::of(Subject::Payment, &mut request).await?;
    name.ensure_meant(&shop).await?;
    payments::cancel(&wallet, name.text).await.map(Json)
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
