//! Decides which of a neighbour's items are stored. A liar can make up any number that verify.
//!
//! An item needs [`Grounds`]. Any other is *lone*: its entry is put off, so the item is neither stored
//! nor relayed. That hides nothing, since for each lone item a cell must be able to seal without the
//! reports of those who listed it. If it cannot, the handover asks for the item.

use std::collections::BTreeMap;
use std::time::Duration;

use thistle_crypto::PublicKey;
use thistle_handover::Need;
use thistle_money::Address;
use thistle_overlay::{Cell, Seat};
use thistle_protocol::replication::{Entry, Key, Kind, Version};
use thistle_protocol::{ShortId, Time, position_of};

use super::allowance::{Account, Allowances, is_so_of_a_known_group};
use super::lone::Lone;
use crate::holdings::present_groups;
use crate::marks::recollection::MAX_SPEAKERS;
use crate::pacer::Pacer;
use crate::records::{Case, SpendName};
use crate::shared::Shared;
use crate::{Result, toll};

/// How long a seal waits for further reports, before it takes what may be a liar's.
const PATIENCE: Duration = Duration::from_secs(1);
/// The same for a neighbour that has listed too much to remember, which a liar does at no cost.
const CROWDED_PATIENCE: Duration = Duration::from_secs(5);
/// How fast each neighbour's items are then taken.
const NEEDED_UNITS_PER_S: u32 = 4096;
/// How often lone entries are looked at again, and how often while a seal or a release waits.
const REVIEW_GAP: Duration = Duration::from_secs(30);
const HASTY_REVIEW_GAP: Duration = Duration::from_millis(250);

/// Why an item may be stored.
#[derive(Clone, Copy)]
pub(super) enum Grounds {
    /// An honest member holds it, or there cannot be many like it.
    Free,
    Allowed(Account),
    /// A seal waits for it.
    Needed,
}

#[derive(Default)]
pub(super) struct Intake {
    pub lone: Lone,
    pub allowances: Allowances,
    /// What the unsealed cells wait for, and since when.
    needs: Vec<(Time, Need)>,
    pacers: BTreeMap<PublicKey, Pacer>,
    /// Where each neighbour's entries have been dropped, which holds only in the present views.
    waived: BTreeMap<PublicKey, Vec<Cell>>,
    /// That has grown since this was last taken, so the links must be saved in this turn.
    pub has_waived: bool,
    /// How much of this node's own log has stirred the lone entries.
    stirred_to: u64,
    reviewed_at: Time,
    hastened_at: Time,
}

/// Whether an honest node could list `entry`. What is asked of an item depends on its kind.
pub(super) fn is_well_formed(Entry { key, version }: &Entry) -> bool {
    match version {
        Version::Spend(_) => matches!(key.kind, Kind::Spend | Kind::Marked(_)),
        Version::Slot { .. } => key.kind == Kind::Slot,
        Version::Fixed => {
            matches!(key.kind, Kind::Note(_) | Kind::Clearance(_) | Kind::Admission(_))
        }
        Version::Word(word) => word.key(key.address) == *key,
    }
}

/// The spend that `entry` is about, unless it is of a kind that a toll pays for.
pub(super) fn spend_of(
    &Entry { key: Key { address, kind }, version }: &Entry,
) -> Option<SpendName> {
    match (version, kind) {
        (Version::Spend(spend), _) => Some((address, ShortId::of(spend.tx))),
        (Version::Word(word), _) => Some((address, word.tx)),
        (_, Kind::Admission(draw)) => Some((address, ShortId(draw))),
        _ => None,
    }
}

/// Whether `entry` can take only so much room, given what is here.
fn is_bounded(shared: &Shared, entry: &Entry) -> Result<bool> {
    let records = &shared.records;
    let Some(spend @ (address, tx)) = spend_of(entry) else {
        return toll::is_moderate(shared, &entry.key);
    };
    let own = records.version_of(&address, tx)?;
    let is_held = own.is_some_and(|own| ShortId::of(own.tx) == tx);
    Ok(match entry.version {
        // So the halves of a conflict always meet, and a saved spend always gets its marks.
        Version::Spend(_) => {
            is_held || own.is_some_and(|own| !own.is_burnt) || records.case(spend)?.is_some()
        }
        Version::Word(_) => false,
        _ => is_held,
    })
}

/// Whether `entry` is a word that would leave with `peer`, although a ruling may rest on it: a former
/// member whom nobody names counts as having given no mark.
fn is_evidence(shared: &Shared, peer: &PublicKey, entry: &Entry) -> Result<bool> {
    let Version::Word(word) = entry.version else { return Ok(false) };
    let (roster, position) = (shared.roster(), position_of(&entry.key.address));
    let is_open = |case: Case| case.unsaved_before != Some(roster.view(position).digest());
    let is_near = |speaker: &Seat| {
        let distance = |seat: &Seat| seat.position.distance(position);
        let nearest = roster.nearest(position, MAX_SPEAKERS);
        nearest.get(MAX_SPEAKERS - 1).is_none_or(|last| distance(speaker) <= distance(last))
    };
    Ok(shared.is_member(&entry.key.address)
        && !roster.group(position).contains(peer)
        && shared.records.case((entry.key.address, word.tx))?.is_some_and(is_open)
        && roster.get(&word.speaker).is_some_and(is_near))
}

/// Whether `f+1` of `holders` are members of one known group.
fn include_an_honest_one(shared: &Shared, address: &Address, holders: &[PublicKey]) -> bool {
    let witnesses = shared.network.quorum().witnesses();
    let has_enough = |members: &[Seat]| {
        members.iter().filter(|seat| holders.contains(&seat.key)).count() >= witnesses
    };
    holders.len() >= witnesses && is_so_of_a_known_group(shared, address, has_enough)
}

fn is_sealing(shared: &Shared, cell: Cell) -> bool {
    let handover = shared.handover.as_ref();
    handover.is_some_and(|it| it.is_member(cell.first()) && !it.is_sealed_throughout(cell))
}

fn is_handing_over(shared: &Shared, peer: &PublicKey) -> bool {
    shared.handover.as_ref().is_some_and(|handover| handover.is_handing_over(peer))
}

impl Intake {
    pub fn open(shared: &Shared) -> Result<Self> {
        Ok(Self { lone: Lone::open(shared.records.store())?, ..Self::default() })
    }

    /// Whether `peer`'s needed items must wait for their pace.
    pub fn is_early(&self, now: Time, peer: &PublicKey) -> bool {
        self.pacers.get(peer).is_some_and(|pacer| !pacer.is_free(now))
    }

    /// Whether to fetch an item that has no grounds, since that shows who else holds it. Were a node that
    /// is behind to wait for a third log to list each spend, the first would overflow.
    pub fn is_worth_asking(&self, shared: &Shared, peer: PublicKey, entry: &Entry) -> bool {
        entry.version.spend().is_some()
            && self.has_room(shared, &peer)
            && !self.lone.contains(peer, entry)
    }

    /// Why `peer`'s item of `entry` may be stored, where `holders` have just said that they have it too.
    pub fn grounds(
        &mut self,
        shared: &Shared,
        peer: PublicKey,
        entry: &Entry,
        mut holders: Vec<PublicKey>,
    ) -> Result<Option<Grounds>> {
        let (address, listers) = (entry.key.address, self.lone.listers(entry.key));
        holders.extend(listers.iter().filter(|other| self.lone.has_listed(**other, entry)));
        holders.push(peer);
        if include_an_honest_one(shared, &address, &holders)
            || is_bounded(shared, entry)?
            || is_evidence(shared, &peer, entry)?
        {
            return Ok(Some(Grounds::Free));
        }
        // Every honest word began beside its record, which stirs it when it comes.
        let is_ahead = match entry.version {
            Version::Word(word) => !shared.records.has_record(&(address, word.tx))?,
            _ => false,
        };
        if !is_ahead && spend_of(entry).is_some() {
            let is_marked = entry.version.spend().is_some_and(|spend| spend.is_marked());
            // Beside a burn a mark is never borne out, and any payer can leave such marks.
            let is_new = shared.records.spend_version(&address)?.is_none();
            let account = Account::of(shared, peer, &address, is_marked && is_new);
            if self.allowances.have_room(shared, account)? {
                return Ok(Some(Grounds::Allowed(account)));
            }
        }
        let are_listers = |set: &Vec<PublicKey>| {
            set.contains(&peer) && set.iter().all(|key| *key == peer || listers.contains(key))
        };
        let is_needed = self.needs.iter().any(|(since, need)| {
            let waited = shared.now - *since;
            waited >= CROWDED_PATIENCE && need.crowded.contains(&peer)
                || waited >= PATIENCE
                    && need.cell.contains(position_of(&address))
                    && need.listers.iter().any(are_listers)
        });
        Ok(is_needed.then_some(Grounds::Needed))
    }

    /// Counts an item that has been stored. A mark of `spend` would bear it out.
    pub fn charge(
        &mut self,
        shared: &Shared,
        peer: PublicKey,
        grounds: Grounds,
        spend: Option<SpendName>,
        units: usize,
    ) -> Result {
        match (grounds, spend) {
            (Grounds::Allowed(account), Some(spend)) => {
                self.allowances.charge(shared, account, spend, units)?;
            }
            (Grounds::Needed, _) => {
                let pacer = || Pacer::saving(NEEDED_UNITS_PER_S, HASTY_REVIEW_GAP);
                self.pacers.entry(peer).or_insert_with(pacer).charge(shared.now, units);
            }
            _ => {}
        }
        Ok(())
    }

    pub fn has_room(&self, shared: &Shared, peer: &PublicKey) -> bool {
        self.lone.count(peer) < shared.config.lone_entries
    }

    /// Takes an entry that has no grounds. Returns whether the link may move past it.
    pub fn put_off(&mut self, shared: &mut Shared, peer: PublicKey, entry: Entry) -> bool {
        let must_go = is_handing_over(shared, &peer) || !self.has_room(shared, &peer);
        must_go && self.waive(shared, peer, &entry.key.address)
            || self.lone.add(shared.records.store_mut(), peer, entry, shared.config.lone_entries)
    }

    /// A sealed member knows of all that was saved before its view, and one outside the group saves
    /// nothing in it. So until the view changes, its lone items need not keep it from being released.
    fn waive(&mut self, shared: &Shared, peer: PublicKey, address: &Address) -> bool {
        let position = position_of(address);
        let is_sealing = shared.is_member(address) && shared.sealed_group(address).is_none();
        if is_sealing || shared.roster().group(position).contains(&peer) {
            return false;
        }
        let waived = self.waived.entry(peer).or_default();
        if !waived.iter().any(|cell| cell.contains(position)) {
            let cells = present_groups(shared, shared.roster().zone_prefix(position).cell());
            waived.extend(cells.iter().map(|(cell, _)| *cell).filter(|it| it.contains(position)));
            self.has_waived = true;
        }
        true
    }

    pub fn waived(&self, peer: &PublicKey) -> impl Iterator<Item = Cell> {
        self.waived.get(peer).into_iter().flatten().copied()
    }

    /// Returns the cells that must now be compared afresh with each neighbour.
    pub fn change_view(&mut self) -> BTreeMap<PublicKey, Vec<Cell>> {
        self.pacers.clear();
        std::mem::take(&mut self.waived)
    }

    pub fn need(&mut self, now: Time, need: Need) {
        let overlaps = |(_, other): &mut (Time, Need)| other.cell.intersection(need.cell).is_some();
        let since = self.needs.extract_if(.., overlaps).map(|(since, _)| since).min();
        let is_waiting = !need.listers.is_empty() || !need.crowded.is_empty();
        self.needs.extend(since.or(is_waiting.then_some(now)).map(|since| (since, need)));
    }

    /// Has all entries looked at again, since many may have been copied in chunks.
    pub fn review_now(&mut self) {
        self.lone.review(|_| true);
    }

    /// Whether [`Self::advance`] has work that sets no deadline.
    pub fn is_stirred(&self, shared: &Shared) -> bool {
        !self.lone.is_empty() && self.stirred_to != shared.records.log_end().entries
    }

    /// Makes due the entries that may have come to have grounds, or to be held.
    pub fn advance(&mut self, shared: &Shared) {
        self.needs.retain(|(_, need)| is_sealing(shared, need.cell));
        let changes = shared.records.newest_entries(&mut self.stirred_to);
        if self.lone.is_empty() {
            return;
        }
        changes.for_each(|entry| self.lone.stir(entry.key));
        if shared.now >= self.reviewed_at + REVIEW_GAP {
            self.reviewed_at = shared.now;
            self.lone.review(|_| true);
        }
        if shared.now >= self.hastened_at + HASTY_REVIEW_GAP {
            let awaited = self.awaited(shared);
            self.lone.review(|peer| awaited.contains(peer));
            if !awaited.is_empty() {
                self.hastened_at = shared.now;
            }
        }
    }

    /// Those whose lone entries a seal or a release waits for.
    fn awaited(&self, shared: &Shared) -> Vec<PublicKey> {
        let is_needed = |peer: &PublicKey| {
            let mut needs = self.needs.iter().map(|(_, need)| need);
            needs.any(|it| it.listers.iter().flatten().chain(&it.crowded).any(|key| key == peer))
        };
        self.lone.peers().filter(|peer| is_needed(peer) || is_handing_over(shared, peer)).collect()
    }

    pub fn next_deadline(&self, shared: &Shared) -> Option<Time> {
        let hasty = (!self.awaited(shared).is_empty()).then(|| self.hastened_at + HASTY_REVIEW_GAP);
        let usual = (!self.lone.is_empty()).then(|| self.reviewed_at + REVIEW_GAP);
        hasty.into_iter().chain(usual).min()
    }
}
