//! One machine: what it keeps across restarts, and the program that runs on it.

use std::net::SocketAddr;
use std::time::Duration;

use thistle_client::Host;
use thistle_crypto::{PublicKey, SecretKey, hash};
use thistle_liar::{Liar, Plot};
use thistle_protocol::{Machine, Message, Peer, Time};
use thistle_store::MemoryStore;
use thistle_streams::Streams;
use thistle_streams::limits::LONG_BYTES;
use thistle_ticket::Admission;

use crate::Envelope;
use crate::clock::Clock;

pub struct Process {
    pub peer: Peer,
    /// `None` for a client.
    pub directory: Option<Directory>,
    /// `None` while the machine is down.
    pub program: Option<Program>,
    /// `None` until the program first needs them.
    pub streams: Option<Box<Streams>>,
    pub clock: Clock,
    /// Messages that have arrived, and wait for the next turn.
    #[expect(clippy::vec_box, reason = "they come in boxes, and are large")]
    pub arrived: Vec<Box<Envelope>>,
    /// When the next turn, or the end of the fsync, is due. Other wake-ups are out of date.
    pub wakes_at: Option<Duration>,
    /// The last deadline that was put on the agenda. Most turns end with the same deadline again.
    pub booked: Duration,
    pub is_syncing: bool,
    pub is_paused: bool,
    pub dies_before_commit: bool,
    /// Turns in a row that ended with a deadline in the past.
    pub restless_turns: u32,
}

/// What outlives a node's process.
pub struct Directory {
    pub secret: SecretKey,
    pub disk: MemoryStore,
    pub admission: Option<Admission>,
    pub plot: Option<Plot>,
    pub has_retired: bool,
    /// The address in its settings, if that is not where it is.
    pub advertised: Option<SocketAddr>,
    /// It has another node's key, and is left out of every list of nodes.
    pub is_copy: bool,
    /// Its disk holds copied files, which it has not made its own.
    pub has_copied_files: bool,
}

pub enum Program {
    /// Honest until it is given a plot.
    Node(Box<Liar>),
    Client(Host),
}

impl Program {
    pub fn machine(&mut self) -> &mut dyn Machine {
        match self {
            Self::Node(node) => node.as_mut(),
            Self::Client(host) => host,
        }
    }
}

impl Process {
    pub fn new(peer: Peer, directory: Option<Directory>) -> Self {
        Self {
            peer,
            directory,
            program: None,
            streams: None,
            clock: Clock::TRUE,
            arrived: Vec::new(),
            wakes_at: None,
            booked: Duration::ZERO,
            is_syncing: false,
            is_paused: false,
            dies_before_commit: false,
            restless_turns: 0,
        }
    }

    /// A machine with no disk, and as yet no key or address.
    pub fn unbound() -> Self {
        Self::new(Peer { key: PublicKey([0; 32]), address: crate::socket(0, 0) }, None)
    }

    /// Ends the program as a power cut would.
    pub fn cut_power(&mut self) {
        let directory = self.directory.take();
        *self = Self { clock: self.clock, ..Self::new(self.peer, directory) };
        if let Some(directory) = &self.directory {
            directory.disk.crash();
        }
    }

    fn parts(&mut self, now: Time) -> (&mut dyn Machine, &mut Streams) {
        let new = || Streams::new(hash("thistle/world/streams", &(self.peer, now.0)).0).into();
        let streams = self.streams.get_or_insert_with(new);
        (self.program.as_mut().expect("only a running machine has turns").machine(), streams)
    }

    /// Gives the program a message, as its driver would.
    pub fn handle(&mut self, now: Time, from: Peer, message: Message) {
        if let Message::Stream(packet) = message {
            let (machine, streams) = self.parts(now);
            if let Some(whole) = streams.receive(now, from, machine.trusts(&from), packet) {
                machine.note_transfer(now, &from);
                whole.into_iter().for_each(|message| machine.handle(now, from, message));
            }
            if let Some(bytes) = streams.take_resent_bytes() {
                machine.note_resent(now, &from, bytes);
            }
        } else if let Some(program) = &mut self.program {
            program.machine().handle(now, from, message);
        }
    }

    /// Whether the streams take over a `message` of so many `bytes`.
    pub fn streams_take(&mut self, now: Time, to: Peer, message: &Message, bytes: usize) -> bool {
        bytes >= LONG_BYTES && {
            let (machine, streams) = self.parts(now);
            streams.take(now, to, machine.trusts(&to), message, &message.encode())
        }
    }

    pub fn node(&self) -> Option<&Liar> {
        match &self.program {
            Some(Program::Node(node)) => Some(node),
            _ => None,
        }
    }

    pub fn node_mut(&mut self) -> Option<&mut Liar> {
        match &mut self.program {
            Some(Program::Node(node)) => Some(node),
            _ => None,
        }
    }

    pub fn host(&self) -> Option<&Host> {
        match &self.program {
            Some(Program::Client(host)) => Some(host),
            _ => None,
        }
    }
}
