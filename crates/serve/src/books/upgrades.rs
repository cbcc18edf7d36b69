//! Books of earlier releases.

use std::collections::BTreeSet;

use thistle_money::Amount;
use thistle_store::{Store, StoreError, StoreExt};
use thistle_wallet::Terms;

use super::events::Facts;
use super::{AWAITED, Books, FIRST_INVOICES, MOST_SEARCHED, TERMS};
use crate::invoice::reference_in;

impl Books {
    /// 0.1.0 and 0.2.0 kept an invoice as two amounts, and counted only later payments.
    pub(super) fn upgrade_first_format(&mut self) -> Result<(), StoreError> {
        for (name, (amount, _)) in
            self.store.range::<(Amount, Amount)>(FIRST_INVOICES, &[], usize::MAX)?
        {
            let reference =
                str::from_utf8(&name).map_err(|error| StoreError::Damaged(error.to_string()))?;
            let terms = Terms { amount: Some(amount), lifetime_s: None, created_unix_ms: 0 };
            self.put_terms(reference, terms);
            self.store.delete(FIRST_INVOICES, &name);
        }
        self.visit_invoice_events(|books, reference, facts| {
            books.credit(reference, facts.amount, facts.key).map(drop)
        })
    }

    /// An invoice that is paid only with those earlier payments has had no event that completes it.
    pub(super) fn complete_paid_invoices(
        &mut self,
        is_first_format: bool,
    ) -> Result<(), StoreError> {
        let mut completed = BTreeSet::new();
        self.visit_invoice_events(|_, reference, facts| {
            completed.extend(facts.completes_invoice.then(|| reference.to_owned()));
            Ok(())
        })?;
        for (name, _) in self.store.range::<Terms>(TERMS, &[], usize::MAX)? {
            let reference = String::from_utf8_lossy(&name);
            if !completed.contains(&*reference) {
                self.complete_if_paid(&reference)?;
                if is_first_format {
                    self.store.put(AWAITED, &name, Vec::new());
                }
            }
        }
        Ok(())
    }

    fn visit_invoice_events(
        &mut self,
        mut visit: impl FnMut(&mut Self, &str, &Facts) -> Result<(), StoreError>,
    ) -> Result<(), StoreError> {
        for after in (0..self.cursors.last_event).step_by(MOST_SEARCHED) {
            for event in self.events(after, MOST_SEARCHED)?.iter().filter(|it| it.is_incoming) {
                let facts = event.facts()?;
                if let Some(reference) = reference_in(&facts.memo) {
                    visit(self, reference, &facts)?;
                }
            }
        }
        Ok(())
    }
}
