//! 40,000 seats that follow the product's rules for providers and machines, and then lose the largest provider.

use std::collections::BTreeSet;
use std::net::{IpAddr, Ipv4Addr};
use std::time::Duration;

use rand::{RngExt, SeedableRng, seq::SliceRandom};
use rand_chacha::ChaCha8Rng;
use thistle_crypto::PublicKey;
use thistle_membership::{Hosting, Providers};
use thistle_overlay::{Cell, Position, Quorum, Seat, Stage, cells};
use thistle_protocol::Time;

const NODES: usize = 40_000;
/// Each has 40 nodes, keeps to one in a group, and has a prefix of its own.
const MACHINES: u32 = 1000;
const FIRST_PREFIX: u32 = 0x2000;
/// Each replaces a tenth of the seats.
const ROUNDS: usize = 10;

fn provider(percents: &[u32], ip: IpAddr) -> Option<u32> {
    let IpAddr::V4(ip) = ip else { return None };
    let (place, mut end) = (((ip.to_bits() >> 16) - FIRST_PREFIX) * 100 / MACHINES, 0);
    let found = percents.iter().position(|percent| {
        end += percent;
        place < end
    });
    found.map(|it| it as u32)
}

struct Node {
    seat: Seat,
    is_aside: bool,
}

fn draw(random: &mut ChaCha8Rng, stage: Stage) -> Node {
    let ip = Ipv4Addr::from_bits((FIRST_PREFIX + random.random_range(0..MACHINES)) << 16);
    let (position, key) = (Position(random.random()), PublicKey(random.random()));
    Node { seat: Seat { position, key, stage, address: (ip, 1).into() }, is_aside: false }
}

/// Lets nodes go and come, one at a time, until none wants to. Gives the members, and how many changed.
fn settle(nodes: &mut [Node], providers: &Providers) -> (Vec<Seat>, usize) {
    let mut live = Vec::from_iter(nodes.iter().map(|it| it.seat).filter(|it| it.stage.is_live()));
    live.sort();
    let (mut hosting, quorum, mut changes) =
        (Hosting::new(providers.clone(), None), Quorum::default(), 0);
    for sweep in 0..100 {
        let (now, before) = (Time(0) + Duration::from_secs(60 * sweep), changes);
        for Node { seat, is_aside } in nodes.iter_mut() {
            let groups = seat.groups_around(&live, quorum);
            *is_aside = !hosting.judge(now, (seat, *is_aside), &groups, &live, quorum).1.is_empty();
            let is_in = !*is_aside
                && seat.gives_way_to(&groups, 1, |it| it.machine() == seat.machine()).is_empty();
            if is_in != seat.stage.is_live() {
                let place = live.partition_point(|it| it.position < seat.position);
                seat.stage = if is_in { Stage::FOUNDER } else { Stage::SEATED };
                if is_in {
                    live.insert(place, *seat)
                } else {
                    _ = live.remove(place)
                }
                changes += 1;
            }
        }
        if changes == before {
            return (live, changes);
        }
    }
    println!("some nodes go and come for ever");
    (live, changes)
}

/// The percentage of addresses whose groups have three of `silent`.
fn stalled(live: &[Seat], silent: &BTreeSet<Position>) -> f64 {
    let groups = cells(&Vec::from_iter(live.iter().map(|it| it.position)), 7, Cell::ALL);
    let is_short =
        |members: &[Position]| members.iter().filter(|it| silent.contains(it)).count() > 2;
    100.0 * groups.iter().filter(|it| is_short(&it.1)).fold(0.0, |sum, it| sum + it.0.share())
}

fn main() {
    let numbers = Vec::from_iter(std::env::args().skip(1).map(|it| it.parse::<u32>().unwrap()));
    let (&lacking, percents) =
        numbers.split_first().expect("give the table's gaps, and each provider, in %");
    let (random, listed) = (&mut ChaCha8Rng::seed_from_u64(1), percents.to_vec());
    let is_listed = move |ip| matches!(ip, IpAddr::V4(ip) if (ip.to_bits() >> 16) % 100 >= lacking);
    let providers = Providers::new(move |ip| provider(&listed, ip).filter(|_| is_listed(ip)));
    let mut nodes = Vec::from_iter((0..NODES).map(|_| draw(random, Stage::FOUNDER)));
    let (mut live, mut changes) = settle(&mut nodes, &providers);
    for _ in 0..ROUNDS {
        nodes[..NODES / 10].fill_with(|| draw(random, Stage::SEATED));
        nodes.shuffle(random);
        (live, changes) = settle(&mut nodes, &providers);
    }
    // 3% an hour, for the 100 s until each group with two dead has lost one.
    let [alone, churn, liars] = [0.0, 0.03 / 36.0, 0.01].map(|others| {
        let mut trial = |_| {
            let is_silent = |it: &&Seat| {
                provider(percents, it.machine()) == Some(0) || random.random_bool(others)
            };
            stalled(&live, &live.iter().filter(is_silent).map(|it| it.position).collect())
        };
        (0..20).map(&mut trial).sum::<f64>() / 20.0
    });
    let (aside, changes) =
        (100.0 - 100.0 * live.len() as f64 / NODES as f64, changes as f64 / (NODES / 10) as f64);
    println!(
        "{percents:?}, {lacking}% unlisted: {aside:.1}% aside, {changes:.2} comings and goings a replacement; \
         % stalled: {alone:.3} alone, {churn:.3} with silent exits, {liars:.3} with silent liars"
    );
}
