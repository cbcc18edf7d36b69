//! Notes that an earlier release archived in place of posting them. It never recorded that one had arrived,
//! so each is posted once more.

use thistle_crypto::Hash;
use thistle_store::{StoreError, StoreExt, Table};

use super::page::Letter;
use super::record::Record;
use crate::books::Books;
use crate::{Wallet, WalletError, log};

/// A note's id to its letter, until some copy has posted it.
const LETTERS: Table = Table(92);
/// The ids of the notes that have been posted.
const POSTED: Table = Table(93);

impl Books {
    pub(super) fn keep_letter(&mut self, letter: &Letter) -> Result<(), StoreError> {
        let id = letter.note.id();
        if !self.is_watch_only && self.store.get(POSTED, &id.0)?.is_none() {
            self.store.save(LETTERS, &id.0, letter);
        }
        Ok(())
    }

    pub(super) fn log_posted(&mut self, note: &Hash) {
        self.store.delete(LETTERS, &note.0);
        self.store.save(POSTED, &note.0, &());
    }
}

impl Wallet {
    /// How many recipients an earlier release has paid and may not have told, among those being tried.
    pub(crate) fn count_letters(&self) -> u64 {
        self.0.importer.posting.borrow().len() as u64
    }

    /// Starts to post the letters. A wallet that is not online waits while they arrive.
    pub(super) async fn post_letters(&self) -> Result<(), WalletError> {
        let before = self.count_letters();
        for (_, letter) in self.read(|books| books.range::<Letter>(LETTERS, &[], usize::MAX))? {
            let id = letter.note.id();
            if !self.0.importer.posting.borrow_mut().insert(id) {
                continue;
            }
            self.spawn(async move |wallet| {
                wallet.post_note(letter.inbox, &letter.note).await?;
                wallet.change(|books| {
                    books.log_posted(&id);
                    books.log_later(log::Record::Old(Record::Posted(id)));
                })?;
                wallet.0.importer.posting.borrow_mut().remove(&id);
                wallet.0.progress.notify_all();
                wallet.archive_soon();
                Ok(())
            });
        }
        if self.count_letters() > before && !self.is_online() {
            self.wait_while_progressing(|| Ok(self.count_letters())).await?;
        }
        Ok(())
    }
}
