//! Faults of the network. Most touch only some kinds of message: a plain partition stops roster
//! changes along with everything else, and so hides the schedules that matter.

use std::collections::BTreeSet;
use std::time::Duration;

use rand::RngExt;
use rand::seq::IndexedRandom;
use thistle_membership::wire;
use thistle_protocol::{Message, Reply, handover, replication};
use thistle_world::{Envelope, Filter, Id, Links, Verdict};

use crate::trial::Trial;

/// More than this many at once, and nothing gets through.
const MAX_FILTERS: usize = 4;

/// A set of kinds of message.
#[derive(Clone, Copy, Debug)]
pub struct Kinds(u8);

impl Kinds {
    const CLIENTS: u8 = 1;
    const VOUCHES: u8 = 2;
    const FACTS: u8 = 4;
    const QUESTIONS: u8 = 8;
    const REPORTS: u8 = 16;
    const RECORDS: u8 = 32;

    /// All by which a spend can spread among nodes.
    pub const SPREADING: Self = Self(Self::RECORDS);

    pub fn contains(self, message: &Message) -> bool {
        let kind = match message {
            Message::Reply { body: Reply::State(_), .. } => Self::VOUCHES,
            Message::Request { .. } | Message::Reply { .. } => Self::CLIENTS,
            Message::Membership(_) | Message::Reach(_) => Self::FACTS,
            Message::Handover(handover::Message::Ask(_))
            | Message::Replication(replication::Message::Query(..)) => Self::QUESTIONS,
            Message::Handover(_) => Self::REPORTS,
            Message::Replication(_)
            | Message::Notice(_)
            | Message::Stalls(_)
            | Message::Stream(_)
            | Message::Unknown(_) => Self::RECORDS,
        };
        self.0 & kind != 0
    }
}

/// Whether `message` shows that its sender is alive, and nothing else.
fn is_heartbeat(message: &Message) -> bool {
    let Message::Membership(bytes) = message else { return matches!(message, Message::Reach(_)) };
    matches!(wire::Message::decode(bytes), Some(wire::Message::Pong { .. }))
}

impl Trial {
    /// Some nodes: a few, or about half.
    pub fn some_nodes(&mut self) -> Vec<Id> {
        let nodes = self.world.nodes();
        let most = if self.random.random_bool(0.6) {
            self.shape.quorum.witnesses()
        } else {
            nodes.len() * 2 / 3
        };
        let count = self.random.random_range(1..=most);
        nodes.sample(&mut self.random, count).copied().collect()
    }

    /// Cuts some nodes, and some clients with them, off from the rest: both ways or one.
    pub fn partition(&mut self) {
        let mut side = self.some_nodes();
        side.extend(self.world.clients().into_iter().filter(|_| self.random.random_bool(0.3)));
        self.obstruct(side.into_iter().collect(), Kinds(u8::MAX));
    }

    /// Keeps roster changes from some nodes, which go on serving in the old groups.
    pub fn blindfold(&mut self) {
        let side = self.some_nodes().into_iter().collect::<BTreeSet<_>>();
        self.world.trace(format_args!("blindfold {side:?}"));
        let kinds =
            Kinds(Kinds::FACTS | if self.random.random_bool(0.5) { Kinds::QUESTIONS } else { 0 });
        self.add_filter(move |envelope| {
            let is_stopped = side.contains(&envelope.to) && kinds.contains(&envelope.message);
            if is_stopped && !is_heartbeat(&envelope.message) {
                Verdict::Drop
            } else {
                Verdict::Pass
            }
        });
    }

    /// Obstructs some kinds of message between some nodes and the rest.
    pub fn sieve(&mut self) {
        let (side, kinds) = (self.some_nodes(), Kinds(self.random.random()));
        self.obstruct(side.into_iter().collect(), kinds);
    }

    fn obstruct(&mut self, side: BTreeSet<Id>, kinds: Kinds) {
        let (inward, outward) =
            [(true, true), (true, false), (false, true)][self.random.random_range(0..3)];
        let delay = Verdict::Delay(self.moment(self.shape.lull));
        let verdict =
            [Verdict::Drop, Verdict::Drop, Verdict::Hold, delay][self.random.random_range(0..4)];
        self.world.trace(format_args!(
            "{verdict:?} {kinds:?} at {side:?}, inward {inward}, outward {outward}"
        ));
        self.add_filter(move |envelope| {
            let crosses = match (side.contains(&envelope.from), side.contains(&envelope.to)) {
                (false, true) => inward,
                (true, false) => outward,
                _ => false,
            };
            if crosses && kinds.contains(&envelope.message) { verdict } else { Verdict::Pass }
        });
    }

    /// Adds a filter that the storm will lift at some time.
    pub fn add_filter(&mut self, judge: impl FnMut(&Envelope) -> Verdict + 'static) -> Filter {
        if self.filters.len() == MAX_FILTERS {
            self.lift_one();
        }
        let filter = self.world.filter(judge);
        self.world.trace(format_args!("as {filter:?}"));
        self.filters.push(filter);
        filter
    }

    pub fn lift_one(&mut self) {
        if !self.filters.is_empty() {
            let index = self.random.random_range(0..self.filters.len());
            self.lift(self.filters[index]);
        }
    }

    pub fn lift(&mut self, filter: Filter) {
        self.filters.retain(|other| *other != filter);
        self.world.lift(filter);
    }

    /// Makes every link worse, or good again.
    pub fn change_links(&mut self) {
        let calm = self.shape.links;
        let rough = Links {
            jitter: self.moment(Duration::from_millis(300)),
            loss: self.random.random_range(0.0..0.3),
            duplication: self.random.random_range(0.0..0.2),
            ..calm
        };
        self.world.set_links(if self.random.random_bool(0.5) { rough } else { calm });
    }

    /// Ends every fault of the network.
    pub fn clear_sky(&mut self) {
        while !self.filters.is_empty() {
            self.lift_one();
        }
        self.world.set_links(self.shape.links);
    }
}
