//! The members around a seat. They decide which groups its coming or going makes.
//!
//! True facts in a false order make groups that never were, and those may hold any number of liars.
//! So whoever speaks for a fact names its surroundings too, and a node that has others must
//! [wait](crate::adopting::pending).

use borsh::{BorshDeserialize, BorshSerialize};
use thistle_crypto::hash;
use thistle_overlay::{Position, Prefix, Roster};

/// A digest of the other members in a seat's [`scope`]. It can be short, since it is compared only
/// with that of a true roster, which no liar chooses.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Surroundings(u32);

impl Surroundings {
    /// Those of no roster. Releases before 0.5.0 named none.
    pub const UNKNOWN: Self = Self(0);

    /// Those that `needed` of `named` agree on, if any.
    pub(crate) fn agreed(named: impl Iterator<Item = Self> + Clone, needed: usize) -> Self {
        let is_agreed = |one: &Self| named.clone().filter(|it| it == one).count() >= needed;
        named.clone().filter(|it| *it != Self::UNKNOWN).find(is_agreed).unwrap_or(Self::UNKNOWN)
    }

    /// Those of the seat at `position`, whatever its own stage.
    pub fn of(roster: &Roster, position: Position) -> Self {
        let others = |prefix| {
            roster.live_under(prefix).iter().map(|it| it.position).filter(|it| *it != position)
        };
        let members = Vec::from_iter(others(scope(roster, position, others)));
        Self(Position::of(&hash("thistle/surroundings", &members)).0 as u32 | 1)
    }
}

/// The longest prefix of `position` whose border no group would cross, if `roster` had `members` in it.
pub fn scope<I: Iterator>(
    roster: &Roster,
    position: Position,
    members: impl Fn(Prefix) -> I,
) -> Prefix {
    let size = roster.quorum().size();
    let is_closed = |prefix: &Prefix| {
        let depth = prefix.depth();
        let other_half = Prefix::of(Position(position.0 ^ 1 << (64 - depth)), depth);
        roster.live_under(other_half).len() >= size && members(*prefix).nth(size - 1).is_some()
    };
    let narrower = (1..64).map(|depth| Prefix::of(position, depth));
    narrower.take_while(is_closed).last().unwrap_or(Prefix::ROOT)
}
