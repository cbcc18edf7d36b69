//! As many one-input spends as the network will take, each with its parent check, fsync and commit.

use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use clap::value_parser;
use serde::Serialize;
use thistle_fleet::{Fleet, Plan};

use crate::generator::{Generator, Meter, Pace};
use crate::window::{Window, rounded};
use crate::{Coin, Figures};

/// Lets routes, windows and queues reach their steady state before anything is timed.
const WARM_UP: Duration = Duration::from_secs(1);
/// Two nodes agree on a key when they first meet, and a parent check makes 49 pairs meet. After one
/// spend for so many ordered pairs, about nine in ten have met.
const PAIRS_PER_WARMING_SPEND: usize = 32;
const LONGEST_WARM_UP: Duration = Duration::from_secs(60);
/// Enough to keep a node busy. A fixed total would leave a large fleet's nodes waiting for work.
const CHAINS_PER_NODE: usize = 10;
const LEAST_CHAINS: usize = 2048;

/// The arguments of `saturate`.
#[derive(clap::Args)]
pub struct Args {
    /// Node processes.
    #[arg(long)]
    nodes: usize,
    /// How long to measure, after warming up.
    #[arg(long, value_parser = value_parser!(u32).range(1..))]
    seconds: u32,
    /// Milliseconds added to every round trip.
    #[arg(long, default_value_t = 0)]
    rtt_ms: u16,
    /// Spends in flight. Each is the child of the one before it on its chain
    /// [default: 10 for each node, and at least 2,048].
    #[arg(long, value_parser = value_parser!(u32).range(1..=1 << 20))]
    chains: Option<u32>,
    /// Load threads, each a client with its own socket [default: a quarter of the cores].
    #[arg(long)]
    threads: Option<usize>,
    /// Afterwards, offer this multiple of the measured rate for as long again, whether or not the
    /// network keeps up.
    #[arg(long, value_name = "MULTIPLE")]
    offer: Option<f64>,
    /// The most spends in flight under --offer. Those beyond it are shed, and counted.
    #[arg(long, default_value_t = 65_536, value_parser = value_parser!(u32).range(1..=1 << 20))]
    backlog: u32,
}

/// What `saturate` prints.
#[derive(Debug, Serialize)]
pub struct Report {
    /// Spends that failed or did not read back as valid, and nodes that crashed.
    pub violations: u64,
    /// The measured stretch.
    #[serde(flatten)]
    pub best: Figures,
    /// The stretch before it, in which the nodes first met.
    pub warm_up: Figures,
    /// The largest resident size of any node.
    pub node_rss_mib_max: f64,
    /// The busiest load thread's share of a core. Near 1, add threads.
    pub generator_busy_max: f64,
    /// The share of the clients' requests that were repeats.
    pub retransmitted: f64,
    /// All spends of the run, timed or not. Each was read back.
    pub spends_checked: usize,
    /// The stretch under `--offer`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub offered: Option<Offered>,
}

/// What the network did when it was offered a fixed rate.
#[derive(Debug, Serialize)]
pub struct Offered {
    /// That rate.
    pub offered_per_s: f64,
    /// Its throughput, as a share of the best.
    pub share_of_best: f64,
    /// The same, as a share of `control`.
    pub share_of_control: f64,
    /// A last stretch with no overload, but with parents as old and stores as full. In the first
    /// stretch every parent is still in the nodes' caches.
    pub control: Figures,
    /// The rest.
    #[serde(flatten)]
    pub figures: Figures,
}

/// Runs the benchmark.
pub fn run(args: &Args) -> Result<Report> {
    let is_sensible = |multiple: f64| (0.001..=100.0).contains(&multiple);
    ensure!(args.offer.is_none_or(is_sensible), "--offer must be between 0.001 and 100");
    let enough = LEAST_CHAINS.max(args.nodes.saturating_mul(CHAINS_PER_NODE));
    let chains = args.chains.map_or(enough, |chains| chains as usize);
    let coins = chains.max(args.offer.map_or(0, |_| args.backlog as usize));
    let round_trip = Duration::from_millis(args.rtt_ms.into());
    let fleet =
        Fleet::start(Plan { round_trip, ..Plan::new(args.nodes, Coin::genesis_outputs(coins)) })?;
    let mut generator = Generator::start(&fleet, args.threads)?;
    let length = Duration::from_secs(args.seconds.into());
    let measure = |generator: &mut Generator, pace| {
        let window =
            generator.drive(pace, |meter| Window::steady(&fleet, meter, WARM_UP, length))?;
        anyhow::Ok(window.figures(generator))
    };

    let windows = generator.drive(Pace::Closed { chains }, |meter| {
        let warm_up = Window::around(&fleet, meter, || {
            await_meetings(meter, args.nodes);
            Ok(())
        })?;
        Ok([warm_up.0, Window::steady(&fleet, meter, Duration::ZERO, length)?])
    })?;
    let [warm_up, best] = windows.map(|window| window.figures(&generator));
    ensure!(best.spends_saved > 0, "the network saved nothing in {length:?}");
    let generator_busy_max = rounded(generator.busy_max());
    let offered = args.offer.map(|multiple| {
        let spends_per_s = best.spends_per_s * multiple;
        let figures = measure(&mut generator, Pace::Open { spends_per_s })?;
        let share_of_best = rounded(figures.spends_per_s / best.spends_per_s);
        let control = measure(&mut generator, Pace::InTurn { chains })?;
        let share_of_control = rounded(figures.spends_per_s / control.spends_per_s);
        anyhow::Ok(Offered {
            offered_per_s: rounded(spends_per_s),
            share_of_best,
            share_of_control,
            control,
            figures,
        })
    });
    let offered = offered.transpose()?;
    let [repeats, requests] = [&generator.meter.retransmissions, &generator.meter.requests]
        .map(|count| count.load(Ordering::Relaxed) as f64);

    generator.check()?;
    Ok(Report {
        violations: generator.meter.violations.load(Ordering::Relaxed),
        best,
        warm_up,
        node_rss_mib_max: fleet.usage()?.rss_mib_max,
        generator_busy_max,
        retransmitted: rounded(repeats / requests),
        spends_checked: generator.samples().count(),
        offered,
    })
}

/// Waits out the warm-up, and then until most of the `nodes` have met.
fn await_meetings(meter: &Meter, nodes: usize) {
    let (start, saved) = (Instant::now(), || meter.saved.load(Ordering::Relaxed));
    let goal = saved() + (nodes * nodes / PAIRS_PER_WARMING_SPEND) as u64;
    std::thread::sleep(WARM_UP);
    while saved() < goal && start.elapsed() < LONGEST_WARM_UP {
        std::thread::sleep(WARM_UP / 10);
    }
}
