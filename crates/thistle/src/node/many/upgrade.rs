//! `thistle nodes upgrade`. It ends at the first node that does not come back, so a bad program costs one.

use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use serde_json::json;
use thistle_daemon::{NodeDirectory, control};
use thistle_node::{CellState, Phase, Status};
use thistle_program::files::{Readers, replace};
use thistle_program::output::{Format, notice};

use super::folder::{Build, Folder, Launch, Run};
use super::lookouts::HANGS;

const POLL: Duration = Duration::from_millis(100);
/// The most that it waits for a node that was out of work before.
const IDLE_PATIENCE: Duration = Duration::from_secs(15);

#[derive(clap::Args)]
#[command(after_help = "\
Example:
  sudo install thistle /usr/local/bin/ && thistle nodes upgrade

It passes over a node whose group has no member to spare, or that was failing or out already, and then
exits with 1. If it is interrupted, run it again.")]
pub struct Args {
    /// Also restart the nodes that run this program already, as after a change of their settings
    #[arg(long)]
    all: bool,
    /// Also restart nodes of 0.5.0. Their stores count as copies, so each gets its records again
    #[arg(long)]
    as_copies: bool,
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
    let names = Vec::from_iter(run.nodes.keys().cloned());
    let ages = names.iter().zip(folder.look(&names, NodeDirectory::was_run_by_0_5_0));
    let old = Vec::from_iter(ages.filter(|it| it.1 == Some(true)).map(|it| it.0.as_str()));
    ensure!(
        old.is_empty() || args.as_copies,
        "release 0.5.0 last ran these nodes, and this one cannot tell their stores from backups: \
         {}. Install 0.6.0 and upgrade to that first. Or add --as-copies, and each node copies its \
         records from its neighbours",
        old.join(", ")
    );
    let (mut restarted, mut needed, mut broken) = (Vec::new(), Vec::new(), Vec::new());
    // Those that have this program must first show that it works, or each repeat would cost another node.
    let (mut nodes, idle) = (Vec::from_iter(&run.nodes), idle_nodes(folder, &run, build));
    nodes.sort_by_key(|(name, launch)| {
        (idle.contains(name), launch.failure.is_none(), launch.program != Some(build))
    });
    for (name, _) in nodes {
        let Some(launch) = folder.read_run()?.nodes.remove(name) else { continue };
        let (timeout, is_idle) = (Duration::from_secs(args.timeout.into()), idle.contains(name));
        let patience = if is_idle { timeout.min(IDLE_PATIENCE) } else { timeout };
        match restart(folder, name, &launch, build, patience, args.all) {
            Ok(Outcome::Current) => {}
            Ok(Outcome::Restarted) => restarted.push(name),
            Ok(Outcome::Needed) => needed.push(name.as_str()),
            Err(error) if is_idle || was_broken(folder, name)? => {
                notice!(
                    "node {name} is passed over, since this program is not its trouble: {error:#}"
                );
                broken.push(name.as_str());
            }
            Err(error) => {
                let done = restarted.len();
                return Err(error.context(format!(
                    "node {name} has not come back, so none but {done} before it was restarted"
                )));
            }
        }
    }
    broken.sort_unstable();
    let passed = [&needed[..], &broken].concat();
    run.outdated_service().inspect(|advice| notice!("{advice}"));
    format.print(
        &json!({"restarted": restarted, "passed_over": passed}),
        format_args!("Restarted {} of {} nodes.", restarted.len(), run.nodes.len()),
    )?;
    ensure!(
        needed.is_empty(),
        "these were passed over, since each has a cell that would stall without it: {}. Run this \
         again once their neighbours are back or evicted",
        needed.join(", ")
    );
    ensure!(
        broken.is_empty(),
        "these were passed over, as said above, and get this program once they are mended: {}",
        broken.join(", ")
    );
    Ok(())
}

/// The nodes that run but are no members or hear nobody, where this program is not to blame.
fn idle_nodes(folder: &Folder, run: &Run, build: Build) -> Vec<String> {
    let names = Vec::from_iter(run.nodes.keys().cloned());
    let is_idle = |it: Status| {
        let mut others_heard = it.cells.iter().map(|cell| {
            cell.members.iter().filter(|peer| !cell.unheard.contains(peer)).count() > 1
        });
        matches!(it.phase, Phase::Starting | Phase::Joining)
            || !it.cells.is_empty() && !others_heard.any(|heard| heard)
    };
    let states =
        Vec::from_iter(folder.ask(&names, probed_status).into_iter().map(|it| it?.map(is_idle)));
    let that_are =
        |idle| names.iter().zip(&states).filter(move |it| *it.1 == Some(idle)).map(|it| it.0);
    let has_program = |name: &String| run.nodes[name].program == Some(build);
    // Where none works, the trouble is the machine's, and a bad program would go unnoticed.
    let has_work = that_are(false).next().is_some();
    that_are(true).filter(|name| has_work && !has_program(name)).cloned().collect()
}

enum Outcome {
    /// It works on this program already.
    Current,
    Restarted,
    /// Its group cannot spare it.
    Needed,
}

fn restart(
    folder: &Folder,
    name: &str,
    launch: &Launch,
    build: Build,
    patience: Duration,
    restarts_all: bool,
) -> Result<Outcome> {
    let shown = folder.node(name);
    ensure!(
        !ask(folder, name, is_missing)?,
        "{} leads to no node or no store; mount its disk",
        shown.display()
    );
    if launch.program == Some(build) && launch.failure.is_none() {
        let is_well = |it: &Status| it.unsealed == 0 || !it.stalled.is_empty();
        await_start(folder, name, None, patience, is_well)?;
        if !restarts_all {
            return Ok(Outcome::Current);
        }
    }
    let look = || ask(folder, name, probed_status).ok().flatten();
    if !await_calm(look, patience) || ask(folder, name, is_needed)? {
        return Ok(Outcome::Needed);
    }
    notice!("restarting node {name}");
    let was_at_work = ask(folder, name, status)?.is_some_and(|it| is_at_work(&it));
    replace(&folder.restart_file(), name.as_bytes(), Readers::Anyone)?;
    // One that stands aside may still be in a group, until its neighbours have heard.
    let is_back = |it: &Status| it.is_at_rest() && (it.unsealed == 0 || !it.stalled.is_empty());
    await_start(folder, name, Some(launch.number), patience, |it| is_back(it) || !was_at_work)?;
    Ok(Outcome::Restarted)
}

/// Every look at a node goes through this, since its disk may begin to hang at any time.
fn ask<T: Send + 'static>(folder: &Folder, name: &str, question: fn(&Path) -> T) -> Result<T> {
    folder.ask(&[name.to_owned()], question).pop().flatten().context(HANGS)
}

fn status(node: &Path) -> Option<Status> {
    Some(control::status(node).ok()?.node)
}

fn probed_status(node: &Path) -> Option<Status> {
    control::probe(node).ok().and_then(|()| status(node))
}

/// Whether the node is at rest, or soon will be.
fn is_at_work(node: &Status) -> bool {
    node.is_at_rest() || node.phase == Phase::Member && node.stalled.is_empty()
}

/// Waits while the node's cells change hands, as they may for the one before it. Only then does it
/// show whether they can spare it. Returns `false` if they still do.
fn await_calm(mut look: impl FnMut() -> Option<Status>, patience: Duration) -> bool {
    let start = Instant::now();
    while look().is_some_and(|it| is_at_work(&it) && it.phase == Phase::Member && it.unsealed > 0) {
        if start.elapsed() >= patience {
            return false;
        }
        std::thread::sleep(POLL);
    }
    true
}

fn is_missing(node: &Path) -> bool {
    let lacks_disk = |it: NodeDirectory| it.store_path().is_symlink() && !it.store_path().exists();
    !NodeDirectory::is_at(node).unwrap_or(false) || NodeDirectory::open(node).is_ok_and(lacks_disk)
}

/// Whether the node has lost its disk, or began to fail by itself.
fn was_broken(folder: &Folder, name: &str) -> Result<bool> {
    Ok(ask(folder, name, is_missing).unwrap_or(true)
        || folder.read_run()?.nodes.get(name).is_some_and(|launch| launch.was_failing))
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

/// Returns once the node has started and `is_well`, in another launch than the `last`.
fn await_start(
    folder: &Folder,
    name: &str,
    last: Option<u64>,
    patience: Duration,
    is_well: impl Fn(&Status) -> bool,
) -> Result<()> {
    let start = Instant::now();
    while start.elapsed() < patience {
        // One that was leaving may have finished.
        let Some(launch) = folder.read_run()?.nodes.remove(name) else {
            ensure!(folder.try_lock("run")?.is_none(), "`thistle nodes run` has ended");
            return Ok(());
        };
        if Some(launch.number) != last {
            if let Some(failure) = launch.failure {
                bail!(failure);
            }
            let status = ask(folder, name, status)?;
            if status.is_some_and(|it| it.phase != Phase::Starting && is_well(&it)) {
                return Ok(());
            }
        }
        std::thread::sleep(POLL);
    }
    bail!("it took longer than --timeout; `thistle nodes list` says what it waits for")
}

#[cfg(test)]
mod tests {
    use thistle_node::{Counters, Reach};

    use super::*;

    fn status(phase: Phase, unsealed: usize, is_stalled: bool) -> Status {
        let stalled = Vec::from_iter(is_stalled.then(|| json!({"cell": "0", "silent": []})));
        serde_json::from_value(json!({
            "phase": phase, "unsealed": unsealed, "stalled": stalled, "members": 9, "sealed": 0,
            "unreleased": 0, "cells": [], "repair_backlog": 0, "writes_in_flight": 0,
            "whereabouts": {"address": "127.0.0.1:1", "reach": Reach::Reached},
            "counters": Counters::default(),
        }))
        .unwrap()
    }

    #[test]
    fn a_member_whose_cells_change_hands_is_waited_for_before_and_after_its_restart() {
        let sealing = status(Phase::Member, 2, false);
        assert!(is_at_work(&sealing));
        assert!(!await_calm(|| Some(sealing.clone()), Duration::ZERO));
        let mut looks = [sealing.clone(), sealing, status(Phase::Member, 0, false)].into_iter();
        assert!(await_calm(|| looks.next(), Duration::MAX) && looks.next().is_none());
    }

    #[test]
    fn one_that_is_stalled_or_out_is_not() {
        for idle in [status(Phase::Member, 2, true), status(Phase::Joining, 2, false)] {
            assert!(!is_at_work(&idle) && await_calm(|| Some(idle.clone()), Duration::ZERO));
        }
    }
}
