//! `history`.

use std::io::{self, BufWriter, Write};
use std::time::Duration;

use anyhow::{Result, bail};
use thistle_embed::local::Directory;
use thistle_money::WalletAddress;
use thistle_program::output::{Format, notice, parts};
use thistle_sheets::history::{Day, Form, Query, Reader, complete, explain};

use crate::Session;
use crate::asking::{Server, Source};
use crate::report::STALLED_RECORDS;

const RESTORING: &str = "INCOMPLETE: this wallet is still being restored; run `sync`.";
/// For a server of an earlier release, which gives no reason.
const MAY_LACK: &str = "Payments may be missing, and the balances wrong.";
/// As long as `balance` waits.
const PATIENCE: Duration = Duration::from_secs(5);

#[derive(clap::Args)]
pub struct Args {
    /// Print CSV, with amounts in tokens
    #[arg(long, conflicts_with = "json")]
    csv: bool,
    /// List only the entries after this cursor, such as 0, and no payments that are under way
    #[arg(long, value_name = "CURSOR")]
    after: Option<u64>,
    /// The first day, in UTC, as in 2027-03-01. A date adds the opening and closing balance
    #[arg(long, value_name = "DATE")]
    from: Option<Day>,
    /// The last day, which counts too. Once it has ended, this closes it: no later payment is dated in it
    #[arg(long, value_name = "DATE")]
    to: Option<Day>,
    /// Only payments with these words in their memo or id, or with this amount, key or address
    #[arg(long, value_name = "TEXT", allow_hyphen_values = true)]
    search: Option<String>,
    /// Only payments to this address, which may be one of this wallet's
    #[arg(long)]
    address: Option<WalletAddress>,
    /// Only the rows of the payout with this --id
    #[arg(long, value_name = "ID")]
    payout: Option<String>,
}

pub fn run(directory: Directory, args: Args, format: Format) -> Result<()> {
    let Args { csv, after, from, to, search, address, payout } = args;
    let query = Query { after, from, to, search, address, payout };
    if let Some(fault) = query.fault() {
        bail!(fault);
    }
    let form = match (csv, format.json) {
        (true, _) => Form::Csv,
        (_, true) => Form::Json,
        _ => Form::Text,
    };
    let cursor = match Source::open(directory)? {
        Source::Folder(mut session) => from_folder(&mut session, query, form)?,
        Source::Server(server) => from_server(&server, &query, form)?,
    };
    if after.is_some() && !format.json {
        notice!("To go on from here, at any copy, use --after {cursor}.");
    }
    Ok(())
}

fn from_folder(session: &mut Session, query: Query, form: Form) -> Result<String> {
    let wallet = session.wallet.clone();
    let is_dated = query.is_dated();
    let lack =
        if is_dated { session.block_on(complete(&wallet, &query, PATIENCE))?? } else { None };
    let is_complete = is_dated && lack.is_none();
    // Only entries that are on disk can be read, and the check may have made some.
    if wallet.last_sequence() < wallet.entries_made() {
        wallet.flush()?;
    }
    // The session's executor would also start the wallet's work on the network.
    let reader = futures_executor::block_on(Reader::new(&wallet, query, form, lack))?;
    let mut reader = reader.ok_or(thistle_embed::Error::ForeignCursor)?;
    let is_partial = !is_complete && wallet.balance().has_stalled_records;
    if wallet.is_restoring() {
        notice!("{RESTORING}");
    } else if let Some(lack) = lack {
        notice!("INCOMPLETE: {}", explain(lack));
    } else if is_partial {
        notice!("INCOMPLETE: {STALLED_RECORDS}.");
    }
    for order in wallet.orders()?.iter().filter(|order| order.is_sent) {
        notice!(
            "The payment with the id {:?} is sent, but its recipients may not see it until you `sync`.",
            order.id
        );
    }
    let mut out = BufWriter::new(parts(form == Form::Csv));
    while let Some(part) = reader.read(&wallet)? {
        out.write_all(part.as_bytes())?;
    }
    if form == Form::Text && reader.has_found_none() && !is_partial && !is_complete {
        writeln!(out, "No payments. `sync` collects any that are waiting.")?;
    }
    out.flush()?;
    Ok(reader.cursor().map(|it| it.to_string()).unwrap_or_default())
}

fn from_server(server: &Server, query: &Query, form: Form) -> Result<String> {
    let path = match form {
        Form::Text => "history.txt",
        Form::Csv => "history.csv",
        Form::Json => "history.json",
    };
    let (head, mut body) = server.get(path, query)?.into_parts();
    let header = |name| head.headers.get(name).and_then(|it| it.to_str().ok()).unwrap_or_default();
    if header("thistle-complete") != "true" {
        let why = Some(header("thistle-why")).filter(|it| !it.is_empty());
        notice!("INCOMPLETE: {}", why.unwrap_or(MAY_LACK));
    }
    io::copy(&mut body, &mut parts(form == Form::Csv))?;
    Ok(header("thistle-next").to_owned())
}
