//! How two wire versions find out that they differ, so that neither waits for the other.
//!
//! A node answers an authentic datagram of another version with an empty one of its own. Versions 1
//! and 2 keep silent instead, so a client that gets no answer greets the peer in those.

use thistle_crypto::PublicKey;

use crate::{
    ReceiveError,
    datagram::{Header, Nonce},
    frame::Frame,
    links::Identity,
};

/// The versions that ignore every other.
pub(crate) const SILENT_VERSIONS: [u8; 2] = [1, 2];
/// The wait before a peer that has not answered is greeted. It doubles each time.
const FIRST_WAIT_MICROS: u64 = 1_000_000;

/// An urgent challenge, which those versions answer. Its token marks it as no sign of the sender's.
fn greeting() -> Vec<u8> {
    let mut frames = Vec::new();
    Frame::Challenge { token: *b"version?", urgent: true }.write(&mut frames);
    frames
}

/// For how long a peer has been sent to without a word from it.
#[derive(Default)]
pub(crate) struct Silence {
    due_micros: Option<u64>,
    greetings: u8,
}

impl Silence {
    /// Counts a message to the peer, and says whether to greet it.
    pub fn is_due(&mut self, now_micros: u64) -> bool {
        let is_due = now_micros >= *self.due_micros.get_or_insert(now_micros + FIRST_WAIT_MICROS);
        if is_due {
            self.greetings = (self.greetings + 1).min(6);
            self.due_micros = Some(now_micros + (FIRST_WAIT_MICROS << self.greetings));
        }
        is_due
    }
}

/// Writes a greeting in `version` to the empty `out`.
pub(crate) fn greet(identity: &mut Identity, version: u8, peer: &PublicKey, out: &mut Vec<u8>) {
    let Some(keys) = identity.pair_keys_in(version, peer) else { return };
    let nonce = Nonce { stream: identity.random(), counter: 0 };
    Header { version, sender: identity.secret.public(), nonce }.write(out);
    out.extend(greeting());
    keys.seal(nonce, out, 0);
}

/// What an authentic datagram of another version is.
pub(crate) enum Foreign {
    /// From a client that does not speak that version either.
    Greeting,
    /// It only names its version. An answer would be answered in turn.
    Empty,
    Talk,
}

impl Foreign {
    pub fn open(
        identity: &Identity,
        header: &Header,
        datagram: &mut [u8],
    ) -> Result<Self, ReceiveError> {
        let keys = identity.pair_keys_in(header.version, &header.sender);
        Ok(match keys.ok_or(ReceiveError::NotAuthentic)?.open(header.nonce, datagram)? {
            [] => Self::Empty,
            frames if frames == greeting() => Self::Greeting,
            _ => Self::Talk,
        })
    }
}
