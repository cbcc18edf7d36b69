//! Takes one chunk: its items from one member of its group, and its digest from all the others.
//!
//! A digest that `f+1` members share is an honest member's, so the chunk's marks are true. One
//! that a majority shares needs no signature checked either.

use std::time::Duration;

use borsh::BorshDeserialize;
use thistle_crypto::PublicKey;
use thistle_money::NetworkId;
use thistle_overlay::Cell;
use thistle_protocol::replication::{Chunk, Entry, Item, Key, Query, SpendVersion};
use thistle_protocol::{Time, position_of};
use thistle_rules::Grant;

use super::adopt;
use crate::Result;
use crate::records::row;
use crate::shared::Shared;

/// How long a majority is waited for once the items are here.
const MAJORITY_PATIENCE: Duration = Duration::from_millis(200);
/// How long a source has. It doubles with each that has failed, since the fault may lie with this node's link.
const PATIENCE: Duration = Duration::from_secs(6);
/// It has so many times that while its stream is moving: enough for the largest item on a sixth of 256 kbit/s.
const TRANSFER_PATIENCES: u32 = 5;
/// What storing an item costs in listed entries, and what checking its signature adds.
const STORING_COST: usize = 6;
const VERIFYING_COST: usize = 16;

pub(super) enum Outcome {
    /// Nothing is to be done before this time, unless an answer comes.
    Waiting(Time),
    /// Enough members hold what the source sent.
    Agreed(Chunk),
    /// The source has not answered.
    Late,
    /// Too few members hold what the source sent. A write may be under way in the range.
    Disputed,
}

pub(super) struct ChunkCopy {
    pub id: u64,
    pub source: PublicKey,
    asked_at: Time,
    cell: Cell,
    after: Option<Key>,
    /// What each member that was asked has said. That includes the source.
    words: Vec<(PublicKey, Option<Chunk>)>,
    items: Option<(Chunk, Vec<u8>)>,
    due: Time,
    tries: u32,
    patience: Duration,
}

impl ChunkCopy {
    pub fn start(
        shared: &mut Shared,
        (cell, after): (Cell, Option<Key>),
        members: &[PublicKey],
        source: PublicKey,
        failures: u32,
    ) -> Self {
        let mut copy = Self {
            id: shared.request_id(),
            source,
            asked_at: shared.now,
            cell,
            after,
            words: members.iter().map(|member| (*member, None)).collect(),
            items: None,
            due: shared.now,
            tries: 0,
            patience: PATIENCE * (1 << failures),
        };
        copy.ask(shared);
        copy
    }

    /// Asks whoever has not answered, and returns whether the source had time left.
    pub fn ask(&mut self, shared: &mut Shared) -> bool {
        let is_coming = shared.pipelines.is_transferring(shared.now, &self.source);
        let patiences = if is_coming { TRANSFER_PATIENCES } else { 1 };
        if shared.now - self.asked_at >= self.patience * patiences {
            return false;
        }
        for member in self.unheard() {
            let wants_items = member == self.source;
            let query = Query::Chunk { cell: self.cell, after: self.after, wants_items };
            // A repeat costs the link nothing, but has the source read the chunk again.
            let is_repeat = wants_items && self.tries > 0;
            if !(is_repeat && shared.pipelines.is_still_at(shared.now, &member, self.asked_at)) {
                shared.query(&member, self.id, query);
            }
        }
        self.due = shared.now + shared.pipelines.resend_after(shared.now, &self.source, self.tries);
        self.tries += 1;
        true
    }

    /// Whether it waits for items from `member`.
    pub fn awaits_items(&self, member: &PublicKey) -> bool {
        self.items.is_none() && self.source == *member
    }

    /// Takes a member's first answer.
    pub fn hear(&mut self, now: Time, from: PublicKey, chunk: Chunk, items: Option<Vec<u8>>) {
        let is_as_asked = (chunk.cell, chunk.after) == (self.cell, self.after)
            && (chunk.through.is_none() || chunk.through > chunk.after);
        let asked = self.words.iter_mut().find(|(member, _)| *member == from && is_as_asked);
        let Some((_, word @ None)) = asked else { return };
        if from == self.source {
            let items = items.filter(|items| Chunk::digest_of(items) == chunk.digest);
            let Some(items) = items else { return };
            (self.items, self.due) = (Some((chunk, items)), now + MAJORITY_PATIENCE);
        }
        *word = Some(chunk);
    }

    /// The members that named `chunk`.
    pub fn holders(&self, chunk: Chunk) -> impl Iterator<Item = PublicKey> {
        self.words.iter().filter(move |(_, word)| *word == Some(chunk)).map(|(member, _)| *member)
    }

    pub fn bytes(&self) -> usize {
        self.items.as_ref().map_or(0, |(_, bytes)| bytes.len())
    }

    fn unheard(&self) -> impl Iterator<Item = PublicKey> {
        self.words.iter().filter(|(_, word)| word.is_none()).map(|(member, _)| *member)
    }

    /// The largest set of members that named one chunk.
    pub fn most_alike(&self) -> Vec<PublicKey> {
        let named = self.words.iter().filter_map(|(_, word)| *word);
        named
            .map(|chunk| Vec::from_iter(self.holders(chunk)))
            .max_by_key(Vec::len)
            .unwrap_or_default()
    }

    pub fn outcome(&self, shared: &Shared) -> Outcome {
        let (quorum, is_due) = (shared.network.quorum(), self.due <= shared.now);
        let Some((chunk, _)) = self.items else {
            return if is_due { Outcome::Late } else { Outcome::Waiting(self.due) };
        };
        let holders = self.holders(chunk).count();
        if holders < quorum.majority() && self.unheard().next().is_some() && !is_due {
            Outcome::Waiting(self.due)
        } else if holders >= quorum.witnesses() {
            Outcome::Agreed(chunk)
        } else {
            Outcome::Disputed
        }
    }

    /// Stores an agreed chunk. Returns how many of its items were new and how many it had, unless
    /// it turned out to lack support.
    pub fn store(&mut self, shared: &mut Shared) -> Result<Option<(usize, usize)>> {
        let Some((chunk, bytes)) = self.items.take() else { return Ok(None) };
        let Some(items) = decode_items(shared.network.id(), &bytes) else { return Ok(None) };
        let (total, holders) = (items.len(), Vec::from_iter(self.holders(chunk)));
        shared.pacer.charge(shared.now, 1 + total * STORING_COST);

        // A cell that is copied ahead can span several groups, and each speaks only for its own items.
        let quorum = shared.network.quorum();
        let support = |(key, _): &(Key, Item)| {
            let group = shared.roster().nearest(position_of(&key.address), quorum.size());
            group.iter().filter(|seat| holders.contains(&seat.key)).count()
        };
        let least_support = items.iter().map(support).min().unwrap_or(quorum.size());
        if least_support < quorum.witnesses() {
            return Ok(None);
        }
        shared.records.look_ahead(items.iter().map(|(key, _)| key.address))?;
        let mut new = Vec::with_capacity(total);
        for (key, item) in items {
            if shared.records.lacks(&Entry { key, version: item.version() })? {
                new.push((key, item));
            }
        }
        let count = new.len();
        if least_support < quorum.majority() {
            shared.pacer.charge(shared.now, count * VERIFYING_COST);
            new = adopt::verified(shared, new);
        }
        if new.len() < count {
            return Ok(None);
        }
        for (key, item) in new {
            shared.records.expect_in_chunk(Entry { key, version: item.version() });
            match item {
                Item::Spend(record) => {
                    let group = shared.roster().nearest(position_of(&key.address), quorum.size());
                    let members = group.iter().map(|seat| &seat.key);
                    let claim = SpendVersion::of(&record);
                    let grant = Grant::seconded(quorum, claim, members, |it| holders.contains(it));
                    shared.records.merge_spend(&key.address, record, grant)?;
                }
                other => adopt::store(shared, key, other)?,
            }
        }
        shared.records.end_chunk(&chunk);
        shared.counters.copied += count as u64;
        Ok(Some((count, total)))
    }
}

fn decode_items(network: NetworkId, mut bytes: &[u8]) -> Option<Vec<(Key, Item)>> {
    let mut items = Vec::new();
    while !bytes.is_empty() {
        items.push((Key::deserialize(&mut bytes).ok()?, row::take(network, &mut bytes).ok()?));
    }
    Some(items)
}
