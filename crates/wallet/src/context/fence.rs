//! Writing the fence, which stops copies of earlier releases.

use thistle_books::Books;
use thistle_books::log::Record;

use crate::{Wallet, WalletError};

impl Wallet {
    /// Whether the log has the fence, as far as this copy has read.
    pub fn is_upgraded(&self) -> Result<bool, WalletError> {
        self.read(|books| Ok(books.is_fenced()))
    }

    /// Whether a command may [upgrade](Wallet::upgrade) without asking: that is done, or no earlier release
    /// has made the seed or this store.
    pub fn may_upgrade(&self) -> Result<bool, WalletError> {
        let is_own_store = self.read(Books::is_made_after_0_6)?;
        Ok(self.is_upgraded()? || is_own_store && !self.0.config.may_have_older_copies)
    }

    /// Writes the fence, after which copies that run 0.5.0 or 0.6.0 stop, and pay nothing more. It may be
    /// repeated, and waits for as long as the network is unavailable.
    pub async fn upgrade(&self) -> Result<(), WalletError> {
        self.0.keys.spending()?;
        if !self.is_upgraded()? {
            self.record(&Record::Fence).await?;
        }
        self.durable().await
    }
}
