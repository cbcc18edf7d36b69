//! A second socket on a node's port, for datagrams that need not wake it.
//!
//! A datagram costs a sleeping process far more than it costs one that is awake. So the kernel sorts
//! them by their first byte, and the node empties this socket in each turn but does not wait on it.

use std::{io, net::UdpSocket, time::Duration};

use quinn_udp::UdpSocketState;
use thistle_protocol::Time;

/// So many at once are a flood, which could fill the socket and push stamps out while the node sleeps.
const FLOOD_DATAGRAMS: usize = 32;
const FLOOD_MEMORY: Duration = Duration::from_secs(60);

pub(crate) struct Letterbox {
    pub udp: UdpSocket,
    pub state: UdpSocketState,
    watched_until: Time,
}

impl Letterbox {
    /// `main` was bound without sharing, so no other process of ours has its port or can get it.
    #[cfg(target_os = "linux")]
    pub fn beside(main: &UdpSocket) -> io::Result<Self> {
        use nix::libc::{
            BPF_ABS, BPF_B, BPF_JEQ, BPF_JMP, BPF_K, BPF_LD, BPF_RET, sock_filter, sock_fprog,
        };
        use nix::sys::socket::{setsockopt, sockopt::AttachReusePortCbpf};
        use rustix::net::sockopt::set_socket_reuseport;

        let address = main.local_addr()?;
        let socket = crate::udp::unbound(address)?;
        set_socket_reuseport(main, true)?;
        set_socket_reuseport(&socket, true)?;
        rustix::net::bind(&socket, &address)?;
        // It returns the number of a socket, in the order of their binding.
        let step = |code: u32, k, jf| sock_filter { code: code as u16, jt: 0, jf, k };
        let mut steps = [
            step(BPF_LD | BPF_B | BPF_ABS, 0, 0),
            step(BPF_JMP | BPF_JEQ | BPF_K, thistle_transport::QUIET_VERSION.into(), 1),
            step(BPF_RET | BPF_K, 1, 0),
            step(BPF_RET | BPF_K, 0, 0),
        ];
        let program = sock_fprog { len: steps.len() as u16, filter: steps.as_mut_ptr() };
        setsockopt(main, AttachReusePortCbpf, &program)?;
        let udp = UdpSocket::from(socket);
        Ok(Self { state: crate::udp::tune(&udp)?, udp, watched_until: Time(0) })
    }

    #[cfg(not(target_os = "linux"))]
    pub fn beside(_main: &UdpSocket) -> io::Result<Self> {
        Err(io::ErrorKind::Unsupported.into())
    }

    pub fn note_emptied(&mut self, datagrams: usize) {
        if datagrams >= FLOOD_DATAGRAMS {
            self.watched_until = crate::now() + FLOOD_MEMORY;
        }
    }

    /// Whether its datagrams wake the node like any others.
    pub fn is_watched(&self) -> bool {
        self.watched_until > Time(0) && crate::now() < self.watched_until
    }
}
