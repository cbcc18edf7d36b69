//! Many nodes are lost at once under load, and return, while all links are narrow.

use std::collections::BTreeMap;
use std::num::NonZeroUsize;
use std::time::Duration;

use anyhow::{Result, ensure};
use serde::Serialize;
use thistle_world::Links;

use super::town::Order;
use super::{DELAY, Run, Waits, link, verdict};

/// Long enough for every wallet to go online.
const WARM_UP: Duration = Duration::from_secs(40);
/// Datagrams are counted in steps of this length.
const STEP: Duration = Duration::from_secs(2);
/// Payments run for this long before the loss.
const BEFORE: Duration = Duration::from_secs(10);
/// 3,000 payments a second on 40,000 nodes.
const PAYMENTS_PER_NODE_S: f64 = 0.075;
/// With fewer than this many nodes for each lost one, groups would lose more than two.
const LEAST_SPACING: u32 = 6;
/// A choked link carries this many times less.
const CHOKE: u32 = 10;

/// Loses many nodes of a simulated fleet at once, under load and on narrow links.
#[derive(Clone, Debug, clap::Args)]
pub struct Args {
    /// The size of the fleet.
    #[arg(long, value_parser = clap::value_parser!(u32).range(16..=1_000_000))]
    pub nodes: u32,
    /// About how many nodes are lost, evenly spaced. At most a sixth of the fleet.
    #[arg(long, default_value_t = 500)]
    pub lose: u32,
    /// They restart after this long.
    #[arg(long, default_value_t = 80, value_parser = clap::value_parser!(u32).range(..=3600))]
    pub absent_s: u32,
    /// Payments go on for this long after that.
    #[arg(long, default_value_t = 40, value_parser = clap::value_parser!(u32).range(..=3600))]
    pub after_s: u32,
    /// What the links carry each second for each node, its share of the wallets' traffic included.
    #[arg(long, default_value_t = 95, value_parser = clap::value_parser!(u32).range(1..))]
    pub datagrams: u32,
    /// For this long from the loss on, the links carry a tenth of that.
    #[arg(long, default_value_t = 0, value_parser = clap::value_parser!(u32).range(..=3600))]
    pub choke_s: u32,
    /// Decides everything that is left to chance.
    #[arg(long, default_value_t = 0)]
    pub seed: u64,
    /// The default is one for each core. Only the real time depends on it.
    #[arg(long)]
    pub threads: Option<NonZeroUsize>,
}

/// What the outage cost.
#[derive(Debug, Serialize)]
pub struct Report {
    /// Breaches of the history checker's rules, and what had not recovered at the end.
    pub violations: u64,
    /// The first few.
    pub examples: Vec<String>,
    /// Each node's datagrams from the loss on, by the kind of their first message.
    pub datagrams_per_node: BTreeMap<&'static str, f64>,
    /// Offered to the links in the busiest two seconds.
    pub peak_datagrams_per_node_s: f64,
    /// The last time, counted from the loss, at which a link dropped anything.
    pub last_drop_s: Option<u64>,
    /// From an order to pay until its recipient shows the money.
    pub final_ms: Waits,
    /// The same for the payments of each ten seconds. The second ten start with the loss.
    pub p99_ms_by_10_s: Vec<Option<u64>>,
}

/// Each step's datagrams for one node and second go to standard error.
pub fn run(args: Args) -> Result<Report> {
    let spacing = args.nodes.checked_div(args.lose).unwrap_or(u32::MAX);
    ensure!(spacing >= LEAST_SPACING, "--lose can be at most a sixth of --nodes");
    let mut run = Run::found(args.nodes, args.seed, args.threads, 0)?;
    run.run_for(WARM_UP, "warm-up");
    let [absent, after, choke] =
        [args.absent_s, args.after_s, args.choke_s].map(|it| Duration::from_secs(it.into()));
    let (start, length, nodes) =
        (run.country.now(), BEFORE + absent + after, f64::from(args.nodes));
    let lost_at = start + BEFORE;
    run.order_payments((PAYMENTS_PER_NODE_S * nodes * length.as_secs_f64()) as u32, length);
    run.country.each(move |world, town| {
        // Jitter would part the messages of one datagram, and so their answers.
        world.set_links(Links { delay: DELAY, jitter: Duration::ZERO, ..Links::default() });
        town.link = link::narrow(world, town.client);
        let mut victims = world.nodes();
        victims.retain(|id| !world.network().seeds.contains(&world.peer(*id)));
        let roster = world.honest_nodes().next().expect("the nodes have started").1.roster();
        victims.sort_by_key(|id| roster.get(&world.peer(*id).key).map(|seat| seat.position));
        let spacing = spacing as usize;
        for id in victims.into_iter().skip(spacing / 2).step_by(spacing) {
            town.plan(lost_at, Order::Lose(id, absent));
        }
    });

    let (mut totals, mut peak, mut last_drop_s) = (BTreeMap::new(), 0f64, None);
    while run.country.now() < start + length {
        let is_choked = (lost_at..lost_at + choke).contains(&run.country.now());
        let time = Duration::from_secs(1) * if is_choked { CHOKE } else { 1 } / args.datagrams;
        let (offered, lost) = step(&mut run, time);
        let rate = |count: u64| count as f64 / nodes / STEP.as_secs_f64();
        let (all, now) = (rate(offered.values().sum()), run.country.now());
        let kinds = offered.iter().filter(|(_, count)| rate(**count) >= 0.5);
        let kinds: String = kinds.map(|(kind, n)| format!(" {kind} {:.0}", rate(*n))).collect();
        let since = now.as_secs_f64() - lost_at.as_secs_f64();
        eprintln!("{since:>5.0} s: {all:>4.0} offered, {:>4.0} lost:{kinds}", rate(lost));
        peak = all.max(peak);
        last_drop_s = (lost > 0).then_some(since as u64).or(last_drop_s);
        for (kind, count) in offered.into_iter().filter(|_| now > lost_at) {
            *totals.entry(kind).or_default() += count as f64 / nodes;
        }
    }
    totals.values_mut().for_each(|count: &mut f64| *count = count.round());

    // The check reads everything at once, which is no part of the load.
    step(&mut run, Duration::ZERO);
    let outcome = verdict::reach(&mut run);
    let mut slices = vec![Vec::new(); length.as_secs().div_ceil(10) as usize];
    for ((due, ..), wait) in run.payments.iter().zip(&outcome.waits) {
        slices[(*due - start).as_secs() as usize / 10].push(*wait);
    }
    Ok(Report {
        violations: outcome.violations,
        examples: outcome.examples,
        datagrams_per_node: totals,
        peak_datagrams_per_node_s: peak.round(),
        last_drop_s,
        final_ms: Waits::of(&outcome.waits),
        p99_ms_by_10_s: slices.iter().map(|waits| Waits::of(waits).p99).collect(),
    })
}

/// Runs while each node may send one datagram in `time`. Returns what was offered, and lost.
fn step(run: &mut Run, time: Duration) -> (BTreeMap<&'static str, u64>, u64) {
    run.country.each(move |world, town| {
        town.link.borrow_mut().datagram_time = time / world.nodes().len() as u32;
    });
    run.country.run_for(STEP);
    let counts = run.country.each(|_, town| {
        let link = &mut *town.link.borrow_mut();
        (std::mem::take(&mut link.offered), std::mem::take(&mut link.lost))
    });
    let mut offered = BTreeMap::new();
    for (kind, count) in counts.iter().flat_map(|(offered, _)| offered) {
        *offered.entry(*kind).or_default() += count;
    }
    (offered, counts.iter().map(|(_, lost)| lost).sum())
}
