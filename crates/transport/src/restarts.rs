//! Datagrams of another stream than their sender was last heard in.
//!
//! They are from a peer that has restarted, or are recordings of its earlier runs. Only the first can
//! return a challenge, so they wait for that.

use std::net::SocketAddr;

use thistle_crypto::PublicKey;

use crate::datagram::Stream;
use crate::limits::{DATAGRAM_BYTES, HELD_BYTES, HELD_MICROS};
use crate::pool::Pool;

/// The largest message, and some small ones.
const MOST_DATAGRAMS: usize = 256;

pub(crate) type Run = (PublicKey, Stream, SocketAddr);

pub(crate) struct Restarts(pub Pool<Run, Vec<Vec<u8>>>);

impl Restarts {
    pub fn new() -> Self {
        Self(Pool::new(HELD_BYTES, HELD_MICROS))
    }

    /// Keeps a datagram that is still sealed, if there is room.
    pub fn hold(&mut self, now_micros: u64, run: Run, datagram: &[u8]) {
        let mut held = self.take(&run);
        if held.len() < MOST_DATAGRAMS {
            held.push(datagram.to_vec());
        }
        let bytes = held.len() * DATAGRAM_BYTES;
        self.0.put(now_micros, run, held, bytes);
    }

    pub fn take(&mut self, run: &Run) -> Vec<Vec<u8>> {
        self.0.take(run).unwrap_or_default()
    }
}
