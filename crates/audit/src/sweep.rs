//! Brings every saved spend of the network into the cache.
//!
//! Following outputs from genesis would not do: invented money is not connected to genesis.

use std::{cell::RefCell, future::pending, pin::pin, time::Duration};

use futures_util::{
    StreamExt, TryStreamExt,
    future::{Either, select},
    stream,
};
use thistle_client::Client;
use thistle_crypto::{Hash, PublicKey, hash};
use thistle_money::{Address, Compact, Lock, OneTimeKey, TxId};
use thistle_overlay::{Position, Prefix, Zone};
use thistle_protocol::{Mark, Scanned};

use crate::{
    Error, Walker,
    fetch::{Agreed, Fetch},
    listing::{Listing, Reach, Reports},
    reader::READ_WINDOW,
};

/// The address space is swept in at least `2^LEAST_SLICE_BITS` slices at once.
const LEAST_SLICE_BITS: u8 = 4;
/// Each zone costs its slice several round trips, so a large fleet gets more.
const MOST_SLICE_BITS: u8 = 12;
/// Each can hold about a MB.
const SLICES_AT_ONCE: usize = 256;
const READS_PER_SLICE: usize = READ_WINDOW >> LEAST_SLICE_BITS;
/// A listing that stands still for this long looks its zone up again, as the members may have changed.
/// One that a slow link is still carrying does not stand still, and a new start would only lengthen the queue.
const STALL: Duration = Duration::from_secs(3);
/// In a cell that is listed as stalled, a listing that stands still for this long is given up.
const LISTED_PATIENCE: Duration = Duration::from_secs(1);
/// After this many stalls in a row, the zone is left unverified.
const MAX_STALLS: u32 = 10;
/// Even a listing that moves looks its zone up this often: former members list nothing, but readily.
const ZONE_LIFETIME: Duration = Duration::from_secs(30);
/// A single read costs about as much as listing and fetching this many spends.
const SPENDS_PER_READ: usize = 8;
/// Fewer records than this say too little about which kind of listing is cheaper.
const MIN_SAMPLE: usize = 16;
/// Agreed spends gather until there are enough to keep all members of a zone sending.
const FETCH_BATCH: usize = 384;
/// Spends gather until there are enough to be worth waking the other cores to verify.
const MAX_UNVERIFIED: usize = 2048;
/// Liars can make up settles in a stalled cell for as long as that lasts.
const MAX_MISSED_SETTLES: usize = 16_384;

/// A key whose record needs a read of its own, and the transaction if it is the settle that is meant.
pub(crate) type Doubtful = (OneTimeKey, Option<TxId>);

impl Walker {
    /// On return the cache holds every spend that was saved before the call, and maybe later ones,
    /// but for the zones that were given up on.
    pub(crate) async fn sweep(&self) -> Result<(), Error> {
        let depth = zone(&self.client, Position(0)).await.map_or(0, |zone| zone.prefix.depth());
        let bits = depth.clamp(LEAST_SLICE_BITS, MOST_SLICE_BITS);
        self.sweep_slices(&Prefix::ROOT.parts(bits)).await
    }

    /// The same, for a part of the address space.
    pub(crate) async fn sweep_slices(&self, slices: &[Prefix]) -> Result<(), Error> {
        let unverified = RefCell::default();
        let sweep = |slice: &Prefix| self.sweep_slice(*slice, &unverified);
        let swept =
            stream::iter(slices).map(Ok).try_for_each_concurrent(SLICES_AT_ONCE, sweep).await;
        self.admit(unverified.take())?;
        swept
    }

    async fn sweep_slice(
        &self,
        slice: Prefix,
        unverified: &RefCell<Vec<Compact>>,
    ) -> Result<(), Error> {
        // Keys alone are listed while the cache has nearly all of them, and digests too otherwise.
        let mut is_brief = true;
        let (mut position, mut reach) = (slice.first(), Reach::Start);
        let (mut routed_at, mut stalls) = (self.client.now(), 0);
        let (mut doubtful, mut fetch) = (Vec::new(), Fetch::new(&self.client));
        loop {
            let Ok(zone) = zone(&self.client, position).await else {
                self.give_up_on(slice);
                break;
            };
            let prefix = Prefix::of(position, zone.prefix.depth().max(slice.depth()));
            let mut listing = Listing::new(&self.client, &zone, prefix, reach, is_brief);
            while reach != Reach::End {
                let step = async {
                    match select(pin!(listing.advance()), pin!(self.until_listed(prefix))).await {
                        Either::Left((passed, _)) => Some(passed),
                        Either::Right(_) => None,
                    }
                };
                let step = self.client.timeout_when_still(STALL, step).await;
                stalls = match step {
                    Some(Some(_)) => 0,
                    Some(None) => MAX_STALLS,
                    None => stalls + 1,
                };
                let Some(passed) = step.flatten() else {
                    // Pages that were given up would still fill a slow link, and no longer show that it moves.
                    if stalls < MAX_STALLS && self.is_current(&zone, slice, position).await {
                        continue;
                    }
                    break;
                };
                let (listed, news) = (passed.len(), self.news(passed)?);
                let is_mostly_known = news.len() * SPENDS_PER_READ < listed;
                if is_brief && listed >= MIN_SAMPLE && !is_mostly_known {
                    is_brief = false;
                    break;
                }
                doubtful.extend(self.absorb(news, &mut fetch)?);
                if fetch.len() >= FETCH_BATCH {
                    doubtful.extend(self.fetch_all(&fetch, unverified).await?);
                }
                // An undecided spend takes a whole time-out, so those of many pages wait together.
                if doubtful.len() >= READS_PER_SLICE {
                    self.read_all(&mut doubtful).await?;
                }
                reach = listing.reach;
                if !is_brief && listed >= MIN_SAMPLE && is_mostly_known {
                    is_brief = true;
                    break;
                }
                if self.client.now() > routed_at + ZONE_LIFETIME {
                    break;
                }
            }
            if stalls == MAX_STALLS {
                self.give_up_on(prefix);
                (reach, stalls) = (Reach::End, 0);
            }
            if stalls > 0 || self.client.now() > routed_at + ZONE_LIFETIME {
                // What lies ahead in the slice may have been looked up as long ago.
                self.client.forget_zones(slice);
                routed_at = self.client.now();
            }
            match reach {
                Reach::Start => {}
                Reach::Through(address) => {
                    position = Position::of(&address.0).clamp(position, prefix.last())
                }
                Reach::End if prefix.last() == slice.last() => break,
                Reach::End => (position, reach) = (Position(prefix.last().0 + 1), Reach::Start),
            }
        }
        doubtful.extend(self.fetch_all(&fetch, unverified).await?);
        self.read_all(&mut doubtful).await
    }

    /// Whether a new lookup at `position` gives the zone that is `known`.
    async fn is_current(&self, known: &Zone, slice: Prefix, position: Position) -> bool {
        self.client.forget_zones(slice);
        zone(&self.client, position).await.is_ok_and(|found| found.digest() == known.digest())
    }

    /// Ends after [`LISTED_PATIENCE`], or later, if part of `prefix` is listed as stalled.
    async fn until_listed(&self, prefix: Prefix) {
        self.client.sleep(LISTED_PATIENCE).await;
        let listed = async {
            while !self.client.stalls().touches(prefix.cell()) {
                self.client.stalls_changed().await;
            }
        };
        let ask = async {
            ask_for_stalls(&self.client, prefix.first()).await;
            pending::<()>().await;
        };
        select(pin!(listed), pin!(ask)).await;
    }

    /// The records of which some member says more than the cache holds.
    pub(crate) fn news(&self, passed: Vec<Reports>) -> Result<Vec<Reports>, Error> {
        let cache = self.cache();
        let mut news = Vec::new();
        for reports in passed {
            let (_, Scanned { key, settles, .. }) = reports[0];
            if settles.is_some() {
                news.extend((cache.settled(key)? != settles).then_some(reports));
            } else if (reports.iter().any(|(_, report)| report.mark != Mark::None)
                && !cache.has_saved(key)?)
                || (reports.iter().any(|(_, report)| report.is_burnt) && !cache.is_burnt(key))
            {
                news.push(reports);
            }
        }
        Ok(news)
    }

    /// Leaves to `fetch` each spend that a majority lists alike, marked and unburnt. Returns all other keys.
    pub(crate) fn absorb(
        &self,
        news: Vec<Reports>,
        fetch: &mut Fetch,
    ) -> Result<Vec<Doubtful>, Error> {
        let quorum = self.client.network().quorum();
        let majority = quorum.majority();
        let mut doubtful: Vec<Doubtful> = Vec::new();
        for listed in news {
            let reports = Vec::from_iter(listed.iter().map(|(_, report)| report));
            let key = reports[0].key;
            let marks =
                |counts: fn(Mark) -> bool| reports.iter().filter(|it| counts(it.mark)).count();
            if let settles @ Some(tx) = reports[0].settles {
                let is_alike = reports.iter().all(|it| it.settles == settles);
                if is_alike && marks(|mark| mark != Mark::None) >= majority {
                    self.admit_settle(Lock { key, tx })?;
                } else {
                    doubtful.push((key, settles));
                }
                continue;
            } else if marks(|mark| matches!(mark, Mark::AfterSettles(_))) >= quorum.witnesses() {
                self.cache_mut().put_after_settles(key)?;
            }
            let listers = |digest| {
                let is_alike = move |it: &Scanned| {
                    it.mark != Mark::None && !it.is_burnt && it.digest == Some(digest)
                };
                listed.iter().filter(move |(_, it)| is_alike(it)).map(|&(peer, _)| peer)
            };
            let mut digests = reports.iter().filter_map(|it| it.digest);
            match digests.find(|&digest| listers(digest).count() >= majority) {
                Some(digest) => fetch.push(Agreed {
                    key,
                    digest,
                    listers: listers(digest).collect(),
                    is_burnt: reports.iter().any(|report| report.is_burnt),
                }),
                None => doubtful.push((key, None)),
            }
        }
        Ok(doubtful)
    }

    /// Fetches the agreed spends for the cache. Returns the keys that need a read all the same.
    pub(crate) async fn fetch_all(
        &self,
        fetch: &Fetch<'_>,
        unverified: &RefCell<Vec<Compact>>,
    ) -> Result<Vec<Doubtful>, Error> {
        let mut doubtful = Vec::new();
        for (Agreed { key, is_burnt, .. }, spend) in fetch.run().await {
            match spend {
                Some(spend) if !is_burnt => unverified.borrow_mut().push(spend),
                agreed => {
                    self.admit(Vec::from_iter(agreed))?;
                    doubtful.push((key, None));
                }
            }
        }
        if unverified.borrow().len() >= MAX_UNVERIFIED {
            self.admit(unverified.take())?;
        }
        Ok(doubtful)
    }

    async fn read_all(&self, doubtful: &mut Vec<Doubtful>) -> Result<(), Error> {
        let reads = stream::iter(doubtful.drain(..)).map(async |(key, settles)| {
            self.unless_unverified(self.read_doubtful(key, settles).await)
        });
        reads.buffer_unordered(READS_PER_SLICE).try_for_each(async |_| Ok(())).await
    }

    /// A spend that few have marked stays undecided for as long as two members are silent. It is named
    /// and left out, which cannot change the verdict: if it is saved, then either its group has checked
    /// it, or has liars enough to hide it altogether. A child of it would still have it read.
    pub(crate) async fn read_doubtful(
        &self,
        key: OneTimeKey,
        settles: Option<TxId>,
    ) -> Result<(), Error> {
        if let Some(tx) = settles {
            // No verdict rests on a settle but under a child or after a burn, and either has it read again.
            return match self.is_settle_decided(Lock { key, tx }).await {
                Err(Error::Unavailable(_)) => {
                    let mut missed = self.missed_settles.borrow_mut();
                    if missed.len() < MAX_MISSED_SETTLES {
                        missed.insert((key, settles));
                    }
                    Ok(())
                }
                result => result.map(drop),
            };
        }
        match self.refresh(key).await {
            Err(Error::Undecided(_)) if self.client.is_disputed(key).await == Ok(true) => {
                self.disputed.borrow_mut().insert(key);
                Ok(())
            }
            result => result.map(drop),
        }
    }
}

/// Only a request to a whole group brings the list of stalled cells, so this reads a key that nobody has.
pub(crate) async fn ask_for_stalls(client: &Client, salt: Position) {
    let name = hash("thistle/audit/probe", &(salt, client.now().0));
    let _ = client.read(OneTimeKey(PublicKey(name.0))).await;
}

pub(crate) async fn zone(client: &Client, position: Position) -> Result<Zone, Error> {
    let mut address = Hash::default();
    address.0[..8].copy_from_slice(&position.0.to_be_bytes());
    client.zone(Address(address)).await.map_err(|_| Error::Unavailable(position))
}
