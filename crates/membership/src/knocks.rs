//! Testing another node's address, for oneself or for whoever asks.
//!
//! A knock leaves from a port that its recipient has never sent to. So it passes only where a
//! wallet's request would, and not through a hole that the node's own traffic keeps open.

use std::net::{IpAddr, SocketAddr};

use thistle_overlay::Peer;
use thistle_protocol::reach::{Message, Reason};

use crate::context::Context;

/// Asks for `nonce` back in a [`crate::message::Message::Pong`], from exactly this address.
pub fn check(context: &mut Context, peer: Peer, nonce: u64) {
    let reason = Reason::Check { nonce, reply_to: context.address };
    context.send_aside(peer, Message::Knock { address: peer.address, reason });
}

/// Takes [`Message::Ask`].
pub fn oblige(context: &mut Context, from: Peer, run: u64, address: SocketAddr) {
    context.send_aside(from, Message::Seen { run, address: from.address });
    // A stranger must not reach into this machine or its local network by way of this node.
    if scope(address.ip()) >= scope(from.address.ip()).max(Scope::Machine) {
        let reason = Reason::Asked { run, asker: from.address };
        context.send_aside(Peer { address, ..from }, Message::Knock { address, reason });
    }
}

/// From how far away an address can be reached.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Scope {
    Nowhere,
    Machine,
    Site,
    World,
}

fn scope(ip: IpAddr) -> Scope {
    match ip.to_canonical() {
        ip if ip.is_unspecified() || ip.is_multicast() => Scope::Nowhere,
        ip if ip.is_loopback() => Scope::Machine,
        IpAddr::V4(ip) if ip.is_private() || ip.is_link_local() => Scope::Site,
        IpAddr::V6(ip) if ip.is_unique_local() || ip.is_unicast_link_local() => Scope::Site,
        _ => Scope::World,
    }
}
