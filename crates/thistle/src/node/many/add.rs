//! `thistle nodes add`. It takes a total and not a number to add, so that repeating it buys nothing twice.

use std::collections::BTreeSet;
use std::io::ErrorKind;
use std::net::{SocketAddr, UdpSocket};

use anyhow::{Context, Result, ensure};
use serde_json::json;
use thistle_daemon::{Config, DaemonError, NodeDirectory};
use thistle_program::files::{Readers, make_folder};
use thistle_program::output::{Format, notice};

use super::folder::{Folder, MOST_NODES, is_empty};
use crate::node::join::{self, Choice, Purchase};
use crate::node::setup::Place;

#[derive(clap::Args)]
#[command(after_help = "\
Example:
  thistle nodes add --total 24 --wallet wallet --listen 192.0.2.1:7400

Each node is named after its port. They take the free ports from that of --listen on, and --advertise
keeps its distance from that. If it is interrupted, run it again: it does not pay twice.")]
pub struct Args {
    /// How many nodes the folder is to have, with those that are there
    #[arg(long, value_parser = clap::value_parser!(u16).range(1..=i64::from(MOST_NODES)))]
    total: u16,
    #[command(flatten)]
    purchase: Purchase,
    #[command(flatten)]
    first: Place,
}

pub fn run(folder: &Folder, args: &Args, format: Format) -> Result<()> {
    let (first, total) = (args.first.config(), usize::from(args.total));
    ensure!(first.listen.port() > 0 && first.address().port() > 0, "the first port cannot be 0");
    make_folder(&folder.0, Readers::Anyone)?;
    let _lock = folder.lock("add")?;
    let (mut count, mut work) = (0, Vec::new());
    let (mut ports, mut taken, mut held) = (BTreeSet::new(), BTreeSet::new(), BTreeSet::new());
    let names = folder.names()?;
    let copies = folder.copies(&names);
    folder.ensure_none_hangs(&names)?;
    for name in names {
        match NodeDirectory::open(folder.node(&name)) {
            _ if copies.contains_key(&name) => {}
            // The seat that an interrupted run took for it waits for this very directory.
            Err(DaemonError::NoNode(path))
                if NodeDirectory::is_only_prepared(&path) && !is_empty(&path) =>
            {
                continue;
            }
            Err(DaemonError::Retired(_) | DaemonError::Left(_)) => {}
            node => {
                let node = node.with_context(|| format!("mend or delete node {name} first"))?;
                count += 1;
                held.insert(node.peer().key);
                ports.insert(node.config().listen.port());
                if !node.has_seat()? || node.is_joining()? {
                    work.push((name.clone(), node.config().clone(), Some(node)));
                }
            }
        }
        taken.insert(name);
    }
    let wanted = total.saturating_sub(count);
    ensure!(
        taken.len() + wanted <= MOST_NODES.into(),
        "a folder holds {MOST_NODES} nodes at most; delete those that have left or retired"
    );
    let is_free = |config: &Config| {
        let port = config.listen.port();
        !ports.contains(&port)
            && !taken.contains(&port.to_string())
            && !UdpSocket::bind(config.listen).is_err_and(|it| it.kind() == ErrorKind::AddrInUse)
    };
    let places = (0..=u16::MAX).map_while(|step| shifted(&first, step));
    let places = Vec::from_iter(places.filter(is_free).take(wanted));
    ensure!(places.len() == wanted, "only {} ports are free from there on", places.len());
    work.extend(places.into_iter().map(|config| (config.listen.port().to_string(), config, None)));

    let (mut added, mut session) = (Vec::new(), None);
    for (name, config, node) in work {
        let session = match &mut session {
            Some(session) => session,
            None => session.insert(args.purchase.open_wallet()?),
        };
        notice!("node {name}:");
        let got = join::get_seat(
            session,
            &folder.node(&name),
            node,
            &config,
            &args.purchase,
            Choice::AnyBut(&held),
        );
        let (node, inherited) = got.with_context(|| {
            format!(
                "{} nodes were added, but not node {name}. Run this again to go on",
                added.len()
            )
        })?;
        added.push(json!({"name": name, "key": node.peer().key, "reused": inherited.is_some()}));
    }
    format.print(
        &json!({"added": added, "total": count + wanted}),
        format_args!(
            "Added {} nodes, so there are {}. Back up the wallet's keyring.\n\
             They start by themselves if this is running:\n\n  thistle nodes run --dir {}",
            added.len(),
            count + wanted,
            folder.0.display()
        ),
    )
}

/// `first`, so many ports further on.
fn shifted(first: &Config, step: u16) -> Option<Config> {
    let shift = |it: SocketAddr| Some(SocketAddr::new(it.ip(), it.port().checked_add(step)?));
    let mut config = first.clone();
    config.listen = shift(first.listen)?;
    if let Some(address) = &mut config.advertise {
        *address = shift(*address)?;
    }
    Some(config)
}
