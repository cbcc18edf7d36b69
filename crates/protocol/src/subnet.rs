//! The unit by which a node shares its time between strangers.

use std::net::IpAddr;

use crate::Peer;

/// An IPv4 address, or an IPv6 /48. Keys are free, and so are the addresses within one IPv6 site.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Subnet(u64);

impl Subnet {
    /// Where `peer` sends from.
    pub fn of(peer: &Peer) -> Self {
        Self::around(peer.address.ip())
    }

    /// The one that `ip` is in.
    pub fn around(ip: IpAddr) -> Self {
        Self(match ip.to_canonical() {
            IpAddr::V4(address) => address.to_bits().into(),
            IpAddr::V6(address) => 1 << 48 | (address.to_bits() >> 80) as u64,
        })
    }
}

/// One user of a subnet, as far as a node can tell. A gateway gives each wallet a port of its own.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Sender {
    /// Whose share it draws on.
    pub subnet: Subnet,
    /// Its source port.
    pub port: u16,
}

impl Sender {
    /// Where `peer` sends from.
    pub fn of(peer: &Peer) -> Self {
        Self { subnet: Subnet::of(peer), port: peer.address.port() }
    }
}
