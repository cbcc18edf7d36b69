//! The latest changes near this node, kept on disk. They give the groups that its roster has
//! yielded, and the certificates that it owes to anyone who doubts one of its facts.

use std::collections::{BTreeSet, VecDeque};

use borsh::{BorshDeserialize, BorshSerialize};
use thistle_crypto::Signature;
use thistle_overlay::{Position, Prefix, Roster, Seat};
use thistle_store::{Store, StoreError, StoreExt};

use crate::adopting::surroundings::Surroundings;
use crate::roster::fact::{Certificate, Fact, Vouch};
use crate::tables;

/// At 3% churn an hour this is about a day of changes.
const MAX_ENTRIES: usize = 128;
/// A neighbourhood holds at least this many groups' worth of members.
pub const NEIGHBOURHOOD_GROUPS: usize = 4;

#[derive(Clone, BorshSerialize, BorshDeserialize)]
struct Entry<C = Certificate> {
    number: u64,
    /// The neighbourhood from this entry to the next. No change inside it is left out.
    scope: Prefix,
    /// The seat before the change, if it was live.
    member_before: Option<Seat>,
    fact: Fact,
    /// Empty if the fact was adopted on its holders' word, until one of its jury shows it.
    certificate: C,
}

/// As releases before 0.5.0 stored it.
type FirstEntry = Entry<Vec<(Position, Signature)>>;

impl From<FirstEntry> for Entry {
    fn from(FirstEntry { number, scope, member_before, fact, certificate }: FirstEntry) -> Self {
        let vouch = |signature| Vouch { surroundings: Surroundings::UNKNOWN, signature };
        let certificate = certificate.into_iter().map(|(by, it)| (by, vouch(it))).collect();
        Self { number, scope, member_before, fact, certificate }
    }
}

#[derive(Clone, Default)]
pub struct History {
    /// Oldest first.
    entries: VecDeque<Entry>,
    /// The numbers of those that were adopted in one step with the entry before them.
    joined: BTreeSet<u64>,
    /// How many of the newest are not in the store yet.
    unsaved: usize,
}

/// The longest prefix of `position` that holds several groups, or the root.
pub fn neighbourhood(roster: &Roster, position: Position) -> Prefix {
    let wanted = NEIGHBOURHOOD_GROUPS * roster.quorum().size();
    let narrower = (1..64).map(|depth| Prefix::of(position, depth));
    narrower.take_while(|it| roster.live_under(*it).len() >= wanted).last().unwrap_or(Prefix::ROOT)
}

impl History {
    pub fn load(store: &dyn Store) -> Result<Self, StoreError> {
        let (mut entries, mut joined) = (Vec::<Entry>::new(), BTreeSet::new());
        tables::for_each(store, tables::FIRST_CHRONICLE, |it: FirstEntry| entries.push(it.into()))?;
        tables::for_each(store, tables::HISTORY, |(entry, is_joined): (Entry, bool)| {
            joined.extend(is_joined.then_some(entry.number));
            entries.push(entry);
        })?;
        entries.sort_by_key(|entry| entry.number);
        Ok(Self { entries: entries.into(), joined, unsaved: 0 })
    }

    pub fn next_number(&self) -> u64 {
        self.entries.back().map_or(0, |entry| entry.number + 1)
    }

    /// Makes one step of the entries from number `first` on. None of them may have been saved.
    pub fn join_entries(&mut self, first: u64) {
        let numbers = self.entries.iter().map(|entry| entry.number);
        self.joined.extend(numbers.filter(|number| *number > first));
    }

    pub fn add(
        &mut self,
        scope: Prefix,
        member_before: Option<Seat>,
        fact: Fact,
        certificate: Certificate,
    ) {
        let number = self.next_number();
        if self.entries.len() == MAX_ENTRIES
            && let Some(oldest) = self.entries.pop_front()
        {
            self.joined.remove(&oldest.number);
        }
        self.entries.push_back(Entry { number, scope, member_before, fact, certificate });
        self.unsaved += 1;
    }

    /// Whether `fact` is here without its certificate.
    pub fn awaits_certificate(&self, fact: &Fact) -> bool {
        self.entries.iter().any(|entry| entry.fact == *fact && entry.certificate.is_empty())
    }

    pub fn add_certificate(&mut self, fact: &Fact, certificate: Certificate) {
        if let Some(index) = self.entries.iter().position(|entry| entry.fact == *fact) {
            self.entries[index].certificate = certificate;
            self.unsaved = self.unsaved.max(self.entries.len() - index);
        }
    }

    pub fn has_unsaved(&self) -> bool {
        self.unsaved > 0
    }

    /// A new entry overwrites the one that it displaced.
    pub fn save(&mut self, store: &mut dyn Store) {
        for entry in self.entries.iter().rev().take(std::mem::take(&mut self.unsaved)) {
            let slot = (entry.number % MAX_ENTRIES as u64).to_be_bytes();
            store.save(tables::HISTORY, &slot, &(entry, self.joined.contains(&entry.number)));
            store.delete(tables::FIRST_CHRONICLE, &slot);
        }
    }

    /// The facts that came with a certificate, in the order in which they were adopted.
    pub fn certificates(&self) -> impl Iterator<Item = (&Fact, &Certificate)> {
        let certified = self.entries.iter().filter(|entry| !entry.certificate.is_empty());
        certified.map(|entry| (&entry.fact, &entry.certificate))
    }

    /// Goes back through the rosters that this node has had, newest first, until `visit` finds
    /// something. It is given the live members nearest to `position`: a group, and the next one.
    pub fn find_in_past<T>(
        &self,
        roster: &Roster,
        position: Position,
        mut visit: impl FnMut(&[Seat]) -> Option<T>,
    ) -> Option<T> {
        let size = roster.quorum().size();
        let mut scope = self.entries.back()?.scope;
        let mut pool = roster.live_under(scope).to_vec();
        pool.sort_unstable_by_key(|seat| seat.position.distance(position));
        let mut has_changed = false;
        for entry in self.entries.iter().rev() {
            if entry.scope.depth() > scope.depth() {
                scope = entry.scope;
            }
            if !scope.contains(position) {
                break;
            }
            let changed = entry.fact.position();
            let index = pool.partition_point(|seat| {
                seat.position.distance(position) < changed.distance(position)
            });
            pool.retain(|seat| seat.position != changed);
            pool.splice(index..index, entry.member_before);
            has_changed |= index <= size;
            if self.joined.contains(&entry.number) || !std::mem::take(&mut has_changed) {
                continue;
            }
            // Outside the scope there were changes that cannot be undone.
            let known = pool.iter().take(size + 1).filter(|it| scope.contains(it.position)).count();
            let is_whole = known >= size || scope == Prefix::ROOT;
            if let Some(found) = is_whole.then(|| visit(&pool[..known])).flatten() {
                return Some(found);
            }
        }
        None
    }
}
