//! A payment request is paid once under its own id, even if another id has paid it.
//!
//! Any payment with a request's terms counts, unless it is known to have been for another. The proposer
//! checks that, and not the fold, where it would change what old logs mean.
//!
//! A request's *plain* id is the one that it would have without its tag. Release 0.5.0 knows no other.

use std::ops::ControlFlow;

use thistle_crypto::Hash;
use thistle_log::Appending;
use thistle_money::{Amount, NetworkId, PartName, RequestTag, WalletAddress};
use thistle_store::{StoreError, StoreExt, Table, decode};

use crate::books::{Books, HEAD, IdState};
use crate::history::{Cause, Posting};
use crate::log::Record;
use crate::payment::{Destination, Line, Order};
use crate::plan::Built;
use crate::{Payee, PaymentUri, Recipient, SendError, Wallet, WalletError, migrate};

/// A plain id and the number of a payment with its terms, to that payment's name and its request's serial.
/// It goes as far as the history is [`INDEXED`].
const EQUAL_PAYMENTS: Table = Table(114);
const INDEXED: &[u8] = b"equal-payments-indexed";

/// What a plain id is taken for, in place of an order's digest, by a payment under a tagged one.
pub(crate) const PAID_WITH_A_TAG: Hash = Hash([0; 32]);

/// The plain ids of the requests that a payment may be for. A payer may add a memo to a request that has none.
fn requests_for(
    address: WalletAddress,
    amount: Amount,
    memo: &str,
) -> impl Iterator<Item = String> {
    [memo.to_owned(), String::new()].into_iter().filter_map(move |memo| {
        PaymentUri { address, amount: Some(amount), memo, expires: None, tag: None }.payment_id()
    })
}

/// Whether `id` is that of a request for this payment.
pub(super) fn is_of_request(id: &str, recipients: &[Recipient]) -> bool {
    let Some((id, _)) = PaymentUri::split_id(id) else { return false };
    matches!(recipients, [Recipient { payee: Payee::Address(address), amount, memo }]
        if requests_for(*address, *amount, memo).any(|it| it == id))
}

/// The same for a line of the order with this `id`. One under a request's id is for no other.
pub(crate) fn requests_met(id: Option<&str>, line: &Line, network: NetworkId) -> Vec<String> {
    let Destination::Wallet(keys) = line.to else { return Vec::new() };
    let named = id.and_then(PaymentUri::split_id).map(|(plain_id, _)| plain_id);
    let met = requests_for(keys.address(network), line.amount, &line.memo);
    met.filter(|it| named.is_none_or(|named| named == it)).collect()
}

/// An order under the id of its request.
struct Request<'a> {
    id: &'a str,
    plain_id: &'a str,
    tag: Option<RequestTag>,
    amount: Amount,
    network: NetworkId,
}

impl<'a> Request<'a> {
    fn of(order: &'a Order, network: NetworkId) -> Option<Self> {
        let id = order.id.as_deref()?;
        let (plain_id, tag) = PaymentUri::split_id(id)?;
        let [line] = &order.lines[..] else { return None };
        Some(Self { id, plain_id, tag, amount: line.amount, network }).filter(|it| it.is_in(order))
    }

    fn is_in(&self, order: &Order) -> bool {
        let named = order.id.as_deref().and_then(PaymentUri::split_id);
        let lines = order.lines.iter().filter(|line| line.amount == self.amount);
        let mut met = lines.flat_map(|line| requests_met(order.id.as_deref(), line, self.network));
        named.is_none_or(|(plain_id, _)| plain_id == self.plain_id)
            && met.any(|it| it == self.plain_id)
    }

    fn may_have(&self, serial: Option<u32>) -> bool {
        let own = self.tag.as_ref().and_then(RequestTag::serial);
        own.zip(serial).is_none_or(|(own, other)| own == other)
    }

    /// Whether its maker had all these payments, the latest of which comes last.
    fn follows(&self, payments: &[PartName]) -> bool {
        let Some(RequestTag::After(parts)) = &self.tag else { return payments.is_empty() };
        let named = if parts.len() < RequestTag::MAX_PARTS { payments.len() } else { 1 };
        payments.iter().rev().take(named).all(|it| parts.contains(it))
    }
}

impl Books {
    pub(crate) fn request_serial(&self, id: Option<&str>) -> Result<Option<u32>, StoreError> {
        let Some(id) = id else { return Ok(None) };
        Ok(match PaymentUri::split_id(id) {
            Some((_, tag)) => tag.and_then(|it| it.serial()),
            None => self.remark(id)?.and_then(|it| it.request_serial),
        })
    }

    fn may_also_pay(&self, order: &Order, request: &Request) -> Result<bool, StoreError> {
        let id = order.id.as_deref();
        Ok(id != Some(request.id)
            && request.is_in(order)
            && request.may_have(self.request_serial(id)?))
    }

    /// Only a wallet that pays requests keeps the index.
    fn index_payments(&mut self, network: NetworkId) -> Result<(), StoreError> {
        let mut indexed = self.store.load(HEAD, INDEXED)?.unwrap_or(0);
        while let postings @ [.., (last, _)] = &self.postings(indexed, Self::POSTINGS_PER_READ)?[..]
        {
            for (sequence, Posting { output, memo, cause, .. }) in postings {
                let Cause::Sent { to: Some((keys, _)), id, .. } = cause else { continue };
                let (id, to) = (id.as_deref(), Destination::Wallet(*keys));
                let line = Line { to, amount: output.amount, memo: memo.clone() };
                let row = (PartName::of(&output.key), self.request_serial(id)?);
                for plain_id in requests_met(id, &line, network) {
                    let key = [plain_id.as_bytes(), &sequence.to_be_bytes()].concat();
                    self.store.save(EQUAL_PAYMENTS, &key, &row);
                }
            }
            indexed = *last;
            self.store.save(HEAD, INDEXED, &indexed);
        }
        Ok(())
    }

    fn has_paid(&mut self, request: &Request) -> Result<bool, StoreError> {
        self.index_payments(request.network)?;
        let (start, mut rows) = (request.plain_id.as_bytes(), Vec::new());
        self.store.scan(EQUAL_PAYMENTS, start, &mut |key, row| {
            if !key.starts_with(start) {
                return ControlFlow::Break(());
            }
            rows.push(decode(EQUAL_PAYMENTS, row));
            ControlFlow::Continue(())
        })?;
        let mut payments = Vec::new();
        for row in rows {
            let (name, serial): (PartName, _) = row?;
            payments.extend(request.may_have(serial).then_some(name));
        }
        Ok(!request.follows(&payments))
    }

    /// A posting of an earlier release may learn late whom it paid.
    pub(crate) fn index_requests_anew(&mut self) {
        self.store.delete(HEAD, INDEXED);
    }
}

impl Wallet {
    /// Refuses an order whose request has expired, unless its id has paid.
    pub(super) async fn refuse_expired(&self, id: &str, order: &Order) -> Result<(), SendError> {
        if self.is_paid(id.to_owned()).await? {
            return Ok(());
        }
        let is_paid = self.is_request_paid(order, || false).await?;
        Err(if is_paid { SendError::RequestPaid } else { SendError::Expired })
    }

    /// Whether the order is a request's, and another id has paid that. Unless it `is_over`, it waits for any
    /// such payment that is under way.
    pub(super) async fn is_request_paid(
        &self,
        order: &Order,
        is_over: impl Fn() -> bool,
    ) -> Result<bool, WalletError> {
        let Some(request) = Request::of(order, self.0.keys.network) else { return Ok(false) };
        self.await_import().await?;
        self.persist(async |_| self.consult_old_id(request.plain_id).await).await?;
        let is_moot = || Ok::<_, WalletError>(is_over() || self.is_id_taken(request.id)?);
        self.until(|| Ok(is_moot()? || !self.is_under_way_otherwise(&request)?)).await?;
        Ok(!is_moot()? && self.write(|books| books.has_paid(&request))?)
    }

    fn is_under_way_otherwise(&self, request: &Request) -> Result<bool, WalletError> {
        for transfer in self.0.transfers.unsaved() {
            if self.may_any_pay(&transfer.built.plan.orders, request)? {
                self.finish_transfer(&transfer.built.id());
                return Ok(true);
            }
        }
        self.read(|books| {
            for (id, handle) in self.0.orders.by_id.borrow().iter() {
                // Or two requests would wait for each other.
                let goes_first = PaymentUri::split_id(id)
                    .is_none_or(|(plain, _)| plain == request.plain_id && handle.has_request.get());
                if goes_first
                    && let Some(placed) = books.placed(id)?
                    && books.may_also_pay(&placed.order, request)?
                    && matches!(books.id_state(id)?, IdState::Open(_))
                {
                    return Ok(true);
                }
            }
            Ok(false)
        })
    }

    fn may_any_pay(&self, orders: &[Order], request: &Request) -> Result<bool, WalletError> {
        self.read(|books| {
            orders.iter().try_fold(false, |any, it| Ok(any || books.may_also_pay(it, request)?))
        })
    }

    /// Has this copy's orders for requests look again, if these `orders` of another copy pay those.
    pub(crate) fn give_way_to(&self, orders: &[Order]) -> Result<(), WalletError> {
        let ids = self.0.orders.by_id.borrow();
        for id in ids.keys().filter(|id| PaymentUri::is_payment_id(id)) {
            if let Some(placed) = self.read(|books| books.placed(id))?
                && let Some(request) = Request::of(&placed.order, self.0.keys.network)
                && self.may_any_pay(orders, &request)?
            {
                self.take_back(id);
            }
        }
        Ok(())
    }

    /// Appends what keeps a copy of release 0.5.0 from paying these orders' requests again. That release takes
    /// an id with no intent only from the record by which it imports one.
    pub(crate) fn take_plain_ids(&self, built: &Built) -> Result<Vec<Appending>, WalletError> {
        let requests =
            built.plan.orders.iter().filter_map(|it| Request::of(it, self.0.keys.network));
        let take = |Request { plain_id, amount: total, .. }| {
            let (id, transaction, order) = (plain_id.to_owned(), built.id(), PAID_WITH_A_TAG);
            self.append(&Record::Old(migrate::Record::Paid { id, transaction, order, total }))
        };
        requests.filter(|it| it.tag.is_some()).map(take).collect()
    }
}
