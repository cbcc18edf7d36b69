//! A machine with many nodes is lost under load, and returns, while all links are narrow.

use std::collections::BTreeMap;
use std::num::NonZeroUsize;
use std::time::Duration;

use anyhow::{Result, ensure};
use rand::seq::SliceRandom;
use serde::Serialize;

use super::link::{Links, Machines, Tally};
use super::town::Order;
use super::{DELAY, Run, Waits, verdict};

/// Long enough for every wallet to go online.
const WARM_UP: Duration = Duration::from_secs(40);
/// The links' queues are worked out this often.
const STEP: Duration = DELAY;
const STEPS_PER_LINE: u32 = 50;
/// Payments run for this long before the loss.
const BEFORE: Duration = Duration::from_secs(10);
/// 3,000 payments a second on 40,000 nodes.
const PAYMENTS_PER_NODE_S: f64 = 0.075;
/// A choked link carries this many times less.
const CHOKE: f64 = 10.0;

/// Loses one machine of a simulated fleet, under load and on narrow links.
#[derive(Clone, Debug, clap::Args)]
pub struct Args {
    /// The size of the fleet.
    #[arg(long, value_parser = clap::value_parser!(u32).range(16..=1_000_000))]
    pub nodes: u32,
    /// How many machines they share. One is lost.
    #[arg(long, default_value_t = 80, value_parser = clap::value_parser!(u32).range(8..=1000))]
    pub machines: u32,
    /// Its nodes restart after this long.
    #[arg(long, default_value_t = 80, value_parser = clap::value_parser!(u32).range(..=3600))]
    pub absent_s: u32,
    /// Payments go on for this long after that.
    #[arg(long, default_value_t = 40, value_parser = clap::value_parser!(u32).range(..=3600))]
    pub after_s: u32,
    /// What a machine's link carries each second and each way, for each of its nodes.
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
    /// Sent in the busiest two seconds.
    pub peak_datagrams_per_node_s: f64,
    /// The last time, counted from the loss, at which a link dropped anything.
    pub last_drop_s: Option<u64>,
    /// From an order to pay until its recipient shows the money.
    pub final_ms: Waits,
    /// The same for the payments of each ten seconds. The second ten start with the loss.
    pub p99_ms_by_10_s: Vec<Option<u64>>,
}

/// The datagrams of each two seconds go to standard error, for one node and one second.
pub fn run(args: Args) -> Result<Report> {
    ensure!(args.machines <= args.nodes, "there cannot be more --machines than --nodes");
    let mut run = Run::found(args.nodes, args.seed, args.threads, 0)?;
    run.run_for(WARM_UP, "warm-up");
    let [absent, after, choke] =
        [args.absent_s, args.after_s, args.choke_s].map(|it| Duration::from_secs(it.into()));
    let (start, length) = (run.country.now(), BEFORE + absent + after);
    let (lost_at, nodes) = (start + BEFORE, f64::from(args.nodes));
    run.order_payments((PAYMENTS_PER_NODE_S * nodes * length.as_secs_f64()) as u32, length);
    let mut links = deal(&mut run, args.machines as usize, lost_at, absent);

    let capacity = f64::from(args.datagrams) * nodes / f64::from(args.machines);
    let (mut totals, mut peak, mut last_drop_s) = (BTreeMap::new(), 0f64, None);
    while run.country.now() < start + length {
        let is_choked = (lost_at..lost_at + choke).contains(&run.country.now());
        for _ in 0..STEPS_PER_LINE {
            run.country.run_for(STEP);
            links.settle(&mut run.country, STEP, capacity / if is_choked { CHOKE } else { 1.0 });
        }
        let Tally { by_kind, lost } = std::mem::take(&mut links.tally);
        let rate = |count: u64| count as f64 / nodes / (STEP * STEPS_PER_LINE).as_secs_f64();
        let (all, now, full) = (rate(by_kind.values().sum()), run.country.now(), links.full());
        let kinds = by_kind.iter().filter(|(_, count)| rate(**count) >= 0.5);
        let kinds: String = kinds.map(|(kind, n)| format!(" {kind} {:.0}", rate(*n))).collect();
        let since = now.as_secs_f64() - lost_at.as_secs_f64();
        let paid: usize = run.country.each(|_, it| it.diary.borrow().arrivals.len()).iter().sum();
        let (lost_rate, open) =
            (rate(lost), run.payments.iter().filter(|it| it.0 < now).count() - paid);
        eprintln!(
            "{since:>4.0} s: {open} unpaid, {full} full, {lost_rate:.0} lost of {all:.0}:{kinds}"
        );
        peak = all.max(peak);
        last_drop_s = (lost > 0).then_some(since as u64).or(last_drop_s);
        for (kind, count) in by_kind.into_iter().filter(|_| now > lost_at) {
            *totals.entry(kind).or_default() += count as f64 / nodes;
        }
    }
    totals.values_mut().for_each(|count: &mut f64| *count = count.round());

    // The check reads everything at once, which is no part of the load.
    links.remove(&mut run.country);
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

/// Deals the nodes to `count` machines a run of positions at a time, so that few groups have two
/// members on one. Plans the loss of the first machine, but spares the seeds.
fn deal(run: &mut Run, count: usize, lost_at: Duration, absence: Duration) -> Links {
    let roster = verdict::some_roster(run);
    let mut keys = Vec::from_iter(roster.live().iter().map(|seat| seat.key));
    keys.chunks_mut(count).for_each(|round| round.shuffle(&mut run.random));
    let machines = Machines::new(keys.into_iter().zip((0..count).cycle()).collect());
    let homes = machines.clone();
    run.country.each(move |world, town| {
        // Jitter would part the messages of one datagram, and so their answers.
        let even =
            thistle_world::Links { delay: DELAY, jitter: Duration::ZERO, ..Default::default() };
        world.set_links(even);
        for (id, peer) in world.nodes().into_iter().map(|id| (id, world.peer(id))) {
            if homes[&peer.key] == 0 && !world.network().seeds.contains(&peer) {
                town.plan(lost_at, Order::Lose(id, absence));
            }
        }
    });
    Links::lay(&mut run.country, machines, count)
}
