//! `thistle node retire` and `thistle node leave`: both hand over, and only the second keeps the seat.

use std::io::{IsTerminal, stdin};
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use serde_json::json;
use thistle_daemon::{DaemonError, Lease, NodeDirectory, Status, control};
use thistle_join::JoinError;
use thistle_node::{LevelStatus, Phase, Wait};
use thistle_program::output::{Format, notice};

use super::seats::online;

const POLL: Duration = Duration::from_millis(200);
/// No node can tell whether a missing disk will return, so only the operator can end the wait.
pub const HELD_BY_A_STALL: &str = "It cannot finish retiring while a cell is stalled, since that \
    cell may need this node to reopen. Keep the node running. If the missing disks are lost for \
    good, it never finishes: stop it once every cell that is left is stalled, and keep its \
    directory in case they turn up.";

#[derive(clap::Args)]
pub struct RetireArgs {
    /// Do not ask; needed when standard input is not a terminal
    #[arg(long)]
    yes: bool,
}

#[derive(clap::Args)]
pub struct LeaveArgs {
    /// Confirm that a keyring which cannot be read from here has the seat
    #[arg(long)]
    kept_elsewhere: bool,
}

/// One of the two ways to go.
struct Way {
    ask: fn(&Path) -> Result<Status, DaemonError>,
    /// The phases of a node that has taken the order, before and after it has handed over.
    phases: [Phase; 2],
    verb: &'static str,
    doing: &'static str,
    done: &'static str,
}

const RETIRE: Way = Way {
    ask: control::retire,
    phases: [Phase::Retiring, Phase::Retired],
    verb: "retire",
    doing: "retiring",
    done: "retired",
};
const LEAVE: Way = Way {
    ask: control::leave,
    phases: [Phase::Leaving, Phase::Left],
    verb: "leave",
    doing: "leaving",
    done: "left",
};

pub fn retire(directory: &Path, args: &RetireArgs, format: Format) -> Result<()> {
    retire_seat(directory, || args.confirm(1))?;
    format.print(
        &json!({"retired": true}),
        "The node has retired. Others hold all its records.\n\
         Delete its directory and every backup of it: a thief could mislead wallets with the key.",
    )
}

pub fn retire_seat(directory: &Path, confirm: impl FnOnce() -> Result<()>) -> Result<()> {
    match NodeDirectory::open(directory) {
        Err(DaemonError::Retired(_)) => {}
        node => {
            let node = node?;
            check(&node, &control::status(node.path())?, &RETIRE)?;
            confirm()?;
            // A renouncement stays, so the node must first be able to tell whether it may go.
            let has_started = |phase| phase != Phase::Starting;
            let phase = watch(&node, &RETIRE, control::status, has_started)?;
            if phase.is_some_and(|phase| !RETIRE.phases.contains(&phase)) {
                renounce(&node)?;
            }
            follow(&node, &RETIRE)?;
            ensure!(node.has_retired()?, "the node had finished leaving, so its seat is kept");
        }
    }
    NodeDirectory::delete_retired_key(directory).context("the node has retired")?;
    if let Err(error) = forget_seat(directory) {
        notice!(
            "the key may still be in its keyring ({error}). Run `thistle node seats` there, which \
             deletes it"
        );
    }
    Ok(())
}

/// The network hears first. An order that only the node's disk knew of could end a later node on this seat.
fn renounce(node: &NodeDirectory) -> Result<()> {
    let lease = Lease::read(node.path())?.filter(|lease| lease.key == node.peer().key);
    let Some(Lease { tenancy, .. }) = lease else { return Ok(()) };
    notice!("telling the network that no other node is to have this seat");
    let record = async |client| match thistle_join::renounce(&client, node.secret(), tenancy).await
    {
        Err(JoinError::Stalled) => Ok(false),
        result => result.map(|()| true),
    };
    ensure!(
        online(node.path(), record).context("the node was not told to retire")?,
        "the node was not told to retire, since a stalled cell holds the record of its seat. Run \
         this again once that reopens, or end the node with `thistle node leave`"
    );
    Ok(())
}

fn forget_seat(directory: &Path) -> Result<(), DaemonError> {
    Lease::read(directory)?.map_or(Ok(()), |lease| lease.keyring().remove(&lease.key))
}

pub fn leave_seat(directory: &Path, args: &LeaveArgs) -> Result<Lease> {
    let node = match NodeDirectory::open(directory) {
        Err(DaemonError::Left(_)) => NodeDirectory::open_left(directory)?,
        node => node?,
    };
    let lease = Lease::read(directory)?.filter(|it| it.key == node.peer().key).context(NOT_KEPT)?;
    let keyring = lease.keyring();
    let doubt = match keyring.get(&lease.key) {
        _ if args.kept_elsewhere => None,
        Ok(Some(_)) => None,
        Ok(None) => Some(format!("{} lacks its seat", keyring.path().display())),
        Err(error) => Some(error.to_string()),
    };
    if !node.has_gone()? {
        check(&node, &control::status(node.path())?, &LEAVE)?;
        if let Some(doubt) = doubt {
            bail!(
                "the node was not told to leave: {doubt}. First run `thistle node keep --wallet \
                 DIR`. If another machine or user has the keyring, add --kept-elsewhere"
            );
        }
        follow(&node, &LEAVE)?;
        ensure!(!node.has_retired()?, "the seat was retired meanwhile, and is gone for good");
    }
    let handed_over = node.handed_over()?;
    let release = async |client| match lease.tenancy {
        Some(number) => thistle_join::release(&client, node.secret(), number, handed_over).await,
        None => Ok(()),
    };
    if let Err(error) = online(node.path(), release) {
        notice!("the network was not told that the seat is free ({error:#}). Run this again");
    }
    if let Some(doubt) = doubt {
        bail!("the node has left, but {doubt}. Restore that keyring from a backup");
    }
    Ok(lease)
}

pub fn leave(directory: &Path, args: &LeaveArgs, format: Format) -> Result<()> {
    let lease = leave_seat(directory, args)?;
    format.print(
        &json!({"left": true, "key": lease.key}),
        format_args!(
            "The node has left. Others hold all its records.\n\
             Its seat waits for your next `thistle node join`, in the keyring {}.\n\
             Keep that keyring, and delete the node's directory.",
            lease.keyring().path().display()
        ),
    )
}

const NOT_KEPT: &str = "nothing was changed, since no keyring has this node's seat. First run \
    `thistle node keep --wallet DIR`, or give the seat up with `thistle node retire`";

/// Says why a node will not go. One that is starting cannot tell yet, and is asked again.
fn check(node: &NodeDirectory, status: &Status, way: &Way) -> Result<()> {
    let Status { node: status, .. } = status;
    check_level(status.phase, status.level, way)?;
    if way.phases.contains(&status.phase) {
        return Ok(());
    } else if RETIRE.phases.contains(&status.phase) {
        bail!("the node is retiring, which cannot be taken back");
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
        "the network needs {needed} members and has {}; {} after another has joined",
        status.members,
        way.verb
    );
    Ok(())
}

/// A fleet that has switched levels does not see a straggler off, so the wait would never end.
fn check_level(phase: Phase, level: Option<LevelStatus>, way: &Way) -> Result<()> {
    ensure!(
        phase == way.phases[1] || !level.is_some_and(|it| it.is_outdated),
        "the node cannot {} on this release, since the network has switched to a level that it \
         does not speak. Upgrade and restart the node, and run this again",
        way.verb
    );
    Ok(())
}

impl RetireArgs {
    pub fn confirm(&self, seats: usize) -> Result<()> {
        let warning = match seats {
            _ if self.yes => return Ok(()),
            1 => "The seat is lost for good, and its ticket is not refunded.".into(),
            _ => format!("{seats} seats are lost for good, and their tickets are not refunded."),
        };
        ensure!(stdin().is_terminal(), "nothing was changed. {warning} Add --yes to go on");
        eprint!("{warning} Type `retire` to go on: ");
        let mut answer = String::new();
        stdin().read_line(&mut answer)?;
        ensure!(answer.trim() == "retire", "nothing was changed");
        Ok(())
    }
}

/// Why a member that wants to go has not, if its neighbours are the cause.
pub fn hold(status: &thistle_node::Status) -> Option<String> {
    let idle = Vec::from_iter(status.held_by.iter().map(|peer| peer.address.to_string()));
    (!idle.is_empty()).then(|| {
        format!(
            "Keep the node running: its going could stall a cell, since these members are silent \
             or say that they do no work: {}. It goes once they work or are evicted.",
            idle.join(", ")
        )
    })
}

/// Starts the departure, and reports on it until the node has ended.
fn follow(node: &NodeDirectory, way: &Way) -> Result<()> {
    // Repeating the order is harmless, and reaches a node that was still starting.
    watch(node, way, way.ask, |_| false).map(drop)
}

/// Reports on the node's answers to `ask`, until it has gone or its phase `is_awaited`.
fn watch(
    node: &NodeDirectory,
    way: &Way,
    ask: fn(&Path) -> Result<Status, DaemonError>,
    is_awaited: fn(Phase) -> bool,
) -> Result<Option<Phase>> {
    let (mut answer, mut shown) = (ask(node.path()), String::new());
    let mut has_advised = false;
    while !node.has_gone()? {
        let status = answer.with_context(|| {
            format!("the node has not {}; run this again once it answers", way.done)
        })?;
        check(node, &status, way)?;
        if is_awaited(status.node.phase) {
            return Ok(Some(status.node.phase));
        }
        let line = progress(&status, way);
        if line != shown {
            notice!("{line}");
            shown = line;
        }
        let is_held = status.node.phase == way.phases[0] && !status.node.stalled.is_empty();
        if is_held && !std::mem::replace(&mut has_advised, true) {
            notice!("{HELD_BY_A_STALL}");
        }
        std::thread::sleep(POLL);
        answer = ask(node.path());
    }
    Ok(None)
}

fn progress(status: &Status, Way { phases, doing, .. }: &Way) -> String {
    let node = &status.node;
    if let Some(why) = &node.waiting_for {
        return format!("the node has not started yet: {why}");
    }
    if !phases.contains(&node.phase) {
        return format!("the node is not {doing} yet: it is finding out whether it can be spared");
    }
    let left = node.sealed + node.unsealed + node.unreleased;
    let hold = hold(node).map(|why| format!("\n{why}")).unwrap_or_default();
    format!("{doing}: {left} cells left to hand over, {} stalled{hold}", node.stalled.len())
}

#[cfg(test)]
mod tests {
    use thistle_protocol::Level;

    use super::*;

    #[test]
    fn an_outdated_node_is_told_to_upgrade_unless_it_has_gone() {
        let (active, highest) = (Level::FIRST, Level::FIRST);
        let level = |is_outdated| Some(LevelStatus { active, highest, is_outdated, next: None });
        for way in [&RETIRE, &LEAVE] {
            for phase in [Phase::Joining, Phase::Member, way.phases[0]] {
                let refusal = check_level(phase, level(true), way).unwrap_err();
                assert!(refusal.to_string().contains("Upgrade"));
                check_level(phase, level(false), way).unwrap();
                check_level(phase, None, way).unwrap();
            }
            check_level(way.phases[1], level(true), way).unwrap();
        }
    }
}
