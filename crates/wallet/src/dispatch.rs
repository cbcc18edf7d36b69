//! Turning the queue of payments into transactions.

use std::cell::Cell;
use std::collections::VecDeque;
use std::rc::Rc;
use std::time::Duration;

use futures_channel::oneshot;
use thistle_client::{Ballot, Place};
use thistle_crypto::Hash;
use thistle_money::{Amount, Coin};
use thistle_protocol::Time;

use crate::intent::{Intent, MAX_ORDERS_BYTES, Plan, indices_of};
use crate::keyring::Lasting;
use crate::order::Refusal;
use crate::payment::Order;
use crate::pool::{Candidate, Opening, STUCK_AFTER};
use crate::{MAX_RECIPIENTS, Receipt, Waiting, Wallet, WalletError, choose};

/// Payments that come closer together than this share a transaction. The first never waits.
const TRANSACTION_GAP: Duration = Duration::from_millis(4);
/// Each id is one more slot, and so one more group that could stall the transaction.
const MAX_IDS_PER_TRANSACTION: usize = 16;
/// How far a payment that can go may be behind ones that cannot.
const MAX_OVERTAKEN: usize = 1024;
/// The coins that an online wallet keeps ready when nothing is in flight, and at most.
const MIN_READY_COINS: usize = 4;
pub(crate) const MAX_READY_COINS: usize = 128;

/// `Ok(None)` when the intent died or the order left the queue, and its id must be looked at again.
type Outcome = Result<Option<Receipt>, Refusal>;

struct Request {
    order: Order,
    units: u64,
    size_bytes: usize,
    /// The slot of the order's id.
    opening: Option<Opening>,
    waiting: Rc<Cell<Waiting>>,
    reply: oneshot::Sender<Outcome>,
}

#[derive(Default)]
pub(crate) struct Queue {
    requests: VecDeque<Request>,
    dispatch_is_due: bool,
    recheck_is_due: bool,
    dispatched_at: Option<Time>,
}

/// The payments of one transaction.
#[derive(Default)]
struct Batch {
    requests: Vec<Request>,
    units: u64,
    lines: usize,
    size_bytes: usize,
    ids: usize,
    /// The amounts of payments that the wallet can afford, but its ready coins cannot.
    waiting: Vec<u64>,
}

impl Batch {
    fn has_room_for(&self, request: &Request) -> bool {
        self.lines + request.order.lines.len() <= MAX_RECIPIENTS
            && self.size_bytes + request.size_bytes <= MAX_ORDERS_BYTES
            && self.ids + usize::from(request.opening.is_some()) <= MAX_IDS_PER_TRANSACTION
    }

    fn add(&mut self, request: Request) {
        request.waiting.set(Waiting::Saving);
        self.units += request.units;
        self.lines += request.order.lines.len();
        self.size_bytes += request.size_bytes;
        self.ids += usize::from(request.opening.is_some());
        self.requests.push(request);
    }
}

impl Wallet {
    pub(crate) async fn enqueue(
        &self,
        order: Order,
        opening: Option<Opening>,
        waiting: Rc<Cell<Waiting>>,
    ) -> Outcome {
        let (reply, outcome) = oneshot::channel();
        let (units, size_bytes) = (order.total(), order.size_bytes());
        let request = Request { order, units, size_bytes, opening, waiting, reply };
        self.0.queue.borrow_mut().requests.push_back(request);
        self.dispatch_soon();
        outcome.await.unwrap_or(Ok(None))
    }

    pub(crate) fn queue_length(&self) -> usize {
        self.0.queue.borrow().requests.len()
    }

    pub(crate) fn queued_ids(&self) -> Vec<String> {
        self.0.queue.borrow().requests.iter().filter_map(|it| it.order.id.clone()).collect()
    }

    /// Sends queued orders back to look at their ids.
    pub(crate) fn unqueue(&self, is_meant: impl Fn(&Order) -> bool) {
        self.0.queue.borrow_mut().requests.retain(|request| !is_meant(&request.order));
    }

    /// Some coin came, went or became ready.
    pub(crate) fn coins_changed(&self) {
        self.0.progress.notify_all();
        if self.is_online() || !self.0.queue.borrow().requests.is_empty() {
            self.dispatch_soon();
        }
    }

    fn dispatch_soon(&self) {
        let mut queue = self.0.queue.borrow_mut();
        if std::mem::replace(&mut queue.dispatch_is_due, true) {
            return;
        }
        let since = queue.dispatched_at.map_or(TRANSACTION_GAP, |time| self.since(time));
        self.spawn(async move |wallet| {
            wallet.client().sleep(TRANSACTION_GAP.saturating_sub(since)).await;
            wallet.until(|| Ok(!wallet.0.orders.rivals.is_giving_way())).await?;
            let is_idle = wallet.0.queue.borrow().requests.is_empty();
            let place = if is_idle { None } else { Some(wallet.client().await_place().await) };
            wallet.0.queue.borrow_mut().dispatch_is_due = false;
            place.map_or_else(|| wallet.tend_coins(), |place| wallet.dispatch(place))
        });
    }

    /// Nothing happens at the moment when a coin counts as stuck or a lull begins, so it needs a timer.
    pub(crate) fn recheck_later(&self) {
        if !std::mem::replace(&mut self.0.queue.borrow_mut().recheck_is_due, true) {
            self.spawn(async |wallet| {
                wallet.client().sleep(STUCK_AFTER).await;
                wallet.0.queue.borrow_mut().recheck_is_due = false;
                wallet.coins_changed();
                Ok(())
            });
        }
    }

    fn dispatch(&self, place: Place) -> Result<(), WalletError> {
        if !self.is_online() && !self.knows_holes() {
            // Preparing the coins anew brings the list.
            let mut pool = self.0.pool.borrow_mut();
            let drops = pool.openings_dropped;
            pool.drop_openings(drops);
        }
        self.heed_holes()?;
        let candidates = self.0.pool.borrow().candidates(self.now());
        let mut batch = self.take_batch(choose::budget(&candidates));
        let waiting = std::mem::take(&mut batch.waiting);
        if !batch.requests.is_empty() {
            self.0.queue.borrow_mut().dispatched_at = Some(self.now());
            // While a large payment waits for large coins, cutting them up would starve it.
            let may_split = waiting.iter().all(|units| *units <= batch.units);
            self.start_batch(batch, &candidates, may_split, place)?;
            self.coins_changed();
        }
        if !waiting.is_empty() {
            self.gather(&waiting)?;
            self.recheck_later();
        }
        Ok(())
    }

    fn take_batch(&self, budget: u64) -> Batch {
        let balance = self.balance();
        // Of what is pending, only change is sure to come.
        let funds =
            balance.spendable.0.saturating_add(self.0.pool.borrow().units_in_flight(false).1);
        // An undecided intent may die and give its money back, so a refusal must not count on it.
        let at_best = self
            .read(|books| Ok(books.totals.unspent_units.saturating_sub(books.frost.units())))
            .unwrap_or(funds);
        let requests = &mut self.0.queue.borrow_mut().requests;
        let mut batch = Batch::default();
        let mut overtaken = Vec::new();
        while overtaken.len() < MAX_OVERTAKEN
            && let Some(request) = requests.pop_front_if(|request| batch.has_room_for(request))
        {
            let available = funds.saturating_sub(batch.units);
            if request.order.id.as_ref().is_some_and(|id| self.is_slot_stalled(&Lasting::Id(id))) {
                // Its intent could never be decided, and would hold its coins for ever.
                let _ = request.reply.send(Ok(None));
            } else if request.units <= budget - batch.units {
                if self.can_reach_recipients(&request.order) {
                    batch.add(request);
                } else {
                    let _ = request.reply.send(Err(Refusal::Stalled));
                }
            } else if request.units <= available {
                batch.waiting.push(request.units);
                overtaken.push(request);
            } else if self.0.config.wait_for_funds || request.units <= at_best {
                let is_short = request.units > at_best;
                request.waiting.set(if is_short { Waiting::Funds } else { Waiting::Coins });
                overtaken.push(request);
            } else {
                let (needed, available) = (Amount(request.units), Amount(available));
                let frozen = balance.frozen;
                let _ = request.reply.send(Err(match frozen {
                    Amount::ZERO => Refusal::Insufficient { needed, available },
                    _ => Refusal::Frozen { needed, available, frozen },
                }));
            }
        }
        overtaken.into_iter().rev().for_each(|request| requests.push_front(request));
        batch
    }

    /// How many more coins would let the payments that follow this batch go without waiting.
    fn coins_wanted(&self, batch: &Batch, candidates: &[Candidate], typical: u64) -> usize {
        let queued = self.0.queue.borrow().requests.len();
        let at_rest = if self.is_online() { MIN_READY_COINS } else { 1 };
        let demand = self.transfers_in_flight() + batch.requests.len() - 1 + queued;
        let useful = candidates.partition_point(|coin| coin.units >= typical);
        let expected = self.0.pool.borrow().expected_coins;
        (at_rest + 2 * demand).min(MAX_READY_COINS).saturating_sub(useful + expected)
    }

    fn start_batch(
        &self,
        batch: Batch,
        candidates: &[Candidate],
        may_split: bool,
        place: Place,
    ) -> Result<(), WalletError> {
        let typical = batch.units / batch.requests.len() as u64;
        let wanted = if may_split { self.coins_wanted(&batch, candidates, typical) } else { 0 };
        let chosen = choose::inputs(candidates, batch.units, wanted > 0);
        let mut coins = Vec::new();
        for candidate in &chosen {
            let coin = self.read(|books| books.unspent(&candidate.key))?;
            let opening = self.0.pool.borrow_mut().take_opening(&candidate.key);
            coins.push(coin.zip(opening).expect("a candidate is unspent and ready"));
        }
        let client = self.client();
        let left = choose::budget(&chosen) - batch.units;
        let change = choose::change(left, wanted + 1, typical, || client.random_u64());
        let (orders, replies): (Vec<_>, Vec<_>) = (batch.requests.into_iter())
            .map(|request| ((request.order, request.opening), request.reply))
            .unzip();
        let Some((intent, ballots)) = self.draft(coins, orders, change)? else {
            replies.into_iter().for_each(|reply| drop(reply.send(Err(Refusal::Stalled))));
            return Ok(());
        };
        let pay = async move |wallet: Wallet| {
            let Some(built) = wallet.conduct(intent, ballots).await? else {
                replies.into_iter().for_each(|reply| drop(reply.send(Ok(None))));
                return Ok(());
            };
            let is_saved = wallet.finished(&built).await?;
            for ((order, paid), reply) in built.orders().zip(replies) {
                let receipt = order.receipt(&built.assembled, &indices_of(paid));
                let _ = reply.send(if is_saved { Ok(Some(receipt)) } else { Err(Refusal::Burnt) });
            }
            Ok(())
        };
        self.spawn(async move |wallet| place.hold_for(pay(wallet)).await);
        Ok(())
    }

    /// Makes an intent of coins (largest first) and orders, holds its coins, and lists its ballots.
    /// `None` if some output cannot be kept out of stalled cells.
    pub(crate) fn draft(
        &self,
        coins: Vec<(Coin, Opening)>,
        orders: Vec<(Order, Option<Opening>)>,
        change: Vec<Amount>,
    ) -> Result<Option<(Intent, Vec<Ballot>)>, WalletError> {
        let (coins, mut openings): (Vec<_>, Vec<_>) = coins.into_iter().unzip();
        openings.extend(orders.iter().filter_map(|(_, opening)| *opening));
        let mut plan = Plan {
            entropy: Hash(self.client().random_bytes()),
            unix_ms: self.unix_ms(),
            inputs: coins.iter().map(|coin| coin.input).collect(),
            orders: orders.into_iter().map(|(order, _)| order).collect(),
            change,
            steering: thistle_money::Steering::default(),
        };
        let Some(steering) = self.steer(&plan) else { return Ok(None) };
        plan.steering = steering;
        let (generations, ballots) =
            openings.iter().map(|opening| (opening.generation, opening.ballot)).unzip();
        let intent = Intent { plan, coins, generations };
        self.hold_coins(&intent)?;
        Ok(Some((intent, ballots)))
    }
}
