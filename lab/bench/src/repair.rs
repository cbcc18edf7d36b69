//! Fills the nodes, destroys one under load, and times the return to full replication.

use std::collections::BTreeMap;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use clap::value_parser;
use futures_util::future::join_all;
use serde::Serialize;
use thistle_crypto::PublicKey;
use thistle_fleet::{Fleet, Holding, Plan, Side};
use thistle_history::{FaultKind, REPAIR_LIMIT_US};
use thistle_money::OneTimeKey;

use crate::generator::{Generator, Pace};
use crate::window::{Window, rounded};
use crate::{Coin, Figures, backfill};

/// Seconds of load that may be in flight before any is shed.
const BACKLOG_S: usize = 4;
const WARM_UP: Duration = Duration::from_secs(1);
const CALM: Duration = Duration::from_secs(30);
/// What IPv4 and UDP add to a datagram.
const HEADER_BYTES: u64 = 28;
const STEP: Duration = Duration::from_secs(10);
const LIMIT: Duration = Duration::from_micros(REPAIR_LIMIT_US);

/// Records that are polled until they are repaired. Polling all would slow the repair down.
const SAMPLE_RECORDS: usize = 32;

/// The most old spends whose copies are checked. Their addresses are random, so a gap shows.
const CHECKED_SPENDS: u64 = 100_000;

/// Sets of records that are asked about at once, in the pass over all of them.
const PARALLEL_SETS: usize = 4;

/// The arguments of `repair`.
#[derive(clap::Args)]
pub struct Args {
    /// Records on the average node. Each takes about 350 bytes in the temporary folder.
    #[arg(long, value_parser = value_parser!(u64).range(1..=100_000_000))]
    records: u64,
    /// Node processes.
    #[arg(long, default_value_t = 10)]
    nodes: usize,
    /// Spends a second while the repair runs.
    #[arg(long, default_value_t = 500, value_parser = value_parser!(u32).range(1..=100_000))]
    rate: u32,
    /// Milliseconds added to every round trip.
    #[arg(long, default_value_t = 0)]
    rtt_ms: u16,
    /// Load threads, each a client with its own socket [default: a quarter of the cores].
    #[arg(long)]
    threads: Option<usize>,
}

/// What `repair` prints. Times run from the moment at which the node was destroyed.
#[derive(Debug, Serialize)]
pub struct Report {
    /// Spends that failed or did not read back, nodes that crashed, and a repair that was too slow.
    pub violations: u64,
    /// The records of the destroyed node, which was the fullest.
    pub records_lost: u64,
    /// How many of them were asked about afterwards.
    pub records_checked: usize,
    /// Until its neighbours had evicted it.
    pub evicted_s: Option<f64>,
    /// Until every member held a few of those records.
    pub sample_repaired_s: Option<f64>,
    /// Until every member, asked singly, had shown all that were checked. The asking is included.
    pub repair_s_max: Option<f64>,
    /// The load until the sample was repaired.
    #[serde(flatten)]
    pub during: Figures,
    /// Its 99th percentile of `saved_ms` in each 10 s.
    pub saved_p99_ms_by_10_s: Vec<f64>,
    /// The same load just before.
    pub calm: Figures,
    /// The fullest store's size after filling, over its records.
    pub disk_bytes_per_record: f64,
    /// All that the nodes sent until the sample was repaired, over the records lost. That includes
    /// the load's traffic, so it is the repair's own cost only at a low `--rate`.
    pub wire_bytes_per_record: f64,
    /// From starting all the filled nodes until all were sealed.
    pub restart_s: f64,
    /// The largest resident size of any node.
    pub node_rss_mib_max: f64,
}

/// Runs the benchmark.
pub fn run(args: &Args) -> Result<Report> {
    let mut plan = Plan::new(args.nodes, Coin::genesis_outputs(args.rate as usize * BACKLOG_S));
    let group = plan.quorum.size();
    ensure!(
        args.nodes > group,
        "--nodes must be more than {group}, or nothing could take the lost node's place"
    );
    plan.round_trip = Duration::from_millis(args.rtt_ms.into());
    let mut stores = Vec::new();
    let fleet = Fleet::start_with(plan, |_, nodes| {
        stores.extend(nodes.iter().map(|node| (node.peer().key, node.store_path())));
        Ok(())
    })?;
    let mut generator = Generator::start(&fleet, args.threads)?;
    let spends = (args.records * args.nodes as u64).div_ceil(group as u64);
    eprintln!("Filling the stores with {spends} spends");
    let keys = backfill::fill(&fleet, &stores, spends, CHECKED_SPENDS)?;
    let restarted_at = Instant::now();
    fleet.strike(FaultKind::Restart, &Vec::from_iter(stores.iter().map(|(node, _)| *node)))?;
    fleet.wait_until(LIMIT, "the filled nodes are sealed", Fleet::is_settled)?;
    let restart_s = rounded(restarted_at.elapsed().as_secs_f64());
    let disk_bytes = fleet.usage()?.disk_mib_max * f64::from(1 << 20);

    let (victim, lost) = fullest_node(&fleet, &keys).context("no node holds a record")?;
    let (records_checked, records_lost) =
        (lost.len(), spends * lost.len() as u64 / keys.len() as u64);
    eprintln!("Destroying a node with {records_lost} records, after {CALM:?} of calm");
    let (calm, during, sent, times) =
        generator.drive(Pace::Open { spends_per_s: args.rate.into() }, |meter| {
            let calm = Window::steady(&fleet, meter, WARM_UP, CALM)?;
            let (before, start) = (fleet.usage()?, Instant::now());
            let since = |is_done: bool| is_done.then(|| rounded(start.elapsed().as_secs_f64()));
            let (during, (evicted_s, sample_s)) = Window::around(&fleet, meter, || {
                fleet.strike(FaultKind::Leave, &[victim])?;
                let is_evicted = |fleet: &Fleet| {
                    fleet.roster().get(&victim).is_none_or(|seat| !seat.stage.is_live())
                };
                let evicted_s =
                    since(fleet.wait_until(LIMIT, "the node is evicted", is_evicted).is_ok());
                let sample =
                    lost.iter().step_by(lost.len().div_ceil(SAMPLE_RECORDS)).copied().collect();
                Ok((evicted_s, since(is_replicated(&fleet, sample, start)?)))
            })?;
            let sent = fleet.usage()?.since(&before).sent.totals;
            let all_s = since(is_replicated(&fleet, lost, start)?);
            Ok((calm, during, sent, [evicted_s, sample_s, all_s]))
        })?;

    let [evicted_s, sample_repaired_s, repair_s_max] = times;
    // The load's own spends, many of which were written while their group was a member short.
    let all = generator
        .samples()
        .filter(|sample| sample.saved_at >= calm.start())
        .map(|sample| sample.key)
        .collect();
    if repair_s_max.is_none() || !is_replicated(&fleet, all, Instant::now())? {
        generator.meter.violation(format_args!("full replication was not back within {LIMIT:?}"));
    }
    generator.check()?;
    Ok(Report {
        violations: generator.meter.violations.load(Ordering::Relaxed),
        records_lost,
        records_checked,
        evicted_s,
        sample_repaired_s,
        repair_s_max,
        during: during.figures(&generator),
        saved_p99_ms_by_10_s: during.saved_p99_ms_by(STEP, &generator),
        disk_bytes_per_record: rounded(disk_bytes / records_lost as f64),
        wire_bytes_per_record: rounded(
            (sent.bytes + sent.datagrams * HEADER_BYTES) as f64 / records_lost as f64,
        ),
        restart_s,
        calm: calm.figures(&generator),
        node_rss_mib_max: fleet.usage()?.rss_mib_max,
    })
}

/// The node that holds the most of `keys`, and those.
fn fullest_node(fleet: &Fleet, keys: &[OneTimeKey]) -> Option<(PublicKey, Vec<OneTimeKey>)> {
    let roster = fleet.roster();
    let mut held = BTreeMap::<PublicKey, Vec<OneTimeKey>>::new();
    for key in keys {
        backfill::holders(&roster, key)
            .into_iter()
            .for_each(|node| held.entry(node).or_default().push(*key));
    }
    held.into_iter().max_by_key(|(_, keys)| keys.len())
}

/// Whether every member of each key's group holds it saved, within the promised time from `start`.
fn is_replicated(fleet: &Fleet, keys: Vec<OneTimeKey>, start: Instant) -> Result<bool> {
    let (mut driver, mut host) = fleet.connect(Side::Main)?;
    let (fleet, client, limit) =
        (fleet.clone(), host.client(), LIMIT.saturating_sub(start.elapsed()));
    let ask = async move {
        let sets = keys.chunks(keys.len().div_ceil(PARALLEL_SETS).max(1));
        join_all(sets.map(|set| fleet.await_copies(&client, set.to_vec(), Holding::Saved, limit)))
            .await
    };
    Ok(!driver.block_on(&mut host, ask)?.contains(&false) && start.elapsed() <= LIMIT)
}
