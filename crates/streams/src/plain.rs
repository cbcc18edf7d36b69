//! What QUIC has in place of TLS here: no protection, and a handshake that only swaps its parameters.
//!
//! Each packet lies inside one of the transport's datagrams, and each connection is fed by one key alone.

use std::any::Any;
use std::sync::Arc;

use bytes::BytesMut;
use quinn_proto::crypto::{
    AeadKey, ClientConfig, CryptoError, ExportKeyingMaterialError, HandshakeTokenKey, HeaderKey,
    HmacKey, KeyPair, Keys, PacketKey, ServerConfig, Session, UnsupportedVersion,
};
use quinn_proto::transport_parameters::TransportParameters;
use quinn_proto::{ConnectError, ConnectionId, Side, TransportError};

use crate::connection::PACKET_BYTES;
use crate::frames;
use crate::limits::CARRIER_BYTES;

/// What a message adds to the packet that it carries.
const WRAPPING_BYTES: usize = 10;
/// QUIC's least packet size is more than a datagram has room for. So each ends in a tag of zeros, which is not sent.
pub(crate) const TAG_BYTES: usize = PACKET_BYTES + WRAPPING_BYTES - CARRIER_BYTES;

pub(crate) struct Plain;

/// The packet key of one end. It opens only what that end [expects](frames::are_expected).
struct Sieve(Side);

fn packet_keys(side: Side) -> KeyPair<Box<dyn PacketKey>> {
    KeyPair { local: Box::new(Sieve(side)), remote: Box::new(Sieve(side)) }
}

fn keys(side: Side) -> Keys {
    Keys {
        header: KeyPair { local: Box::new(Plain), remote: Box::new(Plain) },
        packet: packet_keys(side),
    }
}

/// Each end says its parameters at QUIC's first level, and one byte at the second.
struct Handshake {
    side: Side,
    own: TransportParameters,
    theirs: Option<TransportParameters>,
    has_heard_all: bool,
    steps_taken: u8,
}

impl Handshake {
    fn start(side: Side, own: &TransportParameters) -> Box<dyn Session> {
        Box::new(Self { side, own: *own, theirs: None, has_heard_all: false, steps_taken: 0 })
    }
}

impl Session for Handshake {
    fn read_handshake(&mut self, mut bytes: &[u8]) -> Result<bool, TransportError> {
        match self.theirs {
            None => self.theirs = Some(TransportParameters::read(self.side, &mut bytes)?),
            Some(_) => self.has_heard_all = self.steps_taken >= 2,
        }
        Ok(false)
    }

    fn write_handshake(&mut self, out: &mut Vec<u8>) -> Option<Keys> {
        if self.steps_taken == 0 && (self.side.is_client() || self.theirs.is_some()) {
            self.own.write(out);
            self.steps_taken = 1;
        }
        match self.steps_taken {
            1 if self.theirs.is_some() => {}
            2 if self.side.is_server() || self.has_heard_all => out.push(1),
            _ => return None,
        }
        self.steps_taken += 1;
        Some(keys(self.side))
    }

    fn is_handshaking(&self) -> bool {
        !self.has_heard_all
    }

    /// A sender assumes its own until it knows better, so that its first packets carry data.
    fn transport_parameters(&self) -> Result<Option<TransportParameters>, TransportError> {
        Ok(Some(self.theirs.unwrap_or(self.own)))
    }

    fn early_crypto(&self) -> Option<(Box<dyn HeaderKey>, Box<dyn PacketKey>)> {
        Some((Box::new(Plain), Box::new(Sieve(self.side))))
    }

    fn early_data_accepted(&self) -> Option<bool> {
        Some(true)
    }

    fn initial_keys(&self, _: &ConnectionId, _: Side) -> Keys {
        keys(self.side)
    }

    fn next_1rtt_keys(&mut self) -> Option<KeyPair<Box<dyn PacketKey>>> {
        Some(packet_keys(self.side))
    }

    fn handshake_data(&self) -> Option<Box<dyn Any>> {
        None
    }

    fn peer_identity(&self) -> Option<Box<dyn Any>> {
        None
    }

    fn is_valid_retry(&self, _: &ConnectionId, _: &[u8], _: &[u8]) -> bool {
        false
    }

    fn export_keying_material(
        &self,
        _: &mut [u8],
        _: &[u8],
        _: &[u8],
    ) -> Result<(), ExportKeyingMaterialError> {
        Err(ExportKeyingMaterialError)
    }
}

impl ClientConfig for Plain {
    fn start_session(
        self: Arc<Self>,
        _: u32,
        _: &str,
        own: &TransportParameters,
    ) -> Result<Box<dyn Session>, ConnectError> {
        Ok(Handshake::start(Side::Client, own))
    }
}

impl ServerConfig for Plain {
    fn start_session(self: Arc<Self>, _: u32, own: &TransportParameters) -> Box<dyn Session> {
        Handshake::start(Side::Server, own)
    }

    fn initial_keys(&self, _: u32, _: &ConnectionId) -> Result<Keys, UnsupportedVersion> {
        Ok(keys(Side::Server))
    }

    fn retry_tag(&self, _: u32, _: &ConnectionId, _: &[u8]) -> [u8; 16] {
        [0; 16]
    }
}

impl PacketKey for Sieve {
    fn encrypt(&self, _: u64, packet: &mut [u8], _: usize) {
        packet.iter_mut().rev().take(TAG_BYTES).for_each(|byte| *byte = 0);
    }

    fn decrypt(&self, _: u64, header: &[u8], payload: &mut BytesMut) -> Result<(), CryptoError> {
        payload.truncate(payload.len().checked_sub(TAG_BYTES).ok_or(CryptoError)?);
        frames::are_expected(self.0, header, payload).then_some(()).ok_or(CryptoError)
    }

    fn tag_len(&self) -> usize {
        TAG_BYTES
    }

    fn confidentiality_limit(&self) -> u64 {
        u64::MAX
    }

    fn integrity_limit(&self) -> u64 {
        u64::MAX
    }
}

impl HeaderKey for Plain {
    fn decrypt(&self, _: usize, _: &mut [u8]) {}

    fn encrypt(&self, _: usize, _: &mut [u8]) {}

    fn sample_size(&self) -> usize {
        16
    }
}

/// For QUIC's stateless resets, which are not used. The token differs from every packet's tag.
impl HmacKey for Plain {
    fn sign(&self, _: &[u8], signature: &mut [u8]) {
        signature.fill(u8::MAX);
    }

    fn signature_len(&self) -> usize {
        32
    }

    fn verify(&self, _: &[u8], _: &[u8]) -> Result<(), CryptoError> {
        Err(CryptoError)
    }
}

/// Nor are its address tokens.
impl HandshakeTokenKey for Plain {
    fn aead_from_hkdf(&self, _: &[u8]) -> Box<dyn AeadKey> {
        Box::new(Self)
    }
}

impl AeadKey for Plain {
    fn seal(&self, _: &mut Vec<u8>, _: &[u8]) -> Result<(), CryptoError> {
        Ok(())
    }

    fn open<'a>(&self, _: &'a mut [u8], _: &[u8]) -> Result<&'a mut [u8], CryptoError> {
        Err(CryptoError)
    }
}
