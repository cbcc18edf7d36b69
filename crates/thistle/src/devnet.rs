//! `thistle devnet`: a network on this machine that runs until it is interrupted.

use std::path::{Path, PathBuf};
use std::sync::atomic::Ordering;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use serde_json::json;
use thistle_program::files::{NETWORK_FILE, Readers};
use thistle_program::home;
use thistle_program::output::{Format, notice};

use crate::cluster::Cluster;
use crate::genesis::{TREASURY_FOLDER, Terms};

const DEFAULT_NODES: u16 = 12;
const MOST_NODES: i64 = 5000;
const POLL: Duration = Duration::from_millis(100);

const EXAMPLES: &str = "\
Examples:
  thistle devnet --nodes 12 --dir net
  thistle wallet --dir net/treasury balance
  thistle node status --dir net/nodes/0

The supply, the ticket price and f count only when the network is first made.
The treasury has no passphrase, unless THISTLE_PASSPHRASE is set then.";

#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Args {
    /// Where the network keeps its files; if it holds a devnet, that one resumes
    #[arg(long)]
    dir: PathBuf,
    /// How many nodes to start [default: 12]
    #[arg(long, value_parser = clap::value_parser!(u16).range(..=MOST_NODES))]
    nodes: Option<u16>,
    /// Also serve wallets without UDP, through gateways that the network file lists from now on
    #[arg(long)]
    gateway: bool,
    #[command(flatten)]
    terms: Terms,
    #[command(flatten)]
    format: Format,
}

pub fn run(args: &Args) -> Result<()> {
    let stop = thistle_daemon::stop_signal()?;
    let (network, treasury) = (args.dir.join(NETWORK_FILE), args.dir.join(TREASURY_FOLDER));
    let mut cluster = if network.try_exists()? {
        Cluster::open(&args.dir).context("the directory has a network file, but is not a devnet")?
    } else {
        Cluster::found(&args.dir, args.nodes.unwrap_or(DEFAULT_NODES).into(), &args.terms)?
    };
    let (count, folder) = (cluster.node_count(), args.dir.display());
    ensure!(
        args.nodes.is_none_or(|asked| usize::from(asked) == count),
        "{folder} holds a network of {count} nodes; ask for that many, or choose another directory"
    );
    let _lock = lock(args)?;
    cluster.follow_move()?;
    if args.gateway {
        add_gateways(&cluster, &args.dir)?;
    }
    cluster.start(&stop)?;
    if !stop.load(Ordering::Relaxed) {
        let process_ids = cluster.process_ids();
        args.format.print(
            &json!({"ready": true, "network": network, "treasury": treasury, "process_ids": process_ids}),
            format_args!(
                "ready: {count} nodes, network file {}, funded wallet {}. Ctrl-C stops them.",
                network.display(),
                treasury.display()
            ),
        )?;
    }
    while !stop.load(Ordering::Relaxed) {
        for (index, end) in cluster.reap()? {
            if !stop.load(Ordering::Relaxed) {
                notice!("node {index} ended ({end}): {}", cluster.last_words(index));
            }
        }
        std::thread::sleep(POLL);
    }
    Ok(())
}

/// Gateways that a user has listed stay listed.
fn add_gateways(cluster: &Cluster, folder: &Path) -> Result<()> {
    let offered = cluster.offer_gateways(home::network(folder)?.quorum())?;
    let treasury = folder.join(TREASURY_FOLDER);
    for (folder, readers) in [(folder, Readers::Anyone), (&treasury, Readers::Owner)] {
        // The treasury may have been moved away.
        if folder.join(NETWORK_FILE).try_exists()? {
            let known = home::network(folder)?;
            let listed = [known.gateways(), &offered].concat();
            home::save_network(folder, &known.with_gateways(&listed)?, readers)?;
        }
    }
    Ok(())
}

/// Without this, a second devnet would take the first one's nodes for its own.
fn lock(args: &Args) -> Result<std::fs::File> {
    let folder = std::fs::File::open(&args.dir)?;
    folder
        .try_lock()
        .ok()
        .with_context(|| format!("a devnet is running in {}", args.dir.display()))?;
    Ok(folder)
}
