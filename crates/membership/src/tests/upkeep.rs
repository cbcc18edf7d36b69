//! Measurements at full scale. Run one at a time:
//!
//!     cargo test --release -p thistle-membership upkeep -- --ignored --nocapture --test-threads 1

use std::collections::{BTreeMap, VecDeque};
use std::time::{Duration, Instant};

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use thistle_crypto::Signature;
use thistle_overlay::{Position, Prefix, Seat};
use thistle_protocol::Time;
use thistle_protocol::reach::{Message::Knock, Reason};
use thistle_store::{DiskStore, MemoryStore, Store};

use super::fleet::{Fleet, founding, secret};
use super::wire::{millis, seconds};
use crate::adopting::surroundings::Surroundings;
use crate::context::Context;
use crate::message::Message;
use crate::roster::book::Book;
use crate::roster::fact::{Fact, Vouch};
use crate::spreading::tree::{News, Spread};
use crate::{Action, Config, Membership, Setup, found};

const FULL_SCALE: usize = 40_000;
/// 3% of 40,000 are replaced in an hour, and each replacement is three facts: seated, live, left.
const FACT_INTERVAL: Duration = millis(1_000);

/// Makes a member leave, and returns the news as its jury would send it.
fn departure(fleet: &Fleet, book: &mut Book, number: usize) -> Message {
    let fact = book.get(&secret(number).public()).unwrap().left();
    let certificate = fleet.certificate(&book.neighbours(fact.position())[..5], &fact);
    book.adopt(fact, &certificate);
    Message::News { fact, certificate, relay: None }
}

/// The work of a node does not depend on the size of the fleet, except as measured below.
#[test]
#[ignore = "a measurement"]
fn traffic_of_a_thousand_nodes_at_the_full_scale_rate_of_change() {
    let mut fleet = Fleet::found(1_000, 1);
    fleet.run_for(seconds(30));
    for replacements in [0, 60] {
        let before = (fleet.delivered_bytes, fleet.delivered_messages);
        for round in 0..60 {
            if round < replacements {
                fleet.act(100 + round, |node, now| node.retire(now));
                fleet.run_for(FACT_INTERVAL);
                fleet.kill(100 + round);
                fleet.join();
            }
            fleet.run_for(FACT_INTERVAL * if round < replacements { 2 } else { 3 });
        }
        let per_node_second = |total: usize| total as f64 / 1_000.0 / 180.0;
        println!(
            "{replacements} replacements in 180 s: a node receives {:.0} B/s in {:.2} messages/s",
            per_node_second(fleet.delivered_bytes - before.0),
            per_node_second(fleet.delivered_messages - before.1),
        );
    }
    fleet.run_until(seconds(30), Fleet::is_settled);
}

fn cpu_time() -> Duration {
    let statistics = std::fs::read_to_string("/proc/thread-self/schedstat").unwrap();
    Duration::from_nanos(statistics.split(' ').next().unwrap().parse().unwrap())
}

#[test]
#[ignore = "a measurement"]
fn cpu_of_one_node_for_an_hour_on_a_real_disk() {
    let fleet = Fleet::found_partly(FULL_SCALE, 1, 2, 2);
    let mut book = Book::load(&fleet.nodes[0].disk, fleet.network.quorum()).unwrap();
    let directory = tempfile::tempdir().unwrap();
    let mut disk = DiskStore::open(directory.path()).unwrap();
    found(
        &mut disk,
        &fleet.network,
        &secret(0),
        book.roster().live(),
        thistle_protocol::Levels::SPOKEN.highest,
    );
    disk.sync().unwrap();
    let news: Vec<_> =
        (1..=3_600).map(|number| departure(&fleet, &mut book, number).encode()).collect();

    let started = Instant::now();
    let (network, address) = (fleet.network.clone(), fleet.nodes[0].peer.address);
    let setup = Setup {
        is_copy: false,
        network,
        secret: secret(0),
        address,
        admission: None,
        config: Config::default(),
        seed: 0,
    };
    let mut node = Membership::open(setup, &mut disk, Time(0)).unwrap();
    println!("opened in {:?}", started.elapsed());
    let (before, mut now) = (cpu_time(), Time(0));
    for bytes in &news {
        now = now + FACT_INTERVAL;
        for relay in &fleet.nodes[5_000..5_002] {
            node.handle(now, relay.peer, bytes, &mut disk).unwrap();
            node.advance(now, &mut disk).unwrap();
        }
        while let Some(action) = node.poll_action() {
            if let Action::SendAside(to, Knock { reason: Reason::Check { nonce, .. }, .. }) = action
            {
                node.handle(
                    now,
                    to,
                    &Message::Pong { nonce, levels: Default::default() }.encode(),
                    &mut disk,
                )
                .unwrap();
            }
        }
        disk.sync().unwrap();
    }
    println!("{:?} of CPU a fact, with its fsync", (cpu_time() - before) / 3_600);
    assert_eq!(node.roster().live(), book.roster().live());
}

#[test]
#[ignore = "a measurement"]
fn bootstrap_with_two_seeds_down_while_the_roster_changes() {
    for loss in [0.0, 0.05] {
        let mut fleet = Fleet::found_partly(FULL_SCALE, 5, 2, 3);
        let mut book = Book::load(&fleet.nodes[0].disk, fleet.network.quorum()).unwrap();
        let (start, bytes_before) = (fleet.wire.now, fleet.delivered_bytes);
        fleet.wire.loss = loss;
        fleet.start(10);
        for leaver in (100..).take(600) {
            let news = departure(&fleet, &mut book, leaver);
            (0..5).for_each(|seed| fleet.forge(20, seed, &news));
            fleet.run_for(millis(100));
            if fleet.node(10).waiting_for().is_none() {
                break;
            }
        }
        assert_eq!(fleet.node(10).roster().seats_under(Prefix::ROOT).count(), FULL_SCALE);
        let (time, megabytes) =
            (fleet.wire.now - start, (fleet.delivered_bytes - bytes_before) as f64 / 1e6);
        println!("loss {loss}: {time:?} and {megabytes:.1} MB, at 10 facts a second");
    }
}

/// Spreads one fact with a single book that every node borrows in turn. Returns how many trips it
/// took to reach each node with at least the bare fact, and how many copies were sent.
fn spread_once(
    context: &mut Context,
    fact: Fact,
    is_dead: impl Fn(&Seat) -> bool,
) -> (Vec<u32>, usize) {
    let certificate = vec![
        (
            Position(0),
            Vouch { surroundings: Surroundings::UNKNOWN, signature: Signature([0; 64]) }
        );
        5
    ];
    let (mut nodes, mut trips, mut copies) = (BTreeMap::new(), BTreeMap::new(), 0);
    let jury = context.book.neighbours(fact.position());
    let mut queue: VecDeque<_> = jury.iter().map(|seat| (seat.peer(), None, 0)).collect();
    while let Some((peer, relay, trip)) = queue.pop_front() {
        if is_dead(context.book.roster().get(&peer.key).unwrap()) {
            continue;
        }
        context.key = peer.key;
        trips.entry(peer.key).or_insert(trip);
        let spread = nodes.entry(peer.key).or_insert_with(|| {
            let mut spread = Spread::default();
            spread.certified(context, fact, certificate.clone(), Surroundings::UNKNOWN);
            spread
        });
        spread.receive(context, News { from: peer, fact, certificate: Vec::new(), relay });
        while let Some(Action::Send(to, bytes) | Action::SendQuietly(to, bytes)) =
            context.actions.pop_front()
        {
            let Some(Message::News { relay, .. }) = Message::decode(&bytes) else { unreachable!() };
            queue.push_back((to, relay, trip + 1));
            copies += 1;
        }
    }
    (trips.into_values().collect(), copies)
}

#[test]
#[ignore = "a measurement"]
fn reach_of_the_tree() {
    let ((network, seats), mut store) = (founding(FULL_SCALE, 2, 4), MemoryStore::new());
    found(&mut store, &network, &secret(0), &seats, thistle_protocol::Levels::SPOKEN.highest);
    let mut context = Context {
        level: thistle_protocol::Level::FIRST,
        causes: Default::default(),
        bans: Default::default(),
        company: None,
        small_fleet: crate::Config::default().small_fleet,
        network: network.id(),
        secret: secret(0),
        key: secret(0).public(),
        address: seats[0].address,
        run: 0,
        contacts: Default::default(),
        book: Book::load(&store, network.quorum()).unwrap(),
        pending: Default::default(),
        commons: Default::default(),
        now: Time(0),
        tick: seconds(5),
        random: ChaCha8Rng::seed_from_u64(4),
        actions: VecDeque::new(),
    };
    for dead_percent in [0, 5, 25] {
        let is_dead = |seat: &Seat| seat.position.0 % 100 < dead_percent;
        let (mut trips, mut copies) = (Vec::new(), 0);
        for _ in 0..20 {
            let subject = seats[context.random.random_range(0..FULL_SCALE)];
            let fact = context.book.at(subject.position).unwrap();
            let (reached, sent) = spread_once(&mut context, fact, is_dead);
            trips.extend(reached);
            copies += sent;
        }
        let alive = 20.0 * seats.iter().filter(|seat| !is_dead(seat)).count() as f64;
        let within =
            |most: u32| 100.0 * trips.iter().filter(|it| **it <= most).count() as f64 / alive;
        println!(
            "{dead_percent}% dead: {:.2}% within 3 trips, {:.2}% in all, {:.2} copies a node",
            within(3),
            within(u32::MAX),
            copies as f64 / 20.0 / FULL_SCALE as f64,
        );
        assert!(dead_percent > 0 || trips.len() == 20 * FULL_SCALE);
    }
}
