//! Which nodes were evicted although the lab had done nothing to them, and on what grounds.

use std::collections::{BTreeMap, BTreeSet};

use serde::Serialize;
use thistle_crypto::PublicKey;
use thistle_overlay::{Seat, Stage};

use crate::{Fleet, site::Number};

/// The ground of a node that stands aside or steps out.
const OWN_REQUEST: &str = "request";

/// The eviction of a node that was honest and running.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Eviction {
    /// Its number in the fleet. Nodes are dealt to the machines in turn.
    pub node: Number,
    /// When the lab heard of it, on the history's clock.
    #[serde(skip)]
    pub at_us: u64,
    /// Those of its jurors.
    pub grounds: BTreeSet<String>,
}

/// By the seat's key and the stage in which it has left.
#[derive(Default)]
pub struct Departures {
    of_working: BTreeMap<(PublicKey, Stage), (Number, u64)>,
    grounds: BTreeMap<(PublicKey, Stage), BTreeSet<String>>,
}

impl Departures {
    pub fn note_working(&mut self, seat: &Seat, node: Number, at_us: u64) {
        self.of_working.insert((seat.key, seat.stage), (node, at_us));
    }

    pub fn note_ground(&mut self, seat: &Seat, ground: String) {
        self.grounds.entry((seat.key, seat.stage)).or_default().insert(ground);
    }

    pub fn evictions(&self) -> Vec<Eviction> {
        let eviction = |(seat, &(node, at_us))| {
            let grounds = self.grounds.get(seat).filter(|it| !it.contains(OWN_REQUEST))?.clone();
            Some(Eviction { node, at_us, grounds })
        };
        let mut all = Vec::from_iter(self.of_working.iter().filter_map(eviction));
        all.sort_by_key(|it| it.at_us);
        all
    }
}

impl Fleet {
    /// The evictions of honest, running nodes so far, the earliest first.
    pub fn evictions(&self) -> Vec<Eviction> {
        self.state().departures.evictions()
    }
}
