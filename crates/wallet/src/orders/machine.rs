//! The stages of one order.
//!
//! ```text
//!            ┌───────────── its intent did not count, a sync was due, or it has waited for a stall
//!            v           │
//! start ─> Opening ─> Paying ───────────────────────> Ended: paid
//!            │  │        │ no money
//!            │  └────────┴─> Refusing ──────────────> Ended: refused
//!            │  withdrawn, or    └─> Opening, if another copy has paid it first
//!            │  refused elsewhere
//!            └─> Finishing, if the id is taken ─────> Ended: paid, or the id is another's
//! ```
//!
//! No other copy knows of an order with no id, so its refusal needs no record.

use std::cell::{Cell, RefCell};
use std::pin::pin;
use std::rc::Rc;

use futures_channel::oneshot;
use futures_util::future::{select, try_join};
use thistle_books::{
    Fate, IdState, Life, Order, Placed, Receipt, Refusal, SendError, Stop, WalletError, is_derived,
    names_its_request,
};
use thistle_client::sync::Notify;
use thistle_client::{Backoff, Stalls};
use thistle_crypto::Hash;
use thistle_money::TxId;

use super::Orders;
use super::state::Asking;
use crate::context::{Interest, Result};
use crate::transfers::Waiting;

type Answer = Result<Receipt, SendError>;

enum Stage {
    /// Finding out what has become of the id.
    Opening,
    /// In the queue, and then in an intent.
    Paying,
    Refusing(Refusal),
    /// The log has the id for these very terms.
    Finishing(TxId),
    Ended(Result<Receipt, Refusal>),
}

struct Caller {
    is_repeat: bool,
    is_command: bool,
    answer: oneshot::Sender<Answer>,
}

/// What callers share with an order that is under way.
pub(super) struct Handle {
    digest: Option<Hash>,
    /// The life of its id that the order belongs to.
    life: Life,
    callers: RefCell<Vec<Caller>>,
    /// Once set, the order is never queued again.
    refusal: RefCell<Option<Refusal>>,
    /// The id's new life, once a cancel at this copy has ended the order.
    pub cancelled: Cell<Option<Life>>,
    pub waiting: Rc<Cell<Waiting>>,
    /// It has yet to begin, and [waits](crate::Wallet::hold_orders) in case a cancel comes.
    pub is_held: Cell<bool>,
    doomed: Notify,
    pub ended: Notify,
}

impl Handle {
    /// A refusal answers only those who asked before it was proposed, so later callers start anew.
    /// So does one who follows a refusal that this order has yet to hear of.
    pub fn takes(&self, order: &Order, life: Life) -> bool {
        !self.is_doomed() && self.digest == Some(order.digest()) && life <= self.life
    }

    pub fn ask(&self, is_repeat: bool, asking: &Asking) -> oneshot::Receiver<Answer> {
        assert!(self.refusal.borrow().is_none(), "an order that is being refused takes no caller");
        let (answer, receiver) = oneshot::channel();
        let mut callers = self.callers.borrow_mut();
        callers.retain(|caller| !caller.answer.is_canceled());
        callers.push(Caller { is_repeat, is_command: asking.is_command, answer });
        receiver
    }

    /// Has the order refused, unless an intent of it is decided first.
    pub fn withdraw(&self) {
        self.doom(Refusal::Withdrawn);
        self.waiting.set(Waiting::Refusal);
        self.doomed.notify_all();
    }

    /// Returns the first reason given.
    fn doom(&self, refusal: Refusal) -> Refusal {
        self.refusal.borrow_mut().get_or_insert(refusal).clone()
    }

    fn has_caller(&self, is_meant: impl Fn(&Caller) -> bool) -> bool {
        self.callers.borrow().iter().any(|it| !it.answer.is_canceled() && is_meant(it))
    }

    pub fn is_doomed(&self) -> bool {
        self.refusal.borrow().is_some()
    }
}

pub(super) struct Machine {
    orders: Rc<Orders>,
    placed: Placed,
    handle: Rc<Handle>,
    backoff: Backoff,
    has_looked: bool,
    has_reached_log: bool,
    has_read_payouts: bool,
    /// Why its id was refused before, if it ends for not following that.
    earlier_reason: Option<Refusal>,
    /// It has ended by a refusal that is older than its callers.
    is_outdated: bool,
}

impl Machine {
    pub fn start(orders: &Orders, placed: Placed) -> Result<Rc<Handle>> {
        let (orders, order) = (&orders, &placed.order);
        let handle = Rc::new(Handle {
            digest: order.id.as_ref().map(|_| order.digest()),
            life: placed.life,
            callers: RefCell::default(),
            refusal: RefCell::default(),
            cancelled: Cell::new(None),
            waiting: Rc::new(Cell::new(Waiting::Network)),
            is_held: Cell::new(false),
            doomed: Notify::new(),
            ended: Notify::new(),
        });
        orders.recipients.update(|count| count + order.lines.len());
        if let Some(id) = &order.id {
            let rival = orders.by_id.borrow_mut().insert(id.clone(), Rc::clone(&handle));
            assert!(rival.is_none(), "an id has one order under way");
        }
        let backoff = orders.client().backoff();
        let mut machine = Self {
            orders: orders.me(),
            placed,
            handle: handle.clone(),
            backoff,
            has_looked: false,
            has_reached_log: false,
            has_read_payouts: false,
            earlier_reason: None,
            is_outdated: false,
        };
        orders.spawn(async move |_| {
            let answer = machine.run().await;
            machine.answer(&answer);
            Ok(())
        });
        Ok(handle)
    }

    async fn run(&mut self) -> Answer {
        // An order that is cancelled can only end, so it need not wait for the others.
        self.orders
            .until(
                [&self.orders.signal, &self.orders.transfers.signal, &self.orders.written],
                || Ok(self.handle.is_doomed() || self.is_due()?),
            )
            .await?;
        self.orders.transfers.look_up_inboxes(&self.placed.order);
        // The rare stages are boxed, or each of thousands of orders would carry room for them.
        let mut stage = Stage::Opening;
        let ending = loop {
            stage = match stage {
                Stage::Opening => self.open().await?,
                Stage::Paying => self.pay().await?,
                Stage::Refusing(refusal) => Box::pin(self.refuse(refusal)).await?,
                Stage::Finishing(transaction) => Box::pin(self.finish(transaction)).await?,
                Stage::Ended(ending) => break ending,
            };
        };
        let ending = ending.map_err(|refusal| self.placed.life.explain(refusal));
        if let Some(id) = &self.placed.order.id {
            if let Err(refusal) = &ending {
                let refusal = self.reason_for(refusal);
                self.orders.write(|books| books.record_refused(id, refusal, self.placed.life))?;
            }
            self.orders.drop_condition(id)?;
            if self.orders.read(|books| books.is_attended(id))? {
                self.orders.write(|books| books.set_attended(id, false))?;
            }
        }
        self.orders.durable().await?;
        if self.is_outdated { Err(SendError::Outdated) } else { Ok(ending?) }
    }

    /// An order is held for a cancel only while the log leaves its id open.
    fn is_due(&self) -> Result<bool> {
        let Placed { order, life, .. } = &self.placed;
        let is_held = match order.id.as_ref().filter(|_| self.handle.is_held.get()) {
            Some(id) => self.orders.read(|books| books.admits_order(id, *life))?,
            None => false,
        };
        Ok(self.orders.transfers.is_awake() && !is_held)
    }

    fn reason_for<'a>(&'a self, refusal: &'a Refusal) -> &'a Refusal {
        self.earlier_reason.as_ref().filter(|_| *refusal == Refusal::Withdrawn).unwrap_or(refusal)
    }

    fn answer(&self, answer: &Answer) {
        for caller in self.handle.callers.take() {
            let mut answer = answer.clone();
            if let Ok(receipt) = &mut answer {
                receipt.repeated |= caller.is_repeat;
            }
            let _ = caller.answer.send(answer);
        }
    }

    async fn open(&mut self) -> Result<Stage> {
        let (orders, order) = (&self.orders, &self.placed.order);
        let Some(id) = &order.id else { return Ok(Stage::Paying) };
        orders.await_cancel(id).await?;
        if let Some(next) = self.handle.cancelled.get() {
            self.placed.life = next;
            return Ok(Stage::Ended(Err(Refusal::Withdrawn)));
        }
        self.handle.waiting.set(Waiting::Network);
        if let Some(ending) = orders.read(|books| books.receipt_for(order))? {
            return Ok(Stage::Ended(ending));
        }
        if !self.handle.is_doomed() {
            orders.dispatcher.get_ready_to_pay(order.total())?;
        }
        // The order reaches the disk before it can be paid.
        let consulted = orders.persist(async |_| orders.old.consult_old_id(id).await);
        try_join(consulted, orders.durable()).await?;
        let counted = orders.read(|books| books.counted(id))?;
        let is_request_paid =
            Box::pin(orders.is_request_paid(order, &counted, || self.handle.is_doomed())).await?;
        if is_request_paid {
            self.handle.doom(Refusal::RequestPaid);
        }
        if orders.is_being_cancelled(id)? || self.handle.cancelled.get().is_some() {
            return Ok(Stage::Opening);
        }
        let life = match orders.read(|books| books.id_state(id))? {
            IdState::Open(life) => life,
            IdState::Taken { transaction, order: digest, .. } if digest == order.digest() => {
                return Ok(Stage::Finishing(transaction));
            }
            IdState::Taken { .. } => return Ok(Stage::Ended(Err(Refusal::IdReused))),
        };
        // The id is a batch's of an earlier release, and needs no refusal of its own.
        if let Some(refusal) = orders.read(|books| books.payout_bar(id))? {
            self.handle.withdraw();
            return Ok(Stage::Ended(Err(refusal)));
        }
        if !orders.read(|books| books.admits_order(id, self.placed.life))? {
            self.handle.withdraw();
            self.earlier_reason = orders.read(|books| books.last_reason(id))?;
            // The id may have been asked for again elsewhere. Only an answer has to rule that out.
            if life > self.placed.life
                && !self.handle.has_caller(|it| !it.is_command || is_request_paid)
            {
                (self.placed.life, self.is_outdated) = (life, !life.is_closed());
                return Ok(Stage::Ended(Err(Refusal::Withdrawn)));
            }
        }
        if let Some(seen) = orders.conditions_of(id)?.unless_twin
            && let twins @ [_, ..] = &orders.logged_twins(id, order, &seen)?[..]
        {
            self.handle.doom(Refusal::Twins(twins.to_vec()));
        }
        Ok(self.handle.refusal.borrow().clone().map_or(Stage::Paying, Stage::Refusing))
    }

    async fn pay(&mut self) -> Result<Stage> {
        let (orders, Placed { order, life, .. }) = (&self.orders, &self.placed);
        assert!(!self.handle.is_doomed(), "a refused order is never queued");
        let stalls = orders.client().stalls();
        let outcome =
            orders.dispatcher.enqueue(order.clone(), *life, self.handle.waiting.clone()).await;
        Ok(match outcome {
            Ok(Some((built, position))) => {
                orders.transfers.await_order(&built.id(), position).await;
                Stage::Ended(match orders.read(|books| books.fate(&built.id()))? {
                    Some(Fate::Burnt) => Err(Refusal::Burnt),
                    None if orders.is_rescued() => return Err(WalletError::Rescued),
                    _ => Ok(built.receipt(position)),
                })
            }
            Ok(None) => Stage::Opening,
            // It waits for no money, since the next one counts anew.
            Err(refusal) if order.id.as_ref().map_or(Ok(false), |id| orders.is_sweep(id))? => {
                Stage::Refusing(self.handle.doom(refusal))
            }
            // Another copy may have been paid, or have made change, since this one last looked.
            Err(Refusal::Insufficient { .. } | Refusal::Frozen { .. }) if !self.has_looked => {
                self.has_looked = true;
                self.look_for_funds(true).await?
            }
            // Another copy may have dropped the row, or paid it.
            Err(Refusal::Reserved) if !std::mem::replace(&mut self.has_read_payouts, true) => {
                orders.persist(async |_| orders.catch_up(Interest::Everything).await).await?;
                Stage::Opening
            }
            Err(Refusal::Stalled) if orders.config.wait_for_funds => {
                self.backoff.wait().await;
                Stage::Opening
            }
            Err(Refusal::Insufficient { .. } | Refusal::Frozen { .. })
                if !orders.above()?.has_searched() =>
            {
                self.look_for_funds(false).await?
            }
            Err(refusal) if self.may_end_with_a_stall(&refusal) && order.id.is_some() => {
                Box::pin(self.meet_stall(refusal, &stalls)).await?
            }
            Err(refusal) => Stage::Refusing(self.handle.doom(refusal)),
        })
    }

    fn may_end_with_a_stall(&self, refusal: &Refusal) -> bool {
        let is_short = matches!(refusal, Refusal::Insufficient { .. } | Refusal::Frozen { .. });
        refusal.ends_with_a_stall()
            || is_short
                && !self.orders.client().stalls().is_empty()
                && self.orders.receiving.hides_records()
    }

    /// The list of stalled cells outlasts an outage, so an order waits for it to change from `stalls`. It is refused only
    /// if it lacks money even with the frozen coins, or is a step of a payout or a join, which go on from a refusal. And
    /// then only while the first caller waits, and the log can take it: anyone else has been told that the order goes on.
    async fn meet_stall(&mut self, refusal: Refusal, stalls: &Stalls) -> Result<Stage> {
        let (orders, id) = (&self.orders, self.placed.order.id.as_deref());
        let is_a_step = id.is_some_and(is_derived) && !names_its_request(id);
        let may_be_refused = is_a_step || !refusal.ends_with_a_stall();
        if !(may_be_refused && self.handle.has_caller(|it| !it.is_repeat)) {
            self.await_change(stalls).await?;
            self.has_looked = false;
        } else if std::mem::replace(&mut self.has_reached_log, true) {
            return Ok(Stage::Refusing(self.handle.doom(refusal)));
        } else {
            orders.persist(async |_| Ok(orders.log.read().await?)).await?;
        }
        Ok(Stage::Opening)
    }

    /// Each attempt takes the turn from other copies, so there is none until it might end otherwise.
    async fn await_change(&mut self, stalls: &Stalls) -> Result<()> {
        let (orders, Placed { order, life, .. }) = (&self.orders, &self.placed);
        let id = order.id.as_deref().expect("only an order that can be cancelled waits");
        let funds = orders.dispatcher.funds();
        let is_unchanged = || {
            let is_live = orders.read(|it| it.admits_order(id, *life))? && !self.handle.is_doomed();
            let has_stalls = *orders.client().stalls() == *stalls;
            Ok::<_, WalletError>(is_live && has_stalls && orders.dispatcher.funds() <= funds)
        };
        self.handle.waiting.set(Waiting::Stalled);
        orders.signal.notify_all();
        // A pause even if the list has changed already, so that no order spins.
        loop {
            select(pin!(self.backoff.wait()), self.handle.doomed.notified()).await;
            if is_unchanged()? {
                orders.learn_stalls().await;
            }
            if !is_unchanged()? {
                return Ok(());
            }
        }
    }

    async fn look_for_funds(&self, is_afresh: bool) -> Result<Stage> {
        self.handle.waiting.set(Waiting::Funds);
        self.orders.above()?.look_for_funds(is_afresh).await?;
        Ok(Stage::Opening)
    }

    async fn refuse(&mut self, refusal: Refusal) -> Result<Stage> {
        assert!(self.handle.is_doomed(), "a refusal takes no more callers");
        self.handle.waiting.set(Waiting::Refusal);
        if let Some(id) = &self.placed.order.id {
            match self.orders.stop_in_log(id, Stop::Refuse, self.reason_for(&refusal)).await? {
                Some(next) => self.placed.life = next,
                None => return Ok(Stage::Opening),
            }
        }
        Ok(Stage::Ended(Err(refusal)))
    }

    async fn finish(&mut self, transaction: TxId) -> Result<Stage> {
        let (orders, order) = (&self.orders, &self.placed.order);
        self.handle.waiting.set(Waiting::Saving);
        orders
            .transfers
            .await_id(&transaction, order.id.as_deref().expect("only an id is taken"))
            .await;
        if let Some(ending) = orders.read(|books| books.receipt_for(order))? {
            return Ok(Stage::Ended(ending));
        }
        if orders.read(|books| books.fate(&transaction))? == Some(Fate::Burnt) {
            return Ok(Stage::Ended(Err(Refusal::Burnt)));
        }
        orders.check_unrescued()?;
        orders.persist(async |_| orders.old.recall_old_payment(&self.placed).await).await?;
        Ok(Stage::Finishing(transaction))
    }
}

/// Also when the wallet stops, so that nobody waits for an order that has no task.
impl Drop for Machine {
    fn drop(&mut self) {
        let (orders, order) = (&self.orders, &self.placed.order);
        orders.recipients.update(|count| count - order.lines.len());
        if let Some(id) = &order.id {
            orders.by_id.borrow_mut().remove(id);
            self.orders.signal.notify_all();
        }
        self.handle.callers.take();
        self.handle.ended.notify_all();
    }
}
