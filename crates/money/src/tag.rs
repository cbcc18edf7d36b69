//! What tells a payment request from others with its address, amount and memo.

use std::fmt;

use borsh::{BorshDeserialize, BorshSerialize};
use hex::FromHex;
use thistle_crypto::hash;

use crate::OneTimeKey;

/// The part of a request's id that follows its terms.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum RequestTag {
    /// Drawn at random when the request was made.
    Serial(u32),
    /// It asks for the rest of a bill, after these payments of the same amount. It names at least one, and
    /// at most the latest [`RequestTag::MAX_PARTS`].
    After(Vec<PartName>),
}

/// Enough for a payer to recognise a payment of its own.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct PartName([u8; 3]);

impl PartName {
    /// That of the payment to `key`.
    pub fn of(key: &OneTimeKey) -> Self {
        let [first, second, third, ..] = hash("thistle/request-part", key).0;
        Self([first, second, third])
    }
}

impl RequestTag {
    /// So many fit into a payment's id.
    pub const MAX_PARTS: usize = 14;

    /// Its serial, if it is one.
    pub fn serial(&self) -> Option<u32> {
        match self {
            Self::Serial(serial) => Some(*serial),
            Self::After(_) => None,
        }
    }

    pub(crate) fn parse(text: &str) -> Option<Self> {
        let tag = match text.split_at_checked(1)? {
            ("n", digits) => Self::Serial(u32::from_be_bytes(FromHex::from_hex(digits).ok()?)),
            ("p", digits) if !digits.is_empty() => {
                let bytes = hex::decode(digits).ok()?;
                let parts = bytes.as_chunks().0.iter().take(Self::MAX_PARTS);
                Self::After(parts.copied().map(PartName).collect())
            }
            _ => return None,
        };
        (tag.to_string() == text).then_some(tag)
    }

    /// With a checksum of its own, since release 0.5.0 would refuse the request's if that covered it.
    pub(crate) fn to_field(&self) -> String {
        let text = self.to_string();
        format!("{text}-{}", hex::encode(&hash("thistle/request-tag", &text).0[..2]))
    }

    pub(crate) fn from_field(value: &str) -> Option<Self> {
        Self::parse(value.split_once('-')?.0).filter(|tag| tag.to_field() == value)
    }
}

impl fmt::Display for RequestTag {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Serial(serial) => write!(formatter, "n{serial:08x}"),
            Self::After(parts) => {
                let bytes = Vec::from_iter(parts.iter().flat_map(|part| part.0));
                write!(formatter, "p{}", hex::encode(bytes))
            }
        }
    }
}
