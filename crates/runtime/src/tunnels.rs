//! The WebSockets that a [`Pilot`] asks for.

use std::net::SocketAddr;

use rustix::event::{PollFd, PollFlags};
use thistle_client::Client;
use thistle_transport::Transmit;
use thistle_tunnel::{Action, Frame, Line, Pilot};
use tungstenite::{Error, Message};

use crate::{
    Statistics, Waker,
    dial::{BUFFER_BYTES, Dial, Tunnel},
    metered::would_block,
    now,
};

/// The most that one turn reads, so that a gateway cannot keep the machine from running.
const BYTES_PER_TURN: usize = 256 * 1024;

#[derive(Default)]
pub(crate) struct Tunnels {
    dials: Vec<(Line, Dial)>,
    open: Option<(Line, Tunnel)>,
    /// The open one has failed, and the pilot has not been told.
    ended: Option<Line>,
    /// Bytes may wait above the kernel, where no poll sees them.
    pub has_unread: bool,
    has_unsent: bool,
    /// Those that it has returned in this turn.
    marks: Vec<u64>,
    /// The host has more to send.
    pub awaits_room: bool,
}

impl Tunnels {
    /// Tells the pilot what has happened and the `client` why, and does what the pilot asks.
    pub fn follow(&mut self, pilot: &mut Pilot, client: &Client, waker: &Waker) {
        self.marks.drain(..).for_each(|mark| pilot.marked(now(), client, mark));
        self.ended.take().into_iter().for_each(|line| pilot.closed(now(), line));
        for (line, dial) in &mut self.dials {
            match dial.outcome() {
                Some(Ok((tunnel, welcome))) => {
                    let is_foreign = welcome.network != client.network().id();
                    client
                        .note_gateway(&dial.url, is_foreign.then_some("it serves another network"));
                    pilot.opened(now(), *line, welcome);
                    if let Some(url) = pilot.gateway().filter(|_| pilot.line() == Some(*line)) {
                        tracing::info!(%url, "using a gateway");
                        (self.open, self.has_unread) = (Some((*line, tunnel)), true);
                    }
                }
                Some(Err(error)) => {
                    client.note_gateway(&dial.url, Some(&error.to_string()));
                    pilot.closed(now(), *line);
                }
                None => {}
            }
        }
        while let Some(action) = pilot.poll_action() {
            match action {
                Action::Dial(line, url) => self.dials.push((line, Dial::start(url, waker.clone()))),
                Action::HangUp(line) => {
                    self.dials.retain(|(other, _)| *other != line);
                    self.open.take_if(|(other, _)| *other == line);
                }
            }
        }
    }

    /// Whether no gateway is in use or being dialled.
    pub fn is_idle(&self) -> bool {
        self.dials.is_empty() && self.open.is_none() && self.ended.is_none()
    }

    /// What the gateway that is in use takes in one turn.
    pub fn room_bytes(&self) -> Option<usize> {
        self.open.as_ref().map(|_| if self.has_unsent { 0 } else { BUFFER_BYTES })
    }

    pub fn source(&self) -> Option<PollFd<'_>> {
        let room =
            if self.has_unsent || self.awaits_room { PollFlags::OUT } else { PollFlags::empty() };
        self.open.as_ref().map(|(_, tunnel)| PollFd::new(&tunnel.tcp, PollFlags::IN | room))
    }

    pub fn receive(&mut self, mut take: impl FnMut(SocketAddr, &[u8])) {
        self.has_unread = false;
        let Some((_, Tunnel { socket, .. })) = &mut self.open else { return };
        socket.get_mut().allowance_bytes = BYTES_PER_TURN;
        let error = loop {
            match socket.read() {
                // Other frames are left to later releases.
                Ok(Message::Binary(bytes)) => match Frame::decode(&bytes) {
                    Ok(Frame::Datagram(source, datagram)) => take(source, datagram),
                    Ok(Frame::Mark(mark)) => self.marks.push(mark),
                    _ => {}
                },
                Ok(Message::Close(_)) => break Error::ConnectionClosed,
                Ok(_) => {}
                Err(error) => break error,
            }
        };
        self.has_unread = socket.get_ref().allowance_bytes == 0;
        self.end_unless_blocked(&error);
    }

    /// Returns false if no gateway is in use. Otherwise the datagrams go by the next [`Self::flush`].
    pub fn send(&mut self, transmit: &Transmit, statistics: &mut Statistics) -> bool {
        let Some((_, Tunnel { socket, .. })) = &mut self.open else { return false };
        for datagram in transmit.datagrams() {
            let frame = Frame::Datagram(transmit.address, datagram).encode();
            if socket.write(Message::binary(frame)).is_err_and(|error| !would_block(&error)) {
                statistics.send_failures += 1;
            } else {
                statistics.datagrams_sent += 1;
                statistics.bytes_sent += datagram.len() as u64;
            }
        }
        self.has_unsent = true;
        true
    }

    /// Ends a batch with the `client`'s mark.
    pub fn flush(&mut self, client: &Client) {
        let Some((_, Tunnel { socket, .. })) = &mut self.open else { return };
        if let Some(mark) = client.take_mark() {
            // The flush meets the same error.
            drop(socket.write(Message::binary(Frame::Mark(mark).encode())));
            self.has_unsent = true;
        }
        if std::mem::take(&mut self.has_unsent)
            && let Err(error) = socket.flush()
        {
            self.has_unsent = true;
            self.end_unless_blocked(&error);
        }
    }

    fn end_unless_blocked(&mut self, error: &Error) {
        if !would_block(error) {
            tracing::info!(%error, "the connection to the gateway has ended");
            // The turn must not go on to wait before the pilot has heard.
            (self.ended, self.has_unread) = (self.open.take().map(|(line, _)| line), true);
        }
    }
}
