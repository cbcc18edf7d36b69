//! Levels: the sets of rules that a fleet goes through, one after the other.
//!
//! Installing a release changes nothing that peers see. Its rules start when the fleet switches to
//! its level. `docs/levels.md` says what a level may change, and what none may.

use std::fmt;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

/// One set of rules, messages and store formats.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Level(pub u16);

impl Level {
    /// That of releases 0.5.0 and 0.6.0.
    pub const FIRST: Self = Self(1);
    /// That of release 0.7.0.
    pub const SECOND: Self = Self(2);
}

impl fmt::Display for Level {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

/// A run of levels, both ends included.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Levels {
    /// The first.
    pub lowest: Level,
    /// The last.
    pub highest: Level,
}

impl Levels {
    /// Those of this release.
    pub const SPOKEN: Self = Self { lowest: Level::FIRST, highest: Level::SECOND };
}

// A node switches straight to its highest level, and counts only those that speak the next.
const _: () = assert!(Levels::SPOKEN.highest.0 <= Levels::SPOKEN.lowest.0 + 1);
