//! The chronicle: incoming payments and attachments, in the order in which decided pages first have them.
//!
//! The history has them in the order in which this copy met them. The chronicle's order is the same on every
//! copy and after a restore, unless a stalled cell has hidden a page for a while. Even then each invoice's lines
//! keep their order: see `held`.

use borsh::{BorshDeserialize, BorshSerialize};
use thistle_money::{Amount, OneTimeKey};
use thistle_store::{StoreError, StoreExt, Table};

use crate::books::{Books, HEAD, missing};
use crate::history::Posting;
use crate::{Attachment, Entry, INVOICE_PREFIX, Wallet, WalletError};

/// Serial to line.
const CHRONICLE: Table = Table(33);
/// A payment's key to its serial.
const CHRONICLED: Table = Table(34);
/// An invoice's memo to the sum of its payments in the chronicle.
const TOTALS: Table = Table(36);
const LENGTH: &[u8] = b"chronicle-length";

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) enum Line {
    Received(Box<Posting>),
    Attached(String),
    Held(String, Amount),
}

impl Line {
    /// The payment's memo, or the attachment's name.
    pub fn name(&self) -> &str {
        match self {
            Self::Received(posting) => &posting.memo,
            Self::Attached(name) | Self::Held(name, _) => name,
        }
    }
}

/// One step of the chronicle.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Fact {
    /// An incoming payment, with the date that the archive gives it. Its `sequence` is the chronicle's.
    Received(Entry),
    /// A name got a value. This is its value now.
    Attached(Attachment),
    /// An invoice has these terms, and has received this much in all. Its other facts come later, since an
    /// unread page may change their order.
    Held(Attachment, Amount),
}

impl Books {
    fn chronicle_length(&self) -> Result<u64, StoreError> {
        Ok(self.store.load(HEAD, LENGTH)?.unwrap_or(0))
    }

    pub fn place_in_chronicle(&self, key: &OneTimeKey) -> Result<Option<u64>, StoreError> {
        self.store.load(CHRONICLED, &key.0.0)
    }

    pub(crate) fn chronicled_total(&self, memo: &str) -> Result<Amount, StoreError> {
        Ok(self.store.load(TOTALS, memo.as_bytes())?.unwrap_or(Amount::ZERO))
    }

    /// Appends the line, unless it is a payment that the chronicle has.
    pub(crate) fn chronicle_line(&mut self, line: Line) -> Result<(), StoreError> {
        let serial = self.chronicle_length()? + 1;
        if let Line::Received(posting) = &line {
            let Posting { output, memo, .. } = &**posting;
            if self.place_in_chronicle(&output.key)?.is_some() {
                return Ok(());
            }
            self.store.save(CHRONICLED, &output.key.0.0, &serial);
            if memo.starts_with(INVOICE_PREFIX) {
                let total = self.chronicled_total(memo)?.0.saturating_add(output.amount.0);
                self.store.save(TOTALS, memo.as_bytes(), &Amount(total));
            }
        }
        self.store.save(HEAD, LENGTH, &serial);
        self.store.save(CHRONICLE, &serial.to_be_bytes(), &line);
        Ok(())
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
            let value = |name: &str| books.attachment(name)?.ok_or_else(|| missing("values"));
            let fact = |(serial, (_, line))| match line {
                Line::Received(it) => Ok(Fact::Received(it.entry(serial, self.0.keys.network))),
                Line::Attached(name) => value(&name).map(Fact::Attached),
                Line::Held(name, received) => Ok(Fact::Held(value(&name)?, received)),
            };
            (first..=u64::MAX).zip(lines).map(fact).collect()
        })
    }

    /// Which fact of the chronicle, counting from 1, is the incoming payment to this key.
    pub fn place_in_chronicle(&self, key: &OneTimeKey) -> Result<Option<u64>, WalletError> {
        self.read(|books| books.place_in_chronicle(key))
    }
}
