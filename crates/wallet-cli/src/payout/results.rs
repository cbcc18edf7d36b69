//! What became of each row of a payout.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::fmt::Write;
use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use serde::Serialize;
use thistle_embed::local::Directory;
use thistle_money::{Amount, OneTimeKey, WalletAddress};
use thistle_program::files::{Readers, replace};
use thistle_program::output::Format;
use thistle_wallet::{Balance, Receipt};

use super::plan::Batch;
use super::sheet::Sheet;
use crate::cells::inert;

const COLUMNS: [&str; 6] = ["row", "address", "amount", "memo", "status", "key"];

pub enum Status {
    Unpaid,
    /// It may have been sent, and may yet go through.
    Unknown,
    /// By another copy, which has not archived its receipt.
    PaidElsewhere,
    Paid(Receipt),
}

impl Status {
    fn is_paid(&self) -> bool {
        matches!(self, Status::Paid(_) | Status::PaidElsewhere)
    }

    fn name(&self) -> &'static str {
        match self {
            Status::Unpaid => "unpaid",
            Status::Unknown => "unknown",
            Status::Paid(receipt) if !receipt.repeated => "paid",
            Status::Paid(_) | Status::PaidElsewhere => "already_paid",
        }
    }
}

pub struct Outcome<'a> {
    pub batch: Batch<'a>,
    pub status: Status,
}

impl Outcome<'_> {
    fn key(&self, position: usize) -> Option<OneTimeKey> {
        let Status::Paid(receipt) = &self.status else { return None };
        receipt.outputs.get(position).map(|output| output.key)
    }

    /// The keys that the file's rows were paid to.
    pub fn keys(&self) -> impl Iterator<Item = OneTimeKey> {
        let positions = 0..self.batch.rows.len();
        positions.filter_map(|position| self.batch.rows[position].and(self.key(position)))
    }
}

pub fn total<'a>(batches: impl Iterator<Item = &'a Batch<'a>>) -> Amount {
    let amounts = batches.flat_map(Batch::present).map(|(_, row)| row.amount);
    Amount::checked_sum(amounts).expect("the whole file's sum was checked")
}

#[derive(Serialize)]
struct RowResult<'a> {
    row: u64,
    address: WalletAddress,
    amount: Amount,
    memo: &'a str,
    status: &'static str,
    key: Option<OneTimeKey>,
    /// The sheet's other cells.
    columns: BTreeMap<&'a str, &'a str>,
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

#[derive(Serialize)]
struct Collection<'a> {
    rows: usize,
    collected: usize,
    uncollected: usize,
    unpaid: usize,
    unknown: usize,
    results: &'a [RowResult<'a>],
}

/// Where the results go, and in what form.
pub struct Results {
    path: Option<PathBuf>,
    /// The names of the sheet's other columns, each unlike every other.
    columns: Vec<String>,
    format: Format,
}

impl Results {
    /// Checks `path` before anything is paid, and leaves what it holds as it is.
    pub fn new(
        sheet: &Sheet,
        path: Option<&Path>,
        payout_file: &Path,
        directory: &Directory,
        format: Format,
    ) -> Result<Results> {
        let mut taken: HashSet<String> = COLUMNS.map(str::to_owned).into();
        let distinct = |name: &String| match taken.insert(name.to_lowercase()) {
            true => name.clone(),
            false => {
                let mut names = (taken.len()..).map(|number| format!("{name} ({number})"));
                names.find(|name| taken.insert(name.to_lowercase())).expect("numbers never end")
            }
        };
        let columns = sheet.other_columns.iter().map(distinct).collect();
        let usable = |path: &Path| {
            usable(path, payout_file, directory)
                .with_context(|| format!("cannot write the results to {}", path.display()))
        };
        Ok(Results { path: path.map(usable).transpose()?, columns, format })
    }

    pub fn report(&self, outcomes: &[Outcome], balance: Balance) -> Result<()> {
        let report = self.tally(outcomes, balance);
        self.print(&report, &report.results, summary(&report))
    }

    /// A payout that could not go on has its rows listed too, but replaces no file.
    pub fn rehearse(
        &self,
        outcomes: &[Outcome],
        balance: Balance,
        is_covered: bool,
        obstacle: Option<String>,
    ) -> Result<()> {
        let report = Report { dry_run: true, ..self.tally(outcomes, balance) };
        let verdict = if is_covered { "" } else { ", which is NOT enough" };
        let summary =
            format!("{}{verdict}\nThis was a dry run: nothing was paid.", summary(&report));
        let lack = "the balance as of the last sync does not cover the unpaid rows";
        let Some(obstacle) = obstacle.or((!is_covered).then(|| lack.to_owned())) else {
            return self.print(&report, &report.results, summary);
        };
        self.format.print(&report, self.listing(&report.results)? + &summary)?;
        anyhow::bail!(obstacle)
    }

    /// Reports which rows are final. A key that `is_final` lacks got no answer.
    pub fn report_collection(
        &self,
        outcomes: &[Outcome],
        is_final: &HashMap<OneTimeKey, bool>,
    ) -> Result<()> {
        let mut results = self.rows(outcomes);
        for result in results.iter_mut().filter(|result| result.status != Status::Unpaid.name()) {
            result.status = match result.key.and_then(|key| is_final.get(&key)) {
                Some(true) => "collected",
                Some(false) => "uncollected",
                None => "unknown",
            };
        }
        let [collected, uncollected, unpaid, unknown] =
            ["collected", "uncollected", "unpaid", "unknown"].map(|status| count(&results, status));
        let rows = results.len();
        let summary = format!(
            "{rows} rows: {collected} collected, {uncollected} paid but not collected, \
             {unpaid} unpaid, {unknown} unknown."
        );
        let report =
            Collection { rows, collected, uncollected, unpaid, unknown, results: &results };
        self.print(&report, &results, summary)?;
        ensure!(unknown == 0, "the state of {unknown} rows cannot be known now; try again later");
        Ok(())
    }

    fn rows<'a>(&'a self, outcomes: &'a [Outcome]) -> Vec<RowResult<'a>> {
        let mut results = Vec::new();
        for outcome @ Outcome { batch, status } in outcomes {
            for (position, row) in batch.rows.iter().enumerate() {
                let Some(row) = row else { continue };
                let cells = self.columns.iter().zip(&row.other_cells);
                results.push(RowResult {
                    row: row.line,
                    address: row.address,
                    amount: row.amount,
                    memo: &row.memo,
                    status: status.name(),
                    key: outcome.key(position),
                    columns: cells.map(|(name, cell)| (&name[..], &cell[..])).collect(),
                });
            }
        }
        results.sort_by_key(|result| result.row);
        results
    }

    fn tally<'a>(&'a self, outcomes: &'a [Outcome], balance: Balance) -> Report<'a> {
        let results = self.rows(outcomes);
        let (rows, paid) = (results.len(), count(&results, "paid"));
        let already_paid = count(&results, "already_paid");
        let unpaid = outcomes.iter().filter(|it| !it.status.is_paid());
        Report {
            dry_run: false,
            rows,
            total: total(outcomes.iter().map(|it| &it.batch)),
            paid,
            already_paid,
            unpaid: rows - paid - already_paid,
            unpaid_total: total(unpaid.map(|it| &it.batch)),
            spendable: balance.spendable,
            results,
        }
    }

    fn print(&self, report: &impl Serialize, rows: &[RowResult], summary: String) -> Result<()> {
        let saved = self.path.as_ref().map_or(Ok(()), |path| self.save(rows, path));
        let listed = if self.path.is_none() { rows } else { &[] };
        self.format.print(report, self.listing(listed)? + &summary)?;
        saved.context("cannot write the results; the same command writes them again")
    }

    fn listing(&self, rows: &[RowResult]) -> Result<String> {
        let mut text = String::new();
        for RowResult { row, address, amount, status, .. } in
            rows.iter().filter(|_| !self.format.json)
        {
            writeln!(text, "row {row:<6} {status:<12} {amount:>14}  {address}")?;
        }
        Ok(text)
    }

    fn save(&self, rows: &[RowResult], path: &Path) -> Result<()> {
        let mut writer = csv::Writer::from_writer(Vec::new());
        let others = self.columns.iter().map(|name| inert(name));
        writer.write_record(COLUMNS.map(str::to_owned).into_iter().chain(others))?;
        for it in rows {
            let key = it.key.map(|key| key.to_string()).unwrap_or_default();
            let (row, address, amount) =
                (it.row.to_string(), it.address.to_string(), it.amount.to_string());
            let ours = [row, address, amount, inert(it.memo), it.status.to_owned(), key];
            let others =
                self.columns.iter().map(|name| inert(it.columns.get(&name[..]).unwrap_or(&"")));
            writer.write_record(ours.into_iter().chain(others))?;
        }
        let bytes = writer.into_inner()?;
        if is_stream(path) {
            return Ok(fs::write(path, bytes)?);
        }
        Ok(replace(path, &bytes, Readers::Owner)?)
    }
}

fn count(results: &[RowResult], status: &str) -> usize {
    results.iter().filter(|result| result.status == status).count()
}

fn summary(report: &Report) -> String {
    let Report { rows, total, paid, already_paid, unpaid, unpaid_total, spendable, .. } = report;
    format!(
        "{rows} rows, {total} tokens: {paid} paid now, {already_paid} paid before, {unpaid} to pay \
         ({unpaid_total} tokens).\nSpendable: {spendable} tokens"
    )
}

/// A pipe or a terminal, which must be written to and not replaced.
fn is_stream(path: &Path) -> bool {
    fs::metadata(path).is_ok_and(|it| !it.is_file() && !it.is_dir())
}

/// The file that `path` leads to, if it may be replaced by the results.
fn usable(path: &Path, payout_file: &Path, directory: &Directory) -> Result<PathBuf> {
    if is_stream(path) {
        return Ok(path.to_owned());
    }
    ensure!(
        !path.as_os_str().as_encoded_bytes().ends_with(b"/") && !path.is_dir(),
        "it is a folder"
    );
    let identity = |path| fs::metadata(path).map(|it| (it.dev(), it.ino()));
    ensure!(identity(path).ok() != Some(identity(payout_file)?), "it is the payout file itself");
    let path = path.canonicalize().or_else(|_| std::path::absolute(path))?;
    if path.exists() {
        let is_csv = path.extension().is_some_and(|it| it.eq_ignore_ascii_case("csv"));
        let is_ours = path.starts_with(directory.path().canonicalize()?);
        ensure!(is_csv || !is_ours, "it is one of the wallet's own files");
        // A file that its owner has made read-only stays.
        fs::File::options().append(true).open(&path)?;
    }
    tempfile::tempfile_in(path.parent().context("it is a folder")?)?;
    Ok(path)
}
