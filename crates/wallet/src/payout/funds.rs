//! Whether the wallet can afford a plan, beside other runs and the orders that paying it would wake.

use std::collections::{BTreeMap, BTreeSet};

use thistle_money::Amount;

use super::objection::Objection;
use super::plan::{Plan, total};
use crate::books::Placed;
use crate::{Wallet, WalletError};

impl Wallet {
    /// What the plan's unpaid batches need, but for those that are proposed: the funds are without their coins.
    pub(super) fn needed_for(&self, plan: &Plan) -> Amount {
        total(plan.unpaid().filter(|it| !self.is_proposed(&it.booking.id)))
    }

    fn is_proposed(&self, id: &str) -> bool {
        self.0.pool.borrow().proposals().any(|it| it.built.plan.ids().any(|it| it == id))
    }

    /// Why it cannot pay what the plan has `needed`, once the `rivals` are closed.
    pub(super) fn lack_for(
        &self,
        plan: &Plan,
        rivals: &BTreeSet<String>,
        needed: Amount,
    ) -> Result<Option<Objection>, WalletError> {
        let (funds, frozen) = (self.funds(), self.balance().frozen);
        if needed > funds {
            return Ok(Some(match frozen {
                Amount::ZERO => Objection::Insufficient { needed, funds },
                _ => Objection::Frozen { needed, funds, frozen },
            }));
        }
        let is_other = |id: &String| {
            !rivals.contains(id) && plan.batches.iter().all(|it| it.booking.id != *id)
        };
        let (mut left, runs) = (funds, self.0.orders.due_batches.all());
        for (id, total) in BTreeMap::from_iter(runs.iter().flat_map(|it| it.iter().cloned())) {
            if is_other(&id)
                && !(self.is_id_taken(&id)? || self.is_batch_stopped(&id)? || self.is_proposed(&id))
            {
                left.0 = left.0.saturating_sub(total.0);
            }
        }
        for Placed { order, life, .. } in self.read(|books| books.placed_orders())? {
            if let Some(id) = order.id.as_ref().filter(|id| !self.is_awake() && is_other(id))
                && self.read(|books| books.admits_order(id, life))?
                && !self.is_being_cancelled(id)?
            {
                // One that the wallet cannot afford will be refused.
                left.0 = left.0.checked_sub(order.total()).unwrap_or(left.0);
            }
        }
        Ok((needed > left).then_some(Objection::Promised { needed, left }))
    }
}
