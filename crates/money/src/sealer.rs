//! What a payer does with a note's key once the note is made: it salts the note, and sends a hint ahead.

use std::fmt;

use borsh::{BorshDeserialize, BorshSerialize};
use thistle_crypto::{Hash, PublicKey, SecretKey, hash, sealed};

use crate::note::Contents;
use crate::{Address, Note};

/// Tells a recipient where a settle is about to be saved. It is worth nothing, and anyone can make one up.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Hint {
    /// That of the note that will follow.
    pub ephemeral: PublicKey,
    /// The settle's address.
    pub sealed: [u8; size_of::<Address>() + sealed::OVERHEAD_BYTES],
}

fn hint_key(shared: &Hash, ephemeral: &PublicKey) -> Hash {
    hash("thistle/hint-key", &(shared, ephemeral))
}

impl Hint {
    pub(crate) fn open(&self, scan: &SecretKey) -> Option<Address> {
        let key = hint_key(&scan.shared(&self.ephemeral)?, &self.ephemeral);
        borsh::from_slice(&sealed::open(&key, &self.sealed)?).ok()
    }
}

/// Seals things for the recipient of one note.
#[derive(Clone, PartialEq, Eq)]
pub struct Sealer {
    pub(crate) shared: Hash,
    pub(crate) ephemeral: PublicKey,
}

impl fmt::Debug for Sealer {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("Sealer").finish_non_exhaustive()
    }
}

impl Sealer {
    /// A hint at the settle at `address`.
    pub fn hint(&self, address: Address) -> Hint {
        let sealed = sealed::seal(&hint_key(&self.shared, &self.ephemeral), &address.0.0);
        Hint {
            ephemeral: self.ephemeral,
            sealed: sealed.try_into().expect("an address has one size"),
        }
    }

    /// The same note under an id that only those who know `salt` can foresee.
    ///
    /// An inbox never takes a note again that it has cleared, and a note that comes before its spends is
    /// cleared as junk. So whoever could post a payer's note early could keep it from its recipient.
    ///
    /// # Panics
    /// If `note` is not the one that this came with.
    pub fn salt(&self, note: &Note, salt: [u8; 8]) -> Note {
        self.salt_and_date(note, salt, 0)
    }

    /// The same, with the payment's date. Zero is none.
    pub fn salt_and_date(&self, note: &Note, salt: [u8; 8], unix_ms: u64) -> Note {
        let unix_ms = Some(unix_ms).filter(|it| *it > 0);
        let contents = note.contents(&self.shared).expect("it is this sealer's note");
        let version = note.version().expect("it was made here");
        Note::seal(version, self, Contents { unix_ms, ..contents }, &salt)
            .expect("it has fitted before")
    }
}
