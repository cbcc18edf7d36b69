//! A payment request is paid once under its own id, even if another id has paid it.
//!
//! The log does not say that a payment was meant for a request, so any with its terms counts, but for those that the
//! request names as [`Counted`]. The proposer checks that, and not the fold, where it would change what old logs mean.
//!
//! If a counted payment has the request's own id, a [later one](PaymentUri::later_id) takes its place. To the fold and
//! to earlier releases that is any id, and so its payment counts as the request's.

use thistle_money::{Amount, Counted, NetworkId, OneTimeKey, PaymentUri, Serial, WalletAddress};
use thistle_store::{StoreError, StoreExt};

use super::Books;
use crate::fold::tables::{COUNTED, HEAD, PAID_REQUESTS};
use crate::history::{Cause, Posting};
use crate::payment::{Destination, Line, Order};
use crate::{Payee, Recipient};

const INDEXED: &[u8] = b"requests-indexed";

/// The requests that a payment may be for. A payer may add a memo to a request that has none.
pub(crate) fn requests_for(
    address: WalletAddress,
    amount: Amount,
    memo: &str,
) -> impl Iterator<Item = String> {
    [memo.to_owned(), String::new()].into_iter().filter_map(move |memo| {
        PaymentUri { address, amount: Some(amount), memo, expires: None }.payment_id()
    })
}

/// Whether `id` is that of a request for this payment.
pub(crate) fn is_of_request(id: &str, recipients: &[Recipient]) -> bool {
    matches!(recipients, [Recipient { payee: Payee::Address(address), amount, memo }]
        if requests_for(*address, *amount, memo).any(|it| it == id))
}

/// A payment under one request's id is for no other.
pub fn names_its_request(id: Option<&str>) -> bool {
    id.is_some_and(PaymentUri::is_payment_id)
}

/// The requests that a line of the order with this `id` may be for.
pub(crate) fn requests_met(id: Option<&str>, line: &Line, network: NetworkId) -> Vec<String> {
    let Destination::Wallet(keys) = line.to else { return Vec::new() };
    let met = requests_for(keys.address(network), line.amount, &line.memo);
    met.filter(|it| !names_its_request(id) || id == Some(it)).collect()
}

/// An order under an id of its request.
pub struct Request<'a> {
    pub id: &'a str,
    pub(crate) first_id: &'a str,
    amount: Amount,
    network: NetworkId,
}

impl<'a> Request<'a> {
    pub fn of(order: &'a Order, network: NetworkId) -> Option<Self> {
        let id = order.id.as_deref()?;
        let first_id = PaymentUri::first_id(id)?;
        let [line] = &order.lines[..] else { return None };
        Some(Self { id, first_id, amount: line.amount, network }).filter(|it| it.is_met_by(line))
    }

    fn is_met_by(&self, Line { to, amount, memo }: &Line) -> bool {
        matches!(to, Destination::Wallet(keys) if *amount == self.amount
            && requests_for(keys.address(self.network), *amount, memo).any(|it| it == self.first_id))
    }

    pub fn is_also_in(&self, order: &Order) -> bool {
        order.id.as_deref().and_then(PaymentUri::first_id).is_none()
            && order.lines.iter().any(|it| self.is_met_by(it))
    }
}

/// Whether the order is under no request's id, and has the terms of the request with this first id.
pub fn may_pay_request(order: &Order, first_id: &str, network: NetworkId) -> bool {
    order.id.as_deref().and_then(PaymentUri::first_id).is_none()
        && order
            .lines
            .iter()
            .any(|it| requests_met(None, it, network).iter().any(|id| id == first_id))
}

/// The requests that another id may have paid by this posting.
fn requests_paid_by(posting: &Posting, network: NetworkId) -> Vec<String> {
    match &posting.cause {
        Cause::Sent { to: Some((keys, _)), id, .. } if !names_its_request(id.as_deref()) => {
            requests_for(keys.address(network), posting.output.amount, &posting.memo).collect()
        }
        _ => Vec::new(),
    }
}

fn serial_note(key: &OneTimeKey) -> String {
    format!("serial:{key}")
}

impl Books {
    /// The serial of the request that the payment to `key` was made for, if its payer has noted that.
    pub fn serial_paid_by(&self, key: &OneTimeKey) -> Result<Option<Serial>, StoreError> {
        Ok(self.attachment(&serial_note(key))?.and_then(|it| Serial::from_bytes(&it.value)))
    }

    pub fn note_serial(&mut self, key: &OneTimeKey, serial: Serial) {
        self.offer(serial_note(key), serial.to_bytes());
    }

    /// Whether the payment to `key` is known not to be for the request that has `counted`.
    pub fn is_counted(&self, counted: &Counted, key: &OneTimeKey) -> Result<bool, StoreError> {
        Ok(counted.has(key, self.serial_paid_by(key)?))
    }

    pub fn counted(&self, id: &str) -> Result<Counted, StoreError> {
        let stored = PaymentUri::first_id(id).map(|_| self.store.load(COUNTED, id.as_bytes()));
        Ok(stored.transpose()?.flatten().unwrap_or_default())
    }

    pub fn set_counted(&mut self, id: &str, counted: &Counted) {
        if PaymentUri::first_id(id).is_some() {
            match counted.is_empty() {
                true => self.store.delete(COUNTED, id.as_bytes()),
                false => self.store.save(COUNTED, id.as_bytes(), counted),
            }
        }
    }

    pub fn has_paid_but_for(
        &mut self,
        request: &Request,
        counted: &Counted,
    ) -> Result<bool, StoreError> {
        self.has_other_id_paid(request.first_id, counted)
    }

    /// Whether the request with this first id has a payment under another that is not `counted`. The index has no
    /// keys, so this may read the whole history. Few requests name any payment.
    pub fn has_other_id_paid(
        &mut self,
        first_id: &str,
        counted: &Counted,
    ) -> Result<bool, StoreError> {
        let has_paid = self.has_paid(first_id)?;
        if !has_paid || counted.is_empty() {
            return Ok(has_paid);
        }
        let mut has_other = false;
        self.visit_postings(self.totals.last_sequence, |books, it| {
            has_other = has_other
                || requests_paid_by(&it, books.network).iter().any(|id| id == first_id)
                    && !books.is_counted(counted, &it.output.key)?;
            Ok(())
        })?;
        Ok(has_other)
    }

    /// Only a wallet that pays requests keeps the index.
    fn has_paid(&mut self, first_id: &str) -> Result<bool, StoreError> {
        let (mut indexed, network) = (self.store.load(HEAD, INDEXED)?.unwrap_or(0), self.network);
        while let postings @ [.., (last, _)] = &self.postings(indexed, Self::POSTINGS_PER_READ)?[..]
        {
            for id in postings.iter().flat_map(|(_, it)| requests_paid_by(it, network)) {
                self.store.save(PAID_REQUESTS, id.as_bytes(), &());
            }
            indexed = *last;
            self.store.save(HEAD, INDEXED, &indexed);
        }
        Ok(self.store.get(PAID_REQUESTS, first_id.as_bytes())?.is_some())
    }

    /// A posting of an earlier release may learn late whom it paid.
    pub(crate) fn index_requests_anew(&mut self) {
        self.store.delete(HEAD, INDEXED);
    }
}
