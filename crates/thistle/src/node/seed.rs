//! `thistle node seed`: a name under which this node and its successors can be found.

use std::path::Path;

use anyhow::Result;
use thistle_daemon::NodeDirectory;
use thistle_program::output::{Format, notice};
use thistle_protocol::HostName;

use crate::network::Names;

#[derive(clap::Args)]
#[command(after_help = "\
Example:
  thistle node seed --dir node seed.example.org:7401 > name.toml
  thistle network --from node --names name.toml --out network.toml

To hand the name on, move seed.key into the next node's directory, and point the name at that node.")]
pub struct Args {
    /// A host name that leads to this node, and a UDP port other than the node's own
    #[arg(value_name = "HOST:PORT")]
    address: HostName,
}

pub fn run(directory: &Path, args: &Args, format: Format) -> Result<()> {
    let node = NodeDirectory::open(directory)?;
    let seed = node.name_seed(&args.address)?;
    notice!(
        "Open UDP port {}, and restart the node if it runs. Back up {} and keep it private: \
         newcomers trust it.",
        seed.address.port,
        node.seed_path().display()
    );
    format.print(&seed, toml::to_string(&Names { seeds: vec![seed.clone()] })?)
}
