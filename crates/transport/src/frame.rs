//! What a datagram holds: `kind (1) | body length (2) | body`, repeated. A zero kind starts padding.

use thistle_crypto::hash;

use crate::{
    ReceiveError, datagram,
    limits::{DATAGRAM_BYTES, MESSAGE_BYTES},
    truncated,
};

const PADDING: u8 = 0;
const MESSAGE: u8 = 1;
const FRAGMENT: u8 = 2;
const CHALLENGE: u8 = 3;
const URGENT_CHALLENGE: u8 = 4;
const PROOF: u8 = 5;
const ASIDE: u8 = 6;

const HEAD_BYTES: usize = 3;
/// A challenge or a proof. Any other frame fits in a datagram beside one.
pub(crate) const CONTROL_BYTES: usize = HEAD_BYTES + size_of::<Token>();
pub(crate) const BODY_BYTES: usize =
    DATAGRAM_BYTES - datagram::OVERHEAD_BYTES - CONTROL_BYTES - HEAD_BYTES;
pub(crate) const FRAGMENT_BYTES: usize = BODY_BYTES - size_of::<MessageId>() - 4 - 1;
const _: () = assert!(MESSAGE_BYTES.div_ceil(FRAGMENT_BYTES) <= u8::MAX as usize);

/// Only a peer that receives at an address can learn that address's token.
pub(crate) type Token = [u8; 8];
/// A digest of the whole message, so that the fragments of a resend match those of the original.
pub(crate) type MessageId = [u8; 16];

pub(crate) enum Frame<'a> {
    Message(&'a [u8]),
    Fragment(Fragment<'a>),
    /// Asks for the token back: at once if `urgent`, or else with the next message.
    Challenge {
        token: Token,
        urgent: bool,
    },
    Proof(Token),
    /// A message that says nothing about where its sender is. It has its datagram to itself.
    Aside(&'a [u8]),
    /// One of a later release. It is skipped, and the rest of its datagram counts.
    Unknown {
        kind: u8,
        body: &'a [u8],
    },
}

/// A piece whose index and length are consistent with `message_bytes`.
pub(crate) struct Fragment<'a> {
    pub id: MessageId,
    pub message_bytes: u32,
    pub index: u8,
    pub bytes: &'a [u8],
}

impl<'a> Frame<'a> {
    pub fn write(&self, out: &mut Vec<u8>) {
        match self {
            Self::Message(bytes) => put(out, MESSAGE, &[bytes]),
            Self::Fragment(Fragment { id, message_bytes, index, bytes }) => {
                put(out, FRAGMENT, &[id, &message_bytes.to_le_bytes(), &[*index], bytes]);
            }
            Self::Challenge { token, urgent: false } => put(out, CHALLENGE, &[token]),
            Self::Challenge { token, urgent: true } => put(out, URGENT_CHALLENGE, &[token]),
            Self::Proof(token) => put(out, PROOF, &[token]),
            Self::Aside(bytes) => put(out, ASIDE, &[bytes]),
            Self::Unknown { kind, body } => put(out, *kind, &[body]),
        }
    }

    /// Takes the first frame off `bytes`. `None` at their end, or where padding starts.
    pub fn read(bytes: &mut &'a [u8]) -> Result<Option<Self>, ReceiveError> {
        let Some(&kind) = bytes.first().filter(|&&kind| kind != PADDING) else { return Ok(None) };
        let frame = first_length(bytes)
            .and_then(|length| bytes.split_off(..length))
            .and_then(|frame| Self::parse(kind, &frame[HEAD_BYTES..]));
        frame.map(Some).ok_or(ReceiveError::Malformed)
    }

    fn parse(kind: u8, body: &'a [u8]) -> Option<Self> {
        match kind {
            MESSAGE => Some(Self::Message(body)),
            FRAGMENT => Fragment::parse(body).map(Self::Fragment),
            CHALLENGE | URGENT_CHALLENGE => Some(Self::Challenge {
                token: body.try_into().ok()?,
                urgent: kind == URGENT_CHALLENGE,
            }),
            PROOF => body.try_into().ok().map(Self::Proof),
            ASIDE => Some(Self::Aside(body)),
            _ => Some(Self::Unknown { kind, body }),
        }
    }
}

impl<'a> Fragment<'a> {
    fn parse(body: &'a [u8]) -> Option<Self> {
        let (id, rest) = body.split_first_chunk()?;
        let (message_bytes, rest) = rest.split_first_chunk()?;
        let (&index, bytes) = rest.split_first()?;
        let message_bytes = u32::from_le_bytes(*message_bytes);
        let left = (message_bytes as usize).checked_sub(usize::from(index) * FRAGMENT_BYTES)?;
        let fits = message_bytes as usize <= MESSAGE_BYTES
            && left > 0
            && bytes.len() == left.min(FRAGMENT_BYTES);
        fits.then_some(Self { id: *id, message_bytes, index, bytes })
    }
}

fn put(out: &mut Vec<u8>, kind: u8, parts: &[&[u8]]) {
    let [low, high] = (parts.iter().map(|part| part.len()).sum::<usize>() as u16).to_le_bytes();
    out.extend_from_slice(&[kind, low, high]);
    for part in parts {
        out.extend_from_slice(part);
    }
}

/// The length of the first frame of `frames`, head included.
fn first_length(frames: &[u8]) -> Option<usize> {
    let &[_, low, high] = frames.first_chunk()?;
    Some(HEAD_BYTES + usize::from(u16::from_le_bytes([low, high])))
}

/// How many bytes of whole frames, from the start of `frames`, fit in `room`.
pub(crate) fn fitting(frames: &[u8], room: usize) -> usize {
    if frames.len() <= room {
        return frames.len();
    }
    let mut taken = 0;
    while let Some(length) = first_length(&frames[taken..]).filter(|length| taken + length <= room)
    {
        taken += length;
    }
    taken
}

/// Appends the frames of a message of at most [`MESSAGE_BYTES`].
///
/// `rotation` picks the fragment that goes first. A queue that is too short for the whole burst
/// drops its tail, and would drop the same fragments of every resend if the order never changed.
pub(crate) fn write_message(message: &[u8], rotation: impl FnOnce() -> u64, out: &mut Vec<u8>) {
    if message.len() <= BODY_BYTES {
        Frame::Message(message).write(out);
        return;
    }
    let id = truncated(hash("thistle/transport/message", message));
    let pieces = message.chunks(FRAGMENT_BYTES);
    let count = pieces.len();
    let first = (rotation() % count as u64) as usize;
    for (index, bytes) in pieces.enumerate().cycle().skip(first).take(count) {
        let fragment =
            Fragment { id, message_bytes: message.len() as u32, index: index as u8, bytes };
        Frame::Fragment(fragment).write(out);
    }
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng};

    use super::*;

    fn accepts(message_bytes: usize, index: u8, length: usize) -> bool {
        let (message_bytes, bytes) = (message_bytes as u32, &vec![7; length]);
        let mut out = Vec::new();
        Frame::Fragment(Fragment { id: [1; 16], message_bytes, index, bytes }).write(&mut out);
        Frame::read(&mut &out[..]).is_ok()
    }

    #[test]
    fn a_fragment_must_agree_with_its_message() {
        assert!(accepts(FRAGMENT_BYTES + 5, 0, FRAGMENT_BYTES));
        assert!(accepts(FRAGMENT_BYTES + 5, 1, 5));
        assert!(!accepts(FRAGMENT_BYTES + 5, 1, 6));
        assert!(!accepts(FRAGMENT_BYTES + 5, 0, 5));
        assert!(!accepts(FRAGMENT_BYTES + 5, 2, 5));
        assert!(!accepts(FRAGMENT_BYTES, 1, 0));
        assert!(!accepts(MESSAGE_BYTES + 1, 0, FRAGMENT_BYTES));
    }

    #[test]
    fn whatever_parses_from_random_bytes_encodes_back_to_them() {
        let mut random = rand_chacha::ChaCha8Rng::seed_from_u64(1);
        let mut parsed = 0;
        for _ in 0..200_000 {
            let mut bytes: Vec<u8> =
                (0..random.random_range(0..40)).map(|_| random.random_range(0..9)).collect();
            if let Some(high_length) = bytes.get_mut(2) {
                *high_length /= 8;
            }
            let mut rest = &bytes[..];
            if let Ok(Some(frame)) = Frame::read(&mut rest) {
                let mut again = Vec::new();
                frame.write(&mut again);
                assert_eq!([&again, rest].concat(), bytes);
                parsed += 1;
            }
        }
        assert!(parsed > 10_000);
    }
}
