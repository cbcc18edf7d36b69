//! `thistle node retire`.

use std::io::{IsTerminal, stdin};
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use serde_json::json;
use thistle_daemon::{DaemonError, NodeDirectory, Status, control};
use thistle_node::Phase;
use thistle_program::output::{Format, notice};

const POLL: Duration = Duration::from_millis(200);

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
            check_there_is_a_successor(&node)?;
            if !args.yes {
                confirm()?;
            }
            follow(&node)?;
        }
    }
    format.print(
        &json!({"retired": true}),
        "The node has retired. Others hold all its records.\n\
         Delete its directory and every backup of it: a thief could mislead wallets with the key.",
    )
}

/// A retirement cannot be taken back, and does not finish while every member is needed.
fn check_there_is_a_successor(node: &NodeDirectory) -> Result<()> {
    let (needed, status) = (node.network()?.quorum().size(), control::status(node.path())?.node);
    ensure!(
        status.phase != Phase::Member || status.members > needed,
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
    while !node.has_retired()? {
        let line =
            progress(&answer.context("the node has not retired; run this again once it answers")?);
        if line != shown {
            notice!("{line}");
            shown = line;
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
    format!(
        "retiring: {} cells left to hand over, {} stalled",
        node.sealed + node.unsealed + node.unreleased,
        node.stalled.len()
    )
}
