//! What a cancel finds of the payouts of earlier releases.

use std::collections::BTreeSet;

use futures_util::future::try_join_all;
use thistle_books::payout::old::Name;
use thistle_books::{Books, WalletError, is_derived};

use crate::context::Result;
use crate::payout::Payouts;
use crate::watching::Search;

/// What the items of a payout do not show.
pub(crate) struct OldFate {
    /// The batches of release 0.2.0 that have paid.
    pub paid: BTreeSet<String>,
    /// How many that waited here are stopped.
    pub stopped: usize,
    pub may_miss_batches: bool,
    pub has_nameless: bool,
    pub may_be_nameless: bool,
}

impl Payouts {
    pub(in crate::payout) async fn stop_old_payout(&self, name: &str) -> Result<OldFate> {
        // A derived id is a payment's own, and the way to cancel a batch whose booking is in a gap.
        let may_be_hidden = !is_derived(name);
        let is_surveyed = !may_be_hidden || self.survey_old_coins().await?;
        let booked = self.read(|books| books.standing(&Name::Given(name.to_owned())))?.batches;
        let mut unseen = self.read(Books::unseen_batches)?;
        unseen.retain(|id| booked.iter().any(|(own, _)| own == id));
        let is_silent = !self.see_old_slots(&unseen).await?.is_empty();
        let (batches, has_nameless) = self.stop_unbooked(name).await?;
        let mut paid = BTreeSet::new();
        for id in &batches {
            paid.extend(self.read(|books| books.has_batch_paid(id))?.then(|| id.clone()));
        }
        self.old.explain_old_joins().await?;
        let doubts = self.read(Books::old_doubts)?;
        Ok(OldFate {
            stopped: batches.len() - paid.len(),
            paid,
            may_miss_batches: is_silent || (may_be_hidden && doubts.unread > 0),
            has_nameless,
            may_be_nameless: may_be_hidden
                && (has_nameless || doubts.lost_plans > 0 || !is_surveyed),
        })
    }

    /// A batch that release 0.2.0 left in another folder shows only in its coins. So this has the log say of
    /// each coin that it is spent, or that no such batch may spend it. False if some coin stays in doubt.
    async fn survey_old_coins(&self) -> Result<bool> {
        if self.keys.is_new_seed {
            return Ok(true);
        }
        let survey = async {
            match self.watching.freshness().has_searched() {
                true => self.old.import_old().await?,
                false => Search::new(&self.watching).collect().await?,
            }
            // This folder's own drafts hold their coins.
            Ok(self.old.check_old_coins().await? || !self.orders.drafted_orders()?.is_empty())
        };
        let is_whole = match survey.await {
            Err(WalletError::Unavailable) => false,
            is_whole => is_whole?,
        };
        self.await_archive().await?;
        Ok(is_whole && !self.read(|books| Ok(books.frost.hides_a_doubt))?)
    }

    /// Stops the batches that release 0.2.0 left waiting here under the name. Returns those and its paid
    /// ones, and whether a payout of that release may have the name unseen.
    async fn stop_unbooked(&self, name: &str) -> Result<(BTreeSet<String>, bool)> {
        let network = self.keys.network;
        let waiting = self.drafted_batches()?;
        let files = self.read(|books| books.old_files(network, &[name.to_owned()], &waiting))?;
        let named = files.iter().filter(|it| it.payout.given() == Some(name));
        let ids: BTreeSet<_> =
            named.flat_map(|it| &it.batches).map(|(_, it)| it.id.clone()).collect();
        let stops = waiting.into_iter().filter_map(|it| it.id).filter(|id| ids.contains(id));
        try_join_all(stops.map(|id| self.orders.cancel(id))).await?;
        Ok((ids, files.iter().any(|it| it.is_nameless())))
    }
}
