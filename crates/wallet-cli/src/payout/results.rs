//! Printing and saving what became of each row of a payout.

use std::collections::{BTreeMap, HashSet};
use std::fmt::Write;
use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use serde::Serialize;
use thistle_embed::local::Directory;
use thistle_program::destination::Destination;
use thistle_program::files::Readers;
use thistle_program::output::Format;
use thistle_sheets::{Collection, Report, Row, RowResult, Sheet, inert};
use thistle_wallet::LastBalance;
use thistle_wallet::payout::{Rehearsal, Results, Survey, TakenOver};

const COLUMNS: [&str; 6] = ["row", "address", "amount", "memo", "status", "key"];

/// A report whose rows have the sheet's other cells too.
#[derive(Serialize)]
struct Widened<'a, T> {
    #[serde(flatten)]
    totals: T,
    results: Vec<WideRow<'a>>,
}

#[derive(Serialize)]
struct WideRow<'a> {
    #[serde(flatten)]
    result: &'a RowResult,
    columns: BTreeMap<&'a String, &'a String>,
}

/// Where the results go, and in what form.
pub struct Printer<'s> {
    sheet: &'s Sheet,
    path: Option<Destination>,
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
        let columns = sheet.other_columns().iter().map(distinct).collect();
        let usable = |path: &Path| {
            usable(path, payout_file, directory)
                .with_context(|| format!("cannot write the results to {}", path.display()))
        };
        Ok(Printer { sheet, path: path.map(usable).transpose()?, columns, format })
    }

    pub fn report(&self, results: &Results, balance: LastBalance) -> Result<()> {
        let mut report = self.sheet.report(results, balance.spendable, false);
        let rows = std::mem::take(&mut report.results);
        self.print(&report, &rows, &summary(&report), self.path.as_ref())
    }

    /// A payout that could not go on has its rows listed too, but replaces no file.
    pub fn rehearsal(&self, rehearsal: &Rehearsal, balance: LastBalance) -> Result<()> {
        let mut report = self.sheet.rehearsal(rehearsal, balance.spendable);
        let rows = std::mem::take(&mut report.results);
        let verdict = if rehearsal.lack.is_none() { "" } else { ", which is NOT enough" };
        let mut summary = format!("{}{verdict}\n", summary(&report));
        for TakenOver { payout, rows } in &rehearsal.takes_over {
            writeln!(
                summary,
                "It would take over from {payout}, and close its {rows} unpaid rows for good."
            )?;
        }
        summary.push_str("This was a dry run: nothing was paid.");
        let could_go_on = rehearsal.lack.is_none() && rehearsal.obstacle.is_none();
        self.print(&report, &rows, &summary, self.path.as_ref().filter(|_| could_go_on))
    }

    /// Reports which rows are final, and fails unless all are paid. An edited file replaces no results.
    pub fn collection(&self, Survey { results, obstacle }: Survey) -> Result<()> {
        let mut report = self.sheet.collection(&results);
        let results = std::mem::take(&mut report.results);
        let Collection { rows, collected, uncollected, unpaid, unknown, .. } = report;
        let rows = counted(rows);
        let summary = format!(
            "{rows}: {collected} collected, {uncollected} paid but not collected, \
             {unpaid} unpaid, {unknown} unknown."
        );
        let path = self.path.as_ref().filter(|_| obstacle.is_none());
        self.print(&report, &results, &summary, path)?;
        if let Some(obstacle) = obstacle {
            bail!(obstacle);
        }
        ensure!(
            unknown == 0,
            "the state of {} cannot be known now; if `history` shows them as waiting, finish the payout \
             or `cancel` it, and otherwise try again later",
            counted(unknown)
        );
        ensure!(unpaid == 0, "the payout has not paid {} of this file", counted(unpaid));
        Ok(())
    }

    fn print(
        &self,
        totals: impl Serialize,
        rows: &[RowResult],
        summary: &str,
        path: Option<&Destination>,
    ) -> Result<()> {
        let saved = path.map_or(Ok(()), |path| self.save(rows, path));
        let listed = if path.is_none() { rows } else { &[] };
        let widen = |(result, row): (_, &'s Row)| WideRow {
            result,
            columns: self.columns.iter().zip(&row.other_cells).collect(),
        };
        let results = rows.iter().zip(self.sheet.rows()).map(widen).collect();
        self.format.print(&Widened { totals, results }, self.listing(listed)? + summary)?;
        saved.context("cannot write the results; the same command writes them again")
    }

    fn listing(&self, rows: &[RowResult]) -> Result<String> {
        let mut text = String::new();
        for RowResult { row, address, amount, memo, status, .. } in
            rows.iter().filter(|_| !self.format.json)
        {
            let memo = if memo.is_empty() { "no memo".to_owned() } else { format!("{memo:?}") };
            writeln!(text, "row {row:<6} {:<12} {amount:>14}  {address}  {memo}", status.name())?;
        }
        Ok(text)
    }

    fn save(&self, rows: &[RowResult], path: &Destination) -> Result<()> {
        let mut writer = csv::Writer::from_writer(Vec::new());
        let others = self.columns.iter().map(|name| inert(name));
        writer.write_record(COLUMNS.map(str::to_owned).into_iter().chain(others))?;
        for (it, source @ Row { other_cells, .. }) in rows.iter().zip(self.sheet.rows()) {
            let key = it.key.map(|key| key.to_string()).unwrap_or_default();
            let (row, address, amount) =
                (it.row.to_string(), source.address_cell(), it.amount.to_string());
            let ours = [row, address, amount, inert(&it.memo), it.status.name().to_owned(), key];
            let others = other_cells.iter().map(|cell| inert(cell));
            let others = others.chain(std::iter::repeat(String::new())).take(self.columns.len());
            writer.write_record(ours.into_iter().chain(others))?;
        }
        path.write(&writer.into_inner()?, Readers::Owner)
    }
}

fn counted(rows: usize) -> String {
    format!("{rows} {}", if rows == 1 { "row" } else { "rows" })
}

fn summary(report: &Report) -> String {
    let Report { rows, total, paid, already_paid, unpaid, unpaid_total, spendable, .. } = report;
    let rows = counted(*rows);
    format!(
        "{rows}, {total} tokens: {paid} paid now, {already_paid} paid before, {unpaid} to pay \
         ({unpaid_total} tokens).\nSpendable: {spendable} tokens"
    )
}

fn usable(path: &Path, payout_file: &Path, directory: &Directory) -> Result<Destination> {
    if let Ok(path) = path.canonicalize() {
        let is_csv = path.extension().is_some_and(|it| it.eq_ignore_ascii_case("csv"));
        let is_ours = path.is_file() && path.starts_with(directory.path().canonicalize()?);
        ensure!(is_csv || !is_ours, "it is one of the wallet's own files");
    }
    Destination::check(path, &[(payout_file, "payout file")])
}
