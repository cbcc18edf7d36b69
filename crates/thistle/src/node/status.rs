//! `thistle node status`.

use std::collections::BTreeSet;
use std::fmt::Write;
use std::path::Path;

use anyhow::{Result, ensure};
use serde::Serialize;
use serde_json::json;
use thistle_daemon::{DaemonError, NodeDirectory, Status, control};
use thistle_node::{CellState, Phase, Reach};
use thistle_overlay::Quorum;
use thistle_program::output::{self, Format};

const MIB: u64 = 1 << 20;
/// Enough for the store's largest merge, and for time to act.
const LOW_DISK_BYTES: u64 = 2048 * MIB;

#[derive(Serialize)]
struct Report<'a> {
    running: bool,
    /// The node does its work, and knows of no stalled cell.
    well: bool,
    /// Whether strangers can reach the node.
    reachable: bool,
    #[serde(flatten)]
    status: &'a Status,
    advice: Vec<String>,
}

pub fn run(directory: &Path, format: Format) -> Result<()> {
    let node = match NodeDirectory::open(directory) {
        Err(retired @ DaemonError::Retired(_)) => {
            return format.print(&json!({"running": false, "phase": Phase::Retired}), retired);
        }
        Err(left @ DaemonError::Left(_)) => {
            return format.print(&json!({"running": false, "phase": Phase::Left}), left);
        }
        node => node?,
    };
    let quorum = node.network()?.quorum();
    let status = match control::probe(directory).and_then(|()| control::status(directory)) {
        Ok(status) => status,
        Err(error) if format.json => {
            let running = matches!(error, DaemonError::NoAnswer(_) | DaemonError::OtherRelease);
            output::line(
                json!({"running": running, "reachable": false, "advice": [error.to_string()]}),
            )?;
            return Err(error.into());
        }
        Err(error) => return Err(error.into()),
    };
    let has_stalls = !status.node.stalled.is_empty() || status.node.stalled_anywhere > 0;
    let (well, reachable) = (!has_stalls && status.ailment().is_none(), status.is_reachable());
    let report =
        Report { running: true, well, reachable, status: &status, advice: advice(&status, quorum) };
    format.print(&report, render(&report)?)?;
    // Scripts read the stalled cells from the JSON, and take a failure for a node that is down.
    ensure!(format.json || !has_stalls, "cells are stalled");
    Ok(())
}

pub fn advice(status: &Status, quorum: Quorum) -> Vec<String> {
    let mut advice = Vec::from_iter(super::levels::advice(&status.node));
    if super::levels::is_held_up(&status.node) {
        return advice;
    }
    advice.extend(super::reach::advice(status));
    let is_in_groups = status.node.cells.iter().any(|cell| cell.state != CellState::Releasing);
    match status.node.phase {
        Phase::Starting => advice
            .extend(status.node.waiting_for.iter().map(|why| format!("Not started yet: {why}."))),
        Phase::Joining if status.node.banned_s.is_some() => advice.push(format!(
            "This node acknowledged two spends of one key, so its disk went back in time or its key \
             is in other hands. Keep it running: it returns by itself in about {} minutes.",
            status.node.banned_s.unwrap_or(0).div_ceil(60)
        )),
        Phase::Joining if status.node.whereabouts.reach == Reach::Blocked => {}
        Phase::Joining if status.traffic.received_messages == 0 => {}
        _ if status.node.awaits_old_disk && status.node.is_on_copy => advice.push(
            "This store is a copy, and a stalled cell needs the one that the node last ran on. Stop \
             the node. If this is that store, moved here, run `thistle node moved`. Otherwise put \
             that one back: is its volume mounted? If it is lost for good, see \
             `thistle node give-up-store --help`."
                .into(),
        ),
        _ if status.node.awaits_old_disk => advice.push(
            "This store is empty or old, and a stalled cell needs the one that the node had before. \
             Stop the node and put that back: is its volume mounted? If it is lost for good, see \
             `thistle node give-up-store --help`."
                .into(),
        ),
        Phase::Joining if status.node.is_on_copy => advice.push(
            "This store is a copy, so the node returns only once its groups work without it. If it \
             is the newest store, moved here, stop the node and run `thistle node moved`."
                .into(),
        ),
        Phase::Joining => advice.push("Wait: the node is copying its share of the records.".into()),
        Phase::Retiring | Phase::Leaving if status.node.members <= quorum.size() && is_in_groups => advice.push(
            "Keep the node running: it cannot leave a network this small until another joins."
                .into(),
        ),
        Phase::Retiring | Phase::Leaving if !status.node.stalled.is_empty() => {
            advice.push(super::depart::HELD_BY_A_STALL.into());
        }
        Phase::Retiring | Phase::Leaving if !status.node.held_by.is_empty() => {}
        Phase::Retiring | Phase::Leaving => advice.push("Keep the node running: it exits when it is done.".into()),
        Phase::Member if status.node.unsealed > 0 && status.node.stalled.is_empty() => {
            advice.push("Wait: the node is catching up with its neighbours.".into());
        }
        Phase::Member | Phase::Aside | Phase::Retired | Phase::Left => {}
    }
    advice.extend(super::depart::hold(&status.node));
    advice.extend(super::crowding::advice(&status.node, quorum));
    advice.extend(status.board.as_ref().and_then(super::crowding::board_advice));
    for stall in &status.node.stalled {
        let silent: Vec<_> = stall.silent.iter().map(|peer| peer.address.to_string()).collect();
        // A node outside the group does not ask the members of earlier ones.
        let awaited = match silent.is_empty() {
            true => "its earlier members answer with the stores that they had".to_owned(),
            false => {
                format!("these nodes answer with the stores that they had: {}", silent.join(", "))
            }
        };
        advice.push(format!(
            "Cell {} is stalled. It resumes by itself when enough of {awaited}.",
            stall.cell
        ));
    }
    if status.node.stalled.is_empty() && status.node.stalled_anywhere > 0 {
        advice.push(format!(
            "Elsewhere in the network {} cells are stalled. `thistle health` names whom they lack.",
            status.node.stalled_anywhere
        ));
    }
    let unheard = status.node.cells.iter().flat_map(|cell| &cell.unheard);
    let silent: BTreeSet<_> = unheard.map(|peer| peer.address.to_string()).collect();
    if status.node.is_serving() && status.node.stalled.is_empty() && !silent.is_empty() {
        advice.push(format!(
            "Keep the node running: its cells work, but these neighbours do not answer: {}.",
            Vec::from_iter(silent).join(", ")
        ));
    }
    advice.extend(status.gateway.as_ref().and_then(super::gateway::advice));
    if status.free_bytes < LOW_DISK_BYTES {
        advice.push("Free some disk space: the node stops when it cannot write.".into());
    }
    for path in &status.damaged_stores {
        advice.push(format!(
            "A store was damaged. Check the disk, and delete {} once no cell is unsealed.",
            path.display()
        ));
    }
    advice
}

fn render(Report { status, advice, .. }: &Report) -> Result<String> {
    let (node, counters) = (&status.node, &status.node.counters);
    let reach = super::reach::summary(status);
    // A node that has not started has looked at no cell, and its roster may be old or missing.
    let (members, cells) = match node.phase {
        Phase::Starting => ("members unknown".to_owned(), "unknown".to_owned()),
        _ => (
            format!("{} members", node.members),
            format!(
                "{} sealed, {} unsealed, {} stalled, {} to hand over",
                node.sealed,
                node.unsealed,
                node.stalled.len(),
                node.unreleased
            ),
        ),
    };
    let mut text = format!(
        "\
node     {}, release {}
level    {}
address  {}, {reach}
network  {}, {members}
phase    {:?}, up for {} s
cells    {cells}
machines {}
provider {}
repair   {} waiting, {} records copied
spends   {} saved, {} burnt, {} requests refused
disk     {} MiB used, {} MiB free",
        status.key,
        status.release,
        super::levels::summary(node),
        status.address,
        status.network,
        node.phase,
        status.uptime_s,
        super::crowding::summary(node),
        node.provider.map_or("unknown".into(), |provider| provider.to_string()),
        node.repair_backlog,
        counters.copied,
        counters.saved,
        counters.burnt,
        counters.refused,
        status.store_bytes.div_ceil(MIB),
        status.free_bytes / MIB,
    );
    if let Some(gateway) = &status.gateway {
        write!(text, "\ngateway  {}", super::gateway::summary(gateway))?;
    }
    let nothing = ["Nothing to do.".to_owned()];
    for line in if advice.is_empty() { &nothing[..] } else { advice } {
        write!(text, "\nnext     {line}")?;
    }
    Ok(text)
}
