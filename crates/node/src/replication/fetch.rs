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

#[derive(Clone, Copy)]
pub(super) struct Haste {
    /// A seal waits for it, or soon will.
    pub is_urgent: bool,
    /// The other members' pages are on their way, and will most likely bring their words before the items.
    pub reads_all_logs: bool,
}

pub(super) struct Fetch {
    pub id: u64,
    source: PublicKey,
    entries: Vec<Entry>,
    /// Those of the entries that differ by more than a mark.
    to_fetch: Vec<Key>,
    items: Option<Vec<Option<Item>>>,
    started: Time,
    items_at: Time,
    is_urgent: bool,
    /// It has yet to choose its witnesses, and does once the items are here.
    asks_late: bool,
    /// Without the witnesses' answers, some of the spends would be taken for lone.
    needs_holders: bool,
    spends: Vec<Listed>,
    /// Those of them on which the logs have not said enough.
    questions: Vec<(Address, ShortId)>,
    witnesses: Vec<Witness>,
}

/// A spend among the entries.
struct Listed {
    key: Key,
    /// Its current group.
    group: Group,
    /// The source's word.
    claim: SpendVersion,
    /// What the other neighbours' logs have said.
    logged: Vec<(PublicKey, SpendVersion)>,
    /// Its place among the questions.
    question: Option<usize>,
}

impl Listed {
    fn heard<'a>(&'a self, source: PublicKey, witnesses: &'a [Witness]) -> Heard<'a> {
        let (index, witnesses) = self.question.map_or((0, &[][..]), |index| (index, witnesses));
        Heard { source, claim: self.claim, witnesses, index, logged: &self.logged }
    }

    /// Whether its mark has enough words from its present group, and it has any holders that it needs.
    fn is_settled(
        &self,
        shared: &Shared,
        source: PublicKey,
        witnesses: &[Witness],
        needs_holders: bool,
    ) -> bool {
        let (heard, quorum) = (self.heard(source, witnesses), shared.network.quorum());
        heard.suffices(&self.group, quorum)
            && (!needs_holders || heard.holders().len() >= quorum.faults())
    }
}

impl Fetch {
    pub fn start(
        shared: &mut Shared,
        common: &mut Common,
        source: PublicKey,
        entries: Vec<Entry>,
        haste: Haste,
        needs_holders: bool,
    ) -> Result<Self> {
        let (mut to_fetch, mut spends) = (Vec::new(), Vec::new());
        for &Entry { key, version } in &entries {
            common.fetching.insert(key);
            let Some(claim) = version.spend() else {
                to_fetch.push(key);
                continue;
            };
            let unmarked = SpendVersion { mark: Mark::None, ..claim };
            let own = shared.records.version_of(&key.address, ShortId::of(claim.tx))?;
            if !own.is_some_and(|own| own.tx == claim.tx && own.includes(unmarked)) {
                to_fetch.push(key);
            }
            let group = shared.roster().group(position_of(&key.address));
            spends.push(Listed { key, group, claim, logged: Vec::new(), question: None });
        }
        let mut fetch = Self {
            id: shared.request_id(),
            source,
            entries,
            items: to_fetch.is_empty().then(Vec::new),
            started: shared.now,
            items_at: shared.now,
            is_urgent: haste.is_urgent,
            asks_late: haste.reads_all_logs && !to_fetch.is_empty(),
            needs_holders,
            to_fetch,
            spends,
            questions: Vec::new(),
            witnesses: Vec::new(),
        };
        if !fetch.asks_late {
            fetch.choose_witnesses(shared, common)?;
        }
        fetch.ask(shared);
        Ok(fetch)
    }

    /// Takes what the logs have said of each spend, and chooses whom to ask about the rest.
    fn choose_witnesses(&mut self, shared: &Shared, common: &Common) -> Result {
        let (source, mut keys) = (self.source, BTreeSet::new());
        for spend in &mut self.spends {
            let (address, tx) = (spend.key.address, ShortId::of(spend.claim.tx));
            for word in common.sayings.words(&address).chain(common.arrears.words(spend.key)) {
                if word.0 != source && spend.logged.iter().all(|(speaker, _)| *speaker != word.0) {
                    spend.logged.push(word);
                }
            }
            let is_told = !spend.logged.is_empty() || !spend.claim.is_marked() && self.asks_late;
            if is_told && spend.is_settled(shared, source, &[], self.needs_holders) {
                continue;
            }
            spend.question = Some(self.questions.len());
            self.questions.push((address, tx));
            keys.extend(spend.group.members().iter().map(|seat| seat.key));
            if shared.records.version_of(&address, tx)?.is_some() {
                keys.extend(doubts::seconders(&shared.records, (source, address, tx))?);
            }
        }
        keys.retain(|key| ![source, shared.key].contains(key) && !shared.has_exited(key));
        if !(self.is_urgent && self.to_fetch.is_empty()) {
            self.witnesses = keys.into_iter().map(|key| (key, None)).collect();
        }
        Ok(())
    }

    /// Asks the witnesses, if that was left until the items had come. Returns whether it was.
    pub fn ask_late(&mut self, shared: &mut Shared, common: &Common) -> Result<bool> {
        let is_due = self.asks_late && self.items.is_some();
        if is_due {
            // The source may have marked a spend since it listed it, and that word needs seconding too.
            for item in self.items.iter().flatten().flatten() {
                let Item::Spend(record) = item else { continue };
                let is_it = |it: &&mut Listed| {
                    !it.claim.is_marked()
                        && it.claim.tx == record.tx
                        && it.key.address == record.address()
                };
                if let Some(spend) = self.spends.iter_mut().find(is_it) {
                    spend.claim.mark = record.held.mark();
                }
            }
            self.choose_witnesses(shared, common)?;
            self.asks_late = false;
            // They have as long as if they had been asked with the source.
            let took = self.items_at - self.started;
            (self.started, self.items_at) = (shared.now, shared.now + took);
            self.ask(shared);
        }
        Ok(is_due)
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
        for (witness, _) in self.witnesses.iter().filter(|(_, versions)| versions.is_none()) {
            shared.query(witness, self.id, Query::Describe(self.questions.clone()));
        }
    }

    pub fn hear_items(&mut self, now: Time, items: Vec<Option<Item>>) {
        if self.items.is_none() && (1..=self.to_fetch.len()).contains(&items.len()) {
            (self.items, self.items_at) = (Some(items), now);
        }
    }

    pub fn hear_versions(&mut self, from: PublicKey, versions: &[Option<SpendVersion>]) {
        if let Some((_, heard)) = self.witnesses.iter_mut().find(|(key, _)| *key == from)
            && versions.len() == self.questions.len()
        {
            *heard = Some(versions.to_vec());
        }
    }

    /// When the fetch may be finished, unless its items have yet to come.
    pub fn ready_at(&self, shared: &Shared) -> Option<Time> {
        self.items.as_ref()?;
        let is_settled =
            |it: &Listed| it.is_settled(shared, self.source, &self.witnesses, self.needs_holders);
        let is_ready = self.witnesses.iter().all(|(_, versions)| versions.is_some())
            || self.spends.iter().all(is_settled);
        // At a hearing the witnesses' own pages are being read too, and bring their words.
        let patience = match self.is_urgent && !self.needs_holders {
            true => WITNESS_PATIENCE.min((self.items_at - self.started) / 8),
            false => WITNESS_PATIENCE,
        };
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
        let mut unsent = BTreeSet::from_iter(self.to_fetch.split_off(items.len()));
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

        shared.records.look_ahead(self.spends.iter().map(|spend| spend.key.address))?;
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
        for spend @ Listed { key, group, claim, .. } in &self.spends {
            let (address, heard) = (&key.address, spend.heard(source, &self.witnesses));
            if !is_held(address) || unsent.contains(key) {
                continue;
            }
            let fetched = records.iter().position(|(at, it)| at == address && it.tx == claim.tx);
            let fetched = fetched.map(|index| records.swap_remove(index).1);
            let mut testimony = heard.testimony();
            let newer = fetched.as_ref().filter(|record| record.is_marked());
            testimony.words.extend(newer.map(|record| (self.source, SpendVersion::of(record))));
            let record = match fetched {
                None => shared.records.spend_of(address, ShortId::of(claim.tx))?,
                fetched => fetched,
            };
            if let Some(record) = record.filter(|record| record.tx == claim.tx) {
                let entry = Entry { key: *key, version: Version::Spend(*claim) };
                let holders = heard.holders();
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
                unsent.insert(*key);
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
