//! Starting a spend's parent check, so that its group need not spend a round trip on asking.
//!
//! A tip is sent once. If it is lost, the group asks as it would have without one.

use thistle_money::{Address, Spend};
use thistle_overlay::{Group, Position};
use thistle_protocol::{Request, Tip, position_of};

use crate::Client;

/// How many known groups are tried as contacts.
const CONTACT_TRIES: usize = 4;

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

impl Client {
    /// Tips the groups of `spend`'s parents, and returns whether it has. It waits for no lookup.
    pub(crate) fn tip(&self, spend: &Spend, token: thistle_crypto::Hash, payer: Payer) -> bool {
        // A write may then wait for longer than vouches are kept.
        if self.is_network_busy() {
            return false;
        }
        let Some(summary) = &spend.origin.summary else { return false };
        let (child, mut sends) = (spend.address(), Vec::new());
        let contacts = || self.contacts(child, payer);
        for parent in summary.keys.iter().map(|key| key.address()) {
            let tip = Tip { parent, child, token };
            let known =
                self.routes().group(position_of(&parent)).filter(|_| payer == Payer::Writer);
            if let Some(group) = known {
                sends.extend(group.members().iter().map(|seat| (seat.peer(), Request::Tip(tip))));
            } else if let Some(group) = contacts() {
                // One of them is honest and running.
                let seats = group.members().iter().cycle();
                let first = self.random_u64() as usize % group.members().len();
                let relays = seats.skip(first).take(self.quorum().witnesses());
                sends.extend(relays.map(|seat| (seat.peer(), Request::Relay(tip))));
            } else {
                return false;
            }
        }
        sends.into_iter().for_each(|(peer, request)| self.links().send_once(peer, request));
        true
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
        routes.group(position_of(&child)).or_else(|| others.take(CONTACT_TRIES).find(is_apart))
    }
}
