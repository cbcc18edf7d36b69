//! Facts that wait on disk for the log, and the notes that may be cleared once it has them.
//!
//! The log gets them in order, along with any other record of this copy, or by themselves when they are due.
//! [`backlog`](super::backlog) says which records then pass them.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use futures_channel::oneshot;
use futures_util::FutureExt;
use futures_util::future::join;
use thistle_books::WalletError;
use thistle_books::log::Chore;
use thistle_client::sync::Notify;
use thistle_client::{NoteId, Rank};
use thistle_log::{Appending, Error, Haste};
use thistle_protocol::Time;

use super::above::Notice;
use super::{Context, Result, unless};

/// A head costs as much however little it holds, so chores wait for company, or this long.
const BATCH_CHORES: u64 = 128;
/// Each batch ends by itself, so that a slow link shows progress.
const MAX_BATCH_CHORES: u64 = 512;
/// While more wait for the log, the host is behind, and begins little other upkeep.
const BEHIND_FROM_CHORES: u64 = 4096;
const BATCH_WAIT: Duration = Duration::from_secs(60);
/// Up to this much is taken off each wait, or wallets that one payout paid would all write at once.
const BATCH_SPREAD_MS: u64 = 20_000;
/// Until `Ended` is logged, other copies do the work again, and a watch-only one has no receipt.
const ENDED_WITHIN: Duration = Duration::from_millis(100);
const BACKUP_PAUSE: Duration = Duration::from_secs(3);
/// A busy wallet has its heads backed up for the sake of notes this often.
const CLEARING_PAUSE: Duration = Duration::from_millis(250);
/// While another copy leads, so many notes wait to be cleared. Older ones are left to that copy.
const MAX_LOGGED_NOTES: usize = 1 << 16;

/// Chores that the log has been given.
struct Batch {
    end: u64,
    entries: Vec<Appending>,
    notes: Vec<(u32, NoteId)>,
    _haste: Option<Haste>,
}

/// When the unsent chores go. Its timer ends when it is dropped.
struct Due {
    time: Time,
    /// Upkeep then waits for leisure too, which may take minutes.
    rank: Rank,
    _timer: oneshot::Sender<()>,
}

#[derive(Default)]
pub(crate) struct Chores {
    /// This run has given the log the chores before this one.
    sent: Cell<u64>,
    batches: RefCell<VecDeque<Batch>>,
    /// A task ends those in their order.
    is_ending: Cell<bool>,
    /// Notes whose payments are logged, by their addresses' numbers.
    logged_notes: RefCell<VecDeque<(u32, NoteId)>>,
    /// A task sees that every home has those payments.
    is_backing_up: Cell<bool>,
    /// So many more are clearing notes.
    clearings: Cell<u64>,
    /// Each caller that waits for chores has a clone.
    waiters: Rc<()>,
    due: RefCell<Option<Due>>,
    closes_without_warning: Cell<bool>,
    /// Notified when a batch is logged, and when its notes are cleared.
    signal: Notify,
}

impl Context {
    pub async fn archive(&self) -> Result<()> {
        if self.is_watch_only() {
            return Ok(());
        }
        let end = self.read(|books| Ok(books.totals.next_chore))?;
        let _waiting = self.wait_for_chores();
        let left = || self.read(|books| Ok(end.saturating_sub(books.totals.first_chore)));
        self.archive_within(Duration::ZERO);
        self.wait_while_progressing([&self.chores.signal], left).await?;
        if left()? > 0 {
            return Err(WalletError::Unavailable);
        }
        if self.is_online() {
            return Ok(());
        }
        join(self.await_clearing(), self.log.finish()).await.0
    }

    pub fn end_turn(&self) -> Option<impl Future<Output = ()>> {
        self.log.has_turn().then(|| self.log.finish())
    }

    pub async fn await_archive(&self) -> Result<()> {
        let end = self.read(|books| Ok(books.totals.next_chore))?;
        let _waiting = self.wait_for_chores();
        self.archive_within(Duration::ZERO);
        self.until([&self.chores.signal], || self.read(|books| Ok(books.totals.first_chore >= end)))
            .await
    }

    /// While the result lives, chores are not left to another copy.
    pub(super) fn wait_for_chores(&self) -> Rc<()> {
        Rc::clone(&self.chores.waiters)
    }

    pub fn may_defer_chores(&self) -> bool {
        self.is_online() && Rc::strong_count(&self.chores.waiters) == 1
    }

    async fn as_chore<T>(&self, work: impl Future<Output = T>) -> T {
        let rank = || if self.may_defer_chores() { Rank::Upkeep } else { Rank::Awaited };
        self.client().ranked(rank, work).await
    }

    pub fn hurry_archive(&self) {
        self.archive_within(Duration::ZERO);
    }

    /// Sends the chores now if they are many, and otherwise sees that an online wallet will.
    pub fn archive_soon(&self) {
        if self.unsent_chores().count() as u64 >= BATCH_CHORES {
            self.archive_within(Duration::ZERO);
        } else if self.is_online() && self.chores.due.borrow().is_none() {
            let early = Duration::from_millis(self.client().random_u64() % BATCH_SPREAD_MS);
            self.archive_within(BATCH_WAIT - early);
        }
    }

    pub fn expect_sudden_close(&self) {
        self.chores.closes_without_warning.set(true);
    }

    pub fn lets_ends_wait(&self) -> bool {
        self.is_online() && !self.is_server() && !self.chores.closes_without_warning.get()
    }

    /// Sees that the end of a transaction is logged. That of a person's payment waits for company.
    pub fn archive_end(&self, is_burnt: bool) {
        match self.lets_ends_wait() && !is_burnt {
            true => self.archive_soon(),
            false => self.archive_within(ENDED_WITHIN),
        }
    }

    /// Leaves the chores that only waited for company to the next record.
    pub fn put_off_archive(&self) {
        self.chores.due.borrow_mut().take_if(|due| due.rank == Rank::Upkeep);
    }

    fn archive_within(&self, wait: Duration) {
        let time = self.now() + wait;
        let rank = if wait > ENDED_WITHIN { Rank::Upkeep } else { Rank::Awaited };
        let is_sooner = |due: &Due| due.rank == Rank::Awaited && due.time <= time;
        let due = &self.chores.due;
        if self.unsent_chores().is_empty() || due.borrow().as_ref().is_some_and(is_sooner) {
            return;
        }
        let (timer, mut dropped) = oneshot::channel();
        due.replace(Some(Due { time, rank, _timer: timer }));
        self.spawn(async move |this| {
            let wait = async {
                this.client().sleep_until(time).await;
                if rank == Rank::Upkeep {
                    this.client().await_leisure().await;
                }
            };
            if unless((&mut dropped).map(drop), wait).await.is_none() {
                return Ok(());
            }
            this.await_import().await?;
            if dropped.try_recv().is_ok() {
                // A command exits after them.
                this.send_batches(!this.is_online())?;
            }
            Ok(())
        });
    }

    fn unsent_chores(&self) -> Range<u64> {
        let totals = &self.books.borrow().totals;
        totals.first_chore.max(self.chores.sent.get())..totals.next_chore
    }

    pub(super) fn send_chores(&self) -> Result<()> {
        self.send_batches(false)
    }

    fn send_batches(&self, are_last: bool) -> Result<()> {
        self.chores.due.take();
        let Range { start, end } = self.unsent_chores();
        let mut firsts = (start..end).step_by(MAX_BATCH_CHORES as usize);
        firsts.try_for_each(|first| {
            self.send_batch(first..end.min(first + MAX_BATCH_CHORES), are_last)
        })
    }

    fn send_batch(&self, serials: Range<u64>, is_last: bool) -> Result<()> {
        let (end, mut entries, mut notes) = (serials.end, Vec::new(), Vec::new());
        for serial in serials {
            match self.read(|books| books.chore(serial))? {
                Chore::Log(record) => {
                    if !self.read(|books| books.has_logged(&record, self.view_keys()))? {
                        entries.push(self.queue(&record)?);
                    }
                }
                Chore::Clear { address_number, note } => notes.push((address_number, note)),
            }
        }
        let chores = &self.chores;
        let is_hasty = is_last || !notes.is_empty() && !self.may_defer_chores();
        let _haste = is_hasty.then(|| self.log.hasten_backups());
        chores.sent.set(end);
        chores.batches.borrow_mut().push_back(Batch { end, entries, notes, _haste });
        if !chores.is_ending.replace(true) {
            // After a failure no later batch may end.
            self.spawn(async |this| this.end_batches().await);
        }
        Ok(())
    }

    async fn end_batches(&self) -> Result<()> {
        let chores = &self.chores;
        let (next, mut backlog) = (|| chores.batches.borrow_mut().pop_front(), None);
        while let Some(Batch { end, entries, notes, _haste }) = next() {
            let is_behind = chores.sent.get() - end + entries.len() as u64 > BEHIND_FROM_CHORES;
            backlog = is_behind.then(|| backlog.unwrap_or_else(|| self.client().backlog()));
            // The last says nothing of the others, which it may have passed.
            for entry in entries {
                entry.outcome().await?;
            }
            self.change(|books| books.drop_chores(end))?;
            chores.signal.notify_all();
            if self.is_online() {
                self.notice(Notice::CaughtUp);
            }
            self.clear_later(notes);
        }
        chores.is_ending.set(false);
        Ok(())
    }

    /// A note that stays is listed again one day, and comes back here.
    fn clear_later(&self, notes: Vec<(u32, NoteId)>) {
        let mut logged = self.chores.logged_notes.borrow_mut();
        logged.extend(notes);
        let excess = logged.len().saturating_sub(MAX_LOGGED_NOTES);
        logged.drain(..excess);
        if !logged.is_empty() && !self.chores.is_backing_up.replace(true) {
            self.spawn(async |this| {
                let cleared = this.as_chore(this.clear_logged_notes()).await;
                this.chores.is_backing_up.set(false);
                this.chores.signal.notify_all();
                cleared
            });
        }
    }

    async fn clear_logged_notes(&self) -> Result<()> {
        let chores = &self.chores;
        while !chores.logged_notes.borrow().is_empty() {
            // Only a leader learns what the homes have, and the copy that leads is clearing the same notes.
            while self.may_defer_chores() && self.log.follows_another(self.now()) {
                self.client().timeout(CLEARING_PAUSE, chores.signal.notified()).await;
            }
            let (began, mut notes) = (self.now(), BTreeMap::<u32, Vec<NoteId>>::new());
            for (address_number, note) in chores.logged_notes.take() {
                notes.entry(address_number).or_default().push(note);
            }
            if self.may_clear().await? {
                chores.clearings.update(|count| count + 1);
                let is_home_behind = self.has_stalled_home();
                self.spawn(async move |this| {
                    this.as_chore(this.clear_soon(notes, is_home_behind)).await;
                    this.chores.clearings.update(|count| count - 1);
                    this.chores.signal.notify_all();
                    Ok(())
                });
            }
            if self.may_defer_chores() && !chores.logged_notes.borrow().is_empty() {
                self.client().sleep_until(began + CLEARING_PAUSE).await;
            }
        }
        Ok(())
    }

    /// Whether every home has the log so far. A rescue may have only one, so a note stays in its inbox until then.
    /// A command leaves its notes to the next, if a home is late.
    async fn may_clear(&self) -> Result<bool> {
        loop {
            match self.log.back_up().await {
                Err(Error::Unavailable) if self.is_online() => {
                    self.client().sleep(BACKUP_PAUSE).await
                }
                Err(Error::Unavailable) => return Ok(false),
                backed_up => return Ok(backed_up.map(|()| true)?),
            }
        }
    }

    /// Waits for the notes that are not cleared yet, for as long as they keep getting on.
    pub(super) async fn await_clearing(&self) -> Result<()> {
        let (chores, _waiting) = (&self.chores, self.wait_for_chores());
        // Each step leaves less, although it may begin the next.
        let left = || {
            let batches = chores.batches.borrow().len() as u64 + u64::from(chores.is_ending.get());
            Ok(4 * batches + 2 * u64::from(chores.is_backing_up.get()) + chores.clearings.get())
        };
        self.wait_while_progressing([&chores.signal], left).await
    }
}
