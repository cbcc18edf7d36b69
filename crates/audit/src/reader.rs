//! Brings single spends into the cache, on demand and ahead of it.

use std::convert::Infallible;

use futures_util::{
    StreamExt,
    future::{Either, select},
    stream::FuturesUnordered,
};
use rayon::prelude::*;
use thistle_client::{Marked, Reading};
use thistle_crypto::verify_batch;
use thistle_money::{Compact, Lock, NetworkId, OneTimeKey, Source, TxId};
use thistle_overlay::Position;
use thistle_protocol::ShortId;
use thistle_ticket::Ticket;

use crate::{Cause, Error, Walker, cache::Saved};

/// Reads in flight at once. At an 80 ms round trip that is 12,800 a second.
pub(crate) const READ_WINDOW: usize = 1024;
/// How often a spend that must be saved may read as unsaved: with the client's back-off, for about 10 s.
const PENDING_RETRIES: usize = 8;
/// Enough for most of the gain of a batch, and few enough to spread a sweep over several cores.
const SIGNATURES_PER_BATCH: usize = 64;

impl Walker {
    /// Verifies spends that a group calls saved, and caches them. One whose key the cache has
    /// already is dropped: verdicts rest on the first spend that was seen.
    pub(crate) fn admit(&self, spends: Vec<Compact>) -> Result<(), Error> {
        let network = self.client.network().id();
        let ids = if spends.len() <= SIGNATURES_PER_BATCH {
            verified_ids(&spends, network)
        } else {
            spends
                .par_chunks(SIGNATURES_PER_BATCH)
                .flat_map_iter(|batch| verified_ids(batch, network))
                .collect()
        };
        for (spend, id) in spends.into_iter().zip(ids) {
            let key = spend.key();
            if self.cache().has_saved(key)? {
                continue;
            }
            let Some(tx) = id else {
                self.blame(key, Cause::Invalid);
                continue;
            };
            if self.reads_ahead.get() {
                ancestors(&spend).try_for_each(|ancestor| self.cache_mut().push_hint(ancestor))?;
            }
            let transaction = if let Compact::Lead { transaction, .. } = spend {
                Some(transaction)
            } else {
                None
            };
            if let Some(unjudged) = &mut *self.unjudged.borrow_mut() {
                unjudged.note(key, tx, transaction.is_some());
            }
            self.cache_mut().put_saved(key, Saved { tx, transaction })?;
            self.count(|progress| progress.spends_read += 1);
        }
        Ok(())
    }

    /// Caches the outcome of a fresh quorum read. Returns whether the key has a spend that is unsaved or burnt.
    pub(crate) async fn refresh(&self, key: OneTimeKey) -> Result<bool, Error> {
        let position = Position::of(&key.address().0);
        if self.is_unverified(position) {
            return Err(Error::Unavailable(position));
        }
        self.reading.borrow_mut().insert(key);
        let is_pending = self.read_key(key, position).await;
        self.reading.borrow_mut().remove(&key);
        self.read_ended.notify_all();
        is_pending
    }

    async fn read_key(&self, key: OneTimeKey, position: Position) -> Result<bool, Error> {
        let reading = self.client.read_with_mark(key).await;
        self.count(|progress| progress.single_reads += 1);
        let (reading, mut is_after_settles) = reading.map_err(|_| Error::Unavailable(position))?;
        let saved = match reading {
            Reading::Absent => return Ok(false),
            Reading::Unsaved(_) => None,
            Reading::Undecided(_) => return Err(Error::Undecided(position)),
            Reading::Valid(spend) => Some(spend),
            Reading::Burnt { saved, proof } => {
                self.cache_mut().put_burnt(key)?;
                match self.settle_of_burnt(key, [proof.first.tx, proof.second.tx]).await? {
                    Some(tx) if saved.is_none() && !self.cache().has_saved(key)? => {
                        let marked = self.marked(key, ShortId::of(tx)).await?;
                        is_after_settles = marked.as_ref().is_some_and(|it| it.is_after_settles);
                        marked.map(|marked| marked.spend)
                    }
                    _ => saved,
                }
            }
        };
        let is_pending = saved.is_none();
        if let Some(spend) = saved {
            let tx = spend.signed(self.client.network().id()).tx;
            self.admit_one(spend, is_after_settles)?;
            if is_after_settles && self.reads_ahead.get() {
                self.read_ended.notify_all();
                // Its child will need this, and reads it itself if that fails.
                if let Err(error @ Error::Cache(_)) = self.read_settle(Lock { key, tx }).await {
                    return Err(error);
                }
            }
        }
        Ok(is_pending)
    }

    fn admit_one(&self, spend: Compact, is_after_settles: bool) -> Result<(), Error> {
        if self.cache().has_saved(spend.key())? {
            return Ok(());
        } else if is_after_settles {
            self.cache_mut().put_after_settles(spend.key())?;
        }
        self.admit(vec![spend])
    }

    /// The saved spend of a key that must have one, since a child of it is saved. A burnt key may
    /// have several marked spends, so `name` is then asked which one the child rests on.
    ///
    /// `None` rests only on reads that began after this call, so a busy network raises no false alarm.
    pub(crate) async fn require(
        &self,
        key: OneTimeKey,
        name: impl AsyncFn() -> Result<Option<ShortId>, Error>,
    ) -> Result<Option<Saved>, Error> {
        while self.reading.borrow().contains(&key) && !self.cache().has_saved(key)? {
            self.read_ended.notified().await;
        }
        let mut backoff = self.client.backoff();
        for _ in 0..PENDING_RETRIES {
            let is_pending = !self.cache().has_saved(key)? && self.refresh(key).await?;
            let is_burnt = self.cache().is_burnt(key);
            let named = if is_burnt { name().await? } else { None };
            if let Some(tx) = named.filter(|_| is_pending)
                && let Some(marked) = self.marked(key, tx).await?
            {
                self.admit_one(marked.spend, marked.is_after_settles)?;
            }
            let saved = self.cache().saved(key)?;
            if saved.is_some() || !is_pending {
                return Ok(saved.filter(|saved| named.is_none_or(|tx| tx == ShortId::of(saved.tx))));
            }
            backoff.wait().await;
        }
        Ok(None)
    }

    /// The transaction that paid `child`, by the mark of its cached spend.
    pub(crate) async fn parent_of(&self, child: OneTimeKey) -> Result<Option<ShortId>, Error> {
        let Some(Saved { tx, transaction }) = self.cache().saved(child)? else { return Ok(None) };
        let network = self.client.network();
        let (id, price) = (network.id(), network.rules().ticket_price);
        // A draw names its ticket itself.
        Ok(match transaction.and_then(|it| Ticket::of(&it, id, network.quorum(), price)) {
            Some(draw) => {
                draw.draw_origin().ok().and_then(|it| Some(ShortId::of(it.summary?.id(id))))
            }
            None => self.marked(child, ShortId::of(tx)).await?.and_then(|marked| marked.parent),
        })
    }

    async fn marked(&self, key: OneTimeKey, tx: ShortId) -> Result<Option<Marked>, Error> {
        self.count(|progress| progress.single_reads += 1);
        let marked = self.client.marked(key, tx).await;
        marked.map_err(|_| Error::Unavailable(Position::of(&key.address().0)))
    }

    /// Reads the keys that earlier spends hinted at, for as long as it is polled.
    ///
    /// It only fills the cache, so a false hint can waste reads but cannot change a verdict.
    pub(crate) async fn read_ahead(&self) -> Result<Infallible, Error> {
        let mut reads = FuturesUnordered::new();
        loop {
            while reads.len() < READ_WINDOW {
                let Some(key) = self.cache_mut().pop_hint()? else { break };
                if !self.cache().has_saved(key)? && self.reading.borrow_mut().insert(key) {
                    reads.push(self.refresh(key));
                }
            }
            if reads.is_empty() {
                self.read_ended.notified().await;
            } else if let Either::Left((Some(Err(error @ Error::Cache(_))), _)) =
                select(reads.next(), self.read_ended.notified()).await
            {
                return Err(error);
            }
        }
    }
}

/// The id of each spend whose signature and sums are right.
fn verified_ids(spends: &[Compact], network: NetworkId) -> Vec<Option<TxId>> {
    let checked: Vec<_> =
        spends.iter().map(|spend| Some((spend.key(), spend.check(network).ok()?))).collect();
    let items: Vec<_> =
        checked.iter().flatten().map(|(key, signed)| signed.batch_item(network, key)).collect();
    let mut verdicts = verify_batch(&items).into_iter();
    checked
        .into_iter()
        .map(|spend| spend.filter(|_| verdicts.next() == Some(true)).map(|(_, signed)| signed.tx))
        .collect()
}

/// The keys that a spend points to, the farthest first, since those open up the most work.
fn ancestors(spend: &Compact) -> impl Iterator<Item = OneTimeKey> {
    let (inputs, shortcuts) = match spend {
        Compact::Lead { transaction, shortcuts, .. } => (&transaction.inputs[..], &shortcuts[..]),
        Compact::Other { .. } => (&[][..], &[][..]),
    };
    let parents = inputs
        .iter()
        .filter_map(|input| if let Source::Lead(lead) = input.source { Some(lead) } else { None });
    shortcuts
        .iter()
        .rev()
        .copied()
        .chain(parents)
        .chain(inputs.iter().skip(1).map(|input| input.key))
}
