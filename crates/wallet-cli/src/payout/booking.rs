//! All that comes before a run's first payment. A sync finishes the orders that this copy has under
//! way, so a copy that has any checks the file first, and stops those that must not go on.

use std::collections::{BTreeSet, HashSet};

use anyhow::{Context, Result, ensure};
use futures_util::future::try_join_all;
use futures_util::{StreamExt, stream};
use thistle_program::output::notice;
use thistle_wallet::{Deed, IdUse, OrderState, RegisterEnd, Wallet, WalletError};

use super::plan::Plan;
use super::register::{self, Digest, Name, Past};
use super::{READS_IN_FLIGHT, Run, repeats, results};

/// What a run has done on its way to a plan.
#[derive(Default)]
struct Progress {
    has_synced: bool,
    /// The ids that it has closed, each with whether it had paid first.
    closed: Vec<(String, bool)>,
    /// Those that it meant to close, and whose end a stalled cell hides. No page records a guess.
    veiled: Vec<String>,
}

impl<'a> Run<'a> {
    /// Makes a plan that is safe and affordable, and has it in the register. An error says what became
    /// of the orders that were under way.
    pub(super) fn book(&mut self) -> Result<Plan<'a>> {
        let under_way = self.under_way()?;
        let mut progress = Progress::default();
        let error = match self.try_to_book(&under_way, &mut progress) {
            Ok(plan) => return Ok(plan),
            Err(error) => error,
        };
        // The ids stay closed, and a later takeover asks again if this record fails.
        let _ = self.record_takeover(&progress.closed);
        let (mut paid, mut woken) = (0, 0);
        for id in &under_way {
            match self.session.wallet.order(id) {
                Ok(OrderState::Paid(receipt)) => paid += receipt.outputs.len(),
                Ok(OrderState::Refused(_)) => {}
                _ => woken += usize::from(progress.has_synced),
            }
        }
        Err(error.context(match (paid, woken) {
            (0, 0) => "nothing new was paid".to_owned(),
            (_, 0) => format!("this run began no payment, but {paid} that were under way are now paid"),
            _ => format!(
                "this run began no payment, but {paid} that were under way are now paid, and more may be"
            ),
        }))
    }

    fn try_to_book(
        &mut self,
        under_way: &BTreeSet<String>,
        progress: &mut Progress,
    ) -> Result<Plan<'a>> {
        let (mut may_sync, mut paid) = (under_way.is_empty(), Vec::new());
        loop {
            progress.has_synced |= may_sync;
            let mut past = self.learn_past(may_sync)?;
            paid.iter().cloned().for_each(|id| past.add_unreported(id));
            progress.closed.iter().for_each(|fate| past.add_fate(fate.clone()));
            progress.veiled.iter().for_each(|id| past.add_veiled(id.clone()));
            // Only the history has the rows that 0.2.0 was paying.
            let is_unseen = |id: &String| {
                past.unreported.contains(id) && past.bookings.iter().all(|it| it.id != *id)
            };
            ensure!(
                !(may_sync && under_way.iter().any(is_unseen)),
                "a payment of an earlier payout has yet to finish; run `sync`, and then this again"
            );
            let plan = Plan::new(&self.file, &past);
            let mut rivals = self.check(&plan, &past).or_else(|_| {
                self.find_cancelled(&mut past)?;
                self.check(&plan, &past)
            })?;
            rivals.extend(self.foreign_marker().and_then(|marker| marker.id_to_close(&past)));
            let unpaid = plan.batches.iter().filter(|batch| !batch.is_paid);
            let needed = results::total(unpaid.clone());
            let is_short = needed > self.session.wallet.funds();
            // Before the sync, the rivals' own orders may hold the money that seems to be lacking.
            if !rivals.is_empty() && (!is_short || !may_sync) {
                self.take_over(rivals, &past, progress)?;
                continue;
            }
            let booked = unpaid.filter(|it| it.place.is_some()).map(|it| it.booking.id.clone());
            // So may ours, here or in another copy.
            let mut doubtful: BTreeSet<_> = booked.filter(|_| is_short).collect();
            if !may_sync {
                doubtful.retain(|id| under_way.contains(id));
                doubtful.extend(self.unwanted(&plan, under_way));
            }
            let known = paid.len();
            paid.extend(self.refuse(doubtful)?);
            if !std::mem::replace(&mut may_sync, true) || paid.len() > known {
                continue;
            }
            let funds = self.session.wallet.funds();
            ensure!(
                needed <= funds,
                "the unpaid rows need {needed} tokens, but the wallet has {funds}; add funds and \
                 run it again"
            );
            let at_hand = self.ask(async |wallet| wallet.await_change(needed).await)?;
            ensure!(
                needed <= at_hand,
                "the unpaid rows need {needed} tokens, but only {at_hand} are spendable until an \
                 earlier payment ends; add funds, or run it again later"
            );
            let mut pages = register::takeover_pages(&progress.closed)?;
            pages.extend(register::pages(&plan.to_register(&past))?);
            if !rivals.is_empty() {
                continue;
            }
            self.take_name(&plan, &past)?;
            if self.register(past.end, pages)? {
                self.heed_cancel(&plan)?;
                return Ok(plan);
            }
        }
    }

    /// Before any row is booked, the name's own slots say whether this is its only file. A copy that
    /// lacks the booking learns it there.
    fn take_name(&mut self, plan: &Plan, past: &Past) -> Result<()> {
        let (Name::Given(name), true) = (&plan.payout, plan.has_new_rows()) else { return Ok(()) };
        let digest = self.file.digest;
        let mut deed = match plan.extends_another(&self.file) {
            true => Deed::Contested,
            false => self.ask(async |wallet| wallet.claim_name(name, digest).await)?,
        };
        if deed == Deed::Contested {
            repeats::ensure_name_may_be_shared(plan, past)?;
            deed = self.ask(async |wallet| wallet.share_name(name).await)?;
        }
        ensure!(
            deed == Deed::Granted,
            "stalled cells hold the record of whether --id {name:?} has been used. {}",
            repeats::WITHOUT_THE_NAME
        );
        Ok(())
    }

    /// A `cancel` of the payout's name stops that name as an id, and then the batches that it finds
    /// booked. A run books, and then looks at the name, so one of the two sees the other. If the name
    /// may be cancelled, this refuses each batch that had no refusal when the run began. It
    /// awaits no verdict, so a stalled batch holds up no other.
    fn heed_cancel(&mut self, plan: &Plan) -> Result<()> {
        let Name::Given(name) = &plan.payout else { return Ok(()) };
        let mut ids = Vec::new();
        for id in plan.batches.iter().filter(|it| !it.is_paid).map(|it| &it.booking.id) {
            if self.session.wallet.last_refusal_before(id, self.began_unix_ms)?.is_none() {
                ids.push(id.clone());
            }
        }
        self.ask(async |wallet| {
            if !ids.is_empty() && !matches!(wallet.may_be_cancelled(name).await, Ok(false)) {
                ids.into_iter().try_for_each(|id| wallet.begin_refusal(id))?;
                wallet.durable().await?;
            }
            Ok(())
        })
    }

    /// Asks which unfinished payouts were cancelled, so that no refusal advises finishing one.
    fn find_cancelled(&mut self, past: &mut Past) -> Result<()> {
        let wallet = self.session.wallet.clone();
        let open = past.bookings.iter().filter(|it| past.is_open(&it.id));
        let names: HashSet<_> = open.map(|it| it.payout.clone()).collect();
        let cancelled = self.ask_each(names.into_iter(), async |name| {
            let Name::Given(name) = name else { return None };
            wallet.may_be_cancelled(name).await.ok()?.then_some(())
        })?;
        past.cancelled = cancelled.into_keys().collect();
        Ok(())
    }

    /// The ids of this copy's orders that a sync would finish.
    pub(super) fn under_way(&self) -> Result<BTreeSet<String>> {
        Ok(self.session.wallet.orders()?.into_iter().map(|order| order.id).collect())
    }

    /// With `--ignore-unfinished`, the batches that other payouts have under way here. That the archive
    /// shows one as paid does not mean that a run has reported it: any copy's sync writes that record.
    fn unwanted(&self, plan: &Plan, under_way: &BTreeSet<String>) -> Vec<String> {
        let ours: HashSet<_> = plan.batches.iter().map(|batch| &batch.booking.id).collect();
        let others =
            under_way.iter().filter(|id| Digest::in_id(id).is_some() && !ours.contains(id));
        others.filter(|_| self.args.leave.ignore_unfinished).cloned().collect()
    }

    /// Closes the ids for good, so that not even a run that is paused elsewhere can pay them. One in a
    /// stalled cell is closed when that reopens, unless it has paid by then.
    fn take_over(
        &mut self,
        ids: BTreeSet<String>,
        past: &Past,
        progress: &mut Progress,
    ) -> Result<()> {
        let paid = self.ask(async |wallet| {
            let close = async |id: &String| {
                wallet.unless_id_stalled(id, wallet.close_id(id.clone())).await.transpose()
            };
            let paid = try_join_all(ids.iter().map(close)).await?;
            wallet.durable().await.map(|()| paid)
        })?;
        let mut fates = Vec::new();
        for (id, is_paid) in ids.into_iter().zip(paid) {
            if is_paid.is_none() {
                notice!(
                    "The batch {id:?} is in a stalled cell. This copy ends it when that reopens, unless \
                     it has paid by then, so its rows count as paid."
                );
            }
            match is_paid.filter(|is_paid| !(*is_paid && past.may_hide_report(&id))) {
                Some(is_paid) => fates.push((id, is_paid)),
                None => progress.veiled.push(id),
            }
        }
        let closed: HashSet<_> = fates.iter().filter(|it| !it.1).map(|it| &it.0).collect();
        let ended = past.bookings.iter().filter(|it| closed.contains(&it.id));
        for payout in ended.clone().map(|it| &it.payout).collect::<HashSet<_>>() {
            let rows: usize =
                ended.clone().filter(|it| it.payout == *payout).map(|it| it.rows.len()).sum();
            notice!("Took over from {payout}, which will never pay its {rows} unpaid rows.");
        }
        progress.closed.extend(fates);
        Ok(())
    }

    fn record_takeover(&mut self, fates: &[(String, bool)]) -> Result<()> {
        while !self.register(self.session.wallet.register()?.1, register::takeover_pages(fates)?)? {
        }
        Ok(())
    }

    /// Stops the ids until they are asked for again, and returns those that are known to have paid.
    fn refuse(&mut self, ids: BTreeSet<String>) -> Result<Vec<String>> {
        let follow = |id: String| Ok((self.followed_refusal(&id)?, id));
        let mut ids = ids.into_iter().map(follow).collect::<Result<Vec<_>>>()?;
        let paid = self.ask(async |wallet| {
            let stops = ids.iter_mut().map(async |(refusal, id)| {
                let stop = wallet.is_paid_after(id, refusal);
                wallet.unless_id_stalled(id, stop).await.unwrap_or(Ok(false))
            });
            try_join_all(stops).await
        })?;
        self.own_refusals.extend(ids.iter().cloned().map(|(refusal, id)| (id, refusal)));
        Ok(ids
            .into_iter()
            .zip(paid)
            .filter_map(|((_, id), is_paid)| is_paid.then_some(id))
            .collect())
    }

    /// Adds the pages, unless another copy has added one since `end`.
    fn register(&mut self, mut end: RegisterEnd, pages: Vec<Vec<u8>>) -> Result<bool> {
        for page in pages {
            match self.ask(async |wallet| wallet.extend_register(end, page).await)? {
                Some(new_end) => end = new_end,
                None => return Ok(false),
            }
        }
        Ok(true)
    }

    /// What every copy of the wallet has booked and paid. Without a sync it wakes no order.
    pub(super) fn learn_past(&mut self, may_sync: bool) -> Result<Past> {
        if may_sync {
            self.session.sync(self.args.patience.for_sync())?;
            ensure!(
                !self.session.wallet.is_restoring(),
                "this wallet has not found all its past payments yet; run `sync` until it has"
            );
        } else {
            self.ask(async |wallet| match wallet.read_archive().await {
                Err(WalletError::UnreadPages) => Ok(()),
                read => read,
            })?;
        }
        let (wallet, mut past) = (self.session.wallet.clone(), self.load_past()?);
        // A takeover finds this out as it closes them, and records it.
        if !may_sync && !self.args.leave.ignore_unfinished {
            self.find_unarchived(&mut past)?;
        }
        if past.untold.is_empty() {
            return Ok(past);
        }
        let booked: HashSet<String> = past.bookings.iter().map(|it| it.id.clone()).collect();
        let mut unbooked = self.file.first_bookings();
        unbooked.retain(|booking| !booked.contains(&booking.id));
        let ids = booked.iter().chain(unbooked.iter().map(|booking| &booking.id));
        let ids = ids.filter(|id| past.is_open(id) || past.unreported.contains(*id));
        let peek = async |id: &String| Some((id.clone(), wallet.untold_payer_of(id).await.ok()??));
        // An id that does not answer counts as unpaid, which pays nothing twice.
        let peeks = stream::iter(ids).map(peek).buffer_unordered(READS_IN_FLIGHT);
        let payers: Vec<_> = self.session.block_on(peeks.collect())?;
        for (id, transaction) in payers.into_iter().flatten() {
            past.untold.remove(&transaction);
            past.add_unreported(id);
        }
        unbooked.retain(|booking| past.paid.contains(&booking.id));
        unbooked.into_iter().for_each(|booking| past.add_unregistered(booking));
        Ok(past)
    }

    /// Asks the open ids whether they have paid, which otherwise only a sync would show.
    fn find_unarchived(&mut self, past: &mut Past) -> Result<()> {
        let wallet = self.session.wallet.clone();
        let open = past.bookings.iter().map(|it| it.id.clone()).filter(|id| past.is_open(id));
        let paid = self.ask_each(open, async |id| {
            // Unlike the second look, the first gives up on silent nodes.
            let is_paid = wallet.may_be_paid(id).await.ok()?
                && matches!(wallet.id_use(id).await, Ok(IdUse::Paid(_)));
            is_paid.then_some(())
        })?;
        paid.into_keys().for_each(|id| past.add_unreported(id));
        Ok(())
    }

    /// Waits for an answer that is needed before anything is paid.
    fn ask<T>(
        &mut self,
        question: impl AsyncFnOnce(Wallet) -> Result<T, WalletError>,
    ) -> Result<T> {
        let (wallet, client) = (self.session.wallet.clone(), self.session.client());
        let asked = client.timeout(self.patience(), question(wallet));
        let answer = self.session.block_on(asked)?;
        Ok(answer.context("too few nodes answered in time")??)
    }
}
