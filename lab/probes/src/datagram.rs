//! An input is a run of datagrams' plaintexts, each after a byte of flags and two of length.
//!
//! They are sealed here as `docs/transport.md` says, since no mutation would get past the tag.

use std::{net::SocketAddr, sync::LazyLock};

use aegis::aegis128l::Aegis128L;
use thistle_crypto::{Hash, PublicKey, SecretKey, hash};
use thistle_transport::{Delivery, Endpoint, Origin, Remote, Role, VERSION};

const NETWORK: Hash = Hash([3; 32]);
const HEADER_BYTES: usize = 49;
const TAG_BYTES: usize = 16;

const TRUSTED: u8 = 1;
const MOVED: u8 = 2;
const UNSEALED: u8 = 4;
const LATE: u8 = 8;
const RESTARTED: u8 = 16;
/// It begins with the proof for the receiver's last challenge.
const PROVING: u8 = 32;
/// In the first flags: the receiver is a client, which has written to the sender.
const TO_CLIENT: u8 = 64;

const CHALLENGES: [u8; 2] = [3, 4];
const PROOF: u8 = 5;

struct Pair {
    sender: SecretKey,
    receiver: SecretKey,
    key: [u8; 16],
    reply_key: [u8; 16],
}

static PAIR: LazyLock<Pair> = LazyLock::new(|| {
    let [sender, receiver] = [1, 2].map(|seed| SecretKey::from_seed(&[seed; 32]));
    let key = key_for(NETWORK, &sender, receiver.public());
    let reply_key = key_for(NETWORK, &receiver, sender.public());
    Pair { sender, receiver, key, reply_key }
});

pub fn key_for(network: Hash, from: &SecretKey, to: PublicKey) -> [u8; 16] {
    let shared = from.shared(&to).expect("the key is good");
    let key = hash("thistle/transport/key", &(VERSION, network, shared, from.public(), to));
    std::array::from_fn(|index| key.0[index])
}

fn socket(port: u16) -> SocketAddr {
    SocketAddr::from(([127, 0, 0, 1], port))
}

/// The flags and the plaintext of each datagram.
pub fn parts(mut input: &[u8]) -> impl Iterator<Item = (u8, &[u8])> {
    std::iter::from_fn(move || {
        let (&[flags, low, high], rest) = input.split_first_chunk()?;
        let frames;
        (frames, input) = rest.split_at(rest.len().min(u16::from_le_bytes([low, high]).into()));
        Some((flags, frames))
    })
}

pub fn seal(from: PublicKey, key: &[u8; 16], flags: u8, counter: u32, frames: &[u8]) -> Vec<u8> {
    if flags & UNSEALED != 0 {
        return frames.to_vec();
    }
    let stream = flags & RESTARTED != 0;
    let nonce = (u128::from(counter) << 96 | u128::from(stream)).to_le_bytes();
    let header = [&[VERSION], &from.0[..], &nonce].concat();
    let (sealed, tag) = Aegis128L::<TAG_BYTES>::new(key, &nonce).encrypt(frames, &header);
    [&header, &sealed, &tag[..]].concat()
}

fn open(key: &[u8; 16], datagram: &[u8]) -> Option<Vec<u8>> {
    let (header, rest) = datagram.split_at_checked(HEADER_BYTES)?;
    let (sealed, tag) = rest.split_last_chunk()?;
    Aegis128L::<TAG_BYTES>::new(key, header.last_chunk()?).decrypt(sealed, tag, header).ok()
}

/// The frame that answers the challenge in a datagram of the receiver's.
fn proof_for(datagram: &[u8]) -> Option<Vec<u8>> {
    let mut frames = &open(&PAIR.reply_key, datagram)?[..];
    while let [kind, low, high, rest @ ..] = frames {
        let body;
        (body, frames) = rest.split_at_checked(u16::from_le_bytes([*low, *high]).into())?;
        if CHALLENGES.contains(kind) {
            return Some([&[PROOF, *low, *high], body].concat());
        }
    }
    None
}

pub fn feed(input: &[u8]) -> bool {
    let is_client = input.first().is_some_and(|flags| flags & TO_CLIENT != 0);
    let role = if is_client { Role::Client } else { Role::Node };
    let mut endpoint = Endpoint::new(PAIR.receiver.clone(), NETWORK, role, [4; 32]);
    if is_client {
        let to = Remote { key: PAIR.sender.public(), address: socket(1), trusted: true };
        endpoint.send(0, to, &[7]).expect("the message fits");
    }
    let mut proof = None::<Vec<u8>>;
    let (mut now_micros, mut counter, mut is_delivered) = (0, 0, false);
    for (flags, frames) in parts(input) {
        let has = |flag: u8| flags & flag != 0;
        now_micros += if has(LATE) { 20_000_000 } else { 1000 };
        counter += 1;
        let frames = &[proof.as_deref().filter(|_| has(PROVING)).unwrap_or(&[]), frames].concat();
        let mut datagram = seal(PAIR.sender.public(), &PAIR.key, flags, counter, frames);
        let from = Remote {
            key: PAIR.sender.public(),
            address: socket(1 + u16::from(has(MOVED))),
            trusted: has(TRUSTED),
        };
        let mut messages = Vec::new();
        _ = endpoint.receive(
            now_micros,
            Origin { address: from.address, trusted: from.trusted, asked: None },
            &mut datagram,
            |(Delivery::Message(message) | Delivery::Aside(message))| {
                messages.push(message.to_vec())
            },
        );
        for message in messages {
            is_delivered = true;
            _ = endpoint.send(now_micros, from, &message);
        }
        while let Some(transmit) = endpoint.poll_transmit(now_micros) {
            proof = transmit.datagrams().find_map(proof_for).or(proof);
        }
    }
    is_delivered
}

/// What a real endpoint sends for a small, a full and a fragmented message, and after a restart.
pub fn examples() -> Vec<Vec<u8>> {
    let example = |(flags, role, message_bytes): (u8, Role, usize)| {
        let mut endpoint = Endpoint::new(PAIR.sender.clone(), NETWORK, role, [5; 32]);
        let to = Remote { key: PAIR.receiver.public(), address: socket(9), trusted: true };
        endpoint.send(0, to, &vec![7; message_bytes]).expect("the message fits");
        let mut input = Vec::new();
        while let Some(transmit) = endpoint.poll_transmit(0) {
            for datagram in transmit.datagrams() {
                let frames = open(&PAIR.key, datagram).expect("the format is as documented");
                input.push(flags);
                input.extend((frames.len() as u16).to_le_bytes().into_iter().chain(frames));
            }
        }
        input
    };
    let restart = [0, RESTARTED, RESTARTED | PROVING].map(|flags| example((flags, Role::Node, 90)));
    [
        (TO_CLIENT | TRUSTED, Role::Node, 1500),
        (0, Role::Node, 5),
        (TRUSTED, Role::Node, 40),
        (0, Role::Client, 1150),
        (TRUSTED, Role::Node, 1500),
        (0, Role::Client, 3000),
    ]
    .map(example)
    .into_iter()
    .chain([restart.concat()])
    .collect()
}
