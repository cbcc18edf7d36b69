//! Notes that an earlier release archived in place of posting them.

use thistle_crypto::Hash;
use thistle_store::{StoreError, StoreExt};

use super::page::Letter;
use crate::books::Books;
use crate::fold::tables::{LETTERS, POSTED_LETTERS};

impl Books {
    pub(super) fn keep_letter(&mut self, letter: &Letter) -> Result<(), StoreError> {
        let id = letter.note.id();
        if !self.is_watch_only && self.store.get(POSTED_LETTERS, &id.0)?.is_none() {
            self.store.save(LETTERS, &id.0, letter);
        }
        Ok(())
    }

    pub fn log_posted(&mut self, note: &Hash) {
        self.store.delete(LETTERS, &note.0);
        self.store.save(POSTED_LETTERS, &note.0, &());
    }

    pub fn letters(&self) -> Result<Vec<Letter>, StoreError> {
        Ok(self.range(LETTERS, &[], usize::MAX)?.into_iter().map(|(_, letter)| letter).collect())
    }
}
