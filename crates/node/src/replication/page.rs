//! Entries that a neighbour listed, and the fetches that fetch those which are lacking.

use std::time::Duration;

use thistle_crypto::PublicKey;
use thistle_money::NOTE_BYTES;
use thistle_overlay::{Cell, Prefix};
use thistle_protocol::replication::{Cursor, Entry, Kind, Version};
use thistle_protocol::{Time, position_of};

use super::Common;
use super::arrears::is_in;
use super::costs::ANSWER_BYTES;
use super::fetch::{self, Fetch};
use super::intake::{self, Grounds, Intake};
use crate::Result;
use crate::shared::Shared;

/// All members list the same items, so on a slow or full link they would otherwise be fetched from each.
const LONG_PATIENCE: Duration = Duration::from_secs(10);
/// How long entries wait that there was no room to put off, unless room is made.
const OVERFLOW_PAUSE: Duration = Duration::from_secs(30);
/// Storing one item costs about as much as looking up this many.
const LOOKUPS_PER_ITEM: usize = 16;

pub(super) struct Page {
    entries: Vec<Entry>,
    /// Lone entries that there was no room to put off, and since when.
    overflow: Vec<Entry>,
    overflowed_at: Time,
    /// How many lone entries it has had.
    pub lone: usize,
    /// Some of the entries may be stored only if others turn out to hold them.
    needs_holders: bool,
    pub fetch: Option<Fetch>,
    patient_since: Time,
    /// It holds arrears that nobody waits for.
    pub is_idle: bool,
    /// A seal or a release waits for it.
    pub is_awaited: bool,
}

impl Page {
    pub fn new(now: Time, entries: Vec<Entry>) -> Self {
        Self {
            entries,
            overflow: Vec::new(),
            overflowed_at: now,
            lone: 0,
            needs_holders: false,
            fetch: None,
            patient_since: now,
            is_idle: false,
            is_awaited: false,
        }
    }

    /// Leaves to the next round what this page of `peer`'s log lists in a standby's cells.
    pub fn put_off(&mut self, now: Time, common: &mut Common, peer: PublicKey, after: Cursor) {
        let Common { held, close, arrears, .. } = common;
        self.entries.retain(|entry| {
            let is_spare = !is_in(close, &entry.key) && is_in(held, &entry.key);
            !(is_spare && arrears.add(now, peer, after.entries, entry))
        });
    }

    /// How long it waits for another page copy that is fetching the same items, perhaps from a liar.
    pub fn patient_until(&self, shared: &Shared, peer: &PublicKey) -> Time {
        let is_crowded = !self.is_awaited && shared.strain.is_strained(shared.now);
        let least = if self.is_idle || is_crowded { LONG_PATIENCE } else { Duration::ZERO };
        self.patient_since + shared.pipelines.resend_after(shared.now, peer, 0).max(least)
    }

    /// What [`Self::sift`] is about to cost, in items stored.
    pub fn work(&self) -> usize {
        self.fetch.as_ref().map_or(0, Fetch::size) + self.entries.len() / LOOKUPS_PER_ITEM
    }

    /// Where the entries lie that could be neither copied nor put off.
    pub fn overflow(&self) -> Option<Cell> {
        let places = self.overflow.iter().map(|it| Prefix::of(position_of(&it.key.address), 64));
        places.reduce(Prefix::hull).map(Prefix::cell)
    }

    /// Stores what the fetch brought, and returns how many entries are still to be fetched from `peer`.
    pub fn sift(
        &mut self,
        shared: &mut Shared,
        common: &mut Common,
        peer: PublicKey,
    ) -> Result<usize> {
        if common.intake.has_room(shared, &peer)
            || shared.now >= self.overflowed_at + OVERFLOW_PAUSE
        {
            self.entries.append(&mut self.overflow);
        }
        let mut lone = Vec::new();
        if let Some(fetch) = self.fetch.take() {
            self.entries.extend(fetch.finish(shared, common, &mut lone)?);
            self.patient_since = shared.now;
        }
        shared.records.remove_held(&mut self.entries);
        shared.records.look_ahead(self.entries.iter().map(|entry| entry.key.address))?;
        let unasked = std::mem::take(&mut self.entries).into_iter().map(|entry| (entry, false));
        self.needs_holders = false;
        for (entry, was_asked) in unasked.chain(lone.into_iter().map(|entry| (entry, true))) {
            let is_wanted = is_in(&common.held, &entry.key) && intake::is_well_formed(&entry);
            if !is_wanted || !shared.records.lacks(&entry)? {
                continue;
            }
            let intake = &mut common.intake;
            match (intake.grounds(shared, peer, &entry, Vec::new())?, entry.version) {
                (Some(Grounds::Needed), _) if intake.is_early(shared.now, &peer) => {
                    self.leave(shared, intake, peer, entry)
                }
                (Some(grounds), Version::Word(word)) => {
                    shared.add_word(entry.key.address, word)?;
                    intake.charge(shared, peer, grounds, intake::spend_of(&entry), 1)?;
                }
                (Some(_), _) => self.entries.push(entry),
                (None, _) if !was_asked && intake.is_worth_asking(shared, peer, &entry) => {
                    self.entries.push(entry);
                    self.needs_holders = true;
                }
                (None, _) => self.leave(shared, intake, peer, entry),
            }
        }
        Ok(self.entries.len())
    }

    fn leave(&mut self, shared: &mut Shared, intake: &mut Intake, peer: PublicKey, entry: Entry) {
        self.lone += 1;
        if !intake.put_off(shared, peer, entry) {
            self.overflow.push(entry);
            self.overflowed_at = shared.now;
        }
    }

    /// Starts the next fetch, unless other page copies are fetching all that is lacking.
    pub fn fetch(
        &mut self,
        shared: &mut Shared,
        common: &mut Common,
        peer: PublicKey,
        is_urgent: bool,
    ) -> Result {
        // Another page copy's source may lie, or hold a different version, and each such turn would
        // cost a seal one more round trip.
        let is_one_answer = self.entries.iter().map(likely_bytes).sum::<usize>() <= ANSWER_BYTES;
        let is_patient =
            shared.now < self.patient_until(shared, &peer) && !(is_urgent && is_one_answer);
        let mut bytes = 0;
        let is_taken = |entry: &mut Entry| {
            let is_free = !is_patient || !common.fetching.contains(&entry.key);
            bytes += if is_free { likely_bytes(entry) } else { 0 };
            is_free && bytes <= ANSWER_BYTES
        };
        let batch: Vec<Entry> = self.entries.extract_if(.., is_taken).collect();
        if !batch.is_empty() {
            self.fetch =
                Some(Fetch::start(shared, common, peer, batch, is_urgent, self.needs_holders)?);
        }
        Ok(())
    }
}

fn likely_bytes(entry: &Entry) -> usize {
    match entry.key.kind {
        Kind::Note(_) => NOTE_BYTES,
        _ => ANSWER_BYTES / fetch::MAX_ENTRIES,
    }
}
