//! Fixed-size byte strings: raw on the wire, lower-case hex in text.

use std::{fmt, str::FromStr};

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};

/// Text that is not the hex form of the expected value.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("expected exactly {digits} hexadecimal digits")]
pub struct ParseHexError {
    digits: usize,
}

macro_rules! byte_string {
    ($(#[$doc:meta])* $name:ident, $bytes:literal) => {
        $(#[$doc])*
        #[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
        pub struct $name(pub [u8; $bytes]);

        // In whole words, which a hasher takes without a loop or a call.
        impl std::hash::Hash for $name {
            #[inline]
            fn hash<H: std::hash::Hasher>(&self, state: &mut H) {
                for word in self.0.as_chunks().0 {
                    state.write_u128(u128::from_le_bytes(*word));
                }
            }
        }

        impl fmt::Display for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                formatter.pad(&hex::encode(self.0))
            }
        }

        impl fmt::Debug for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                fmt::Display::fmt(self, formatter)
            }
        }

        impl FromStr for $name {
            type Err = ParseHexError;

            fn from_str(text: &str) -> Result<Self, ParseHexError> {
                hex::FromHex::from_hex(text).map(Self).map_err(|_| ParseHexError { digits: 2 * $bytes })
            }
        }

        impl Serialize for $name {
            fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
                serializer.collect_str(self)
            }
        }

        impl<'de> Deserialize<'de> for $name {
            fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
                <String as Deserialize>::deserialize(deserializer)?.parse().map_err(de::Error::custom)
            }
        }
    };
}

byte_string!(
    /// A SHA-256 digest, or 32 bytes that are used like one.
    #[derive(Default)]
    Hash, 32
);
byte_string!(
    /// An Ed25519 public key. The bytes need not be a curve point: then nothing verifies under it.
    PublicKey, 32
);
byte_string!(
    /// An Ed25519 signature.
    Signature, 64
);
