//! Books of 0.1.0 and 0.2.0, which kept an invoice as two amounts and counted only later payments.

use thistle_money::Amount;
use thistle_store::{Store, StoreError, StoreExt};

use super::{Books, FIRST_INVOICES, MOST_SEARCHED};
use crate::invoice::{Terms, reference_in};

impl Books {
    /// Makes no event: the shop has seen each of these payments, and may have matched it by hand.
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
        for after in (0..self.cursors.last_event).step_by(MOST_SEARCHED) {
            for event in self.events(after, MOST_SEARCHED)?.iter().filter(|it| it.is_incoming) {
                let facts = event.facts()?;
                if let Some(reference) = reference_in(&facts.memo) {
                    self.credit(reference, facts.amount, facts.key)?;
                }
            }
        }
        Ok(())
    }
}
