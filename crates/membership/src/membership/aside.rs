//! What the roster says about standing aside.

use std::collections::BTreeSet;

use thistle_overlay::{Cell, Position, Seat};
use thistle_protocol::Time;

use super::Membership;
use crate::message::{Extent, Span};
use crate::{Provider, Room};

/// Twice the nodes of the largest machine.
const MOST_SEATS_READ: usize = 1024;

impl Membership {
    /// The seats in the zone of `position` that could stand aside, even those that are too old for a
    /// [`Self::listing`]. Also gives how many facts it read.
    pub fn standing_aside(&self, position: Position) -> (Vec<Seat>, usize) {
        let (roster, zone) = (self.roster(), self.roster().zone_prefix(position));
        let facts = self.context.book.page(Extent::Whole, zone.into(), usize::MAX);
        // The exact test takes a pass over the whole roster.
        let machines =
            BTreeSet::from_iter(roster.live_under(zone.widened(3)).iter().map(Seat::machine));
        let providers = self.hosting.providers();
        let near = BTreeSet::from_iter(machines.iter().filter_map(|it| providers.of(*it)));
        let idle = facts.iter().filter(|it| !it.seat.stage.is_live() && !it.is_retired());
        let seats = idle.map(|fact| fact.seat).filter(|seat| {
            machines.contains(&seat.machine()) && seat.would_crowd(roster.live(), roster.quorum())
                || providers.of(seat.machine()).is_some_and(|it| near.contains(&it))
                    && providers.would_crowd(seat, roster.live(), roster.quorum())
        });
        (seats.collect(), facts.len())
    }

    /// The seats from `first` to `last` that are no members, and may ask to be.
    pub fn outsiders(&self, first: Position, last: Position) -> impl Iterator<Item = Seat> {
        let span = Span { first, last };
        let facts = self.context.book.page(Extent::Whole, span, MOST_SEATS_READ).into_iter();
        facts.filter(|it| !it.seat.stage.is_live() && !it.is_retired()).map(|it| it.seat)
    }

    /// Whether members of this node's machine may be at another IP address, since that is changing.
    pub fn is_relocating(&self, now: Time) -> bool {
        self.relocation.is_under_way(&self.context, now)
    }

    /// Whether `seat` is at this node's provider.
    pub fn shares_provider(&self, seat: &Seat) -> bool {
        self.provider().is_some_and(|own| self.hosting.providers().of(seat.machine()) == Some(own))
    }

    /// The provider of this node's seat.
    pub fn provider(&self) -> Option<Provider> {
        self.hosting.provider(&self.context.seat()?)
    }

    /// See [`crate::Hosting::judge`].
    pub fn judge_provider(
        &mut self,
        now: Time,
        own: (&Seat, bool),
        groups: &[(Cell, Vec<Seat>)],
    ) -> (Room, Vec<Seat>) {
        let roster = self.context.book.roster();
        self.hosting.judge(now, own, groups, roster.live(), roster.quorum())
    }
}
