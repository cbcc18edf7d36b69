//! A fleet of nodes that consist of membership and nothing else.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::time::Duration;

use rand::RngExt;
use thistle_crypto::{Hash, PublicKey, SecretKey, hash};
use thistle_money::{Amount, Genesis, Input, OneTimeKey, Source, TxId};
use thistle_overlay::{Peer, Position, Prefix, Quorum, Roster, Seat, Stage};
use thistle_protocol::{Network, Rules, Time, reach};
use thistle_store::{MemoryStore, Store};
use thistle_ticket::{Admission, Draw, DrawReply, DrawRequest, Member, Opening, answer};

use super::wire::{Event, Wire, address, seconds};
use crate::adopting::surroundings::Surroundings;
use crate::message::Message;
use crate::roster::fact::{Certificate, Fact, Vouch};
use crate::{Action, Config, Departed, Membership, Setup, Standing, found};

const PRICE: Amount = Amount(100);

pub fn secret(number: usize) -> SecretKey {
    SecretKey::from_seed(&hash("test-node", &(number as u64)).0)
}

/// A network of `count` founders, of which the first few are its seeds.
pub fn founding(count: usize, faults: u8, seed: u64) -> (Network, Vec<Seat>) {
    founding_at(address, count, faults, seed)
}

/// Each node's address, by its number.
type Addresses = fn(usize) -> SocketAddr;

fn founding_at(address: Addresses, count: usize, faults: u8, seed: u64) -> (Network, Vec<Seat>) {
    let seat = |number: usize| Seat {
        position: Position::of(&hash("test-position", &(seed, number as u64))),
        key: secret(number).public(),
        stage: Stage::FOUNDER,
        address: address(number),
    };
    let seats: Vec<Seat> = (0..count).map(seat).collect();
    (network_of(&seats, faults), seats)
}

fn network_of(seats: &[Seat], faults: u8) -> Network {
    let rules = Rules::new(Quorum::new(faults).unwrap(), PRICE, seats);
    let genesis =
        Genesis { charter: rules.charter(), root: Hash([0; 32]), supply: Amount(1 << 40) };
    let seeds = seats.iter().take(rules.quorum.size()).map(Seat::peer).collect();
    Network::new(genesis, rules, seeds).unwrap()
}

pub fn departed(shelf: &MemoryStore, resident_seats: usize) -> Departed {
    let shelf = shelf.clone();
    Departed::keeping(resident_seats, true, move || Ok(Box::new(shelf.clone()))).unwrap()
}

pub struct Node {
    pub peer: Peer,
    /// What its operator says that its address is, if not that.
    pub advertised: Option<SocketAddr>,
    /// An address from which everything is passed on to it.
    pub relay: Option<SocketAddr>,
    /// Its firewall lets in only replies, so no knock arrives.
    pub is_walled: bool,
    /// Whose key it has.
    original: usize,
    pub disk: MemoryStore,
    /// With one, it keeps no idle seat in memory for longer than a tick.
    pub shelf: Option<MemoryStore>,
    pub admission: Option<Admission>,
    pub config: Config,
    /// Its write counter. [`Fleet::write`] makes it grow.
    pub counter: u64,
    /// Whether it announces itself whenever it is placed and no member, as a real node does.
    pub is_eager: bool,
    pub is_paused: bool,
    pub running: Option<Membership>,
    deadline: Option<Time>,
}

/// Sees each message on arrival with its sender and receiver, and may change or drop it.
pub type Filter = Box<dyn FnMut(usize, usize, Message) -> Option<Message>>;

pub struct Fleet {
    pub network: Network,
    pub nodes: Vec<Node>,
    pub wire: Wire,
    pub filter: Option<Filter>,
    pub saved_tickets: BTreeSet<TxId>,
    pub seats_per_date: usize,
    pub delivered_bytes: usize,
    pub delivered_messages: usize,
    numbers: BTreeMap<PublicKey, usize>,
}

impl Fleet {
    pub fn found(count: usize, seed: u64) -> Self {
        Self::found_with(count, 2, seed)
    }

    pub fn found_with(count: usize, faults: u8, seed: u64) -> Self {
        Self::found_partly(count, count, faults, seed)
    }

    /// One in which every eviction takes the grace period, as it does after a large loss.
    pub fn found_patient(count: usize, seed: u64) -> Self {
        Self::found_patient_with(count, 2, seed)
    }

    pub fn found_patient_with(count: usize, faults: u8, seed: u64) -> Self {
        let config = Config { quick_eviction: None, ..Config::default() };
        Self::found_on(config, founding(count, faults, seed), count, seed)
    }

    pub fn found_as(config: Config, count: usize, seed: u64) -> Self {
        Self::found_on(config, founding(count, 2, seed), count, seed)
    }

    /// A network of `count` founders, of which only the first few ever run.
    pub fn found_partly(count: usize, running: usize, faults: u8, seed: u64) -> Self {
        Self::found_on(Config::default(), founding(count, faults, seed), running, seed)
    }

    /// One whose founders are not at the usual private addresses.
    pub fn found_at(address: Addresses, count: usize, faults: u8, seed: u64) -> Self {
        Self::found_on(Config::default(), founding_at(address, count, faults, seed), count, seed)
    }

    /// The same, with the founders evenly apart in the order of their numbers.
    pub fn found_spread(address: Addresses, count: usize, seed: u64) -> Self {
        let mut seats = founding_at(address, count, 2, seed).1;
        let step = u64::MAX / count.next_power_of_two() as u64 + 1;
        seats.iter_mut().zip(0..).for_each(|(seat, at)| seat.position = Position(at * step));
        Self::found_on(Config::default(), (network_of(&seats, 2), seats), count, seed)
    }

    fn found_on(config: Config, founding: (Network, Vec<Seat>), running: usize, seed: u64) -> Self {
        let (network, seats) = founding;
        let mut fleet = Self {
            network,
            nodes: Vec::new(),
            wire: Wire::new(seed),
            filter: None,
            saved_tickets: BTreeSet::new(),
            seats_per_date: Config::default().seats_per_date,
            delivered_bytes: 0,
            delivered_messages: 0,
            numbers: BTreeMap::new(),
        };
        for seat in &seats {
            let number = fleet.add();
            fleet.nodes[number].peer = seat.peer();
            fleet.nodes[number].config = config.clone();
        }
        for number in 0..running {
            let (disk, level) = (&mut fleet.nodes[number].disk, config.levels.highest);
            found(disk, &fleet.network, &secret(number), &seats, level);
            fleet.start(number);
        }
        fleet.run_for(seconds(1));
        fleet
    }

    /// A new key with an empty disk, not yet started.
    pub fn add(&mut self) -> usize {
        let number = self.nodes.len();
        let peer = Peer { key: secret(number).public(), address: address(number) };
        self.numbers.insert(peer.key, number);
        self.nodes.push(Node {
            peer,
            advertised: None,
            relay: None,
            is_walled: false,
            original: number,
            disk: MemoryStore::new(),
            shelf: self
                .nodes
                .first()
                .and_then(|first| first.shelf.as_ref())
                .map(|_| MemoryStore::new()),
            admission: None,
            config: Config { seats_per_date: self.seats_per_date, ..Config::default() },
            counter: 0,
            is_eager: true,
            is_paused: false,
            running: None,
            deadline: None,
        });
        number
    }

    /// A copy of a node's key and disk at another address, not yet started.
    pub fn copy(&mut self, original: usize) -> usize {
        let (copy, Node { peer, disk, counter, .. }) = (self.add(), &self.nodes[original]);
        let (key, disk, counter) = (peer.key, disk.snapshot(), *counter);
        let node = &mut self.nodes[copy];
        (node.original, node.peer.key, node.disk, node.counter) = (original, key, disk, counter);
        copy
    }

    /// Runs a draw for `joiner` with `dealers`, and returns its outcome and its ticket.
    pub fn draw(&self, joiner: usize, dealers: &[usize]) -> (Admission, TxId) {
        let (network, quorum) = (self.network.id(), self.network.quorum());
        let node = self.nodes[joiner].peer.key;
        let group: Vec<_> = dealers.iter().map(|number| self.nodes[*number].peer.key).collect();
        let ask = |number: usize, request: &DrawRequest, saved| {
            answer(
                request,
                &Member {
                    secret: &secret(number),
                    network,
                    quorum,
                    group: &group,
                    saved,
                    now: Default::default(),
                },
            )
        };
        let deal = |number: &usize| match ask(*number, &DrawRequest::Deal { key: node }, None) {
            DrawReply::Dealt(dealing) => dealing,
            other => panic!("{other:?}"),
        };
        let draw = Draw { key: node, dealings: dealers.iter().map(deal).collect() };
        let coin =
            Input { key: OneTimeKey(node), source: Source::Genesis, index: 0, amount: PRICE };
        let ticket = thistle_ticket::Ticket { draw, coin, form: thistle_ticket::Form::Digest };
        let tx = ticket.transaction(network).id(network).unwrap();
        let mut opening = Opening::new(ticket.clone());
        let reveal = DrawRequest::Reveal(ticket);
        for (number, key) in dealers.iter().zip(&group).take(quorum.witnesses()) {
            let DrawReply::Revealed(shares) = ask(*number, &reveal, Some(tx)) else { panic!() };
            opening.add(key, &shares);
        }
        (opening.admission().unwrap(), tx)
    }

    /// The group that keeps the ticket of `joiner`.
    pub fn ticket_group(&self, joiner: usize) -> Vec<usize> {
        let position = Position::of(&OneTimeKey(self.nodes[joiner].peer.key).address().0);
        self.numbers_of(self.roster().group(position).members())
    }

    /// Buys a ticket for a new node and starts it.
    pub fn join(&mut self) -> usize {
        let joiner = self.add();
        let (admission, tx) = self.draw(joiner, &self.ticket_group(joiner));
        self.saved_tickets.insert(tx);
        self.nodes[joiner].admission = Some(admission);
        self.start(joiner);
        joiner
    }

    pub fn start(&mut self, number: usize) {
        let node = &mut self.nodes[number];
        let setup = Setup {
            is_copy: false,
            network: self.network.clone(),
            secret: secret(node.original),
            address: node.advertised.unwrap_or(node.peer.address),
            admission: node.admission.clone(),
            config: Config {
                departed: node.shelf.as_ref().map(|it| departed(it, 0)),
                ..node.config.clone()
            },
            seed: self.wire.random.random(),
        };
        let mut membership = Membership::open(setup, &mut node.disk, self.wire.now).unwrap();
        membership.progress(self.wire.now, node.counter);
        node.running = Some(membership);
        self.act(number, |_, _| {});
    }

    /// One after another, the nodes stop being members. They keep running, and stay out.
    pub fn step_out(&mut self, numbers: impl IntoIterator<Item = usize>) {
        self.run_for(seconds(2));
        for number in numbers {
            self.nodes[number].is_eager = false;
            self.act(number, |node, now| node.step_out(now));
            self.run_until(seconds(60), |fleet| fleet.all_see(number, |stage| !stage.is_live()));
        }
    }

    pub fn step_in(&mut self, number: usize) {
        self.nodes[number].is_eager = true;
        self.act(number, |node, now| node.announce(now));
    }

    pub fn kill(&mut self, number: usize) {
        self.nodes[number].running = None;
        self.nodes[number].disk.crash();
    }

    /// Kills a fifth of the nodes, but no three of one group.
    pub fn lose_provider(&mut self) -> Vec<usize> {
        let (live, quorum) = (self.roster().live().to_vec(), self.network.quorum());
        let mut lost = BTreeSet::new();
        for node in &self.nodes {
            let seat = *self.node(0).roster().get(&node.peer.key).expect("the node has a seat");
            let groups = seat.groups_around(&live, quorum);
            let has_room = seat.crowds_with(&groups, 2, |it| lost.contains(it)).is_empty();
            lost.extend((has_room && lost.len() < live.len() / 5).then_some(seat));
        }
        let lost = self.numbers_of(&Vec::from_iter(lost));
        lost.iter().for_each(|number| self.kill(*number));
        lost
    }

    /// Restarts a node with another disk.
    pub fn swap_disk(&mut self, number: usize, disk: MemoryStore, counter: u64) {
        self.kill(number);
        (self.nodes[number].disk, self.nodes[number].counter) = (disk, counter);
        self.start(number);
    }

    /// Restarts every node with a shelf.
    pub fn give_shelves(&mut self) {
        for number in self.running() {
            self.kill(number);
            self.nodes[number].shelf = Some(MemoryStore::new());
            self.start(number);
        }
    }

    /// The same, and from now on every `seats_per_date` incarnations make a date.
    pub fn hasten_dates(&mut self, seats_per_date: usize) {
        self.seats_per_date = seats_per_date;
        self.nodes.iter_mut().for_each(|node| node.config.seats_per_date = seats_per_date);
        self.give_shelves();
    }

    pub fn wipe(&mut self, number: usize) {
        self.nodes[number].shelf.iter_mut().for_each(|shelf| *shelf = MemoryStore::new());
        self.swap_disk(number, MemoryStore::new(), 0);
    }

    /// Pretends that the node has made a durable write of its own.
    pub fn write(&mut self, number: usize) {
        self.nodes[number].counter += 1;
        self.act(number, |_, _| {});
    }

    /// Calls into a node, and then runs the rest of its turn.
    pub fn act(&mut self, number: usize, call: impl FnOnce(&mut Membership, Time)) {
        let (node, now) = (&mut self.nodes[number], self.wire.now);
        let Some(membership) = node.running.as_mut().filter(|_| !node.is_paused) else { return };
        call(membership, now);
        membership.advance(now, &mut node.disk).unwrap();
        if node.is_eager && membership.standing() != Standing::Starting {
            membership.announce(now);
        }
        node.disk.sync().unwrap();
        membership.progress(now, node.counter);
        while let Some(action) = membership.poll_action() {
            match action {
                Action::Send(to, bytes)
                | Action::SendQuietly(to, bytes)
                | Action::Stamp(to, bytes) => self.wire.send(node.peer, to, bytes),
                Action::SendAside(to, message) => {
                    self.wire.launch(Event::Aside { from: node.peer, to, message });
                }
                Action::CopyAhead(_) => {}
                Action::CheckSaved { token, tx, .. } => {
                    membership.checked(now, token, self.saved_tickets.contains(&tx));
                }
            }
        }
        let deadline = membership.next_deadline().unwrap();
        if node.deadline.is_none_or(|pending| deadline < pending || pending <= now) {
            node.deadline = Some(deadline);
            self.wire.schedule(deadline, Event::Deadline(number));
        }
    }

    /// Sends `message` in the name of `from`.
    pub fn forge(&mut self, from: usize, to: usize, message: &Message) {
        self.wire.send(self.nodes[from].peer, self.nodes[to].peer, message.encode());
    }

    fn step(&mut self, end: Time) -> bool {
        match self.wire.next(end) {
            Some(Event::Arrival { from, to, bytes }) => self.deliver(from, to, bytes),
            Some(Event::Aside { from, to, message }) => self.deliver_aside(from, to, message),
            Some(Event::Deadline(number)) => {
                if self.nodes[number].deadline.is_some_and(|at| at <= self.wire.now) {
                    self.act(number, |_, _| {});
                }
            }
            None => return false,
        }
        true
    }

    fn number_at(&self, peer: Peer) -> Option<usize> {
        let is_there = |node: &Node| node.peer == peer || node.relay == Some(peer.address);
        let original = self.numbers.get(&peer.key).filter(|it| is_there(&self.nodes[**it]));
        original.copied().or_else(|| self.nodes.iter().position(|node| node.peer == peer))
    }

    /// To a filter, every aside looks like a pong.
    fn deliver_aside(&mut self, from: Peer, to: Peer, message: reach::Message) {
        let Some(number) = self.number_at(to) else { return };
        let (sender, pong) =
            (self.numbers[&from.key], Message::Pong { nonce: 0, levels: Default::default() });
        if self.filter.as_mut().is_some_and(|filter| filter(sender, number, pong).is_none())
            || self.nodes[number].is_walled && matches!(message, reach::Message::Knock { .. })
        {
            return;
        }
        self.delivered_bytes += borsh::object_length(&message).unwrap();
        self.delivered_messages += 1;
        let mut disk = self.nodes[number].disk.clone();
        self.act(number, |node, now| {
            node.heard_from(now, &from);
            node.handle_aside(now, from, message, &mut disk).unwrap()
        });
    }

    fn deliver(&mut self, mut from: Peer, to: Peer, mut bytes: Vec<u8>) {
        let Some(number) = self.number_at(to) else { return };
        // What was asked through a relay is answered through it.
        if let Some(relay) = self.numbers.get(&from.key).and_then(|it| self.nodes[*it].relay)
            && matches!(Message::decode(&bytes), Some(Message::Located { .. }))
        {
            from.address = relay;
        }
        if let Some((filter, message)) = self.filter.as_mut().zip(Message::decode(&bytes)) {
            let Some(message) = filter(self.numbers[&from.key], number, message) else { return };
            bytes = message.encode();
        }
        self.delivered_bytes += bytes.len();
        self.delivered_messages += 1;
        let mut disk = self.nodes[number].disk.clone();
        self.act(number, |node, now| node.handle(now, from, &bytes, &mut disk).unwrap());
    }

    pub fn run_for(&mut self, duration: Duration) {
        let end = self.wire.now + duration;
        while self.step(end) {}
    }

    /// Runs until `is_done`, and returns how long that took. Panics if it takes over `limit`.
    #[track_caller]
    pub fn run_until(&mut self, limit: Duration, is_done: impl Fn(&Self) -> bool) -> Duration {
        let start = self.wire.now;
        while !is_done(self) {
            assert!(self.wire.now - start < limit, "still not done after {limit:?}");
            self.run_for(limit / 200);
        }
        self.wire.now - start
    }

    /// Drops every message for which `is_cut(from, to)`.
    pub fn cut(&mut self, is_cut: impl Fn(usize, usize) -> bool + 'static) {
        self.filter =
            Some(Box::new(move |from, to, message| (!is_cut(from, to)).then_some(message)));
    }

    pub fn node(&self, number: usize) -> &Membership {
        self.nodes[number].running.as_ref().expect("the node is running")
    }

    /// How often all running nodes together have counted a cause whose name begins so.
    pub fn counted(&self, start: &str) -> u64 {
        let causes = self.running().into_iter().flat_map(|number| self.node(number).causes());
        causes.filter(|(name, _)| name.starts_with(start)).map(|(_, count)| count).sum()
    }

    pub fn running(&self) -> Vec<usize> {
        (0..self.nodes.len()).filter(|number| self.nodes[*number].running.is_some()).collect()
    }

    /// The roster of the running node that has seen the most incarnations begin and end.
    pub fn roster(&self) -> &Roster {
        let age = |seat: &Seat| 2 * seat.stage.incarnations() + u32::from(!seat.stage.is_live());
        let rosters = self.nodes.iter().flat_map(|node| &node.running).map(Membership::roster);
        rosters.max_by_key(|roster| roster.seats_under(Prefix::ROOT).map(age).sum::<u32>()).unwrap()
    }

    pub fn numbers_of(&self, seats: &[Seat]) -> Vec<usize> {
        seats.iter().map(|seat| self.numbers[&seat.key]).collect()
    }

    pub fn seat(&self, number: usize) -> Seat {
        *self.roster().get(&self.nodes[number].peer.key).expect("the node has a seat")
    }

    /// The fact about a seat that has never moved.
    pub fn fact(&self, number: usize) -> Fact {
        Fact { seat: self.seat(number), moves: 0 }
    }

    /// The nodes that decide about the seat of `number`, the closest first.
    pub fn jury(&self, number: usize) -> Vec<usize> {
        let size = self.network.quorum().size();
        let mut nearest =
            self.numbers_of(&self.roster().nearest(self.seat(number).position, size + 1));
        nearest.retain(|other| *other != number);
        nearest.truncate(size);
        nearest
    }

    /// The signatures of `signers`, whether or not they are a jury.
    pub fn certificate(&self, signers: &[Seat], fact: &Fact) -> Certificate {
        self.certificate_among(self.roster(), signers, fact)
    }

    /// The same, if they all had `roster`.
    pub fn certificate_among(&self, roster: &Roster, signers: &[Seat], fact: &Fact) -> Certificate {
        let vouch = |seat: &Seat| {
            Vouch::new(&secret(self.numbers[&seat.key]), self.network.id(), fact, roster)
        };
        signers.iter().map(|seat| (seat.position, vouch(seat))).collect()
    }

    pub fn vouch(&self, signer: usize, fact: &Fact) -> Vouch {
        Vouch::new(&secret(signer), self.network.id(), fact, self.roster())
    }

    /// What a relay that holds `fact` says in a bulletin.
    pub fn word(&self, fact: Fact) -> (Fact, Surroundings) {
        (fact, Surroundings::of(self.roster(), fact.position()))
    }

    /// The stage of `subject` in the roster of `observer`.
    pub fn stage_at(&self, observer: usize, subject: usize) -> Stage {
        let seat = self.node(observer).roster().get(&self.nodes[subject].peer.key);
        seat.map_or(Stage::ABSENT, |seat| seat.stage)
    }

    /// Whether every running node has `subject` in a stage that satisfies `is_right`.
    pub fn all_see(&self, subject: usize, is_right: impl Fn(Stage) -> bool) -> bool {
        self.running().into_iter().all(|observer| is_right(self.stage_at(observer, subject)))
    }

    pub fn is_member(&self, number: usize) -> bool {
        let stage = self.stage_at(number, number);
        matches!(self.node(number).standing(),
            Standing::Placed { since: Some(since), .. } if stage.is_live() && stage >= since)
    }

    /// Whether all running nodes hold the same roster.
    pub fn agrees(&self) -> bool {
        let seats = |number: usize| self.node(number).roster().seats_under(Prefix::ROOT);
        self.running().windows(2).all(|pair| seats(pair[0]).eq(seats(pair[1])))
    }

    /// Whether all agree that the members are exactly the running nodes.
    pub fn is_settled(&self) -> bool {
        let running = self.running();
        running.iter().all(|number| self.is_member(*number))
            && self.node(running[0]).roster().live().len() == running.len()
            && self.agrees()
    }

    /// Whether no running node has ever seen a change.
    pub fn is_untouched(&self) -> bool {
        let seats = |number: &usize| self.node(*number).roster().seats_under(Prefix::ROOT);
        self.running().iter().flat_map(seats).all(|seat| seat.stage == Stage::FOUNDER)
    }
}
