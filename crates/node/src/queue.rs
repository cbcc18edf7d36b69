//! Has outsiders that would be lost together come in one at a time, even if they share no [board](crate::Board).
//!
//! Each of them sees the same free place. So each waits for those that lie before it, and starts
//! to wait again when one has come in. By then it has looked again, and may have no room. Nothing is sent:
//! the order is the roster's, so a node ahead may be down or hostile, and the wait is bounded.

use std::collections::BTreeSet;
use std::time::Duration;

use thistle_overlay::{Cell, Position, Seat};
use thistle_protocol::Time;

use crate::shared::Shared;

/// In pauses of [`crate::Config::courtesy`]. The second in line waits nearly 3, which is time for the first to be seen.
const LONGEST_WAIT: u32 = 30;
/// The place in line that waits half of that.
const MIDDLE_PLACE: u32 = 10;

#[derive(Default)]
pub(crate) struct Queue {
    /// The members nearby that would be lost together with this node.
    inside: BTreeSet<Position>,
    wait: Duration,
    since: Option<Time>,
}

impl Queue {
    /// Counts the outsiders before `own` that share its fate, and for which the fleet `has_room`.
    pub fn line_up(
        &mut self,
        shared: &Shared,
        own: &Seat,
        groups: &[(Cell, Vec<Seat>)],
        shares_fate: impl Fn(&Seat) -> bool,
        has_room: impl Fn(&Seat) -> bool,
    ) {
        let near = || groups.iter().flat_map(|(_, members)| members);
        let inside = BTreeSet::from_iter(near().filter(|it| shares_fate(it)).map(|it| it.position));
        if !inside.is_subset(&self.inside) {
            self.since = None;
        }
        (self.inside, self.wait) = (inside, Duration::ZERO);
        // Nothing seals in a fleet that is short of a group.
        let is_needed = shared.roster().live().len() < shared.network.quorum().size();
        let Some(first) = groups.iter().map(|(cell, _)| cell.first()).min() else { return };
        if is_needed || self.inside.is_empty() {
            return;
        }
        let outsiders = shared.membership.outsiders(first, own.position);
        let ahead = outsiders.filter(|it| it.key != own.key && shares_fate(it));
        let place = ahead.filter(|it| has_room(it)).count() as u32;
        self.wait = shared.config.courtesy * LONGEST_WAIT * place / (place + MIDDLE_PLACE);
    }

    /// Whether this node is not in line.
    pub fn is_empty(&self) -> bool {
        self.inside.is_empty()
    }

    /// When a node that is ready `now` may ask to come in.
    pub fn turn(&mut self, now: Time) -> Time {
        *self.since.get_or_insert(now) + self.wait
    }
}
