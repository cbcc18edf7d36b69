//! The turn: receive, advance, send, commit, send.

use std::{net::SocketAddr, time::Duration};

use thistle_crypto::{PublicKey, SecretKey};
use thistle_money::NetworkId;
use thistle_protocol::{Machine, Message, Peer, Time, limits::MAX_MESSAGE_BYTES};
use thistle_transport::{Endpoint, Remote, Role, claimed_sender, limits::MESSAGE_BYTES};

use crate::{
    Link, RuntimeError, Statistics, Waker,
    intake::{Arrival, Intake, STRANGERS_PER_TURN, TRUSTED_PER_TURN},
    now,
    pacing::{Pacing, total_wait},
    random_seed,
    socket::Socket,
};

const _: () = assert!(MAX_MESSAGE_BYTES <= MESSAGE_BYTES);

/// How long a turn may spend on strangers, each of whom may cost a Diffie-Hellman. After a long
/// turn they get half as long as it took: the machine refuses better than this drops.
const STRANGER_TIME: Duration = Duration::from_millis(5);
/// A long burst is put on the wire in parts of this size, which keeps the outbox small.
const FLUSH_BYTES: usize = 512 * 1024;

/// A socket, and the transport of one identity.
pub struct Driver {
    socket: Socket,
    endpoint: Endpoint,
    intake: Intake,
    pacing: Pacing,
    waker: Waker,
    encoded: Vec<u8>,
    statistics: Statistics,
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
        Self::new(address, secret, network, Role::Node)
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
        Ok(Self {
            socket: Socket::bind(address).map_err(|cause| RuntimeError::Bind { address, cause })?,
            endpoint: Endpoint::new(secret, network.0, role, random_seed()?),
            intake: Intake::new(),
            pacing: Pacing::new(role),
            waker: Waker::new()?,
            encoded: Vec::new(),
            statistics: Statistics::default(),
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
    }

    /// For the lab only: delays or drops incoming datagrams.
    ///
    /// A delay counts from when the kernel got the datagram, so it overlaps an fsync just as a real
    /// network's would.
    pub fn set_link(&mut self, link: Link) {
        self.intake.link = Some(link);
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
        let deadline = machine.next_deadline().into_iter().chain(self.intake.next_deadline()).min();
        // Work that the last turn left over goes on at once.
        if deadline.is_none_or(|deadline| deadline > self.last_start) {
            // Not on the socket, so that senders need wake nobody.
            std::thread::sleep(self.pacing.pause(now()));
        }
        let timeout = deadline.map_or(max_wait, |deadline| max_wait.min(deadline - now()));
        let is_readable = self.socket.wait(timeout, &self.waker, !self.intake.is_next_known())?;
        let (woken, received) = (now(), self.statistics.datagrams_received);
        if is_readable {
            self.receive(machine)?;
        }
        self.deliver(machine);
        let start = now();
        machine.advance(start);
        self.transmit(machine);
        machine.commit().map_err(RuntimeError::Machine)?;
        self.transmit(machine);
        (self.last_start, self.last_work) = (start, now() - start);
        self.pacing.note_turn(woken, self.statistics.datagrams_received - received, total_wait);
        Ok(())
    }

    fn receive(&mut self, machine: &(impl Machine + ?Sized)) -> std::io::Result<()> {
        self.socket.receive(|address, time, datagram| {
            self.statistics.datagrams_received += 1;
            self.statistics.bytes_received += datagram.len() as u64;
            match claimed_sender(datagram).map(|key| Peer { key, address }) {
                Ok(from) => self.intake.push(from, machine.trusts(&from), time, datagram),
                Err(_) => self.statistics.datagrams_rejected += 1,
            }
        })
    }

    fn deliver(&mut self, machine: &mut (impl Machine + ?Sized)) {
        let start = now();
        self.intake.begin_turn(start);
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

    fn open(&mut self, machine: &mut (impl Machine + ?Sized), now: Time, mut arrival: Arrival) {
        let Arrival { from, is_trusted, ref mut bytes, .. } = arrival;
        let handle = |_, bytes: &[u8]| match Message::decode(bytes) {
            Ok(message) => {
                self.statistics.messages_received += 1;
                machine.handle(now, from, message);
            }
            Err(_) => self.statistics.messages_malformed += 1,
        };
        if self.endpoint.receive(now.0, from.address, is_trusted, bytes, handle).is_err() {
            self.statistics.datagrams_rejected += 1;
        }
        self.intake.recycle(arrival);
    }

    pub(crate) fn transmit(&mut self, machine: &mut (impl Machine + ?Sized)) {
        let now = now();
        let mut queued_bytes = 0;
        while let Some((peer, message)) = machine.poll_transmit() {
            self.encoded.clear();
            message.encode_into(&mut self.encoded);
            let to =
                Remote { key: peer.key, address: peer.address, trusted: machine.trusts(&peer) };
            self.statistics.messages_sent += 1;
            if let Err(error) = self.endpoint.send(now.0, to, &self.encoded) {
                self.statistics.send_failures += 1;
                tracing::debug!(peer = %peer.address, %error, "a message was not sent");
            }
            queued_bytes += self.encoded.len();
            if queued_bytes >= FLUSH_BYTES {
                queued_bytes = 0;
                self.flush(now);
            }
        }
        self.flush(now);
    }

    fn flush(&mut self, now: Time) {
        while let Some(transmit) = self.endpoint.poll_transmit(now.0) {
            self.socket.send(&transmit, &mut self.statistics);
        }
        self.socket.flush(&mut self.statistics);
    }
}
