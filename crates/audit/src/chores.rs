//! A queue of work that is done beside its owner's, a limited amount at a time.

use std::{
    cell::{Cell, RefCell},
    collections::VecDeque,
    convert::Infallible,
};

use futures_util::{
    StreamExt,
    future::{Either, select},
    stream::FuturesUnordered,
};
use thistle_client::sync::Notify;

use crate::Error;

pub(crate) struct Chores<T> {
    at_once: usize,
    waiting: RefCell<VecDeque<T>>,
    /// Those that wait, and those under way.
    count: Cell<usize>,
    added: Notify,
    ended: Notify,
}

impl<T> Chores<T> {
    pub fn new(at_once: usize) -> Self {
        let (waiting, count, added, ended) = Default::default();
        Chores { at_once, waiting, count, added, ended }
    }

    pub fn add(&self, chore: T) {
        self.waiting.borrow_mut().push_back(chore);
        self.count.update(|count| count + 1);
        self.added.notify_all();
    }

    pub async fn until_fewer_than(&self, count: usize) {
        while self.count.get() >= count {
            self.ended.notified().await;
        }
    }

    /// Does the chores for as long as it is polled, or until one fails.
    pub async fn run(
        &self,
        work: impl AsyncFn(T) -> Result<(), Error>,
    ) -> Result<Infallible, Error> {
        let mut under_way = FuturesUnordered::new();
        loop {
            while under_way.len() < self.at_once {
                let Some(chore) = self.waiting.borrow_mut().pop_front() else { break };
                under_way.push(work(chore));
            }
            if under_way.is_empty() {
                self.added.notified().await;
            } else if let Either::Left((Some(result), _)) =
                select(under_way.next(), self.added.notified()).await
            {
                result?;
                self.count.update(|count| count - 1);
                self.ended.notify_all();
            }
        }
    }
}
