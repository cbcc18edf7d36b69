//! All that comes before a run's first payment.

use std::collections::{BTreeSet, HashMap, HashSet};
use std::rc::Rc;

use futures_util::future::try_join_all;
use futures_util::{StreamExt, stream};
use thistle_money::Amount;

use super::objection::Objection;
use super::past::Past;
use super::plan::{File, Plan, total};
use super::register::{Knowledge, Record};
use super::rows::{Booking, Digest, MAX_NAME_BYTES, Name, Row};
use super::rules::{self, Leave};
use crate::log::{self, Interest};
use crate::sync::STALL;
use crate::{OpenOrder, StopsHeard, Wallet, WalletError};

pub(super) const READS_IN_FLIGHT: usize = 512;

/// Why a run began no payment.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum PayoutError {
    /// The rules refuse it.
    #[error(transparent)]
    Refused(#[from] Objection),
    /// It could not be checked or booked.
    #[error(transparent)]
    Wallet(#[from] WalletError),
}

/// One run of a payout: [`vet`](Payout::vet), a [refresh](Wallet::refresh),
/// [`book`](Payout::book) and [`pay`](Payout::pay).
pub struct Payout<'a> {
    pub(super) wallet: Wallet,
    pub(super) file: File<'a>,
    id: Option<&'a str>,
    pub(super) leave: Leave,
    pub(super) began: StopsHeard,
    /// The batches of any payout that this copy had under way when the run began.
    pub(super) waiting: BTreeSet<String>,
    /// For each id that this run has stopped, the refusal that it follows.
    own_refusals: HashMap<String, Option<String>>,
    /// The ids whose old slots it has asked, each with whether they gave no answer.
    consulted: HashMap<String, bool>,
    waives: bool,
    /// The stops that its request has [named](Payout::after_refusal).
    pub(super) followed: HashSet<String>,
}

/// A plan that is in the log.
pub struct Booked<'a> {
    pub(super) plan: Plan<'a>,
    /// The payouts that it has ended.
    pub taken_over: Vec<TakenOver>,
    /// Keeps other runs off its money.
    _dues: Rc<Vec<(String, Amount)>>,
}

/// A payout that pays no more.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct TakenOver {
    /// Its name.
    pub payout: Name,
    /// How many rows it has left unpaid.
    pub rows: usize,
}

impl TakenOver {
    /// The payouts of these batches.
    pub(super) fn list(past: &Past, closed: &BTreeSet<String>) -> Vec<TakenOver> {
        let mut ended: Vec<TakenOver> = Vec::new();
        for Booking { payout, rows, .. } in
            past.bookings.iter().filter(|it| closed.contains(&it.id))
        {
            match ended.iter_mut().find(|it| it.payout == *payout) {
                Some(known) => known.rows += rows.len(),
                None => ended.push(TakenOver { payout: payout.clone(), rows: rows.len() }),
            }
        }
        ended
    }
}

impl Booked<'_> {
    /// The payout that the file is, or continues.
    pub fn payout(&self) -> &Name {
        &self.plan.payout
    }

    /// The ids of its batches.
    pub fn ids(&self) -> impl Iterator<Item = &String> {
        self.plan.batches.iter().map(|it| &it.booking.id)
    }

    /// How many rows it has paid that are not in the file.
    pub fn cut_rows(&self) -> usize {
        self.plan.batches.iter().map(|it| it.missing().count()).sum()
    }

    /// How many rows [`Payout::pay`] goes through.
    pub fn rows(&self) -> usize {
        self.plan.batches.iter().filter(|it| it.is_whole()).map(|it| it.rows.len()).sum()
    }
}

impl<'a> Payout<'a> {
    /// The run heeds every cancel and refusal but those that this copy knew of at `began`. An `id`
    /// is at most [`MAX_NAME_BYTES`] long.
    pub fn new(
        wallet: &Wallet,
        rows: &'a [Row],
        id: Option<&'a str>,
        leave: Leave,
        began: StopsHeard,
    ) -> Result<Self, PayoutError> {
        if id.is_some_and(|id| id.len() > MAX_NAME_BYTES) {
            return Err(Objection::LongName.into());
        }
        let ids = wallet.orders()?.into_iter().map(|order| order.id);
        let mut file = File::new(rows, id);
        wallet.read(|books| books.doubt_plain_rows(&mut file, leave))?;
        Ok(Payout {
            wallet: wallet.clone(),
            file,
            id,
            leave,
            began,
            waiting: ids.filter(|id| Digest::in_id(id).is_some()).collect(),
            own_refusals: HashMap::new(),
            consulted: HashMap::new(),
            waives: false,
            followed: HashSet::new(),
        })
    }

    /// Has the run refuse these lines, unless they are booked: their payment requests have expired.
    #[must_use]
    pub fn with_expired(mut self, lines: impl IntoIterator<Item = u64>) -> Self {
        self.file.expired.extend(lines);
        self
    }

    /// Tells the run which lines are requests with an amount, each with its [id](crate::PaymentUri::payment_id).
    #[must_use]
    pub fn with_requests(mut self, requests: impl IntoIterator<Item = (u64, String)>) -> Self {
        self.file.requests.extend(requests);
        self
    }

    /// Whether this very file, under this very id, gives a batch this id.
    pub fn brings(&self, id: &str) -> bool {
        Digest::in_id(id) == Some(self.file.digest)
    }

    /// [Waives](Wallet::waive_old_doubts) the doubts that are known now, and again those that the run finds
    /// before it books.
    pub async fn waive_old_doubts(&mut self) -> Result<(), WalletError> {
        self.waives = true;
        self.wallet.waive_old_doubts().await
    }

    /// Belongs before a refresh, which finishes the payments that the log has decided. It checks the file while
    /// those stand still.
    pub async fn vet(&mut self) -> Result<(), PayoutError> {
        self.wallet.0.keys.spending()?;
        self.learn().await?;
        self.wallet.read(|books| books.doubt_plain_rows(&mut self.file, self.leave))?;
        if self.wallet.orders()?.is_empty() {
            return Ok(());
        }
        // No booking stands in the way of the rows that release 0.2.0 was paying, and none can close them.
        if self.leave.ignore_unfinished {
            self.stop(self.old_drafts()?.into_iter().map(|it| it.id).collect()).await?;
        }
        if let rows @ 1.. = self.old_drafts()?.iter().map(|it| it.recipients.len()).sum() {
            return Err(Objection::OldPayoutWaits { rows }.into());
        }
        // The refresh may yet explain those.
        let past = Past { lost_plans: 0, ..self.past()? };
        let plan = Plan::new(&self.file, &past);
        let checked = self.check(&plan, &past);
        if let Err(PayoutError::Refused(Objection::PaidRequests { .. })) = checked {
            // The next run follows only the refusals that were decided before it.
            try_join_all(plan.unpaid().map(|it| self.wallet.finish_stop(&it.booking.id))).await?;
        }
        checked.map(drop)
    }

    /// The batches of other files that release 0.2.0 left waiting here.
    fn old_drafts(&self) -> Result<Vec<OpenOrder>, WalletError> {
        let mut drafts = self.wallet.drafted_orders()?;
        drafts.retain(|it| Digest::in_id(&it.id).is_some() && !self.brings(&it.id));
        Ok(drafts)
    }

    /// Makes a plan that is safe and affordable, and has it in the log. It waits while the network is
    /// unavailable. If it is dropped, the plan may be booked all the same.
    pub async fn book(&mut self) -> Result<Booked<'a>, PayoutError> {
        self.book_if(async |_| Ok(())).await
    }

    /// The same, if `admit` agrees to the id and the total of each batch that is still to be paid. It is
    /// asked before anything is booked, and last of all about the plan that is returned.
    pub async fn book_if<E: From<PayoutError> + From<WalletError>>(
        &mut self,
        mut admit: impl AsyncFnMut(Vec<(String, Amount)>) -> Result<(), E>,
    ) -> Result<Booked<'a>, E> {
        let (wallet, refuse) = (self.wallet.clone(), |it| E::from(PayoutError::Refused(it)));
        wallet.0.keys.spending()?;
        wallet.await_import().await?;
        self.consult().await?;
        wallet.explain_old_joins().await?;
        self.recall_lost_plans().await?;
        if self.waives {
            wallet.waive_old_doubts().await?;
        }
        let mut taken_over = Vec::new();
        let mut dues;
        loop {
            self.consult().await?;
            wallet.read(|books| books.doubt_plain_rows(&mut self.file, self.leave))?;
            let past = self.past()?;
            let plan = Plan::new(&self.file, &past);
            let rivals = self.check(&plan, &past)?;
            let needed = wallet.needed_for(&plan);
            if let Some(lack) = wallet.lack_for(&plan, &rivals, needed)? {
                return Err(refuse(lack));
            }
            let totals = plan.unpaid().map(|it| (it.booking.id.clone(), total([it].into_iter())));
            dues = wallet.0.orders.due_batches.add(totals.collect());
            if self.file.may_have_requests() {
                wallet.write(|books| books.note_carriers(&self.file, &plan))?;
            }
            let seen = wallet.read(|books| books.seen_by(&plan.payout))?;
            let at_hand = wallet.await_change(needed).await?;
            if needed > at_hand {
                // Another copy may have paid some of these very rows meanwhile.
                if wallet.needed_for(&Plan::new(&self.file, &self.past()?)) < needed {
                    continue;
                }
                return Err(refuse(Objection::ChangeIsOut { needed, at_hand }));
            }
            admit(dues.to_vec()).await?;
            let Some(book) = plan.entry(&past, &rivals, seen) else {
                return Ok(Booked { plan, taken_over, _dues: dues });
            };
            if self.file.may_have_requests() {
                // The log keeps no requests, so their notes must outlast a kill.
                wallet.flush()?;
            }
            wallet.record(&log::Record::Payout(Record::Book(book))).await?;
            let mut closed = BTreeSet::new();
            for id in rivals {
                if wallet.read(|books| books.is_taken_over(&id))? {
                    wallet.halt_order(&id);
                    closed.insert(id);
                }
            }
            taken_over.extend(TakenOver::list(&past, &closed));
        }
    }

    /// Repeating an id that has paid moves no money, and tells the log whom it paid.
    async fn recall_lost_plans(&self) -> Result<(), WalletError> {
        if self.wallet.read(|books| books.old_doubts())?.lost_plans == 0 {
            return Ok(());
        }
        let plan = Plan::new(&self.file, &self.past()?);
        if self.wallet.is_awake() || self.wakes_nothing_else(&plan)? {
            self.send(plan.batches.iter().filter(|it| it.is_paid), || STALL, |_| ()).await?;
        }
        self.wallet.await_archive().await
    }

    fn check(&self, plan: &Plan, past: &Past) -> Result<BTreeSet<String>, PayoutError> {
        let rivals = rules::check(&self.file, plan, past, self.leave)?;
        let standing = self.wallet.read(|books| books.standing(&plan.payout))?;
        let is_followed = self.follows(&(&plan.payout, standing.cancels));
        if standing.heard > Some(self.began) && !is_followed && plan.unpaid().next().is_some() {
            return Err(Objection::Cancelled(plan.payout.clone()).into());
        }
        Ok(rivals)
    }

    /// What this copy knows now.
    pub(super) fn past(&self) -> Result<Past, WalletError> {
        let (network, sent) = (self.wallet.0.keys.network, self.wallet.sent(&self.file)?);
        self.wallet.read(|books| {
            let mut past = Past { sent, ..Past::load(books, network, self.id)? };
            for (id, is_silent) in &self.consulted {
                if *is_silent && !past.paid.contains(id) && books.payout_of(id)?.is_some() {
                    past.add_silent(id.clone());
                }
            }
            // Earlier releases archived a payment in any sync, so that does not show that this folder's run has ended.
            for id in &self.waiting {
                if books.knowledge_of(id)? == Some(Knowledge::Archived) {
                    past.add_unreported(id.clone());
                }
            }
            if past.has_doubts {
                // An earlier release may have paid this very file, and left nothing but its ids.
                let known: HashSet<_> = past.bookings.iter().map(|it| it.id.clone()).collect();
                for booking in self.file.first_bookings() {
                    if !known.contains(&booking.id) && books.has_batch_paid(&booking.id)? {
                        past.add_unreported(booking.id.clone());
                        past.add_unbooked(booking);
                    }
                }
            }
            Ok(past)
        })
    }

    /// Folds all that any copy has booked and paid, under any release. It wakes no order, and waits while
    /// the network is unavailable.
    pub async fn learn(&mut self) -> Result<(), WalletError> {
        let wallet = self.wallet.clone();
        let read = wallet.persist(async |_| wallet.catch_up(Interest::Everything).await).await;
        if let Some(name) = self.id {
            wallet.log_cancel_of(name).await?;
        }
        wallet.explain_old_joins().await?;
        self.consult().await.and(read)
    }

    /// Asks the old slots of the batches that an earlier release may have paid, each once.
    async fn consult(&mut self) -> Result<(), WalletError> {
        loop {
            let mut ids = self.wallet.read(|books| books.old_unpaid_batches())?;
            if self.wallet.read(|books| books.old_doubts())?.are_any() {
                ids.extend(self.file.first_bookings().into_iter().map(|it| it.id));
            }
            ids.retain(|id| !self.consulted.contains_key(id));
            if ids.is_empty() {
                return Ok(());
            }
            let silent = self.wallet.consult_all(&ids).await?;
            self.consulted.extend(ids.into_iter().map(|id| (id.clone(), silent.contains(&id))));
        }
    }

    /// Stops the ids until they are asked for again, but for those that have an intent, or may have one.
    async fn stop(&mut self, ids: Vec<String>) -> Result<(), WalletError> {
        let (wallet, mut stops) = (&self.wallet, Vec::new());
        for id in ids {
            if self.consulted.get(&id) == Some(&true) {
                wallet.begin_refusal(id)?;
            } else if !wallet.read(|books| books.is_taken(&id))? {
                stops.push((self.followed_refusal(&id)?, id));
            }
        }
        // One that waits for a stalled cell cannot pay either, and its refusal is stored.
        let stop = async |(refusal, id): &mut (Option<String>, String)| {
            wallet.unless_id_stalled(id, wallet.is_paid_after(id, refusal)).await.transpose()
        };
        try_join_all(stops.iter_mut().map(stop)).await?;
        self.own_refusals.extend(stops.into_iter().map(|(refusal, id)| (id, refusal)));
        Ok(())
    }

    /// The refusal that this run may ask past: one from before it began, or its own.
    pub(super) fn followed_refusal(&self, id: &str) -> Result<Option<String>, WalletError> {
        match self.own_refusals.get(id) {
            Some(refusal) => Ok(refusal.clone()),
            None => match self.wallet.last_refusal(id)? {
                Some(refusal) if self.follows(&refusal) => Ok(Some(refusal)),
                _ => self.wallet.last_refusal_before(id, self.began),
            },
        }
    }
}

impl Wallet {
    /// Has the fold learn what the ids' old slots say, and returns those that do not answer.
    pub(super) async fn consult_all(&self, ids: &[String]) -> Result<HashSet<String>, WalletError> {
        let consult = async |id: &String| {
            let answer = self.unless_id_stalled(id, self.consult_old_id(id)).await;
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
}
