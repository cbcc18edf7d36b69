//! How a copy catches up with the log.
//!
//! The last entries that a reading shows may be *open*: decided or not. A writer that is at work soon
//! shows which. Otherwise only a copy with the seed can tell, by having a head of its own decided.

use futures_util::future::join_all;
use thistle_books::log::{Income, Plain, Record};
use thistle_books::{Event, Refusal, WalletError};
use thistle_log::Reading;
use thistle_money::TxId;

use super::above::Notice;
use super::finality::{Finality, finality};
use super::{Context, Result};

/// Readings that wait for another copy to close its open entries. A busy writer needs two.
const MAX_READINGS: usize = 3;

/// What a reader wants to know, and so which open entries leave it in doubt.
#[derive(Clone, Copy)]
pub(crate) enum Interest<'a> {
    /// Every incoming payment.
    Receipts,
    /// Those, and what has been spent.
    Money,
    /// What has become of one id.
    Id(&'a str),
    /// All payments, addresses and attachments, but not what has been stopped or booked.
    Archive,
    Everything,
    /// That, and that a watch-only copy is left in doubt of nothing.
    Watchers,
}

impl Interest<'_> {
    fn is_in(self, record: &Record) -> bool {
        match (self, record) {
            (Self::Watchers, _) | (_, Record::Moved(_)) => true,
            (_, Record::Ended { is_burnt, .. }) => !is_burnt,
            (_, Record::Dropped(_) | Record::Closed { .. }) => false,
            (_, Record::Attached { name, .. }) if name.0.starts_with(Refusal::NOTE_PREFIX) => false,
            (_, Record::Old(record)) => record.is_news(),
            (Self::Archive, Record::Stopped { .. } | Record::Payout(_) | Record::Fence) => false,
            (Self::Archive | Self::Everything, _) => true,
            (Self::Id(wanted), Record::Intent(intent)) => intent.has_id(wanted),
            (Self::Id(wanted), Record::Signed(all)) => all.intents().any(|it| it.has_id(wanted)),
            (Self::Id(wanted), Record::Stopped { id, .. }) => id.0 == wanted,
            (Self::Id(_), other) => matches!(other, Record::Payout(_)),
            (Self::Money, Record::Intent(_) | Record::Signed(_) | Record::Lost { .. }) => true,
            (_, other) => {
                matches!(
                    other,
                    Record::Received(_) | Record::Parked { .. } | Record::Address { .. }
                )
            }
        }
    }
}

impl Context {
    pub async fn read_archive(&self) -> Result<()> {
        // A watch-only copy cannot close an open record, and asks after an id by itself.
        let interest = if self.is_watch_only() { Interest::Archive } else { Interest::Everything };
        self.catch_up(interest).await?;
        // The history shows only what is on disk.
        self.durable().await?;
        self.check_archive()
    }

    pub fn check_archive(&self) -> Result<()> {
        if self.has_gaps() { Err(WalletError::UnreadPages) } else { Ok(()) }
    }

    /// Folds all of interest that was decided before this call. It takes the turn if it must, and can.
    pub async fn catch_up(&self, interest: Interest<'_>) -> Result<()> {
        let is_for_watchers = matches!(interest, Interest::Watchers);
        if self.is_watch_only() {
            return self
                .glance_at_log(if is_for_watchers { Interest::Money } else { interest })
                .await;
        }
        let (open, is_ahead) = self.read_records(interest).await?;
        if !open.is_empty() || (is_ahead && is_for_watchers) {
            self.log.confirm().await?;
        }
        self.notice(Notice::CaughtUp);
        Ok(())
    }

    /// The same, but it never writes.
    pub async fn glance_at_log(&self, interest: Interest<'_>) -> Result<()> {
        self.go_by_spends(self.read_log(interest).await?).await
    }

    /// Reads without writing, and returns the records of interest that are still open.
    pub async fn read_log(&self, interest: Interest<'_>) -> Result<Vec<Record>> {
        self.read_records(interest).await.map(|(open, _)| open)
    }

    /// Also says whether this copy [is ahead](thistle_log::Reading::is_ahead).
    async fn read_records(&self, interest: Interest<'_>) -> Result<(Vec<Record>, bool)> {
        let folded = || self.read(|books| Ok(books.cursor().entries()));
        // Entries beyond those of the first reading were not decided when the call began.
        let mut end = u64::MAX;
        let (mut doubts, mut is_ahead) = (Vec::new(), false);
        for _ in 0..MAX_READINGS {
            let began = self.now();
            let open;
            Reading { open, is_ahead } = self.log.read().await?;
            let first = folded()?;
            end = end.min(first + open.len() as u64);
            self.notice(Notice::Read(began, first + open.len() as u64));
            doubts.clear();
            for (_, entry) in (first..end).zip(&open) {
                let Some(record) = self.record_in(entry)? else { continue };
                if interest.is_in(&record) && !self.take_open(&record)? {
                    doubts.push(record);
                }
            }
            if doubts.is_empty() {
                break;
            }
        }
        self.above()?.import_old().await?;
        Ok((doubts, is_ahead))
    }

    /// Uses a record that does no harm if it is never decided. False if it is not of that kind.
    pub fn take_open(&self, record: &Record) -> Result<bool> {
        match record {
            // Only the log's order gives such a payment its memo.
            Record::Received(Income::Loose(_)) => return Ok(false),
            Record::Received(income) => {
                if !self
                    .read(|books| books.is_credited(&income.arrival(self.view_keys()).output.key))?
                {
                    self.enter(|books| books.credit_income(income))?;
                    self.change(|books| books.log_later(Plain::Received(income.clone())))?;
                    self.coins_changed();
                }
            }
            Record::Ended { transaction, is_burnt: false } => {
                if self.close_transfer(transaction, false)? {
                    self.change(|books| {
                        books.log_later(Plain::Ended { transaction: *transaction, is_burnt: false })
                    })?;
                }
            }
            // A copy with the seed would go on to clear the note.
            Record::Parked { address_number, note, since_unix_ms } if self.is_watch_only() => {
                let note = thistle_money::Note::clone(note);
                self.write(|books| books.adopt_claim(*address_number, note, *since_unix_ms))?;
            }
            Record::Address { number, .. } => {
                self.books.borrow_mut().expect_address(*number);
                self.above()?.hear(Event::Addresses)?;
            }
            // Its writer has seen the spend, and then a log without it.
            Record::Lost { coin, unix_ms } if self.is_watch_only() => {
                if self.read(|books| books.unspent(&coin.key))?.is_some() {
                    self.write(|books| books.record_lost(*coin, *unix_ms))?;
                }
            }
            _ => return Ok(false),
        }
        Ok(true)
    }

    /// An open intent with a saved spend was decided, and any other has paid nobody yet. Only a sync
    /// with the seed would find out more.
    async fn go_by_spends(&self, open: Vec<Record>) -> Result<()> {
        let mut result = Ok(());
        for record in open {
            let Record::Intent(intent) = record else {
                result = Err(WalletError::Undecided);
                continue;
            };
            let plan = self.consult(|books| books.plan_of(&intent))?;
            let client = self.client();
            let found = join_all(plan.inputs.iter().map(|it| finality(&client, it.key))).await;
            let is_unpaid = self.is_watch_only() && found.iter().all(|it| *it == Finality::NotYet);
            if found.contains(&Finality::Final(intent.transaction)) {
                self.above()?.hear(Event::Unordered)?;
                let built = self.consult(|books| books.rebuild(plan, intent.transaction))?;
                if !self.read(|books| books.has_transfer(&intent.transaction))? {
                    self.write(|books| books.preview_transfer(built))?;
                }
            } else if !is_unpaid && !found.iter().any(|it| matches!(it, Finality::Final(_))) {
                result = Err(WalletError::Undecided);
            }
        }
        result
    }

    /// Ends a transaction. False if it was not open.
    pub fn close_transfer(&self, id: &TxId, is_burnt: bool) -> Result<bool> {
        if !self.read(|books| Ok(books.is_open(id)))? {
            return Ok(false);
        }
        self.write(|books| books.close_transfer(id, is_burnt)).map(|()| true)
    }
}
