//! Paying. Every payment has an id, so that any call can be repeated.

use std::fmt::Display;
use std::sync::Arc;
use std::time::Duration;

use thistle_client::Client;
use thistle_money::{Amount, NetworkId};
use thistle_sheets::Line;
use thistle_wallet::payout::MAX_NAME_BYTES;
use thistle_wallet::{
    Asking, Cancelled, Counted, InvalidPayment, MAX_ID_BYTES, MAX_RECIPIENTS, OrderState, Payee,
    Payment, PaymentUri, Receipt, Recipient, Seen, SendError, Wallet, WalletError,
};

use crate::clock::unix_ms;
use crate::gate::{Due, Gate};
use crate::{Error, Handle, Reply};

/// The longest that [`Handle::await_archive`] waits.
const ARCHIVE_PATIENCE: Duration = Duration::from_secs(2);

/// A payment to one recipient, or to [several](Pay::and).
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Pay {
    id: String,
    lines: Vec<Line>,
    after_refusal: Option<String>,
    unless_twin: Option<Seen>,
    is_attended: bool,
}

impl Pay {
    /// `id` is your name for this payment, of 1 to 128 bytes. It pays once, for ever and across every copy
    /// of the wallet, so take it from your own records and not from a clock or a random source.
    ///
    /// `to` is an address or a `thistle:` payment request. A request must ask for `amount` or for none,
    /// so that a stranger cannot choose it.
    pub fn new(id: impl Into<String>, to: impl ToString, amount: Amount) -> Pay {
        Pay {
            id: id.into(),
            lines: Vec::new(),
            after_refusal: None,
            unless_twin: None,
            is_attended: false,
        }
        .and(to, amount)
    }

    /// Adds a recipient, of up to 1,000. One transaction pays all of them, or none.
    #[must_use]
    pub fn and(mut self, to: impl ToString, amount: Amount) -> Pay {
        self.lines.push(Line { to: to.to_string(), amount, memo: None });
        self
    }

    /// Adds a few words for the last recipient, up to 80 bytes.
    #[must_use]
    pub fn memo(mut self, memo: impl Into<String>) -> Pay {
        self.lines.last_mut().expect("it is made with a recipient").memo = Some(memo.into());
        self
    }

    /// Asks again for an id that was refused, by naming [that refusal](Handle::last_refusal). Without
    /// the name, a payment cannot be told from one that was sent before the refusal, and is refused too.
    #[must_use]
    pub fn after_refusal(self, name: impl Into<Option<String>>) -> Pay {
        Pay { after_refusal: name.into(), ..self }
    }

    /// Fails with [`SendError::Twins`] beside an equal payment that is not `seen`.
    #[must_use]
    pub fn unless_twin(self, seen: impl Into<Option<Seen>>) -> Pay {
        Pay { unless_twin: seen.into(), ..self }
    }

    /// If the wallet stops before this is decided, it refuses it at its next start. That suits a person who
    /// may try to cancel it while the wallet is down.
    #[must_use]
    pub fn attended(self, is_attended: bool) -> Pay {
        Pay { is_attended, ..self }
    }

    /// The payment, and how it is asked for.
    pub(crate) fn check(self, network: NetworkId) -> Result<(Payment, Asking), Error> {
        let Pay { id, lines, after_refusal, unless_twin, is_attended } = self;
        if lines.len() > MAX_RECIPIENTS {
            return Err(SendError::Invalid(InvalidPayment::Size).into());
        }
        let (mut recipients, mut has_expired, mut expires) = (Vec::new(), false, None);
        for (number, Line { to, amount, memo }) in (1..).zip(&lines) {
            let invalid = |reason: &dyn Display| match lines.len() {
                1 => Error::InvalidRequest(reason.to_string()),
                _ => Error::InvalidRequest(format!("recipient {number}: {reason}")),
            };
            let request = PaymentUri::parse(to, network).map_err(|it| invalid(&it))?;
            let memo = request.memo_for(*amount, memo.as_deref().unwrap_or_default());
            let (payee, memo) = (Payee::Address(request.address), memo.map_err(|it| invalid(&it))?);
            let recipient = Recipient { payee, amount: *amount, memo };
            recipient.check(network).map_err(|reason| match lines.len() {
                1 => SendError::Invalid(reason).into(),
                _ => invalid(&reason),
            })?;
            has_expired |= request.has_expired(unix_ms());
            expires = expires.into_iter().chain(request.expires).min();
            recipients.push(recipient);
        }
        let counted = Counted::in_request(&lines[0].to);
        let asking = Asking {
            has_expired,
            expires,
            counted,
            unless_twin,
            is_attended,
            ..after_refusal.into()
        };
        Ok((Payment { id: Some(id), recipients }, asking))
    }
}

impl Handle {
    /// Pays, and replies once the network has saved the payment and the recipient's inbox has its note.
    /// A repeat gives the first one's receipt.
    ///
    /// After an error that is no [refusal](Error::is_refusal), repeat the call or [cancel](Self::cancel) it.
    /// Calls that overlap share transactions, so start many at once to pay many.
    pub fn pay(&self, pay: Pay) -> Reply<Receipt> {
        match pay.check(self.network()) {
            Ok((payment, asking)) => self.send_as(payment, asking),
            Err(error) => Reply::new(async { Err(error) }),
        }
    }

    /// Like [`Handle::pay`], for recipients that are parsed already. It must have an id.
    pub fn send(&self, payment: Payment) -> Reply<Receipt> {
        self.send_after(payment, None)
    }

    /// Like [`Handle::send`], for an id that is [asked for again](Pay::after_refusal).
    pub fn send_after(&self, payment: Payment, refusal: Option<String>) -> Reply<Receipt> {
        self.send_as(payment, refusal.into())
    }

    /// The name of the id's last refusal at this copy. `None` if it has had none, or can never be paid.
    pub fn last_refusal(&self, id: impl Into<String>) -> Reply<Option<String>> {
        let id = id.into();
        self.call(async move |wallet, _| Ok(wallet.last_refusal(&id)?))
    }

    /// The id under which this payment request is paid once, by any copy. `None` if it may be paid many times.
    /// It may depend on what the wallet has paid, and for the rest of an invoice it needs the network.
    pub fn request_id(&self, request: &str) -> Reply<Option<String>> {
        let (counted, patience) = (Counted::in_request(request), self.patience);
        let request = match PaymentUri::parse(request, self.network()) {
            Ok(request) if !counted.is_empty() => request,
            parsed => {
                let id = parsed.map(|it| it.payment_id());
                return Reply::new(async {
                    id.map_err(|it| Error::InvalidRequest(it.to_string()))
                });
            }
        };
        self.call(async move |wallet, client| {
            let id = client.timeout(patience, wallet.request_id(&request, &counted)).await;
            Ok(id.ok_or(Error::Unavailable)??)
        })
    }

    /// A new, random id. Store it before you pay: the wallet does not.
    pub fn new_id(&self) -> Reply<String> {
        self.call(async |wallet, _| Ok(wallet.new_id()?))
    }

    /// Spends now the round trip that a payment with this id might begin with. It pays and promises nothing.
    /// False if there is nothing to gain, as when the id has been used.
    pub fn prepare(&self, id: impl Into<String>) -> Reply<bool> {
        let (id, patience) = (id.into(), self.patience);
        self.call(async move |wallet, client| {
            Ok(client
                .timeout(patience, wallet.prepare_id(&id))
                .await
                .ok_or(Error::Unavailable)??)
        })
    }

    /// Stops the payment with this id on every copy of the wallet, and says whether it had already paid.
    /// It is stored first, and goes on after a time-out or a restart. To pay after all, take a new id.
    ///
    /// It also stops a payout that has the id for its `--id`, and says "no" only if that has not paid
    /// either. It fails with [`Error::PayoutPaid`] if it has, with [`WalletError::UnreadPages`] while a
    /// stalled cell may hide one, and with [`Error::MayBeOldPayout`] if one of release 0.2.0 or earlier may
    /// have the name. In each case no payment has the id, or ever will. A request's id is stopped too, but fails
    /// with [`SendError::RequestPaid`] if another id has paid its terms.
    pub fn cancel(&self, id: impl Into<String>) -> Reply<bool> {
        let (id, patience) = (id.into(), self.patience);
        self.call(async move |wallet, client| {
            // A payout's name may be longer than a payment's id.
            if !(1..=MAX_NAME_BYTES).contains(&id.len()) {
                return Err(SendError::Invalid(InvalidPayment::Id).into());
            }
            let Some(found) = client.timeout(patience, wallet.cancel_by_name(&id)).await else {
                if let Some(batch) = wallet.committed_batches(&id)?.first() {
                    return Err(Error::Unfinished(Some(batch.waiting)));
                }
                return Err(unfinished(&wallet, &id).await?);
            };
            has_payment_paid(found.map_err(unstopped)?)
        })
    }

    /// Waits up to 2 seconds until the wallet's log has all that this copy has seen happen. No payment
    /// needs this: each is in the log before it is signed.
    pub fn await_archive(&self) -> Reply<()> {
        let patience = self.patience.min(ARCHIVE_PATIENCE);
        self.run(async move |wallet, client| {
            // The logging goes on after a time-out.
            let _ = client.timeout(patience, wallet.await_archive()).await;
        })
    }

    /// Like [`Handle::send`], with all that can be said of how it is asked for.
    pub fn send_as(&self, payment: Payment, asking: Asking) -> Reply<Receipt> {
        let (patience, gate) = (self.patience, Arc::clone(&self.gate));
        self.call(async move |wallet, client| {
            send(&wallet, &client, &*gate, payment, asking, patience).await
        })
    }
}

pub(crate) async fn send(
    wallet: &Wallet,
    client: &Client,
    gate: &dyn Gate,
    payment: Payment,
    asking: Asking,
    patience: Duration,
) -> Result<Receipt, Error> {
    let id = payment.id.as_deref().unwrap_or_default();
    check_id(id)?;
    let total = Amount::checked_sum(payment.recipients.iter().map(|it| it.amount));
    let total = total.ok_or(SendError::Invalid(InvalidPayment::Overflow))?;
    // Such an id follows no refusal, whichever the caller names.
    let refusal = asking.refusal.as_deref().filter(|_| !payment.has_lookalike_id());
    let request = Some(wallet.fingerprint(&payment, refusal)?);
    let due = Due { id: id.to_owned(), amount: total, request };
    let _pass = gate.admit(wallet, vec![due]).await?;
    let pay = wallet.send_chosen(payment.clone(), asking.clone());
    let Some(outcome) = client.timeout(patience, pay).await else {
        return Err(match wallet.goes_on_with(&payment, refusal)? {
            true => unfinished(wallet, id).await?,
            false => SendError::IdInUse.into(),
        });
    };
    Ok(outcome?)
}

pub(crate) fn check_id(id: &str) -> Result<(), SendError> {
    let is_valid = (1..=MAX_ID_BYTES).contains(&id.len());
    is_valid.then_some(()).ok_or(SendError::Invalid(InvalidPayment::Id))
}

/// The error says that a restart goes on with the order or the cancel, so that is on disk first.
async fn unfinished(wallet: &Wallet, id: &str) -> Result<Error, WalletError> {
    wallet.durable().await?;
    Ok(Error::Unfinished(match wallet.order(id)? {
        OrderState::UnderWay(order) => Some(order.waiting),
        _ => None,
    }))
}

/// It fails if a payout of the name has paid, or may have.
pub(crate) fn has_payment_paid(found: Cancelled) -> Result<bool, Error> {
    match found {
        Cancelled::Unpaid { .. } => Ok(false),
        Cancelled::Paid => Ok(true),
        Cancelled::RequestPaid => Err(SendError::RequestPaid.into()),
        Cancelled::MayMissBatches => Err(unstopped(WalletError::UnreadPages)),
        Cancelled::MayBeOldPayout => Err(Error::MayBeOldPayout),
        Cancelled::PayoutPaid { paid, batches } => Err(Error::PayoutPaid { paid, batches }),
    }
}

/// Why an id could not be stopped.
fn unstopped(error: WalletError) -> Error {
    match error {
        WalletError::WatchOnly => SendError::WatchOnly.into(),
        error => SendError::from(error).into(),
    }
}
