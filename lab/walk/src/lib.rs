//! Times the ordinary check, the walk to genesis and the audit on real node processes.

mod graph;

use std::{
    path::Path,
    sync::{
        Arc,
        atomic::{AtomicI64, Ordering},
    },
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, anyhow};
use serde::Serialize;
use thistle_audit::{Progress, Walker};
use thistle_fleet::{Fleet, Percentiles, Plan, Side};
use thistle_money::{Coin, Source};
use thistle_store::DiskStore;

use graph::{COIN, Owner, Sample};

/// Threads that make the history for the audit, and the chains that each keeps going.
const WRITERS: usize = 6;
const CHAINS_PER_WRITER: usize = 64;

/// Time the walk to genesis and the audit.
#[derive(clap::Args)]
pub struct Args {
    /// Node processes.
    #[arg(long, default_value_t = 25)]
    nodes: usize,
    /// Transactions in the chain that is walked.
    #[arg(long, default_value_t = 10_000, value_parser = clap::value_parser!(u32).range(1..))]
    depth: u32,
    /// Further spends for the audit to check.
    #[arg(long, default_value_t = 200_000)]
    spends: u32,
    /// The distant reader's round trip to every node.
    #[arg(long, default_value_t = 80)]
    rtt_ms: u32,
    /// Write the chain without shortcuts, to show what they save.
    #[arg(long)]
    no_shortcuts: bool,
    /// Then print the path of a network file for `thistle audit`, and wait for a line of input.
    #[arg(long)]
    linger: bool,
}

/// What `walk` prints.
#[derive(Serialize)]
pub struct Report {
    /// Walks and audits that did not find this honest network sound.
    violations: usize,
    cold_checks: Vec<ColdCheck>,
    runs: Vec<Run>,
}

/// Recipients with no caches check the settles of coins at one depth.
#[derive(Serialize)]
struct ColdCheck {
    depth: u32,
    ms: Percentiles,
    /// The median, lookups included.
    requests: u64,
}

#[derive(Serialize)]
struct Run {
    name: &'static str,
    rtt_ms: u32,
    is_sound: bool,
    seconds: f64,
    spends_per_s: u64,
    #[serde(flatten)]
    progress: Progress,
}

/// Runs the benchmark.
pub fn run(args: Args) -> Result<Report> {
    let owner = Owner::new();
    let outputs = (0..=(WRITERS * CHAINS_PER_WRITER) as u32)
        .map(|index| owner.view().own_output(Source::Genesis, index, COIN));
    let fleet = Fleet::start(Plan::new(args.nodes, outputs.collect()))?;
    fleet.stop_on_signal()?;
    let mut coins = owner.genesis_coins(fleet.genesis());
    let folder = tempfile::tempdir()?;
    let time = |name, cache: &str, rtt_ms, coin: Option<&Coin>| {
        time(&fleet, name, &folder.path().join(cache), rtt_ms, coin)
    };

    let (mut driver, mut host) = fleet.connect(Side::Main)?;
    let (client, first, builder) = (host.client(), coins.remove(0), owner.clone());
    let chain = async move { builder.chain(&client, first, args.depth, !args.no_shortcuts).await };
    let (tip, samples) = driver.block_on(&mut host, chain)??;
    let mut runs = vec![
        time("cold walk", "near", 0, Some(&tip))?,
        time("cold walk", "far", args.rtt_ms, Some(&tip))?,
        time("cached walk", "far", args.rtt_ms, Some(&tip))?,
    ];
    let cold_checks = cold_checks(&fleet, &owner, &samples)?;

    let spends_left = Arc::new(AtomicI64::new(args.spends.into()));
    thread::scope(|scope| {
        let write = |coins: &[Coin]| {
            let (mut driver, mut host) = fleet.connect(Side::Main)?;
            let mixing = owner.clone().mix(host.client(), coins.to_vec(), Arc::clone(&spends_left));
            driver.block_on(&mut host, mixing)?
        };
        let writers: Vec<_> = coins
            .chunks(CHAINS_PER_WRITER)
            .map(|coins| scope.spawn(move || write(coins)))
            .collect();
        let is_half_done = |_: &Fleet| {
            spends_left.load(Ordering::Relaxed) <= i64::from(args.spends / 2)
                || writers.iter().any(|writer| writer.is_finished())
        };
        fleet.wait_until(Duration::MAX, "half the spends are written", is_half_done)?;
        runs.push(time("cold audit under load", "loaded", 0, None)?);
        writers
            .into_iter()
            .try_for_each(|writer| writer.join().map_err(|_| anyhow!("a writer panicked"))?)
    })?;
    runs.push(time("cold audit", "audit-near", 0, None)?);
    runs.push(time("cached audit", "audit-near", 0, None)?);
    runs.push(time("cold audit", "audit-far", args.rtt_ms, None)?);

    if args.linger {
        std::fs::write(folder.path().join("genesis.bin"), fleet.genesis().to_bytes())?;
        std::fs::write(folder.path().join("network.toml"), fleet.network().to_toml())?;
        eprintln!("ready: {}", folder.path().join("network.toml").display());
        std::io::stdin().read_line(&mut String::new())?;
    }
    fleet.stop();
    Ok(Report { violations: runs.iter().filter(|run| !run.is_sound).count(), cold_checks, runs })
}

/// Walks from `coin`, or else audits, as a new process would that has only the cache in `cache`.
fn time(
    fleet: &Fleet,
    name: &'static str,
    cache: &Path,
    rtt_ms: u32,
    coin: Option<&Coin>,
) -> Result<Run> {
    let start = Instant::now();
    let (mut driver, mut host) = fleet.connect(Side::Main)?;
    if rtt_ms > 0 {
        let delay = Duration::from_millis(rtt_ms.into());
        driver.set_link(Box::new(move |_| Some(delay)), delay);
    }
    let walker =
        Walker::new(host.client(), Box::new(DiskStore::open(cache)?), fleet.genesis().clone())?;
    let input = coin.map(|coin| coin.input);
    let (is_sound, progress) = driver.block_on(&mut host, async move {
        match input {
            Some(input) => {
                walker.verify(&[input]).await.map(|found| (found.is_sound(), found.this_run))
            }
            None => walker.audit().await.map(|found| (found.is_sound(), found.this_run)),
        }
    })??;
    let seconds = start.elapsed().as_millis() as f64 / 1000.0;
    eprintln!("{name} at {rtt_ms} ms: {seconds} s, {progress:?}");
    Ok(Run {
        name,
        rtt_ms,
        is_sound,
        seconds,
        spends_per_s: (progress.spends_read as f64 / seconds) as u64,
        progress,
    })
}

/// The depths take turns, so that a change in the machine's load touches all alike.
fn cold_checks(fleet: &Fleet, owner: &Owner, samples: &[Sample]) -> Result<Vec<ColdCheck>> {
    let mut results = vec![(Vec::new(), Vec::new()); samples.len()];
    for round in 0..graph::SAMPLE_COINS {
        for (sample, (times, requests)) in samples.iter().zip(&mut results) {
            let (mut driver, mut host) = fleet.connect(Side::Main)?;
            let (client, spend) =
                (host.client(), owner.spend(fleet.network().id(), &sample.coins[round])?);
            let start = Instant::now();
            driver.block_on(&mut host, async move { client.settle_parents(&spend).await })??;
            times.push(start.elapsed());
            requests.push(host.stats().requests - host.stats().retransmissions);
        }
    }
    let summarise = |(sample, (times, mut requests)): (&Sample, (Vec<Duration>, Vec<u64>))| {
        requests.sort_unstable();
        Ok(ColdCheck {
            depth: sample.depth,
            ms: Percentiles::of(times).context("no samples")?,
            requests: requests[requests.len() / 2],
        })
    };
    samples.iter().zip(results).map(summarise).collect()
}
