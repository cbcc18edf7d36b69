//! `thistle node moved`.

use std::path::Path;

use anyhow::{Result, ensure};
use serde_json::json;
use thistle_daemon::NodeDirectory;
use thistle_program::output::{Format, notice};

#[derive(clap::Args)]
pub struct Args {
    /// Confirm that the node has not run on any other store since this one was copied
    #[arg(long)]
    yes: bool,
}

pub fn run(directory: &Path, args: &Args, format: Format) -> Result<()> {
    let directory = NodeDirectory::open(directory)?;
    directory.network()?;
    ensure!(
        args.yes,
        "a backup that passes for the newest store can undo payments; if the node was stopped \
         before this store was copied, and has run on no other since, run it again with --yes"
    );
    if let Err(error) = directory.note_moved_for_good()? {
        notice!("if the old directory is still there, it can pass for the newest ({error})");
    }
    format.print(&json!({"moved": true}), "The node will go on from this store. Delete the one that it was copied from, and start the node.")
}
