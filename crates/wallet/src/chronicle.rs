//! The chronicle: incoming payments and attachments, in the order in which decided pages first have them.
//!
//! The history has them in the order in which this copy met them. The chronicle's order is the same on every
//! copy and after a restore, unless a stalled cell has hidden a page for a while. Even then no payment goes
//! ahead of its invoice's terms: see `unmatched`.

use borsh::{BorshDeserialize, BorshSerialize};
use thistle_money::OneTimeKey;
use thistle_store::{StoreError, StoreExt, Table};

use crate::books::{Books, HEAD, missing};
use crate::history::Posting;
use crate::{Attachment, Entry, Wallet, WalletError};

/// Serial to line.
const CHRONICLE: Table = Table(33);
/// A payment's key to its serial.
const CHRONICLED: Table = Table(34);
const LENGTH: &[u8] = b"chronicle-length";

#[derive(BorshSerialize, BorshDeserialize)]
enum Line {
    Received(Box<Posting>),
    Attached(String),
}

/// One step of the chronicle.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Fact {
    /// An incoming payment, with the date that the archive gives it. Its `sequence` is the chronicle's.
    Received(Entry),
    /// A name got a value. This is its value now.
    Attached(Attachment),
}

impl Books {
    fn chronicle_length(&self) -> Result<u64, StoreError> {
        Ok(self.store.load(HEAD, LENGTH)?.unwrap_or(0))
    }

    fn add_line(&mut self, line: &Line) -> Result<(), StoreError> {
        let serial = self.chronicle_length()? + 1;
        self.store.save(HEAD, LENGTH, &serial);
        self.store.save(CHRONICLE, &serial.to_be_bytes(), line);
        Ok(())
    }

    pub fn place_in_chronicle(&self, key: &OneTimeKey) -> Result<Option<u64>, StoreError> {
        self.store.load(CHRONICLED, &key.0.0)
    }

    /// Notes that a decided page has this incoming payment.
    pub fn chronicle_payment(&mut self, posting: Posting) -> Result<(), StoreError> {
        if self.place_in_chronicle(&posting.output.key)?.is_some() {
            return Ok(());
        }
        let serial = self.chronicle_length()? + 1;
        self.store.save(CHRONICLED, &posting.output.key.0.0, &serial);
        self.add_line(&Line::Received(posting.into()))
    }

    pub fn chronicle_name(&mut self, name: &str) -> Result<(), StoreError> {
        self.add_line(&Line::Attached(name.to_owned()))
    }
}

impl Wallet {
    /// How many facts the chronicle has. A crash may take back the last few, which then come again.
    pub fn chronicle_length(&self) -> Result<u64, WalletError> {
        self.read(Books::chronicle_length)
    }

    /// Waits until the chronicle has more than `length` facts.
    pub async fn await_chronicle(&self, length: u64) -> Result<(), WalletError> {
        self.until(|| Ok(self.chronicle_length()? > length)).await
    }

    /// Up to `limit` facts after the first `after`: incoming payments and attachments, in the archive's order.
    pub fn chronicle(&self, after: u64, limit: usize) -> Result<Vec<Fact>, WalletError> {
        let first = after.saturating_add(1);
        self.read(|books| {
            let lines = books.range(CHRONICLE, &first.to_be_bytes(), limit)?;
            let fact = |(serial, (_, line))| match line {
                Line::Received(it) => Ok(Fact::Received(it.entry(serial, self.0.keys.network))),
                Line::Attached(name) => {
                    books.attachment(&name)?.map(Fact::Attached).ok_or_else(|| missing("values"))
                }
            };
            (first..=u64::MAX).zip(lines).map(fact).collect()
        })
    }

    /// Which fact of the chronicle, counting from 1, is the incoming payment to this key.
    pub fn place_in_chronicle(&self, key: &OneTimeKey) -> Result<Option<u64>, WalletError> {
        self.read(|books| books.place_in_chronicle(key))
    }
}
