//! Proofs of payment, for a customer who says that a withdrawal never came, or that a deposit did.

use axum::Json;
use axum::extract::rejection::{JsonRejection, PathRejection};
use axum::extract::{Path, State};
use serde::Deserialize;
use serde_json::{Value, json};
use thistle_money::{OneTimeKey, WalletAddress};
use thistle_wallet::{PaymentProof, ProofError, WalletError};

use crate::access::{Access, Owner};
use crate::failure::{Code, Failure};
use crate::payments::PATIENCE;
use crate::shop::{NETWORK_PATIENCE, Shop};

pub(crate) async fn make(
    _: Owner,
    State(shop): State<Shop>,
    key: Result<Path<String>, PathRejection>,
) -> Result<Json<Value>, Failure> {
    let key: OneTimeKey = key?.parse().map_err(|error| Code::Invalid.because(error))?;
    let proof = shop.wallet.run(async move |wallet, client| {
        if wallet.prove(&key)?.is_none() {
            let read = client.timeout(NETWORK_PATIENCE, wallet.read_archive()).await;
            if wallet.prove(&key)?.is_none() {
                read.unwrap_or(Err(WalletError::Unavailable))?;
            }
        }
        wallet.prove(&key)
    });
    let unknown = "this wallet knows of no payment to an address with this key. If a copy that is \
                   lost made it, repeat that payment's request, which pays nothing, and ask again";
    let proof = proof.await??.ok_or_else(|| Code::NotFound.because(unknown))?;
    Ok(Json(json!({ "proof": proof.to_string() })))
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Shown {
    proof: String,
    address: Option<WalletAddress>,
}

pub(crate) async fn check(
    _: Access,
    State(shop): State<Shop>,
    body: Result<Json<Shown>, JsonRejection>,
) -> Result<Json<Value>, Failure> {
    let Json(Shown { proof, address }) = body?;
    let proof: PaymentProof = proof.trim().parse().map_err(|error| Code::Invalid.because(error))?;
    let shown = proof.clone();
    let checked = shop.wallet.run(async move |_, client| {
        client.timeout(PATIENCE, shown.check_for(&client, address)).await
    });
    match checked.await?.unwrap_or(Err(ProofError::Unavailable)) {
        Ok(is_final) => Ok(Json(json!({
            "address": proof.to,
            "amount": proof.amount(),
            "key": proof.output.key,
            "memo": proof.memo,
            "final": is_final,
        }))),
        Err(error @ ProofError::Unavailable) => Err(Code::Unavailable.because(error)),
        Err(error @ ProofError::NeedsAddress) => {
            Err(Code::Invalid.because(format!("{error} as `address`")))
        }
        Err(error) => Err(Code::Invalid.because(error)),
    }
}
