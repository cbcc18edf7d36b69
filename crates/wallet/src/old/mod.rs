//! All that reads what releases 0.1.0 to 0.4.0 stored.
//!
//! Those kept a wallet in one slot for each coin, id and page of an *archive*. Nobody writes such a slot
//! any more, so a peek at one never goes out of date. The importer peeks, and logs what it learns. Its
//! records may repeat, and the first for a page, a coin or an id holds, so any copy may run it at any time.
//! Silence is never taken for an empty slot.
//!
//! The other parts need it at four points, and for a new seed it does nothing at any of them:
//!
//! ```text
//! before any record    archive, which also finds sales and hidden_sales
//! before a coin's use  coins, which also finishes drafts, spends and letters
//! before an id's use   ids. Both go by intents, and peek at slots
//! for an old payment   progress says what is in doubt; joins, spends and unsettled end a doubt
//! ```
//!
//! A watch-only copy cannot log. It takes what is certain straight into its books, and leaves alone the
//! tables that decide whether a record counts.

mod archive;
mod coins;
mod drafts;
mod hidden_sales;
mod ids;
mod intents;
mod joins;
mod letters;
mod progress;
mod sales;
mod slots;
mod spends;
mod unsettled;

use std::cell::RefCell;
use std::collections::BTreeSet;

use thistle_books::WalletError;
use thistle_books::log::Plain;
use thistle_books::old::Record;
use thistle_client::sync::Semaphore;
use thistle_crypto::Hash;
use thistle_log::Appending;

use crate::context::{Result, STALL, part};
use crate::transfers::Transfers;

part! {
    /// What one run remembers of its looks at old slots.
    pub(crate) struct Old(context, transfers: Transfers) {
        /// Readings of the archive take turns.
        turn: Semaphore = Semaphore::new(1),
        unused_ids: RefCell<ids::UnusedIds>,
        /// The letters that a task is posting.
        posting: RefCell<BTreeSet<Hash>>,
    }
}

impl Old {
    /// One attempt to have the records folded. A watch-only copy takes them in by itself.
    async fn enter_old(&self, records: Vec<Record>) -> Result<()> {
        if self.is_watch_only() {
            records.into_iter().try_for_each(|record| self.preview_old(record))?;
            self.coins_changed();
            return Ok(());
        }
        if records.is_empty() {
            return Ok(());
        }
        if self.is_desk() && records.iter().any(|it| matches!(it, Record::Intent { .. })) {
            // Only a copy with the seed can end this doubt.
            return Err(WalletError::Unavailable);
        }
        self.take_turn().await?;
        let append = |record| match self.is_imported()? {
            true => self.append(Plain::Old(record)),
            // The chores must not come before the pages.
            false => self.append_before_chores(Plain::Old(record)),
        };
        for appending in records.into_iter().map(append).collect::<Result<Vec<Appending>, _>>()? {
            self.client()
                .timeout(STALL, appending.outcome())
                .await
                .ok_or(WalletError::Unavailable)??;
        }
        Ok(())
    }

    /// Entries stay queued through an outage, so attempts must not add to them meanwhile.
    async fn take_turn(&self) -> Result<()> {
        Ok(self
            .client()
            .timeout(STALL, self.log.lead())
            .await
            .ok_or(WalletError::Unavailable)??)
    }

    /// One attempt, unless the import is done.
    async fn ensure_imported(&self) -> Result<()> {
        if self.is_imported()? { Ok(()) } else { self.import_old().await }
    }

    fn preview_old(&self, record: Record) -> Result<()> {
        let now_unix_ms = self.unix_ms();
        self.enter(|books| books.preview_old(record, now_unix_ms))
    }
}
