//! The peers that have proved to speak another wire version.

use std::{collections::BTreeMap, time::Duration};

use thistle_crypto::PublicKey;
use thistle_protocol::{Network, Peer, Time};
use thistle_transport::VERSION;

use crate::RuntimeError;

/// A peer that still runs says it again within this time.
const MEMORY: Duration = Duration::from_secs(120);
const MOST_PEERS: usize = 64;
/// Strangers cost nothing to make, so the log names one of them this often at most.
const STRANGER_LOG_GAP: Duration = Duration::from_secs(60);
/// How long a client waits for any peer of its own version.
const PATIENCE: Duration = Duration::from_secs(3);

#[derive(Default)]
pub(crate) struct Versions {
    /// Trusted peers only: the version, and when it was last heard.
    peers: BTreeMap<PublicKey, (Peer, u8, Time)>,
    first_heard: Option<Time>,
    next_stranger_log: Time,
    /// For a client, how many peers must include an honest one.
    witnesses: Option<usize>,
}

impl Versions {
    pub fn of_client(network: &Network) -> Self {
        Self { witnesses: Some(network.quorum().witnesses()), ..Self::default() }
    }

    pub fn hear(&mut self, now: Time, peer: Peer, is_trusted: bool, version: u8) {
        self.peers.retain(|_, (_, _, heard)| now - *heard < MEMORY);
        self.first_heard.get_or_insert(now);
        let is_kept =
            is_trusted && (self.peers.len() < MOST_PEERS || self.peers.contains_key(&peer.key));
        let is_news = if is_kept {
            self.peers.insert(peer.key, (peer, version, now)).is_none()
        } else {
            now >= self.next_stranger_log
        };
        if is_news {
            self.next_stranger_log = now + STRANGER_LOG_GAP;
            let (peer, is_member, own) = (peer.address, is_trusted, VERSION);
            tracing::warn!(%peer, is_member, version, own, "a peer speaks another wire version; upgrade the older side");
        }
    }

    /// The peer has spoken this version after all.
    pub fn forget(&mut self, key: &PublicKey) {
        self.peers.remove(key);
    }

    pub fn recent(&self, now: Time) -> impl Iterator<Item = (Peer, u8)> {
        let recent = self.peers.values().filter(move |(_, _, heard)| now - *heard < MEMORY);
        recent.map(|&(peer, version, _)| (peer, version))
    }

    /// Fails once a client can tell that waiting is of no use: more peers speak another version than can
    /// lie, and nobody has ever answered in this one. Otherwise each is just one faulty member.
    pub fn check(&mut self, now: Time, has_been_answered: bool) -> Result<(), RuntimeError> {
        let Some(needed) = self.witnesses else { return Ok(()) };
        let is_alone =
            !has_been_answered && self.first_heard.is_some_and(|at| now - at >= PATIENCE);
        let witness = self.recent(now).nth(needed - 1).filter(|_| is_alone);
        let Some((peer, version)) = witness else { return Ok(()) };
        self.peers.clear();
        Err(RuntimeError::Version { address: peer.address, version })
    }
}
