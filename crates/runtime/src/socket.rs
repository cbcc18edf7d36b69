//! The UDP socket: batched receives and segmented sends.

use std::{
    io::{self, IoSliceMut},
    net::{IpAddr, SocketAddr, UdpSocket},
    time::Duration,
};

use quinn_udp::{RecvMeta, UdpSocketState};
use rustix::{
    event::{PollFd, PollFlags},
    time::{ClockId, clock_gettime},
};
use thistle_protocol::Time;
use thistle_transport::{Transmit, limits::DATAGRAM_BYTES};

use crate::{
    Statistics,
    letterbox::Letterbox,
    now,
    singles::Singles,
    udp::{open, tune},
};

/// Buffers filled by one system call. Each can take a whole train, but only touched pages are resident.
const BUFFERS: usize = 16;
const BUFFER_BYTES: usize = 64 * 1024;
/// The most receive calls in one turn, so that a flood cannot keep the machine from running.
const CALLS_PER_TURN: usize = 256;

/// Which of the two queues of a port.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Door {
    Main,
    Letterbox,
}

pub(crate) struct Socket {
    udp: UdpSocket,
    state: UdpSocketState,
    pub address: SocketAddr,
    /// The address that the node is known by, and whether this host has it.
    home: Option<(IpAddr, bool)>,
    /// Only ever sends, so that no firewall is opened for it. Made when first needed.
    back_door: Option<UdpSocket>,
    letterbox: Option<Letterbox>,
    buffers: Vec<u8>,
    singles: Singles,
}

impl Socket {
    pub fn bind(address: SocketAddr) -> io::Result<Self> {
        let udp = open(address)?;
        let state = tune(&udp)?;
        #[cfg(target_os = "linux")]
        {
            use rustix::net::sockopt::{Ipv4PathMtuDiscovery, set_ip_mtu_discover};
            // We never shrink datagrams, so the kernel must fragment them on a narrower path.
            let _ = set_ip_mtu_discover(&udp, Ipv4PathMtuDiscovery::WANT);
            // The default slack would make every deadline 50 µs late.
            let _ = rustix::thread::set_current_timer_slack(std::num::NonZeroU64::new(1_000));
        }
        Ok(Self {
            address: udp.local_addr()?,
            udp,
            state,
            home: None,
            back_door: None,
            letterbox: None,
            singles: Singles::default(),
            buffers: vec![0; BUFFERS * BUFFER_BYTES],
        })
    }

    /// Where the system refuses, every datagram wakes the node.
    pub fn open_letterbox(&mut self) {
        let explain = |error: &_| tracing::debug!(%error, "upkeep will wake this node");
        self.letterbox = Letterbox::beside(&self.udp).inspect_err(explain).ok();
    }

    /// What to wait on besides [`Self::source`], during a flood of quiet datagrams.
    pub fn flooded_source(&self) -> Option<PollFd<'_>> {
        let letterbox = self.letterbox.as_ref().filter(|it| it.is_watched())?;
        Some(PollFd::new(&letterbox.udp, PollFlags::IN))
    }

    /// What to wait on for a datagram.
    pub fn source(&self) -> PollFd<'_> {
        PollFd::new(&self.udp, PollFlags::IN)
    }

    /// Passes each waiting datagram to `take`, with its source, the address that it was sent to if
    /// this socket has several, and the time the kernel got it.
    pub fn receive(
        &mut self,
        door: Door,
        mut take: impl FnMut(SocketAddr, Option<IpAddr>, Time, &[u8]),
    ) -> io::Result<()> {
        let (udp, state) = match (door, &self.letterbox) {
            (Door::Main, _) => (&self.udp, &self.state),
            (Door::Letterbox, Some(letterbox)) => (&letterbox.udp, &letterbox.state),
            (Door::Letterbox, None) => return Ok(()),
        };
        let (mut chunks, mut total) = (self.buffers.chunks_mut(BUFFER_BYTES), 0);
        let mut buffers: [IoSliceMut; BUFFERS] =
            std::array::from_fn(|_| IoSliceMut::new(chunks.next().unwrap_or_default()));
        let mut details = [RecvMeta::default(); BUFFERS];
        for _ in 0..CALLS_PER_TURN {
            let count = match state.recv(udp.into(), &mut buffers, &mut details) {
                Ok(count) => count,
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => break,
                Err(error) => return Err(error),
            };
            let (now, wall_clock) =
                (now(), Duration::try_from(clock_gettime(ClockId::Realtime)).unwrap_or_default());
            for (buffer, detail) in buffers.iter().zip(&details).take(count) {
                let age =
                    detail.timestamp.map_or(Duration::ZERO, |at| wall_clock.saturating_sub(at));
                let arrival = Time(now.0.saturating_sub(age.as_micros() as u64));
                let source = SocketAddr::new(detail.addr.ip(), detail.addr.port());
                let asked = detail.dst_ip.filter(|_| self.address.ip().is_unspecified());
                for datagram in buffer[..detail.len].chunks(detail.stride.max(1)) {
                    take(source, asked, arrival, datagram);
                }
            }
            total += count;
            if count < BUFFERS.min(quinn_udp::BATCH_SIZE) {
                break;
            }
        }
        if let (Door::Letterbox, Some(letterbox)) = (door, &mut self.letterbox) {
            letterbox.note_emptied(total);
        }
        Ok(())
    }

    /// Makes `ip` the source for peers that have asked no other, if it is this host's.
    pub fn set_home(&mut self, ip: IpAddr) {
        if self.address.ip().is_unspecified() && self.home.is_none_or(|(home, _)| home != ip) {
            self.home = Some((ip, open(SocketAddr::new(ip, 0)).is_ok()));
        }
    }

    /// A train goes at once, and a lone datagram by the next [`Self::flush`].
    pub fn send(&mut self, transmit: &Transmit, statistics: &mut Statistics) {
        let home = self.home.and_then(|(ip, is_here)| is_here.then_some(ip));
        let (to, source) = (transmit.address, transmit.source.or(home));
        // Some network cards and narrow paths refuse a train, yet take its datagrams one by one.
        if (2..=self.state.max_gso_segments()).contains(&transmit.datagrams().len())
            && self.send_now(to, source, transmit.bytes, statistics)
        {
            return;
        }
        for datagram in transmit.datagrams() {
            // The host may have lost the address since.
            if source.is_none() || !self.send_now(to, source, datagram, statistics) {
                self.singles.push(&self.udp, to, datagram, statistics);
            }
        }
    }

    fn send_now(
        &self,
        destination: SocketAddr,
        src_ip: Option<IpAddr>,
        contents: &[u8],
        statistics: &mut Statistics,
    ) -> bool {
        let segment_size = Some(DATAGRAM_BYTES);
        let train = quinn_udp::Transmit { destination, ecn: None, contents, segment_size, src_ip };
        let is_sent = self.state.try_send((&self.udp).into(), &train).is_ok();
        if is_sent {
            statistics.datagrams_sent += contents.len().div_ceil(DATAGRAM_BYTES) as u64;
            statistics.bytes_sent += contents.len() as u64;
        }
        is_sent
    }

    /// Sends one datagram from whichever address the system picks, by the next [`Self::flush`].
    pub fn send_unbound(&mut self, transmit: &Transmit, statistics: &mut Statistics) {
        self.singles.push(&self.udp, transmit.address, transmit.bytes, statistics);
    }

    /// Sends one datagram as a stranger would: from a port that its recipient has never sent to.
    pub fn knock(&mut self, transmit: &Transmit, statistics: &mut Statistics) {
        if self.back_door.is_none() {
            let socket = open(SocketAddr::new(self.address.ip(), 0));
            self.back_door = socket.and_then(|it| it.set_nonblocking(true).map(|()| it)).ok();
        }
        match self.back_door.as_ref().map(|udp| udp.send_to(transmit.bytes, transmit.address)) {
            Some(Ok(bytes)) => {
                statistics.datagrams_sent += 1;
                statistics.bytes_sent += bytes as u64;
            }
            _ => statistics.send_failures += 1,
        }
    }

    pub fn flush(&mut self, statistics: &mut Statistics) {
        self.singles.flush(&self.udp, statistics);
    }
}
