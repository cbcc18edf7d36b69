//! The entries that neighbours have listed, and that [the intake](super::intake) has put off.
//!
//! A link's cursor moves past them. So they stay, also on disk, until they are copied or the link
//! gives up its claim to their cell.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::ControlFlow;

use borsh::BorshSerialize;
use thistle_crypto::{Hash, PublicKey, hash};
use thistle_overlay::Cell;
use thistle_protocol::limits::MAX_PAGE_ENTRIES;
use thistle_protocol::replication::{Entry, Key, Kind};
use thistle_protocol::{ShortId, position_of};
use thistle_store::{Store, StoreExt, decode, encode};

use crate::Result;
use crate::records::LONE;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize)]
struct Name {
    subject: Key,
    peer: PublicKey,
    /// Of the entry. A scan may list an older version after the log has listed a newer.
    digest: Hash,
}

impl Name {
    fn of(peer: PublicKey, entry: &Entry) -> Self {
        Self { subject: subject(entry.key), peer, digest: hash("thistle/lone", entry) }
    }
}

/// Names the items that are only safe to leave out together. A spend replaces a slot, and a word
/// stands in for a mark, so that is all at one address except in an inbox.
fn subject(key: Key) -> Key {
    match key.kind {
        Kind::Note(_) | Kind::Clearance(_) => key,
        _ => Key { kind: Kind::Spend, ..key },
    }
}

/// What two entries of one subject share if they are of the same item.
fn item(entry: &Entry) -> Kind {
    entry.version.spend().map_or(entry.key.kind, |spend| Kind::Marked(ShortId::of(spend.tx)))
}

/// Of one neighbour's entries at one subject, only so many are compared with others'.
const MAX_COMPARED: usize = 16;

#[derive(Default)]
struct Lister {
    count: usize,
    /// To be looked at again.
    due: BTreeSet<Name>,
    /// Being looked at. Those that are not put off again are then done with.
    under_way: BTreeSet<Name>,
}

#[derive(Default)]
pub(super) struct Lone {
    entries: BTreeMap<Name, Entry>,
    listers: BTreeMap<PublicKey, Lister>,
}

impl Lone {
    pub fn open(store: &dyn Store) -> Result<Self> {
        let mut rows = Vec::new();
        store.scan(LONE, &[], &mut |_, value| {
            rows.push(decode(LONE, value));
            ControlFlow::Continue(())
        })?;
        let mut lone = Self::default();
        for row in rows {
            let (peer, entry) = row?;
            lone.entries.insert(Name::of(peer, &entry), entry);
            lone.listers.entry(peer).or_default().count += 1;
        }
        Ok(lone)
    }

    pub fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    pub fn peers(&self) -> impl Iterator<Item = PublicKey> {
        self.listers.keys().copied()
    }

    pub fn count(&self, peer: &PublicKey) -> usize {
        self.listers.get(peer).map_or(0, |lister| lister.count)
    }

    pub fn contains(&self, peer: PublicKey, entry: &Entry) -> bool {
        self.entries.contains_key(&Name::of(peer, entry))
    }

    /// Returns whether the entry is here now. A new one is not, if `peer` has `most` already.
    pub fn add(
        &mut self,
        store: &mut dyn Store,
        peer: PublicKey,
        entry: Entry,
        most: usize,
    ) -> bool {
        let (name, lister) = (Name::of(peer, &entry), self.listers.entry(peer).or_default());
        let is_here = self.entries.contains_key(&name);
        if is_here {
            lister.under_way.remove(&name);
        } else if lister.count < most {
            lister.count += 1;
            self.entries.insert(name, entry);
            store.save(LONE, &encode(&name), &(peer, entry));
        } else {
            return false;
        }
        true
    }

    fn remove(&mut self, store: &mut dyn Store, name: Name) {
        let Some(lister) = self.entries.remove(&name).and(self.listers.get_mut(&name.peer)) else {
            return;
        };
        store.delete(LONE, &encode(&name));
        lister.count -= 1;
        lister.due.remove(&name);
        lister.under_way.remove(&name);
        if lister.count == 0 {
            self.listers.remove(&name.peer);
        }
    }

    pub fn retain(&mut self, store: &mut dyn Store, is_kept: impl Fn(&PublicKey, &Key) -> bool) {
        let gone = self.entries.keys().filter(|name| !is_kept(&name.peer, &name.subject));
        Vec::from_iter(gone.copied()).into_iter().for_each(|name| self.remove(store, name));
    }

    pub fn forget(&mut self, store: &mut dyn Store, peer: &PublicKey) {
        if self.count(peer) > 0 {
            self.retain(store, |other, _| other != peer);
        }
    }

    fn of(&self, subject: Key, peer: PublicKey) -> impl Iterator<Item = (&Name, &Entry)> {
        let [first, last] = [0, u8::MAX].map(|it| Name { subject, peer, digest: Hash([it; 32]) });
        self.entries.range(first..=last)
    }

    /// Who has listed anything of the subject of `key`.
    pub fn listers(&self, key: Key) -> Vec<PublicKey> {
        let (subject, mut listers) = (subject(key), Vec::new());
        let mut from = Name { subject, peer: PublicKey([0; 32]), digest: Hash([0; 32]) };
        while let Some((name, _)) = self.entries.range(from..).next()
            && name.subject == subject
        {
            listers.push(name.peer);
            from = Name { digest: Hash([u8::MAX; 32]), ..*name };
        }
        listers
    }

    /// Whether `peer` is seen to have listed the item of `entry`, in any version.
    pub fn has_listed(&self, peer: PublicKey, entry: &Entry) -> bool {
        let mut listed = self.of(subject(entry.key), peer).take(MAX_COMPARED);
        listed.any(|(_, other)| item(other) == item(entry))
    }

    pub fn any_from(&self, peer: &PublicKey, cell: Cell) -> bool {
        let mut theirs =
            self.entries.keys().filter(|name| name.peer == *peer).take(self.count(peer));
        theirs.any(|name| cell.contains(position_of(&name.subject.address)))
    }

    /// The listers of each subject in `cell`.
    pub fn lister_sets(&self, cell: Cell) -> BTreeSet<Vec<PublicKey>> {
        let is_inside = |name: &&Name| cell.contains(position_of(&name.subject.address));
        let mut names = self.entries.keys().filter(is_inside).peekable();
        let (mut sets, mut set) = (BTreeSet::new(), Vec::new());
        while let Some(name) = names.next() {
            set.extend(Some(name.peer).filter(|peer| set.last() != Some(peer)));
            if names.peek().is_none_or(|next| next.subject != name.subject) {
                if !sets.contains(&set) {
                    sets.insert(set.clone());
                }
                set.clear();
            }
        }
        sets
    }

    /// Makes due the entries of the subject of `key`.
    pub fn stir(&mut self, key: Key) {
        for peer in self.listers(key) {
            let names = self.of(subject(key), peer).take(MAX_COMPARED).map(|(name, _)| *name);
            let names = Vec::from_iter(names);
            self.listers.entry(peer).or_default().due.extend(names);
        }
    }

    /// Makes due all entries of the listers that `is_picked`, unless some of theirs still are.
    pub fn review(&mut self, is_picked: impl Fn(&PublicKey) -> bool) {
        let idle = self.listers.iter_mut().filter(|(_, lister)| lister.due.is_empty());
        for (peer, lister) in idle.filter(|(peer, _)| is_picked(peer)) {
            lister.due = self.entries.keys().filter(|name| name.peer == *peer).copied().collect();
        }
    }

    /// The next entries of `peer` to look at. They stay here until [`Self::settle`].
    pub fn take_due(&mut self, peer: &PublicKey) -> Vec<Entry> {
        let Some(lister) = self.listers.get_mut(peer) else { return Vec::new() };
        lister.under_way =
            std::iter::from_fn(|| lister.due.pop_first()).take(MAX_PAGE_ENTRIES).collect();
        lister.under_way.iter().map(|name| self.entries[name]).collect()
    }

    /// All that was taken for `peer` has been copied, or put off again.
    pub fn settle(&mut self, store: &mut dyn Store, peer: &PublicKey) {
        let done = self.listers.get_mut(peer).map(|lister| std::mem::take(&mut lister.under_way));
        done.into_iter().flatten().for_each(|name| self.remove(store, name));
    }
}
