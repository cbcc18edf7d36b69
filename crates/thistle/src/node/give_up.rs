//! `thistle node give-up-store`.

use std::path::Path;

use anyhow::{Result, ensure};
use serde_json::json;
use thistle_daemon::control;
use thistle_program::output::Format;

#[derive(clap::Args)]
pub struct Args {
    /// Confirm that no copy of the real store can be found
    #[arg(long)]
    yes: bool,
}

pub fn run(directory: &Path, args: &Args, format: Format) -> Result<()> {
    let status = control::status(directory)?.node;
    ensure!(status.awaits_old_disk, "this node is not waiting for another store");
    ensure!(
        args.yes,
        "the money in a stalled cell may be lost for good by this; if the real store cannot be \
         found, run it again with --yes"
    );
    control::give_up_store(directory)?;
    format.print(&json!({"given_up": true}), "The node will be a member again shortly.")
}
