//! Narrow links whose queues drop single datagrams. A message of several arrives once each of its
//! fragments has, in one send or over several, as in the transport.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::time::Duration;

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use thistle_crypto::{Hash, hash};
use thistle_transport::limits::{REASSEMBLY_MICROS, SINGLE_MESSAGE_BYTES};

use crate::{Envelope, Id, World};

/// The transport's room for messages in a datagram, and what a datagram adds to them on the wire.
const FRAGMENT_BYTES: usize = 1132;
const HEADER_BYTES: usize = 120;
const SLICE: Duration = Duration::from_millis(10);

/// What a link carries, each way.
#[derive(Clone, Copy, Debug)]
pub struct Width {
    /// Its speed.
    pub kbit_per_s: u32,
    /// Its queue holds what it sends in this time.
    pub queue: Duration,
}

/// The links that [`World::narrow`] has laid.
pub struct Narrow(Rc<RefCell<Queues>>);

/// A message of several fragments.
#[derive(Default)]
struct Long {
    sent_at: Duration,
    /// The fragments that the receiver has, or will have.
    pieces: BTreeSet<usize>,
}

impl Long {
    fn is_recent(&self, now: Duration) -> bool {
        now - self.sent_at < Duration::from_micros(REASSEMBLY_MICROS)
    }
}

/// A long message's sender, receiver and digest.
type Name = (Id, Id, Hash);

/// One way of one link: how much of each slice of time is taken. A message's fate is decided when
/// it is sent, so its later fragments book their time ahead.
#[derive(Default)]
struct Link(BTreeMap<u128, Duration>);

struct Queues {
    width: Width,
    /// For what each machine sends, and for what it receives.
    links: BTreeMap<Id, [Link; 2]>,
    long: BTreeMap<Name, Long>,
    random: ChaCha8Rng,
    offered_bytes: u64,
    loss: f64,
}

impl World {
    /// Gives each of `machines` a link of its own.
    pub fn narrow(&mut self, machines: &[Id], width: Width) -> Narrow {
        let queues = Rc::new(RefCell::new(Queues {
            width,
            links: machines.iter().map(|id| (*id, Default::default())).collect(),
            long: BTreeMap::new(),
            random: ChaCha8Rng::from_rng(&mut self.random),
            offered_bytes: 0,
            loss: 0.0,
        }));
        self.wire.narrows.push(Narrow(Rc::clone(&queues)));
        Narrow(queues)
    }
}

impl Narrow {
    /// How long a message takes, unless it is lost.
    pub(crate) fn carry(&self, envelope: &Envelope) -> Option<Duration> {
        self.0.borrow_mut().carry(envelope)
    }

    /// Has them also lose this share of the datagrams, at random.
    pub fn lose(&self, share: f64) {
        self.0.borrow_mut().loss = share;
    }

    /// Changes all the links.
    pub fn set(&self, width: Width) {
        self.0.borrow_mut().width = width;
    }

    /// All the messages that were sent to or from these machines, whether or not they arrived.
    pub fn offered_bytes(&self) -> u64 {
        self.0.borrow().offered_bytes
    }
}

impl Queues {
    fn carry(&mut self, envelope: &Envelope) -> Option<Duration> {
        let (now, ends) = (envelope.sent_at, [envelope.from, envelope.to]);
        if !ends.iter().any(|id| self.links.contains_key(id)) {
            return Some(Duration::ZERO);
        }
        let bytes = envelope.message.encode();
        self.offered_bytes += bytes.len() as u64;
        let count = bytes.len().div_ceil(FRAGMENT_BYTES);
        if bytes.len() <= SINGLE_MESSAGE_BYTES {
            return self.pass(now, ends, bytes.len());
        }
        let name = (envelope.from, envelope.to, hash("thistle/world/message", &bytes));
        let Long { mut pieces, .. } =
            self.long.remove(&name).filter(|long| long.is_recent(now)).unwrap_or_default();
        let (first, mut whole_after) = (self.random.random_range(0..count), None);
        let fragments = bytes.chunks(FRAGMENT_BYTES).enumerate().cycle().skip(first).take(count);
        for (index, fragment) in fragments {
            let Some(delay) = self.pass(now, ends, fragment.len()) else { continue };
            pieces.insert(index);
            if pieces.len() == count {
                whole_after = Some(delay);
                pieces.clear();
            }
        }
        self.long.insert(name, Long { sent_at: now, pieces });
        whole_after
    }

    /// How long a datagram that leaves at `start` takes, unless a queue has no room for it.
    fn pass(&mut self, start: Duration, ends: [Id; 2], bytes: usize) -> Option<Duration> {
        if self.loss > 0.0 && self.random.random_bool(self.loss) {
            return None;
        }
        let work = Duration::from_millis(8) * (bytes + HEADER_BYTES) as u32 / self.width.kbit_per_s;
        let mut time = start;
        for (way, id) in ends.iter().enumerate() {
            if let Some(links) = self.links.get_mut(id) {
                time = links[way].book(time, work, self.width.queue)?;
            }
        }
        Some(time - start)
    }
}

impl Link {
    /// When `work` that comes at `time` is done, unless that takes longer than `queue`.
    fn book(&mut self, time: Duration, mut work: Duration, queue: Duration) -> Option<Duration> {
        let (first, mut booked) = (time.as_nanos() / SLICE.as_nanos(), Vec::new());
        for (slice, waited) in (first..).zip((0..).map(|count| SLICE * count)) {
            let taken = self.0.get(&slice).copied().unwrap_or_default();
            let share = work.min(SLICE - taken);
            work -= share;
            booked.extend((!share.is_zero()).then_some((slice, taken + share)));
            if waited > queue {
                break;
            } else if work.is_zero() {
                self.0.extend(booked);
                return Some(time + waited + taken + share);
            }
        }
        None
    }
}
