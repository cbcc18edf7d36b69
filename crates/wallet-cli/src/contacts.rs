//! `contact`, and the names that `send` takes.

use anyhow::{Context, Result, ensure};
use serde_json::json;
use thistle_embed::local::Directory;
use thistle_embed::{Contact, Handle};
use thistle_money::WalletAddress;
use thistle_program::output::{Format, notice};
use thistle_teller::failure::Code;

use crate::Session;
use crate::failure::because;
use crate::patience::Patience;

#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Give an address a name, which `send` takes and `history` shows
    Add {
        /// Up to 64 bytes. Case does not count
        name: String,
        /// It keeps this address until you remove it
        address: WalletAddress,
        #[command(flatten)]
        patience: Patience,
    },
    /// Take a name away
    Remove {
        /// The contact's name
        name: String,
        #[command(flatten)]
        patience: Patience,
    },
    /// List the contacts
    List,
}

pub fn run(directory: Directory, args: Args, format: Format) -> Result<()> {
    let (name, address, patience) = match args.command {
        Command::List => return list(&mut Session::open_in(directory)?, format),
        Command::Add { name, address, patience } => (name, Some(address), patience),
        Command::Remove { name, patience } => (name, None, patience),
    };
    let mut session = Session::open_in(patience.bound(directory))?;
    let wallet = handle(&session, &patience);
    let change = match address {
        Some(address) => wallet.add_contact(&name, address),
        None => wallet.remove_contact(&name),
    };
    let changed = session.block_on(change)?.map_err(|error| match error {
        thistle_embed::Error::Unavailable => because(
            Code::Unavailable,
            "too few nodes answered, so the contact may or may not change; run the same command again",
        ),
        error => error.into(),
    })?;
    ensure!(
        changed || address.is_some(),
        because(Code::NotFound, format!("no contact is named {name:?}"))
    );
    let text = match address {
        Some(address) => format!("{name:?} is {address}"),
        None => format!("{name:?} is removed."),
    };
    format.print(&json!({ "name": name, "address": address, "changed": changed }), text)
}

fn handle(session: &Session, patience: &Patience) -> Handle {
    session.handle().with_patience(patience.for_payment())
}

fn list(session: &mut Session, format: Format) -> Result<()> {
    let list = session.handle().contacts();
    let list = session.block_on(list)??;
    if !list.complete {
        notice!("NOT CONFIRMED: another copy of the wallet may have changed these.");
    }
    let line = |Contact { name, address }: &Contact| format!("{address}  {name:?}");
    let mut lines = Vec::from_iter(list.contacts.iter().map(line));
    if lines.is_empty() {
        lines.push("No contacts. Add one with `contact add NAME ADDRESS`.".to_owned());
    }
    format.print(&list, lines.join("\n"))
}

/// The address that `name` has now, whichever copy last changed it.
pub(crate) fn address_of(
    session: &mut Session,
    name: &str,
    patience: &Patience,
) -> Result<WalletAddress> {
    let contact = handle(session, patience).contact(name);
    let contact = session
        .block_on(contact)?
        .context("the contacts could not be read, so no new payment was begun")?;
    let unknown =
        format!("{name:?} is no Thistle address, and no contact's name. This command paid nothing");
    Ok(contact.ok_or_else(|| because(Code::Invalid, unknown))?.address)
}
