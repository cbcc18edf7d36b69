//! Whether an order was for the whole balance.

use thistle_books::{Books, IdState, Placed};
use thistle_money::Amount;

use super::Orders;
use crate::context::Result;

/// What the ids of sweeps begin with.
pub const SWEEP_PREFIX: &str = "sweep:";

pub(crate) fn sweep_id(number: u64) -> String {
    format!("{SWEEP_PREFIX}{number}")
}

impl Orders {
    /// Whether the id's order is for all, under one of the ids that the wallet numbers itself.
    pub fn is_sweep(&self, id: &str) -> Result<bool> {
        let has_form = id.strip_prefix(SWEEP_PREFIX).is_some_and(|it| it.parse::<u64>().is_ok());
        Ok(has_form && self.read(|books| books.remark(id))?.is_some_and(|it| it.is_all))
    }

    /// Until its refusal is logged, a sweep may yet be decided, and take coins that a new count has.
    pub async fn refuse_waiting_sweeps(&self) -> Result<()> {
        for Placed { order, life, .. } in self.read(Books::placed_orders)? {
            let id = order.id.unwrap_or_default();
            if self.is_sweep(&id)? && self.read(|books| books.admits_order(&id, life))? {
                self.old.unless_id_stalled(&id, self.is_paid(id.clone())).await.transpose()?;
            }
        }
        Ok(())
    }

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
