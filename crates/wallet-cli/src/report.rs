//! `balance` and `history`.

use std::io::{self, BufWriter, Write};

use anyhow::Result;
use jiff::Timestamp;
use serde::Serialize;
use serde_json::{Value, json};
use thistle_money::{Amount, OneTimeKey, TxId, WalletAddress};
use thistle_program::output::{Format, notice};
use thistle_wallet::{Balance, Entry, Kind};

use crate::Session;
use crate::cells::{inert, plain};

const ENTRIES_PER_READ: usize = 1024;
const INCOMPLETE: &str = "INCOMPLETE: this wallet is still being restored; run `sync`.";

#[derive(clap::Args)]
pub struct HistoryArgs {
    /// Print CSV, with amounts in tokens
    #[arg(long, conflicts_with = "json")]
    csv: bool,
    /// List only the entries after this number
    #[arg(long, default_value_t = 0, value_name = "NUMBER")]
    after: u64,
}

pub fn balance_json(balance: Balance) -> Value {
    json!({ "spendable": balance.spendable, "pending": balance.pending, "complete": balance.complete })
}

pub fn describe(balance: Balance) -> String {
    let text =
        format!("Spendable: {} tokens\nPending: {} tokens", balance.spendable, balance.pending);
    if balance.complete { text } else { format!("{text}\n{INCOMPLETE}") }
}

pub fn balance(session: &Session, format: Format) -> Result<()> {
    let balance = session.wallet.balance();
    format.print(&balance_json(balance), describe(balance))
}

#[derive(Serialize)]
struct Row {
    sequence: u64,
    time: String,
    kind: &'static str,
    amount: Amount,
    /// The recipient: one of our own addresses, if the payment came in.
    address: Option<WalletAddress>,
    memo: String,
    id: Option<String>,
    key: OneTimeKey,
    transaction: Option<TxId>,
    /// The `--id` of the payout that this was a row of.
    payout: Option<String>,
}

impl Row {
    fn new(entry: Entry, session: &Session) -> Result<Row> {
        let (kind, address, id, transaction) = match entry.kind {
            Kind::Received { address_index } => {
                ("received", session.wallet.address_at(address_index)?, None, None)
            }
            Kind::Sent { transaction, to, id } => ("sent", to, id, Some(transaction)),
            Kind::Lost => ("lost", None, None, None),
        };
        let seconds = i64::try_from(entry.unix_ms / 1000).unwrap_or(i64::MAX);
        let time = Timestamp::from_second(seconds).unwrap_or(Timestamp::MAX).to_string();
        let Entry { sequence, amount, key, memo, .. } = entry;
        Ok(Row { sequence, time, kind, amount, address, memo, id, key, transaction, payout: None })
    }

    fn cells(&self) -> [String; 10] {
        let shown = |value: Option<String>| value.unwrap_or_default();
        [
            self.sequence.to_string(),
            self.time.clone(),
            self.kind.to_owned(),
            self.amount.to_string(),
            shown(self.address.map(|address| address.to_string())),
            inert(&self.memo),
            shown(self.id.as_deref().map(inert)),
            self.key.to_string(),
            shown(self.transaction.map(|id| id.to_string())),
            shown(self.payout.as_deref().map(inert)),
        ]
    }

    fn line(&self) -> String {
        let mut line =
            format!("{:>4}  {}  {:<8} {:>14}", self.sequence, self.time, self.kind, self.amount);
        if let (Some(address), Some(_)) = (self.address, self.transaction) {
            line += &format!("  to {address}");
        }
        // Quoted and escaped, so that a memo cannot pass for another line or move the cursor.
        if !self.memo.is_empty() {
            line += &format!("  memo {:?}", self.memo);
        }
        if let Some(payout) = &self.payout {
            line += &format!("  payout {payout:?}");
        } else if let Some(id) = &self.id {
            line += &format!("  id {id:?}");
        }
        line
    }
}

fn each_row(
    session: &Session,
    mut after: u64,
    mut visit: impl FnMut(Row) -> Result<()>,
) -> Result<()> {
    let payouts = crate::payout::names(&session.wallet)?;
    loop {
        let entries = session.wallet.history(after, ENTRIES_PER_READ)?;
        let Some(last) = entries.last() else { return Ok(()) };
        after = last.sequence;
        for entry in entries {
            let row = Row::new(entry, session)?;
            visit(Row { payout: row.id.as_ref().and_then(|id| payouts.get(id)).cloned(), ..row })?;
        }
    }
}

pub fn history(session: &Session, args: &HistoryArgs, format: Format) -> Result<()> {
    if !session.wallet.balance().complete {
        notice!("{INCOMPLETE}");
    }
    let mut out = BufWriter::new(io::stdout().lock());
    if args.csv {
        let mut writer = csv::Writer::from_writer(&mut out);
        let header = [
            "sequence",
            "time",
            "kind",
            "amount",
            "address",
            "memo",
            "id",
            "key",
            "transaction",
            "payout",
        ];
        writer.write_record(header)?;
        each_row(session, args.after, |row| {
            Ok(writer.write_record(row.cells()).map_err(plain)?)
        })?;
        writer.flush()?;
    } else if format.json {
        let mut separator = "";
        write!(out, "[")?;
        each_row(session, args.after, |row| {
            let before = std::mem::replace(&mut separator, ",");
            Ok(write!(out, "{before}{}", serde_json::to_string(&row)?)?)
        })?;
        writeln!(out, "]")?;
    } else if session.wallet.last_sequence() <= args.after {
        writeln!(out, "No payments. `sync` collects any that are waiting.")?;
    } else {
        each_row(session, args.after, |row| Ok(writeln!(out, "{}", row.line())?))?;
    }
    Ok(out.flush()?)
}
