//! What a wallet keeps in its store. Every change may be repeated, and changes commute, because
//! news of the same event can come from an inbox, a slot, a spend and the archive in any order.

mod coins;
mod first_format;
mod frost;
mod orders;
mod pending;
mod places;
mod postings;

use std::ops::ControlFlow;

use borsh::{BorshDeserialize, BorshSerialize};
use thistle_crypto::{Hash, hash};
use thistle_store::{Store, StoreError, StoreExt, Table};

pub(crate) use coins::End;
pub(crate) use orders::{Placed, Unpaid};
pub(crate) use postings::{Fate, Source};

use crate::WalletError;
use crate::archive::Chore;
use crate::history::Posting;
use crate::keyring::Keyring;

const FORMAT: u32 = 2;

/// The format, the [`Totals`], and other single values.
pub(crate) const HEAD: Table = Table(0);
/// Key to state, for every coin ever owned.
const COINS: Table = Table(1);
/// Unspent coins, by amount, ascending.
const SMALLEST: Table = Table(2);
/// The same, descending, since a store scans one way.
const LARGEST: Table = Table(3);
/// Coins that another copy may have spent, or has spent in a transaction that we have not seen.
pub(crate) const UNCHECKED: Table = Table(4);
/// Entropy to intent, for our own intents that are neither decided nor dead.
pub(crate) const PROPOSED: Table = Table(5);
/// Id to transfer, for decided transactions whose spends are not all saved.
pub(crate) const SIGNING: Table = Table(6);
/// Id to [`Fate`], for finished transactions.
const FATES: Table = Table(7);
/// Sequence to posting.
const HISTORY: Table = Table(8);
/// Direction and key to sequence.
const POSTED: Table = Table(9);
/// Idempotency key to order digest and receipt.
const RECEIPTS: Table = Table(10);
/// Serial to what is waiting for the archive.
pub(crate) const CHORES: Table = Table(11);
/// Id to claim, for notes that could not be settled yet.
pub(crate) const PARKED: Table = Table(12);
/// Note id to inbox and note, for notes that could not be posted yet.
pub(crate) const OUTBOX: Table = Table(13);
/// Key to amount, for payments that a watch-only wallet has seen saved but not settled.
const UNSETTLED: Table = Table(14);
/// Idempotency key to [`Placed`], for orders under way.
const ORDERS: Table = Table(15);
/// Idempotency key to why it was last refused, and where its slot goes on.
const REFUSED: Table = Table(16);
/// A digest of payees and amounts to the id that release 0.3.0 minted for them, while its caller does not know the outcome.
const MINTED: Table = Table(17);
/// Idempotency key to itself and how it is to be stopped, for cancels that have no verdict yet.
const CANCELS: Table = Table(50);
/// Idempotency key to [`Unpaid`], for the last orders that were refused.
const UNPAID: Table = Table(51);
/// Idempotency key to when its row in [`REFUSED`] was written.
const REFUSED_AT: Table = Table(52);
/// Idempotency key to the units that its caller gave, where it could have asked for the whole balance.
const GIVEN_AMOUNTS: Table = Table(60);
/// Ids of transactions that were found in a spend, until their plans say which orders they paid.
pub(crate) const UNTOLD: Table = Table(53);
/// Name to [`NameCancel`](crate::order::NameCancel), for cancels that may have batches left to stop.
const NAME_CANCELS: Table = Table(54);
/// A claim's id to when it was first found unpaid, or was archived if that was much later, and the state of the waking of dormant notes.
pub(crate) const PARKED_SINCE: Table = Table(20);
/// Page number to itself and the date of its oldest note, for archive pages that hold unpaid notes.
pub(crate) const WAITING_PAGES: Table = Table(21);
/// The stalled cells as last heard, and the archive's leased place.
const HOLES: Table = Table(25);
/// Number to itself and whether it is closed, for places of the archive that were passed over.
const PASSED_PLACES: Table = Table(26);

/// Running totals and cursors, which spare every scan of a whole table.
#[derive(Clone, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Totals {
    /// A digest of the network and the keys.
    owner: [u8; 32],
    pub unspent_units: u64,
    pub unspent_coins: u64,
    pub unsettled_units: u64,
    pub last_sequence: u64,
    /// Every page before this one has been taken in.
    pub next_page: u64,
    /// The chores from `first_chore` up to `next_chore` are waiting.
    pub first_chore: u64,
    pub next_chore: u64,
    /// The chores before this one do not wait for a batch.
    urgent_chores_end: u64,

    /// Counted addresses given out, beside the main one.
    pub fresh_addresses: u32,
    /// Unused, and kept for the encoding.
    parked_cursor: Vec<u8>,
    pub outbox_cursor: Vec<u8>,
    pub restoring: bool,
    /// The books may lack an intent: they may have been copied while an online wallet paid.
    pub was_online: bool,
}

pub(crate) struct Books {
    pub store: Box<dyn Store>,
    pub totals: Totals,
    saved_totals: Totals,
    /// Postings that the observer has not seen.
    pub unreported: Vec<(u64, Posting)>,
    /// The store was empty when this run began.
    pub is_new: bool,
    pub frost: frost::Frost,
    pub places: places::Places,
    /// How many rows [`UNCHECKED`] has outside stalled cells.
    pub doubted_coins: u64,
    /// How often this run has learnt of a coin's spend before it knew the coin.
    pub strays: u64,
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
                store.sync()?;
                totals
            }
            Some(1..=FORMAT) => store.load(HEAD, b"totals")?.ok_or_else(|| missing("totals"))?,
            Some(_) => return Err(WalletError::NewerFormat),
        };
        if totals.owner != owner {
            return Err(WalletError::WrongStore);
        }
        if format.is_some_and(|format| format < FORMAT) {
            // Its rows are read as they are. The number goes to disk with the first row of the new kind.
            store.save(HEAD, b"format", &FORMAT);
        }
        let mut books = Books {
            store,
            saved_totals: totals.clone(),
            totals,
            unreported: Vec::new(),
            is_new: format.is_none(),
            frost: frost::Frost::default(),
            places: places::Places::default(),
            doubted_coins: 0,
            strays: 0,
        };
        books.load_frost()?;
        books.load_places()?;
        books.drop_credited_from_pending()?;
        if format == Some(1) {
            books.upgrade_first_format(keys)?;
        }
        Ok(books)
    }

    pub fn sync(&mut self) -> Result<(), StoreError> {
        if self.totals != self.saved_totals {
            self.store.save(HEAD, b"totals", &self.totals);
            self.saved_totals = self.totals.clone();
        }
        self.store.sync()
    }

    /// The last entry that a crash cannot take back.
    pub fn durable_sequence(&self) -> u64 {
        self.saved_totals.last_sequence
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

    /// Up to `limit` records, starting where the last turn ended and going round, and the next cursor.
    pub fn turn<T: BorshDeserialize>(
        &self,
        table: Table,
        cursor: &[u8],
        limit: usize,
    ) -> Result<(Vec<T>, Vec<u8>), StoreError> {
        let mut found = self.range(table, cursor, limit)?;
        let wrapped = self.range(table, &[], limit - found.len())?;
        found.extend(wrapped.into_iter().take_while(|(key, _)| key.as_slice() < cursor));
        let next = found.last().map(|(key, _)| [key.as_slice(), &[0]].concat());
        Ok((found.into_iter().map(|(_, value)| value).collect(), next.unwrap_or_default()))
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

    pub fn add_chore(&mut self, chore: &Chore) {
        self.store.save(CHORES, &self.totals.next_chore.to_be_bytes(), chore);
        self.totals.next_chore += 1;
    }

    /// Marks the chores so far as ones that must not wait for a batch.
    pub fn hurry_chores(&mut self) {
        self.totals.urgent_chores_end = self.totals.next_chore;
    }

    pub fn has_urgent_chores(&self) -> bool {
        self.totals.first_chore < self.totals.urgent_chores_end
    }
}

pub(crate) fn missing(what: &str) -> StoreError {
    StoreError::Damaged(format!("the wallet's record of its {what} is missing"))
}
