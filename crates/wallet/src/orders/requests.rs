//! Keeping a payment request from being paid beside a payment under another id.

use thistle_books::{
    IdState, Life, Order, Payee, Payment, Receipt, Recipient, Request, SendError, WalletError,
    may_pay_request, names_its_request,
};
use thistle_money::{Counted, PaymentUri};

use super::Orders;
use crate::context::{Interest, Result};

impl Orders {
    pub async fn request_id(
        &self,
        request: &PaymentUri,
        counted: &Counted,
    ) -> Result<Option<String>> {
        let (Some(first), Some(amount)) = (request.payment_id(), request.amount) else {
            return Ok(None);
        };
        if counted.is_empty() || !self.has_paid_counted(&first, counted).await? {
            return Ok(Some(first));
        }
        let mut later = (2..).map(|number| PaymentUri::later_id(&first, number));
        let id = loop {
            let id = later.next().expect("each takes a record of the log");
            if !self.has_paid_counted(&id, counted).await?
                && self.read(|it| it.id_state(&id))? != IdState::Open(Life::CLOSED)
            {
                break id;
            }
        };
        let recipient = Recipient {
            payee: Payee::Address(request.address),
            amount,
            memo: request.memo.clone(),
        };
        let payment = Payment { id: Some(id.clone()), recipients: vec![recipient] };
        // Release 0.7.0 would pay a later id whatever else has paid the request, and refuses the first.
        let is_paid = match Order::new(&payment, self.keys.network) {
            Ok(order) => self.is_request_paid(&order, counted, || false).await?,
            Err(_) => false,
        };
        Ok(Some(if is_paid { first } else { id }))
    }

    /// Whether the id has made a payment that a request names as counted.
    async fn has_paid_counted(&self, id: &str, counted: &Counted) -> Result<bool> {
        // Many requests have a serial, and this copy's word is enough: an id that it wrongly takes for free pays nothing.
        if counted.has_keys() && self.look_at_id(id).await?.paid().is_some() {
            self.finish_payment(id).await?;
        }
        let (_, keys) = self.saved_order(id)?.unzip();
        let key = keys.and_then(|it| *it.first()?);
        key.map_or(Ok(false), |key| self.read(|books| books.is_counted(counted, &key)))
    }

    /// Whether the id is a request's, and the fold has another id that pays that. Only an order here has told which
    /// payments the request counts.
    pub fn is_paid_otherwise(&self, id: &str) -> Result<bool> {
        let Some(first) = PaymentUri::first_id(id) else { return Ok(false) };
        let unsaved = self.transfers.unsaved();
        let mut orders = unsaved.iter().flat_map(|it| &it.built.plan.orders);
        Ok(orders.any(|it| may_pay_request(it, first, self.keys.network))
            || self.write(|books| books.has_other_id_paid(first, &books.counted(id)?))?)
    }

    /// A receipt that the request names as counted is another payment's. A new one is noted as for its serial.
    pub(super) async fn check_receipt(
        &self,
        order: &Order,
        counted: &Counted,
        receipt: &Receipt,
    ) -> Result<(), SendError> {
        let [paid] = &receipt.outputs[..] else { return Ok(()) };
        if let Some(serial) = counted.serial().filter(|_| !receipt.repeated) {
            return Ok(self.change(|books| books.note_serial(&paid.key, serial))?);
        }
        let Some(request) = Request::of(order, self.keys.network) else { return Ok(()) };
        if !self.read(|books| books.is_counted(counted, &paid.key))? {
            return Ok(());
        }
        self.persist(async |_| self.catch_up(Interest::Money).await).await?;
        let is_paid = self.write(|books| books.has_paid_but_for(&request, counted))?;
        Err(if is_paid { SendError::RequestPaid } else { SendError::PartPaid })
    }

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
