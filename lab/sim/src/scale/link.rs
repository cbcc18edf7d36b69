//! The links of the machines that a fleet's nodes share. Each carries so many datagrams a second
//! each way, and has a queue of one second. Wallets are elsewhere, on links without a limit.
//!
//! A machine has nodes in every district. So each district only counts what it offers, and between
//! short steps [`Links::settle`] works out the queues, whose delays and losses hold for the next step.

use std::cell::RefCell;
use std::collections::{BTreeMap, HashMap};
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use thistle_crypto::PublicKey;
use thistle_membership::wire::{self, Need};
use thistle_protocol::{Message, Reply, Request};
use thistle_world::{Country, Envelope, Id, Verdict, World};

use super::town::Town;

const LONGEST_QUEUE_S: f64 = 1.0;
/// The transport's room for messages.
const DATAGRAM_BYTES: usize = 1132;

/// The number of each node's machine.
pub type Machines = Arc<HashMap<PublicKey, usize>>;

#[derive(Clone, Copy, Default)]
struct Queue {
    delay_s: f64,
    /// The share of datagrams that find it full.
    loss: f64,
}

/// Datagrams that were sent.
#[derive(Default)]
pub struct Tally {
    /// By the kind of their first message.
    pub by_kind: BTreeMap<&'static str, u64>,
    pub lost: u64,
}

/// One district's end of all the links. Machine `m` sends through queue `2m`, and receives through the next.
pub struct Port {
    machines: Machines,
    queues: Vec<Queue>,
    offered: Vec<u64>,
    tally: Tally,
    random: ChaCha8Rng,
    /// What one sender has for one receiver in one turn shares datagrams, and their fate.
    turn: Option<(Id, Duration)>,
    open: BTreeMap<PublicKey, (usize, Verdict)>,
}

pub struct Links {
    queues: Vec<Queue>,
    /// Since it was last taken.
    pub tally: Tally,
}

impl Links {
    /// Passes all that `country` sends from now on through the links of `count` machines.
    pub fn lay(country: &mut Country<Town>, machines: Machines, count: usize) -> Self {
        country.each(move |world: &mut World, town| {
            let port = Rc::new(RefCell::new(Port {
                machines: machines.clone(),
                queues: vec![Queue::default(); 2 * count],
                offered: vec![0; 2 * count],
                tally: Tally::default(),
                random: ChaCha8Rng::seed_from_u64(town.random.random()),
                turn: None,
                open: BTreeMap::new(),
            }));
            town.port = Some((port.clone(), world.filter(move |it| port.borrow_mut().carry(it))));
        });
        Self { queues: vec![Queue::default(); 2 * count], tally: Tally::default() }
    }

    /// Ends a step of this length, in which each link could carry `per_s` datagrams a second.
    pub fn settle(&mut self, country: &mut Country<Town>, step: Duration, per_s: f64) {
        let mut offered = vec![0; self.queues.len()];
        let take = |port: &mut Port| {
            let empty = vec![0; port.offered.len()];
            (std::mem::replace(&mut port.offered, empty), std::mem::take(&mut port.tally))
        };
        for (counts, tally) in Self::at_ports(country, take) {
            offered.iter_mut().zip(counts).for_each(|(total, count)| *total += count);
            self.tally.lost += tally.lost;
            for (kind, count) in tally.by_kind {
                *self.tally.by_kind.entry(kind).or_default() += count;
            }
        }
        for (queue, offered) in self.queues.iter_mut().zip(offered) {
            let work_s = offered as f64 / per_s;
            let delay_s = queue.delay_s + work_s - step.as_secs_f64();
            let excess_s = (delay_s - LONGEST_QUEUE_S).max(0.0);
            queue.loss = if excess_s > 0.0 { (excess_s / work_s).min(1.0) } else { 0.0 };
            queue.delay_s = delay_s.clamp(0.0, LONGEST_QUEUE_S);
        }
        let queues = self.queues.clone();
        Self::at_ports(country, move |port| port.queues.clone_from(&queues));
    }

    /// How many machines have a full queue.
    pub fn full(&self) -> usize {
        self.queues.chunks(2).filter(|pair| pair.iter().any(|queue| queue.loss > 0.0)).count()
    }

    pub fn remove(self, country: &mut Country<Town>) {
        country.each(|world, town| town.port.take().map(|(_, filter)| world.lift(filter)));
    }

    fn at_ports<T: Send + 'static>(
        country: &mut Country<Town>,
        visit: impl Fn(&mut Port) -> T + Send + Sync + 'static,
    ) -> Vec<T> {
        country.each(move |_, town| {
            visit(&mut town.port.as_ref().expect("the links are laid").0.borrow_mut())
        })
    }
}

impl Port {
    fn carry(&mut self, envelope: &Envelope) -> Verdict {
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
        let out = self.machines.get(&envelope.sender.key).map(|machine| 2 * machine);
        let into = self.machines.get(&envelope.receiver.key).map(|machine| 2 * machine + 1);
        let kind = kind(&envelope.message, out.is_none());
        *self.tally.by_kind.entry(kind).or_default() += datagrams as u64;
        let mut delay_s = 0.0;
        for queue in out.into_iter().chain(into) {
            self.offered[queue] += datagrams as u64;
            delay_s += self.queues[queue].delay_s;
            if self.random.random_bool(self.queues[queue].loss) {
                self.tally.lost += datagrams as u64;
                *verdict = Verdict::Drop;
                return *verdict;
            }
        }
        *verdict = Verdict::Delay(Duration::from_micros((delay_s * 1e6) as u64));
        *verdict
    }
}

pub fn kind(message: &Message, is_from_wallet: bool) -> &'static str {
    match message {
        Message::Request { body: Request::Locate(_), .. } => "lookups",
        Message::Reply { body: Reply::Zone(_), .. } => "zones",
        Message::Request { .. } if is_from_wallet => "wallet_requests",
        Message::Request { .. } | Message::Reply { body: Reply::State(_), .. } => "checks",
        Message::Reply { .. } => "wallet_replies",
        Message::Reach(_) => "pings",
        Message::Replication(_) => "copying",
        Message::Handover(_) | Message::Notice(_) => "hearings",
        Message::Stalls(_) => "stalls",
        Message::Membership(bytes) => wire::Message::decode(bytes).map_or("junk", membership_kind),
        Message::Stream(_) | Message::Unknown(_) => "junk",
    }
}

fn membership_kind(message: wire::Message) -> &'static str {
    use wire::Message::*;
    match message {
        News { relay: Some(_), .. } => "relays",
        News { certificate, .. } if certificate.is_empty() => "bare_facts",
        News { .. } => "certificates",
        Bulletin { .. } => "bulletins",
        Batch { .. } => "batches",
        Compare { need: Need::Urgent | Need::Mutual, .. } | Prove(_) => "urgent_comparisons",
        Compare { .. } | Parts { .. } | Facts(_) | Listed { .. } | Seek(_) | SeekOwn | Found(_) => {
            "comparisons"
        }
        Pong { .. } | Silent { .. } | Switched { .. } => "pings",
        Ask { .. } | Holds { .. } => "inquiries",
        AskMembers(_) | Members(_) => "polls",
        Stamp(_) | Recall { .. } | Recalled { .. } => "stamps",
        _ => "juries",
    }
}
