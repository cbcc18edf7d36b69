//! Runs the node's gateway, and keeps it told of the members.

use std::net::IpAddr;
use std::time::{Duration, Instant};

use thistle_gateway::{Gateway, Gauge};
use thistle_overlay::Roster;
use thistle_protocol::Network;
use thistle_runtime::names;

use crate::{Config, DaemonError};

/// The roster is copied at most this often, since that takes a millisecond in a large network.
const INTERVAL: Duration = Duration::from_millis(200);

pub struct NodeGateway {
    gateway: Gateway,
    /// The node's address and the roster's version when it was last told, and when it may be again.
    told: Option<(IpAddr, u64)>,
    due: Instant,
}

impl NodeGateway {
    /// Starts, if the settings have a gateway.
    pub fn start(config: &Config, network: &Network) -> Result<Option<Self>, DaemonError> {
        let Some(settings) = &config.gateway else { return Ok(None) };
        let ip = config.socket(network.family())?.ip();
        let gateway = Gateway::start(settings, network, ip, names::system)
            .map_err(|cause| DaemonError::Gateway { address: settings.listen, cause })?;
        Ok(Some(Self { gateway, told: None, due: Instant::now() }))
    }

    pub fn gauge(&self) -> Gauge {
        self.gateway.gauge()
    }

    pub fn follow(&mut self, home: IpAddr, roster: &Roster) {
        let state = Some((home, roster.version()));
        if self.told != state && self.due <= Instant::now() {
            (self.told, self.due) = (state, Instant::now() + INTERVAL);
            self.gateway.set_members(home, roster.live().iter().map(|seat| seat.address).collect());
        }
    }
}
