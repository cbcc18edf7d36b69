//! The `thistle wallet` commands: a [`Wallet`](thistle_wallet::Wallet) with a folder and a socket.

mod asking;
mod cancel;
mod contacts;
pub mod decoders;
mod desk;
mod desk_key;
mod failure;
mod history;
mod meanwhile;
mod moving;
mod passphrase;
mod patience;
mod payout;
mod progress;
mod proofs;
mod receive;
mod report;
mod rescue;
mod send;
mod session;
mod setup;
mod sign;
mod untold;
mod upgrade;
mod waiting_cancels;

use std::path::PathBuf;

use anyhow::{Context, Result};
use serde_json::json;
pub use thistle_embed::local::{Passphrase, new_seed, seed_words};
use thistle_program::output::Format;

use crate::failure::of_payment;
pub use crate::failure::{exit_with, exit_with_usage};
pub use crate::passphrase::{choose_passphrase, passphrase_from_environment};
pub use crate::payout::{decimal_mark, read_sheet};
pub use crate::session::Session;
pub use crate::setup::{create_funded, how_to_see_words};
pub use crate::sign::UNBORN_NETWORK;

const EXAMPLES: &str = "\
Examples:
  thistle wallet --dir alice create --network network.toml
  thistle wallet --dir alice address --amount 12.5 --qr
  thistle wallet --dir alice sync
  thistle wallet --dir alice send ADDRESS 2.5 --id rent-march
  thistle wallet --dir alice payout operators.csv --dry-run
  thistle wallet --dir again restore --network network.toml < words.txt

With --json, amounts are in base units. THISTLE_PASSPHRASE replaces the passphrase prompt.
A command that pays exits 1 if it was refused, and 3 if it may yet pay: then repeat it.";

/// The arguments of `thistle wallet`.
#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Args {
    /// The wallet's folder
    #[arg(long, global = true, env = "THISTLE_WALLET", value_name = "FOLDER")]
    dir: Option<PathBuf>,
    #[command(flatten)]
    format: Format,
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Make a wallet, and show its seed words
    Create(setup::NetworkFile),
    /// Rebuild a wallet from the seed words on standard input
    Restore {
        #[command(flatten)]
        args: setup::RebuildArgs,
        /// Use no network, as for a signer
        #[arg(long, conflicts_with = "timeout")]
        offline: bool,
    },
    /// Show an address to be paid at, or a payment request
    Address(receive::AddressArgs),
    /// Collect incoming payments, and finish interrupted ones
    Sync {
        /// At a desk: write a plan that pays nobody to this file, so that the signer can clear the inboxes
        #[arg(long, value_name = "PLAN")]
        unsigned: Option<PathBuf>,
        #[command(flatten)]
        patience: patience::Patience,
    },
    /// Show the balance, and whether it is up to date
    Balance(report::BalanceArgs),
    /// List the payments in and out, or close a month
    History(history::Args),
    /// Pay an address, a contact or a payment request
    Send(send::Args),
    /// Add, remove and list names for addresses, which every copy of the wallet shares
    Contact(contacts::Args),
    /// Stop a payment that has not finished, on every copy of the wallet
    Cancel(cancel::Args),
    /// Pay every row of a CSV file, exactly once; or finish or correct such a payout
    Payout(payout::Args),
    /// List the payouts of every copy of the wallet
    Payouts(patience::Patience),
    /// Let a wallet from an earlier release make payouts; earlier releases then stop working with it
    Upgrade(upgrade::Args),
    /// Run the HTTP API and its page
    Serve(thistle_serve::Args),
    /// Print the note of one of your payments, to hand over as text
    Note(proofs::ProveArgs),
    /// Collect a payment from a note that was handed over as text
    Import(receive::ImportArgs),
    /// Print a proof that one of your payments was made
    Prove(proofs::ProveArgs),
    /// Check a proof of payment; this needs no wallet
    CheckProof(proofs::CheckArgs),
    /// Check every ancestor of your coins for yourself
    Verify(proofs::VerifyArgs),
    /// Move all the money to a new wallet, as after a leak of the seed words
    MoveTo(moving::Args),
    /// Move the coins to a new wallet, if two of this one's homes are frozen for good, or its desk's key was stolen
    Rescue(rescue::Args),
    /// Show the key that lets a watch-only wallet follow this one
    ViewKey,
    /// Show the key for a desk: an online copy that cannot spend, and pays what this wallet signs
    DeskKey(desk_key::Args),
    /// Make a watch-only wallet or a desk from the view key or desk key on standard input
    Watch(setup::RebuildArgs),
    /// Show a desk's plan and sign it, with no network
    Sign(sign::Args),
    /// Pay a plan that has come back signed
    Submit(desk::SubmitArgs),
    /// List or restore the plans that this wallet has signed
    Journal(sign::JournalArgs),
    /// Show the address at which a new network can pay the seed words on standard input; this needs no wallet
    GenesisAddress(sign::GenesisAddressArgs),
    /// Show the seed words again
    SeedWords,
    /// Change the passphrase
    Passphrase,
}

/// Runs one command.
pub fn run(args: Args) -> Result<()> {
    let format = args.format;
    let directory =
        args.dir.as_deref().map(session::directory).context("name the wallet's folder with --dir");
    match args.command {
        Command::Create(file) => setup::create(&directory?, &file, format),
        Command::Restore { args, offline: false } => setup::restore(&directory?, &args, format),
        Command::Restore { args, .. } => sign::restore(&directory?, &args.file.network, format),
        Command::Sign(args) => sign::run(&directory?, &args, format),
        Command::Submit(args) => desk::submit(directory?, &args, format).map_err(of_payment),
        Command::Journal(args) => sign::journal(&directory?, &args, format),
        Command::GenesisAddress(args) => sign::genesis_address(&args, format),
        Command::Watch(args) => setup::watch(&directory?, &args, format),
        Command::ViewKey => setup::show_view_key(&directory?, format),
        Command::DeskKey(args) => desk_key::run(directory?, &args, format),
        Command::SeedWords => setup::show_seed_words(&directory?, format),
        Command::Passphrase => setup::change_passphrase(&directory?, format),
        Command::Address(args) => receive::address(&directory?, args, format),
        Command::Sync { unsigned: Some(plan), patience } => {
            desk::plan_upkeep(directory?, &plan, &patience, format)
        }
        Command::Sync { patience, .. } => receive::sync(
            &mut Session::open_for_network(patience.bound(directory?), None)?,
            &patience,
            format,
        ),
        Command::Import(args) => receive::import(directory?, &args, format),
        Command::Balance(args) => report::balance(directory?, &args, format),
        Command::History(args) => history::run(directory?, args, format),
        Command::Send(args) if args.unsigned.is_some() => send::run(directory?, args, format),
        Command::Send(args) => send::run(directory?, args, format).map_err(of_payment),
        Command::Cancel(args) => cancel::run(directory?, &args, format).map_err(of_payment),
        Command::Payout(args) if args.digest => payout::digest(directory, &args, format),
        Command::Payout(args) => payout::run(directory?, &args, format),
        Command::Contact(args) => contacts::run(directory?, args, format),
        Command::MoveTo(args) => moving::run(directory?, &args, format).map_err(of_payment),
        Command::Payouts(patience) => payout::list(directory?, &patience, format),
        Command::Upgrade(args) => upgrade::run(directory?, &args, format),
        Command::Prove(args) => proofs::prove(directory?, &args, format),
        Command::Verify(args) => proofs::verify(&mut Session::open_in(directory?)?, args, format),
        Command::Rescue(args) => rescue::run(directory?, &args, format),
        Command::Note(args) => proofs::note(&mut Session::open_in(directory?)?, &args, format),
        Command::Serve(args) => serve(Session::open_in(directory?)?, &args, format),
        Command::CheckProof(args) => proofs::check(&args, format),
    }
}

fn serve(mut session: Session, args: &thistle_serve::Args, format: Format) -> Result<()> {
    session.wallet.check_unrescued()?;
    let (folder, wallet) = (session.directory.path(), session.wallet.clone());
    let server = thistle_serve::Server::start(args, folder, wallet, session.client())?;
    session.directory.announce_server(&server.url())?;
    format.print(&json!({ "url": server.url(), "secrets": server.folder() }), server.greeting())?;
    session.block_on(server.run())?
}
