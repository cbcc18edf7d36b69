//! Payouts: which rows are bound to which ids.

use borsh::{BorshDeserialize, BorshSerialize};
use thistle_store::StoreError;

use crate::books::Books;
use crate::order::Life;
use crate::{Wallet, WalletError};

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct Record;

impl Books {
    /// Whether payouts let an order of this id count. It may rest only on what the fold has written.
    pub(crate) fn payout_admits(&self, _id: &str, _life: Life) -> Result<bool, StoreError> {
        Ok(true)
    }
}

impl Wallet {
    pub(crate) fn fold_payout(&self, _record: Record) -> Result<(), WalletError> {
        Ok(())
    }

    /// Picks up the cancels of names that an earlier run left unfinished.
    pub(crate) fn reload_name_cancels(&self) -> Result<(), WalletError> {
        Ok(())
    }

    /// How many of those have yet to end. A sync waits for them.
    pub(crate) fn count_name_cancels(&self) -> Result<u64, WalletError> {
        Ok(0)
    }
}
