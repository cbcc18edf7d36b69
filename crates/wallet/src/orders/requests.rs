//! Keeping a payment request from being paid beside a payment under another id.

use thistle_books::{IdState, Order, Request, SendError, WalletError, names_its_request};
use thistle_money::Counted;

use super::Orders;
use crate::context::Result;

impl Orders {
    /// Refuses an order whose request has expired, unless its id has paid.
    pub(super) async fn refuse_expired(
        &self,
        id: &str,
        order: &Order,
        counted: &Counted,
    ) -> Result<(), SendError> {
        if self.is_paid(id.to_owned()).await? {
            return Ok(());
        }
        let is_paid = self.is_request_paid(order, counted, || false).await?;
        Err(if is_paid { SendError::RequestPaid } else { SendError::Expired })
    }

    /// Whether the order is a request's, and another id has paid that. Unless it `is_over`, it waits for any
    /// such payment that is under way.
    pub(super) async fn is_request_paid(
        &self,
        order: &Order,
        counted: &Counted,
        is_over: impl Fn() -> bool,
    ) -> Result<bool> {
        let Some(request) = Request::of(order, self.keys.network) else { return Ok(false) };
        self.await_import().await?;
        let is_moot = || Ok::<_, WalletError>(is_over() || self.is_id_taken(request.id)?);
        self.until([&self.signal, &self.written], || {
            Ok(is_moot()? || !self.is_under_way_otherwise(&request)?)
        })
        .await?;
        Ok(!is_moot()? && self.write(|books| books.has_paid_but_for(&request, counted))?)
    }

    fn is_under_way_otherwise(&self, request: &Request) -> Result<bool> {
        for transfer in self.transfers.unsaved() {
            if transfer.built.plan.orders.iter().any(|order| request.is_also_in(order)) {
                self.transfers.finish_transfer(&transfer.built.id());
                return Ok(true);
            }
        }
        self.read(|books| {
            for id in self.by_id.borrow().keys().filter(|id| !names_its_request(Some(id))) {
                if books.placed(id)?.is_some_and(|it| request.is_also_in(&it.order))
                    && matches!(books.id_state(id)?, IdState::Open(_))
                {
                    return Ok(true);
                }
            }
            Ok(false)
        })
    }
}
