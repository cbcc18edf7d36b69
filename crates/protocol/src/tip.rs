//! A parent check that a client starts, so that the child's group need not ask.

use borsh::{BorshDeserialize, BorshSerialize};
use thistle_crypto::{Hash, hash};
use thistle_money::{Address, Signed};
use thistle_overlay::GroupId;

use crate::SpendState;

/// Asks a parent's group to tell a child's group how the parent stands.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
#[derive(BorshSerialize, BorshDeserialize)]
pub struct Tip {
    /// Where the parent lies.
    pub parent: Address,
    /// Where the child is being written.
    pub child: Address,
    /// [`Tip::token`] of the child.
    pub token: Hash,
}

impl Tip {
    /// It covers the child's signature, so a vouch that quotes it was made after the child was.
    pub fn token(child: &Signed) -> Hash {
        hash("thistle/tip", child)
    }
}

/// A member's answer to a [`Tip`], sent to each member of the child's group.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Vouch {
    /// The tip's parent.
    pub parent: Address,
    /// The tip's token.
    pub token: Hash,
    /// The group in which the sender is sealed at the parent.
    pub group: GroupId,
    /// What it durably holds there: a mark, or a burn.
    pub state: SpendState,
}
