//! What became of each row.

use std::collections::hash_map::Entry;
use std::collections::{BTreeSet, HashMap, HashSet};
use std::time::Duration;

use futures_util::{StreamExt, stream};
use thistle_books::log::Plain;
use thistle_books::payout::{Batch, State, key_of};
use thistle_books::{Direction, SendError, WalletError};
use thistle_money::OneTimeKey;
use thistle_payout_rules::{self as rules, Objection, Plan, Request, Row};

use super::booking::{Aim, Booked, Edits, Payout, PayoutError};
use super::past::Known;
use crate::context::{Finality, Result, finality};
use crate::orders::OrderState;

pub(super) const READS_IN_FLIGHT: usize = 512;

/// What is known of a row.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Status {
    /// No payment has it.
    Unpaid,
    /// It may yet go through, or its recipient has not been told.
    Unknown,
    /// By this run.
    Paid,
    /// By an earlier run, or by another copy.
    AlreadyPaid,
    /// Paid by an earlier release, and waiting for its recipient to sync.
    Uncollected,
    /// The payment is final.
    Collected,
    /// Not yet paid, but too far to be cancelled or amended. Only a run that pays nothing says so.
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
    /// The request that its item has, even if the file has only a bare address.
    pub request: Option<Request>,
}

/// The results of a run.
#[derive(Clone, Debug, Default)]
pub struct Results {
    /// In the order of their lines.
    pub rows: Vec<RowResult>,
    /// With no file: the payout's own row for each of those.
    pub listing: Vec<Row>,
    /// With no file: how many more rows it has, of which an earlier release kept only hashes.
    pub unlisted: usize,
    /// The payout's version, if they show all of it paid.
    paid_at: Option<u32>,
    /// How many rows are saved, and unknown only because their recipients have not been told.
    pub(super) untold: usize,
    pub(super) has_burnt: bool,
}

impl Results {
    /// Whether they show a row that an amendment must keep.
    pub fn has_spent(&self) -> bool {
        self.rows.iter().any(|row| row.status.is_paid() || row.status == Status::Committed)
    }

    /// Whether every row is paid, and the unlisted ones too.
    pub fn are_all_paid(&self) -> bool {
        self.paid_at.is_some()
    }
}

/// What a run would do, as far as this copy knows.
pub struct Rehearsal {
    /// An unpaid row of an open payout is unknown, since any copy may be paying it.
    pub results: Results,
    /// How it would change the payout.
    pub edits: Edits,
    /// Why the balance does not cover the unpaid rows.
    pub lack: Option<Objection>,
    /// Why the payout cannot go on, although its rows are listed.
    pub obstacle: Option<Objection>,
}

impl<'a> Payout<'a> {
    /// Checks the file and lists its rows, without the network.
    pub fn rehearse(&self, aim: Aim) -> Result<Rehearsal, PayoutError> {
        if let Some(results) = self.list_old_file(Status::Committed)? {
            return Ok(Rehearsal { results, edits: Edits::default(), lack: None, obstacle: None });
        }
        let (payouts, payout) = (&self.payouts, self.payouts.standing(&self.name)?);
        let (plan, obstacle) = match self.check(aim) {
            // An amendment is made from this list.
            Err(PayoutError::Refused(objection)) if aim != Aim::Amend => match self.compare() {
                Ok(plan) => (plan, Some(objection)),
                Err(_) => return Err(objection.into()),
            },
            checked => (checked?, None),
        };
        let is_open = |_| payout.held_since.is_none();
        let lines = self.lines(&payout, &plan)?;
        let mut results = self.list(&lines, Status::Committed, is_open, &HashSet::new())?;
        let is_unlogged = payouts.read(|books| books.old_doubts())?.is_unlogged;
        let status = if is_unlogged { Status::Unknown } else { Status::Unpaid };
        let new =
            |row: &&Row| RowResult { line: row.line, status, key: None, request: row.request };
        results.rows.extend(plan.adds.iter().map(new));
        results.rows.sort_by_key(|row| row.line);
        results.paid_at = results.paid_at.filter(|_| plan.adds.is_empty());
        let needed = payouts.needed_for(&self.dues(&payout, &plan)?);
        // A rescued store pays nothing, and its owner needs the list.
        let would_pay = aim == Aim::Pay && !payouts.is_rescued();
        let lack = if would_pay { payouts.lack_for(key_of(&self.name), needed)? } else { None };
        Ok(Rehearsal { results, edits: self.edits(&payout, &plan)?, lack, obstacle })
    }

    /// Matches the file with a payout that exists, and judges nothing.
    fn compare(&self) -> Result<Plan<'a>, PayoutError> {
        match &self.file {
            _ if self.payouts.standing(&self.name)?.born.is_none() => {
                Err(Objection::Unknown(self.name.clone()).into())
            }
            Some(file) => Ok(rules::compare(
                &Known::new(&self.payouts, &self.name, Aim::Pay)?,
                &self.name,
                file,
            )?),
            None => Ok(Plan::default()),
        }
    }

    /// Each row as this copy knows it now, for a run that pays nothing.
    pub fn results(&self, booked: &Booked) -> Result<Results, WalletError> {
        self.list(&booked.lines, Status::Committed, |_| !booked.is_held, &HashSet::new())
    }

    /// Which rows are paid, and which of those are collected. It begins no payment. A
    /// row is unknown if no answer has come within `patience` of the one before.
    pub async fn status(
        &mut self,
        patience: impl Fn() -> Duration,
    ) -> Result<Results, PayoutError> {
        let payouts = self.payouts.me();
        let is_settled = match payouts.in_time(patience(), self.learn()).await? {
            Ok(()) => true,
            Err(WalletError::Undecided) => false,
            Err(error) => return Err(error.into()),
        };
        if let Some(mut results) = self.list_old_file(Status::Unknown)? {
            return Ok(self
                .ask_after_collection(&mut results, patience)
                .await
                .map(|()| results)?);
        }
        let has_doubts = !is_settled || payouts.read(|books| books.old_doubts())?.are_any();
        let plan = match (self.compare(), &self.file) {
            (Err(PayoutError::Refused(Objection::Unknown(_))), Some(file)) if has_doubts => {
                let (status, key) = (Status::Unknown, None);
                let rows = file.rows().iter().map(|(_, it)| (it.line, it.request));
                let mut rows = Vec::from_iter(rows.map(|(line, request)| RowResult {
                    line,
                    status,
                    key,
                    request,
                }));
                rows.sort_by_key(|row| row.line);
                return Ok(Results { rows, ..Results::default() });
            }
            (plan, _) => plan?,
        };
        let lines = self.lines(&payouts.standing(&self.name)?, &plan)?;
        if !payouts.is_watch_only() {
            self.finish_batches(&patience).await?;
        }
        let mut results = self.list(&lines, Status::Unknown, |_| !is_settled, &HashSet::new())?;
        self.ask_after_collection(&mut results, patience).await?;
        Ok(results)
    }

    async fn ask_after_collection(
        &self,
        results: &mut Results,
        patience: impl Fn() -> Duration,
    ) -> Result<()> {
        let (payouts, client) = (&self.payouts, self.payouts.client());
        let ask = async |key| (key, finality(&client, key).await);
        let old = self.keys_to_collect(results)?;
        let mut asks = stream::iter(old.iter().copied()).map(ask).buffer_unordered(READS_IN_FLIGHT);
        let (mut answers, mut since) = (HashMap::new(), (payouts.now(), patience()));
        while let Some(left) = since.1.checked_sub(payouts.since(since.0))
            && let Some(Some((key, answer))) = client.timeout(left, asks.next()).await
        {
            if answer != Finality::Unknown {
                answers.insert(key, answer);
                since = (payouts.now(), patience());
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
        Ok(())
    }

    /// The rows' keys that an earlier release has paid. Any other row is final as soon as it is paid.
    fn keys_to_collect(&self, results: &Results) -> Result<BTreeSet<OneTimeKey>> {
        let (mut keys, mut is_old) = (BTreeSet::new(), HashMap::new());
        for key in results.rows.iter().filter_map(|row| row.key) {
            let sent = self.payouts.read(|books| {
                books.sequence_of(Direction::Out, &key)?.map(|it| books.posting(it)).transpose()
            })?;
            // A proof takes several curve multiplications, and one speaks for its whole transaction.
            let is_old = match is_old.entry(sent.map(|posting| posting.output.source)) {
                Entry::Occupied(known) => *known.get(),
                Entry::Vacant(new) => *new.insert(
                    self.payouts.transfers.prove(&key)?.is_none_or(|it| it.needs_collection()),
                ),
            };
            keys.extend(is_old.then_some(key));
        }
        Ok(keys)
    }

    /// Notes that the user has been shown these results. Until they have seen all rows paid, the guard
    /// assumes that they may take a paid one for unpaid.
    pub fn note_reported(&self, results: &Results) -> Result<(), WalletError> {
        let payouts = &self.payouts;
        if let Some(version) = results.paid_at
            && payouts.is_upgraded()?
            && !payouts.standing(&self.name)?.is_reported
        {
            let reported = Plain::Reported { payout: self.name.clone(), version };
            payouts.change(|books| books.log_later(reported))?;
        }
        Ok(())
    }

    /// The results of these items, by their lines. One whose intent is not final has the status `committed`.
    /// `is_in_doubt` says which unpaid ones are unknown, and `new` has the batches that this run has paid.
    pub(super) fn list(
        &self,
        lines: &[(u32, u64)],
        committed: Status,
        is_in_doubt: impl Fn(u32) -> bool,
        new: &HashSet<String>,
    ) -> Result<Results> {
        let (payouts, payout) = (&self.payouts, self.payouts.standing(&self.name)?);
        let items = payouts.read_items(|books| books.items(payout.number))?;
        let (mut results, mut batches, mut are_paid) = (Results::default(), HashMap::new(), true);
        // A watch-only copy may know from its spends that an open intent counts.
        let transfers = payouts.transfers.all();
        let open = transfers.iter().flat_map(|it| it.built.plan.ids()).filter_map(Batch::of);
        let open = Vec::from_iter(open.filter(|it| it.payout == key_of(&self.name)));
        let is_in_doubt =
            |number| is_in_doubt(number) || open.iter().any(|it| it.items.contains(&number));
        for (number, line) in lines.iter().copied() {
            let item = &items[number as usize];
            let (status, key) = match &item.state {
                State::Unpaid if is_in_doubt(number) => (Status::Unknown, None),
                State::Unpaid | State::Dropped => (Status::Unpaid, None),
                State::Taken { batch, position, .. } => {
                    let (status, keys) = match batches.entry(batch) {
                        Entry::Occupied(known) => known.into_mut(),
                        Entry::Vacant(unknown) => {
                            unknown.insert(self.fate_of(batch, committed, new)?)
                        }
                    };
                    results.has_burnt |= *status == Status::Unpaid;
                    let key = keys.get(*position as usize);
                    results.untold += usize::from(key == Some(&None));
                    (
                        if key == Some(&None) { Status::Unknown } else { *status },
                        key.copied().flatten(),
                    )
                }
            };
            are_paid &= status.is_paid();
            match (&self.file, &item.terms) {
                (None, None) => results.unlisted += 1,
                (file, terms) => {
                    let request = terms.as_ref().and_then(|it| it.request);
                    results.rows.push(RowResult { line, status, key, request });
                    let own = terms.iter().filter(|_| file.is_none());
                    results.listing.extend(own.map(|it| it.row(line, payouts.keys.network)));
                }
            }
        }
        results.rows.sort_by_key(|row| row.line);
        // An amendment may have added rows since the lines were matched.
        let is_whole = payout.unpaid == 0 && payout.born.is_some();
        results.paid_at = (are_paid && is_whole).then_some(payout.version);
        Ok(results)
    }

    /// The status of a decided batch. If it is saved, also the key of each recipient who has been told.
    pub(super) fn fate_of(
        &self,
        batch: &str,
        committed: Status,
        new: &HashSet<String>,
    ) -> Result<(Status, Vec<Option<OneTimeKey>>)> {
        let paid = if new.contains(batch) { Status::Paid } else { Status::AlreadyPaid };
        if let Some((_, keys)) = self.payouts.orders.saved_order(batch)? {
            return Ok((paid, keys));
        }
        let status = match self.payouts.orders.order(batch)? {
            OrderState::Refused(SendError::Burnt) => Status::Unpaid,
            OrderState::UnderWay(_) => committed,
            // An earlier release may have paid it, in a slot that has not answered.
            _ if !self.payouts.read(|books| books.has_batch_paid(batch))? => Status::Unknown,
            // An earlier release has archived its rows, and no receipt.
            _ => paid,
        };
        Ok((status, Vec::new()))
    }
}
