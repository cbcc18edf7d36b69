//! The zones that a client believes, and whom it can ask about the others.

use std::collections::BTreeMap;
use std::rc::Rc;

use thistle_money::NetworkId;
use thistle_overlay::{Group, Peer, Position, Prefix, Quorum, Zone};
use thistle_protocol::Time;

/// Zones held in memory. A network of 40,000 nodes has about 10,000, of about 1 KiB each.
pub(crate) const MAX_ZONES: usize = 16_384;

/// Zones saved between runs, the newest first. A wallet loads them at every start.
pub(crate) const MAX_SAVED_ZONES: usize = 256;

/// Lists of contacts kept beside the network file's seeds.
const MAX_CONTACT_LISTS: usize = 8;
pub(crate) const FIXED_SEEDS: usize = 0;
pub(crate) const NAMED_SEEDS: usize = 1;
const FILE_LISTS: usize = 2;

const FORMAT_VERSION: u8 = 1;

/// Why saved routes were not loaded. The client works without them, starting from its seeds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum RoutesError {
    /// They do not decode.
    #[error("the saved routes are damaged or from another version; they will be looked up again")]
    Unreadable,
    /// They decode, but name another network.
    #[error("the saved routes belong to another network; they will be looked up again")]
    OtherNetwork,
}

#[derive(Clone)]
pub(crate) struct Routes {
    quorum: Quorum,
    /// Disjoint, by first position, each with the version that brought it.
    zones: BTreeMap<Position, (u64, Zone)>,
    by_age: BTreeMap<u64, Position>,
    version: u64,
    /// How many positions the zones hold together.
    covered: u128,
    /// The group that last gave a quorum, and when: the best one to ask about any other.
    pub working: Option<(Rc<Group>, Time)>,
    /// Each list counts as one group. The network file's fixed and named seeds are the first two.
    contacts: Vec<Vec<Peer>>,
    /// Set on the copy that a test keeps stale.
    pub frozen: bool,
}

const ALL_POSITIONS: u128 = 1 << u64::BITS;

fn width(prefix: Prefix) -> u128 {
    ALL_POSITIONS >> prefix.depth()
}

impl Routes {
    pub fn new(quorum: Quorum, seeds: &[Peer]) -> Self {
        let mut routes = Self {
            quorum,
            zones: BTreeMap::new(),
            by_age: BTreeMap::new(),
            version: 0,
            covered: 0,
            working: None,
            contacts: Vec::new(),
            frozen: false,
        };
        routes.add_contacts(seeds);
        routes.add_contacts(&[]);
        routes
    }

    pub fn version(&self) -> u64 {
        self.version
    }

    pub fn add_contacts(&mut self, peers: &[Peer]) {
        if self.contacts.len() == FILE_LISTS + MAX_CONTACT_LISTS {
            self.contacts.remove(FILE_LISTS);
        }
        self.contacts.push(Vec::new());
        self.set_contacts(self.contacts.len() - 1, peers);
    }

    pub fn set_contacts(&mut self, list: usize, peers: &[Peer]) {
        // One that is listed twice must not count twice, and more than a group may hold more liars.
        let peers: BTreeMap<_, _> =
            peers.iter().take(self.quorum.size()).map(|peer| (peer.key, *peer)).collect();
        self.contacts[list] = peers.into_values().collect();
    }

    pub fn contacts(&self) -> &[Vec<Peer>] {
        &self.contacts
    }

    pub fn zone(&self, position: Position) -> Option<&Zone> {
        let (_, (_, zone)) = self.zones.range(..=position).next_back()?;
        zone.prefix.contains(position).then_some(zone)
    }

    pub fn group(&self, position: Position) -> Option<Group> {
        Some(self.zone(position)?.group(position, self.quorum))
    }

    pub fn count(&self) -> usize {
        self.zones.len()
    }

    pub fn is_whole(&self) -> bool {
        self.covered == ALL_POSITIONS
    }

    /// How many zones the network has, if the unknown ones are as wide as the known.
    pub fn likely_count(&self) -> usize {
        let count = (self.count() as u128 * ALL_POSITIONS).checked_div(self.covered).unwrap_or(0);
        usize::try_from(count).unwrap_or(usize::MAX)
    }

    /// Up to `limit` positions whose zones are unknown, so far apart that each is likely to need a
    /// lookup of its own.
    pub fn unknown(&self, limit: usize) -> Vec<Position> {
        // One answer usually brings two zones.
        let step = ALL_POSITIONS / (self.likely_count() / 2).max(1).next_power_of_two() as u128;
        let (mut found, mut next) = (Vec::new(), 0);
        while let Ok(position) = u64::try_from(next).map(Position)
            && found.len() < limit
            && !self.is_whole()
        {
            next = match self.zone(position) {
                Some(zone) => u128::from(zone.prefix.last().0) + 1,
                None => {
                    found.push(position);
                    (next / step + 1) * step
                }
            };
        }
        found
    }

    /// Some known group, chosen by `random`.
    pub fn any_group(&self, random: Position) -> Option<Group> {
        let (_, (_, zone)) =
            self.zones.range(..=random).next_back().or(self.zones.last_key_value())?;
        let free_bits = zone.prefix.first().distance(zone.prefix.last());
        Some(zone.group(Position(zone.prefix.first().0 | (random.0 & free_bits)), self.quorum))
    }

    /// The known zones, the last one learnt first.
    pub fn newest(&self) -> impl Iterator<Item = &Zone> {
        self.by_age.values().rev().map(|first| &self.zones[first].1)
    }

    /// Believes `zone`, and with it the other half of its parent prefix if that is one zone too.
    pub fn install(&mut self, zone: Zone) {
        for prefix in zone.prefix.widened(1).halves() {
            let members = zone.seats.iter().filter(|seat| prefix.contains(seat.position)).count();
            if prefix != zone.prefix && members < self.quorum.size() {
                self.replace(Zone { prefix, seats: zone.seats.clone() });
            }
        }
        self.replace(zone);
    }

    /// Drops every zone that overlaps `prefix`.
    pub fn forget(&mut self, prefix: Prefix) {
        let start = self.zone(prefix.first()).map_or(prefix, |wider| wider.prefix).first();
        for (_, (version, old)) in self.zones.extract_if(start..=prefix.last(), |_, _| true) {
            self.covered -= width(old.prefix);
            self.by_age.remove(&version);
        }
    }

    /// Puts `zone` in place of all that overlap it.
    fn replace(&mut self, zone: Zone) {
        let first = zone.prefix.first();
        if self.frozen || self.zone(first) == Some(&zone) {
            return;
        }
        self.forget(zone.prefix);
        if self.zones.len() == MAX_ZONES
            && let Some((_, oldest)) = self.by_age.pop_first()
            && let Some((_, old)) = self.zones.remove(&oldest)
        {
            self.covered -= width(old.prefix);
        }
        self.covered += width(zone.prefix);
        self.version += 1;
        self.by_age.insert(self.version, first);
        self.zones.insert(first, (self.version, zone));
    }

    /// The likely extent of the zone around `position`, so that callers can share one lookup.
    pub fn likely_zone(&self, position: Position) -> Prefix {
        // With nothing to go by, few enough lookups for the seeds, yet so many that the handful of
        // addresses in one payment rarely wait for each other.
        const COLD_DEPTH: u8 = 6;
        if let Some(zone) = self.zone(position) {
            return zone.prefix;
        }
        Prefix::of(
            position,
            self.newest().next().map_or(COLD_DEPTH, |zone| zone.prefix.depth() + 1),
        )
    }

    pub fn save(&self, network: NetworkId) -> Vec<u8> {
        let zones: Vec<&Zone> = self.newest().take(MAX_SAVED_ZONES).collect();
        borsh::to_vec(&(FORMAT_VERSION, network, zones)).expect("writing to memory cannot fail")
    }

    pub fn load(&mut self, network: NetworkId, bytes: &[u8]) -> Result<(), RoutesError> {
        let Ok((FORMAT_VERSION, saved_for, zones)) =
            borsh::from_slice::<(u8, NetworkId, Vec<Zone>)>(bytes)
        else {
            return Err(RoutesError::Unreadable);
        };
        if saved_for != network {
            return Err(RoutesError::OtherNetwork);
        }
        for zone in zones.into_iter().take(MAX_SAVED_ZONES).rev() {
            // What this run has learnt is fresher than anything saved.
            let range = zone.prefix.first()..=zone.prefix.last();
            if self.zone(*range.start()).is_none() && self.zones.range(range).next().is_none() {
                self.replace(zone);
            }
        }
        Ok(())
    }
}
