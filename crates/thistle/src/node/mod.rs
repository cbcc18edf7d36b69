//! `thistle node`: an operator's commands.

mod crowding;
mod depart;
mod gateway;
mod give_up;
mod join;
mod levels;
pub mod many;
mod members;
mod moved;
mod reach;
mod seats;
mod seed;
mod serve;
mod service;
mod setup;
mod spread;
mod status;

use std::path::PathBuf;

use anyhow::Result;
use thistle_program::output::Format;

const EXAMPLES: &str = "\
Examples:
  thistle node join --dir node --wallet wallet --listen 192.0.2.1:7400
  thistle node run --dir node
  thistle node status --dir node
  thistle node members --dir node --amount 2.5 > payout.csv
  thistle node leave --dir node
  thistle node seats --wallet wallet";

#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Args {
    /// The node's directory
    #[arg(long, global = true, env = "THISTLE_NODE", default_value = "node")]
    dir: PathBuf,
    #[command(flatten)]
    format: Format,
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Make a node, and give it an idle seat from a wallet's keyring, or buy it one
    Join(join::Args),
    /// Run the node, until SIGINT or SIGTERM
    Run(serve::Logs),
    /// Ask the running node how it is, and what to do next
    ///
    /// Exits with 1 if the node does not answer.
    Status,
    /// End the node once other nodes hold its records, and keep its seat for a later `join`
    Leave(depart::LeaveArgs),
    /// Put the seat of a founder, or one that an earlier release bought, into a wallet's keyring
    ///
    /// Run it again after moving a node's directory, so that `join` knows where the node is.
    Keep(seats::Args),
    /// List the seats in a wallet's keyring, and delete the keys of those that were retired
    Seats(seats::Args),
    /// Give up the seat for good, once other nodes hold its records
    Retire(depart::RetireArgs),
    /// Say that the store which this node had before is lost for good
    ///
    /// A node on an empty or old store stays out while a stalled cell needs its real one. This lets
    /// it be a member again. The real store can then no longer help that cell to reopen.
    GiveUpStore(give_up::Args),
    /// Void the stopped node's store, before it is moved to another disk or machine
    ///
    /// What the move leaves behind can then not pass for the newest store. Run `moved` at the new
    /// place, or here to call the move off.
    Moving,
    /// Say that the store was moved here by copying, and is the newest that the node has
    ///
    /// A node takes a copied store for an old one, since it may be a backup, and stays out while a
    /// stalled cell needs its real one. Run this before you start it, and it goes on where it stopped.
    /// The original must have been voided with `moving`, or still be at its path on this machine.
    Moved(moved::Args),
    /// Say whether the nodes of this one's machine stand aside, to keep few of them in each group
    ///
    /// It holds for all nodes at the machine's address, and outlasts restarts. This one must be running.
    Spread(spread::Args),
    /// List the network's members as a file for `thistle wallet payout`
    Members(members::Args),
    /// Make this node a named seed, and print its entry for `thistle network`
    Seed(seed::Args),
    /// Print a systemd unit for this node
    Service(service::Args),
    /// Make a founder's key, and print its entry for `thistle genesis`
    Init(setup::Settings),
    /// Take a founder's seat in a new network
    Found(setup::FoundArgs),
}

pub fn run(Args { dir, format, command }: Args) -> Result<()> {
    match command {
        Command::Join(args) => join::run(&dir, &args, format),
        Command::Run(args) => serve::run(&dir, &args, format),
        Command::Status => status::run(&dir, format),
        Command::Retire(args) => depart::retire(&dir, &args, format),
        Command::Leave(args) => depart::leave(&dir, &args, format),
        Command::Keep(args) => seats::keep(&dir, &args, format),
        Command::Seats(args) => seats::list(&args, format),
        Command::GiveUpStore(args) => give_up::run(&dir, &args, format),
        Command::Moving => moved::prepare(&dir, format),
        Command::Moved(args) => moved::run(&dir, &args, format),
        Command::Spread(args) => spread::run(&dir, &args, format),
        Command::Members(args) => members::run(&dir, &args, format),
        Command::Seed(args) => seed::run(&dir, &args, format),
        Command::Service(args) => service::run(&dir, &args, format),
        Command::Init(settings) => setup::init(&dir, &settings, format),
        Command::Found(args) => setup::found(&dir, &args, format),
    }
}
