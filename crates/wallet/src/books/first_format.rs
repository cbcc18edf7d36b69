//! Stores of 0.1.0 to 0.3.0, which have no chronicle.

use std::collections::BTreeSet;

use thistle_money::ViewKeys;
use thistle_store::{StoreError, Table};

use super::{Books, CHORES, Fate, OUTBOX};
use crate::INVOICE_PREFIX;
use crate::archive::Chore;
use crate::chronicle::Line;
use crate::history::{Cause, Posting};
use crate::keyring::Keyring;
use crate::outbox::PlainLetter;

/// Serial to name, for each time that a name got a value, and the last serial under `last`.
const CHANGES: Table = Table(31);
/// Key to what was known of a promise in that coin's slot.
const GUARDS: Table = Table(45);
const POSTINGS_AT_ONCE: usize = 4096;

impl Books {
    pub(super) fn upgrade_first_format(&mut self, keys: &Keyring) -> Result<(), StoreError> {
        self.upgrade_claims()?;
        for (key, _) in self.range::<(u32, u8)>(GUARDS, &[], usize::MAX)? {
            self.store.delete(GUARDS, &key);
        }
        for (_, letter) in self.range::<PlainLetter>(OUTBOX, &[], usize::MAX)? {
            self.keep_letter(&letter.into());
        }
        self.store.delete(CHANGES, b"last");
        let mut has_forgotten = false;
        for (serial, name) in self.range::<String>(CHANGES, &[], usize::MAX)? {
            self.store.delete(CHANGES, &serial);
            if keys.is_watch_only() && self.forget_archived(&name)? {
                has_forgotten = true;
            } else {
                self.chronicle_line(Line::Attached(name))?;
            }
        }
        if !keys.is_watch_only() {
            return self.chronicle_history(&keys.view);
        }
        // It may have taken in pages that lost their places, so it reads the archive again.
        let end = std::mem::take(&mut self.totals.next_page);
        has_forgotten |= self.forget_register()?;
        if has_forgotten { Ok(()) } else { self.keep_pages_of_payments(end) }
    }

    /// A watcher went past a page only once that was decided, so its history has the payments of the pages
    /// before `end`. If those had nothing else, it can do without one, unless their order matters.
    fn keep_pages_of_payments(&mut self, end: u64) -> Result<(), StoreError> {
        let mut needs_order = false;
        self.visit_postings(|books, Posting { cause, memo, .. }| {
            needs_order |= matches!(cause, Cause::Received { .. })
                && memo.starts_with(INVOICE_PREFIX)
                && books.attachment(&memo)?.is_none();
            Ok(())
        })?;
        if needs_order {
            return Ok(());
        }
        self.set_known_places(end);
        self.visit_postings(|books, posting| match posting.cause {
            Cause::Received { .. } => books.chronicle_line(Line::Received(posting.into())),
            _ => Ok(()),
        })
    }

    /// The order of the pages is not known, so all payments follow all attachments.
    fn chronicle_history(&mut self, view: &ViewKeys) -> Result<(), StoreError> {
        let mut unarchived = BTreeSet::new();
        for (_, chore) in self.range(CHORES, &[], usize::MAX)? {
            if let Chore::Archive(record) = chore {
                unarchived.extend(record.arrival(view).map(|arrival| arrival.output.key));
            }
        }
        self.visit_postings(|books, posting| match &posting.cause {
            Cause::Received { .. } if !unarchived.contains(&posting.output.key) => {
                books.chronicle_line(Line::Received(posting.into()))
            }
            Cause::Sent { transaction, id: Some(_), .. }
                if books.fate(transaction)? == Some(Fate::Seen) =>
            {
                books.archive_recalled(posting)
            }
            _ => Ok(()),
        })
    }

    fn visit_postings(
        &mut self,
        mut visit: impl FnMut(&mut Self, Posting) -> Result<(), StoreError>,
    ) -> Result<(), StoreError> {
        for after in (0..self.totals.last_sequence).step_by(POSTINGS_AT_ONCE) {
            for (_, posting) in self.postings(after, POSTINGS_AT_ONCE)? {
                visit(self, posting)?;
            }
        }
        Ok(())
    }
}
