//! Writing and reading payment requests, so that no client needs a parser of its own.

use qrcode::QrCode;
use qrcode::render::svg;
use serde::Deserialize;
use serde_json::{Value, json};
use thistle_embed::{Handle, new_request};
use thistle_money::{Amount, MAX_MEMO_BYTES, WalletAddress};
use thistle_wallet::{InvalidPayment, PaymentUri};

use crate::failure::{Code, Failure};
use crate::limits::PATIENCE;

/// What a request is to ask for.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct AddressQuery {
    amount: Option<Amount>,
    #[serde(default)]
    memo: String,
}

/// A request to pay `address`, with its QR code.
pub fn make(
    address: WalletAddress,
    AddressQuery { amount, memo }: AddressQuery,
) -> Result<Value, Failure> {
    if amount == Some(Amount::ZERO) {
        return Err(Code::Invalid.because(InvalidPayment::ZeroAmount));
    } else if memo.len() > MAX_MEMO_BYTES {
        return Err(Code::Invalid.because(InvalidPayment::Memo));
    }
    let uri = new_request(&PaymentUri { address, amount, memo, expires: None });
    let uri = uri.map_err(|error| Code::Unavailable.because(error))?;
    let code = QrCode::new(&uri).map_err(|error| Code::Invalid.because(error))?;
    Ok(json!({ "address": address, "uri": uri, "qr_svg": code.render::<svg::Color>().build() }))
}

/// What an address or a request says.
pub async fn read(wallet: &Handle, text: &str) -> Result<Value, Failure> {
    let request =
        PaymentUri::parse(text, wallet.network()).map_err(|error| Code::Invalid.because(error))?;
    let id = wallet.with_patience(PATIENCE).request_id(text).await?;
    Ok(json!({
        "address": request.address,
        "amount": request.amount,
        "memo": request.memo,
        "expires_unix_ms": request.expires.map(|time| time.saturating_mul(1000)),
        "payment_id": id,
    }))
}
