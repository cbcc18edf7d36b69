//! The wait of a node on a store of release 0.4.0 or earlier, until the fleet has been upgraded.
//!
//! Those releases evict whoever speaks another wire version, so their nodes must all stop together.
//! Until enough have come back, a node only trades pings, and its operator can go back.

use std::collections::{BTreeMap, VecDeque};
use std::net::{Ipv4Addr, SocketAddr};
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
/// How long the answers to one roll call may take.
const ROLL_CALL_LASTS: Duration = Duration::from_secs(3);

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

/// Those who answer both before and after one moment were all there at that moment.
struct RollCall {
    began: Time,
    /// Those who had answered before, and whether each has since.
    again: BTreeMap<PublicKey, bool>,
}

/// Stands in for a node while it waits. It has no store.
pub struct Vigil {
    own: Peer,
    run: u64,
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
    roll_call: Option<RollCall>,
    /// The number of roll calls so far, which each answer repeats.
    nonce: u64,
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
            run: context.run,
            announcement: Announcement { highest, ..Announcement::at(Level::NONE) },
            roster: Roster::new(context.quorum(), live.iter().copied()),
            contacts: context.contacts.clone(),
            sample: live.sample(&mut context.random, SAMPLE).map(Seat::peer).collect(),
            answers: BTreeMap::new(),
            leads: Vec::new(),
            roll_call: None,
            nonce: 0,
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
        self.count(|key| self.answers.contains_key(key))
    }

    fn count(&self, is_there: impl Fn(&PublicKey) -> bool) -> Muster {
        let answers = |peer: &&Peer| peer.key == self.own.key || is_there(&peer.key);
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
        let is_still_there = |key: &PublicKey| {
            has_started(key)
                || self.roll_call.as_ref().is_some_and(|it| it.again.get(key) == Some(&true))
        };
        let Muster { upgraded, needed, .. } = self.count(is_still_there);
        upgraded >= needed || started.any(|count| count >= self.roster.quorum().witnesses())
    }

    /// Some of those who make the count enough may have gone back since they answered.
    fn call_roll(&mut self, now: Time) {
        self.roll_call.take_if(|it| now - it.began >= ROLL_CALL_LASTS);
        let Muster { upgraded, needed, .. } = self.muster();
        if upgraded >= needed && self.roll_call.is_none() {
            let again = self.answers.keys().map(|key| (*key, false)).collect();
            (self.roll_call, self.nonce) = (Some(RollCall { began: now, again }), self.nonce + 1);
            let answered = self.sample.iter().filter(|it| self.answers.contains_key(&it.key));
            self.ping(Vec::from_iter(answered.copied()));
        }
    }

    /// Also asks each where it sees this node, whose address may have changed while it was stopped.
    fn ping(&mut self, peers: impl IntoIterator<Item = Peer>) {
        // No node knocks at this address.
        let ask = reach::Message::Ask { run: self.run, address: (Ipv4Addr::UNSPECIFIED, 0).into() };
        let own = self.own;
        for peer in peers.into_iter().filter(|peer| peer.key != own.key) {
            self.knock(peer, own.address);
            self.outbox.push_back((peer, Message::Reach(ask)));
        }
    }

    fn knock(&mut self, peer: Peer, reply_to: SocketAddr) {
        let reason = Reason::Check { nonce: self.nonce, reply_to };
        let knock = reach::Message::Knock { address: peer.address, reason };
        self.outbox.push_back((peer, Message::Reach(knock)));
    }

    fn knows(&self, key: &PublicKey) -> bool {
        self.roster.get(key).is_some() || self.contacts.iter().flatten().any(|it| it.key == *key)
    }

    fn hear(&mut self, now: Time, from: PublicKey, has_started: bool) {
        let position = self.roster.get(&from).map(|seat| seat.position);
        if self.knows(&from) {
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
            Message::Reach(reach::Message::Ask { run, .. }) => {
                let Some(seat) = self.roster.get(&from.key) else { return };
                if seat.address != from.address {
                    self.knock(from, self.own.address);
                }
                let seen = reach::Message::Seen { run, address: from.address };
                self.outbox.push_back((from, Message::Reach(seen)));
            }
            // A liar misdirects only its own answer. A router may keep the port, or change it.
            Message::Reach(reach::Message::Seen { run, address })
                if run == self.run && address != self.own.address && self.knows(&from.key) =>
            {
                self.knock(from, address);
                let forwarded = SocketAddr::new(address.ip(), self.own.address.port());
                if ![address, self.own.address].contains(&forwarded) {
                    self.knock(from, forwarded);
                }
            }
            Message::Membership(bytes) => {
                if let Some(message::Message::Pong { nonce, levels }) =
                    message::Message::decode(&bytes)
                {
                    let roll_call = self.roll_call.as_mut().filter(|_| nonce == self.nonce);
                    if let Some(again) = roll_call.and_then(|it| it.again.get_mut(&from.key)) {
                        *again = true;
                    }
                    self.hear(now, from.key, levels.active > Level::NONE);
                }
            }
            _ => {}
        }
    }

    fn advance(&mut self, now: Time) {
        self.answers.retain(|_, (at, _)| now - *at < ANSWER_LASTS);
        self.is_over |= self.has_heard_enough();
        self.call_roll(now);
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
