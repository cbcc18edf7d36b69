//! The routes that write and read payment requests.

use axum::Json;
use axum::extract::rejection::{JsonRejection, QueryRejection};
use axum::extract::{Query, State};
use serde::Deserialize;
use serde_json::Value;
use thistle_teller::requests::{self, AddressQuery};

use crate::failure::Failure;
use crate::payments::PATIENCE;
use crate::shop::Shop;

pub(crate) async fn make(
    State(Shop { address, .. }): State<Shop>,
    query: Result<Query<AddressQuery>, QueryRejection>,
) -> Result<Json<Value>, Failure> {
    requests::make(address, query?.0).map(Json)
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct RequestQuery {
    text: String,
}

pub(crate) async fn read(
    State(shop): State<Shop>,
    query: Result<Query<RequestQuery>, QueryRejection>,
) -> Result<Json<Value>, Failure> {
    requests::read(&shop.wallet, &query?.text).await.map(Json)
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct NewAddress {
    label: String,
}

pub(crate) async fn fresh(
    State(shop): State<Shop>,
    body: Result<Json<NewAddress>, JsonRejection>,
) -> Result<Json<Value>, Failure> {
    let Json(NewAddress { label }) = body?;
    let address = shop.wallet.with_patience(PATIENCE).address_for(&label).await?;
    Ok(Json(serde_json::json!({ "label": label, "address": address })))
}
