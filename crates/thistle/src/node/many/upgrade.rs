//! `thistle nodes upgrade`. It ends at the first node that does not come back, so a bad program costs one.

use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use serde_json::json;
use thistle_daemon::{NodeDirectory, control};
use thistle_node::{CellState, Phase};
use thistle_program::files::{Readers, replace};
use thistle_program::output::{Format, notice};

use super::folder::{Build, Folder};

const POLL: Duration = Duration::from_millis(100);

#[derive(clap::Args)]
#[command(after_help = "\
Example:
  sudo install thistle /usr/local/bin/ && thistle nodes upgrade

It passes over a node whose group has no member to spare, and then exits with 1. If it is interrupted,
run it again.")]
pub struct Args {
    /// Also restart the nodes that run this program already, as after a change of their settings
    #[arg(long)]
    all: bool,
    /// How long one node may take to come back, in seconds
    #[arg(long, value_name = "SECONDS", default_value_t = 600)]
    timeout: u32,
}

pub fn run(folder: &Folder, args: &Args, format: Format) -> Result<()> {
    let _lock = folder.lock("upgrade")?;
    ensure!(
        folder.try_lock("run")?.is_none(),
        "`thistle nodes run` is not running in {}; the nodes get this program when it starts",
        folder.0.display()
    );
    let (run, build) = (folder.read_run()?, Build::of(&std::env::current_exe()?)?);
    ensure!(
        Build::of(&run.program)? == build,
        "the nodes are started with {}; install this program there, and run that one",
        run.program.display()
    );
    let (mut restarted, mut passed) = (Vec::new(), Vec::new());
    for name in run.nodes.keys() {
        let launch = folder.read_run()?.nodes.remove(name);
        let Some(launch) = launch.filter(|it| args.all || it.program != Some(build)) else {
            continue;
        };
        if is_needed(&folder.node(name)) {
            passed.push(name.as_str());
            continue;
        }
        notice!("restarting node {name}");
        restart(folder, name, launch.number, Duration::from_secs(args.timeout.into()))
            .with_context(|| {
                let done = restarted.len();
                format!("node {name} has not come back, so none but {done} before it was restarted")
            })?;
        restarted.push(name);
    }
    format.print(
        &json!({"restarted": restarted, "passed_over": passed}),
        format_args!("Restarted {} of {} nodes.", restarted.len(), run.nodes.len()),
    )?;
    ensure!(
        passed.is_empty(),
        "these were passed over, since each has a cell that would stall without it: {}. Run this \
         again once their neighbours are back or evicted",
        passed.join(", ")
    );
    Ok(())
}

/// Whether the node has a working cell whose group has no other member to spare.
fn is_needed(path: &Path) -> bool {
    let look = || -> Result<bool> {
        let faults = NodeDirectory::open(path)?.network()?.quorum().faults();
        let cells = control::probe(path).and_then(|()| control::status(path))?.node.cells;
        Ok(cells.iter().filter(|cell| cell.state == CellState::Sealed).any(|cell| {
            cell.unheard.iter().filter(|peer| cell.members.contains(peer)).count() == faults
        }))
    };
    look().unwrap_or(false)
}

/// Returns once the node is as well as it was in its start of that `number`.
fn restart(folder: &Folder, name: &str, number: u64, patience: Duration) -> Result<()> {
    let status = || control::status(&folder.node(name)).map(|it| it.node);
    let (was_at_rest, start) = (status().is_ok_and(|it| it.is_at_rest()), Instant::now());
    replace(&folder.restart_file(), name.as_bytes(), Readers::Anyone)?;
    while start.elapsed() < patience {
        std::thread::sleep(POLL);
        // One that was leaving may have finished.
        let Some(launch) = folder.read_run()?.nodes.remove(name) else {
            ensure!(folder.try_lock("run")?.is_none(), "`thistle nodes run` has ended");
            return Ok(());
        };
        if launch.number == number {
            continue;
        } else if let Some(failure) = launch.failure {
            bail!(failure);
        }
        if status().is_ok_and(|it| it.is_at_rest() || !was_at_rest && it.phase != Phase::Starting) {
            return Ok(());
        }
    }
    bail!("it took longer than --timeout; `thistle nodes list` says what it waits for")
}
