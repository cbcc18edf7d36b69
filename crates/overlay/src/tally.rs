//! Sums that stand for any number of left facts.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Mutex, MutexGuard};

use borsh::{BorshDeserialize, BorshSerialize};
use thistle_crypto::hash;

use crate::{Position, Prefix, Stage};

/// The parts of 64 views. A node follows a few, and can be asked about 32.
const MAX_TALLIES: usize = 1024;

/// How much has happened to some seats.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Weight {
    /// The sum of their stages, which every new fact raises.
    pub stages: u128,
    /// The sum of their incarnations. It is part of every stored view and its digest.
    pub incarnations: u64,
}

impl Weight {
    pub fn of(stage: Stage) -> Self {
        Self { stages: stage.0.into(), incarnations: stage.incarnations().into() }
    }

    /// Only a liar's weights are large enough to wrap.
    pub fn add(&mut self, other: Self) {
        self.stages = self.stages.wrapping_add(other.stages);
        self.incarnations = self.incarnations.wrapping_add(other.incarnations);
    }
}

/// Some left facts.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Tally {
    pub weight: Weight,
    /// Of their hashes.
    pub sum: [u128; 2],
}

impl Tally {
    /// Of the left facts among `stages`.
    pub fn of(stages: impl IntoIterator<Item = (Position, Stage)>) -> Self {
        let mut tally = Self::default();
        for (position, stage) in stages.into_iter().filter(|(_, stage)| stage.has_left()) {
            let digest = hash("thistle/left", &(position, stage)).0;
            let half = |start| u128::from_le_bytes(std::array::from_fn(|at| digest[start + at]));
            tally.add(Self { weight: Weight::of(stage), sum: [half(0), half(16)] });
        }
        tally
    }

    pub fn add(&mut self, other: Self) {
        self.weight.add(other.weight);
        self.sum = [0, 1].map(|half| self.sum[half].wrapping_add(other.sum[half]));
    }

    fn negated(self) -> Self {
        let Weight { stages, incarnations } = self.weight;
        Self {
            weight: Weight {
                stages: stages.wrapping_neg(),
                incarnations: incarnations.wrapping_neg(),
            },
            sum: self.sum.map(u128::wrapping_neg),
        }
    }
}

/// A roster's tallies under the prefixes that it has been asked about. Each is read only once.
#[derive(Debug, Default)]
pub(crate) struct Tallies(Mutex<BTreeMap<Prefix, Tally>>);

impl Tallies {
    fn lock(&self) -> MutexGuard<'_, BTreeMap<Prefix, Tally>> {
        self.0.lock().expect("nothing panics while it holds the tallies")
    }

    pub fn get_or(&self, prefix: Prefix, read: impl FnOnce() -> Tally) -> Tally {
        let mut tallies = self.lock();
        if tallies.len() == MAX_TALLIES && !tallies.contains_key(&prefix) {
            tallies.clear();
        }
        *tallies.entry(prefix).or_insert_with(read)
    }

    /// Has those that cover any of `positions` read again.
    pub fn drop_over(&mut self, positions: &BTreeSet<Position>) {
        self.lock().retain(|it, _| positions.range(it.first()..=it.last()).next().is_none());
    }

    /// Follows a change of the seat at `position`.
    pub fn change(&mut self, position: Position, before: Stage, after: Stage) {
        for (_, tally) in self.lock().iter_mut().filter(|(prefix, _)| prefix.contains(position)) {
            tally.add(Tally::of([(position, before)]).negated());
            tally.add(Tally::of([(position, after)]));
        }
    }
}

impl Clone for Tallies {
    fn clone(&self) -> Self {
        Self(Mutex::new(self.lock().clone()))
    }
}
