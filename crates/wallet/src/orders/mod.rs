//! Orders: payments that the wallet has been asked for. Each has one fate, on every copy.
//!
//! ```text
//! mod        what callers can ask, and how a repeat joins the order that is under way
//! machine    the stages of one order
//! admission  what the gate asks about an order
//! cancel     ending an id unpaid, at a caller's word
//! again      asking for a refused id again
//! requests   paying a request once, whichever id has paid it
//! twins      equal payments under other ids
//! remarks    whether an order was for the whole balance
//! funds      the money that orders wait for
//! outcome    what has become of an id, at any copy
//! used       telling one request for an id from the others
//! state      what callers are told about an order
//! ```

mod admission;
mod again;
mod cancel;
mod funds;
mod machine;
mod outcome;
mod remarks;
mod requests;
mod state;
mod twins;
mod used;

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use thistle_books::old::Intent;
use thistle_books::payout::Batch;
use thistle_books::{
    Books, Fate, IdState, InvalidPayment, Life, Order, Payment, Placed, Receipt, Refusal, Remark,
    SendError, Unpaid,
};
use thistle_crypto::Hash;
use thistle_money::OneTimeKey;

pub use outcome::{Look, Outcome};
pub use remarks::SWEEP_PREFIX;
pub(crate) use remarks::sweep_id;
pub use state::{Asking, OpenOrder, OrderState, RefusedOrder};
pub use thistle_books::Seen;
pub use twins::Twins;
pub use used::Fingerprint;

use crate::context::{Interest, Result, part};
use crate::dispatcher::Dispatcher;
use crate::old::Old;
use crate::receiving::Receiving;
use crate::transfers::{Transfer, Transfers, Waiting};
use machine::{Handle, Machine};

/// The most recipients of all orders under way. Each holds about 2 KiB while it is being paid.
const MAX_RECIPIENTS_UNDER_WAY: usize = 65_536;

type SavedOrder = (Hash, Vec<Option<OneTimeKey>>);

part! {
    /// The orders that this run is working on.
    pub(crate) struct Orders(
        context, transfers: Transfers, old: Old, receiving: Receiving, dispatcher: Dispatcher
    ) {
        recipients: Cell<usize>,
        cancels: cancel::Cancels,
        conditions: twins::Conditions,
        by_id: RefCell<BTreeMap<String, Rc<Handle>>>,
    }
}

impl Orders {
    fn find(&self, id: &str) -> Option<Rc<Handle>> {
        self.by_id.borrow().get(id).cloned()
    }

    /// How many orders with ids are under way, but for those that wait for a stalled cell.
    pub fn count_orders(&self) -> u64 {
        let orders = self.by_id.borrow();
        let is_moving = |id: &&String| {
            let waiting = self
                .transfers
                .transfer_of(id)
                .ok()
                .flatten()
                .map(|it| self.transfers.waiting_of(&it));
            !self.old.is_id_stalled(id) && waiting != Some(Waiting::Stalled)
        };
        orders.keys().filter(is_moving).count() as u64
    }

    pub async fn send(&self, payment: Payment) -> Result<Receipt, SendError> {
        let refusal = payment.id.as_ref().map(|id| self.last_refusal(id)).transpose()?;
        self.send_after(payment, refusal.flatten()).await
    }

    pub async fn send_after(
        &self,
        payment: Payment,
        refusal: Option<String>,
    ) -> Result<Receipt, SendError> {
        self.send_as(payment, &refusal.into()).await
    }

    async fn send_as(&self, payment: Payment, asking: &Asking) -> Result<Receipt, SendError> {
        let refusal = asking.refusal.as_deref();
        let order = Order::new(&payment, self.keys.network).map_err(SendError::Invalid)?;
        if self.keys.is_watch_only() {
            return Err(SendError::WatchOnly);
        }
        self.check_unrescued()?;
        if self.is_desk() && !Box::pin(self.is_submitted(&order)).await? {
            return Err(SendError::Desk);
        }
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
            let counting = (!asking.counted.is_empty()).then(|| order.clone());
            let receipt = self.request(order, life, asking).await?;
            if let Some(order) = &counting {
                Box::pin(self.check_receipt(order, &asking.counted, &receipt)).await?;
            }
            if receipt.repeated {
                Box::pin(self.old.make_final(&id, &receipt)).await?;
            }
            Ok(receipt)
        };
        if is_paid || self.config.wait_for_funds {
            return request.await;
        }
        let answer = self.old.unless_id_stalled(&id, request).await;
        let Some(answer) = answer else {
            self.durable().await?;
            let goes_on = self.goes_on_with(&payment, refusal)?;
            return Err(if goes_on { SendError::IdStalled } else { SendError::IdInUse });
        };
        answer
    }

    /// A desk can only join a payment whose id the log has.
    async fn is_submitted(&self, order: &Order) -> Result<bool> {
        let Some(id) = &order.id else { return Ok(false) };
        if !self.is_id_taken(id)? {
            self.catch_up(Interest::Id(id)).await?;
        }
        self.is_id_taken(id)
    }

    pub fn goes_on_with(
        &self,
        payment: &Payment,
        refusal: Option<&str>,
    ) -> Result<bool, SendError> {
        let order = Order::new(payment, self.keys.network).map_err(SendError::Invalid)?;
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
        self.transfers.wake();
        let (mut is_late, mut has_looked) = (asking.has_expired, false);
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
            let ended = match self.find(id) {
                None if std::mem::take(&mut is_late) => {
                    Box::pin(self.refuse_expired(id, &order, &asking.counted)).await?;
                    continue;
                }
                // Another copy may have paid this very id, and then it has no twins.
                None if !has_looked && self.check_twins(&order, asking).is_err() => {
                    Box::pin(self.learn_of_id(id)).await?;
                    has_looked = true;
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

    pub fn receipt(&self, id: &str) -> Result<Option<Receipt>> {
        let known = self.read(|books| books.receipt(id))?;
        Ok(known.map(|(_, receipt)| Receipt { repeated: true, ..receipt }))
    }

    pub fn order(&self, id: &str) -> Result<OrderState> {
        if let Some(receipt) = self.receipt(id)? {
            return Ok(OrderState::Paid(receipt));
        }
        if let Some(placed) = self.read(|books| books.placed(id))? {
            return Ok(OrderState::UnderWay(self.describe(placed)?));
        }
        if let IdState::Taken { transaction, .. } = self.read(|books| books.id_state(id))? {
            let transfer = self.transfers.get(&transaction);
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

    pub fn orders(&self) -> Result<Vec<OpenOrder>> {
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

    pub fn unnamed_orders(&self) -> Result<Vec<OpenOrder>> {
        let orders = self.logged_orders().into_iter().chain(self.drafted_orders()?);
        Ok(orders.filter(|order| order.id.is_empty()).collect())
    }

    fn logged_orders(&self) -> Vec<OpenOrder> {
        let transfers = if self.is_watch_only() { Vec::new() } else { self.transfers.all() };
        transfers.iter().flat_map(|transfer| self.orders_in(transfer)).collect()
    }

    fn orders_in(&self, transfer: &Transfer) -> Vec<OpenOrder> {
        let (plan, waiting) = (&transfer.built.plan, self.transfers.waiting_of(transfer));
        let describe = |order: &Order| OpenOrder {
            id: order.id.clone().unwrap_or_default(),
            unix_ms: plan.unix_ms,
            recipients: order.lines.iter().map(|it| it.recipient(self.keys.network)).collect(),
            waiting,
            is_sent: transfer.is_saved(),
        };
        plan.orders.iter().map(describe).collect()
    }

    /// If the id's spends are saved: its order's digest, and the key of each recipient who has been told.
    pub fn saved_order(&self, id: &str) -> Result<Option<SavedOrder>> {
        if let Some((digest, receipt)) = self.read(|books| books.receipt(id))? {
            return Ok(Some((digest, receipt.outputs.iter().map(|it| Some(it.key)).collect())));
        }
        let Some(transfer) = self.transfers.transfer_of(id)?.filter(|it| it.is_saved()) else {
            return Ok(None);
        };
        let (orders, told) = (&transfer.built.plan.orders, self.transfers.told_lines(&transfer)?);
        Ok(orders.iter().position(|it| it.id.as_deref() == Some(id)).map(|position| {
            let outputs = transfer.built.receipt(position).outputs.into_iter();
            let keys = outputs.zip(&told[position]).map(|(it, is_told)| is_told.then_some(it.key));
            (orders[position].digest(), keys.collect())
        }))
    }

    pub fn refused_orders(&self) -> Result<Vec<RefusedOrder>> {
        let describe = |unpaid: Unpaid| RefusedOrder {
            id: unpaid.id,
            unix_ms: unpaid.unix_ms,
            total: unpaid.total,
            recipient_count: unpaid.line_count as usize,
            first_recipient: unpaid.first_line.recipient(self.keys.network),
            reason: unpaid.refusal.into(),
        };
        Ok(self.read(|books| books.unpaid_orders())?.into_iter().map(describe).collect())
    }

    pub fn minted_id(&self, payment: &Payment) -> Result<Option<String>, SendError> {
        let terms = self.terms_of(payment)?;
        Ok(self.read(|books| books.minted_id(&terms))?)
    }

    pub fn release_id(&self, payment: &Payment) -> Result<(), SendError> {
        let terms = self.terms_of(payment)?;
        self.write(|books| {
            books.release_minted_id(&terms);
            Ok(())
        })?;
        Ok(self.flush()?)
    }

    fn terms_of(&self, payment: &Payment) -> Result<Hash, SendError> {
        Ok(Order::new(payment, self.keys.network).map_err(SendError::Invalid)?.terms())
    }

    fn describe(&self, placed: Placed) -> Result<OpenOrder> {
        let id = placed.order.id.expect("only orders with ids are stored");
        let transfer = self.transfers.transfer_of(&id)?;
        let is_sent = transfer.as_ref().is_some_and(|it| it.is_saved());
        let waiting = if let Some(transfer) = transfer {
            self.transfers.waiting_of(&transfer)
        } else if self.is_being_cancelled(&id)? {
            Waiting::Refusal
        } else if self.old.is_id_stalled(&id) {
            Waiting::Stalled
        } else {
            self.find(&id).map_or(Waiting::Network, |it| it.waiting.get())
        };
        let lines = placed.order.lines.iter();
        let recipients = lines.map(|line| line.recipient(self.keys.network)).collect();
        Ok(OpenOrder { id, unix_ms: placed.unix_ms, recipients, waiting, is_sent })
    }

    fn place(&self, order: Order, life: Life, asking: &Asking) -> Result<Rc<Handle>, SendError> {
        if self.recipients.get() + order.lines.len() > MAX_RECIPIENTS_UNDER_WAY {
            return Err(SendError::Busy);
        }
        self.check_twins(&order, asking)?;
        let placed = Placed { order, unix_ms: self.unix_ms(), life };
        if let Some(id) = &placed.order.id {
            let remark = Remark { is_all: asking.is_all };
            self.write(|books| books.set_remark(id, Some(remark)))?;
            self.change(|books| books.set_counted(id, &asking.counted))?;
            asking.unless_twin.iter().try_for_each(|seen| self.keep_condition(id, seen))?;
            self.write(|books| books.set_attended(id, asking.is_attended))?;
            self.write(|books| books.place(&placed))?;
        }
        Ok(Machine::start(self, placed)?)
    }

    pub fn hold_orders(&self, pause: Duration) {
        let held = Vec::from_iter(self.by_id.borrow().values().cloned());
        held.iter().for_each(|handle| handle.is_held.set(true));
        self.spawn(async move |this| {
            this.client().sleep(pause).await;
            held.iter().for_each(|handle| this.release(handle));
            Ok(())
        });
    }

    fn release(&self, handle: &Handle) {
        if handle.is_held.take() {
            self.signal.notify_all();
        }
    }

    /// Picks up the orders that an earlier run left under way.
    pub fn reload_orders(&self) -> Result<()> {
        self.reload_conditions()?;
        for placed in self.read(|books| books.placed_orders())? {
            let id = placed.order.id.as_deref().expect("only orders with ids are stored");
            if self.read(|books| books.is_waiting_batch(id))? {
                self.change(|books| books.forget_order(id))?;
                continue;
            }
            // A sweep's amount and address were another run's.
            let is_cancelled = self.is_being_cancelled(id)?
                || self.is_sweep(id)?
                || self.read(|books| books.is_attended(id))?;
            let handle = Machine::start(self, placed)?;
            if is_cancelled {
                handle.withdraw();
            }
        }
        self.reload_cancels()
    }

    /// The orders that are under way as a draft alone.
    pub fn drafted_orders(&self) -> Result<Vec<OpenOrder>> {
        let mut found = Vec::new();
        for Intent { plan, .. } in self.read(Books::drafts)? {
            if !self.read(|books| books.stands_alone(&plan))? {
                continue;
            }
            for Order { id, lines } in plan.orders {
                let id = id.unwrap_or_default();
                let waiting =
                    if self.is_being_cancelled(&id)? { Waiting::Refusal } else { Waiting::Network };
                let recipients = lines.iter().map(|it| it.recipient(self.keys.network)).collect();
                found.push(OpenOrder {
                    id,
                    unix_ms: plan.unix_ms,
                    recipients,
                    waiting,
                    is_sent: false,
                });
            }
        }
        Ok(found)
    }
}
