//! Notices that this node's machine may be changing its IP address.
//!
//! Its nodes then move one by one, and meanwhile look like two machines, each with room in its groups.

use std::collections::BTreeMap;
use std::net::IpAddr;

use thistle_overlay::Seat;
use thistle_protocol::Time;

use crate::context::Context;
use crate::liveness::watch::GRACE_TICKS;

/// The other ends of recent moves to or from this node's machine, and until when each counts.
#[derive(Default)]
pub struct Relocation(BTreeMap<IpAddr, Time>);

impl Relocation {
    pub fn note_change(&mut self, context: &Context, before: &Seat, after: &Seat) {
        let (from, to) = (before.machine(), after.machine());
        let is_here = |machine| context.seat().is_some_and(|own| own.machine() == machine);
        if from != to && (is_here(from) || is_here(to)) {
            self.0.retain(|_, until| context.now < *until);
            // By then a member that has not followed is being evicted.
            let until = context.now + context.tick * GRACE_TICKS;
            self.0.extend([(from, until), (to, until)]);
        }
    }

    /// Whether there are members at such an address, other than this node's own.
    pub fn is_under_way(&self, context: &Context, now: Time) -> bool {
        let own = context.seat().map(|own| own.machine());
        let mut others = self.0.iter().filter(|(at, until)| now < **until && Some(**at) != own);
        others.any(|(at, _)| context.book.roster().live().iter().any(|it| it.machine() == *at))
    }
}
