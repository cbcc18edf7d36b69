//! Fills the nodes, destroys some under load, and times the return to full replication.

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
use thistle_horizon::{Model, Rates};
use thistle_money::OneTimeKey;
use thistle_node::Config;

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

/// Nodes must have said for this long that they copy nothing.
const REFILLED_FOR: Duration = Duration::from_secs(3);

/// Records that are polled until they are repaired. Polling all would slow the repair down.
const SAMPLE_RECORDS: usize = 32;

/// The most old spends whose copies are checked. Their addresses are random, so a gap shows.
const CHECKED_SPENDS: u64 = 100_000;

/// Sets of records that are asked about at once, in the pass over all of them.
const PARALLEL_SETS: usize = 4;

/// The arguments of `repair`.
#[derive(clap::Args)]
pub struct Args {
    /// Records of the average node as a member. With the standbys' copies, each takes about 450
    /// bytes in the temporary folder.
    #[arg(long, value_parser = value_parser!(u64).range(1..=100_000_000))]
    records: u64,
    /// Node processes.
    #[arg(long, default_value_t = 10)]
    nodes: usize,
    /// Nodes to destroy, each as soon as the loss before is repaired. They share a group.
    #[arg(long, default_value_t = 1, value_parser = value_parser!(u8).range(1..=7))]
    losses: u8,
    /// Watch the standbys refill for at most this many seconds.
    #[arg(long, default_value_t = 600)]
    refill_s: u16,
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

/// What `repair` prints. Times run from the moment at which the first node was destroyed.
#[derive(Debug, Serialize)]
pub struct Report {
    /// Spends that failed or did not read back, nodes that crashed, and a repair that was too slow.
    pub violations: u64,
    /// The records of which the first destroyed node, the fullest, was a member.
    pub records_lost: u64,
    /// How many of them were asked about afterwards.
    pub records_checked: usize,
    /// Until its neighbours had evicted it.
    pub evicted_s: Option<f64>,
    /// Until every member held a few of those records.
    pub sample_repaired_s: Option<f64>,
    /// Until every member, asked singly, had shown all that were checked. The asking is included.
    pub repair_s_max: Option<f64>,
    /// Each loss, the first included.
    pub losses: Vec<Loss>,
    /// The load until the last loss's sample was repaired.
    #[serde(flatten)]
    pub during: Figures,
    /// Its 99th percentile of `saved_ms` in each 10 s.
    pub saved_p99_ms_by_10_s: Vec<f64>,
    /// Until every node had finished copying and comparing, so that the cells had standbys again.
    pub refilled_s: Option<f64>,
    /// The same in the model of `horizon`.
    pub refilled_s_predicted: f64,
    /// The load meanwhile, after the records had been checked.
    pub refill: Figures,
    /// Its 99th percentile of `saved_ms` in each 10 s.
    pub refill_p99_ms_by_10_s: Vec<f64>,
    /// The same load just before.
    pub calm: Figures,
    /// The fullest store's size after filling, over its records.
    pub disk_bytes_per_record: f64,
    /// All that the nodes sent until they had refilled, over the records copied. That includes
    /// the load's traffic, so it is the repair's own cost only at a low `--rate`.
    pub wire_bytes_per_record: Option<f64>,
    /// From starting all the filled nodes until all were sealed.
    pub restart_s: f64,
    /// The largest resident size of any node.
    pub node_rss_mib_max: f64,
}

/// One of the losses. Times run from it.
#[derive(Debug, Serialize)]
pub struct Loss {
    /// Until the node was evicted.
    pub evicted_s: Option<f64>,
    /// Until every member held a few of its records.
    pub repaired_s: Option<f64>,
    /// The same in the model of `horizon`, given the time of the eviction.
    pub repaired_s_predicted: f64,
}

/// Runs the benchmark.
pub fn run(args: &Args) -> Result<Report> {
    let mut plan = Plan::new(args.nodes, Coin::genesis_outputs(args.rate as usize * BACKLOG_S));
    let group = plan.quorum.size();
    ensure!(
        args.nodes >= group + usize::from(args.losses),
        "--nodes must be {group} more than --losses, or nothing could take a lost node's place"
    );
    plan.round_trip = Duration::from_millis(args.rtt_ms.into());
    let mut stores = Vec::new();
    let fleet = Fleet::start_with(plan, |_, nodes| {
        stores.extend(nodes.iter().map(|node| (node.peer().key, node.store_path())));
        Ok(())
    })?;
    let mut generator = Generator::start(&fleet, args.threads)?;
    let spends = (args.records * args.nodes as u64).div_ceil(group as u64);
    // What is planted is in no log, so it must come after the nodes' first comparisons.
    await_refill(&fleet, u16::MAX)?;
    eprintln!("Filling the stores with {spends} spends");
    let keys = backfill::fill(&fleet, &stores, spends, CHECKED_SPENDS)?;
    let restarted_at = Instant::now();
    fleet.strike(FaultKind::Restart, &Vec::from_iter(stores.iter().map(|(node, _)| *node)))?;
    fleet.wait_until(LIMIT, "the filled nodes are sealed", Fleet::is_settled)?;
    let restart_s = rounded(restarted_at.elapsed().as_secs_f64());
    let disk_bytes = fleet.usage()?.disk_mib_max * f64::from(1 << 20);

    let standbys = Config::default().standbys;
    let count_of = |keys: &[OneTimeKey]| spends * keys.len() as u64 / spends.min(CHECKED_SPENDS);
    let fullest = |standbys| {
        let held = keys_by_node(&fleet, &keys, standbys).into_iter();
        held.max_by_key(|(_, keys)| keys.len()).context("no node holds a record")
    };
    let ((first, lost), most_records) = (fullest(0)?, count_of(&fullest(standbys)?.1));
    let (records_checked, records_lost) = (lost.len(), count_of(&lost));
    let others = backfill::holders(&fleet.roster(), &lost[0], 0).into_iter();
    let victims = [first].into_iter().chain(others.filter(|node| *node != first));
    let item_bytes = backfill::item_bytes(fleet.network().id())? as f64;
    let positions = fleet.roster().live().iter().map(|seat| seat.position).collect();
    let rates = Rates::new(spends as f64 * item_bytes, f64::INFINITY);
    let mut forecast =
        Forecast { model: Model::new(fleet.roster().quorum(), positions, rates), now_s: 0.0 };

    eprintln!("Destroying a node with {records_lost} records, after {CALM:?} of calm");
    let (calm, during, refill, sent, losses, (repair_s_max, refilled_s)) =
        generator.drive(Pace::Open { spends_per_s: args.rate.into() }, |meter| {
            let calm = Window::steady(&fleet, meter, WARM_UP, CALM)?;
            let (before, start) = (fleet.usage()?, Instant::now());
            let (during, losses) = Window::around(&fleet, meter, || {
                let victims = victims.take(args.losses.into());
                victims
                    .map(|victim| lose(&fleet, victim, &keys, &mut forecast))
                    .collect::<Result<Vec<_>>>()
            })?;
            let all_s = since(start, is_replicated(&fleet, lost, start)?);
            let (refill, refilled_at) =
                Window::around(&fleet, meter, || await_refill(&fleet, args.refill_s))?;
            let sent = fleet.usage()?.since(&before).sent.totals;
            Ok((
                calm,
                during,
                refill,
                sent,
                losses,
                (all_s, refilled_at.map(|at| rounded((at - start).as_secs_f64()))),
            ))
        })?;
    forecast.run_until(Model::is_refilled);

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
        evicted_s: losses[0].evicted_s,
        sample_repaired_s: losses[0].repaired_s,
        losses,
        refilled_s,
        refilled_s_predicted: rounded(forecast.now_s),
        refill: refill.figures(&generator),
        refill_p99_ms_by_10_s: refill.saved_p99_ms_by(STEP, &generator),
        repair_s_max,
        during: during.figures(&generator),
        saved_p99_ms_by_10_s: during.saved_p99_ms_by(STEP, &generator),
        disk_bytes_per_record: rounded(disk_bytes / most_records as f64),
        wire_bytes_per_record: refilled_s.map(|_| {
            let bytes = sent.bytes + sent.datagrams * HEADER_BYTES;
            rounded(bytes as f64 * item_bytes / forecast.model.copied_bytes)
        }),
        restart_s,
        calm: calm.figures(&generator),
        node_rss_mib_max: fleet.usage()?.rss_mib_max,
    })
}

fn since(start: Instant, is_done: bool) -> Option<f64> {
    is_done.then(|| rounded(start.elapsed().as_secs_f64()))
}

/// The model, which is told of the evictions and of nothing else.
struct Forecast {
    model: Model,
    now_s: f64,
}

impl Forecast {
    const STEP_S: f64 = 0.1;

    fn run_for(&mut self, seconds: f64) {
        self.model.run_for(seconds);
        self.now_s += seconds;
    }

    fn run_until(&mut self, is_done: impl Fn(&Model) -> bool) {
        while !is_done(&self.model) {
            self.run_for(Self::STEP_S);
        }
    }
}

/// Destroys `victim`, and waits until a few of its `keys` are repaired.
fn lose(
    fleet: &Fleet,
    victim: PublicKey,
    keys: &[OneTimeKey],
    forecast: &mut Forecast,
) -> Result<Loss> {
    let lost = keys_by_node(fleet, keys, 0).remove(&victim).context("the node holds no record")?;
    let position = fleet.roster().get(&victim).context("the node has no seat")?.position;
    let (start, start_s) = (Instant::now(), forecast.now_s);
    fleet.strike(FaultKind::Leave, &[victim])?;
    let is_evicted =
        |fleet: &Fleet| fleet.roster().get(&victim).is_none_or(|seat| !seat.stage.is_live());
    let evicted_s =
        since(start, fleet.wait_until(LIMIT, "the node is evicted", is_evicted).is_ok());
    let sample = lost.iter().step_by(lost.len().div_ceil(SAMPLE_RECORDS)).copied().collect();
    let repaired_s = since(start, is_replicated(fleet, sample, start)?);
    forecast.run_for(evicted_s.unwrap_or_default());
    let loss = forecast.model.lose(position);
    forecast.run_until(|model| model.is_repaired(&loss));
    Ok(Loss { evicted_s, repaired_s, repaired_s_predicted: rounded(forecast.now_s - start_s) })
}

/// Returns when the last node stopped copying, if that was within `limit_s`.
fn await_refill(fleet: &Fleet, limit_s: u16) -> Result<Option<Instant>> {
    let (start, limit) = (Instant::now(), Duration::from_secs(limit_s.into()));
    let mut busy_at = start;
    fleet.wait_until(Duration::MAX, "the standbys have refilled", |fleet| {
        if fleet.is_copying() {
            busy_at = Instant::now();
        }
        busy_at.elapsed() >= REFILLED_FOR || start.elapsed() >= limit
    })?;
    Ok((busy_at.elapsed() >= REFILLED_FOR).then_some(busy_at))
}

/// Which of `keys` each node holds, as a member or as one of so many standbys.
fn keys_by_node(
    fleet: &Fleet,
    keys: &[OneTimeKey],
    standbys: usize,
) -> BTreeMap<PublicKey, Vec<OneTimeKey>> {
    let roster = fleet.roster();
    let mut held = BTreeMap::<PublicKey, Vec<OneTimeKey>>::new();
    for key in keys {
        for node in backfill::holders(&roster, key, standbys) {
            held.entry(node).or_default().push(*key);
        }
    }
    held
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
