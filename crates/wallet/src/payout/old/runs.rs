//! What a run asks of earlier releases, and how it ties a file of release 0.2.0 to that file's batches.
//!
//! That release cut the sorted rows into batches, whose ids the file and its `--id` give again. A run logs
//! the bookings that it never made, and the fold adopts them like any.

use std::collections::{HashMap, HashSet};
use std::time::Duration;

use futures_util::{StreamExt, stream};
use thistle_books::log::Plain;
use thistle_books::payout::old::Booking;
use thistle_books::payout::{ROWS_PER_BATCH, State, old};
use thistle_books::{Payee, Payment, Recipient, WalletError};
use thistle_payout_rules::{Digest, Mark, Objection, Row};

use crate::context::Result;
use crate::payout::Payouts;
use crate::payout::booking::{Booked, Payout, PayoutError};
use crate::payout::results::{READS_IN_FLIGHT, Results, RowResult, Status};

/// Keeps a record far below the log's limit.
const BOOKINGS_PER_RECORD: usize = 100;

/// What one run has asked of earlier releases.
pub(crate) struct Looks {
    id: Option<String>,
    /// That of the file under the `id`, for a seed that an earlier release may have used.
    digest: Option<Digest>,
    /// The ids whose old slots have not answered.
    silent: HashSet<String>,
    waives: bool,
}

impl Looks {
    /// `id` is the one that the run was given.
    pub fn new(id: Option<&str>) -> Self {
        Self { id: id.map(str::to_owned), digest: None, silent: HashSet::new(), waives: false }
    }
}

/// A batch's id, and its rows.
type Cut<'r, 'a> = (String, &'r [(Mark, &'a Row)]);

impl<'a> Payout<'a> {
    /// [Waives](crate::Wallet::waive_old_doubts) the doubts that are known now, and again those that the run finds
    /// before it books.
    pub async fn waive_old_doubts(&mut self) -> Result<(), WalletError> {
        self.old.waives = true;
        self.payouts.old.waive_old_doubts().await?;
        self.payouts.waive_half_paid(&self.name).await
    }

    /// A file that an earlier release has booked belongs to that booking's payout, whatever its name.
    pub(in crate::payout) fn find_old_name(&mut self) -> Result<()> {
        let Some(file) = &self.file else { return Ok(()) };
        let digest = *self.old.digest.get_or_insert_with(|| file.digest(self.old.id.as_deref()));
        let found = self.payouts.read(|books| {
            let payout = books.payout_of_file(digest)?;
            payout.map(|it| books.name_of_old(&it, &digest.batch_id(0))).transpose()
        })?;
        self.name = found.unwrap_or_else(|| self.name.clone());
        Ok(())
    }

    /// It comes before each check.
    pub(in crate::payout) async fn ask_earlier_releases(&mut self) -> Result<()> {
        self.payouts.old.explain_old_joins().await?;
        if self.payouts.is_upgraded()? && !self.payouts.drafted_batches()?.is_empty() {
            self.payouts.old.settle_drafts().await?;
        }
        self.find_old_name()?;
        let mut ids = self.payouts.read(|books| books.unseen_batches())?;
        if self.payouts.standing(&self.name)?.born.is_none() || self.is_old_file()? {
            ids.extend(self.unbooked_cuts()?.into_iter().map(|(id, _)| id));
        }
        ids.retain(|id| !self.old.silent.contains(id));
        self.old.silent.extend(self.payouts.see_old_slots(&ids).await?);
        Ok(())
    }

    /// The batches that release 0.2.0 would have made of the file, but for those that are booked.
    fn unbooked_cuts(&self) -> Result<Vec<Cut<'_, 'a>>> {
        let (Some(file), Some(digest)) = (&self.file, self.old.digest) else {
            return Ok(Vec::new());
        };
        self.payouts.read(|books| {
            let mut cuts = Vec::new();
            // A later release may have cut only the rows that its payout lacked.
            let is_cut_otherwise = books.has_own_booking(digest)?;
            for (number, rows) in file.rows().chunks(ROWS_PER_BATCH).enumerate() {
                let id = digest.batch_id(number);
                if !books.import().is_needless
                    && books.payout_of(&id)?.is_none()
                    && (!is_cut_otherwise || books.has_batch_paid(&id)?)
                {
                    cuts.push((id, rows));
                }
            }
            Ok(cuts)
        })
    }

    /// Whether an earlier release has paid a part of this very file, or booked one.
    fn is_old_file(&self) -> Result<bool> {
        let (cuts, Some(digest)) = (self.unbooked_cuts()?, self.old.digest) else {
            return Ok(false);
        };
        self.payouts.read(|books| {
            let is_booked = !cuts.is_empty() && books.payout_of_file(digest)?.is_some();
            cuts.iter().try_fold(is_booked, |any, (id, _)| Ok(any || books.is_taken(id)?))
        })
    }

    fn has_draft(&self) -> Result<bool> {
        let mut ids = self.payouts.drafted_batches()?.into_iter().filter_map(|it| it.id);
        Ok(ids.any(|id| Digest::in_id(&id).is_some_and(|it| Some(it) == self.old.digest)))
    }

    /// Has the log take the next bookings that the file lacks, and says whether there were any.
    pub(in crate::payout) async fn book_old_file(&self) -> Result<bool, PayoutError> {
        let (payouts, mut cuts) = (&self.payouts, self.unbooked_cuts()?);
        if self.old.waives {
            payouts.old.waive_old_doubts().await?;
        }
        if !self.is_old_file()? && !self.has_draft()? {
            // A slot that answers may point into a stalled cell, and a frozen coin may have paid a silent one.
            let has_frozen_doubt = payouts.read(|books| Ok(books.frost.hides_a_doubt))?;
            let may_have_paid = |(id, _): &Cut| {
                self.old.silent.contains(id) && (has_frozen_doubt || !payouts.old.is_id_stalled(id))
            };
            return match cuts.iter().any(may_have_paid) {
                true => Err(WalletError::Unavailable.into()),
                false => Ok(false),
            };
        }
        let Some(digest) = self.old.digest.filter(|_| !cuts.is_empty()) else { return Ok(false) };
        // Those that have paid come first, since they may explain a lost plan.
        let doubts = payouts.read(|books| books.old_doubts())?;
        if doubts.gaps + doubts.lost_plans > 0 {
            cuts.retain(|(id, _)| payouts.is_id_taken(id) == Ok(true));
        }
        match (cuts.is_empty(), doubts.gaps) {
            (false, _) => {}
            (true, 0) => return Err(Objection::LostPlans.into()),
            (true, _) => return Err(Objection::UnreadPages.into()),
        }
        let namesake = payouts.standing(&self.name)?;
        let payout = match payouts.read(|books| books.payout_of_file(digest))? {
            Some(booked) => booked,
            None if namesake.born.is_none() => old::Name::new(self.old.id.as_deref(), digest),
            // Its id was ended for good, or corrected. The check says how the file differs.
            None if namesake.was_stopped || namesake.held_since.is_some() => return Ok(false),
            // To that release each file was a payout of its own.
            None => old::Name::Forgotten(digest),
        };
        let booking = |(id, rows): Cut| {
            let rows = rows.iter().map(|(mark, _)| (*mark, 0)).collect();
            Booking { payout: payout.clone(), id, rows }
        };
        let bookings = cuts.into_iter().take(BOOKINGS_PER_RECORD).map(booking).collect();
        payouts.fence().await?;
        payouts.record(Plain::Old(thistle_books::old::Record::Booked(bookings))).await?;
        Ok(true)
    }

    /// The results of a file that release 0.2.0 began, while no run has booked all of it.
    pub(in crate::payout) fn list_old_file(&self, committed: Status) -> Result<Option<Results>> {
        let (Some(file), Some(digest)) = (&self.file, self.old.digest) else { return Ok(None) };
        if !(self.is_old_file()? || self.has_draft()?)
            || self.payouts.read(|books| books.has_own_booking(digest))?
        {
            return Ok(None);
        }
        let mut results = Results::default();
        for (number, rows) in file.rows().chunks(ROWS_PER_BATCH).enumerate() {
            let id = digest.batch_id(number);
            let is_unpaid = self.payouts.read(|books| {
                Ok(books.has_logged_id(&id)?
                    && !books.is_taken(&id)?
                    && !books.has_batch_paid(&id)?)
            })?;
            let (status, keys) = match self.payouts.is_id_taken(&id)? {
                true => self.fate_of(&id, committed, &HashSet::new())?,
                false if is_unpaid && !self.has_draft()? => (Status::Unpaid, Vec::new()),
                false => (Status::Unknown, Vec::new()),
            };
            for (position, (_, row)) in rows.iter().enumerate() {
                let key = keys.get(position);
                let status = if key == Some(&None) { Status::Unknown } else { status };
                let (line, key, request) = (row.line, key.copied().flatten(), row.request);
                results.rows.push(RowResult { line, status, key, request });
            }
        }
        results.rows.sort_by_key(|row| row.line);
        Ok(Some(results))
    }

    /// Repeats the old batches that have paid with no record of whom. That moves no money, but tells the
    /// recipients, and the history.
    pub(in crate::payout) async fn recall_old_batches(
        &self,
        booked: &Booked,
        patience: impl Fn() -> Duration,
    ) -> Result<()> {
        let (payouts, Some(file)) = (&self.payouts, &self.file) else { return Ok(()) };
        if payouts.keys.is_new_seed {
            return Ok(());
        }
        let rows = HashMap::<_, _>::from_iter(file.rows().iter().map(|(_, row)| (row.line, *row)));
        let items = self.items()?;
        let batch_of = |number: u32| match &items[number as usize].state {
            State::Taken { batch, .. } => Digest::in_id(batch).map(|_| batch),
            _ => None,
        };
        for lines in booked.lines.chunk_by(|left, right| batch_of(left.0) == batch_of(right.0)) {
            let Some(id) = batch_of(lines[0].0) else { continue };
            if !payouts.is_id_taken(id)?
                || payouts.orders.saved_order(id)?.is_some()
                || payouts.transfers.transfer_of(id)?.is_some()
            {
                continue;
            }
            let recipient = |row: &&Row| Recipient {
                payee: Payee::Address(row.address),
                amount: row.amount,
                memo: row.memo.clone(),
            };
            let recipients = lines.iter().filter_map(|(_, line)| rows.get(line)).map(recipient);
            let payment = Payment { id: Some(id.clone()), recipients: recipients.collect() };
            // The results show what has come of it.
            payouts.client().timeout(patience(), payouts.orders.send(payment)).await;
        }
        Ok(())
    }
}

impl Payouts {
    pub async fn ask_after_old_payouts(&self) -> Result<bool> {
        let unseen = self.read(|books| books.unseen_batches())?;
        self.see_old_slots(&unseen).await?;
        Ok(self.read(|books| books.unseen_batches())?.is_empty())
    }

    /// Has the fold learn what the ids' old slots say, and returns those that do not answer.
    pub(in crate::payout) async fn consult_all(&self, ids: &[String]) -> Result<HashSet<String>> {
        let consult = async |id: &String| {
            let answer = self.old.unless_id_stalled(id, self.old.consult_old_id(id)).await;
            (id.clone(), answer.unwrap_or(Err(WalletError::Unavailable)))
        };
        let mut answers = stream::iter(ids).map(consult).buffer_unordered(READS_IN_FLIGHT);
        let mut silent = HashSet::new();
        while let Some((id, answer)) = answers.next().await {
            match answer {
                Err(WalletError::Unavailable) => drop(silent.insert(id)),
                answer => answer?,
            }
        }
        Ok(silent)
    }

    /// The same for batches, and waits until the log has the answers.
    pub(in crate::payout) async fn see_old_slots(&self, ids: &[String]) -> Result<HashSet<String>> {
        let silent = self.consult_all(ids).await?;
        for id in ids.iter().filter(|id| !silent.contains(*id) && !self.is_watch_only()) {
            self.until([&self.written], || self.read(|books| books.has_logged_id(id))).await?;
        }
        Ok(silent)
    }
}
