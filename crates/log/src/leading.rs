//! Winning turns, and storing large entries so that they need only a short one.

use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use futures_util::future::{join_all, select};
use futures_util::stream::{FuturesUnordered, StreamExt};
use thistle_client::sync::Semaphore;
use thistle_protocol::Time;

use crate::format::{Head, Item, MAX_PAGE_BYTES, Stage};
use crate::homes::Stop;
use crate::log::Callers;
use crate::pending::Pending;
use crate::run::Run;
use crate::term::Term;
use crate::turns::Bid;
use crate::{Error, Halted, Reading};

/// How often a copy that waits looks at its clock.
const CLOCK_GAP: Duration = Duration::from_millis(25);
/// And how often at the log.
pub(crate) const POLL_GAP: Duration = Duration::from_millis(100);
/// A copy that has only upkeep leaves the turn to another, until its oldest entry has been that for this long.
pub(crate) const DEFERRAL: Duration = Duration::from_secs(2);
const DEFERRING_POLL_GAP: Duration = Duration::from_millis(400);
/// A copy that has been fetching pages for this long would only waste a turn.
const FAR_BEHIND: Duration = Duration::from_secs(2);
/// The client has paced its resends already, so this only keeps a quick failure from spinning.
const RETRY_PAUSE: Duration = Duration::from_millis(250);
const PIECES_AT_ONCE: usize = 16;

impl Run<'_> {
    pub async fn keep_leading(&self) -> Error {
        loop {
            let bid = self.await_turn().await;
            let readers = self.shared.reads.take();
            let won = self.win(bid, &readers).await;
            if let Err(Stop::Failed(error)) = &won {
                readers.answer(&Err(error.clone()));
            } else if readers.any() {
                self.shared.reads.add(&readers);
                self.shared.changed.notify_all();
            }
            let stop = match won {
                Ok(term) => term.hold().await,
                Err(stop) => stop,
            };
            match stop {
                Stop::Outbid(rival) => {
                    self.turns.borrow_mut().see(self.client().now(), rival, None)
                }
                Stop::Failed(Error::Unavailable) => {
                    self.shared.confirms.answer(&Err(Error::Unavailable));
                    self.client().sleep(RETRY_PAUSE).await;
                }
                Stop::Failed(error) => return error,
            }
        }
    }

    async fn await_turn(&self) -> Bid {
        let mut oldest = (None, Time(0));
        loop {
            let (client, shared) = (self.client(), self.shared);
            let has_callers = shared.leads.any() || shared.confirms.any();
            let has_entries = shared.outbox.borrow_mut().wants_turn();
            let defers = has_entries && self.defers(&mut oldest);
            let has_work = has_callers || has_entries && !defers;
            let is_wanted = has_work || shared.early_leads.any();
            let is_behind =
                self.behind_since.get().is_some_and(|it| client.now() - it > FAR_BEHIND);
            let mut bid = None;
            if !is_wanted {
                self.turns.borrow_mut().stop_waiting();
            } else if !is_behind {
                bid = self.turns.borrow_mut().bid(
                    client.now(),
                    self.homes.pace(),
                    has_work,
                    client.random_u64(),
                );
            }
            let gap = if is_wanted { Some(POLL_GAP) } else { defers.then_some(DEFERRING_POLL_GAP) };
            self.poll_at(gap.filter(|_| bid.is_none()));
            match bid {
                Some(bid) => return bid,
                None if gap.is_some() => {
                    _ = client.timeout(CLOCK_GAP, shared.changed.notified()).await
                }
                None => shared.changed.notified().await,
            }
        }
    }

    /// Copies of a shop log the same income, so one is enough. `oldest` keeps that entry's serial, and since when it has been so.
    fn defers(&self, oldest: &mut (Option<u64>, Time)) -> bool {
        let (now, mut outbox) = (self.client().now(), self.shared.outbox.borrow_mut());
        if outbox.oldest_serial() != oldest.0 {
            *oldest = (outbox.oldest_serial(), now);
        }
        now < oldest.1 + DEFERRAL
            && self.turns.borrow().is_held_by_another()
            && !outbox.is_awaited()
            && self.owner.may_defer()
    }

    /// A quorum's promises show all that was decided before, so they also serve the `readers` who asked before the bid.
    /// An advance left before any of them asked.
    async fn win(&self, bid: Bid, readers: &Callers<Reading>) -> Result<Term<'_>, Stop> {
        let asked_at = self.folded();
        let advance = self.await_advance().await;
        let bid =
            advance.as_ref().map_or(bid, |(won, _)| self.turns.borrow_mut().replace(bid, *won));
        self.save_bid(bid)?;
        let (is_advance, (text, is_chosen)) = match advance {
            Some((_, promised)) => (true, promised),
            None => (false, self.homes.prepare(&self.client(), bid).await?),
        };
        let adopted = self.homes.head_of(&text)?;
        let decided = if is_chosen { adopted.tail.end() } else { adopted.decided };
        let head = Head { decided, ..adopted.clone() };
        let open = self.catch_up(&head, asked_at).await?.ok_or(Stop::Outbid(bid))?;
        self.shared.outbox.borrow_mut().adopt(&open);
        if open.entries.is_empty() && !is_advance {
            readers.answer(&Ok(Reading::default()));
        }
        if head.stage == Stage::Resting {
            for fact in &open.entries {
                self.owner.use_fact(&fact.clone().into_bytes()).map_err(|Halted| Error::Halted)?;
            }
        }
        Ok(Term::new(self, bid, text, adopted, open))
    }

    /// Stores the pieces of large entries. It never ends.
    pub async fn keep_storing(&self) -> Error {
        let (permits, mut storing) = (Semaphore::new(PIECES_AT_ONCE), FuturesUnordered::new());
        loop {
            let changed = self.shared.changed.notified();
            while storing.len() < PIECES_AT_ONCE
                && let Some(pending) = self.shared.outbox.borrow_mut().unstored.pop_front()
            {
                storing.push(self.store_pieces(pending, &permits));
            }
            if storing.is_empty() {
                changed.await;
            } else {
                select(storing.next(), changed).await;
            }
        }
    }

    async fn store_pieces(&self, pending: Rc<Pending>, permits: &Semaphore) {
        let (bytes, withdrawn) = (pending.large.borrow().clone(), pending.ended.notified());
        let store = async |piece: &[u8]| {
            let _permit = permits.acquire().await;
            self.storer.store(self.client(), &self.keys, piece).await
        };
        let stored = async {
            let names = join_all(bytes.chunks(MAX_PAGE_BYTES).map(&store)).await;
            pending.item.replace(Some(Item::Pieces(names)));
            self.shared.changed.notify_all();
        };
        select(withdrawn, pin!(stored)).await;
    }
}
