//! A single-threaded executor whose only clock is the time it is given.
//!
//! Tasks run in the order they were woken, upkeep last, and timers fire in the order of their deadlines, so a run
//! repeats exactly when its inputs do.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, VecDeque};
use std::future::Future;
use std::pin::Pin;
use std::rc::Rc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::task::{Context, Poll, Wake, Waker};
use std::thread::{self, ThreadId};

use futures_channel::oneshot;
use futures_util::future::{AbortHandle, Abortable};
use slab::Slab;
use thistle_protocol::Time;

use crate::rank::{Rank, UPKEEP_SHARE};

/// Tasks polled in one turn. The clock stands still during a turn and nothing is sent or received,
/// so a long turn would show up as a slow network.
const POLLS_PER_TURN: usize = 256;
/// What awaited tasks have made leaves when the turn ends, so upkeep adds little to one.
const UPKEEP_PER_TURN: usize = POLLS_PER_TURN / UPKEEP_SHARE;

/// The part of the executor that wakers reach, possibly from other threads.
struct Ready {
    queue: Mutex<VecDeque<Arc<Signal>>>,
    upkeep: Mutex<VecDeque<Arc<Deferral>>>,
    home: ThreadId,
    wake_driver: Mutex<Option<Box<dyn Fn() + Send + Sync>>>,
}

/// One task's waker.
struct Signal {
    index: usize,
    /// Set while the task is in the queue, and for good once it has ended.
    queued: AtomicBool,
    ready: std::sync::Weak<Ready>,
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

impl Wake for Signal {
    fn wake(self: Arc<Self>) {
        if self.queued.swap(true, Ordering::AcqRel) {
            return;
        }
        let Some(ready) = self.ready.upgrade() else { return };
        ready.push(&ready.queue, self);
    }
}

impl Ready {
    fn push<T>(&self, queue: &Mutex<VecDeque<T>>, item: T) {
        let mut queue = lock(queue);
        queue.push_back(item);
        // With other tasks ready, the driver is awake or has been told.
        let is_first = queue.len() == 1;
        drop(queue);
        if is_first
            && thread::current().id() != self.home
            && let Some(wake_driver) = &*lock(&self.wake_driver)
        {
            wake_driver();
        }
    }
}

/// The waker of a piece of upkeep. It wakes the task when upkeep has its turn.
pub(crate) struct Deferral {
    task: Mutex<Waker>,
    queued: AtomicBool,
    ready: std::sync::Weak<Ready>,
}

impl Deferral {
    pub fn of(self: &Arc<Self>, task: &Waker) -> Waker {
        lock(&self.task).clone_from(task);
        Waker::from(Arc::clone(self))
    }
}

impl Wake for Deferral {
    fn wake(self: Arc<Self>) {
        if !self.queued.swap(true, Ordering::AcqRel)
            && let Some(ready) = self.ready.upgrade()
        {
            ready.push(&ready.upkeep, self);
        }
    }
}

struct Entry {
    /// Taken out while it is polled, so that it can spawn.
    future: Option<Pin<Box<dyn Future<Output = ()>>>>,
    signal: Arc<Signal>,
}

pub(crate) struct Executor {
    now: Cell<Time>,
    tasks: RefCell<Slab<Entry>>,
    ready: Arc<Ready>,
    timers: RefCell<BTreeMap<(Time, u64), Waker>>,
    timers_made: Cell<u64>,
    /// That of the work which is being polled.
    pub rank: Cell<Rank>,
    behind_since: Cell<Option<Time>>,
}

impl Executor {
    pub fn new(now: Time) -> Self {
        let ready = Ready {
            queue: Mutex::default(),
            upkeep: Mutex::default(),
            home: thread::current().id(),
            wake_driver: Mutex::default(),
        };
        Self {
            now: Cell::new(now),
            tasks: RefCell::default(),
            ready: Arc::new(ready),
            timers: RefCell::default(),
            timers_made: Cell::new(0),
            rank: Cell::default(),
            behind_since: Cell::new(None),
        }
    }

    pub fn now(&self) -> Time {
        self.now.get()
    }

    pub fn set_now(&self, now: Time) {
        self.now.set(now.max(self.now.get()));
    }

    pub fn set_waker(&self, wake_driver: Box<dyn Fn() + Send + Sync>) {
        *lock(&self.ready.wake_driver) = Some(wake_driver);
    }

    pub fn spawn<T: 'static>(&self, future: impl Future<Output = T> + 'static) -> Task<T> {
        let (sender, output) = oneshot::channel();
        let (abort, registration) = AbortHandle::new_pair();
        // Boxed first, or each wrapper below would hold its own copy of a large future.
        let future = Abortable::new(Box::pin(future), registration);
        let finished = Rc::new(Cell::new(false));
        let mark = Rc::clone(&finished);
        let future = Box::pin(async move {
            if let Ok(value) = future.await {
                // Nobody listens to a detached task.
                let _ = sender.send(value);
            }
            mark.set(true);
        });
        let mut tasks = self.tasks.borrow_mut();
        let entry = tasks.vacant_entry();
        let ready = Arc::downgrade(&self.ready);
        let signal = Arc::new(Signal { index: entry.key(), queued: AtomicBool::new(false), ready });
        entry.insert(Entry { future: Some(future), signal: Arc::clone(&signal) });
        signal.wake();
        Task { output, abort, finished }
    }

    /// Fires the timers that are due, then polls a bounded number of tasks.
    pub fn run(&self) {
        while let Some(waker) = self.pop_due_timer() {
            waker.wake();
        }
        let mut polls = 0;
        self.poll_ready(&mut polls);
        let is_behind = !lock(&self.ready.queue).is_empty();
        self.behind_since.update(|since| is_behind.then(|| since.unwrap_or(self.now())));
        for _ in 0..UPKEEP_PER_TURN {
            let Some(deferral) = lock(&self.ready.upkeep).pop_front() else { break };
            deferral.queued.store(false, Ordering::Release);
            let task = lock(&deferral.task).clone();
            task.wake();
            self.poll_ready(&mut polls);
        }
    }

    fn poll_ready(&self, polls: &mut usize) {
        while *polls < POLLS_PER_TURN {
            let Some(signal) = lock(&self.ready.queue).pop_front() else { break };
            self.poll(&signal);
            *polls += 1;
        }
    }

    /// Since when no turn has had time for all awaited tasks.
    pub fn behind_since(&self) -> Option<Time> {
        self.behind_since.get()
    }

    pub fn deferral(&self) -> Arc<Deferral> {
        let (task, ready) = (Mutex::new(Waker::noop().clone()), Arc::downgrade(&self.ready));
        Arc::new(Deferral { task, queued: AtomicBool::new(false), ready })
    }

    fn pop_due_timer(&self) -> Option<Waker> {
        let mut timers = self.timers.borrow_mut();
        timers.first_entry().filter(|timer| timer.key().0 <= self.now()).map(|timer| timer.remove())
    }

    fn poll(&self, signal: &Arc<Signal>) {
        // A task that woke itself and then ended leaves a signal whose index may be another's by now.
        let future = match self.tasks.borrow_mut().get_mut(signal.index) {
            Some(entry) if Arc::ptr_eq(&entry.signal, signal) => entry.future.take(),
            _ => None,
        };
        let Some(mut future) = future else { return };
        signal.queued.store(false, Ordering::Release);
        let waker = Waker::from(Arc::clone(signal));
        if future.as_mut().poll(&mut Context::from_waker(&waker)).is_pending() {
            self.tasks.borrow_mut()[signal.index].future = Some(future);
        } else {
            signal.queued.store(true, Ordering::Release);
            self.tasks.borrow_mut().remove(signal.index);
        }
    }

    pub fn has_ready_tasks(&self) -> bool {
        !lock(&self.ready.queue).is_empty() || !lock(&self.ready.upkeep).is_empty()
    }

    pub fn next_deadline(&self) -> Option<Time> {
        if self.has_ready_tasks() {
            return Some(self.now());
        }
        self.timers.borrow().first_key_value().map(|((time, _), _)| *time)
    }

    /// Drops every task. Tasks hold handles to the executor, so nothing else would free them.
    pub fn drop_tasks(&self) {
        // A task's destructors may spawn.
        while !self.tasks.borrow().is_empty() {
            drop(self.tasks.take());
        }
    }

    pub fn sleep_until(self: &Rc<Self>, time: Time) -> Sleep {
        let serial = self.timers_made.replace(self.timers_made.get() + 1);
        Sleep { executor: Rc::clone(self), timer: (time, serial), armed: false }
    }
}

/// A spawned task, and a future of its result. Dropping it lets the task run on.
pub struct Task<T> {
    output: oneshot::Receiver<T>,
    abort: AbortHandle,
    finished: Rc<Cell<bool>>,
}

impl<T> Task<T> {
    /// The task's result, once, if it has ended.
    pub fn try_take(&mut self) -> Option<T> {
        self.output.try_recv().ok().flatten()
    }

    /// Whether the task has ended, by returning or by being aborted.
    pub fn is_finished(&self) -> bool {
        self.finished.get()
    }

    /// Stops the task at its current `await`. It then never gives a result.
    pub fn abort(&self) {
        self.abort.abort();
    }
}

impl<T> Future for Task<T> {
    type Output = T;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<T> {
        match Pin::new(&mut self.output).poll(context) {
            Poll::Ready(Ok(value)) => Poll::Ready(value),
            Poll::Ready(Err(oneshot::Canceled)) | Poll::Pending => Poll::Pending,
        }
    }
}

/// A future that ends at a time on the host's clock.
#[must_use = "a sleep does nothing until it is awaited"]
pub struct Sleep {
    executor: Rc<Executor>,
    timer: (Time, u64),
    armed: bool,
}

impl Future for Sleep {
    type Output = ();

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<()> {
        if self.executor.now() >= self.timer.0 {
            return Poll::Ready(());
        }
        self.executor.timers.borrow_mut().insert(self.timer, context.waker().clone());
        self.armed = true;
        Poll::Pending
    }
}

impl Drop for Sleep {
    fn drop(&mut self) {
        if self.armed {
            self.executor.timers.borrow_mut().remove(&self.timer);
        }
    }
}

/// Lets every other ready task run first. Long computations call it between steps.
pub async fn yield_now() {
    let mut yielded = false;
    std::future::poll_fn(|context| {
        if std::mem::replace(&mut yielded, true) {
            return Poll::Ready(());
        }
        context.waker().wake_by_ref();
        Poll::Pending
    })
    .await;
}
