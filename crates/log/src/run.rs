//! What the loops of one run share, and the one way to the owner's fold.

use std::cell::{Cell, RefCell};
use std::pin::pin;

use futures_util::future::{Either, pending, select};
use thistle_client::Client;
use thistle_client::sync::Semaphore;
use thistle_protocol::Time;

use crate::fetcher::Fetcher;
use crate::format::{Entry, Mark};
use crate::homes::Homes;
use crate::log::Shared;
use crate::storer::Storer;
use crate::turns::{Bid, Turns};
use crate::{Cursor, Error, Halted, Owner};

pub(crate) struct Run<'a> {
    pub shared: &'a Shared,
    pub owner: &'a dyn Owner,
    pub homes: Homes,
    pub fetcher: Fetcher,
    pub storer: Storer,
    pub turns: RefCell<Turns>,
    /// The copy wants a turn that another holds.
    pub is_waiting: Cell<bool>,
    pub catching_up: Semaphore,
    /// When the catching up began that is under way.
    pub behind_since: Cell<Option<Time>>,
    pub failed_catch_ups: Cell<u64>,
}

impl<'a> Run<'a> {
    pub fn new(shared: &'a Shared, owner: &'a dyn Owner) -> Self {
        let last_bid = shared.cursor.borrow().last_bid;
        Self {
            shared,
            owner,
            homes: Homes::new(&shared.keys),
            fetcher: Fetcher::new(),
            storer: Storer::new(),
            turns: Turns::new(owner.client().now(), owner.unix_ms(), last_bid).into(),
            is_waiting: Cell::new(false),
            catching_up: Semaphore::new(1),
            behind_since: Cell::new(None),
            failed_catch_ups: Cell::new(0),
        }
    }

    pub async fn work(&self) -> Error {
        if !self.shared.is_abandoned.get()
            && let Either::Right((error, _)) =
                select(self.shared.abandoned.notified(), pin!(self.work_by_quorum())).await
        {
            return error;
        }
        self.shared.turn_away(&Error::Abandoned);
        self.keep_salvaging().await
    }

    async fn work_by_quorum(&self) -> Error {
        let (leading, storing) = (pin!(self.keep_leading()), pin!(self.keep_storing()));
        let writing = async { select(leading, storing).await.factor_first().0 };
        select(pin!(writing), pin!(self.keep_reading())).await.factor_first().0
    }

    pub fn client(&self) -> Client {
        self.owner.client()
    }

    pub fn folded(&self) -> Mark {
        self.shared.cursor.borrow().folded
    }

    /// Takes decided entries, numbered from `first`. A reading and a turn may both bring the same ones.
    pub fn fold(&self, first: u64, entries: impl Iterator<Item = Entry>) -> Result<(), Error> {
        let mut cursor = self.shared.cursor.borrow().clone();
        let start = cursor.entries();
        let known = start.checked_sub(first).expect("entries come without gaps");
        let (mut fresh, mut own) = (Vec::new(), Vec::new());
        for entry in entries.skip(known as usize) {
            own.extend(self.shared.outbox.borrow_mut().matches(cursor.entries(), &entry.item));
            cursor.folded = cursor.folded.after([&entry.item]);
            fresh.push(entry.into_bytes());
        }
        if !fresh.is_empty() {
            self.save(start, &fresh, cursor)?;
            self.shared.outbox.borrow_mut().end_decided(own);
        }
        Ok(())
    }

    /// The next run in this folder will not wait for this bid, however this run ends.
    pub fn save_bid(&self, bid: Bid) -> Result<(), Error> {
        let cursor = Cursor { folded: self.folded(), last_bid: Some(bid) };
        self.save(cursor.entries(), &[], cursor)
    }

    fn save(&self, first: u64, entries: &[Vec<u8>], cursor: Cursor) -> Result<(), Error> {
        self.owner.fold(first, entries, &cursor).map_err(|Halted| Error::Halted)?;
        self.shared.cursor.replace(cursor);
        Ok(())
    }
}

/// Ends at `time`, if there is one.
pub(crate) fn alarm(
    client: &Client,
    time: Option<Time>,
) -> impl Future<Output = ()> + Unpin + use<> {
    time.map_or(Either::Right(pending()), |time| Either::Left(client.sleep_until(time)))
}
