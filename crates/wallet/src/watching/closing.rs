//! The one test of "complete" for a period. The books' `fold::closed` has the rule that makes it last.

use std::time::Duration;

use thistle_books::DAY_MS;
use thistle_books::log::Plain;

use super::Watching;
use crate::context::Result;

/// Why a list of payments may lack some, or change.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Incomplete {
    /// The network has not confirmed that this copy is up to date.
    Behind,
    /// A stalled cell holds some of the wallet's records.
    Stalled,
    /// The last day has not ended by this copy's clock.
    NotEnded,
    /// It has, but not by those of the nodes.
    ClockIsAhead,
    /// The last day is not closed, and this copy cannot write to the log.
    Unclosed,
    /// Copies of release 0.7.0 would stop at a close, so it takes an [upgrade](crate::Wallet::upgrade).
    NeedsUpgrade,
    /// A transaction of the period is decided, and not known to be final.
    Unfinished,
}

impl Watching {
    pub async fn close_period(
        &self,
        last_ms: u64,
        patience: Duration,
    ) -> Result<Option<Incomplete>> {
        if self.judge_period(last_ms)?.is_none() {
            return Ok(None);
        }
        // What came before this time is credited by the look, and so keeps its date.
        let (began_ms, patience) = (self.unix_ms(), self.on_this_link(patience));
        let lack = self.look_for_period(patience).await;
        if self.is_closed(last_ms) {
            return self.judge_period(last_ms);
        }
        if began_ms <= last_ms {
            return Ok(Some(Incomplete::NotEnded));
        } else if self.is_watch_only() || self.is_rescued() {
            return Ok(Some(Incomplete::Unclosed));
        } else if !self.may_close() {
            return Ok(Some(Incomplete::NeedsUpgrade));
        } else if lack.is_some() {
            return Ok(lack);
        }
        let closing = self.close_days(last_ms, began_ms);
        match self.client().timeout(patience.saturating_mul(2), closing).await {
            Some(Ok(true)) => self.judge_period(last_ms),
            Some(Ok(false)) => Ok(Some(Incomplete::ClockIsAhead)),
            _ => Ok(Some(Incomplete::Behind)),
        }
    }

    /// Closes the day of `last_ms`, or returns false if the nodes say that it has not ended.
    async fn close_days(&self, last_ms: u64, began_ms: u64) -> Result<bool> {
        let days = match self.client().date().await? {
            // All that have ended, so that no number of statements adds more than a record a day.
            Some(date) => (date.as_secs() / (DAY_MS / 1000)).min(began_ms / DAY_MS),
            None => last_ms / DAY_MS + 1,
        };
        let Some(days) = u32::try_from(days).ok().filter(|_| days * DAY_MS > last_ms) else {
            return Ok(false);
        };
        self.record(Plain::Closed { days }).await?;
        if self.judge_period(last_ms)? == Some(Incomplete::Unfinished) {
            // The turn may have brought payments of other copies.
            self.transfers.check_transfers().await?;
        }
        self.durable().await.map(|()| true)
    }

    fn is_closed(&self, unix_ms: u64) -> bool {
        self.books.borrow().floor_ms().is_some_and(|floor| unix_ms < floor)
    }

    /// By the books alone. A coin that other software has spent is lost on a later day, so none is asked after.
    fn judge_period(&self, last_ms: u64) -> Result<Option<Incomplete>> {
        // What releases before 0.5.0 did has its own date, whenever it is found.
        let knows_old = !self.is_restoring()
            && self.read(|books| Ok(books.import().is_done() && books.doubted_coins == 0))?;
        Ok(if !self.is_closed(last_ms) {
            Some(Incomplete::Unclosed)
        } else if self.has_gaps() {
            Some(Incomplete::Stalled)
        } else if !knows_old {
            Some(Incomplete::Behind)
        } else {
            let since = self.transfers.unfinished_since()?;
            since.is_some_and(|it| it <= last_ms).then_some(Incomplete::Unfinished)
        })
    }
}
