//! Finds a node that has moved, before its jury has voted on the move.
//!
//! The vote needs a majority of the jury, whose members may have moved too. But only a node itself
//! can speak for its address, so its neighbours need no vote: they ask it there, and tell each other.

use std::collections::BTreeMap;
use std::net::SocketAddr;

use thistle_crypto::{Hash, PublicKey, Signature, hash};
use thistle_overlay::{Peer, Position, Seat};

use crate::addresses::knocks;
use crate::context::Context;
use crate::message::Message;

/// How many groups' worth of nodes around a mover are told.
const TOLD_GROUPS: usize = 2;

/// What a mover signs. It holds only until its seat next changes.
fn digest(context: &Context, peer: Peer) -> Option<Hash> {
    let rank = context.book.get(&peer.key)?.rank();
    Some(hash("thistle/withdrawn", &(context.network, peer, rank)))
}

fn sighting(peer: Peer, signature: Option<Signature>) -> Message {
    signature.map_or(Message::Sighted(peer), |signature| Message::Withdrawn(peer, signature))
}

/// If this node has moved: its seat, and its word that it is at `address`.
fn own_word(context: &Context, address: SocketAddr) -> Option<(Seat, Message)> {
    let own = context.seat().filter(|own| context.has_moved(own))?;
    let peer = Peer { key: context.key, address };
    let digest = digest(context, peer).filter(|_| !knocks::may_name(own.peer(), address));
    Some((own, sighting(peer, digest.map(|digest| context.secret.sign(&digest)))))
}

/// If this node has moved, tells the nodes around it where it asks to be.
pub fn tell_neighbours(context: &mut Context, address: SocketAddr) {
    if let Some((own, word)) = own_word(context, address) {
        context.send_seats(&told(context, own.position), &word);
    }
}

fn told(context: &Context, position: Position) -> Vec<Seat> {
    context.book.nearest_others(position, TOLD_GROUPS * context.quorum().size())
}

/// If this node has moved, has one contact pass that on. Its neighbours may all have moved too.
pub fn tell_contact(context: &mut Context) {
    if let Some((_, word)) = own_word(context, context.address)
        && let Some(contact) = context.any_contact()
    {
        context.send(contact, &word);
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
    if is_news && let Some((_, word)) = own_word(context, context.address) {
        context.send(peer, &word);
    }
    is_news
}

/// Where members at public addresses have seen neighbours at private ones, by neighbour and teller.
///
/// One such word must not make this node send there. But a jury that has moved into a private
/// network all at once has nobody else to bring it together, so `f+1` of one group may.
/// The neighbour's own signature counts as one of them.
#[derive(Default)]
pub struct Sightings(BTreeMap<(PublicKey, PublicKey), SocketAddr>);

impl Sightings {
    /// Takes [`Message::Sighted`] or [`Message::Withdrawn`].
    pub fn sighted(
        &mut self,
        context: &mut Context,
        from: Peer,
        peer: Peer,
        signature: Option<Signature>,
    ) {
        let roster = context.book.roster();
        let (Some(&teller), Some(&seat)) = (roster.get(&from.key), roster.get(&peer.key)) else {
            return;
        };
        let may_name = knocks::may_name(from, peer.address);
        if seat.address != peer.address
            && (may_name || self.is_attested(context, teller, peer, signature))
        {
            locate(context, peer);
        }
        if may_name && from.key == peer.key {
            context.send_seats(&told(context, seat.position), &sighting(peer, signature));
        }
    }

    /// Notes the word of `teller`, if this node is itself moving to such an address.
    fn is_attested(
        &mut self,
        context: &Context,
        teller: Seat,
        peer: Peer,
        signature: Option<Signature>,
    ) -> bool {
        let is_concerned = |own: Seat| {
            context.has_moved(&own)
                && knocks::may_name(Peer { address: context.address, ..own.peer() }, peer.address)
                && told(context, own.position).iter().any(|seat| seat.key == peer.key)
        };
        if !(teller.stage.is_live() && context.seat().is_some_and(is_concerned)) {
            return false;
        }
        self.0.insert((peer.key, teller.key), peer.address);
        let claim = digest(context, peer).zip(signature);
        if claim.is_some_and(|(digest, signature)| peer.key.verify(&digest, &signature)) {
            self.0.insert((peer.key, peer.key), peer.address);
        }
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
