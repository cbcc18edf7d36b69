//! Runs a node as the release after this one would, in place of `thistle node run`.

use std::path::PathBuf;
use std::time::Duration;

use clap::Parser;
use thistle_daemon::{Hooks, NodeDirectory};
use thistle_next::{NextNode, NextStore};
use thistle_node::{Config, Node};
use thistle_runtime::Driver;
use thistle_store::{DiskStore, Store, StoreError};

/// Runs a node that speaks a next level, which exists only in the lab
#[derive(Parser)]
struct Args {
    /// The node's directory
    #[arg(long)]
    dir: PathBuf,
    /// Be the product's node instead, but for --grace-s
    #[arg(long)]
    present: bool,
    /// The grace period, which sets the pace of the upgrade
    #[arg(long, default_value_t = Config::default().membership.grace.as_secs())]
    grace_s: u64,
    /// Exit when the standard input closes
    #[arg(long)]
    supervised: bool,
}

struct Present(Duration);

impl Hooks for Present {
    type Machine = Node;

    fn configure(&mut self, config: &mut Config) {
        config.membership.grace = self.0;
    }

    fn wrap(&mut self, node: Node, _: &mut Driver) -> Node {
        node
    }

    fn node(machine: &mut Node) -> &mut Node {
        machine
    }
}

struct Next(Present);

impl Hooks for Next {
    type Machine = NextNode;

    fn configure(&mut self, config: &mut Config) {
        self.0.configure(config);
        config.membership.levels = thistle_next::SPOKEN;
    }

    fn wrap_store(&mut self, store: DiskStore) -> Result<Box<dyn Store>, StoreError> {
        Ok(Box::new(NextStore::open(store)?))
    }

    fn wrap(&mut self, node: Node, _: &mut Driver) -> NextNode {
        NextNode::new(node)
    }

    fn node(machine: &mut NextNode) -> &mut Node {
        &mut machine.node
    }
}

fn main() -> anyhow::Result<()> {
    let args = Args::parse();
    tracing_subscriber::fmt().with_writer(std::io::stderr).with_target(false).init();
    if args.supervised {
        thistle_daemon::exit_when_input_closes();
    }
    let (directory, present) =
        (NodeDirectory::open(args.dir)?, Present(Duration::from_secs(args.grace_s)));
    match args.present {
        true => thistle_daemon::run(&directory, present)?,
        false => thistle_daemon::run(&directory, Next(present))?,
    };
    Ok(())
}
