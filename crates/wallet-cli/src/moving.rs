//! `move-to`: leaving a seed that may have leaked.

use std::io::{IsTerminal, stdin};

use anyhow::{Result, ensure};
use serde_json::json;
use thistle_embed::local::{Directory, sweep_as};
use thistle_money::{Amount, WalletAddress};
use thistle_program::output::Format;
use thistle_teller::failure::Code;
use thistle_wallet::{Balance, SendError, Sweep, WalletError};

use crate::Session;
use crate::failure::{because, print_before, unless_coded};
use crate::patience::Patience;
use crate::untold::telling_unpaid;

const STAYS: [&str; 5] = [
    "Payment ids. The new wallet does not know which have paid, and would pay them again. Keep `history --csv`.",
    "Payouts. Give the new wallet only their unpaid rows, which `payout --id ID --status` lists here.",
    "The history, its proofs, contacts and invoices.",
    "Addresses. Payments to the old ones still come here, so tell your payers, and run this again for late ones.",
    "Seats. A node has its own key, and is paid at its `payout_address`: change that at each node.",
];

#[derive(clap::Args)]
pub struct Args {
    /// The new wallet's address
    address: WalletAddress,
    /// Ask no question
    #[arg(long)]
    yes: bool,
    #[command(flatten)]
    patience: Patience,
}

pub fn run(directory: Directory, args: &Args, format: Format) -> Result<()> {
    let Args { address, yes, patience } = args;
    let keys = address.keys_on(directory.network()?.id());
    keys.map_err(|error| because(Code::Invalid, error))?;
    if !yes && stdin().is_terminal() {
        confirm(address).map_err(unless_coded(Code::Invalid))?;
    }
    let mut session = Session::open_for_network(patience.bound(directory), Some(*address))?;
    ensure!(!session.wallet.is_watch_only(), SendError::WatchOnly);
    ensure!(!session.wallet.is_desk(), WalletError::Desk);
    telling_unpaid(&mut session, |session| move_all(session, args, format))
}

fn move_all(session: &mut Session, args: &Args, format: Format) -> Result<()> {
    let Args { address, patience, .. } = args;
    // A thief may be racing us, so what this copy knows goes first. That also stops at a mistaken address.
    let mut moved = sweep(session, args)?;
    let report = session.sync(patience.for_sync())?;
    moved += sweep(session, args)?;
    session.try_to_archive()?;

    let left = Balance { complete: report.balance.complete, ..session.wallet.balance().into() };
    let Balance { spendable, pending, frozen, complete, .. } = left;
    let waiting = session.waiting()?.len();
    let failure = if waiting > 0 {
        Some(because(
            Code::OutcomeUnknown,
            "some payments are unfinished, as `history` shows; run this again",
        ))
    } else {
        let doubt =
            "some money may be left in this wallet. Keep its folder, and run this again later";
        (!complete || [spendable, pending, frozen] != [Amount::ZERO; 3])
            .then(|| because(Code::Unavailable, doubt))
    };
    let moved = Amount(moved);
    let mut text = format!("Moved now: {moved} tokens. `sync` the new wallet.\n");
    if failure.is_some() {
        text += &format!("What is left:\n{}\n", crate::report::describe(left));
    }
    text += &format!("What does not move:\n- {}", STAYS.join("\n- "));
    let mut value = crate::report::balance_json(left);
    (value["moved"], value["address"], value["stays"]) =
        (json!(moved), json!(address), json!(STAYS));
    print_before(failure.as_ref(), format, &value, text)?;
    failure.map_or(Ok(()), Err)
}

/// Pays what is spendable, and returns how much that was.
fn sweep(session: &mut Session, args: &Args) -> Result<u64> {
    let wallet = session.handle().with_patience(args.patience.for_payment());
    match session.block_on(sweep_as(&wallet, args.address, Sweep::MOVE))? {
        Ok(receipt) => Ok(receipt.map_or(0, |it| it.outputs[0].amount.0)),
        // Another copy has spent some meanwhile. What is left is told afterwards.
        Err(error) if error.is_conflict() || error.is_refusal() => Ok(0),
        Err(error) => Err(error.into()),
    }
}

fn confirm(address: &WalletAddress) -> Result<()> {
    eprint!("All that this wallet can spend goes to {address}\nType `move` to go on: ");
    let mut answer = String::new();
    stdin().read_line(&mut answer)?;
    ensure!(answer.trim() == "move", "nothing was moved");
    Ok(())
}
