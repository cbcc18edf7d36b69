//! `upgrade`.

use std::io::{self, IsTerminal};

use anyhow::{Context, Result, ensure};
use serde_json::json;
use thistle_embed::local::Directory;
use thistle_program::output::{Format, notice};

use crate::Session;
use crate::patience::Patience;

const WARNING: &str = "First install this release wherever the wallet is used, watch-only copies and \
    servers included. After the upgrade, earlier releases stop working with it, for good";

#[derive(clap::Args)]
pub struct Args {
    /// Every copy of the wallet has this release, so do not ask
    #[arg(long)]
    yes: bool,
    #[command(flatten)]
    patience: Patience,
}

/// Fails unless somebody at a terminal agrees.
pub fn confirm(warning: &str) -> Result<()> {
    ensure!(io::stdin().is_terminal(), "nothing was done. {warning}. Then add --yes");
    notice!("{warning}.\nType `yes` to go on:");
    let answer = io::stdin().lines().next().transpose()?.unwrap_or_default();
    ensure!(answer.trim() == "yes", "nothing was done");
    Ok(())
}

pub fn run(directory: Directory, args: &Args, format: Format) -> Result<()> {
    let mut session = Session::open_in(args.patience.bound(directory))?;
    session.ensure_can_pay()?;
    let (wallet, client) = (session.wallet.clone(), session.client());
    let stops_no_copy = wallet.may_upgrade()? && wallet.may_close();
    if !args.yes && !stops_no_copy {
        confirm(WARNING)?;
    }
    session.block_on(client.timeout(args.patience.for_payment(), wallet.upgrade()))?.context(
        "too few nodes answered in time, so the wallet may or may not be upgraded; run the same \
         command again",
    )??;
    let text = "The wallet is upgraded, and every copy can make payouts and close a month. \
        Earlier releases no longer work with it.";
    format.print(&json!({ "upgraded": true }), text)
}
