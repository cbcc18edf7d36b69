//! Which nodes were evicted although the lab had done nothing to them, and on what grounds.

use std::{
    collections::{BTreeMap, BTreeSet},
    net::SocketAddr,
};

use serde::Serialize;
use thistle_crypto::PublicKey;
use thistle_overlay::{Seat, Stage};

use crate::{Condition, Fleet, site::Number, vitals::Gap};

/// The ground of a node that stands aside or steps out.
const OWN_REQUEST: &str = "request";
/// An inquest looks this far back, and as far ahead, since a node tells of a gap when it is over.
const AROUND_US: u64 = 60_000_000;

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

/// What the lab knows of the time around an eviction.
#[derive(Clone, Debug, Serialize)]
pub struct Inquest {
    /// The evicted node.
    #[serde(flatten)]
    accused: Party,
    /// Those that gave a ground, each with that.
    jurors: Vec<(String, Party)>,
}

#[derive(Clone, Debug, Serialize)]
struct Party {
    node: Number,
    address: SocketAddr,
    /// Now.
    condition: Condition,
    /// Each with its end, in seconds from the eviction.
    gaps: Vec<(i64, Gap)>,
    /// How many nodes of its machine had one.
    gaps_on_machine: usize,
}

/// By the seat's key and the stage in which it has left.
#[derive(Default)]
pub struct Departures {
    of_working: BTreeMap<(PublicKey, Stage), (Number, u64)>,
    grounds: BTreeMap<(PublicKey, Stage), BTreeSet<(Number, String)>>,
}

impl Departures {
    pub fn note_working(&mut self, seat: &Seat, node: Number, at_us: u64) {
        self.of_working.insert((seat.key, seat.stage), (node, at_us));
    }

    pub fn note_ground(&mut self, seat: &Seat, juror: Number, ground: String) {
        self.grounds.entry((seat.key, seat.stage)).or_default().insert((juror, ground));
    }

    pub fn evictions(&self) -> Vec<Eviction> {
        let eviction = |(seat, &(node, at_us))| {
            let grounds =
                BTreeSet::from_iter(self.grounds.get(seat)?.iter().map(|it| it.1.clone()));
            (!grounds.contains(OWN_REQUEST)).then_some(Eviction { node, at_us, grounds })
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

    /// Who gave the grounds of one of them, and whether they or the node had stood still.
    pub fn inquest(&self, &Eviction { node, at_us, .. }: &Eviction) -> Inquest {
        let state = self.state();
        let gaps = |number: Number| {
            let near = state.members[number].chart.gaps.iter();
            near.filter(move |(end_us, _)| end_us.abs_diff(at_us) <= AROUND_US)
                .map(|(end_us, gap)| ((*end_us as i64 - at_us as i64) / 1_000_000, *gap))
        };
        let party = |node: Number| {
            let machine = (node % state.sites..state.members.len()).step_by(state.sites);
            Party {
                node,
                address: state.members[node].peer.address,
                condition: state.condition(node),
                gaps: gaps(node).collect(),
                gaps_on_machine: machine.filter(|it| gaps(*it).next().is_some()).count(),
            }
        };
        let Departures { of_working, grounds } = &state.departures;
        let seats = of_working.iter().filter(|(_, it)| **it == (node, at_us));
        let jurors = seats.filter_map(|(seat, _)| grounds.get(seat)).flatten();
        let jurors = jurors.map(|(juror, ground)| (ground.clone(), party(*juror))).collect();
        Inquest { accused: party(node), jurors }
    }
}
