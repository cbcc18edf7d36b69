//! The history as text for people, as CSV and as JSON.

use std::fmt::{self, Write};

use thistle_money::Amount;
use thistle_money::text::harmless;
use thistle_wallet::Incomplete;

use super::completeness::{code_of, explain};
use super::row::time_of;
use super::{Query, Row};

const COLUMNS: [&str; 11] = [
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
    "contact",
];

const FILTERED: &str =
    "FILTERED: Only some payments are listed, and the balances are the whole wallet's.";

/// How a history is written.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Form {
    /// For people, with amounts in tokens.
    Text,
    /// With amounts in tokens. The balances are its first and last row, whose memos say if it is incomplete or filtered.
    Csv,
    /// With amounts in base units. It is an array, or with a date an object that has that as `entries`.
    Json,
}

/// A sum of payments in and out. Copies with different clocks can date a payment before the income that it used.
#[derive(Clone, Copy, Default)]
pub(super) struct Net(pub i128);

impl fmt::Display for Net {
    fn fmt(&self, to: &mut fmt::Formatter) -> fmt::Result {
        let size = Amount(self.0.unsigned_abs().try_into().unwrap_or(u64::MAX));
        to.pad(&format!("{}{size}", if self.0 < 0 { "-" } else { "" }))
    }
}

/// The whole wallet's, whatever is listed.
#[derive(Clone, Copy, Default)]
pub(super) struct Balances {
    pub opening: Net,
    pub closing: Net,
    pub lack: Option<Incomplete>,
    pub is_filtered: bool,
}

impl Balances {
    /// What keeps a file from passing for the period's whole statement. It is empty if nothing does.
    fn warning(self) -> String {
        let lack = self.lack.map(|it| format!("INCOMPLETE: {}", explain(it)));
        let filter = self.is_filtered.then(|| FILTERED.to_owned());
        Vec::from_iter(lack.into_iter().chain(filter)).join(" ")
    }

    /// The fields of the JSON object, each with its comma.
    fn fields(self) -> String {
        let (opening, closing, is_complete) = (self.opening.0, self.closing.0, self.lack.is_none());
        let why = self.lack.map(|it| format!(r#""why":"{}","#, code_of(it))).unwrap_or_default();
        let filtered = if self.is_filtered { r#""filtered":true,"# } else { "" };
        format!(
            r#""opening":{opening},"closing":{closing},"complete":{is_complete},{why}{filtered}"#
        )
    }
}

/// How one history is written.
#[derive(Clone, Copy)]
pub(super) struct Layout {
    pub form: Form,
    pub balances: Option<Balances>,
    /// Only then has the CSV their column.
    pub has_contacts: bool,
}

impl Layout {
    pub fn head(self, query: &Query) -> String {
        let time = query.from.map(|it| time_of(it.first_ms()));
        let opening = self.balances.map(|it| self.balance("opening", time, it.opening));
        match (self.form, self.balances) {
            (Form::Json, None) => "[".to_owned(),
            (Form::Json, Some(it)) => format!(r#"{{{}"entries":["#, it.fields()),
            (Form::Csv, _) => self.csv([COLUMNS.map(str::to_owned)]) + &opening.unwrap_or_default(),
            (Form::Text, _) => opening.unwrap_or_default(),
        }
    }

    pub fn foot(self, query: &Query) -> String {
        let time = query.to.map(|it| time_of(it.last_ms()));
        match (self.form, self.balances) {
            (Form::Json, None) => "]\n".to_owned(),
            (Form::Json, Some(_)) => "]}\n".to_owned(),
            (_, None) => String::new(),
            (_, Some(it)) => self.balance("closing", time, it.closing),
        }
    }

    fn balance(self, kind: &str, time: Option<String>, amount: Net) -> String {
        let time = time.unwrap_or_default();
        let warning = self.balances.map(Balances::warning).unwrap_or_default();
        if self.form != Form::Csv {
            let line = format!("      {time:<20}  {kind:<8} {amount:>14}  {warning}");
            return format!("{}\n", line.trim_end());
        }
        let mut cells = COLUMNS.map(|_| String::new());
        cells[1..6].clone_from_slice(&[
            time,
            kind.to_owned(),
            amount.to_string(),
            String::new(),
            warning,
        ]);
        self.csv([cells])
    }

    pub fn rows(self, rows: &[Row], are_first: bool) -> String {
        match self.form {
            Form::Text => rows.iter().map(line).collect(),
            Form::Csv => self.csv(rows.iter().map(Row::cells)),
            Form::Json => {
                let comma = (!are_first && !rows.is_empty()).then(String::new);
                let rows = rows.iter().map(|it| serde_json::to_string(it).expect("a row is plain"));
                harmless(&Vec::from_iter(comma.into_iter().chain(rows)).join(",")).into_owned()
            }
        }
    }

    fn csv(self, rows: impl IntoIterator<Item = [String; COLUMNS.len()]>) -> String {
        let (mut writer, width) =
            (csv::Writer::from_writer(Vec::new()), COLUMNS.len() - usize::from(!self.has_contacts));
        rows.into_iter()
            .for_each(|cells| writer.write_record(&cells[..width]).expect("memory takes it"));
        let bytes = writer.into_inner().expect("memory takes it");
        String::from_utf8(bytes).expect("each cell is text")
    }
}

fn line(row: &Row) -> String {
    let number = row.sequence.map(|it| it.to_string()).unwrap_or_default();
    let mut line = format!("{:>4}  {}  {:<8} {:>14}", number, row.time, row.kind, row.amount);
    if let Some(address) = row.address.filter(|_| row.kind != "received") {
        let _ = write!(line, "  to {address}");
    }
    if let Some(contact) = &row.contact {
        let _ = write!(line, "  contact {contact:?}");
    }
    // Quoted and escaped, so that a memo cannot pass for another line or move the cursor.
    if !row.memo.is_empty() {
        let _ = write!(line, "  memo {:?}", row.memo);
    }
    if let Some(payout) = &row.payout {
        let _ = write!(line, "  payout {payout:?}");
    }
    if let Some(id) = &row.id
        && (row.payout.is_none() || row.sequence.is_none())
    {
        let _ = write!(line, "  id {id:?}");
    }
    if row.is_being_refused {
        line += "  (it is being cancelled: `cancel ID` or `sync` finds out if that was in time)";
    } else if row.sequence.is_none() && row.id.is_none() {
        line += "  (unfinished: `sync` goes on with it)";
    } else if row.sequence.is_none() {
        line += "  (unfinished: `sync` goes on with it, and `cancel ID` tries to stop it)";
    }
    line + "\n"
}
