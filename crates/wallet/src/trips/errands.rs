//! The upkeep that goes along on a trip: collecting old coins, and clearing inboxes.

use futures_util::future::try_join_all;
use thistle_books::{Errands, SignedErrands, WalletError};

use super::Trips;
use crate::context::Result;

impl Trips {
    pub async fn errands(&self) -> Result<Errands> {
        self.watching.refresh().await?;
        let uncleared = self.uncleared_notes().await?;
        Ok(Errands { uncollected: self.receiving.uncollected_notes()?, uncleared })
    }

    pub async fn run_errands(&self, signed: &SignedErrands) -> Result<()> {
        self.keys.logging()?;
        if !signed.collections.is_empty() {
            self.receiving.take_collections(&signed.collections);
            if self.watching.refresh().await?.unknown_notes > 0 {
                return Err(WalletError::Unavailable);
            }
        }
        let clearings = signed.clearances.iter().map(|(plain, it)| self.clear_by(plain, *it));
        try_join_all(clearings).await.map(drop)
    }
}
