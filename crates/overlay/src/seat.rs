//! One node's entry in the roster.

use std::net::SocketAddr;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use thistle_crypto::PublicKey;

use crate::Position;

/// Someone to send to, or an authenticated sender.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Peer {
    /// Its identity.
    pub key: PublicKey,
    /// Its socket.
    pub address: SocketAddr,
}

/// How far a seat's life has gone. A stage only grows, so rosters merge by taking the larger.
///
/// An even stage is a live incarnation, and the odd one after it says that it left. The top 16 bits are its
/// [date](Self::date), and the next 16 count incarnations. The low half is random, so that two disks of
/// one node never take the same.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Stage(pub u64);

impl Stage {
    /// No fact is known about the seat.
    pub const ABSENT: Self = Self(0);
    /// The ticket is accepted, so the node may copy records ahead. It has never been a member,
    /// and it is in no view.
    pub const SEATED: Self = Self(1);
    /// The first incarnation of a node named in genesis.
    pub const FOUNDER: Self = Self(1 << 32);

    /// Whether this is an incarnation that has not left.
    pub fn is_live(self) -> bool {
        self != Self::ABSENT && self.0.is_multiple_of(2)
    }

    /// Whether this says that an incarnation left.
    pub fn has_left(self) -> bool {
        self > Self::SEATED && !self.is_live()
    }

    /// The stage that says that this incarnation left.
    #[must_use]
    pub fn left(self) -> Self {
        Self(self.0 | 1)
    }

    /// How many incarnations the seat has had.
    pub fn incarnations(self) -> u32 {
        u32::from((self.0 >> 32) as u16)
    }

    /// When the incarnation began, by a clock that ticks once in some thousand incarnations.
    pub fn date(self) -> u16 {
        (self.0 >> 48) as u16
    }

    /// The live stage of this incarnation.
    #[must_use]
    pub fn entered(self) -> Self {
        Self(self.0 & !1)
    }

    /// This stage with `date`, unless its own is later.
    #[must_use]
    pub fn dated(self, date: u16) -> Self {
        self.max(Self(u64::from(date) << 48 | self.0 & u64::MAX >> 16))
    }

    /// A live stage for the next incarnation, unless the count is used up.
    pub fn next(self, random: u32) -> Option<Self> {
        let count = (self.incarnations() as u16).checked_add(1)?;
        Some(Self(u64::from(count) << 32 | u64::from(random & !1)).dated(self.date()))
    }
}

/// What the roster says about one node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Seat {
    /// Where it lies. Fixed for good by genesis or by its ticket's draw.
    pub position: Position,
    /// The key that it signs with, and that names the seat.
    pub key: PublicKey,
    /// Its newest incarnation, live or left.
    pub stage: Stage,
    /// Where to reach it. Not part of any group id or view.
    pub address: SocketAddr,
}

impl Seat {
    /// The node as a destination.
    pub fn peer(&self) -> Peer {
        Peer { key: self.key, address: self.address }
    }

    /// Whether both are one node on one disk, wherever it runs.
    pub fn is_same_incarnation(&self, other: &Self) -> bool {
        (self.key, self.stage) == (other.key, other.stage)
    }
}
