//! Paying a plan's batches.

use std::collections::HashSet;
use std::pin::pin;
use std::time::Duration;

use futures_util::future::select;
use futures_util::{StreamExt, stream};

use super::booking::{Booked, Payout};
use super::objection::{Objection, Problems};
use super::past::Past;
use super::plan::{Batch, Plan};
use super::results::{Results, Status};
use crate::payment::Order;
use crate::{Asking, OrderState, SendError, StopsHeard, Waiting, WalletError};

/// Enough to keep the network busy while the next batches are built.
const BATCHES_IN_FLIGHT: usize = 16;
/// A batch that is saved makes room for the next after this long, even if an inbox is out of reach.
const TELLING_PLACE_TIME: Duration = Duration::from_secs(1);

/// Why some rows are not paid.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Failure {
    /// Another payout has ended this one.
    #[error(transparent)]
    TakenOver(Objection),
    /// A cancel or a refusal came after the run began, or from another copy.
    #[error(
        "the payout is unfinished: some rows were cancelled or refused, here or at another copy of the \
         wallet. Only if they are still owed, run the same command again: that pays them, and no row twice"
    )]
    Withdrawn,
    /// A batch got no receipt.
    #[error("the payout is unfinished: {}. {REPEAT}", explain(.0))]
    Batch(SendError),
    /// A batch was refused for some of its rows.
    #[error(
        "the payout is unfinished: some rows cannot be kept out of the network's stalled cells for now, and \
         hold up their batches:\n{0}\nRun the same command again once those have reopened, or take the \
         payout over without these rows"
    )]
    Unreachable(Problems),
    /// The money has left, and some notes are in no inbox yet.
    #[error(
        "the payout is unfinished: the money for {0} rows has left, but their recipients' inboxes could \
         not be reached to tell them. {REPEAT}"
    )]
    Untold(usize),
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
        SendError::IdInUse => {
            "a batch's id is in a stalled cell, where its refusal has yet to be recorded".to_owned()
        }
        error => format!("for a batch of its rows, {error}"),
    }
}

/// What came of asking for some batches.
#[derive(Default)]
pub(super) struct Sent {
    /// The ids that this run has paid.
    new: HashSet<String>,
    error: Option<SendError>,
}

impl Payout<'_> {
    /// Pays the batches that have not paid, and tells `progress` the rows of each. It gives up once none has
    /// ended within `patience` of the one before. There is a failure unless every row is paid.
    pub async fn pay(
        &self,
        Booked { plan, .. }: &Booked<'_>,
        patience: impl Fn() -> Duration,
        progress: impl Fn(usize),
    ) -> Result<(Results, Option<Failure>), WalletError> {
        let sent = self.send(plan.batches.iter(), patience, progress).await?;
        let past = self.past()?;
        let results =
            self.results(plan, &past, |_| false, |it| sent.new.contains(&it.booking.id))?;
        let unknown = results.rows.iter().filter(|row| row.status == Status::Unknown).count();
        let failure = match sent.error {
            _ if results.rows.iter().all(|row| row.status.is_paid()) => None,
            _ if plan.is_taken_over(&past) => {
                Some(Failure::TakenOver(Objection::TakenOver(plan.payout.clone())))
            }
            Some(SendError::Withdrawn | SendError::Outdated) => Some(Failure::Withdrawn),
            Some(SendError::Stalled) => Some(self.explain_stall(plan, &past)),
            Some(error) => Some(Failure::Batch(error)),
            None if unknown > 0 && unknown == results.untold => Some(Failure::Untold(unknown)),
            None => Some(Failure::Silence),
        };
        Ok((results, failure))
    }

    fn explain_stall(&self, plan: &Plan, past: &Past) -> Failure {
        let unpaid = plan.unpaid().filter(|it| !past.paid.contains(&it.booking.id));
        let cut_off = unpaid.flat_map(Batch::present).filter(|(_, row)| {
            let lines = Vec::from_iter(row.recipient().line(self.wallet.0.keys.network));
            !self.wallet.can_reach_recipients(&Order { id: None, lines })
        });
        let problem = "both inboxes of its recipient are in stalled cells";
        let rows = Problems::of(cut_off.map(|(_, row)| (row.line, problem.to_owned())));
        if rows.is_empty() {
            Failure::Batch(SendError::Stalled)
        } else {
            Failure::Unreachable(rows)
        }
    }

    /// Gets a receipt for each batch that the file has whole, by paying it unless its id has paid.
    pub(super) async fn send<'b>(
        &self,
        batches: impl Iterator<Item = &'b Batch<'b>> + Clone,
        patience: impl Fn() -> Duration,
        progress: impl Fn(usize),
    ) -> Result<Sent, WalletError> {
        let (wallet, client) = (&self.wallet, self.wallet.client());
        let due = batches.filter(|it| it.is_whole());
        let refusals = due.clone().map(|it| self.followed_refusal(&it.booking.id));
        let refusals: Vec<_> = refusals.collect::<Result<_, _>>()?;
        let send = async |(batch, refusal)| (batch, self.send_batch(batch, refusal).await);
        let mut sends =
            stream::iter(due.clone().zip(refusals)).map(send).buffer_unordered(BATCHES_IN_FLIGHT);
        let mut sent = Sent::default();
        loop {
            let Some(next) = client.timeout(patience(), sends.next()).await else {
                return Ok(sent);
            };
            let Some((batch, answer)) = next else { break };
            progress(batch.rows.len());
            match answer {
                Ok(is_new) => sent.new.extend(is_new.then(|| batch.booking.id.clone())),
                Err(error) => sent.error = Some(error),
            }
        }
        let mut telling = Vec::new();
        for id in due.map(|it| &it.booking.id) {
            telling.extend(wallet.transfer_of(id)?.filter(|it| it.is_saved()).map(|_| id));
        }
        let is_moving = |id: &&String| matches!(wallet.order(id), Ok(OrderState::UnderWay(it)) if it.waiting == Waiting::Telling);
        let told = wallet.until(|| Ok(!telling.iter().any(is_moving)));
        client.timeout(patience(), told).await.transpose()?;
        wallet.durable().await?;
        Ok(sent)
    }

    /// Says whether it was this run that paid.
    async fn send_batch(
        &self,
        batch: &Batch<'_>,
        refusal: Option<String>,
    ) -> Result<bool, SendError> {
        let (wallet, id) = (&self.wallet, &batch.booking.id);
        // A program's run follows only the refusals that it names.
        let asking = Asking { is_command: self.began > StopsHeard::default(), ..refusal.into() };
        let send = async {
            let mut backoff = wallet.client().backoff();
            loop {
                match wallet.send_as(batch.payment(), &asking).await {
                    // Earlier batches have yet to tell their recipients.
                    Err(SendError::Busy) => backoff.wait().await,
                    answer => return answer.map(|receipt| !receipt.repeated),
                }
            }
        };
        let saved = async {
            loop {
                wallet.client().sleep(TELLING_PLACE_TIME).await;
                if let Some(transfer) = wallet.transfer_of(id)?.filter(|it| it.is_saved()) {
                    wallet.client().sleep(TELLING_PLACE_TIME).await;
                    return Ok(transfer.is_of_this_run());
                }
            }
        };
        let (send, saved) = (pin!(send), pin!(saved));
        let (is_new, _) = select(send, saved).await.factor_first();
        Ok(is_new? && !self.waiting.contains(id))
    }
}
