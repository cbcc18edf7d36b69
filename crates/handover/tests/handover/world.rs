//! The toy nodes, what is on its way between them, and what has been saved.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::time::Duration;

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use thistle_handover::Action;
use thistle_overlay::{Cell, GroupId, Peer, Position, Prefix, Quorum, Roster, Seat, Stage};
use thistle_protocol::Time;
use thistle_protocol::handover::{Claim, Message, Report};

use crate::node::{Node, Records, secret};

pub enum Packet {
    Handover(Message),
    Copy,
    Copied(Records),
    /// The sender's facts under a prefix, and whether it wants the receiver's.
    Facts(Vec<Seat>, Option<Prefix>),
}

/// All that a view stands for.
pub type Facts = Vec<Seat>;

fn facts(roster: &Roster, address: Position) -> Facts {
    let seats = roster.seats_under(roster.view(address).scope());
    seats.filter(|seat| seat.stage > Stage::SEATED).copied().collect()
}

pub struct World {
    pub quorum: Quorum,
    pub nodes: Vec<Node>,
    pub peers: Vec<Peer>,
    /// Every fact that has been made.
    pub issued: Roster,
    /// They agree to everything and hide all that they know.
    pub liars: BTreeSet<usize>,
    pub liars_talk: bool,
    /// How narrow a view they claim to have had.
    pub liars_depth: u8,
    pub in_flight: Vec<(usize, usize, Packet)>,
    pub now: Time,
    pub random: ChaCha8Rng,
    /// By address: one bit for each spend that has a certificate, and the views of the first's signers.
    pub saved: BTreeMap<Position, (u8, Vec<Facts>)>,
    acknowledgements: BTreeMap<(Position, u8, GroupId), BTreeMap<usize, Facts>>,
}

impl World {
    /// The first `founders` of `positions` are members. The rest are seated.
    pub fn new(faults: u8, positions: &[Position], founders: usize, seed: u64) -> Self {
        let (quorum, mut random) = (Quorum::new(faults).unwrap(), ChaCha8Rng::seed_from_u64(seed));
        let seat = |(number, position): (usize, &Position)| Seat {
            position: *position,
            key: secret(number).public(),
            stage: if number < founders { Stage::FOUNDER } else { Stage::SEATED },
            address: SocketAddr::from(([10, 0, 0, 1], number as u16)),
        };
        let seats: Vec<Seat> = positions.iter().enumerate().map(seat).collect();
        let issued = Roster::new(quorum, seats.iter().copied());
        let node = |(number, seat): (usize, &Seat)| {
            let first_stage = seat.stage.is_live().then_some(seat.stage);
            Node::new(number, seat.position, issued.clone(), first_stage, random.random())
        };
        Self {
            nodes: seats.iter().enumerate().map(node).collect(),
            peers: seats.iter().map(Seat::peer).collect(),
            liars: BTreeSet::new(),
            liars_talk: true,
            liars_depth: 0,
            in_flight: Vec::new(),
            now: Time(0),
            saved: BTreeMap::new(),
            acknowledgements: BTreeMap::new(),
            quorum,
            issued,
            random,
        }
    }

    pub fn seat(&self, number: usize) -> Seat {
        *self.issued.get(&self.peers[number].key).unwrap()
    }

    /// Makes the fact that a node takes a new incarnation. Nobody knows it yet.
    pub fn enter(&mut self, number: usize) -> Seat {
        let seat = Seat { stage: self.seat(number).stage.next(0).unwrap(), ..self.seat(number) };
        self.nodes[number].first_stage.get_or_insert(seat.stage);
        self.issued.merge(seat);
        seat
    }

    /// Makes the fact that a node has left. Nobody knows it yet.
    pub fn leave(&mut self, number: usize, is_retiring: bool) -> Seat {
        let seat = Seat { stage: self.seat(number).stage.left(), ..self.seat(number) };
        // A node is told that it is retiring only once it knows its newest incarnation.
        let incarnation = is_retiring.then(|| self.seat(number));
        self.nodes[number].me.is_retiring = is_retiring;
        self.nodes[number].learn(incarnation);
        self.issued.merge(seat);
        seat
    }

    /// Returns the node as it was, with its disk.
    pub fn wipe(&mut self, number: usize) -> Node {
        let Node { me, roster, .. } = &self.nodes[number];
        let empty = Node::new(number, me.position, roster.clone(), None, self.random.random());
        std::mem::replace(&mut self.nodes[number], empty)
    }

    pub fn tell_all(&mut self, facts: &[Seat]) {
        for node in &mut self.nodes {
            node.learn(facts.iter().copied());
        }
    }

    /// The members at `address` in `roster`.
    pub fn group(&self, roster: &Roster, address: Position) -> Vec<usize> {
        roster.group(address).members().iter().map(|seat| seat.address.port().into()).collect()
    }

    pub fn is_honest(&self, number: usize) -> bool {
        !self.liars.contains(&number) && !self.nodes[number].is_gone
    }

    /// Offers a node the spend `1` or `2`.
    pub fn write(&mut self, number: usize, address: Position, spend: u8) {
        let node = &mut self.nodes[number];
        if !node.is_sealed(address) || node.shelf.spends(address) & !spend != 0 {
            return;
        }
        node.shelf.add(address, spend);
        let (id, view) = (node.roster.group(address).id(), facts(&node.roster, address));
        let group = self.group(&self.nodes[number].roster, address);
        let signers = self.acknowledgements.entry((address, spend, id)).or_default();
        signers.entry(number).or_insert(view);
        let has_signed =
            |member: &&usize| signers.contains_key(member) || self.liars.contains(member);
        if group.iter().filter(has_signed).count() >= self.quorum.majority() {
            self.saved.entry(address).or_insert((0, signers.values().cloned().collect())).0 |=
                spend;
        }
    }

    /// Lets a node do what is due.
    pub fn turn(&mut self, number: usize) {
        if !self.is_honest(number) {
            return;
        }
        let node = &mut self.nodes[number];
        node.act(self.now, |handover, context| handover.advance(context));
        while let Some(action) = node.handover.poll_action() {
            let (key, packet) = match action {
                Action::Send(peer, message) => (peer.key, Packet::Handover(message)),
                Action::Copy(key, cursor) => {
                    use thistle_handover::Copies;
                    if cursor.is_some_and(|cursor| node.shelf.has_copied(&key, Cell::ALL, cursor)) {
                        continue;
                    }
                    (key, Packet::Copy)
                }
                Action::Reconcile(peer, prefix) => {
                    let facts = node.roster.seats_under(prefix).copied().collect();
                    (peer.key, Packet::Facts(facts, Some(prefix)))
                }
                Action::Released { was_custodian } => {
                    node.shelf.own.drops += u64::from(was_custodian);
                    let cells: Vec<_> = node.handover.released_cells().collect();
                    cells.into_iter().for_each(|cell| node.shelf.drop_cell(cell));
                    continue;
                }
                Action::Sealed | Action::CopyLone(_) => continue,
            };
            let to = self.peers.iter().position(|peer| peer.key == key).unwrap();
            let is_repeat = |(from, other, sent): &(usize, usize, Packet)| {
                (*from, *other) == (number, to)
                    && matches!((sent, &packet), (Packet::Copy, Packet::Copy))
            };
            if !self.in_flight.iter().any(is_repeat) {
                self.in_flight.push((number, to, packet));
            }
        }
        node.is_gone = node.handover.has_retired();
    }

    fn lie(&self, packet: Packet) -> Option<Packet> {
        Some(match packet {
            Packet::Handover(Message::Ask(ask)) => {
                let claim = Claim {
                    cell: Cell::ALL,
                    owed: Vec::new(),
                    has_base: true,
                    holds_askers: true,
                    is_binding: true,
                    deepest: self.liars_depth,
                };
                let cursor = thistle_protocol::replication::Cursor { log: 0, entries: 0 };
                let (since, views, claims) = (Stage::FOUNDER, Vec::new(), vec![claim]);
                let report = Report { id: ask.id, since, cursor, drops: 0, views, claims };
                Packet::Handover(Message::Report(Box::new(report)))
            }
            Packet::Handover(Message::Farewell(_)) => Packet::Handover(Message::FarewellKept),
            Packet::Copy => Packet::Copied(Records::default()),
            _ => return None,
        })
    }

    pub fn deliver(&mut self, (from, to, packet): (usize, usize, Packet)) {
        if !self.is_honest(to) {
            let lie = self.lie(packet).filter(|_| self.liars_talk && self.liars.contains(&to));
            return self.in_flight.extend(lie.map(|lie| (to, from, lie)));
        }
        let (node, sender) = (&mut self.nodes[to], self.peers[from]);
        match packet {
            Packet::Handover(message) => {
                node.act(self.now, |handover, context| handover.handle(context, sender, message));
            }
            Packet::Copy => self.in_flight.push((to, from, Packet::Copied(node.shelf.own.clone()))),
            Packet::Copied(records) => {
                node.shelf.copy(sender.key, records);
                node.handover.copies_grew();
            }
            Packet::Facts(facts, wanted) => {
                node.learn(facts);
                let own = wanted.map(|prefix| node.roster.seats_under(prefix).copied().collect());
                self.in_flight.extend(own.map(|facts| (to, from, Packet::Facts(facts, None))));
            }
        }
    }

    /// Runs for some one-way trips of 100 ms, between the nodes for which `is_awake`.
    pub fn run(&mut self, trips: usize, is_awake: impl Fn(usize) -> bool) {
        for _ in 0..trips {
            (0..self.nodes.len())
                .filter(|number| is_awake(*number))
                .for_each(|number| self.turn(number));
            self.now = self.now + Duration::from_millis(100);
            let mut packets = std::mem::take(&mut self.in_flight);
            packets.retain(|(from, to, _)| is_awake(*from) && is_awake(*to));
            packets.into_iter().for_each(|packet| self.deliver(packet));
        }
    }

    /// An honest member that is not sealed at `address`, by the facts that have been made.
    pub fn unsealed(&self, address: Position) -> Option<usize> {
        let is_unsealed =
            |member: &usize| self.is_honest(*member) && !self.nodes[*member].is_sealed(address);
        self.group(&self.issued, address).into_iter().find(is_unsealed)
    }

    /// How the promises are broken at `address`, if they are.
    pub fn violation(&self, address: Position) -> Option<String> {
        let (spends, views) = self.saved.get(&address)?;
        if *spends == 3 {
            return Some("both spends are saved".into());
        }
        let is_blind = |number: &usize| {
            let node = &self.nodes[*number];
            self.is_honest(*number)
                && node.is_sealed(address)
                && node.shelf.spends(address) & spends == 0
        };
        (0..self.nodes.len()).filter(is_blind).find_map(|number| {
            let roster = &self.nodes[number].roster;
            let agrees =
                |other: &usize| self.nodes[*other].roster.group(address) == roster.group(address);
            let denies =
                |other: &usize| self.liars.contains(other) || is_blind(other) && agrees(other);
            if self.group(roster, address).into_iter().filter(denies).count()
                >= self.quorum.majority()
            {
                Some(format!("the group of node {number} would deny a saved spend"))
            } else {
                let scope = roster.view(address).scope();
                let is_known = |seat: &Seat| {
                    !scope.contains(seat.position)
                        || roster.at(seat.position).is_some_and(|own| own.stage >= seat.stage)
                };
                let is_later = views.iter().flatten().all(is_known);
                // Signers in different views can name one group, so only another group is sure to be later.
                let first = Roster::new(self.quorum, views[0].iter().copied());
                let has_moved_on = self.group(roster, address) != self.group(&first, address);
                (is_later && has_moved_on)
                    .then(|| format!("node {number} sealed without a saved spend"))
            }
        })
    }
}
