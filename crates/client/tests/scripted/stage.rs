//! One host and its members, joined by a virtual network.

use std::collections::BTreeMap;
use std::future::Future;
use std::rc::Rc;
use std::time::Duration;

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use thistle_client::{Client, Host};
use thistle_crypto::{PublicKey, SecretKey, hash};
use thistle_money::{Address, Amount, Effect, GenesisTree, OneTimeKey, Output, Spend, Transaction};
use thistle_overlay::{Peer, Position, Quorum, Roster, Seat, Stage as Incarnation};
use thistle_protocol::{Machine, Message, Network, Request, Rules, Time, position_of};

use crate::member::Member;

pub const ROUND_TRIP: Duration = Duration::from_millis(20);

/// A member drops what would wait longer than this, as a full socket buffer does.
const LONGEST_QUEUE: Duration = Duration::from_millis(500);

pub fn secret(tag: &str, number: usize) -> SecretKey {
    SecretKey::from_seed(&hash(tag, &(number as u64)).0)
}

pub fn seat(number: usize) -> Seat {
    let key = secret("node", number).public();
    let address = ([127, 0, 0, 1], 1000 + number as u16).into();
    Seat {
        position: Position::of(&hash("position", &key)),
        key,
        stage: Incarnation::FOUNDER,
        address,
    }
}

/// The host's link. Each way it carries only so much, and queues Linux's usual 1,000 packets.
pub struct Narrow {
    byte_time: Duration,
    /// When it is free for replies, and for requests.
    free_at: [Time; 2],
}

impl Narrow {
    pub fn new(byte_time: Duration) -> Self {
        Self { byte_time, free_at: [Time(0); 2] }
    }

    /// When `message` has passed, unless the queue is full.
    fn pass(&mut self, at: Time, message: &Message) -> Option<Time> {
        let free_at = &mut self.free_at[usize::from(matches!(message, Message::Request { .. }))];
        let end = at.max(*free_at) + self.byte_time * message.encode().len() as u32;
        *free_at = Some(end).filter(|end| *end - at <= self.byte_time * 1_200_000)?;
        Some(end)
    }
}

pub struct Stage {
    pub host: Host,
    pub network: Network,
    pub roster: Rc<Roster>,
    pub members: BTreeMap<PublicKey, Member>,
    pub now: Time,
    pub loss: f64,
    pub narrow: Option<Narrow>,
    genesis: GenesisTree,
    in_transit: BTreeMap<(Time, u64), (Peer, Message)>,
    sent: u64,
    random: ChaCha8Rng,
}

impl Stage {
    /// Nodes `0..nodes`, of which the first seven are the seeds.
    pub fn new(nodes: usize) -> Self {
        let seats: Vec<Seat> = (0..nodes).map(seat).collect();
        let rules = Rules::new(Quorum::default(), Amount::TOKEN, &seats);
        let output =
            |coin| Output { key: OneTimeKey(secret("coin", coin).public()), amount: Amount::TOKEN };
        let genesis = GenesisTree::new(rules.charter(), (0..64).map(output).collect()).unwrap();
        let network =
            Network::new(genesis.genesis(), rules, seats.iter().map(Seat::peer).collect()).unwrap();
        let mut stage = Self {
            host: Host::new(&network, secret("client", 0).public(), [7; 32], Time(0)),
            roster: Rc::new(Roster::new(Quorum::default(), [])),
            network,
            members: BTreeMap::new(),
            now: Time(0),
            loss: 0.0,
            narrow: None,
            genesis,
            in_transit: BTreeMap::new(),
            sent: 0,
            random: ChaCha8Rng::seed_from_u64(1),
        };
        stage.set_fleet(0..nodes);
        stage
    }

    /// Makes these nodes the fleet, in everyone's eyes. The others go down.
    pub fn set_fleet(&mut self, nodes: impl IntoIterator<Item = usize> + Clone) {
        self.roster = Rc::new(Roster::new(Quorum::default(), nodes.clone().into_iter().map(seat)));
        for secret in nodes.into_iter().map(|node| secret("node", node)) {
            let new = || Member::new(secret.clone(), self.network.id(), Rc::clone(&self.roster));
            self.members.entry(secret.public()).or_insert_with(new);
        }
        for (key, member) in &mut self.members {
            member.roster = Rc::clone(&self.roster);
            member.is_down = self.roster.get(key).is_none();
        }
    }

    pub fn client(&self) -> Client {
        self.host.client()
    }

    /// Genesis coin `coin` pays everything to `payee`.
    pub fn spend(&self, coin: usize, payee: usize) -> Spend {
        let (input, origin) = self.genesis.output(coin as u32).unwrap();
        let output =
            Output { key: OneTimeKey(secret("payee", payee).public()), amount: input.amount };
        let transaction = Transaction { inputs: vec![input], effect: Effect::Pay(vec![output]) };
        transaction
            .assemble(self.network.id())
            .unwrap()
            .spend(&secret("coin", coin), origin)
            .unwrap()
    }

    /// The group of `address`, in order of position.
    pub fn group(&mut self, address: Address) -> Vec<&mut Member> {
        let group = self.roster.group(position_of(&address));
        let mut members: Vec<_> =
            self.members.iter_mut().filter(|(key, _)| group.contains(key)).collect();
        members.sort_by_key(|(key, _)| group.index_of(key));
        members.into_iter().map(|(_, member)| member).collect()
    }

    /// How many requests of some kind the members have had.
    pub fn heard(&self, counts: impl Fn(&Request) -> bool) -> usize {
        self.members
            .values()
            .flat_map(|member| &member.heard)
            .filter(|request| counts(request))
            .count()
    }

    /// Runs `work` with the host's client.
    pub fn run<T: 'static>(&mut self, work: impl AsyncFnOnce(Client) -> T + 'static) -> T {
        self.timed(work).0
    }

    pub fn timed<T: 'static>(
        &mut self,
        work: impl AsyncFnOnce(Client) -> T + 'static,
    ) -> (T, Duration) {
        let client = self.client();
        self.finish(async move { work(client).await })
    }

    pub fn finish<T: 'static>(
        &mut self,
        future: impl Future<Output = T> + 'static,
    ) -> (T, Duration) {
        let (start, mut task) = (self.now, self.client().spawn(future));
        loop {
            self.turn();
            if let Some(value) = task.try_take() {
                return (value, self.now - start);
            }
            let arrival = self.in_transit.first_key_value().map(|((time, _), _)| *time);
            let next = arrival
                .into_iter()
                .chain(self.host.next_deadline())
                .min()
                .expect("the task is stuck");
            self.now = self.now.max(next);
            assert!(self.now - start < Duration::from_secs(600), "the task never ends");
        }
    }

    pub fn pass(&mut self, duration: Duration) {
        self.run(async move |client| client.sleep(duration).await);
    }

    fn turn(&mut self) {
        while let Some(next) = self.in_transit.first_entry().filter(|next| next.key().0 <= self.now)
        {
            match next.remove() {
                (to, Message::Request { id, group, body, .. }) => {
                    let Some(member) = self.members.get_mut(&to.key) else { continue };
                    let has_moved = self.roster.get(&to.key).is_some_and(|it| it.peer() != to);
                    if member.is_down || has_moved || member.busy_until - self.now > LONGEST_QUEUE {
                        continue;
                    }
                    member.busy_until = member.busy_until.max(self.now) + member.service;
                    let ready_at = member.busy_until + member.delay;
                    for (id, group, body) in member.answer(id, group, body) {
                        self.send(ready_at, to, Message::Reply { id, group, body });
                    }
                }
                (from, reply) => self.host.handle(self.now, from, reply),
            }
        }
        self.host.advance(self.now);
        while let Some((to, message)) = self.host.poll_transmit() {
            self.send(self.now, to, message);
        }
    }

    fn send(&mut self, at: Time, member: Peer, message: Message) {
        self.sent += 1;
        let passed_at = self.narrow.as_mut().map_or(Some(at), |link| link.pass(at, &message));
        if let Some(at) = passed_at.filter(|_| !self.random.random_bool(self.loss)) {
            self.in_transit.insert((at + ROUND_TRIP / 2, self.sent), (member, message));
        }
    }
}

/// Seven nodes whose zone the client knows, and a spend with a rival of the same key.
pub fn warm() -> (Stage, Spend, Spend) {
    let mut stage = Stage::new(7);
    let (spend, rival) = (stage.spend(0, 1), stage.spend(0, 2));
    let address = spend.address();
    stage.run(async move |client| client.locate(address).await).unwrap();
    (stage, spend, rival)
}
