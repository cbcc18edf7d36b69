//! Whether an order was for the whole balance.

use thistle_books::IdState;
use thistle_money::Amount;

use super::Orders;
use crate::context::Result;

impl Orders {
    pub fn swept_by(&self, id: &str) -> Result<Option<Amount>> {
        Ok(match self.read(|books| books.id_state(id))? {
            IdState::Taken { total, .. } if self.was_whole_balance(id, total)? => Some(total),
            _ => None,
        })
    }

    pub fn was_whole_balance(&self, id: &str, amount: Amount) -> Result<bool> {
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
