//! Small named values that an application keeps with the wallet.

use borsh::{BorshDeserialize, BorshSerialize};
use thistle_store::short::{List, Text};
use thistle_store::{StoreError, StoreExt};

use super::Books;
use super::trade::Row;
use crate::event::Event;
use crate::fold::tables::ATTACHMENTS;
use crate::log::Plain;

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
    pub fn attachment(&self, name: &str) -> Result<Option<Attachment>, StoreError> {
        self.store.load(ATTACHMENTS, name.as_bytes())
    }

    pub fn show(&mut self, attachment: &Attachment) {
        self.store.save(ATTACHMENTS, attachment.name.as_bytes(), attachment);
        self.events.push(Event::Shown(attachment.name.clone()));
        self.add_to_trade(&Row::Attachment(attachment.name.clone()));
    }

    /// Has the value logged, or only shown if this copy is watch-only.
    pub fn offer(&mut self, name: String, value: Vec<u8>) {
        let offer = Attachment { name, value, is_archived: false };
        if self.is_watch_only {
            return self.show(&offer);
        }
        self.store.save(ATTACHMENTS, offer.name.as_bytes(), &offer);
        self.log_later(Plain::Attached { name: Text(offer.name), value: List(offer.value) });
    }
}
