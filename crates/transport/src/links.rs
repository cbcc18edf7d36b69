//! This endpoint's secrets, and the bounded cache of what it knows about each peer.

use std::{
    net::{IpAddr, SocketAddr},
    ops::{Index, IndexMut},
};

use foldhash::HashMap;
use thistle_crypto::{Hash, PublicKey, SecretKey, hash};

use crate::{
    datagram::{Nonce, PairKeys, Stream, VERSION},
    frame::Token,
    limits::{CACHED_PEERS, VALIDATION_MICROS},
    path::Path,
    replay::ReplayWindow,
    truncated,
};

/// A key is probed once in this time, with a burst for one that is sought at several addresses.
const PROBE_MICROS: u64 = 250_000;
const PROBE_BURST: u64 = 4;

pub(crate) struct Identity {
    pub secret: SecretKey,
    network: Hash,
    seed: Hash,
    draws: u64,
}

impl Identity {
    pub fn new(secret: SecretKey, network: Hash, seed: [u8; 32]) -> Self {
        Self { secret, network, seed: Hash(seed), draws: 0 }
    }

    pub fn random<const N: usize>(&mut self) -> [u8; N] {
        self.draws += 1;
        truncated(hash("thistle/transport/random", &(self.seed, self.draws)))
    }

    pub fn pair_keys(&self, peer: &PublicKey) -> Option<PairKeys> {
        self.pair_keys_in(VERSION, peer)
    }

    pub fn pair_keys_in(&self, version: u8, peer: &PublicKey) -> Option<PairKeys> {
        PairKeys::derive(&self.secret, peer, &self.network, version)
    }

    /// Tokens are computed and not stored, so a forged source address costs no memory.
    pub fn token(&self, now_micros: u64, peer: &PublicKey, address: SocketAddr) -> Token {
        let ip = match address {
            SocketAddr::V4(address) => address.ip().to_ipv6_mapped(),
            SocketAddr::V6(address) => *address.ip(),
        };
        let epoch = now_micros / VALIDATION_MICROS;
        let subject = (self.seed, epoch, peer, ip.octets(), address.port());
        truncated(hash("thistle/transport/token", &subject))
    }

    /// What `peer` must return in a new stream for that to follow `last`. No earlier stream has seen it.
    pub fn succession_token(&self, peer: &PublicKey, last: Stream) -> Token {
        truncated(hash("thistle/transport/succession", &(self.seed, peer, last)))
    }

    /// Whether `token` was sent to `address` in this epoch or the last.
    pub fn issued(
        &self,
        token: Token,
        now_micros: u64,
        peer: &PublicKey,
        address: SocketAddr,
    ) -> bool {
        [now_micros, now_micros.saturating_sub(VALIDATION_MICROS)]
            .into_iter()
            .any(|time| self.token(time, peer, address) == token)
    }
}

pub(crate) struct Link {
    pub peer: PublicKey,
    pub keys: PairKeys,
    pub window: ReplayWindow,
    pub path: Path,
    /// Which of this host's addresses the peer last sent to.
    pub asked: Option<IpAddr>,
    /// The peer's last challenge, until a datagram has carried it back.
    pub proof: Option<Token>,
    /// The serial number of the outbox batch that last took a message for this peer.
    pub batch: Option<u64>,
    nonce: Option<Nonce>,
    /// When all probes so far will have been paid for.
    probed_until_micros: u64,
    /// How many more passes of the eviction hand this link survives without being used.
    lives: u8,
}

impl Link {
    pub fn next_nonce(&mut self, identity: &mut Identity) -> Nonce {
        let next = self
            .nonce
            .and_then(|last| Some(Nonce { counter: last.counter.checked_add(1)?, ..last }))
            .unwrap_or_else(|| Nonce { stream: identity.random(), counter: 0 });
        *self.nonce.insert(next)
    }

    /// Whether a challenge may go to an address that has not spoken. Counts it if so.
    pub fn may_probe(&mut self, now_micros: u64) -> bool {
        let until_micros = self.probed_until_micros.max(now_micros) + PROBE_MICROS;
        let is_allowed = until_micros <= now_micros + PROBE_BURST * PROBE_MICROS;
        if is_allowed {
            self.probed_until_micros = until_micros;
        }
        is_allowed
    }

    /// Marks the link as used. A flood of fresh keys evicts its own links before trusted ones.
    pub fn touch(&mut self, trusted: bool) {
        let lives = if trusted { 8 } else { 2 * u8::from(self.path.is_validated()) };
        self.lives = self.lives.max(lives);
    }
}

/// At most [`CACHED_PEERS`] links, evicted by the clock algorithm.
#[derive(Default)]
pub(crate) struct Links {
    slots: Vec<Link>,
    by_peer: HashMap<PublicKey, u32>,
    hand: usize,
}

impl Links {
    pub fn len(&self) -> usize {
        self.slots.len()
    }

    pub fn find(&self, peer: &PublicKey) -> Option<usize> {
        self.by_peer.get(peer).map(|&slot| slot as usize)
    }

    pub fn insert(&mut self, peer: PublicKey, keys: PairKeys, address: SocketAddr) -> usize {
        let (window, path) = (ReplayWindow::default(), Path::unheard(address));
        let link = Link {
            peer,
            keys,
            window,
            path,
            asked: None,
            proof: None,
            batch: None,
            nonce: None,
            probed_until_micros: 0,
            lives: 0,
        };
        let slot = if self.slots.len() < CACHED_PEERS {
            self.slots.push(link);
            self.slots.len() - 1
        } else {
            let slot = self.victim();
            self.by_peer.remove(&self.slots[slot].peer);
            self.slots[slot] = link;
            slot
        };
        self.by_peer.insert(peer, slot as u32);
        slot
    }

    fn victim(&mut self) -> usize {
        loop {
            self.hand = (self.hand + 1) % self.slots.len();
            match &mut self.slots[self.hand].lives {
                0 => return self.hand,
                lives => *lives -= 1,
            }
        }
    }
}

impl Index<usize> for Links {
    type Output = Link;

    fn index(&self, slot: usize) -> &Link {
        &self.slots[slot]
    }
}

impl IndexMut<usize> for Links {
    fn index_mut(&mut self, slot: usize) -> &mut Link {
        &mut self.slots[slot]
    }
}
