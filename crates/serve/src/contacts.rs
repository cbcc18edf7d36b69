//! The routes for contacts. The teller has their rules.

use axum::Json;
use axum::extract::State;
use axum::extract::rejection::JsonRejection;
use serde_json::Value;
use thistle_teller::contacts::{self, NewContact, OldContact};

use crate::failure::Failure;
use crate::shop::Shop;

pub(crate) async fn list(State(shop): State<Shop>) -> Result<Json<Value>, Failure> {
    contacts::list(&shop.wallet).await.map(Json)
}

pub(crate) async fn add(
    State(Shop { wallet, .. }): State<Shop>,
    body: Result<Json<NewContact>, JsonRejection>,
) -> Result<Json<Value>, Failure> {
    contacts::add(&wallet, body?.0).await.map(Json)
}

pub(crate) async fn remove(
    State(Shop { wallet, .. }): State<Shop>,
    body: Result<Json<OldContact>, JsonRejection>,
) -> Result<Json<Value>, Failure> {
    contacts::remove(&wallet, body?.0).await.map(Json)
}
