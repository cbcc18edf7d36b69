//! Messages on their way out, and the rule that nothing is promised before it is durable.

use std::collections::VecDeque;

use thistle_crypto::{PublicKey, SecretKey};
use thistle_money::NetworkId;
use thistle_overlay::{GroupId, Peer};
use thistle_protocol::{Acknowledgement, Message, Reply};
use thistle_rules::Pledge;

/// Where the replies to one request go.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Asker {
    pub peer: Peer,
    pub id: u64,
    /// The group that it believes in, or was last told of.
    pub group: GroupId,
}

impl Asker {
    pub fn reply(&self, group: GroupId, body: Reply) -> Message {
        Message::Reply { id: self.id, group, body }
    }

    pub fn is_same(&self, other: &Self) -> bool {
        (self.peer.key, self.id) == (other.peer.key, other.id)
    }
}

pub(crate) struct Outbox {
    own_key: PublicKey,
    ready: VecDeque<(Peer, Message)>,
    /// To this node itself, as a member of a parent's group.
    looped: VecDeque<(Peer, Message)>,
    awaiting_sync: Vec<(Peer, Message)>,
    unsigned: Vec<(Asker, Pledge)>,
}

impl Outbox {
    pub fn new(own_key: PublicKey) -> Self {
        Self {
            own_key,
            ready: VecDeque::new(),
            looped: VecDeque::new(),
            awaiting_sync: Vec::new(),
            unsigned: Vec::new(),
        }
    }

    /// Sends `message` once this turn's writes are durable.
    pub fn send(&mut self, to: Peer, message: Message) {
        self.awaiting_sync.push((to, message));
    }

    /// Sends a message that rests on no write of this turn.
    pub fn send_now(&mut self, to: Peer, message: Message) {
        let queue = if to.key == self.own_key { &mut self.looped } else { &mut self.ready };
        queue.push_back((to, message));
    }

    /// Sends a signed acknowledgement once this turn's writes are durable.
    pub fn acknowledge(&mut self, asker: Asker, pledge: Pledge) {
        self.unsigned.push((asker, pledge));
    }

    /// Lets go of everything that waited for the sync.
    pub fn release(&mut self, network: NetworkId, secret: &SecretKey) {
        let mut released = std::mem::take(&mut self.awaiting_sync);
        released.drain(..).for_each(|(to, message)| self.send_now(to, message));
        self.awaiting_sync = released;
        let unsigned = std::mem::take(&mut self.unsigned);
        for batch in unsigned.chunk_by(|one, next| one.1.stage() == next.1.stage()) {
            let statements: Vec<_> = batch.iter().map(|(_, pledge)| pledge.statement()).collect();
            let signed =
                Acknowledgement::sign_all(network, secret, batch[0].1.stage(), &statements);
            for ((asker, _), signed) in batch.iter().zip(signed) {
                let (group, body) = (signed.statement.group, Reply::Acknowledged(Box::new(signed)));
                self.send_now(asker.peer, asker.reply(group, body));
            }
        }
    }

    /// Gives back the memory of a burst.
    pub fn shrink(&mut self) {
        self.ready.shrink_to_fit();
        self.looped.shrink_to_fit();
        self.awaiting_sync.shrink_to_fit();
    }

    pub fn poll(&mut self) -> Option<(Peer, Message)> {
        self.ready.pop_front()
    }

    pub fn poll_looped(&mut self) -> Option<(Peer, Message)> {
        self.looped.pop_front()
    }

    pub fn has_looped(&self) -> bool {
        !self.looped.is_empty()
    }
}
