//! The machine that runs a process's clients.

use std::cell::{Cell, RefCell};
use std::rc::Rc;

use rand::SeedableRng;
use rand_chacha::{ChaCha8Rng, ChaCha20Rng};
use thistle_crypto::PublicKey;
use thistle_protocol::{Fatal, Level, Machine, Message, Network, Peer, Reply, Time, stalls};

use crate::accuse::Evidence;
use crate::deputies::{Deputies, Duty, Staff};
use crate::executor::Executor;
use crate::helpers::{Helpers, Job};
use crate::line::Line;
use crate::links::Links;
use crate::listing::InboxSizes;
use crate::mailbox::Delivery;
use crate::path::Path;
use crate::queues::Queues;
use crate::signatures::Signatures;
use crate::toll::Prices;
use crate::{Client, Report};

type Observer = Box<dyn FnMut(&Report)>;

/// What all clients of one host share.
pub(crate) struct Shared {
    pub network: Network,
    pub identity: PublicKey,
    pub executor: Rc<Executor>,
    pub helpers: Helpers,
    pub deputies: Deputies,
    pub inbox_sizes: RefCell<InboxSizes>,
    pub links: RefCell<Links>,
    pub random: RefCell<ChaCha20Rng>,
    pub signatures: RefCell<Signatures>,
    pub evidence: RefCell<Evidence>,
    pub prices: RefCell<Prices>,
    pub queues: RefCell<Queues>,
    pub line: Line,
    pub path: RefCell<Path>,
    pub watches: Cell<u32>,
    pub outdated: Cell<Option<Level>>,
    pub abridging: Cell<crate::abridging::Verdict>,
    pub observers: RefCell<Vec<Observer>>,
}

/// Counts since a [`Host`] was made.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Stats {
    /// Messages sent, repeats included.
    pub requests: u64,
    /// Those that were repeats.
    pub retransmissions: u64,
    /// Searches for a zone.
    pub lookups: u64,
}

/// Runs any number of [`Client`]s and their tasks. Dropping it drops them all, as a crash would.
pub struct Host {
    client: Client,
}

impl Host {
    /// A host that knows only the network's seeds.
    ///
    /// `identity` is the key by which the transport shows this host to nodes: only that key can
    /// use its inbox passes. Outside a simulation `seed` must come from the operating system, since
    /// two copies of a wallet are told apart by nothing else.
    pub fn new(network: &Network, identity: PublicKey, seed: [u8; 32], now: Time) -> Self {
        let mut random = ChaCha20Rng::from_seed(seed);
        let shared = Shared {
            network: network.clone(),
            identity,
            executor: Rc::new(Executor::new(now)),
            helpers: Helpers::default(),
            deputies: Deputies::default(),
            inbox_sizes: RefCell::default(),
            links: RefCell::new(Links::new(ChaCha8Rng::from_rng(&mut random))),
            random: RefCell::new(random),
            signatures: RefCell::default(),
            evidence: RefCell::default(),
            prices: RefCell::default(),
            queues: RefCell::default(),
            line: Line::default(),
            path: RefCell::default(),
            watches: Cell::new(0),
            outdated: Cell::new(None),
            abridging: Cell::default(),
            observers: RefCell::default(),
        };
        Self { client: Client::new(Rc::new(shared)) }
    }

    /// A client that shares its routes with the others from this method.
    pub fn client(&self) -> Client {
        self.client.clone()
    }

    /// A client with routes of its own, which knows only the seeds.
    pub fn cold_client(&self) -> Client {
        self.client.cold()
    }

    /// Tells `observer` of every write and read as it ends. It must not start or drop one itself.
    pub fn observe(&self, observer: impl FnMut(&Report) + 'static) {
        self.client.shared.observers.borrow_mut().push(Box::new(observer));
    }

    /// Whether a task could run now.
    pub fn has_ready_tasks(&self) -> bool {
        self.client.shared.executor.has_ready_tasks()
    }

    /// Calls `wake` when another thread wakes a task, so that the driver can stop waiting.
    pub fn set_waker(&self, wake: impl Fn() + Send + Sync + 'static) {
        self.client.shared.executor.set_waker(Box::new(wake));
    }

    /// Lets a busy host give its [computations](Client::compute) to `hand_over`. It needs a waker too.
    pub fn set_helpers(&self, hand_over: fn(Job)) {
        self.client.shared.helpers.hand_over.get_or_init(|| hand_over);
    }

    /// Lets this host [delegate](Client::delegate) to up to `count` others while it is busy. `hire` sees that a
    /// new one serves the duty, or drops it.
    pub fn set_deputies(&self, count: usize, hire: impl FnMut(Duty) + 'static) {
        let staff = Staff::new(&self.client, count, Box::new(hire));
        self.client.shared.deputies.staff.replace(Some(staff));
    }

    /// The lowest level that some group serves, if a request has found since the last call that it has
    /// dropped this release's. To the request itself, such a group is just one that does not answer.
    pub fn take_outdated(&self) -> Option<Level> {
        self.client.shared.outdated.take()
    }

    /// What has been sent so far.
    pub fn stats(&self) -> Stats {
        self.client.links().stats
    }

    fn set_now(&self, now: Time) {
        self.client.shared.executor.set_now(now);
        self.client.links().window.pauses.wake(now);
    }
}

impl Machine for Host {
    fn handle(&mut self, now: Time, from: Peer, message: Message) {
        self.set_now(now);
        if let Message::Reply { id, group, body } = message {
            if let Reply::Acknowledged(acknowledgement) = &body
                && acknowledgement.signer == from.key
            {
                self.client.witness(acknowledgement);
            }
            let delivery = Delivery { call: id, group, reply: body };
            self.client.links().receive(self.client.now(), &from.key, delivery);
        } else if let Message::Stalls(stalls::Message::Hint { id, stalls }) = message {
            self.client.hear_stalls(from.key, id, stalls);
        } else if let Message::Stream(packet) = message
            && let Some(refusal) = packet.refusal()
        {
            // Its driver has no streams.
            self.client.links().pass_on(from, Message::Stream(refusal));
        }
    }

    fn note_transfer(&mut self, now: Time, peer: &Peer) {
        self.client.links().transfers.note(now, peer.key);
    }

    fn advance(&mut self, now: Time) {
        self.set_now(now);
        // Tasks first: an operation that has its quorum needs nothing resent.
        self.client.shared.executor.run();
        let mut links = self.client.links();
        links.advance(self.client.now());
        let due =
            links.next_deadline().into_iter().chain(self.client.shared.executor.next_deadline());
        let is_loaded = links.window.is_loaded();
        links.window.pauses.expect(self.client.now(), due.min(), is_loaded);
    }

    fn poll_transmit(&mut self) -> Option<(Peer, Message)> {
        self.client.links().poll_transmit(self.client.now())
    }

    fn commit(&mut self) -> Result<(), Fatal> {
        Ok(())
    }

    fn next_deadline(&self) -> Option<Time> {
        let links = self.client.links();
        let output = links.has_output(self.client.now()).then(|| self.client.now());
        [
            output,
            links.next_deadline(),
            links.window.pauses.pulse,
            self.client.shared.executor.next_deadline(),
        ]
        .into_iter()
        .flatten()
        .min()
    }

    /// A client answers nobody. It sends only to nodes that it chose.
    fn trusts(&self, _: &Peer) -> bool {
        true
    }
}

impl Drop for Host {
    fn drop(&mut self) {
        self.client.shared.executor.drop_tasks();
        drop(self.client.shared.deputies.staff.take());
        drop(self.client.shared.observers.take());
    }
}
