//! A rescue after a desk's key was stolen. The thief cannot spend, but can make the log say anything, or nothing.
//!
//! So this believes the log only up to its move. The inboxes, the notes that the signer has kept, and the spends of
//! those coins lead to all that came later.

use thistle_books::{Books, MAX_ADDRESSES, Stage, WalletError};
use thistle_money::{Note, WalletAddress};

use super::{Rescue, RescueError, RescueReport, Risk};
use crate::context::Result;

impl Rescue {
    pub fn check_rescue_from_thief(&self, to: WalletAddress) -> Result<(), RescueError> {
        self.keys.spending()?;
        if self.takes_desks()? && !self.read(Books::distrusts_desks)? {
            return Err(RescueError::Tainted);
        }
        self.payee_of_rescue(to).map(drop)
    }

    pub async fn rescue_from_thief(
        &self,
        to: WalletAddress,
        notes: &[Note],
        risk: Risk,
    ) -> Result<RescueReport, RescueError> {
        self.books.borrow_mut().expect_address(MAX_ADDRESSES);
        self.check_rescue_from_thief(to)?;
        self.log.abandon();
        self.change(Books::distrust_desks)?;
        if !self.is_rescued() {
            self.enter_stage(Stage::Begun)?;
        }
        for note in notes {
            match self.receiving.import(note) {
                // A desk has junk cleared too.
                Ok(()) | Err(WalletError::Note(_)) => {}
                Err(error) => return Err(error.into()),
            }
        }
        self.rescue_with(to, risk).await
    }

    /// Folds all of the log that this store may believe.
    pub(super) async fn salvage(&self) -> Result<Result<bool, thistle_log::Error>> {
        if !self.read(Books::distrusts_desks)? {
            return Ok(self.log.salvage().await);
        }
        // The log no longer says which have been given out.
        self.books.borrow_mut().expect_address(MAX_ADDRESSES);
        Ok(self.log.salvage_to_move().await)
    }
}
