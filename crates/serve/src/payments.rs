//! Sending. Every payment has an id, so that any request can be repeated.

use std::time::Duration;

use axum::Json;
use axum::extract::rejection::{JsonRejection, QueryRejection};
use axum::extract::{FromRequestParts, Query, State};
use axum::http::request::Parts;
use serde::Deserialize;
use serde_json::{Value, json};
use thistle_client::Client;
use thistle_embed::{Error, Pay};
use thistle_money::Amount;
use thistle_wallet::{
    IdPeek, InvalidPayment, MAX_ID_BYTES, OpenOrder, OrderState, Payee, Receipt, Recipient,
    RefusedOrder, SendError, Wallet, WalletError,
};

use crate::access::Owner;
use crate::failure::{Code, Failure};
use crate::names::{Name, Subject};
use crate::shop::{NETWORK_PATIENCE, Shop, page_limit};

/// How long a request waits for its payment: less than most HTTP clients and proxies wait.
pub(crate) const PATIENCE: Duration = Duration::from_secs(25);

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct NewPayment {
    id: String,
    to: String,
    /// Required even if `to` names it, so that a request from a stranger cannot choose it.
    amount: Amount,
    memo: Option<String>,
    /// The `refusal` of an earlier answer, for an id that is asked for again.
    after_refusal: Option<String>,
    #[serde(default)]
    check_first: bool,
}

fn describe(id: &str, receipt: &Receipt) -> Json<Value> {
    let keys: Vec<_> = receipt.outputs.iter().map(|output| output.key).collect();
    let amount = Amount::checked_sum(receipt.outputs.iter().map(|output| output.amount));
    Json(
        json!({ "id": id, "amount": amount, "transaction": receipt.transaction, "keys": keys, "repeated": receipt.repeated }),
    )
}

fn check_id(id: &str) -> Result<(), Failure> {
    let is_valid = (1..=MAX_ID_BYTES).contains(&id.len());
    is_valid.then_some(()).ok_or_else(|| Code::Invalid.because(InvalidPayment::Id))
}

/// The payment's id in a request's path or query.
pub(crate) struct Id(Name);

impl FromRequestParts<Shop> for Id {
    type Rejection = Failure;

    async fn from_request_parts(parts: &mut Parts, _: &Shop) -> Result<Self, Failure> {
        let name = Name::of(Subject::Payment, parts).await?;
        check_id(&name.text).map(|()| Self(name))
    }
}

impl From<SendError> for Failure {
    fn from(error: SendError) -> Self {
        let code = match error {
            SendError::Invalid(_) => Code::Invalid,
            SendError::Insufficient { .. } | SendError::Frozen { .. } => Code::InsufficientFunds,
            SendError::IdReused => Code::Conflict,
            SendError::Withdrawn | SendError::IdClosed | SendError::IdDerived => Code::Cancelled,
            SendError::Stalled => Code::Stalled,
            SendError::Burnt => Code::Burnt,
            SendError::WatchOnly => Code::Forbidden,
            SendError::Busy => Code::Busy,
            SendError::Wallet(_) | SendError::IdStalled | SendError::IdInUse => {
                Code::OutcomeUnknown
            }
        };
        code.because(reason_of(&error))
    }
}

/// The wallet's words, but for its advice to those who type commands.
fn reason_of(error: &SendError) -> String {
    match error {
        SendError::Withdrawn => "this id was cancelled or refused. Nothing was paid".to_owned(),
        error => error.to_string(),
    }
}

/// The failure of a call that may have moved money.
fn failure(error: Error) -> Failure {
    match error {
        Error::Send(error) => error.into(),
        Error::InvalidRequest(_) => Code::Invalid.because(error),
        Error::Expired => Code::Expired.because(error),
        Error::PayoutPaid { .. } | Error::MayBeOldPayout => Code::Conflict.because(error),
        Error::Busy => Failure::busy(),
        _ => Code::OutcomeUnknown.because(
            "the payment is not finished, and may still complete; repeat this request, with the same id",
        ),
    }
}

/// A refusal that need not be the id's last word says how to ask again.
async fn failure_of_order(shop: &Shop, id: String, error: Error) -> Failure {
    let failure = failure(error);
    if failure.may_be_asked_again()
        && let Ok(Ok(Some(refusal))) =
            shop.wallet.ask(move |wallet| wallet.refusal_to_follow(&id)).await
    {
        return failure.naming_refusal(refusal);
    }
    failure
}

pub(crate) async fn send(
    _: Owner,
    State(shop): State<Shop>,
    body: Result<Json<NewPayment>, JsonRejection>,
) -> Result<Json<Value>, Failure> {
    let Json(NewPayment { id, to, amount, memo, after_refusal, check_first }) = body?;
    check_id(&id)?;
    shop.doubles.note(Subject::Payment, &id).await;
    if check_first {
        shop.wallet.ask(Wallet::check_before_paying).await?;
    }
    let pay = Pay::new(&id, to, amount).memo(memo.unwrap_or_default()).after_refusal(after_refusal);
    let receipt = match shop.wallet.with_patience(PATIENCE).pay(pay).await {
        Ok(receipt) => receipt,
        Err(error) => return Err(failure_of_order(&shop, id, error).await),
    };
    Ok(describe(&id, &receipt))
}

/// This copy's word on an id is certain only if it is paid or under way here. The rest is for the log.
async fn look_up(wallet: &Wallet, client: &Client, id: &str) -> Result<Json<Value>, Failure> {
    let logged = match wallet.order(id)? {
        OrderState::Paid(_)
        | OrderState::UnderWay(_)
        | OrderState::Refused(SendError::IdClosed) => None,
        _ => client.timeout(NETWORK_PATIENCE, wallet.peek_id(id)).await.and_then(Result::ok),
    };
    if logged == Some(IdPeek::MayBePaid) {
        client.timeout(NETWORK_PATIENCE, wallet.finish_payment(id)).await.transpose()?;
        if wallet.receipt(id)?.is_none()
            && let Some(Ok(Some(receipt))) =
                client.timeout(NETWORK_PATIENCE, wallet.find_receipt(id)).await
        {
            return Ok(describe(id, &receipt));
        }
    }
    let unknown = |why: &str| {
        Code::OutcomeUnknown.because(format!("{why}; ask again, or repeat the payment's request"))
    };
    match (wallet.order(id)?, logged) {
        (OrderState::Paid(receipt), _) => Ok(describe(id, &receipt)),
        (OrderState::UnderWay(order), _) => {
            Err(unknown(&format!("the payment is under way, and {}", order.waiting)))
        }
        (OrderState::Refused(SendError::IdClosed), _) | (_, Some(IdPeek::Closed)) => {
            if wallet.is_cancelling_name(id)? {
                return Err(Code::OutcomeUnknown.because(
                    "a payment with this id is stopped, but its cancel has yet to stop any payout of \
                     this name; ask again",
                ));
            }
            Err(SendError::IdClosed.into())
        }
        (OrderState::Refused(error @ SendError::Burnt), Some(_)) => Err(error.into()),
        (_, Some(IdPeek::MayBePaid)) => {
            Err(unknown("another copy of the wallet has begun to pay this id"))
        }
        // It may have been asked for again since, and an order on another copy's disk leaves no trace.
        (OrderState::Refused(error), Some(IdPeek::Unpaid)) => Err(Code::NotFound.because(format!(
            "this id has not paid, and this server refused its last request: {}. If it was asked for \
             again at another copy of the wallet, cancel the id to be sure",
            reason_of(&error)
        ))),
        (OrderState::Unknown, Some(IdPeek::Unpaid)) => Err(Code::NotFound.because(
            "there is no finished payment with this id, and this server has none under way. \
             Another copy of the wallet may have: cancel the id to be sure",
        )),
        (_, None) => Err(unknown("the network did not say whether this id has paid")),
    }
}

pub(crate) async fn find(
    _: Owner,
    State(shop): State<Shop>,
    Id(name): Id,
) -> Result<Json<Value>, Failure> {
    let id = name.text.clone();
    let found = shop.wallet.run(async move |wallet, client| look_up(&wallet, &client, &id).await);
    name.vet(&shop, found.await?).await
}

pub(crate) async fn cancel(
    _: Owner,
    State(shop): State<Shop>,
    Id(name): Id,
) -> Result<Json<Value>, Failure> {
    name.ensure_meant(&shop).await?;
    let id = name.text;
    let is_paid = match shop.wallet.with_patience(PATIENCE).cancel(&id).await {
        Err(Error::Send(SendError::Wallet(WalletError::UnreadPages))) => {
            return Err(Code::OutcomeUnknown.because(
                "a payment with this id is stopped, as GET shows. But a stalled cell holds a page \
                 of an earlier release, where a payout of this name may be booked, and that is not",
            ));
        }
        answer => answer.map_err(failure)?,
    };
    Ok(Json(json!({ "id": id, "paid": is_paid })))
}

pub(crate) async fn mint(_: Owner, State(shop): State<Shop>) -> Result<Json<Value>, Failure> {
    Ok(Json(json!({ "id": shop.wallet.ask(Wallet::new_id).await?? })))
}

/// It only saves time, so a network that does not answer is no error.
pub(crate) async fn prepare(
    _: Owner,
    State(shop): State<Shop>,
    Id(name): Id,
) -> Result<Json<Value>, Failure> {
    let id = name.text;
    let prepared = shop.wallet.run(async move |wallet, client| {
        let prepared = match client.timeout(NETWORK_PATIENCE, wallet.prepare_id(&id)).await {
            None | Some(Err(SendError::Wallet(WalletError::Unavailable))) => false,
            Some(prepared) => prepared?,
        };
        Ok(Json(json!({ "id": id, "prepared": prepared })))
    });
    prepared.await?
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct ListQuery {
    limit: Option<usize>,
}

/// Only an order that the command line left behind has more than one recipient.
fn describe_terms(
    id: &str,
    unix_ms: u64,
    total: Option<Amount>,
    count: usize,
    first: &Recipient,
) -> Value {
    let only = (count == 1).then_some(first);
    let to = only.and_then(|recipient| match recipient.payee {
        Payee::Address(address) => Some(address),
        _ => None,
    });
    let memo = only.map_or("", |recipient| &recipient.memo);
    json!({ "id": id, "unix_ms": unix_ms, "amount": total, "recipients": count, "to": to, "memo": memo })
}

fn describe_order(order: &OpenOrder) -> Value {
    let OpenOrder { id, unix_ms, recipients, waiting } = order;
    let total = Amount::checked_sum(recipients.iter().map(|recipient| recipient.amount));
    let mut shown = describe_terms(id, *unix_ms, total, recipients.len(), &recipients[0]);
    shown["waiting"] = waiting.name().into();
    shown["reason"] = waiting.to_string().into();
    shown
}

fn describe_refused(wallet: &Wallet, order: &RefusedOrder) -> Result<Value, WalletError> {
    let RefusedOrder { id, unix_ms, total, recipient_count, first_recipient, reason } = order;
    let mut shown = describe_terms(id, *unix_ms, Some(*total), *recipient_count, first_recipient);
    shown["reason"] = reason_of(reason).into();
    shown["refusal"] = wallet.refusal_to_follow(id)?.into();
    Ok(shown)
}

pub(crate) async fn under_way(
    _: Owner,
    State(shop): State<Shop>,
    query: Result<Query<ListQuery>, QueryRejection>,
) -> Result<Json<Value>, Failure> {
    let limit = page_limit(query?.limit)?;
    let list = move |wallet: &Wallet| {
        let (orders, refused) = (wallet.orders()?, wallet.refused_orders()?);
        let shown = Vec::from_iter(orders.iter().take(limit).map(describe_order));
        let refused = refused.iter().take(limit).map(|order| describe_refused(wallet, order));
        let refused = refused.collect::<Result<Vec<_>, WalletError>>()?;
        Ok(Json(json!({ "orders": shown, "count": orders.len(), "refused": refused })))
    };
    shop.wallet.ask(list).await?
}
