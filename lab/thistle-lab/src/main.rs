//! Load, injected delay, lying nodes and the simulator: all that users must never run by accident.

mod auditing;
mod run;
mod site;
mod wallets;

use std::{
    ffi::OsString,
    fs::File,
    io::{self, BufRead, BufReader, Write},
    path::{Path, PathBuf},
    process::ExitCode,
};

use anyhow::{Context, Result};
use clap::Parser;
use serde::Serialize;
use thistle_lab::trace;

#[cfg(feature = "mimalloc")]
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Load, faults and checks for Thistle networks.
///
/// Each command but `trace` prints one JSON report as its last line. The exit code is 1 if a promise
/// was violated, and 2 if the command could not do its work.
#[derive(Parser)]
#[command(version)]
enum Command {
    /// Print one of our own workloads as a trace.
    Trace(trace::workloads::Args),
    /// Start a network, play a trace through real wallets, and check the history and every balance.
    Run(Box<run::Args>),
    /// Write as many one-input spends as the network will take, then read every one back.
    Saturate(thistle_bench::saturate::Args),
    /// Fill the nodes, destroy one under load, and time the return to full replication.
    Repair(thistle_bench::repair::Args),
    /// Pay one shop's invoices at a fixed rate, with every step through the wallet's HTTP API.
    Shop {
        #[command(flatten)]
        args: thistle_bench::shop::Args,
        /// Run the nodes at these `thistle-lab site`s, not here: HOST:PORT,... or @FILE.
        #[arg(long = "site", value_name = "SITES", value_parser = run::addresses)]
        sites: Vec<run::Addresses>,
    },
    /// Time payments through a gateway and by UDP, and hold thousands of wallets on that gateway.
    Gateway(thistle_bench::gateway::Args),
    /// Pass many seats through a small fleet, and compare the last with the first.
    Turnover(thistle_bench::turnover::Args),
    /// Check a recorded history against the promises.
    Check {
        /// The history, or - for standard input.
        history: PathBuf,
    },
    Horizon(thistle_horizon::Args),
    Idle(thistle_idle::Args),
    Odds(thistle_odds::Args),
    /// Search random schedules for a broken promise, on a virtual network.
    Sim(thistle_sim::Args),
    /// Take each rule out of a copy of the source, and require the simulator to notice.
    Mutants(thistle_mutants::Args),
    /// Measure what a payment costs on a simulated fleet of a given size.
    Scale(thistle_sim::scale::Args),
    /// Lose one machine of a simulated fleet, under load and on narrow links.
    Outage(thistle_sim::scale::outage::Args),
    /// Time a recipient's check, the walk to genesis and the audit.
    Walk(thistle_walk::Args),
    /// Run nodes, wallets or the audit on this machine for a `run` on another, until that run ends.
    Site(site::Args),
    /// One node of a lab's fleet.
    #[command(hide = true)]
    NodeProcess {
        directory: PathBuf,
        dial: PathBuf,
        given: Option<PathBuf>,
    },
    /// A program that must not outlive the lab.
    #[command(hide = true)]
    Tethered {
        program: PathBuf,
        #[arg(trailing_var_arg = true, allow_hyphen_values = true)]
        arguments: Vec<OsString>,
    },
}

fn main() -> ExitCode {
    execute(Command::parse()).unwrap_or_else(|error| {
        // The reader of `trace | head` has all that it wants.
        if error
            .downcast_ref::<io::Error>()
            .is_some_and(|error| error.kind() == io::ErrorKind::BrokenPipe)
        {
            return ExitCode::from(141);
        }
        eprintln!("error: {error:#}");
        ExitCode::from(2)
    })
}

fn execute(command: Command) -> Result<ExitCode> {
    match command {
        Command::Trace(args) => {
            trace::workloads::run(&args, io::stdout().lock()).map(|()| ExitCode::SUCCESS)
        }
        Command::Run(args) => print(run::run(&args)?),
        Command::Saturate(args) => print(thistle_bench::saturate::run(&args)?),
        Command::Repair(args) => print(thistle_bench::repair::run(&args)?),
        Command::Shop { args, sites } => {
            print(thistle_bench::shop::run(&args, sites.concat(), site::token())?)
        }
        Command::Gateway(args) => print(thistle_bench::gateway::run(&args)?),
        Command::Turnover(args) => print(thistle_bench::turnover::run(&args)?),
        Command::Check { history } => print(
            thistle_history::check_lines(open(&history)?)
                .with_context(|| history.display().to_string())?,
        ),
        Command::Horizon(args) => print(thistle_horizon::run(&args)?),
        Command::Idle(args) => print(thistle_idle::run(&args)?),
        Command::Odds(args) => print(thistle_odds::run(args)?),
        Command::Mutants(args) => print(thistle_mutants::run(args)?),
        Command::Scale(args) => print(thistle_sim::scale::run(args)?),
        Command::Outage(args) => print(thistle_sim::scale::outage::run(args)?),
        Command::Sim(args) => print(thistle_sim::run(args)?),
        Command::Walk(args) => print(thistle_walk::run(args)?),
        Command::Site(args) => print(site::run(&args)?),
        Command::Tethered { program, arguments } => {
            thistle_fleet::run_tethered(&program, &arguments).map(|()| ExitCode::SUCCESS)
        }
        Command::NodeProcess { directory, dial, given } => {
            thistle_fleet::run_node_process(&directory, &dial, given.as_deref())
                .map(|()| ExitCode::SUCCESS)
        }
    }
}

/// Prints a report, whose `violations` decide the exit code.
fn print(report: impl Serialize) -> Result<ExitCode> {
    writeln!(io::stdout(), "{}", serde_json::to_string(&report)?)?;
    let is_clean = serde_json::to_value(&report)?["violations"] == 0;
    Ok(if is_clean { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

fn open(path: &Path) -> Result<Box<dyn BufRead>> {
    if path == Path::new("-") {
        return Ok(Box::new(io::stdin().lock()));
    }
    let file = File::open(path).with_context(|| format!("cannot open {}", path.display()))?;
    if is_compressed(path) {
        return Ok(Box::new(BufReader::new(zstd::Decoder::new(file)?)));
    }
    Ok(Box::new(BufReader::new(file)))
}

fn is_compressed(path: &Path) -> bool {
    path.extension().is_some_and(|extension| extension == "zst")
}
