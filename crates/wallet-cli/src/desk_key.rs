//! `desk-key`.

use anyhow::{Context, Result};
use serde_json::json;
use thistle_embed::local::{self, Directory};
use thistle_program::output::Format;

use crate::Session;
use crate::passphrase::ask_passphrase;
use crate::patience::Patience;
use crate::upgrade::confirm;

const WARNING: &str = "First install this release wherever the wallet is used, watch-only copies and \
    servers included. Once it takes desks, earlier releases stop working with it, for good";

#[derive(clap::Args)]
pub struct Args {
    /// Go online once, to let a wallet that has been online take desks; earlier releases then stop working with it
    #[arg(long = "move")]
    moves: bool,
    /// Every copy of the wallet has this release, so do not ask
    #[arg(long, requires = "moves")]
    yes: bool,
    #[command(flatten)]
    patience: Patience,
}

pub fn run(directory: Directory, args: &Args, format: Format) -> Result<()> {
    let network = directory.network()?.id();
    let secret = directory.unlock(ask_passphrase)?;
    let key = secret.desk_key(network)?;
    if args.moves {
        let session = local::Session::open_unlocked(args.patience.bound(directory), &secret)?;
        admit_desks(session.into(), args)?;
    }
    format.print(&json!({ "desk_key": key }), &key)
}

fn admit_desks(mut session: Session, args: &Args) -> Result<()> {
    let (wallet, client) = (session.wallet.clone(), session.client());
    anyhow::ensure!(!wallet.is_desk(), "--move needs the seed; run it at a copy that has that");
    if !args.yes && !wallet.may_upgrade()? {
        confirm(WARNING)?;
    }
    let patience = args.patience.for_payment();
    // A desk cannot finish what copies with the seed have left half done.
    session.refresh(Some(patience)).context("nothing was changed")?;
    Ok(session.block_on(client.timeout(patience, wallet.admit_desks()))?.context(
        "too few nodes answered in time, so the wallet may or may not take desks; run the same \
         command again",
    )??)
}
