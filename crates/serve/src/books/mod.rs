//! The shop's own records: invoices with what they have received, and the event list.
//!
//! Both can be rebuilt from the wallet, which logs the history and each invoice's terms. They are
//! copied rather than served from it, since the wallet's store is a cache, and numbers its entries anew
//! when it is rebuilt, while a shop relies on its cursor.

mod cursors;
mod events;
mod invoices;
mod migrate;
#[cfg(test)]
mod tests;

use borsh::{BorshDeserialize, BorshSerialize};
use thistle_money::WalletAddress;
use thistle_store::{Store, StoreError, StoreExt, Table, decode};
use thistle_wallet::{Bookmark, Place};

pub(crate) use events::{History, Page, Stored};

// Tables 1, 7 and 8 are those of earlier formats.
const HEAD: Table = Table(0);
/// Sequence to event.
const EVENTS: Table = Table(2);
/// The ids of all events, so that copying an entry twice adds nothing.
const EVENT_IDS: Table = Table(3);
/// Reference to terms.
const TERMS: Table = Table(4);
/// Reference to what has come with its memo, whether or not it has an invoice.
const TAKINGS: Table = Table(5);
/// References, newest invoice first.
const LISTED: Table = Table(6);
/// Reference to the event by which these books completed it before 0.5.0.
const OLD_COMPLETIONS: Table = Table(9);
/// Sequence to the digest of the events up to it.
const DIGESTS: Table = Table(10);
/// Sequence of an event that no cursor counts, to that and the digest of all such events up to it.
const ASIDES: Table = Table(11);
/// Reference to the amounts and keys of its latest payments, newest first, once it has had two.
const PARTS: Table = Table(20);

const FORMAT_VERSION: u8 = 6;

/// The most records that one request looks at, so that no search holds up the events.
const MOST_SEARCHED: usize = 2000;

#[derive(Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Cursors {
    pub last_event: u64,
    /// Unused, and kept for the encoding.
    copied: u64,
    /// The last event that the webhook has accepted.
    pub delivered: u64,
}

pub(crate) struct Books {
    store: Box<dyn Store + Send>,
    owner: String,
    address_at: Box<dyn Fn(u32) -> WalletAddress + Send>,
    pub cursors: Cursors,
    /// After the last event.
    end: Place,
    asides: Vec<cursors::Aside>,
    has_all_in_cursors: bool,
}

impl Books {
    /// The books of the wallet that has these addresses. They are made if `store` is empty.
    pub fn open(
        store: Box<dyn Store + Send>,
        address_at: impl Fn(u32) -> WalletAddress + Send + 'static,
    ) -> anyhow::Result<Self> {
        let (owner, address_at) = (address_at(0).to_string(), Box::new(address_at));
        let (cursors, end, asides, has_all_in_cursors) = Default::default();
        let mut books = Self { store, owner, address_at, cursors, end, asides, has_all_in_cursors };
        let mut version = 1_u8;
        if let Some(head) = books.store.get(HEAD, b"head")? {
            anyhow::ensure!(
                head.first() <= Some(&FORMAT_VERSION),
                "a newer release wrote them; upgrade Thistle"
            );
            let owner: String;
            (version, owner, books.cursors) = decode(HEAD, &head)?;
            anyhow::ensure!(owner == books.owner, "they belong to another wallet; move them away");
        }
        // The first format had no head until its first event.
        if version < FORMAT_VERSION {
            books.upgrade(version)?;
            books.move_cursors(|_| {});
            books.sync()?;
        }
        books.end = books.place(books.cursors.last_event)?;
        books.asides = books.load_asides()?;
        Ok(books)
    }

    pub fn sync(&mut self) -> Result<(), StoreError> {
        if self.store.is_dirty() { self.store.sync() } else { Ok(()) }
    }

    /// How far into the wallet these books are.
    pub fn bookmark(&self) -> Result<Bookmark, StoreError> {
        Ok(self.store.load(HEAD, b"bookmark")?.unwrap_or_default())
    }

    pub fn set_bookmark(&mut self, bookmark: Bookmark) {
        self.store.save(HEAD, b"bookmark", &bookmark);
    }

    pub fn move_cursors(&mut self, change: impl FnOnce(&mut Cursors)) {
        change(&mut self.cursors);
        self.store.save(HEAD, b"head", &(FORMAT_VERSION, &self.owner, self.cursors));
    }
}
