//! `balance` and `history`.

use std::io::{self, BufWriter, Write};
use std::time::Duration;

use anyhow::Result;
use jiff::Timestamp;
use serde::Serialize;
use serde_json::{Value, json};
use thistle_money::{Amount, OneTimeKey, TxId, WalletAddress};
use thistle_program::output::{Format, notice};
use thistle_wallet::{Balance, Entry, Kind, OpenOrder, Payee, Recipient, Waiting};

use crate::Session;
use crate::cells::{inert, plain};

pub const ENTRIES_PER_READ: usize = 1024;
const INCOMPLETE: &str = "INCOMPLETE: this wallet is still being restored; run `sync`.";
const NOT_UP_TO_DATE: &str =
    "NOT UP TO DATE: these amounts may be too high or too low. Run `sync`.";
pub const STALLED_RECORDS: &str = "a stalled cell holds some of this wallet's records, so payments from before it stalled may be missing until it reopens. New payments arrive, and what is spendable can be spent";

#[derive(clap::Args)]
pub struct BalanceArgs {
    /// How long the network has to confirm that the balance is up to date
    #[arg(long, default_value_t = 5, value_name = "SECONDS")]
    timeout: u32,
}

#[derive(clap::Args)]
pub struct HistoryArgs {
    /// Print CSV, with amounts in tokens
    #[arg(long, conflicts_with = "json")]
    csv: bool,
    /// List only the entries after this number, and no payments that are under way
    #[arg(long, value_name = "NUMBER")]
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

#[derive(Serialize)]
struct Row {
    /// An order that is under way has no number, and no key.
    sequence: Option<u64>,
    time: String,
    kind: &'static str,
    amount: Amount,
    /// The recipient: one of our own addresses, if the payment came in.
    address: Option<WalletAddress>,
    memo: String,
    id: Option<String>,
    key: Option<OneTimeKey>,
    transaction: Option<TxId>,
    /// The `--id` of the payout that this was a row of.
    payout: Option<String>,
    #[serde(skip)]
    is_being_cancelled: bool,
}

fn time_of(unix_ms: u64) -> String {
    let seconds = i64::try_from(unix_ms / 1000).unwrap_or(i64::MAX);
    Timestamp::from_second(seconds).unwrap_or(Timestamp::MAX).to_string()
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
        let Entry { sequence, unix_ms, amount, key, memo, .. } = entry;
        let (sequence, time, key) = (Some(sequence), time_of(unix_ms), Some(key));
        Ok(Row {
            sequence,
            time,
            kind,
            amount,
            address,
            memo,
            id,
            key,
            transaction,
            payout: None,
            is_being_cancelled: false,
        })
    }

    fn waiting(order: &OpenOrder, recipient: &Recipient) -> Row {
        Row {
            sequence: None,
            time: time_of(order.unix_ms),
            kind: "waiting",
            amount: recipient.amount,
            address: match recipient.payee {
                Payee::Address(address) => Some(address),
                Payee::Key(_) => None,
            },
            memo: recipient.memo.clone(),
            id: Some(order.id.clone()).filter(|id| !id.is_empty()),
            key: None,
            transaction: None,
            payout: None,
            // No order has run in this command, so only a stored cancel leads there.
            is_being_cancelled: order.waiting == Waiting::Refusal,
        }
    }

    fn number(&self) -> String {
        self.sequence.map(|sequence| sequence.to_string()).unwrap_or_default()
    }

    fn cells(&self) -> [String; 10] {
        let shown = |value: Option<String>| value.unwrap_or_default();
        [
            self.number(),
            self.time.clone(),
            self.kind.to_owned(),
            self.amount.to_string(),
            shown(self.address.map(|address| address.to_string())),
            inert(&self.memo),
            shown(self.id.as_deref().map(inert)),
            shown(self.key.map(|key| key.to_string())),
            shown(self.transaction.map(|id| id.to_string())),
            shown(self.payout.as_deref().map(inert)),
        ]
    }

    fn line(&self) -> String {
        let mut line =
            format!("{:>4}  {}  {:<8} {:>14}", self.number(), self.time, self.kind, self.amount);
        if let Some(address) = self.address.filter(|_| self.kind != "received") {
            line += &format!("  to {address}");
        }
        // Quoted and escaped, so that a memo cannot pass for another line or move the cursor.
        if !self.memo.is_empty() {
            line += &format!("  memo {:?}", self.memo);
        }
        if let Some(payout) = &self.payout {
            line += &format!("  payout {payout:?}");
        }
        if let Some(id) = &self.id
            && (self.payout.is_none() || self.sequence.is_none())
        {
            line += &format!("  id {id:?}");
        }
        if self.is_being_cancelled {
            line +=
                "  (it is being cancelled: `cancel ID` or `sync` finds out if that was in time)";
        } else if self.sequence.is_none() && self.id.is_none() {
            line += "  (unfinished: `sync` goes on with it)";
        } else if self.sequence.is_none() {
            line += "  (unfinished: `sync` goes on with it, and `cancel ID` tries to stop it)";
        }
        line
    }
}

fn each_row(
    session: &Session,
    after: Option<u64>,
    mut visit: impl FnMut(Row) -> Result<()>,
) -> Result<()> {
    let payouts = session.wallet.payout_names()?;
    let mut visit = |row: Row| {
        visit(Row { payout: row.id.as_ref().and_then(|id| payouts.get(id)).cloned(), ..row })
    };
    let orders = if after.is_none() { session.waiting()? } else { Vec::new() };
    let mut after = after.unwrap_or(0);
    loop {
        let entries = session.wallet.history(after, ENTRIES_PER_READ)?;
        let Some(last) = entries.last() else { break };
        after = last.sequence;
        entries.into_iter().try_for_each(|entry| visit(Row::new(entry, session)?))?;
    }
    orders.iter().try_for_each(|order| {
        order.recipients.iter().try_for_each(|recipient| visit(Row::waiting(order, recipient)))
    })
}

pub fn history(session: &Session, args: &HistoryArgs, format: Format) -> Result<()> {
    let is_partial = session.wallet.balance().has_stalled_records;
    if session.wallet.is_restoring() {
        notice!("{INCOMPLETE}");
    } else if is_partial {
        notice!("INCOMPLETE: {STALLED_RECORDS}.");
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
    } else {
        let mut is_empty = true;
        each_row(session, args.after, |row| {
            is_empty = false;
            Ok(writeln!(out, "{}", row.line())?)
        })?;
        if is_empty && !is_partial {
            writeln!(out, "No payments. `sync` collects any that are waiting.")?;
        }
    }
    Ok(out.flush()?)
}
