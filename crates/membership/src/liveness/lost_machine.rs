//! Evicts the nodes of a lost machine or provider at a steady pace.
//!
//! Each eviction pauses the cells near it, and costs every node a fact. A juror works out its ward's
//! turn once, from the roster alone. So the pace depends neither on how fast news of the earlier
//! turns travels, nor on whether their juries can decide. The journal's `machines.md` has the figures.

use std::time::Duration;

use rand::RngExt;
use rand::seq::IndexedRandom;
use thistle_overlay::{MachineShare, Seat};
use thistle_protocol::Time;

use crate::addresses::knocks;
use crate::context::Context;
use crate::liveness::watch::GRACE_TICKS;

/// How many other nodes at a silent one's address are pinged.
const PINGED: usize = 6;
/// Among this many members, one change at each tick delays under 2 payments in 1,000.
const MEMBERS_PER_TURN: f64 = 40_000.0 / 15.0;
/// A small fleet feels every change, but its groups cannot wait longer for that.
const FEWEST_TURNS_PER_TICK: f64 = 5.0 / 3.0;
/// However large the machine, its last node goes after this much silence. That leaves half of the
/// promised 10 minutes for the copying.
const LAST_TURN_TICKS: u32 = 60;

/// A loss of many machines is evicted as if all members took this long: 52 a second of 40,000.
const WHOLE_FLEET_TICKS: u32 = 154;

/// The time between two evictions, or two returns, of one machine's nodes.
pub fn turn(tick: Duration, members: usize) -> Duration {
    tick.div_f64((members as f64 / MEMBERS_PER_TURN).max(FEWEST_TURNS_PER_TICK))
}

/// The time that all turns must fit in, after so many `ticks` of silence.
fn time_left(tick: Duration, ticks: u32) -> Duration {
    tick * LAST_TURN_TICKS.saturating_sub(ticks + 1)
}

/// The longest that the turns of one machine take.
pub fn all_turns(tick: Duration) -> Duration {
    time_left(tick, GRACE_TICKS)
}

/// The other members of the groups of `seat`.
fn fellows(context: &Context, seat: &Seat) -> Vec<Seat> {
    let groups = seat.groups_around(context.book.roster().live(), context.quorum());
    let mut all = seat.crowds_with(&groups, 0, |_| true).concat();
    all.sort_unstable();
    all.dedup();
    all
}

/// What a juror knows of the machine of one silent ward.
#[derive(Default)]
pub enum LostMachine {
    #[default]
    Unasked,
    /// The others there are pinged only once. If later answers counted, the first node to start
    /// after a reboot would have all the rest evicted at once.
    Silent {
        nonce: u64,
        due: Time,
        /// The members whose silence would be a second fault in one of the ward's groups.
        at_stake: Vec<Seat>,
    },
    /// Many machines were lost together. Too many groups then have two faults for any to skip the queue.
    OneOfMany { due: Time },
    /// Another node there has answered, so the ward is silent by itself.
    Running,
}

impl LostMachine {
    pub fn echoed(&mut self, echo: u64) {
        if matches!(self, Self::Silent { nonce, .. } if *nonce == echo) {
            *self = Self::Running;
        }
    }

    /// Pings the machine of `ward`, which has been silent for `ticks`. The first turn is at the next tick.
    pub fn ask(context: &mut Context, ward: &Seat, ticks: u32) -> Self {
        let (live, quorum) = (context.book.roster().live(), context.quorum());
        let is_sibling = |seat: &Seat| seat.machine() == ward.machine();
        let fellows = |seat: &Seat| fellows(context, seat);
        // Of two in one group, one goes early. By position, one eviction would land in the pause of the last.
        let rank = |seat: &Seat| {
            let relieves = fellows(seat).iter().any(|it| is_sibling(it) && it.key > seat.key);
            (!relieves, seat.key)
        };
        let others = Vec::from_iter(live.iter().copied().filter(|it| is_sibling(it) && it != ward));
        let own = rank(ward);
        let ahead = others.iter().filter(|seat| rank(seat) < own).count() as u32;
        let gap = turn(context.tick, live.len())
            .min(time_left(context.tick, ticks) / others.len().max(1) as u32);
        // A machine that may have two in a group has so many such pairs that they must queue too.
        let keeps_to_one = MachineShare::of(ward.machine(), live).most_in_group(quorum, false) == 1;
        let mut at_stake = fellows(ward);
        at_stake.retain(|seat| keeps_to_one || !is_sibling(seat));

        let nonce = context.random.random();
        for seat in Vec::from_iter(others.sample(&mut context.random, PINGED)) {
            knocks::check(context, seat.peer(), nonce);
        }
        Self::Silent { nonce, due: context.now + context.tick + gap * ahead, at_stake }
    }

    /// The turn of `ward`, if that `share` of the fleet is gone. One of each two `silent` in a group goes in the first half.
    pub fn among_many(context: &Context, ward: &Seat, share: f64, silent: &[Seat]) -> Self {
        let relieves =
            fellows(context, ward).iter().any(|it| silent.contains(it) && it.key > ward.key);
        // The last bits of a position, which nobody can choose, and which say nothing about its place.
        let lot = f64::from(ward.position.0 as u16) / f64::from(u16::MAX);
        let span = (context.tick * WHOLE_FLEET_TICKS).mul_f64(share).min(all_turns(context.tick));
        Self::OneOfMany { due: context.now + span.mul_f64((f64::from(!relieves) + lot) / 2.0) }
    }

    /// Whether the ward still waits for its turn `at` that time, with these neighbours `silent`.
    pub fn holds_back(&self, at: Time, silent: &[Seat]) -> bool {
        match self {
            Self::Silent { due, at_stake, .. } => {
                at < *due && !at_stake.iter().any(|seat| silent.contains(seat))
            }
            Self::OneOfMany { due } => at < *due,
            Self::Unasked | Self::Running => false,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_pace_is_three_a_second_among_forty_thousand_and_never_under_one_in_three_seconds() {
        let millis = |members| turn(Duration::from_secs(5), members).as_millis();
        assert_eq!([80_000, 40_000, 4_000, 8].map(millis), [166, 333, 3000, 3000]);
    }
}
