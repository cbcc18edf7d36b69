//! Proofs of payment, for a customer who says that a withdrawal never came, or that a deposit did.

use axum::Json;
use axum::extract::rejection::{JsonRejection, PathRejection, QueryRejection};
use axum::extract::{Path, Query, State};
use serde::Deserialize;
use serde_json::{Value, json};
use thistle_embed::Error;
use thistle_money::{OneTimeKey, WalletAddress};
use thistle_wallet::{PaymentProof, ProofError};

use crate::failure::{Code, Failure};
use crate::payments::PATIENCE;
use crate::shop::{NETWORK_PATIENCE, Shop};

pub(crate) async fn make(
    State(shop): State<Shop>,
    key: Result<Path<String>, PathRejection>,
) -> Result<Json<Value>, Failure> {
    let key: OneTimeKey = key?.parse().map_err(|error| Code::Invalid.because(error))?;
    let proof = shop.wallet.with_patience(NETWORK_PATIENCE).prove(key);
    let unknown = "this wallet knows of no payment to an address with this key. If a copy that is \
                   lost made it, repeat that payment's request, which pays nothing, and ask again";
    let proof = proof.await?.ok_or_else(|| Code::NotFound.because(unknown))?;
    Ok(Json(json!({ "proof": proof.to_string() })))
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Named {
    id: String,
}

pub(crate) async fn of_id(
    State(shop): State<Shop>,
    query: Result<Query<Named>, QueryRejection>,
) -> Result<Json<Value>, Failure> {
    let Query(Named { id }) = query?;
    thistle_teller::payments::check_id(&id)?;
    let proof = shop.wallet.with_patience(NETWORK_PATIENCE).prove_id(id);
    let unknown = "this wallet knows of no payment to an address with this id";
    let proof = proof.await?.ok_or_else(|| Code::NotFound.because(unknown))?;
    Ok(Json(json!({ "proof": proof.to_string() })))
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Shown {
    proof: String,
    address: Option<WalletAddress>,
}

pub(crate) async fn check(
    State(shop): State<Shop>,
    body: Result<Json<Shown>, JsonRejection>,
) -> Result<Json<Value>, Failure> {
    let Json(Shown { proof, address }) = body?;
    let proof: PaymentProof = proof.trim().parse().map_err(|error| Code::Invalid.because(error))?;
    match shop.wallet.with_patience(PATIENCE).check_proof(proof.clone(), address).await {
        Ok(true) => Ok(Json(json!({
            "address": proof.to,
            "amount": proof.amount(),
            "key": proof.output.key,
            "memo": proof.memo,
            "final": true,
        }))),
        Ok(false) => Err(Code::Unavailable.because(
            "the payment is not final, so its payer could still destroy it; check again later",
        )),
        Err(Error::Unavailable) => Err(Code::Unavailable.because(ProofError::Unavailable)),
        Err(Error::Proof(error @ ProofError::NeedsAddress)) => {
            Err(Code::Invalid.because(format!("{error} as `address`")))
        }
        Err(error) => Err(error.into()),
    }
}
