//! What a running node says about itself.

use std::io;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Instant;

use serde::{Deserialize, Serialize};
use thistle_crypto::PublicKey;
use thistle_gateway::Gauge;
use thistle_money::NetworkId;
use thistle_node::{Phase, Reach};
use thistle_protocol::Time;
use thistle_runtime::Driver;

use crate::board::{BoardFile, BoardStatus};
use crate::listener::Remote;
use crate::{NodeDirectory, files};

/// What a running node says about itself.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Status {
    /// The version of the running program.
    pub release: String,
    /// The node's key.
    pub key: PublicKey,
    /// Where it tells others to reach it.
    pub address: SocketAddr,
    /// Where its settings say that it is.
    pub configured_address: SocketAddr,
    /// Its network.
    pub network: NetworkId,
    /// The time since it opened its store.
    pub uptime_s: u64,
    /// Its seat, cells and work.
    #[serde(flatten)]
    pub node: thistle_node::Status,
    /// Its socket's counters.
    pub traffic: Traffic,
    /// Its gateway, if it offers one.
    pub gateway: Option<thistle_gateway::Status>,
    /// The space that its store takes.
    pub store_bytes: u64,
    /// The space left on that disk.
    pub free_bytes: u64,
    /// Damaged stores that were set aside, and that the operator has not deleted.
    pub damaged_stores: Vec<PathBuf>,
    /// What it shares with the other nodes of its machine.
    #[serde(default)]
    pub board: Option<BoardStatus>,
}

impl Status {
    /// Neighbours poll a node every few seconds, so one that hears nothing for this long is cut off.
    pub const SILENCE_S: u64 = 10;

    /// Whether strangers can reach the node.
    pub fn is_reachable(&self) -> bool {
        self.node.whereabouts.reach == Reach::Reached && self.traffic.silent_s < Self::SILENCE_S
    }

    /// Why the node is not doing its work, if it is not. To stand aside is to do it.
    pub fn ailment(&self) -> Option<&'static str> {
        match self.node.phase {
            _ if !self.node.stalled.is_empty() => Some("some of its cells are stalled"),
            Phase::Member if !self.is_reachable() => Some("it is not reached"),
            Phase::Member if self.node.unsealed > 0 => Some("it is catching up"),
            Phase::Member | Phase::Aside => None,
            _ => Some("it is no member"),
        }
    }
}

/// What has passed through the socket since the node started.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Traffic {
    /// Bytes of datagrams that came in.
    pub received_bytes: u64,
    /// Bytes of datagrams that went out.
    pub sent_bytes: u64,
    /// Messages from authenticated senders.
    pub received_messages: u64,
    /// Datagrams dropped unopened, because of overload.
    pub shed_datagrams: u64,
    /// The time since the last of those messages, or since the start.
    pub silent_s: u64,
    /// Datagrams from nodes or wallets of another wire version.
    pub other_version_datagrams: u64,
    /// The members that have lately sent such datagrams.
    pub other_versions: Vec<OtherVersion>,
}

/// A member that this node cannot talk to.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct OtherVersion {
    /// Where it is.
    pub address: SocketAddr,
    /// The wire version that it speaks.
    pub version: u8,
}

/// Follows a socket's counters from turn to turn.
pub struct Meter {
    received_messages: u64,
    heard_at: Time,
}

impl Meter {
    pub fn new(driver: &Driver) -> Self {
        Self { received_messages: 0, heard_at: driver.now() }
    }

    pub fn follow(&mut self, driver: &Driver) {
        let received = driver.statistics().messages_received;
        if std::mem::replace(&mut self.received_messages, received) != received {
            self.heard_at = driver.now();
        }
    }

    pub fn read(&self, driver: &Driver) -> Traffic {
        let (totals, foreign) = (driver.statistics(), driver.foreign_peers().into_iter());
        Traffic {
            received_bytes: totals.bytes_received,
            sent_bytes: totals.bytes_sent,
            received_messages: totals.messages_received,
            shed_datagrams: totals.datagrams_shed,
            silent_s: (driver.now() - self.heard_at).as_secs(),
            other_version_datagrams: totals.datagrams_foreign,
            other_versions: foreign
                .map(|(peer, version)| OtherVersion { address: peer.address, version })
                .collect(),
        }
    }
}

/// Puts a [`Status`] together on a listener's thread, so that the run loop never walks the disk.
#[derive(Clone)]
pub struct Reporter {
    pub remote: Remote,
    pub directory: NodeDirectory,
    pub network: NetworkId,
    pub started: Instant,
    pub gauge: Option<Gauge>,
    pub board: Arc<BoardFile>,
}

impl Reporter {
    pub fn status(&self) -> io::Result<Status> {
        let (node, traffic) = self.remote.call(|node, traffic| (node.status(), traffic))?;
        let (peer, store) = (self.directory.peer(), self.directory.store_path());
        let disk = rustix::fs::statvfs(&store)?;
        Ok(Status {
            release: env!("CARGO_PKG_VERSION").into(),
            key: peer.key,
            address: node.whereabouts.address,
            configured_address: peer.address,
            network: self.network,
            uptime_s: self.started.elapsed().as_secs(),
            node,
            traffic,
            gateway: self.gauge.as_ref().map(Gauge::read),
            store_bytes: files::size_bytes(&store),
            free_bytes: disk.f_bavail.saturating_mul(disk.f_frsize),
            board: Some(self.board.status()),
            damaged_stores: self.directory.damaged_stores(),
        })
    }
}
