//! What a wallet keeps in its store. Every change may be repeated, and changes commute, because
//! news of the same event can come from an inbox, a spend and the log in any order.

mod addresses;
mod attachments;
mod bookmark;
mod claims;
#[cfg(test)]
mod coin_tests;
mod coins;
mod dates;
mod distrust;
mod foresight;
mod frost;
mod kept;
mod name_cancels;
mod orders;
mod pending;
mod postings;
mod ranks;
mod remarks;
mod requests;
mod stops;
mod terms;
mod trade;
mod transfers;
mod twins;

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::ControlFlow;
use std::rc::{Rc, Weak};
use std::task::{Poll, Waker};

use borsh::{BorshDeserialize, BorshSerialize};
use thistle_crypto::{Hash, hash};
use thistle_log::Cursor;
use thistle_money::{NetworkId, TxId};
use thistle_store::{MemoryStore, Store, StoreError, StoreExt, Table};

pub use addresses::MAX_ADDRESSES;
pub use attachments::Attachment;
pub use bookmark::Bookmark;
pub use coins::End;
pub use kept::Kept;
pub use name_cancels::NameCancel;
pub use orders::{MAX_REFUSED_ORDERS, Placed, Unpaid};
pub use postings::Fate;
pub use requests::{Request, may_pay_request, names_its_request};
pub(crate) use requests::{is_of_request, requests_for, requests_met};
pub use stops::StopsHeard;
pub use terms::{COMPLETED_PREFIX, Completion, INVOICE_PREFIX, Past, Terms, completion_by};
pub(crate) use trade::Row;
pub use trade::Trade;
pub use transfers::{Author, Open, Presigned};
pub use twins::Seen;

use crate::WalletError;
use crate::event::Event;
use crate::fold::CURSOR;
use crate::fold::old::Import;
use crate::fold::tables::HEAD;
use crate::keyring::{Keyring, Power};
use crate::plan::Built;

const FORMAT: u32 = 5;
/// That of a store whose fold has had a `Closed`, beyond which release 0.7.0 would give other dates.
const FORMAT_WITH_FLOOR: u32 = 6;
/// That of 0.5.0. Later ones only add tables and kinds of rows.
const FIRST_WITH_LOG: u32 = 3;

/// Running totals and cursors, which spare every scan of a whole table.
#[derive(Clone, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct Totals {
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

pub struct Books {
    pub(crate) store: Box<dyn Store>,
    pub totals: Totals,
    saved_totals: Totals,
    /// The last entry that a crash cannot take back.
    pub durable_sequence: u64,
    ranks: RefCell<ranks::Ranks>,
    foreseen: foresight::Foreseen,
    /// The last answer of [`Books::are_full`], until a claim is parked or dropped. Each note asks.
    are_full: Cell<Option<bool>>,
    open: BTreeMap<TxId, Rc<Open>>,
    pub(crate) events: Vec<Event>,
    /// Without the key that spends.
    pub(crate) keys: Keyring,
    /// The store was empty when this run began.
    pub is_new: bool,
    pub frost: frost::Frost,
    /// How far the log has been folded.
    pub(crate) cursor: Cursor,
    pub is_watch_only: bool,
    pub network: NetworkId,
    /// The fold has had the fence.
    pub(crate) is_fenced: bool,
    /// And the move.
    pub(crate) is_moved: bool,
    pub(crate) floor_ms: Option<u64>,
    /// The names that have changed since this run last previewed the cancels, if it has.
    pub(crate) unpreviewed_names: Option<BTreeSet<String>>,
    /// The transactions of the trips that this run is submitting, which take long to build.
    pub(crate) submitted: BTreeMap<TxId, Weak<Built>>,
    /// How many rows `UNCHECKED` has outside stalled cells.
    pub doubted_coins: u64,
    /// The highest number of an address that this run has seen in an open record.
    pub expected_addresses: u32,
    pub(crate) import: Import,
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
            Some(FIRST_WITH_LOG..=FORMAT_WITH_FLOOR) => {
                store.load(HEAD, b"totals")?.ok_or_else(|| missing("totals"))?
            }
            Some(1..FIRST_WITH_LOG) => Totals::of_old_store(&*store)?,
            Some(_) => return Err(WalletError::NewerFormat),
        };
        if totals.owner != owner {
            return Err(WalletError::WrongStore);
        }
        let mut books = Books {
            cursor: store.load(HEAD, CURSOR)?.unwrap_or_default(),
            import: Import::load(&*store, keys.is_new_seed)?,
            store,
            saved_totals: totals.clone(),
            durable_sequence: totals.last_sequence,
            ranks: RefCell::default(),
            foreseen: foresight::Foreseen::default(),
            are_full: Cell::default(),
            unpreviewed_names: None,
            open: BTreeMap::new(),
            totals,
            events: Vec::new(),
            keys: Keyring { power: Power::Watch, view: keys.view.clone(), ..*keys },
            is_new: format.is_none(),
            is_watch_only: keys.is_watch_only(),
            network: keys.network,
            is_fenced: false,
            is_moved: false,
            floor_ms: None,
            submitted: BTreeMap::new(),
            frost: frost::Frost::default(),
            doubted_coins: 0,
            expected_addresses: 0,
        };
        books.load_fence()?;
        books.load_frost()?;
        books.drop_credited_from_pending()?;
        if let Some(format @ 1..FORMAT) = format {
            if format < FIRST_WITH_LOG {
                books.upgrade(format, keys)?;
            }
            books.save_format();
            books.store.save(HEAD, b"totals", &books.totals);
            books.sync()?;
        }
        books.load_transfers()?;
        Ok(books)
    }

    /// What has happened since the last call.
    pub fn take_events(&mut self) -> Vec<Event> {
        std::mem::take(&mut self.events)
    }

    /// Lets go of the store, as a crash would.
    pub fn close(&mut self) {
        self.store = Box::new(MemoryStore::new());
    }

    pub fn cursor(&self) -> &Cursor {
        &self.cursor
    }

    pub fn is_fenced(&self) -> bool {
        self.is_fenced
    }

    pub fn is_moved(&self) -> bool {
        self.is_moved
    }

    pub fn import(&self) -> &Import {
        &self.import
    }

    pub(crate) fn save_format(&mut self) {
        self.store.save(HEAD, b"format", &self.floor_ms.map_or(FORMAT, |_| FORMAT_WITH_FLOOR));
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
    pub(crate) fn range<T: BorshDeserialize>(
        &self,
        table: Table,
        from: &[u8],
        limit: usize,
    ) -> Result<Vec<(Vec<u8>, T)>, StoreError> {
        self.store.range(table, from, limit)
    }

    /// How many records the table has, counting no further than `limit`.
    pub(crate) fn count(&self, table: Table, limit: u64) -> Result<u64, StoreError> {
        let mut count = 0;
        self.store.scan(table, &[], &mut |_, _| {
            count += 1;
            if count < limit { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
        })?;
        Ok(count)
    }
}

pub fn missing(what: &str) -> StoreError {
    StoreError::Damaged(format!("the wallet's record of its {what} is missing"))
}
