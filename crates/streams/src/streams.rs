//! Which messages go by a connection, and which connection a packet is for.

use std::collections::VecDeque;
use std::hash::BuildHasher;

use thistle_crypto::{Hash, PublicKey, hash};
use thistle_protocol::replication::{self, Answer};
use thistle_protocol::stream::{self, Packet, Step};
use thistle_protocol::{Message, Peer, Recent, Time};

use crate::connection::{Connection, is_established, is_opening};
use crate::limits::{
    CARRIER_BYTES, CONNECTIONS, LONG_BYTES, MEMORY, REMEMBERED_MESSAGES, pending_bytes,
};
use crate::receiver::Receiver;
use crate::sender::Sender;
use crate::table::{Entry, Table};

/// One process's connections.
pub struct Streams {
    seed: Hash,
    senders: Table<Sender>,
    receivers: Table<Receiver>,
    /// The names of long messages that were lately sent.
    sent: Recent<u64, ()>,
    /// Until when each peer takes no connection.
    refusals: Recent<PublicKey, Time>,
    outbox: VecDeque<(Peer, Message)>,
    faults: usize,
    resent_bytes: usize,
}

/// What a message shares with its repeats. A repeated question may draw a longer page.
fn name(to: &PublicKey, message: &Message, bytes: &[u8]) -> u64 {
    // Two messages of one name only send the second by a stream.
    let names = foldhash::quality::FixedState::default();
    match message {
        Message::Replication(replication::Message::Answer { id, .. }) => names.hash_one((to, id)),
        _ => names.hash_one((to, bytes)),
    }
}

/// Chunks and ranges come by the thousand, and nobody waits for a single one.
fn is_bulk(message: &Message) -> bool {
    matches!(
        message,
        Message::Replication(replication::Message::Answer {
            body: Answer::Chunk { .. } | Answer::Range { .. },
            ..
        })
    )
}

impl Streams {
    /// All chance comes from `seed`, which must differ from one start to the next.
    pub fn new(seed: [u8; 32]) -> Self {
        let (senders, receivers, outbox) = Default::default();
        let (sent, refusals) = (Recent::new(REMEMBERED_MESSAGES), Recent::new(CONNECTIONS));
        Self {
            seed: Hash(seed),
            senders,
            receivers,
            sent,
            refusals,
            outbox,
            faults: 0,
            resent_bytes: 0,
        }
    }

    /// Takes over a `message`, whose encoding is `bytes`, or returns false if the caller is to send it.
    ///
    /// A burst is quickest where it gets through. So apart from bulk, a long message goes by a
    /// connection only if it is a repeat, or that connection has found its path lossy or slow.
    pub fn take(
        &mut self,
        now: Time,
        to: Peer,
        is_trusted: bool,
        message: &Message,
        bytes: &[u8],
    ) -> bool {
        if bytes.len() < LONG_BYTES || self.refusals.get(&to.key).is_some_and(|until| now < *until)
        {
            return false;
        }
        let (name, is_bulk) = (name(&to.key, message, bytes), is_bulk(message));
        let is_repeat = self.sent.get(&name).is_some();
        if !is_bulk {
            self.sent.insert(name, ());
        }
        let is_wary = self.senders.get(&to.key).map(|it| now < it.end.wary_until);
        if !(is_bulk || is_repeat || is_wary == Some(true)) {
            return false;
        }
        if is_wary.is_none() && self.senders.make_room(&to, is_trusted) {
            let [a, b, c, d, ..] = self.draw();
            let connection = Connection::open(now, u32::from_le_bytes([a, b, c, d]), self.draw());
            self.senders.insert(to, is_trusted, connection);
        }
        let Some(entry) = self.senders.get(&to.key) else { return false };
        entry.peer = to;
        // A client trusts every node, but is a stranger to it.
        let is_member = entry.is_trusted && matches!(message, Message::Replication(_));
        let most_bytes = pending_bytes(is_member);
        entry.connection.with(|quic| entry.end.push(now, quic, most_bytes, name, bytes));
        true
    }

    /// Takes a packet. If it was part of a connection, returns the messages that it made whole.
    pub fn receive(
        &mut self,
        now: Time,
        from: Peer,
        is_trusted: bool,
        message: stream::Message,
    ) -> Option<Vec<Message>> {
        let stream::Message { connection: number, step } = message;
        if matches!(&step, Step::Forth(packet) | Step::Back(packet) if packet.len() > CARRIER_BYTES)
        {
            return None;
        } else if let Step::Forth(packet) = step {
            return self.read(now, from, is_trusted, number, &packet);
        }
        let Entry { connection, end, .. } = self.senders.find(&from.key, number)?;
        if let Step::Back(packet) = step {
            connection.receive(now, &packet);
            connection.with(|quic| end.advance(now, quic));
            self.resent_bytes += std::mem::take(&mut end.resent_bytes);
            if !connection.with(|quic| end.is_wasteful(quic))? {
                return Some(Vec::new());
            }
        } else if step == Step::Refused {
            self.refusals.insert(from.key, now + MEMORY);
        }
        // As a burst, or a peer could have them sent over and over.
        let sender = self.senders.remove(&from.key)?;
        self.resent_bytes += sender.pending_bytes();
        self.burst(from, sender);
        None
    }

    /// The bytes that go again because of what was [received](Self::receive) since the last call.
    pub fn take_resent_bytes(&mut self) -> Option<usize> {
        Some(std::mem::take(&mut self.resent_bytes)).filter(|bytes| *bytes > 0)
    }

    /// Hands back what a connection that has ended did not deliver.
    fn burst(&mut self, to: Peer, sender: Sender) {
        let unsent = sender.into_messages();
        self.outbox.extend(unsent.filter_map(|bytes| Some((to, Message::decode(&bytes).ok()?))));
    }

    fn read(
        &mut self,
        now: Time,
        from: Peer,
        is_trusted: bool,
        number: u32,
        packet: &Packet,
    ) -> Option<Vec<Message>> {
        if let Some(entry) = self.receivers.find(&from.key, number) {
            entry.peer = from;
            entry.connection.receive(now, packet);
        } else if is_established(packet) {
            self.tell(from, number, Step::Gone);
        } else if !is_opening(packet) {
            // It has overtaken the first.
        } else if self.receivers.make_room(&from, is_trusted) {
            let connection = Connection::accept(now, number, self.draw(), is_trusted, packet)?;
            self.receivers.insert(from, is_trusted, connection);
        } else {
            self.tell(from, number, Step::Refused);
        }
        let entry = self.receivers.find(&from.key, number)?;
        let most_bytes = pending_bytes(entry.is_trusted);
        let whole = entry.connection.with(|quic| entry.end.read(quic, most_bytes))?;
        if whole.is_err() {
            self.receivers.remove(&from.key);
        }
        // A test of an address counts only in a datagram of its own.
        let may_travel = |it: &Message| !matches!(it, Message::Reach(_) | Message::Stream(_));
        Some(whole.ok()?.iter().map(|it| Message::decode_any(it)).filter(may_travel).collect())
    }

    fn tell(&mut self, to: Peer, connection: u32, step: Step) {
        self.outbox.push_back((to, Message::Stream(stream::Message { connection, step })));
    }

    fn draw(&mut self) -> [u8; 32] {
        self.seed = hash("thistle/streams/random", &self.seed);
        self.seed.0
    }

    /// The next message to send as it is. Call it until `None` after each turn.
    pub fn poll_transmit(&mut self, now: Time) -> Option<(Peer, Message)> {
        if self.outbox.is_empty() && self.connections() > 0 {
            self.outbox.shrink_to(CONNECTIONS);
            let mut send = |to, message| self.outbox.push_back((to, Message::Stream(message)));
            self.faults += self.receivers.transmit(now, Step::Back, &mut send).len();
            for Entry { peer, end, .. } in self.senders.transmit(now, Step::Forth, &mut send) {
                self.faults += 1;
                self.burst(peer, end);
            }
        }
        self.outbox.pop_front()
    }

    /// When [`Self::poll_transmit`] next has work. With no connection, that is never.
    pub fn next_deadline(&self) -> Option<Time> {
        let output = (!self.outbox.is_empty()).then_some(Time(0));
        [output, self.senders.next_deadline(), self.receivers.next_deadline()]
            .into_iter()
            .flatten()
            .min()
    }

    /// How many connections were dropped because QUIC panicked, or sent without end.
    pub fn faults(&self) -> usize {
        self.faults
    }

    /// How many are open, both ways together.
    pub fn connections(&self) -> usize {
        self.senders.len() + self.receivers.len()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_panic_in_quic_ends_only_its_connection_whose_message_goes_as_a_burst() {
        let (mut streams, now) = (Streams::new([0; 32]), Time(0));
        let long = Message::Membership(vec![0; LONG_BYTES]);
        let peer = |it| Peer { key: PublicKey([it; 32]), address: ([10, 0, 0, it], 1).into() };
        for to in [1, 1, 2, 2].map(peer) {
            streams.take(now, to, false, &long, &long.encode());
        }
        streams.senders.get(&peer(1).key).unwrap().connection.with(|_| panic!("a fault"));
        let sent = Vec::from_iter(std::iter::from_fn(|| streams.poll_transmit(now)));
        assert!(sent.iter().filter(|(to, _)| *to == peer(1)).eq([&(peer(1), long)]));
        assert_eq!((streams.connections(), streams.faults()), (1, 1));
    }
}
