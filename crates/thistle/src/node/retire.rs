//! `thistle node retire`.

use std::io::{IsTerminal, stdin};
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use serde_json::json;
use thistle_daemon::{DaemonError, NodeDirectory, Status, control};
use thistle_node::{Phase, Wait};
use thistle_program::output::{Format, notice};

const POLL: Duration = Duration::from_millis(200);
/// No node can tell whether a missing disk will return, so only the operator can end the wait.
pub const HELD_BY_A_STALL: &str = "It cannot finish retiring while a cell is stalled, since that \
    cell may need this node to reopen. Keep the node running. If the missing disks are lost for \
    good, it never finishes: stop it once every cell that is left is stalled, and keep its \
    directory in case they turn up.";

#[derive(clap::Args)]
pub struct Args {
    /// Do not ask; needed when standard input is not a terminal
    #[arg(long)]
    yes: bool,
}

pub fn run(directory: &Path, args: &Args, format: Format) -> Result<()> {
    match NodeDirectory::open(directory) {
        Err(DaemonError::Retired(_)) => {}
        node => {
            let node = node?;
            check(&node, &control::status(node.path())?)?;
            if !args.yes {
                confirm()?;
            }
            follow(&node)?;
        }
    }
    NodeDirectory::delete_retired_key(directory).context("the node has retired")?;
    format.print(
        &json!({"retired": true}),
        "The node has retired. Others hold all its records.\n\
         Delete its directory and every backup of it: a thief could mislead wallets with the key.",
    )
}

/// Says why a node will not retire. One that is starting cannot tell yet, and is asked again.
fn check(node: &NodeDirectory, status: &Status) -> Result<()> {
    let Status { node: status, .. } = status;
    if matches!(status.phase, Phase::Retiring | Phase::Retired) {
        return Ok(());
    }
    ensure!(
        !status.awaits_old_disk,
        "nothing was changed. This store is empty or old, and a stalled cell needs the one before \
         it: stop the node and put the real store back. If that is lost for good, run `thistle \
         node give-up-store` first"
    );
    ensure!(
        status.waiting_for != Some(Wait::Retired.to_string()),
        "the seat was retired from another store than this one. If that one has not finished \
         handing over, stop the node and put it back. Otherwise delete this directory"
    );
    let needed = node.network()?.quorum().size();
    let others = status.members.saturating_sub(usize::from(status.phase == Phase::Member));
    ensure!(
        status.phase == Phase::Starting || others >= needed,
        "the network needs {needed} members and has {}; retire after another has joined",
        status.members
    );
    Ok(())
}

fn confirm() -> Result<()> {
    let warning = "The seat is lost for good, and its ticket is not refunded.";
    ensure!(stdin().is_terminal(), "nothing was changed. {warning} Add --yes to go on");
    eprint!("{warning} Type `retire` to go on: ");
    let mut answer = String::new();
    stdin().read_line(&mut answer)?;
    ensure!(answer.trim() == "retire", "nothing was changed");
    Ok(())
}

/// Starts the retirement, and reports on it until the node has ended.
fn follow(node: &NodeDirectory) -> Result<()> {
    let (mut answer, mut shown) = (control::retire(node.path()), String::new());
    let mut has_advised = false;
    while !node.has_retired()? {
        let status = answer.context("the node has not retired; run this again once it answers")?;
        check(node, &status)?;
        let line = progress(&status);
        if line != shown {
            notice!("{line}");
            shown = line;
        }
        let is_held = status.node.phase == Phase::Retiring && !status.node.stalled.is_empty();
        if is_held && !std::mem::replace(&mut has_advised, true) {
            notice!("{HELD_BY_A_STALL}");
        }
        std::thread::sleep(POLL);
        // Repeating it is harmless, and reaches a node that was still starting.
        answer = control::retire(node.path());
    }
    Ok(())
}

fn progress(status: &Status) -> String {
    let node = &status.node;
    if let Some(why) = &node.waiting_for {
        return format!("the node has not started yet: {why}");
    }
    if !matches!(node.phase, Phase::Retiring | Phase::Retired) {
        return "the node is not retiring yet: it is finding out whether it can be spared".into();
    }
    let left = node.sealed + node.unsealed + node.unreleased;
    format!("retiring: {left} cells left to hand over, {} stalled", node.stalled.len())
}
