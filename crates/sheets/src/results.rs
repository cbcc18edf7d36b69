//! What became of each row of a payout.

use serde::{Serialize, Serializer};
use thistle_money::{Amount, OneTimeKey, WalletAddress};
use thistle_wallet::payout::{Rehearsal, Results, Status};

use crate::{Row, Sheet};

/// A row, and what is known of it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
#[non_exhaustive]
pub struct RowResult {
    /// Its [line](Row::line).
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
}

fn status_name<S: Serializer>(status: &Status, serializer: S) -> Result<S::Ok, S::Error> {
    serializer.serialize_str(status.name())
}

/// What a run has paid, or what a dry run has found.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
#[non_exhaustive]
pub struct Report {
    /// Nothing was paid.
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
    /// The payouts that a dry run would end for good.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub takes_over: Vec<Closing>,
    /// One for each row.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub results: Vec<RowResult>,
}

/// A payout that a takeover would end.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
#[non_exhaustive]
pub struct Closing {
    /// Its id, if it is known to have one.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub id: Option<String>,
    /// How many rows it would never pay.
    pub rows: usize,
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
    /// One for each row.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub results: Vec<RowResult>,
}

impl Sheet {
    /// Sums up the `results` of a run of this sheet.
    pub fn report(&self, results: &Results, spendable: Amount, dry_run: bool) -> Report {
        let results = self.results(results);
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
            takes_over: Vec::new(),
            results,
        }
    }

    /// Sums up a dry run of this sheet.
    pub fn rehearsal(&self, rehearsal: &Rehearsal, spendable: Amount) -> Report {
        let ended = rehearsal.takes_over.iter();
        let ended =
            ended.map(|it| Closing { id: it.payout.given().map(Into::into), rows: it.rows });
        Report { takes_over: ended.collect(), ..self.report(&rehearsal.results, spendable, true) }
    }

    /// Sums up the `results` of a look at this sheet's status.
    pub fn collection(&self, results: &Results) -> Collection {
        let results = self.results(results);
        let [collected, uncollected, unpaid, unknown] =
            [Status::Collected, Status::Uncollected, Status::Unpaid, Status::Unknown]
                .map(|status| count(&results, status));
        Collection { rows: results.len(), collected, uncollected, unpaid, unknown, results }
    }

    fn results(&self, results: &Results) -> Vec<RowResult> {
        assert!(self.rows().iter().map(|it| it.line).eq(results.rows.iter().map(|it| it.line)));
        let rows = self.rows().iter().zip(&results.rows);
        rows.map(|(row, result)| {
            let (Row { line, address, amount, .. }, memo) = (row, row.memo.clone());
            let (status, key) = (result.status, result.key);
            RowResult { row: *line, address: *address, amount: *amount, memo, status, key }
        })
        .collect()
    }
}

fn total<'a>(results: impl Iterator<Item = &'a RowResult>) -> Amount {
    Amount::checked_sum(results.map(|it| it.amount)).expect("the whole sheet's sum was checked")
}

fn count(results: &[RowResult], status: Status) -> usize {
    results.iter().filter(|result| result.status == status).count()
}
