//! How an order was asked for, beyond its terms: whether for the whole balance.
//!
//! Its intent takes that to every copy.

use borsh::{BorshDeserialize, BorshSerialize};
use thistle_money::Amount;
use thistle_store::{StoreError, StoreExt, Table};

use crate::books::{Books, IdState};
use crate::{Wallet, WalletError};

/// Id to the remark of its intent, or until it has one, of this copy's order.
const REMARKS: Table = Table(113);

/// It is stored: change nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Remark {
    pub is_all: bool,
}

impl Books {
    /// Releases up to 0.5.0 made none.
    pub(crate) fn remark(&self, id: &str) -> Result<Option<Remark>, StoreError> {
        self.store.load(REMARKS, id.as_bytes())
    }

    /// It does nothing once an intent has taken the id.
    pub(crate) fn set_remark(
        &mut self,
        id: &str,
        remark: Option<Remark>,
    ) -> Result<(), StoreError> {
        if self.remark(id)? != remark && matches!(self.id_state(id)?, IdState::Open(_)) {
            match remark {
                Some(remark) => self.store.save(REMARKS, id.as_bytes(), &remark),
                None => self.store.delete(REMARKS, id.as_bytes()),
            }
        }
        Ok(())
    }
}

impl Wallet {
    /// What the log has the id pay, if that [was the whole balance](Wallet::was_whole_balance).
    pub fn swept_by(&self, id: &str) -> Result<Option<Amount>, WalletError> {
        Ok(match self.read(|books| books.id_state(id))? {
            IdState::Taken { total, .. } if self.was_whole_balance(id, total)? => Some(total),
            _ => None,
        })
    }

    /// Whether this amount, which the id pays or has paid, counts as all. It does unless it is known to have
    /// been given: the history cannot tell what a sweep saw.
    pub fn was_whole_balance(&self, id: &str, amount: Amount) -> Result<bool, WalletError> {
        self.read(|books| {
            // Release 0.5.0 noted it in its store, and builds after it in attachments.
            let has_note = |kind| books.is_attachment_logged(&format!("{kind}:{}:{id}", amount.0));
            Ok(match books.remark(id)? {
                Some(remark) => remark.is_all,
                None if books.has_given_amount(id, amount.0)? => false,
                None => has_note("all")? || !has_note("given")?,
            })
        })
    }
}
