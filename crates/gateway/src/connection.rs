//! One wallet: its WebSocket, and the UDP port that stands for it.

use std::collections::VecDeque;
use std::io::{self, Write};
use std::net::{IpAddr, SocketAddr};
use std::time::{Duration, Instant};

use mio::net::{TcpStream, UdpSocket};
use mio::{Interest, Registry, Token};
use socket2::SockRef;
use thistle_protocol::Subnet;
use thistle_runtime::metered::{Metered, would_block};
use thistle_tunnel::{DATAGRAM_BYTES, Frame, FrameError, MAX_DATAGRAM_FRAME_BYTES, Welcome};
use tungstenite::protocol::frame::coding::CloseCode;
use tungstenite::protocol::{CloseFrame, Role, WebSocketConfig};
use tungstenite::{Message, WebSocket};

use crate::Status;
use crate::bucket::Bucket;
use crate::destinations::Destinations;
use crate::door::Visitor;
use crate::limits::{
    CONNECTION_QUEUE_BYTES, LONGEST_PATIENT_WAIT, LONGEST_SILENCE, LONGEST_WAIT, MARK_COST_BYTES,
    MESSAGE_COST_BYTES, PUSHED_AFTER, PUSHED_BYTES_PER_S, TELL_AFTER, TURN_BYTES,
};

/// Asked of the kernel for what a wallet has sent and the gateway has not read. A flood waits at its sender.
const UNREAD_BYTES: usize = 64 * 1024;
/// Replies are taken from the kernel faster than they are passed on, so that each is counted.
const REPLIES_PER_TURN: usize = 64;

/// Names a connection. No name is used twice.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct Id(pub usize);

impl Id {
    /// Stands for the gateway itself.
    pub const OWN: Self = Self(0);

    pub fn of(token: Token) -> Self {
        Self(token.0 / 2)
    }

    pub const fn tcp(self) -> Token {
        Token(2 * self.0)
    }

    pub const fn udp(self) -> Token {
        Token(2 * self.0 + 1)
    }
}

/// What is left after a turn.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Rest {
    Nothing,
    More,
    Closed,
}

pub(crate) struct Connection {
    pub subnet: Subnet,
    pub bytes: Bucket,
    pushes: Bucket,
    /// When it last had something for a member.
    used_at: Instant,
    /// Since when it has been in line for a turn to forward.
    pub in_line_since: Option<Instant>,
    /// What the waiting replies count for.
    pub queued_bytes: usize,
    replies: VecDeque<(Instant, SocketAddr, Vec<u8>)>,
    socket: WebSocket<Metered<TcpStream>>,
    udp: UdpSocket,
    /// The last mark that it has sent. A wallet that sends marks repeats nothing that waits here.
    mark: Option<u64>,
    is_mark_due: bool,
    /// Whether it has heard that it is in line, since its last turn.
    is_told: bool,
    /// Whether its socket has refused the last replies.
    is_blocked: bool,
}

/// A port for one wallet. Replies name no recipient, and members trust the node's own port.
pub(crate) fn open_port(ip: IpAddr, id: Id, registry: &Registry) -> io::Result<UdpSocket> {
    let mut udp = UdpSocket::bind(SocketAddr::new(ip, 0))?;
    // A system that refuses this only loses more of a burst.
    let _ = SockRef::from(&udp).set_recv_buffer_size(CONNECTION_QUEUE_BYTES);
    registry.register(&mut udp, id.udp(), Interest::READABLE).map(|()| udp)
}

impl Connection {
    /// Answers the request, and sends the `welcome`.
    pub fn open(
        now: Instant,
        (mut stream, udp): (TcpStream, UdpSocket),
        Visitor { subnet, response }: Visitor,
        welcome: Welcome,
        bytes: Bucket,
    ) -> io::Result<Self> {
        stream.set_nodelay(true)?;
        SockRef::from(&stream).set_recv_buffer_size(UNREAD_BYTES)?;
        // Replies then wait here, where the old ones can be dropped.
        #[cfg(target_os = "linux")]
        let _ = SockRef::from(&stream).set_tcp_notsent_lowat(2 * TURN_BYTES as u32);
        stream.write_all(&response)?;
        let config = WebSocketConfig::default()
            .read_buffer_size(2 * MAX_DATAGRAM_FRAME_BYTES)
            .write_buffer_size(2 * TURN_BYTES)
            .max_write_buffer_size(4 * TURN_BYTES)
            .max_frame_size(Some(MAX_DATAGRAM_FRAME_BYTES))
            .max_message_size(Some(MAX_DATAGRAM_FRAME_BYTES));
        let stream = Metered { stream, allowance_bytes: 0 };
        let mut socket = WebSocket::from_raw_socket(stream, Role::Server, Some(config));
        match socket.send(Message::binary(Frame::Welcome(welcome).encode())) {
            Err(error) if !would_block(&error) => return Err(io::Error::other(error)),
            _ => {}
        }
        Ok(Self {
            subnet,
            bytes,
            pushes: Bucket::new(now, PUSHED_BYTES_PER_S, PUSHED_BYTES_PER_S),
            used_at: now,
            in_line_since: None,
            queued_bytes: 0,
            replies: VecDeque::new(),
            socket,
            udp,
            mark: None,
            is_mark_due: false,
            is_told: false,
            is_blocked: false,
        })
    }

    /// Passes one turn's datagrams to members. Returns what that counts for, whatever they were.
    ///
    /// Unless the wallet is patient, a turn that comes late drops all that has waited. Most of that is repeats,
    /// and an overloaded gateway would otherwise forward nothing else.
    pub fn forward(
        &mut self,
        now: Instant,
        allowed: &Destinations,
        status: &mut Status,
    ) -> (usize, Rest) {
        let is_late = self.is_late(now);
        let turn_bytes = if is_late { 2 * UNREAD_BYTES } else { TURN_BYTES };
        (self.socket.get_mut().allowance_bytes, self.in_line_since) = (turn_bytes, None);
        self.is_told = false;
        let mut cost = 0;
        let rest = loop {
            match self.socket.read() {
                Ok(Message::Binary(bytes)) => match Frame::decode(&bytes) {
                    Ok(Frame::Datagram(to, _)) if !allowed.contains(to) => {
                        status.forbidden_datagrams += 1
                    }
                    Ok(Frame::Datagram(to, datagram)) => {
                        self.used_at = now;
                        match (!is_late).then(|| self.udp.send_to(datagram, to)) {
                            Some(Ok(sent)) => status.forwarded_bytes += sent as u64,
                            _ => status.dropped_datagrams += 1,
                        }
                    }
                    Ok(Frame::Mark(mark)) => {
                        self.mark = Some(mark);
                        // The first is charged when it is returned.
                        if !std::mem::replace(&mut self.is_mark_due, true) {
                            continue;
                        }
                    }
                    _ => break self.close(),
                },
                Ok(Message::Ping(_) | Message::Pong(_)) => {}
                Err(error) if would_block(&error) => {
                    break if self.socket.get_ref().allowance_bytes == 0 {
                        Rest::More
                    } else {
                        Rest::Nothing
                    };
                }
                _ => break self.close(),
            }
            cost += MESSAGE_COST_BYTES;
            if cost >= turn_bytes {
                break Rest::More;
            }
        };
        (cost + turn_bytes - self.socket.get_ref().allowance_bytes, rest)
    }

    pub fn is_late(&self, now: Instant) -> bool {
        !self.is_patient() && self.has_waited(now, LONGEST_WAIT)
    }

    pub fn has_waited(&self, now: Instant, time: Duration) -> bool {
        self.in_line_since.is_some_and(|since| now - since > time)
    }

    pub fn is_patient(&self) -> bool {
        self.mark.is_some()
    }

    pub fn is_mark_due(&self) -> bool {
        self.is_mark_due
    }

    /// Says what was wrong, or answers the wallet's own close, and waits for nothing.
    fn close(&mut self) -> Rest {
        let reason = FrameError.to_string().into();
        let _ = self.socket.close(Some(CloseFrame { code: CloseCode::Policy, reason }));
        Rest::Closed
    }

    /// Queues members' replies, in at most `room_bytes` more. Returns what they count for, queued or not.
    pub fn collect(
        &mut self,
        now: Instant,
        allowed: &Destinations,
        room_bytes: usize,
        is_gateway_full: bool,
        status: &mut Status,
    ) -> (usize, Rest) {
        let (mut buffer, mut cost) = ([0; DATAGRAM_BYTES + 1], 0);
        let most_bytes = CONNECTION_QUEUE_BYTES.min(self.queued_bytes + room_bytes);
        let is_rationed = is_gateway_full && self.is_patient() && now - self.used_at > PUSHED_AFTER;
        for _ in 0..REPLIES_PER_TURN {
            let Ok((length, from)) = self.udp.recv_from(&mut buffer) else {
                return (cost, Rest::Nothing);
            };
            let from = SocketAddr::new(from.ip(), from.port());
            if !allowed.contains(from) {
                status.forbidden_datagrams += 1;
                continue;
            }
            cost += length + MESSAGE_COST_BYTES;
            let queued_bytes = self.queued_bytes + length + MESSAGE_COST_BYTES;
            let has_room =
                queued_bytes <= most_bytes && !(is_rationed && self.pushes.is_spent(now));
            if (1..=DATAGRAM_BYTES).contains(&length) && has_room {
                self.pushes.charge(now, if is_rationed { length } else { 0 });
                self.queued_bytes = queued_bytes;
                self.replies.push_back((now, from, buffer[..length].to_vec()));
            } else {
                status.dropped_datagrams += 1;
            }
        }
        (cost, Rest::More)
    }

    /// Passes one turn's replies to the wallet, if it has taken the last turn's.
    pub fn deliver(&mut self, now: Instant, status: &mut Status) -> (usize, Rest) {
        self.expire(now, status);
        let (mut outcome, before) = (self.socket.flush(), self.queued_bytes);
        let mut mark_bytes = 0;
        if outcome.is_ok()
            && let Some(mark) = self.mark.filter(|_| std::mem::take(&mut self.is_mark_due))
        {
            let frame = Frame::Mark(mark).encode();
            (mark_bytes, outcome) = (MARK_COST_BYTES, self.socket.write(Message::binary(frame)));
        }
        while outcome.is_ok()
            && before - self.queued_bytes < TURN_BYTES
            && let Some((_, from, datagram)) = self.replies.pop_front()
        {
            self.queued_bytes -= datagram.len() + MESSAGE_COST_BYTES;
            status.returned_bytes += datagram.len() as u64;
            outcome = self.socket.write(Message::binary(Frame::Datagram(from, &datagram).encode()));
        }
        let outcome = outcome.and_then(|()| self.socket.flush());
        self.is_blocked = outcome.is_err();
        let rest = match outcome {
            Ok(()) if !self.replies.is_empty() => Rest::More,
            Err(error) if !would_block(&error) => Rest::Closed,
            _ => Rest::Nothing,
        };
        (mark_bytes + before - self.queued_bytes, rest)
    }

    pub fn sweep(&mut self, now: Instant, status: &mut Status) -> Rest {
        self.expire(now, status);
        self.replies.shrink_to_fit();
        // One that waits for its own allowance has no place to lose.
        let is_in_line = self.has_waited(now, TELL_AFTER) && !self.bytes.is_spent(now);
        if self.is_patient() && !self.is_told && is_in_line {
            (self.is_told, self.is_mark_due) = (true, true);
        }
        if now - self.used_at < LONGEST_SILENCE { Rest::Nothing } else { Rest::Closed }
    }

    fn expire(&mut self, now: Instant, status: &mut Status) {
        let is_kept = self.is_patient() && !self.is_blocked;
        let longest = if is_kept { LONGEST_PATIENT_WAIT } else { LONGEST_WAIT };
        while let Some((.., datagram)) = self.replies.pop_front_if(|it| now - it.0 > longest) {
            self.queued_bytes -= datagram.len() + MESSAGE_COST_BYTES;
            status.dropped_datagrams += 1;
        }
    }
}
