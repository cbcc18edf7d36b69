//! An input's first byte says what the rest is: a frame, an HTTP request, or WebSocket frames.
//!
//! Each of the last is its first byte, a length and a payload. The payload gets the address of a socket of
//! this module's before it, so that no input names another.

use std::io::{ErrorKind, Read, Write};
use std::net::{IpAddr, Ipv4Addr, Shutdown, TcpStream, UdpSocket};
use std::sync::LazyLock;
use std::sync::atomic::{AtomicU32, Ordering};
use std::time::Duration;

use thistle_gateway::limits::HANDSHAKE_BYTES;
use thistle_gateway::{Gateway, Settings};
use thistle_protocol::Network;
use thistle_tunnel::{Frame, Welcome};

const HERE: IpAddr = IpAddr::V4(Ipv4Addr::LOCALHOST);
/// Only a hang takes this long.
const PATIENCE: Duration = Duration::from_secs(60);

const FRAME: u8 = 0;
const REQUEST: u8 = 1;
const TALK: u8 = 2;

fn network() -> Network {
    Network::from_toml(include_str!("../../../crates/protocol/tests/vectors/network.toml"))
        .expect("the file is good")
}

static RIG: LazyLock<(Gateway, UdpSocket)> = LazyLock::new(|| {
    let settings = Settings { proxy: Some(HERE), ..Settings::new((HERE, 0).into()) };
    let gateway =
        Gateway::start(&settings, &network(), HERE, |_| Ok(Vec::new())).expect("it starts");
    let member = UdpSocket::bind((HERE, 0)).expect("a port is free");
    gateway.set_members(HERE, Vec::from_iter(member.local_addr()));
    (gateway, member)
});

/// Each names another wallet, so that no limit of a subnet is met.
fn request() -> Vec<u8> {
    static WALLETS: AtomicU32 = AtomicU32::new(10 << 24);
    let wallet = Ipv4Addr::from_bits(WALLETS.fetch_add(1, Ordering::Relaxed));
    format!(
        "GET / HTTP/1.1\r\nX-Forwarded-For: {wallet}:1\r\nHost: a\r\nConnection: Upgrade\r\n\
         Upgrade: websocket\r\nSec-WebSocket-Version: 13\r\n\
         Sec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r\n\r\n"
    )
    .into()
}

/// Returns whether the gateway has let the caller in. It must hang up, and go on running.
fn call(request: &[u8], talk: &[u8]) -> bool {
    let address = || RIG.0.gauge().read().address.expect("the gateway runs");
    let mut tcp = TcpStream::connect(address()).expect("the gateway listens");
    tcp.set_read_timeout(Some(PATIENCE)).expect("it is a socket");
    let mut start = [0; 12];
    _ = tcp.write_all(request);
    if talk.is_empty() {
        _ = tcp.shutdown(Shutdown::Write);
    }
    let end = tcp.read_exact(&mut start).and_then(|()| {
        _ = tcp.write_all(talk).and_then(|()| tcp.shutdown(Shutdown::Write));
        tcp.read_to_end(&mut Vec::new())
    });
    assert!(!end.is_err_and(|error| error.kind() == ErrorKind::WouldBlock), "the gateway hangs");
    address();
    start.ends_with(b"101")
}

fn websocket_frames(mut input: &[u8]) -> Vec<u8> {
    let (member, mut talk) = (RIG.1.local_addr().expect("it is bound"), Vec::new());
    while let [first, length, rest @ ..] = input {
        let payload;
        (payload, input) = rest.split_at(rest.len().min(8 * usize::from(*length)));
        let payload = Frame::Datagram(member, payload).encode();
        talk.extend([*first, 0x80 | payload.len().min(126) as u8]);
        if payload.len() >= 126 {
            talk.extend((payload.len() as u16).to_be_bytes());
        }
        let mask = [0; 4];
        talk.extend(mask.into_iter().chain(payload));
    }
    talk
}

pub fn feed(input: &[u8]) -> bool {
    match input {
        [FRAME, bytes @ ..] => {
            Frame::decode(bytes).inspect(|it| assert_eq!(it.encode(), bytes)).is_ok()
        }
        [REQUEST, bytes @ ..] if bytes.len() < HANDSHAKE_BYTES => call(bytes, &[]),
        [TALK, frames @ ..] => call(&request(), &websocket_frames(frames)),
        _ => false,
    }
}

pub fn examples() -> Vec<Vec<u8>> {
    let welcome = Frame::Welcome(Welcome { network: network().id(), seeds: network().seeds });
    let datagrams = [HERE, [1; 16].into()].map(|ip| Frame::Datagram((ip, 1).into(), &[7; 70]));
    let frames =
        datagrams.into_iter().chain([welcome, Frame::Mark(7)]).map(|it| (FRAME, it.encode()));
    let (binary, unfinished, ping, last, close) = (0x82, 0x02, 0x89, 0x80, 0x88);
    let talk = [binary, unfinished, ping, last, close].map(|it| [it, 1, 7, 7, 7, 7, 7, 7, 7, 7]);
    let calls =
        [(REQUEST, request()), (TALK, talk.concat()), (TALK, [[binary, 150]; 601].concat())];
    frames.chain(calls).map(|(kind, bytes)| [vec![kind], bytes].concat()).collect()
}
