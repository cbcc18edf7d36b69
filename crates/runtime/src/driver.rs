//! The turn: receive, advance, send, commit, send.

use std::{
    net::{IpAddr, SocketAddr},
    time::Duration,
};

use thistle_crypto::{PublicKey, SecretKey};
use thistle_money::NetworkId;
use thistle_protocol::{Machine, Message, Peer, Time, limits::MAX_MESSAGE_BYTES, pace, reach};
use thistle_streams::{Streams, limits::CARRIER_BYTES};
use thistle_transport::{
    Delivery, Endpoint, Origin, ReceiveError, Remote, Role, SendError, VERSION, claimed_sender,
    limits::{KEPT_MICROS, MESSAGE_BYTES, SINGLE_MESSAGE_BYTES},
};
use thistle_tunnel::Pilot;

use crate::{
    Link, RuntimeError, Statistics, Waker,
    crowding::System,
    deputies::Totals,
    intake::{Arrival, Intake, STRANGERS_PER_TURN, TRUSTED_PER_TURN},
    now,
    pacing::Pacing,
    random_seed,
    socket::{Door, Socket},
    versions::Versions,
    wire::Wire,
};

const _: () = assert!(MAX_MESSAGE_BYTES <= MESSAGE_BYTES && CARRIER_BYTES <= SINGLE_MESSAGE_BYTES);
// A client's next send finds the fragments of its last.
const _: () = assert!(pace::LONGEST_TIMEOUT.as_micros() <= KEPT_MICROS as u128);

/// How long a turn may spend on strangers, each of whom may cost a Diffie-Hellman. After a long
/// turn they get half as long as it took: the machine refuses better than this drops.
const STRANGER_TIME: Duration = Duration::from_millis(5);
/// A long burst is put on the wire in parts of this size, which keeps the outbox small.
const FLUSH_BYTES: usize = 512 * 1024;

/// Sees a message, and its sender if it was received.
pub type Tap = Box<dyn FnMut(&Message, Option<&Peer>) + Send>;

/// A socket, and the transport of one identity.
pub struct Driver {
    pub(crate) socket: Wire,
    /// Only a client that may use gateways has one.
    pub(crate) pilot: Option<Box<Pilot>>,
    endpoint: Endpoint,
    streams: Streams,
    intake: Intake,
    pacing: Pacing,
    pub(crate) waker: Waker,
    /// The least time between turns that have no work left over.
    pub(crate) spacing: Duration,
    pub(crate) deputies: Totals,
    pub(crate) is_deputy: bool,
    encoded: Vec<u8>,
    pub(crate) statistics: Statistics,
    tap: Option<Tap>,
    pub(crate) versions: Versions,
    /// When the machine began its last turn, and how long it took.
    last_start: Time,
    last_work: Duration,
}

impl Driver {
    /// Listens as a node.
    pub fn bind(
        address: SocketAddr,
        secret: SecretKey,
        network: NetworkId,
    ) -> Result<Self, RuntimeError> {
        let mut driver = Self::new(address, secret, network, Role::Node)?;
        driver.socket.udp.iter_mut().for_each(Socket::open_letterbox);
        Ok(driver)
    }

    /// Listens as a client, whose address no node knows in advance.
    pub fn client(
        address: SocketAddr,
        secret: SecretKey,
        network: NetworkId,
    ) -> Result<Self, RuntimeError> {
        Self::new(address, secret, network, Role::Client)
    }

    fn new(
        address: SocketAddr,
        secret: SecretKey,
        network: NetworkId,
        role: Role,
    ) -> Result<Self, RuntimeError> {
        let socket = Wire::bind(address).map_err(|cause| RuntimeError::Bind { address, cause })?;
        Self::on(socket, secret, network, role)
    }

    pub(crate) fn on(
        socket: Wire,
        secret: SecretKey,
        network: NetworkId,
        role: Role,
    ) -> Result<Self, RuntimeError> {
        Ok(Self {
            socket,
            pilot: None,
            endpoint: Endpoint::new(secret, network.0, role, random_seed()?),
            streams: Streams::new(random_seed()?),
            intake: Intake::new(),
            pacing: Pacing::new(role),
            waker: Waker::new()?,
            spacing: Duration::ZERO,
            deputies: Totals::default(),
            is_deputy: false,
            encoded: Vec::new(),
            statistics: Statistics::default(),
            tap: None,
            versions: Versions::default(),
            last_start: Time(0),
            last_work: Duration::ZERO,
        })
    }

    /// The same as [`now`](crate::now).
    pub fn now(&self) -> Time {
        now()
    }

    /// The bound address, with the port that the system chose if it was 0.
    pub fn local_address(&self) -> SocketAddr {
        self.socket.address
    }

    /// The key that peers see.
    pub fn key(&self) -> PublicKey {
        self.endpoint.key()
    }

    /// A handle with which other threads end a wait.
    pub fn waker(&self) -> Waker {
        self.waker.clone()
    }

    /// The totals so far.
    pub fn statistics(&self) -> Statistics {
        Statistics { datagrams_shed: self.intake.shed, ..self.statistics }
            .plus(&self.deputies.get())
    }

    /// The trusted peers that have lately spoken another wire version, and which.
    pub fn foreign_peers(&self) -> Vec<(Peer, u8)> {
        self.versions.recent(now()).collect()
    }

    /// Says by which address the node is known. A socket with several then speaks first from that.
    pub fn set_home(&mut self, ip: IpAddr) {
        self.socket.set_home(ip);
    }

    /// For the lab only: delays or drops incoming datagrams.
    ///
    /// A delay counts from when the kernel got the datagram, so it overlaps an fsync just as a real
    /// network's would. No delay may be shorter than `least_delay`.
    pub fn set_link(&mut self, link: Link, least_delay: Duration) {
        (self.intake.link, self.intake.least_delay) = (Some(link), least_delay);
    }

    /// For the lab only: shows each message to `tap`.
    pub fn set_tap(&mut self, tap: Tap) {
        self.tap = Some(tap);
    }

    /// Waits for a datagram, the machine's deadline or a wake, but at most `max_wait`. Then gives
    /// the machine one turn.
    pub fn turn(
        &mut self,
        machine: &mut (impl Machine + ?Sized),
        max_wait: Duration,
    ) -> Result<(), RuntimeError> {
        // The caller may have used the machine since the last turn.
        self.transmit(machine);
        let deadline = machine.next_deadline();
        // Work that the last turn left over goes on at once.
        if deadline.is_none_or(|due| due > self.last_start) && !self.intake.has_leftovers() {
            // Not on the socket, so that senders need wake nobody.
            std::thread::sleep(
                self.pacing.pause(now()).max(self.last_start + self.spacing - now()),
            );
        }
        let deadline = deadline.into_iter().chain(self.streams.next_deadline()).min();
        let received = self.statistics.datagrams_received;
        let woken = self.wait(machine, deadline.into_iter().fold(now() + max_wait, Time::min))?;
        // Last, so that this turn has all that came before any datagram in it.
        self.receive(machine, Door::Letterbox)?;
        self.deliver(machine);
        let start = now();
        machine.advance(start);
        self.transmit(machine);
        let sync_start = machine.is_dirty().then(now);
        machine.commit().map_err(RuntimeError::Machine)?;
        let sync = sync_start.map(|start| now() - start);
        self.statistics.committing += sync.unwrap_or_default();
        self.transmit(machine);
        (self.last_start, self.last_work) = (start, now() - start);
        self.pacing.note_turn(woken, self.statistics.datagrams_received - received, sync, &System);
        Ok(())
    }

    /// Waits until there is cause for a turn, and says when that was. A datagram that a link holds back is none.
    fn wait(&mut self, machine: &(impl Machine + ?Sized), end: Time) -> std::io::Result<Time> {
        let mut may_go_on = false;
        loop {
            let time = now();
            let timeout = self.intake.next_deadline().map_or(end, |due| due.min(end)) - time;
            if may_go_on && timeout.is_zero() {
                return Ok(time);
            }
            let wakening =
                self.socket.wait(timeout, &self.waker, !self.intake.is_next_known(time))?;
            let woken = now();
            if wakening.is_readable {
                self.receive(machine, Door::Main)?;
            }
            may_go_on =
                wakening.is_only_readable && self.intake.link.is_some() && self.pilot.is_none();
            if !may_go_on {
                return Ok(woken);
            }
            // During a flood the letterbox ends each wait too, until it is emptied.
            if self.socket.udp.as_ref().is_some_and(|udp| udp.flooded_source().is_some()) {
                self.receive(machine, Door::Letterbox)?;
            }
        }
    }

    fn receive(&mut self, machine: &(impl Machine + ?Sized), door: Door) -> std::io::Result<()> {
        self.socket.receive(door, |address, asked, time, datagram| {
            self.statistics.datagrams_received += 1;
            self.statistics.bytes_received += datagram.len() as u64;
            match claimed_sender(datagram) {
                Ok((key, version)) => {
                    // Another version always costs a Diffie-Hellman, so it waits among strangers.
                    let from = Peer { key, address };
                    let is_trusted = version == VERSION && machine.trusts(&from);
                    self.intake.push(from, is_trusted, asked, time, datagram);
                }
                Err(_) => self.statistics.datagrams_rejected += 1,
            }
        })
    }

    fn deliver(&mut self, machine: &mut (impl Machine + ?Sized)) {
        let start = now();
        self.intake.begin_turn(start);
        while let Some(arrival) = self.intake.pop_quiet(start) {
            self.open(machine, arrival.time.max(self.last_start), arrival);
        }
        for _ in 0..TRUSTED_PER_TURN {
            let Some(arrival) = self.intake.pop_trusted() else { break };
            self.open(machine, start, arrival);
        }
        let end = now() + STRANGER_TIME.max(self.last_work / 2);
        for _ in 0..STRANGERS_PER_TURN {
            let Some(arrival) = self.intake.pop_stranger(start) else { break };
            self.open(machine, start, arrival);
            if now() >= end {
                break;
            }
        }
    }

    fn open<M: Machine + ?Sized>(&mut self, machine: &mut M, now: Time, mut arrival: Arrival) {
        let Arrival { from, is_trusted, asked, ref mut bytes, .. } = arrival;
        let origin = Origin { address: from.address, trusted: is_trusted, asked };
        let is_doubted = self.endpoint.doubts(origin, bytes);
        let received = self.statistics.messages_received;
        let (statistics, tap) = (&mut self.statistics, &mut self.tap);
        let mut hand_over = |machine: &mut M, message: Message| {
            if let Message::Unknown(_) = message {
                statistics.messages_malformed += 1;
            } else {
                statistics.messages_received += 1;
                tap.iter_mut().for_each(|tap| tap(&message, Some(&from)));
            }
            match message {
                Message::Reach(aside) if is_doubted => machine.handle_doubted(now, from, aside),
                message => machine.handle(now, from, message),
            }
        };
        let mut misplaced = 0;
        let handle = |delivery: Delivery| {
            let (Delivery::Message(bytes) | Delivery::Aside(bytes)) = delivery;
            let is_aside = matches!(delivery, Delivery::Aside(_));
            match Message::decode_any(bytes) {
                message if is_aside != matches!(message, Message::Reach(_)) => misplaced += 1,
                Message::Stream(packet) => {
                    if let Some(whole) = self.streams.receive(now, from, is_trusted, packet) {
                        machine.note_transfer(now, &from);
                        whole.into_iter().for_each(|message| hand_over(machine, message));
                    }
                    if let Some(bytes) = self.streams.take_resent_bytes() {
                        machine.note_resent(now, &from, bytes);
                    }
                }
                message => hand_over(machine, message),
            }
        };
        let outcome = self.endpoint.receive(now.0, origin, bytes, handle);
        self.statistics.messages_malformed += misplaced;
        self.statistics.datagrams_rejected += u64::from(outcome.is_err());
        if let Err(ReceiveError::Version(version)) = outcome {
            self.statistics.datagrams_foreign += 1;
            self.versions.hear(now, from, machine.trusts(&from), version);
        } else if self.statistics.messages_received != received {
            self.versions.forget(&from.key);
        }
        self.intake.recycle(arrival);
    }

    fn poll_message(&mut self, machine: &mut (impl Machine + ?Sized)) -> Option<(Peer, Message)> {
        let quiet = machine.poll_quiet();
        self.endpoint.set_quiet(quiet.is_some());
        quiet.or_else(|| machine.poll_transmit())
    }

    pub(crate) fn transmit(&mut self, machine: &mut (impl Machine + ?Sized)) {
        let now = now();
        let mut queued_bytes = 0;
        while let Some((peer, message)) = self.poll_message(machine) {
            self.encoded.clear();
            message.encode_into(&mut self.encoded);
            self.statistics.messages_sent += 1;
            self.tap.iter_mut().for_each(|tap| tap(&message, None));
            let is_trusted = machine.trusts(&peer);
            if !self.streams.take(now, peer, is_trusted, &message, &self.encoded) {
                self.send(now, peer, is_trusted, message);
            }
            queued_bytes += self.encoded.len();
            if queued_bytes >= FLUSH_BYTES {
                queued_bytes = 0;
                self.flush(now);
            }
        }
        while let Some((peer, message)) = self.streams.poll_transmit(now) {
            self.encoded.clear();
            message.encode_into(&mut self.encoded);
            self.send(now, peer, machine.trusts(&peer), message);
        }
        self.flush(now);
    }

    /// Sends `message`, which has been encoded.
    fn send(&mut self, now: Time, peer: Peer, trusted: bool, message: Message) {
        let outcome = if let Message::Reach(message) = message {
            self.send_aside(peer, message)
        } else {
            let to = Remote { key: peer.key, address: peer.address, trusted };
            self.endpoint.send(now.0, to, &self.encoded)
        };
        if let Err(error) = outcome {
            self.statistics.send_failures += 1;
            tracing::debug!(peer = %peer.address, %error, "a message was not sent");
        }
    }

    fn send_aside(&mut self, to: Peer, message: reach::Message) -> Result<(), SendError> {
        let transmit = self.endpoint.aside(to.key, to.address, &self.encoded)?;
        let send = match message {
            reach::Message::Knock { .. } => Socket::knock,
            // The address that the node is known by may be the very one that has stopped working.
            reach::Message::Ask { .. } => Socket::send_unbound,
            _ => Socket::send,
        };
        self.socket.udp.iter_mut().for_each(|udp| send(udp, &transmit, &mut self.statistics));
        Ok(())
    }

    fn flush(&mut self, now: Time) {
        let mut start = None;
        while let Some(transmit) = self.endpoint.poll_transmit(now.0) {
            start.get_or_insert_with(crate::now);
            self.socket.send(&transmit, &mut self.statistics);
        }
        self.socket.flush(&mut self.statistics);
        self.statistics.sending += start.map(|start| crate::now() - start).unwrap_or_default();
    }
}
