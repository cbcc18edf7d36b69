//! A fleet of any size: what upkeep and a payment cost, and whether the promises hold through churn.
//!
//! A run has three stages: a calm, a burst of payments at the peak rate, and then churn and faults
//! with payments and double spends. `docs/simulator.md` is the manual.

mod costs;
mod incidents;
mod link;
pub mod outage;
mod town;
mod verdict;

use std::collections::BTreeMap;
use std::num::NonZeroUsize;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde::Serialize;
use thistle_money::{Amount, Source, WalletKeys};
use thistle_overlay::Position;
use thistle_wallet::Seed;
use thistle_world::{Country, Links, PATIENCE, Plan, Purse};

pub use costs::{Costs, Sent};
pub use verdict::Waits;

use costs::{Meter, busiest_node_bytes, membership_messages};
use incidents::Incident;
use town::{Order, Town};

const GRANT: Amount = Amount(1_000_000 * Amount::TOKEN.0);
/// One way.
const DELAY: Duration = Duration::from_millis(40);
/// 6,000 payments a second on 40,000 nodes.
const PEAK_PAYMENTS_PER_NODE_S: f64 = 0.15;
/// So a wallet is as busy at one size as at another.
const NODES_PER_WALLET: u32 = 5;
/// The share of the fleet that is replaced in an hour.
const CHURN_PER_HOUR: f64 = 0.03;
/// Long enough for every wallet to go online, and to have settled into its slowest renewals.
const WARM_UP: Duration = Duration::from_secs(90);
/// Whole rounds of all periodic work.
const CALM: Duration = Duration::from_secs(60);
/// Long enough for neighbours to have compared what a burst wrote.
const DRAIN: Duration = Duration::from_secs(6);

/// Measures upkeep and payments on a simulated fleet, then checks it through churn and faults.
#[derive(Clone, Debug, clap::Args)]
pub struct Args {
    /// The size of the fleet. A node takes up to 0.7 MB over an hour.
    #[arg(long, value_parser = clap::value_parser!(u32).range(16..=1_000_000))]
    pub nodes: u32,
    /// How many payments to measure at the peak rate. The default is 10 s of them, or 3,000 if more.
    #[arg(long, value_parser = clap::value_parser!(u32).range(1..=10_000_000))]
    pub burst: Option<u32>,
    /// How long the churn lasts, in virtual time. It replaces 3% of the nodes an hour.
    #[arg(long, default_value_t = 3600, value_parser = clap::value_parser!(u32).range(..=36_000))]
    pub seconds: u32,
    /// How many payments to make during the churn. The default is one an hour for each node.
    #[arg(long, value_parser = clap::value_parser!(u32).range(..=10_000_000))]
    pub payments: Option<u32>,
    /// How many more times during the churn a node is down for 8 s, which as a rule evicts it.
    #[arg(long, default_value_t = 0, value_parser = clap::value_parser!(u32).range(..=1_000_000))]
    pub blinks: u32,
    /// Decides everything that is left to chance.
    #[arg(long, default_value_t = 0)]
    pub seed: u64,
    /// The default is one for each core. Only the CPU and real times depend on it.
    #[arg(long)]
    pub threads: Option<NonZeroUsize>,
}

/// Costs are of all nodes and wallets, and leave out the transport and the disk.
#[derive(Debug, Serialize)]
pub struct Report {
    /// Breaches of the history checker's rules, and what had not recovered at the end.
    pub violations: u64,
    /// The first few.
    pub examples: Vec<String>,
    /// Founders.
    pub nodes: u32,
    /// For one node and one second of the calm.
    pub upkeep_per_node_s: Costs,
    /// For one payment of the burst, less that upkeep.
    pub per_payment: Costs,
    /// For one node and one second of the churn, everything included.
    pub churn_per_node_s: Costs,
    /// The membership messages of the churn by kind, for one node.
    pub churn_membership_per_node: BTreeMap<&'static str, f64>,
    /// Why members left and why nodes asked about members, as the running nodes have counted.
    pub roster_events: BTreeMap<String, u64>,
    /// What the honest node that sent most during the churn sent.
    pub busiest_node_bytes_per_s: u64,
    /// From an order to pay until its recipient shows the money.
    pub burst_final_ms: Waits,
    /// The same during the churn.
    pub churn_final_ms: Waits,
    /// What was done to the fleet.
    pub events: BTreeMap<String, u64>,
    /// Orders to pay, in both stages.
    pub payments_offered: u64,
    /// Those that became final.
    pub payments_final: u64,
    /// Each was read again at the end, and looked for at every honest member.
    pub spends_saved: u64,
    /// From the end of the churn until all was repaired and checked, in virtual time.
    pub recovery_s: f64,
    /// Equal for runs that sent the same messages at the same times.
    pub fingerprint: u64,
    /// Real time.
    pub seconds: f64,
}

/// The country, and the orders that it has been given.
struct Run {
    country: Country<Town>,
    random: ChaCha8Rng,
    wallets: u32,
    /// When each payment was due, its payer and its payee.
    payments: Vec<(Duration, u32, u32)>,
    started: Instant,
}

impl Run {
    /// Genesis holds `purses` bare coins, and then one for each wallet.
    fn found(nodes: u32, seed: u64, threads: Option<NonZeroUsize>, purses: u32) -> Result<Self> {
        let (started, mut random) = (Instant::now(), ChaCha8Rng::seed_from_u64(!seed));
        let wallets = nodes / NODES_PER_WALLET;
        let seeds: Arc<[Seed]> = (0..wallets).map(|_| Seed::generate(random.random())).collect();
        let grant = |(seed, index): (&Seed, u32)| {
            WalletKeys::from_seed(&seed.0).view().own_output(Source::Genesis, index, GRANT)
        };
        let grants = seeds.iter().zip(purses..).map(grant);
        let outputs = Purse::outputs(purses).into_iter().chain(grants).collect();
        let links = Links { delay: DELAY, jitter: DELAY / 10, ..Links::default() };
        let plan = Plan { seed, nodes: nodes as usize, outputs, links, ..Plan::default() };
        let threads = threads.map_or_else(std::thread::available_parallelism, Ok)?;
        let towns = thistle_world::districts(plan.nodes);
        let country = Country::found(plan, threads, move |world, number| {
            let own = seeds.iter().zip(0..).skip(number).step_by(towns);
            Town::new(world, (seed, number), own, purses)
        });
        Ok(Self { country, random, wallets, payments: Vec::new(), started })
    }

    fn note(&self, what: &str) {
        let (real, now) = (self.started.elapsed().as_secs(), self.country.now().as_secs());
        eprintln!("{real:>5} s: {what} at {now} virtual s");
    }

    fn some_time(&mut self, within: Duration) -> Duration {
        self.country.now() + within.mul_f64(self.random.random())
    }

    /// Each order has its town and its time.
    fn give(&mut self, mut orders: Vec<(usize, Duration, Order)>) {
        orders.sort_by_key(|(town, due, _)| (*town, *due));
        self.country.each(move |_, town| {
            let start = |of: usize| orders.partition_point(|(number, ..)| *number < of);
            let own = orders[start(town.number)..start(town.number + 1)].iter();
            own.for_each(|(_, due, order)| town.plan(*due, order.clone()));
        });
    }

    /// Anyone may pay, and the wallets with low numbers are paid most.
    fn order_payments(&mut self, count: u32, within: Duration) {
        let addresses = self.country.each(|_, town| town.addresses());
        let home =
            |wallet: u32| (wallet as usize % addresses.len(), wallet as usize / addresses.len());
        let order = |_| {
            let payee = (self.random.random::<f64>().powi(2) * f64::from(self.wallets)) as u32;
            let payer = (payee + self.random.random_range(1..self.wallets)) % self.wallets;
            let (due, number) = (self.some_time(within), self.payments.len());
            self.payments.push((due, payer, payee));
            let to = addresses[home(payee).0][home(payee).1];
            (home(payer).0, due, Order::Pay { number, wallet: home(payer).1, to })
        };
        let orders = (0..count).map(order).collect();
        self.give(orders);
    }

    fn order_incidents(&mut self, incidents: Vec<Incident>, within: Duration) {
        let towns = self.country.each(|world, town| town.corrupt_one(world)).len();
        let order = |incident: Incident| {
            let town = thistle_world::district_at(incident.position(), towns);
            (town, self.some_time(within), Order::Cheat(incident))
        };
        let orders = incidents.into_iter().map(order).collect();
        self.give(orders);
    }

    fn order_blinks(&mut self, count: u32, within: Duration) {
        let towns = self.country.each(|_, _| ()).len();
        let order = |_| {
            let position = Position(self.random.random());
            let town = thistle_world::district_at(position, towns);
            (town, self.some_time(within), Order::Blink(position))
        };
        let orders = (0..count).map(order).collect();
        self.give(orders);
    }

    fn roster_events(&mut self) -> BTreeMap<String, u64> {
        let of_towns = self.country.each(|world, _| {
            Vec::from_iter(world.honest_nodes().flat_map(|(_, node)| node.causes().to_vec()))
        });
        let mut events = BTreeMap::new();
        for (name, count) in of_towns.into_iter().flatten() {
            *events.entry(name).or_default() += count;
        }
        events
    }

    fn run_for(&mut self, duration: Duration, stage: &str) {
        const NOTE_EVERY: Duration = Duration::from_secs(300);
        let end = self.country.now() + duration;
        while self.country.now() < end {
            self.country.run_for(NOTE_EVERY.min(end - self.country.now()));
            self.note(stage);
        }
    }
}

/// Runs the three stages, waits until the fleet has recovered, and checks all that happened.
pub fn run(args: Args) -> Result<Report> {
    let (nodes, hours) = (f64::from(args.nodes), f64::from(args.seconds) / 3600.0);
    let incidents = Incident::list((nodes * CHURN_PER_HOUR * hours).ceil() as u32);
    let mut run =
        Run::found(args.nodes, args.seed, args.threads, incidents.len() as u32 * Incident::PURSES)?;
    run.run_for(WARM_UP, "warm-up");

    let mut meter = Meter::start(&mut run.country);
    run.run_for(CALM, "calm");
    let (calm, _) = meter.lap(&mut run.country);

    let rate = nodes * PEAK_PAYMENTS_PER_NODE_S;
    let burst = args.burst.unwrap_or(((10.0 * rate) as u32).max(3000));
    let length = Duration::from_secs_f64(f64::from(burst) / rate);
    ensure!(length <= 60 * PATIENCE, "that burst would last over 10 hours: use a smaller --burst");
    run.order_payments(burst, length);
    run.run_for(length + DRAIN, "burst");
    let (busy, length) = meter.lap(&mut run.country);
    let net = busy.less(&calm.divided(CALM.div_duration_f64(length)));

    let length = Duration::from_secs(args.seconds.into());
    run.order_payments(args.payments.unwrap_or((nodes * hours) as u32), length);
    run.order_incidents(incidents, length);
    run.order_blinks(args.blinks, length);
    busiest_node_bytes(&mut run.country);
    membership_messages(&mut run.country);
    run.run_for(length, "churn");
    let (by_kind, roster_events) = (membership_messages(&mut run.country), run.roster_events());
    let per_node = |(kind, count)| (kind, (count as f64 / nodes * 10.0).round() / 10.0);
    let busiest = busiest_node_bytes(&mut run.country);
    let (churn, _) = meter.lap(&mut run.country);

    let ended = run.country.now();
    let outcome = verdict::reach(&mut run);
    run.note("checked");
    let towns = run.country.each(|world, town| (world.traffic().fingerprint, town.done.clone()));
    let mut events = BTreeMap::new();
    for event in towns.iter().flat_map(|(_, done)| done) {
        *events.entry(event.clone()).or_default() += 1;
    }
    Ok(Report {
        violations: outcome.violations,
        examples: outcome.examples,
        nodes: args.nodes,
        upkeep_per_node_s: calm.divided(nodes * CALM.as_secs_f64()).rounded(),
        per_payment: net.divided(burst.into()).rounded(),
        churn_per_node_s: churn.divided(nodes * f64::from(args.seconds.max(1))).rounded(),
        churn_membership_per_node: by_kind.into_iter().map(per_node).collect(),
        roster_events,
        busiest_node_bytes_per_s: busiest / u64::from(args.seconds.max(1)),
        burst_final_ms: Waits::of(&outcome.waits[..burst as usize]),
        churn_final_ms: Waits::of(&outcome.waits[burst as usize..]),
        events,
        payments_offered: run.payments.len() as u64,
        payments_final: outcome.waits.iter().flatten().count() as u64,
        spends_saved: outcome.spends_saved,
        recovery_s: (run.country.now() - ended).as_secs_f64(),
        fingerprint: towns.iter().fold(0, |all: u64, (one, _)| all.rotate_left(1) ^ one),
        seconds: run.started.elapsed().as_secs_f64().round(),
    })
}
