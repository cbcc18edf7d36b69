//! The facts that decide a zone's groups.
//!
//! Left facts make a view differ from every earlier one, and they pile up for good. So a view only
//! sums them up, and is as small in an old network as in a new one.

use std::collections::BTreeMap;
use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use thistle_crypto::{Hash, hash};

use crate::tally::{Tally, Weight};
use crate::{Cell, Position, Prefix, Quorum, Stage, cells};

/// A view weighs its left facts in parts that are this many bits longer than its scope.
pub(crate) const PART_BITS: u8 = 4;

/// Stands for all facts, joined and left, under the longest prefix that holds an address and a whole group.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize)]
pub struct View {
    scope: Prefix,
    /// In order of position.
    members: Vec<(Position, Stage)>,
    /// The left facts of each part that has any, in order of the parts' numbers.
    left: Vec<(u8, Weight)>,
    /// Tells the left facts from any others of the same weights.
    left_sum: [u128; 2],
}

impl View {
    /// The view of `stages` under `scope`. Of several stages for one position, the first counts.
    pub fn new(scope: Prefix, stages: impl IntoIterator<Item = (Position, Stage)>) -> Self {
        let mut stages: Vec<_> = stages.into_iter().collect();
        stages.sort_by_key(|(position, _)| *position);
        stages.dedup_by_key(|(position, _)| *position);
        let tally = |part: Prefix| {
            Tally::of(stages.iter().copied().filter(|(position, _)| part.contains(*position)))
        };
        let is_member = |(at, stage): &(Position, Stage)| scope.contains(*at) && stage.is_live();
        Self::of(scope, stages.iter().copied().filter(is_member).collect(), tally)
    }

    /// `tally` gives the left facts under a prefix.
    pub(crate) fn of(
        scope: Prefix,
        members: Vec<(Position, Stage)>,
        tally: impl Fn(Prefix) -> Tally,
    ) -> Self {
        let (mut left, mut whole) = (Vec::new(), Tally::default());
        for (number, part) in (0..).zip(scope.parts(PART_BITS)) {
            let tally = tally(part);
            left.extend((tally != Tally::default()).then_some((number, tally.weight)));
            whole.add(tally);
        }
        Self { scope, members, left, left_sum: whole.sum }
    }

    /// The prefix whose facts these are.
    pub fn scope(&self) -> Prefix {
        self.scope
    }

    /// The live members with their incarnations, in order of position.
    pub fn members(&self) -> &[(Position, Stage)] {
        &self.members
    }

    /// The incarnation of the member at `position`, or [`Stage::ABSENT`] if there is none.
    pub fn stage(&self, position: Position) -> Stage {
        let found = self.members.binary_search_by_key(&position, |(position, _)| *position);
        found.map_or(Stage::ABSENT, |index| self.members[index].1)
    }

    /// Equal digests mean equal views.
    pub fn digest(&self) -> Hash {
        hash("thistle/view", self)
    }

    /// The weight of all facts in each part of `within` that has any. The parts are `depth` bits
    /// long, and no narrower than this view's own.
    fn weights(&self, within: Prefix, depth: u8) -> BTreeMap<Prefix, Weight> {
        let parts = self.scope.parts(PART_BITS);
        let left = self.left.iter().map(|(number, it)| (parts[usize::from(*number)].first(), *it));
        let members = self.members.iter().map(|(position, stage)| (*position, Weight::of(*stage)));
        let mut weights = BTreeMap::<_, Weight>::new();
        for (position, weight) in left.chain(members).filter(|(at, _)| within.contains(*at)) {
            weights.entry(Prefix::of(position, depth)).or_default().add(weight);
        }
        weights
    }

    /// Whether this view weighs at least as much as `other` in every part that both cover, and more
    /// in one. A view does if it has all of the other's facts and more. It may also if each has facts
    /// that the other lacks, but never if the other has all of its own. Views whose scopes differ by
    /// over four bits cannot be weighed against each other.
    pub fn outweighs(&self, other: &Self) -> bool {
        let within = std::cmp::max_by_key(self.scope, other.scope, |scope| scope.depth());
        let depth = self.part_depth(other);
        if within.depth() > depth {
            return false;
        }
        let (own, others) = (self.weights(within, depth), other.weights(within, depth));
        let is_covered = |(part, weight): (&Prefix, &Weight)| {
            own.get(part).is_some_and(|own| own.stages >= weight.stages)
        };
        own != others && others.iter().all(is_covered)
    }

    /// The depth of the parts in which this view is [weighed](Self::outweighs) against `other`. The
    /// weights say nothing of a view that is narrower.
    pub fn part_depth(&self, other: &Self) -> u8 {
        self.scope.depth().min(other.scope.depth()) + PART_BITS
    }

    /// The positions of the live members, in order.
    pub fn live(&self) -> Vec<Position> {
        self.members.iter().map(|(position, _)| *position).collect()
    }

    /// Divides `within` by group, and gives each cell's members.
    pub fn cells(&self, quorum: Quorum, within: Cell) -> Vec<(Cell, Vec<Position>)> {
        cells(&self.live(), quorum.size(), within)
    }
}

impl BorshDeserialize for View {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (scope, members, left, left_sum) = BorshDeserialize::deserialize_reader(reader)?;
        let view = Self { scope, members, left, left_sum };
        let parts = view.scope.parts(PART_BITS).len();
        let is_sound = view.members.is_sorted_by(|one, next| one.0 < next.0)
            && view.members.iter().all(|(at, stage)| view.scope.contains(*at) && stage.is_live())
            && view.left.is_sorted_by(|one, next| one.0 < next.0)
            && view.left.iter().all(|(number, _)| usize::from(*number) < parts);
        is_sound.then_some(view).ok_or_else(|| io::Error::other("a view is out of order"))
    }
}

/// A view as releases up to 0.2.0 stored it, with every left fact.
#[derive(BorshDeserialize)]
pub struct ListedView(Prefix, Vec<(Position, Stage)>);

impl From<ListedView> for View {
    fn from(ListedView(scope, stages): ListedView) -> Self {
        Self::new(scope, stages)
    }
}
