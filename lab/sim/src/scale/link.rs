//! The one link that a district's nodes and wallets share. It carries so many datagrams a second.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use thistle_crypto::PublicKey;
use thistle_membership::wire::{self, Need};
use thistle_protocol::{Message, Reply, Request};
use thistle_world::{Envelope, Id, Verdict, World};

/// What is offered to a longer queue is lost.
const LONGEST_QUEUE: Duration = Duration::from_secs(1);
/// The transport's room for messages.
const DATAGRAM_BYTES: usize = 1340;

#[derive(Default)]
pub struct Link {
    /// How long one datagram occupies it.
    pub datagram_time: Duration,
    /// Datagrams since this was last taken, by the kind of their first message.
    pub offered: BTreeMap<&'static str, u64>,
    /// The same for those that were lost.
    pub lost: u64,
    free_at: Duration,
    /// What one sender has for one receiver in one turn shares datagrams, and their fate.
    turn: Option<(Id, Duration)>,
    open: BTreeMap<PublicKey, (usize, Verdict)>,
}

/// Passes all that `world` sends from now on through a link, which is unlimited at first.
pub fn narrow(world: &mut World, client: Id) -> Rc<RefCell<Link>> {
    let link = Rc::<RefCell<Link>>::default();
    let shared = link.clone();
    world.filter(move |envelope| shared.borrow_mut().carry(envelope, envelope.from == client));
    link
}

impl Link {
    fn carry(&mut self, envelope: &Envelope, is_from_wallet: bool) -> Verdict {
        let turn = Some((envelope.from, envelope.sent_at));
        if std::mem::replace(&mut self.turn, turn) != turn {
            self.open.clear();
        }
        let bytes = borsh::object_length(&envelope.message).unwrap_or_default();
        let (room, verdict) = self.open.entry(envelope.receiver.key).or_insert((0, Verdict::Pass));
        if bytes <= *room {
            *room -= bytes;
            return *verdict;
        }
        let datagrams = bytes.div_ceil(DATAGRAM_BYTES);
        *room = datagrams * DATAGRAM_BYTES - bytes;
        let kind = kind(&envelope.message, is_from_wallet);
        *self.offered.entry(kind).or_default() += datagrams as u64;
        let wait = self.free_at.saturating_sub(envelope.sent_at);
        if wait > LONGEST_QUEUE {
            self.lost += datagrams as u64;
            *verdict = Verdict::Drop;
        } else {
            self.free_at = envelope.sent_at + wait + self.datagram_time * datagrams as u32;
            *verdict = Verdict::Delay(wait);
        }
        *verdict
    }
}

fn kind(message: &Message, is_from_wallet: bool) -> &'static str {
    match message {
        Message::Request { body: Request::Locate(_), .. } => "lookups",
        Message::Reply { body: Reply::Zone(_), .. } => "zones",
        Message::Request { .. } if is_from_wallet => "wallet_requests",
        Message::Request { .. } | Message::Reply { body: Reply::State(_), .. } => "checks",
        Message::Reply { .. } => "wallet_replies",
        Message::Vote(_) => "votes",
        Message::Replication(_) => "copying",
        Message::Handover(_) | Message::Notice(_) => "hearings",
        Message::Membership(bytes) => wire::Message::decode(bytes).map_or("junk", membership_kind),
    }
}

fn membership_kind(message: wire::Message) -> &'static str {
    use wire::Message::*;
    match message {
        News { relay: Some(_), .. } => "relays",
        News { certificate, .. } if certificate.is_empty() => "bare_facts",
        News { .. } => "certificates",
        Bulletin { .. } => "bulletins",
        Compare { need: Need::Urgent | Need::Mutual, .. } | Prove(_) => "urgent_comparisons",
        Compare { .. } | Parts { .. } | Facts(_) => "comparisons",
        Ask { .. } | Holds { .. } => "inquiries",
        Ping { .. } | Pong { .. } | Silent { .. } => "pings",
        Stamp(_) | Recall { .. } | Recalled { .. } => "stamps",
        _ => "juries",
    }
}
