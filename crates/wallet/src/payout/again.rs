//! Asking again for a payout that was stopped, by a request that may have been long on its way.
//!
//! A command follows the stops that its copy had heard of when it began. Nothing shows when a request
//! began, so it names the stops that it follows, as a payment does. It names each by itself, so that
//! its repeats go on working while its batches are paid one by one.

use borsh::BorshSerialize;

use super::booking::Payout;
use super::plan::Plan;
use crate::WalletError;

const TAG_BYTES: usize = 6;

impl Payout<'_> {
    /// Has the run ask past the cancel and the refusals that [this name](Payout::last_refusal) stands for.
    #[must_use]
    pub fn after_refusal(mut self, name: &str) -> Self {
        self.followed.extend(name.split('-').map(str::to_owned));
        self
    }

    /// The name of the payout's last cancel and of its batches' last refusals, as this copy knows them.
    /// `None` if it has had none, or can never be finished.
    pub fn last_refusal(&self) -> Result<Option<String>, WalletError> {
        let past = self.past()?;
        let plan = Plan::new(&self.file, &past);
        let cancels = self.wallet.read(|books| books.standing(&plan.payout))?.cancels;
        let mut tags = Vec::from_iter((cancels > 0).then(|| self.tag(&(&plan.payout, cancels))));
        for batch in plan.unpaid() {
            tags.extend(self.wallet.last_refusal(&batch.booking.id)?.map(|it| self.tag(&it)));
        }
        Ok((!tags.is_empty() && !plan.is_taken_over(&past)).then(|| tags.join("-")))
    }

    pub(super) fn follows(&self, stop: &impl BorshSerialize) -> bool {
        self.followed.contains(&self.tag(stop))
    }

    fn tag(&self, stop: &impl BorshSerialize) -> String {
        hex::encode(&self.wallet.0.keys.view.derive("thistle/payout-stop", stop).0[..TAG_BYTES])
    }
}
