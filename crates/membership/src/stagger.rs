//! Spreads out the returns of nodes that were lost together. Each return costs its cells a hearing
//! and every node a fact.

use std::time::Duration;

use rand::RngExt;
use thistle_protocol::Time;

use crate::context::Context;
use crate::debt::Debt;

/// Each departure that a node learns of adds this to the time over which returns are spread.
const PER_DEPARTURE: Duration = Duration::from_millis(500);
const LONGEST: Duration = Duration::from_secs(30);
/// A few departures are no crowd.
const SHORTEST: Duration = Duration::from_secs(4);

#[derive(Default)]
pub struct Stagger {
    departures: Debt,
    /// When this node's own return goes ahead.
    due: Option<Time>,
}

impl Stagger {
    pub fn note_departure(&mut self, context: &Context) {
        if !context.is_small_fleet() {
            self.departures.add_up_to(context.now, PER_DEPARTURE, LONGEST);
        }
    }

    /// This node is ready to return. Returns whether it must wait for [`Self::take_due`].
    pub fn holds_back(&mut self, context: &mut Context) -> bool {
        let span = self.departures.left(context.now);
        if self.due.is_none() && span > SHORTEST {
            // Few go early, so that all nodes have turned to bulletins when most come.
            let share = context.random.random::<f64>().max(context.random.random());
            self.due = Some(context.now + span.mul_f64(share));
        }
        self.due.is_some()
    }

    pub fn cancel(&mut self) {
        self.due = None;
    }

    pub fn take_due(&mut self, now: Time) -> bool {
        self.due.take_if(|due| now >= *due).is_some()
    }

    pub fn next_deadline(&self) -> Option<Time> {
        self.due
    }
}
