//! Small named values that an application keeps with the wallet, such as the terms of its invoices.
//!
//! They go into the log, so the seed restores them and every copy learns them. The first value in
//! the log is a name's value for good. Until then this copy's own is only offered, and is not shown.
//! A watch-only copy keeps the terms of an invoice of its own that the log's would reopen.

use thistle_books::{Attachment, WalletError};

use super::Wallet;
use crate::context::Result;

/// The most that a name and its value hold together.
pub const MAX_ATTACHMENT_BYTES: usize = 1024;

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
        if self.0.read(|books| books.attachment(&name))?.is_some() {
            return Ok(false);
        }
        self.0.change(|books| books.offer(name, value))?;

        Ok(true)
    }

    /// What this copy knows under `name`. [`Wallet::read_archive`] learns what the others do.
    pub fn attachment(&self, name: &str) -> Result<Option<Attachment>, WalletError> {
        let attachment = self.0.read(|books| books.attachment(name))?;
        Ok(attachment.filter(|it| it.is_archived || self.is_watch_only()))
    }

    /// Whether this copy has offered a value for `name`, in this run or an earlier one, and the log has yet to decide.
    pub fn is_offered(&self, name: &str) -> Result<bool, WalletError> {
        let attachment = self.0.read(|books| books.attachment(name))?;
        Ok(attachment.is_some_and(|it| !it.is_archived) && !self.is_watch_only())
    }

    /// Waits until the log has `name`, for as long as the network is unavailable.
    pub async fn await_archived(&self, name: &str) -> Result<(), WalletError> {
        self.0.keys.logging()?;
        if self.attachment(name)?.is_some() {
            return Ok(());
        }
        // An earlier run may have offered it.
        self.hurry_archive();
        let shown = self.0.awaited_names.borrow_mut().entry(name.into()).or_default().clone();
        self.0.until([&shown], || Ok(!self.0.awaited_names.borrow().contains_key(name))).await
    }
}
