//! Prints a payout file for made-up wallets: `payout_file NETWORK_FILE ROWS`.

use anyhow::{Context, Result};
use thistle_crypto::hash;
use thistle_program::files::read_network;
use thistle_wallet::{Seed, address_of};

fn main() -> Result<()> {
    let argument =
        |index| std::env::args().nth(index).context("usage: payout_file NETWORK_FILE ROWS");
    let network = read_network(argument(1)?.as_ref())?;
    println!("address,amount");
    for row in 0..argument(2)?.parse::<u32>()? {
        let address = address_of(&Seed(hash("example operator", &row).0), network.id());
        println!("{address},{}.{:02}", 1 + row % 3, row % 100);
    }
    Ok(())
}
