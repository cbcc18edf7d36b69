//! The names in which members answer, and which answers count together.
//!
//! A sealed member names its group's id. One that bridges a change of view names the
//! group *without* its newcomers: the id, with a bit of its last bytes flipped for each. Answers count together
//! only if none leaves out the sender of another.

use std::sync::Arc;

use thistle_crypto::PublicKey;

use crate::{Group, GroupId, Quorum, Seat};

/// The most members that a name, or all the names of one majority, leave out.
pub const MAX_LEFT_OUT: usize = 2;

/// The bytes of an id that all its names share.
const STEM_BYTES: usize = 28;

/// A bit for each place in a group.
type Places = u32;

const _: () = assert!(3 * (Quorum::MAX_FAULTS as u32) < Places::BITS);

impl GroupId {
    /// Whether this names the group that has `id`, with or without some members.
    pub fn is_name_of(self, id: Self) -> bool {
        self.0.0[..STEM_BYTES] == id.0.0[..STEM_BYTES]
    }

    fn tail(self) -> Places {
        Places::from_le_bytes(*self.0.0.last_chunk().expect("a hash is longer"))
    }

    fn flipped(mut self, places: Places) -> Self {
        let tail = self.tail() ^ places;
        self.0.0[STEM_BYTES..].copy_from_slice(&tail.to_le_bytes());
        self
    }
}

impl Group {
    /// The name that leaves out the members at `places`.
    pub fn name_without(&self, places: impl IntoIterator<Item = usize>) -> GroupId {
        self.id().flipped(places.into_iter().fold(0, |all, place| all | 1 << place))
    }

    /// The places that `name` leaves out, in order, if it is a name of this group.
    pub fn left_out(&self, name: GroupId) -> Option<impl Iterator<Item = usize> + use<>> {
        let places = self.places(name)?;
        Some((0..self.members().len()).filter(move |place| places >> place & 1 == 1))
    }

    /// Whether `name` is one of this group's.
    pub fn is_named(&self, name: GroupId) -> bool {
        self.places(name).is_some()
    }

    /// Whether the answer of `member`, which gave the name `named`, counts among those under `common`.
    pub fn counts(&self, common: GroupId, member: &PublicKey, named: GroupId) -> bool {
        let (Some(all), Some(own)) = (self.places(common), self.places(named)) else {
            return false;
        };
        own & !all == 0 && self.index_of(member).is_some_and(|place| all >> place & 1 == 0)
    }

    /// The name under which most of `answers`, one from each member, [count](Self::counts).
    ///
    /// The id is taken once it has a majority. Otherwise liars could leave out an honest member, and so keep the
    /// largest set from agreeing for good.
    pub fn common_name<'a>(
        &self,
        answers: impl Iterator<Item = (&'a PublicKey, GroupId)> + Clone,
    ) -> GroupId {
        let named = answers.clone().filter_map(|(_, named)| self.places(named));
        let narrow = named.filter(|places| *places != 0);
        if narrow.clone().next().is_none() {
            return self.id();
        }
        let count = |name| answers.clone().filter(|it| self.counts(name, it.0, it.1)).count();
        let mut best = (count(self.id()), self.id());
        if Quorum::of_size(self.members().len()).is_some_and(|it| best.0 < it.majority()) {
            for one in narrow.clone() {
                for name in narrow.clone().map(|other| self.id().flipped(one | other)) {
                    best = std::cmp::max_by_key((count(name), name), best, |it| it.0);
                }
            }
        }
        best.1
    }

    /// How many of `answers`, one from each member, count together.
    pub fn count_together<'a>(
        &self,
        answers: impl Iterator<Item = (&'a PublicKey, GroupId)> + Clone,
    ) -> usize {
        let common = self.common_name(answers.clone());
        answers.filter(|(member, named)| self.counts(common, member, *named)).count()
    }

    fn places(&self, name: GroupId) -> Option<Places> {
        let places = name.tail() ^ self.id().tail();
        let is_sound = places.count_ones() as usize <= MAX_LEFT_OUT
            && (Places::BITS - places.leading_zeros()) as usize <= self.members().len();
        (is_sound && name.is_name_of(self.id())).then_some(places)
    }
}

/// A group, and the name in which one of its members may answer now.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Mandate {
    group: Arc<Group>,
    name: GroupId,
}

impl Mandate {
    /// That of a sealed member.
    pub fn whole(group: Arc<Group>) -> Self {
        Self { name: group.id(), group }
    }

    /// That of a member whose answers count only with those that `has_stayed`, unless too few have.
    pub fn among(
        quorum: Quorum,
        group: Arc<Group>,
        has_stayed: impl Fn(&Seat) -> bool,
    ) -> Option<Self> {
        let members = group.members();
        let newcomers = (0..members.len()).filter(|place| !has_stayed(&members[*place]));
        let is_enough = members.len() == quorum.size()
            && newcomers.clone().count() <= quorum.faults().min(MAX_LEFT_OUT);
        let name = is_enough.then(|| group.name_without(newcomers))?;
        Some(Self { group, name })
    }

    /// The whole group.
    pub fn group(&self) -> &Arc<Group> {
        &self.group
    }

    /// What its answers name.
    pub fn name(&self) -> GroupId {
        self.name
    }

    /// Whether it leaves nobody out.
    pub fn is_whole(&self) -> bool {
        self.name == self.group.id()
    }
}
