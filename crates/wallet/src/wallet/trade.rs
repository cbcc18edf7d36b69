//! Reading the list of trade, and a reader's bookmark.

use thistle_books::{Attachment, Bookmark, Books, Trade, WalletError};
use thistle_money::OneTimeKey;

use super::Wallet;
use crate::context::Result;
use crate::receiving::InvoicePlace;

impl Wallet {
    /// How long the list is. A crash may take back the last few items, which then come again.
    pub fn trades_made(&self) -> u64 {
        self.0.books.borrow().totals.trades
    }

    /// Waits for room to make one more invoice. The more sales wait to be credited or logged, the fewer are made at once.
    pub async fn await_invoice_place(&self) -> InvoicePlace {
        self.0.receiving.await_invoice_place().await
    }

    /// Takes in all that [`Wallet::read_archive`] can, by a reading that begins after this call. Callers share it.
    pub async fn share_reading(&self) -> Result<(), WalletError> {
        self.0.watching.share_reading().await
    }

    /// Whether the log has the incoming payment to this key.
    pub fn is_logged(&self, key: &OneTimeKey) -> Result<bool, WalletError> {
        self.0.read(|books| books.is_income_logged(key))
    }

    /// Waits until the list is longer than `serial`.
    pub async fn await_trade(&self, serial: u64) -> Result<(), WalletError> {
        self.0.until([&self.0.written], || Ok(self.trades_made() > serial)).await
    }

    /// Up to `limit` items after the first `serial`.
    pub fn trades_after(&self, serial: u64, limit: usize) -> Result<Vec<Trade>, WalletError> {
        self.0.read(|books| books.trades_after(serial, limit))
    }

    /// The log's terms of an invoice, after their place in the list, if this watch-only copy keeps its own.
    pub fn overruled(&self, memo: &str) -> Result<Option<(u64, Attachment)>, WalletError> {
        self.0.read(|books| books.overruled(memo))
    }

    /// The last one that this store was given.
    pub fn bookmark(&self) -> Result<Bookmark, WalletError> {
        self.0.read(Books::bookmark)
    }

    /// It reaches the disk with the next write that has to, and so costs none of its own.
    pub fn set_bookmark(&self, bookmark: Bookmark) {
        self.0.books.borrow_mut().set_bookmark(bookmark);
    }
}
