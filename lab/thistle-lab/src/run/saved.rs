//! The keys whose spends a client has seen saved.

use std::{
    collections::BTreeSet,
    sync::{RwLock, RwLockReadGuard},
};

use thistle_crypto::PublicKey;
use thistle_history::Write;
use thistle_money::OneTimeKey;
use thistle_overlay::{Position, Roster};
use thistle_protocol::position_of;

use super::bystanders::Parents;

/// With so many, a shelf is about one zone of a fleet of 40,000.
const SHELF_BITS: u32 = 12;

pub struct Saved {
    keys: RwLock<Vec<OneTimeKey>>,
    /// Places in `keys`, by the first bits of their addresses.
    shelves: RwLock<Vec<Vec<u32>>>,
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
        let (keys, parents, contested, settled_first) = Default::default();
        Self { keys, shelves, keeps_parents, parents, contested, settled_first }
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

    pub fn note_settle(&self, key: &PublicKey, is_listed: bool) {
        self.settled_first.write().expect("no holder panics").extend((!is_listed).then_some(*key));
        self.contested.write().expect("no holder panics").remove(key);
    }

    pub fn push(&self, write: Write) {
        let (key, parents) = (OneTimeKey(write.key), write.coin.parents);
        self.settled_first.write().expect("no holder panics").remove(&key.0);
        let mut contested = self.contested.write().expect("no holder panics");
        contested.retain(|key| !parents.contains(key));
        contested.extend((!write.honest).then_some(key.0));
        if self.keeps_parents {
            let mut known = self.parents.write().expect("no holder panics");
            let inputs = Vec::from_iter(write.inputs.iter().map(|(key, _)| *key));
            known.extend(write.outputs.iter().flatten().map(|(key, _)| (*key, inputs.clone())));
            known.insert(key.0, parents);
        }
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
