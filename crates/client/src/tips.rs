//! Starting a spend's parent check, so that its group need not spend a round trip on asking.
//!
//! If a tip is lost, the group asks as it would have without one, but only after a wait. Vouches are
//! kept only briefly, so tips leave with their write, however long that has queued.

use std::time::Duration;

use thistle_money::{Address, Spend};
use thistle_overlay::{Group, Position};
use thistle_protocol::{Peer, Request, Time, Tip, position_of};

use crate::Client;

/// How many known groups are tried as contacts.
const CONTACT_TRIES: usize = 4;
/// Half the time for which a member keeps vouches that come before their write.
const FRESH_FOR: Duration = Duration::from_millis(500);

/// Whose a spend's parents are.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Payer {
    /// The writer's own, so their groups may see the writer.
    Writer,
    /// Another wallet's. Their groups have seen that wallet, and must not see the writer too.
    Other {
        /// Where the writer heard of the coin. That group must not learn which coin it was.
        inbox: Address,
    },
}

/// The tips of one write.
pub(crate) struct Tips {
    sends: Vec<(Peer, Request)>,
    sent_at: Option<Time>,
}

impl Tips {
    /// Sends them, unless their vouches would still be there for a write that leaves now.
    pub fn send(&mut self, client: &Client) {
        if self.sent_at.is_none_or(|time| client.now() - time >= FRESH_FOR) {
            self.sent_at = Some(client.now());
            for (peer, request) in &self.sends {
                client.links().send_once(*peer, request.clone());
            }
        }
    }
}

impl Client {
    /// The tips for the groups of `spend`'s parents, if all can be reached without a lookup.
    pub(crate) fn tips(
        &self,
        spend: &Spend,
        token: thistle_crypto::Hash,
        payer: Payer,
    ) -> Option<Tips> {
        // Another wallet's spend may then come too late for a tip that waits for it.
        if self.is_network_busy() && payer != Payer::Writer {
            return None;
        }
        let summary = spend.origin.summary.as_ref()?;
        let (child, mut sends) = (spend.address(), Vec::new());
        let contacts = || self.contacts(child, payer);
        for parent in summary.keys.iter().map(|key| key.address()) {
            let tip = Tip { parent, child, token };
            let known =
                self.routes().group(position_of(&parent)).filter(|_| payer == Payer::Writer);
            if let Some(group) = known {
                sends.extend(group.members().iter().map(|seat| (seat.peer(), Request::Tip(tip))));
            } else {
                let group = contacts()?;
                // One of them is honest and running.
                let seats = group.members().iter().cycle();
                let first = self.random_u64() as usize % group.members().len();
                let relays = seats.skip(first).take(self.quorum().witnesses());
                sends.extend(relays.map(|seat| (seat.peer(), Request::Relay(tip))));
            }
        }
        let mut tips = Tips { sends, sent_at: None };
        if self.routes().zone(position_of(&child)).is_none() {
            // They travel while the write's group is looked up.
            tips.send(self);
        }
        Some(tips)
    }

    /// A known group that can relay tips. The spend's own learns nothing from them.
    fn contacts(&self, child: Address, payer: Payer) -> Option<Group> {
        let routes = self.routes();
        let inbox = match payer {
            Payer::Other { inbox } => routes.group(position_of(&inbox)),
            Payer::Writer => None,
        };
        let is_apart = |group: &Group| {
            inbox.as_ref().is_none_or(|it| it.count(|key| group.contains(key)) == 0)
        };
        let others = std::iter::from_fn(|| routes.any_group(Position(self.random_u64())));
        // Among few zones, chance may pick the inbox's every time.
        let newest = routes.newest().map(|zone| zone.group(zone.prefix.first(), self.quorum()));
        let mut others = others.take(CONTACT_TRIES).chain(newest.take(CONTACT_TRIES));
        routes.group(position_of(&child)).or_else(|| others.find(is_apart))
    }
}
