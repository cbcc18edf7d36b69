//! Brings a new fact to everyone in a few one-way trips.
//!
//! The `f+1` closest jurors each tell the neighbourhood, and then start a tree: whoever relays for
//! a prefix divides it, and hands each part to a few members inside. The fact picks those members,
//! so all trees coincide and no node is special. What a tree misses, [`crate::gossip`] repairs.

use std::collections::VecDeque;
use std::time::Duration;

use thistle_money::NetworkId;
use thistle_overlay::{Peer, Position, Prefix, Roster, Seat};
use thistle_protocol::Time;

use crate::context::Context;
use crate::fact::{Certificate, Fact};
use crate::message::Message;
use crate::proof::{Verdict, judge};

/// A fleet up to this size is told directly.
const SMALL_FLEET: usize = 256;
/// In a larger one, so is a prefix with up to this many members.
const LEAF_MEMBERS: usize = 64;
/// A prefix is divided by up to this many bits, so 40,000 nodes are three trips away.
const MAX_FAN_OUT_BITS: u32 = 5;
/// How many members relay for a leaf. Only the first sends the certificate, which is most of an
/// idle node's traffic; the others send the bare fact, and the certificate to whoever then asks.
/// Larger prefixes have one more relay, which costs little and protects many.
const LEAF_RELAYS: usize = 2;
/// How many groups' worth of the nearest nodes hear first.
const NEIGHBOURHOOD_GROUPS: usize = 4;
const MAX_RECENT: usize = 64;
const MAX_PARKED: usize = 64;
/// How long a bare fact waits for its certificate, or a certificate from an unknown jury for the
/// fact that would explain it.
const PARKED_FOR: Duration = Duration::from_millis(300);

struct Recent {
    fact: Fact,
    certificate: Certificate,
    /// One bit for each depth at which this node has relayed it.
    relayed: u64,
}

pub struct News {
    pub from: Peer,
    pub fact: Fact,
    pub certificate: Certificate,
    pub relay: Option<u8>,
}

#[derive(Default)]
pub struct Spread {
    recent: VecDeque<Recent>,
    parked: VecDeque<(Time, News)>,
}

/// The members that pass `fact` on inside `prefix`, and then `spare` more that nearly do.
pub fn relays(
    roster: &Roster,
    network: NetworkId,
    fact: &Fact,
    prefix: Prefix,
    spare: usize,
) -> Vec<Seat> {
    let members = roster.live_under(prefix);
    let count = LEAF_RELAYS + usize::from(members.len() > LEAF_MEMBERS) + spare;
    let pick = Position::of(&fact.digest(network)).0;
    let target = prefix.first().0 | pick & prefix.first().distance(prefix.last());
    roster.nearest(Position(target), count.min(members.len()))
}

impl Recent {
    fn tell(&self, context: &mut Context, seats: &[Seat], relay: Option<u8>) {
        let (fact, certificate) = (self.fact, self.certificate.clone());
        context.send_seats(seats, &Message::News { fact, certificate, relay });
    }

    fn start(&self, context: &mut Context) {
        let quorum = context.quorum();
        let is_small = context.book.roster().live().len() <= SMALL_FLEET;
        let count = if is_small { SMALL_FLEET } else { NEIGHBOURHOOD_GROUPS * quorum.size() };
        let jury = context.book.neighbours(self.fact.position());
        let Some(rank) = jury.iter().position(|seat| seat.key == context.key) else { return };
        self.tell(context, &[self.fact.seat], None);
        if rank < quorum.witnesses() {
            self.tell(context, &context.book.nearest_others(self.fact.position(), count), None);
            if !is_small {
                self.relay(context, Prefix::ROOT);
            }
        }
    }

    fn relay(&self, context: &mut Context, prefix: Prefix) {
        let members = context.book.roster().live_under(prefix);
        if members.len() <= LEAF_MEMBERS {
            let is_first = relays(context.book.roster(), context.network, &self.fact, prefix, 0)
                .first()
                .is_some_and(|it| it.key == context.key);
            let (fact, members) = (self.fact, members.to_vec());
            let certificate = if is_first { self.certificate.clone() } else { Certificate::new() };
            return context.send_seats(&members, &Message::News { fact, certificate, relay: None });
        }
        // Parts of about half a leaf, so that few of them need a further step.
        let bits = (2 * members.len() / LEAF_MEMBERS).ilog2().min(MAX_FAN_OUT_BITS);
        for part in crate::gossip::parts(prefix, bits as u8) {
            let relays = relays(context.book.roster(), context.network, &self.fact, part, 0);
            self.tell(context, &relays, Some(part.depth()));
            if relays.iter().any(|seat| seat.key == context.key) {
                self.relay(context, part);
            }
        }
    }
}

impl Spread {
    /// Takes a fact that this node has just adopted on `certificate`.
    pub fn certified(&mut self, context: &mut Context, fact: Fact, certificate: Certificate) {
        if self.recent.len() == MAX_RECENT {
            self.recent.pop_front();
        }
        let recent = Recent { fact, certificate, relayed: 0 };
        recent.start(context);
        self.recent.push_back(recent);
    }

    pub fn receive(&mut self, context: &mut Context, news: News) {
        if let Some(news) = self.try_news(context, news) {
            let from_same = self.parked.iter().filter(|(_, other)| other.from.key == news.from.key);
            if self.parked.len() < MAX_PARKED && from_same.count() < MAX_PARKED / 8 {
                self.parked.push_back((context.now + PARKED_FOR, news));
            }
        }
    }

    /// Gives `news` back if it may be true but proves nothing yet.
    fn try_news(&mut self, context: &mut Context, news: News) -> Option<News> {
        if context.book.lacks(&news.fact) {
            match judge(context, &news.fact, &news.certificate) {
                Verdict::Valid => context.book.adopt(news.fact, &news.certificate),
                Verdict::Forged => return None,
                Verdict::Unproven => return Some(news),
            }
            self.certified(context, news.fact, news.certificate);
        }
        let depth = news.relay.filter(|depth| (1..64).contains(depth))?;
        let prefix = Prefix::of(context.seat()?.position, depth);
        let recent = self.recent.iter_mut().rfind(|recent| recent.fact == news.fact)?;
        // The sender's roster may differ a little, but a liar must not make everyone a relay.
        let is_relay = || {
            relays(context.book.roster(), context.network, &news.fact, prefix, 2)
                .iter()
                .any(|seat| seat.key == context.key)
        };
        if recent.relayed & 1 << depth == 0 && is_relay() {
            recent.relayed |= 1 << depth;
            recent.relay(context, prefix);
        }
        None
    }

    /// Sends `peer` the certificates that this node still has for facts under `prefix`.
    pub fn retell(&self, context: &mut Context, peer: Peer, prefix: Prefix) {
        let is_wanted = |recent: &&Recent| {
            prefix.contains(recent.fact.position()) && context.book.holds(&recent.fact)
        };
        let newest: Vec<_> = self.recent.iter().rev().filter(is_wanted).take(4).collect();
        for Recent { fact, certificate, .. } in newest.into_iter().rev() {
            let (fact, certificate) = (*fact, certificate.clone());
            context.send(peer, &Message::News { fact, certificate, relay: None });
        }
    }

    pub fn roster_changed(&mut self, context: &mut Context) {
        for (end, news) in std::mem::take(&mut self.parked) {
            let news = self.try_news(context, news);
            self.parked.extend(news.map(|news| (end, news)));
        }
    }

    /// The next parked news that has waited in vain.
    pub fn pop_unproven(&mut self, now: Time) -> Option<News> {
        self.parked.pop_front_if(|(end, _)| now >= *end).map(|(_, news)| news)
    }

    pub fn next_deadline(&self) -> Option<Time> {
        self.parked.front().map(|(end, _)| *end)
    }
}
