//! Which of QUIC's frames may come from a peer.
//!
//! Messages need few of them. The rest lead into parts of the library that no honest peer uses, and
//! some of those panic, which a program that aborts on a panic could not survive.

use bytes::Buf;
use quinn_proto::coding::Codec;
use quinn_proto::{Side, VarInt};

const PADDING: u8 = 0x00;
const PING: u8 = 0x01;
const ACK: u8 = 0x02;
const CRYPTO: u8 = 0x06;
/// A receiver sends these if some other part of its program has turned on the library's feature `bloom`.
const NEW_TOKEN: u8 = 0x07;
const FIRST_STREAM: u8 = 0x08;
const LAST_STREAM: u8 = 0x0f;
const MAX_DATA: u8 = 0x10;
const MAX_STREAM_DATA: u8 = 0x11;
const MAX_STREAMS: u8 = 0x13;
const DATA_BLOCKED: u8 = 0x14;
const STREAM_DATA_BLOCKED: u8 = 0x15;
const STREAMS_BLOCKED: u8 = 0x17;
const CONNECTION_CLOSE: u8 = 0x1c;
const HANDSHAKE_DONE: u8 = 0x1e;
const IMMEDIATE_ACK: u8 = 0x1f;

/// The bits of a stream frame's kind.
const HAS_OFFSET: u8 = 4;
const HAS_LENGTH: u8 = 2;

/// Whether an honest peer could send the packet with this `header` and these `frames` to the end `to`.
pub(crate) fn are_expected(to: Side, header: &[u8], mut frames: &[u8]) -> bool {
    // Only the end that opens a connection sends before the handshake is done.
    let is_early = header.first().is_some_and(|first| first & 0xb0 == 0x90);
    while let Ok(kind) = frames.try_get_u8() {
        if skip_body(to, kind, &mut frames).is_none() {
            return false;
        }
    }
    !(is_early && to.is_client())
}

fn skip_body(to: Side, kind: u8, rest: &mut &[u8]) -> Option<()> {
    match (kind, to) {
        (PADDING | PING | IMMEDIATE_ACK, _) | (HANDSHAKE_DONE, Side::Client) => Some(()),
        (ACK, _) => {
            skip_numbers(2, rest)?;
            let gaps = number(rest)?;
            skip_numbers(1 + 2 * gaps, rest)
        }
        (CRYPTO, _) => skip_numbers(1, rest).and_then(|()| skip_bytes(rest)),
        (NEW_TOKEN, Side::Client) => skip_bytes(rest),
        (CONNECTION_CLOSE, _) => skip_numbers(2, rest).and_then(|()| skip_bytes(rest)),
        (FIRST_STREAM..=LAST_STREAM, Side::Server) => {
            skip_numbers(1 + u64::from(kind & HAS_OFFSET != 0), rest)?;
            if kind & HAS_LENGTH == 0 { rest.split_off(0..).map(drop) } else { skip_bytes(rest) }
        }
        (DATA_BLOCKED | STREAMS_BLOCKED, Side::Server) | (MAX_DATA | MAX_STREAMS, Side::Client) => {
            skip_numbers(1, rest)
        }
        (STREAM_DATA_BLOCKED, Side::Server) | (MAX_STREAM_DATA, Side::Client) => {
            skip_numbers(2, rest)
        }
        _ => None,
    }
}

fn number(rest: &mut &[u8]) -> Option<u64> {
    VarInt::decode(rest).ok().map(VarInt::into_inner)
}

fn skip_numbers(count: u64, rest: &mut &[u8]) -> Option<()> {
    (0..count).try_for_each(|_| number(rest).map(drop))
}

fn skip_bytes(rest: &mut &[u8]) -> Option<()> {
    let length: usize = number(rest)?.try_into().ok()?;
    rest.split_off(..length).map(drop)
}
