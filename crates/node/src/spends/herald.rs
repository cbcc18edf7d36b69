//! Tells neighbours to read this node's log now. A quiet log is read only every few seconds.

use std::collections::BTreeSet;
use std::time::Duration;

use thistle_overlay::Peer;
use thistle_protocol::{Message, Time, replication};

use crate::shared::Shared;

/// No neighbour is told more often, however many keys burn.
const INTERVAL: Duration = Duration::from_millis(250);

#[derive(Default)]
pub(super) struct Herald {
    untold: BTreeSet<Peer>,
    rests_until: Time,
}

impl Herald {
    pub fn tell(&mut self, neighbours: impl IntoIterator<Item = Peer>) {
        self.untold.extend(neighbours);
    }

    pub fn advance(&mut self, shared: &mut Shared) {
        if self.next_deadline().is_some_and(|due| due <= shared.now) {
            self.rests_until = shared.now + INTERVAL;
            for peer in std::mem::take(&mut self.untold) {
                shared.outbox.send(peer, Message::Replication(replication::Message::Changed));
            }
        }
    }

    pub fn next_deadline(&self) -> Option<Time> {
        (!self.untold.is_empty()).then_some(self.rests_until)
    }
}
