//! Adding up income and spending of one moment.
//!
//! Income comes from the inboxes and spending from the log, which cannot be read at once. The log is always read
//! last, so no balance is too high. If that shows spending, the two are read in turn until one has no news.
//!
//! Under ceaseless trade that never happens, and only the paying copy can put the two in order. It then logs its
//! income ahead of each intent, which says so and needs no further round.

use std::cell::Cell;
use std::time::Duration;

use thistle_books::Cause;
use thistle_protocol::Time;

use crate::log::Interest;
use crate::search::Search;
use crate::{Balance, LastBalance, Wallet, WalletError};

/// A sync is incomplete if so many rounds have all had news of both kinds.
const MAX_ROUNDS: usize = 8;
/// Trade is ceaseless once an order has followed income so many times, with no pause this long.
const CEASELESS_FROM: u32 = 4;
const PAUSE: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(crate) struct Moments {
    /// How many payments this run has learnt of that the log may have ahead of earlier income.
    unordered: Cell<u64>,
    /// How often an order has followed income since the last pause, and when it last did.
    turns: Cell<(u32, Time)>,
}

impl Moments {
    pub fn count_unordered(&self) {
        self.unordered.update(|count| count + 1);
    }
}

/// How far the books had got.
#[derive(Clone, Copy)]
pub(crate) struct Moment {
    unordered: u64,
    entries: u64,
}

impl Wallet {
    pub(crate) fn moment(&self) -> Moment {
        Moment { unordered: self.0.moments.unordered.get(), entries: self.entries_made() }
    }

    /// Counts a new order, and says whether it should wait for the income before it. No answer rests on this:
    /// it only decides whether readers can have one.
    pub(crate) fn count_turn(&self) -> bool {
        let (mut turns, mut last) = self.0.moments.turns.get();
        if self.since(last) >= PAUSE {
            turns = 0;
        }
        if self.0.pool.borrow().last_payment_at > Some(last) {
            (turns, last) = (turns.saturating_add(1), self.now());
        }
        self.0.moments.turns.set((turns, last));
        turns >= CEASELESS_FROM && self.is_online()
    }

    fn has_received_since(&self, then: Moment) -> Result<bool, WalletError> {
        for sequence in then.entries + 1..=self.entries_made() {
            if let Cause::Received { .. } = self.read(|books| books.posting(sequence))?.cause {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Whether the inboxes must be listed again, having been at `listed`. If so, that is now.
    fn must_list_again(&self, listed: &mut Moment) -> bool {
        std::mem::replace(listed, self.moment()).unordered < listed.unordered
    }

    /// Ends a sync that began at `listed`, and gives its balance.
    pub(crate) async fn collect_up_to_spending(
        &self,
        mut listed: Moment,
    ) -> Result<Balance, WalletError> {
        let read = || Balance { complete: self.was_up_to_date(), ..self.balance().into() };
        let (mut rounds, mut balance) = (0..MAX_ROUNDS, read());
        while self.must_list_again(&mut listed) {
            if rounds.next().is_none() {
                self.0.freshness.doubt();
                break;
            }
            // Another copy may have moved a note to the log, so an empty listing shows nothing by itself.
            Search::new(self).take_new_notes().await?;
            self.catch_up(Interest::Money).await?;
            if !self.has_received_since(listed)? {
                break;
            }
            balance = read();
        }
        self.durable().await?;
        let Balance { complete, has_stalled_records, .. } = read();
        Ok(Balance { complete: complete && balance.complete, has_stalled_records, ..balance })
    }

    /// The same for the `balance` that a look has given. It may never end.
    pub(crate) async fn look_up_to_spending(
        &self,
        start: Moment,
        patience: Duration,
        mut balance: LastBalance,
    ) -> Result<LastBalance, WalletError> {
        let (mut listed, mut counted) = (start, start);
        while self.must_list_again(&mut listed) {
            if !self.has_all_receipts(patience).await {
                return Err(WalletError::Unavailable);
            } else if !self.has_received_since(counted)? {
                break;
            }
            counted = self.moment();
            balance = if self.is_online() { self.balance_by_log().await? } else { self.balance() };
        }
        Ok(balance)
    }

    /// The balance with no income that is newer than its spending. Other copies may have paid before any
    /// credit, so it reads the log, and leaves out what only a note has brought meanwhile.
    pub(crate) async fn balance_by_log(&self) -> Result<LastBalance, WalletError> {
        let credited = self.entries_made();
        self.catch_up(Interest::Money).await?;
        self.until(|| self.read(|books| Ok(books.doubted_coins == 0))).await?;
        self.balance_without_news(credited)
    }
}
