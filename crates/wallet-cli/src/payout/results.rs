//! What became of each row of a payout.

use std::fs::File;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use serde::Serialize;
use thistle_money::{Amount, OneTimeKey, WalletAddress};
use thistle_program::output::Format;
use thistle_wallet::{Balance, Receipt};

use super::{Batch, total};
use crate::cells::inert;

pub enum Status {
    Unpaid,
    /// It was sent, and may yet go through.
    Unknown,
    Paid(Receipt),
}

impl Status {
    pub fn is_paid(&self) -> bool {
        matches!(self, Status::Paid(_))
    }

    fn name(&self) -> &'static str {
        match self {
            Status::Unpaid => "unpaid",
            Status::Unknown => "unknown",
            Status::Paid(receipt) if receipt.repeated => "already_paid",
            Status::Paid(_) => "paid",
        }
    }
}

#[derive(Serialize)]
struct RowResult<'a> {
    row: u64,
    address: WalletAddress,
    amount: Amount,
    memo: &'a str,
    status: &'static str,
    key: Option<OneTimeKey>,
}

#[derive(Serialize)]
struct Report<'a> {
    dry_run: bool,
    rows: usize,
    total: Amount,
    paid: usize,
    already_paid: usize,
    unpaid: usize,
    unpaid_total: Amount,
    spendable: Amount,
    results: Vec<RowResult<'a>>,
}

/// Opens the results file before anything is paid, so that a wrong path costs nothing.
pub fn open(path: &Path, payout_file: &Path) -> Result<File> {
    ensure!(
        path.canonicalize().ok() != Some(payout_file.canonicalize()?),
        "--results names the payout file itself. Nothing was paid"
    );
    File::create(path).with_context(|| format!("nothing was paid: cannot write {}", path.display()))
}

fn row_results(batch: &Batch) -> impl Iterator<Item = RowResult<'_>> {
    batch.rows.iter().enumerate().map(|(position, row)| RowResult {
        row: row.line,
        address: row.address,
        amount: row.amount,
        memo: &row.memo,
        status: batch.status.name(),
        key: match &batch.status {
            Status::Paid(receipt) => receipt.outputs.get(position).map(|output| output.key),
            _ => None,
        },
    })
}

fn write_csv(results: &[RowResult], to: impl std::io::Write) -> Result<()> {
    let mut writer = csv::Writer::from_writer(to);
    writer.write_record(["row", "address", "amount", "memo", "status", "key"])?;
    for it in results {
        writer.serialize((
            it.row,
            it.address,
            it.amount.to_string(),
            inert(it.memo),
            it.status,
            it.key,
        ))?;
    }
    Ok(writer.flush()?)
}

pub fn print(
    batches: &[Batch],
    balance: Balance,
    dry_run: bool,
    file: Option<File>,
    format: Format,
) -> Result<()> {
    let mut results: Vec<_> = batches.iter().flat_map(row_results).collect();
    results.sort_by_key(|result| result.row);
    let count = |status| results.iter().filter(|result| result.status == status).count();
    let (rows, paid, already_paid) = (results.len(), count("paid"), count("already_paid"));
    let report = Report {
        dry_run,
        rows,
        total: total(batches).unwrap_or_default(),
        paid,
        already_paid,
        unpaid: rows - paid - already_paid,
        unpaid_total: total(batches.iter().filter(|it| !it.status.is_paid())).unwrap_or_default(),
        spendable: balance.spendable,
        results,
    };
    let mut text = String::new();
    match file {
        Some(file) => write_csv(&report.results, file).context("cannot write the results")?,
        None if format.json => {}
        None => {
            for RowResult { row, address, amount, status, .. } in &report.results {
                text += &format!("row {row:<6} {status:<12} {amount:>14}  {address}\n");
            }
        }
    }
    let Report { total, unpaid, unpaid_total, spendable, .. } = report;
    text += &format!(
        "{rows} rows, {total} tokens: {paid} paid now, {already_paid} paid before, {unpaid} to pay \
         ({unpaid_total} tokens).\nSpendable: {spendable} tokens"
    );
    if dry_run {
        let verdict = if unpaid_total <= spendable { "" } else { ", which is NOT enough" };
        text += &format!("{verdict}\nThis was a dry run: nothing was paid.");
    }
    format.print(&report, text)
}
