//! A node that lies. It wraps a real one, which keeps its seat and follows the roster, and it
//! answers in that node's place whenever its [`Plot`] says so.

mod forgery;
mod junk;
mod neighbours;
mod plot;
mod replay;
mod requests;
mod roster;
mod settles;
mod vouches;

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use thistle_crypto::SecretKey;
use thistle_money::NetworkId;
use thistle_node::Node;
use thistle_overlay::{Roster, Stage};
use thistle_protocol::{Fatal, Machine, Message, Network, Peer, Time};

pub use plot::{Plot, Tactic};

use forgery::Offers;
use replay::Slots;

/// The longest that a stalled request waits. It is well past every hold and first resend.
const LONGEST_STALL: Duration = Duration::from_secs(5);
/// Further stalled requests are dropped.
const MAX_STALLED: usize = 4096;

/// A node that is honest until it is given a plot.
pub struct Liar {
    node: Node,
    network: NetworkId,
    secret: SecretKey,
    plot: Option<Plot>,
    offers: Offers,
    slots: Slots,
    lies: VecDeque<(Peer, Message)>,
    stalled: BTreeMap<(Time, u64), (Peer, Message)>,
}

/// All that it takes to answer one message with a lie.
struct Scene<'a> {
    network: NetworkId,
    secret: &'a SecretKey,
    plot: &'a Plot,
    roster: &'a Roster,
    offers: &'a mut Offers,
    slots: &'a mut Slots,
    lies: &'a mut VecDeque<(Peer, Message)>,
    from: Peer,
    tactic: Tactic,
}

impl Scene<'_> {
    fn answer(&mut self, message: Message) {
        self.lies.push_back((self.from, message));
    }

    fn own_stage(&self) -> Stage {
        self.roster.get(&self.secret.public()).map_or(Stage::FOUNDER, |seat| seat.stage)
    }
}

impl Liar {
    /// Wraps `node`, whose key is `secret`.
    pub fn new(node: Node, network: &Network, secret: SecretKey) -> Self {
        let (offers, slots, lies, stalled) = Default::default();
        Self { node, network: network.id(), secret, plot: None, offers, slots, lies, stalled }
    }

    /// Starts, changes or ends the lying.
    pub fn set_plot(&mut self, plot: Option<Plot>) {
        self.plot = plot;
    }

    /// The real node.
    pub fn node(&self) -> &Node {
        &self.node
    }

    /// The real node.
    pub fn node_mut(&mut self) -> &mut Node {
        &mut self.node
    }
}

impl Machine for Liar {
    fn handle(&mut self, now: Time, from: Peer, message: Message) {
        let Some(plot) = &self.plot else { return self.node.handle(now, from, message) };
        let tactic = match &message {
            Message::Request { body, .. } => plot.tactic(&body.address()),
            _ => plot.tactic(&from.key),
        };
        let (network, secret, roster) = (self.network, &self.secret, self.node.roster());
        let (offers, slots, lies) = (&mut self.offers, &mut self.slots, &mut self.lies);
        let mut scene = Scene { network, secret, plot, roster, offers, slots, lies, from, tactic };
        let is_answered = match (&message, tactic) {
            (_, Tactic::Honest) | (Message::Reply { .. }, _) => false,
            (Message::Request { id, .. }, Tactic::Stall) => {
                if self.stalled.len() < MAX_STALLED {
                    let wait =
                        Duration::from_micros(plot.roll(id) % LONGEST_STALL.as_micros() as u64);
                    self.stalled.insert((now + wait, *id), (from, message));
                }
                return;
            }
            (Message::Request { id, group, body, .. }, _) => scene.request(*id, *group, body),
            (Message::Handover(step), _) => scene.handover(step),
            (Message::Replication(step), _) => scene.replication(step),
            (Message::Notice(_) | Message::Stalls(_), _) => tactic == Tactic::Silent,
            (Message::Reach(message), _) => scene.reach(message),
            (Message::Membership(bytes), _) => scene.membership(bytes),
            (Message::Stream(_) | Message::Unknown(_), _) => false,
        };
        if !is_answered {
            self.node.handle(now, from, message);
        }
    }

    fn note_transfer(&mut self, now: Time, peer: &Peer) {
        self.node.note_transfer(now, peer);
    }

    fn note_resent(&mut self, now: Time, peer: &Peer, bytes: usize) {
        self.node.note_resent(now, peer, bytes);
    }

    fn advance(&mut self, now: Time) {
        while let Some(entry) = self.stalled.first_entry().filter(|entry| entry.key().0 <= now) {
            let (from, message) = entry.remove();
            self.node.handle(now, from, message);
        }
        self.node.advance(now);
    }

    fn poll_transmit(&mut self) -> Option<(Peer, Message)> {
        self.lies.pop_front().or_else(|| self.node.poll_transmit())
    }

    fn poll_quiet(&mut self) -> Option<(Peer, Message)> {
        self.node.poll_quiet()
    }

    fn is_dirty(&self) -> bool {
        self.node.is_dirty()
    }

    fn commit(&mut self) -> Result<(), Fatal> {
        self.node.commit()
    }

    fn next_deadline(&self) -> Option<Time> {
        let stalled = self.stalled.first_key_value().map(|((due, _), _)| *due);
        self.node.next_deadline().into_iter().chain(stalled).min()
    }

    fn trusts(&self, peer: &Peer) -> bool {
        self.node.trusts(peer)
    }
}
