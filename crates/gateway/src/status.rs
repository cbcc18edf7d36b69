//! What a gateway says about itself.

use std::net::SocketAddr;
use std::sync::{Arc, Mutex};

use serde::{Deserialize, Serialize};

/// A gateway's state, and its totals since it started. Bytes are those of datagrams.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Status {
    /// Where it listens, unless it has stopped.
    pub address: Option<SocketAddr>,
    /// The wallets that are connected.
    pub connections: usize,
    /// The most that it takes: its setting, or fewer if it may not open enough files.
    pub max_connections: usize,
    /// Connections that it took.
    pub accepted_connections: u64,
    /// Requests that it turned down, and connections that it closed to make room.
    pub refused_connections: u64,
    /// The last wallet was turned down because the proxy did not say where it came from.
    #[serde(default)]
    pub lacks_forwarded_address: bool,
    /// From wallets to nodes.
    pub forwarded_bytes: u64,
    /// From nodes to wallets.
    pub returned_bytes: u64,
    /// Datagrams to or from an address that is no member's.
    pub forbidden_datagrams: u64,
    /// Datagrams that waited too long, or found no room.
    pub dropped_datagrams: u64,
    /// How often a wallet, a subnet or the whole gateway had to wait for its allowance of bytes.
    pub throttled_turns: u64,
}

/// Reads a gateway's [`Status`] from any thread.
#[derive(Clone, Debug, Default)]
pub struct Gauge(Arc<Mutex<Status>>);

impl Gauge {
    /// The status after the gateway's last round.
    pub fn read(&self) -> Status {
        *self.0.lock().expect("nothing panics with the lock")
    }

    pub(crate) fn write(&self, status: Status) {
        *self.0.lock().expect("nothing panics with the lock") = status;
    }
}

impl Status {
    /// The name, meaning and value of each metric.
    pub fn metrics(&self) -> [(&'static str, &'static str, u64); 10] {
        [
            ("gateway_up", "1 if the gateway runs.", self.address.is_some().into()),
            ("gateway_connections", "Wallets connected.", self.connections as u64),
            ("gateway_max_connections", "The most wallets.", self.max_connections as u64),
            ("gateway_accepted_total", "Connections taken.", self.accepted_connections),
            ("gateway_refused_total", "Connections turned down.", self.refused_connections),
            ("gateway_forwarded_bytes_total", "Bytes passed to nodes.", self.forwarded_bytes),
            ("gateway_returned_bytes_total", "Bytes passed to wallets.", self.returned_bytes),
            (
                "gateway_forbidden_total",
                "Datagrams to or from no member.",
                self.forbidden_datagrams,
            ),
            ("gateway_dropped_total", "Datagrams dropped in overload.", self.dropped_datagrams),
            ("gateway_throttled_total", "Waits for an allowance of bytes.", self.throttled_turns),
        ]
    }
}
