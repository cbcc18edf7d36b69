//! What became of each row of a payout, and of all payouts.

use serde::{Serialize, Serializer};
use thistle_money::{Amount, OneTimeKey, PaymentUri, WalletAddress};
use thistle_wallet::payout::{self, Edits, Overview, Results, Row, Status};

use crate::cells::{inert, may_be_escaped};

/// A row, and what is known of it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
#[non_exhaustive]
pub struct RowResult {
    /// Its [line](crate::Row::line). With no file, its number in the payout.
    pub row: u64,
    /// Who is paid.
    pub address: WalletAddress,
    /// What they get.
    pub amount: Amount,
    /// What they are told.
    pub memo: String,
    /// Whether it is paid.
    #[serde(serialize_with = "status_name")]
    pub status: Status,
    /// The key that it was paid to, which names it in a proof.
    pub key: Option<OneTimeKey>,
    /// Its payment request, if it has one and no file was given.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub request: Option<String>,
    /// Its request or else its address, as a file has it.
    #[serde(skip)]
    pub to: String,
}

fn status_name<S: Serializer>(status: &Status, serializer: S) -> Result<S::Ok, S::Error> {
    serializer.serialize_str(status.name())
}

/// What a run has done, or what a dry run has found.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
#[non_exhaustive]
pub struct Report {
    /// Nothing was paid or changed.
    pub dry_run: bool,
    /// How many there are.
    pub rows: usize,
    /// Their sum.
    pub total: Amount,
    /// How many this run has paid.
    pub paid: usize,
    /// How many were paid before.
    pub already_paid: usize,
    /// How many are not known to be paid.
    pub unpaid: usize,
    /// Their sum.
    pub unpaid_total: Amount,
    /// The wallet's balance.
    pub spendable: Amount,
    /// How many more rows it has, which an earlier release recorded so that only their file lists them.
    #[serde(skip_serializing_if = "is_zero")]
    pub unlisted: usize,
    /// Only of an amendment.
    #[serde(flatten)]
    pub changes: Option<Changes>,
    /// After a hold or an amendment: what a program must follow to pay it. `None` if it is not held.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub refusal: Option<String>,
    /// One for each row.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub results: Vec<RowResult>,
}

fn is_zero(count: &usize) -> bool {
    *count == 0
}

/// What an amendment does to its payout. A corrected row is dropped, and added anew.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
#[non_exhaustive]
pub struct Changes {
    /// The unpaid rows that the file lacks.
    pub dropped: Vec<Dropped>,
    /// The file's [rows](RowResult::row) that the payout lacked.
    pub added: Vec<u64>,
}

/// A row that will never be paid. Of an earlier release's, only the amount is known.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
#[non_exhaustive]
pub struct Dropped {
    /// Whom it would have paid.
    pub address: Option<WalletAddress>,
    /// What they would have got.
    pub amount: Amount,
    /// What they would have been told.
    pub memo: Option<String>,
}

/// How many rows have each [`Status`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
#[non_exhaustive]
pub struct Collection {
    /// All of them.
    pub rows: usize,
    /// Those that are final.
    pub collected: usize,
    /// Those that an earlier release has paid, and that wait for their recipients.
    pub uncollected: usize,
    /// Those that are not paid.
    pub unpaid: usize,
    /// Those that may be.
    pub unknown: usize,
    /// See [`Report::unlisted`].
    #[serde(skip_serializing_if = "is_zero")]
    pub unlisted: usize,
    /// One for each row.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub results: Vec<RowResult>,
}

/// A payout in short.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
#[non_exhaustive]
pub struct Summary {
    /// Its own, or the one that a file with none was given.
    pub id: String,
    /// It was cancelled, amended or created so, and pays nothing until it is run again.
    pub held: bool,
    /// All but the dropped ones.
    pub rows: usize,
    /// Their sum.
    pub total: Amount,
    /// Those that are final.
    pub paid: usize,
    /// Those that are not paid yet, and can no longer be stopped.
    pub committed: usize,
    /// Those that an amendment can still change.
    pub unpaid: usize,
    /// Their sum.
    pub unpaid_total: Amount,
    /// Those that will never be paid.
    pub dropped: usize,
    /// See [`Report::refusal`].
    #[serde(skip_serializing_if = "Option::is_none")]
    pub refusal: Option<String>,
}

impl From<Overview> for Summary {
    fn from(payout: Overview) -> Self {
        let Overview { rows, total, paid, committed, unpaid, unpaid_total, dropped, .. } = payout;
        let (id, held, refusal) = (payout.name.as_str().to_owned(), payout.is_held, payout.refusal);
        Summary { id, held, rows, total, paid, committed, unpaid, unpaid_total, dropped, refusal }
    }
}

impl From<&Edits> for Changes {
    fn from(edits: &Edits) -> Self {
        let dropped = |payout::Dropped { amount, row }: &payout::Dropped| Dropped {
            address: row.as_ref().map(|it| it.address),
            amount: *amount,
            memo: row.as_ref().map(|it| it.memo.clone()),
        };
        Changes { dropped: edits.dropped.iter().map(dropped).collect(), added: edits.added.clone() }
    }
}

impl Report {
    /// Sums up the `results` of a run of this `file`, or of none.
    pub fn of(file: Option<&[Row]>, results: &Results, spendable: Amount, dry_run: bool) -> Report {
        let (unlisted, results) = (results.unlisted, join(file, results));
        let (rows, paid) = (results.len(), count(&results, Status::Paid));
        let already_paid = count(&results, Status::AlreadyPaid);
        Report {
            dry_run,
            rows,
            total: total(results.iter()),
            paid,
            already_paid,
            unpaid: rows - paid - already_paid,
            unpaid_total: total(results.iter().filter(|it| !it.status.is_paid())),
            spendable,
            unlisted,
            changes: None,
            refusal: None,
            results,
        }
    }

    /// Adds the `edits` of a run with this `aim`, if that is to amend.
    #[must_use]
    pub fn with_changes(self, aim: payout::Aim, edits: &Edits) -> Report {
        Report { changes: (aim == payout::Aim::Amend).then(|| edits.into()), ..self }
    }
}

impl Collection {
    /// Sums up the `results` of a look at the status of this `file`, or of none.
    pub fn of(file: Option<&[Row]>, results: &Results) -> Collection {
        let (unlisted, results) = (results.unlisted, join(file, results));
        let [collected, uncollected, unpaid, unknown] =
            [Status::Collected, Status::Uncollected, Status::Unpaid, Status::Unknown]
                .map(|status| count(&results, status));
        let rows = results.len();
        Collection { rows, collected, uncollected, unpaid, unknown, unlisted, results }
    }
}

/// A memo that its own cell cannot hold as it is goes with the address, in a request that asks for nothing else.
fn bare_cell(address: WalletAddress, memo: &str) -> String {
    match inert(memo).trim() == memo && !may_be_escaped(memo) {
        true => address.to_string(),
        false => {
            PaymentUri { address, amount: None, memo: memo.to_owned(), expires: None }.to_string()
        }
    }
}

fn join(file: Option<&[Row]>, results: &Results) -> Vec<RowResult> {
    let rows = file.unwrap_or(&results.listing);
    assert!(rows.iter().map(|it| it.line).eq(results.rows.iter().map(|it| it.line)));
    let join = |(row, result): (&Row, &payout::RowResult)| {
        let row = Row { request: result.request.or(row.request), ..row.clone() };
        let request = row.request.map(|_| row.uri().to_string());
        let Row { line, address, amount, memo, .. } = row;
        let to = request.clone().unwrap_or_else(|| bare_cell(address, &memo));
        let (request, status, key) =
            (request.filter(|_| file.is_none()), result.status, result.key);
        RowResult { row: line, address, amount, memo, status, key, request, to }
    };
    rows.iter().zip(&results.rows).map(join).collect()
}

/// A payout's rows were once a file's, whose sum was checked. Only another program can have logged more.
fn total<'a>(results: impl Iterator<Item = &'a RowResult>) -> Amount {
    Amount::checked_sum(results.map(|it| it.amount)).unwrap_or(Amount(u64::MAX))
}

fn count(results: &[RowResult], status: Status) -> usize {
    results.iter().filter(|result| result.status == status).count()
}
