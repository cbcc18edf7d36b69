//! `balance`.

use std::time::Duration;

use anyhow::Result;
use serde::Deserialize;
use serde_json::{Value, json};
use thistle_embed::local::Directory;
use thistle_money::Amount;
use thistle_program::output::{Format, notice};
use thistle_wallet::Balance;

use crate::asking::Source;

pub const ENTRIES_PER_READ: usize = 1024;
const NOT_UP_TO_DATE: &str =
    "NOT UP TO DATE: these amounts may be too high or too low. Run `sync`.";
pub const STALLED_RECORDS: &str = "a stalled cell holds some of this wallet's records, so payments from before it stalled may be missing until it reopens";
pub const STOPPED: &str = "STOPPED: stalled cells hold two of the three places where this wallet keeps its records. \
    It cannot sync or pay, whatever is shown as spendable, until one reopens. Payments that wait are then paid. \
    If they are lost for good, `rescue` moves the coins to a new wallet.";

#[derive(clap::Args)]
pub struct BalanceArgs {
    /// How long the network has to confirm that the balance is up to date. Thousands of coins get up to 4 times that
    #[arg(long, default_value_t = 5, value_name = "SECONDS")]
    timeout: u32,
}

#[derive(Deserialize)]
struct Served(#[serde(with = "Fields")] Balance);

#[derive(Deserialize)]
#[serde(remote = "Balance")]
struct Fields {
    spendable: Amount,
    pending: Amount,
    frozen: Amount,
    complete: bool,
    has_stalled_records: bool,
    coins_checked_unix_ms: Option<u64>,
}

pub fn balance_json(balance: Balance) -> Value {
    json!({
        "spendable": balance.spendable, "pending": balance.pending, "frozen": balance.frozen,
        "complete": balance.complete, "has_stalled_records": balance.has_stalled_records,
    })
}

pub fn describe(balance: Balance) -> String {
    let mut text =
        format!("Spendable: {} tokens\nPending: {} tokens", balance.spendable, balance.pending);
    if balance.frozen > Amount::ZERO {
        text += &format!(
            "\nFrozen: {} tokens, until a stalled cell of the network reopens",
            balance.frozen
        );
    }
    if balance.complete { text } else { format!("{text}\n{}", caveat(balance)) }
}

fn caveat(incomplete: Balance) -> String {
    match incomplete.has_stalled_records {
        true => format!("NOT UP TO DATE: {STALLED_RECORDS}."),
        false => NOT_UP_TO_DATE.to_owned(),
    }
}

/// It exits 0 whenever it has answered: a waiting payment must not end a script that only shows a
/// balance. `sync` prints the same fields, and exits 0 only if they are complete.
pub fn balance(directory: Directory, args: &BalanceArgs, format: Format) -> Result<()> {
    let balance = match Source::open(directory)? {
        Source::Folder(mut session) => {
            let (wallet, patience) =
                (session.wallet.clone(), Duration::from_secs(args.timeout.into()));
            session.block_on(wallet.checked_balance(patience))?
        }
        Source::Server(server) => server.get_json::<Served>("balance", &[("check_coins", true)])?.0,
    };
    if format.json && !balance.complete {
        // A script that picks out one field would hide this from its log.
        notice!("{}", caveat(balance));
    }
    format.print(&balance_json(balance), describe(balance))
}
