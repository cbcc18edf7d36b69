//! A sync: a search, then the housekeeping that an online wallet does as it goes.

use std::rc::Rc;
use std::time::Duration;

use futures_util::future::join;
use thistle_books::{Kind, WalletError};
use thistle_protocol::Time;

use super::Watching;
use super::search::{LogCheck, Search};
use crate::context::Result;
use crate::dispatcher::{Balance, CoinSurvey, MAX_MERGES};
use crate::transfers::{Transfer, Waiting};

const FEW_COINS: u64 = 64;

/// An online wallet whose look takes longer than this syncs instead.
const LOOK_PATIENCE: Duration = Duration::from_secs(5);

/// How many small coins a sync merges.
#[derive(Clone, Copy)]
enum Dust {
    All,
    /// One round, and only if there is news, since a payment is waiting.
    Some,
}

/// What a sync did.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct SyncReport {
    /// What the wallet had at one moment of the sync. [`Wallet::balance`](crate::Wallet::balance) may count later spending.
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

impl Watching {
    pub async fn sync(&self) -> Result<SyncReport> {
        self.run(async |this| {
            this.check_unrescued()?;
            this.transfers.wake();
            let start = this.progress();
            let (pass, mut survey) = (this.begin_pass(), None);
            let mut report = this.sync_now(LogCheck::Confirm, Dust::All, Some(&mut survey)).await?;
            // A command ends with its sync, and must not leave a cancel half done.
            if this.orders.count_cancels()? > 0 {
                this.wait_while_progressing([&this.orders.signal, &this.written], || {
                    this.orders.count_cancels()
                })
                .await?;
                this.durable().await?;
            }
            if this.orders.count_orders() > 0 {
                this.wait_while_progressing([&this.orders.signal, &this.written], || {
                    Ok(this.orders.count_orders())
                })
                .await?;
                report = SyncReport {
                    received: report.received,
                    ..this.sync_now(LogCheck::Confirm, Dust::Some, None).await?
                };
                report.unfinished += this.orders.count_orders();
            }
            let unchecked = this.dispatcher.check_coins(survey).await;
            if unchecked != Ok(0) {
                this.doubt();
            } else if this.is_online() {
                this.end_pass(pass);
            }
            report.unfinished += unchecked?;
            report.balance = this.dispatcher.balance().into();
            if this.was_up_to_date() {
                let entries = this.entries_made();
                let collected = this.collect_up_to_spending(start).await;
                report.balance = collected.inspect_err(|_| this.doubt())?;
                report.received += this.received_since(entries)?;
                report.unknown_notes = this.receiving.count_unknown();
                report.unfinished += report.unknown_notes;
            }
            Ok(report)
        })
        .await
    }

    pub async fn refresh(&self) -> Result<SyncReport> {
        self.run(async |this| this.sync_now(LogCheck::Confirm, Dust::Some, None).await).await
    }

    /// A caller that will ask after the coins may get a `survey` of them, which costs no time beside the last writes.
    async fn sync_now(
        &self,
        log_check: LogCheck,
        dust: Dust,
        survey: Option<&mut Option<CoinSurvey>>,
    ) -> Result<SyncReport> {
        // Any of its heads may be a command's last.
        let _haste = (!self.is_online()).then(|| self.log.hasten_backups());
        let first_sequence = self.read(|books| Ok(books.totals.last_sequence))?;
        let (mut search, start) = (Search::new(self), self.freshness.start());
        let mut result = search.run(log_check).await;
        if result.is_ok() && self.freshness.has_lapsed_since(start) {
            search = Search::new(self);
            result = search.run(log_check).await;
        }
        let tried = self.transfers.all();
        if result.is_ok() {
            let merges = if self.entries_made() > first_sequence { MAX_MERGES } else { 0 };
            self.dispatcher.thaw().await?;
            match dust {
                Dust::All => self.dispatcher.merge_all_dust().await?,
                Dust::Some => self.dispatcher.merge_dust(merges).await?,
            }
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
            self.transfers.finish_transfers();
            due = self.await_transfers(|| self.untried_transfers(&tried)).await?;
        }
        // An online wallet's search does not wait for these, and a turn may have brought more.
        let has_waited = self.is_watch_only() || !(self.is_online() || self.transfers.has_idle());
        if result.is_ok() && !has_waited && self.transfers.inherited_transfers() > 0 {
            self.transfers.finish_transfers();
            due = self.await_transfers(|| self.transfers.inherited_transfers()).await?;
            result = self.archive().await;
        }
        self.durable().await?;
        result?;
        let unknown_notes = self.receiving.count_unknown();
        let unknown = unknown_notes + self.read(|books| Ok(books.doubted_coins))?;
        let open =
            (self.dispatcher.transfers_in_flight() - self.transfers_after(due).count()) as u64;
        Ok(SyncReport {
            balance: self.dispatcher.balance().into(),
            received: self.received_since(first_sequence)?,
            unfinished: unknown
                + self.old.count_letters()
                + if self.is_watch_only() { 0 } else { open },
            waiting_notes: self.receiving.count_waiting(),
            unknown_notes,
            stalled_notes: self.receiving.count_stalled(),
        })
    }

    /// If `is_afresh`, only a look that begins now will do.
    pub async fn look_for_funds(&self, is_afresh: bool) -> Result<()> {
        if is_afresh && self.is_online() && self.has_caught_up(LOOK_PATIENCE).await {
            return Ok(());
        }
        if is_afresh && self.freshness.is_sought.get() {
            self.learn_balance().await?;
        }
        self.learn_balance().await
    }

    /// The money may be in an inbox, or in change that this copy has not seen. One sync serves all
    /// the payments that wait for it.
    async fn learn_balance(&self) -> Result<()> {
        let freshness = &self.freshness;
        if freshness.is_sought.replace(true) {
            return self.until([&self.signal], || Ok(!freshness.is_sought.get())).await;
        }
        let synced = self.sync_now(LogCheck::Read, Dust::Some, None).await;
        if !freshness.has_searched() {
            // What it did find may be enough, so the payment is tried again before the next sync.
            self.client().backoff().wait().await;
        }
        freshness.is_sought.set(false);
        self.signal.notify_all();
        match synced {
            Ok(_) | Err(WalletError::Unavailable | WalletError::Undecided) => Ok(()),
            Err(error) => Err(error),
        }
    }

    fn received_since(&self, mut sequence: u64) -> Result<u64> {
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
        let all = self.transfers.all().into_iter();
        all.filter(move |it| !it.is_of_this_run() && it.opened_at > time)
    }

    /// Waits for the transactions that `left` counts, but for none that the log brings from now on: another copy
    /// may never stop paying. Returns that time.
    pub(super) async fn await_transfers(&self, left: impl Fn() -> u64) -> Result<Time> {
        let start = self.now();
        let is_moving = |it: &Rc<Transfer>| self.transfers.waiting_of(it) != Waiting::Stalled;
        let later = || self.transfers_after(start).filter(is_moving).count() as u64;
        self.wait_while_progressing([&self.dispatcher.signal, &self.written], || {
            Ok(left().saturating_sub(later()))
        })
        .await
        .map(|()| start)
    }

    fn untried_transfers(&self, tried: &[Rc<Transfer>]) -> u64 {
        let is_tried = |it: &Rc<Transfer>| tried.iter().any(|tried| Rc::ptr_eq(tried, it));
        let untried = self.transfers.all().iter().filter(|it| !is_tried(it)).count();
        // On a slow link, the intents of merges may still stand in the log's queue behind the receipts.
        (untried + self.dispatcher.pool().proposals().count()) as u64
    }

    /// `None` if the coins may well change, or are so many that other requests would wait behind theirs.
    async fn survey_few_coins(&self) -> Option<CoinSurvey> {
        let coins = self.read(|books| Ok(books.totals.unspent_coins)).ok()?;
        let is_still = !self.is_online()
            && self.dispatcher.transfers_in_flight() == 0
            && self.orders.count_orders() == 0;
        if is_still && coins <= FEW_COINS {
            self.dispatcher.survey_coins().await.ok()
        } else {
            None
        }
    }
}
