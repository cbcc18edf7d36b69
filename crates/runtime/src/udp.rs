//! Making UDP sockets.

use std::{
    io,
    net::{SocketAddr, UdpSocket},
    os::fd::OwnedFd,
};

use quinn_udp::UdpSocketState;
use rustix::net::{AddressFamily, SocketType, sockopt};

/// Asked of the kernel for each direction, which caps it at `net.core.rmem_max` and `wmem_max`.
/// It holds what arrives during an fsync, and takes no memory while it is empty.
const KERNEL_BUFFER_BYTES: usize = 16 * 1024 * 1024;

/// A socket of `address`'s family alone, whatever the system's default is.
pub(crate) fn unbound(address: SocketAddr) -> io::Result<OwnedFd> {
    let family = if address.is_ipv4() { AddressFamily::INET } else { AddressFamily::INET6 };
    let socket = rustix::net::socket(family, SocketType::DGRAM, None)?;
    rustix::io::fcntl_setfd(&socket, rustix::io::FdFlags::CLOEXEC)?;
    if address.is_ipv6() {
        sockopt::set_ipv6_v6only(&socket, true)?;
    }
    Ok(socket)
}

pub(crate) fn open(address: SocketAddr) -> io::Result<UdpSocket> {
    let socket = unbound(address)?;
    rustix::net::bind(&socket, &address)?;
    Ok(socket.into())
}

pub(crate) fn tune(udp: &UdpSocket) -> io::Result<UdpSocketState> {
    let state = UdpSocketState::new(udp.into())?;
    // A system that refuses any of these still works, with more loss or less precision.
    let _ = state.set_recv_buffer_size(udp.into(), KERNEL_BUFFER_BYTES);
    let _ = state.set_send_buffer_size(udp.into(), KERNEL_BUFFER_BYTES);
    Ok(state)
}
