//! What a node holds for the overlay.
//!
//! All items lie in one table in order of address, so that a cell is a few ranges of it. Items only
//! ever merge upward, so the order in which requests and neighbours bring them does not matter.

mod admissions;
mod arrivals;
mod backing;
mod cells;
mod chunks;
mod foreign;
mod growth;
mod hearsay;
mod known;
mod log;
mod memo;
pub(crate) mod migrate;
mod notes;
pub(crate) mod row;
mod slots;
mod spends;
mod summaries;
mod witnesses;

use std::cell::RefCell;

use borsh::{BorshDeserialize, BorshSerialize};
use foldhash::HashSet;
use thistle_money::{Address, NetworkId};
use thistle_protocol::ShortId;
use thistle_protocol::replication::{Cursor, Entry, Item, Key, Kind, Version};
use thistle_store::{Store, StoreError, StoreExt, Table, encode};

use self::backing::Backing;
pub(crate) use self::chunks::CHUNK_BYTES;
pub(crate) use self::foreign::claim;
pub use self::foreign::is_anothers;
pub use self::growth::Growth;
pub(crate) use self::hearsay::{Case, MAX_QUESTIONED, SpendName};
pub(crate) use self::known::Known;
pub(crate) use self::log::Form;
use self::log::Log;
use self::memo::Memo;
pub use self::migrate::{holds_foreign_spends, is_of_earlier_release};
pub use self::row::{read as stored_item, write as stored_row};
use self::summaries::Summaries;
pub(crate) use self::summaries::range_digest;
use self::witnesses::Witnesses;
use crate::Result;

pub(crate) const META: Table = Table(0);
/// The table that holds the records.
pub const ITEMS: Table = Table(1);
const LOG: Table = Table(2);
/// The keys of notes that were cleared, so that no laggard brings them back.
const CLEARED: Table = Table(3);
/// How many notes each inbox holds.
const INBOX_SIZES: Table = Table(4);
pub(crate) const LINKS: Table = Table(5);
pub(crate) const DOUBTS: Table = Table(6);
pub(crate) const PAST_VIEWS: Table = Table(7);
pub(crate) const KEPT_SPENDS: Table = Table(8);
pub(crate) const STRAYS: Table = Table(12);
/// The entries that neighbours have listed, and this node has put off copying.
pub(crate) const LONE: Table = Table(25);
const HEARSAY: Table = Table(13);
/// What leavers have said of their groups, by spend and leaver.
const LEAVER_ACCOUNTS: Table = Table(15);
/// Who must yet be heard about a spend with words.
const SHORTLISTS: Table = Table(24);

/// An address, a kind and an id.
const INBOX_KEY_BYTES: usize = 32 + 1 + 16;

#[derive(Clone, Copy, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct Totals {
    /// The membership's name for this disk's life, which also names the log.
    life: Option<u64>,
    /// Counts the syncs that a neighbour may have relied on.
    progress: u64,
    drops: u64,
    log_start: u64,
    log_end: u64,
    unbacked_bytes: u64,
}

pub(crate) struct Records {
    store: Box<dyn Store>,
    network: NetworkId,
    totals: Totals,
    saved_totals: Totals,
    backing: Backing,
    pub growth: Growth,
    is_retiring: bool,
    /// The node runs on a copy, whose counter must stay where a juror's stamp can expose it.
    pub is_provisional: bool,
    log: Log,
    memo: RefCell<Memo>,
    pub known: Known,
    summaries: Summaries,
    pub arrivals: arrivals::Arrivals,
    unsynced: HashSet<Address>,
    changes: Vec<Entry>,
    /// What the chunk that is being taken says of the item that is being merged.
    in_chunk: Option<Entry>,
    tickets: admissions::Tickets,
    pub news: hearsay::News,
    /// Whether [`HEARSAY`] has rows, if that is known. A scan for each denial would read a block of each run.
    has_cases: Option<bool>,
    witnesses: Witnesses,
}

impl Records {
    pub fn open(mut store: Box<dyn Store>, network: NetworkId) -> Result<Self> {
        migrate::take_format(&mut *store)?;
        let totals = store.load(META, b"totals")?.unwrap_or_default();
        let mut records = Self {
            is_retiring: store.load(META, b"retiring")?.unwrap_or(false),
            is_provisional: false,
            backing: Backing::load(&*store)?,
            growth: Growth::default(),
            store,
            network,
            totals,
            saved_totals: totals,
            log: Log::default(),
            memo: RefCell::new(Memo::new()),
            known: Known::new(Default::default()),
            summaries: Summaries::default(),
            arrivals: Default::default(),
            unsynced: HashSet::default(),
            changes: Vec::new(),
            in_chunk: None,
            tickets: Default::default(),
            news: Default::default(),
            has_cases: None,
            witnesses: Witnesses::default(),
        };
        records.load_tickets()?;
        records.count_old_clearances()?;
        Ok(records)
    }

    pub fn store(&self) -> &dyn Store {
        &*self.store
    }

    pub fn store_mut(&mut self) -> &mut dyn Store {
        &mut *self.store
    }

    /// Takes on the name of this disk's life, and returns whether it had another.
    pub fn begin_life(&mut self, life: u64) -> bool {
        self.totals.life.replace(life).is_some_and(|earlier| earlier != life)
    }

    /// Whether the operator has asked the node to retire, now or before a restart.
    pub fn is_retiring(&self) -> bool {
        self.is_retiring
    }

    pub fn note_retiring(&mut self) {
        self.is_retiring = true;
        self.store.save(META, b"retiring", &true);
    }

    pub fn log_end(&self) -> Cursor {
        Cursor { log: self.totals.life.unwrap_or(0), entries: self.totals.log_end }
    }

    pub fn progress(&self) -> u64 {
        self.totals.progress
    }

    pub fn note_progress(&mut self) {
        self.totals.progress = self.saved_totals.progress + u64::from(!self.is_provisional);
    }

    pub fn drops(&self) -> u64 {
        self.totals.drops
    }

    pub fn note_drop(&mut self) {
        self.totals.drops += 1;
    }

    /// The room that notes, clearances and slots take, beyond what the saved spends account for.
    pub fn unbacked_bytes(&self) -> u64 {
        self.totals.unbacked_bytes.saturating_sub(self.backing.bytes())
    }

    pub fn get(&self, key: &Key) -> Result<Option<Item>> {
        let is_absent = self.memo.borrow().version(key) == Some(None);
        let found = if is_absent { None } else { self.store.get(ITEMS, &encode(key))? };
        found.map(|bytes| row::read(self.network, &bytes)).transpose()
    }

    pub fn version(&self, key: &Key) -> Result<Option<Version>> {
        if let Some(version) = self.memo.borrow().version(key) {
            return Ok(version);
        }
        let version = self.get(key)?.as_ref().map(Item::version);
        self.memo.borrow_mut().set_version(*key, version);
        Ok(version)
    }

    /// Whether a neighbour that holds `entry` has something that this node lacks.
    pub fn lacks(&self, entry: &Entry) -> Result<bool> {
        let Entry { key, version } = entry;
        if let Some(theirs) = version.spend() {
            let own = self.version_of(&key.address, ShortId::of(theirs.tx))?;
            return Ok(!own.is_some_and(|own| own.includes(theirs)));
        }
        let is_superseded = match version {
            Version::Word(word) => self.has_mark(&(key.address, word.tx))?,
            _ => key.kind == Kind::Slot && self.is_marked(&key.address)?,
        };
        if is_superseded || self.version(key)?.is_some_and(|own| own.includes(*version)) {
            return Ok(false);
        }
        match key.kind {
            Kind::Note(_) => Ok(!self.is_cleared(key)?),
            _ => Ok(true),
        }
    }

    /// Returns the size of its row, with the key.
    fn put(&mut self, key: Key, item: &Item) -> u64 {
        let (name, row) = (encode(&key), row::write(self.network, item));
        let row_bytes = (name.len() + row.len()) as u64;
        self.store.put(ITEMS, &name, row);
        let entry = Entry { key, version: item.version() };
        self.memo.get_mut().change(key, Some(entry.version));
        self.unsynced.insert(key.address);
        self.changes.push(entry);
        let unbacked = unbacked_bytes(item);
        self.totals.unbacked_bytes += unbacked;
        self.growth.added_bytes += growth::lasting(key.kind, unbacked);
        if self.in_chunk != Some(entry) {
            self.append_to_log(entry);
        }
        self.note_progress();
        row_bytes
    }

    /// Deletes an item of a released cell, which may have to be copied again one day.
    fn delete(&mut self, key: &Key, item: &Item) {
        self.memo.get_mut().forget_chunks();
        self.known.forget();
        self.summaries = Summaries::default();
        self.retire(key, item);
    }

    /// Deletes an item that a saved spend or a clearance has replaced.
    fn retire(&mut self, key: &Key, item: &Item) {
        self.store.delete(ITEMS, &encode(key));
        self.memo.get_mut().change(*key, None);
        self.unsynced.insert(key.address);
        self.refund(key.kind, unbacked_bytes(item));
    }

    fn refund(&mut self, kind: Kind, bytes: u64) {
        self.totals.unbacked_bytes = self.totals.unbacked_bytes.saturating_sub(bytes);
        self.growth.freed_bytes += growth::lasting(kind, bytes);
    }

    /// Has those who wait on an item look at it again, as if it had changed.
    pub fn revisit(&mut self, entry: Entry) {
        self.changes.push(entry);
    }

    /// The changes since this was last called, for those who wait on them.
    pub fn take_changes(&mut self) -> Vec<Entry> {
        std::mem::take(&mut self.changes)
    }

    pub fn is_unsynced(&self, address: &Address) -> bool {
        self.unsynced.contains(address)
    }

    pub fn age_cache(&mut self) {
        self.has_cases = None;
        self.memo.get_mut().age();
        self.known.age();
        self.summaries.age();
        self.log.age();
    }

    pub fn sync(&mut self) -> Result {
        self.flush_log();
        self.trim_log()?;
        if self.totals != self.saved_totals {
            self.store.save(META, b"totals", &self.totals);
            self.saved_totals = self.totals;
        }
        if self.store.is_dirty() {
            self.store.sync()?;
            self.unsynced.clear();
        }
        Ok(())
    }
}

/// The room that `item` takes, if it is of a kind that needs no saved spend.
fn unbacked_bytes(item: &Item) -> u64 {
    let keys = match item {
        Item::Slot(_) | Item::Note(_) | Item::Word(_) => 0,
        // Its own, and one in `CLEARED` for each id, whether or not there was such a note.
        Item::Clearance(clearance) => 1 + clearance.ids.len(),
        Item::Spend(_) | Item::Admission(_) => return 0,
    };
    (borsh::object_length(item).unwrap_or(0) + keys * INBOX_KEY_BYTES) as u64
}

fn misfiled(key: &Key) -> StoreError {
    StoreError::Damaged(format!("the item at {} is not of its key's kind", key.address))
}
