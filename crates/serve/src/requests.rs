//! Writing and reading payment requests, so that no client needs a parser of its own.

use axum::Json;
use axum::extract::rejection::QueryRejection;
use axum::extract::{Query, State};
use qrcode::QrCode;
use qrcode::render::svg;
use serde::Deserialize;
use serde_json::{Value, json};
use thistle_money::{Amount, MAX_MEMO_BYTES};
use thistle_wallet::{InvalidPayment, PaymentUri};

use crate::access::Access;
use crate::failure::{Code, Failure};
use crate::shop::Shop;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct AddressQuery {
    amount: Option<Amount>,
    #[serde(default)]
    memo: String,
}

pub(crate) async fn make(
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
pub(crate) struct RequestQuery {
    text: String,
}

pub(crate) async fn read(
    _: Access,
    State(shop): State<Shop>,
    query: Result<Query<RequestQuery>, QueryRejection>,
) -> Result<Json<Value>, Failure> {
    let request = PaymentUri::parse(&query?.text, shop.network)
        .map_err(|error| Code::Invalid.because(error))?;
    Ok(Json(json!({
        "address": request.address,
        "amount": request.amount,
        "memo": request.memo,
        "expires_unix_ms": request.expires.map(|time| time.saturating_mul(1000)),
        "payment_id": request.payment_id(),
    })))
}
