//! Small named values that an application keeps with the wallet, such as the terms of its invoices.
//!
//! They go into the archive, so the seed restores them and every copy learns them. The first value in
//! the archive is a name's value for good. Until then this copy's own is only offered, and is not shown.

use borsh::{BorshDeserialize, BorshSerialize};
use thistle_store::{StoreError, StoreExt, Table};

use crate::archive::{Chore, Record};
use crate::books::Books;
use crate::chronicle::Line;
use crate::{Wallet, WalletError};

/// Name to attachment.
const ATTACHMENTS: Table = Table(30);
/// Name to the place of the page that gave it its value.
const PLACES: Table = Table(32);

/// The most that a name and its value hold together, far below what fits on a page.
pub const MAX_ATTACHMENT_BYTES: usize = 1024;

/// A named value.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Attachment {
    /// Chosen by the application.
    pub name: String,
    /// The wallet does not look into it.
    pub value: Vec<u8>,
    /// The seed restores it. Only a watch-only wallet shows values that are not archived.
    pub is_archived: bool,
}

/// An invoice's first terms, on an unread page.
pub(crate) struct HiddenTerms {
    pub place: u64,
    /// A later page has terms that give the same events.
    pub has_stand_in: bool,
}

impl Books {
    pub(crate) fn attachment(&self, name: &str) -> Result<Option<Attachment>, StoreError> {
        self.store.load(ATTACHMENTS, name.as_bytes())
    }

    /// The page that gave the name its value.
    pub(crate) fn place_of_attachment(&self, name: &str) -> Result<Option<u64>, StoreError> {
        self.store.load(PLACES, name.as_bytes())
    }

    pub(crate) fn shown_attachment(
        &self,
        name: &str,
        is_watch_only: bool,
    ) -> Result<Option<Attachment>, StoreError> {
        Ok(self.attachment(name)?.filter(|it| it.is_archived || is_watch_only))
    }

    pub(crate) fn has_attachment_under(&self, prefix: &str) -> Result<bool, StoreError> {
        let next = self.range::<Attachment>(ATTACHMENTS, prefix.as_bytes(), 1)?;
        Ok(next.iter().any(|(_, it)| it.name.starts_with(prefix)))
    }

    /// What summaries say of an invoice's terms that come before those which this copy has, if it has any.
    pub(crate) fn hidden_terms(&self, name: &str) -> Result<Option<HiddenTerms>, StoreError> {
        if self.places.unread.is_empty() {
            return Ok(None);
        }
        let known = self.place_of_attachment(name)?;
        let first = self.places.first_to_bill_before(known.unwrap_or(u64::MAX), name);
        let Some(summary) = first else { return Ok(None) };
        let is_like = |it: Attachment| it.is_archived && summary.bills_like(&it);
        let has_stand_in = self.attachment(name)?.is_some_and(is_like);
        Ok(Some(HiddenTerms { place: summary.place, has_stand_in }))
    }

    /// Forgets a value that came from a page. Returns whether this one did.
    pub(crate) fn forget_archived(&mut self, name: &str) -> Result<bool, StoreError> {
        let is_archived = self.attachment(name)?.is_none_or(|it| it.is_archived);
        if is_archived {
            self.store.delete(PLACES, name.as_bytes());
            self.store.delete(ATTACHMENTS, name.as_bytes());
        }
        Ok(is_archived)
    }

    /// Notes that a decided page holds this value, which counts unless an earlier one has the name. That
    /// one may be read later, if its cell was stalled. Returns whether this one counts.
    pub fn record_attachment(
        &mut self,
        place: u64,
        name: &str,
        value: &[u8],
    ) -> Result<bool, StoreError> {
        if self.place_of_attachment(name)?.is_some_and(|known| known <= place)
            || self.hidden_terms(name)?.is_some_and(|it| it.has_stand_in && it.place < place)
        {
            return Ok(false);
        }
        self.store.save(PLACES, name.as_bytes(), &place);
        let new = Attachment { name: name.to_owned(), value: value.to_vec(), is_archived: true };
        self.store.save(ATTACHMENTS, name.as_bytes(), &new);
        Ok(true)
    }
}

impl Wallet {
    /// Offers this value for `name` unless this copy has one, and has it archived at once. A watch-only
    /// wallet keeps it in its store alone. Returns whether it was offered.
    ///
    /// # Panics
    /// If the two exceed [`MAX_ATTACHMENT_BYTES`].
    pub fn attach(&self, name: String, value: Vec<u8>) -> Result<bool, WalletError> {
        assert!(name.len() + value.len() <= MAX_ATTACHMENT_BYTES, "an attachment is small");
        if self.read(|books| books.attachment(&name))?.is_some() {
            return Ok(false);
        }
        let offer = Attachment { name: name.clone(), value, is_archived: false };
        self.write(|books| {
            books.store.save(ATTACHMENTS, name.as_bytes(), &offer);
            if self.is_watch_only() {
                books.chronicle_line(Line::Attached(name.clone()))?;
                return books.review_held(&name, true);
            }
            books.add_chore(&Chore::Archive(Record::Attachment(offer.name, offer.value)));
            books.hurry_chores();
            Ok(())
        })?;
        self.0.progress.notify_all();
        self.archive_soon();
        Ok(true)
    }

    /// What this copy knows under `name`. [`Wallet::read_archive`] learns what the others do.
    pub fn attachment(&self, name: &str) -> Result<Option<Attachment>, WalletError> {
        self.read(|books| books.shown_attachment(name, self.is_watch_only()))
    }

    /// Waits until `name` is archived, for as long as the network is unavailable.
    pub async fn await_archived(&self, name: &str) -> Result<(), WalletError> {
        self.0.keys.spending()?;
        self.until(|| Ok(self.attachment(name)?.is_some())).await
    }
}
