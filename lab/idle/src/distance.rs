//! The rest of the fleet. All its nodes share one socket, and none of them reads it.

use std::collections::BTreeMap;
use std::net::UdpSocket;
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::Result;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use thistle_crypto::{PublicKey, SecretKey};
use thistle_daemon::Founding;
use thistle_membership::wire::{Extent, Fact, Message, Need, Vouch, relays};
use thistle_money::NetworkId;
use thistle_overlay::{Peer, Position, Prefix, Roster, Seat, Stage};
use thistle_transport::{Endpoint, Remote, Role};

use crate::key_seed;

/// Changes stay this many bits clear of the real nodes, whose handovers would need answers.
const MARGIN_BITS: u8 = 3;
/// How often a node is picked by a far one for a comparison of rosters, with the default grace.
const COMPARISON_INTERVAL: Duration = Duration::from_secs(10);
/// How many nodes hand a fact to each relay of a leaf.
const UPPER_RELAYS: usize = 2;
/// By then a fact has reached the real nodes, so that their rosters compare as equal.
const SPREADING: Duration = Duration::from_millis(100);

pub struct Distance {
    network: NetworkId,
    roster: Roster,
    /// Of the current facts.
    sum: u128,
    cutoff: u16,
    /// The stage of a new member.
    newest: Stage,
    numbers: BTreeMap<PublicKey, u32>,
    home: Prefix,
    socket: UdpSocket,
    random: ChaCha8Rng,
}

fn fact(seat: Seat) -> Fact {
    Fact { seat, moves: 0 }
}

impl Distance {
    pub fn new(
        Founding { network, founders, .. }: &Founding,
        left: &[Fact],
        (cutoff, newest): (u16, Stage),
        home: Prefix,
        socket: UdpSocket,
    ) -> Self {
        Self {
            network: network.id(),
            roster: Roster::new(network.quorum(), founders.iter().copied()),
            sum: founders
                .iter()
                .map(|seat| fact(*seat).summand())
                .chain(left.iter().map(Fact::summand))
                .fold(0, u128::wrapping_add),
            cutoff,
            newest,
            numbers: founders.iter().map(|seat| seat.key).zip(0..).collect(),
            home,
            socket,
            random: ChaCha8Rng::seed_from_u64(1),
        }
    }

    pub fn members(&self) -> &[Seat] {
        self.roster.live()
    }

    fn secret(&self, key: &PublicKey) -> SecretKey {
        SecretKey::from_seed(&key_seed(self.numbers[key]))
    }

    fn far_member(&mut self) -> Seat {
        loop {
            let seat =
                *self.roster.live().choose(&mut self.random).expect("the roster has members");
            if !self.home.widened(MARGIN_BITS).contains(seat.position) {
                return seat;
            }
        }
    }

    /// Sends from a random far member, which the receiver has most likely never heard from.
    fn send(&mut self, to: Peer, message: &Message) -> Result<()> {
        let sender = self.far_member();
        let seed = thistle_runtime::random_seed()?;
        let mut endpoint =
            Endpoint::new(self.secret(&sender.key), self.network.0, Role::Node, seed);
        let bytes = thistle_protocol::Message::Membership(message.encode()).encode();
        endpoint.send(0, Remote { key: to.key, address: to.address, trusted: true }, &bytes)?;
        while let Some(transmit) = endpoint.poll_transmit(0) {
            for datagram in transmit.datagrams() {
                self.socket.send_to(datagram, transmit.address)?;
            }
        }
        Ok(())
    }

    /// Makes a fact, and hands it to the real nodes that relay it for their leaf.
    fn publish(&mut self, seat: Seat) -> Result<()> {
        let (fact, quorum) = (fact(seat), self.roster.quorum());
        let mut jury = self.roster.nearest(seat.position, quorum.majority() + 1);
        jury.retain(|juror| juror.key != seat.key);
        let sign = |juror: &Seat| {
            (
                juror.position,
                Vouch::new(&self.secret(&juror.key), self.network, &fact, &self.roster),
            )
        };
        let certificate = jury.iter().take(quorum.majority()).map(sign).collect();
        let is_current = |seat: &&Seat| seat.stage.is_live() || seat.stage.date() >= self.cutoff;
        let [before, after] = [self.roster.get(&seat.key), Some(&seat)]
            .map(|seat| seat.filter(is_current).map_or(0, |seat| self::fact(*seat).summand()));
        self.sum = self.sum.wrapping_add(after).wrapping_sub(before);
        self.roster.merge(seat);
        let news = Message::News { fact, certificate, relay: Some(self.home.depth()) };
        for relay in relays(&self.roster, self.network, &fact, self.home, 0) {
            (0..UPPER_RELAYS).try_for_each(|_| self.send(relay.peer(), &news))?;
        }
        Ok(())
    }

    /// Replaces one member after another, a fact every `interval`. Returns the number of facts.
    pub fn play(&mut self, duration: Duration, interval: Duration) -> Result<u32> {
        let (started, real) = (Instant::now(), self.roster.live_under(self.home).to_vec());
        let (mut joiner, mut comparisons) = (self.far_member(), 0);
        let facts = duration.div_duration_f64(interval) as u32;
        for count in 0..facts {
            let seat = match count % 3 {
                0 => {
                    let leaver = self.far_member();
                    Seat { stage: leaver.stage.left(), ..leaver }
                }
                1 => {
                    let (number, beside) = (self.numbers.len() as u32, self.far_member());
                    let key = SecretKey::from_seed(&key_seed(number)).public();
                    let position =
                        Position(beside.position.0 ^ u64::from(self.random.random::<u32>()));
                    self.numbers.insert(key, number);
                    joiner = Seat { position, key, stage: Stage::SEATED, ..beside };
                    joiner
                }
                _ => Seat { stage: self.newest, ..joiner },
            };
            self.publish(seat)?;
            sleep(SPREADING.min(interval));
            let due = started.elapsed().div_duration_f64(COMPARISON_INTERVAL) * real.len() as f64;
            while (comparisons as f64) < due {
                let comparison = Message::Compare {
                    extent: Extent::Current,
                    prefix: Prefix::ROOT,
                    sum: self.sum,
                    need: Need::Routine,
                };
                self.send(real[comparisons % real.len()].peer(), &comparison)?;
                comparisons += 1;
            }
            sleep((interval * (count + 1)).saturating_sub(started.elapsed()));
        }
        Ok(facts)
    }
}
