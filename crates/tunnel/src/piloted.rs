//! A host and its pilot, as one machine.

use std::time::Duration;

use thistle_client::Host;
use thistle_protocol::{Fatal, Machine, Message, Peer, Time};

use crate::Pilot;

/// How often a host that waits for answers is asked whether it is stuck.
const CHECK_GAP: Duration = Duration::from_millis(250);

/// Drive this in place of the host. It keeps nothing, so it may be made anew for each turn.
pub struct Piloted<'a> {
    /// The wallet's side of the protocol.
    pub host: &'a mut Host,
    /// What watches its traffic.
    pub pilot: &'a mut Pilot,
}

impl Piloted<'_> {
    fn expect_answers(&mut self, now: Time) {
        self.pilot.need_network(now);
        self.pilot.check_at.get_or_insert(now + CHECK_GAP);
    }
}

impl Machine for Piloted<'_> {
    fn handle(&mut self, now: Time, from: Peer, message: Message) {
        self.pilot.heard(now, &from, &message);
        self.host.handle(now, from, message);
    }

    fn note_transfer(&mut self, now: Time, peer: &Peer) {
        self.host.note_transfer(now, peer);
    }

    fn advance(&mut self, now: Time) {
        self.host.advance(now);
        let client = self.host.client();
        if let Some(seeds) = self.pilot.take_change() {
            client.change_path(seeds);
        }
        let is_lost = client.lost_since().is_some();
        if self.pilot.check_at.take_if(|due| *due <= now).is_some()
            && let Some(since) = client.stuck_since()
        {
            if is_lost {
                // Its owner may have brought another file.
                self.pilot.set_gateways(client.network_file().gateways());
            }
            self.pilot.stuck(now, since);
            self.expect_answers(now);
        }
        // A host whose seeds' names do not resolve sends nothing.
        if is_lost {
            self.expect_answers(now);
        }
        self.pilot.advance(now);
    }

    fn poll_transmit(&mut self) -> Option<(Peer, Message)> {
        let Some((peer, message)) = self.host.poll_transmit() else {
            return self.pilot.poll_probe();
        };
        self.expect_answers(self.host.client().now());
        self.pilot.asked(peer);
        Some((peer, message))
    }

    fn commit(&mut self) -> Result<(), Fatal> {
        self.host.commit()
    }

    fn next_deadline(&self) -> Option<Time> {
        let deadlines =
            [self.host.next_deadline(), self.pilot.next_deadline(), self.pilot.check_at];
        deadlines.into_iter().flatten().min()
    }

    fn trusts(&self, peer: &Peer) -> bool {
        self.host.trusts(peer)
    }
}
