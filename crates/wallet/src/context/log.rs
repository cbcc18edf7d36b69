//! The wallet's log, in which all its copies agree on everything.
//!
//! ```text
//! fold     gives each decided record to the books
//! fence    the record that stops copies of earlier releases, ahead of any that they cannot read
//! chores   facts that wait on disk for the next head
//! reading  how a copy catches up, and what it makes of entries that may not be decided
//! ```
//!
//! The log only orders entries. Whether one counts is decided by the fold, from tables that nothing
//! else writes. So a writer may draft from old knowledge, and an entry may come twice.

mod chores;
mod fence;
mod fold;
mod reading;
#[cfg(test)]
mod tests;

use thistle_books::log::Record;
use thistle_client::Client;
use thistle_log::{Appending, Cursor, Halted, Log};

pub(crate) use chores::Chores;
pub(crate) use reading::Interest;

use crate::{Wallet, WalletError};

struct Owner(Wallet);

impl thistle_log::Owner for Owner {
    fn client(&self) -> Client {
        self.0.client()
    }

    fn unix_ms(&self) -> u64 {
        self.0.unix_ms()
    }

    fn fold(&self, _: u64, entries: &[Vec<u8>], cursor: &Cursor) -> Result<(), Halted> {
        // A stopped wallet never flushes, so a fold that fails half way leaves nothing on disk.
        self.0.fold(entries, cursor).map_err(|error| self.halt(error))
    }

    fn use_fact(&self, entry: &[u8]) -> Result<(), Halted> {
        let used = Record::decode(entry).and_then(|record| self.0.take_open(&record));
        used.map(drop).map_err(|error| self.halt(error))
    }
}

impl Owner {
    fn halt(&self, error: WalletError) -> Halted {
        self.0.stop(error);
        Halted
    }
}

impl Wallet {
    pub(crate) fn run_log(&self) {
        self.spawn(async |wallet| {
            let cause = wallet.0.log.run(Owner(wallet.clone())).await;
            wallet.stop(cause.into());
            Ok(())
        });
    }

    /// Waits for the best moment to draft a record: the fold is whole, and this copy has the turn.
    pub(crate) async fn lead(&self) -> Result<(), WalletError> {
        self.await_import().await?;
        self.0.log.lead().await?;
        self.finish_transfers();
        Ok(())
    }

    /// Takes the turn in the background, for a caller that will soon write.
    pub(crate) fn lead_soon(&self) {
        if !self.is_watch_only() {
            self.spawn(async |wallet| wallet.lead().await);
        }
    }

    pub(crate) async fn await_import(&self) -> Result<(), WalletError> {
        while !self.is_imported()? {
            self.persist(async |_| Box::pin(self.import_old()).await).await?;
        }
        Ok(())
    }

    /// Queues a record behind the chores, which may bring the coins that it names. Only for a caller
    /// that has [awaited the import](Self::await_import).
    pub(crate) fn append(&self, record: &Record) -> Result<Appending, WalletError> {
        self.send_chores()?;
        // A reader that finds an intent open goes by its spends.
        let is_intent = matches!(record, Record::Intent(_));
        let append = if is_intent { Log::append_traceable } else { Log::append };
        Ok(append(&self.0.log, record.encode())?)
    }

    /// Returns once the fold has had the record, which may not have counted.
    pub(crate) async fn record(&self, record: &Record) -> Result<(), WalletError> {
        self.await_import().await?;
        self.append(record)?.outcome().await?;
        Ok(())
    }
}
