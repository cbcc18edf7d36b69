//! What a wallet keeps in its store. Every change may be repeated, and changes commute, because
//! news of the same event can come from an inbox, a spend and the log in any order.

mod coins;
mod frost;
mod logged;
mod orders;
mod pending;
mod postings;
mod stops;

use std::collections::BTreeMap;
use std::ops::ControlFlow;
use std::task::{Poll, Waker};

use borsh::{BorshDeserialize, BorshSerialize};
use thistle_client::sync::Notify;
use thistle_crypto::{Hash, hash};
use thistle_log::Cursor;
use thistle_money::NetworkId;
use thistle_store::{Store, StoreError, StoreExt, Table};

pub(crate) use coins::End;
pub(crate) use logged::IdState;
pub(crate) use orders::{Placed, Unpaid};
pub(crate) use postings::Fate;
pub use stops::StopsHeard;

use crate::WalletError;
use crate::history::Posting;
use crate::keyring::Keyring;
use crate::migrate::Import;

const FORMAT: u32 = 5;
/// That of 0.5.0. Later ones only add tables and kinds of rows.
const FIRST_WITH_LOG: u32 = 3;

/// The format, the [`Totals`], and other single values.
pub(crate) const HEAD: Table = Table(0);
/// Key to state, for every coin ever owned.
const COINS: Table = Table(1);
/// Unspent coins, by amount, ascending.
const SMALLEST: Table = Table(2);
/// The same, descending, since a store scans one way.
const LARGEST: Table = Table(3);
/// Coins that an earlier release may have spent.
pub(crate) const UNCHECKED: Table = Table(4);
/// Id to [`Fate`], for transactions that are saved or burnt.
const FATES: Table = Table(7);
/// Sequence to posting.
const HISTORY: Table = Table(8);
/// Direction and key to sequence.
const POSTED: Table = Table(9);
/// Idempotency key to order digest and receipt.
const RECEIPTS: Table = Table(10);
/// Id to claim, for notes that are neither credited nor junk.
pub(crate) const PARKED: Table = Table(12);
/// Key to amount, for payments that are made, and bring no coin yet.
const UNSETTLED: Table = Table(14);
/// Idempotency key to [`Placed`], for orders under way.
const ORDERS: Table = Table(15);
/// Idempotency key to why it was last refused, and the life that this began.
const REFUSED: Table = Table(16);
/// A digest of payees and amounts to the id that release 0.3.0 minted for them, while its caller does not know the outcome.
const MINTED: Table = Table(17);
/// Idempotency key to itself and how it is to be stopped, for cancels that have no verdict yet.
const CANCELS: Table = Table(50);
/// Idempotency key to [`Unpaid`], for the last orders that were refused.
const UNPAID: Table = Table(51);
/// Idempotency key to the [`StopsHeard`] with which its row in [`REFUSED`] was written.
const REFUSED_AT: Table = Table(52);
/// Idempotency key to the units that its caller gave to release 0.5.0, in place of `all`.
const GIVEN_AMOUNTS: Table = Table(60);
/// A claim's id to when it was first found unpaid, or was logged if that was much later.
pub(crate) const PARKED_SINCE: Table = Table(20);
/// Idempotency key to the last reason that the log has for refusing it, and the life that this began.
const LOGGED_REASONS: Table = Table(115);
/// The transactions with ids that this store has proposed, and that count.
const OWN_INTENTS: Table = Table(116);
/// The stalled cells as last heard.
const STALLS: Table = Table(25);

/// Running totals and cursors, which spare every scan of a whole table.
#[derive(Clone, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Totals {
    /// A digest of the network and the keys.
    pub owner: [u8; 32],
    pub unspent_units: u64,
    pub unspent_coins: u64,
    pub unsettled_units: u64,
    pub last_sequence: u64,
    /// The chores from `first_chore` up to `next_chore` are waiting.
    pub first_chore: u64,
    pub next_chore: u64,
    /// Counted addresses given out, beside the main one.
    pub fresh_addresses: u32,
    /// The length of the list in `trade.rs`.
    pub trades: u64,
    pub restoring: bool,
    /// Unused, and kept for the encoding.
    pub was_online: bool,
}

pub(crate) struct Books {
    pub store: Box<dyn Store>,
    pub totals: Totals,
    saved_totals: Totals,
    /// The last entry that a crash cannot take back.
    pub durable_sequence: u64,
    ranks: coins::Ranks,
    /// Who waits for the log to give each name a value.
    pub awaited_names: BTreeMap<String, Notify>,
    /// Postings that the observer has not seen.
    pub unreported: Vec<(u64, Posting)>,
    /// The store was empty when this run began.
    pub is_new: bool,
    pub frost: frost::Frost,
    /// How far the log has been folded.
    pub cursor: Cursor,
    pub is_watch_only: bool,
    pub network: NetworkId,
    /// The fold has had the fence.
    pub is_fenced: bool,
    /// How many rows [`UNCHECKED`] has outside stalled cells.
    pub doubted_coins: u64,
    /// The highest number of an address that this run has seen in an open record.
    pub expected_addresses: u32,
    pub import: Import,
    stop_observer: Option<stops::Observer>,
}

impl Books {
    pub fn open(
        mut store: Box<dyn Store>,
        keys: &Keyring,
        restoring: bool,
    ) -> Result<Books, WalletError> {
        let Hash(owner) = hash("thistle/wallet-store", &(keys.network, keys.view.public()));
        let format = store.load::<u32>(HEAD, b"format")?;
        let totals = match format {
            None => {
                let totals = Totals { owner, restoring, ..Totals::default() };
                store.save(HEAD, b"format", &FORMAT);
                store.save(HEAD, b"totals", &totals);
                Books::allow_fence(&mut *store);
                store.sync()?;
                totals
            }
            Some(FIRST_WITH_LOG..=FORMAT) => {
                store.load(HEAD, b"totals")?.ok_or_else(|| missing("totals"))?
            }
            Some(1..FIRST_WITH_LOG) => Totals::of_old_store(&*store)?,
            Some(_) => return Err(WalletError::NewerFormat),
        };
        if totals.owner != owner {
            return Err(WalletError::WrongStore);
        }
        let mut books = Books {
            cursor: store.load(HEAD, logged::CURSOR)?.unwrap_or_default(),
            import: Import::load(&*store, keys.is_new_seed)?,
            store,
            saved_totals: totals.clone(),
            durable_sequence: totals.last_sequence,
            ranks: coins::Ranks::default(),
            awaited_names: BTreeMap::new(),
            totals,
            unreported: Vec::new(),
            is_new: format.is_none(),
            is_watch_only: keys.is_watch_only(),
            network: keys.network,
            is_fenced: false,
            frost: frost::Frost::default(),
            doubted_coins: 0,
            expected_addresses: 0,
            stop_observer: None,
        };
        books.load_fence()?;
        books.load_frost()?;
        books.drop_credited_from_pending()?;
        if let Some(format @ 1..FORMAT) = format {
            if format < FIRST_WITH_LOG {
                books.upgrade(format, keys)?;
            }
            books.store.save(HEAD, b"format", &FORMAT);
            books.store.save(HEAD, b"totals", &books.totals);
            books.sync()?;
        }
        Ok(books)
    }

    fn save_totals(&mut self) {
        if self.totals != self.saved_totals {
            self.store.save(HEAD, b"totals", &self.totals);
            self.saved_totals = self.totals.clone();
        }
    }

    pub fn sync(&mut self) -> Result<(), StoreError> {
        self.save_totals();
        self.store.sync().map(|()| self.durable_sequence = self.saved_totals.last_sequence)
    }

    pub fn start_sync(&mut self) -> Result<(), StoreError> {
        self.save_totals();
        self.store.start_sync()
    }

    pub fn poll_sync(&mut self, waker: &Waker) -> Poll<Result<(), StoreError>> {
        self.store
            .poll_sync(waker)
            .map_ok(|()| self.durable_sequence = self.saved_totals.last_sequence)
    }

    /// Up to `limit` records whose keys are `from` or greater.
    pub fn range<T: BorshDeserialize>(
        &self,
        table: Table,
        from: &[u8],
        limit: usize,
    ) -> Result<Vec<(Vec<u8>, T)>, StoreError> {
        self.store.range(table, from, limit)
    }

    /// How many records the table has, counting no further than `limit`.
    pub fn count(&self, table: Table, limit: u64) -> Result<u64, StoreError> {
        let mut count = 0;
        self.store.scan(table, &[], &mut |_, _| {
            count += 1;
            if count < limit { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
        })?;
        Ok(count)
    }
}

pub(crate) fn missing(what: &str) -> StoreError {
    StoreError::Damaged(format!("the wallet's record of its {what} is missing"))
}
