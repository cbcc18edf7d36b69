//! What queues, timers and resends cost and gain, in virtual time: `calls SCENE [SEED]`.
//!
//! Each scene prints one line, which repeats exactly. `journal/one-way-to-call.md` has the results.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use clap::{Parser, ValueEnum};
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use thistle_crypto::hash;
use thistle_liar::Plot;
use thistle_money::{Amount, Source, WalletKeys};
use thistle_overlay::{GroupId, Position};
use thistle_protocol::{Message, Peer, Request};
use thistle_sim::scale::outage;
use thistle_store::MemoryStore;
use thistle_wallet::{Config, Kind, Payment, Seed, Wallet};
use thistle_world::{Id, Links, Plan, Purse, Verdict, World};

const DELAY: Duration = Duration::from_millis(40);

#[derive(Clone, Copy, ValueEnum)]
enum Scene {
    /// 200 nodes, with 80 ms between all ends.
    Calm,
    /// Round trips of 20 to 140 ms.
    Spread,
    /// 32 of the nodes are dead, and 10 lie.
    Peak,
    /// Both.
    PeakSpread,
    /// Peak, and one message in 200 is lost.
    PeakLoss,
    /// 10 of the nodes are killed under load, are evicted, and return.
    Changes,
    /// 32 are, and 10 others lie.
    PeakChanges,
    /// 12 slow nodes get over twice the payments that they can take, from one host.
    Surge,
    /// The same from 100 hosts.
    SurgeCrowd,
    /// One host keeps 3,000 writes under way at 7 slow nodes.
    Backlog,
    /// 100 hosts do.
    Crowd,
    /// 220 writes pile up at nodes, and then all nodes share one narrow link.
    Pile,
    /// 2,000 do.
    BigPile,
    /// A twentieth of 160 nodes is lost and returns.
    Outage,
    /// The same, while all links carry a tenth for 40 s.
    Choke,
}

#[derive(Parser)]
struct Command {
    scene: Scene,
    #[arg(default_value_t = 0)]
    seed: u64,
    /// How many hosts the wallets share, where the scene has 4. Each learns of changes by itself.
    #[arg(long, default_value_t = 4)]
    hosts: usize,
}

#[derive(Clone, Copy, Default)]
struct Load {
    nodes: usize,
    hosts: usize,
    per_s: u32,
    liars: usize,
    dead: usize,
    /// The dead are killed during the payments, are evicted, and return.
    has_changes: bool,
    is_spread: bool,
    loss: f64,
    message_time: Duration,
}

fn main() -> anyhow::Result<()> {
    let Command { scene, seed, hosts } = Command::parse();
    let calm = Load { nodes: 200, hosts, per_s: 60, ..Load::default() };
    let peak = Load { liars: 10, dead: 32, ..calm };
    let message_time = Duration::from_micros(600);
    let surge = Load { nodes: 12, hosts: 1, per_s: 250, message_time, ..calm };
    match scene {
        Scene::Calm => pay(seed, calm),
        Scene::Spread => pay(seed, Load { is_spread: true, ..calm }),
        Scene::Peak => pay(seed, peak),
        Scene::PeakSpread => pay(seed, Load { is_spread: true, ..peak }),
        Scene::PeakLoss => pay(seed, Load { loss: 0.005, ..peak }),
        Scene::Changes => pay(seed, Load { dead: 10, has_changes: true, ..calm }),
        Scene::PeakChanges => pay(seed, Load { has_changes: true, ..peak }),
        Scene::Surge => pay(seed, surge),
        Scene::SurgeCrowd => pay(seed, Load { hosts: 100, ..surge }),
        Scene::Backlog => write_chains(seed, 1),
        Scene::Crowd => write_chains(seed, 100),
        Scene::Pile => drain(seed, 220),
        Scene::BigPile => drain(seed, 2000),
        Scene::Outage => lose_machine(seed, 0)?,
        Scene::Choke => lose_machine(seed, 40)?,
    }
    Ok(())
}

/// For 12 s, or 30 with changes, 200 wallets pay each other. A payment ends when its recipient shows it.
fn pay(seed: u64, load: Load) {
    const WALLETS: u32 = 200;
    let seeds =
        Vec::from_iter((0..WALLETS).map(|number| Seed::generate(hash("wallet", &number).0)));
    let grant = |(seed, index): (&Seed, u32)| {
        WalletKeys::from_seed(&seed.0).view().own_output(Source::Genesis, index, Amount(1 << 30))
    };
    let outputs = seeds.iter().zip(0..).map(grant).collect();
    let mut plan = Plan { seed, nodes: load.nodes, outputs, ..Plan::default() };
    plan.config = thistle_node::Config::default();
    plan.config.membership.grace = Duration::from_secs(if load.has_changes { 6 } else { 600 });
    let (mut world, mut random) = (World::found(plan), ChaCha8Rng::seed_from_u64(seed));
    world.settle();
    world.set_links(links(load));
    let checks = Rc::new(Cell::new(0u32));
    let counted = Rc::clone(&checks);
    world.filter(move |envelope| {
        let is_check =
            matches!(envelope.message, Message::Request { body: Request::Check { .. }, .. });
        counted.update(|count| count + u32::from(is_check));
        let leg =
            |end: Peer| Duration::from_micros(Position::of(&hash("leg", &end.key)).0 % 30_000);
        match load.is_spread {
            true => Verdict::Delay(leg(envelope.sender) + leg(envelope.receiver)),
            false => Verdict::Pass,
        }
    });
    let hosts = Vec::from_iter((0..load.hosts).map(|_| world.add_client()));
    let arrivals = Rc::new(RefCell::new(Vec::new()));
    let open = |(seed, index): (&Seed, u32)| {
        let host = hosts[index as usize % hosts.len()];
        let config = Config { wait_for_funds: true, ..Config::default() };
        let wallet =
            Wallet::open(world.client(host), Box::new(MemoryStore::new()), seed, config).unwrap();
        let (input, origin) = world.genesis().output(index).unwrap();
        wallet.import_coin(wallet.view_keys().own_coin(input, origin).unwrap()).unwrap();
        let (arrivals, clock) = (Rc::clone(&arrivals), world.client(host));
        wallet.observe(move |entry| {
            if matches!(entry.kind, Kind::Received { .. }) && entry.amount.0 < 1 << 20 {
                arrivals.borrow_mut().push((entry.amount.0 as usize, clock.now()));
            }
        });
        wallet.go_online();
        (host, wallet)
    };
    let wallets = Vec::from_iter(seeds.iter().zip(0..).map(open));
    world.run_for(Duration::from_secs(10));
    let dead = strike(&mut world, &mut random, load);
    for node in world.nodes().into_iter().filter(|_| !load.message_time.is_zero()) {
        world.set_message_time(node, load.message_time);
    }
    let resends = |world: &World| -> u64 {
        hosts.iter().map(|host| world.host(*host).stats().retransmissions).sum()
    };
    let (seconds, killed_at) = if load.has_changes { (30, 4 * load.per_s) } else { (12, 1) };
    let (count, start) = (seconds * load.per_s, world.now());
    let before = (world.traffic().messages, resends(&world), checks.get());
    // A payment's amount is its number.
    let mut dues = vec![start];
    for number in 1..=count {
        if number == killed_at {
            dead.iter().for_each(|node| world.crash(*node));
        } else if number == 17 * load.per_s {
            dead.iter().for_each(|node| world.restart(*node));
        }
        let (host, payer) = wallets[(number % WALLETS) as usize].clone();
        let payee = &wallets[((number + random.random_range(1..WALLETS)) % WALLETS) as usize].1;
        let payment = Payment::to(payee.address(), Amount(number.into()));
        world.spawn(host, async move { payer.send(payment).await.unwrap() });
        dues.push(world.now());
        world.run_for(Duration::from_secs(1) / load.per_s);
    }
    let _ =
        world.run_until(Duration::from_secs(180), |_| arrivals.borrow().len() == count as usize);
    let took = |(number, at): &(usize, thistle_protocol::Time)| {
        (Duration::from_micros(at.0) - dues[*number]).as_millis()
    };
    let mut waits = Vec::from_iter(arrivals.borrow().iter().map(took));
    waits.sort_unstable();
    let [p50, p95, p99] = [50, 95, 99].map(|percent| waits[waits.len() * percent / 100]);
    let (slow, most) =
        (waits.iter().filter(|it| **it > p50 * 5 / 4).count(), waits[waits.len() - 1]);
    let each = |sum: u64| sum as f64 / f64::from(count);
    println!(
        "{} of {count} in {:.1} s, p50 {p50} ms, p95 {p95} ms, p99 {p99} ms, at most {most}, \
         {slow} over 1.25 times p50; each {:.0} messages, {:.2} resends, {:.2} checks",
        waits.len(),
        (world.now() - start).as_secs_f64(),
        each(world.traffic().messages - before.0),
        each(resends(&world) - before.1),
        each((checks.get() - before.2).into()),
    );
}

fn links(Load { is_spread, loss, .. }: Load) -> Links {
    let delay = if is_spread { DELAY / 4 } else { DELAY };
    Links { delay, jitter: Duration::from_millis(2), loss, ..Links::default() }
}

/// Corrupts the liars, and gives the nodes to kill, but no more than `f` of both in one group.
fn strike(world: &mut World, random: &mut ChaCha8Rng, load: Load) -> Vec<Id> {
    if load.dead == 0 {
        return Vec::new();
    }
    let roster = world.roster();
    let groups = Vec::from_iter((0..1 << 15).map(|_| roster.group(Position(random.random()))));
    let (mut nodes, mut faulty) = (world.nodes(), BTreeSet::new());
    nodes.shuffle(random);
    nodes.retain(|node| {
        let key = world.peer(*node).key;
        let mut own = groups.iter().filter(|group| group.contains(&key));
        own.all(|group| group.count(|key| faulty.contains(key)) < 2) && faulty.insert(key)
    });
    let (liars, dead) = nodes.split_at(load.liars);
    let secrets = Vec::from_iter(liars.iter().map(|liar| world.secret(*liar).clone()));
    liars.iter().for_each(|liar| world.corrupt(*liar, Plot::new(1, secrets.clone())));
    dead.iter().take(load.dead).copied().collect()
}

fn write_chains(seed: u64, hosts: u32) {
    const CHAINS: u32 = 3000;
    let outputs = Purse::outputs(CHAINS);
    let mut world = World::found(Plan { seed, nodes: 7, outputs, ..Plan::default() });
    world.settle();
    for (node, time) in world.nodes().into_iter().zip([25, 30, 35, 40, 50, 55, 60]) {
        world.set_message_time(node, Duration::from_micros(2 * time));
    }
    let hosts = Vec::from_iter((0..hosts).map(|_| world.add_client()));
    let saved = Rc::new(Cell::new(0));
    for index in 0..CHAINS {
        let host = hosts[index as usize % hosts.len()];
        let (client, mut purse, saved) = (world.client(host), world.purse(index), saved.clone());
        world.spawn(host, async move {
            for name in u64::from(index + 1) << 32.. {
                let (spend, next) = purse.pay(name);
                let client = client.wanted_since(client.now());
                while client.write_and_settle(&spend).await.is_err() {}
                saved.update(|count| count + 1);
                purse = next;
            }
        });
    }
    // Genesis coins have no parents to check, and would flatter the rate.
    assert!(world.run_until(Duration::from_secs(600), |_| saved.get() >= CHAINS));
    saved.set(0);
    world.run_for(Duration::from_secs(12));
    println!("{} spends a second", saved.get() / 12);
}

fn drain(seed: u64, writes: u32) {
    const NODES: u32 = 28;
    let outputs = Purse::outputs(writes);
    let mut world = World::found(Plan { seed, nodes: NODES as usize, outputs, ..Plan::default() });
    world.settle();
    let (host, nodes) = (world.add_client(), world.nodes());
    let child = |index| {
        let (parent, coin) = world.purse(index).pay(u64::from(10_000 + index));
        let client = world.client(host);
        world.block_on(host, async move { client.write_and_settle(&parent).await }).unwrap();
        coin.pay(u64::from(20_000 + index)).0
    };
    let children = Vec::from_iter((0..writes).map(child));
    let outage = world.filter(move |envelope| match envelope.message {
        Message::Request { .. } if envelope.from != host => Verdict::Drop,
        _ => Verdict::Pass,
    });
    for spend in children {
        for node in world.group(spend.address()) {
            let body = Request::write(Box::new(spend.clone()));
            world.send(host, node, Message::request(1, GroupId::NONE, body));
            world.run_for(Duration::from_millis(10));
        }
    }
    world.run_for(Duration::from_secs(5));
    world.lift(outage);
    let mut free_at = Duration::ZERO;
    world.filter(move |envelope| {
        let wait = free_at.saturating_sub(envelope.sent_at);
        if wait > Duration::from_secs(2) {
            return Verdict::Drop;
        }
        free_at = envelope.sent_at + wait + Duration::from_millis(10) / NODES;
        Verdict::Delay(wait)
    });
    let start = world.now();
    let is_idle =
        |world: &World, node: Id| world.node(node).unwrap().status().writes_in_flight == 0;
    while world.now() - start < Duration::from_secs(600)
        && !nodes.iter().all(|node| is_idle(&world, *node))
    {
        world.run_for(Duration::from_secs(1));
    }
    println!("drained in {} s", (world.now() - start).as_secs());
}

fn lose_machine(seed: u64, choke_s: u32) -> anyhow::Result<()> {
    let report = outage::run(outage::Args {
        nodes: 160,
        machines: 20,
        absent_s: 70,
        after_s: 30 + 2 * choke_s,
        datagrams: 95,
        choke_s,
        seed,
        threads: Some(std::num::NonZeroUsize::MIN),
    })?;
    println!(
        "{} violations, {:.0} datagrams a node, p99 by 10 s {:?}",
        report.violations,
        report.datagrams_per_node.values().sum::<f64>(),
        Vec::from_iter(report.p99_ms_by_10_s.into_iter().flatten()),
    );
    Ok(())
}
