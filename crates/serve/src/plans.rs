//! A desk's plans, and their return from its signer. Both travel as the files that the commands use.

use axum::Json;
use axum::extract::rejection::JsonRejection;
use axum::extract::{Request, State};
use axum::http::header::CONTENT_TYPE;
use axum::response::{IntoResponse, Response};
use serde::Deserialize;
use thistle_embed::{Amount, Error, MAX_PLAN_BYTES, Pay, Payout, Signed, Submission};
use thistle_teller::payments::failure_of_order;
use tokio::task::block_in_place;
use tokio::time::{timeout, timeout_at};

use crate::access::Access;
use crate::bodies;
use crate::failure::{Code, Failure};
use crate::payments::PATIENCE;
use crate::payouts::{self, Place};
use crate::shop::Shop;

#[derive(Deserialize)]
#[serde(deny_unknown_fields, rename_all = "snake_case")]
pub(crate) enum Terms {
    Payment {
        id: String,
        to: String,
        amount: Amount,
        memo: Option<String>,
        after_refusal: Option<String>,
    },
    /// Its rows come first, with the mode `hold`.
    Payout {
        id: String,
        after_refusal: Option<String>,
    },
    Upkeep {},
}

pub(crate) async fn make(
    State(Shop { wallet, .. }): State<Shop>,
    body: Result<Json<Terms>, JsonRejection>,
) -> Result<Response, Failure> {
    let (Json(terms), mut payment_id) = (body?, None);
    let planning = match terms {
        Terms::Upkeep {} => wallet.plan_upkeep(),
        Terms::Payment { id, to, amount, memo, after_refusal } => {
            let pay = Pay::new(payment_id.insert(id).as_str(), to, amount);
            wallet.plan_payment(pay.memo(memo.unwrap_or_default()).after_refusal(after_refusal))
        }
        Terms::Payout { id, after_refusal } => {
            wallet.plan_payout(Payout::existing(id).after_refusal(after_refusal))
        }
    };
    let plan = timeout(PATIENCE, planning).await.unwrap_or(Err(Error::Unavailable));
    let plan = match (plan, payment_id) {
        (Err(error), Some(id)) if error.is_refusal() => {
            return Err(failure_of_order(&wallet, id, error).await);
        }
        (plan, _) => plan.map_err(payouts::refusal)?,
    };
    Ok(([(CONTENT_TYPE, "application/octet-stream")], block_in_place(|| plan.to_bytes()))
        .into_response())
}

pub(crate) async fn submit(
    access: Access,
    State(shop): State<Shop>,
    request: Request,
) -> Result<Json<Submission>, Failure> {
    let (place, wallet) =
        (Place::take(&access, bodies::length_of(&request, MAX_PLAN_BYTES)).await?, &shop.wallet);
    let file = bodies::bytes(request).await?;
    let unusable = |cause| Code::Invalid.because(format!("the body paid nothing, since {cause}"));
    let signed = access.share.parse(move || Signed::from_bytes(&file)).await.map_err(unusable)?;
    let view = wallet.ask(|wallet| wallet.view_keys().clone()).await?;
    block_in_place(|| {
        signed.verify(shop.network, &view).map_err(Error::from)?;
        shop.journal.keep(&signed).map_err(|error| Code::Unavailable.because(format!("{error:#}")))
    })?;
    let paid = timeout_at(place.end, wallet.submit(signed)).await;
    match paid.unwrap_or(Err(Error::PlanUnfinished)) {
        Ok(paid) => Ok(Json(paid)),
        Err(Error::Unavailable | Error::Stopped(_)) => Err(Error::PlanUnfinished.into()),
        Err(error) => Err(error.into()),
    }
}
