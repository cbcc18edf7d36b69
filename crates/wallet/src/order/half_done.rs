//! Payments that are under way as a transaction alone. Releases up to 0.2.0 kept no order for theirs.
//!
//! They are listed like orders, and never become any. An order would try again if its transaction died,
//! which those releases did not, so their users may have paid another way since.

use super::{OpenOrder, Waiting};
use crate::payment::Order;
use crate::{Wallet, WalletError};

impl Wallet {
    /// The payments under way that have no id, as releases up to 0.2.0 left them. Their ids are empty.
    pub fn unnamed_orders(&self) -> Result<Vec<OpenOrder>, WalletError> {
        self.orders_in_transfers(|order| order.id.is_none())
    }

    /// Notes the ids that an earlier run left in a transaction and in no order, which spares most calls a scan.
    pub(super) fn reload_half_done(&self) -> Result<(), WalletError> {
        for OpenOrder { id, .. } in self.orders_in_transfers(|order| order.id.is_some())? {
            self.0.orders.half_done.borrow_mut().insert(id);
        }
        // Nobody has been told the outcome of those with no id, and once they end nothing else shows that.
        for order in self.unfinished_plans()?.into_iter().flat_map(|plan| plan.orders) {
            let terms = Self::terms(&order);
            if order.id.is_none() && self.read(|books| books.minted_id(&terms))?.is_none() {
                self.change(|books| books.keep_minted_id(&terms, ""))?;
            }
        }
        Ok(())
    }

    /// Those of them that are still under way: all, or the one with this id.
    pub(super) fn half_done_orders(&self, id: Option<&str>) -> Result<Vec<OpenOrder>, WalletError> {
        let ids = self.0.orders.half_done.borrow();
        if id.map_or(ids.is_empty(), |id| !ids.contains(id)) {
            return Ok(Vec::new());
        }
        let is_wanted = |it: &String| ids.contains(it) && id.is_none_or(|id| id == it);
        self.orders_in_transfers(|order| order.id.as_ref().is_some_and(is_wanted))
    }

    fn orders_in_transfers(
        &self,
        wanted: impl Fn(&Order) -> bool,
    ) -> Result<Vec<OpenOrder>, WalletError> {
        let mut found = Vec::<OpenOrder>::new();
        for plan in self.unfinished_plans()? {
            for order in plan.orders.into_iter().filter(&wanted) {
                let mut waiting = Waiting::Saving;
                if let Some(id) = &order.id {
                    let has_record = self.read(|books| {
                        Ok(books.placed(id)?.is_some() || books.receipt(id)?.is_some())
                    })?;
                    if has_record || found.iter().any(|it| it.id == *id) {
                        continue;
                    }
                    if self.is_being_cancelled(id)? {
                        waiting = Waiting::Refusal;
                    }
                }
                let lines = order.lines.iter();
                let recipients = lines.map(|line| line.recipient(self.0.keys.network)).collect();
                let (id, unix_ms) = (order.id.unwrap_or_default(), plan.unix_ms);
                found.push(OpenOrder { id, unix_ms, recipients, waiting });
            }
        }
        Ok(found)
    }
}
