//! Facts that wait on disk for the log, and the notes that may be cleared once it has them.
//!
//! Chores go in order, ahead of any other record of this copy, or by themselves when they are due.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use futures_util::future::join;
use thistle_books::WalletError;
use thistle_books::log::Chore;
use thistle_client::NoteId;
use thistle_client::sync::Notify;
use thistle_log::{Error, Log};
use thistle_protocol::Time;

use super::above::Notice;
use super::{Context, Result};

/// A head costs as much however little it holds, so chores wait for company, or this long.
const BATCH_CHORES: u64 = 128;
/// Each batch ends by itself, so that a slow link shows progress.
const MAX_BATCH_CHORES: u64 = 512;
const BATCH_WAIT: Duration = Duration::from_secs(60);
/// Up to this much is taken off each wait, or wallets that one payout paid would all write at once.
const BATCH_SPREAD_MS: u64 = 20_000;
/// Until `Ended` is logged, other copies do the work again, and a watch-only one has no receipt.
const ENDED_WITHIN: Duration = Duration::from_millis(100);
const BACKUP_PAUSE: Duration = Duration::from_secs(3);

#[derive(Default)]
pub(crate) struct Chores {
    /// This run has given the log the chores before this one.
    sent: Cell<u64>,
    /// Batches whose notes are not cleared yet.
    batches: Cell<u64>,
    due_at: Cell<Option<Time>>,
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
        self.archive_within(Duration::ZERO);
        self.until([&self.chores.signal], || self.read(|books| Ok(books.totals.first_chore >= end)))
            .await
    }

    pub fn hurry_archive(&self) {
        self.archive_within(Duration::ZERO);
    }

    /// Sends the chores now if they are many, and otherwise sees that an online wallet will.
    pub fn archive_soon(&self) {
        if self.unsent_chores().count() as u64 >= BATCH_CHORES {
            self.archive_within(Duration::ZERO);
        } else if self.is_online() && self.chores.due_at.get().is_none() {
            let early = Duration::from_millis(self.client().random_u64() % BATCH_SPREAD_MS);
            self.archive_within(BATCH_WAIT - early);
        }
    }

    pub fn expect_sudden_close(&self) {
        self.chores.closes_without_warning.set(true);
    }

    /// Sees that the end of a transaction is logged. That of a person's payment waits for company.
    pub fn archive_end(&self, is_burnt: bool) {
        let is_urgent = is_burnt || self.is_server() || self.chores.closes_without_warning.get();
        match self.is_online() && !is_urgent {
            true => self.archive_soon(),
            false => self.archive_within(ENDED_WITHIN),
        }
    }

    /// Leaves the chores that only waited for company to the next record.
    pub fn put_off_archive(&self) {
        let soon = self.now() + ENDED_WITHIN;
        self.chores.due_at.update(|due| due.filter(|due| *due <= soon));
    }

    fn archive_within(&self, wait: Duration) {
        let (due_at, time) = (&self.chores.due_at, self.now() + wait);
        if self.unsent_chores().is_empty() || due_at.get().is_some_and(|due| due <= time) {
            return;
        }
        due_at.set(Some(time));
        self.spawn(async move |this| {
            this.client().sleep_until(time).await;
            this.await_import().await?;
            if this.chores.due_at.get() == Some(time) {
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
        self.chores.due_at.set(None);
        let Range { start, end } = self.unsent_chores();
        let mut firsts = (start..end).step_by(MAX_BATCH_CHORES as usize);
        firsts.try_for_each(|first| {
            self.send_batch(first..end.min(first + MAX_BATCH_CHORES), are_last)
        })
    }

    fn send_batch(&self, serials: Range<u64>, is_last: bool) -> Result<()> {
        let chores = &self.chores;
        let Range { start, end } = serials;
        let (mut appended, mut notes) = (Vec::new(), BTreeMap::<u32, Vec<NoteId>>::new());
        for serial in serials {
            match self.read(|books| books.chore(serial))? {
                Chore::Log(record) => {
                    if !self.read(|books| books.has_logged(&record, self.view_keys()))? {
                        let append = if record.is_fact() { Log::append_fact } else { Log::append };
                        appended.push(append(&self.log, self.entry_of(&record)?)?);
                    }
                }
                Chore::Clear { address_number, note } => {
                    notes.entry(address_number).or_default().push(note);
                }
            }
        }
        chores.sent.set(end);
        chores.batches.update(|count| count + 1);
        let haste = (is_last || !notes.is_empty()).then(|| self.log.hasten_backups());
        self.spawn(async move |this| {
            // The last says nothing of the others, since it may equal another copy's entry.
            for entry in appended {
                entry.outcome().await?;
            }
            drop(haste);
            this.until([&this.chores.signal], || {
                this.read(|books| Ok(books.totals.first_chore >= start))
            })
            .await?;
            this.change(|books| books.drop_chores(end))?;
            this.chores.signal.notify_all();
            if this.is_online() {
                this.notice(Notice::CaughtUp);
            }
            // A note that stays is listed again one day, and comes back here.
            if !notes.is_empty() && this.may_clear().await? {
                this.clear_soon(notes).await;
            }
            this.chores.batches.update(|count| count - 1);
            this.chores.signal.notify_all();
            Ok(())
        });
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

    /// Waits for the batches whose notes are not cleared yet, for as long as some keep ending.
    pub(super) async fn await_clearing(&self) -> Result<()> {
        self.wait_while_progressing([&self.chores.signal], || Ok(self.chores.batches.get())).await
    }
}
