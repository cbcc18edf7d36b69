//! `thistle-lab horizon`: how long losses take to repair once history is long.
//!
//! Every departure is silent and for good. `thistle-lab repair` sets the same model beside real nodes.

mod model;

use clap::value_parser;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde::Serialize;
use thistle_overlay::{Position, Quorum};

pub use model::{Loss, Model, Rates};

/// What a node saves in a year at the peak load.
const SPENDS_A_YEAR: f64 = 33e6;
/// The bytes on the wire for a byte of items, with digests and headers, as `repair` measures it.
const WIRE_RATIO: f64 = 1.24;
const PROMISE_S: f64 = 600.0;
/// Far below the time between two changes in one neighbourhood.
const STEP_S: f64 = 5.0;
const HOUR_S: f64 = 3600.0;
/// Until the fleet has turned over twice, its standbys are fuller than they will be.
const WARM_UP_TURNOVERS: f64 = 2.0;

/// Compute how long losses take to repair, in a fleet with years of history.
#[derive(clap::Args, Debug)]
pub struct Args {
    /// The ages to tabulate, at 33 million spends a node each year.
    #[arg(long, value_delimiter = ',', default_value = "1,3,10", value_parser = value_parser!(u8).range(1..))]
    years: Vec<u8>,
    /// What a spend leaves on a node, with its share of slots and clearances.
    #[arg(long, default_value_t = 731, value_parser = value_parser!(u16).range(1..))]
    spend_bytes: u16,
    /// Each node's link.
    #[arg(long, default_value_t = 100, value_parser = value_parser!(u16).range(1..))]
    link_mbit: u16,
    /// Standbys for each cell [default: the product's].
    #[arg(long, value_parser = value_parser!(u8).range(..=8))]
    standbys: Option<u8>,
    /// Their pace, in kilobytes a second [default: the product's].
    #[arg(long, value_parser = value_parser!(u32).range(1..))]
    refill_kb: Option<u32>,
    /// How many times faster the one next in line goes [default: the product's].
    #[arg(long, value_parser = value_parser!(u8).range(1..))]
    haste: Option<u8>,
    /// Seconds from a loss to its eviction. The default is that of a loss that is not isolated.
    #[arg(long, default_value_t = 48)]
    evicted_s: u16,
    /// Percent of nodes replaced each hour.
    #[arg(long, default_value_t = 3, value_parser = value_parser!(u8).range(1..=15))]
    churn_percent: u8,
    /// Nodes. Only neighbours matter, so more change nothing.
    #[arg(long, default_value_t = 1000, value_parser = value_parser!(u16).range(100..=4000))]
    nodes: u16,
    /// Losses to time.
    #[arg(long, default_value_t = 20_000, value_parser = value_parser!(u32).range(100..=1_000_000))]
    losses: u32,
    /// Decides positions and times.
    #[arg(long, default_value_t = 0)]
    seed: u64,
}

/// What `horizon` found.
#[derive(Debug, Serialize)]
pub struct Report {
    /// Always 0, since nothing is run that could break a promise.
    pub violations: u64,
    /// One for each age.
    pub rows: Vec<Row>,
}

/// The losses at one age.
#[derive(Debug, Serialize)]
pub struct Row {
    /// The age.
    pub years: u8,
    /// The share that was repaired by the eviction, with no copying.
    pub at_once_percent: f64,
    /// The share that was repaired within 10 minutes.
    pub in_time_percent: f64,
    /// From a loss until every member holds its cells.
    pub repair_s_p99: f64,
    /// What a node copies on average, as a joiner, a member or a standby.
    pub copying_mbit: f64,
    /// The bytes on all disks, over those of the members alone.
    pub disk_ratio: f64,
}

/// Simulates each age.
pub fn run(args: &Args) -> anyhow::Result<Report> {
    Ok(Report { violations: 0, rows: args.years.iter().map(|years| row(args, *years)).collect() })
}

fn row(args: &Args, years: u8) -> Row {
    let (quorum, nodes) = (Quorum::default(), f64::from(args.nodes));
    let node_bytes = SPENDS_A_YEAR * f64::from(years) * f64::from(args.spend_bytes);
    let link_bytes_per_s = f64::from(args.link_mbit) * 1e6 / 8.0 / WIRE_RATIO;
    let mut rates = Rates::new(node_bytes * nodes / quorum.size() as f64, link_bytes_per_s);
    rates.standbys = args.standbys.map_or(rates.standbys, usize::from);
    rates.refill_bytes_per_s =
        args.refill_kb.map_or(rates.refill_bytes_per_s, |kb| 1e3 * f64::from(kb));
    rates.haste = args.haste.map_or(rates.haste, f64::from);
    let mut random = ChaCha8Rng::seed_from_u64(args.seed);
    let founders = (0..args.nodes).map(|_| Position(random.random())).collect();
    let mut model = Model::new(quorum, founders, rates);

    let turnover_s = HOUR_S * 100.0 / f64::from(args.churn_percent);
    let (mut now_s, mut open, mut times) =
        (-WARM_UP_TURNOVERS * turnover_s, Vec::new(), Vec::new());
    let mut timed = 0;
    while timed < args.losses || !open.is_empty() {
        if now_s <= 0.0 {
            model.copied_bytes = 0.0;
        }
        if random.random_bool(model.live().len() as f64 * STEP_S / turnover_s) {
            let loss = model.lose(*model.live().choose(&mut random).expect("the fleet is large"));
            if now_s > 0.0 && timed < args.losses {
                timed += 1;
                open.push((now_s, loss));
            }
        }
        if random.random_bool(nodes * STEP_S / turnover_s) {
            model.join(Position(random.random()));
        }
        let repaired = open.extract_if(.., |(_, loss)| model.is_repaired(loss));
        times.extend(repaired.map(|(since_s, _)| now_s - since_s));
        model.run_for(STEP_S);
        now_s += STEP_S;
    }

    times.sort_by(f64::total_cmp);
    let evicted_s = f64::from(args.evicted_s);
    let percent_within = |limit_s: f64| {
        100.0 * times.partition_point(|time| *time <= limit_s) as f64 / times.len() as f64
    };
    Row {
        years,
        at_once_percent: percent_within(0.0),
        in_time_percent: percent_within(PROMISE_S - evicted_s),
        repair_s_p99: evicted_s + times[times.len() * 99 / 100],
        copying_mbit: model.copied_bytes * WIRE_RATIO * 8e-6 / now_s / nodes,
        disk_ratio: model.disk_ratio(),
    }
}
