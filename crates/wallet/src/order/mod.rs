//! Orders: payments that the wallet has been asked for. Each has one fate, on every copy.
//!
//! ```text
//! mod        what callers can ask, and how a repeat joins the order that is under way
//! machine    the stages of one order
//! fate       the id's slot, in which it is paid or refused for all copies
//! cancel     ending an id unpaid, at a caller's word
//! by_name    cancelling an id together with the batches of the payout that it names
//! again      asking for a refused id again
//! used       what an id has paid, by looks that change nothing
//! early      ids whose slots are opened before their orders come
//! rivals     what the queue does when another copy pays the same ids
//! half_done  payments that are under way with no order
//! state      what callers are told about an order
//! ```

mod again;
mod by_name;
mod cancel;
mod early;
mod fate;
mod half_done;
mod machine;
mod rivals;
mod state;
mod unbooked;
mod used;

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::rc::Rc;
use std::time::Duration;

use futures_util::future::select_ok;
use thistle_crypto::{Hash, hash};
use thistle_money::Amount;

pub use by_name::Cancelled;
pub(crate) use by_name::NameCancel;
pub use early::MAX_EARLY_IDS;
pub(crate) use fate::{Generation, Stop};
pub(crate) use state::Refusal;
pub use state::{MAX_REFUSED_ORDERS, OpenOrder, OrderState, RefusedOrder, Waiting};
pub use used::{IdPeek, IdUse};

use crate::books::{Placed, Unpaid};
use crate::keyring::Lasting;
use crate::payment::Order;
use crate::{Payment, Receipt, SendError, Wallet, WalletError};
use machine::{Handle, Machine};

/// The most recipients of all orders under way. Each holds about 2 KiB while it is being paid.
const MAX_RECIPIENTS_UNDER_WAY: usize = 65_536;

/// Of a random id outside the stalled cells.
const MAX_DRAWS: usize = 64;
/// In an outage an order must still be stored soon, so that it goes on later.
const MINT_PATIENCE: Duration = Duration::from_secs(2);
/// Ids whose Prepares begin within that time, until one is answered.
const MINT_ATTEMPTS: u32 = 6;

/// The orders that this run is working on.
#[derive(Default)]
pub(crate) struct Orders {
    recipients: Cell<usize>,
    recalled: RefCell<VecDeque<Rc<thistle_money::Assembled>>>,
    pub rivals: rivals::Rivals,
    early: early::EarlyIds,
    cancels: cancel::Cancels,
    by_id: RefCell<BTreeMap<String, Rc<Handle>>>,
    half_done: RefCell<BTreeSet<String>>,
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
        orders.keys().filter(|id| !self.is_slot_stalled(&Lasting::Id(id))).count() as u64
    }

    /// Pays, and returns once the spends are saved. Any number of calls may run at once.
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
        let order = Order::new(&payment, self.0.keys.network).map_err(SendError::Invalid)?;
        if self.0.keys.is_watch_only() {
            return Err(SendError::WatchOnly);
        }
        let Some(id) = order.id.clone() else {
            return self.request(order, Generation::FIRST).await;
        };
        let generation = self.generation_after(&id, refusal.as_deref())?;
        // Another copy may have paid it, so an id cannot move elsewhere. Its order waits for the cell.
        let is_paid = self.receipt(&id)?.is_some();
        let request = self.request(order, generation);
        if is_paid || self.0.config.wait_for_funds {
            return request.await;
        }
        let answer = self.unless_id_stalled(&id, request).await;
        let Some(answer) = answer else {
            self.durable().await?;
            let goes_on = self.goes_on_with(&payment, refusal.as_deref())?;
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
        let life = self.generation_after(id, refusal)?.life();
        let is_this =
            |it: Placed| it.order.digest() == order.digest() && life <= it.generation.life();
        Ok(self.read(|books| {
            Ok(books.placed(id)?.is_some_and(is_this)
                || books.receipt_for(&order)?.is_some_and(|paid| paid.is_ok()))
        })?)
    }

    fn generation_after(&self, id: &str, refusal: Option<&str>) -> Result<Generation, SendError> {
        let generation = refusal.map_or(Ok(Generation::FIRST), |name| self.life_after(id, name));
        generation.map_err(SendError::Invalid)
    }

    async fn request(&self, order: Order, generation: Generation) -> Result<Receipt, SendError> {
        self.wake();
        let answer = loop {
            let Some(id) = &order.id else {
                break self.place(order, generation)?.ask(false);
            };
            self.await_cancel(id).await?;
            if let Some(paid) = self.read(|books| books.receipt_for(&order))? {
                self.durable().await?;
                return Ok(paid?);
            }
            let ended = match self.0.orders.find(id) {
                None => break self.place(order, generation)?.ask(false),
                Some(handle) if handle.takes(&order, generation) => break handle.ask(true),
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
        if let Some(order) = self.half_done_orders(Some(id))?.pop() {
            return Ok(OrderState::UnderWay(order));
        }
        let refusal = self.read(|books| books.refusal(id))?;
        Ok(refusal.map_or(OrderState::Unknown, |refusal| OrderState::Refused(refusal.into())))
    }

    /// This copy's orders that have an id and are under way, oldest first.
    pub fn orders(&self) -> Result<Vec<OpenOrder>, WalletError> {
        let placed = self.read(|books| books.placed_orders())?;
        let mut orders = self.half_done_orders(None)?;
        for placed in placed {
            orders.push(self.describe(placed)?);
        }
        orders.sort_by_key(|order| order.unix_ms);
        Ok(orders)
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

    fn random_id(&self) -> String {
        format!("send-{}", hex::encode(self.client().random_bytes::<12>()))
    }

    /// A random id whose slot is in no cell that is known to be stalled. `None` if nearly all are.
    fn draw_id(&self) -> Option<String> {
        std::iter::repeat_with(|| self.random_id())
            .take(MAX_DRAWS)
            .find(|id| !self.is_slot_stalled(&Lasting::Id(id)))
    }

    /// A new id for a payment whose caller has none. The caller stores it before it pays.
    ///
    /// An id that has reached the disk may be in a backup, and can never be given up for another. So this
    /// waits, within `patience`, for the id's Prepare, whose answers also say which cells to avoid.
    pub async fn mint_id(
        &self,
        payment: &Payment,
        patience: Duration,
    ) -> Result<String, SendError> {
        self.0.keys.spending().map_err(|_| SendError::WatchOnly)?;
        let order = Order::new(payment, self.0.keys.network).map_err(SendError::Invalid)?;
        self.look_up_inboxes(&order);
        self.keep_coins_ready()?;
        // A cell is listed only a while after it has stalled, so a silent id gets rivals.
        let attempt = |number: u32| {
            Box::pin(async move {
                self.client().sleep(MINT_PATIENCE * number / MINT_ATTEMPTS).await;
                loop {
                    let id = self.draw_id().ok_or(SendError::Stalled)?;
                    let address = || self.address_of(&Lasting::Id(&id));
                    if let Some(prepared) = self.unless_stalled(address, self.prepare_id(&id)).await
                        && !self.is_slot_stalled(&Lasting::Id(&id))
                    {
                        return prepared.map(|_| id);
                    }
                }
            })
        };
        let attempts = select_ok((0..MINT_ATTEMPTS).map(attempt));
        match self.client().timeout(patience.min(MINT_PATIENCE), attempts).await {
            Some(Ok((id, _))) => Ok(id),
            _ => self.draw_id().ok_or(SendError::Stalled),
        }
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

    /// Notes, before an id is ordered, the amount that was given, or none for the whole balance. The
    /// network records only the amount, so no other copy learns this.
    pub fn set_given_amount(&self, id: &str, amount: Option<Amount>) -> Result<(), WalletError> {
        self.change(|books| books.set_given_amount(id, amount.map(|it| it.0)))
    }

    /// Whether this copy has [noted](Wallet::set_given_amount) that the id was given this amount.
    pub fn has_given_amount(&self, id: &str, amount: Amount) -> Result<bool, WalletError> {
        self.read(|books| books.has_given_amount(id, amount.0))
    }

    fn terms_of(&self, payment: &Payment) -> Result<Hash, SendError> {
        Ok(Self::terms(&Order::new(payment, self.0.keys.network).map_err(SendError::Invalid)?))
    }

    /// Memos are left out, since someone who types a payment again may word it anew.
    fn terms(order: &Order) -> Hash {
        let terms: Vec<_> = order.lines.iter().map(|line| (line.to, line.amount)).collect();
        hash("thistle/order-terms", &terms)
    }

    fn describe(&self, placed: Placed) -> Result<OpenOrder, WalletError> {
        let id = placed.order.id.expect("only orders with ids are stored");
        let waiting = if self.is_being_cancelled(&id)? {
            Waiting::Refusal
        } else if self.is_slot_stalled(&Lasting::Id(&id)) {
            Waiting::Stalled
        } else {
            self.0.orders.find(&id).map_or(Waiting::Network, |it| it.waiting.get())
        };
        let lines = placed.order.lines.iter();
        let recipients = lines.map(|line| line.recipient(self.0.keys.network)).collect();
        Ok(OpenOrder { id, unix_ms: placed.unix_ms, recipients, waiting })
    }

    fn place(&self, order: Order, generation: Generation) -> Result<Rc<Handle>, SendError> {
        if self.0.orders.recipients.get() + order.lines.len() > MAX_RECIPIENTS_UNDER_WAY {
            return Err(SendError::Busy);
        }
        let placed = Placed { order, unix_ms: self.unix_ms(), generation };
        if placed.order.id.is_some() {
            self.write(|books| books.place(&placed))?;
        }
        Ok(Machine::start(self, placed))
    }

    /// Picks up the orders that an earlier run left under way.
    pub(crate) fn reload_orders(&self) -> Result<(), WalletError> {
        for placed in self.read(|books| books.placed_orders())? {
            let id = placed.order.id.as_deref().expect("only orders with ids are stored");
            let is_cancelled = self.is_being_cancelled(id)?;
            let handle = Machine::start(self, placed);
            if is_cancelled {
                handle.withdraw();
            }
        }
        self.reload_half_done()?;
        self.reload_cancels()?;
        self.reload_name_cancels()
    }
}
