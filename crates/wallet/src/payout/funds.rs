//! Whether the wallet can afford a plan, beside other runs and the orders that wait.

use std::collections::{BTreeMap, BTreeSet, HashSet};

use thistle_money::Amount;
use thistle_store::StoreError;

use super::objection::Objection;
use super::plan::{Plan, total};
use super::rows::Booking;
use crate::books::{Books, Placed};
use crate::{Wallet, WalletError};

impl Books {
    /// The units of this copy's orders, and then of the other batches of their payouts. A restart leaves
    /// only the batches that were ordered, and no run.
    fn waiting_totals(&self) -> Result<Vec<(String, u64)>, StoreError> {
        let (mut totals, mut ordered, mut payouts) = (Vec::new(), HashSet::new(), HashSet::new());
        for Placed { order, life, .. } in self.placed_orders()? {
            if let Some(id) = &order.id
                && self.admits_order(id, life)?
            {
                totals.push((id.clone(), order.total()));
                ordered.insert(id.clone());
                payouts.extend(self.payout_of(id)?);
            }
        }
        if !payouts.is_empty() {
            for (_, Booking { payout, id, rows }) in self.bookings()? {
                if payouts.contains(&payout)
                    && !ordered.contains(&id)
                    && !self.has_batch_paid(&id)?
                {
                    totals.push((
                        id,
                        rows.iter().fold(0, |sum, (it, _)| it.units.saturating_add(sum)),
                    ));
                }
            }
        }
        Ok(totals)
    }
}

impl Wallet {
    /// What the plan's unpaid batches need, but for those that are proposed: the funds are without their coins.
    pub(super) fn needed_for(&self, plan: &Plan) -> Amount {
        let proposed = self.proposed_ids();
        total(plan.unpaid().filter(|it| !proposed.contains(&it.booking.id)))
    }

    fn proposed_ids(&self) -> HashSet<String> {
        let pool = self.0.pool.borrow();
        pool.proposals().flat_map(|it| it.built.plan.ids()).map(str::to_owned).collect()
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
        let proposed = self.proposed_ids();
        let is_owed = |id: &String| -> Result<bool, WalletError> {
            Ok(is_other(id)
                && !proposed.contains(id)
                && !(self.is_id_taken(id)?
                    || self.is_batch_stopped(id)?
                    || self.is_being_cancelled(id)?))
        };
        let (mut left, runs) = (funds, self.0.orders.due_batches.all());
        let running = BTreeMap::from_iter(runs.iter().flat_map(|it| it.iter().cloned()));
        for (id, total) in &running {
            if is_owed(id)? {
                left.0 = left.0.saturating_sub(total.0);
            }
        }
        for (id, total) in self.read(Books::waiting_totals)? {
            if !running.contains_key(&id) && is_owed(&id)? {
                // One that the wallet cannot afford will be refused.
                left.0 = left.0.checked_sub(total).unwrap_or(left.0);
            }
        }
        Ok((needed > left).then_some(Objection::Promised { needed, left }))
    }
}
