//! The keys whose spends a client has seen saved.

use std::{
    collections::{BTreeSet, HashMap},
    sync::{RwLock, RwLockReadGuard},
};

use thistle_crypto::PublicKey;
use thistle_money::OneTimeKey;
use thistle_overlay::{Position, Roster};
use thistle_protocol::position_of;

use super::bystanders::Parents;
use crate::wallets::{Operation, SavedSpend, Sighting};

/// With so many, a shelf is about one zone of a fleet of 40,000.
const SHELF_BITS: u32 = 12;
/// They take about 100 MB.
const MAX_SLOW_OPERATIONS: usize = 1_000_000;

pub struct Saved {
    keys: RwLock<Vec<OneTimeKey>>,
    /// Places in `keys`, by the first bits of their addresses.
    shelves: RwLock<Vec<Vec<u32>>>,
    /// Where the settle of each lies.
    settles: RwLock<HashMap<PublicKey, Position>>,
    slow: RwLock<Vec<Operation>>,
    keeps_parents: bool,
    parents: RwLock<Parents>,
    /// Keys that signed twice and have no saved settle. Nothing shows an audit which spend was saved.
    contested: RwLock<BTreeSet<PublicKey>>,
    /// Keys that were seen settled before any write of theirs was seen saved.
    settled_first: RwLock<BTreeSet<PublicKey>>,
}

fn shelf(position: Position) -> usize {
    (position.0 >> (64 - SHELF_BITS)) as usize
}

impl Saved {
    pub fn new(keeps_parents: bool) -> Self {
        let shelves = vec![Vec::new(); 1 << SHELF_BITS].into();
        let (keys, settles, slow, parents, contested, settled_first) = Default::default();
        Self { keys, shelves, settles, slow, keeps_parents, parents, contested, settled_first }
    }

    pub fn keeps_parents(&self) -> bool {
        self.keeps_parents
    }

    /// Empty unless it was told to keep them.
    pub fn parents(&self) -> RwLockReadGuard<'_, Parents> {
        self.parents.read().expect("no holder panics")
    }

    /// Oldest first.
    pub fn keys(&self) -> RwLockReadGuard<'_, Vec<OneTimeKey>> {
        self.keys.read().expect("no holder panics")
    }

    /// Those of them that an audit must find.
    pub fn auditable(&self) -> Vec<OneTimeKey> {
        let contested = self.contested.read().expect("no holder panics");
        self.keys().iter().filter(|key| !contested.contains(&key.0)).copied().collect()
    }

    /// [`Self::keys`], and those whose spend only a recipient has seen saved, by settling it.
    pub fn to_read_back(&self) -> Vec<OneTimeKey> {
        let mut keys = self.keys().clone();
        let settled = self.settled_first.read().expect("no holder panics");
        keys.extend(settled.iter().copied().map(OneTimeKey));
        keys
    }

    pub fn settle_of(&self, key: &PublicKey) -> Option<Position> {
        self.settles.read().expect("no holder panics").get(key).copied()
    }

    pub fn slow_operations(&self) -> RwLockReadGuard<'_, Vec<Operation>> {
        self.slow.read().expect("no holder panics")
    }

    pub fn note(&self, sighting: Sighting) {
        match sighting {
            Sighting::Saved(spend) if self.settle_of(&spend.key).is_none() => self.push(spend),
            Sighting::Saved(_) => {}
            Sighting::Settled(key) => {
                let first = self.settle_of(&key).is_none().then_some(key);
                self.settled_first.write().expect("no holder panics").extend(first);
                self.contested.write().expect("no holder panics").remove(&key);
            }
            Sighting::Slow(operation) => {
                let mut slow = self.slow.write().expect("no holder panics");
                if slow.len() < MAX_SLOW_OPERATIONS {
                    slow.push(operation);
                }
            }
        }
    }

    fn push(&self, SavedSpend { key, settle, is_honest, parents, inputs, outputs }: SavedSpend) {
        self.settles.write().expect("no holder panics").insert(key, settle);
        self.settled_first.write().expect("no holder panics").remove(&key);
        let mut contested = self.contested.write().expect("no holder panics");
        parents.iter().for_each(|parent| _ = contested.remove(parent));
        contested.extend((!is_honest).then_some(key));
        if self.keeps_parents {
            let mut known = self.parents.write().expect("no holder panics");
            known.extend(outputs.into_iter().map(|output| (output, inputs.clone())));
            known.insert(key, parents);
        }
        let key = OneTimeKey(key);
        let place = {
            let mut keys = self.keys.write().expect("no holder panics");
            keys.push(key);
            keys.len() as u32 - 1
        };
        let mut shelves = self.shelves.write().expect("no holder panics");
        shelves[shelf(position_of(&key.address()))].push(place);
    }

    /// Those in the neighbourhoods of `positions`, and a few more. Oldest first.
    pub fn near(
        &self,
        roster: &Roster,
        positions: impl Iterator<Item = Position>,
    ) -> Vec<OneTimeKey> {
        let around: BTreeSet<_> = positions.map(|at| roster.zone_prefix(at).widened(2)).collect();
        let wanted: BTreeSet<usize> =
            around.iter().flat_map(|prefix| shelf(prefix.first())..=shelf(prefix.last())).collect();
        let mut places: Vec<u32> = {
            let shelves = self.shelves.read().expect("no holder panics");
            wanted.iter().flat_map(|number| &shelves[*number]).copied().collect()
        };
        places.sort_unstable();
        let keys = self.keys();
        places.iter().map(|place| keys[*place as usize]).collect()
    }
}
