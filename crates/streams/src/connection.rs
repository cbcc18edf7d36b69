//! One connection of QUIC, on the caller's clock.
//!
//! Each has an endpoint to itself, so no peer's packets can reach another's connection, and a fault
//! in QUIC ends only the connection that it happens in.

use std::net::{Ipv4Addr, SocketAddr, SocketAddrV4};
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::BytesMut;
use quinn_proto::{
    ClientConfig, ConnectionId, DatagramEvent, Endpoint, EndpointConfig, MtuDiscoveryConfig,
    RandomConnectionIdGenerator, ServerConfig, TransportConfig, VarInt,
};
use thistle_protocol::Time;
use thistle_protocol::stream::Packet;

use crate::congestion;
use crate::limits::{MEMORY, MESSAGES, PACKETS_PER_TURN, pending_bytes};
use crate::plain::{Plain, TAG_BYTES};

/// The least that QUIC allows.
pub(crate) const PACKET_BYTES: usize = 1200;
/// The transport follows a peer that moves, so to QUIC all are at one made-up address.
const PEER: SocketAddr = SocketAddr::V4(SocketAddrV4::new(Ipv4Addr::LOCALHOST, 1));
/// A lost first packet is repeated after three of these.
const ASSUMED_ROUND_TRIP: Duration = Duration::from_millis(120);

pub(crate) struct Connection {
    pub number: u32,
    quic: quinn_proto::Connection,
    endpoint: Endpoint,
    /// One moment on both clocks. Only differences from it are ever used.
    origin: (Time, Instant),
    /// It may have something to send.
    is_stirred: bool,
    /// QUIC has panicked or run away.
    is_broken: bool,
    timer: Option<Time>,
}

/// A sender's parameters are those of a stranger's receiver, since it assumes them of any receiver.
fn settings(is_trusted: bool) -> Arc<TransportConfig> {
    let window = VarInt::from_u32(pending_bytes(is_trusted) as u32);
    let mut config = TransportConfig::default();
    config
        .max_concurrent_bidi_streams(VarInt::from_u32(0))
        .max_concurrent_uni_streams(VarInt::from_u32(2 * MESSAGES as u32))
        .receive_window(window)
        .stream_receive_window(window)
        .send_fairness(false)
        // Loss is told by time alone, since jitter reorders a burst by far more than three packets.
        .packet_threshold(u32::MAX)
        .time_threshold(2.0)
        .datagram_receive_buffer_size(None)
        .max_idle_timeout(MEMORY.try_into().ok())
        .initial_rtt(ASSUMED_ROUND_TRIP)
        .mtu_discovery_config(None::<MtuDiscoveryConfig>)
        .congestion_controller_factory(Arc::new(congestion::Factory));
    Arc::new(config)
}

fn endpoint(seed: [u8; 32], server: Option<ServerConfig>) -> Endpoint {
    let mut config = EndpointConfig::new(Arc::new(Plain));
    config.cid_generator(|| Box::new(RandomConnectionIdGenerator::new(0))).grease_quic_bit(false);
    Endpoint::new(Arc::new(config), server.map(Arc::new), false, Some(seed))
}

fn unpack(packet: &Packet) -> BytesMut {
    let mut bytes = BytesMut::zeroed(packet.len() + TAG_BYTES);
    bytes[..packet.len()].copy_from_slice(packet);
    bytes
}

/// Whether it is of the kind that opens a connection.
pub(crate) fn is_opening(packet: &Packet) -> bool {
    packet.first().is_some_and(|first| first & 0xf0 == 0xc0)
}

/// Whether its sender has finished the handshake.
pub(crate) fn is_established(packet: &Packet) -> bool {
    packet.first().is_some_and(|first| first & 0x80 == 0)
}

impl Connection {
    pub fn open(now: Time, number: u32, seed: [u8; 32]) -> Self {
        let (origin, mut endpoint) = ((now, Instant::now()), endpoint(seed, None));
        let mut config = ClientConfig::new(Arc::new(Plain));
        config.transport_config(settings(false));
        config.initial_dst_cid_provider(Arc::new(|| ConnectionId::new(&[1; 8])));
        let (_, quic) =
            endpoint.connect(origin.1, config, PEER, "").expect("the settings are valid");
        Self { number, quic, endpoint, origin, is_stirred: true, is_broken: false, timer: None }
    }

    pub fn accept(
        now: Time,
        number: u32,
        seed: [u8; 32],
        is_trusted: bool,
        first: &Packet,
    ) -> Option<Self> {
        let mut config = ServerConfig::new(Arc::new(Plain), Arc::new(Plain));
        config.transport_config(settings(is_trusted));
        let (origin, mut endpoint) = ((now, Instant::now()), endpoint(seed, Some(config)));
        let (_, quic) = contain(|| {
            let event =
                endpoint.handle(origin.1, PEER, None, None, unpack(first), &mut Vec::new())?;
            let DatagramEvent::NewConnection(incoming) = event else { return None };
            endpoint.accept(incoming, origin.1, &mut Vec::new(), None).ok()
        })??;
        endpoint.set_server_config(None);
        Some(Self {
            number,
            quic,
            endpoint,
            origin,
            is_stirred: true,
            is_broken: false,
            timer: None,
        })
    }

    fn instant(&self, now: Time) -> Instant {
        self.origin.1 + (now - self.origin.0)
    }

    /// The only way to QUIC. If `work` panics, the connection is broken, and no more is done on it.
    pub fn with<T>(&mut self, work: impl FnOnce(&mut quinn_proto::Connection) -> T) -> Option<T> {
        self.guarded(|it| work(&mut it.quic))
    }

    fn guarded<T>(&mut self, work: impl FnOnce(&mut Self) -> T) -> Option<T> {
        let outcome = (!self.is_broken).then(|| contain(|| work(self))).flatten();
        (self.is_broken, self.is_stirred) = (outcome.is_none(), true);
        outcome
    }

    pub fn receive(&mut self, now: Time, packet: &Packet) {
        let (now, bytes) = (self.instant(now), unpack(packet));
        self.guarded(|it| {
            if let Some(DatagramEvent::ConnectionEvent(_, event)) =
                it.endpoint.handle(now, PEER, None, None, bytes, &mut Vec::new())
            {
                it.quic.handle_event(event);
            }
        });
    }

    /// All that is due. If QUIC finds no end of that, the connection is broken.
    pub fn transmit(&mut self, now: Time) -> Vec<Packet> {
        let packets = self.guarded(|it| {
            Vec::from_iter(std::iter::from_fn(|| it.poll_transmit(now)).take(PACKETS_PER_TURN + 1))
        });
        let packets = packets.filter(|it| it.len() <= PACKETS_PER_TURN);
        (self.is_broken, self.is_stirred) = (packets.is_none(), false);
        packets.unwrap_or_default()
    }

    fn poll_transmit(&mut self, now: Time) -> Option<Packet> {
        if self.timer.take_if(|due| *due <= now).is_some() {
            self.quic.handle_timeout(self.instant(now));
        }
        let mut bytes = Vec::new();
        if self.quic.poll_transmit(self.instant(now), 1, &mut bytes).is_none() {
            // These are about ids and resets, which an endpoint of one connection has no use for.
            while self.quic.poll_endpoint_events().is_some() {}
            let rounded_up = |due| self.origin.0 + (due - self.origin.1) + Duration::from_micros(1);
            self.timer = self.quic.poll_timeout().map(rounded_up);
            return None;
        }
        bytes.truncate(bytes.len() - TAG_BYTES);
        Some(bytes)
    }

    pub fn next_deadline(&self) -> Option<Time> {
        if self.is_stirred { Some(Time(0)) } else { self.timer }
    }

    pub fn is_broken(&self) -> bool {
        self.is_broken
    }

    pub fn has_ended(&self) -> bool {
        self.is_broken || self.quic.is_closed()
    }
}

/// QUIC's state is all in one connection, which is dropped after a panic.
fn contain<T>(work: impl FnOnce() -> T) -> Option<T> {
    catch_unwind(AssertUnwindSafe(work)).ok()
}
