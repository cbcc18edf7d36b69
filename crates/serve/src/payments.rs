//! Sending. Every payment has an id, so that any request can be repeated.

use std::time::Duration;

use axum::Json;
use axum::extract::rejection::{JsonRejection, PathRejection};
use axum::extract::{Path, State};
use serde::Deserialize;
use serde_json::{Value, json};
use thistle_money::{Amount, NetworkId};
use thistle_wallet::{
    InvalidPayment, MAX_ID_BYTES, Payee, Payment, PaymentUri, Receipt, Recipient, SendError,
};

use crate::access::Owner;
use crate::api::Shop;
use crate::failure::{Code, Failure};

/// How long a request waits for its payment: less than most HTTP clients and proxies wait.
const PATIENCE: Duration = Duration::from_secs(25);

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct NewPayment {
    id: String,
    to: String,
    /// Required even if `to` names it, so that a request from a stranger cannot choose it.
    amount: Amount,
    memo: Option<String>,
}

impl NewPayment {
    fn into_payment(self, network: NetworkId) -> Result<Payment, Failure> {
        let request = PaymentUri::parse(&self.to, network)
            .map_err(|error| nothing_paid(&error.to_string()))?;
        if let Some(asked) = request.amount.filter(|asked| *asked != self.amount) {
            return Err(nothing_paid(&format!(
                "the request in `to` asks for {asked} tokens, not {}",
                self.amount
            )));
        }
        let memo = self.memo.filter(|memo| !memo.is_empty());
        if !request.memo.is_empty() && memo.as_ref().is_some_and(|memo| *memo != request.memo) {
            return Err(nothing_paid(
                "the request in `to` has a memo of its own, which the recipient needs",
            ));
        }
        let recipient = Recipient {
            payee: Payee::Address(request.address),
            amount: self.amount,
            memo: memo.unwrap_or(request.memo),
        };
        Ok(Payment { id: Some(self.id), recipients: vec![recipient] })
    }
}

fn nothing_paid(reason: &str) -> Failure {
    Code::Invalid.because(format!("{reason}. Nothing was paid"))
}

fn describe(id: &str, receipt: &Receipt) -> Json<Value> {
    let keys: Vec<_> = receipt.outputs.iter().map(|output| output.key).collect();
    let amount = Amount::checked_sum(receipt.outputs.iter().map(|output| output.amount));
    Json(
        json!({ "id": id, "amount": amount, "transaction": receipt.transaction, "keys": keys, "repeated": receipt.repeated }),
    )
}

pub(crate) async fn send(
    _: Owner,
    State(shop): State<Shop>,
    body: Result<Json<NewPayment>, JsonRejection>,
) -> Result<Json<Value>, Failure> {
    let Json(new) = body?;
    let (id, payment) = (new.id.clone(), new.into_payment(shop.network)?);
    let sent = shop.desk.start(|wallet| async move { wallet.send(payment).await })?;
    let Ok(Ok(result)) = tokio::time::timeout(PATIENCE, sent).await else {
        return Err(Code::OutcomeUnknown
            .because("the payment is not finished, and may still complete; repeat this request, with the same id"));
    };
    result.map(|receipt| describe(&id, &receipt)).map_err(|error| match error {
        SendError::Invalid(_) => Code::Invalid.because(error),
        SendError::Insufficient { .. } => Code::InsufficientFunds.because(error),
        SendError::IdReused | SendError::Withdrawn => Code::Conflict.because(error),
        SendError::WatchOnly => Code::Forbidden.because(error),
        SendError::Burnt => Code::Burnt.because(error),
        // An earlier request with this id may be among those that fill the queue.
        SendError::Busy => Failure::busy(),
        _ => Code::OutcomeUnknown.because(error),
    })
}

pub(crate) async fn find(
    _: Owner,
    State(shop): State<Shop>,
    id: Result<Path<String>, PathRejection>,
) -> Result<Json<Value>, Failure> {
    let id = id?.0;
    if id.len() > MAX_ID_BYTES {
        return Err(Code::Invalid.because(InvalidPayment::Id));
    }
    let asked = id.clone();
    let receipt = shop
        .desk
        .ask(move |wallet| wallet.receipt(&asked))
        .await?
        .map_err(|error| Code::Busy.because(error))?;
    let unknown = "this wallet knows of no finished payment with this id. One may be under way: repeat its request to be sure";
    Ok(describe(&id, &receipt.ok_or_else(|| Code::NotFound.because(unknown))?))
}
