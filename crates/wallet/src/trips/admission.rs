//! Why a trip is not logged. Its user has the signer forget a plan that is *void*, and its coins then sign anew. So
//! `submit` says that only of what the log has: clocks differ, stalls end, and a stored cancel is at one desk.

use std::rc::Rc;

use thistle_books::payout::Batch;
use thistle_books::{IdState, Life, Order, Refusal, SubmitError, WalletError, missing};

use super::{Trip, Trips};
use crate::context::{Bar, Result, Spending};

impl Trips {
    /// Fails unless the gate would let the trip pass now.
    pub(super) async fn admit(&self, trip: &Trip) -> Result<(), SubmitError> {
        loop {
            let spending = self.spending_of(trip)?;
            let Some((bar, order)) = self.bar_to_spending(&spending)? else {
                self.check_fit(trip)?;
                let twice = SubmitError::Invalid("it uses a coin, an id or a row twice");
                return self.would_count(&spending)?.then_some(()).ok_or(twice);
            };
            if !matches!(bar, Bar::Ended | Bar::Cancelling) {
                self.check_fit(trip)?;
            }
            let id = order.and_then(|it| it.id.as_deref()).unwrap_or_default();
            let void = SubmitError::Void(id.to_owned());
            let (reason, error) = match (bar, order) {
                (Bar::Frozen, _) => return Err(SubmitError::Frozen),
                (Bar::Stalled, _) | (_, None) => return Err(SubmitError::Stalled),
                (Bar::Ended, _) => {
                    let is_late =
                        self.has_expired(trip.conditions.expires) && !self.is_id_taken(id)?;
                    return Err(if is_late { SubmitError::Expired } else { void });
                }
                (Bar::Cancelling, _) => {
                    self.payouts.log_cancels_for(id).await?;
                    continue;
                }
                (Bar::Contested, Some(order)) => {
                    self.orders.await_rivals(order, &trip.conditions).await?;
                    continue;
                }
                (Bar::Expired, _) => (Refusal::Withdrawn, SubmitError::Expired),
                (Bar::Reserved, _) => (Refusal::Reserved, void),
                (Bar::RequestPaid, _) => (Refusal::RequestPaid, void),
                (Bar::Twins(ids), _) => (Refusal::Twins(ids.clone()), SubmitError::Twins(ids)),
            };
            if let Some(batch) = Batch::of(id).filter(|_| error == SubmitError::Expired) {
                // A held payout is not opened again until an amendment has replaced the request.
                let payout = self.read(|books| books.standing_by_key(&batch.payout))?;
                let name =
                    payout.ok_or_else(|| missing("payouts")).map_err(WalletError::from)?.name;
                self.payouts.cancel_by_name(name.as_str()).await?;
            } else if !id.is_empty() {
                self.orders.refuse_id(id, &reason).await?;
            }
            return Err(error);
        }
    }

    pub(super) fn spending_of(&self, trip: &Trip) -> Result<Spending> {
        let mut transactions = Vec::new();
        for built in &trip.built {
            let lives = built.plan.ids().map(|id| self.life_in(trip, id));
            transactions.push((Rc::clone(built), lives.collect::<Result<_>>()?));
        }
        Ok(Spending { transactions, conditions: Some(trip.conditions.clone()) })
    }

    /// A batch has its payout's version in place of a life.
    fn life_in(&self, trip: &Trip, id: &str) -> Result<Life> {
        Ok(match (Batch::of(id), self.read(|books| books.id_state(id))?) {
            (Some(_), IdState::Open(present)) => present,
            _ => trip.conditions.life,
        })
    }

    /// Whether the wallet has its coins and its rows.
    fn check_fit(&self, trip: &Trip) -> Result<(), SubmitError> {
        // The record names a batch's rows, and every copy builds the transaction from those.
        for order in trip.built.iter().flat_map(|it| &it.plan.orders) {
            if let Some(batch) = order.id.as_deref().and_then(Batch::of) {
                let lines = self.read(|books| books.lines_of(&batch))?;
                if (Order { id: None, lines }).digest() != order.digest() {
                    return Err(SubmitError::Invalid("its rows are not those of the payout"));
                }
            }
        }
        self.roots_of(trip).map(drop)
    }
}
