//! Finds a node that has moved, before its jury has voted on the move.
//!
//! The vote needs a majority of the jury, whose members may have moved too. But only a node itself
//! can speak for its address, so its neighbours need no vote: they ask it there, and tell each other.

use std::net::SocketAddr;

use thistle_crypto::PublicKey;
use thistle_overlay::{Peer, Position};

use crate::context::Context;
use crate::knocks;
use crate::message::Message;

/// How many groups' worth of nodes around a mover are told.
const TOLD_GROUPS: usize = 2;

/// Tells the nodes around `position` where its node may be.
pub fn spread(context: &mut Context, position: Position, peer: Peer) {
    let nearby = context.book.nearest_others(position, TOLD_GROUPS * context.quorum().size());
    context.send_seats(&nearby, &Message::Sighted(peer));
}

/// If this node has moved, has one contact pass that on. Its neighbours may all have moved too.
pub fn tell_contact(context: &mut Context) {
    if context.seat().is_some_and(|own| context.has_moved(&own))
        && let Some(contact) = context.any_contact()
    {
        let own = Peer { key: context.key, address: context.address };
        context.send(contact, &Message::Sighted(own));
    }
}

/// Needs no memory, and differs from one start to the next.
fn nonce(context: &Context, peer: Peer) -> u64 {
    Position::of(&context.secret.derive("thistle/locate", &(context.run, peer))).0
}

/// Asks a node whether it is at this address.
pub fn locate(context: &mut Context, peer: Peer) {
    context.send(peer, &Message::Locate { nonce: nonce(context, peer) });
}

/// Takes [`Message::Sighted`].
pub fn sighted(context: &mut Context, from: Peer, peer: Peer) {
    if !knocks::may_name(from, peer.address) {
        return;
    }
    let roster = context.book.roster();
    let (Some(_), Some(seat)) = (roster.get(&from.key), roster.get(&peer.key).copied()) else {
        return;
    };
    if seat.address != peer.address {
        locate(context, peer);
    }
    if from.key == peer.key {
        spread(context, seat.position, peer);
    }
}

/// Takes [`Message::Located`]. The node must name the address that it was asked at, or a liar
/// could put a relay of its own in between. Returns whether the roster changed.
pub fn located(context: &mut Context, key: PublicKey, echo: u64, address: SocketAddr) -> bool {
    let peer = Peer { key, address };
    let is_news = echo == nonce(context, peer) && context.book.reroute(peer);
    // If both have moved, the other has yet to find this node.
    if is_news && context.seat().is_some_and(|own| context.has_moved(&own)) {
        context.send(peer, &Message::Sighted(Peer { key: context.key, address: context.address }));
    }
    is_news
}

/// A node that moves back before the vote has nothing to announce, so look for it there.
pub fn tick(context: &mut Context) {
    for peer in context.book.rerouted() {
        locate(context, peer);
    }
}
