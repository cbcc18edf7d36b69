//! Payments that stay out of the chronicle while an unread page may hold their invoice's terms.
//!
//! Ahead of its terms, such a payment would make this copy complete the invoice with a `matched` event that no
//! other copy has, and a shop would deliver again. It waits until some page gives the terms, or no earlier
//! place is unread. A payment whose terms are known never waits, so billing goes on beside a dead cell.

use std::ops::ControlFlow;

use borsh::{BorshDeserialize, BorshSerialize};
use thistle_crypto::hash;
use thistle_store::{StoreError, StoreExt, Table, decode};

use crate::books::Books;
use crate::history::Posting;
use crate::{Wallet, WalletError};

/// The hash of a memo, a place and a record's index there, to the payment.
const UNMATCHED: Table = Table(35);

/// A payment belongs to an invoice if its memo is this and then the invoice's reference. That memo is also
/// the name of the attachment that holds the invoice's terms.
pub const INVOICE_PREFIX: &str = "invoice:";

#[derive(BorshSerialize, BorshDeserialize)]
struct Unmatched {
    place: u64,
    posting: Posting,
}

fn prefix_of(memo: &str) -> [u8; 32] {
    hash("thistle/unmatched", &memo).0
}

impl Books {
    /// Chronicles the payment at `index` of the page in `place`, or has it wait.
    pub fn index_payment(
        &mut self,
        (place, index): (u64, u64),
        posting: Posting,
        is_watch_only: bool,
    ) -> Result<(), StoreError> {
        if !posting.memo.starts_with(INVOICE_PREFIX) {
            return self.chronicle_payment(posting);
        }
        let (prefix, payment) = (prefix_of(&posting.memo), Unmatched { place, posting });
        if self.must_wait(&payment, is_watch_only)? {
            let key = [&prefix[..], &place.to_be_bytes(), &index.to_be_bytes()].concat();
            self.store.save(UNMATCHED, &key, &payment);
            return Ok(());
        }
        self.release_payments_to(&payment.posting.memo, place)?;
        self.chronicle_payment(payment.posting)
    }

    /// Chronicles the waiting payments with this memo, from pages up to `last_place`.
    pub fn release_payments_to(&mut self, memo: &str, last_place: u64) -> Result<(), StoreError> {
        let mut payments = self.unmatched(&prefix_of(memo))?;
        payments.retain(|(_, payment)| payment.place <= last_place);
        self.release(payments)
    }

    fn must_wait(&self, payment: &Unmatched, is_watch_only: bool) -> Result<bool, StoreError> {
        Ok(self.places.unread.first().is_some_and(|unread| *unread < payment.place)
            && self.shown_attachment(&payment.posting.memo, is_watch_only)?.is_none())
    }

    fn unmatched(&self, prefix: &[u8]) -> Result<Vec<(Vec<u8>, Unmatched)>, StoreError> {
        let mut found = Vec::new();
        self.store.scan(UNMATCHED, prefix, &mut |key, value| {
            if !key.starts_with(prefix) {
                return ControlFlow::Break(());
            }
            found.push(decode(UNMATCHED, value).map(|payment| (key.to_vec(), payment)));
            ControlFlow::Continue(())
        })?;
        found.into_iter().collect()
    }

    fn release(&mut self, payments: Vec<(Vec<u8>, Unmatched)>) -> Result<(), StoreError> {
        payments.into_iter().try_for_each(|(key, payment)| {
            self.store.delete(UNMATCHED, &key);
            self.chronicle_payment(payment.posting)
        })
    }
}

impl Wallet {
    /// Chronicles the payments that need wait no longer. It ends a reading, since each of the pages that
    /// have reopened together may hold an earlier payment to the same invoice.
    pub(crate) fn release_payments(&self) -> Result<(), WalletError> {
        let mut free = Vec::new();
        for (key, payment) in self.read(|books| books.unmatched(&[]))? {
            if !self.read(|books| books.must_wait(&payment, self.is_watch_only()))? {
                free.push((key, payment));
            }
        }
        if !free.is_empty() {
            free.sort_by_key(|(_, payment)| payment.place);
            self.write(|books| books.release(free))?;
            self.0.progress.notify_all();
        }
        Ok(())
    }
}
