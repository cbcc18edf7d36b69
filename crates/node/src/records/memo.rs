//! What a node remembers of its latest items, so that a payment reads the disk once or twice.

use std::collections::BTreeSet;

use thistle_crypto::Hash;
use thistle_money::Address;
use thistle_protocol::Recent;
use thistle_protocol::inbox::NoteId;
use thistle_protocol::replication::{Key, Kind, SpendVersion, Version};

/// Enough for the writes in flight and their parents, and small enough for a processor's cache.
const VERSIONS: usize = 3584;
/// Enough for the last four seconds of a saturated node, so that a backlog's parents need no disk.
const SAVED: usize = 56 * 1024;

/// Enough for the chunks that neighbours ask about in several seconds, which their logs then name.
const CHUNKS: usize = 7168;

/// Inboxes with up to this many notes are small. Their ids take one node of a B-tree.
const SMALL_INBOX_IDS: usize = 11;
const SMALL_INBOXES: usize = 1792;
const LARGE_INBOXES: usize = 16;
/// Ten seconds of the busiest shop, whose listings would otherwise walk over all that it has lately cleared.
pub(super) const MAX_INBOX_IDS: usize = 32_768;

pub(super) struct Memo {
    /// Absence is remembered too.
    spends: Recent<Address, Option<SpendVersion>>,
    /// Spends that were saved here lately. It is too large for a processor's cache, so it comes second.
    saved: Recent<Address, SpendVersion>,
    others: Recent<Key, Option<Version>>,
    /// The digests of chunks that it has held.
    chunks: Recent<Hash, ()>,
    /// All the ids in some inboxes.
    small_inboxes: Recent<Address, BTreeSet<NoteId>>,
    large_inboxes: Recent<Address, BTreeSet<NoteId>>,
}

impl Memo {
    pub fn new() -> Self {
        Self {
            spends: Recent::new(VERSIONS),
            saved: Recent::new(SAVED),
            others: Recent::new(VERSIONS),
            chunks: Recent::new(CHUNKS),
            small_inboxes: Recent::new(SMALL_INBOXES),
            large_inboxes: Recent::new(LARGE_INBOXES),
        }
    }

    /// The version under `key`, or `Some(None)` if it is known to be absent.
    pub fn version(&self, key: &Key) -> Option<Option<Version>> {
        match key.kind {
            Kind::Spend => {
                let saved = || self.saved.get(&key.address).copied().map(Some);
                let known = self.spends.get(&key.address).copied().or_else(saved);
                known.map(|one| one.map(Version::Spend))
            }
            _ => self.others.get(key).copied(),
        }
    }

    pub fn set_version(&mut self, key: Key, version: Option<Version>) {
        match key.kind {
            Kind::Spend => self.spends.insert(key.address, version.and_then(Version::spend)),
            _ => self.others.insert(key, version),
        }
    }

    pub fn inbox(&self, inbox: &Address) -> Option<&BTreeSet<NoteId>> {
        self.small_inboxes.get(inbox).or_else(|| self.large_inboxes.get(inbox))
    }

    /// Takes all the ids of an inbox that is not remembered.
    pub fn remember_inbox(&mut self, inbox: Address, ids: BTreeSet<NoteId>) {
        if ids.len() <= SMALL_INBOX_IDS {
            self.small_inboxes.insert(inbox, ids);
        } else if ids.len() <= MAX_INBOX_IDS {
            self.large_inboxes.insert(inbox, ids);
        }
    }

    fn take_inbox(&mut self, inbox: &Address) -> Option<BTreeSet<NoteId>> {
        self.small_inboxes.remove(inbox).or(self.large_inboxes.remove(inbox))
    }

    /// Takes in a write to the store.
    pub fn change(&mut self, key: Key, version: Option<Version>) {
        self.set_version(key, version);
        if key.kind == Kind::Spend {
            match version.and_then(Version::spend) {
                Some(version) if version.is_marked() => self.saved.insert(key.address, version),
                // A mark is lost only with its record.
                Some(_) => {}
                None => drop(self.saved.remove(&key.address)),
            }
        }
        if let Kind::Note(id) = key.kind
            && let Some(mut ids) = self.take_inbox(&key.address)
        {
            let _ = if version.is_some() { ids.insert(id) } else { ids.remove(&id) };
            self.remember_inbox(key.address, ids);
        }
    }

    pub fn note_chunk(&mut self, digest: Hash) {
        self.chunks.insert(digest, ());
    }

    pub fn has_held_chunk(&self, digest: &Hash) -> bool {
        self.chunks.get(digest).is_some()
    }

    pub fn forget_chunks(&mut self) {
        self.chunks = Recent::new(CHUNKS);
    }

    pub fn age(&mut self) {
        self.spends.age();
        self.saved.age();
        self.others.age();
        self.chunks.age();
        self.small_inboxes.age();
        self.large_inboxes.age();
    }
}

#[cfg(test)]
mod tests {
    use thistle_crypto::hash;
    use thistle_money::TxId;
    use thistle_protocol::replication::Detail;

    use super::*;

    #[test]
    fn a_saved_spend_is_remembered_for_long_and_so_are_its_burn_and_its_removal() {
        let key = |number: usize| Key {
            address: Address(hash("key", &(number as u64))),
            kind: Kind::Spend,
        };
        let (tx, detail) = (TxId(Hash::default()), Detail::Signature);
        let saved = SpendVersion {
            tx,
            detail,
            has_witness: false,
            mark: thistle_protocol::Mark::Passed(None),
            is_burnt: false,
        };
        let burnt = Version::Spend(SpendVersion { is_burnt: true, ..saved });
        let mut memo = Memo::new();
        let mut after = |version| {
            memo.change(key(0), version);
            (1..=2 * VERSIONS).for_each(|number| memo.set_version(key(number), None));
            memo.version(&key(0))
        };
        assert_eq!(after(Some(Version::Spend(saved))), Some(Some(Version::Spend(saved))));
        assert_eq!(after(Some(burnt)), Some(Some(burnt)));
        assert_eq!(after(None), None);
    }
}
