//! Sending. Every payment has an id, so that any request can be repeated.

use serde::Deserialize;
use serde_json::{Value, json};
use thistle_embed::{Error, Handle, Outcome, Pay, PayAll, Reply};
use thistle_money::{Amount, OneTimeKey, WalletAddress};
use thistle_wallet::{
    InvalidPayment, MAX_ID_BYTES, OpenOrder, OrderState, Payee, Receipt, Recipient, RefusedOrder,
    Seen, SendError, Twins, Wallet, WalletError,
};

use crate::Search;
use crate::failure::{Code, Failure};
use crate::limits::{NETWORK_PATIENCE, PATIENCE, page_limit};

const PAID_OTHERWISE: &str = "this id has not paid, but a payment under another has the address, amount and memo of its request";

/// A request to pay.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NewPayment {
    /// It pays once.
    pub id: String,
    /// An address or a payment request.
    pub to: String,
    /// Required even if `to` names it, so that a request from a stranger cannot choose it.
    pub amount: Amount,
    /// Words for the recipient.
    pub memo: Option<String>,
    /// The `refusal` of an earlier answer, for an id that is asked for again.
    pub after_refusal: Option<String>,
    #[serde(default)]
    check_first: bool,
    #[serde(default)]
    attended: bool,
    unless_twin: Option<Past>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Past {
    since: Option<OneTimeKey>,
    #[serde(default)]
    beside: Vec<String>,
}

/// A payment whose twins are asked for.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TwinsQuery {
    to: WalletAddress,
    amount: Amount,
    #[serde(default)]
    memo: String,
    since: Option<OneTimeKey>,
}

fn describe(id: &str, receipt: &Receipt) -> Value {
    let keys: Vec<_> = receipt.outputs.iter().map(|output| output.key).collect();
    let amount = Amount::checked_sum(receipt.outputs.iter().map(|output| output.amount));
    json!({ "id": id, "amount": amount, "transaction": receipt.transaction, "keys": keys, "repeated": receipt.repeated })
}

/// Refuses what cannot be a payment's id.
pub fn check_id(id: &str) -> Result<(), Failure> {
    let is_valid = (1..=MAX_ID_BYTES).contains(&id.len());
    is_valid.then_some(()).ok_or_else(|| Code::Invalid.because(InvalidPayment::Id))
}

impl From<SendError> for Failure {
    fn from(error: SendError) -> Self {
        let code = match error {
            SendError::Invalid(_) => Code::Invalid,
            SendError::Insufficient { .. } | SendError::Frozen { .. } => Code::InsufficientFunds,
            SendError::IdReused | SendError::RequestPaid | SendError::PartPaid => Code::Conflict,
            SendError::Withdrawn
            | SendError::IdClosed
            | SendError::IdDerived
            | SendError::Reserved => Code::Cancelled,
            SendError::Expired => Code::Expired,
            SendError::Stalled => Code::Stalled,
            SendError::Burnt => Code::Burnt,
            SendError::WatchOnly | SendError::Desk => Code::Forbidden,
            SendError::Twins(_) => Code::Twin,
            SendError::Busy => Code::Busy,
            SendError::Wallet(_)
            | SendError::Outdated
            | SendError::IdStalled
            | SendError::IdInUse => Code::OutcomeUnknown,
        };
        let failure = code.because(reason_of(&error));
        match error {
            SendError::Withdrawn | SendError::IdDerived => failure.for_no_known_reason(),
            SendError::Twins(ids) => failure.naming_twins(ids),
            _ => failure,
        }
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
        Error::Busy | Error::Barred(_) => error.into(),
        Error::Unfinished(Some(waiting)) => Code::OutcomeUnknown.because(format!(
            "the payment is not finished, and may still complete: it is {waiting}; repeat this request, with the same id"
        )),
        _ => Code::OutcomeUnknown.because(
            "the payment is not finished, and may still complete; repeat this request, with the same id",
        ),
    }
}

/// The first answer may have been lost, so a repeat gets its reason, if this copy gave it.
async fn refused_before(wallet: &Handle, id: String) -> Failure {
    match wallet.ask(move |wallet| wallet.order(&id)).await {
        Ok(Ok(OrderState::Refused(reason))) if reason != SendError::Withdrawn => {
            let text = format!("this id was refused before, and at that time: {reason}");
            Failure::from(reason).saying(text)
        }
        _ => SendError::Withdrawn.into(),
    }
}

/// A refusal that need not be the id's last word says how to ask again.
pub async fn failure_of_order(wallet: &Handle, id: String, error: Error) -> Failure {
    let failure = match error {
        Error::Send(SendError::Withdrawn) => refused_before(wallet, id.clone()).await,
        Error::Send(short @ (SendError::Insufficient { .. } | SendError::Frozen { .. }))
            if wallet.ask(Wallet::balance).await.is_ok_and(|it| it.has_stalled_records) =>
        {
            Code::InsufficientFunds.because(format!("{short}. A stalled cell may hide more money"))
        }
        error => failure(error),
    };
    if failure.may_be_asked_again()
        && let Ok(Ok(Some(refusal))) = wallet.ask(move |wallet| wallet.refusal_to_follow(&id)).await
    {
        return failure.naming_refusal(refusal);
    }
    failure
}

/// Pays, or repeats the answer for an id that has paid.
pub async fn send(wallet: &Handle, payment: NewPayment) -> Result<Value, Failure> {
    let NewPayment { id, to, amount, memo, after_refusal, check_first, attended, unless_twin } =
        payment;
    check_id(&id)?;
    if check_first {
        let id = id.clone();
        wallet.ask(move |wallet| wallet.check_before_paying(id)).await?;
    }
    let pay = Pay::new(&id, to, amount).memo(memo.unwrap_or_default()).after_refusal(after_refusal);
    let seen = unless_twin.map(|Past { since, beside }| Seen { since, beside });
    answer(wallet, id, wallet.with_patience(PATIENCE).pay(pay.unless_twin(seen).attended(attended)))
        .await
}

/// Pays all, or repeats the answer for an id that has.
pub async fn send_all(wallet: &Handle, pay: PayAll) -> Result<Value, Failure> {
    answer(wallet, pay.id.clone(), wallet.with_patience(PATIENCE).pay_all(pay)).await
}

/// The equal payments that wait, or were sent `since`. They are `complete` if the log could be read.
pub async fn twins(wallet: &Handle, query: TwinsQuery) -> Result<Value, Failure> {
    let TwinsQuery { to, amount, memo, since } = query;
    let recipient = Recipient { payee: Payee::Address(to), amount, memo };
    let found = wallet.run(async move |wallet, client| {
        let complete =
            client.timeout(NETWORK_PATIENCE, wallet.learn_of_twins()).await == Some(Ok(()));
        let Twins { waiting, sent } = wallet.twins(&recipient, since)?;
        Ok(json!({ "waiting": waiting, "sent": sent, "complete": complete }))
    });
    found.await?
}

/// Waits for the payment with this id, and words its outcome.
pub async fn answer(wallet: &Handle, id: String, paid: Reply<Receipt>) -> Result<Value, Failure> {
    match paid.await {
        Ok(receipt) => Ok(describe(&id, &receipt)),
        Err(error) => Err(failure_of_order(wallet, id, error).await),
    }
}

/// The receipt of the payment with this id, or why there is none.
pub async fn find(wallet: &Handle, id: String) -> Result<Value, Failure> {
    let unknown = |why: &str| {
        Code::OutcomeUnknown.because(format!("{why}; ask again, or repeat the payment's request"))
    };
    Err(match wallet.with_patience(NETWORK_PATIENCE).outcome(&id).await {
        Ok(Outcome::Paid(receipt)) => return Ok(describe(&id, &receipt)),
        Ok(Outcome::UnderWay(waiting)) => unknown(&format!("the payment is under way, and {waiting}")),
        Ok(Outcome::BegunElsewhere) => unknown("another copy of the wallet has begun to pay this id"),
        Ok(Outcome::BeingCancelled) => Code::OutcomeUnknown.because(
            "a payment with this id is stopped, but its cancel has yet to stop any payout of this \
             name; ask again",
        ),
        Ok(Outcome::Never(error)) => error.into(),
        Ok(Outcome::NotYet { refusal: Some(error) }) => Code::NotFound.because(format!(
            "this id has not paid, and the wallet refused its last request: {}. If it was asked for \
             again at another copy of the wallet, cancel the id to be sure",
            reason_of(&error)
        )),
        Ok(Outcome::NotYet { refusal: None }) => Code::NotFound.because(
            "there is no finished payment with this id, and this server has none under way. \
             Another copy of the wallet may have: cancel the id to be sure",
        ),
        Err(error @ Error::PayoutPaid { .. }) => failure(error),
        Err(Error::Send(SendError::RequestPaid)) => Code::Conflict.because(format!("{PAID_OTHERWISE}. If that was an earlier part, post the whole request with this id: that never pays twice")),
        Err(Error::Unavailable) => unknown("the network did not say whether this id has paid"),
        Err(error) => error.into(),
    })
}

/// Stops the id, and says whether it had paid.
pub async fn cancel(wallet: &Handle, id: String) -> Result<Value, Failure> {
    let is_paid = match wallet.with_patience(PATIENCE).cancel(&id).await {
        Err(Error::Send(SendError::Wallet(WalletError::UnreadPages))) => {
            return Err(Code::OutcomeUnknown.because(
                "a payment with this id is stopped, as GET shows. But a stalled cell holds a page \
                 of an earlier release, where a payout of this name may be booked, and that is not",
            ));
        }
        Err(Error::Send(SendError::RequestPaid)) => {
            return Err(Code::Conflict.because(format!("it is stopped: {PAID_OTHERWISE}")));
        }
        answer => answer.map_err(failure)?,
    };
    Ok(json!({ "id": id, "paid": is_paid }))
}

/// A new, random id.
pub async fn mint(wallet: &Handle) -> Result<Value, Failure> {
    Ok(json!({ "id": wallet.ask(Wallet::new_id).await?? }))
}

/// It only saves time, so a network that does not answer is no error.
pub async fn prepare(wallet: &Handle, id: String) -> Result<Value, Failure> {
    let prepared = wallet.run(async move |wallet, client| {
        let prepared = match client.timeout(NETWORK_PATIENCE, wallet.prepare_id(&id)).await {
            None | Some(Err(SendError::Wallet(WalletError::Unavailable))) => false,
            Some(prepared) => prepared?,
        };
        Ok(json!({ "id": id, "prepared": prepared }))
    });
    prepared.await?
}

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
    let OpenOrder { id, unix_ms, recipients, waiting, is_sent } = order;
    let total = Amount::checked_sum(recipients.iter().map(|recipient| recipient.amount));
    let mut shown = describe_terms(id, *unix_ms, total, recipients.len(), &recipients[0]);
    shown["waiting"] = waiting.name().into();
    shown["sent"] = (*is_sent).into();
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

fn is_found(order: &RefusedOrder, search: &Search) -> bool {
    let to = match order.first_recipient.payee {
        Payee::Address(address) => Some(address.to_string()),
        _ => None,
    };
    search.finds(order.total, &order.first_recipient.memo, Some(&order.id), to)
}

/// The orders that have yet to end, and the latest that ended unpaid and match `search`.
pub async fn under_way(
    wallet: &Handle,
    limit: Option<usize>,
    search: &str,
) -> Result<Value, Failure> {
    let (limit, search) = (page_limit(limit)?, search.to_owned());
    let list = move |wallet: &Wallet| {
        let search = Search::in_wallet(&search, wallet)?;
        let (orders, refused) = (wallet.orders()?, wallet.refused_orders()?);
        let shown = Vec::from_iter(orders.iter().take(limit).map(describe_order));
        let refused = refused.iter().filter(|order| is_found(order, &search));
        let refused = refused.take(limit).map(|order| describe_refused(wallet, order));
        let refused = refused.collect::<Result<Vec<_>, WalletError>>()?;
        Ok(json!({ "orders": shown, "count": orders.len(), "refused": refused }))
    };
    wallet.ask(list).await?
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_refusal_that_was_logged_without_its_reason_is_not_called_a_cancel() {
        let shown = |error: SendError| {
            let failure = json!(Failure::from(error));
            (failure["code"].clone(), failure.get("reason_known").cloned())
        };
        for unexplained in [SendError::Withdrawn, SendError::IdDerived] {
            assert_eq!(shown(unexplained), (json!("cancelled"), Some(json!(false))));
        }
        assert_eq!(shown(SendError::IdClosed), (json!("cancelled"), None));
        assert_eq!(shown(SendError::Stalled), (json!("stalled"), None));
    }
}
