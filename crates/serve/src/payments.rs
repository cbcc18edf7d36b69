//! The routes that send. The teller has their rules.

use axum::Json;
use axum::extract::rejection::{JsonRejection, QueryRejection};
use axum::extract::{FromRequestParts, Query, Request, State};
use axum::http::Uri;
use axum::http::request::Parts;
use serde::Deserialize;
use serde_json::Value;
use thistle_embed::{Handle, Line, Pay, PayAll};
pub(crate) use thistle_teller::limits::PATIENCE;
use thistle_teller::payments::{self, NewPayment, TwinsQuery, check_id};
use thistle_wallet::{OrderState, Wallet, WalletError};
use tokio::task::spawn_blocking;
use tokio::time::Instant;

use crate::access::Access;
use crate::bodies;
use crate::failure::{Code, Failure};
use crate::names::{Name, Subject, ambiguous, other_reading};
use crate::shop::{NETWORK_PATIENCE, Shop};

/// A kilobyte for each recipient.
pub(crate) const MAX_BATCH_BYTES: usize = 1 << 20;
/// No body holds so many true ones. The wallet refuses far fewer, in better words.
const MAX_BATCH_ROWS: usize = 10_000;

/// The payment's id in a request's path or query.
pub(crate) struct Id(Name);

impl FromRequestParts<Shop> for Id {
    type Rejection = Failure;

    async fn from_request_parts(parts: &mut Parts, _: &Shop) -> Result<Self, Failure> {
        let name = Name::of(Subject::Payment, parts).await?;
        check_id(&name.text).map(|()| Self(name))
    }
}

fn payer(access: &Access, shop: &Shop, id: &str) -> Result<Handle, Failure> {
    check_id(id)?;
    access.require_for_id(id).map(|()| access.wallet(shop))
}

pub(crate) async fn send(
    access: Access,
    State(shop): State<Shop>,
    body: Result<Json<NewPayment>, JsonRejection>,
) -> Result<Json<Value>, Failure> {
    let Json(payment) = body?;
    let wallet = payer(&access, &shop, &payment.id)?;
    let _name = shop.doubles.hold(&payment.id);
    payments::send(&wallet, payment).await.map(Json)
}

pub(crate) async fn send_all(
    access: Access,
    State(shop): State<Shop>,
    body: Result<Json<PayAll>, JsonRejection>,
) -> Result<Json<Value>, Failure> {
    let Json(pay) = body?;
    let wallet = payer(&access, &shop, &pay.id)?;
    let _name = shop.doubles.hold(&pay.id);
    payments::send_all(&wallet, pay).await.map(Json)
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct NewBatch {
    id: String,
    recipients: Vec<Line>,
    after_refusal: Option<String>,
}

pub(crate) async fn send_batch(
    access: Access,
    State(shop): State<Shop>,
    request: Request,
) -> Result<Json<Value>, Failure> {
    let bytes = bodies::length_of(&request, MAX_BATCH_BYTES);
    let _room = access.share.batch(bytes as u32, Instant::now() + PATIENCE).await?;
    let NewBatch { id, recipients, after_refusal } =
        bodies::json(request, MAX_BATCH_ROWS).await?()?;
    let wallet = payer(&access, &shop, &id)?;
    let _name = shop.doubles.hold(&id);
    let pay = recipients.into_iter().fold(None, |pay: Option<Pay>, Line { to, amount, memo }| {
        let pay = pay.map_or_else(|| Pay::new(&id, &to, amount), |pay| pay.and(&to, amount));
        Some(pay.memo(memo.unwrap_or_default()))
    });
    let pay = pay.ok_or_else(|| Code::Invalid.because("`recipients` is empty"))?;
    // Checking 1,000 addresses takes a tenth of a second.
    let patient = wallet.with_patience(PATIENCE);
    let reply = spawn_blocking(move || patient.pay(pay.after_refusal(after_refusal))).await;
    payments::answer(&wallet, id, reply.map_err(|_| Failure::busy())?).await.map(Json)
}

async fn has_payout(shop: &Shop, id: &str) -> Result<bool, Failure> {
    Ok(shop.wallet.ask(Wallet::payout_names).await??.values().any(|name| name == id))
}

/// Fails if this copy has a payment or a payout under this reading of an id. It waits for no network.
async fn ensure_none_known(shop: &Shop, other: &str) -> Result<(), Failure> {
    let id = other.to_owned();
    let state = shop.wallet.ask(move |wallet| wallet.order(&id)).await??;
    let has_order = matches!(state, OrderState::UnderWay(_) | OrderState::Paid(_));
    if has_order || has_payout(shop, other).await? { Err(ambiguous(other)) } else { Ok(()) }
}

/// Fails if this reading of an id has paid, or is under way, or if that is unknown.
async fn ensure_unused(shop: &Shop, other: Option<&str>) -> Result<(), Failure> {
    let Some(other) = other else { return Ok(()) };
    ensure_none_known(shop, other).await?;
    match payments::find(&shop.wallet, other.to_owned()).await {
        // A lookup is not about payouts, but it has read the log.
        Err(failure) if failure.is_denial() => ensure_none_known(shop, other).await,
        Err(failure) if !matches!(failure.code, Code::Conflict) => Err(failure),
        _ => Err(ambiguous(other)),
    }
}

/// A payout that has begun under one reading of its `id` would pay again under the other.
pub(crate) async fn check_id_in_query(shop: &Shop, uri: &Uri) -> Result<(), Failure> {
    ensure_unused(shop, other_reading(uri, "id").as_deref()).await
}

pub(crate) async fn find(State(shop): State<Shop>, Id(name): Id) -> Result<Json<Value>, Failure> {
    let answer = payments::find(&shop.wallet, name.text.clone()).await;
    if answer.as_ref().is_err_and(Failure::is_denial) {
        ensure_unused(&shop, name.other.as_deref()).await?;
    }
    name.vet(&shop, answer).await.map(Json)
}

/// A cancel holds any payout of its name, and stops whoever's payment waits under it. A limited token may
/// stop only what it was charged for, and what nobody has asked for yet.
async fn ensure_may_cancel(access: &Access, shop: &Shop, id: &str) -> Result<(), Failure> {
    let Some(allowance) = access.allowance.clone() else { return Ok(()) };
    access.require_for_id(id)?;
    let id = id.to_owned();
    let check = shop.wallet.run(async move |wallet, client| {
        let refuse = |it| Err(Code::Forbidden.because(format!("only the full token can {it}")));
        let is_own = || match wallet.order(&id)? {
            OrderState::UnderWay(order) if !wallet.is_id_taken(&id)? => {
                let amounts = order.recipients.iter().map(|it| it.amount.0);
                Ok(Some(allowance.covers(&id, amounts.fold(0, u64::saturating_add))))
            }
            _ => Ok::<_, WalletError>(None),
        };
        // Its own payment it can stop in an outage too. Otherwise another copy may have made a payout.
        let has_looked = is_own()?.is_some()
            || matches!(
                client.timeout(NETWORK_PATIENCE, wallet.read_archive()).await,
                Some(Ok(()) | Err(WalletError::UnreadPages))
            );
        match is_own()? {
            _ if wallet.payout(&id)?.is_some() => refuse("cancel a payout"),
            Some(false) => refuse("cancel another token's payment"),
            None if !has_looked => Err(WalletError::Unavailable.into()),
            _ => Ok(()),
        }
    });
    check.await?
}

pub(crate) async fn cancel(
    access: Access,
    State(shop): State<Shop>,
    mut request: Parts,
) -> Result<Json<Value>, Failure> {
    let name = Name::of(Subject::Payment, &mut request).await?;
    for id in [&name.text].into_iter().chain(&name.other) {
        ensure_may_cancel(&access, &shop, id).await?;
    }
    name.ensure_meant(&shop).await?;
    let wallet = access.wallet(&shop);
    let Some(other) = name.other else {
        return payments::cancel(&wallet, name.text).await.map(Json);
    };
    ensure_none_known(&shop, &other).await?;
    // A late request or another copy could still pay the other reading. Both cancels begin at once,
    // since only one that is stored goes on after a time-out.
    let (answer, of_other) = tokio::join!(
        payments::cancel(&wallet, name.text),
        payments::cancel(&wallet, other.clone())
    );
    let answer = answer?;
    let is_unused = match of_other {
        _ if answer["paid"] == true => return Ok(Json(answer)),
        Err(failure) if matches!(failure.code, Code::Conflict) => false,
        of_other => of_other?["paid"] == false,
    };
    if is_unused { Ok(Json(answer)) } else { Err(ambiguous(&other)) }
}

pub(crate) async fn mint(State(shop): State<Shop>) -> Result<Json<Value>, Failure> {
    payments::mint(&shop.wallet).await.map(Json)
}

pub(crate) async fn prepare(
    access: Access,
    State(shop): State<Shop>,
    Id(name): Id,
) -> Result<Json<Value>, Failure> {
    payments::prepare(&payer(&access, &shop, &name.text)?, name.text).await.map(Json)
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct ListQuery {
    limit: Option<usize>,
    #[serde(default)]
    search: String,
}

pub(crate) async fn under_way(
    State(shop): State<Shop>,
    query: Result<Query<ListQuery>, QueryRejection>,
) -> Result<Json<Value>, Failure> {
    let ListQuery { limit, search } = query?.0;
    payments::under_way(&shop.wallet, limit, &search).await.map(Json)
}

pub(crate) async fn twins(
    State(shop): State<Shop>,
    query: Result<Query<TwinsQuery>, QueryRejection>,
) -> Result<Json<Value>, Failure> {
    payments::twins(&shop.wallet, query?.0).await.map(Json)
}
