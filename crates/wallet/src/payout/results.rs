//! What became of each row.

use std::collections::hash_map::Entry;
use std::collections::{BTreeSet, HashMap, HashSet};
use std::time::Duration;

use futures_util::{StreamExt, stream};
use thistle_crypto::Hash;
use thistle_money::OneTimeKey;

use super::booking::{Payout, PayoutError, READS_IN_FLIGHT, TakenOver};
use super::objection::Objection;
use super::past::Past;
use super::plan::{Batch, Plan, total};
use super::register::{Knowledge, Record};
use super::{edits, rules};
use crate::history::Direction;
use crate::payment::Order;
use crate::{Finality, OrderState, WalletError, finality, log};

/// What is known of a row.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Status {
    /// Not started, refused, or closed by a takeover.
    Unpaid,
    /// It may yet go through, or its recipient has not been told.
    Unknown,
    /// By this run.
    Paid,
    /// By an earlier run, or left waiting by one and paid since.
    AlreadyPaid,
    /// Paid by an earlier release, and waiting for its recipient to sync.
    Uncollected,
    /// The payment is final.
    Collected,
    /// Not yet paid, but a cancel came too late for it. Only a dry run says so.
    Committed,
}

impl Status {
    /// One word, for programs.
    pub fn name(self) -> &'static str {
        match self {
            Self::Unpaid => "unpaid",
            Self::Unknown => "unknown",
            Self::Paid => "paid",
            Self::AlreadyPaid => "already_paid",
            Self::Uncollected => "uncollected",
            Self::Collected => "collected",
            Self::Committed => "committed",
        }
    }

    /// Whether the money is saved, and its recipient can find it.
    pub fn is_paid(self) -> bool {
        !matches!(self, Self::Unpaid | Self::Unknown | Self::Committed)
    }
}

/// One row's result.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RowResult {
    /// The row's own.
    pub line: u64,
    /// What is known of it.
    pub status: Status,
    /// The key that it was paid to.
    pub key: Option<OneTimeKey>,
}

/// The results of a run.
#[derive(Clone, Debug, Default)]
pub struct Results {
    /// In the order of their lines.
    pub rows: Vec<RowResult>,
    /// The batches whose rows are all paid or committed.
    paid: Vec<String>,
    /// How many rows are saved, and unknown only because their recipients have not been told.
    pub(super) untold: usize,
}

impl Results {
    /// Whether they show a batch that a takeover must leave out.
    pub fn has_spent(&self) -> bool {
        !self.paid.is_empty()
    }
}

/// What a run would do, as far as this copy knows.
pub struct Rehearsal {
    /// A row that is booked, and not known to be paid, is unknown.
    pub results: Results,
    /// The payouts that it would end.
    pub takes_over: Vec<TakenOver>,
    /// Why the balance does not cover the rows that are not under way.
    pub lack: Option<Objection>,
    /// Why the payout cannot go on, although its rows are listed.
    pub obstacle: Option<Objection>,
}

/// What the network says of a file's rows.
pub struct Survey {
    /// A row that cannot be told from another of the payout is unknown.
    pub results: Results,
    /// How the file differs from the payout, if a run would refuse it for that.
    pub obstacle: Option<Objection>,
}

impl<'a> Payout<'a> {
    /// Checks the file and lists its rows, without the network.
    pub fn rehearse(&self) -> Result<Rehearsal, PayoutError> {
        let mut past = self.past()?;
        // Only the network can tell which ids those paid.
        past.lost_plans = 0;
        let is_unlogged = self.wallet.read(|books| books.old_doubts())?.is_unlogged;
        let plan = Plan::new(&self.file, &past);
        let is_begun = plan.batches.iter().any(|it| it.place.is_some());
        let (rivals, obstacle) = match rules::check(&self.file, &plan, &past, self.leave) {
            Err(taken_over @ Objection::TakenOver(_)) => (BTreeSet::new(), Some(taken_over)),
            // Only a takeover replaces a booked request, and that is made from this list.
            Err(stale @ (Objection::Expired { .. } | Objection::PaidRequests { .. }))
                if is_begun =>
            {
                (BTreeSet::new(), Some(stale))
            }
            checked => (checked?, None),
        };
        let is_in_doubt = |it: &Batch| match it.place {
            Some(_) => past.is_open(&it.booking.id),
            None => is_unlogged,
        };
        let mut results = self.results(&plan, &past, is_in_doubt, |_| false)?;
        self.show_committed(&plan, &past, &mut results)?;
        let needed = total(plan.unpaid().filter(|it| !self.waiting.contains(&it.booking.id)));
        let lack = self.wallet.lack_for(&plan, &rivals, needed)?;
        Ok(Rehearsal { results, takes_over: TakenOver::list(&past, &rivals), lack, obstacle })
    }

    /// A batch may wait for a stalled cell for ever. The others can be corrected once it is told from them.
    fn show_committed(
        &self,
        plan: &Plan,
        past: &Past,
        results: &mut Results,
    ) -> Result<(), WalletError> {
        let mut lines = HashSet::new();
        for batch in plan.batches.iter().filter(|it| it.is_paid && it.is_whole()) {
            let id = &batch.booking.id;
            let is_due = past.is_cancelled(&plan.payout) || !past.unreported.contains(id);
            if let Some(transfer) = self.wallet.transfer_of(id)?.filter(|_| is_due)
                && let Ok(ours) = Order::new(&batch.payment(), self.wallet.0.keys.network)
                && transfer
                    .built
                    .plan
                    .orders
                    .iter()
                    .any(|it| it.id == ours.id && it.digest() == ours.digest())
            {
                lines.extend(batch.present().map(|(_, row)| row.line));
                results.paid.push(id.clone());
            }
        }
        let rows = results.rows.iter_mut().filter(|row| row.status == Status::Unknown);
        rows.filter(|row| lines.contains(&row.line)).for_each(|row| row.status = Status::Committed);
        Ok(())
    }

    /// Which rows are paid, and which of those are collected. It begins no payment. A
    /// row is unknown if no answer has come within `patience` of the one before.
    pub async fn status(&mut self, patience: impl Fn() -> Duration) -> Result<Survey, PayoutError> {
        let wallet = self.wallet.clone();
        let is_settled = match wallet.client().timeout(patience(), self.learn()).await {
            Some(Ok(())) => true,
            Some(Err(WalletError::Undecided)) => false,
            Some(Err(error)) => return Err(error.into()),
            None => return Err(WalletError::Unavailable.into()),
        };
        let past = self.past()?;
        let plan = Plan::new(&self.file, &past);
        let is_booked = |it: &Batch| it.place.is_some() && it.present().next().is_some();
        let obstacle = edits::check(&self.file, &plan, &past).err();
        if !past.has_doubts && is_settled && !plan.batches.iter().any(is_booked) {
            return Err(obstacle.unwrap_or(Objection::NoRowBooked(plan.payout)).into());
        }
        if !wallet.is_watch_only() && self.wakes_nothing_else(&plan)? {
            // Repeating an id that has paid only gets its receipt.
            self.send(plan.batches.iter().filter(|it| it.is_paid), &patience, |_| ()).await?;
        }
        let is_in_doubt = |it: &Batch| !is_settled || (it.place.is_none() && past.has_doubts);
        let mut results = self.results(&plan, &past, is_in_doubt, |_| false)?;
        let client = wallet.client();
        let ask = async |key| (key, finality(&client, key).await);
        let old = self.keys_to_collect(&results)?;
        let mut asks = stream::iter(old.iter().copied()).map(ask).buffer_unordered(READS_IN_FLIGHT);
        let (mut answers, mut since) = (HashMap::new(), (wallet.now(), patience()));
        while let Some(left) = since.1.checked_sub(wallet.since(since.0))
            && let Some(Some((key, answer))) = client.timeout(left, asks.next()).await
        {
            if answer != Finality::Unknown {
                answers.insert(key, answer);
                since = (wallet.now(), patience());
            }
        }
        drop(asks);
        for row in results.rows.iter_mut().filter(|row| row.status.is_paid()) {
            row.status = match row.key.and_then(|key| answers.get(&key)) {
                Some(Finality::NotYet) => Status::Uncollected,
                Some(_) => Status::Collected,
                None if row.key.is_some_and(|key| !old.contains(&key)) => Status::Collected,
                None => Status::Unknown,
            };
        }
        if obstacle.is_some() {
            let doubtful = edits::doubtful_lines(&plan);
            for row in results.rows.iter_mut().filter(|row| doubtful.contains(&row.line)) {
                (row.status, row.key) = (Status::Unknown, None);
            }
        }
        Ok(Survey { results, obstacle })
    }

    /// The rows' keys that an earlier release has paid. Any other row is final as soon as it is paid.
    fn keys_to_collect(&self, results: &Results) -> Result<BTreeSet<OneTimeKey>, WalletError> {
        let (mut keys, mut is_old) = (BTreeSet::new(), HashMap::new());
        for key in results.rows.iter().filter_map(|row| row.key) {
            let sent = self.wallet.read(|books| {
                books.sequence_of(Direction::Out, &key)?.map(|it| books.posting(it)).transpose()
            })?;
            // A proof takes several curve multiplications, and one speaks for its whole transaction.
            let is_old = match is_old.entry(sent.map(|posting| posting.output.source)) {
                Entry::Occupied(known) => *known.get(),
                Entry::Vacant(new) => {
                    *new.insert(self.wallet.prove(&key)?.is_none_or(|it| it.needs_collection()))
                }
            };
            keys.extend(is_old.then_some(key));
        }
        Ok(keys)
    }

    /// Any request wakes all that the wallet has under way, even one that repeats a paid batch of the plan.
    pub(super) fn wakes_nothing_else(&self, plan: &Plan) -> Result<bool, WalletError> {
        let wallet = &self.wallet;
        let paid: HashSet<_> =
            plan.batches.iter().filter(|it| it.is_paid).map(|it| &it.booking.id).collect();
        let waiting = [wallet.unnamed_orders()?, wallet.orders()?].concat();
        Ok(wallet.read(|books| books.placed_orders())?.is_empty()
            && (wallet.is_awake() || waiting.iter().all(|it| paid.contains(&it.id))))
    }

    /// Notes that the user has been shown these results. Until then a takeover assumes that a paid row may
    /// be taken for unpaid. Other copies learn it from the log.
    pub fn note_reported(&self, results: &Results) -> Result<(), WalletError> {
        self.wallet.write(|books| {
            let mut ids = Vec::new();
            for id in &results.paid {
                if books.knowledge_of(id)? != Some(Knowledge::Reported) {
                    books.raise_knowledge(id, Knowledge::Reported)?;
                    ids.push(id.clone());
                }
            }
            if !ids.is_empty() {
                books.log_later(log::Record::Payout(Record::Reported(ids)));
            }
            Ok(())
        })
    }

    /// `is_in_doubt` says which batches are unknown although nothing here has started them.
    pub(super) fn results(
        &self,
        plan: &Plan,
        past: &Past,
        is_in_doubt: impl Fn(&Batch) -> bool,
        is_new: impl Fn(&Batch) -> bool,
    ) -> Result<Results, WalletError> {
        let mut results = Results::default();
        for batch in plan.batches.iter().filter(|it| it.present().next().is_some()) {
            let id = &batch.booking.id;
            let paid = if is_new(batch) { Status::Paid } else { Status::AlreadyPaid };
            let saved = self.wallet.saved_order(id)?;
            let status = match self.wallet.order(id)? {
                _ if saved.is_some() => Status::Unknown,
                _ if past.closed.contains(id) && !past.silent.contains(id) => Status::Unpaid,
                OrderState::UnderWay(_) => Status::Unknown,
                // An earlier release has archived its rows, and no receipt.
                _ if batch.is_paid && !past.unreported.contains(id) => Status::AlreadyPaid,
                _ if past.paid.contains(id) || is_in_doubt(batch) => Status::Unknown,
                _ => Status::Unpaid,
            };
            // Someone may have used the id for another payment.
            let ours = || Order::new(&batch.payment(), self.wallet.0.keys.network).ok();
            let is_ours = |digest: &Hash| {
                is_new(batch)
                    || !batch.is_whole()
                    || ours().is_some_and(|it| it.digest() == *digest)
            };
            let keys = saved.filter(|(digest, _)| is_ours(digest)).map(|(_, keys)| keys);
            let first = results.rows.len();
            for (position, row) in batch.rows.iter().enumerate() {
                let Some(row) = row else { continue };
                let key = keys.as_ref().and_then(|keys| *keys.get(position)?);
                results.untold += usize::from(keys.is_some() && key.is_none());
                let status = if key.is_some() { paid } else { status };
                results.rows.push(RowResult { line: row.line, status, key });
            }
            if results.rows[first..].iter().all(|row| row.status.is_paid()) {
                results.paid.push(id.clone());
            }
        }
        results.rows.sort_by_key(|row| row.line);
        Ok(results)
    }
}
