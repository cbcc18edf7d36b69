//! The note that tells a recipient of a coin.

use std::{fmt, str::FromStr};

use base64::{Engine, engine::general_purpose::URL_SAFE_NO_PAD};
use borsh::{BorshDeserialize, BorshSerialize};
use thistle_crypto::{Hash, PublicKey, SecretKey, hash, sealed};

use crate::{Amount, Origin, Sealer, SpendError, Trail};

/// The size of every note, so that size tells nothing.
pub const NOTE_BYTES: usize = 1148;
/// A note of version 2 or 3 is zeros from here on, unless its transaction has both over 12 inputs and over 64
/// outputs. The zeros are not sent, so that a note and its envelope fit in one datagram.
pub const SHORT_NOTE_BYTES: usize = 1024;
/// The longest memo, in bytes of UTF-8. It is what is left of a note beside the largest origin.
pub const MAX_MEMO_BYTES: usize = 80;

const HEADER_BYTES: usize = 1 + size_of::<PublicKey>();
const SALT_BYTES: usize = 8;
const TEXT_PREFIX: &str = "thistlenote:";

/// Tells a recipient of one coin. All but a version byte looks random to anyone else.
#[derive(Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Note(pub [u8; NOTE_BYTES]);

/// A note's first byte. It says how the paid key was made, and the key commits to it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum NoteVersion {
    /// The memo is only the word of whoever wrote the note. Its collection pays one of the wallet's own keys.
    One = 1,
    /// The paid key commits to the memo, and its collection's key follows from the payment.
    Two = 2,
    /// The paid key commits to the memo, and needs no collection: it is a coin like any other.
    Three = 3,
}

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
    /// It follows the salt, where releases up to 0.5.0 write zeros and read nothing.
    #[borsh(skip)]
    pub unix_ms: Option<u64>,
}

impl Contents {
    /// Writes these, as much of the `salt` as there is room for, and the date if there is room for all of it.
    fn write(&self, mut plaintext: &mut [u8], salt: &[u8]) -> std::io::Result<()> {
        self.serialize(&mut plaintext)?;
        plaintext.iter_mut().zip(salt).for_each(|(byte, salt)| *byte = *salt);
        if let Some(date) = plaintext.get_mut(SALT_BYTES..).and_then(<[u8]>::first_chunk_mut) {
            *date = self.unix_ms.unwrap_or(0).to_le_bytes();
        }
        Ok(())
    }

    fn read(mut plaintext: &[u8]) -> std::io::Result<Self> {
        let contents = Self::deserialize(&mut plaintext)?;
        let date = plaintext.get(SALT_BYTES..).and_then(<[u8]>::first_chunk);
        Ok(Self {
            unix_ms: date.map(|it| u64::from_le_bytes(*it)).filter(|it| *it > 0),
            ..contents
        })
    }
}

fn note_key(shared: &Hash, ephemeral: &PublicKey) -> Hash {
    hash("thistle/note-key", &(shared, ephemeral))
}

impl Note {
    /// Names the note in an inbox.
    pub fn id(&self) -> Hash {
        hash("thistle/note", self)
    }

    /// Its first [`SHORT_NOTE_BYTES`] if the rest are zeros, and otherwise all of it.
    pub fn trimmed(&self) -> &[u8] {
        let (short, rest) = self.0.split_at(SHORT_NOTE_BYTES);
        if rest.iter().all(|byte| *byte == 0) { short } else { &self.0 }
    }

    /// The note whose [`Note::trimmed`] is `bytes`.
    pub fn from_trimmed(bytes: &[u8]) -> Option<Note> {
        let mut note = Note([0; NOTE_BYTES]);
        note.0.get_mut(..bytes.len())?.copy_from_slice(bytes);
        (note.trimmed().len() == bytes.len()).then_some(note)
    }

    /// The `salt` follows the contents, as far as the largest origins leave room.
    pub(crate) fn seal(
        version: NoteVersion,
        Sealer { shared, ephemeral }: &Sealer,
        mut contents: Contents,
        salt: &[u8],
    ) -> Result<Note, SpendError> {
        let room = |note_bytes| note_bytes - HEADER_BYTES - sealed::OVERHEAD_BYTES;
        let length = |contents: &Contents| borsh::object_length(contents).expect("they are small");
        let least_bytes = length(&contents) + salt.len()
            - size_of_val(contents.origin.trail.landmarks.as_slice());
        let is_short = version != NoteVersion::One && least_bytes <= room(SHORT_NOTE_BYTES);
        let end = if is_short { SHORT_NOTE_BYTES } else { NOTE_BYTES };
        // The trail gets what room is left. Without it, every valid origin fits.
        let date_bytes = contents.unix_ms.as_ref().map_or(0, size_of_val);
        while length(&contents) + salt.len() + date_bytes > room(end)
            && contents.origin.trail.landmarks.pop().is_some()
        {}
        let mut plaintext = vec![0; room(end)];
        contents.write(&mut plaintext, salt).map_err(|_| SpendError::FalseProof)?;
        let mut note = Note([0; NOTE_BYTES]);
        note.0[0] = version as u8;
        note.0[1..HEADER_BYTES].copy_from_slice(&ephemeral.0);
        note.0[HEADER_BYTES..end]
            .copy_from_slice(&sealed::seal(&note_key(shared, ephemeral), &plaintext));
        Ok(note)
    }

    /// The same contents under another id, which `entropy` keeps the payer from foreseeing.
    pub(crate) fn reseal(&self, scan: &SecretKey, entropy: [u8; 8]) -> Result<Note, NoteError> {
        let (shared, mut contents) = self.decrypt(scan)?;
        let mut plaintext = vec![0; NOTE_BYTES - HEADER_BYTES - sealed::OVERHEAD_BYTES];
        let length = borsh::object_length(&contents).expect("the contents are small");
        if length + entropy.len() > plaintext.len() {
            // The trail is only a hint, and its depth is all the room that the largest origin leaves.
            let depth = u32::from_le_bytes(std::array::from_fn(|position| entropy[position]));
            contents.origin.trail = Trail { depth, landmarks: Vec::new() };
        }
        contents.write(&mut plaintext, &entropy).map_err(|_| NoteError::Malformed)?;
        let mut note = self.clone();
        let key = note_key(&shared, &self.ephemeral());
        note.0[HEADER_BYTES..].copy_from_slice(&sealed::seal(&key, &plaintext));
        Ok(note)
    }

    fn ephemeral(&self) -> PublicKey {
        PublicKey(std::array::from_fn(|position| self.0[1 + position]))
    }

    pub(crate) fn version(&self) -> Result<NoteVersion, NoteError> {
        match self.0[0] {
            0 => Err(NoteError::NotOurs),
            1 => Ok(NoteVersion::One),
            2 => Ok(NoteVersion::Two),
            3 => Ok(NoteVersion::Three),
            _ => Err(NoteError::Version),
        }
    }

    /// The secret shared with the payer, and the unchecked contents.
    pub(crate) fn decrypt(&self, scan: &SecretKey) -> Result<(Hash, Contents), NoteError> {
        let shared = scan.shared(&self.ephemeral()).ok_or(NoteError::NotOurs)?;
        Ok((shared, self.contents(&shared)?))
    }

    pub(crate) fn contents(&self, shared: &Hash) -> Result<Contents, NoteError> {
        let plaintext =
            sealed::open(&note_key(shared, &self.ephemeral()), &self.trimmed()[HEADER_BYTES..])
                .ok_or(NoteError::NotOurs)?;
        let contents = Contents::read(&plaintext).map_err(|_| NoteError::Malformed)?;
        if contents.memo.len() > MAX_MEMO_BYTES {
            return Err(NoteError::Malformed);
        }
        Ok(contents)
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
