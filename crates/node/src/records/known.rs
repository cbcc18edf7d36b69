//! The entries that have nothing to teach this node, so that its neighbours' logs cost it no disk and few bytes.
//!
//! Items only merge upward, so an entry stays so until its cell is dropped.

use thistle_crypto::Hash;
use thistle_protocol::Recent;
use thistle_protocol::replication::{Entry, Salt, Tagged};

/// Enough for the changes of a saturated node's last seven seconds, which its neighbours' logs repeat.
/// A reader that is further behind asks the disk about each entry, and so falls further behind.
const MOST: usize = 224 * 1024;
/// So many are kept however old. A standby or a restarted node logs them long after the members did.
const LEAST: usize = 6 * 1024;

pub(crate) struct Known {
    salt: Salt,
    /// By tag. Of two entries with one tag, the earlier is forgotten.
    digests: Recent<u32, Hash>,
}

impl Known {
    pub fn new(salt: Salt) -> Self {
        Self { salt, digests: Recent::new(MOST) }
    }

    pub fn salt(&self) -> Salt {
        self.salt
    }

    pub fn insert(&mut self, digest: Hash) {
        self.digests.insert(self.salt.tag(&digest), digest);
    }

    pub fn contains(&self, digest: &Hash) -> bool {
        self.digests.get(&self.salt.tag(digest)) == Some(digest)
    }

    /// Those of `entries` that are not known, each with its digest.
    pub fn others(&self, entries: Vec<Entry>) -> Vec<(Entry, Hash)> {
        // In a loop of their own, the lookups wait for memory together and not in turn.
        let mut all = Vec::from_iter(entries.into_iter().map(|entry| (entry, entry.digest())));
        all.retain(|(_, digest)| !self.contains(digest));
        all
    }

    /// The known entries that have `tags`. They are those that were meant only if the digests agree.
    pub fn find(&self, tags: &[u32]) -> Tagged {
        let found = tags.iter().filter_map(|tag| self.digests.get(tag).copied());
        Tagged::of(self.salt, &Vec::from_iter(found))
    }

    pub fn forget(&mut self) {
        *self = Self::new(self.salt);
    }

    pub fn age(&mut self) {
        if !(1..LEAST).contains(&self.digests.newer_count()) {
            self.digests.age();
        }
    }
}
