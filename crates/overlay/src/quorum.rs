//! The sizes of a group and its quorums, defined once.

use borsh::BorshSerialize;
use serde::{Deserialize, Serialize};

/// How many of the nodes next in line for a group keep a copy of its cell.
pub const STANDBYS: usize = 2;

/// The thresholds of a network whose groups each tolerate `f` lying members.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, Serialize, Deserialize)]
#[serde(try_from = "u8", into = "u8")]
pub struct Quorum {
    faults: u8,
}

/// An `f` that no network may use.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("f must be between 1 and {}, not {}", Quorum::MAX_FAULTS, .0)]
pub struct InvalidQuorum(pub u8);

impl Quorum {
    /// The largest `f`. A parent check costs the square of the group size in messages.
    pub const MAX_FAULTS: u8 = 10;

    /// The thresholds for `faults` liars in a group.
    pub fn new(faults: u8) -> Result<Self, InvalidQuorum> {
        if (1..=Self::MAX_FAULTS).contains(&faults) {
            Ok(Self { faults })
        } else {
            Err(InvalidQuorum(faults))
        }
    }

    /// The thresholds of a group of `size` members, if there are such groups.
    pub(crate) fn of_size(size: usize) -> Option<Self> {
        Self::new((size / 3).try_into().ok()?).ok().filter(|it| it.size() == size)
    }

    /// `f`: how many members of a group may lie.
    pub fn faults(self) -> usize {
        usize::from(self.faults)
    }

    /// `3f+1`: the members of a group.
    pub fn size(self) -> usize {
        3 * self.faults() + 1
    }

    /// `2f+1`: the most answers that can be waited for. Two such sets from one group share
    /// `f+1` members, so they share an honest one.
    pub fn majority(self) -> usize {
        2 * self.faults() + 1
    }

    /// `f+1`: the fewest members of one group that must include an honest one.
    pub fn witnesses(self) -> usize {
        self.faults() + 1
    }
}

impl Default for Quorum {
    fn default() -> Self {
        Self { faults: 2 }
    }
}

impl TryFrom<u8> for Quorum {
    type Error = InvalidQuorum;

    fn try_from(faults: u8) -> Result<Self, InvalidQuorum> {
        Self::new(faults)
    }
}

impl From<Quorum> for u8 {
    fn from(quorum: Quorum) -> u8 {
        quorum.faults
    }
}
