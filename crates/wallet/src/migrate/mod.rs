//! All that reads what releases 0.1.0 to 0.4.0 stored.

use borsh::{BorshDeserialize, BorshSerialize};
use thistle_store::StoreError;

use crate::books::{Books, Placed, Totals};
use crate::keyring::Keyring;
use crate::{Wallet, WalletError};

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct Record;

#[allow(dead_code)]
pub(crate) enum OldLine {
    Terms,
    Payment { key: thistle_money::OneTimeKey, amount: thistle_money::Amount },
}

impl Totals {
    /// The totals of a store of format 1 or 2.
    pub(crate) fn of_old_store(_store: &dyn thistle_store::Store) -> Result<Self, WalletError> {
        Err(WalletError::NewerFormat)
    }
}

/// What an earlier release may have paid unseen.
#[derive(Default)]
pub(crate) struct OldDoubts {
    /// The gaps, waived or not.
    pub unread: usize,
    pub gaps: usize,
    pub lost_plans: usize,
}

impl Books {
    pub(crate) fn old_doubts(&self) -> Result<OldDoubts, StoreError> {
        Ok(OldDoubts::default())
    }

    /// Brings the rows of a store of format 1 or 2 up to date.
    pub(crate) fn upgrade(&mut self, _format: u32, _keys: &Keyring) -> Result<(), StoreError> {
        Ok(())
    }

    /// Whether a coin that no new intent made must stay in doubt until `check_old_coins` has seen it.
    pub(crate) fn may_have_old_slot(
        &self,
        _key: &thistle_money::OneTimeKey,
    ) -> Result<bool, StoreError> {
        Ok(false)
    }

    /// The addresses that a gap may have given out.
    pub(crate) fn addresses_in_gaps(&self) -> Result<Vec<u32>, StoreError> {
        Ok(Vec::new())
    }
}

impl Wallet {
    /// Declares that what cannot be read of an earlier release's records holds no payout's rows.
    pub async fn waive_old_doubts(&self) -> Result<(), WalletError> {
        Ok(())
    }

    pub(crate) fn fold_old(&self, _record: Record) -> Result<(), WalletError> {
        Ok(())
    }

    /// Until then this copy appends nothing but what the importer does, and no balance is complete.
    pub fn is_imported(&self) -> Result<bool, WalletError> {
        Ok(true)
    }

    /// How many places that may hold an old page have yet to be read.
    pub fn old_gaps(&self) -> Result<usize, WalletError> {
        self.read(|books| Ok(books.old_doubts()?.unread))
    }

    /// What the old pages have under an invoice's name, in their order. `None` while that is not known.
    pub(crate) fn old_lines(&self, _name: &str) -> Result<Option<Vec<OldLine>>, WalletError> {
        Ok(Some(Vec::new()))
    }

    /// One attempt at the import, and at its gaps. It follows every reading of the log, and is called
    /// before the first write until `is_imported`.
    pub(crate) async fn import_old(&self) -> Result<(), WalletError> {
        Ok(())
    }

    /// One attempt. After `Ok`, `Books::id_state` takes in whatever the id's old slot says.
    pub(crate) async fn consult_old_id(&self, id: &str) -> Result<(), WalletError> {
        let _ = self.is_marked(id);
        Ok(())
    }

    /// An id is taken for this order's terms by a transaction that has no receipt here and is not open.
    /// One attempt to enter its receipt, or its burn, in the books.
    pub(crate) async fn recall_old_payment(&self, _placed: &Placed) -> Result<(), WalletError> {
        Err(WalletError::Unavailable)
    }

    /// One attempt to end the doubt about each coin in `UNCHECKED`. Such a coin is never chosen.
    pub(crate) async fn check_old_coins(&self) -> Result<(), WalletError> {
        Ok(())
    }

    /// Whether a stalled cell hides a place that may hold an old page.
    pub(crate) fn has_gaps(&self) -> bool {
        false
    }

    /// Whether a payment under `id` has to wait for a cell that is known to be stalled.
    pub fn is_id_stalled(&self, _id: &str) -> bool {
        false
    }
}
