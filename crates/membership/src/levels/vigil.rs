//! The wait of a node on a store of release 0.4.0 or earlier, until the fleet has been upgraded.
//!
//! Those releases evict whoever speaks another wire version, so their nodes must all stop together.
//! Until enough have come back, a node only trades pings, and its operator can go back.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use rand::seq::IndexedRandom;
use serde::{Deserialize, Serialize};
use thistle_crypto::PublicKey;
use thistle_overlay::{Peer, Position, Roster, Seat};
use thistle_protocol::reach::{self, Reason};
use thistle_protocol::{Fatal, Level, Machine, Message, Time};

use super::Announcement;
use crate::addresses::knocks;
use crate::context::Context;
use crate::message;

/// It is drawn once, since any share of the fleet would pass one of enough samples. If half have come,
/// one node in 20 million draws two thirds.
const SAMPLE: usize = 256;
const PINGS_PER_ROUND: usize = 64;
const MOST_LEADS: usize = 8;
const ROUND: Duration = Duration::from_secs(1);
/// Over two pings of each. One that has gone back then counts no more.
const ANSWER_LASTS: Duration = Duration::from_secs(10);

const _: () = assert!(
    2 * SAMPLE.div_ceil(PINGS_PER_ROUND) as u128 * ROUND.as_millis() < ANSWER_LASTS.as_millis()
);

/// How many members have been upgraded, as far as a waiting node can tell.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Muster {
    /// How many it asks: all, or a sample of a large fleet.
    pub asked: usize,
    /// Those that answer, waiting or not. It may be one of them itself.
    pub upgraded: usize,
    /// How many must.
    pub needed: usize,
}

/// Stands in for a node while it waits. It has no store.
pub struct Vigil {
    own: Peer,
    announcement: Announcement,
    /// The members alone.
    roster: Roster,
    /// Each list counts as one group.
    contacts: [Vec<Peer>; 3],
    /// The next to be pinged come first.
    sample: VecDeque<Peer>,
    /// When each last answered, and whether it had started.
    answers: BTreeMap<PublicKey, (Time, bool)>,
    /// Members that have started, whose groups have been asked in this round.
    leads: Vec<Position>,
    /// It has heard enough, which it does not forget.
    is_over: bool,
    due: Time,
    outbox: VecDeque<(Peer, Message)>,
}

impl Vigil {
    pub(crate) fn new(context: &mut Context, highest: Level) -> Self {
        let live = context.book.roster().live();
        Self {
            own: Peer { key: context.key, address: context.address },
            announcement: Announcement { highest, ..Announcement::at(Level::NONE) },
            roster: Roster::new(context.quorum(), live.iter().copied()),
            contacts: context.contacts.clone(),
            sample: live.sample(&mut context.random, SAMPLE).map(Seat::peer).collect(),
            answers: BTreeMap::new(),
            leads: Vec::new(),
            is_over: false,
            due: context.now,
            outbox: VecDeque::new(),
        }
    }

    pub(crate) fn follow(&mut self, context: &Context) {
        self.contacts.clone_from(&context.contacts);
    }

    /// The count so far.
    pub fn muster(&self) -> Muster {
        let answers =
            |peer: &&Peer| peer.key == self.own.key || self.answers.contains_key(&peer.key);
        let (asked, upgraded) = (self.sample.len(), self.sample.iter().filter(answers).count());
        Muster { asked, upgraded, needed: (2 * asked).div_ceil(3) }
    }

    /// Whether two thirds of the members have come, or an honest node has started.
    pub fn is_over(&self) -> bool {
        self.is_over
    }

    fn has_heard_enough(&self) -> bool {
        let has_started = |key: &PublicKey| self.answers.get(key).is_some_and(|it| it.1);
        let in_list = |list: &Vec<Peer>| list.iter().filter(|it| has_started(&it.key)).count();
        let in_group = self.leads.iter().map(|it| self.roster.group(*it).count(has_started));
        let mut started = self.contacts.iter().map(in_list).chain(in_group);
        let Muster { upgraded, needed, .. } = self.muster();
        upgraded >= needed || started.any(|count| count >= self.roster.quorum().witnesses())
    }

    fn ping(&mut self, peers: impl IntoIterator<Item = Peer>) {
        let reason = Reason::Check { nonce: 0, reply_to: self.own.address };
        for peer in peers.into_iter().filter(|peer| peer.key != self.own.key) {
            let knock = reach::Message::Knock { address: peer.address, reason };
            self.outbox.push_back((peer, Message::Reach(knock)));
        }
    }

    fn hear(&mut self, now: Time, from: PublicKey, has_started: bool) {
        let position = self.roster.get(&from).map(|seat| seat.position);
        if position.is_some() || self.contacts.iter().flatten().any(|peer| peer.key == from) {
            self.answers.insert(from, (now, has_started));
        }
        if let Some(position) = position.filter(|_| has_started && self.leads.len() < MOST_LEADS)
            && !self.leads.contains(&position)
        {
            self.leads.push(position);
            self.ping(self.roster.group(position).members().iter().map(Seat::peer));
        }
    }
}

impl Machine for Vigil {
    fn handle(&mut self, now: Time, from: Peer, message: Message) {
        match message {
            // One that was evicted before this node stopped gets no answer. Nodes that stop one by one
            // thus never add up to a start, while the earlier release goes on without them.
            Message::Reach(reach::Message::Knock {
                reason: Reason::Check { nonce, reply_to },
                ..
            }) => {
                let is_there =
                    |seat: &Seat| seat.address == reply_to || knocks::may_name(from, reply_to);
                if self.roster.get(&from.key).is_some_and(is_there) {
                    let pong = message::Message::Pong { nonce, levels: self.announcement };
                    let knocker = Peer { address: reply_to, ..from };
                    self.outbox.push_back((knocker, Message::Membership(pong.encode())));
                }
            }
            Message::Membership(bytes) => {
                if let Some(message::Message::Pong { levels, .. }) =
                    message::Message::decode(&bytes)
                {
                    self.hear(now, from.key, levels.active > Level::NONE);
                }
            }
            _ => {}
        }
    }

    fn advance(&mut self, now: Time) {
        self.answers.retain(|_, (at, _)| now - *at < ANSWER_LASTS);
        self.is_over |= self.has_heard_enough();
        if now >= self.due {
            (self.due, self.leads) = (now + ROUND, Vec::new());
            let count = PINGS_PER_ROUND.min(self.sample.len());
            let mut peers = Vec::from_iter(self.sample.iter().take(count).copied());
            self.sample.rotate_left(count);
            peers.extend(self.contacts.concat());
            self.ping(peers);
        }
    }

    fn poll_transmit(&mut self) -> Option<(Peer, Message)> {
        self.outbox.pop_front()
    }

    fn commit(&mut self) -> Result<(), Fatal> {
        Ok(())
    }

    fn next_deadline(&self) -> Option<Time> {
        Some(self.due)
    }

    fn trusts(&self, peer: &Peer) -> bool {
        self.roster.get(&peer.key).is_some_and(|seat| seat.address == peer.address)
    }
}
