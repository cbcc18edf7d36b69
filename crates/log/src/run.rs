//! What the loops of one run share, and the one way to the owner's fold.

use std::cell::{Cell, RefCell};
use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use futures_util::future::{Either, pending, select};
use thistle_client::Client;
use thistle_client::sync::Semaphore;
use thistle_protocol::Time;

use crate::cursor::Guesses;
use crate::fetcher::Fetcher;
use crate::format::{Entry, Mark};
use crate::homes::Homes;
use crate::log::Shared;
use crate::moving::Move;
use crate::storer::Storer;
use crate::turns::{Bid, Turns};
use crate::{Cursor, Error, Halted, Keys, Owner};

/// A run that finds no abridged requests loses a round trip, so the next ones try none for a day.
const REFUSAL_MEMORY_MS: u64 = 24 * 3600 * 1000;

pub(crate) struct Run<'a> {
    pub shared: &'a Shared,
    pub owner: &'a dyn Owner,
    /// A run ends when this changes.
    pub moved: Option<Move>,
    pub keys: Rc<Keys>,
    pub homes: Homes,
    pub fetcher: Fetcher,
    pub storer: Storer,
    pub turns: RefCell<Turns>,
    /// How often the copy looks at the log, while it wants a turn that another holds.
    pub poll_gap: Cell<Option<Duration>>,
    pub catching_up: Semaphore,
    /// When the catching up began that is under way.
    pub behind_since: Cell<Option<Time>>,
    pub failed_catch_ups: Cell<u64>,
    /// More heads are under way, so the last is not worth its room on the owner's disk.
    pub is_streaming: Cell<bool>,
}

impl<'a> Run<'a> {
    pub fn new(shared: &'a Shared, owner: &'a dyn Owner) -> Self {
        let Cursor { last_bid, guesses, moved, .. } = shared.cursor.borrow().clone();
        let keys = shared.keys();
        let is_recent = |time: u64| time.abs_diff(owner.unix_ms()) < REFUSAL_MEMORY_MS;
        let text = (!guesses.refused_at.is_some_and(is_recent)).then_some(guesses.text);
        Self {
            shared,
            owner,
            homes: Homes::new(&keys, moved.map(|it| it.at), text, Rc::downgrade(&shared.haste)),
            moved,
            keys,
            fetcher: Fetcher::new(),
            storer: Storer::new(),
            turns: Turns::new(owner.client().now(), owner.unix_ms(), last_bid).into(),
            poll_gap: Cell::new(None),
            catching_up: Semaphore::new(1),
            behind_since: Cell::new(None),
            failed_catch_ups: Cell::new(0),
            is_streaming: Cell::new(false),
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
        if self.keys.signer.is_none() && self.shared.can_write() {
            return Box::pin(self.await_move()).await;
        }
        let (leading, storing) = (pin!(self.keep_leading()), pin!(self.keep_storing()));
        let writing = async { select(leading, storing).await.factor_first().0 };
        let (reading, backing_up) = (pin!(self.keep_reading()), pin!(self.keep_backing_up()));
        let others = async { select(reading, backing_up).await.factor_first().0 };
        let end = select(pin!(writing), pin!(others)).await.factor_first().0;
        if end == Error::Moved {
            self.back_up().await;
        }
        end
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
        if cursor.moved != self.moved {
            return Err(Error::Moved);
        }
        let start = cursor.entries();
        let known = start.checked_sub(first).expect("entries come without gaps");
        let (mut fresh, mut own) = (Vec::new(), Vec::new());
        for entry in entries.skip(known as usize) {
            own.extend(self.shared.outbox.borrow_mut().matches(cursor.entries(), &entry.item));
            cursor.folded = cursor.folded.after([&entry.item]);
            let entry = entry.into_bytes();
            let moved = self.move_by(&entry).map(|to| Move { to, at: cursor.folded });
            fresh.push(entry);
            if moved.is_some() {
                (cursor.moved, cursor.last_bid) = (moved, None);
                break;
            }
        }
        let has_moved = cursor.moved != self.moved;
        if !fresh.is_empty() {
            self.save(start, &fresh, cursor)?;
            self.shared.outbox.borrow_mut().end_decided(own);
            self.shared.followed_at.set((!self.shared.has_turn.get()).then(|| self.client().now()));
        }
        if has_moved { Err(Error::Moved) } else { Ok(()) }
    }

    /// The next run in this folder will not wait for this bid, however this run ends.
    pub fn save_bid(&self, bid: Bid) -> Result<(), Error> {
        let cursor = Cursor { last_bid: Some(bid), ..self.shared.cursor.borrow().clone() };
        self.save(cursor.entries(), &[], cursor)
    }

    fn save(&self, first: u64, entries: &[Vec<u8>], mut cursor: Cursor) -> Result<(), Error> {
        let is_stale = self.is_streaming.get() || cursor.moved != self.moved;
        let text = if is_stale { Default::default() } else { self.homes.latest() };
        let refused_at = (!self.client().abridges()).then(|| self.owner.unix_ms());
        cursor.guesses = Guesses { text, refused_at: refused_at.or(cursor.guesses.refused_at) };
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
