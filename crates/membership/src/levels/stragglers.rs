//! Picks the neighbour that is to be evicted next, for not speaking the level that the fleet needs.
//!
//! It is not taken for silent, since it works until it goes, and then hands its records over.

use std::collections::BTreeMap;

use thistle_overlay::{Position, Seat};
use thistle_protocol::Level;

use super::neighbours;
use crate::context::Context;
use crate::liveness::census::Census;

/// The members that have said in this tick that they are behind, each with its highest level.
#[derive(Default)]
pub struct Stragglers(BTreeMap<Position, (Seat, Level)>);

impl Stragglers {
    pub fn hear(&mut self, seat: Seat, highest: Level, required: Level) {
        if highest < required {
            self.0.insert(seat.position, (seat, highest));
        } else {
            self.0.remove(&seat.position);
        }
    }

    /// Returns the neighbour with the lowest position that lacks the `required` level, so that a group
    /// loses one at a time, and its highest. Pings them all again if there is one, or if the node `is_alert`.
    pub fn tick(
        &mut self,
        context: &mut Context,
        required: Level,
        is_alert: bool,
    ) -> Option<(Position, Level)> {
        let heard = std::mem::take(&mut self.0);
        if heard.is_empty() && !is_alert {
            return None;
        }
        let neighbours = neighbours(context);
        let is_behind = |seat: &&Seat| {
            heard
                .get(&seat.position)
                .is_some_and(|(it, highest)| it == *seat && *highest < required)
        };
        let first =
            neighbours.iter().find(is_behind).map(|it| (it.position, heard[&it.position].1));
        if is_alert || first.is_some() {
            Census::of(context, &neighbours);
        }
        first
    }
}
