//! Facts that wait on disk for the log, and the notes that may be cleared once it has them.
//!
//! Chores go in order, ahead of any other record of this copy, or by themselves when they are due.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::future::Future;
use std::ops::Range;
use std::pin::pin;
use std::time::Duration;

use futures_util::future::{Either, join, select};
use futures_util::stream::{FuturesUnordered, StreamExt};
use thistle_books::log::{Chore, Record};
use thistle_client::NoteId;
use thistle_log::Log;
use thistle_protocol::Time;

use crate::{Wallet, WalletError};

/// A head costs as much however little it holds, so chores wait for company, or this long.
const BATCH_CHORES: u64 = 128;
/// Each batch ends by itself, so that a slow link shows progress.
const MAX_BATCH_CHORES: u64 = 512;
const BATCH_WAIT: Duration = Duration::from_secs(60);
/// Up to this much is taken off each wait, or wallets that one payout paid would all write at once.
const BATCH_SPREAD_MS: u64 = 20_000;
/// Until `Ended` is logged, other copies do the work again, and a watch-only one has no receipt.
const ENDED_WITHIN: Duration = Duration::from_millis(100);

#[derive(Default)]
pub(crate) struct Chores {
    /// This run has given the log the chores before this one.
    sent: Cell<u64>,
    /// Batches whose notes are not cleared yet.
    batches: Cell<u64>,
    due_at: Cell<Option<Time>>,
    /// This run has cleared a note, or begun to.
    has_cleared: Cell<bool>,
    has_left: Cell<bool>,
}

impl Wallet {
    /// Logs what has happened so far, and clears the notes that this covers. An online wallet does so by
    /// itself within a minute, and so does a sync. It fails once the log has stood still for 10 s.
    pub async fn archive(&self) -> Result<(), WalletError> {
        if self.is_watch_only() {
            return Ok(());
        }
        let end = self.read(|books| Ok(books.totals.next_chore))?;
        let left = || self.read(|books| Ok(end.saturating_sub(books.totals.first_chore)));
        self.archive_within(Duration::ZERO);
        self.wait_while_progressing(left).await?;
        if left()? > 0 {
            return Err(WalletError::Unavailable);
        }
        if self.is_online() {
            return Ok(());
        }
        let cleared = self.wait_while_progressing(|| Ok(self.0.chores.batches.get()));
        join(cleared, self.0.log.finish()).await.0
    }

    /// What a program that is about to exit has left to do, if it has the turn at the log. In a few round trips at
    /// most, it shows readers that its entries are decided, and other copies that they need not wait for it.
    pub fn end_turn(&self) -> Option<impl Future<Output = ()>> {
        (self.0.log.has_turn() && !self.0.chores.has_left.get()).then(|| self.0.log.finish())
    }

    /// [Archives](Wallet::archive), for a program that exits next. If only the ends of its payments are left, it waits
    /// until they are sent, and for no answer. The next run sends them again, and any copy with the seed can find them out.
    pub async fn leave(&self) -> Result<(), WalletError> {
        let chores = &self.0.chores;
        let only_ends = self.read(|books| {
            for serial in books.totals.first_chore..books.totals.next_chore {
                let chore = books.chore(serial)?;
                if !matches!(chore, Chore::Log(Record::Ended { is_burnt: false, .. })) {
                    return Ok(false);
                }
            }
            Ok(books.totals.first_chore < books.totals.next_chore)
        })?;
        if !only_ends || chores.has_cleared.get() || !self.0.log.is_leading() {
            return self.archive().await;
        }
        let writes = self.0.keys.log_keys().homes().map(|home| self.client().next_write(home));
        // Readers ask two homes of the three.
        let sent = FuturesUnordered::from_iter(writes).take(2).count();
        match select(sent, pin!(self.archive())).await {
            Either::Left(_) => chores.has_left.set(true),
            Either::Right((archived, _)) => archived?,
        }
        Ok(())
    }

    /// Waits until what has happened so far would outlive this disk, however long that takes.
    pub async fn await_archive(&self) -> Result<(), WalletError> {
        let end = self.read(|books| Ok(books.totals.next_chore))?;
        self.archive_within(Duration::ZERO);
        self.until(|| self.read(|books| Ok(books.totals.first_chore >= end))).await
    }

    /// Has what has happened so far logged now, in the background, and not with the next batch.
    pub fn hurry_archive(&self) {
        self.archive_within(Duration::ZERO);
    }

    /// Sends the chores now if they are many, and otherwise sees that an online wallet will.
    pub(crate) fn archive_soon(&self) {
        if self.unsent_chores().count() as u64 >= BATCH_CHORES {
            self.archive_within(Duration::ZERO);
        } else if self.is_online() && self.0.chores.due_at.get().is_none() {
            let early = Duration::from_millis(self.client().random_u64() % BATCH_SPREAD_MS);
            self.archive_within(BATCH_WAIT - early);
        }
    }

    /// Sees that the end of a transaction is logged. That of a person's payment waits for company.
    pub(crate) fn archive_end(&self, is_burnt: bool) {
        match self.is_online() && !self.is_server() && !is_burnt {
            true => self.archive_soon(),
            false => self.archive_within(ENDED_WITHIN),
        }
    }

    /// Leaves the chores that only waited for company to the next record.
    pub(crate) fn put_off_archive(&self) {
        let soon = self.now() + ENDED_WITHIN;
        self.0.chores.due_at.update(|due| due.filter(|due| *due <= soon));
    }

    fn archive_within(&self, wait: Duration) {
        let (due_at, time) = (&self.0.chores.due_at, self.now() + wait);
        if self.unsent_chores().is_empty() || due_at.get().is_some_and(|due| due <= time) {
            return;
        }
        due_at.set(Some(time));
        self.spawn(async move |wallet| {
            wallet.client().sleep_until(time).await;
            wallet.await_import().await?;
            if wallet.0.chores.due_at.get() == Some(time) {
                wallet.send_chores()?;
            }
            Ok(())
        });
    }

    fn unsent_chores(&self) -> Range<u64> {
        let totals = &self.0.books.borrow().totals;
        totals.first_chore.max(self.0.chores.sent.get())..totals.next_chore
    }

    pub(super) fn send_chores(&self) -> Result<(), WalletError> {
        self.0.chores.due_at.set(None);
        let Range { start, end } = self.unsent_chores();
        let mut firsts = (start..end).step_by(MAX_BATCH_CHORES as usize);
        firsts.try_for_each(|first| self.send_batch(first..end.min(first + MAX_BATCH_CHORES)))
    }

    fn send_batch(&self, serials: Range<u64>) -> Result<(), WalletError> {
        let chores = &self.0.chores;
        let Range { start, end } = serials;
        let (mut appended, mut notes) = (Vec::new(), BTreeMap::<u32, Vec<NoteId>>::new());
        for serial in serials {
            match self.read(|books| books.chore(serial))? {
                Chore::Log(record) => {
                    if !self.read(|books| books.has_logged(&record, self.view_keys()))? {
                        let append = if record.is_fact() { Log::append_fact } else { Log::append };
                        appended.push(append(&self.0.log, record.encode())?);
                    }
                }
                Chore::Clear { address_number, note } => {
                    notes.entry(address_number).or_default().push(note);
                }
            }
        }
        chores.sent.set(end);
        chores.has_cleared.update(|it| it || !notes.is_empty());
        chores.batches.update(|count| count + 1);
        self.spawn(async move |wallet| {
            // The last says nothing of the others, since it may equal another copy's entry.
            for entry in appended {
                entry.outcome().await?;
            }
            if !notes.is_empty() {
                // With these notes gone, a rescue from the seed has only one home to learn of their coins from.
                wallet.0.log.back_up();
            }
            wallet.until(|| wallet.read(|books| Ok(books.totals.first_chore >= start))).await?;
            wallet.change(|books| books.drop_chores(end))?;
            wallet.0.progress.notify_all();
            if wallet.is_online() {
                wallet.finish_transfers();
            }
            // A note that stays is listed again one day, and comes back here.
            wallet.clear_soon(notes).await;
            wallet.0.chores.batches.update(|count| count - 1);
            wallet.0.progress.notify_all();
            Ok(())
        });
        Ok(())
    }
}
