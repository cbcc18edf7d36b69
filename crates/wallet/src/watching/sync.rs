//! A sync: a search, then the housekeeping that an online wallet does as it goes.

use std::rc::Rc;
use std::time::Duration;

use futures_util::future::join;
use thistle_protocol::Time;

use crate::probe::CoinSurvey;
use crate::search::{LogCheck, Search};
use crate::tending::MAX_MERGES;
use crate::transfer::Transfer;
use crate::{Balance, Kind, Waiting, Wallet, WalletError};

/// How long a sync waits for background work that shows no progress.
pub(crate) const STALL: Duration = Duration::from_secs(10);

/// What a sync did.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct SyncReport {
    /// What the wallet had at one moment of the sync. [`Wallet::balance`] may count later spending.
    pub balance: Balance,
    /// Incoming payments that this copy learnt are final.
    pub received: u64,
    /// Our transactions that are not yet final or whose recipients are not told, and coins and notes whose
    /// groups did not answer.
    pub unfinished: u64,
    /// Notes that are contested, or that an earlier release left unpaid.
    pub waiting_notes: u64,
    /// Notes whose groups gave no clear answer, so that they may well be paid.
    pub unknown_notes: u64,
    /// Notes whose payments cannot be checked, or not spent, until a stalled cell reopens.
    pub stalled_notes: u64,
}

impl Wallet {
    /// Claims what is in the inboxes, finishes interrupted payments, learns what other copies have
    /// done, merges some dust, logs all that, and asks after every coin. What is out of reach does not stop the rest.
    pub async fn sync(&self) -> Result<SyncReport, WalletError> {
        self.run(async |wallet| {
            wallet.check_unrescued()?;
            wallet.wake();
            let start = wallet.progress();
            let mut survey = None;
            let mut report = wallet.sync_now(LogCheck::Confirm, Some(&mut survey)).await?;
            // A command ends with its sync, and must not leave a cancel half done.
            if wallet.count_cancels()? > 0 {
                wallet.wait_while_progressing(|| wallet.count_cancels()).await?;
                wallet.durable().await?;
            }
            if wallet.count_orders() > 0 {
                wallet.wait_while_progressing(|| Ok(wallet.count_orders())).await?;
                report = SyncReport {
                    received: report.received,
                    ..wallet.sync_now(LogCheck::Confirm, None).await?
                };
                report.unfinished += wallet.count_orders();
            }
            let unchecked = wallet.check_coins(survey).await;
            if unchecked != Ok(0) {
                wallet.0.freshness.doubt();
            }
            report.unfinished += unchecked?;
            report.balance = wallet.balance().into();
            if wallet.was_up_to_date() {
                let entries = wallet.entries_made();
                let collected = wallet.collect_up_to_spending(start).await;
                report.balance = collected.inspect_err(|_| wallet.0.freshness.doubt())?;
                report.received += wallet.received_since(entries)?;
                report.unknown_notes = wallet.0.claims.count_unknown();
                report.unfinished += report.unknown_notes;
            }
            Ok(report)
        })
        .await
    }

    /// A [sync](Wallet::sync) that wakes no order and waits for none, for a request that may yet be refused.
    /// It finishes only the payments that the log has decided, and checks no balance.
    pub async fn refresh(&self) -> Result<SyncReport, WalletError> {
        self.run(async |wallet| wallet.sync_now(LogCheck::Confirm, None).await).await
    }

    /// A caller that will ask after the coins may get a `survey` of them, which costs no time beside the last writes.
    async fn sync_now(
        &self,
        log_check: LogCheck,
        survey: Option<&mut Option<CoinSurvey>>,
    ) -> Result<SyncReport, WalletError> {
        let first_sequence = self.read(|books| Ok(books.totals.last_sequence))?;
        let (mut search, start) = (Search::new(self), self.0.freshness.start());
        let mut result = search.run(log_check).await;
        if result.is_ok() && self.0.freshness.has_lapsed_since(start) {
            search = Search::new(self);
            result = search.run(log_check).await;
        }
        let tried = self.0.transfers.all();
        if result.is_ok() {
            // An idle sync moves no money.
            let merges = if self.entries_made() > first_sequence { MAX_MERGES } else { 0 };
            self.thaw().await?;
            self.merge_some_dust(merges).await?;
            let surveying = async {
                if let Some(survey) = survey {
                    *survey = self.survey_few_coins().await;
                }
            };
            result = join(self.archive(), surveying).await.0;
        }
        if result.is_ok() && search.has_left_notes() {
            result = Search::new(self).run(log_check).await.and(self.archive().await);
        }
        let mut due = self.now();
        if result.is_ok() && !self.is_online() && !self.is_watch_only() {
            // Taking the turn may have brought what another copy has just begun.
            self.finish_transfers();
            due = self.await_transfers(|| self.untried_transfers(&tried)).await?;
        }
        // An online wallet's search does not wait for these, and a turn may have brought more.
        let has_waited = self.is_watch_only() || !(self.is_online() || self.0.transfers.has_idle());
        if result.is_ok() && !has_waited && self.inherited_transfers() > 0 {
            self.finish_transfers();
            due = self.await_transfers(|| self.inherited_transfers()).await?;
            result = self.archive().await;
        }
        self.durable().await?;
        result?;
        let unknown_notes = self.0.claims.count_unknown();
        let unknown = unknown_notes + self.read(|books| Ok(books.doubted_coins))?;
        let open = (self.transfers_in_flight() - self.transfers_after(due).count()) as u64;
        Ok(SyncReport {
            balance: self.balance().into(),
            received: self.received_since(first_sequence)?,
            unfinished: unknown
                + self.count_letters()
                + if self.is_watch_only() { 0 } else { open },
            waiting_notes: self.0.claims.count_waiting(),
            unknown_notes,
            stalled_notes: self.0.claims.count_stalled(),
        })
    }

    /// The money may be in an inbox, or in change that this copy has not seen. One sync serves all
    /// the payments that wait for it.
    pub(crate) async fn learn_balance(&self) -> Result<(), WalletError> {
        let freshness = &self.0.freshness;
        if freshness.is_sought.replace(true) {
            return self.until(|| Ok(!freshness.is_sought.get())).await;
        }
        let synced = self.sync_now(LogCheck::Read, None).await;
        if !freshness.has_searched() {
            // What it did find may be enough, so the payment is tried again before the next sync.
            self.client().backoff().wait().await;
        }
        freshness.is_sought.set(false);
        self.0.progress.notify_all();
        match synced {
            Ok(_) | Err(WalletError::Unavailable | WalletError::Undecided) => Ok(()),
            Err(error) => Err(error),
        }
    }

    fn received_since(&self, mut sequence: u64) -> Result<u64, WalletError> {
        let mut received = 0;
        while let entries @ [.., last] = &self.history(sequence, 1024)?[..] {
            received +=
                entries.iter().filter(|it| matches!(it.kind, Kind::Received { .. })).count();
            sequence = last.sequence;
        }
        Ok(received as u64)
    }

    /// Those of other copies that the log has brought since then.
    fn transfers_after(&self, time: Time) -> impl Iterator<Item = Rc<Transfer>> {
        let all = self.0.transfers.all().into_iter();
        all.filter(move |it| !it.is_of_this_run() && it.opened_at > time)
    }

    /// Waits for the transactions that `left` counts, but for none that the log brings from now on: another copy
    /// may never stop paying. Returns that time.
    pub(crate) async fn await_transfers(
        &self,
        left: impl Fn() -> u64,
    ) -> Result<Time, WalletError> {
        let start = self.now();
        let is_moving = |it: &Rc<Transfer>| self.waiting_of(it) != Waiting::Stalled;
        let later = || self.transfers_after(start).filter(is_moving).count() as u64;
        self.wait_while_progressing(|| Ok(left().saturating_sub(later()))).await.map(|()| start)
    }

    fn untried_transfers(&self, tried: &[Rc<Transfer>]) -> u64 {
        let is_tried = |it: &Rc<Transfer>| tried.iter().any(|tried| Rc::ptr_eq(tried, it));
        let untried = self.0.transfers.all().iter().filter(|it| !is_tried(it)).count();
        // On a slow link, the intents of merges may still stand in the log's queue behind the receipts.
        (untried + self.0.pool.borrow().proposals().count()) as u64
    }

    /// One round only, so that a sync takes no longer however many coins there are.
    async fn merge_some_dust(&self, merges: usize) -> Result<(), WalletError> {
        if self.is_watch_only() {
            return Ok(());
        }
        self.merge_dust(merges)?;
        if self.0.pool.borrow().merges == 0 {
            return Ok(());
        }
        let running = || self.0.pool.borrow().merges as u64;
        self.wait_while_progressing(|| Ok(running())).await
    }

    /// Waits for `left` to reach zero, for as long as it keeps reaching new lows.
    pub(crate) async fn wait_while_progressing(
        &self,
        left: impl Fn() -> Result<u64, WalletError>,
    ) -> Result<(), WalletError> {
        while let lowest @ 1.. = left()? {
            let progress = self.until(|| Ok(left()? < lowest));
            // Work that shares a slow link all ends together.
            if self.client().timeout_when_still(STALL, progress).await.transpose()?.is_none() {
                break;
            }
        }
        Ok(())
    }
}
