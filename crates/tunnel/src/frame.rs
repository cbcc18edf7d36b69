//! One binary WebSocket message.
//!
//! ```text
//! 0 | IPv4 address (4)  | port (2, little-endian) | datagram
//! 1 | IPv6 address (16) | port (2, little-endian) | datagram
//! 2 | a welcome, in borsh
//! ```
//!
//! A mark has the form of a datagram of 8 bytes for `0.0.0.0:0`, which a gateway of 0.7.0 drops. It would close the
//! connection on a new kind.

use std::net::{IpAddr, Ipv4Addr, SocketAddr};

use borsh::{BorshDeserialize, BorshSerialize};
use thistle_money::NetworkId;
use thistle_protocol::Peer;

use crate::DATAGRAM_BYTES;

/// The longest frame that a wallet sends.
pub const MAX_DATAGRAM_FRAME_BYTES: usize = 1 + 16 + 2 + DATAGRAM_BYTES;
/// The longest that a gateway sends. It holds four addresses for each seed of the largest group.
pub const MAX_FRAME_BYTES: usize = 8 * 1024;
const WELCOME: u8 = 2;
const NOBODY: SocketAddr = SocketAddr::new(IpAddr::V4(Ipv4Addr::UNSPECIFIED), 0);

const _: () = assert!(MAX_DATAGRAM_FRAME_BYTES <= MAX_FRAME_BYTES);

/// A gateway's first message.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Welcome {
    /// Whose members it forwards to.
    pub network: NetworkId,
    /// Where the names of the named seeds lead. A false address is no worse than a silent one.
    pub seeds: Vec<Peer>,
}

/// What a wallet and a gateway say to each other.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Frame<'a> {
    /// A sealed datagram for the node at this address, or from it.
    Datagram(SocketAddr, &'a [u8]),
    /// The gateway has taken the connection.
    Welcome(Welcome),
    /// A number of the wallet's, which the gateway returns once it has forwarded all that came before.
    Mark(u64),
}

/// Why bytes are not a [`Frame`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("a message must be an address and a datagram of 1 to {DATAGRAM_BYTES} bytes")]
pub struct FrameError;

impl<'a> Frame<'a> {
    /// Reads a whole message.
    pub fn decode(mut bytes: &'a [u8]) -> Result<Self, FrameError> {
        if let [WELCOME, welcome @ ..] = bytes {
            let welcome =
                borsh::from_slice(welcome).ok().filter(|_| bytes.len() <= MAX_FRAME_BYTES);
            return welcome.map(Self::Welcome).ok_or(FrameError);
        }
        let address = SocketAddr::deserialize(&mut bytes).map_err(|_| FrameError)?;
        if let (NOBODY, Ok(mark)) = (address, bytes.try_into()) {
            return Ok(Self::Mark(u64::from_le_bytes(mark)));
        }
        let fits = (1..=DATAGRAM_BYTES).contains(&bytes.len());
        fits.then_some(Self::Datagram(address, bytes)).ok_or(FrameError)
    }

    /// The message.
    pub fn encode(&self) -> Vec<u8> {
        match self {
            Self::Datagram(address, bytes) => {
                borsh::to_vec(address).map(|it| [&it, *bytes].concat())
            }
            Self::Welcome(welcome) => borsh::to_vec(&(WELCOME, welcome)),
            Self::Mark(mark) => borsh::to_vec(&(NOBODY, mark)),
        }
        .expect("memory takes every write")
    }
}
