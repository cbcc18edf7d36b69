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
use thistle_money::{Compact, NetworkId, OneTimeKey, Source, TxId};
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
    /// Verifies spends that a group calls saved, and caches them. The cache must not have their keys
    /// yet: verdicts rest on the first spend that was seen.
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
            self.cache_mut().put_saved(key, &Saved { tx, transaction })?;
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
        let reading = self.client.read(key).await;
        self.reading.borrow_mut().remove(&key);
        self.read_ended.notify_all();
        self.count(|progress| progress.single_reads += 1);
        let saved = match reading.map_err(|_| Error::Unavailable(position))? {
            Reading::Absent => return Ok(false),
            Reading::Unsaved(_) => None,
            Reading::Undecided(_) => return Err(Error::Undecided(position)),
            Reading::Valid(spend) => Some(spend),
            Reading::Burnt { saved, .. } => {
                self.cache_mut().put_burnt(key)?;
                saved
            }
        };
        let is_pending = saved.is_none();
        if !self.cache().has_saved(key)? {
            self.admit(Vec::from_iter(saved))?;
        }
        Ok(is_pending)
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
            let is_burnt = self.cache().is_burnt(key)?;
            let named = if is_burnt { name().await? } else { None };
            if let Some(tx) = named.filter(|_| is_pending)
                && let Some(marked) = self.marked(key, tx).await?
                && !self.cache().has_saved(key)?
            {
                self.admit(vec![marked.spend])?;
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
