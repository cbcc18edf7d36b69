//! Fetches a batch of items from one neighbour, and asks the others which spends they call saved.

use std::collections::BTreeSet;
use std::time::Duration;

use thistle_crypto::PublicKey;
use thistle_money::Address;
use thistle_overlay::Group;
use thistle_protocol::replication::{Entry, Item, Key, Kind, Query, SpendVersion, Version};
use thistle_protocol::{Record, Time, position_of};

use super::doubts::{self, Testimony};
use super::serve::SMALL_QUERY;
use super::{Common, adopt, send};
use crate::Result;
use crate::shared::Shared;

/// The most items in one errand. Verifying and storing them takes a few milliseconds.
pub(super) const MAX_ENTRIES: usize = 128;
/// How long witnesses are waited for once the items are here. A mark that is still short of
/// words by then becomes a doubt.
const WITNESS_PATIENCE: Duration = Duration::from_millis(300);
/// What verifying and storing one item costs, in listed entries. Were it set too low, each turn
/// would earn more work for the next than it did itself, and payments would wait ever longer.
const ITEM_COST: usize = 24;

pub(super) struct Errand {
    pub id: u64,
    source: PublicKey,
    entries: Vec<Entry>,
    /// Those of the entries that differ by more than a saved mark.
    to_fetch: Vec<Key>,
    items: Option<Vec<Option<Item>>>,
    items_at: Time,
    /// When it started, if a seal waits for it.
    urgent_since: Option<Time>,
    /// The spends among the entries, each with its current group and the source's word.
    spends: Vec<(Address, Group, SpendVersion)>,
    witnesses: Vec<(PublicKey, Option<Vec<Option<SpendVersion>>>)>,
}

impl Errand {
    pub fn start(
        shared: &mut Shared,
        common: &mut Common,
        source: PublicKey,
        entries: Vec<Entry>,
        is_urgent: bool,
    ) -> Result<Self> {
        let (mut to_fetch, mut spends, mut keys) = (Vec::new(), Vec::new(), BTreeSet::new());
        for Entry { key, version } in &entries {
            common.fetching.insert(*key);
            let Some(theirs) = version.spend().filter(|_| key.kind == Kind::Spend) else {
                to_fetch.push(*key);
                continue;
            };
            let unmarked = Version::Spend(SpendVersion { is_saved: false, ..theirs });
            let own = shared.records.spend_version(&key.address)?;
            if !own.is_some_and(|own| own.tx == theirs.tx && Version::Spend(own).includes(unmarked))
            {
                to_fetch.push(*key);
            } else {
                keys.extend(doubts::seconders(&shared.records, source, key.address)?);
            }
            spends.push((key.address, shared.roster().group(position_of(&key.address)), theirs));
        }
        let members = spends.iter().flat_map(|(_, group, _)| group.members());
        keys.extend(members.map(|seat| seat.key));
        keys.retain(|key| ![source, shared.key].contains(key));
        if is_urgent && to_fetch.is_empty() {
            keys.clear();
        }
        let errand = Self {
            id: shared.request_id(),
            source,
            entries,
            items: to_fetch.is_empty().then(Vec::new),
            items_at: shared.now,
            urgent_since: is_urgent.then_some(shared.now),
            to_fetch,
            spends,
            witnesses: keys.into_iter().map(|key| (key, None)).collect(),
        };
        errand.ask(shared);
        Ok(errand)
    }

    pub fn is_bulk(&self) -> bool {
        self.entries.len() > SMALL_QUERY
    }

    /// Asks whoever has not answered.
    pub fn ask(&self, shared: &mut Shared) {
        if self.items.is_none() {
            send(shared, &self.source, self.id, Query::Fetch(self.to_fetch.clone()));
        }
        let addresses: Vec<Address> = self.spends.iter().map(|(address, ..)| *address).collect();
        for (witness, _) in self.witnesses.iter().filter(|(_, versions)| versions.is_none()) {
            send(shared, witness, self.id, Query::Describe(addresses.clone()));
        }
    }

    pub fn hear_items(&mut self, now: Time, items: Vec<Option<Item>>) {
        if self.items.is_none() && (1..=self.to_fetch.len()).contains(&items.len()) {
            (self.items, self.items_at) = (Some(items), now);
        }
    }

    pub fn hear_versions(&mut self, from: PublicKey, versions: &[Option<SpendVersion>]) {
        if let Some((_, heard)) = self.witnesses.iter_mut().find(|(key, _)| *key == from)
            && versions.len() == self.spends.len()
        {
            *heard = Some(versions.to_vec());
        }
    }

    /// Who calls the spend at `index` saved, and in which version.
    fn words(&self, index: usize) -> impl Iterator<Item = (PublicKey, SpendVersion)> {
        let heard = self
            .witnesses
            .iter()
            .filter_map(move |(key, versions)| Some((*key, versions.as_ref()?[index]?)));
        heard.chain([(self.source, self.spends[index].2)]).filter(|(_, word)| word.is_saved)
    }

    fn testimony(&self, index: usize) -> Testimony {
        let denies = |(key, versions): &(PublicKey, Option<Vec<Option<SpendVersion>>>)| {
            versions.as_ref()?[index].is_none_or(|version| !version.is_saved).then_some(*key)
        };
        let deniers = self.witnesses.iter().filter_map(denies).collect();
        Testimony { words: self.words(index).collect(), deniers }
    }

    /// When the errand may be finished, unless its items have yet to come.
    pub fn ready_at(&self, shared: &Shared) -> Option<Time> {
        self.items.as_ref()?;
        let is_settled = |(index, (_, group, claim)): (usize, &(Address, Group, SpendVersion))| {
            let agreeing =
                self.words(index).filter(|(key, word)| word.tx == claim.tx && group.contains(key));
            !claim.is_saved || agreeing.count() >= shared.network.quorum().witnesses()
        };
        let is_ready = self.witnesses.iter().all(|(_, versions)| versions.is_some())
            || self.spends.iter().enumerate().all(is_settled);
        // At a hearing the witnesses' own pages are being read too, and bring their words.
        let patience = self
            .urgent_since
            .map_or(WITNESS_PATIENCE, |since| WITNESS_PATIENCE.min((self.items_at - since) / 8));
        Some(if is_ready { shared.now } else { self.items_at + patience })
    }

    pub fn release(&self, common: &mut Common) {
        for entry in &self.entries {
            common.fetching.remove(&entry.key);
        }
        common.has_fetched = true;
    }

    /// Stores what came, and returns the entries that the source's answer had no room for.
    pub fn finish(mut self, shared: &mut Shared, common: &mut Common) -> Result<Vec<Entry>> {
        self.release(common);
        shared.pacer.charge(shared.now, self.entries.len() + self.to_fetch.len() * ITEM_COST);
        let items = self.items.take().unwrap_or_default();
        let unsent = self.to_fetch.split_off(items.len());
        let is_held =
            |address: &Address| common.held.iter().any(|cell| cell.contains(position_of(address)));
        // Another lane may have brought the same, and then it need not be verified again.
        let mut wanted = BTreeSet::new();
        for entry in self.entries.iter().filter(|entry| is_held(&entry.key.address)) {
            wanted.extend(shared.records.lacks(entry)?.then_some(entry.key));
        }
        let fetched = self.to_fetch.iter().zip(items).filter(|(key, _)| wanted.contains(key));
        let fetched = fetched.filter_map(|(key, item)| match item? {
            item @ Item::Spend(_) => Some((Key { kind: Kind::Spend, ..*key }, item)),
            item => Some((*key, item)),
        });

        shared.records.look_ahead(self.spends.iter().map(|(address, ..)| *address))?;
        let mut records: Vec<(Address, Record)> = Vec::new();
        for (key, item) in adopt::verified(shared, fetched.collect()) {
            shared.counters.copied += 1;
            common.last_copied = shared.now;
            match item {
                Item::Spend(record) => records.push((key.address, record)),
                other => adopt::store(shared, key, other)?,
            }
        }
        for (index, (address, group, _)) in self.spends.iter().enumerate() {
            if !is_held(address) || unsent.contains(&Key { address: *address, kind: Kind::Spend }) {
                continue;
            }
            let fetched = records.iter().position(|(found, _)| found == address);
            let record = fetched.map(|index| records.swap_remove(index).1);
            let mut testimony = self.testimony(index);
            let newer = record.as_ref().filter(|record| record.is_saved());
            testimony.words.extend(newer.map(|record| (self.source, SpendVersion::of(record))));
            common.doubts.weigh(shared, address, group, record, &testimony)?;
        }
        // These came in place of slots. Their own entries lie further on, and bring their marks.
        for (address, record) in records {
            let group = shared.roster().group(position_of(&address));
            common.doubts.weigh(shared, &address, &group, Some(record), &Testimony::default())?;
        }
        self.entries.retain(|entry| unsent.contains(&entry.key));
        Ok(self.entries)
    }
}
