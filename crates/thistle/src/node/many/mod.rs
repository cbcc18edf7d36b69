//! `thistle nodes`: all the nodes of one machine, as one.

mod add;
mod depart;
mod folder;
mod list;
mod log;
mod lookouts;
mod scraper;
mod supervisor;
mod upgrade;

use std::path::PathBuf;

use anyhow::Result;
use thistle_program::output::Format;

use self::folder::Folder;

const EXAMPLES: &str = "\
Examples:
  thistle nodes add --total 24 --wallet wallet --listen 192.0.2.1:7400
  thistle nodes run --metrics 127.0.0.1:9400
  thistle nodes list --wallet wallet
  thistle nodes upgrade
  thistle nodes leave 7422 7423

Each folder in --dir is an ordinary node, on which `thistle node --dir nodes/NAME` works too.";

#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Args {
    /// The folder that holds the nodes' directories
    #[arg(long, global = true, env = "THISTLE_NODES", default_value = "nodes")]
    dir: PathBuf,
    #[command(flatten)]
    format: Format,
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Make nodes on successive ports, with idle seats or new ones, until there are --total
    Add(Box<add::Args>),
    /// Run every node, and those that are added later, until SIGINT or SIGTERM
    Run(supervisor::Args),
    /// Show how each node is, and what it has earned
    ///
    /// Exits with 1 if one does not answer.
    List(list::Args),
    /// Restart the nodes one at a time, on the program that is now installed
    Upgrade(upgrade::Args),
    /// End nodes once others hold their records, and keep their seats for a later `add`
    Leave(depart::Args<super::depart::LeaveArgs>),
    /// The same, but give their seats up for good
    Retire(depart::Args<super::depart::RetireArgs>),
    /// Print one systemd unit for all of them
    Service(supervisor::Metrics),
}

pub fn run(Args { dir, format, command }: Args) -> Result<()> {
    let folder = Folder(dir);
    match command {
        Command::Add(args) => add::run(&folder, &args, format),
        Command::Run(args) => supervisor::run(&folder, &args, format),
        Command::List(args) => list::run(&folder, &args, format),
        Command::Upgrade(args) => upgrade::run(&folder, &args, format),
        Command::Leave(args) => depart::leave(&folder, &args, format),
        Command::Retire(args) => depart::retire(&folder, &args, format),
        Command::Service(args) => {
            let names = folder.names()?;
            folder.ensure_none_hangs(&names)?;
            super::service::for_many(&folder.0, &folder.nodes(&names), args.metrics, format)
        }
    }
}
