//! `thistle node moving` and `moved`.

use std::path::Path;

use anyhow::{Result, ensure};
use serde_json::json;
use thistle_daemon::NodeDirectory;
use thistle_program::output::Format;

#[derive(clap::Args)]
pub struct Args {
    /// Confirm that the node has not run on any other store since this one was copied
    #[arg(long)]
    yes: bool,
    /// Confirm that the original, which was not voided, has been deleted or destroyed
    #[arg(long)]
    original_is_gone: bool,
}

pub fn prepare(directory: &Path, format: Format) -> Result<()> {
    let directory = NodeDirectory::open(directory)?;
    directory.network()?;
    ensure!(
        directory.awaits_first_store()? || directory.release_store()?,
        "this store is a copy; run this on the one that the node last ran on"
    );
    format.print(
        &json!({"moving": true}),
        "This store is void. Move or copy it, and run `thistle node moved` where the node is to go on.",
    )
}

pub fn run(directory: &Path, args: &Args, format: Format) -> Result<()> {
    let directory = NodeDirectory::open(directory)?;
    directory.network()?;
    ensure!(
        args.yes,
        "a backup that passes for the newest store can undo payments; if the node was stopped \
         before this store was copied, and has run on no other since, run it again with --yes"
    );
    if directory.awaits_first_store()? {
        return format.print(
            &json!({"moved": true}),
            "The node has no store yet. Delete any other copy of it, and start the node.",
        );
    }
    ensure!(
        directory.void_original()? || args.original_is_gone,
        "the store that this one was copied from is out of reach or has changed, and could still \
         pass for the newest; run `thistle node moving` on it, and copy it again. Only if it has \
         been deleted or destroyed, add --original-is-gone"
    );
    directory.note_moved()?;
    format.print(&json!({"moved": true}), "The node will go on from this store. Delete the one that it was copied from, and start the node.")
}
