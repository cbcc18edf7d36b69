//! Brings settles into the cache. A saved one shows which spend of its key counts, whatever the key has signed since.

use futures_util::future::try_join_all;
use thistle_client::{SHORT_LINGER, Settled};
use thistle_money::{Lock, OneTimeKey, TxId};
use thistle_protocol::position_of;

use crate::{Cause, Error, Walker};

impl Walker {
    /// Names transactions that pay the coins of a walk. A burn proof need not show the one that is settled.
    #[must_use]
    pub fn with_payers(self, locks: impl IntoIterator<Item = Lock>) -> Walker {
        self.payers.replace(locks.into_iter().map(|lock| (lock.key, lock.tx)).collect());
        self
    }

    pub(crate) fn admit_settle(&self, Lock { key, tx }: Lock) -> Result<(), Error> {
        let known = self.cache().settled(key)?;
        match known {
            None => self.cache_mut().put_settled(key, tx)?,
            Some(known) if known != tx => self.blame(key, Cause::SettledTwice),
            Some(_) => {}
        }
        Ok(())
    }

    /// Whether the settle is saved, by the cache or else by a read that begins now.
    pub(crate) async fn read_settle(&self, lock: Lock) -> Result<bool, Error> {
        let position = position_of(&lock.address());
        if self.cache().settled(lock.key)? == Some(lock.tx) {
            return Ok(true);
        } else if self.is_unverified(position) {
            return Err(Error::Unavailable(position));
        }
        self.count(|progress| progress.single_reads += 1);
        let is_saved =
            self.client.is_settled(lock).await.map_err(|_| Error::Unavailable(position))?;
        if is_saved {
            self.admit_settle(lock)?;
        }
        Ok(is_saved)
    }

    /// The transaction in which a burnt key is settled, if it is one of `signed` or is known otherwise.
    pub(crate) async fn settle_of_burnt(
        &self,
        key: OneTimeKey,
        signed: [TxId; 2],
    ) -> Result<Option<TxId>, Error> {
        if self.cache().settled(key)?.is_none() {
            let saved = self.cache().saved(key)?.map(|saved| saved.tx);
            let named = saved.or(self.payers.borrow().get(&key).copied());
            let candidates = named.map_or(signed.to_vec(), |tx| vec![tx]);
            try_join_all(candidates.into_iter().map(|tx| self.read_or_dispute(Lock { key, tx })))
                .await?;
        }
        Ok(self.cache().settled(key)?)
    }

    /// A cheat can have a few members mark its settle, and then burn the key. With one member away, no read
    /// decides that. An audit names the key and leaves it out: a child would have the settle read again.
    async fn read_or_dispute(&self, lock: Lock) -> Result<(), Error> {
        if !self.is_settle_decided(lock).await? {
            self.disputed.borrow_mut().insert(lock.key);
        }
        Ok(())
    }

    /// Reads a settle for the cache. It fails if its group is out of reach, and not if that only disagrees.
    pub(crate) async fn is_settle_decided(&self, lock: Lock) -> Result<bool, Error> {
        match self.read_settle(lock).await {
            Err(error @ Error::Unavailable(position))
                if self.unverified.borrow().is_some() && !self.is_unverified(position) =>
            {
                match self.client.peek_at_settle(lock, SHORT_LINGER).await {
                    Ok(Settled::Saved(_)) => self.admit_settle(lock).map(|()| true),
                    Ok(settled) => Ok(matches!(settled, Settled::Unpaid | Settled::Burnt)),
                    Err(_) => Err(error),
                }
            }
            result => result.map(|_| true),
        }
    }

    /// The first of a transaction's inputs whose settle is not saved.
    pub(crate) async fn first_unsettled(
        &self,
        tx: TxId,
        keys: impl Iterator<Item = OneTimeKey>,
    ) -> Result<Option<OneTimeKey>, Error> {
        let unsettled = async |key| {
            while self.reading.borrow().contains(&key) && self.cache().settled(key)?.is_none() {
                self.read_ended.notified().await;
            }
            Ok::<_, Error>((!self.read_settle(Lock { key, tx }).await?).then_some(key))
        };
        Ok(try_join_all(keys.map(unsettled)).await?.into_iter().flatten().next())
    }
}
