//! The state that the steps of a walk share.

use std::{
    cell::{Cell, Ref, RefCell, RefMut},
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use futures_util::future::{Either, select};
use thistle_client::{Client, sync::Notify};
use thistle_money::{GenesisTree, OneTimeKey, Output, TxId};
use thistle_overlay::{Position, Prefix};
use thistle_store::Store;

use crate::{
    Cause, Error, Fault, MAX_FAULTS, cache::Cache, rest::Rest, sweep::Doubtful, unjudged::Unjudged,
};

/// How much of a slow walk an interruption can lose.
const SYNC_INTERVAL: Duration = Duration::from_secs(1);

/// What this run has done so far. It leaves out what the cache already held.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, serde::Serialize)]
pub struct Progress {
    /// Saved spends fetched and verified.
    pub spends_read: u64,
    /// Quorum reads of single keys.
    pub single_reads: u64,
    /// Transactions traced to genesis.
    pub transactions_checked: u64,
}

/// Checks coins ([`Walker::verify`]) or the whole currency ([`Walker::audit`]), one run at a time.
/// Dropping a run's future, or killing the process, is safe.
pub struct Walker {
    pub(crate) client: Client,
    pub(crate) genesis: Vec<Output>,
    cache: RefCell<Cache>,
    /// Keys being read now.
    pub(crate) reading: RefCell<BTreeSet<OneTimeKey>>,
    /// Fires when one of those reads ends.
    pub(crate) read_ended: Notify,
    /// Whether the ancestors of each spend that arrives are read ahead.
    pub(crate) reads_ahead: Cell<bool>,
    pub(crate) rest: Rest,
    /// The parts of the address space that an audit has given up on. No two overlap.
    /// `None` in a walk that may not give up.
    pub(crate) unverified: RefCell<Option<BTreeSet<Prefix>>>,
    /// Keys whose spends an audit has left out, since their groups dispute them.
    pub(crate) disputed: RefCell<BTreeSet<OneTimeKey>>,
    /// The transactions that the caller takes keys to have signed.
    pub(crate) payers: RefCell<BTreeMap<OneTimeKey, TxId>>,
    /// `None` unless an audit is following, and has been through its whole cache.
    pub(crate) unjudged: RefCell<Option<Unjudged>>,
    /// How many have been cached, those that last only for a run included.
    pub(crate) verdicts: Cell<u64>,
    /// Those whose groups were out of reach. A follower reads them again, for its count.
    pub(crate) missed_settles: RefCell<BTreeSet<Doubtful>>,
    faults: RefCell<BTreeMap<OneTimeKey, Cause>>,
    progress: Cell<Progress>,
    on_progress: Box<dyn Fn(Progress)>,
    pub(crate) on_count: Box<dyn Fn()>,
}

impl Walker {
    /// A walker that keeps its cache in `store`.
    pub fn new(
        client: Client,
        store: Box<dyn Store>,
        genesis: GenesisTree,
    ) -> Result<Walker, Error> {
        if genesis.genesis() != *client.network().genesis() {
            return Err(Error::ForeignGenesis);
        }
        Ok(Walker {
            cache: RefCell::new(Cache::open(store, client.network().id())?),
            client,
            genesis: genesis.into_outputs(),
            reading: RefCell::default(),
            read_ended: Notify::new(),
            reads_ahead: Cell::new(false),
            rest: Rest::default(),
            unverified: RefCell::default(),
            disputed: RefCell::default(),
            payers: RefCell::default(),
            unjudged: RefCell::default(),
            verdicts: Cell::new(0),
            missed_settles: RefCell::default(),
            faults: RefCell::default(),
            progress: Cell::default(),
            on_progress: Box::new(|_| {}),
            on_count: Box::new(|| {}),
        })
    }

    /// Calls `on_progress` at every step, so it must be cheap.
    #[must_use]
    pub fn with_progress(self, on_progress: impl Fn(Progress) + 'static) -> Walker {
        Walker { on_progress: Box::new(on_progress), ..self }
    }

    /// Calls `on_count` when an audit has only its sums left to make, and needs the network no more.
    #[must_use]
    pub fn with_count_notice(self, on_count: impl Fn() + 'static) -> Walker {
        Walker { on_count: Box::new(on_count), ..self }
    }

    /// Does one run's `work`, and keeps the cache whether or not it succeeds.
    pub(crate) async fn run<T>(
        &self,
        reads_ahead: bool,
        work: impl Future<Output = Result<T, Error>>,
    ) -> Result<T, Error> {
        self.cache_mut().begin_run();
        self.reads_ahead.set(reads_ahead);
        self.reading.take();
        self.rest.end();
        self.unverified.take();
        self.disputed.take();
        self.unjudged.take();
        self.faults.take();
        self.progress.take();
        let syncing = async {
            loop {
                self.client.sleep(SYNC_INTERVAL).await;
                self.cache_mut().start_sync()?;
            }
        };
        let result = beside(work, syncing).await;
        self.cache_mut().sync()?;
        result
    }

    pub(crate) fn cache(&self) -> Ref<'_, Cache> {
        self.cache.borrow()
    }

    pub(crate) fn cache_mut(&self) -> RefMut<'_, Cache> {
        self.cache.borrow_mut()
    }

    pub(crate) fn count(&self, step: impl FnOnce(&mut Progress)) {
        let mut progress = self.progress.get();
        step(&mut progress);
        self.progress.set(progress);
        (self.on_progress)(progress);
    }

    pub(crate) fn progress(&self) -> Progress {
        self.progress.get()
    }

    pub(crate) fn is_unverified(&self, position: Position) -> bool {
        self.touches_unverified(Prefix::of(position, 64))
    }

    pub(crate) fn touches_unverified(&self, prefix: Prefix) -> bool {
        let unverified = self.unverified.borrow();
        let up_to = ..=Prefix::of(prefix.last(), 64);
        let nearest = unverified.as_ref().and_then(|all| all.range(up_to).next_back());
        nearest.is_some_and(|nearest| nearest.last() >= prefix.first())
    }

    pub(crate) fn unverified_cells(&self) -> Vec<String> {
        self.unverified.borrow().iter().flatten().map(|it| it.cell().to_string()).collect()
    }

    /// Lets an audit go on past a group that did not answer, by giving up on the addresses around it.
    pub(crate) fn unless_unverified<T>(
        &self,
        result: Result<T, Error>,
    ) -> Result<Option<T>, Error> {
        match result {
            Err(Error::Unavailable(position) | Error::Undecided(position))
                if self.unverified.borrow().is_some() =>
            {
                self.give_up_on(self.client.likely_zone(position));
                Ok(None)
            }
            result => result.map(Some),
        }
    }

    pub(crate) fn give_up_on(&self, prefix: Prefix) {
        if let Some(unverified) = &mut *self.unverified.borrow_mut()
            && unverified.range(..=prefix).next_back().is_none_or(|it| it.last() < prefix.last())
        {
            unverified.extract_if(prefix..=Prefix::of(prefix.last(), 64), |_| true).for_each(drop);
            unverified.insert(prefix);
        }
    }

    pub(crate) fn blame(&self, key: OneTimeKey, cause: Cause) {
        let mut faults = self.faults.borrow_mut();
        if faults.len() < MAX_FAULTS {
            faults.entry(key).or_insert(cause);
        }
    }

    pub(crate) fn faults(&self) -> Vec<Fault> {
        self.faults.borrow().iter().map(|(&key, &cause)| Fault { key, cause }).collect()
    }
}

/// Runs `work` while `helper`, which ends only by failing, runs too.
pub(crate) async fn beside<T>(
    work: impl Future<Output = Result<T, Error>>,
    helper: impl Future<Output = Result<std::convert::Infallible, Error>>,
) -> Result<T, Error> {
    match select(std::pin::pin!(work), std::pin::pin!(helper)).await {
        Either::Left((result, _)) => result,
        Either::Right((Err(error), _)) => Err(error),
    }
}
