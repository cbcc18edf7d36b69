//! Small named values that an application keeps with the wallet, such as the terms of its invoices.
//!
//! They go into the archive, so the seed restores them and every copy learns them. The first value in
//! the archive is a name's value for good. Until then, this copy's own may still give way to another's.

use borsh::{BorshDeserialize, BorshSerialize};
use thistle_store::{StoreError, StoreExt, Table};

use crate::archive::{Chore, Record};
use crate::books::Books;
use crate::{Wallet, WalletError};

/// Name to attachment.
const ATTACHMENTS: Table = Table(30);
/// Serial to name, for each time that a name got a value. The last serial is under `last`.
const CHANGES: Table = Table(31);

/// The most that a name and its value hold together, far below what fits on a page.
pub const MAX_ATTACHMENT_BYTES: usize = 1024;

/// A named value.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Attachment {
    /// Chosen by the application.
    pub name: String,
    /// The wallet does not look into it.
    pub value: Vec<u8>,
    /// The seed restores it, and it can no longer change.
    pub is_archived: bool,
}

impl Books {
    fn attachment(&self, name: &str) -> Result<Option<Attachment>, StoreError> {
        self.store.load(ATTACHMENTS, name.as_bytes())
    }

    fn last_attachment_change(&self) -> Result<u64, StoreError> {
        Ok(self.store.load(CHANGES, b"last")?.unwrap_or(0))
    }

    fn put_attachment(&mut self, new: &Attachment) -> Result<(), StoreError> {
        if self.attachment(&new.name)?.is_none_or(|old| old.value != new.value) {
            let serial = self.last_attachment_change()? + 1;
            self.store.save(CHANGES, b"last", &serial);
            self.store.save(CHANGES, &serial.to_be_bytes(), &new.name);
        }
        self.store.save(ATTACHMENTS, new.name.as_bytes(), new);
        Ok(())
    }

    /// Notes that a decided page holds this value, which counts unless an earlier one had the name.
    pub fn record_attachment(&mut self, name: String, value: Vec<u8>) -> Result<(), StoreError> {
        if self.attachment(&name)?.is_some_and(|known| known.is_archived) {
            return Ok(());
        }
        self.put_attachment(&Attachment { name, value, is_archived: true })
    }
}

impl Wallet {
    /// Gives `name` this value unless it has one, and has it archived at once. A watch-only wallet
    /// keeps it in its store alone.
    ///
    /// # Panics
    /// If the two exceed [`MAX_ATTACHMENT_BYTES`].
    pub fn attach(&self, name: String, value: Vec<u8>) -> Result<(), WalletError> {
        assert!(name.len() + value.len() <= MAX_ATTACHMENT_BYTES, "an attachment is small");
        if self.attachment(&name)?.is_some() {
            return Ok(());
        }
        self.write(|books| {
            let attachment = Attachment { name, value, is_archived: false };
            books.put_attachment(&attachment)?;
            books.add_chore(&Chore::Archive(Record::Attachment(attachment.name, attachment.value)));
            books.hurry_chores();
            Ok(())
        })?;
        self.archive_soon();
        Ok(())
    }

    /// What this copy knows under `name`. [`Wallet::read_archive`] learns what the others do.
    pub fn attachment(&self, name: &str) -> Result<Option<Attachment>, WalletError> {
        self.read(|books| books.attachment(name))
    }

    /// Waits until `name` is archived, for as long as the network is unavailable.
    pub async fn await_archived(&self, name: &str) -> Result<(), WalletError> {
        self.0.keys.spending()?;
        self.until(|| Ok(self.attachment(name)?.is_some_and(|known| known.is_archived))).await
    }

    /// Takes in what other copies, and earlier lives of this one, have archived.
    pub async fn read_archive(&self) -> Result<(), WalletError> {
        self.run(async |wallet| wallet.catch_up(crate::pages::Until::FirstEmptyPlace).await).await
    }

    /// How often a name has got a value in this store.
    pub fn attachment_changes(&self) -> Result<u64, WalletError> {
        self.read(Books::last_attachment_change)
    }

    /// The attachments that changes `after + 1` to `after + limit` gave a value, as they are now.
    pub fn attachments(&self, after: u64, limit: usize) -> Result<Vec<Attachment>, WalletError> {
        self.read(|books| {
            let left = books.last_attachment_change()?.saturating_sub(after).min(limit as u64);
            let names =
                books.range::<String>(CHANGES, &(after + 1).to_be_bytes(), left as usize)?;
            names.iter().filter_map(|(_, name)| books.attachment(name).transpose()).collect()
        })
    }
}
