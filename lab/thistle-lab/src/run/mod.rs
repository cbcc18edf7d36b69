//! The `run` command: plays a trace through real wallets against real nodes, and checks the result.

mod audit;
mod bystanders;
mod cast;
mod cells;
mod cheat;
mod classes;
mod closures;
mod conductor;
mod course;
mod director;
mod dossier;
mod flood;
mod game;
mod largest;
mod mishaps;
mod performance;
mod prologue;
mod real;
mod report;
mod saved;
mod score;
mod scribe;
mod stalls;
mod threads;
mod time;
mod troupe;
mod witness;

use std::{
    collections::HashSet,
    fmt::Arguments,
    net::{SocketAddr, ToSocketAddrs},
    path::PathBuf,
    sync::{Arc, Mutex, mpsc},
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use clap::value_parser;
use futures_channel::mpsc::unbounded;
use rustix::thread::CpuSet;
use thistle_fleet::{Fleet, Plan};
use thistle_history::{FaultKind, check_lines};
use thistle_overlay::Quorum;
use thistle_runtime::now;

use self::{
    audit::Auditor,
    cast::Cast,
    dossier::Dossier,
    game::{Game, LEAD},
    mishaps::{Failures, Limit, present},
    performance::Performers,
    real::RealWallets,
    report::{Measured, Report},
    score::Score,
    scribe::Scribe,
    troupe::Troupe,
};
use crate::wallets::{Cue, remote::Inboxes};
use thistle_lab::trace::{Action, Trace};

/// Options of `run`.
#[derive(clap::Args)]
pub struct Args {
    /// The trace, or - for standard input.
    trace: PathBuf,
    /// How many nodes found the network.
    #[arg(long, value_parser = value_parser!(u32).range(1..=60_000))]
    nodes: u32,
    /// The round trip to add to every link, node to node included.
    #[arg(long, default_value = "0", value_parser = milliseconds)]
    rtt_ms: Duration,
    /// Give each pair of ends its own round trip, up to this much shorter or longer.
    #[arg(long, default_value = "0", value_parser = milliseconds)]
    rtt_spread_ms: Duration,
    /// Keep the history in this file, compressed if its name ends in .zst.
    #[arg(long)]
    history: Option<PathBuf>,
    /// Let faults other than `lie` strike more than f members of a group.
    #[arg(long)]
    beyond_premise: bool,
    /// Draw victims at random, which is easier on the network than f to a group.
    #[arg(long)]
    scattered: bool,
    /// Make nodes join and retire at once, without waiting their turn.
    #[arg(long)]
    hasty: bool,
    /// Deal the nodes out to these `thistle-lab` programs in turn, in a network that begins at the level before: PATH,...
    #[arg(long, value_delimiter = ',', conflicts_with = "sites")]
    releases: Vec<PathBuf>,
    /// Have each incarnation make a date, so that left facts grow old at once and newcomers lack the far ones.
    #[arg(long)]
    aged: bool,
    /// How many members of a group may lie. A group has 3f+1.
    #[arg(long = "f", short = 'f', default_value_t = 2)]
    faults: u8,
    /// Fixes the keys of nodes and wallets, and the choice of victims.
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// Threads of wallets, here or at each wallet site. [default: half this machine's cores, from 2 to 16]
    #[arg(long, value_parser = value_parser!(u16).range(1..=256))]
    threads: Option<u16>,
    /// Where the nodes keep their disks. [default: the temporary folder]
    #[arg(long)]
    dir: Option<PathBuf>,
    /// Run the nodes at these `thistle-lab site`s, not here: HOST:PORT,... or @FILE.
    #[arg(long = "site", value_name = "SITES", value_parser = addresses)]
    sites: Vec<Addresses>,
    /// Deal the nodes out to this many loopback addresses, each of which stands for a machine.
    #[arg(long, conflicts_with = "sites", value_parser = value_parser!(u16).range(1..))]
    machines: Option<u16>,
    /// Tell the nodes that all the machines which the trace strikes are one provider's.
    #[arg(long)]
    provider: bool,
    /// Run the wallets at these `thistle-lab site`s, not here: HOST:PORT,... or @FILE.
    #[arg(long = "wallet-site", value_name = "SITES", value_parser = addresses)]
    wallet_sites: Vec<Addresses>,
    /// Give each of the busiest wallets one of these sites to itself, in turn: HOST:PORT,... or @FILE.
    #[arg(long = "busy-site", value_name = "SITES", value_parser = addresses, requires = "wallet_sites")]
    busy_sites: Vec<Addresses>,
    /// Let payers begin with genesis coins, which have no parents to check. The run then starts sooner, and
    /// its figures are too good.
    #[arg(long)]
    genesis_coins: bool,
    /// Time the product's own wallet programs beside the trace: the `thistle` beside this program.
    #[arg(long)]
    real_wallets: bool,
    /// Run the product's audit at the end.
    #[arg(long)]
    audit: bool,
    /// Have that audit follow the run from its start, so that it finishes soon after.
    #[arg(long)]
    follow_audit: bool,
    /// Run that audit at this `thistle-lab site`, not here.
    #[arg(long, value_name = "HOST:PORT", value_parser = address, requires = "follow_audit")]
    audit_site: Option<SocketAddr>,
    /// Write each stage's figures in this folder as it ends, and at the end every stall and long wait.
    #[arg(long, value_name = "DIR")]
    out: Option<PathBuf>,
    /// So long after this command began, offer and await no more, and go on to the last checks. That is a violation.
    #[arg(long)]
    limit_s: Option<u32>,
    /// Write network.toml and genesis.bin in this folder, for `thistle health` and `thistle audit` on this machine.
    #[arg(long, value_name = "DIR")]
    publish: Option<PathBuf>,
    /// Spend at most this long on the last sync of wallets, and as long on reading spends back. [default: do all]
    #[arg(long, value_parser = value_parser!(u32).range(1..))]
    check_s: Option<u32>,
    /// Offer no more payments once so many are waiting, and end the run when those are final.
    #[arg(long)]
    backlog_limit: Option<usize>,
    /// Count any wait longer than this as a violation, even if the promise allows more.
    #[arg(long, default_value_t = 600, value_parser = value_parser!(u64).range(1..=600))]
    patience_s: u64,
}

impl Args {
    fn directory(&self) -> PathBuf {
        self.dir.clone().unwrap_or_else(std::env::temp_dir)
    }
}

/// Clap would take a bare `Vec` to mean that the option repeats.
pub type Addresses = Vec<SocketAddr>;

fn address(name: &str) -> Result<SocketAddr> {
    let found = name.to_socket_addrs().ok().and_then(|mut found| found.next());
    found.with_context(|| format!("{name:?} is not a known HOST:PORT"))
}

pub fn addresses(text: &str) -> Result<Addresses> {
    let list = match text.strip_prefix('@') {
        Some(path) => {
            std::fs::read_to_string(path).with_context(|| format!("cannot read {path}"))?
        }
        None => text.to_owned(),
    };
    let found =
        list.replace(',', " ").split_whitespace().map(address).collect::<Result<Addresses>>()?;
    ensure!(!found.is_empty(), "it names no site");
    Ok(found)
}

fn milliseconds(text: &str) -> Result<Duration> {
    let value = text.parse().ok().filter(|value| (0.0..=10_000.0).contains(value));
    value
        .map(|value: f64| Duration::from_secs_f64(value / 1000.0))
        .context("it must be a number from 0 to 10000")
}

/// Plays the trace.
pub fn run(args: &Args) -> Result<Report> {
    let began = Instant::now();
    let say = |news: Arguments| eprintln!("after {:.0?}: {news}", began.elapsed());
    let (limit, dossier) = (Limit::after(args.limit_s), args.out.as_deref().map(Dossier::open));
    let (dossier, mut absent_sites) = (dossier.transpose()?, Vec::new());
    let node_sites = present(&args.sites.concat(), &mut absent_sites)?;
    let wallet_sites = present(&args.wallet_sites.concat(), &mut absent_sites)?;
    let busy_sites = present(&args.busy_sites.concat(), &mut absent_sites)?;
    present(args.audit_site.as_slice(), &mut absent_sites)?;
    let trace =
        Trace::read(crate::open(&args.trace)?).with_context(|| args.trace.display().to_string())?;
    ensure!(
        !(trace.has_phones && args.genesis_coins),
        "phones pay with coins that have parents: leave out --genesis-coins"
    );
    let is_final = |action: &&Action| action.kind == FaultKind::Leave;
    let destroyed: usize = trace.faults.iter().filter(is_final).map(|it| it.machines).sum();
    let struck = trace.faults.iter().filter(|it| !is_final(it)).map(|it| it.machines).max();
    let (machines, shared) = (destroyed + struck.unwrap_or_default(), args.machines.unwrap_or(0));
    ensure!(
        machines <= node_sites.len().max(shared.into()),
        "the trace strikes whole machines: give at least {machines} with --site or --machines"
    );
    let cores = thread::available_parallelism().map_or(1, usize::from);
    let threads = args.threads.map_or((cores / 2).clamp(2, 16), usize::from);
    ensure!(!args.provider || machines > 0, "a provider needs a trace that strikes machines");
    let shared_threads = threads * wallet_sites.len().max(1);
    let (cast, mut outputs) = cast::cast(&trace, args.seed, shared_threads, busy_sites.len())?;
    outputs.extend((0..trace.floods.len()).map(flood::funds));
    let real = args.real_wallets.then(|| RealWallets::plan(args, &mut outputs)).transpose()?;
    let flood_cores = if trace.floods.is_empty() { None } else { flood::reserve_cores()? };
    let nodes = args.nodes as usize;
    say(format_args!("{} wallets are cast; founding {nodes} nodes", cast.len()));
    let joins = trace.faults.iter().filter(|action| action.kind == FaultKind::Join);
    let mut plan = Plan {
        quorum: Quorum::new(args.faults)?,
        round_trip: args.rtt_ms,
        spread: args.rtt_spread_ms,
        joiners: joins.map(|action| Fleet::share(nodes, action.fraction)).sum(),
        seed: args.seed,
        beyond_premise: args.beyond_premise,
        is_scattered: args.scattered,
        is_hasty: args.hasty,
        releases: args.releases.clone(),
        is_aged: args.aged,
        has_outsiders: args.real_wallets || args.publish.is_some(),
        directory: args.directory(),
        sites: node_sites,
        machines: shared.into(),
        doomed_sites: machines,
        provider: if args.provider { 0..machines } else { trace.provider.clone().unwrap_or(0..0) },
        token: crate::site::token(),
        ..Plan::new(nodes, outputs)
    };
    let scratch = tempfile::tempdir_in(&plan.directory)
        .with_context(|| format!("cannot write in {}", plan.directory.display()))?;
    let history = &args.history.clone().unwrap_or_else(|| scratch.path().join("history"));
    let may_stall = machines > 0 || args.beyond_premise || !args.sites.is_empty();
    let scribe = Scribe::start(history, !trace.floods.is_empty() || may_stall)?;
    plan.history = Some(scribe.events.clone());
    let fleet = Fleet::start(plan)?;
    fleet.stop_on_signal()?;
    say(format_args!("{nodes} nodes are sealed; playing {} payments", trace.payments.len()));
    let shared = wallet_sites.into_iter().map(|site| (site, threads));
    let sites = shared.chain(busy_sites.into_iter().map(|site| (site, 1))).collect();
    let company = Company { cast, threads, sites, absent_sites, real, flood_cores };
    let measured = play(args, trace, company, &fleet, &scribe, (limit, dossier.as_ref()));
    fleet.stop();
    let written = scribe.finish();
    let measured = measured?;
    written?;
    say(format_args!("checking the history"));
    let mut verdict = check_lines(crate::open(history)?)?;
    say(format_args!("{} events are checked", verdict.events));
    verdict.examples.iter().for_each(|violation| eprintln!("violation: {violation}"));
    if let Some(violation) = measured.real_wallets.as_ref().and_then(|it| it.violation.as_ref()) {
        eprintln!("violation: real wallets: {violation}");
        verdict.violations += 1;
    }
    verdict.violations += measured.failures.len() as u64;
    Ok(Report { verdict, measured })
}

/// The clients of a run.
struct Company {
    cast: Cast,
    threads: usize,
    /// Each with its number of threads.
    sites: Vec<(SocketAddr, usize)>,
    absent_sites: Vec<SocketAddr>,
    real: Option<RealWallets>,
    flood_cores: Option<CpuSet>,
}

fn play(
    args: &Args,
    trace: Trace,
    Company { cast, threads, sites, absent_sites, real, flood_cores }: Company,
    fleet: &Fleet,
    scribe: &Scribe,
    (limit, dossier): (Limit, Option<&Dossier>),
) -> Result<Measured> {
    args.publish.iter().try_for_each(|folder| audit::publish(fleet, folder))?;
    let ((sender, tidings), failures) = (mpsc::channel(), Failures::default());
    let (auditor, audit_news) = Auditor::start(args, fleet).unzip();
    let (sightings, parts) = (scribe.sightings.clone(), scribe.parts.clone());
    let inboxes = Inboxes { tidings: sender.clone(), sightings, parts, pulls: Arc::default() };
    let troupe =
        Troupe::start(fleet, &sites, threads, args.audit_site.zip(audit_news.flatten()), inboxes);
    let opened = if args.genesis_coins {
        HashSet::new()
    } else {
        let began = Instant::now();
        let payers = prologue::give_parents(
            &trace,
            &cast,
            fleet,
            &troupe,
            (&sender, &tidings),
            (limit, &failures),
        )?;
        eprintln!("{} payers got coins with parents in {:.0?}", payers.len(), began.elapsed());
        payers
    };
    let ((near, near_errands), (far, far_errands)) = (unbounded(), unbounded());
    let (score, before) = (Mutex::new(Score::new(&trace)), fleet.usage()?);
    troupe.cue_all(|| Cue::Measure);
    let flood_keys =
        Vec::from_iter(trace.floods.iter().map(|it| flood::grind_keys(it, &fleet.roster())));
    let game = Arc::new(Game {
        probes: trace.double_spends.len().into(),
        trace,
        cast,
        fleet: fleet.clone(),
        start: now() + LEAD,
        patience: Duration::from_secs(args.patience_s),
        limit,
        failures,
        absent_sites,
        seeds: fleet.current_network().seeds.into(),
        saved: Arc::clone(&scribe.saved),
        troupe,
        witnesses: [near, far],
        score,
        backlog_limit: args.backlog_limit.unwrap_or(usize::MAX),
        is_cut_short: false.into(),
        wallet_usage: Mutex::default(),
        stalls: Mutex::default(),
        cells: Mutex::default(),
        breaches: Mutex::default(),
        healed: Mutex::new(Some(now())),
        is_ending: false.into(),
        notes: Mutex::default(),
    });
    game.trace
        .unknown_fields
        .iter()
        .for_each(|field| game.note(format!("the trace's field {field:?} means nothing here")));
    let performers = Performers {
        opened,
        tidings,
        errands: [near_errands, far_errands],
        flood_keys,
        flood_cores,
        real,
        auditor,
    };
    performance::perform(args, &game, performers, before, dossier)
}
