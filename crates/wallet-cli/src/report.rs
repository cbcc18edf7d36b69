//! `balance` and `history`.

use std::io::{self, BufWriter, Write};
use std::time::Duration;

use anyhow::Result;
use serde_json::{Value, json};
use thistle_money::Amount;
use thistle_program::output::{Format, notice, results};
use thistle_sheets::history::{CSV_HEADER, Reader, Row, csv};
use thistle_wallet::Balance;

use crate::Session;

pub const ENTRIES_PER_READ: usize = 1024;
const INCOMPLETE: &str = "INCOMPLETE: this wallet is still being restored; run `sync`.";
const NOT_UP_TO_DATE: &str =
    "NOT UP TO DATE: these amounts may be too high or too low. Run `sync`.";
pub const STALLED_RECORDS: &str = "a stalled cell holds some of this wallet's records, so payments from before it stalled may be missing until it reopens. New payments arrive, and what is spendable can be spent";

#[derive(clap::Args)]
pub struct BalanceArgs {
    /// How long the network has to confirm that the balance is up to date. Thousands of coins get up to 4 times that
    #[arg(long, default_value_t = 5, value_name = "SECONDS")]
    timeout: u32,
}

#[derive(clap::Args)]
pub struct HistoryArgs {
    /// Print CSV, with amounts in tokens
    #[arg(long, conflicts_with = "json")]
    csv: bool,
    /// List only the entries after this cursor, such as 0, and no payments that are under way
    #[arg(long, value_name = "CURSOR")]
    after: Option<u64>,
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
pub fn balance(session: &mut Session, args: &BalanceArgs, format: Format) -> Result<()> {
    let (wallet, patience) = (session.wallet.clone(), Duration::from_secs(args.timeout.into()));
    let balance = session.block_on(wallet.checked_balance(patience))?;
    if format.json && !balance.complete {
        // A script that picks out one field would hide this from its log.
        notice!("{}", caveat(balance));
    }
    format.print(&balance_json(balance), describe(balance))
}

fn line(row: &Row) -> String {
    let number = row.sequence.map(|it| it.to_string()).unwrap_or_default();
    let mut line = format!("{:>4}  {}  {:<8} {:>14}", number, row.time, row.kind, row.amount);
    if let Some(address) = row.address.filter(|_| row.kind != "received") {
        line += &format!("  to {address}");
    }
    // Quoted and escaped, so that a memo cannot pass for another line or move the cursor.
    if !row.memo.is_empty() {
        line += &format!("  memo {:?}", row.memo);
    }
    if let Some(payout) = &row.payout {
        line += &format!("  payout {payout:?}");
    }
    if let Some(id) = &row.id
        && (row.payout.is_none() || row.sequence.is_none())
    {
        line += &format!("  id {id:?}");
    }
    // No order has run in this command, so only a stored cancel leads there.
    if row.is_being_refused {
        line += "  (it is being cancelled: `cancel ID` or `sync` finds out if that was in time)";
    } else if row.sequence.is_none() && row.id.is_none() {
        line += "  (unfinished: `sync` goes on with it)";
    } else if row.sequence.is_none() {
        line += "  (unfinished: `sync` goes on with it, and `cancel ID` tries to stop it)";
    }
    line
}

fn each_page(
    session: &Session,
    reader: &mut Reader,
    mut visit: impl FnMut(&[Row]) -> io::Result<()>,
) -> Result<()> {
    while let rows @ [_, ..] = &reader.read(&session.wallet)?[..] {
        visit(rows)?;
    }
    Ok(())
}

pub fn history(session: &Session, args: &HistoryArgs, format: Format) -> Result<()> {
    let is_partial = session.wallet.balance().has_stalled_records;
    if session.wallet.is_restoring() {
        notice!("{INCOMPLETE}");
    } else if is_partial {
        notice!("INCOMPLETE: {STALLED_RECORDS}.");
    }
    for order in session.wallet.orders()?.iter().filter(|order| order.is_sent) {
        notice!(
            "The payment with the id {:?} is sent, but its recipients may not see it until you `sync`.",
            order.id
        );
    }
    // The session's executor would also start the wallet's work on the network.
    let reader = futures_executor::block_on(Reader::new(&session.wallet, args.after))?;
    let mut reader = reader.ok_or(thistle_embed::Error::ForeignCursor)?;
    let mut out = BufWriter::new(results());
    if args.csv {
        write!(out, "{CSV_HEADER}")?;
        each_page(session, &mut reader, |rows| write!(out, "{}", csv(rows)))?;
    } else if format.json {
        let mut separator = "";
        write!(out, "[")?;
        let mut print = |row: &Row| {
            let before = std::mem::replace(&mut separator, ",");
            write!(out, "{before}{}", serde_json::to_string(row)?)
        };
        each_page(session, &mut reader, |rows| rows.iter().try_for_each(&mut print))?;
        writeln!(out, "]")?;
    } else {
        let mut is_empty = true;
        each_page(session, &mut reader, |rows| {
            is_empty = false;
            rows.iter().try_for_each(|row| writeln!(out, "{}", line(row)))
        })?;
        if is_empty && !is_partial {
            writeln!(out, "No payments. `sync` collects any that are waiting.")?;
        }
    }
    out.flush()?;
    if args.after.is_some() && !format.json {
        notice!("To go on from here, at any copy, use --after {}.", reader.cursor());
    }
    Ok(())
}
