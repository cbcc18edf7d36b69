//! The money that orders wait for.

use super::Orders;
use crate::context::Result;

impl Orders {
    /// The totals of the stored orders that can still be paid, and hold no coins yet. A sweep gives way, so it has no claim.
    /// Nor has any payment of all, `beside_open_payout`.
    pub fn claims(&self, beside_open_payout: bool) -> Result<Vec<u64>> {
        let (proposed, mut claims) = (self.dispatcher.proposed_ids(), Vec::new());
        for placed in self.read(|books| books.placed_orders())? {
            if let Some(id) = placed.order.id.as_ref().filter(|id| !proposed.contains(*id))
                && self.read(|books| books.admits_order(id, placed.life))?
                && !self.is_being_cancelled(id)?
                && !self.is_sweep(id)?
                && !(beside_open_payout
                    && self.read(|books| books.remark(id))?.is_some_and(|it| it.is_all))
            {
                claims.push(placed.order.total());
            }
        }
        Ok(claims)
    }
}
