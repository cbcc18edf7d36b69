//! An input is a run of steps between a victim and a peer, each a byte for its kind, a length and a body.
//!
//! The peer has real streams, so that connections get into every state, and adds packets of its own making.

use std::time::Duration;

use thistle_crypto::PublicKey;
use thistle_protocol::stream::{self, Packet, Step};
use thistle_protocol::{Message, Peer, Time};
use thistle_streams::Streams;
use thistle_streams::limits::LONG_BYTES;

/// The lowest bit of these three says whose: the victim's, or the peer's.
const PUSH: u8 = 0;
const DELIVER: u8 = 2;
/// Sends the victim what was made, in that end's connection.
const FORGE: u8 = 4;
const WAIT: u8 = 6;
const RAW: u8 = 7;
/// These make a packet of a number and frames.
const INITIAL: u8 = 8;
const EARLY: u8 = 9;
const HANDSHAKE: u8 = 10;
const SHORT: u8 = 11;
const REKEYED: u8 = 12;
/// Sets the ids in the long headers that follow.
const IDS: u8 = 13;
const KINDS: u8 = 14;

const VICTIM: u8 = 0;
const PEER: u8 = 1;
const TAG: [u8; 58] = [0; 58];
const OPENING_BYTES: usize = 1200;

fn peer(number: usize) -> Peer {
    Peer { key: PublicKey([number as u8; 32]), address: ([10, 0, 0, number as u8], 1).into() }
}

struct End {
    streams: Streams,
    /// Of the last connection that it opened.
    number: u32,
    sent: Vec<stream::Message>,
}

impl End {
    fn new(seed: u8) -> Self {
        Self { streams: Streams::new([seed; 32]), number: 0, sent: Vec::new() }
    }

    fn push(&mut self, now: Time, to: Peer, message: &Message) {
        (0..2).for_each(|_| _ = self.streams.take(now, to, false, message, &message.encode()));
    }

    fn transmit(&mut self, now: Time) {
        while let Some((_, message)) = self.streams.poll_transmit(now) {
            let Message::Stream(message) = message else { continue };
            if let Step::Forth(_) = message.step {
                self.number = message.connection;
            }
            self.sent.push(message);
        }
        // A program that aborts on a panic has no guard.
        assert_eq!(self.streams.faults(), 0, "QUIC has panicked, or sent without end");
    }
}

fn packet(kind: u8, ids: &[u8], body: &[u8]) -> Packet {
    let length = (0x4000 | (body.len() + TAG.len()) as u16).to_be_bytes();
    let token: &[u8] = if kind == INITIAL { &[0] } else { &[] };
    let header = match kind {
        SHORT | REKEYED => vec![0x40 | (kind - SHORT) << 2],
        _ => [&[0xc0 | (kind - INITIAL) << 4, 0, 0, 0, 1], ids, token, &length].concat(),
    };
    [&header, body, &TAG].concat()
}

/// Whatever the peer sends, QUIC has no fault, and another peer's message arrives.
pub fn feed(input: &[u8]) -> bool {
    play(input, |_| {})
}

/// The same, and shows `tap` what the victim gets from the peer.
pub fn play(mut input: &[u8], mut tap: impl FnMut(&stream::Message)) -> bool {
    let (mut ends, mut now, mut is_taken) = ([VICTIM, PEER].map(End::new), Time(0), false);
    let (mut made, mut ids) = (Packet::new(), &[0, 0][..]);
    while let [kind, length, rest @ ..] = input {
        let (kind, body) = (kind % KINDS, &rest[..rest.len().min((*length).into())]);
        input = &rest[body.len()..];
        let (whose, value) = (usize::from(kind % 2), body.first().copied().unwrap_or(0));
        match kind {
            PUSH..DELIVER => {
                let message = Message::Membership(vec![value; LONG_BYTES << (value % 6)]);
                ends[whose].push(now, peer(1 - whose), &message);
            }
            DELIVER..FORGE => {
                let sent = std::mem::take(&mut ends[whose].sent).into_iter().enumerate();
                for (_, message) in sent.filter(|(index, _)| value >> (index % 8) & 1 == 0) {
                    if kind == DELIVER + PEER {
                        tap(&message);
                    }
                    ends[1 - whose].streams.receive(now, peer(whose), false, message);
                }
            }
            FORGE..WAIT => {
                made.resize(made.len().max(OPENING_BYTES * usize::from(value % 2)), 0);
                made.truncate(made.len().saturating_sub(TAG.len()));
                let step = [Step::Back, Step::Forth][whose](std::mem::take(&mut made));
                let message = stream::Message { connection: ends[whose].number, step };
                tap(&message);
                is_taken |= ends[0].streams.receive(now, peer(1), false, message).is_some();
            }
            WAIT => now = now + Duration::from_millis(u64::from(value).pow(2) / 4),
            RAW => made.extend(body),
            IDS => ids = body,
            _ => made.extend(packet(kind, ids, body)),
        }
        now = now + Duration::from_micros(100);
        ends.iter_mut().for_each(|end| end.transmit(now));
    }
    let (mut other, message) = (End::new(2), Message::Membership(vec![2; LONG_BYTES]));
    other.push(now, peer(0), &message);
    other.transmit(now);
    let hear = |packet| ends[0].streams.receive(now, peer(2), false, packet);
    assert!(other.sent.into_iter().filter_map(hear).flatten().eq([message]), "another is held up");
    is_taken
}

fn step(kind: u8, body: &[u8]) -> Vec<u8> {
    [&[kind, body.len() as u8], body].concat()
}

/// Each kind of frame, to each end, both before and after the handshake.
pub fn examples() -> Vec<Vec<u8>> {
    let new_id = [&[0x18, 2, 2, 4], &[7; 20][..]].concat();
    let frames: [&[u8]; 10] = [
        &[0x0e, 2, 3, 3, 9, 9, 9, 0x0f, 2, 5, 0, 0x04, 2, 0, 5],
        &[0x0e, 6, 3, 3, 9, 9, 9, 0x0b, 6, 3, 9, 9, 9, 0x14, 9, 0x15, 6, 9, 0x17, 9],
        &[0x02, 4, 9, 1, 0, 0, 1, 0x01, 0x1f],
        &[0x10, 9, 0x11, 2, 9, 0x13, 9, 0x07, 1, 1],
        &[0x1e, 0x01],
        &[0x1e, 0x3f],
        &[0x06, 0, 1, 1, 0x1c, 0, 0, 0],
        &[0x05, 2, 0, 0x1a, 7, 7, 7, 7, 7, 7, 7, 7, 0x19, 0, 0x31, 1, 1],
        &[0x40, 0xaf, 0, 1, 0x43, 0xe8, 1, 0x03, 1, 0, 0, 0, 1, 1, 1, 0x1d, 0, 0],
        &new_id,
    ];
    let greeting = |ids: &[u8], own: &[u8]| {
        let limits = [4, 5, 6, 7, 9].map(|id| [id, 4, 0x80, 0x10, 0, 0]).concat();
        let parameters = [own, &limits, &[10, 1, 3, 11, 1, 25]].concat();
        let start = [0, 0x06, 0, 0x40, parameters.len() as u8];
        [step(IDS, ids), step(INITIAL, &[&start, &parameters[..]].concat())].concat()
    };
    let greetings = [
        [step(PUSH, &[]), greeting(&[0, 1, 9], &[15, 1, 9, 0, 8, 1, 1, 1, 1, 1, 1, 1, 1])].concat(),
        greeting(&[8, 1, 1, 1, 1, 1, 1, 1, 1, 0], &[15, 0]),
    ];
    let trip = [step(DELIVER + VICTIM, &[]), step(DELIVER + PEER, &[]), step(WAIT, &[9])].concat();
    let mut examples = Vec::new();
    for (whose, greeting) in [VICTIM, PEER].into_iter().zip(greetings) {
        let (forge, last) = (step(FORGE + whose, &[whose]), step(HANDSHAKE, &[0, 0x06, 0, 1, 1]));
        let open = [step(PUSH + whose, &[]), trip.repeat(3), step(PUSH + whose, &[3])].concat();
        for frames in frames {
            let [early, late] = [EARLY, SHORT].map(|kind| step(kind, &[&[40], frames].concat()));
            examples.push([&greeting[..], &early, &last, &forge, &late, &forge, &trip].concat());
            examples.push([&open[..], &late, &forge, &trip, &step(WAIT, &[90])].concat());
        }
    }
    examples
}
