//! The `[gateway]` of `node.toml`.

use std::net::{IpAddr, SocketAddr};
use std::num::NonZeroU16;

use serde::{Deserialize, Serialize};

/// What an operator may set.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Settings {
    /// The TCP socket that takes plain WebSockets.
    pub listen: SocketAddr,
    /// The TLS proxy in front of it. Only this address is believed about whom it forwards for.
    pub proxy: Option<IpAddr>,
    /// The most wallets at once. Each takes a UDP port and two open files.
    #[serde(default = "usual_connections")]
    pub max_connections: NonZeroU16,
    /// The most that it forwards, both ways together.
    #[serde(default = "usual_rate")]
    pub max_mbit_per_s: NonZeroU16,
}

fn usual_connections() -> NonZeroU16 {
    const { NonZeroU16::new(5000).unwrap() }
}

/// What a node's own replies leave of a link of 100 Mbit/s.
fn usual_rate() -> NonZeroU16 {
    const { NonZeroU16::new(32).unwrap() }
}

impl Settings {
    /// The defaults, for a gateway at `listen`.
    pub fn new(listen: SocketAddr) -> Self {
        Self {
            listen,
            proxy: None,
            max_connections: usual_connections(),
            max_mbit_per_s: usual_rate(),
        }
    }

    pub(crate) fn bytes_per_s(&self) -> u64 {
        u64::from(self.max_mbit_per_s.get()) * 1_000_000 / 8
    }
}
