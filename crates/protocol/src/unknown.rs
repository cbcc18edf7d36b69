//! Messages that this release cannot read.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::Message;

/// The first byte of a [`Message::Request`]. Its id follows, at every level.
const REQUEST: u8 = 0;

/// The bytes of a message of another [level](crate::Level), or of a malformed one.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize)]
pub struct Unknown(pub Vec<u8>);

impl Unknown {
    /// Its id, if it is a request, which must then get [`Refusal::Unsupported`](crate::Refusal::Unsupported).
    pub fn request_id(&self) -> Option<u64> {
        self.0.strip_prefix(&[REQUEST])?.first_chunk().map(|id| u64::from_le_bytes(*id))
    }
}

impl Message {
    /// What `bytes` encode, or else [`Self::Unknown`].
    pub fn decode_any(bytes: &[u8]) -> Self {
        Self::decode(bytes).unwrap_or_else(|_| Self::Unknown(Unknown(bytes.to_vec())))
    }
}

/// Its tag belongs to whichever variant is added next.
impl BorshDeserialize for Unknown {
    fn deserialize_reader<R: io::Read>(_: &mut R) -> io::Result<Self> {
        Err(io::Error::other("it is of an unknown kind"))
    }
}
