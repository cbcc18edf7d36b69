//! `node.toml`: what an operator may set.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::path::PathBuf;

use serde::{Deserialize, Serialize};
use thistle_membership::Providers;
use thistle_money::{Deposit, NetworkId};
use thistle_protocol::Family;

use crate::files::Version;
use crate::{DaemonError, GatewaySettings};

/// A node's settings. They are read at start.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Config {
    #[serde(default)]
    version: Version,
    /// The UDP socket to open.
    pub listen: SocketAddr,
    /// Where others reach that socket, if not at `listen`.
    pub advertise: Option<SocketAddr>,
    /// Where to serve Prometheus metrics over HTTP. They are off by default.
    pub metrics: Option<SocketAddr>,
    /// Where the operator wants to be paid. The node tells anyone who asks.
    pub payout_address: Option<Deposit>,
    /// A table of providers. Without one, they go by prefix.
    pub providers: Option<PathBuf>,
    /// The node's autonomous system, if that table lacks its address.
    pub own_provider: Option<u32>,
    /// A gateway for wallets without UDP. There is none by default.
    pub gateway: Option<GatewaySettings>,
}

impl Config {
    /// The defaults, for a node that is reached at `listen`.
    pub fn new(listen: SocketAddr) -> Self {
        Self {
            version: Version,
            listen,
            advertise: None,
            metrics: None,
            payout_address: None,
            providers: None,
            own_provider: None,
            gateway: None,
        }
    }

    /// Where others reach the node.
    pub fn address(&self) -> SocketAddr {
        let address = self.advertise.unwrap_or(self.listen);
        SocketAddr::new(address.ip().to_canonical(), address.port())
    }

    /// The socket to open in a network of `family`. Either wildcard stands for that family's.
    pub fn socket(&self, family: Family) -> Result<SocketAddr, DaemonError> {
        let ip: IpAddr = match (self.listen.ip(), family) {
            (ip, Family::V4) if ip.is_unspecified() => Ipv4Addr::UNSPECIFIED.into(),
            (ip, Family::V6) if ip.is_unspecified() => Ipv6Addr::UNSPECIFIED.into(),
            (ip, _) => check_family(self.listen, family).map(|()| ip.to_canonical())?,
        };
        Ok(SocketAddr::new(ip, self.listen.port()))
    }

    /// Refuses a payout address that nobody on `network` could pay.
    pub fn check_payout(&self, network: NetworkId) -> Result<(), DaemonError> {
        let is_payable = self.payout_address.iter().all(|it| it.is_payable_on(network));
        is_payable.then_some(()).ok_or(DaemonError::ForeignPayout)
    }

    /// Reads the table that it names.
    pub fn read_providers(&self) -> Result<Providers, DaemonError> {
        match self.providers.as_deref() {
            Some(path) if path.is_relative() => {
                Err(DaemonError::malformed(path)("`providers` in node.toml must be a whole path"))
            }
            Some(path) => crate::providers::read(path),
            None => Ok(Providers::default()),
        }
    }

    pub(crate) fn check(&self) -> Result<(), DaemonError> {
        check_reachable(self.address())
    }
}

pub fn check_family(address: SocketAddr, family: Family) -> Result<(), DaemonError> {
    (Family::of(address) == family).then_some(()).ok_or(DaemonError::Family { address, family })
}

pub fn check_reachable(address: SocketAddr) -> Result<(), DaemonError> {
    let ip = address.ip();
    if ip.is_unspecified() || ip.is_multicast() || ip != ip.to_canonical() || address.port() == 0 {
        return Err(DaemonError::Unreachable(address));
    }
    Ok(())
}
