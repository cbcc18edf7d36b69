//! `thistle health`.

use std::path::PathBuf;

use anyhow::{Result, ensure};
use thistle_audit::Health;
use thistle_program::files::{nobody_answers, read_network};
use thistle_program::output::{Format, notice};
use thistle_runtime::Driver;

#[derive(clap::Args)]
#[command(after_help = "\
Example:
  thistle health --network net/network.toml

It asks every member, and exits 0 only if a majority is at work in every cell. Silent members and crowded
cells are named, but the network is well as long as they stall nothing.")]
pub struct Args {
    /// The network file
    #[arg(long, value_name = "FILE")]
    network: PathBuf,
    #[command(flatten)]
    format: Format,
}

pub fn run(args: &Args) -> Result<()> {
    let (mut driver, mut host) = Driver::host(&read_network(&args.network)?)?;
    let client = host.client();
    let health = driver.block_on(&mut host, Health::of(&client))?;
    args.format.print(&health, &health)?;
    if health.members == 0 {
        notice!("{}{}", nobody_answers(&args.network), client.gateway_failures());
    }
    ensure!(health.well, "the network is not well");
    Ok(())
}
