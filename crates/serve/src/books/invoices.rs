//! Invoices. Payments are added up by memo, so it does not matter which of the two is known first.
//!
//! "It is paid" is a sum of final payments, which every copy reaches in the end, in whatever order. So the
//! event that says so belongs to no one payment, and its id follows from the reference alone.

use borsh::{BorshDeserialize, BorshSerialize};
use thistle_money::{Amount, Counted, OneTimeKey};
use thistle_store::{Store, StoreError, StoreExt};
use thistle_wallet::{Completion, Past, Terms};

use super::{Books, LISTED, MOST_SEARCHED, OLD_COMPLETIONS, PARTS, TAKINGS, TERMS};
use crate::invoice::{Invoice, Status};

#[derive(BorshSerialize, BorshDeserialize)]
pub(super) struct Takings {
    pub received: Amount,
    pub last_key: OneTimeKey,
    /// An event has said that it completes the invoice.
    pub is_completed: bool,
}

fn place_in_list(reference: &str, terms: Terms) -> Vec<u8> {
    [&(!terms.created_unix_ms).to_be_bytes(), reference.as_bytes()].concat()
}

impl Books {
    fn terms(&self, reference: &str) -> Result<Option<Terms>, StoreError> {
        self.store.load(TERMS, reference.as_bytes())
    }

    fn takings(&self, reference: &str) -> Result<Option<Takings>, StoreError> {
        self.store.load(TAKINGS, reference.as_bytes())
    }

    pub fn invoice(&self, reference: &str) -> Result<Option<Invoice>, StoreError> {
        let Some(terms) = self.terms(reference)? else { return Ok(None) };
        let takings = self.takings(reference)?;
        let received = takings.as_ref().map_or(Amount::ZERO, |takings| takings.received);
        let (reference, equal_parts) = (reference.to_owned(), Counted::default());
        let mut invoice = Invoice { reference, terms, received, equal_parts };
        if let Some(takings) = takings.filter(|_| invoice.progress() == Status::Underpaid) {
            let parts = self.parts(&invoice.reference, &takings)?.into_iter();
            let equal = parts.filter(|(amount, _)| Some(*amount) == invoice.owed());
            invoice.equal_parts = Counted::new(equal.map(|(_, key)| key));
        }
        Ok(Some(invoice))
    }

    fn parts(
        &self,
        reference: &str,
        takings: &Takings,
    ) -> Result<Vec<(Amount, OneTimeKey)>, StoreError> {
        let parts = self.store.load(PARTS, reference.as_bytes())?;
        Ok(parts.unwrap_or_else(|| vec![(takings.received, takings.last_key)]))
    }

    pub fn old_completion(&self, reference: &str) -> Result<Option<Completion>, StoreError> {
        self.store.load(OLD_COMPLETIONS, reference.as_bytes())
    }

    pub(super) fn put_terms(&mut self, reference: &str, terms: Terms) {
        self.store.save(TERMS, reference.as_bytes(), &terms);
        self.store.save(LISTED, &place_in_list(reference, terms), reference);
    }

    /// Takes the wallet's word for an invoice's terms and its past. Payments that came before count toward it.
    pub fn adopt(
        &mut self,
        reference: &str,
        terms: Terms,
        past: Past,
        now_unix_ms: u64,
    ) -> Result<(), StoreError> {
        let known = self.terms(reference)?;
        if known != Some(terms) {
            // A watch-only server's own terms give way to the log's, but what it has called paid stays so.
            let completed =
                self.takings(reference)?.filter(|it| it.is_completed && known.is_some());
            if completed.is_some_and(|it| !terms.is_covered_by(it.received)) {
                return Ok(());
            }
            if let Some(known) = known {
                self.store.delete(LISTED, &place_in_list(reference, known));
            }
            self.put_terms(reference, terms);
        }
        // Events tell nothing else of the terms.
        let is_news = known.is_none_or(|known| known.amount != terms.amount);
        if is_news
            && past == Past::Open
            && let Some((invoice, takings)) = self.uncompleted(reference)?
            && invoice.progress() != Status::Paid
        {
            return self.record_late_terms(invoice, takings.last_key);
        }
        let made = Some(terms.created_unix_ms).filter(|date| *date > 0);
        self.complete_if_paid(reference, past, made.unwrap_or(now_unix_ms))
    }

    /// The invoice, if it has had a payment, and no event has completed it.
    fn uncompleted(&self, reference: &str) -> Result<Option<(Invoice, Takings)>, StoreError> {
        let Some(takings) = self.takings(reference)?.filter(|it| !it.is_completed) else {
            return Ok(None);
        };
        Ok(self.invoice(reference)?.map(|invoice| (invoice, takings)))
    }

    /// Whether an event may yet complete an invoice under this reference.
    pub(super) fn may_complete(&self, reference: &str) -> Result<bool, StoreError> {
        Ok(self.takings(reference)?.is_none_or(|it| !it.is_completed)
            && self.terms(reference)?.is_none_or(|it| it.amount.is_some()))
    }

    fn mark_completed(&mut self, reference: &str, takings: Takings) {
        self.store.save(TAKINGS, reference.as_bytes(), &Takings { is_completed: true, ..takings });
    }

    /// Adds the `matched` event that completes the invoice, if it is paid and has had none.
    pub(super) fn complete_if_paid(
        &mut self,
        reference: &str,
        past: Past,
        unix_ms: u64,
    ) -> Result<(), StoreError> {
        if let Some((invoice, takings)) = self.uncompleted(reference)?
            && invoice.progress() == Status::Paid
            && let Some(id) = self.completing_id(&invoice, past)?
        {
            self.record_match(id, invoice, takings.last_key, unix_ms);
            self.mark_completed(reference, takings);
        }
        Ok(())
    }

    /// The invoice as a payment's own event shows it, and whether that event completes it.
    pub(super) fn tell(
        &mut self,
        reference: &str,
        is_old_completion: bool,
    ) -> Result<(Option<Invoice>, bool), StoreError> {
        if is_old_completion
            && let Some((invoice, takings)) = self.uncompleted(reference)?
            && let Some(due) = invoice.terms.amount
        {
            self.mark_completed(reference, takings);
            // The history may have its other payments later than the old pages did.
            return Ok((Some(Invoice { received: invoice.received.max(due), ..invoice }), true));
        }
        Ok((self.invoice(reference)?, false))
    }

    /// Counts a payment with the memo of `reference`, whether or not it has an invoice.
    pub(super) fn credit(
        &mut self,
        reference: &str,
        amount: Amount,
        last_key: OneTimeKey,
    ) -> Result<(), StoreError> {
        let takings = self.takings(reference)?;
        if let Some(takings) = takings.as_ref().filter(|it| !it.is_completed) {
            let mut parts = [vec![(amount, last_key)], self.parts(reference, takings)?].concat();
            parts.truncate(Counted::MAX);
            self.store.save(PARTS, reference.as_bytes(), &parts);
        }
        let (before, is_completed) =
            takings.map_or((0, false), |it| (it.received.0, it.is_completed));
        let received = Amount(before.saturating_add(amount.0));
        let takings = Takings { received, last_key, is_completed };
        self.store.save(TAKINGS, reference.as_bytes(), &takings);
        Ok(())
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
