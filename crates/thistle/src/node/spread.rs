//! `thistle node spread`.

use std::path::Path;

use anyhow::{Result, ensure};
use serde_json::json;
use thistle_crypto::PublicKey;
use thistle_daemon::control;
use thistle_node::Spread;
use thistle_program::output::Format;

#[derive(clap::Args)]
#[group(required = true, multiple = true)]
pub struct Args {
    /// Whether this machine's nodes stand aside for each other
    mode: Option<Mode>,
    /// Free the place that a node had asked for when it was deleted. `status` names its key
    #[arg(long, value_name = "KEY")]
    forget: Option<PublicKey>,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Mode {
    /// Whatever the machine's share, if the network has enough machines
    On,
    /// Never, so that the machine's loss can freeze money
    Off,
    /// From when its share allows. This is the default
    Auto,
}

pub fn run(directory: &Path, args: &Args, format: Format) -> Result<()> {
    let status = control::status(directory)?;
    ensure!(status.board.is_some(), "the node runs an earlier release; restart it with this one");
    if let Some(key) = args.forget {
        ensure!(
            status.node.claimants.iter().any(|peer| peer.key == key),
            "this node is not waiting for {key}; ask the node whose `status` names that key"
        );
    }
    let spread = args.mode.map(|mode| match mode {
        Mode::On => Spread::On,
        Mode::Off => Spread::Off,
        Mode::Auto => Spread::Undecided,
    });
    ensure!(
        control::edit_board(directory, spread, args.forget)?,
        "nothing was changed, since the node has no seat yet, or a paused node holds the machine's board"
    );
    let status = control::status(directory)?;
    let (machine, error) = (status.address.ip(), status.board.and_then(|board| board.error));
    let text = match &error {
        None => format!("The nodes at {machine} follow that within seconds."),
        Some(error) => {
            format!("Only this node follows that, since it cannot use the board: {error}")
        }
    };
    format.print(
        &json!({"machine": machine, "spread": status.node.spread, "board_error": error}),
        text,
    )
}
