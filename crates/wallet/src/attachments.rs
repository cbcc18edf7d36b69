//! Small named values that an application keeps with the wallet, such as the terms of its invoices.
//!
//! They go into the log, so the seed restores them and every copy learns them. The first value in
//! the log is a name's value for good. Until then this copy's own is only offered, and is not shown.
//! A watch-only copy keeps the terms of an invoice of its own that the log's would reopen.

use borsh::{BorshDeserialize, BorshSerialize};
use thistle_client::sync::Notify;
use thistle_store::short::{List, Text};
use thistle_store::{StoreError, StoreExt, Table};

use crate::books::Books;
use crate::log::Record;
use crate::trade::Row;
use crate::{Wallet, WalletError};

/// Name to attachment.
pub(crate) const ATTACHMENTS: Table = Table(30);
/// The names that the log has given values. Only the fold writes it.
const LOGGED_NAMES: Table = Table(78);

/// The most that a name and its value hold together.
pub const MAX_ATTACHMENT_BYTES: usize = 1024;

/// A named value.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Attachment {
    /// Chosen by the application.
    pub name: String,
    /// The wallet does not look into it.
    pub value: Vec<u8>,
    /// The seed restores it. Only a watch-only wallet shows values that are not logged.
    pub is_archived: bool,
}

impl Books {
    pub(crate) fn attachment(&self, name: &str) -> Result<Option<Attachment>, StoreError> {
        self.store.load(ATTACHMENTS, name.as_bytes())
    }

    pub(crate) fn is_attachment_logged(&self, name: &str) -> Result<bool, StoreError> {
        Ok(self.store.get(LOGGED_NAMES, name.as_bytes())?.is_some())
    }

    /// Returns whether this value counts.
    pub(crate) fn log_attachment(&mut self, name: &str, value: &[u8]) -> Result<bool, StoreError> {
        let is_first = !self.is_attachment_logged(name)?;
        if is_first {
            self.store.save(LOGGED_NAMES, name.as_bytes(), &());
            let logged = Attachment { name: name.into(), value: value.into(), is_archived: true };
            if !self.would_reopen(&logged)? {
                self.show(&logged);
            }
        }
        Ok(is_first)
    }

    pub(crate) fn show(&mut self, attachment: &Attachment) {
        self.store.save(ATTACHMENTS, attachment.name.as_bytes(), attachment);
        self.awaited_names.remove(&attachment.name).inspect(Notify::notify_all);
        self.add_to_trade(&Row::Attachment(attachment.name.clone()));
    }
}

impl Wallet {
    /// Offers this value for `name` unless this copy has one, and has it logged at once. A watch-only
    /// wallet keeps it in its store alone. Returns whether it was offered.
    ///
    /// # Panics
    /// If the two exceed [`MAX_ATTACHMENT_BYTES`].
    pub fn attach(&self, name: String, value: Vec<u8>) -> Result<bool, WalletError> {
        let is_offered = self.attach_later(name, value)?;
        if is_offered {
            self.hurry_archive();
        }
        Ok(is_offered)
    }

    /// The same, but the value waits for this copy's next record, and goes ahead of that.
    pub(crate) fn attach_later(&self, name: String, value: Vec<u8>) -> Result<bool, WalletError> {
        assert!(name.len() + value.len() <= MAX_ATTACHMENT_BYTES, "an attachment is small");
        if self.read(|books| books.attachment(&name))?.is_some() {
            return Ok(false);
        }
        let offer = Attachment { name, value, is_archived: false };
        self.change(|books| {
            if self.is_watch_only() {
                return books.show(&offer);
            }
            books.store.save(ATTACHMENTS, offer.name.as_bytes(), &offer);
            books.log_later(Record::Attached { name: Text(offer.name), value: List(offer.value) });
        })?;
        self.0.progress.notify_all();
        Ok(true)
    }

    /// What this copy knows under `name`. [`Wallet::read_archive`] learns what the others do.
    pub fn attachment(&self, name: &str) -> Result<Option<Attachment>, WalletError> {
        let attachment = self.read(|books| books.attachment(name))?;
        Ok(attachment.filter(|it| it.is_archived || self.is_watch_only()))
    }

    /// Waits until the log has `name`, for as long as the network is unavailable.
    pub async fn await_archived(&self, name: &str) -> Result<(), WalletError> {
        self.0.keys.spending()?;
        if self.attachment(name)?.is_some() {
            return Ok(());
        }
        // An earlier run may have offered it.
        self.hurry_archive();
        let shown = self.0.books.borrow_mut().awaited_names.entry(name.into()).or_default().clone();
        self.until_told(&shown, || Ok(!self.0.books.borrow().awaited_names.contains_key(name)))
            .await
    }
}
