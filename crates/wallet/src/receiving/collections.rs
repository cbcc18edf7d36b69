//! A desk cannot sign the collections of earlier releases' coins. Their claims wait for a trip to the signer.

use thistle_books::{Finding, MAX_ERRANDS};
use thistle_crypto::{Hash, Signature};
use thistle_money::{Coin, Collection, Note, OneTimeKey, Signed, Spend};

use super::Receiving;
use crate::context::Result;

impl Receiving {
    /// The claims that lacked only their collections when this run last tried them.
    fn awaiting_seed(&self) -> Vec<Hash> {
        let answered = self.answered.borrow();
        answered.iter().filter(|(_, it)| **it == Finding::Paid).map(|(id, _)| *id).collect()
    }

    /// Their notes, as many as one trip takes, each after its address's number.
    pub fn uncollected_notes(&self) -> Result<Vec<(u32, Note)>> {
        let mut notes = Vec::new();
        for id in self.awaiting_seed().iter().take(MAX_ERRANDS) {
            let claim = self.read(|books| books.parked(id))?;
            let claim = claim.or_else(|| self.overflow.borrow().get(id));
            notes.extend(claim.map(|it| (it.address_number, *it.note)));
        }
        Ok(notes)
    }

    /// The next attempts at these keys' claims write their collections.
    pub fn take_collections(&self, signatures: &[(OneTimeKey, Signature)]) {
        self.collections.borrow_mut().extend(signatures.iter().copied());
    }

    /// The spend of the `paid` coin, if the signer has given it.
    pub(super) fn signed_collection(&self, paid: &Coin, collection: &Collection) -> Option<Spend> {
        let (key, assembled) = (paid.input.key, &collection.assembled);
        let signature = *self.collections.borrow().get(&key)?;
        let is_true = Signed { tx: assembled.id(), signature }.verify(self.keys.network, &key);
        assembled.signed_spend(key, signature, paid.origin.clone()).ok().filter(|_| is_true)
    }
}
