//! Keeping coins fit to pay with: not too many, and large enough for the payment that waits.

use std::time::Duration;

use thistle_books::End;
use thistle_money::{Amount, MAX_INPUTS};

use super::choose::{Candidate, covering, total};
use super::pool::{Bid, SILENT_AFTER};
use super::{Dispatcher, MAX_READY_COINS};
use crate::context::Result;

/// Beyond this many coins the smallest are merged. It is above what a busy payer keeps ready.
pub(crate) const MAX_COINS_AT_REST: u64 = MAX_READY_COINS as u64 * 3 / 2;
/// Merges at once, when a payment or a sync is waiting for them.
pub(crate) const MAX_MERGES: usize = 64;
/// How long a merge waits for a coin, and how long other merges wait for it.
const MERGE_PATIENCE: Duration = Duration::from_secs(5);
/// A merge costs each coin nearly what its payment did, so an online wallet merges only in a lull.
const QUIET: Duration = Duration::from_secs(5);

impl Dispatcher {
    /// An online wallet's housekeeping, for when no payment is waiting.
    pub fn tend_coins(&self) -> Result<()> {
        if !self.is_online() || self.is_watch_only() {
            return Ok(());
        }
        self.heed_stalls()?;
        self.check_old_coins_soon()?;
        let coins = self.read(|books| Ok(books.usable_coins()))?;
        if coins > 0 && self.stays() && self.pool.borrow().bid == Bid::NotYet {
            self.lead_early();
        }
        let last_payment_at = self.pool.borrow().last_payment_at;
        if last_payment_at.is_none_or(|time| self.since(time) >= QUIET) {
            self.merge_dust(1)?;
        } else if coins > MAX_COINS_AT_REST && self.can_sign() {
            self.recheck_later();
        }
        Ok(())
    }

    /// Takes the turn at the log, once, for a wallet that has money or is about to.
    pub fn lead_early(&self) {
        let is_first = matches!(self.pool.borrow().bid, Bid::NotYet | Bid::WithReading);
        if is_first && !self.is_watch_only() {
            self.pool.borrow_mut().bid = Bid::Asked;
            self.spawn(async |this| {
                this.await_import().await?;
                this.log.lead_early().await?;
                this.transfers.finish_transfers();
                this.pool.borrow_mut().bid = Bid::Won;
                this.signal.notify_all();
                Ok(())
            });
        }
    }

    /// Has the next reading of a search do that.
    pub fn lead_with_reading(&self) {
        if let bid @ Bid::NotYet = &mut self.pool.borrow_mut().bid {
            *bid = Bid::WithReading;
        }
    }

    /// Such a reading begins.
    pub fn on_reading(&self) {
        if self.pool.borrow().bid == Bid::WithReading {
            self.lead_early();
        }
    }

    pub fn is_bidding(&self) -> bool {
        matches!(self.pool.borrow().bid, Bid::WithReading | Bid::Asked)
    }

    pub fn on_paid(&self) {
        self.pool.borrow_mut().last_payment_at = Some(self.now());
    }

    /// Merges coins, if a payment of `units` needs more of them than one transaction takes.
    pub(super) fn gather(&self, units: u64) -> Result<()> {
        let largest = self.usable_coins(End::Largest, 0, MAX_INPUTS)?;
        let (missing, expected) = (covering(&largest, units).1, self.expected_change().1);
        if missing <= expected || self.pool.borrow().merges > 0 || largest.len() < MAX_INPUTS {
            return Ok(());
        }
        // The largest coins are left for the payment. Merging the next ones soon makes larger.
        let many = self.usable_coins(End::Largest, 0, MAX_INPUTS * (MAX_MERGES + 1))?;
        let needed = covering(&many, units).0;
        needed[MAX_INPUTS - 1..].chunks(MAX_INPUTS).for_each(|coins| self.merge(coins));
        self.are_fit(&Vec::from_iter(needed.iter().map(|(_, key)| *key))).map(drop)
    }

    /// Makes one coin of the largest, unless a merge is running.
    pub(super) fn merge_largest(&self) -> Result<()> {
        if self.pool.borrow().merges == 0 {
            self.merge(&self.usable_coins(End::Largest, 0, MAX_INPUTS)?);
        }
        Ok(())
    }

    /// Starts up to `merges` merges of the smallest coins, if there are too many and none is running.
    pub fn merge_dust(&self, merges: usize) -> Result<()> {
        let coins = self.read(|books| Ok(books.usable_coins()))?;
        let excess = usize::try_from(coins.saturating_sub(MAX_COINS_AT_REST)).unwrap_or(usize::MAX);
        if excess > 0 && merges > 0 && self.pool.borrow().merges == 0 {
            let limit = excess.div_ceil(MAX_INPUTS - 1).min(merges) * MAX_INPUTS;
            let mut dust = self.usable_coins(End::Smallest, 0, limit)?;
            dust.reverse();
            dust.chunks_exact(MAX_INPUTS).for_each(|coins| self.merge(coins));
        }
        Ok(())
    }

    /// Turns the coins, which are largest first, into one.
    fn merge(&self, coins: &[Candidate]) {
        if coins.len() < 2 || !self.can_sign() {
            return;
        }
        let coins = coins.to_vec();
        self.pool.borrow_mut().merges += 1;
        self.spawn(async move |this| {
            let result = this.merge_now(coins).await;
            this.pool.borrow_mut().merges -= 1;
            this.coins_changed();
            result
        });
    }

    async fn merge_now(&self, coins: Vec<Candidate>) -> Result<()> {
        let (client, keys) = (self.client(), Vec::from_iter(coins.iter().map(|(_, key)| *key)));
        self.are_fit(&keys)?;
        let answered = self
            .until([&self.signal], || Ok(!keys.iter().any(|key| self.pool.borrow().is_asked(key))));
        client.timeout_when_still(MERGE_PATIENCE, answered).await.transpose()?;
        self.lead().await?;
        self.heed_stalls()?;
        let mut fit = Vec::new();
        for (units, key) in coins {
            let is_at_hand =
                self.read(|it| Ok(it.unspent(&key)?.is_some() && !it.is_frozen(&key)))?;
            let pool = self.pool.borrow();
            if is_at_hand && pool.has_answered(&key, self.now()) && !pool.is_held(&key) {
                fit.push((units, key));
            }
        }
        let change = vec![Amount(total(&fit))];
        let proposal = if fit.len() > 1 { self.propose(&fit, Vec::new(), change)? } else { None };
        let Some(proposal) = proposal else {
            // The same coins would be tried again at once.
            client.sleep(SILENT_AFTER).await;
            return Ok(());
        };
        self.probe_change(&proposal.0);
        let ended = self.run(async |this| {
            let built = this.conduct(proposal).await?;
            let is_open = || built.as_ref().and_then(|it| this.transfers.get(&it.id())).is_some();
            this.until([&this.transfers.signal], || Ok(!is_open())).await
        });
        client.timeout_when_still(MERGE_PATIENCE, ended).await.unwrap_or(Ok(()))
    }
}
