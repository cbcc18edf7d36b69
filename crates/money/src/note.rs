//! Paying a stranger: the one-time key, and the note that tells them of it.

use std::{fmt, str::FromStr};

use base64::{Engine, engine::general_purpose::URL_SAFE_NO_PAD};
use borsh::{BorshDeserialize, BorshSerialize};
use rayon::prelude::*;
use thistle_crypto::{Hash, PublicKey, SecretKey, hash, sealed};

use crate::{Amount, Input, OneTimeKey, Origin, PayError, PublicKeys, Source, SpendError};

/// The size of every note, so that size tells nothing. With its envelope it fits in one datagram.
pub const NOTE_BYTES: usize = 1148;
/// The longest memo, in bytes of UTF-8. It is what is left of a note beside the largest origin.
pub const MAX_MEMO_BYTES: usize = 80;

const VERSION: u8 = 1;
const HEADER_BYTES: usize = 1 + size_of::<PublicKey>();
const PLAINTEXT_BYTES: usize = NOTE_BYTES - HEADER_BYTES - sealed::OVERHEAD_BYTES;
const TEXT_PREFIX: &str = "thistlenote:";

/// Tells a recipient of one coin. All but a version byte looks random to anyone else.
#[derive(Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Note(pub [u8; NOTE_BYTES]);

/// Why a note yields no coin.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum NoteError {
    /// The text is not a note.
    #[error("this is not a whole note: a note begins with `{TEXT_PREFIX}`; copy it again")]
    Text,
    /// A version that we do not know.
    #[error("the note is in a newer format; upgrade to read it")]
    Version,
    /// It does not decrypt.
    #[error("the note is for another wallet, or is damaged")]
    NotOurs,
    /// It decrypts to nonsense.
    #[error("the note's contents are malformed; it is worth nothing")]
    Malformed,
    /// The transaction inside does not pay the key that the note leads to.
    #[error("the note is worth nothing on this network: {0}")]
    Unpaid(SpendError),
}

/// What is sealed in a note. The key and the source follow from it.
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct Contents {
    pub index: u32,
    pub amount: Amount,
    pub origin: Origin,
    pub memo: String,
}

/// A one-time key made for a recipient, before the transaction that pays it is complete.
#[derive(Clone)]
pub struct Delivery {
    input: Input,
    ephemeral: PublicKey,
    shared: Hash,
}

impl Delivery {
    /// Derives the key for output `index` of the transaction named by `source`.
    ///
    /// `secret` must be unpredictable. Whoever is shown it can repeat this call, and so sees that the
    /// output paid `to`, but cannot spend it.
    pub fn new(
        to: &PublicKeys,
        secret: &Hash,
        source: Source,
        index: u32,
        amount: Amount,
    ) -> Result<Self, PayError> {
        let ephemeral = SecretKey::from_seed(&secret.0);
        let shared = ephemeral.shared(&to.scan).ok_or(PayError::UnusableKeys)?;
        let key = to
            .spend
            .tweaked(&payment_tweak(&shared, source, index, amount))
            .ok_or(PayError::UnusableKeys)?;
        Ok(Delivery {
            input: Input { key: OneTimeKey(key), source, index, amount },
            ephemeral: ephemeral.public(),
            shared,
        })
    }

    /// A genesis output for each grant, in order, derived on all cores. `entropy` must be unpredictable.
    pub fn to_all(
        grants: &[(PublicKeys, Amount)],
        entropy: &Hash,
    ) -> Result<Vec<Delivery>, PayError> {
        let deliver = |(index, (to, amount)): (usize, &(PublicKeys, Amount))| {
            let index = u32::try_from(index).map_err(|_| SpendError::OutputCount)?;
            Delivery::new(to, &Self::secret(entropy, index), Source::Genesis, index, *amount)
        };
        grants.par_iter().enumerate().map(deliver).collect()
    }

    /// Each output has its own secret, or the notes of one transaction could be linked.
    pub fn secret(entropy: &Hash, index: u32) -> Hash {
        hash("thistle/ephemeral", &(entropy, index))
    }

    /// The coin that the recipient will hold. [`Input::output`] is what the transaction must pay.
    pub fn input(&self) -> Input {
        self.input
    }

    /// The note, once the paying transaction is complete and `origin` is known.
    pub fn note(&self, origin: Origin, memo: &str) -> Result<Note, PayError> {
        if memo.len() > MAX_MEMO_BYTES {
            return Err(PayError::MemoTooLong);
        }
        let mut contents = Contents {
            index: self.input.index,
            amount: self.input.amount,
            origin,
            memo: memo.to_owned(),
        };
        let mut plaintext = [0; PLAINTEXT_BYTES];
        while contents.serialize(&mut &mut plaintext[..]).is_err() {
            // The trail gets what room is left. Without it, every valid origin fits.
            contents.origin.trail.landmarks.pop().ok_or(SpendError::FalseProof)?;
            plaintext.fill(0);
        }
        let mut note = Note([VERSION; NOTE_BYTES]);
        note.0[1..HEADER_BYTES].copy_from_slice(&self.ephemeral.0);
        note.0[HEADER_BYTES..]
            .copy_from_slice(&sealed::seal(&note_key(&self.shared, &self.ephemeral), &plaintext));
        Ok(note)
    }
}

/// Binding the key to all that an [`Input`] says of it leaves one possible input, and so one possible
/// settle, for each key. No set of notes can make a wallet sign twice.
pub(crate) fn payment_tweak(shared: &Hash, source: Source, index: u32, amount: Amount) -> Hash {
    hash("thistle/payment-key", &(shared, source, index, amount))
}

fn note_key(shared: &Hash, ephemeral: &PublicKey) -> Hash {
    hash("thistle/note-key", &(shared, ephemeral))
}

impl Note {
    /// Names the note in an inbox.
    pub fn id(&self) -> Hash {
        hash("thistle/note", self)
    }

    /// The secret shared with the payer, and the unchecked contents.
    pub(crate) fn decrypt(&self, scan: &SecretKey) -> Result<(Hash, Contents), NoteError> {
        if self.0[0] != VERSION {
            return Err(NoteError::Version);
        }
        let ephemeral = PublicKey(std::array::from_fn(|position| self.0[1 + position]));
        let shared = scan.shared(&ephemeral).ok_or(NoteError::NotOurs)?;
        let plaintext = sealed::open(&note_key(&shared, &ephemeral), &self.0[HEADER_BYTES..])
            .ok_or(NoteError::NotOurs)?;
        let contents =
            Contents::deserialize(&mut &plaintext[..]).map_err(|_| NoteError::Malformed)?;
        if contents.memo.len() > MAX_MEMO_BYTES {
            return Err(NoteError::Malformed);
        }
        Ok((shared, contents))
    }
}

impl fmt::Display for Note {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{TEXT_PREFIX}{}", URL_SAFE_NO_PAD.encode(self.0))
    }
}

impl fmt::Debug for Note {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "Note({})", self.id())
    }
}

impl FromStr for Note {
    type Err = NoteError;

    fn from_str(text: &str) -> Result<Self, NoteError> {
        let bytes =
            text.strip_prefix(TEXT_PREFIX).and_then(|encoded| URL_SAFE_NO_PAD.decode(encoded).ok());
        bytes.and_then(|bytes| bytes.try_into().ok()).map(Note).ok_or(NoteError::Text)
    }
}
