//! Where a driver's datagrams come and go: its UDP socket, or a gateway.

use std::{
    io,
    net::{IpAddr, SocketAddr},
    time::Duration,
};

use rustix::{
    event::{PollFd, PollFlags, Timespec, poll},
    io::Errno,
};
use thistle_protocol::Time;
use thistle_transport::Transmit;

use crate::{
    Statistics, Waker, now,
    socket::{Door, Socket},
    tunnels::Tunnels,
};

/// How a wait ended.
pub(crate) struct Wakening {
    /// Receiving is worth a try.
    pub is_readable: bool,
    /// Nothing but the socket ended it.
    pub is_only_readable: bool,
}

pub(crate) struct Wire {
    pub address: SocketAddr,
    /// A client that has gateways does without, if the system gives it none.
    pub udp: Option<Socket>,
    pub tunnels: Tunnels,
}

impl Wire {
    pub fn bind(address: SocketAddr) -> io::Result<Self> {
        let udp = Socket::bind(address)?;
        Ok(Self { address: udp.address, udp: Some(udp), tunnels: Tunnels::default() })
    }

    pub fn without_udp() -> Self {
        Self { address: ([0; 4], 0).into(), udp: None, tunnels: Tunnels::default() }
    }

    /// Waits for a wake, a signal, the timeout or, if `is_listening`, a datagram.
    pub fn wait(
        &self,
        timeout: Duration,
        waker: &Waker,
        is_listening: bool,
    ) -> io::Result<Wakening> {
        if timeout.is_zero() || self.tunnels.has_unread {
            return Ok(Wakening { is_readable: true, is_only_readable: false });
        }
        let mut sources = [(); 4].map(|()| PollFd::new(waker.chime(), PollFlags::IN));
        let mut count = 1;
        let sockets = [
            self.udp.as_ref().map(Socket::source),
            self.udp.as_ref().and_then(Socket::flooded_source),
            self.tunnels.source(),
        ];
        for socket in sockets.into_iter().flatten().filter(|_| is_listening) {
            sources[count] = socket;
            count += 1;
        }
        match poll(&mut sources[..count], Timespec::try_from(timeout).ok().as_ref()) {
            Ok(_) | Err(Errno::INTR) => {}
            Err(error) => return Err(error.into()),
        }
        let [is_woken, are_ready @ ..] = sources.map(|source| !source.revents().is_empty());
        if is_woken {
            waker.silence();
        }
        let is_ready = are_ready.contains(&true);
        Ok(Wakening {
            is_readable: is_ready || !is_listening,
            is_only_readable: is_ready && !is_woken,
        })
    }

    /// See [`Socket::receive`].
    pub fn receive(
        &mut self,
        door: Door,
        mut take: impl FnMut(SocketAddr, Option<IpAddr>, Time, &[u8]),
    ) -> io::Result<()> {
        if door == Door::Main {
            self.tunnels.receive(|source, datagram| take(source, None, now(), datagram));
        }
        self.udp.as_mut().map_or(Ok(()), |udp| udp.receive(door, take))
    }

    pub fn set_home(&mut self, ip: IpAddr) {
        self.udp.iter_mut().for_each(|udp| udp.set_home(ip));
    }

    pub fn send(&mut self, transmit: &Transmit, statistics: &mut Statistics) {
        if !self.tunnels.send(transmit, statistics) {
            self.udp.iter_mut().for_each(|udp| udp.send(transmit, statistics));
        }
    }

    pub fn flush(&mut self, statistics: &mut Statistics) {
        self.udp.iter_mut().for_each(|udp| udp.flush(statistics));
    }
}
