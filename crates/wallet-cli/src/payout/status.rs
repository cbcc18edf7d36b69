//! `payout --status`: which rows are paid, and which of those are collected.

use anyhow::{Result, ensure};
use thistle_wallet::{Finality, IdUse, finality};

use super::Run;
use super::plan::{Batch, Plan};
use super::results::{Outcome, Results, Status};

impl Run<'_> {
    pub(super) fn show_status(mut self, results: &Results) -> Result<()> {
        let may_sync = self.under_way()?.is_empty();
        let past = self.learn_past(may_sync)?;
        let plan = Plan::new(&self.file, &past);
        let is_whole = past.after_gaps.is_none();
        let is_booked = |it: &Batch| it.place.is_some() && it.present().next().is_some();
        ensure!(
            !is_whole
                || past.marked == Some(self.file.digest)
                || plan.batches.iter().any(is_booked),
            "no row of this file is part of {}; give the file and the --id that were paid",
            plan.payout
        );
        let mut outcomes = self.outcomes(plan)?;
        if may_sync {
            // Repeating an id that has paid only fetches its receipt. Without one, its rows are unknown.
            self.send(&mut outcomes, |it| it.batch.is_paid)?;
        }
        // The books may be behind, but each id's slot is not.
        let (wallet, client) = (self.session.wallet.clone(), self.session.client());
        let is_open = |it: &Outcome| {
            matches!(it.status, Status::Unpaid) && !past.closed.contains(&it.batch.booking.id)
        };
        let ids = outcomes.iter().filter(|it| is_open(it)).map(|it| it.batch.booking.id.clone());
        let uses = self.ask_each(ids, async |id| wallet.id_use(id).await.ok())?;
        for outcome in outcomes.iter_mut().filter(|it| is_open(it)) {
            let is_unused =
                matches!(uses.get(&outcome.batch.booking.id), Some(IdUse::Unpaid | IdUse::Closed));
            if !is_unused || !is_whole {
                outcome.status = Status::Unknown;
            }
        }
        let answers = self.ask_each(outcomes.iter().flat_map(Outcome::keys), async |key| {
            let answer = finality(&client, *key).await;
            (answer != Finality::Unknown).then_some(answer != Finality::NotYet)
        })?;
        if may_sync {
            // Copies that cannot sign learn only there whom the recalled batches paid.
            self.session.try_to_archive()?;
        }
        results.report_collection(&outcomes, &answers)
    }
}
