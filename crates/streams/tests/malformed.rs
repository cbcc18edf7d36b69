//! Packets that no honest peer sends, and that QUIC's library does not survive.

use thistle_crypto::PublicKey;
use thistle_protocol::stream::{self, Step};
use thistle_protocol::{Message, Peer, Time};
use thistle_streams::Streams;

const NOW: Time = Time(0);
const TAG: [u8; 58] = [0; 58];
/// The id to which a sender addresses its first packets.
const FIRST_ID: [u8; 8] = [1; 8];

const INITIAL: u8 = 0;
const EARLY: u8 = 1;
const HANDSHAKE: u8 = 2;

const PING: u8 = 0x01;
const HANDSHAKE_DONE: u8 = 0x1e;

fn peer() -> Peer {
    Peer { key: PublicKey([1; 32]), address: ([10, 0, 0, 1], 1).into() }
}

fn untagged(kind: u8, to: &[u8], number: u8, payload: &[u8]) -> Vec<u8> {
    let token: &[u8] = if kind == INITIAL { &[0] } else { &[] };
    let length = (0x4004 + payload.len() as u16).to_be_bytes();
    let start = [0xc3 | kind << 4, 0, 0, 0, 1, to.len() as u8];
    [&start, to, &[0], token, &length, &[0, 0, 0, number], payload].concat()
}

fn packet(kind: u8, to: &[u8], frames: &[u8]) -> Vec<u8> {
    untagged(kind, to, 0, &[frames, &TAG].concat())
}

fn datagram(packets: &[Vec<u8>]) -> Vec<u8> {
    let bytes = packets.concat();
    bytes[..bytes.len() - TAG.len()].to_vec()
}

/// A receiver's first packet, with the parameters that name the connection's ids, and `more`.
fn greeting(own_id: &[u8], more: &[u8]) -> Vec<u8> {
    let parameters = [&[0x0f, own_id.len() as u8], own_id, &[0, 8], &FIRST_ID, more].concat();
    packet(INITIAL, &[], &[&[6, 0, 0x40, parameters.len() as u8], &parameters[..]].concat())
}

fn survive(mut streams: Streams, connection: u32, step: Step) {
    assert!(streams.receive(NOW, peer(), false, stream::Message { connection, step }).is_some());
    assert!(std::iter::from_fn(|| streams.poll_transmit(NOW)).count() < 20);
    assert_eq!(streams.faults(), 0, "only the guard stopped it");
}

/// Has a connection opened, and answers it with one datagram.
fn answer(packets: &[Vec<u8>]) {
    let (mut streams, long) = (Streams::new([0; 32]), Message::Membership(vec![0; 8000]));
    while !streams.take(NOW, peer(), false, &long, &long.encode()) {}
    let Some((_, Message::Stream(sent))) = std::iter::from_fn(|| streams.poll_transmit(NOW)).last()
    else {
        panic!("no connection was opened")
    };
    survive(streams, sent.connection, Step::Back(datagram(packets)));
}

#[test]
fn a_stream_that_is_ended_and_reset_below_its_data_does_no_harm() {
    let (data, end, reset) = ([0x0e, 2, 3, 3, 9, 9, 9], [0x0f, 2, 5, 0], [0x04, 2, 0, 5]);
    let first = packet(INITIAL, &FIRST_ID, &[6, 0, 2, 0x0f, 0]);
    let mut frames = [&data[..], &end, &reset].concat();
    frames.resize(1200 - first.len() - packet(EARLY, &FIRST_ID, &[]).len(), 0);
    let opening = datagram(&[first, packet(EARLY, &FIRST_ID, &frames)]);
    survive(Streams::new([0; 32]), 1, Step::Forth(opening));
}

#[test]
fn an_answer_that_ends_the_handshake_early_does_no_harm() {
    let done = packet(EARLY, &[], &[HANDSHAKE_DONE]);
    answer(&[greeting(&[], &[]), done, untagged(EARLY, &[], 1, &[PING; 20]), TAG.to_vec()]);
}

#[test]
fn an_answer_that_retires_the_id_of_its_preferred_address_does_no_harm() {
    let address = [&[0x0d, 45, 127, 0, 0, 1, 0, 1], &[0; 18][..], &[4, 1, 2, 3, 4], &[0; 16]];
    let new_id = [&[0x18, 2, 2, 4, 5, 6, 7, 8], &[7; 16][..]].concat();
    let with_own_id = |mut packet: Vec<u8>| {
        packet.splice(6..7, [1, 9]);
        packet
    };
    // No less than the sender has assumed.
    let limits = [4, 5, 6, 7, 9].map(|id| [id, 4, 0x80, 0x10, 0, 0]).concat();
    let first = greeting(&[9], &[address.concat(), limits].concat());
    let packets = [first, packet(EARLY, &[], &new_id), packet(HANDSHAKE, &[], &[6, 0, 1, 1])];
    answer(&packets.map(with_own_id));
}

#[test]
fn an_answer_that_closes_a_connection_whose_keys_are_gone_draws_few_packets() {
    let no_such_frame = 0x3f;
    answer(&[greeting(&[], &[]), packet(EARLY, &[], &[HANDSHAKE_DONE, no_such_frame])]);
}
