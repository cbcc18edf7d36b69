//! Orders: payments that the wallet has been asked for. Each has one fate, on every copy.
//!
//! ```text
//! mod        what callers can ask, and how a repeat joins the order that is under way
//! machine    the stages of one order
//! cancel     ending an id unpaid, at a caller's word
//! again      asking for a refused id again
//! requests   paying a request once, whichever id has paid it
//! twins      equal payments under other ids
//! remarks    whether an order was for the whole balance
//! used       what an id has paid, by looks that change nothing
//! ids        ids that the wallet makes
//! state      what callers are told about an order
//! ```

mod again;
mod cancel;
mod ids;
mod machine;
mod remarks;
mod requests;
mod state;
mod stops;
mod twins;
mod used;

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use thistle_books::payout::Batch;
use thistle_books::{Fate, IdState, Life, Order, Placed, Refusal, Remark, Unpaid};
use thistle_crypto::Hash;
use thistle_money::{OneTimeKey, TxId};

pub use state::{Asking, OpenOrder, OrderState, RefusedOrder, Waiting};
pub use twins::{Seen, Twins};
pub use used::{Fingerprint, IdPeek, IdUse};

use crate::transfer::Transfer;
use crate::{InvalidPayment, Payment, Receipt, SendError, Wallet, WalletError};
use machine::{Handle, Machine};

/// The most recipients of all orders under way. Each holds about 2 KiB while it is being paid.
const MAX_RECIPIENTS_UNDER_WAY: usize = 65_536;

type SavedOrder = (Hash, Vec<Option<OneTimeKey>>);

/// The orders that this run is working on.
#[derive(Default)]
pub(crate) struct Orders {
    recipients: Cell<usize>,
    cancels: cancel::Cancels,
    by_id: RefCell<BTreeMap<String, Rc<Handle>>>,
}

impl Orders {
    fn find(&self, id: &str) -> Option<Rc<Handle>> {
        self.by_id.borrow().get(id).cloned()
    }
}

impl Wallet {
    /// How many orders with ids are under way, but for those that wait for a stalled cell.
    pub(crate) fn count_orders(&self) -> u64 {
        let orders = self.0.orders.by_id.borrow();
        let is_moving = |id: &&String| {
            let waiting = self.transfer_of(id).ok().flatten().map(|it| self.waiting_of(&it));
            !self.is_id_stalled(id) && waiting != Some(Waiting::Stalled)
        };
        orders.keys().filter(is_moving).count() as u64
    }

    /// Pays, and returns once the spends are saved and the recipients told. Any number of calls may run at once.
    ///
    /// It keeps trying for as long as the network is unavailable, and dropping the future does not
    /// cancel the payment. An order with an id is on disk before it can be paid, goes on after a
    /// restart, and is joined by a repeat. See [`SendError::is_refusal`] for what an error promises.
    /// A call that finds its id in use by another order or a cancel waits for that to end, and until then
    /// nothing of it [goes on](Wallet::goes_on_with) without its caller.
    ///
    /// The call follows the id's refusals that this copy has recorded by now. A request that may have
    /// been on its way for some time belongs in [`Wallet::send_after`].
    pub async fn send(&self, payment: Payment) -> Result<Receipt, SendError> {
        let refusal = payment.id.as_ref().map(|id| self.last_refusal(id)).transpose()?;
        self.send_after(payment, refusal.flatten()).await
    }

    /// Like [`Wallet::send`], for a request that follows the [named](Wallet::last_refusal) refusal of its
    /// id, or none. If the id has had a later one, the request is [withdrawn](SendError::Withdrawn).
    pub async fn send_after(
        &self,
        payment: Payment,
        refusal: Option<String>,
    ) -> Result<Receipt, SendError> {
        self.send_as(payment, &refusal.into()).await
    }

    pub(crate) async fn send_as(
        &self,
        payment: Payment,
        asking: &Asking,
    ) -> Result<Receipt, SendError> {
        let refusal = asking.refusal.as_deref();
        let order = Order::new(&payment, self.0.keys.network).map_err(SendError::Invalid)?;
        if self.0.keys.is_watch_only() {
            return Err(SendError::WatchOnly);
        }
        self.check_unrescued()?;
        let Some(id) = order.id.clone() else {
            return self.request(order, Life::FIRST, asking).await;
        };
        if Batch::of(&id).is_some() {
            return Err(SendError::Invalid(InvalidPayment::BatchId));
        }
        let life = self.life_of_request(&id, refusal)?;
        // An earlier release may have paid it, so an id whose old slot is stalled waits for that cell.
        let is_paid = self.receipt(&id)?.is_some();
        let request = async {
            let receipt = self.request(order, life, asking).await?;
            if receipt.repeated {
                Box::pin(self.make_final(&id, &receipt)).await?;
            }
            Ok(receipt)
        };
        if is_paid || self.0.config.wait_for_funds {
            return request.await;
        }
        let answer = self.unless_id_stalled(&id, request).await;
        let Some(answer) = answer else {
            self.durable().await?;
            let goes_on = self.goes_on_with(&payment, refusal)?;
            return Err(if goes_on { SendError::IdStalled } else { SendError::IdInUse });
        };
        answer
    }

    /// Whether this copy has stored the request that [`Wallet::send_after`] was given, or has paid it.
    /// A caller that stops waiting may say that its payment goes on only if so.
    pub fn goes_on_with(
        &self,
        payment: &Payment,
        refusal: Option<&str>,
    ) -> Result<bool, SendError> {
        let order = Order::new(payment, self.0.keys.network).map_err(SendError::Invalid)?;
        let Some(id) = &order.id else { return Ok(false) };
        let life = self.life_of_request(id, refusal)?;
        let is_this = |it: Placed| it.order.digest() == order.digest() && life <= it.life;
        Ok(self.read(|books| {
            Ok(books.placed(id)?.is_some_and(is_this)
                || books.receipt_for(&order)?.is_some_and(|paid| paid.is_ok()))
        })?)
    }

    fn life_of_request(&self, id: &str, refusal: Option<&str>) -> Result<Life, SendError> {
        let life = refusal.map_or(Ok(Life::FIRST), |name| self.life_after(id, name));
        life.map_err(SendError::Invalid)
    }

    async fn request(
        &self,
        order: Order,
        life: Life,
        asking: &Asking,
    ) -> Result<Receipt, SendError> {
        self.wake();
        let mut is_late = asking.has_expired;
        let answer = loop {
            let Some(id) = &order.id else {
                if is_late {
                    return Err(SendError::Expired);
                }
                break self.place(order, life, asking)?.ask(false, asking);
            };
            self.await_cancel(id).await?;
            if let Some(paid) = self.read(|books| books.receipt_for(&order))? {
                self.durable().await?;
                return Ok(paid?);
            }
            let ended = match self.0.orders.find(id) {
                None if std::mem::take(&mut is_late) => {
                    Box::pin(self.refuse_expired(id, &order, &asking.counted)).await?;
                    continue;
                }
                None => break self.place(order, life, asking)?.ask(false, asking),
                Some(handle) if handle.takes(&order, life) => {
                    self.release(&handle);
                    break handle.ask(true, asking);
                }
                Some(handle) => handle.ended.notified(),
            };
            ended.await;
        };
        answer.await.unwrap_or_else(|_| Err(self.cause_of_stop().into()))
    }

    /// The receipt of the payment with this id, if this copy knows that it was paid.
    pub fn receipt(&self, id: &str) -> Result<Option<Receipt>, WalletError> {
        let known = self.read(|books| books.receipt(id))?;
        Ok(known.map(|(_, receipt)| Receipt { repeated: true, ..receipt }))
    }

    /// What this copy knows of an id, without asking the network.
    pub fn order(&self, id: &str) -> Result<OrderState, WalletError> {
        if let Some(receipt) = self.receipt(id)? {
            return Ok(OrderState::Paid(receipt));
        }
        if let Some(placed) = self.read(|books| books.placed(id))? {
            return Ok(OrderState::UnderWay(self.describe(placed)?));
        }
        if let IdState::Taken { transaction, .. } = self.read(|books| books.id_state(id))? {
            let transfer = self.0.transfers.get(&transaction);
            let mut orders = transfer.iter().flat_map(|transfer| self.orders_in(transfer));
            if let Some(order) = orders.find(|order| order.id == id) {
                return Ok(OrderState::UnderWay(order));
            }
            let is_burnt = self.read(|books| books.fate(&transaction))? == Some(Fate::Burnt);
            return Ok(if is_burnt {
                OrderState::Refused(SendError::Burnt)
            } else {
                OrderState::Unknown
            });
        }
        if let Some(order) = self.drafted_orders()?.into_iter().find(|order| order.id == id) {
            return Ok(OrderState::UnderWay(order));
        }
        let (life, own) = self.read(|books| Ok((books.known_life(id)?, books.last_reason(id)?)))?;
        let refusal = own.or((life > Life::FIRST).then(|| life.explain(Refusal::Withdrawn)));
        Ok(refusal.map_or(OrderState::Unknown, |refusal| OrderState::Refused(refusal.into())))
    }

    /// The orders that have an id and that this copy is to finish, oldest first. Those include any that it
    /// has found unfinished in the log.
    pub fn orders(&self) -> Result<Vec<OpenOrder>, WalletError> {
        let (placed, mut orders) = (self.read(|books| books.placed_orders())?, Vec::new());
        for order in self.logged_orders().into_iter().chain(self.drafted_orders()?) {
            let id = &order.id;
            let is_known =
                self.read(|it| Ok(it.placed(id)?.is_some() || it.receipt(id)?.is_some()))?;
            if !id.is_empty() && !is_known {
                orders.push(order);
            }
        }
        for placed in placed {
            orders.push(self.describe(placed)?);
        }
        orders.sort_by_key(|order| order.unix_ms);
        Ok(orders)
    }

    /// The payments under way that have no id. Their ids are empty.
    pub fn unnamed_orders(&self) -> Result<Vec<OpenOrder>, WalletError> {
        let orders = self.logged_orders().into_iter().chain(self.drafted_orders()?);
        Ok(orders.filter(|order| order.id.is_empty()).collect())
    }

    fn logged_orders(&self) -> Vec<OpenOrder> {
        let transfers = if self.is_watch_only() { Vec::new() } else { self.0.transfers.all() };
        transfers.iter().flat_map(|transfer| self.orders_in(transfer)).collect()
    }

    fn orders_in(&self, transfer: &Transfer) -> Vec<OpenOrder> {
        let (plan, waiting) = (&transfer.built.plan, self.waiting_of(transfer));
        let describe = |order: &Order| OpenOrder {
            id: order.id.clone().unwrap_or_default(),
            unix_ms: plan.unix_ms,
            recipients: order.lines.iter().map(|it| it.recipient(self.0.keys.network)).collect(),
            waiting,
            is_sent: transfer.is_saved(),
        };
        plan.orders.iter().map(describe).collect()
    }

    /// The open transaction that has taken the id.
    pub(crate) fn transfer_of(&self, id: &str) -> Result<Option<Rc<Transfer>>, WalletError> {
        Ok(match self.read(|books| books.id_state(id))? {
            IdState::Taken { transaction, .. } => self.0.transfers.get(&transaction),
            IdState::Open(_) => None,
        })
    }

    /// If the id's spends are saved: its order's digest, and the key of each recipient who has been told.
    pub(crate) fn saved_order(&self, id: &str) -> Result<Option<SavedOrder>, WalletError> {
        if let Some((digest, receipt)) = self.read(|books| books.receipt(id))? {
            return Ok(Some((digest, receipt.outputs.iter().map(|it| Some(it.key)).collect())));
        }
        let Some(transfer) = self.transfer_of(id)?.filter(|it| it.is_saved()) else {
            return Ok(None);
        };
        let (orders, told) = (&transfer.built.plan.orders, self.told_lines(&transfer)?);
        Ok(orders.iter().position(|it| it.id.as_deref() == Some(id)).map(|position| {
            let outputs = transfer.built.receipt(position).outputs.into_iter();
            let keys = outputs.zip(&told[position]).map(|(it, is_told)| is_told.then_some(it.key));
            (orders[position].digest(), keys.collect())
        }))
    }

    /// Finishes the transaction, if it is open, as far as the order with this id.
    pub(crate) async fn await_id(&self, transaction: &TxId, id: &str) {
        let Some(transfer) = self.0.transfers.get(transaction) else { return };
        let position =
            transfer.built.plan.orders.iter().position(|it| it.id.as_deref() == Some(id));
        if let Some(position) = position {
            self.await_order(transaction, position).await;
        }
    }

    /// This copy's last refused orders, newest first, but for ids that have been ordered or paid since.
    pub fn refused_orders(&self) -> Result<Vec<RefusedOrder>, WalletError> {
        let describe = |unpaid: Unpaid| RefusedOrder {
            id: unpaid.id,
            unix_ms: unpaid.unix_ms,
            total: unpaid.total,
            recipient_count: unpaid.line_count as usize,
            first_recipient: unpaid.first_line.recipient(self.0.keys.network),
            reason: unpaid.refusal.into(),
        };
        Ok(self.read(|books| books.unpaid_orders())?.into_iter().map(describe).collect())
    }

    /// The id that release 0.3.0 minted for these payees and amounts, if it has not been released. It is
    /// empty for such a payment with [no id](Wallet::unnamed_orders) that was under way when the store opened.
    pub fn minted_id(&self, payment: &Payment) -> Result<Option<String>, SendError> {
        let terms = self.terms_of(payment)?;
        Ok(self.read(|books| books.minted_id(&terms))?)
    }

    /// Forgets the [`Wallet::minted_id`], whose caller now knows the outcome.
    pub fn release_id(&self, payment: &Payment) -> Result<(), SendError> {
        let terms = self.terms_of(payment)?;
        self.write(|books| {
            books.release_minted_id(&terms);
            Ok(())
        })?;
        Ok(self.flush()?)
    }

    fn terms_of(&self, payment: &Payment) -> Result<Hash, SendError> {
        Ok(Order::new(payment, self.0.keys.network).map_err(SendError::Invalid)?.terms())
    }

    fn describe(&self, placed: Placed) -> Result<OpenOrder, WalletError> {
        let id = placed.order.id.expect("only orders with ids are stored");
        let transfer = self.transfer_of(&id)?;
        let is_sent = transfer.as_ref().is_some_and(|it| it.is_saved());
        let waiting = if let Some(transfer) = transfer {
            self.waiting_of(&transfer)
        } else if self.is_being_cancelled(&id)? {
            Waiting::Refusal
        } else if self.is_id_stalled(&id) {
            Waiting::Stalled
        } else {
            self.0.orders.find(&id).map_or(Waiting::Network, |it| it.waiting.get())
        };
        let lines = placed.order.lines.iter();
        let recipients = lines.map(|line| line.recipient(self.0.keys.network)).collect();
        Ok(OpenOrder { id, unix_ms: placed.unix_ms, recipients, waiting, is_sent })
    }

    fn place(&self, order: Order, life: Life, asking: &Asking) -> Result<Rc<Handle>, SendError> {
        if self.0.orders.recipients.get() + order.lines.len() > MAX_RECIPIENTS_UNDER_WAY {
            return Err(SendError::Busy);
        }
        asking.unless_twin.iter().try_for_each(|seen| self.check_twins(&order, seen))?;
        let placed = Placed { order, unix_ms: self.unix_ms(), life };
        if let Some(id) = &placed.order.id {
            let remark = Remark { is_all: asking.is_all };
            self.write(|books| books.set_remark(id, Some(remark)))?;
            self.change(|books| books.set_counted(id, &asking.counted))?;
            self.write(|books| books.place(&placed))?;
        }
        Ok(Machine::start(self, placed)?)
    }

    /// Has the orders that an earlier run left wait for `pause`, so that a cancel can still come first. One
    /// that is asked for again goes on at once. Call this before the wallet pays, syncs or goes online.
    pub fn hold_orders(&self, pause: Duration) {
        let held = Vec::from_iter(self.0.orders.by_id.borrow().values().cloned());
        held.iter().for_each(|handle| handle.is_held.set(true));
        self.spawn(async move |wallet| {
            wallet.client().sleep(pause).await;
            held.iter().for_each(|handle| wallet.release(handle));
            Ok(())
        });
    }

    fn release(&self, handle: &Handle) {
        if handle.is_held.take() {
            self.0.progress.notify_all();
        }
    }

    /// Picks up the orders that an earlier run left under way.
    pub(crate) fn reload_orders(&self) -> Result<(), WalletError> {
        self.hear_uncounted_stops()?;
        for placed in self.read(|books| books.placed_orders())? {
            let id = placed.order.id.as_deref().expect("only orders with ids are stored");
            if self.read(|books| books.is_waiting_batch(id))? {
                self.change(|books| books.forget_order(id))?;
                continue;
            }
            let is_cancelled = self.is_being_cancelled(id)?;
            let handle = Machine::start(self, placed)?;
            if is_cancelled {
                handle.withdraw();
            }
        }
        self.reload_cancels()?;
        self.reload_name_cancels()
    }
}
