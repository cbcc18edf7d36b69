//! Messages, bytes and CPU time, by what they are for.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use serde::Serialize;
use thistle_protocol::{Message, Reply, Request};
use thistle_world::{Country, Id, Verdict, World};

use super::link;
use super::town::Town;

const PURPOSES: [&str; 5] = ["lookups", "requests", "replication", "handover", "membership"];

/// Messages that were sent.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize)]
pub struct Sent {
    /// How many.
    pub messages: f64,
    /// Their encoded size.
    pub bytes: f64,
}

/// What something cost.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Costs {
    /// For every purpose.
    #[serde(flatten)]
    pub sent: Sent,
    /// Of nodes, wallets and the simulator.
    pub cpu_us: f64,
    /// `requests` includes their replies.
    pub by_purpose: BTreeMap<&'static str, Sent>,
}

/// What one district has sent.
#[derive(Default)]
pub struct Counts {
    by_purpose: [Sent; PURPOSES.len()],
    /// Since the last [`busiest_node_bytes`].
    bytes_by_sender: BTreeMap<Id, u64>,
    /// Since the last [`membership_messages`].
    membership: BTreeMap<&'static str, u64>,
}

/// Counts all that `world` sends from now on.
pub fn count(world: &mut World) -> Rc<RefCell<Counts>> {
    let counts = Rc::<RefCell<Counts>>::default();
    let counted = counts.clone();
    world.filter(move |envelope| {
        let purpose = match &envelope.message {
            Message::Request { body: Request::Locate(_), .. }
            | Message::Reply { body: Reply::Zone(_), .. } => 0,
            Message::Replication(_) => 2,
            Message::Handover(_) => 3,
            Message::Membership(_) | Message::Reach(_) => 4,
            _ => 1,
        };
        let bytes = borsh::object_length(&envelope.message).unwrap_or_default();
        let counts = &mut *counted.borrow_mut();
        counts.by_purpose[purpose].messages += 1.0;
        counts.by_purpose[purpose].bytes += bytes as f64;
        *counts.bytes_by_sender.entry(envelope.from).or_default() += bytes as u64;
        if PURPOSES[purpose] == "membership" {
            *counts.membership.entry(link::kind(&envelope.message, false)).or_default() += 1;
        }
        Verdict::Pass
    });
    counts
}

/// The most bytes that one honest node has sent since this was last called.
pub fn busiest_node_bytes(country: &mut Country<Town>) -> u64 {
    let most = country.each(|world, town| {
        let mut senders = std::mem::take(&mut town.counts.borrow_mut().bytes_by_sender);
        senders.retain(|id, _| *id != town.client && !world.is_lying(*id));
        senders.into_values().max()
    });
    most.into_iter().flatten().max().unwrap_or_default()
}

/// The membership messages by kind since this was last called.
pub fn membership_messages(country: &mut Country<Town>) -> BTreeMap<&'static str, u64> {
    let of_towns = country.each(|_, town| std::mem::take(&mut town.counts.borrow_mut().membership));
    let mut all = BTreeMap::new();
    for (kind, count) in of_towns.into_iter().flatten() {
        *all.entry(kind).or_default() += count;
    }
    all
}

impl Costs {
    fn so_far(country: &mut Country<Town>) -> Self {
        let cpu_us = country.cpu_time().as_micros() as f64;
        let mut costs = Self { cpu_us, ..Self::default() };
        for counts in country.each(|_, town| town.counts.borrow().by_purpose) {
            for (purpose, sent) in PURPOSES.into_iter().zip(counts) {
                for total in [&mut costs.sent, costs.by_purpose.entry(purpose).or_default()] {
                    total.messages += sent.messages;
                    total.bytes += sent.bytes;
                }
            }
        }
        costs
    }

    /// Applies `join` to each figure and its like in `other`.
    fn zip(&self, other: &Self, join: impl Fn(f64, f64) -> f64) -> Self {
        let sent = |one: &Sent, other: &Sent| Sent {
            messages: join(one.messages, other.messages),
            bytes: join(one.bytes, other.bytes),
        };
        let purposes = self.by_purpose.iter().zip(other.by_purpose.values());
        Self {
            sent: sent(&self.sent, &other.sent),
            cpu_us: join(self.cpu_us, other.cpu_us),
            by_purpose: purposes.map(|((name, one), other)| (*name, sent(one, other))).collect(),
        }
    }

    pub(super) fn less(&self, other: &Self) -> Self {
        self.zip(other, |one, other| one - other)
    }

    pub(super) fn divided(&self, divisor: f64) -> Self {
        self.zip(self, |figure, _| figure / divisor)
    }

    pub(super) fn rounded(&self) -> Self {
        self.zip(self, |figure, _| (figure * 100.0).round() / 100.0)
    }
}

/// The costs up to the last reading, and its time.
pub struct Meter(Costs, Duration);

impl Meter {
    pub fn start(country: &mut Country<Town>) -> Self {
        Self(Costs::so_far(country), country.now())
    }

    /// The costs and the virtual time since the last reading.
    pub fn lap(&mut self, country: &mut Country<Town>) -> (Costs, Duration) {
        let before = std::mem::replace(self, Self::start(country));
        (self.0.less(&before.0), self.1 - before.1)
    }
}
