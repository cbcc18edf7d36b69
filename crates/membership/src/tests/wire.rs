//! A virtual network and clock.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::Duration;

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use thistle_overlay::Peer;
use thistle_protocol::{Time, reach};

pub const fn seconds(count: u64) -> Duration {
    Duration::from_secs(count)
}

pub const fn millis(count: u64) -> Duration {
    Duration::from_millis(count)
}

pub fn address(number: usize) -> SocketAddr {
    SocketAddr::from(((0x0a00_0000 + number as u32).to_be_bytes(), 7000))
}

pub enum Event {
    Arrival { from: Peer, to: Peer, bytes: Vec<u8> },
    Aside { from: Peer, to: Peer, message: reach::Message },
    Deadline(usize),
}

pub struct Wire {
    pub now: Time,
    /// One way. Each message takes up to a quarter more.
    pub delay: Duration,
    pub loss: f64,
    pub random: ChaCha8Rng,
    /// How many requests for a knock were sent.
    pub asks: usize,
    events: BTreeMap<(Time, u64), Event>,
    sequence: u64,
}

impl Wire {
    pub fn new(seed: u64) -> Self {
        let random = ChaCha8Rng::seed_from_u64(seed);
        let events = BTreeMap::new();
        Self { now: Time(0), delay: millis(40), loss: 0.0, random, asks: 0, events, sequence: 0 }
    }

    pub fn schedule(&mut self, at: Time, event: Event) {
        self.sequence += 1;
        self.events.insert((at.max(self.now), self.sequence), event);
    }

    pub fn send(&mut self, from: Peer, to: Peer, bytes: Vec<u8>) {
        self.launch(Event::Arrival { from, to, bytes });
    }

    pub fn launch(&mut self, event: Event) {
        self.asks +=
            usize::from(matches!(event, Event::Aside { message: reach::Message::Ask { .. }, .. }));
        if !self.random.random_bool(self.loss) {
            let delay = self.delay.mul_f64(self.random.random_range(1.0..1.25));
            self.schedule(self.now + delay, event);
        }
    }

    /// The run that a request for a knock names, if `asker` has one on its way.
    pub fn asked_run(&self, asker: Peer) -> Option<u64> {
        self.events.values().find_map(|event| match *event {
            Event::Aside { from, message: reach::Message::Ask { run, .. }, .. }
                if from == asker =>
            {
                Some(run)
            }
            _ => None,
        })
    }

    /// Moves the clock to the next event, or to `end` if that comes first.
    pub fn next(&mut self, end: Time) -> Option<Event> {
        let next = self.events.first_entry().filter(|entry| entry.key().0 <= end);
        self.now = next.as_ref().map_or(end, |entry| entry.key().0);
        next.map(|entry| entry.remove())
    }
}
