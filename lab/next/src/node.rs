//! A node that speaks the next level too.

use thistle_crypto::PublicKey;
use thistle_node::Node;
use thistle_protocol::{Fatal, Machine, Message, Peer, Recent, Time};

use crate::NEXT;
use crate::packing::{pack, unpack};

const REMEMBERED_REQUESTS: usize = 16_384;

/// Until the switch it is the product's node. From then on it copies only in the new way, and
/// answers each request as it was asked.
pub struct NextNode {
    /// The product's node, which must have been opened with [`crate::SPOKEN`].
    pub node: Node,
    packed_requests: Recent<(PublicKey, u64), ()>,
}

impl NextNode {
    /// Wraps `node`.
    pub fn new(node: Node) -> Self {
        Self { node, packed_requests: Recent::new(REMEMBERED_REQUESTS) }
    }
}

impl Machine for NextNode {
    fn handle(&mut self, now: Time, from: Peer, mut message: Message) {
        if self.node.level() == NEXT {
            if matches!(message, Message::Replication(_)) {
                return;
            }
            let unpacked = unpack(&message);
            if let Some(Message::Request { id, .. }) = unpacked {
                self.packed_requests.insert((from.key, id), ());
            }
            message = unpacked.unwrap_or(message);
        }
        self.node.handle(now, from, message);
    }

    fn poll_transmit(&mut self) -> Option<(Peer, Message)> {
        let (to, message) = self.node.poll_transmit()?;
        let is_packed = match message {
            Message::Replication(_) => self.node.level() == NEXT,
            Message::Reply { id, .. } => self.packed_requests.get(&(to.key, id)).is_some(),
            _ => false,
        };
        Some((to, if is_packed { pack(&message) } else { message }))
    }

    fn note_transfer(&mut self, now: Time, peer: &Peer) {
        self.node.note_transfer(now, peer);
    }

    fn note_resent(&mut self, now: Time, peer: &Peer, bytes: usize) {
        self.node.note_resent(now, peer, bytes);
    }

    fn advance(&mut self, now: Time) {
        self.node.advance(now);
    }

    fn is_dirty(&self) -> bool {
        self.node.is_dirty()
    }

    fn commit(&mut self) -> Result<(), Fatal> {
        self.node.commit()
    }

    fn next_deadline(&self) -> Option<Time> {
        self.node.next_deadline()
    }

    fn trusts(&self, peer: &Peer) -> bool {
        self.node.trusts(peer)
    }
}
