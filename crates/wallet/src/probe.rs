//! Asking whether a coin could be spent now.
//!
//! An intent cannot be taken back, and a stalled cell is listed only after a while. One silent input
//! would tie up all the others, so a transaction of several asks first. So does a command, which loses no
//! time by it. An online wallet risks a single coin unasked, and keeps that one small.

use futures_util::future::{join, join_all};
use thistle_client::Client;
use thistle_money::{Coin, Lock, OneTimeKey};

use crate::books::Fate;
use crate::finality::{Finality, finality};
use crate::log::{Interest, Record};
use crate::plan::Built;
use crate::settles::Unsettled;
use crate::{Wallet, WalletError};

impl Wallet {
    /// Whether these coins may go into one transaction now. If not, their groups are being asked.
    pub(crate) fn are_fit(&self, keys: &[OneTimeKey]) -> Result<bool, WalletError> {
        if keys.len() == 1 && self.is_online() {
            return Ok(true);
        }
        if keys.len() > 1 {
            // Their receipts may take a page, which the intent would otherwise wait for.
            self.hurry_archive();
        }
        keys.iter().try_for_each(|key| self.probe(*key))?;
        let (pool, now) = (self.0.pool.borrow(), self.now());
        Ok(keys.iter().all(|key| pool.has_answered(key, now)))
    }

    /// Asks after the coin that a merge will make. Its parents answer by making it final.
    pub(crate) fn probe_change(&self, merge: &Built) {
        let (key, id) = (merge.change[0].input.key, merge.id());
        self.spawn(async move |wallet| {
            if matches!(finality(&wallet.client(), key).await, Finality::NotYet)
                && wallet.read(|books| books.fate(&id))? != Some(Fate::Paid)
            {
                wallet.0.pool.borrow_mut().begin_probe(key, wallet.now());
                wallet.0.pool.borrow_mut().end_probe(&key, wallet.now());
            }
            Ok(())
        });
    }

    fn probe(&self, key: OneTimeKey) -> Result<(), WalletError> {
        let Some(coin) = self.read(|books| books.unspent(&key))? else { return Ok(()) };
        if self.0.pool.borrow_mut().begin_probe(key, self.now()) {
            self.spawn(async move |wallet| {
                let is_free = wallet.persist(async |client| wallet.ask_after(&client, &coin).await);
                if is_free.await? {
                    wallet.0.pool.borrow_mut().end_probe(&key, wallet.now());
                } else {
                    wallet.0.pool.borrow_mut().forget(&key);
                }
                wallet.coins_changed();
                Ok(())
            });
        }
        Ok(())
    }

    /// False if the coin is frozen or gone.
    async fn ask_after(&self, client: &Client, coin: &Coin) -> Result<bool, WalletError> {
        let key = coin.input.key;
        let settle = async |lock: Lock| {
            self.unless_stalled(|| lock.address(), self.settle(client, lock, None)).await
        };
        let own = self.unless_stalled(|| key.address(), finality(client, key));
        let parents = join_all(coin.origin.locks(self.0.keys.network).into_iter().map(settle));
        let (own, parents) = join(own, parents).await;
        self.heed_stalls()?;
        let is_at_hand = || self.read(|it| Ok(it.unspent(&key)?.is_some() && !it.is_frozen(&key)));
        if !is_at_hand()? {
            return Ok(false);
        }
        match own {
            Some(Finality::Final(_) | Finality::Forfeited) => {
                // A copy logs its intent before it signs, so what the log lacks is other software's.
                self.catch_up(Interest::Money).await?;
                if is_at_hand()? {
                    self.record(&Record::Lost { coin: coin.input, unix_ms: self.unix_ms() })
                        .await?;
                }
                Ok(false)
            }
            Some(Finality::NotYet) if parents.iter().all(|it| matches!(it, Some(Ok(_)))) => {
                Ok(true)
            }
            // An earlier release left it unsettled, and other software has burnt a key that paid it.
            Some(Finality::NotYet) if parents.contains(&Some(Err(Unsettled::Burnt))) => {
                self.record(&Record::Lost { coin: coin.input, unix_ms: self.unix_ms() }).await?;
                Ok(false)
            }
            _ => Err(WalletError::Unavailable),
        }
    }
}
