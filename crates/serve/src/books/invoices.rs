//! Invoices. Payments are added up by memo, so it does not matter which of the two is known first.

use borsh::{BorshDeserialize, BorshSerialize};
use thistle_money::{Amount, OneTimeKey};
use thistle_store::{Store, StoreError, StoreExt};
use thistle_wallet::{Past, Terms};

use super::{AWAITED, Books, FORESEEN, LISTED, MOST_SEARCHED, TAKINGS, TERMS};
use crate::invoice::{Invoice, Status};

#[derive(BorshSerialize, BorshDeserialize)]
struct Takings {
    received: Amount,
    last_key: OneTimeKey,
    /// An event has said that it completes the invoice.
    is_completed: bool,
}

/// An invoice as a payment, or its own making, has left it.
pub(super) struct Credit {
    pub invoice: Invoice,
    pub completes: bool,
}

fn place_in_list(reference: &str, terms: Terms) -> Vec<u8> {
    [&(!terms.created_unix_ms).to_be_bytes(), reference.as_bytes()].concat()
}

impl Books {
    pub fn terms(&self, reference: &str) -> Result<Option<Terms>, StoreError> {
        self.store.load(TERMS, reference.as_bytes())
    }

    fn takings(&self, reference: &str) -> Result<Option<Takings>, StoreError> {
        self.store.load(TAKINGS, reference.as_bytes())
    }

    pub fn invoice(&self, reference: &str) -> Result<Option<Invoice>, StoreError> {
        let Some(terms) = self.terms(reference)? else { return Ok(None) };
        let received = self.takings(reference)?.map_or(Amount::ZERO, |takings| takings.received);
        let received =
            received.max(self.store.load(FORESEEN, reference.as_bytes())?.unwrap_or(received));
        Ok(Some(Invoice { reference: reference.to_owned(), terms, received }))
    }

    pub(super) fn put_terms(&mut self, reference: &str, terms: Terms) {
        self.store.save(TERMS, reference.as_bytes(), &terms);
        self.store.save(LISTED, &place_in_list(reference, terms), reference);
    }

    fn is_awaited(&self, reference: &str) -> Result<bool, StoreError> {
        Ok(self.store.get(AWAITED, reference.as_bytes())?.is_some())
    }

    /// What the archive is to hold for an invoice that only these books have.
    pub fn to_archive(&self, invoice: &Invoice) -> Result<Vec<u8>, StoreError> {
        let Invoice { reference, terms, .. } = invoice;
        let is_completed = self.takings(reference)?.is_some_and(|it| it.is_completed);
        let past =
            if is_completed && !self.is_awaited(reference)? { Past::Completed } else { Past::Open };
        let mut value = terms.to_bytes();
        if terms.is_of_first_format() {
            past.serialize(&mut value)?;
        }
        Ok(value)
    }

    /// Their references, each with what the archive is to hold.
    pub fn awaited_of_first_format(&self) -> Result<Vec<(String, Vec<u8>)>, StoreError> {
        let mut offers = Vec::new();
        for (name, ()) in self.store.range(AWAITED, &[], usize::MAX)? {
            let invoice = self.invoice(&String::from_utf8_lossy(&name))?;
            if let Some(invoice) = invoice.filter(|it| it.terms.is_of_first_format()) {
                offers.push((invoice.reference.clone(), self.to_archive(&invoice)?));
            }
        }
        Ok(offers)
    }

    /// Shows an invoice as it stands, ahead of its events.
    pub fn foresee(
        &mut self,
        reference: &str,
        terms: Terms,
        received: Amount,
    ) -> Result<(), StoreError> {
        if self.replace_terms(reference, terms)? {
            self.store.put(AWAITED, reference.as_bytes(), Vec::new());
        }
        // Each start goes through the chronicle again.
        if self.store.load(FORESEEN, reference.as_bytes())? < Some(received) {
            self.store.save(FORESEEN, reference.as_bytes(), &received);
        }
        Ok(())
    }

    /// Returns whether their amount is news. Events tell nothing else of the terms.
    fn replace_terms(&mut self, reference: &str, terms: Terms) -> Result<bool, StoreError> {
        let known = self.terms(reference)?;
        if known != Some(terms) {
            if let Some(known) = known {
                self.store.delete(LISTED, &place_in_list(reference, known));
            }
            self.put_terms(reference, terms);
        }
        Ok(known.is_none_or(|known| known.amount != terms.amount))
    }

    /// As [`Books::adopt`], for an invoice that a payment's event has completed in other books.
    pub fn adopt_completed(&mut self, reference: &str, terms: Terms) -> Result<(), StoreError> {
        self.take_terms(reference, terms).map(drop)
    }

    /// Takes the wallet's word for an invoice's terms. Payments that came before count toward it.
    pub fn adopt(&mut self, reference: &str, terms: Terms) -> Result<(), StoreError> {
        let Some((credit, last_key)) = self.take_terms(reference, terms)? else { return Ok(()) };
        self.record_match(credit, last_key)
    }

    /// If the terms are news and payments came before them, gives what those add up to, and the last one.
    fn take_terms(
        &mut self,
        reference: &str,
        terms: Terms,
    ) -> Result<Option<(Credit, OneTimeKey)>, StoreError> {
        let was_awaited = self.is_awaited(reference)?;
        if was_awaited {
            self.store.delete(AWAITED, reference.as_bytes());
        }
        if !self.replace_terms(reference, terms)? && !was_awaited {
            return Ok(None);
        }
        let Some(Takings { last_key, .. }) = self.takings(reference)? else { return Ok(None) };
        Ok(self.credit(reference, Amount::ZERO, last_key)?.map(|credit| (credit, last_key)))
    }

    /// Makes the event that completes the invoice, if it is paid.
    pub(super) fn complete_if_paid(&mut self, reference: &str) -> Result<(), StoreError> {
        if let Some(invoice) = self.invoice(reference)?.filter(|it| it.progress() == Status::Paid)
            && let Some(Takings { last_key, .. }) = self.takings(reference)?
        {
            self.record_match(Credit { invoice, completes: true }, last_key)?;
        }
        Ok(())
    }

    /// Counts a payment with the memo of `reference`, and gives its invoice if there is one.
    pub(super) fn credit(
        &mut self,
        reference: &str,
        amount: Amount,
        last_key: OneTimeKey,
    ) -> Result<Option<Credit>, StoreError> {
        let (before, was_completed) =
            self.takings(reference)?.map_or((0, false), |it| (it.received.0, it.is_completed));
        let received = Amount(before.saturating_add(amount.0));
        // Other books do not have these terms yet.
        let terms = if self.is_awaited(reference)? { None } else { self.terms(reference)? };
        let credit = terms.map(|terms| {
            let invoice = Invoice { reference: reference.to_owned(), terms, received };
            Credit { completes: !was_completed && invoice.progress() == Status::Paid, invoice }
        });
        let is_completed = was_completed || credit.as_ref().is_some_and(|it| it.completes);
        self.store.save(
            TAKINGS,
            reference.as_bytes(),
            &Takings { received, last_key, is_completed },
        );
        Ok(credit)
    }

    /// Up to `limit` wanted invoices that are older than `after`, newest first, and the last one that
    /// was looked at unless the list ends here.
    pub fn invoices(
        &self,
        after: Option<&Invoice>,
        limit: usize,
        is_wanted: impl Fn(&Invoice) -> bool,
    ) -> Result<(Vec<Invoice>, Option<Invoice>), StoreError> {
        let from = after.map(|it| [place_in_list(&it.reference, it.terms), vec![0]].concat());
        let references =
            self.store.range::<String>(LISTED, &from.unwrap_or_default(), MOST_SEARCHED + 1)?;
        let (mut found, mut last) = (Vec::new(), None);
        for (searched, (_, reference)) in references.iter().enumerate() {
            if found.len() == limit || searched == MOST_SEARCHED {
                return Ok((found, last));
            }
            last = self.invoice(reference)?;
            found.extend(last.clone().filter(&is_wanted));
        }
        Ok((found, None))
    }
}
