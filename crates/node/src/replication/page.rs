//! Entries that a neighbour listed, and the fetches that fetch those which are lacking.

use std::collections::VecDeque;
use std::time::Duration;

use thistle_crypto::{Hash, PublicKey};
use thistle_money::NOTE_BYTES;
use thistle_overlay::{Cell, Prefix};
use thistle_protocol::replication::{Cursor, Entry, Kind, Version};
use thistle_protocol::{Time, position_of};

use super::Common;
use super::arrears::is_in;
use super::costs::{ANSWER_BYTES, SMALL_QUERY};
use super::fetch::{self, Fetch, Haste};
use super::intake::{self, Grounds, Intake};
use crate::Result;
use crate::shared::Shared;

/// All members list the same items, so on a slow or full link they would otherwise be fetched from each.
const LONG_PATIENCE: Duration = Duration::from_secs(10);
/// A full answer takes a new stream several round trips, and then waits for its turn to be stored.
const BULK_PATIENCE: Duration = Duration::from_secs(1);
/// What a newcomer to a busy cell lacks at its hearing, if it has copied ahead.
const FEW: usize = 32;
/// A head of a wallet's log.
const LIKELY_SLOT_BYTES: usize = 1024;
/// How long entries wait that there was no room to put off, unless room is made.
const OVERFLOW_PAUSE: Duration = Duration::from_secs(30);
/// Storing one item costs about as much as looking up this many.
const LOOKUPS_PER_ITEM: usize = 16;

/// An entry that the page is not done with.
struct Open {
    entry: Entry,
    digest: Hash,
    stage: Stage,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Stage {
    Unsifted,
    /// Its item has come, and there were no grounds to store it.
    Lone,
    Wanted,
    /// It may be stored only if others turn out to hold it.
    WantedIfHeld,
}

pub(super) struct Page {
    /// As the neighbour listed them, until the first sifting.
    listed: Vec<Entry>,
    open: VecDeque<Open>,
    /// So many of the first of those have just been found wanted.
    sifted: usize,
    /// So much is lacking that no seal can hope for it in one round trip.
    pub is_bulk: bool,
    /// Lone entries that there was no room to put off, and since when.
    overflow: Vec<Entry>,
    overflowed_at: Time,
    /// How many lone entries it has had.
    pub lone: usize,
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
            listed: entries,
            open: VecDeque::new(),
            sifted: 0,
            is_bulk: false,
            overflow: Vec::new(),
            overflowed_at: now,
            lone: 0,
            fetch: None,
            patient_since: now,
            is_idle: false,
            is_awaited: false,
        }
    }

    /// Leaves to the next round what this page of `peer`'s log lists in a standby's cells.
    pub fn put_off(&mut self, now: Time, common: &mut Common, peer: PublicKey, after: Cursor) {
        let Common { held, close, arrears, .. } = common;
        self.listed.retain(|entry| {
            let is_spare = !is_in(close, &entry.key) && is_in(held, &entry.key);
            !(is_spare && arrears.add(now, peer, after.entries, entry))
        });
    }

    /// How long it waits for another page copy that is fetching the same items, perhaps from a liar.
    pub fn patient_until(&self, shared: &Shared, peer: &PublicKey) -> Time {
        let is_crowded = !self.is_awaited && shared.strain.is_strained(shared.now);
        let least = match self.is_idle || is_crowded {
            true => LONG_PATIENCE,
            false if self.is_bulk => BULK_PATIENCE,
            false => Duration::ZERO,
        };
        self.patient_since + shared.pipelines.resend_after(shared.now, peer, 0).max(least)
    }

    /// What [`Self::sift`] is about to cost, in items stored.
    pub fn work(&self) -> usize {
        let entries = self.listed.len() + self.open.len();
        self.fetch.as_ref().map_or(0, Fetch::size) + entries / LOOKUPS_PER_ITEM
    }

    /// Where the entries lie that could be neither copied nor put off.
    pub fn overflow(&self) -> Option<Cell> {
        let places = self.overflow.iter().map(|it| Prefix::of(position_of(&it.key.address), 64));
        places.reduce(Prefix::hull).map(Prefix::cell)
    }

    fn take_listed(&mut self, shared: &Shared, common: &mut Common, peer: PublicKey) {
        let others = shared.records.known.others(std::mem::take(&mut self.listed));
        // A few are soon asked about, and an answer is newer than a log.
        if others.len() > SMALL_QUERY || common.expects_hearing(shared.now, &peer) {
            others.iter().for_each(|(entry, _)| common.sayings.note(peer, entry));
        }
        let open = |(entry, digest)| Open { entry, digest, stage: Stage::Unsifted };
        self.open.extend(others.into_iter().map(open));
    }

    /// Stores what the fetch brought, and returns how many entries may still have to be fetched from `peer`.
    ///
    /// It looks only as far as the next fetch needs, since other pages bring most of the rest meanwhile.
    /// With `counts_all`, a new page is looked at to its end.
    pub fn sift(
        &mut self,
        shared: &mut Shared,
        common: &mut Common,
        peer: PublicKey,
        counts_all: bool,
    ) -> Result<usize> {
        let most_bytes =
            if counts_all && !self.listed.is_empty() { usize::MAX } else { ANSWER_BYTES };
        if common.intake.has_room(shared, &peer)
            || shared.now >= self.overflowed_at + OVERFLOW_PAUSE
        {
            self.listed.append(&mut self.overflow);
        }
        self.take_listed(shared, common, peer);
        if let Some(fetch) = self.fetch.take() {
            let mut lone = Vec::new();
            let unsent = fetch.finish(shared, common, &mut lone)?;
            for (entries, stage) in [(unsent, Stage::Unsifted), (lone, Stage::Lone)] {
                for entry in entries.into_iter().rev() {
                    self.open.push_front(Open { entry, digest: entry.digest(), stage });
                }
            }
            self.patient_since = shared.now;
        }
        if most_bytes == usize::MAX {
            shared.records.look_ahead(self.open.iter().map(|it| it.entry.key.address))?;
        }
        let is_patient = shared.now < self.patient_until(shared, &peer);
        let (mut wanted, mut bytes) = (Vec::new(), 0);
        while bytes <= most_bytes
            && let Some(mut open) = self.open.pop_front()
        {
            let is_coming = is_patient && common.fetching.contains(&open.entry.key);
            let may_wait = match open.stage {
                Stage::Wanted | Stage::WantedIfHeld => true,
                // With so many before it, the next fetch leaves it to the other page too.
                Stage::Unsifted => wanted.len() >= fetch::MAX_ENTRIES,
                Stage::Lone => false,
            };
            if !(is_coming && may_wait) {
                let Some(stage) = self.sift_one(shared, common, peer, &open)? else { continue };
                open.stage = stage;
            }
            bytes += if is_coming { 0 } else { likely_bytes(&open.entry) };
            wanted.push(open);
        }
        self.sifted = wanted.len();
        self.is_bulk |= self.sifted > FEW;
        wanted.into_iter().rev().for_each(|open| self.open.push_front(open));
        Ok(self.open.len())
    }

    /// How `open` is wanted, unless the page is done with it.
    fn sift_one(
        &mut self,
        shared: &mut Shared,
        common: &mut Common,
        peer: PublicKey,
        &Open { entry, digest, stage }: &Open,
    ) -> Result<Option<Stage>> {
        let is_wanted = is_in(&common.held, &entry.key) && intake::is_well_formed(&entry);
        if !is_wanted || shared.records.known.contains(&digest) {
            return Ok(None);
        } else if !shared.records.lacks(&entry)? {
            shared.records.known.insert(digest);
            return Ok(None);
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
            (Some(_), _) => return Ok(Some(Stage::Wanted)),
            (None, _) if stage != Stage::Lone && intake.is_worth_asking(shared, peer, &entry) => {
                return Ok(Some(Stage::WantedIfHeld));
            }
            (None, _) => self.leave(shared, intake, peer, entry),
        }
        Ok(None)
    }

    fn leave(&mut self, shared: &mut Shared, intake: &mut Intake, peer: PublicKey, entry: Entry) {
        self.lone += 1;
        if !intake.put_off(shared, peer, entry) {
            self.overflow.push(entry);
            self.overflowed_at = shared.now;
        }
    }

    /// Starts the next fetch, unless other page copies are fetching all that is lacking. It follows [`Self::sift`].
    pub fn fetch(
        &mut self,
        shared: &mut Shared,
        common: &mut Common,
        peer: PublicKey,
        is_urgent: bool,
    ) -> Result {
        // Once little is left of a long page, a seal waits for it as for a short one. A newcomer's cells pause
        // meanwhile, so it would rather fetch a batch twice.
        let is_entering = shared.now < common.hearing_by;
        let little = if is_entering { fetch::MAX_ENTRIES } else { FEW };
        let is_long = self.is_bulk && (!is_urgent || self.open.len() > little);
        // Another page copy's source may lie, or hold a different version, and each such turn would
        // cost a seal one more round trip.
        let is_patient = shared.now < self.patient_until(shared, &peer) && (is_long || !is_urgent);
        let (mut batch, mut left, mut bytes, mut needs_holders) =
            (Vec::new(), Vec::new(), 0, false);
        for open in self.open.drain(..std::mem::take(&mut self.sifted)) {
            let is_free = !is_patient || !common.fetching.contains(&open.entry.key);
            bytes += if is_free { likely_bytes(&open.entry) } else { 0 };
            if is_free && bytes <= ANSWER_BYTES {
                needs_holders |= open.stage == Stage::WantedIfHeld;
                batch.push(open.entry);
            } else {
                left.push(open);
            }
        }
        left.into_iter().rev().for_each(|open| self.open.push_front(open));
        if !batch.is_empty() {
            let reads_all_logs = is_long || is_urgent && !self.is_awaited;
            let haste = Haste { is_urgent, reads_all_logs };
            self.fetch = Some(Fetch::start(shared, common, peer, batch, haste, needs_holders)?);
        }
        Ok(())
    }
}

fn likely_bytes(entry: &Entry) -> usize {
    match entry.key.kind {
        Kind::Note(_) => NOTE_BYTES,
        Kind::Slot => LIKELY_SLOT_BYTES,
        _ => ANSWER_BYTES / fetch::MAX_ENTRIES,
    }
}
