//! Keeping coins fit to pay with: prepared ahead of time, and not too many.

use std::time::Duration;

use thistle_client::Prepared;
use thistle_money::{Amount, Coin, MAX_INPUTS, OneTimeKey};

use crate::books::End;
use crate::dispatch::MAX_READY_COINS;
use crate::pool::Opening;
use crate::{Wallet, WalletError};

/// Beyond this many coins the smallest are merged. It is above what a busy payer splits into.
pub(crate) const MAX_COINS_AT_REST: u64 = MAX_READY_COINS as u64 * 3 / 2;
/// Merges at once, when a payment or a sync is waiting for them.
pub(crate) const MAX_MERGES: usize = 64;
/// How long a merge waits for a coin, and how long other merges wait for it.
const MERGE_PATIENCE: Duration = Duration::from_secs(5);
/// A merge costs each coin nearly what its payment did, so an online wallet merges only in a lull.
const QUIET: Duration = Duration::from_secs(5);
/// How many of the largest coins are considered for preparing ahead.
const COINS_PREPARED_AHEAD: usize = 4;

impl Wallet {
    /// An online wallet's housekeeping, for when no payment is waiting.
    pub(crate) fn tend_coins(&self) -> Result<(), WalletError> {
        if self.is_online() && !self.0.keys.is_watch_only() {
            self.heed_holes()?;
            self.keep_coins_ready()?;
            let last_payment_at = self.0.pool.borrow().last_payment_at;
            if last_payment_at.is_none_or(|time| self.since(time) >= QUIET) {
                self.merge_dust(1)?;
            } else if self.read(|books| Ok(books.usable_coins() > MAX_COINS_AT_REST))? {
                self.recheck_later();
            }
        }
        Ok(())
    }

    /// Preparing costs a write, so it is done ahead only for a coin that doubles what is ready.
    fn is_worth_preparing(&self, units: u64) -> bool {
        let pool = self.0.pool.borrow();
        units > pool.ready_units().saturating_add(pool.expected_units)
    }

    pub(crate) fn keep_coins_ready(&self) -> Result<(), WalletError> {
        let count = if self.is_online() { COINS_PREPARED_AHEAD } else { 1 };
        for (units, key) in
            self.read(|books| books.usable_coins_from(End::Largest, count, |_| true))?
        {
            if self.is_worth_preparing(units) {
                self.make_ready(key)?;
            }
        }
        Ok(())
    }

    fn make_ready(&self, key: OneTimeKey) -> Result<(), WalletError> {
        let is_idle = |pool: &crate::pool::Pool| !pool.is_ready(&key) && !pool.is_taken(&key);
        if is_idle(&self.0.pool.borrow())
            && let Some(coin) = self.read(|books| books.unspent(&key))?
        {
            self.prepare(coin, false);
        }
        Ok(())
    }

    /// Opens the coin's slot in the background, which also finds out if another copy has used it.
    pub(crate) fn prepare(&self, coin: Coin, fence: bool) {
        let key = coin.input.key;
        if !self.0.pool.borrow_mut().reserve(key, self.now()) {
            return;
        }
        self.0.pool.borrow_mut().take_opening(&key);
        self.spawn(async move |wallet| {
            // After an error the coin stays reserved, and so counts as stuck.
            let opening = wallet.unless_stalled(|| key.address(), wallet.open_coin(&coin, fence));
            let opening = opening.await.transpose()?.flatten();
            wallet.0.pool.borrow_mut().release(&key);
            wallet.heed_holes()?;
            if let Some(opening) = opening {
                wallet.offer(&coin, opening)?;
            }
            wallet.coins_changed();
            Ok(())
        });
    }

    /// Prepares the coin that a settle will make, while the settle is on its way, so that the money
    /// can move on the moment that it is final. Returns whether it is worth that.
    pub(crate) fn prepare_early(&self, coin: &Coin) -> bool {
        let key = coin.input.key;
        if !self.is_online() || !self.is_worth_preparing(coin.input.amount.0) {
            return false;
        }
        self.0.pool.borrow_mut().expect_early(key);
        let coin = coin.clone();
        self.spawn(async move |wallet| {
            let owner = wallet.0.keys.spending()?.secret(&coin);
            if let Prepared::Free(ballot) = wallet.client().prepare(&owner, 0).await? {
                wallet.0.pool.borrow_mut().keep_early(&key, Opening { generation: 0, ballot });
            }
            Ok(())
        });
        true
    }

    /// The settle is committed, so what [`Wallet::prepare_early`] has got by now can be used.
    pub(crate) fn offer_early(&self, coin: &Coin) -> Result<(), WalletError> {
        let opening = self.0.pool.borrow_mut().take_early(&coin.input.key);
        opening.map_or(Ok(()), |opening| self.offer(coin, opening))
    }

    /// Puts a prepared coin in the pool, unless it has been spent or frozen meanwhile.
    fn offer(&self, coin: &Coin, opening: Opening) -> Result<(), WalletError> {
        let key = coin.input.key;
        if self.read(|books| Ok(books.unspent(&key)?.is_some() && !books.is_frozen(&key)))? {
            self.0.pool.borrow_mut().make_ready(&coin.input, opening);
        }
        Ok(())
    }

    /// Prepares coins for the `waiting` payments, and merges if the first needs too many of them.
    pub(crate) fn gather(&self, waiting: &[u64]) -> Result<(), WalletError> {
        let largest = self.usable_coins(End::Largest, MAX_READY_COINS, false)?;
        let total = waiting.iter().fold(0, |total: u64, units| total.saturating_add(*units));
        // Online, as many again will have come by the time that these coins are ready.
        let wanted = total.saturating_mul(1 + u64::from(self.is_online()));
        covering(&largest, wanted).0.iter().try_for_each(|(_, key)| self.make_ready(*key))?;
        let units = waiting[0];
        let missing = covering(&largest[..largest.len().min(MAX_INPUTS)], units).1;
        let pool = self.0.pool.borrow();
        if missing <= pool.expected_units || pool.merges > 0 || largest.len() < MAX_INPUTS {
            return Ok(());
        }
        drop(pool);
        // The largest coins are left for the payment. Merging the next ones soon makes larger.
        let many = self.usable_coins(End::Largest, MAX_INPUTS * (MAX_MERGES + 1), false)?;
        let needed = covering(&many, units).0;
        needed[MAX_INPUTS - 1..].chunks(MAX_INPUTS).for_each(|coins| self.merge(coins));
        Ok(())
    }

    fn usable_coins(
        &self,
        end: End,
        limit: usize,
        idle_only: bool,
    ) -> Result<Vec<(u64, OneTimeKey)>, WalletError> {
        let (pool, now) = (self.0.pool.borrow(), self.now());
        let is_wanted = |key: &OneTimeKey| {
            pool.is_usable(key, now) && !(idle_only && (pool.is_taken(key) || !pool.is_saved(key)))
        };
        self.read(|books| books.usable_coins_from(end, limit, is_wanted))
    }

    /// Starts up to `merges` merges of the smallest coins, if there are too many and none is running.
    pub(crate) fn merge_dust(&self, merges: usize) -> Result<(), WalletError> {
        let coins = self.read(|books| Ok(books.usable_coins()))?;
        let excess = usize::try_from(coins.saturating_sub(MAX_COINS_AT_REST)).unwrap_or(usize::MAX);
        if excess > 0 && self.0.pool.borrow().merges == 0 {
            let limit = excess.div_ceil(MAX_INPUTS - 1).min(merges) * MAX_INPUTS;
            let mut dust = self.usable_coins(End::Smallest, limit, true)?;
            dust.reverse();
            dust.chunks_exact(MAX_INPUTS).for_each(|coins| self.merge(coins));
        }
        Ok(())
    }

    /// Turns the coins, which are largest first, into one.
    fn merge(&self, coins: &[(u64, OneTimeKey)]) {
        let keys: Vec<_> = coins.iter().map(|(_, key)| *key).collect();
        if keys.len() < 2 {
            return;
        }
        self.0.pool.borrow_mut().merges += 1;
        self.spawn(async move |wallet| {
            let result = wallet.merge_now(keys).await;
            wallet.0.pool.borrow_mut().merges -= 1;
            wallet.coins_changed();
            result
        });
    }

    async fn merge_now(&self, keys: Vec<OneTimeKey>) -> Result<(), WalletError> {
        let client = self.client();
        keys.iter().try_for_each(|key| self.make_ready(*key))?;
        let prepared = self.until(|| Ok(!keys.iter().any(|key| self.0.pool.borrow().is_busy(key))));
        client.timeout(MERGE_PATIENCE, prepared).await.transpose()?;
        self.heed_holes()?;
        let mut coins = Vec::new();
        for key in &keys {
            let opening = self.0.pool.borrow_mut().take_opening(key);
            coins.extend(self.read(|books| books.unspent(key))?.zip(opening));
        }
        let total = Amount::checked_sum(coins.iter().map(|(coin, _)| coin.input.amount));
        let Some(total) = total.filter(|_| coins.len() > 1) else {
            return coins.into_iter().try_for_each(|(coin, opening)| self.offer(&coin, opening));
        };
        let Some((intent, ballots)) = self.draft(coins, Vec::new(), vec![total])? else {
            return Ok(());
        };
        let decided = self.run(async |wallet| wallet.conduct(intent, ballots).await.map(drop));
        client.timeout(MERGE_PATIENCE, decided).await.unwrap_or(Ok(()))
    }
}

/// The first coins that add up to `units`, or all of them and what they lack.
fn covering(coins: &[(u64, OneTimeKey)], units: u64) -> (&[(u64, OneTimeKey)], u64) {
    let mut missing = units;
    for (position, (coin, _)) in coins.iter().enumerate() {
        missing = missing.saturating_sub(*coin);
        if missing == 0 {
            return (&coins[..=position], 0);
        }
    }
    (coins, missing)
}
