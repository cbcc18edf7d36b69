//! Making wallets, and showing their secrets.

use std::cell::Cell;
use std::io::{self, IsTerminal, Read};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail};
use serde_json::json;
use thistle_embed::local::{self, Directory, Passphrase, Past, Secret, new_seed, seed_words};
use thistle_money::Note;
use thistle_program::files::FileError;
use thistle_program::output::Format;
use thistle_wallet::Seed;
use zeroize::Zeroizing;

use crate::passphrase::{ask_passphrase, choose_passphrase, choose_passphrase_from, prompt};
use crate::patience::Patience;
use crate::{Session, receive, session};

const MAX_SECRET_TEXT_BYTES: u64 = 4096;
const NEW_PASSPHRASE_VARIABLE: &str = "THISTLE_NEW_PASSPHRASE";

#[derive(clap::Args)]
pub struct NetworkFile {
    /// The network's network.toml
    #[arg(long, value_name = "FILE")]
    pub network: PathBuf,
}

#[derive(clap::Args)]
pub struct RebuildArgs {
    #[command(flatten)]
    pub file: NetworkFile,
    #[command(flatten)]
    patience: Patience,
}

/// Makes a wallet in `folder` that holds the genesis coins in `notes`, without using the network.
///
/// An empty `passphrase` leaves its keys unprotected. Unless they come from
/// [`thistle_wallet::treasury_delivery`], the seed alone leads to the coins only after a sync or payment.
pub fn create_funded(
    folder: &Path,
    network_file: &Path,
    seed: &Seed,
    notes: &[Note],
    passphrase: Passphrase,
) -> Result<()> {
    let passphrase = || Ok(passphrase);
    let directory = session::directory(folder);
    local::Session::make(
        directory,
        network_file,
        || Ok(Secret::Seed(seed.0)),
        passphrase,
        Past::None(notes),
    )
    .map(drop)
}

/// For one who was not shown the seed words of the new wallet in `folder`.
pub fn how_to_see_words(folder: &Path) -> String {
    format!("Write down what `thistle wallet --dir {} seed-words` shows", folder.display())
}

pub fn create(directory: &Directory, file: &NetworkFile, format: Format) -> Result<()> {
    let seed = new_seed();
    let secret = || Ok(Secret::Seed(seed.0));
    let chosen = Cell::new(None);
    let made = format!("the wallet was made. {}", how_to_see_words(directory.path()));
    let session = local::Session::make(
        directory.clone(),
        &file.network,
        secret,
        || choose_passphrase().inspect(|it| chosen.set(Some(it.clone()))),
        Past::None(&[]),
    );
    let has_own_keys = || {
        let chosen = || chosen.take().context("no passphrase was chosen");
        directory.unlock(chosen).is_ok_and(|it| it == Secret::Seed(seed.0))
    };
    let session = match session {
        Err(error) if has_own_keys() => {
            bail!("{error:#}. But {made}")
        }
        session => session?,
    };
    let (address, words) = (session.wallet.address(), seed_words(&seed));
    format.print_after(
        &made,
        &json!({ "address": address, "seed_words": words }),
        format_args!(
            "Write down these seed words. They restore all your money, for you or for anyone who \
             sees them:\n\n{words}\n\nYour address:\n\n{address}"
        ),
    )
}

pub fn restore(directory: &Directory, args: &RebuildArgs, format: Format) -> Result<()> {
    rebuild(directory, args, || Secret::from_words(&read_secret("Seed words: ")?), format)
}

pub fn watch(directory: &Directory, args: &RebuildArgs, format: Format) -> Result<()> {
    rebuild(
        directory,
        args,
        || Secret::from_view_or_desk_key(&read_secret("View key or desk key: ")?),
        format,
    )
}

fn rebuild(
    directory: &Directory,
    args: &RebuildArgs,
    secret: impl FnOnce() -> Result<Secret>,
    format: Format,
) -> Result<()> {
    let (directory, network) = (args.patience.bound(directory.clone()), &args.file.network);
    let session = if directory.holds_wallet()? {
        local::Session::open_as(directory, network, &secret()?, ask_passphrase)?
    } else {
        local::Session::make(directory, network, secret, choose_passphrase, Past::Unknown)?
    };
    let mut session = Session::from(session);
    session.ensure_nothing_waits("restore")?;
    receive::sync(&mut session, &args.patience, format)
        .context("the wallet was made, but has not found all its money yet; run `sync` to go on")
}

pub(crate) fn read_secret(question: &str) -> Result<Zeroizing<String>> {
    if io::stdin().is_terminal() {
        return prompt(question);
    }
    let mut bytes = Zeroizing::new(Vec::new());
    let read = io::stdin().take(MAX_SECRET_TEXT_BYTES).read_to_end(&mut bytes);
    read.context("cannot read standard input")?;
    // Windows saves text with a byte order mark, often as UTF-16.
    Ok(Zeroizing::new(encoding_rs::UTF_8.decode(&bytes).0.into_owned()))
}

pub fn show_view_key(directory: &Directory, format: Format) -> Result<()> {
    let key = directory.unlock(ask_passphrase)?.view_key()?;
    format.print(&json!({ "view_key": key }), &key)
}

pub fn show_seed_words(directory: &Directory, format: Format) -> Result<()> {
    let Secret::Seed(seed) = directory.unlock(ask_passphrase)? else {
        bail!("a watch-only wallet or a desk has no seed words")
    };
    let words = seed_words(&Seed(seed));
    format.print(&json!({ "seed_words": words }), &words)
}

pub fn change_passphrase(directory: &Directory, format: Format) -> Result<()> {
    let secret = directory.unlock(ask_passphrase)?;
    match directory.save_secret(&secret, &choose_passphrase_from(NEW_PASSPHRASE_VARIABLE)?) {
        Err(error) if error.downcast_ref().is_some_and(FileError::has_replaced) => bail!(
            "{error}. So the new passphrase holds for now. Keep both, and run this again with the \
             one that opens the wallet"
        ),
        saved => saved.context("the passphrase was not changed")?,
    }
    format.print_after(
        "the passphrase was changed",
        &json!({ "changed": true }),
        "Changed. Old backups still open with the old passphrase.",
    )
}
