//! How a mark passes between nodes: on the word of `f+1` members of one known group.
//!
//! A word that is not yet enough is a *doubt*. It is kept on disk, so that it outlives the node
//! that gave it, and it is asked about again. That node is not released from the cell while members
//! that could second its word have yet to answer.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::ControlFlow;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use thistle_crypto::PublicKey;
use thistle_money::Address;
use thistle_overlay::{Cell, Group};
use thistle_protocol::replication::{Entry, Key, Kind, SpendVersion, Version, Word};
use thistle_protocol::{Mark, Record, ShortId, Time, position_of};
use thistle_rules::{Grant, backs};
use thistle_store::{StoreExt, decode};

use super::testimony::Testimony;
use crate::Result;
use crate::records::{DOUBTS, Records};
use crate::shared::Shared;

const RETRIED_AT_ONCE: usize = 128;
/// A doubt that is no longer open is kept for a late second, and anyone can leave thousands. So
/// each pass over the table attends to only this many of them, and passes the others quickly.
const CLOSED_RETRIED_PER_PASS: usize = 8;
const READ_AT_ONCE: usize = 16 * RETRIED_AT_ONCE;
const SHORTEST_PAUSE: Duration = Duration::from_secs(1);
const LONGEST_PAUSE: Duration = Duration::from_secs(16);
/// A member that could second a word may never answer. After this many tries, which take a little
/// over two minutes, the doubt stops holding up a release.
const MAX_TRIES: u8 = 12;
/// Tries are slow while doubts are many. So it also stops once all of its speaker's have had their
/// first try for this long.
pub(crate) const LONGEST_WAIT: Duration = Duration::from_secs(130);
/// Beyond this many, a doubt holds up a release although it is known to be lone.
const MAX_LONE: usize = 16 * 1024;

/// The speaker, and the spend.
type Name = (PublicKey, Address, ShortId);

#[derive(BorshSerialize, BorshDeserialize)]
struct Doubt {
    version: SpendVersion,
    /// The members of each group, known when the word was given, that the speaker was in. A later
    /// word from one of them counts with this one, although a restart forgets the group.
    groups: Vec<Vec<PublicKey>>,
    tries: u8,
}

impl Doubt {
    /// The word, as its speaker's log would list it.
    fn entry(&self, &(_, address, tx): &Name) -> Entry {
        Entry {
            key: Key { address, kind: Kind::Marked(tx) },
            version: Version::Spend(self.version),
        }
    }
}

fn encode((speaker, address, tx): &Name) -> Vec<u8> {
    [&speaker.0[..], &address.0.0, &tx.0].concat()
}

/// Visits the doubts from `from` on, while `visit` returns true.
fn scan(records: &Records, from: &[u8], mut visit: impl FnMut(Name, Doubt) -> bool) -> Result {
    let mut outcome = Ok(true);
    records.store().scan(DOUBTS, from, &mut |key, value| {
        outcome = decode(DOUBTS, key).and_then(|name| Ok(visit(name, decode(DOUBTS, value)?)));
        if outcome == Ok(true) { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
    })?;
    outcome.map(drop)
}

/// The nodes that could second an earlier word. There are none if it was never given.
pub(crate) fn seconders(records: &Records, name: Name) -> Result<Vec<PublicKey>> {
    let doubt: Option<Doubt> = records.store().load(DOUBTS, &encode(&name))?;
    Ok(doubt.map(|doubt| doubt.groups.concat()).unwrap_or_default())
}

/// Whether this node has the mark that `word` is about.
fn has_mark(records: &Records, address: &Address, word: &SpendVersion) -> Result<bool> {
    let own = records.version_of(address, ShortId::of(word.tx))?;
    Ok(own.is_some_and(|own| own.tx == word.tx && own.mark.includes(word.mark)))
}

#[derive(Default)]
pub(crate) struct Doubts {
    /// Where the next retry starts in the table.
    resume_at: Vec<u8>,
    /// The last closed doubt to have had its turn, and how many have had one in this pass.
    last_closed: Option<Name>,
    closed_retried: usize,
    retry_at: Time,
    pause: Duration,
    /// The doubts that too few are left to second. A key that is burnt, or whose parent is, gets no
    /// more first-hand marks, so a mark that few hold may stay so for ever.
    lone: BTreeSet<Name>,
    /// When one of each speaker's doubts last had its first try.
    first_tried_at: BTreeMap<PublicKey, Time>,
    /// The speakers for which that is long ago.
    overdue: BTreeSet<PublicKey>,
    /// The last batch had first tries, so the next may have too.
    has_haste: bool,
}

impl Doubts {
    /// Whether a second may still be expected.
    fn is_open(&self, name: &Name, doubt: &Doubt) -> bool {
        doubt.tries < MAX_TRIES && !self.lone.contains(name)
    }

    /// Whether the next batch should follow the last at once.
    pub fn take_haste(&mut self) -> bool {
        std::mem::take(&mut self.has_haste)
    }

    /// Whether `peer` has a mark in `cell` that is lacking here, and may yet be.
    pub fn any_from(&self, records: &Records, peer: &PublicKey, cell: Cell) -> Result<bool> {
        let (mut addresses, mut is_cut_short) = (Vec::new(), false);
        let is_overdue = self.overdue.contains(peer);
        let from = [&peer.0[..], &cell.first().0.to_be_bytes()].concat();
        scan(records, &from, |name @ (speaker, address, _), doubt| {
            let is_in_range = speaker == *peer && cell.prefix().contains(position_of(&address));
            let is_open = self.is_open(&name, &doubt) && !(is_overdue && doubt.tries > 0);
            addresses.extend((is_in_range && is_open).then_some((address, doubt.version)));
            is_cut_short = addresses.len() > 8 * RETRIED_AT_ONCE;
            is_in_range && !is_cut_short
        })?;
        for (address, word) in addresses.iter().filter(|(at, _)| cell.contains(position_of(at))) {
            if !has_mark(records, address, word)? {
                return Ok(true);
            }
        }
        Ok(is_cut_short)
    }

    /// Stores `record`, with the highest mark that the words on it now suffice for.
    pub fn weigh(
        &mut self,
        shared: &mut Shared,
        address: &Address,
        current: &Group,
        record: Record,
        testimony: &Testimony,
    ) -> Result {
        let (quorum, version) = (shared.network.quorum(), SpendVersion::of(&record));
        let mut marks: Vec<Mark> = Vec::new();
        for (_, word) in &testimony.words {
            if !marks.contains(&word.mark) && !has_mark(&shared.records, address, word)? {
                marks.push(word.mark);
            }
        }
        marks.sort_by_key(|mark| (*mark != Mark::Saved, matches!(mark, Mark::Passed(_))));
        let mut grant = None;
        for claim in marks.into_iter().map(|mark| SpendVersion { mark, ..version }) {
            let has_said = |key: &PublicKey| {
                testimony.words.iter().any(|(said, word)| said == key && backs(word, &claim))
            };
            let members = current.members().iter().map(|seat| &seat.key);
            grant = match Grant::seconded(quorum, claim, members, has_said) {
                None => self.weigh_with_earlier(shared, address, claim, testimony)?,
                grant => grant,
            };
            if grant.is_some() {
                break;
            }
        }
        shared.records.merge_spend(address, record, grant)?;
        if shared.records.has_mark(&(*address, ShortId::of(version.tx)))? {
            return Ok(());
        }
        let word =
            |(speaker, _): &(PublicKey, _)| Word { tx: ShortId::of(version.tx), speaker: *speaker };
        testimony.words.iter().map(word).try_for_each(|word| shared.add_word(*address, word))
    }

    /// Keeps the words, and counts those on `claim` together with all that were kept before.
    fn weigh_with_earlier(
        &mut self,
        shared: &mut Shared,
        address: &Address,
        claim: SpendVersion,
        Testimony { words, deniers }: &Testimony,
    ) -> Result<Option<Grant>> {
        let (quorum, position) = (shared.network.quorum(), position_of(address));
        let words: Vec<_> = words.iter().filter(|(_, word)| backs(word, &claim)).copied().collect();
        let mut known = shared.known_groups(address);
        known.extend(crate::past_views::groups(shared, position)?);
        let has_news = self.remember(shared, address, &known, &words)?;
        let mut speakers: BTreeSet<PublicKey> = words.iter().map(|(key, _)| *key).collect();
        speakers.extend(known.iter().flat_map(Group::members).map(|seat| seat.key));
        let backing = Backing::load(&shared.records, address, &speakers, &claim)?;
        let is_backer = |key: &PublicKey| backing.backers.contains(key);
        let mut groups = backing.groups.iter();
        let mut grant = groups.find_map(|group| Grant::seconded(quorum, claim, group, is_backer));
        if grant.is_none() && shared.membership.were_grouped(shared.now, position, &backing.backers)
        {
            grant = Grant::seconded(quorum, claim, &backing.backers, is_backer);
        }

        let may_back = |key: &PublicKey| {
            *key != shared.key && !deniers.contains(key) && !shared.has_exited(key)
        };
        // A first denial may only be early, so it takes a retry to find a word lone.
        // With enough backers, neighbours may yet confirm that they were one group.
        let is_short = backing.backers.len() < quorum.witnesses();
        let is_lone =
            !has_news && is_short && backing.most_in_one_group(may_back) < quorum.witnesses();
        for name in words.iter().map(|(speaker, _)| (*speaker, *address, ShortId::of(claim.tx))) {
            if !is_lone {
                self.lone.remove(&name);
            } else if self.lone.len() < MAX_LONE {
                self.lone.insert(name);
            }
        }
        Ok(grant)
    }

    /// Returns whether any of the words was new.
    fn remember(
        &mut self,
        shared: &mut Shared,
        address: &Address,
        known: &[Group],
        words: &[(PublicKey, SpendVersion)],
    ) -> Result<bool> {
        let mut has_news = false;
        for (speaker, version) in words {
            let key = encode(&(*speaker, *address, ShortId::of(version.tx)));
            let earlier: Option<Doubt> = shared.records.store().load(DOUBTS, &key)?;
            let is_new = earlier.as_ref().is_none_or(|doubt| doubt.version != *version);
            let mut doubt =
                earlier.unwrap_or(Doubt { version: *version, groups: Vec::new(), tries: 0 });
            let count = doubt.groups.len();
            for group in known.iter().filter(|group| group.contains(speaker)) {
                let members = group.members().iter().map(|seat| seat.key).collect();
                if !doubt.groups.contains(&members) {
                    doubt.groups.push(members);
                }
            }
            if is_new || doubt.groups.len() > count {
                shared.records.store_mut().save(
                    DOUBTS,
                    &key,
                    &Doubt { version: *version, ..doubt },
                );
            }
            if is_new {
                has_news = true;
                self.pause = Duration::ZERO;
                self.retry_at = self.retry_at.min(shared.now + SHORTEST_PAUSE);
            }
        }
        Ok(has_news)
    }

    /// Moves the pass over the table on, and gives the doubts whose turn it is.
    fn next_rows(&mut self, shared: &Shared) -> Result<Vec<(Name, Doubt)>> {
        let (mut rows, mut read) = (Vec::new(), 0);
        scan(&shared.records, &std::mem::take(&mut self.resume_at), |name, doubt| {
            if rows.len() == RETRIED_AT_ONCE || read == READ_AT_ONCE {
                self.resume_at = encode(&name);
                return false;
            }
            read += 1;
            if self.is_open(&name, &doubt) {
                rows.push((name, doubt));
            } else if self.closed_retried < CLOSED_RETRIED_PER_PASS && Some(name) > self.last_closed
            {
                (self.last_closed, self.closed_retried) = (Some(name), self.closed_retried + 1);
                rows.push((name, doubt));
            }
            true
        })?;
        if self.resume_at.is_empty() {
            if std::mem::take(&mut self.closed_retried) < CLOSED_RETRIED_PER_PASS {
                self.last_closed = None;
            }
            self.pause = (self.pause * 2).clamp(SHORTEST_PAUSE, LONGEST_PAUSE);
            self.retry_at = shared.now + self.pause;
        }
        Ok(rows)
    }

    /// The next few doubts that still stand, by who raised them. The others are deleted.
    pub fn next_retries(
        &mut self,
        shared: &mut Shared,
        held: &[Cell],
    ) -> Result<BTreeMap<PublicKey, Vec<Entry>>> {
        let mut standing: BTreeMap<PublicKey, Vec<Entry>> = BTreeMap::new();
        let overdue =
            self.first_tried_at.iter().filter(|(_, at)| shared.now - **at >= LONGEST_WAIT);
        self.overdue = overdue.map(|(speaker, _)| *speaker).collect();
        if shared.now < self.retry_at {
            return Ok(standing);
        }
        for (name @ (speaker, address, _), mut doubt) in self.next_rows(shared)? {
            let own = shared.records.spend_version(&address)?;
            let is_held = held.iter().any(|cell| cell.contains(position_of(&address)));
            let is_spent = doubt.tries >= MAX_TRIES;
            // Even a burnt key keeps the word for a late second, since an audit needs its mark.
            let is_hopeless = is_spent && self.lone.contains(&name);
            if !is_held
                || own.is_none_or(|own| (own.is_burnt || own.is_marked()) && is_hopeless)
                || has_mark(&shared.records, &address, &doubt.version)?
            {
                self.lone.remove(&name);
                shared.records.store_mut().delete(DOUBTS, &encode(&name));
                continue;
            }
            if !is_spent && shared.sealed_group(&address).is_some() {
                let first_tried_at = self.first_tried_at.entry(speaker).or_insert(shared.now);
                if doubt.tries == 0 {
                    (*first_tried_at, self.has_haste) = (shared.now, true);
                    self.overdue.remove(&speaker);
                }
                doubt.tries += 1;
                shared.records.store_mut().save(DOUBTS, &encode(&name), &doubt);
            }
            // All the others have denied it. One that marks it later says so in its log.
            if self.lone.contains(&name) {
                continue;
            }
            let key = Key { address, kind: Kind::Spend };
            // Checking the parents again may settle what words cannot.
            if let Some(own) = own.filter(|own| !is_spent && !own.is_burnt && !own.is_marked()) {
                shared.records.revisit(Entry { key, version: Version::Spend(own) });
            }
            let entries = standing.entry(speaker).or_default();
            if !entries.contains(&doubt.entry(&name)) {
                entries.push(doubt.entry(&name));
            }
        }
        Ok(standing)
    }
}

/// The words on disk for one spend.
#[derive(Default)]
struct Backing {
    backers: BTreeSet<PublicKey>,
    groups: BTreeSet<Vec<PublicKey>>,
}

impl Backing {
    /// Gathers those of `speakers` that gave a word which backs `claim`.
    fn load(
        records: &Records,
        address: &Address,
        speakers: &BTreeSet<PublicKey>,
        claim: &SpendVersion,
    ) -> Result<Self> {
        let mut backing = Self::default();
        for &speaker in speakers {
            let key = encode(&(speaker, *address, ShortId::of(claim.tx)));
            let doubt: Option<Doubt> = records.store().load(DOUBTS, &key)?;
            if let Some(doubt) = doubt.filter(|doubt| backs(&doubt.version, claim)) {
                backing.backers.insert(speaker);
                backing.groups.extend(doubt.groups);
            }
        }
        Ok(backing)
    }

    /// The most members of one group that are backers, or of which `may_back` holds.
    fn most_in_one_group(&self, may_back: impl Fn(&PublicKey) -> bool) -> usize {
        let counts = |key: &&PublicKey| self.backers.contains(*key) || may_back(key);
        self.groups.iter().map(|group| group.iter().filter(counts).count()).max().unwrap_or(0)
    }
}

#[cfg(test)]
mod tests {
    use thistle_crypto::Hash;
    use thistle_money::TxId;
    use thistle_store::{MemoryStore, Store};

    use super::*;
    use crate::records::META;

    const NETWORK: thistle_money::NetworkId =
        thistle_money::NetworkId(thistle_crypto::Hash([1; 32]));

    #[test]
    fn a_doubt_of_format_1_is_kept_whole_however_often_its_store_is_opened() {
        let (speaker, address) = (PublicKey([1; 32]), Address(Hash([2; 32])));
        let (tx, groups) = (TxId(Hash([3; 32])), vec![vec![speaker, PublicKey([4; 32])]]);
        // The transaction, its detail, and whether it has its witness, is saved and is burnt.
        let version = (tx, 1_u8, false, true, false);
        let mut disk = MemoryStore::new();
        disk.save(META, b"format", &1_u32);
        disk.save(DOUBTS, &[speaker.0, address.0.0].concat(), &(version, &groups, 5_u8));
        for _ in 0..2 {
            let (records, mut found) =
                (Records::open(Box::new(disk.clone()), NETWORK).unwrap(), Vec::new());
            let keep = |name, Doubt { version, groups, tries }| {
                found.push((name, version.tx, version.mark, groups, tries));
                true
            };
            scan(&records, &[], keep).unwrap();
            let name = (speaker, address, ShortId::of(tx));
            assert_eq!(found, [(name, tx, Mark::Saved, groups.clone(), 5)]);
            disk.sync().unwrap();
        }
    }
}
