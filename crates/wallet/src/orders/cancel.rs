//! Ending an id unpaid, at a caller's word.
//!
//! A cancel is on disk before it sends anything, and stays there until the log has a verdict.
//! Meanwhile the id's order stands still, and this copy proposes nothing that would pay it. A cancel
//! wakes no other order.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::time::Duration;

use thistle_books::log::Plain;
use thistle_books::{
    Books, Fate, IdState, Life, MAX_ID_BYTES, Payment, Receipt, Refusal, SendError, Stop,
    cancel_of, is_lookalike,
};
use thistle_store::short::{List, Text};

use super::Orders;
use super::state::Asking;
use crate::context::Result;

/// How long a cancel that came too late waits for the payment, so that a command does not leave it half done.
const FINISH_PATIENCE: Duration = Duration::from_secs(5);

/// The ids whose cancels a task is deciding.
pub(super) type Cancels = RefCell<BTreeSet<String>>;

impl Orders {
    pub async fn cancel(&self, id: String) -> Result<bool> {
        let stop = cancel_of(&id);
        self.stop_id(id, stop).await
    }

    pub async fn send_chosen(
        &self,
        payment: Payment,
        asking: impl Into<Asking>,
    ) -> Result<Receipt, SendError> {
        let asking = asking.into();
        if !payment.has_lookalike_id() {
            return self.send_as(payment, &asking).await;
        }
        match self.send_as(payment, &Asking { refusal: None, is_command: false, ..asking }).await {
            Err(SendError::Withdrawn) => Err(SendError::IdDerived),
            answer => answer,
        }
    }

    pub fn refusal_to_follow(&self, id: &str) -> Result<Option<String>> {
        let is_last_word = self.read(|books| books.unpaid(id))?.is_some_and(|unpaid| {
            let first = unpaid.first_line.recipient(self.keys.network);
            is_lookalike(id, (unpaid.line_count == 1).then_some(first).as_slice())
        });
        Ok(self.last_refusal(id)?.filter(|_| !is_last_word))
    }

    pub async fn is_paid(&self, id: String) -> Result<bool> {
        self.stop_id(id, Stop::Refuse).await
    }

    pub async fn close_id(&self, id: String) -> Result<bool> {
        self.stop_id(id, Stop::Close).await
    }

    pub fn begin_refusal(&self, id: String) -> Result<()> {
        self.keys.logging()?;
        self.store_cancel(&id, Stop::Refuse)?;
        self.spawn(async move |this| this.decide_cancel(&id, None).await.map(drop));
        Ok(())
    }

    async fn stop_id(&self, id: String, stop: Stop) -> Result<bool> {
        self.keys.logging()?;
        if !(1..=MAX_ID_BYTES).contains(&id.len()) {
            return Ok(false);
        }
        self.store_cancel(&id, stop)?;
        self.run(async move |this| {
            let is_late = this.decide_cancel(&id, Some(stop)).await?;
            let is_paid = is_late && this.goes_through(&id).await?;
            this.durable().await?;
            Ok(is_paid)
        })
        .await
    }

    /// Waits, however long, for the spends of a payment that a cancel came too late for. Until then it has
    /// not paid, and in a stalled cell it may never. False if they are burnt.
    pub async fn goes_through(&self, id: &str) -> Result<bool> {
        let IdState::Taken { transaction, .. } = self.read(|books| books.id_state(id))? else {
            return Ok(true);
        };
        self.finish_payment(id).await?;
        self.transfers.await_saved(&transaction).await;
        Ok(self.read(|books| books.fate(&transaction))? != Some(Fate::Burnt))
    }

    pub async fn finish_payment(&self, id: &str) -> Result<()> {
        if let IdState::Taken { transaction, .. } = self.read(|books| books.id_state(id))? {
            let finished = async {
                self.transfers.await_id(&transaction, id).await;
                self.until([&self.signal], || Ok(self.find(id).is_none())).await
            };
            self.client().timeout(FINISH_PATIENCE, finished).await.transpose()?;
        }
        Ok(())
    }

    /// Returns the strongest stop that the id waits for.
    pub fn store_cancel(&self, id: &str, stop: Stop) -> Result<Stop> {
        let stop = self.write(|books| books.add_cancel(id, stop))?;
        self.halt_order(id);
        Ok(stop)
    }

    /// Has this copy's order or plan of the id refused, unless an intent of it is decided first.
    fn halt_order(&self, id: &str) {
        if let Some(handle) = self.find(id) {
            handle.withdraw();
            self.signal.notify_all();
        }
        self.dispatcher.take_back(id);
    }

    /// Decides the id's stored cancel, and says whether it had paid. An earlier cancel of the id may end
    /// meanwhile and take the record with it, so a caller that needs an answer gives its `stop` again.
    async fn decide_cancel(&self, id: &str, stop: Option<Stop>) -> Result<bool> {
        let deciding = &self.cancels;
        self.until([&self.signal], || Ok(deciding.borrow_mut().insert(id.to_owned()))).await?;
        let decide = async {
            let stop = match stop {
                Some(stop) => Some(self.store_cancel(id, stop)?),
                None => self.read(|books| books.cancel(id))?,
            };
            let Some(stop) = stop else { return Ok(false) };
            self.durable().await?;
            let next = self.stop_in_log(id, stop, &Refusal::Withdrawn).await?;
            self.end_cancel(id, stop, next).map(|()| next.is_none())
        };
        let is_paid = decide.await;
        deciding.borrow_mut().remove(id);
        self.signal.notify_all();
        is_paid
    }

    /// Ends a stored cancel, and the id's order. `next` is the id's new life, unless it has paid.
    fn end_cancel(&self, id: &str, stop: Stop, next: Option<Life>) -> Result<()> {
        self.write(|books| books.end_cancel(id, stop, next))?;
        if let (Some(handle), Some(next)) = (self.find(id), next) {
            handle.cancelled.set(Some(next));
        }
        self.signal.notify_all();
        Ok(())
    }

    /// Ends the id's present life on every copy, and returns the next. `None` if the id has paid.
    pub(super) async fn stop_in_log(
        &self,
        id: &str,
        stop: Stop,
        reason: &Refusal,
    ) -> Result<Option<Life>> {
        if self.receipt(id)?.is_some() {
            return Ok(None);
        }
        let state = || self.read(|books| books.id_state(id));
        if matches!(state()?, IdState::Open(life) if !life.is_closed()) {
            self.persist(async |_| self.old.consult_old_id(id).await).await?;
            let ordered = self.read(|books| books.placed(id))?.map(|placed| placed.life);
            let life = self.read(|books| books.known_life(id))?.max(ordered.unwrap_or(Life::FIRST));
            let (id, nonce) = (Text(id.to_owned()), self.client().random_bytes());
            if *reason != Refusal::Withdrawn {
                let value = List(borsh::to_vec(reason).expect("memory takes any encoding"));
                self.await_import().await?;
                self.append(Plain::Attached { name: Text(Refusal::name_of_note(nonce)), value })?;
            }
            self.record(Plain::Stopped { id, life, stop, nonce }).await?;
        }
        Ok(match state()? {
            IdState::Open(life) => Some(life),
            IdState::Taken { .. } => None,
        })
    }

    /// Picks up the cancels that an earlier run left without a verdict.
    pub(super) fn reload_cancels(&self) -> Result<()> {
        self.read(|books| books.cancelled_ids())?.into_iter().for_each(|id| self.resume_cancel(id));
        Ok(())
    }

    pub fn resume_cancel(&self, id: String) {
        self.spawn(async move |this| {
            this.transfers.awake().await?;
            this.decide_cancel(&id, None).await.map(drop)
        });
    }

    /// How many cancels have yet to end, but for those that wait for a stalled cell.
    pub fn count_cancels(&self) -> Result<u64> {
        let ids = self.read(|books| books.cancelled_ids())?;
        Ok(ids.iter().filter(|id| !self.old.is_id_stalled(id)).count() as u64
            + self.count_name_cancels()?)
    }

    pub async fn await_cancel(&self, id: &str) -> Result<()> {
        self.until([&self.written], || Ok(!self.is_being_cancelled(id)?)).await
    }

    /// How many of those have yet to end, but for those that wait for a stalled cell. A sync waits for them.
    fn count_name_cancels(&self) -> Result<u64> {
        let mut stored = self.read(Books::name_cancels)?;
        let unlogged = self.read(Books::unlogged_cancels)?;
        stored.retain(|it| unlogged.contains(it) || !self.old.is_id_stalled(&it.name));
        Ok(stored.len() as u64)
    }
}
