//! The marks that long pages, or those before a hearing, have lately listed, and this node did not know.
//!
//! A node that is behind reads the logs of a whole group at once. They give it the words that a mark
//! needs, so nobody has to be asked.

use thistle_crypto::PublicKey;
use thistle_money::Address;
use thistle_protocol::Recent;
use thistle_protocol::limits::MAX_LONG_PAGE_ENTRIES;
use thistle_protocol::replication::{Entry, SpendVersion};

/// The pages that are open at one time name about so many spends.
const SPENDS: usize = 4 * MAX_LONG_PAGE_ENTRIES;
/// A group, its standbys and a newcomer, for the default `f`. Any further speaker can be asked.
const SPEAKERS: usize = 10;

pub(super) struct Sayings(Recent<Address, Vec<(PublicKey, SpendVersion)>>);

impl Default for Sayings {
    fn default() -> Self {
        Self(Recent::new(SPENDS))
    }
}

impl Sayings {
    pub fn note(&mut self, peer: PublicKey, entry: &Entry) {
        let Some(version) = entry.version.spend().filter(SpendVersion::is_marked) else { return };
        let words = self.0.entry(entry.key.address, Vec::new);
        words.retain(|(speaker, _)| *speaker != peer);
        if words.len() < SPEAKERS {
            words.push((peer, version));
        }
    }

    /// The last mark that each neighbour listed at `address`.
    pub fn words(&self, address: &Address) -> impl Iterator<Item = (PublicKey, SpendVersion)> {
        self.0.get(address).into_iter().flatten().copied()
    }

    pub fn age(&mut self) {
        self.0.age();
    }
}
