//! What every part of membership works with: the book, the clock, randomness and the outbox.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::time::Duration;

use rand::seq::IndexedRandom;
use rand_chacha::ChaCha8Rng;
use thistle_crypto::{PublicKey, SecretKey};
use thistle_money::NetworkId;
use thistle_overlay::{Peer, Position, Quorum, Seat};
use thistle_protocol::{Level, Time, reach};

use crate::adopting::pending::{Entry, Pending};
use crate::adopting::surroundings::Surroundings;
use crate::causes::{Causes, Origin};
use crate::liveness::watch::GRACE_TICKS;
use crate::message::Message;
use crate::roster::book::Book;
use crate::roster::fact::{Certificate, Fact, Vouch};
use crate::voting::bans::Bans;
use crate::{Action, Commons};

/// A pending fact is dropped after this long. Comparisons find it again, if anyone has adopted it.
const PENDING_TICKS: u32 = 2 * GRACE_TICKS;

pub struct Context {
    pub network: NetworkId,
    pub secret: SecretKey,
    pub key: PublicKey,
    /// Where this node claims to be. The roster may say otherwise.
    pub address: SocketAddr,
    /// Random, and names this start of the process.
    pub run: u64,
    /// The fixed seeds, the operator's contacts and the named seeds. Each list is trusted as one group.
    pub contacts: [Vec<Peer>; 3],
    /// Where a majority of the group was last heard, or else `f+1`. It may be the only one that can prove anything.
    pub company: Option<Position>,
    /// As of the last time that anything was settled.
    pub level: Level,
    pub book: Book,
    pub pending: Pending,
    pub bans: Bans,
    pub commons: Commons,
    pub now: Time,
    /// The time between two rounds of periodic work.
    pub tick: Duration,
    /// See [`crate::Config::small_fleet`].
    pub small_fleet: usize,
    pub random: ChaCha8Rng,
    pub actions: VecDeque<Action>,
    pub causes: Causes,
}

impl Context {
    pub fn quorum(&self) -> Quorum {
        self.book.quorum()
    }

    pub fn is_small_fleet(&self) -> bool {
        self.book.roster().live().len() <= self.small_fleet
    }

    /// In a large fleet, a prefix with up to this many members is told directly.
    pub fn leaf_members(&self) -> usize {
        (self.small_fleet / 4).max(self.quorum().size())
    }

    /// This node's seat.
    pub fn seat(&self) -> Option<Seat> {
        self.book.roster().get(&self.key).copied()
    }

    /// For how much longer `key` may take no incarnation.
    pub fn ban_of(&self, key: &PublicKey) -> Option<Duration> {
        self.bans.left(self.now, self.book.roster(), key)
    }

    /// Whether this node is not where `own` says.
    pub fn has_moved(&self, own: &Seat) -> bool {
        self.address != own.address
    }

    /// Whether `fact` is adopted, or proven and pending.
    pub fn knows(&self, fact: &Fact) -> bool {
        self.book.holds(fact) || self.pending.at(fact.position()) == Some(*fact)
    }

    /// Whether it knows neither `fact` nor a later one.
    pub fn is_news(&self, fact: &Fact) -> bool {
        self.book.lacks(fact)
            && self.pending.at(fact.position()).is_none_or(|known| fact.supersedes(&known))
    }

    /// Whether `fact` is news, or is pending and nobody has named its surroundings.
    pub fn lacks_surroundings(&self, fact: &Fact) -> bool {
        self.is_news(fact) || self.pending.is_unplaced(fact)
    }

    pub fn surroundings(&self, fact: &Fact) -> Surroundings {
        Surroundings::of(self.book.roster(), fact.position())
    }

    pub fn vouch(&self, fact: &Fact) -> Vouch {
        Vouch::new(&self.secret, self.network, fact, self.book.roster())
    }

    /// Takes a proven fact, for which those who proved it have named the surroundings `among`. If this
    /// node has [others](Self::surroundings) the fact is pending, unless it changes no group.
    pub fn learn(
        &mut self,
        fact: Fact,
        certificate: &Certificate,
        among: Surroundings,
        origin: Origin,
    ) {
        let roster = self.book.roster();
        let was_live = roster.resident_at(fact.position()).is_some_and(|it| it.stage.is_live());
        if was_live == fact.seat.stage.is_live() || among == self.surroundings(&fact) {
            self.causes.count(&["adopted", origin.name()]);
            self.book.adopt(fact, certificate);
            self.pending.follow(&self.book, fact.position());
        } else {
            self.put_off(fact, certificate.clone(), true, origin);
            self.pending.place(&fact, among);
        }
    }

    /// Takes a departure on the word of a group that only pending facts make.
    pub fn presume(&mut self, fact: Fact) {
        self.put_off(fact, Certificate::new(), false, Origin::Rumour);
    }

    fn put_off(&mut self, fact: Fact, certificate: Certificate, is_proven: bool, origin: Origin) {
        if self.is_news(&fact) {
            let (since, among) = (self.now, Surroundings::UNKNOWN);
            self.causes.count(&["pending", origin.name()]);
            self.pending.add(Entry { fact, certificate, among, is_proven, origin, since });
        }
    }

    /// Drops what has been pending for too long.
    pub fn expire_pending(&mut self) {
        self.pending.expire(self.now, self.tick * PENDING_TICKS);
    }

    pub fn send(&mut self, to: Peer, message: &Message) {
        self.send_each([to], message);
    }

    /// Sends to all of `peers` but this node itself.
    pub fn send_each(&mut self, peers: impl IntoIterator<Item = Peer>, message: &Message) {
        let bytes = message.encode();
        let others = peers.into_iter().filter(|peer| peer.key != self.key);
        self.actions.extend(others.map(|peer| Action::Send(peer, bytes.clone())));
    }

    pub fn send_aside(&mut self, to: Peer, message: reach::Message) {
        if to.key != self.key {
            self.actions.push_back(Action::SendAside(to, message));
        }
    }

    pub fn send_seats(&mut self, seats: &[Seat], message: &Message) {
        self.send_each(seats.iter().map(Seat::peer), message);
    }

    /// The same, for what is not worth waking them for.
    pub fn send_seats_quietly(&mut self, seats: &[Seat], message: &Message) {
        let bytes = message.encode();
        let others = seats.iter().filter(|seat| seat.key != self.key);
        self.actions.extend(others.map(|seat| Action::SendQuietly(seat.peer(), bytes.clone())));
    }

    pub fn any_of(&mut self, seats: &[Seat]) -> Option<Peer> {
        seats.choose(&mut self.random).map(Seat::peer)
    }

    pub fn any_contact(&mut self) -> Option<Peer> {
        self.contacts.concat().choose(&mut self.random).copied()
    }

    /// A contact from each list, since a whole list may have gone.
    pub fn one_of_each_list(&mut self) -> Vec<Peer> {
        self.contacts.iter().filter_map(|list| list.choose(&mut self.random)).copied().collect()
    }

    pub fn any_member(&mut self) -> Option<Peer> {
        self.book.roster().live().choose(&mut self.random).map(Seat::peer)
    }
}
