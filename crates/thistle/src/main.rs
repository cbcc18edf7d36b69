//! The `thistle` program.

mod audit;
mod cluster;
mod demo;
mod devnet;
mod genesis;
mod grants;
mod health;
mod network;
mod node;
mod outlook;
mod ports;

use std::process::ExitCode;

use clap::{CommandFactory, Parser, Subcommand};
use thistle_program::output;
use thistle_wallet_cli::{exit_with, exit_with_usage};

const EXAMPLES: &str = "\
Examples:
  thistle demo
  thistle devnet --nodes 12 --dir net
  thistle wallet --dir alice create --network net/network.toml
  thistle wallet --dir net/treasury send ADDRESS 25
  thistle health --network net/network.toml
  thistle audit --network net/network.toml";

/// A payment currency with no ledger
#[derive(Parser)]
#[command(name = "thistle", version, after_help = EXAMPLES)]
struct Program {
    /// Exit when standard input closes, as it does when the parent dies
    #[arg(long, hide = true)]
    supervised: bool,
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Watch a local network pay, refuse a double spend and outlive crashes
    Demo(demo::Args),
    /// Run a network on this machine, with a funded wallet
    Devnet(devnet::Args),
    /// Hold, send and receive money
    Wallet(thistle_wallet_cli::Args),
    /// Walk the graph from genesis, and check that no money was invented
    Audit(thistle_audit::Args),
    /// Ask every member whether the network is well
    Health(health::Args),
    /// Join, run, inspect and retire a node
    Node(Box<node::Args>),
    /// Add, run, list, upgrade and retire all the nodes of a machine together
    Nodes(node::many::Args),
    /// Write a network file whose seeds are members now
    Network(network::Args),
    /// Make a new network from its founders' public keys
    Genesis(genesis::Args),
    /// Print a shell's completion script
    #[command(after_help = "Example:\n  source <(thistle completions bash)")]
    Completions {
        /// The shell
        shell: clap_complete::Shell,
    },
}

fn main() -> ExitCode {
    let program = Program::try_parse().unwrap_or_else(|error| exit_with_usage(&error));
    if program.supervised {
        thistle_daemon::exit_when_input_closes();
    }
    let outcome = match program.command {
        Command::Demo(args) => demo::run(&args),
        Command::Devnet(args) => devnet::run(&args),
        Command::Wallet(args) => thistle_wallet_cli::run(args),
        Command::Audit(args) => audit::run(args),
        Command::Health(args) => health::run(&args),
        Command::Node(args) => node::run(*args),
        Command::Nodes(args) => node::many::run(args),
        Command::Network(args) => network::run(&args),
        Command::Genesis(args) => genesis::run(&args),
        Command::Completions { shell } => {
            let mut script = Vec::new();
            clap_complete::generate(shell, &mut Program::command(), "thistle", &mut script);
            output::line(String::from_utf8_lossy(&script))
        }
    };
    outcome.map_or_else(|error| exit_with(&error), |()| ExitCode::SUCCESS)
}
