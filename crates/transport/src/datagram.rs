//! The box around the frames: static Diffie-Hellman, then AEGIS-128L.
//!
//! ```text
//! version (1) | sender key (32) | stream (12) | counter (4) | encrypted frames | tag (16)
//! ```
//!
//! A pair's keys outlive both processes, so nonces cannot simply count from zero. Each link draws
//! a random *stream* and counts within it, which is why the cipher has a 128-bit nonce.
//!
//! The box is the same in every version, so that two can prove to each other that they differ.

use aegis::aegis128l::Aegis128L;
use thistle_crypto::{Hash, PublicKey, SecretKey, hash};

use crate::{ReceiveError, limits::DATAGRAM_BYTES, truncated};

/// The wire version. It is the last: later releases add frames and messages under it, by levels.
pub const VERSION: u8 = 5;
/// The first byte of a datagram of this version that need not wake its recipient.
pub const QUIET_VERSION: u8 = VERSION | 0x80;
/// Every QUIC packet has this bit in its first byte. No version has, so the two can share a port.
const QUIC_BIT: u8 = 0x40;
const _: () = assert!(VERSION & QUIC_BIT == 0);
/// No version has had longer datagrams.
const LONGEST_BYTES: usize = 1_452;
const TAG_BYTES: usize = 16;
pub(crate) const HEADER_BYTES: usize = 1 + 32 + 16;
pub(crate) const OVERHEAD_BYTES: usize = HEADER_BYTES + TAG_BYTES;

type Cipher = Aegis128L<TAG_BYTES>;
pub(crate) type Stream = [u8; 12];

#[derive(Clone, Copy)]
pub(crate) struct Nonce {
    pub stream: Stream,
    pub counter: u32,
}

impl Nonce {
    fn bytes(self) -> [u8; 16] {
        let mut bytes = [0; 16];
        bytes[..12].copy_from_slice(&self.stream);
        bytes[12..].copy_from_slice(&self.counter.to_le_bytes());
        bytes
    }
}

#[derive(Clone, Copy)]
pub(crate) struct Header {
    pub version: u8,
    pub sender: PublicKey,
    pub nonce: Nonce,
}

impl Header {
    pub fn read(datagram: &[u8]) -> Result<Self, ReceiveError> {
        let (&version, rest) = datagram.split_first().ok_or(ReceiveError::Malformed)?;
        let version = if version == QUIET_VERSION { VERSION } else { version };
        let longest = if version == VERSION { DATAGRAM_BYTES } else { LONGEST_BYTES };
        if version & QUIC_BIT != 0 || !(OVERHEAD_BYTES..=longest).contains(&datagram.len()) {
            return Err(ReceiveError::Malformed);
        }
        let fields = || {
            let (sender, rest) = rest.split_first_chunk()?;
            let (stream, rest) = rest.split_first_chunk()?;
            let nonce =
                Nonce { stream: *stream, counter: u32::from_le_bytes(*rest.first_chunk()?) };
            Some(Self { version, sender: PublicKey(*sender), nonce })
        };
        fields().ok_or(ReceiveError::Malformed)
    }

    pub fn write(&self, out: &mut Vec<u8>) {
        out.push(self.version);
        out.extend_from_slice(&self.sender.0);
        out.extend_from_slice(&self.nonce.bytes());
    }
}

/// The key that a datagram says it is from, and its version. Nothing is checked, so use them only
/// to rank work.
pub fn claimed_sender(datagram: &[u8]) -> Result<(PublicKey, u8), ReceiveError> {
    Header::read(datagram).map(|header| (header.sender, header.version))
}

/// One key for each direction, so that a datagram cannot be reflected at its sender.
#[derive(Clone)]
pub(crate) struct PairKeys {
    sending: [u8; 16],
    receiving: [u8; 16],
}

impl PairKeys {
    pub fn derive(
        secret: &SecretKey,
        peer: &PublicKey,
        network: &Hash,
        version: u8,
    ) -> Option<Self> {
        let shared = secret.shared(peer)?;
        let key = |from: &PublicKey, to: &PublicKey| {
            truncated(hash("thistle/transport/key", &(version, network, &shared, from, to)))
        };
        let own = secret.public();
        Some(Self { sending: key(&own, peer), receiving: key(peer, &own) })
    }

    /// Encrypts the header and frames at `out[start..]` in place, and appends the tag.
    pub fn seal(&self, nonce: Nonce, out: &mut Vec<u8>, start: usize) {
        let (header, frames) = out[start..].split_at_mut(HEADER_BYTES);
        let tag = Cipher::new(&self.sending, &nonce.bytes()).encrypt_in_place(frames, header);
        out.extend_from_slice(&tag);
    }

    /// Decrypts in place a datagram whose [`Header`] was read, and returns its frames.
    pub fn open<'a>(&self, nonce: Nonce, datagram: &'a mut [u8]) -> Result<&'a [u8], ReceiveError> {
        let (header, rest) = datagram.split_at_mut(HEADER_BYTES);
        let (frames, tag) = rest.split_last_chunk_mut().ok_or(ReceiveError::Malformed)?;
        Cipher::new(&self.receiving, &nonce.bytes())
            .decrypt_in_place(frames, tag, header)
            .map_err(|_| ReceiveError::NotAuthentic)?;
        Ok(frames)
    }
}
