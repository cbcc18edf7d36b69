//! All that reads the books of releases 0.1.0 to 0.6.0.

use thistle_money::Amount;
use thistle_store::{Store, StoreError, StoreExt, Table};
use thistle_wallet::{Completion, Past, Terms};

use super::events::{Facts, UNNAMED};
use super::invoices::Takings;
use super::{Books, EVENT_IDS, MOST_SEARCHED, OLD_COMPLETIONS, TAKINGS};
use crate::invoice::reference_in;
use crate::shop::unix_ms;

/// Reference to amount and received, in the first format only.
pub(super) const FIRST_INVOICES: Table = Table(1);
/// Only 0.4.0 wrote these, of invoices whose events waited for its archive.
const RETIRED: [Table; 2] = [Table(7), Table(8)];

/// The format of 0.4.0.
const THIRD_FORMAT: u8 = 3;
/// The format of 0.5.0.
const FOURTH_FORMAT: u8 = 4;

impl Books {
    pub(super) fn upgrade(&mut self, version: u8) -> Result<(), StoreError> {
        for after in (0..self.cursors.last_event).step_by(MOST_SEARCHED) {
            for event in self.events(after, MOST_SEARCHED)? {
                let Facts { id, completes_invoice, .. } = event.facts()?;
                self.digest(&id);
                if id.starts_with("matched-") && !completes_invoice {
                    self.set_aside(event.sequence, &id);
                }
            }
        }
        if version >= FOURTH_FORMAT {
            return Ok(());
        }
        if version == 1 {
            self.upgrade_first_format()?;
        }
        if version < THIRD_FORMAT {
            self.mark_unnamed_events()?;
        }
        for table in RETIRED {
            let mut keys = Vec::new();
            self.store.scan(table, &[], &mut |key, _| {
                keys.push(key.to_vec());
                std::ops::ControlFlow::Continue(())
            })?;
            keys.iter().for_each(|key| self.store.delete(table, key));
        }
        self.note_completions(version)
    }

    /// 0.1.0 and 0.2.0 kept an invoice as two amounts, and counted only later payments.
    fn upgrade_first_format(&mut self) -> Result<(), StoreError> {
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
            books.credit(reference, facts.amount, facts.key)
        })
    }

    /// Releases before 0.4.0 did not mark the `sent` events that lack their payees.
    fn mark_unnamed_events(&mut self) -> Result<(), StoreError> {
        for after in (0..self.cursors.last_event).step_by(MOST_SEARCHED) {
            for event in self.events(after, MOST_SEARCHED)?.iter().filter(|it| !it.is_incoming) {
                if let Facts { id, payment_id: None, to: None, .. } = event.facts()?
                    && id.starts_with("sent-")
                {
                    self.store.put(EVENT_IDS, id.as_bytes(), UNNAMED.to_vec());
                }
            }
        }
        Ok(())
    }

    /// Earlier books took some invoices for completed that no event of theirs had.
    fn note_completions(&mut self, version: u8) -> Result<(), StoreError> {
        self.visit_invoice_events(|books, reference, facts| {
            if facts.completes_invoice && books.old_completion(reference)?.is_none() {
                let is_match = facts.id.starts_with("matched-");
                let event =
                    if is_match { Completion::Terms } else { Completion::Payment(facts.key) };
                books.store.save(OLD_COMPLETIONS, reference.as_bytes(), &event);
            }
            Ok(())
        })?;
        for (name, takings) in self.store.range::<Takings>(TAKINGS, &[], usize::MAX)? {
            let reference = String::from_utf8_lossy(&name);
            let is_completed = self.old_completion(&reference)?.is_some();
            if is_completed != takings.is_completed {
                self.store.save(TAKINGS, &name, &Takings { is_completed, ..takings });
            }
            // Payments that came before it may cover it. An upgrade to 0.4.0 gave that event this id.
            if version < THIRD_FORMAT && !is_completed {
                let (before, past) = (self.cursors.last_event, Past::Completed(Completion::Terms));
                self.complete_if_paid(&reference, past, unix_ms())?;
                if self.cursors.last_event > before {
                    self.store.save(OLD_COMPLETIONS, &name, &Completion::Terms);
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
