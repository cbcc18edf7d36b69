//! How a copy catches up with the log.
//!
//! The last entries that a reading shows may be *open*: decided or not. A writer that is at work soon
//! shows which. Otherwise only a copy with the seed can tell, by having a head of its own decided.

use super::{Income, Record};
use crate::claim::{Claim, Collector};
use crate::finality::{Finality, finality};
use crate::transfer::Author;
use crate::{Wallet, WalletError};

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
    Everything,
}

impl Interest<'_> {
    fn is_in(self, record: &Record) -> bool {
        match (self, record) {
            (_, Record::Ended { .. } | Record::Dropped(_)) => false,
            (_, Record::Old(record)) => record.is_news(),
            (Self::Everything, _) => true,
            (Self::Id(wanted), Record::Intent(intent)) => {
                intent.plan().map_or(true, |plan| plan.ids().any(|id| id == wanted))
            }
            (Self::Id(wanted), Record::Stopped { id, .. }) => id.0 == wanted,
            (Self::Id(_), other) => matches!(other, Record::Payout(_)),
            (Self::Money, Record::Intent(_) | Record::Lost { .. }) => true,
            (_, other) => {
                matches!(
                    other,
                    Record::Received(_) | Record::Parked { .. } | Record::Address { .. }
                )
            }
        }
    }
}

impl Wallet {
    /// Takes in what other copies, and earlier lives of this one, have logged. Only `Ok` says that this
    /// is all: [`WalletError::UnreadPages`] and [`WalletError::Undecided`] come after taking in the rest.
    pub async fn read_archive(&self) -> Result<(), WalletError> {
        self.catch_up(Interest::Everything).await?;
        // The history shows only what is on disk.
        self.durable().await?;
        self.check_archive()
    }

    /// Fails if a stalled cell hides records of an earlier release, so that what this copy lacks may yet exist.
    pub fn check_archive(&self) -> Result<(), WalletError> {
        if self.has_gaps() { Err(WalletError::UnreadPages) } else { Ok(()) }
    }

    /// Folds all of interest that was decided before this call. It takes the turn if it must, and can.
    pub(crate) async fn catch_up(&self, interest: Interest<'_>) -> Result<(), WalletError> {
        let open = self.read_log(interest).await?;
        if self.is_watch_only() {
            return self.go_by_spends(open).await;
        }
        if !open.is_empty() {
            self.0.log.confirm().await?;
        }
        self.finish_transfers();
        Ok(())
    }

    /// The same, but it never writes.
    pub(crate) async fn glance_at_log(&self, interest: Interest<'_>) -> Result<(), WalletError> {
        self.go_by_spends(self.read_log(interest).await?).await
    }

    /// Reads without writing, and returns the records of interest that are still open.
    pub(crate) async fn read_log(
        &self,
        interest: Interest<'_>,
    ) -> Result<Vec<Record>, WalletError> {
        let folded = || self.read(|books| Ok(books.cursor.entries()));
        // Entries beyond those of the first reading were not decided when the call began.
        let mut end = u64::MAX;
        let mut doubts = Vec::new();
        for _ in 0..MAX_READINGS {
            let open = self.0.log.read().await?.open;
            let first = folded()?;
            end = end.min(first + open.len() as u64);
            doubts.clear();
            for (_, entry) in (first..end).zip(&open) {
                let record = Record::decode(entry)?;
                if interest.is_in(&record) && !self.take_open(&record)? {
                    doubts.push(record);
                }
            }
            if doubts.is_empty() {
                break;
            }
        }
        self.import_old().await?;
        Ok(doubts)
    }

    /// Uses a record that is true whether or not it is decided. False if it is not of that kind.
    fn take_open(&self, record: &Record) -> Result<bool, WalletError> {
        match record {
            // Only the log's order gives such a payment its memo.
            Record::Received(Income::Loose(_)) => return Ok(false),
            Record::Received(income) => {
                if !self
                    .read(|books| books.is_credited(&income.arrival(self.view_keys()).output.key))?
                {
                    self.credit_income(income)?;
                    self.change(|books| books.log_later(record.clone()))?;
                    self.coins_changed();
                }
            }
            // A copy with the seed would go on to clear the note.
            Record::Parked { address_number, note, since_unix_ms } if self.is_watch_only() => {
                let claim = Claim::new(*address_number, thistle_money::Note::clone(note));
                Collector(self).adopt(claim, *since_unix_ms)?;
            }
            _ => return Ok(false),
        }
        Ok(true)
    }

    /// An open intent whose spend is saved was decided, and any other has paid nobody yet.
    async fn go_by_spends(&self, open: Vec<Record>) -> Result<(), WalletError> {
        let mut result = Ok(());
        for record in open {
            let Record::Intent(intent) = record else {
                result = Err(WalletError::Undecided);
                continue;
            };
            let plan = intent.plan()?;
            match finality(&self.client(), plan.inputs[0].key).await {
                Finality::Final(id) if id == intent.transaction => {
                    self.open_transfer(self.rebuild(plan, id)?, Author::Another)?;
                }
                Finality::Final(_) | Finality::NotYet => {}
                Finality::Forfeited | Finality::Unknown => result = Err(WalletError::Undecided),
            }
        }
        result
    }
}
