//! The fence: the owner's word that every copy runs release 0.7.0 or later.
//!
//! Earlier releases stop for good at a record that they cannot read. So the fence comes before any kind of
//! record that 0.6.0 lacks, and nothing writes it for a wallet that needs none of those.

use thistle_store::{StoreError, StoreExt};

use super::Record;
use crate::books::{Books, HEAD};
use crate::{Wallet, WalletError};

const FENCED: &[u8] = b"fenced";
const NEEDS_NO_ASKING: &[u8] = b"made-after-0.6";

impl Books {
    pub(crate) fn load_fence(&mut self) -> Result<(), StoreError> {
        self.is_fenced = self.store.get(HEAD, FENCED)?.is_some();
        Ok(())
    }

    /// For a store that this release is making.
    pub(crate) fn allow_fence(store: &mut dyn thistle_store::Store) {
        store.save(HEAD, NEEDS_NO_ASKING, &());
    }

    pub(crate) fn fold_fence(&mut self) -> Result<(), StoreError> {
        if std::mem::replace(&mut self.is_fenced, true) {
            return Ok(());
        }
        self.store.save(HEAD, FENCED, &());
        self.begin_items()
    }
}

impl Wallet {
    /// Whether the log has the fence, as far as this copy has read.
    pub fn is_upgraded(&self) -> Result<bool, WalletError> {
        self.read(|books| Ok(books.is_fenced))
    }

    /// Whether a command may [upgrade](Wallet::upgrade) without asking: that is done, or no earlier release
    /// has made the seed or this store.
    pub fn may_upgrade(&self) -> Result<bool, WalletError> {
        let is_own_store = self.read(|books| books.store.get(HEAD, NEEDS_NO_ASKING))?.is_some();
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
