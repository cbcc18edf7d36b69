//! Ending an id unpaid, at a caller's word.
//!
//! A cancel is on disk before it sends anything, and stays there until the id's slot has a verdict.
//! Meanwhile the id's order stands still, and this copy proposes nothing that would pay it. A cancel
//! wakes no other order.

use std::cell::RefCell;

use hex::FromHex;
use thistle_client::sync::Notify;
use thistle_crypto::{PublicKey, hash};

use super::fate::{IdSlot, Standing, Stop};
use crate::intent::Intent;
use crate::pursuits::Pursuits;
use crate::{Payee, Payment, PaymentUri, Receipt, Recipient, SendError, Wallet, WalletError};

/// Whether the id has the form of one that is derived from a payment request, a payout's file or a
/// node's key. Their users cannot take another, so no cancel closes one.
pub(super) fn is_derived(id: &str) -> bool {
    let batch = id.strip_prefix("payout-").and_then(|rest| rest.split_once('-'));
    PaymentUri::is_payment_id(id)
        || batch.is_some_and(|(digest, number)| {
            <[u8; 16]>::from_hex(digest).is_ok() && number.parse::<usize>().is_ok()
        })
        || id.strip_prefix("ticket:").is_some_and(|key| key.parse::<PublicKey>().is_ok())
}

/// What a cancel does to the id.
pub(super) fn cancel_of(id: &str) -> Stop {
    if is_derived(id) { Stop::Refuse } else { Stop::Close }
}

/// Whether `id` is that of a request for this payment. A payer may add a memo to a request that has none.
fn is_of_request(id: &str, recipients: &[Recipient]) -> bool {
    let [Recipient { payee: Payee::Address(address), amount, memo }] = recipients else {
        return false;
    };
    [memo.clone(), String::new()].into_iter().any(|memo| {
        let request = PaymentUri { address: *address, amount: Some(*amount), memo, expires: None };
        request.payment_id().as_deref() == Some(id)
    })
}

/// Whether `id` has the form of a derived one, and is not that of a request for these terms.
fn is_lookalike(id: &str, recipients: &[Recipient]) -> bool {
    is_derived(id) && !is_of_request(id, recipients)
}

impl Payment {
    /// Whether its id only looks like a derived one, so that [`Wallet::send_chosen`] follows no refusal.
    pub fn has_lookalike_id(&self) -> bool {
        self.id.as_ref().is_some_and(|id| is_lookalike(id, &self.recipients))
    }
}

type Observer = Box<dyn Fn(&str, bool)>;

#[derive(Default)]
pub(crate) struct Cancels {
    turns: Pursuits,
    /// Notified when a cancel is stored, and when it has its verdict.
    changed: Notify,
    pub observer: RefCell<Option<Observer>>,
    pub(super) paid_rows: super::unbooked::PaidRows,
}

impl Wallet {
    /// Stops the payment with this id on every copy, and says whether it had paid. The id is
    /// [closed](Wallet::close_id), unless it is derived from a payment request, a payout or a ticket:
    /// such an id is [refused](Wallet::is_paid).
    pub async fn cancel(&self, id: String) -> Result<bool, WalletError> {
        let stop = cancel_of(&id);
        self.stop_id(id, stop).await
    }

    /// False means that no copy had [cancelled](Wallet::cancel) the id in time when the call began.
    pub async fn may_be_cancelled(&self, id: &str) -> Result<bool, WalletError> {
        IdSlot::may_be_stopped(self, id, cancel_of(id)).await
    }

    /// Like [`Wallet::send_after`], for an id that a user has chosen. If that only looks like a derived
    /// one, a cancel has left it open and passes for any other refusal. So it follows none. It does not
    /// close the id either, which a request or a payout may need.
    pub async fn send_chosen(
        &self,
        payment: Payment,
        refusal: Option<String>,
    ) -> Result<Receipt, SendError> {
        if !payment.has_lookalike_id() {
            return self.send_after(payment, refusal).await;
        }
        match self.send_after(payment, None).await {
            Err(SendError::Withdrawn) => Err(SendError::IdDerived),
            answer => answer,
        }
    }

    /// The [last refusal](Wallet::last_refusal), unless [`Wallet::send_chosen`] would not follow it for
    /// the order that it ended.
    pub fn refusal_to_follow(&self, id: &str) -> Result<Option<String>, WalletError> {
        let is_last_word = self.read(|books| books.unpaid(id))?.is_some_and(|unpaid| {
            let first = unpaid.first_line.recipient(self.0.keys.network);
            is_lookalike(id, (unpaid.line_count == 1).then_some(first).as_slice())
        });
        Ok(self.last_refusal(id)?.filter(|_| !is_last_word))
    }

    /// Whether any copy of the wallet has paid this id. "No" is a refusal: it ends the id's orders on
    /// every copy, and only a request that follows it can pay the id.
    ///
    /// It waits for as long as the network is unavailable, and goes on after a restart.
    pub async fn is_paid(&self, id: String) -> Result<bool, WalletError> {
        self.stop_id(id, Stop::Refuse).await
    }

    /// Like [`Wallet::is_paid`], but after a "no" the id never pays, whoever asks for it.
    pub async fn close_id(&self, id: String) -> Result<bool, WalletError> {
        self.stop_id(id, Stop::Close).await
    }

    /// Stores the refusal of [`Wallet::is_paid`], and leaves it to be decided. A request for the id waits for that.
    pub fn begin_refusal(&self, id: String) -> Result<(), WalletError> {
        self.0.keys.spending()?;
        self.store_cancel(&id, Stop::Refuse)?;
        self.spawn(async move |wallet| wallet.decide_stored_cancel(&id).await);
        Ok(())
    }

    async fn stop_id(&self, id: String, stop: Stop) -> Result<bool, WalletError> {
        self.0.keys.spending()?;
        self.store_cancel(&id, stop)?;
        self.run(async move |wallet| {
            let turn = wallet.0.orders.cancels.turns.begin(hash("thistle/cancel", &id)).await;
            // An earlier cancel of the id may have ended meanwhile, and taken the record with it.
            let stop = wallet.store_cancel(&id, stop)?;
            let is_paid = wallet.decide_cancel(&id, stop).await?;
            drop(turn);
            if is_paid && let Some(ended) = wallet.0.orders.find(&id).map(|it| it.ended.notified())
            {
                ended.await;
            }
            wallet.durable().await?;
            Ok(is_paid)
        })
        .await
    }

    /// Returns the strongest stop that the id waits for.
    pub(super) fn store_cancel(&self, id: &str, stop: Stop) -> Result<Stop, WalletError> {
        let stop = self.write(|books| books.add_cancel(id, stop))?;
        if let Some(handle) = self.0.orders.find(id) {
            handle.withdraw();
            self.unqueue(|order| order.id.as_deref() == Some(id));
        }
        self.0.orders.cancels.changed.notify_all();
        Ok(stop)
    }

    async fn decide_cancel(&self, id: &str, stop: Stop) -> Result<bool, WalletError> {
        self.durable().await?;
        let slot = IdSlot::new(self, id)?;
        self.0.orders.early.take(id).await;
        let next = loop {
            if self.receipt(id)?.is_some() {
                break None;
            }
            let known = self.read(|books| books.first_generation(id))?;
            if known.is_last_life() {
                break Some(known);
            }
            let Standing::Open(opening) = slot.open(known).await? else {
                // It is decided, and beyond any cancel, so the recipient must not wait for a sync.
                self.allow_signing();
                break None;
            };
            if let Some(next) = slot.stop(opening, stop).await? {
                break Some(next);
            }
        };
        self.write(|books| books.end_cancel(id, stop, next, self.unix_ms()))?;
        if let (Some(handle), Some(next)) = (self.0.orders.find(id), next) {
            handle.cancelled.set(Some(next));
        }
        self.0.orders.cancels.changed.notify_all();
        self.0.progress.notify_all();
        Ok(next.is_none())
    }

    /// Picks up the cancels that an earlier run left without a verdict.
    pub(super) fn reload_cancels(&self) -> Result<(), WalletError> {
        for id in self.read(|books| books.cancelled_ids())? {
            self.spawn(async move |wallet| {
                wallet.awake().await?;
                wallet.decide_stored_cancel(&id).await
            });
        }
        Ok(())
    }

    async fn decide_stored_cancel(&self, id: &str) -> Result<(), WalletError> {
        let _turn = self.0.orders.cancels.turns.begin(hash("thistle/cancel", id)).await;
        if let Some(stop) = self.read(|books| books.cancel(id))? {
            self.decide_cancel(id, stop).await?;
        }
        Ok(())
    }

    pub(super) fn is_being_cancelled(&self, id: &str) -> Result<bool, WalletError> {
        Ok(self.read(|books| books.cancel(id))?.is_some())
    }

    pub(super) async fn await_cancel(&self, id: &str) -> Result<(), WalletError> {
        self.until(|| Ok(!self.is_being_cancelled(id)?)).await
    }

    /// Whether one of the intent's ids is known to have gone on without it.
    pub(crate) fn is_outlived(&self, intent: &Intent) -> Result<bool, WalletError> {
        for (id, generation) in intent.ids() {
            if self.read(|books| books.first_generation(id))?.0 > generation {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Whether this copy must do what it can to keep the intent from being decided.
    pub(crate) fn is_unwanted(&self, intent: &Intent) -> Result<bool, WalletError> {
        for (id, _) in intent.ids() {
            if self.is_being_cancelled(id)? {
                return Ok(true);
            }
        }
        self.is_outlived(intent)
    }

    pub(crate) async fn until_unwanted(&self, intent: &Intent) -> Result<(), WalletError> {
        while !self.is_unwanted(intent)? {
            self.0.orders.cancels.changed.notified().await;
        }
        Ok(())
    }
}
