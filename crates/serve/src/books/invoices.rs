//! Invoices. Payments are added up by memo, so it does not matter which of the two is known first.

use borsh::{BorshDeserialize, BorshSerialize};
use thistle_money::{Amount, OneTimeKey};
use thistle_store::{Store, StoreError, StoreExt};

use super::{Books, LISTED, MOST_SEARCHED, TAKINGS, TERMS};
use crate::invoice::{Invoice, Status, Terms};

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
        Ok(Some(Invoice { reference: reference.to_owned(), terms, received }))
    }

    pub(super) fn put_terms(&mut self, reference: &str, terms: Terms) {
        self.store.save(TERMS, reference.as_bytes(), &terms);
        self.store.save(LISTED, &place_in_list(reference, terms), reference);
    }

    /// Takes the wallet's word for an invoice's terms. Payments that came before count toward it.
    pub fn adopt(&mut self, reference: &str, terms: Terms) -> Result<(), StoreError> {
        match self.terms(reference)? {
            Some(known) if known == terms => return Ok(()),
            Some(known) => self.store.delete(LISTED, &place_in_list(reference, known)),
            None => {}
        }
        self.put_terms(reference, terms);
        if let Some(Takings { last_key, .. }) = self.takings(reference)?
            && let Some(credit) = self.credit(reference, Amount::ZERO, last_key)?
            // The books that made such an invoice have told of its payments.
            && !terms.is_of_first_format()
        {
            self.record_match(credit, last_key)?;
        }
        Ok(())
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
        let credit = self.terms(reference)?.map(|terms| {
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
