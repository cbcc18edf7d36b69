//! Adding up income and spending of one moment.
//!
//! Income comes from the inboxes and spending from the log, which cannot be read at once. The log is always read
//! last, so no balance is too high. If that shows spending, the two are read in turn until one has no news.

use std::time::Duration;

use thistle_protocol::Time;

use crate::history::Cause;
use crate::log::Interest;
use crate::search::Search;
use crate::{Balance, Wallet, WalletError};

/// Trade may never pause. The balance then lacks what came in during the last of so many rounds.
const MAX_ROUNDS: usize = 4;

/// How far the books had got.
#[derive(Clone, Copy)]
pub(crate) struct Moment {
    time: Time,
    entries: u64,
}

impl Wallet {
    pub(crate) fn moment(&self) -> Moment {
        Moment { time: self.now(), entries: self.entries_made() }
    }

    fn has_posted_since(&self, then: Moment, is: fn(&Cause) -> bool) -> Result<bool, WalletError> {
        for sequence in then.entries + 1..=self.entries_made() {
            if is(&self.read(|books| books.posting(sequence))?.cause) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    fn has_spent_since(&self, then: Moment) -> Result<bool, WalletError> {
        Ok(self.0.transfers.unsaved().iter().any(|it| it.opened_at > then.time)
            || self.has_posted_since(then, |it| matches!(it, Cause::Sent { .. }))?)
    }

    /// Ends a sync that began at `listed`.
    pub(crate) async fn collect_up_to_spending(
        &self,
        mut listed: Moment,
    ) -> Result<(), WalletError> {
        let rounds = async {
            for _ in 0..MAX_ROUNDS {
                let has_spent =
                    self.has_spent_since(std::mem::replace(&mut listed, self.moment()))?;
                if !has_spent || !Search::new(self).take_new_notes().await? {
                    break;
                }
                self.catch_up(Interest::Money).await?;
            }
            self.durable().await
        };
        rounds.await.inspect_err(|_| self.0.freshness.doubt())
    }

    /// The same for the `balance` that a look has given. Whenever this is dropped, that is not too high.
    pub(crate) async fn look_up_to_spending(
        &self,
        start: Moment,
        patience: Duration,
        balance: &mut Balance,
    ) -> Result<(), WalletError> {
        let (mut listed, mut counted) = (start, start);
        for _ in 0..MAX_ROUNDS {
            if !self.has_spent_since(std::mem::replace(&mut listed, self.moment()))? {
                break;
            } else if !self.has_all_receipts(patience).await {
                return Err(WalletError::Unavailable);
            } else if !self.has_posted_since(counted, |it| matches!(it, Cause::Received { .. }))? {
                break;
            }
            counted = self.moment();
            *balance = if self.is_online() { self.balance_by_log().await? } else { self.balance() };
        }
        Ok(())
    }

    /// The balance with no income that is newer than its spending. Other copies may have paid before any
    /// credit, so it reads the log, and leaves out what only a note has brought meanwhile.
    pub(crate) async fn balance_by_log(&self) -> Result<Balance, WalletError> {
        let credited = self.entries_made();
        self.catch_up(Interest::Money).await?;
        self.until(|| self.read(|books| Ok(books.doubted_coins == 0))).await?;
        self.balance_without_news(credited)
    }
}
