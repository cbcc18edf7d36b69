//! Which addresses a node may send to on another's word.

use std::net::IpAddr;

/// Whether someone at `source` may have a node send to `target`: only if that is no more private.
pub fn may_name(source: IpAddr, target: IpAddr) -> bool {
    scope(target) >= scope(source).max(Scope::Machine)
}

/// From how far away an address can be reached.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Scope {
    Nowhere,
    Machine,
    Site,
    World,
}

fn scope(ip: IpAddr) -> Scope {
    match ip.to_canonical() {
        ip if ip.is_unspecified() || ip.is_multicast() => Scope::Nowhere,
        ip if ip.is_loopback() => Scope::Machine,
        IpAddr::V4(ip) if ip.is_broadcast() => Scope::Nowhere,
        // Shared by the customers of one carrier, as in RFC 6598.
        IpAddr::V4(ip) if matches!(ip.octets(), [100, 64..128, ..]) => Scope::Site,
        IpAddr::V4(ip) if ip.is_private() || ip.is_link_local() => Scope::Site,
        IpAddr::V6(ip) if ip.is_unique_local() || ip.is_unicast_link_local() => Scope::Site,
        _ => Scope::World,
    }
}
