//! Finds a node that has moved, before its jury has voted on the move.
//!
//! The vote needs a majority of the jury, whose members may have moved too. But only a node itself
//! can speak for its address, so its neighbours need no vote: they ask it there, and tell each other.

use std::collections::BTreeMap;
use std::net::SocketAddr;

use thistle_crypto::PublicKey;
use thistle_overlay::{Peer, Position, Seat};

use crate::context::Context;
use crate::knocks;
use crate::message::Message;

/// How many groups' worth of nodes around a mover are told.
const TOLD_GROUPS: usize = 2;

/// Tells the nodes around `position` where its node may be.
pub fn spread(context: &mut Context, position: Position, peer: Peer) {
    context.send_seats(&told(context, position), &Message::Sighted(peer));
}

fn told(context: &Context, position: Position) -> Vec<Seat> {
    context.book.nearest_others(position, TOLD_GROUPS * context.quorum().size())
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

/// Where members at public addresses have seen neighbours at private ones, by neighbour and teller.
///
/// One such word must not make this node send there. But a jury that has moved into a private
/// network all at once has nobody else to bring it together, so `f+1` of one group may.
#[derive(Default)]
pub struct Sightings(BTreeMap<(PublicKey, PublicKey), SocketAddr>);

impl Sightings {
    /// Takes [`Message::Sighted`].
    pub fn sighted(&mut self, context: &mut Context, from: Peer, peer: Peer) {
        let roster = context.book.roster();
        let (Some(&teller), Some(&seat)) = (roster.get(&from.key), roster.get(&peer.key)) else {
            return;
        };
        let may_name = knocks::may_name(from, peer.address);
        if seat.address != peer.address && (may_name || self.is_attested(context, teller, peer)) {
            locate(context, peer);
        }
        if may_name && from.key == peer.key {
            spread(context, seat.position, peer);
        }
    }

    /// Notes the word of `teller`, if this node is itself moving to such an address.
    fn is_attested(&mut self, context: &Context, teller: Seat, peer: Peer) -> bool {
        let is_concerned = |own: Seat| {
            context.has_moved(&own)
                && knocks::may_name(Peer { address: context.address, ..own.peer() }, peer.address)
                && told(context, own.position).iter().any(|seat| seat.key == peer.key)
        };
        if !(teller.stage.is_live() && context.seat().is_some_and(is_concerned)) {
            return false;
        }
        self.0.insert((peer.key, teller.key), peer.address);
        let agrees = |seat: &Seat| self.0.get(&(peer.key, seat.key)) == Some(&peer.address);
        context.book.witnesses(teller.position, agrees).is_some()
    }

    /// A node that moves back before the vote has nothing to announce, so look for it there.
    pub fn tick(&mut self, context: &mut Context) {
        for peer in context.book.rerouted() {
            locate(context, peer);
        }
        if !context.seat().is_some_and(|own| context.has_moved(&own)) {
            self.0.clear();
        }
    }
}
