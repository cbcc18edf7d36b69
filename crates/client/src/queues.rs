//! Where work waits until there is room for it: a transaction for the host, and a request for its group.
//!
//! A request goes to all members at once or to none, since one that only some of them serve is
//! wasted. And a payment's steps wait for each other for only a few seconds. If a whole backlog
//! started at once, those waits would run out and most work would be done twice. So a backlog of
//! payments waits before its first step, where it costs nothing.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use foldhash::HashMap;
use futures_util::future::select;
use thistle_overlay::GroupId;
use thistle_protocol::Time;
use thistle_protocol::pace::{LATE, LONGEST_TIMEOUT, SLOW, Window};

use crate::executor::Executor;
use crate::lane::Lane;
use crate::sync::{Notify, Semaphore};
use crate::{Client, Error, Rank};

/// One core finishes this many transactions in about a third of a second. It halves on full links,
/// whose queues take seconds to drain.
const TRANSACTIONS: Window = Window::new(128, Duration::from_secs(8));
/// While it is full and nothing is strained, each two transactions that end within [`BRISK`] earn it a place, up to
/// so many in all. So it is soon wide again where the nodes were slow for a moment, and not on a narrow link.
const MOST_TRANSACTIONS: usize = 512;
const BRISK: Duration = Duration::from_millis(1500);
/// The same for the host's own thread. It halves while the turns are long, so that no step's timer runs out.
const ON_THREAD: Window = Window::new(MOST_TRANSACTIONS, Duration::from_millis(500));
/// So many always fit, since other work may be what fills the thread.
const FEW_TRANSACTIONS: usize = 8;
/// Requests of one kind to one group. It halves when `f+1` members are busy, or slow.
const REQUESTS: Window = Window::new(128, Duration::from_millis(1250));
/// A payer's notes to one shop all go to one group, and 3,000 a second fill this in 170 ms.
const STORES: Window = Window::new(512, Duration::from_millis(1250));
/// Loss makes a group slow too, so that counts only while more than a few requests are under way.
const FEW_REQUESTS: usize = 16;
/// No transaction starts while this many steps of others wait for their groups.
const MAX_STEPS_HELD_UP: usize = 4;
/// Unused queues are forgotten when there are this many.
const SWEEP_AT_QUEUES: usize = 1024;

/// First come, first served, as far as a window has room.
pub(crate) struct Queue {
    /// Held by the first who waits.
    head: Semaphore,
    /// Upkeep joins the others one by one.
    upkeep_head: Semaphore,
    window: Cell<Window>,
    /// Halves of places beyond that, which transactions have earned.
    earned: Cell<usize>,
    /// The places that are taken, by number, and when each lapses.
    places: RefCell<BTreeMap<u64, Time>>,
    entered: Cell<u64>,
    freed: Notify,
    /// When a majority last answered one of its requests.
    pub worked_at: Cell<Time>,
    /// Since when it has done so without a long gap, and the least time that it has taken.
    works_since: Cell<Time>,
    quickest: Cell<Duration>,
}

/// Room for one piece of work. It lapses after 3 s, so work that is stuck keeps nobody out for long.
pub struct Place {
    queue: Rc<Queue>,
    number: u64,
    /// A transaction's has its host's clock, and the time when it was taken.
    began: Option<(Rc<Executor>, Time)>,
}

impl Queue {
    fn new(window: Window) -> Rc<Self> {
        let (places, entered, freed, worked_at, works_since) = Default::default();
        let (head, window, quickest) = (Semaphore::new(1), Cell::new(window), Duration::MAX.into());
        let upkeep_head = Semaphore::new(1);
        Rc::new(Self {
            head,
            upkeep_head,
            window,
            earned: Cell::new(0),
            places,
            entered,
            freed,
            worked_at,
            works_since,
            quickest,
        })
    }

    /// Takes a sign of overload.
    pub fn halve(&self, now: Time) {
        let mut window = self.window.get();
        window.halve(now, self.places.borrow().len());
        self.window.set(window);
        self.earned.set(0);
    }

    fn size(&self, now: Time) -> usize {
        self.window.get().size(now) + self.earned.get() / 2
    }

    /// Takes a transaction that has ended briskly. What is not in use is not kept.
    fn earn(&self, now: Time) {
        let wanted = (2 * self.places.borrow().len()).min(MOST_TRANSACTIONS);
        let most = 2 * wanted.saturating_sub(self.window.get().size(now));
        self.earned.update(|earned| most.min(earned + 1));
    }

    /// Takes a request that a majority has served.
    pub fn served(&self, client: &Client, sent_at: Time) {
        let now = client.now();
        if now - self.worked_at.replace(now) > LATE {
            self.works_since.set(now);
        }
        self.quickest.update(|quickest| quickest.min(now - sent_at));
        // One that has sat out an outage says nothing of the load.
        let (took, limit) = (now - sent_at, self.quickest.get() + SLOW);
        let is_slow = sent_at >= self.works_since.get() && took > limit;
        if is_slow
            && self.is_crowded()
            && took > limit + client.links().window.pauses.excuse(sent_at)
        {
            self.halve(now);
        }
    }

    /// Whether so many requests are under way that a late one may only be behind the others.
    pub fn is_crowded(&self) -> bool {
        self.places.borrow().len() > FEW_REQUESTS
    }

    /// Counts a step of a payment as held up, until the result is dropped. A stalled or very slow
    /// group must not keep back the payments that go elsewhere.
    fn hold_up(&self, client: &Client, lane: Lane) -> Option<Rc<()>> {
        let counts = matches!(lane, Lane::Store | Lane::Write)
            && client.rank() == Rank::Awaited
            && client.now() - self.worked_at.get() < LONGEST_TIMEOUT;
        counts.then(|| Rc::clone(&client.shared.queues.borrow().held_up))
    }

    pub async fn enter(self: &Rc<Self>, client: &Client) -> Place {
        let _upkeep_head = match client.rank() {
            Rank::Awaited => None,
            Rank::Upkeep => Some(self.upkeep_head.acquire().await),
        };
        let _head = self.head.acquire().await;
        let number = self.entered.replace(self.entered.get() + 1);
        self.await_room(client, number).await;
        Place { queue: Rc::clone(self), number, began: None }
    }

    /// Starts the time of a place, if the older ones leave room in the window.
    fn find_room(&self, now: Time, number: u64) -> bool {
        let (size, mut places) = (self.size(now), self.places.borrow_mut());
        if places.len() >= size {
            places.retain(|_, lapse| *lapse > now);
        }
        let has_room = places.len() < size || places.range(..number).count() < size;
        if has_room {
            places.insert(number, now + LONGEST_TIMEOUT);
        }
        has_room
    }

    async fn await_room(&self, client: &Client, number: u64) {
        while !self.find_room(client.now(), number) {
            self.await_freed(client, LONGEST_TIMEOUT).await;
        }
    }

    /// Waits until a place is given up or lapses, or for `limit`.
    async fn await_freed(&self, client: &Client, limit: Duration) {
        let now = client.now();
        let lapses = |places: &BTreeMap<u64, Time>| {
            places.values().copied().filter(|lapse| *lapse > now).fold(now + limit, Time::min)
        };
        let lapse = lapses(&self.places.borrow());
        select(self.freed.notified(), client.sleep_until(lapse)).await;
    }
}

impl Place {
    /// Keeps the place of a refused request until `time`, so that no younger one goes ahead, and ends
    /// once the window has room for it again.
    pub(crate) fn come_back(
        &self,
        client: &Client,
        lane: Lane,
        time: Time,
    ) -> impl Future<Output = ()> + use<> {
        let (queue, number, client) = (Rc::clone(&self.queue), self.number, client.clone());
        queue.places.borrow_mut().insert(number, Time(u64::MAX));
        let held_up = queue.hold_up(&client, lane);
        async move {
            client.sleep_until(time).await;
            queue.await_room(&client, number).await;
            drop(held_up);
        }
    }

    /// Runs `work`, and then gives the place up.
    pub async fn hold_for<T>(self, work: impl Future<Output = T>) -> T {
        work.await
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        if let Some((clock, began)) = &self.began
            && clock.now() - *began < BRISK
        {
            self.queue.earn(clock.now());
        }
        self.queue.places.borrow_mut().remove(&self.number);
        self.queue.freed.notify_all();
    }
}

pub(crate) struct Queues {
    transactions: Rc<Queue>,
    on_thread: Cell<Window>,
    requests: HashMap<(GroupId, Lane), Rc<Queue>>,
    sweep_at: usize,
    /// Cloned by each step of a payment that has lately begun to wait for a group that works.
    held_up: Rc<()>,
}

impl Default for Queues {
    fn default() -> Self {
        let (requests, held_up) = Default::default();
        Self {
            transactions: Queue::new(TRANSACTIONS),
            on_thread: Cell::new(ON_THREAD),
            requests,
            sweep_at: SWEEP_AT_QUEUES,
            held_up,
        }
    }
}

impl Client {
    /// A place for one more transaction, if the host and the network have room.
    pub(crate) fn take_transaction_place(&self) -> Option<Place> {
        let (now, Queues { transactions: queue, on_thread, held_up, .. }) =
            (self.now(), &*self.shared.queues.borrow());
        if Rc::strong_count(held_up) > MAX_STEPS_HELD_UP || self.links().is_backed_up(now) {
            return None;
        }
        let under_way = queue.places.borrow().values().filter(|lapse| **lapse > now).count();
        let mut window = on_thread.get();
        if self.is_thread_crowded() {
            window.halve(now, under_way);
            on_thread.set(window);
        }
        if under_way >= window.size(now).max(FEW_TRANSACTIONS) {
            return None;
        }
        let number = queue.entered.replace(queue.entered.get() + 1);
        let began = Some((Rc::clone(&self.shared.executor), now));
        queue.find_room(now, number).then(|| Place { queue: Rc::clone(queue), number, began })
    }

    /// Narrows the window of transactions if the network is strained. It is called once for each.
    pub(crate) fn weigh_strain(&self) {
        if self.is_strained() {
            self.shared.queues.borrow().transactions.halve(self.now());
        }
    }

    /// Waits until a transaction's place is free, or for `limit`.
    pub(crate) async fn await_freed_transaction(&self, limit: Duration) {
        let queue = Rc::clone(&self.shared.queues.borrow().transactions);
        queue.await_freed(self, limit).await;
    }

    pub(crate) fn queue(&self, group: GroupId, lane: Lane) -> Rc<Queue> {
        let Queues { requests, sweep_at, .. } = &mut *self.shared.queues.borrow_mut();
        if requests.len() >= *sweep_at {
            let now = self.now();
            requests.retain(|_, it| Rc::strong_count(it) > 1 || !it.window.get().is_whole(now));
            *sweep_at = SWEEP_AT_QUEUES.max(2 * requests.len());
        }
        Rc::clone(
            requests
                .entry((group, lane))
                .or_insert_with(|| Queue::new(if lane == Lane::Store { STORES } else { REQUESTS })),
        )
    }

    /// Waits for a place in a group's queue, for as long as the group keeps answering others.
    pub(crate) async fn await_turn(&self, queue: &Rc<Queue>, lane: Lane) -> Result<Place, Error> {
        let (start, mut place) = (self.now(), pin!(queue.enter(self)));
        let mut held_up = queue.hold_up(self, lane);
        loop {
            let left = queue.worked_at.get().max(start) + self.patience - self.now();
            match self.timeout(left.min(LONGEST_TIMEOUT), &mut place).await {
                Some(place) => return Ok(place),
                None if left.is_zero() => return Err(Error::Unavailable),
                None => drop(held_up.take()),
            }
        }
    }
}
