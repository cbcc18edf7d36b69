//! Turning the queue of payments into transactions.

mod balance;
mod choose;
mod dust;
mod head_start;
mod merging;
mod pool;
mod probe;
mod proposing;
mod tending;
mod thaw;

use std::cell::{Cell, Ref, RefCell};
use std::collections::{BTreeSet, VecDeque};
use std::rc::Rc;
use std::time::Duration;

use futures_channel::oneshot;
use thistle_books::log::Sum;
use thistle_books::{Built, End, Life, MAX_RECIPIENTS, Order, Refusal, WalletError};
use thistle_client::Place;
use thistle_money::Amount;
use thistle_protocol::Time;

pub use balance::{Balance, LastBalance};
pub(crate) use choose::covering;
pub use head_start::{HeadStart, Started};
pub(crate) use merging::MAX_MERGES;
pub(crate) use probe::CoinSurvey;

use crate::context::{News, Notice, Result, STALL, part};
use crate::old::Old;
use crate::receiving::Receiving;
use crate::transfers::{Transfers, Waiting};
use choose::Candidate;
use pool::{Pool, SILENT_AFTER};

/// Payments that come closer together than this share a transaction. The first never waits.
const TRANSACTION_GAP: Duration = Duration::from_millis(4);
const MAX_GAP_STRETCH: u64 = 16;
const MAX_PAUSE: Duration = Duration::from_secs(2);
/// How far a payment that can go may be behind ones that cannot.
const MAX_OVERTAKEN: usize = 1024;
/// The coins that an online wallet keeps ready when nothing is in flight, and at most.
const MIN_READY_COINS: usize = 4;
pub(crate) const MAX_READY_COINS: usize = 128;

/// Each recipient asks after the settle of each input, and carries its certificate. So a wider payment
/// merges its coins first.
const MAX_LINES_OF_SEVERAL_COINS: usize = 64;

/// The transaction that counts, and the order's position in it. `Ok(None)` if there is none, and the id
/// must be looked at again.
type Outcome = Result<Option<(Rc<Built>, usize)>, Refusal>;

struct Request {
    order: Order,
    units: u64,
    life: Life,
    waiting: Rc<Cell<Waiting>>,
    reply: oneshot::Sender<Outcome>,
}

#[derive(Default)]
pub(crate) struct Queue {
    requests: VecDeque<Request>,
    dispatch_is_due: bool,
    recheck_is_due: bool,
    is_bidding: bool,
    /// The ids that wait for a reading of the log.
    unchecked: BTreeSet<String>,
    dispatched_at: Option<Time>,
}

/// The payments of one transaction.
#[derive(Default)]
struct Batch {
    requests: Vec<Request>,
    units: u64,
    lines: usize,
    /// The amounts of payments that the wallet can afford, but its usable coins cannot.
    waiting: Vec<u64>,
}

impl Batch {
    /// Only one payment by itself may be too wide for several coins, and too much for the `largest`.
    fn has_room_for(&self, request: &Request, largest: u64) -> bool {
        let lines = self.lines + request.order.lines.len();
        let needs_merge = lines > MAX_LINES_OF_SEVERAL_COINS
            && request.units > largest.saturating_sub(self.units);
        (self.requests.is_empty() || !needs_merge) && lines <= MAX_RECIPIENTS
    }

    fn add(&mut self, request: Request) {
        self.units += request.units;
        self.lines += request.order.lines.len();
        self.requests.push(request);
    }
}

part! {
    pub(crate) struct Dispatcher(context, transfers: Transfers, old: Old, receiving: Receiving) {
        queue: RefCell<Queue>,
        pool: RefCell<Pool>,
        early_probes: RefCell<head_start::EarlyProbes>,
        pace: dust::Pace,
        /// What the next intent tells other copies.
        untold: Cell<Option<Sum>>,
        /// No payment is proposed before then.
        paused_until: Cell<Time>,
    }
}

impl Dispatcher {
    pub async fn enqueue(&self, order: Order, life: Life, waiting: Rc<Cell<Waiting>>) -> Outcome {
        let (reply, outcome) = oneshot::channel();
        let request = Request { units: order.total(), order, life, waiting, reply };
        self.queue.borrow_mut().requests.push_back(request);
        self.dispatch_soon();
        outcome.await.unwrap_or(Ok(None))
    }

    /// Begins the round trips that a payment of `units` would otherwise make one after the other.
    pub fn get_ready_to_pay(&self, units: u64) -> Result<()> {
        if !(self.is_online() && self.log.is_leading()) && self.queue.borrow().requests.is_empty() {
            self.are_fit(&keys_of(&self.choose_inputs(units)?))?;
        }
        let mut queue = self.queue.borrow_mut();
        if !self.log.is_leading() && !std::mem::replace(&mut queue.is_bidding, true) {
            self.spawn(async |this| {
                this.lead().await?;
                this.queue.borrow_mut().is_bidding = false;
                Ok(())
            });
        }
        Ok(())
    }

    pub fn check_before_paying(&self, id: String) {
        if self.queue.borrow_mut().unchecked.insert(id.clone()) {
            self.spawn(async move |this| {
                this.persist(async |_| Ok(this.log.read().await?)).await?;
                this.queue.borrow_mut().unchecked.remove(&id);
                this.coins_changed();
                Ok(())
            });
        }
    }

    /// Sends queued orders back to look at their ids.
    fn unqueue(&self, is_meant: impl Fn(&Order) -> bool) {
        self.queue.borrow_mut().requests.retain(|request| !is_meant(&request.order));
    }

    pub fn on_coins_changed(&self) {
        self.signal.notify_all();
        if self.is_online() || !self.queue.borrow().requests.is_empty() {
            self.dispatch_soon();
        }
    }

    /// The last coins are used sparingly, since payments that find none wait for change.
    fn transaction_gap(&self) -> Result<Duration> {
        let held = self.pool.borrow().proposals().count() as u64;
        let left = self.read(|books| Ok(books.usable_coins()))?.saturating_sub(held);
        let stretch = (self.transfers_in_flight() as u64).checked_div(left).unwrap_or(1);
        Ok(TRANSACTION_GAP * stretch.clamp(1, MAX_GAP_STRETCH) as u32)
    }

    fn dispatch_soon(&self) {
        let mut queue = self.queue.borrow_mut();
        if std::mem::replace(&mut queue.dispatch_is_due, true) {
            return;
        }
        let since = queue.dispatched_at.map_or(Duration::MAX, |time| self.since(time));
        self.spawn(async move |this| {
            this.client().sleep(this.transaction_gap()?.saturating_sub(since)).await;
            let mut place = None;
            if !this.queue.borrow().requests.is_empty() {
                place = Some(this.client().await_place().await);
                this.lead().await?;
                this.await_end_of_pause().await?;
            }
            this.queue.borrow_mut().dispatch_is_due = false;
            place.map_or_else(|| this.tend_coins(), |place| this.dispatch(place))
        });
    }

    /// Proposes no payment during `work`, or for [`MAX_PAUSE`] if that takes longer.
    pub async fn pause_for<T>(&self, work: impl Future<Output = T>) -> T {
        self.paused_until.set(self.now() + MAX_PAUSE);
        let result = work.await;
        self.paused_until.set(self.now());
        self.signal.notify_all();
        result
    }

    async fn await_end_of_pause(&self) -> Result<()> {
        let is_over = || self.paused_until.get() <= self.now();
        if !is_over() {
            let end = self.until([&self.signal], || Ok(is_over()));
            self.client().timeout(self.paused_until.get() - self.now(), end).await.transpose()?;
        }
        Ok(())
    }

    /// Nothing happens at the moment when a coin counts as silent or a lull begins, so it needs a timer.
    fn recheck_later(&self) {
        if !std::mem::replace(&mut self.queue.borrow_mut().recheck_is_due, true) {
            self.spawn(async |this| {
                this.client().sleep(SILENT_AFTER).await;
                this.queue.borrow_mut().recheck_is_due = false;
                this.coins_changed();
                Ok(())
            });
        }
    }

    fn dispatch(&self, place: Place) -> Result<()> {
        self.heed_stalls()?;
        let mut batch = self.take_batch(self.budget()?)?;
        let waiting = std::mem::take(&mut batch.waiting);
        if !batch.requests.is_empty() {
            let coins = self.choose_inputs(batch.units)?;
            if coins.len() > 1 {
                self.probe_ahead(batch.units)?;
            }
            let needs_merge = coins.len() > 1 && batch.lines > MAX_LINES_OF_SEVERAL_COINS;
            if needs_merge {
                self.merge_largest()?;
            }
            if !needs_merge && self.are_fit(&keys_of(&coins))? {
                self.queue.borrow_mut().dispatched_at = Some(self.now());
                // While a large payment waits for large coins, cutting them up would starve it.
                let may_split = waiting.iter().all(|units| *units <= batch.units);
                self.start_batch(batch, &coins, may_split, place)?;
                self.coins_changed();
            } else {
                let requests = &mut self.queue.borrow_mut().requests;
                for request in batch.requests.into_iter().rev() {
                    request.waiting.set(Waiting::Coins);
                    requests.push_front(request);
                }
            }
        }
        if let Some(units) = waiting.first() {
            self.check_old_coins_soon()?;
            self.gather(*units)?;
        }
        if self.queue.borrow().requests.iter().any(|it| it.waiting.get() == Waiting::Coins) {
            self.recheck_later();
        }
        Ok(())
    }

    /// Asks after the coins for a batch of `units` and those that will follow it, or each would wait in turn.
    fn probe_ahead(&self, units: u64) -> Result<()> {
        let queue = self.queue.borrow();
        let queued = queue
            .requests
            .iter()
            .take(MAX_OVERTAKEN)
            .filter(|it| it.waiting.get() != Waiting::Funds);
        let queued = queued.fold(0, |total: u64, it| total.saturating_add(it.units));
        // A payment on its own says nothing of the next.
        let is_busy = queued > 0 || self.transfers_in_flight() > 0;
        let wanted = if is_busy { queued.saturating_add(units).saturating_mul(3) } else { 0 };
        drop(queue);
        if wanted > 0 {
            let largest = self.usable_coins(End::Largest, 0, MAX_READY_COINS)?;
            self.are_fit(&keys_of(choose::covering(&largest, wanted).0))?;
        }
        Ok(())
    }

    fn check_old_coins_soon(&self) -> Result<()> {
        if self.read(|books| Ok(books.doubted_coins > 0))?
            && !std::mem::replace(&mut self.pool.borrow_mut().is_checking_old_coins, true)
        {
            self.spawn(async |this| {
                let check = async |_| {
                    this.old.check_old_coins().await?.then_some(()).ok_or(WalletError::Unavailable)
                };
                this.persist(check).await?;
                this.pool.borrow_mut().is_checking_old_coins = false;
                this.coins_changed();
                Ok(())
            });
        }
        Ok(())
    }

    fn take_batch(&self, budget: u64) -> Result<Batch> {
        let shares = self.shares();
        let largest = choose::total(&self.usable_coins(End::Largest, 0, 1)?);
        let at_best = shares.funds().saturating_add(shares.proposed);
        let Queue { requests, unchecked, .. } = &mut *self.queue.borrow_mut();
        let mut batch = Batch::default();
        let mut overtaken = Vec::new();
        while overtaken.len() < MAX_OVERTAKEN
            && let Some(request) =
                requests.pop_front_if(|request| batch.has_room_for(request, largest))
        {
            let available = shares.funds().saturating_sub(batch.units);
            if let Some(id) = &request.order.id
                && !self.read(|books| books.admits_order(id, request.life))?
            {
                let _ = request.reply.send(Ok(None));
            } else if self.read(|books| books.pays_reserved(&request.order))? {
                let _ = request.reply.send(Err(Refusal::Reserved));
            } else if request.order.id.as_ref().is_some_and(|id| unchecked.contains(id)) {
                request.waiting.set(Waiting::Network);
                overtaken.push(request);
            } else if request.units <= budget - batch.units {
                let id = request.order.id.as_deref().unwrap_or_default();
                if self.above()?.is_sweep_outgrown(id, request.units)? {
                    let _ = request.reply.send(Err(Refusal::Withdrawn));
                } else if self.can_reach_recipients(&request.order) {
                    batch.add(request);
                } else {
                    let _ = request.reply.send(Err(Refusal::Stalled));
                }
            } else if request.units <= available {
                request.waiting.set(Waiting::Coins);
                batch.waiting.push(request.units);
                overtaken.push(request);
            } else if self.config.wait_for_funds || request.units <= at_best {
                let is_short = request.units > at_best;
                request.waiting.set(if is_short { Waiting::Funds } else { Waiting::Coins });
                overtaken.push(request);
            } else {
                let (needed, available) = (Amount(request.units), Amount(available));
                let _ = request.reply.send(Err(match Amount(shares.frozen) {
                    Amount::ZERO => Refusal::Insufficient { needed, available },
                    frozen => Refusal::Frozen { needed, available, frozen },
                }));
            }
        }
        overtaken.into_iter().rev().for_each(|request| requests.push_front(request));
        Ok(batch)
    }

    /// How many more coins would let the payments that follow this batch go without waiting.
    fn coins_wanted(&self, batch: &Batch, typical: u64) -> Result<usize> {
        let queued = self.queue.borrow().requests.len();
        let at_rest = if self.is_online() { MIN_READY_COINS } else { 1 };
        let in_flight = self.transfers.unsaved().len() + self.pool.borrow().proposals().count();
        let demand = in_flight + batch.requests.len() - 1 + queued;
        let wanted = (at_rest + 2 * demand).min(MAX_READY_COINS);
        let lacking = wanted.saturating_sub(self.expected_change().0);
        if lacking == 0 {
            return Ok(0);
        }
        Ok(lacking - self.usable_coins(End::Largest, typical, lacking)?.len())
    }

    fn start_batch(
        &self,
        batch: Batch,
        coins: &[Candidate],
        may_split: bool,
        place: Place,
    ) -> Result<()> {
        let typical = batch.units / batch.requests.len() as u64;
        let (client, left) = (self.client(), choose::total(coins) - batch.units);
        let mut pieces = 1;
        if may_split {
            // Until the first rungs are back, every payment of a burst would cut one more.
            let wants_rung = self.expected_change().0 < MAX_READY_COINS;
            let rung = if wants_rung { choose::rung(left, batch.units) } else { 1 };
            pieces = rung.max(1 + self.coins_wanted(&batch, typical)?);
        }
        let change = choose::change(left, pieces, typical, || client.random_u64());
        batch.requests.iter().for_each(|request| request.waiting.set(Waiting::Saving));
        let (orders, replies): (Vec<_>, Vec<_>) = (batch.requests.into_iter())
            .map(|request| ((request.order, request.life), request.reply))
            .unzip();
        let Some(proposed) = self.propose(coins, orders, change)? else {
            replies.into_iter().for_each(|reply| drop(reply.send(Err(Refusal::Stalled))));
            return Ok(());
        };
        self.notice(Notice::Heard(News::Proposed));
        let pay = async move |this: Rc<Dispatcher>| {
            let built = this.conduct(proposed).await?;
            this.notice(Notice::Proposed);
            for (position, reply) in replies.into_iter().enumerate() {
                let _ = reply.send(Ok(built.clone().map(|built| (built, position))));
            }
            if let Some(built) = built {
                // One that is stuck must not keep its place for ever.
                this.client().timeout(STALL, this.transfers.await_saved(&built.id())).await;
            }
            Ok(())
        };
        self.spawn(async move |this| place.hold_for(pay(this)).await);
        Ok(())
    }

    fn has_queue(&self) -> bool {
        !self.queue.borrow().requests.is_empty()
    }

    pub fn pool(&self) -> Ref<'_, Pool> {
        self.pool.borrow()
    }
}

fn keys_of(coins: &[Candidate]) -> Vec<thistle_money::OneTimeKey> {
    coins.iter().map(|(_, key)| *key).collect()
}
