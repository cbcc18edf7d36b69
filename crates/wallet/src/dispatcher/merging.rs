//! Making one coin of several.

use std::time::Duration;

use thistle_books::End;
use thistle_client::Rank;
use thistle_money::{Amount, MAX_INPUTS};

use super::Dispatcher;
use super::choose::{Candidate, covering, total};
use super::pool::SILENT_AFTER;
use crate::context::Result;

/// Merges at once, when a payment or a sync is waiting for them.
pub(crate) const MAX_MERGES: usize = 64;
/// How long a merge waits for a coin, and how long other merges wait for it.
const MERGE_PATIENCE: Duration = Duration::from_secs(5);

impl Dispatcher {
    /// Merges coins, if a payment of `units` needs more of them than one transaction takes.
    pub(super) fn gather(&self, units: u64) -> Result<()> {
        let largest = self.usable_coins(End::Largest, 0, MAX_INPUTS)?;
        let (missing, expected) = (covering(&largest, units).1, self.expected_change().1);
        let merging = self
            .pool
            .borrow()
            .merge_proposals()
            .map(|it| it.built.plan.change_units())
            .fold(0, u64::saturating_add);
        if missing > expected.saturating_sub(merging) {
            self.hurry_merges();
        }
        if missing <= expected || self.pool.borrow().merges > 0 || largest.len() < MAX_INPUTS {
            return Ok(());
        }
        // The largest coins are left for the payment. Merging the next ones soon makes larger.
        let many = self.usable_coins(End::Largest, 0, MAX_INPUTS * (MAX_MERGES + 1))?;
        let needed = covering(&many, units).0;
        needed[MAX_INPUTS - 1..]
            .chunks(MAX_INPUTS)
            .for_each(|coins| self.merge(coins, Rank::Awaited));
        self.are_fit(&Vec::from_iter(needed.iter().map(|(_, key)| *key))).map(drop)
    }

    /// Makes one coin of the largest, unless a merge is running.
    pub(super) fn merge_largest(&self) -> Result<()> {
        self.hurry_merges();
        if self.pool.borrow().merges == 0 {
            self.merge(&self.usable_coins(End::Largest, 0, MAX_INPUTS)?, Rank::Awaited);
        }
        Ok(())
    }

    /// A payment has come to wait for the merges that began as upkeep.
    fn hurry_merges(&self) {
        for merge in self.pool.borrow().merge_proposals() {
            self.bring_intent(&merge.appending, merge.built.plan.inputs.iter().map(|it| &it.key));
        }
    }

    /// Turns the coins, which are largest first, into one.
    pub(super) fn merge(&self, coins: &[Candidate], rank: Rank) {
        if coins.len() < 2 || !self.can_sign() {
            return;
        }
        let coins = coins.to_vec();
        let mut pool = self.pool.borrow_mut();
        pool.merges += 1;
        pool.earmarked.extend(coins.iter().map(|(_, key)| *key));
        self.spawn(async move |this| {
            let result = this.client().ranked(|| rank, this.merge_now(&coins)).await;
            coins.iter().for_each(|(_, key)| _ = this.pool.borrow_mut().earmarked.remove(key));
            this.pool.borrow_mut().merges -= 1;
            this.pool.borrow_mut().failed_merges += usize::from(result != Ok(true));
            this.coins_changed();
            result.map(drop)
        });
    }

    /// Returns whether the merge is done.
    async fn merge_now(&self, coins: &[Candidate]) -> Result<bool> {
        let (client, keys) = (self.client(), Vec::from_iter(coins.iter().map(|(_, key)| *key)));
        self.are_fit(&keys)?;
        let answered = self
            .until([&self.signal], || Ok(!keys.iter().any(|key| self.pool.borrow().is_asked(key))));
        client.timeout_when_still(MERGE_PATIENCE, answered).await.transpose()?;
        self.lead().await?;
        self.heed_stalls()?;
        let mut fit = Vec::new();
        for &(units, key) in coins {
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
            return Ok(false);
        };
        self.probe_change(&proposal.0);
        let ended = self.run(async |this| {
            let built = this.conduct(proposal).await?;
            let is_open = || built.as_ref().and_then(|it| this.transfers.get(&it.id())).is_some();
            this.until([&this.transfers.signal], || Ok(!is_open())).await.map(|()| built.is_some())
        });
        client.timeout_when_still(MERGE_PATIENCE, ended).await.unwrap_or(Ok(false))
    }
}
