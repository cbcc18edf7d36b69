//! Paying an open payout's items. Only a run proposes intents for them, and it stores none of its batches.

use std::cell::RefCell;
use std::collections::HashSet;
use std::rc::Rc;
use std::time::Duration;

use futures_util::{StreamExt, stream};
use thistle_books::payout::{Batch, Item, Key, State, key_of};
use thistle_books::{Fate, Order, Refusal, SendError, WalletError};
use thistle_payout_rules::{Name, Problems};

use super::Payouts;
use super::booking::{Booked, Payout};
use super::results::{Results, Status};
use crate::context::Result;
use crate::transfers::Waiting;

/// Enough to keep the network busy while the next batches are built.
const BATCHES_IN_FLIGHT: usize = 16;
/// A batch that is saved makes room for the next once no note has gone for this long, even if an inbox is out of reach.
const TELLING_PLACE_TIME: Duration = Duration::from_secs(1);
/// If nothing moves for this long, twice as many batches begin: one in a stalled cell must not stop the others.
const STUCK_AFTER: Duration = Duration::from_secs(2);

/// Why some rows are not paid.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Failure {
    /// A cancel or an amendment came after the run began.
    #[error(
        "the payout is unfinished: it was cancelled or amended, here or at another copy of the wallet. \
         Only if its rows are still owed, run the same command again: that pays them, and no row twice"
    )]
    Withdrawn,
    /// A batch got no receipt.
    #[error("the payout is unfinished: {}. {REPEAT}", explain(.0))]
    Batch(SendError),
    /// The run has skipped these rows.
    #[error(
        "the payout is unfinished: some rows cannot be kept out of the network's stalled cells for now:\n{0}\n\
         Run the same command again once those have reopened, or correct these rows with --amend"
    )]
    Unreachable(Problems),
    /// The money has left, and some notes are in no inbox yet.
    #[error(
        "the payout is unfinished: the money for {0} rows has left, but their recipients' inboxes could \
         not be reached to tell them. {REPEAT}"
    )]
    Untold(usize),
    /// The run is at a desk, and has finished only what was signed.
    #[error("the payout is unfinished: {}", SendError::Desk)]
    Unsigned,
    /// The run's patience has ended.
    #[error("the payout is unfinished: too few nodes answered in time. {REPEAT}")]
    Silence,
}

const REPEAT: &str = "Run the same command again; no row is paid twice";

fn explain(error: &SendError) -> String {
    match error {
        SendError::Insufficient { needed, available } => {
            format!("a batch of its rows needs {needed} tokens, but the wallet has {available}")
        }
        SendError::Frozen { frozen, .. } => {
            format!("some rows need part of the {frozen} tokens that are frozen in a stalled cell")
        }
        SendError::Stalled => {
            "some rows cannot be kept out of the network's stalled cells for now".to_owned()
        }
        error => format!("for a batch of its rows, {error}"),
    }
}

/// A run's turn at paying its payout. What it has not had decided when this ends, it takes back.
struct Turn {
    payouts: Rc<Payouts>,
    name: Rc<Name>,
}

impl Drop for Turn {
    fn drop(&mut self) {
        self.payouts.take_back_batches(key_of(&self.name));
        self.payouts.signal.notify_all();
    }
}

impl Payouts {
    /// Does what this copy can to keep the payout's batches out of the log.
    pub(super) fn take_back_batches(&self, payout: Key) {
        self.dispatcher.take_back_all(|id| Batch::of(id).is_some_and(|it| it.payout == payout));
    }

    pub(super) fn can_reach(&self, item: &Item) -> bool {
        self.client().stalls().is_empty()
            || self.can_reach_recipients(&Order {
                id: None,
                lines: item.terms.iter().map(|it| it.line()).collect(),
            })
    }
}

impl Payout<'_> {
    /// Pays the rows that are unpaid, and tells `progress` how many each batch had. It gives up once none has
    /// ended within `patience` of the one before. There is a failure unless every row is paid.
    pub async fn pay(
        &self,
        booked: &Booked,
        patience: impl Fn() -> Duration,
        progress: impl Fn(usize),
    ) -> Result<(Results, Option<Failure>), WalletError> {
        let (payouts, new) = (&self.payouts, RefCell::default());
        payouts.transfers.wake();
        self.recall_old_batches(booked, &patience).await?;
        let refusal = match self.pay_unpaid(booked.version, &new, &patience, progress).await {
            Ok(refusal) => self.finish_batches(&patience).await.map(|()| refusal)?,
            Err(WalletError::Unavailable) => None,
            Err(error) => return Err(error),
        };
        payouts.durable().await?;
        let (proposed, new) = (payouts.dispatcher.proposed_ids(), new.into_inner());
        let proposed = Vec::from_iter(proposed.iter().filter_map(|id| Batch::of(id)));
        let is_in_doubt = |number| {
            proposed.iter().any(|it| it.payout == key_of(&self.name) && it.items.contains(&number))
        };
        let results = self.list(&booked.lines, Status::Unknown, is_in_doubt, &new)?;
        let unknown = results.rows.iter().filter(|row| row.status == Status::Unknown).count();
        let unreachable = self.unreachable(booked)?;
        let failure = match refusal {
            _ if results.are_all_paid() => None,
            _ if results.has_burnt => Some(Failure::Batch(SendError::Burnt)),
            None | Some(Refusal::Burnt) if self.is_stopped(booked.version)? => {
                Some(refusal.map_or(Failure::Withdrawn, |it| Failure::Batch(it.into())))
            }
            None | Some(Refusal::Stalled) if !unreachable.is_empty() && unknown == 0 => {
                Some(Failure::Unreachable(unreachable))
            }
            Some(refusal) => Some(Failure::Batch(refusal.into())),
            None if payouts.is_desk() && !self.due_batches(booked.version)?.is_empty() => {
                Some(Failure::Unsigned)
            }
            None if unknown > 0 && unknown == results.untold => Some(Failure::Untold(unknown)),
            None => Some(Failure::Silence),
        };
        Ok((results, failure))
    }

    /// Returns why the last batch was refused. `new` gets the ids that this run has had decided.
    async fn pay_unpaid(
        &self,
        version: u32,
        new: &RefCell<HashSet<String>>,
        patience: impl Fn() -> Duration,
        progress: impl Fn(usize),
    ) -> Result<Option<Refusal>> {
        let (payouts, runs) = (&self.payouts, &self.payouts.paying);
        let is_free = || Ok(runs.all().iter().all(|it| **it != self.name));
        payouts.in_time(patience(), payouts.until([&payouts.signal], is_free)).await??;
        let _turn = Turn { payouts: payouts.me(), name: runs.add(self.name.clone()) };
        let (mut tried, mut refusal) = (Vec::new(), None);
        // Another copy, or a cell that stalls, may leave a batch's items to be cut anew.
        loop {
            let mut batches = self.due_batches(version)?;
            batches.retain(|it| !tried.contains(it));
            if batches.is_empty() || payouts.is_desk() {
                return Ok(refusal);
            }
            let pay = async |batch: &Batch| {
                self.pay_batch(batch, new).await.map(|answer| (batch.items.len(), answer))
            };
            let (mut due, mut answers) = (batches.iter(), stream::FuturesUnordered::new());
            loop {
                let (pace, mut left) = (payouts.transfers.pace(), patience());
                let mut places = pace.share_of(BATCHES_IN_FLIGHT);
                let answer = loop {
                    answers
                        .extend(due.by_ref().take(places.saturating_sub(answers.len())).map(&pay));
                    let wait = left.min(pace.allow(STUCK_AFTER));
                    match self.unless_still(wait, answers.next()).await {
                        Err(_) if left > wait => left -= wait,
                        answer => break answer?,
                    }
                    places = BATCHES_IN_FLIGHT.min(2 * places);
                };
                let Some(answer) = answer else { break };
                let (rows, answer) = answer?;
                progress(rows);
                refusal = answer.or(refusal);
            }
            drop(answers);
            tried.extend(batches);
        }
    }

    /// Waits for the `step` until no note of a payout has been posted within `patience`.
    async fn unless_still<T>(
        &self,
        patience: Duration,
        step: impl Future<Output = T>,
    ) -> Result<T> {
        let (client, pace) = (self.payouts.client(), self.payouts.transfers.pace());
        let mut step = std::pin::pin!(step);
        loop {
            let posted = pace.posted();
            match client.timeout_when_still(patience, &mut step).await {
                None if pace.posted() > posted => {}
                ended => return ended.ok_or(WalletError::Unavailable),
            }
        }
    }

    fn is_stopped(&self, version: u32) -> Result<bool> {
        let payout = self.payouts.standing(&self.name)?;
        Ok(payout.version != version
            || payout.held_since.is_some()
            || self.payouts.is_cancelling_name(self.name.as_str())?)
    }

    pub(super) fn items(&self) -> Result<Vec<Item>> {
        let number = self.payouts.standing(&self.name)?.number;
        self.payouts.read_items(|books| books.items(number))
    }

    fn due_batches(&self, version: u32) -> Result<Vec<Batch>> {
        let items = if self.is_stopped(version)? { Vec::new() } else { self.items()? };
        let due = (0..)
            .zip(&items)
            .filter(|(_, it)| it.state == State::Unpaid && self.payouts.can_reach(it));
        let due = due.map(|(number, item)| (number, item.mark.units));
        Ok(Batch::cut(key_of(&self.name), version, due).into_iter().map(|(it, _)| it).collect())
    }

    fn unreachable(&self, booked: &Booked) -> Result<Problems> {
        let items = self.items()?;
        let cut_off = booked.lines.iter().filter(|(number, _)| {
            let item = &items[*number as usize];
            item.state == State::Unpaid && !self.payouts.can_reach(item)
        });
        let problem = "both inboxes of its recipient are in stalled cells";
        Ok(Problems::of(cut_off.map(|(_, line)| (*line, problem.to_owned()))))
    }

    /// Ends once the batch is paid, is refused, or can no longer count.
    async fn pay_batch(
        &self,
        batch: &Batch,
        new: &RefCell<HashSet<String>>,
    ) -> Result<Option<Refusal>> {
        let (payouts, id) = (&self.payouts, batch.to_string());
        let life = payouts.read(|books| books.known_life(&id))?;
        while !self.is_stopped(batch.version)?
            && payouts.read(|books| books.admits_order(&id, life))?
        {
            let lines = payouts.read(|books| books.lines_of(batch))?;
            let order = Order { id: Some(id.clone()), lines };
            payouts.dispatcher.get_ready_to_pay(order.total())?;
            payouts.transfers.look_up_inboxes(&order);
            let waiting = Rc::new(Waiting::Network.into());
            let (built, position) = match payouts.dispatcher.enqueue(order, life, waiting).await {
                Ok(Some(decided)) => decided,
                Ok(None) => continue,
                Err(refusal) => return Ok(Some(refusal)),
            };
            let transaction = built.id();
            new.borrow_mut().insert(id);
            payouts.transfers.await_saved(&transaction).await;
            let told = payouts.transfers.await_order(&transaction, position);
            self.unless_still(payouts.transfers.pace().allow(TELLING_PLACE_TIME), told).await.ok();
            let is_burnt = payouts.read(|books| books.fate(&transaction))? == Some(Fate::Burnt);
            return Ok(is_burnt.then_some(Refusal::Burnt));
        }
        Ok(None)
    }

    /// Finishes the payout's decided batches, whoever proposed them, as long as one ends within `patience`.
    pub(super) async fn finish_batches(&self, patience: impl Fn() -> Duration) -> Result<()> {
        let (payouts, mut waits) = (&self.payouts, stream::FuturesUnordered::new());
        for id in payouts.batches_of(&self.name)? {
            let Some(transfer) = payouts.transfers.transfer_of(&id)? else { continue };
            waits.push(async move {
                let transaction = transfer.built.id();
                payouts.transfers.finish_transfer(&transaction);
                payouts.transfers.await_saved(&transaction).await;
                // Its notes may never be taken.
                if payouts.transfers.waiting_of(&transfer) != Waiting::Stalled {
                    payouts.transfers.await_id(&transaction, &id).await;
                }
            });
        }
        while let Ok(Some(())) = self.unless_still(patience(), waits.next()).await {}
        Ok(())
    }
}
