//! Writing to the wallet's log, in which all its copies agree on everything.
//!
//! The log only orders entries. Whether one counts is decided by the fold, from tables that nothing
//! else writes. So a writer may draft from old knowledge, and an entry may come twice.

use thistle_books::log::{Plain, Record};
use thistle_books::{Stage, WalletError};
use thistle_log::Appending;

use super::above::Notice;
use super::{Context, Result};

/// All that the wallet's log takes. No other part can make one, so none can log a payment but through the gate.
pub(crate) struct Entry(Vec<u8>);

impl From<Entry> for Vec<u8> {
    fn from(Entry(bytes): Entry) -> Self {
        bytes
    }
}

impl Context {
    /// Waits for the best moment to draft a record: the fold is whole, and this copy has the turn.
    pub async fn lead(&self) -> Result<()> {
        self.await_import().await?;
        self.log.lead().await?;
        if self.client().has_missed_news() {
            self.persist(async |_| Ok(self.log.confirm().await?)).await?;
        }
        self.notice(Notice::CaughtUp);
        Ok(())
    }

    /// Takes the turn in the background, for a caller that will soon write.
    pub fn lead_soon(&self) {
        if !self.is_watch_only() {
            self.spawn(async |this| this.lead().await);
        }
    }

    pub async fn await_import(&self) -> Result<()> {
        while !self.is_imported()? {
            self.persist(async |_| self.above()?.import_old().await).await?;
        }
        Ok(())
    }

    /// Queues a record behind the chores that it [rests on](super::backlog). Only for a caller
    /// that has [awaited the import](Self::await_import).
    pub fn append(&self, record: Plain) -> Result<Appending> {
        self.append_any(&record.into())
    }

    /// The same for the import itself.
    pub fn append_before_chores(&self, record: Plain) -> Result<Appending> {
        Ok(self.log.append(self.entry_of(&record.into())?)?)
    }

    pub(super) fn append_any(&self, record: &Record) -> Result<Appending> {
        self.send_chores()?;
        self.queue(record)
    }

    pub(super) fn entry_of(&self, record: &Record) -> Result<Entry> {
        self.consult(|books| books.entry_of(record, &self.keys)).map(Entry)
    }

    /// `None` if the entry is void.
    pub fn record_in(&self, entry: &[u8]) -> Result<Option<Record>> {
        self.consult(|books| books.record_in(entry))
    }

    /// Returns once the fold has had the record, which may not have counted.
    pub async fn record(&self, record: Plain) -> Result<()> {
        self.await_import().await?;
        let _waiting = self.wait_for_chores();
        self.append(record)?.outcome().await?;
        Ok(())
    }

    pub fn percent_read(&self) -> Option<u64> {
        self.log.percent_read()
    }

    pub fn is_imported(&self) -> Result<bool> {
        self.read(|books| Ok(books.import().is_done()))
    }

    pub fn has_gaps(&self) -> bool {
        self.books.borrow().import().gaps().next().is_some()
    }

    pub fn is_rescued(&self) -> bool {
        self.stage.get() != Stage::Unneeded
    }

    pub fn check_unrescued(&self) -> Result<()> {
        if self.is_rescued() { Err(WalletError::Rescued) } else { Ok(()) }
    }

    pub fn enter_stage(&self, stage: Stage) -> Result<()> {
        self.stage.set(stage);
        self.change(|books| books.enter_stage(stage))
    }

    pub fn is_outdated(&self) -> bool {
        self.stage.get() == Stage::Outdated
    }
}
