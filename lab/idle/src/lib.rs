//! What an idle node costs when the roster is large and keeps changing.
//!
//! One neighbourhood runs as real `thistle` processes, each with the whole roster. This program
//! plays the rest of the fleet: it makes their facts, and sends what they would send.

mod aging;
mod distance;
mod process;

use std::net::{Ipv4Addr, SocketAddr, UdpSocket};
use std::path::{Path, PathBuf};
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use serde::Serialize;
use thistle_crypto::{SecretKey, hash};
use thistle_daemon::{Config, Founding, NodeDirectory, control};
use thistle_membership::Wait;
use thistle_money::{Amount, GenesisTree, OneTimeKey, Output};
use thistle_overlay::{Peer, Position, Prefix, Quorum, Seat};
use thistle_protocol::{Network, Rules};

use crate::aging::Past;
use crate::distance::Distance;
use crate::process::{Process, Reading};

/// About how many real processes run: one leaf of the tree that spreads facts.
const REAL_NODES: u32 = 32;
const START_LIMIT: Duration = Duration::from_secs(120);
/// The left facts change every view, and bystanders put their hearings off for up to 12 s.
const SETTLING: Duration = Duration::from_secs(15);

/// Measure an idle node's memory, CPU and traffic with a large roster that keeps changing.
#[derive(clap::Args)]
pub struct Args {
    /// The size of the roster.
    #[arg(long, default_value_t = 40_000, value_parser = clap::value_parser!(u32).range(4_096..=1_000_000))]
    nodes: u32,
    /// How long to measure.
    #[arg(long, default_value_t = 120, value_parser = clap::value_parser!(u64).range(1..))]
    seconds: u64,
    /// The share of the fleet that is replaced each hour, in percent.
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u32).range(1..=100))]
    churn_percent: u32,
    /// How many nodes have left already. A year at 40,000 nodes and 3% an hour is 10 million.
    #[arg(long, default_value_t = 0, value_parser = clap::value_parser!(u64).range(..=100_000_000))]
    departed: u64,
    /// The `thistle` program. [default: the one beside this program]
    #[arg(long)]
    program: Option<PathBuf>,
}

/// Rates are means over the real nodes.
#[derive(Serialize)]
pub struct Report {
    /// Real nodes whose roster did not end up with every fact.
    violations: usize,
    real_nodes: usize,
    facts: u32,
    /// The left facts of their district, which each real node has on its disk.
    old_facts_on_disk: usize,
    cpu_percent_of_core: f64,
    /// UDP payload.
    received_bytes_per_s: f64,
    sent_bytes_per_s: f64,
    received_messages_per_s: f64,
    /// The resident size of the largest node at the end, and the part of it that is not files.
    node_rss_mib_max: f64,
    node_anonymous_mib_max: f64,
    /// From the start of a node that was killed until it has its roster again.
    restart_s: f64,
    /// From the start of a node with an empty disk until it has the roster with its neighbourhood's old facts, and its size then.
    bootstrap_s: f64,
    bootstrap_rss_mib: f64,
    bootstrap_old_facts: usize,
}

fn key_seed(number: u32) -> [u8; 32] {
    hash("thistle/lab/idle", &number).0
}

/// Founds a network in which only the nodes under `home` have sockets and directories of their own.
fn found(
    past: Past,
    home: Prefix,
    rest: SocketAddr,
    root: &Path,
) -> Result<(Founding, Vec<NodeDirectory>)> {
    let peer =
        |number| Peer { key: SecretKey::from_seed(&key_seed(number)).public(), address: rest };
    let mut founders = Rules::seat_founders(&(0..past.nodes as u32).map(peer).collect::<Vec<_>>());
    let (mut directories, mut reserved) = (Vec::new(), Vec::new());
    for (number, seat) in (0..).zip(&mut founders).filter(|(_, seat)| home.contains(seat.position))
    {
        // Each on a machine of its own, or all would report crowded groups.
        let socket = UdpSocket::bind((Ipv4Addr::new(127, 0, 1, 1 + reserved.len() as u8), 0))?;
        seat.address = socket.local_addr()?;
        reserved.push(socket);
        let (path, config) = (root.join(format!("{number}")), Config::new(seat.address));
        directories.push(NodeDirectory::create_with_seed(path, &config, &key_seed(number))?);
    }
    for seat in founders.iter_mut().filter(|seat| !home.contains(seat.position)) {
        seat.stage = past.member(seat.position);
    }
    let rules = Rules::new(Quorum::default(), Amount(1), &founders);
    let output = Output { key: OneTimeKey(founders[0].key), amount: Amount(1) };
    let tree = GenesisTree::new(rules.charter(), vec![output])?;
    let seeds = directories.iter().map(NodeDirectory::peer).collect();
    let founding =
        Founding { network: Network::new(tree.genesis(), rules, seeds)?, founders, tree };
    founding.install(&directories)?;
    Ok((founding, directories))
}

fn wait_until(what: &str, limit: Duration, is_done: impl Fn() -> bool) -> Result<Duration> {
    let started = Instant::now();
    while !is_done() {
        ensure!(started.elapsed() < limit, "gave up waiting for {what}");
        sleep(Duration::from_millis(20));
    }
    Ok(started.elapsed())
}

/// Runs the measurement.
pub fn run(args: &Args) -> Result<Report> {
    let beside = std::env::current_exe()?.with_file_name("thistle");
    let program = args.program.as_ref().unwrap_or(&beside);
    let (root, socket) = (tempfile::tempdir()?, UdpSocket::bind("127.0.0.1:0")?);
    let home = Prefix::of(Position(0), (args.nodes / REAL_NODES).ilog2() as u8);
    let past = Past { nodes: args.nodes.into(), departed: args.departed };
    let (founding, directories) = found(past, home, socket.local_addr()?, root.path())?;
    let far_away = Seat { address: socket.local_addr()?, ..founding.founders[0] };
    let mut left = past.resident(far_away);
    let cutoff = past.cutoff(founding.founders.iter().chain(left.iter().map(|fact| &fact.seat)));
    let old_facts_on_disk = aging::age(&directories, past, (home, cutoff), far_away)?;
    left.retain(|fact| fact.seat.stage.date() >= cutoff);
    let start = |directory: &NodeDirectory| Process::start(program, directory.path());
    let mut processes = directories.iter().map(start).collect::<Result<Vec<_>>>()?;
    let status = |directory: &NodeDirectory| control::status(directory.path()).map(|it| it.node);
    wait_until("the nodes to serve", START_LIMIT, || {
        directories.iter().all(|directory| status(directory).is_ok_and(|node| node.is_serving()))
    })?;

    sleep(SETTLING);

    let mut distance = Distance::new(&founding, &left, (cutoff, past.newest()), home, socket);
    let read =
        |processes: &[Process]| processes.iter().map(Process::read).collect::<Result<Vec<_>>>();
    // A replacement is three facts: one node leaves, and another is seated and then goes live.
    let interval = Duration::from_secs(3600 * 100) / 3 / (args.nodes * args.churn_percent);
    let (before, started) = (read(&processes)?, Instant::now());
    let facts = distance.play(Duration::from_secs(args.seconds), interval)?;
    let (after, seconds) = (read(&processes)?, started.elapsed().as_secs_f64());

    let is_behind = |directory: &&NodeDirectory| {
        !control::members(directory.path()).is_ok_and(|members| members.live == distance.members())
    };
    let violations = directories.iter().filter(is_behind).count();

    let wiped = directories.last().context("no node lies in the real neighbourhood")?;
    let has_roster = || status(wiped).is_ok_and(|node| node.members > 0);
    drop(processes.pop());
    let restarted = start(wiped)?;
    let restart = wait_until("a restart", START_LIMIT, has_roster)?;
    drop(restarted);
    std::fs::remove_dir_all(wiped.store_path())?;
    let newcomer = start(wiped)?;
    let is_fetching = |reason: Option<String>| reason == Some(Wait::Roster.to_string());
    let bootstrap = wait_until("the roster", START_LIMIT, || {
        status(wiped).is_ok_and(|node| node.members > 0 && !is_fetching(node.waiting_for))
    })?;
    let fetched = control::members(wiped.path())?;

    let rate = |of: fn(&Reading) -> u64| {
        let total = |readings: &[Reading]| readings.iter().map(of).sum::<u64>();
        total(&after).saturating_sub(total(&before)) as f64 / seconds / after.len() as f64
    };
    let largest_mib =
        |of: fn(&Reading) -> u64| after.iter().map(of).max().unwrap_or(0) as f64 / 1024.0;
    Ok(Report {
        violations,
        real_nodes: directories.len(),
        facts,
        old_facts_on_disk,
        cpu_percent_of_core: rate(|it| it.cpu_ns) / 1e7,
        received_bytes_per_s: rate(|it| it.traffic.received_bytes),
        sent_bytes_per_s: rate(|it| it.traffic.sent_bytes),
        received_messages_per_s: rate(|it| it.traffic.received_messages),
        node_rss_mib_max: largest_mib(|it| it.resident_kib),
        node_anonymous_mib_max: largest_mib(|it| it.anonymous_kib),
        restart_s: restart.as_secs_f64(),
        bootstrap_s: bootstrap.as_secs_f64(),
        bootstrap_rss_mib: newcomer.read()?.resident_kib as f64 / 1024.0,
        bootstrap_old_facts: fetched.long_gone,
    })
}
