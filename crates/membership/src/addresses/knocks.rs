//! Testing another node's address, for oneself or for whoever asks.
//!
//! A knock leaves from a port that its recipient has never sent to. So it passes only where a
//! wallet's request would, and not through a stall that the node's own traffic keeps open.

use std::collections::VecDeque;
use std::net::SocketAddr;

use thistle_overlay::Peer;
use thistle_protocol::reach::{Message, Reason};

use crate::context::Context;

/// An objection comes within a round trip, and is repeated at each round of the asker's survey.
const KEPT_ASKERS: usize = 64;

/// The seats' processes that last asked for a knock, each with the address that it was heard from.
#[derive(Default)]
pub struct Askers(VecDeque<Peer>);

impl Askers {
    pub fn note(&mut self, asker: Peer) {
        self.0.retain(|other| *other != asker);
        self.0.truncate(KEPT_ASKERS - 1);
        self.0.push_front(asker);
    }

    pub fn contains(&self, asker: &Peer) -> bool {
        self.0.contains(asker)
    }
}

/// Asks for `nonce` back in a [`crate::message::Message::Pong`], from exactly this address.
pub fn check(context: &mut Context, peer: Peer, nonce: u64) {
    let reason = Reason::Check { nonce, reply_to: context.address };
    context.send_aside(peer, Message::Knock { address: peer.address, reason });
}

/// Takes [`Message::Ask`]. An asker with no seat yet has been reached at the `claimed` addresses.
pub fn oblige(
    context: &mut Context,
    from: Peer,
    run: u64,
    address: SocketAddr,
    claimed: Vec<SocketAddr>,
) {
    context.send_aside(from, Message::Seen { run, address: from.address });
    // The asker may not know that a copy has moved its seat, and no other message of its gets past that copy's.
    let seat = context.book.roster().get(&from.key).filter(|seat| seat.stage.is_live());
    let known = claimed.into_iter().chain(seat.map(|seat| seat.address));
    let elsewhere = known.filter(|it| ![address, from.address].contains(it));
    for address in may_name(from, address).then_some(address).into_iter().chain(elsewhere) {
        let reason = Reason::Asked { run, asker: from.address };
        context.send_aside(Peer { address, ..from }, Message::Knock { address, reason });
    }
}

/// Whether this node may send to `address` on the word of `from`. Nobody must reach into this
/// machine or its local network from outside, by way of this node.
pub fn may_name(from: Peer, address: SocketAddr) -> bool {
    thistle_protocol::may_name(from.address.ip(), address.ip())
}
