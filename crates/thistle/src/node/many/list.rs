//! `thistle nodes list`.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};
use serde::Serialize;
use serde_json::json;
use thistle_crypto::PublicKey;
use thistle_daemon::{DaemonError, NodeDirectory, control};
use thistle_money::Amount;
use thistle_node::Phase;
use thistle_program::output::Format;
use thistle_wallet::Kind;
use thistle_wallet_cli::Session;

use super::folder::Folder;
use crate::node::{members, status};

const ENTRIES_AT_ONCE: usize = 1000;

/// What is unknown is null.
#[derive(Default, Serialize)]
struct Row {
    name: String,
    key: Option<PublicKey>,
    phase: Option<Phase>,
    release: Option<String>,
    sealed: Option<usize>,
    unsealed: Option<usize>,
    store_bytes: Option<u64>,
    earned: Option<Amount>,
    advice: Vec<String>,
}

#[derive(clap::Args)]
pub struct Args {
    /// Sync the wallet of the payout address, and add up what it got for each node
    #[arg(long, value_name = "DIR")]
    wallet: Option<PathBuf>,
}

pub fn run(folder: &Folder, args: &Args, format: Format) -> Result<()> {
    let names = folder.names()?;
    let earnings = args.wallet.as_deref().map(earnings).transpose()?;
    let hung = || Row { advice: vec!["Its disk does not answer.".into()], ..Row::default() };
    let mut rows =
        Vec::from_iter(folder.ask(&names, look).into_iter().map(|it| it.unwrap_or_else(hung)));
    let mut run = folder.read_run().unwrap_or_default();
    let service = run.outdated_service();
    let copies = folder.copies(&names);
    for (row, name) in rows.iter_mut().zip(names) {
        let failure = run.nodes.remove(&name).and_then(|launch| launch.failure);
        if let Some(failure) = failure.filter(|_| row.phase.is_none()) {
            row.advice = vec![format!("It has failed: {failure}")];
        }
        if let Some(real) = copies.get(&name) {
            row.advice = vec![format!(
                "It has the same key as {real}, so `thistle nodes run` does not start it. Move it out \
                 of this folder."
            )];
        }
        row.earned = earnings.as_ref().zip(row.key).map(|(earnings, key)| {
            earnings.get(&members::short_key(&key)).copied().unwrap_or(Amount::ZERO)
        });
        row.name = name;
    }
    let all = rows.iter().flat_map(|row| row.earned);
    let earned = earnings.map(|_| Amount(all.fold(0, |sum, it| it.0.saturating_add(sum))));
    let report = json!({"nodes": rows, "earned": earned, "service_is_old": service.is_some()});
    format.print(&report, render(&rows, earned, service))?;
    ensure!(!rows.is_empty(), "{} has no node; is its volume mounted?", folder.0.display());
    let silent = rows.iter().filter(|row| row.phase.is_none()).count();
    ensure!(silent == 0, "{silent} of the {} nodes do not answer", rows.len());
    Ok(())
}

fn look(path: &Path) -> Row {
    let ask = || -> Result<Row, DaemonError> {
        let quorum = NodeDirectory::open(path)?.network()?.quorum();
        let status = control::probe(path).and_then(|()| control::status(path))?;
        Ok(Row {
            advice: status::advice(&status, quorum),
            phase: Some(status.node.phase),
            sealed: Some(status.node.sealed),
            unsealed: Some(status.node.unsealed),
            store_bytes: Some(status.store_bytes),
            release: Some(status.release),
            ..Row::default()
        })
    };
    let silent = |advice: &str| Row { advice: vec![advice.into()], ..Row::default() };
    let row = ask().unwrap_or_else(|error| match error {
        DaemonError::Retired(_) => Row { phase: Some(Phase::Retired), ..Row::default() },
        DaemonError::Left(_) => Row { phase: Some(Phase::Left), ..Row::default() },
        DaemonError::NotRunning(_) => silent("It is not running. `thistle nodes run` starts it."),
        DaemonError::NoSeat(_) => silent("It has no seat yet. Run `thistle nodes add` again."),
        error => silent(&error.to_string()),
    });
    Row { key: NodeDirectory::key_at(path), ..row }
}

/// What the wallet has received for each node, by the start of its key.
fn earnings(wallet: &Path) -> Result<BTreeMap<String, Amount>> {
    let mut session = Session::open(wallet)?;
    session.ensure_nothing_waits("nodes list --wallet")?;
    if !session.sync(None)?.balance.complete {
        thistle_program::notice!("Some earnings may be missing: `thistle wallet sync` says why.");
    }
    let mut sums = BTreeMap::<String, Amount>::new();
    for after in (0..session.wallet.last_sequence()).step_by(ENTRIES_AT_ONCE) {
        for entry in session.wallet.history(after, ENTRIES_AT_ONCE)? {
            if let (Kind::Received { .. }, Some(key)) =
                (entry.kind, members::paid_node(&entry.memo))
            {
                let sum = sums.entry(key.to_owned()).or_insert(Amount::ZERO);
                sum.0 = sum.0.saturating_add(entry.amount.0);
            }
        }
    }
    Ok(sums)
}

fn render(rows: &[Row], earned: Option<Amount>, service: Option<&str>) -> String {
    let width = rows.iter().map(|row| row.name.chars().count()).fold(4, usize::max);
    let line = |[name, phase, release, cells, disk, earned]: [&str; 6]| {
        let line =
            format!("{name:width$}  {phase:8}  {release:7}  {cells:>8}  {disk:>7}  {earned}");
        line.trim_end().to_owned()
    };
    let last = if earned.is_some() { "earned" } else { "" };
    let mut lines = vec![line(["name", "phase", "release", "sealed", "MiB", last])];
    let mut advised = BTreeMap::<&str, Vec<&str>>::new();
    for row in rows {
        let cells = row.sealed.zip(row.unsealed).map(|(it, rest)| format!("{it} of {}", it + rest));
        lines.push(line([
            &row.name,
            &row.phase.map_or("down".into(), |phase| format!("{phase:?}").to_lowercase()),
            row.release.as_deref().unwrap_or_default(),
            &cells.unwrap_or_default(),
            &row.store_bytes.map(|it| it.div_ceil(1 << 20).to_string()).unwrap_or_default(),
            &row.earned.map(|it| it.to_string()).unwrap_or_default(),
        ]));
        row.advice.iter().for_each(|advice| advised.entry(advice).or_default().push(&row.name));
    }
    lines.extend(earned.map(|earned| format!("Together they have earned {earned} tokens.")));
    lines.extend(advised.iter().map(|(advice, names)| format!("{}: {advice}", names.join(", "))));
    let calm = (advised.is_empty() && !rows.is_empty()).then_some("Nothing to do.");
    lines.extend(service.or(calm).map(str::to_owned));
    lines.join("\n")
}
