//! Writing settles, and the certificates that this run has lately seen.
//!
//! A certificate shows a payment final for good. But members take it only while its signers are members, so none is
//! stored, and a payer fetches what it lacks while its intent is being decided.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, VecDeque};
use std::pin::pin;
use std::time::Duration;

use futures_util::FutureExt;
use futures_util::future::{Either, join_all, select};
use thistle_client::sync::Notify;
use thistle_client::{Client, Error, SHORT_LINGER, Settled, Written};
use thistle_money::{Address, Coin, Lock, Spend, TxId};
use thistle_overlay::Seat;
use thistle_protocol::limits::HOLD;
use thistle_protocol::pace::straggler_due;
use thistle_protocol::{Refusal, ShortCertificate, Statement, Time};

use super::above::Notice;
use super::{Context, Result};

/// At 3% churn an hour, one certificate in 170 has lost a signer by then.
const KEPT_FOR: Duration = Duration::from_secs(60);
/// About 6 MiB.
const MAX_KEPT: usize = 4096;
/// While so many are being fetched, beyond those that have come lately, hints are ignored.
const MAX_HINTED: usize = 512;
const LATELY: Duration = Duration::from_millis(500);

/// Why there is no certificate. All but the last are as in [`Settled`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Unsettled {
    Vouched,
    Unpaid,
    Burnt,
    Contested { is_burnt: bool },
    Unanswered,
}

pub(crate) type Outcome = Result<ShortCertificate, Unsettled>;

#[derive(Clone)]
struct Fetch {
    /// When it began, if a hint began it.
    hinted_at: Option<Time>,
    ended: Notify,
}

struct Kept {
    tx: TxId,
    short: ShortCertificate,
    signers: Vec<Seat>,
}

#[derive(Default)]
pub(crate) struct Certificates {
    kept: RefCell<BTreeMap<Address, Kept>>,
    oldest_first: RefCell<VecDeque<(Time, Address)>>,
    fetches: RefCell<BTreeMap<Address, Fetch>>,
    unopened_hints: Cell<usize>,
}

/// Lets others wait for a fetch, until it is dropped.
struct Fetching<'a>(&'a Certificates, Address);

impl Drop for Fetching<'_> {
    fn drop(&mut self) {
        self.0.fetches.borrow_mut().remove(&self.1).inspect(|fetch| fetch.ended.notify_all());
    }
}

impl Certificates {
    fn forget_old(&self, now: Time) {
        let (mut kept, mut order) = (self.kept.borrow_mut(), self.oldest_first.borrow_mut());
        while let Some((_, address)) =
            order.pop_front_if(|(time, _)| now - *time >= KEPT_FOR || kept.len() >= MAX_KEPT)
        {
            kept.remove(&address);
        }
    }

    fn keep(&self, now: Time, Written { certificate, short, signers }: &Written) {
        self.forget_old(now);
        let Statement { address, tx, .. } = certificate.statement;
        let kept = Kept { tx, short: short.clone(), signers: signers.clone() };
        if self.kept.borrow_mut().insert(address, kept).is_none() {
            self.oldest_first.borrow_mut().push_back((now, address));
        }
    }

    /// `None` if another fetch is under way.
    fn begin(&self, address: Address, hinted_at: Option<Time>) -> Option<Fetching<'_>> {
        let mut fetches = self.fetches.borrow_mut();
        (!fetches.contains_key(&address)).then(|| {
            fetches.insert(address, Fetch { hinted_at, ended: Notify::new() });
            Fetching(self, address)
        })
    }
}

impl Context {
    pub fn certificate(&self, lock: Lock) -> Option<ShortCertificate> {
        self.certificates.forget_old(self.now());
        let kept = self.certificates.kept.borrow();
        kept.get(&lock.address()).filter(|it| it.tx == lock.tx).map(|it| it.short.clone())
    }

    /// The certificate of `lock` if it is kept or about to come, and otherwise what `ask` shows.
    ///
    /// Only a certificate is shared between callers. A denial counts for the one that asked after its note came.
    pub async fn certify(
        &self,
        lock: Lock,
        ask: impl AsyncFnOnce() -> Result<Settled, Error>,
    ) -> Outcome {
        if let Some(kept) = self.certificate(lock) {
            return Ok(kept);
        }
        let (certificates, client) = (&self.certificates, self.client());
        let own = async {
            let _fetching = certificates.begin(lock.address(), None);
            Err(match Box::pin(ask()).await {
                Ok(Settled::Saved(written)) => {
                    certificates.keep(self.now(), &written);
                    return Ok(written.short);
                }
                Ok(Settled::Vouched) => Unsettled::Vouched,
                Ok(Settled::Unpaid) => Unsettled::Unpaid,
                Ok(Settled::Burnt) => Unsettled::Burnt,
                // The silent members and the liars may be all that keeps an honest payment from showing.
                Ok(Settled::Contested { is_burnt: false, is_denied: false }) => {
                    Unsettled::Unanswered
                }
                Ok(Settled::Contested { is_burnt, .. }) => Unsettled::Contested { is_burnt },
                Err(_) => Unsettled::Unanswered,
            })
        };
        let under_way = certificates.fetches.borrow().get(&lock.address()).cloned();
        let Some(Fetch { hinted_at, ended }) = under_way else { return own.await };
        // A hinted certificate is due with the note, and may never come.
        let due = hinted_at.map_or(self.now() + HOLD, |began| straggler_due(began, self.now()));
        let (first, second) = (ended.notified(), ended.notified());
        let others = async {
            first.await;
            match self.certificate(lock) {
                Some(kept) => Ok(kept),
                None => std::future::pending().await,
            }
        };
        let own = async {
            client.timeout(due - self.now(), second).await;
            own.await
        };
        select(pin!(others), pin!(own)).await.factor_first().0
    }

    /// Writes the settle of `lock`, unless it is known to be saved.
    pub async fn settle(
        &self,
        client: &Client,
        lock: Lock,
        vouches: Option<ShortCertificate>,
    ) -> Outcome {
        self.certify(lock, async || client.settle(lock, vouches, SHORT_LINGER).await).await
    }

    /// Each member would read the settles whose certificates have a former member. One fetch costs a seventh of that.
    fn forget_stale(&self, locks: &[Lock]) {
        let mut kept = self.certificates.kept.borrow_mut();
        for address in locks.iter().map(|lock| lock.address()) {
            if let Some(Kept { signers, .. }) = kept.get(&address)
                && let Some(group) = self.client().known_group(address)
                && !signers.iter().all(|seat| group.seats(seat))
            {
                kept.remove(&address);
            }
        }
    }

    /// Begins to fetch what the coin's spend will carry. A coin of an earlier release gets its settles this way.
    pub fn fetch_parents(&self, coin: &Coin) {
        let mut locks = coin.origin.locks(self.keys.network);
        self.forget_stale(&locks);
        locks.retain(|lock| self.certificate(*lock).is_none());
        if !locks.is_empty() {
            self.spawn(async move |this| {
                let client = this.client();
                join_all(locks.into_iter().map(|lock| this.settle(&client, lock, None))).await;
                Ok(())
            });
        }
    }

    /// Waits at a settle's group for its certificate, which then comes with the note. Nothing is credited because of a hint.
    pub fn take_hint(&self, open: impl FnOnce() -> Option<Address> + Send + 'static) {
        let Certificates { fetches, unopened_hints, oldest_first, .. } = &self.certificates;
        let (now, kept) = (self.now(), oldest_first.borrow());
        let lately = kept.len() - kept.partition_point(|(time, _)| now - *time > LATELY);
        let has_room = fetches.borrow().len() + unopened_hints.get() < MAX_HINTED + lately;
        if has_room && !self.client().is_network_busy() {
            unopened_hints.update(|count| count + 1);
            self.spawn(async move |this| {
                let certificates = &this.certificates;
                let opened = this.client().compute(open).await;
                certificates.unopened_hints.update(|count| count - 1);
                if let Some(address) = opened
                    && let Some(_fetching) = certificates.begin(address, Some(this.now()))
                {
                    this.notice(Notice::Hinted);
                    let wait = async move |client: Client| client.await_settle(address).await;
                    let written = this.client().delegate(address, wait).await?;
                    certificates.keep(this.now(), &written);
                }
                Ok(())
            });
        }
    }

    /// Writes a spend with its parents' certificates and its settle, and gives the vouches.
    ///
    /// A silent parent holds it up only briefly, since another run may have got it saved already.
    pub async fn write_spend(
        &self,
        client: &Client,
        spend: &Spend,
    ) -> Result<ShortCertificate, Error> {
        let locks = spend.origin.locks(self.keys.network);
        self.forget_stale(&locks);
        let settles = join_all(locks.iter().map(|it| self.settle(client, *it, None))).shared();
        client.timeout(HOLD, settles.clone()).await;
        let parents = locks.iter().map(|lock| self.certificate(*lock)).collect();
        let write = pin!(client.write_with(spend, parents, true));
        let written = match select(write, settles.clone()).await {
            Either::Left((written, _)) => written,
            Either::Right((_, write)) => write.await,
        };
        match written {
            Err(Error::Refused(refusal)) => {
                let is_burnt = settles.await.contains(&Err(Unsettled::Burnt));
                Err(Error::Refused(if is_burnt { Refusal::ParentBurnt } else { refusal }))
            }
            written => written.map(|it| it.short),
        }
    }
}
