//! What a lookup returns.

use borsh::{BorshDeserialize, BorshSerialize};
use thistle_crypto::{Hash, hash};

use crate::{Group, Position, Prefix, Quorum, Seat};

/// A widest prefix with too few members to fill a group, and the members that fill its groups.
/// Zones divide the space, and one zone answers every lookup inside it.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct Zone {
    /// The addresses that this zone answers for.
    pub prefix: Prefix,
    /// The live members under the prefix that is one bit shorter, in order of position.
    pub seats: Vec<Seat>,
}

impl Zone {
    /// Equal for zones that have the same groups, wherever their members are reached.
    pub fn digest(&self) -> Hash {
        let members = Vec::from_iter(self.seats.iter().map(|seat| (seat.key, seat.stage)));
        hash("thistle/zone", &(self.prefix, members))
    }

    /// The group of `position`, which must lie in the zone.
    pub fn group(&self, position: Position, quorum: Quorum) -> Group {
        Group::nearest(self.seats.clone(), position, quorum)
    }
}
