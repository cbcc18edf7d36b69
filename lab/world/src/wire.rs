//! What becomes of a message between its sender and its receiver.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::io::Write;
use std::thread;
use std::time::Duration;

use rand::RngExt;
use thistle_protocol::limits::MAX_MESSAGE_BYTES;
use thistle_protocol::{Message, Peer};

use crate::turns::Event;
use crate::{Id, Narrow, World};

/// How every link behaves.
#[derive(Clone, Copy, Debug)]
pub struct Links {
    /// The least time that a message takes.
    pub delay: Duration,
    /// The most that is added at random, which reorders messages.
    pub jitter: Duration,
    /// The share of messages that are lost.
    pub loss: f64,
    /// The share of messages that arrive twice.
    pub duplication: f64,
}

impl Default for Links {
    fn default() -> Self {
        let delay = Duration::from_millis(1);
        Self { delay, jitter: delay / 5, loss: 0.0, duplication: 0.0 }
    }
}

/// A message on its way.
#[derive(Clone, Debug)]
pub struct Envelope {
    /// The sender.
    pub from: Id,
    /// The receiver.
    pub to: Id,
    /// What it says.
    pub message: Message,
    /// When it was sent.
    pub sent_at: Duration,
    /// The sender's key and address.
    pub sender: Peer,
    /// The receiver's key and address, which tell it apart in another district too.
    pub receiver: Peer,
}

/// What a filter does with a message.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    /// Nothing.
    Pass,
    /// It is lost.
    Drop,
    /// It waits until the filter is lifted.
    Hold,
    /// It takes this much longer.
    Delay(Duration),
}

/// Names a filter, for [`World::lift`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Filter(u64);

/// All that was sent so far, whether or not it arrived.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Traffic {
    /// How many messages.
    pub messages: u64,
    /// Their encoded size.
    pub bytes: u64,
    /// Mixes the time, ends and size of each. Two runs that part ways differ here.
    pub fingerprint: u64,
}

struct Sieve {
    judge: Box<dyn FnMut(&Envelope) -> Verdict>,
    held: Vec<Envelope>,
}

#[derive(Default)]
pub struct Wire {
    links: Links,
    cuts: BTreeSet<(Id, Id)>,
    isolated: BTreeSet<Id>,
    filters: BTreeMap<Filter, Sieve>,
    filters_made: u64,
    pub narrows: Vec<Narrow>,
    traffic: Traffic,
}

impl Wire {
    pub fn is_cut(&self, from: Id, to: Id) -> bool {
        self.cuts.contains(&(from, to)) || [from, to].iter().any(|id| self.isolated.contains(id))
    }
}

/// With `THISTLE_HISTORIES` set to a file, each world adds its test's name and its traffic to that. Two builds that
/// write the same lines have sent the same messages at the same times.
impl Drop for Wire {
    fn drop(&mut self) {
        let Some(path) = std::env::var_os("THISTLE_HISTORIES") else { return };
        let line = format!("{} {:?}\n", thread::current().name().unwrap_or("-"), self.traffic);
        let file = File::options().create(true).append(true).open(path);
        if let Err(error) = file.and_then(|mut file| file.write_all(line.as_bytes())) {
            eprintln!("THISTLE_HISTORIES: {error}");
        }
    }
}

impl World {
    /// Changes every link, for messages sent from now on.
    pub fn set_links(&mut self, links: Links) {
        self.trace(format_args!("{links:?}"));
        self.wire.links = links;
    }

    /// How every link behaves now.
    pub fn links(&self) -> Links {
        self.wire.links
    }

    /// Loses everything that one of `from` sends to one of `to`, until [`World::heal`].
    pub fn cut(&mut self, from: &[Id], to: &[Id]) {
        self.trace(format_args!("cut {from:?} -> {to:?}"));
        let pairs = from.iter().flat_map(|from| to.iter().map(move |to| (*from, *to)));
        self.wire.cuts.extend(pairs.filter(|(from, to)| from != to));
    }

    /// Cuts both ways.
    pub fn partition(&mut self, one: &[Id], other: &[Id]) {
        self.cut(one, other);
        self.cut(other, one);
    }

    /// Loses everything to and from one machine, until [`World::reconnect`].
    pub fn isolate(&mut self, id: Id) {
        self.trace(format_args!("isolate {id:?}"));
        self.wire.isolated.insert(id);
    }

    /// Undoes [`World::isolate`].
    pub fn reconnect(&mut self, id: Id) {
        self.trace(format_args!("reconnect {id:?}"));
        self.wire.isolated.remove(&id);
    }

    /// Ends every cut. Filters stay.
    pub fn heal(&mut self) {
        self.trace(format_args!("heal"));
        self.wire.cuts.clear();
    }

    /// Shows `judge` every message as it is sent, even one that will be lost. Of several filters,
    /// the oldest that does not pass a message decides. Only one that all pass may go by a stream,
    /// whose packets no filter sees.
    pub fn filter(&mut self, judge: impl FnMut(&Envelope) -> Verdict + 'static) -> Filter {
        self.wire.filters_made += 1;
        let filter = Filter(self.wire.filters_made);
        self.wire.filters.insert(filter, Sieve { judge: Box::new(judge), held: Vec::new() });
        filter
    }

    /// Removes a filter, and sends on what it held.
    pub fn lift(&mut self, filter: Filter) {
        self.trace(format_args!("lift {filter:?}"));
        let sieve = self.wire.filters.remove(&filter).expect("a filter is lifted once");
        for envelope in sieve.held {
            self.launch(envelope, Duration::ZERO);
        }
    }

    /// Sends any message in the name of `from`.
    pub fn send(&mut self, from: Id, to: Id, message: Message) {
        self.transmit(from, self.peer(to), message, false);
    }

    /// Puts a message straight into a machine's socket, past every link and filter.
    pub fn deliver(&mut self, from: Id, to: Id, message: Message) {
        let (sent_at, sender, receiver) = (self.now, self.peer(from), self.peer(to));
        let envelope = Envelope { from, to, message, sent_at, sender, receiver };
        self.agenda.add(self.now, Event::Arrival(Box::new(envelope)));
    }

    /// All that was sent so far.
    pub fn traffic(&self) -> Traffic {
        self.wire.traffic
    }

    pub(crate) fn envelope(&self, from: Id, receiver: Peer, message: Message) -> Option<Envelope> {
        let to = self.route(receiver.address)?;
        Some(Envelope { from, to, message, sent_at: self.now, sender: self.peer(from), receiver })
    }

    pub(crate) fn transmit(
        &mut self,
        from: Id,
        receiver: Peer,
        message: Message,
        may_stream: bool,
    ) {
        let bytes = borsh::object_length(&message).expect("a message has an encoding");
        assert!(
            bytes <= MAX_MESSAGE_BYTES,
            "{from:?} sent {bytes} bytes, which no transport takes"
        );
        let Some(envelope) = self.envelope(from, receiver, message) else { return };
        let marks = [self.now.as_micros() as u64, from.0 as u64, envelope.to.0 as u64];
        self.wire.traffic.count(marks, bytes);

        let mut decided = None;
        for sieve in self.wire.filters.values_mut() {
            let verdict = (sieve.judge)(&envelope);
            if verdict != Verdict::Pass && decided.is_none() {
                decided = Some((verdict, &mut sieve.held));
            }
        }
        match decided {
            None | Some((Verdict::Pass, _)) => {
                let process = &mut self.processes[from.0];
                let now = process.clock.read(self.now);
                if !(may_stream && process.streams_take(now, receiver, &envelope.message, bytes)) {
                    self.launch(envelope, Duration::ZERO);
                }
            }
            Some((Verdict::Delay(extra), _)) => self.launch(envelope, extra),
            Some((Verdict::Hold, held)) => held.push(envelope),
            Some((Verdict::Drop, _)) => {}
        }
    }

    pub(crate) fn launch(&mut self, envelope: Envelope, mut extra: Duration) {
        for narrow in &self.wire.narrows {
            let Some(delay) = narrow.carry(&envelope) else { return };
            extra += delay;
        }
        let Links { loss, duplication, .. } = self.wire.links;
        if self.wire.is_cut(envelope.from, envelope.to) || self.random.random_bool(loss) {
            return;
        }
        if self.random.random_bool(duplication) {
            self.fly(envelope.clone(), extra);
        }
        self.fly(envelope, extra);
    }

    fn fly(&mut self, envelope: Envelope, extra: Duration) {
        let Links { delay, jitter, .. } = self.wire.links;
        let arrival = self.now + delay + extra + self.up_to(jitter);
        match self.district.as_mut().filter(|district| district.abroad == envelope.to) {
            Some(district) => district.outgoing.push((arrival, Box::new(envelope))),
            None => self.agenda.add(arrival, Event::Arrival(Box::new(envelope))),
        }
    }

    /// A random whole number of microseconds.
    pub(crate) fn up_to(&mut self, longest: Duration) -> Duration {
        Duration::from_micros(self.random.random_range(0..=longest.as_micros() as u64))
    }
}

impl Traffic {
    fn count(&mut self, marks: [u64; 3], bytes: usize) {
        const FNV_PRIME: u64 = 0x0100_0000_01b3;
        self.messages += 1;
        self.bytes += bytes as u64;
        for mark in marks.into_iter().chain([self.bytes]) {
            self.fingerprint = (self.fingerprint ^ mark).wrapping_mul(FNV_PRIME);
        }
    }
}
