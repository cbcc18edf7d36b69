//! Drives a host over the WebSockets that its pilot asks for.

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::rc::Rc;
use std::time::Duration;

use anyhow::Result;
use thistle_client::{Client, Host, names};
use thistle_crypto::{PublicKey, SecretKey};
use thistle_protocol::{Machine, Message, Network, Peer, Time};
use thistle_transport::{Delivery, Endpoint, Origin, ReceiveError, Remote, Role, claimed_sender};
use thistle_tunnel::{Action, Frame, Line, Pilot, Piloted};

use crate::bindings::Owner;
use crate::clock::Clock;
use crate::unanswered::Unanswered;

/// What may wait in a WebSocket. Further requests wait in the host, which does not repeat them there.
const BUFFER_BYTES: usize = 32 * 1024;
/// A WebSocket does not say when it has room again.
const ROOM_POLL: Duration = Duration::from_millis(5);

/// Why the network may be out of reach.
#[derive(Clone, Copy, PartialEq)]
pub enum Trouble {
    NoGateway,
    OtherRelease,
}

impl Trouble {
    pub fn advice(self) -> &'static str {
        match self {
            Self::NoGateway => "no gateway to the network answers. Check your connection",
            Self::OtherRelease => {
                "the network runs another release. Reload this page for an update"
            }
        }
    }
}

pub struct Link {
    host: Host,
    pilot: Pilot,
    endpoint: Endpoint,
    clock: Clock,
    owner: Owner,
    /// The owner's number for each line.
    sockets: BTreeMap<Line, u32>,
    last_socket: u32,
    unanswered: Unanswered,
    /// Those that the gateway has returned since the last turn.
    marks: Vec<u64>,
    /// The nodes that have spoken another wire version since any spoke this one, up to enough to believe.
    foreigners: BTreeSet<PublicKey>,
    witnesses: usize,
    is_outdated: bool,
    pub trouble: Rc<Cell<Option<Trouble>>>,
}

impl Link {
    pub fn new(network: &Network, owner: Owner) -> Result<Self> {
        let (mut clock, mut seeds) = (Clock::new(), [[0; 32]; 3]);
        getrandom::fill(seeds.as_flattened_mut())?;
        let secret = SecretKey::from_seed(&seeds[0]);
        let endpoint = Endpoint::new(secret, network.id().0, Role::Client, seeds[1]);
        let host = Host::new(network, endpoint.key(), seeds[2], clock.now());
        // A page has no resolver, so only a gateway's welcome says where the named seeds are.
        drop(host.client().spawn(names::follow(host.client(), async |_| Ok(Vec::new()))));
        Ok(Self {
            pilot: Pilot::new(network, false, host.client().random_u64()),
            host,
            endpoint,
            clock,
            owner,
            sockets: BTreeMap::new(),
            last_socket: 0,
            unanswered: Unanswered::default(),
            marks: Vec::new(),
            foreigners: BTreeSet::new(),
            witnesses: network.quorum().witnesses(),
            is_outdated: false,
            trouble: Rc::default(),
        })
    }

    pub fn client(&self) -> Client {
        self.host.client()
    }

    fn line_of(&self, socket: u32) -> Option<Line> {
        self.sockets.iter().find_map(|(line, it)| (*it == socket).then_some(*line))
    }

    fn socket(&self) -> Option<u32> {
        self.sockets.get(&self.pilot.line()?).copied()
    }

    fn machine(&mut self) -> Piloted<'_> {
        Piloted { host: &mut self.host, pilot: &mut self.pilot }
    }

    pub fn receive(&mut self, socket: u32, message: &[u8]) {
        let (now, Some(line)) = (self.clock.now(), self.line_of(socket)) else { return };
        match Frame::decode(message) {
            Ok(Frame::Welcome(welcome)) => self.pilot.opened(now, line, welcome),
            Ok(Frame::Datagram(address, bytes)) => self.open(now, address, &mut bytes.to_vec()),
            Ok(Frame::Mark(mark)) if self.pilot.line() == Some(line) => self.marks.push(mark),
            // Other frames are left to later releases.
            _ => {}
        }
    }

    pub fn closed(&mut self, socket: u32) {
        if let Some(line) = self.line_of(socket) {
            self.pilot.closed(self.clock.now(), line);
        }
    }

    fn open(&mut self, now: Time, address: SocketAddr, datagram: &mut [u8]) {
        let Ok((key, _)) = claimed_sender(datagram) else { return };
        let mut machine = Piloted { host: &mut self.host, pilot: &mut self.pilot };
        let origin = Origin { address, trusted: true, asked: None };
        let outcome = self.endpoint.receive(now.0, origin, datagram, |delivery| {
            if let Delivery::Message(bytes) = delivery
                && let Ok(message) = Message::decode(bytes)
                // The pilot would take these for signs of UDP.
                && !matches!(message, Message::Reach(_))
                && machine.pilot.line().is_some()
            {
                self.foreigners.clear();
                self.unanswered.answered();
                machine.handle(now, Peer { key, address }, message);
            }
        });
        if matches!(outcome, Err(ReceiveError::Version(_)))
            && self.foreigners.len() < self.witnesses
        {
            self.foreigners.insert(key);
        }
    }

    /// Runs the host's tasks, sends what they ask, and says when more is due.
    pub fn turn(&mut self) -> Option<Duration> {
        let (start, socket) = (self.clock.now(), self.socket());
        let room = socket.map(|it| BUFFER_BYTES.saturating_sub(self.owner.unsent_bytes(it)));
        self.client().set_room(room.map(|room| room.min(self.unanswered.room_bytes(start))));
        self.machine().advance(start);
        let (now, client) = (self.clock.now(), self.client());
        self.marks.drain(..).for_each(|mark| self.pilot.marked(now, &client, mark));
        self.transmit(now, socket);
        self.follow_pilot();

        self.is_outdated |= self.host.take_outdated().is_some();
        self.trouble.set(match self.is_outdated || self.foreigners.len() == self.witnesses {
            true => Some(Trouble::OtherRelease),
            false => socket.is_none().then_some(Trouble::NoGateway),
        });
        let wait = self.machine().next_deadline().map(|deadline| deadline - now);
        wait.into_iter().chain(self.client().lacks_room().then_some(ROOM_POLL)).min()
    }

    /// Without a socket the datagrams are lost, and the host repeats its requests once there is one.
    fn transmit(&mut self, now: Time, socket: Option<u32>) {
        let mut encoded = Vec::new();
        while let Some((Peer { key, address }, message)) = self.machine().poll_transmit() {
            encoded.clear();
            message.encode_into(&mut encoded);
            socket.inspect(|_| self.unanswered.sent(now, encoded.len()));
            // So is a message that the transport refuses.
            let _ = self.endpoint.send(now.0, Remote { key, address, trusted: true }, &encoded);
        }
        while let Some(transmit) = self.endpoint.poll_transmit(now.0) {
            let Some(socket) = socket else { continue };
            for datagram in transmit.datagrams() {
                self.owner.send(socket, &Frame::Datagram(transmit.address, datagram).encode());
            }
        }
        if let Some(socket) = socket
            && let Some(mark) = self.client().take_mark()
        {
            self.owner.send(socket, &Frame::Mark(mark).encode());
        }
    }

    fn follow_pilot(&mut self) {
        while let Some(action) = self.pilot.poll_action() {
            match action {
                Action::Dial(line, url) => {
                    self.last_socket += 1;
                    self.sockets.insert(line, self.last_socket);
                    self.owner.dial(self.last_socket, &url.to_string());
                }
                Action::HangUp(line) => {
                    self.sockets.remove(&line).inspect(|socket| self.owner.hang_up(*socket));
                }
            }
        }
    }
}
