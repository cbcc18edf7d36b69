//! The attachments and the payments to invoices, in the log's order.
//!
//! The history has each payment where this copy first heard of it. This list is the same at every copy, so
//! it says which payments came before an invoice was made, and which one covered it.

use borsh::{BorshDeserialize, BorshSerialize};
use thistle_money::OneTimeKey;
use thistle_store::{StoreExt, Table};

use crate::books::{Books, missing};
use crate::{Attachment, Entry, Wallet, WalletError};

/// Serial to [`Row`].
const TRADE: Table = Table(79);

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) enum Row {
    Attachment(String),
    /// Its number in the history.
    Sale(u64),
}

/// One item of that list.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Trade {
    /// As it is now. A watch-only wallet's own is listed at once, and again if the log gives its name a value.
    Attachment(Attachment),
    /// A payment with an invoice's memo.
    Sale(Box<Entry>),
}

impl Books {
    pub(crate) fn add_to_trade(&mut self, row: &Row) {
        self.totals.trades += 1;
        self.store.save(TRADE, &self.totals.trades.to_be_bytes(), row);
    }
}

impl Wallet {
    /// How long the list is. A crash may take back the last few items, which then come again.
    pub fn trades_made(&self) -> u64 {
        self.0.books.borrow().totals.trades
    }

    /// Whether the log has the incoming payment to this key.
    pub fn is_logged(&self, key: &OneTimeKey) -> Result<bool, WalletError> {
        self.read(|books| books.is_income_logged(key))
    }

    /// Waits until the list is longer than `serial`.
    pub async fn await_trade(&self, serial: u64) -> Result<(), WalletError> {
        self.until(|| Ok(self.trades_made() > serial)).await
    }

    /// Up to `limit` items after the first `serial`.
    pub fn trades_after(&self, serial: u64, limit: usize) -> Result<Vec<Trade>, WalletError> {
        self.read(|books| {
            let rows = books.range(TRADE, &serial.saturating_add(1).to_be_bytes(), limit)?;
            let item = |(_, row)| match row {
                Row::Attachment(name) => {
                    books.attachment(&name)?.map(Trade::Attachment).ok_or_else(|| missing("values"))
                }
                Row::Sale(at) => {
                    Ok(Trade::Sale(books.posting(at)?.entry(at, self.0.keys.network).into()))
                }
            };
            rows.into_iter().map(item).collect()
        })
    }
}
