//! Searches random schedules for a broken promise. `docs/simulator.md` is the manual.
//!
//! A seed decides a [`shape`] of network, and then a storm of faults, payments and double spends.
//! The [`oracle`] sees every message and every node meanwhile. Then the network heals, and must
//! make progress.

mod age_scripts;
mod aside;
mod bridge_scripts;
mod burst_scripts;
mod churn;
mod denial_scripts;
mod disk_scripts;
mod duels;
mod excuse_scripts;
mod failure;
mod forging;
mod half_scripts;
mod journal;
mod loss_scripts;
mod machines;
mod mounts;
mod oracle;
mod order_scripts;
mod owners;
mod premise;
mod reach;
mod recovery;
mod report;
pub mod scale;
mod scripts;
mod settle_scripts;
mod shape;
mod siege;
mod stall_scripts;
mod storm;
mod ticket_scripts;
mod tickets;
mod trial;
mod vouch_scripts;
mod waiver_scripts;
mod weather;

use std::num::NonZeroUsize;
use std::ops::Range;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, Ordering};
use std::thread;
use std::time::Instant;

use anyhow::{Context, Result, ensure};
use clap::builder::PossibleValuesParser;
use thistle_overlay::STANDBYS;

pub use report::{Failed, Report, Tally};

use failure::Failure;
use report::Outcome;
use scripts::SCRIPTS;
use shape::Shape;
use trial::Trial;

/// Runs nodes, clients and wallets through random faults on a virtual network, and checks every
/// promise.
#[derive(Clone, Debug, clap::Args)]
#[command(args_override_self = true)]
pub struct Args {
    /// The seeds to run: A..B runs from A up to, but not including, B.
    #[arg(long, value_name = "A..B", value_parser = parse_seeds)]
    pub seeds: Range<u64>,
    /// How many seeds run at once. The default is one for each core.
    #[arg(long)]
    pub threads: Option<NonZeroUsize>,
    /// Start no more seeds once one of these checks has failed.
    #[arg(long, value_name = "CHECK,...", value_delimiter = ',')]
    pub until: Vec<String>,
    /// Leave these events out of every storm, to see whether a failure needs them.
    #[arg(long, value_name = "EVENT,...", value_delimiter = ',', value_parser = event_names())]
    pub without: Vec<String>,
    /// Play this schedule in place of random ones. Seeds then decide only keys and delays.
    #[arg(long, value_parser = PossibleValuesParser::new(script_names()))]
    pub script: Option<String>,
    /// Run only the storms with up to this many founders. Most failures of progress need a fleet
    /// that is little more than one group.
    #[arg(long, value_name = "COUNT")]
    pub most_founders: Option<usize>,
    /// Run only the storms in which nodes share machines.
    #[arg(long)]
    pub machines: bool,
    /// Run only the storms whose nodes act as in a fleet of over 256.
    #[arg(long)]
    pub large: bool,
    /// Give every cell this many standbys. By default scripts and a quarter of the seeds have none.
    #[arg(long, value_name = "COUNT", value_parser = clap::value_parser!(u8).range(..=STANDBYS as i64))]
    pub standbys: Option<u8>,
    /// End each seed with its storm: check safety, and not progress.
    #[arg(long)]
    pub safety_only: bool,
    /// Go on after `blind_successor`, to see what harm it leads to.
    #[arg(long)]
    pub past_blind_successors: bool,
    /// Have nodes move each left fact to disk at once, as real ones do only after thousands.
    #[arg(long)]
    pub shelves: bool,
    /// The same, and have each incarnation make a date, so that left facts grow old and far ones end.
    #[arg(long)]
    pub aged: bool,
    /// Have nodes copy nothing on one neighbour's word until a seal needs it, as after a flood of junk. Burns may then be late.
    #[arg(long, requires = "safety_only")]
    pub flooded: bool,
    /// Have liars list so many made-up items to each neighbour, and withhold some of them.
    #[arg(long, default_value_t = 0)]
    pub junk: u64,
    /// Have nodes leave where they would retire, and then give each seat to an empty disk elsewhere.
    #[arg(long)]
    pub heirs: bool,
    /// Print every fault and message on standard error. Use it on one seed.
    #[arg(long)]
    pub trace: bool,
}

fn event_names() -> PossibleValuesParser {
    PossibleValuesParser::new(
        storm::ACTIONS.iter().filter(|action| !action.is_essential).map(|action| action.name),
    )
}

/// The names that [`Args::script`] takes.
pub fn script_names() -> impl Iterator<Item = &'static str> {
    SCRIPTS.iter().map(|script| script.name)
}

fn parse_seeds(text: &str) -> Result<Range<u64>> {
    let (first, end) = text.split_once("..").context("write the seeds as A..B, such as 0..100")?;
    let seeds = first.parse()?..end.parse()?;
    ensure!(!seeds.is_empty(), "B is not included, so it must be above A");
    Ok(seeds)
}

/// Runs the seeds, and names each one that fails on standard error.
pub fn run(args: Args) -> Result<Report> {
    let threads = args.threads.map_or_else(thread::available_parallelism, Ok)?;
    let (count, started) = (args.seeds.end - args.seeds.start, Instant::now());
    let (taken, report) = (AtomicU64::new(0), Mutex::new(Report::default()));
    let work = || {
        let offsets = std::iter::repeat_with(|| taken.fetch_add(1, Ordering::Relaxed));
        for seed in
            offsets.take_while(|offset| *offset < count).map(|offset| args.seeds.start + offset)
        {
            let Some(outcome) = run_seed(seed, &args) else { continue };
            if let Some(failure) = &outcome.failure {
                eprintln!("seed {seed}: {failure}");
                if args.until.contains(&failure.check) {
                    taken.fetch_max(count, Ordering::Relaxed);
                }
            }
            report.lock().expect("adding an outcome does not panic").add(seed, outcome);
        }
    };
    thread::scope(|scope| (0..threads.get()).for_each(|_| drop(scope.spawn(work))));
    let mut report = report.into_inner().expect("adding an outcome does not panic");
    report.seconds = started.elapsed().as_secs_f64();
    Ok(report)
}

fn run_seed(seed: u64, args: &Args) -> Option<Outcome> {
    let script = SCRIPTS.iter().find(|script| args.script.as_deref() == Some(script.name));
    let mut shape = script.map_or_else(|| Shape::draw(seed), Shape::of_script);
    if args.most_founders.is_some_and(|most| shape.is_siege || shape.founders > most) {
        return None;
    }
    if (args.machines && shape.machines == 0 || args.large && !shape.acts_large) && script.is_none()
    {
        return None;
    }
    shape.actions.retain(|(action, _)| !args.without.iter().any(|name| name == action.name));
    shape.has_recovery = !args.safety_only;
    shape.is_aged |= args.aged;
    shape.is_flooded = args.flooded;
    shape.junk = args.junk;
    shape.has_heirs = args.heirs;
    shape.shelves = args.shelves || shape.is_aged;
    shape.checks_successors = !args.past_blind_successors;
    shape.standbys = args.standbys.map_or(shape.standbys, usize::from);
    let trial = || Trial::new(seed, shape, args.trace).run();
    Some(catch_unwind(AssertUnwindSafe(trial)).unwrap_or_else(|panic| {
        let text = panic.downcast_ref::<String>().map(String::as_str);
        let text = text.or(panic.downcast_ref::<&str>().copied()).unwrap_or_default();
        Outcome { failure: Some(Failure::new("panic", text.to_owned())), ..Outcome::default() }
    }))
}
