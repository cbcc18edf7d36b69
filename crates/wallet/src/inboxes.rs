//! Each address has an inbox, and a spare that payers use while the first is in a stalled cell.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use futures_util::future::join;
use thistle_client::{NoteId, spare_inbox};
use thistle_crypto::SecretKey;
use thistle_money::{Address, Note};

use crate::{Wallet, WalletError};

/// The notes that this run has found in spares, and has yet to clear.
#[derive(Default)]
pub(crate) struct SpareNotes(RefCell<BTreeSet<NoteId>>);

impl SpareNotes {
    pub fn add(&self, note: &Note) {
        self.0.borrow_mut().insert(NoteId::of(note));
    }
}

/// By address number. Each takes several curve multiplications, and every settle and clearance needs one.
#[derive(Default)]
pub(crate) struct InboxKeys(RefCell<BTreeMap<u32, Rc<SecretKey>>>);

pub(crate) fn spare_of(inbox: &SecretKey) -> SecretKey {
    inbox.tweaked(&spare_inbox(&inbox.public()).0)
}

impl Wallet {
    pub(crate) fn inbox(&self, address_number: u32) -> Rc<SecretKey> {
        let keys = &self.0.keys;
        let derive = || Rc::new(keys.view.receiver(address_number).inbox_secret(keys.network));
        Rc::clone(self.0.inbox_keys.0.borrow_mut().entry(address_number).or_insert_with(derive))
    }

    /// The notes in both of an address's inboxes, but for one in a stalled cell. The error says
    /// that some other did not answer.
    pub(crate) async fn list_notes(
        &self,
        address_number: u32,
    ) -> (Vec<Note>, Result<(), WalletError>) {
        let inbox = self.inbox(address_number);
        let (first, spare) = join(self.list_inbox(&inbox), self.list_spare(&inbox)).await;
        let result = first.as_ref().and(spare.as_ref()).map(drop).map_err(Clone::clone);
        (first.into_iter().chain(spare).flatten().collect(), result)
    }

    pub(crate) async fn list_spare(&self, inbox: &SecretKey) -> Result<Vec<Note>, WalletError> {
        let notes = self.list_inbox(&spare_of(inbox)).await?;
        notes.iter().for_each(|note| self.0.spare_notes.add(note));
        Ok(notes)
    }

    async fn list_inbox(&self, inbox: &SecretKey) -> Result<Vec<Note>, WalletError> {
        let (client, address) = (self.client(), Address::of(&inbox.public()));
        match self.unless_stalled(|| address, client.list(inbox)).await {
            Some(listed) if !self.is_stalled(&address) => Ok(listed?),
            _ => Ok(Vec::new()),
        }
    }

    pub(crate) async fn clear_notes(&self, address_number: u32, notes: &[NoteId]) {
        let (client, inbox) = (self.client(), self.inbox(address_number));
        let is_spare = |id: &NoteId| self.0.spare_notes.0.borrow_mut().remove(id);
        let (spare, first): (Vec<NoteId>, Vec<NoteId>) = notes.iter().copied().partition(is_spare);
        let clear_spare = async {
            if spare.is_empty() { Ok(()) } else { client.clear(&spare_of(&inbox), &spare).await }
        };
        let _ = join(client.clear(&inbox, &first), clear_spare).await;
    }
}
