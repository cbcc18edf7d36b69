//! The address that a wallet gives out.

use std::{fmt, str::FromStr};

use bech32::{Bech32m, Hrp, primitives::decode::CheckedHrpstring};
use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};
use thistle_crypto::{Hash, PublicKey, hash};

use crate::NetworkId;

const PREFIX: Hrp = Hrp::parse_unchecked("thistle");
const VERSION: u8 = 1;
/// Enough to catch a mix-up. Signatures, not addresses, keep networks apart.
const NETWORK_TAG_BYTES: usize = 5;

/// A wallet's two public keys. They never appear in the overlay.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
#[derive(BorshSerialize, BorshDeserialize)]
pub struct PublicKeys {
    /// Its secret opens notes and recognises coins.
    pub scan: PublicKey,
    /// Its secret is needed to sign for them.
    pub spend: PublicKey,
}

impl PublicKeys {
    /// The address of these keys on `network`.
    pub fn address(&self, network: NetworkId) -> WalletAddress {
        WalletAddress { network_tag: network_tag(network), keys: *self }
    }

    pub(crate) fn inbox_tweak(&self, network_tag: &[u8; NETWORK_TAG_BYTES]) -> Hash {
        hash("thistle/inbox", &(network_tag, self))
    }

    pub(crate) fn clearing_tweak(&self, network_tag: &[u8; NETWORK_TAG_BYTES]) -> Hash {
        hash("thistle/clearing", &(network_tag, self))
    }
}

pub(crate) fn network_tag(network: NetworkId) -> [u8; NETWORK_TAG_BYTES] {
    std::array::from_fn(|position| network.0.0[position])
}

/// A wallet's public keys and the network on which it wants to be paid. As text, it is bech32m.
///
/// Its keys are always usable: parsing and decoding check them.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize)]
pub struct WalletAddress {
    network_tag: [u8; NETWORK_TAG_BYTES],
    keys: PublicKeys,
}

/// Why an address cannot be paid.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum AddressError {
    /// It does not start as ours do.
    #[error("this is not a Thistle address: those begin with `{PREFIX}1`")]
    Foreign,
    /// The checksum, an alphabet or the case is wrong.
    #[error("the address is mistyped or cut short (its checksum is wrong); copy it again")]
    Mistyped,
    /// A version that we do not know.
    #[error("the address is in a newer format; upgrade to pay it")]
    Version,
    /// The checksum is right but the contents are not.
    #[error("the address holds no usable keys; ask its owner for another")]
    Unusable,
    /// It names another network.
    #[error("the address is for another Thistle network; ask its owner for one on this network")]
    WrongNetwork,
}

impl WalletAddress {
    /// The keys, if this address is for `network`.
    pub fn keys_on(&self, network: NetworkId) -> Result<PublicKeys, AddressError> {
        if self.network_tag == network_tag(network) {
            Ok(self.keys)
        } else {
            Err(AddressError::WrongNetwork)
        }
    }

    /// Parses an address, and refuses one for another network.
    pub fn parse(text: &str, network: NetworkId) -> Result<WalletAddress, AddressError> {
        let address: WalletAddress = text.parse()?;
        address.keys_on(network)?;
        Ok(address)
    }

    /// The key that lists this wallet's inbox. Only those who know the address can link the two.
    pub fn inbox_key(&self) -> PublicKey {
        // The fallback is for keys put together by hand, which cannot be paid either.
        self.keys.scan.tweaked(&self.keys.inbox_tweak(&self.network_tag)).unwrap_or(self.keys.scan)
    }

    /// The key that clears this wallet's inbox. Its secret takes the spend key, so a view key lacks it.
    pub fn clearing_key(&self) -> PublicKey {
        let tweak = self.keys.clearing_tweak(&self.network_tag);
        self.keys.spend.tweaked(&tweak).unwrap_or(self.keys.spend)
    }
}

impl BorshDeserialize for WalletAddress {
    fn deserialize_reader<R: std::io::Read>(reader: &mut R) -> std::io::Result<Self> {
        let (network_tag, keys): (_, PublicKeys) = BorshDeserialize::deserialize_reader(reader)?;
        if keys.scan.is_well_formed() && keys.spend.is_well_formed() {
            Ok(WalletAddress { network_tag, keys })
        } else {
            Err(std::io::Error::new(std::io::ErrorKind::InvalidData, AddressError::Unusable))
        }
    }
}

impl fmt::Display for WalletAddress {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let bytes = borsh::to_vec(&(VERSION, self)).map_err(|_| fmt::Error)?;
        formatter.pad(&bech32::encode::<Bech32m>(PREFIX, &bytes).map_err(|_| fmt::Error)?)
    }
}

impl fmt::Debug for WalletAddress {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, formatter)
    }
}

impl FromStr for WalletAddress {
    type Err = AddressError;

    fn from_str(text: &str) -> Result<Self, AddressError> {
        // The separator is the last `1`, a digit that the rest of an address never holds.
        if !text.to_ascii_lowercase().starts_with(&format!("{PREFIX}1")) {
            return Err(AddressError::Foreign);
        }
        let checked = CheckedHrpstring::new::<Bech32m>(text).map_err(|_| AddressError::Mistyped)?;
        if checked.hrp() != PREFIX {
            return Err(AddressError::Foreign);
        }
        let bytes: Vec<u8> = checked.byte_iter().collect();
        match bytes.split_first() {
            // An address is a whole number of 5-bit groups, so spare bits would be a second spelling of it.
            Some((&VERSION, rest))
                if checked.data_part_ascii_no_checksum().len() * 5 == bytes.len() * 8 =>
            {
                borsh::from_slice(rest).map_err(|_| AddressError::Unusable)
            }
            Some((&VERSION, _)) | None => Err(AddressError::Unusable),
            Some(_) => Err(AddressError::Version),
        }
    }
}

impl Serialize for WalletAddress {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(self)
    }
}

impl<'de> Deserialize<'de> for WalletAddress {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        <String as Deserialize>::deserialize(deserializer)?.parse().map_err(de::Error::custom)
    }
}
