//! Waiting notes for which the books have no room.
//!
//! A stranger can post any number that no evidence ends. They stay in their inboxes, where each has paid its
//! toll, and every run lists them anew.

use std::collections::BTreeMap;
use std::time::Duration;

use thistle_books::{Claim, Finding};
use thistle_crypto::Hash;
use thistle_money::{OneTimeKey, Received, TxId};
use thistle_protocol::Time;

#[derive(Default)]
pub(super) struct Overflow {
    /// With the time of each one's first attempt.
    claims: BTreeMap<Hash, (Claim, Time)>,
    /// The note that is kept of each payment under a burn, and whether the log has it.
    keepers: BTreeMap<(OneTimeKey, Option<TxId>), (Hash, bool)>,
}

fn payment_of(received: &Received) -> (OneTimeKey, Option<TxId>) {
    (received.coin.input.key, received.parents.as_ref().map(|(transaction, _)| *transaction))
}

impl Overflow {
    pub fn get(&self, id: &Hash) -> Option<Claim> {
        self.claims.get(id).map(|(claim, _)| claim.clone())
    }

    pub fn ids(&self) -> impl Iterator<Item = Hash> {
        self.claims.keys().copied()
    }

    /// Returns the claim's age.
    pub fn hold(&mut self, claim: Claim, now: Time) -> Duration {
        now - self.claims.entry(claim.id()).or_insert((claim, now)).1
    }

    pub fn release(&mut self, id: &Hash) {
        self.claims.remove(id);
    }

    /// Whether another note of the same payment is kept: one in the log, or else one with a lower id, so that
    /// no two copies clear each other's. That one may have reached few members, so only a cheat's notes are twins.
    pub fn is_twin(&self, claim: &Claim, received: &Received, finding: Finding) -> bool {
        let keeper = self.keepers.get(&payment_of(received));
        finding.is_burnt()
            && !claim.archived
            && keeper.is_some_and(|(id, is_archived)| *is_archived || *id < claim.id())
    }

    /// Takes in what has become of a claim.
    pub fn follow(&mut self, id: Hash, received: &Received, finding: Finding, is_archived: bool) {
        let payment = payment_of(received);
        if finding.is_burnt() {
            self.keepers.insert(payment, (id, is_archived));
        } else if self.keepers.get(&payment).is_some_and(|(keeper, _)| *keeper == id) {
            self.keepers.remove(&payment);
        }
    }
}
