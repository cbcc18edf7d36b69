//! What callers are told of the import, and the waiver of its doubts.

use thistle_books::old::Record;
use thistle_books::{Books, log};

use crate::log::Interest;
use crate::{OldLine, Wallet, WalletError};

impl Wallet {
    /// Whether this copy has all that earlier releases archived, but for [gaps](Wallet::old_gaps).
    pub fn is_imported(&self) -> Result<bool, WalletError> {
        self.read(|books| Ok(books.import().is_done()))
    }

    /// How many places a stalled cell hides that may hold a page of an earlier release.
    pub fn old_gaps(&self) -> Result<usize, WalletError> {
        self.read(|books| Ok(books.import().gaps_in_order().count()))
    }

    /// Whether a store's facts stand in for a page that is still hidden.
    pub(crate) fn has_filled_gaps(&self) -> bool {
        let books = self.0.books.borrow();
        let logged = &books.import().logged;
        !logged.hidden.is_disjoint(&logged.replaced)
    }

    pub(crate) fn has_gaps(&self) -> bool {
        self.0.books.borrow().import().gaps().next().is_some()
    }

    /// Records the owner's word that no payout hides in the gaps, nor in the transactions whose payees an
    /// earlier release has lost. It waits for as long as the network is unavailable.
    pub async fn waive_old_doubts(&self) -> Result<(), WalletError> {
        self.0.keys.spending()?;
        self.run(async |wallet| {
            wallet.lead().await?;
            // A copy that has lost its turn unawares lacks later doubts, and would take an earlier waiver for this.
            wallet.persist(async |_| wallet.catch_up(Interest::Everything).await).await?;
            let doubts = wallet.read(Books::old_doubts)?;
            if doubts.gaps + doubts.lost_plans > 0 {
                wallet.record(&log::Record::Old(Record::Waived)).await?;
            }
            Ok(())
        })
        .await
    }

    /// What the pages of earlier releases have under an invoice's name, in their order, each line once.
    /// `None` until they are imported, and while a gap may hide more of an invoice that they name.
    pub fn old_lines(&self, name: &str) -> Result<Option<Vec<OldLine>>, WalletError> {
        self.read(|books| books.old_lines(name))
    }
}
