//! The routes that send. The teller has their rules.

use axum::Json;
use axum::extract::rejection::{JsonRejection, QueryRejection};
use axum::extract::{FromRequestParts, Query, State};
use axum::http::request::Parts;
use serde::Deserialize;
use serde_json::Value;
pub(crate) use thistle_teller::limits::PATIENCE;
use thistle_teller::payments::{self, NewPayment, check_id};

use crate::access::Owner;
use crate::failure::Failure;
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
    _: Owner,
    State(shop): State<Shop>,
    body: Result<Json<NewPayment>, JsonRejection>,
) -> Result<Json<Value>, Failure> {
    let Json(payment) = body?;
    check_id(&payment.id)?;
    shop.doubles.note(Subject::Payment, &payment.id).await;
    payments::send(&shop.wallet, payment).await.map(Json)
}

pub(crate) async fn find(
    _: Owner,
    State(shop): State<Shop>,
    Id(name): Id,
) -> Result<Json<Value>, Failure> {
    name.vet(&shop, payments::find(&shop.wallet, name.text.clone()).await).await.map(Json)
}

pub(crate) async fn cancel(
    _: Owner,
    State(shop): State<Shop>,
    Id(name): Id,
) -> Result<Json<Value>, Failure> {
    name.ensure_meant(&shop).await?;
    payments::cancel(&shop.wallet, name.text).await.map(Json)
}

pub(crate) async fn mint(_: Owner, State(shop): State<Shop>) -> Result<Json<Value>, Failure> {
    payments::mint(&shop.wallet).await.map(Json)
}

pub(crate) async fn prepare(
    _: Owner,
    State(shop): State<Shop>,
    Id(name): Id,
) -> Result<Json<Value>, Failure> {
    payments::prepare(&shop.wallet, name.text).await.map(Json)
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct ListQuery {
    limit: Option<usize>,
    #[serde(default)]
    search: String,
}

pub(crate) async fn under_way(
    _: Owner,
    State(shop): State<Shop>,
    query: Result<Query<ListQuery>, QueryRejection>,
) -> Result<Json<Value>, Failure> {
    let ListQuery { limit, search } = query?.0;
    payments::under_way(&shop.wallet, limit, &search).await.map(Json)
}
