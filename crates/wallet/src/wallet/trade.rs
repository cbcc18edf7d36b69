//! Reading the list of trade, and a reader's bookmark.

use thistle_books::Books;
use thistle_money::OneTimeKey;

use crate::{Bookmark, Trade, Wallet, WalletError};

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
        self.read(|books| books.trades_after(serial, limit))
    }

    /// The last one that this store was given.
    pub fn bookmark(&self) -> Result<Bookmark, WalletError> {
        self.read(Books::bookmark)
    }

    /// It reaches the disk with the next write that has to, and so costs none of its own.
    pub fn set_bookmark(&self, bookmark: Bookmark) {
        self.0.books.borrow_mut().set_bookmark(bookmark);
    }
}
