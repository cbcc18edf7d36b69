//! Whether the wallet can afford some batches, beside other runs and the orders that wait.

use std::collections::BTreeMap;

use thistle_books::payout::{Batch, Key};
use thistle_money::Amount;
use thistle_payout_rules::Objection;

use super::Payouts;
use crate::context::Result;

impl Payouts {
    /// What the batches need, but for those that are proposed: the funds are without their coins.
    pub(super) fn needed_for(&self, dues: &[(String, Amount)]) -> Amount {
        let proposed = self.dispatcher.proposed_ids();
        let dues = dues.iter().filter(|(id, _)| !proposed.contains(id));
        Amount(dues.fold(0, |sum, (_, total)| total.0.saturating_add(sum)))
    }

    /// Why it cannot pay what this payout has `needed`.
    pub(super) fn lack_for(&self, payout: Key, needed: Amount) -> Result<Option<Objection>> {
        let (funds, frozen) = (self.dispatcher.funds(), self.dispatcher.balance().frozen);
        if needed > funds {
            return Ok(Some(match frozen {
                Amount::ZERO => Objection::Insufficient { needed, funds },
                _ => Objection::Frozen { needed, funds, frozen },
            }));
        }
        let (mut left, proposed, runs) = (funds, self.dispatcher.proposed_ids(), self.dues.all());
        for (id, total) in BTreeMap::from_iter(runs.iter().flat_map(|it| it.iter().cloned())) {
            if Batch::of(&id).is_some_and(|it| it.payout != payout)
                && !(proposed.contains(&id)
                    || self.is_id_taken(&id)?
                    || self.is_batch_stopped(&id)?)
            {
                left.0 = left.0.saturating_sub(total.0);
            }
        }
        for claim in self.orders.claims(funds.0.saturating_sub(self.owed_by_payouts()?.0))? {
            // One that the wallet cannot afford will be refused.
            left.0 = left.0.checked_sub(claim).unwrap_or(left.0);
        }
        Ok((needed > left).then_some(Objection::Promised { needed, left }))
    }
}
