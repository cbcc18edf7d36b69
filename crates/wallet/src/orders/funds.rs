//! The money that orders wait for.

use super::Orders;
use crate::context::Result;

impl Orders {
    /// The totals of the stored orders that can still be paid, and hold no coins yet. A sweep gives way, so it has no claim.
    /// Nor has a payment of all that wants more than payouts leave `free`.
    pub fn claims(&self, free: u64) -> Result<Vec<u64>> {
        let (proposed, mut claims) = (self.dispatcher.proposed_ids(), Vec::new());
        for placed in self.read(|books| books.placed_orders())? {
            if let Some(id) = placed.order.id.as_ref().filter(|id| !proposed.contains(*id))
                && self.read(|books| books.admits_order(id, placed.life))?
                && !self.is_being_cancelled(id)?
                && !self.is_sweep(id)?
                && !(placed.order.total() > free
                    && self.read(|books| books.remark(id))?.is_some_and(|it| it.is_all))
            {
                claims.push(placed.order.total());
            }
        }
        Ok(claims)
    }
}
