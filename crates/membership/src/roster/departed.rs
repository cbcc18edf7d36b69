//! The facts of seats that have long been idle, in a store of their own, so that memory stays flat.
//!
//! The [`crate::roster::book`] answers from here as it would from memory. A fact is
//! synced here before the main store lets go of it, and where both have a seat, the main store's
//! fact counts.

use std::collections::BTreeMap;
use std::fmt;
use std::ops::ControlFlow;
use std::sync::{Arc, Mutex, MutexGuard, OnceLock};

use borsh::{BorshDeserialize, BorshSerialize};
use thistle_crypto::PublicKey;
use thistle_overlay::{Position, Prefix, Seat, Shelf};
use thistle_store::{Store, StoreError, StoreExt, Table, decode};

use crate::roster::fact::Fact;

/// The [`Tally`], under the empty key.
const TALLY: Table = Table(0);
/// Each fact, by position.
const FACTS: Table = Table(1);
/// Each fact's position, by key.
const POSITIONS: Table = Table(2);
/// The sum of the facts under each prefix of one of the [`SUM_DEPTHS`].
const SUMS: Table = Table(3);

/// With 10 million facts, no sum then takes more than about 80 rows.
const SUM_DEPTHS: [u8; 2] = [12, 16];
/// How many old idle seats stay in memory: 400 KB, and over three hours of departures at full scale.
pub(crate) const RESIDENT_SEATS: usize = 4096;

type Opened = Box<dyn Store + Send>;
type Opener = Box<dyn Fn() -> Result<Opened, StoreError> + Send + Sync>;

#[derive(Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Tally {
    pub seats: u64,
    /// Grows with each sync, so that the main store can tell whether this one is an old copy.
    pub syncs: u64,
}

/// A node's store of old left facts. Clones share it.
#[derive(Clone)]
pub struct Departed(Arc<Inner>);

struct Inner {
    opener: Opener,
    /// Unset until there is something in it.
    store: OnceLock<Mutex<Opened>>,
    /// Lookups cannot fail, so their first failure is kept here.
    failure: OnceLock<StoreError>,
    resident_seats: usize,
}

fn sum_key(depth: u8, position: Position) -> Vec<u8> {
    [&[depth], &Prefix::of(position, depth).first().0.to_be_bytes()[..]].concat()
}

/// Up to `limit` values of `table`, with keys from `first` to `last`.
fn rows<T: BorshDeserialize>(
    store: &dyn Store,
    table: Table,
    [first, last]: [&[u8]; 2],
    limit: usize,
) -> Result<Vec<T>, StoreError> {
    let mut rows = Vec::new();
    store.scan(table, first, &mut |key, value| {
        if key > last || rows.len() == limit {
            return ControlFlow::Break(());
        }
        rows.push(decode(table, value));
        ControlFlow::Continue(())
    })?;
    rows.into_iter().collect()
}

impl Departed {
    /// `open` is called at once if the store `exists`, and otherwise when it is first written to.
    pub fn new(
        exists: bool,
        open: impl Fn() -> Result<Box<dyn Store + Send>, StoreError> + Send + Sync + 'static,
    ) -> Result<Self, StoreError> {
        Self::keeping(RESIDENT_SEATS, exists, open)
    }

    /// The same for a node that keeps only `resident_seats` idle seats in memory.
    pub fn keeping(
        resident_seats: usize,
        exists: bool,
        open: impl Fn() -> Result<Box<dyn Store + Send>, StoreError> + Send + Sync + 'static,
    ) -> Result<Self, StoreError> {
        let opener = Box::new(open);
        let store = if exists { Mutex::new(opener()?).into() } else { OnceLock::new() };
        Ok(Self(Arc::new(Inner { opener, store, failure: OnceLock::new(), resident_seats })))
    }

    /// How many idle seats a node keeps in memory before it moves any here.
    pub(crate) fn resident_seats(&self) -> usize {
        self.0.resident_seats
    }

    /// Fails once any read or write has. What was worked out since then must not be used.
    pub(crate) fn check(&self) -> Result<(), StoreError> {
        self.0.failure.get().cloned().map_or(Ok(()), Err)
    }

    fn lock(&self) -> Option<MutexGuard<'_, Opened>> {
        Some(self.0.store.get()?.lock().expect("nothing panics while it holds the store"))
    }

    fn fail(&self, error: StoreError) {
        self.0.failure.get_or_init(|| error);
    }

    fn read<T: Default>(&self, read: impl FnOnce(&dyn Store) -> Result<T, StoreError>) -> T {
        let found = self.lock().and_then(|store| read(&*store).map_err(|it| self.fail(it)).ok());
        found.unwrap_or_default()
    }

    pub(crate) fn tally(&self) -> Tally {
        self.read(|store| store.load(TALLY, &[])).unwrap_or_default()
    }

    pub(crate) fn fact_at(&self, position: Position) -> Option<Fact> {
        self.read(|store| store.load(FACTS, &position.0.to_be_bytes()))
    }

    pub(crate) fn fact_of(&self, key: &PublicKey) -> Option<Fact> {
        self.fact_at(self.read(|store| store.load(POSITIONS, &key.0))?)
    }

    fn facts(&self, first: Position, last: Position, limit: usize) -> Vec<Fact> {
        self.read(|store| {
            rows(store, FACTS, [&first.0.to_be_bytes(), &last.0.to_be_bytes()], limit)
        })
    }

    /// In order of position. They are read as they are taken.
    pub(crate) fn facts_in(&self, first: Position, last: Position) -> impl Iterator<Item = Fact> {
        /// Enough for a comparison to see that a prefix has more than a few.
        const PAGE_FACTS: usize = 64;
        let page = move |first| self.facts(first, last, PAGE_FACTS);
        let mut next = Some(first);
        let pages = std::iter::from_fn(move || {
            let facts = page(next?);
            let last = facts.get(PAGE_FACTS - 1);
            next = last.and_then(|last| last.position().0.checked_add(1)).map(Position);
            Some(facts)
        });
        pages.flatten()
    }

    /// The sum of the facts under `prefix`.
    pub(crate) fn sum(&self, prefix: Prefix) -> u128 {
        let Some(depth) = SUM_DEPTHS.into_iter().find(|depth| prefix.depth() <= *depth) else {
            return self
                .facts_in(prefix.first(), prefix.last())
                .map(|it| it.summand())
                .fold(0, u128::wrapping_add);
        };
        let sums = self.read(|store| {
            let [first, last] = [prefix.first(), prefix.last()].map(|end| sum_key(depth, end));
            rows(store, SUMS, [&first, &last], usize::MAX)
        });
        sums.into_iter().fold(0, u128::wrapping_add)
    }

    /// Stores `facts`, durably, in place of any for the same seats. None may be live.
    pub fn put(&self, facts: &[Fact]) -> Result<(), StoreError> {
        self.check()?;
        self.write(facts).inspect_err(|error| self.fail(error.clone()))
    }

    fn write(&self, facts: &[Fact]) -> Result<(), StoreError> {
        if self.0.store.get().is_none() {
            let store = (self.0.opener)()?;
            self.0.store.get_or_init(|| Mutex::new(store));
        }
        let mut store = self.lock().expect("the store is open");
        let mut tally: Tally = store.load(TALLY, &[])?.unwrap_or_default();
        let mut gains = BTreeMap::<_, u128>::new();
        for fact in facts {
            let (position, row) = (fact.position(), fact.position().0.to_be_bytes());
            let replaced: Option<Fact> = store.load(FACTS, &row)?;
            store.save(FACTS, &row, fact);
            store.save(POSITIONS, &fact.seat.key.0, &position);
            tally.seats += u64::from(replaced.is_none());
            let gain = fact.summand().wrapping_sub(replaced.map_or(0, |old| old.summand()));
            for depth in SUM_DEPTHS {
                let sum = gains.entry(sum_key(depth, position)).or_default();
                *sum = sum.wrapping_add(gain);
            }
        }
        for (row, gain) in gains {
            let sum: u128 = store.load(SUMS, &row)?.unwrap_or(0);
            store.save(SUMS, &row, &sum.wrapping_add(gain));
        }
        tally.syncs += 1;
        store.save(TALLY, &[], &tally);
        store.sync()
    }
}

impl Shelf for Departed {
    fn get(&self, key: &PublicKey) -> Option<Seat> {
        self.fact_of(key).map(|fact| fact.seat)
    }

    fn at(&self, position: Position) -> Option<Seat> {
        self.fact_at(position).map(|fact| fact.seat)
    }

    fn page(&self, first: Position, last: Position, limit: usize) -> Vec<Seat> {
        self.facts(first, last, limit).into_iter().map(|fact| fact.seat).collect()
    }
}

impl fmt::Debug for Departed {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("Departed")
    }
}

/// Only clones are equal.
impl PartialEq for Departed {
    fn eq(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.0, &other.0)
    }
}

impl Eq for Departed {}
