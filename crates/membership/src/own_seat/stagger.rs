//! Spreads out the returns of nodes that were lost together. Each return costs its cells a hearing
//! and every node a fact.

use std::time::Duration;

use rand::RngExt;
use thistle_overlay::{Seat, Stage};
use thistle_protocol::Time;

use crate::context::Context;
use crate::debt::Debt;
use crate::liveness::lost_machine;

/// Each departure that a node learns of adds this to the time over which returns are spread.
const PER_DEPARTURE: Duration = Duration::from_millis(500);
const LONGEST: Duration = Duration::from_secs(30);
/// A few departures are no crowd.
const SHORTEST: Duration = Duration::from_secs(4);

/// This node's own return, while it waits.
struct Turn {
    since: Time,
    due: Time,
    /// Its place among its machine's returns, from 0 to 1.
    share: f64,
}

#[derive(Default)]
pub struct Stagger {
    departures: Debt,
    /// Those from this node's machine, which return at the pace of their evictions.
    siblings: Debt,
    turn: Option<Turn>,
}

impl Stagger {
    pub fn note_departure(&mut self, context: &Context, leaver: &Seat) {
        if context.is_small_fleet() {
            return;
        }
        self.departures.add_up_to(context.now, PER_DEPARTURE, LONGEST);
        let is_sibling =
            |own: Seat| own.stage != Stage::SEATED && own.machine() == leaver.machine();
        if context.seat().is_some_and(is_sibling) {
            let turn = lost_machine::turn(context.tick, context.book.roster().live().len());
            self.siblings.add_up_to(context.now, turn, lost_machine::all_turns(context.tick));
            self.make_room(context);
        }
    }

    /// A node that has just started is ready before it has heard of most of its machine.
    fn make_room(&mut self, context: &Context) {
        if let Some(Turn { since, due, share }) = &mut self.turn {
            let span = context.now + self.siblings.left(context.now) - *since;
            let span = span.min(lost_machine::all_turns(context.tick));
            *due = (*since + span.mul_f64(*share)).max(*due);
        }
    }

    /// This node is ready to return. Returns whether it must wait for [`Self::take_due`].
    pub fn holds_back(&mut self, context: &mut Context) -> bool {
        let (since, span) = (context.now, self.departures.left(context.now));
        if self.turn.is_none() && span.max(self.siblings.left(since)) > SHORTEST {
            let share = context.random.random::<f64>();
            // Few go early, so that all nodes have turned to bulletins when most come.
            self.turn = Some(Turn { since, due: since + span.mul_f64(share.sqrt()), share });
            self.make_room(context);
        }
        self.turn.is_some()
    }

    pub fn cancel(&mut self) {
        self.turn = None;
    }

    pub fn take_due(&mut self, now: Time) -> bool {
        self.turn.take_if(|turn| now >= turn.due).is_some()
    }

    pub fn next_deadline(&self) -> Option<Time> {
        self.turn.as_ref().map(|turn| turn.due)
    }
}
