//! The first seconds on a store that has run and holds no list, as releases up to 0.3.0 left them.
//!
//! A cell may then have been stalled for any length of time. So the node lists cells without the
//! usual wait, searches for them, and serves no client until that has had time to spread.

use std::time::Duration;

use thistle_protocol::Time;

/// What a cell gets to seal, in place of [`LISTED_AFTER`](super::own::LISTED_AFTER).
pub(super) const SEALS_WITHIN: Duration = Duration::from_secs(2);
/// Enough for a silent group to be given up by the node that finds it, and over four more hops.
const STEPS: u32 = 48;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Briefing {
    /// The node has yet to start.
    Due,
    Until(Time),
    Over,
}

impl Briefing {
    pub fn begin(now: Time, step: Duration) -> Self {
        Self::Until(now + step * STEPS)
    }

    pub fn is_under_way(self) -> bool {
        matches!(self, Self::Until(_))
    }
}
