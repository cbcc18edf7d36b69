//! Stores of 0.1.0 to 0.3.0, which have no chronicle.

use std::collections::BTreeSet;

use thistle_money::ViewKeys;
use thistle_store::{StoreError, Table};

use super::{Books, CHORES, Fate, OUTBOX};
use crate::archive::Chore;
use crate::chronicle::Line;
use crate::history::Cause;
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
        for (serial, name) in self.range::<String>(CHANGES, &[], usize::MAX)? {
            self.store.delete(CHANGES, &serial);
            if !(keys.is_watch_only() && self.forget_archived(&name)?) {
                self.chronicle_line(Line::Attached(name))?;
            }
        }
        if !keys.is_watch_only() {
            return self.chronicle_history(&keys.view);
        }
        // It may have taken in pages that lost their places, so it reads the archive again.
        self.totals.next_page = 0;
        self.forget_register()
    }

    /// The order of the pages is not known, so all payments follow all attachments.
    fn chronicle_history(&mut self, view: &ViewKeys) -> Result<(), StoreError> {
        let mut unarchived = BTreeSet::new();
        for (_, chore) in self.range(CHORES, &[], usize::MAX)? {
            if let Chore::Archive(record) = chore {
                unarchived.extend(record.arrival(view).map(|arrival| arrival.output.key));
            }
        }
        for after in (0..self.totals.last_sequence).step_by(POSTINGS_AT_ONCE) {
            for (_, posting) in self.postings(after, POSTINGS_AT_ONCE)? {
                match &posting.cause {
                    Cause::Received { .. } if !unarchived.contains(&posting.output.key) => {
                        self.chronicle_line(Line::Received(posting.into()))?;
                    }
                    Cause::Sent { transaction, id: Some(_), .. }
                        if self.fate(transaction)? == Some(Fate::Seen) =>
                    {
                        self.archive_recalled(posting)?;
                    }
                    _ => {}
                }
            }
        }
        Ok(())
    }
}
