//! Fetches a batch of items from one neighbour, and asks the others which spends they have marked.

use std::collections::BTreeSet;
use std::time::Duration;

use thistle_crypto::PublicKey;
use thistle_money::Address;
use thistle_overlay::{Group, GroupId};
use thistle_protocol::replication::{Entry, Item, Key, Kind, Query, SpendVersion, Version};
use thistle_protocol::{Held, Mark, Message, Record, Request, ShortId, Time, position_of};

use super::allowance::{signed_spend, units};
use super::costs::{ITEM_COST, SMALL_QUERY};
use super::{Common, adopt, intake};
use crate::Result;
use crate::marks::doubts;
use crate::marks::testimony::{Heard, Witness};
use crate::shared::Shared;

/// The most items in one fetch. Verifying and storing them takes a few milliseconds.
pub(super) const MAX_ENTRIES: usize = 128;
/// How long witnesses are waited for once the items are here. A mark that is still short of
/// words by then becomes a doubt.
const WITNESS_PATIENCE: Duration = Duration::from_millis(300);

pub(super) struct Fetch {
    pub id: u64,
    source: PublicKey,
    entries: Vec<Entry>,
    /// Those of the entries that differ by more than a mark.
    to_fetch: Vec<Key>,
    items: Option<Vec<Option<Item>>>,
    items_at: Time,
    /// When it started, if a seal waits for it.
    urgent_since: Option<Time>,
    /// Without the witnesses' answers, some of the spends would be taken for lone.
    needs_holders: bool,
    /// The spends among the entries, each with its current group and the source's word.
    spends: Vec<(Key, Group, SpendVersion)>,
    witnesses: Vec<Witness>,
    /// For each spend, what the other neighbours' logs have said.
    logged: Vec<Vec<(PublicKey, SpendVersion)>>,
}

impl Fetch {
    pub fn start(
        shared: &mut Shared,
        common: &mut Common,
        source: PublicKey,
        entries: Vec<Entry>,
        is_urgent: bool,
        needs_holders: bool,
    ) -> Result<Self> {
        let (mut to_fetch, mut spends, mut keys) = (Vec::new(), Vec::new(), BTreeSet::new());
        for Entry { key, version } in &entries {
            common.fetching.insert(*key);
            let Some(theirs) = version.spend() else {
                to_fetch.push(*key);
                continue;
            };
            let (tx, unmarked) =
                (ShortId::of(theirs.tx), SpendVersion { mark: Mark::None, ..theirs });
            let own = shared.records.version_of(&key.address, tx)?;
            if !own.is_some_and(|own| own.tx == theirs.tx && own.includes(unmarked)) {
                to_fetch.push(*key);
            }
            if own.is_some() {
                keys.extend(doubts::seconders(&shared.records, (source, key.address, tx))?);
            }
            spends.push((*key, shared.roster().group(position_of(&key.address)), theirs));
        }
        let members = spends.iter().flat_map(|(_, group, _)| group.members());
        keys.extend(members.map(|seat| seat.key));
        keys.retain(|key| ![source, shared.key].contains(key) && !shared.has_exited(key));
        if is_urgent && to_fetch.is_empty() {
            keys.clear();
        }
        let logged = |(key, ..): &(Key, _, _)| {
            Vec::from_iter(common.arrears.words(*key).filter(|(peer, _)| *peer != source))
        };
        let mut fetch = Self {
            logged: spends.iter().map(logged).collect(),
            id: shared.request_id(),
            source,
            entries,
            items: to_fetch.is_empty().then(Vec::new),
            items_at: shared.now,
            urgent_since: is_urgent.then_some(shared.now),
            needs_holders,
            to_fetch,
            spends,
            witnesses: keys.into_iter().map(|key| (key, None)).collect(),
        };
        if fetch.logged.iter().any(|words| !words.is_empty()) && fetch.is_settled(shared) {
            fetch.witnesses.clear();
        }
        fetch.ask(shared);
        Ok(fetch)
    }

    pub fn size(&self) -> usize {
        self.entries.len()
    }

    pub fn is_bulk(&self) -> bool {
        self.entries.len() > SMALL_QUERY
    }

    /// Asks whoever has not answered.
    pub fn ask(&self, shared: &mut Shared) {
        if self.items.is_none() {
            shared.query(&self.source, self.id, Query::Fetch(self.to_fetch.clone()));
        }
        let name = |(key, _, claim): &(Key, _, SpendVersion)| (key.address, ShortId::of(claim.tx));
        let spends: Vec<_> = self.spends.iter().map(name).collect();
        for (witness, _) in self.witnesses.iter().filter(|(_, versions)| versions.is_none()) {
            shared.query(witness, self.id, Query::Describe(spends.clone()));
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

    fn heard(&self, index: usize) -> Heard<'_> {
        let (claim, logged) = (self.spends[index].2, &self.logged[index]);
        Heard { source: self.source, claim, witnesses: &self.witnesses, index, logged }
    }

    /// Whether every mark has enough words from its present group, and every spend any holders that it needs.
    fn is_settled(&self, shared: &Shared) -> bool {
        let mut spends = self.spends.iter().enumerate();
        spends.all(|(index, (_, group, _))| {
            let (heard, quorum) = (self.heard(index), shared.network.quorum());
            heard.suffices(group, quorum)
                && (!self.needs_holders || heard.holders().len() >= quorum.faults())
        })
    }

    /// When the fetch may be finished, unless its items have yet to come.
    pub fn ready_at(&self, shared: &Shared) -> Option<Time> {
        self.items.as_ref()?;
        let is_ready = self.witnesses.iter().all(|(_, versions)| versions.is_some())
            || self.is_settled(shared);
        // At a hearing the witnesses' own pages are being read too, and bring their words.
        let patience = self
            .urgent_since
            .filter(|_| !self.needs_holders)
            .map_or(WITNESS_PATIENCE, |since| WITNESS_PATIENCE.min((self.items_at - since) / 8));
        Some(if is_ready { shared.now } else { self.items_at + patience })
    }

    pub fn release(&self, common: &mut Common) {
        for entry in &self.entries {
            common.fetching.remove(&entry.key);
        }
        common.has_fetched = true;
    }

    /// Stores what came, and returns the entries whose items have yet to be fetched. Those that it has
    /// no grounds to store go to `lone`.
    pub fn finish(
        mut self,
        shared: &mut Shared,
        common: &mut Common,
        lone: &mut Vec<Entry>,
    ) -> Result<Vec<Entry>> {
        self.release(common);
        shared.pacer.charge(shared.now, self.entries.len() + self.to_fetch.len() * ITEM_COST);
        let items = self.items.take().unwrap_or_default();
        let mut unsent = self.to_fetch.split_off(items.len());
        let is_held =
            |address: &Address| common.held.iter().any(|cell| cell.contains(position_of(address)));
        // Another page copy may have brought the same, and then it need not be verified again.
        let mut wanted = BTreeSet::new();
        for entry in self.entries.iter().filter(|entry| is_held(&entry.key.address)) {
            wanted.extend(shared.records.lacks(entry)?.then_some(entry.key));
        }
        let fetched = self.to_fetch.iter().zip(items).filter(|(key, _)| wanted.contains(key));
        let fetched = fetched.filter_map(|(key, item)| match item? {
            item @ Item::Spend(_) => Some((Key { kind: Kind::Spend, ..*key }, item)),
            item => Some((*key, item)),
        });

        shared.records.look_ahead(self.spends.iter().map(|(key, ..)| key.address))?;
        let mut records: Vec<(Address, Record)> = Vec::new();
        let source = self.source;
        for (key, item) in adopt::verified(shared, fetched.collect()) {
            shared.counters.copied += 1;
            common.last_copied = shared.now;
            match item {
                Item::Spend(record) => records.push((key.address, record)),
                other => {
                    let (entry, units) = (Entry { key, version: other.version() }, units(&other));
                    let Some(grounds) =
                        common.intake.grounds(shared, source, &entry, Vec::new())?
                    else {
                        lone.push(entry);
                        continue;
                    };
                    adopt::store(shared, key, other)?;
                    common.intake.charge(
                        shared,
                        source,
                        grounds,
                        intake::spend_of(&entry),
                        units,
                    )?;
                }
            }
        }
        for (index, (key, group, claim)) in self.spends.iter().enumerate() {
            let address = &key.address;
            if !is_held(address) || unsent.contains(key) {
                continue;
            }
            let fetched = records.iter().position(|(at, it)| at == address && it.tx == claim.tx);
            let fetched = fetched.map(|index| records.swap_remove(index).1);
            let mut testimony = self.heard(index).testimony();
            let newer = fetched.as_ref().filter(|record| record.is_marked());
            testimony.words.extend(newer.map(|record| (self.source, SpendVersion::of(record))));
            let record = match fetched {
                None => shared.records.spend_of(address, ShortId::of(claim.tx))?,
                fetched => fetched,
            };
            if let Some(record) = record.filter(|record| record.tx == claim.tx) {
                let entry = Entry { key: *key, version: Version::Spend(*claim) };
                let holders = self.heard(index).holders();
                let Some(grounds) = common.intake.grounds(shared, source, &entry, holders)? else {
                    take_as_write(shared, &source, record);
                    lone.push(entry);
                    continue;
                };
                let (spend, units) = (signed_spend(shared, &record)?, units(&record));
                common.doubts.weigh(shared, address, group, record, &testimony)?;
                common.intake.charge(shared, source, grounds, Some(spend), units)?;
            } else if claim.is_marked() && !self.to_fetch.contains(key) {
                // It was held, unmarked, when the fetch began. A marked rival has displaced it.
                unsent.push(*key);
            }
        }
        // These came in place of slots or other spends. Their own entries lie further on, and bring their marks.
        for (address, record) in records {
            let version = Version::Spend(SpendVersion::of(&record));
            let entry = Entry { key: Key { address, kind: Kind::Spend }, version };
            let Some(grounds) = common.intake.grounds(shared, source, &entry, Vec::new())? else {
                lone.push(entry);
                continue;
            };
            let (spend, units) = (signed_spend(shared, &record)?, units(&record));
            shared.records.merge_spend(&address, record, None)?;
            common.intake.charge(shared, source, grounds, Some(spend), units)?;
        }
        self.entries.retain(|entry| unsent.contains(&entry.key));
        Ok(self.entries)
    }
}

/// A lone spend with its witness needs no allowance: it gets a record if its parents pass, as if `source`
/// had written it.
fn take_as_write(shared: &mut Shared, source: &PublicKey, record: Record) {
    if shared.is_member(&record.address())
        && let Held::Whole(spend) = record.held
        && let Some(from) = shared.roster().get(source).map(|seat| seat.peer())
    {
        let write = Message::request(shared.request_id(), GroupId::NONE, Request::write(spend));
        shared.outbox.loop_back(from, write);
    }
}
