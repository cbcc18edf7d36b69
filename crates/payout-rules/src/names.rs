//! Payouts' ids, and files' digests.

use std::fmt;

use borsh::{BorshDeserialize, BorshSerialize};
use thistle_crypto::{Hash, hash};

use crate::objection::Objection;
use crate::rows::Contents;

/// The longest `--id`.
pub const MAX_NAME_BYTES: usize = 1000;

const FILE_PREFIX: &str = "file-";

/// A payout's id.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
#[derive(BorshSerialize, BorshDeserialize)]
pub struct Name(String);

impl Name {
    /// Refuses one that is blank or too long.
    pub fn new(id: &str) -> Result<Name, Objection> {
        match id.len() {
            length if length > MAX_NAME_BYTES => Err(Objection::LongName),
            _ if id.trim().is_empty() => Err(Objection::NoName),
            _ => Ok(Name(id.to_owned())),
        }
    }

    /// The id of a file that was given none, or whose id is lost.
    pub fn of_file(digest: Digest) -> Name {
        Name(format!("{FILE_PREFIX}{}", hex::encode(digest.0)))
    }

    /// As `--id` takes it.
    pub fn as_str(&self) -> &str {
        &self.0
    }

    /// False if it is [a file's](Name::of_file).
    pub fn is_given(&self) -> bool {
        self.0.strip_prefix(FILE_PREFIX).and_then(Digest::from_hex).is_none()
    }
}

impl fmt::Display for Name {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "the payout with --id {:?}", self.0)
    }
}

/// The digest of an `--id` and a file's rows, whatever their order and dialect.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
#[derive(BorshSerialize, BorshDeserialize)]
pub struct Digest([u8; 16]);

impl Digest {
    /// How the id of each batch of an earlier release begins.
    pub const ID_PREFIX: &str = "payout-";

    /// The rows must be in ascending order.
    pub fn of(id: Option<&str>, sorted: &[Contents]) -> Digest {
        hash("thistle/payout", &(id, sorted)).into()
    }

    /// The id under which releases up to 0.6.0 paid a batch of the file with this digest.
    pub fn batch_id(self, number: usize) -> String {
        format!("{}{}-{number}", Self::ID_PREFIX, hex::encode(self.0))
    }

    /// The digest in a batch's id.
    pub fn in_id(id: &str) -> Option<Digest> {
        Digest::from_hex(id.strip_prefix(Self::ID_PREFIX)?.split_once('-')?.0)
    }

    fn from_hex(digits: &str) -> Option<Digest> {
        hex::FromHex::from_hex(digits).ok().map(Digest)
    }
}

impl From<Hash> for Digest {
    fn from(whole: Hash) -> Digest {
        Digest(start_of(whole))
    }
}

pub(crate) fn start_of<const N: usize>(whole: Hash) -> [u8; N] {
    *whole.0.first_chunk().expect("no longer than a hash")
}
