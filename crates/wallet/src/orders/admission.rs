//! What the gate asks about an order's rivals, and what a plan needs to be judged like an order.

use thistle_books::{Conditions, Order, Refusal, Request, SendError, Stop};

use super::Orders;
use super::state::Asking;
use crate::context::{Bar, Result};

impl Orders {
    /// Those of this copy's order with the id, but for its life.
    pub fn conditions_of(&self, id: &str) -> Result<Conditions> {
        let counted = self.read(|books| books.counted(id))?;
        let unless_twin = self.conditions.borrow().get(id).cloned();
        Ok(Conditions { counted, unless_twin, ..Conditions::default() })
    }

    /// Those of a payment that is planned now. A plan is made of the whole log, so a command follows any refusal there.
    pub fn conditions_for(&self, id: &str, asking: &Asking) -> Result<Conditions, SendError> {
        let followed = self.refusal_to_follow(id)?;
        let refusal = followed.and_then(|last| match asking.is_command {
            true => Some(last),
            false => asking.refusal.clone(),
        });
        let Asking { expires, counted, unless_twin, is_all, has_expired, .. } = asking.clone();
        let (life, expires) =
            (self.life_of_request(id, refusal.as_deref())?, has_expired.then_some(0).or(expires));
        Ok(Conditions { life, expires, counted, unless_twin, is_all })
    }

    /// How a payment in the log bars the order, if one does.
    pub fn rival_of(&self, order: &Order, conditions: &Conditions) -> Result<Option<Bar>> {
        if let Some(request) = Request::of(order, self.keys.network) {
            if self.write(|books| books.has_paid_but_for(&request, &conditions.counted))? {
                return Ok(Some(Bar::RequestPaid));
            }
            let unsaved = self.transfers.unsaved();
            if unsaved.iter().flat_map(|it| &it.built.plan.orders).any(|it| request.is_also_in(it))
            {
                return Ok(Some(Bar::Contested));
            }
        }
        let (Some(id), Some(seen)) = (&order.id, &conditions.unless_twin) else { return Ok(None) };
        let twins = self.logged_twins(id, order, seen)?;
        Ok((!twins.is_empty()).then_some(Bar::Twins(twins)))
    }

    /// Returns once the log has what an earlier release did with the id.
    pub async fn ask_earlier_releases(&self, id: &str) -> Result<()> {
        self.persist(async |_| self.old.consult_old_id(id).await).await.map(drop)
    }

    /// Returns once the order is no longer [contested](Bar::Contested).
    pub async fn await_rivals(&self, order: &Order, conditions: &Conditions) -> Result<()> {
        self.is_request_paid(order, &conditions.counted, || false).await.map(drop)
    }

    /// Ends the id's present life in the log, unless it has paid.
    pub async fn refuse_id(&self, id: &str, reason: &Refusal) -> Result<()> {
        self.stop_in_log(id, Stop::Refuse, reason).await?;
        self.durable().await
    }
}
