//! Ways for the tasks of one host to wait for each other. Waiters are woken in the order they came.

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::future::Future;
use std::pin::Pin;
use std::rc::{Rc, Weak};
use std::task::{Context, Poll, Waker};

use futures_channel::oneshot;

/// Wakes every task that waits for some state to change. Clones share their waiters.
#[derive(Clone, Default)]
pub struct Notify {
    waiters: Rc<RefCell<Waiters>>,
}

#[derive(Default)]
struct Waiters {
    /// By their numbers, in ascending order. One that has gone stays as `None` until the next sweep.
    list: Vec<(u64, Option<Waker>)>,
    gone: usize,
    next: u64,
}

impl Waiters {
    /// `None` once it has been notified.
    fn find(&mut self, number: u64) -> Option<&mut Option<Waker>> {
        let index = self.list.binary_search_by_key(&number, |(number, _)| *number).ok()?;
        Some(&mut self.list[index].1)
    }
}

/// A [`Notify`] that has gone ends its waiters.
impl Drop for Waiters {
    fn drop(&mut self) {
        self.list.drain(..).filter_map(|(_, waker)| waker).for_each(Waker::wake);
    }
}

struct Notified(Weak<RefCell<Waiters>>, u64);

impl Future for Notified {
    type Output = ();

    fn poll(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<()> {
        let Some(waiters) = self.0.upgrade() else { return Poll::Ready(()) };
        let mut waiters = waiters.borrow_mut();
        let Some(Some(waker)) = waiters.find(self.1) else { return Poll::Ready(()) };
        waker.clone_from(context.waker());
        Poll::Pending
    }
}

impl Drop for Notified {
    fn drop(&mut self) {
        let Some(waiters) = self.0.upgrade() else { return };
        let mut waiters = waiters.borrow_mut();
        let waker = waiters.find(self.1).and_then(Option::take);
        waiters.gone += usize::from(waker.is_some());
        if waiters.gone * 2 > waiters.list.len() {
            waiters.list.retain(|(_, waker)| waker.is_some());
            waiters.gone = 0;
        }
    }
}

impl Notify {
    /// One with no waiters.
    pub fn new() -> Self {
        Self::default()
    }

    /// Ends at the first [`notify_all`](Self::notify_all) after this call, awaited yet or not.
    pub fn notified(&self) -> impl Future<Output = ()> + Unpin + use<> {
        let waiters = &mut *self.waiters.borrow_mut();
        waiters.next += 1;
        waiters.list.push((waiters.next, Some(Waker::noop().clone())));
        Notified(Rc::downgrade(&self.waiters), waiters.next)
    }

    /// Wakes all who wait now.
    pub fn notify_all(&self) {
        let waiters = &mut *self.waiters.borrow_mut();
        waiters.gone = 0;
        waiters.list.drain(..).filter_map(|(_, waker)| waker).for_each(Waker::wake);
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
