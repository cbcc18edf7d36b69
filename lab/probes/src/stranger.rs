//! Sends the targets' inputs to a real node on loopback, as a client with no seat and no money.

use std::net::{Ipv4Addr, UdpSocket};
use std::time::{Duration, Instant};

use thistle_crypto::{Hash, PublicKey, SecretKey, hash, puzzle};
use thistle_money::NetworkId;
use thistle_overlay::GroupId;
use thistle_protocol::slot::{self, Ballot, Proposal};
use thistle_protocol::stream::{self, Step};
use thistle_protocol::{Message, Peer, Reply, Request};
use thistle_transport::limits::SINGLE_MESSAGE_BYTES;
use thistle_transport::{Delivery, Endpoint, Origin, Remote, Role};

use crate::{datagram, streams};

const HERE: Ipv4Addr = Ipv4Addr::new(127, 0, 0, 9);
const WAIT: Duration = Duration::from_millis(300);
/// A reply of this length goes by a stream.
const SLOT_BYTES: usize = 8000;

/// What is sent between two questions.
pub enum Volley {
    /// Each goes as a message, as an aside if it fits, and as a bare datagram.
    Messages(Vec<Vec<u8>>),
    /// An input of [`crate::DATAGRAM`].
    Datagrams(Vec<u8>),
    /// Answers among these go into a stream that the node is first made to open.
    Packets(Vec<stream::Message>),
}

impl Volley {
    /// What the victim gets in an input of [`crate::STREAMS`].
    pub fn of_steps(input: &[u8]) -> Self {
        let mut packets = Vec::new();
        streams::play(input, |packet| packets.push(packet.clone()));
        Self::Packets(packets)
    }
}

/// Calls on one node.
pub struct Stranger {
    network: NetworkId,
    node: Remote,
    socket: UdpSocket,
    seed: Hash,
    volleys: u32,
    endpoint: Endpoint,
    start: Instant,
    /// The owner of a long slot that the node has taken.
    slot: Option<PublicKey>,
}

impl Stranger {
    /// Panics unless `node` is on loopback.
    pub fn new(network: NetworkId, Peer { key, address }: Peer) -> Self {
        assert!(address.ip().is_loopback(), "{address} is not on loopback");
        let socket = UdpSocket::bind((HERE, 0)).expect("a port is free");
        socket.set_read_timeout(Some(WAIT)).expect("it is a socket");
        let seed = hash("probe", &socket.local_addr().expect("it is bound").port());
        let endpoint =
            Endpoint::new(SecretKey::from_seed(&seed.0), network.0, Role::Client, seed.0);
        let node = Remote { key, address, trusted: true };
        Self {
            network,
            node,
            socket,
            seed,
            volleys: 0,
            endpoint,
            start: Instant::now(),
            slot: None,
        }
    }

    /// Returns whether the node has answered both before and after it.
    pub fn send(&mut self, volley: &Volley) -> bool {
        self.volleys += 1;
        if self.ask(Request::Payout).is_none() {
            return false;
        }
        match volley {
            Volley::Messages(messages) => {
                for bytes in messages {
                    self.say(bytes);
                    if bytes.len() <= SINGLE_MESSAGE_BYTES
                        && let Ok(aside) =
                            self.endpoint.aside(self.node.key, self.node.address, bytes)
                    {
                        _ = self.socket.send_to(aside.bytes, self.node.address);
                    }
                    _ = self.socket.send_to(bytes, self.node.address);
                }
            }
            Volley::Datagrams(input) => {
                let secret =
                    SecretKey::from_seed(&hash("probe-datagram", &(self.seed, self.volleys)).0);
                let key = datagram::key_for(self.network.0, &secret, self.node.key);
                for (counter, (flags, frames)) in (1..).zip(datagram::parts(input)) {
                    let sealed = datagram::seal(secret.public(), &key, flags, counter, frames);
                    _ = self.socket.send_to(&sealed, self.node.address);
                }
            }
            Volley::Packets(packets) => {
                let mut opened = None;
                for mut packet in packets.iter().cloned() {
                    if let Step::Back(_) = packet.step {
                        opened = opened.or_else(|| self.draw_stream());
                        let Some(connection) = opened else { return false };
                        packet.connection = connection;
                    } else {
                        packet.connection = packet.connection.wrapping_add(self.volleys);
                    }
                    self.say(&Message::Stream(packet).encode());
                }
                // A subnet gets only a few connections.
                if let Some(connection) = opened {
                    self.say(
                        &Message::Stream(stream::Message { connection, step: Step::Gone }).encode(),
                    );
                }
            }
        }
        self.ask(Request::Payout).is_some()
    }

    /// Asks for a long slot until the node opens a stream, and gives that one's number.
    fn draw_stream(&mut self) -> Option<u32> {
        let owner = self.slot.take().or_else(|| self.write_slot())?;
        let own = self.now_micros();
        let peek = Message::request(own, GroupId::NONE, Request::Peek(owner)).encode();
        let connection = (0..4).find_map(|_| {
            self.say(&peek);
            self.hear(|message| match message {
                Message::Stream(stream::Message { connection, step: Step::Forth(_) }) => {
                    Some(Some(connection))
                }
                Message::Reply { id, .. } if id == own => Some(None),
                _ => None,
            })?
        })?;
        self.slot = Some(owner);
        Some(connection)
    }

    /// Draws owners until one lies in a cell of the node's.
    fn write_slot(&mut self) -> Option<PublicKey> {
        let ballot = Ballot { generation: 0, round: 1, nonce: 1 };
        for number in 0..32_u8 {
            let secret = SecretKey::from_seed(&hash("probe", &(self.seed, self.volleys, number)).0);
            let owner = secret.public();
            let proposal = Proposal::new(self.network, &secret, ballot, vec![7; SLOT_BYTES]).into();
            let nonce =
                puzzle::solve(&slot::toll_subject(&owner, ballot), slot::base_work(SLOT_BYTES));
            if self.ask(Request::Accept { owner, proposal, nonce })? == Reply::Done {
                return Some(owner);
            }
        }
        None
    }

    fn now_micros(&self) -> u64 {
        1 + self.start.elapsed().as_micros() as u64
    }

    fn ask(&mut self, request: Request) -> Option<Reply> {
        let own = self.now_micros();
        self.say(&Message::request(own, GroupId::NONE, request).encode());
        self.hear(|message| match message {
            Message::Reply { id, body, .. } if id == own => Some(body),
            _ => None,
        })
    }

    fn say(&mut self, message: &[u8]) {
        self.endpoint.send(self.now_micros(), self.node, message).expect("the message fits");
        self.flush();
    }

    fn flush(&mut self) {
        while let Some(transmit) = self.endpoint.poll_transmit(self.now_micros()) {
            transmit.datagrams().for_each(|it| _ = self.socket.send_to(it, self.node.address));
        }
    }

    fn hear<T>(&mut self, pick: impl Fn(Message) -> Option<T>) -> Option<T> {
        let (end, mut buffer, mut picked) = (Instant::now() + WAIT, [0; 2048], None);
        while picked.is_none() && Instant::now() < end {
            let (length, address) = self.socket.recv_from(&mut buffer).ok()?;
            _ = self.endpoint.receive(
                self.now_micros(),
                Origin { address, trusted: true, asked: None },
                &mut buffer[..length],
                |(Delivery::Message(bytes) | Delivery::Aside(bytes))| {
                    picked = picked.take().or_else(|| pick(Message::decode_any(bytes)));
                },
            );
            self.flush();
        }
        picked
    }
}
