//! Ways for the tasks of one host to wait for each other. Waiters are woken in the order they came.

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::future::Future;
use std::rc::Rc;

use futures_channel::oneshot;
use futures_util::FutureExt;

/// Wakes every task that waits for some state to change. Clones share their waiters.
#[derive(Clone, Default)]
pub struct Notify {
    waiters: Rc<RefCell<Vec<oneshot::Sender<()>>>>,
}

impl Notify {
    /// One with no waiters.
    pub fn new() -> Self {
        Self::default()
    }

    /// Ends at the first [`notify_all`](Self::notify_all) after this call, awaited yet or not.
    pub fn notified(&self) -> impl Future<Output = ()> + Unpin + use<> {
        let (sender, receiver) = oneshot::channel();
        let mut waiters = self.waiters.borrow_mut();
        if waiters.len() == waiters.capacity() {
            waiters.retain(|waiter| !waiter.is_canceled());
            // Doubling what is left keeps the sweeps rare.
            let left = waiters.len();
            waiters.reserve(left);
        }
        waiters.push(sender);
        receiver.map(drop)
    }

    /// Wakes all who wait now.
    pub fn notify_all(&self) {
        // Dropping a sender ends its receiver.
        drop(self.waiters.take());
    }
}

/// Limits how many tasks do something at once. Clones share their permits.
#[derive(Clone)]
pub struct Semaphore(Rc<Permits>);

struct Permits {
    free: Cell<usize>,
    waiters: RefCell<VecDeque<oneshot::Sender<Permit>>>,
}

/// A place in a [`Semaphore`], given back when dropped.
#[must_use = "the permit is given back at once unless it is kept"]
pub struct Permit(Option<Rc<Permits>>);

impl Semaphore {
    /// One with that many permits.
    pub fn new(permits: usize) -> Self {
        Self(Rc::new(Permits { free: Cell::new(permits), waiters: RefCell::default() }))
    }

    /// Waits for a permit.
    pub async fn acquire(&self) -> Permit {
        if let Some(free) = self.0.free.get().checked_sub(1) {
            self.0.free.set(free);
            return Permit(Some(Rc::clone(&self.0)));
        }
        let (sender, receiver) = oneshot::channel();
        self.0.waiters.borrow_mut().push_back(sender);
        receiver.await.expect("the semaphore outlives this borrow, and drops no sender unsent")
    }
}

impl Drop for Permit {
    fn drop(&mut self) {
        let Some(permits) = self.0.take() else { return };
        loop {
            let Some(waiter) = permits.waiters.borrow_mut().pop_front() else { break };
            match waiter.send(Permit(Some(Rc::clone(&permits)))) {
                Ok(()) => return,
                // That waiter gave up. Emptying its permit keeps this loop from recursing.
                Err(mut unwanted) => unwanted.0 = None,
            }
        }
        permits.free.set(permits.free.get() + 1);
    }
}
