//! When new work may begin. Under overload it waits before its first step, where that costs nothing.
//!
//! What somebody waits for stands in the *line*, oldest first. Upkeep waits for *leisure*: a time when nothing
//! of that kind is queued anywhere in the host.
//!
//! Only a few begin in each turn of the host, so a slow thread, whose turns are long, begins fewer.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::rc::Rc;
use std::time::Duration;

use futures_channel::oneshot;
use thistle_protocol::Time;

use crate::{Client, Place};

/// Transactions that begin in one turn. As much upkeep may, if it finds leisure at once.
const STARTS_PER_TURN: u32 = 8;
/// So much other work from the line counts as one transaction.
const OTHERS_PER_START: u32 = 4;
/// Other work need not join a line that is shorter than this. One wallet takes only one place in it.
const SHORT_LINE: usize = 4;
/// A host is behind once awaited work has been queued for this long.
const BEHIND_AFTER: Duration = Duration::from_millis(100);
/// Upkeep that has had to wait begins one by one: so far apart at leisure, and without any.
const LEISURE_GAP: Duration = Duration::from_millis(1);
const STARVED_GAP: Duration = Duration::from_millis(250);
const LOOK_PERIOD: Duration = Duration::from_millis(5);
/// The clock stands still during a turn.
const NEXT_TURN: Duration = Duration::from_micros(1);

enum Waiter {
    Transaction(oneshot::Sender<Place>),
    Other(oneshot::Sender<()>),
}

/// Counts what begins in one turn.
#[derive(Default)]
struct Starts(Cell<(Time, u32)>);

impl Starts {
    fn has_room(&self, now: Time) -> bool {
        let (turn, parts) = self.0.get();
        turn != now || parts < STARTS_PER_TURN * OTHERS_PER_START
    }

    fn count(&self, now: Time, parts: u32) {
        self.0.update(|(turn, before)| (now, if turn == now { before + parts } else { parts }));
    }
}

#[derive(Default)]
pub(crate) struct Line {
    /// By when each was first wanted. A task lets them in for as long as there are any.
    waiters: RefCell<BTreeMap<(Time, u64), Waiter>>,
    starts: Starts,
    /// The same two for upkeep.
    upkeep: RefCell<VecDeque<oneshot::Sender<()>>>,
    upkeep_starts: Starts,
    /// When each [`Backlog`] began.
    backlogs: Rc<RefCell<BTreeSet<(Time, u64)>>>,
    serial: Cell<u64>,
}

impl Line {
    fn key(&self, time: Time) -> (Time, u64) {
        (time, self.serial.replace(self.serial.get() + 1))
    }
}

/// Tells the host, until it is dropped, that awaited work stands in a queue.
#[must_use = "the backlog ends at once unless it is kept"]
pub struct Backlog(Rc<RefCell<BTreeSet<(Time, u64)>>>, (Time, u64));

impl Drop for Backlog {
    fn drop(&mut self) {
        self.0.borrow_mut().remove(&self.1);
    }
}

impl Client {
    /// Waits until the host and the network have room for one more transaction. If nothing is backed up, it
    /// takes no time. The one that has been [wanted](Self::wanted_since) longest goes first.
    pub async fn await_place(&self) -> Place {
        if self.shared.line.waiters.borrow().is_empty() {
            self.weigh_strain();
            if self.shared.line.starts.has_room(self.now())
                && let Some(place) = self.start_transaction()
            {
                return place;
            }
        }
        let (sender, place) = oneshot::channel();
        self.join_line(Waiter::Transaction(sender));
        let Ok(place) = place.await else { return std::future::pending().await };
        place
    }

    /// Waits behind those transactions, if they are many. It is for the first step of other work that somebody waits for.
    pub async fn await_line(&self) {
        if self.has_line() {
            let (sender, turn) = oneshot::channel();
            self.join_line(Waiter::Other(sender));
            _ = turn.await;
        }
    }

    /// Whether [`Self::await_line`] would wait. A head start then gains a payment nothing, and delays older ones.
    pub fn has_line(&self) -> bool {
        self.shared.line.waiters.borrow().len() >= SHORT_LINE
    }

    /// Waits until the host is not [behind](Self::is_behind). It is for the first step of upkeep.
    ///
    /// Four a second go on even if it stays behind, or fewer in a gateway's line, in the order of their calls. Dropping the future costs nothing,
    /// so a caller should stop waiting when somebody comes to need its work.
    pub async fn await_leisure(&self) {
        let line = &self.shared.line;
        if !self.is_behind() && line.upkeep_starts.has_room(self.now()) {
            return line.upkeep_starts.count(self.now(), OTHERS_PER_START);
        }
        let (sender, turn) = oneshot::channel();
        if line.upkeep.borrow().is_empty() {
            drop(self.spawn(self.clone().let_upkeep_in()));
        }
        line.upkeep.borrow_mut().push_back(sender);
        _ = turn.await;
    }

    /// Whether work that somebody waits for has been queued for a while: for the thread, for a place, for the link,
    /// at the nodes, or in a [`Backlog`].
    pub fn is_behind(&self) -> bool {
        let backlog = self.shared.line.backlogs.borrow().first().map(|(since, _)| *since);
        let mut queued = backlog.into_iter().chain(self.shared.executor.behind_since());
        queued.any(|since| self.now() - since >= BEHIND_AFTER)
            || self.is_strained()
            || self.is_thread_crowded()
    }

    /// For a queue that the host cannot see. Keep it while awaited work waits for room there, and not for an answer.
    pub fn backlog(&self) -> Backlog {
        let line = &self.shared.line;
        let key = line.key(self.now());
        line.backlogs.borrow_mut().insert(key);
        Backlog(Rc::clone(&line.backlogs), key)
    }

    pub(crate) fn is_thread_crowded(&self) -> bool {
        self.links().window.pauses.is_crowded(self.now())
    }

    fn start_transaction(&self) -> Option<Place> {
        let place = self.take_transaction_place()?;
        self.shared.line.starts.count(self.now(), OTHERS_PER_START);
        Some(place)
    }

    fn join_line(&self, waiter: Waiter) {
        let line = &self.shared.line;
        let mut waiters = line.waiters.borrow_mut();
        if waiters.is_empty() {
            drop(self.spawn(self.clone().let_line_in()));
        }
        waiters.insert(line.key(self.wanted_since.unwrap_or(self.now())), waiter);
    }

    async fn let_line_in(self) {
        let (line, _backlog) = (&self.shared.line, self.backlog());
        loop {
            if !line.starts.has_room(self.now()) {
                self.sleep(NEXT_TURN).await;
            }
            let Some((key, waiter)) = line.waiters.borrow_mut().pop_first() else { return };
            match waiter {
                Waiter::Other(turn) => line.starts.count(self.now(), turn.send(()).is_ok().into()),
                Waiter::Transaction(sender) if sender.is_canceled() => {}
                Waiter::Transaction(sender) => match self.start_transaction() {
                    Some(place) => {
                        drop(sender.send(place));
                        self.weigh_strain();
                    }
                    None => {
                        line.waiters.borrow_mut().insert(key, Waiter::Transaction(sender));
                        self.await_freed_transaction(LOOK_PERIOD).await;
                    }
                },
            }
            if line.waiters.borrow().is_empty() {
                return;
            }
        }
    }

    async fn let_upkeep_in(self) {
        let (line, mut last) = (&self.shared.line, self.now());
        while !line.upkeep.borrow().is_empty() {
            self.sleep(if self.is_behind() { LOOK_PERIOD * 5 } else { LEISURE_GAP }).await;
            let gap = STARVED_GAP.max(self.links().marks.upkeep_gap(self.now()));
            if !self.is_behind() || self.now() - last >= gap {
                let mut upkeep = line.upkeep.borrow_mut();
                while upkeep.pop_front().is_some_and(|turn| turn.send(()).is_err()) {}
                last = self.now();
            }
        }
    }
}
