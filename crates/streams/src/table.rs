//! The connections of one direction, and who may have one.

use std::collections::BTreeMap;

use thistle_crypto::PublicKey;
use thistle_protocol::stream::{Message, Packet, Step};
use thistle_protocol::{Peer, Subnet, Time};

use crate::connection::Connection;
use crate::limits::CONNECTIONS;

pub(crate) trait End: Default {
    /// Whether no message is under way.
    fn is_idle(&self) -> bool;
}

pub(crate) struct Entry<E> {
    pub peer: Peer,
    pub is_trusted: bool,
    pub connection: Box<Connection>,
    pub end: E,
}

/// It is small, and nearly always empty.
#[derive(Default)]
pub(crate) struct Table<E>(BTreeMap<PublicKey, Entry<E>>);

impl<E: End> Table<E> {
    pub fn get(&mut self, key: &PublicKey) -> Option<&mut Entry<E>> {
        self.0.get_mut(key)
    }

    pub fn find(&mut self, key: &PublicKey, number: u32) -> Option<&mut Entry<E>> {
        self.get(key).filter(|entry| entry.connection.number == number)
    }

    pub fn remove(&mut self, key: &PublicKey) -> Option<E> {
        self.0.remove(key).map(|entry| entry.end)
    }

    /// Returns whether `peer` may have a connection in place of any that it has. Idle ones make way.
    pub fn make_room(&mut self, peer: &Peer, is_trusted: bool) -> bool {
        let has_room = |table: &Self| {
            let rivals = table
                .0
                .values()
                .filter(|it| it.is_trusted == is_trusted && it.peer.key != peer.key);
            let near = rivals.clone().filter(|it| Subnet::of(&it.peer) == Subnet::of(peer));
            near.count() + rivals.count() < CONNECTIONS
        };
        if !has_room(self) {
            self.0.retain(|_, it| it.is_trusted != is_trusted || !it.end.is_idle());
        }
        has_room(self)
    }

    pub fn insert(&mut self, peer: Peer, is_trusted: bool, connection: Connection) {
        let entry = Entry { peer, is_trusted, connection: Box::new(connection), end: E::default() };
        self.0.insert(peer.key, entry);
    }

    /// Passes all that is due to `send`, and forgets the connections that have ended. Returns those that broke.
    pub fn transmit(
        &mut self,
        now: Time,
        step: fn(Packet) -> Step,
        mut send: impl FnMut(Peer, Message),
    ) -> Vec<Entry<E>> {
        let ended = self.0.extract_if(.., |_, Entry { peer, connection, .. }| {
            if connection.next_deadline().is_some_and(|due| due <= now) {
                for packet in connection.transmit(now) {
                    send(*peer, Message { connection: connection.number, step: step(packet) });
                }
            }
            connection.has_ended()
        });
        ended.map(|(_, entry)| entry).filter(|entry| entry.connection.is_broken()).collect()
    }

    pub fn next_deadline(&self) -> Option<Time> {
        self.0.values().filter_map(|entry| entry.connection.next_deadline()).min()
    }

    pub fn len(&self) -> usize {
        self.0.len()
    }
}
