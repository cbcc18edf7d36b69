//! Printing and saving what became of each row of a payout.

use std::collections::{BTreeMap, HashSet};
use std::fmt::Write;
use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use serde::{Serialize, Serializer};
use thistle_embed::local::Directory;
use thistle_money::{Amount, OneTimeKey, WalletAddress};
use thistle_program::files::{Readers, replace};
use thistle_program::output::Format;
use thistle_wallet::Balance;
use thistle_wallet::payout::{Rehearsal, Results, Status};

use super::sheet::Sheet;
use crate::cells::inert;

const COLUMNS: [&str; 6] = ["row", "address", "amount", "memo", "status", "key"];

#[derive(Serialize)]
struct RowResult<'a> {
    row: u64,
    address: WalletAddress,
    amount: Amount,
    memo: &'a str,
    #[serde(serialize_with = "status_name")]
    status: Status,
    key: Option<OneTimeKey>,
    /// The sheet's other cells.
    columns: BTreeMap<&'a str, &'a str>,
}

fn status_name<S: Serializer>(status: &Status, serializer: S) -> Result<S::Ok, S::Error> {
    serializer.serialize_str(status.name())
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
pub struct Printer<'s> {
    sheet: &'s Sheet,
    path: Option<PathBuf>,
    /// The names of the sheet's other columns, each unlike every other.
    columns: Vec<String>,
    format: Format,
}

impl<'s> Printer<'s> {
    /// Checks `path` before anything is paid, and leaves what it holds as it is.
    pub fn new(
        sheet: &'s Sheet,
        path: Option<&Path>,
        payout_file: &Path,
        directory: &Directory,
        format: Format,
    ) -> Result<Self> {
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
        Ok(Printer { sheet, path: path.map(usable).transpose()?, columns, format })
    }

    pub fn report(&self, results: &Results, balance: Balance) -> Result<()> {
        let report = self.tally(results, balance);
        self.print(&report, &report.results, summary(&report))
    }

    /// A payout that could not go on has its rows listed too, but replaces no file.
    pub fn rehearsal(&self, rehearsal: &Rehearsal, balance: Balance) -> Result<()> {
        let report = Report { dry_run: true, ..self.tally(&rehearsal.results, balance) };
        let verdict = if rehearsal.is_covered { "" } else { ", which is NOT enough" };
        let summary =
            format!("{}{verdict}\nThis was a dry run: nothing was paid.", summary(&report));
        if rehearsal.is_covered && rehearsal.obstacle.is_none() {
            return self.print(&report, &report.results, summary);
        }
        self.format.print(&report, self.listing(&report.results)? + &summary)
    }

    /// Reports which rows are final.
    pub fn collection(&self, results: &Results) -> Result<()> {
        let results = self.rows(results);
        let [collected, uncollected, unpaid, unknown] =
            [Status::Collected, Status::Uncollected, Status::Unpaid, Status::Unknown]
                .map(|status| count(&results, status));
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

    fn rows(&self, results: &Results) -> Vec<RowResult<'_>> {
        assert!(self.sheet.rows.iter().map(|it| it.line).eq(results.rows.iter().map(|it| it.line)));
        let rows = self.sheet.rows.iter().zip(&results.rows);
        rows.map(|(row, result)| {
            let cells = self.columns.iter().zip(&row.other_cells);
            RowResult {
                row: row.line,
                address: row.address,
                amount: row.amount,
                memo: &row.memo,
                status: result.status,
                key: result.key,
                columns: cells.map(|(name, cell)| (&name[..], &cell[..])).collect(),
            }
        })
        .collect()
    }

    fn tally(&self, results: &Results, balance: Balance) -> Report<'_> {
        let results = self.rows(results);
        let (rows, paid) = (results.len(), count(&results, Status::Paid));
        let already_paid = count(&results, Status::AlreadyPaid);
        Report {
            dry_run: false,
            rows,
            total: total(results.iter()),
            paid,
            already_paid,
            unpaid: rows - paid - already_paid,
            unpaid_total: total(results.iter().filter(|it| !it.status.is_paid())),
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
            writeln!(text, "row {row:<6} {:<12} {amount:>14}  {address}", status.name())?;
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
            let ours = [row, address, amount, inert(it.memo), it.status.name().to_owned(), key];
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

fn total<'a>(results: impl Iterator<Item = &'a RowResult<'a>>) -> Amount {
    Amount::checked_sum(results.map(|it| it.amount)).expect("the whole file's sum was checked")
}

fn count(results: &[RowResult], status: Status) -> usize {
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
