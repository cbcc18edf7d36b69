//! A wallet's host that speaks the next level.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use thistle_crypto::PublicKey;
use thistle_protocol::{Fatal, Machine, Message, Peer, Recent, Refusal, Reply, Time};

use crate::NEXT;
use crate::packing::{pack, unpack};

const REMEMBERED_REQUESTS: usize = 16_384;
/// For how long a member that has refused the next level is asked in the old one.
const FALLBACK: Duration = Duration::from_secs(1);

/// Asks in the next level, and again in the product's where a member does not serve that.
pub struct NextWallet<M> {
    /// The product's host.
    pub host: M,
    /// How many requests were refused for their level.
    pub refusals: u64,
    /// How many replies came in the next level.
    pub packed_replies: u64,
    sent: Recent<(PublicKey, u64), Message>,
    old_until: BTreeMap<PublicKey, Time>,
    again: VecDeque<(Peer, Message)>,
}

impl<M> NextWallet<M> {
    /// Wraps `host`.
    pub fn new(host: M) -> Self {
        let (sent, old_until, again) =
            (Recent::new(REMEMBERED_REQUESTS), BTreeMap::new(), VecDeque::new());
        Self { host, refusals: 0, packed_replies: 0, sent, old_until, again }
    }
}

impl<M: Machine> Machine for NextWallet<M> {
    fn handle(&mut self, now: Time, from: Peer, message: Message) {
        if let Message::Reply { id, body: Reply::Refused(Refusal::Unsupported(served)), .. } =
            message
            && served.highest < NEXT
        {
            self.refusals += 1;
            self.old_until.insert(from.key, now + FALLBACK);
            return self.again.extend(self.sent.remove(&(from.key, id)).map(|it| (from, it)));
        }
        let unpacked = unpack(&message);
        self.packed_replies += u64::from(unpacked.is_some());
        self.host.handle(now, from, unpacked.unwrap_or(message));
    }

    fn advance(&mut self, now: Time) {
        self.old_until.retain(|_, until| now < *until);
        self.host.advance(now);
    }

    fn poll_transmit(&mut self) -> Option<(Peer, Message)> {
        self.again.pop_front().or_else(|| match self.host.poll_transmit()? {
            (to, request @ Message::Request { id, .. })
                if !self.old_until.contains_key(&to.key) =>
            {
                let packed = pack(&request);
                self.sent.insert((to.key, id), request);
                Some((to, packed))
            }
            plain => Some(plain),
        })
    }

    fn commit(&mut self) -> Result<(), Fatal> {
        self.host.commit()
    }

    fn next_deadline(&self) -> Option<Time> {
        self.host.next_deadline()
    }

    fn trusts(&self, peer: &Peer) -> bool {
        self.host.trusts(peer)
    }
}
