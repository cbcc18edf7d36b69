//! Printing and saving what became of each row of a payout.

use std::collections::{BTreeMap, HashSet};
use std::fmt::Write;
use std::path::Path;

use anyhow::{Context, Error, Result, ensure};
use serde::Serialize;
use thistle_embed::local::Directory;
use thistle_program::destination::Destination;
use thistle_program::files::Readers;
use thistle_program::output::Format;
use thistle_sheets::{Changes, Collection, Dropped, Report, RowResult, Sheet, inert};
use thistle_teller::failure::Code;
use thistle_wallet::payout::{Name, Rehearsal};

use crate::failure::{because, print_before, unless_coded};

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
    sheet: Option<&'s Sheet>,
    path: Option<Destination>,
    /// The names of the sheet's other columns, each unlike every other.
    columns: Vec<String>,
    format: Format,
}

impl<'s> Printer<'s> {
    /// Checks `path` before anything is paid, and leaves what it holds as it is.
    pub fn new(
        sheet: Option<&'s Sheet>,
        path: Option<&Path>,
        payout_file: Option<&Path>,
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
        let columns = sheet.into_iter().flat_map(Sheet::other_columns).map(distinct).collect();
        let usable = |path: &Path| {
            usable(path, payout_file, directory)
                .with_context(|| format!("cannot write the results to {}", path.display()))
        };
        Ok(Printer { sheet, path: path.map(usable).transpose()?, columns, format })
    }

    pub fn report(&self, report: Report, name: &Name, failure: Option<&Error>) -> Result<()> {
        let id = name.as_str();
        let ending = if name.is_given() { String::new() } else { format!("\nIts --id is {id}") };
        self.sum_up(report, &ending, true, failure)
    }

    /// For a run that has created or amended the payout.
    pub fn hold(&self, report: Report, name: &Name) -> Result<()> {
        let id = name.as_str();
        let ending = match (report.unpaid, &report.refusal) {
            (0, _) => "It has no row left to pay.".to_owned(),
            (_, Some(_)) => format!("It is held. To pay it, run `payout` with --id {id:?}."),
            (_, None) => format!("It was begun before, and is NOT held. `cancel {id:?}` holds it."),
        };
        self.sum_up(report, &format!("\nThis command paid nothing. {ending}"), true, None)
    }

    /// A payout that could not go on has its rows listed too, but replaces no file.
    pub fn rehearsal(
        &self,
        report: Report,
        rehearsal: &Rehearsal,
        failure: Option<&Error>,
    ) -> Result<()> {
        let verdict = if rehearsal.lack.is_none() { "" } else { ", which is NOT enough" };
        let ending = format!("{verdict}\nThis was a dry run: nothing was paid or changed.");
        self.sum_up(report, &ending, failure.is_none(), failure)
    }

    fn sum_up(
        &self,
        mut report: Report,
        ending: &str,
        may_save: bool,
        failure: Option<&Error>,
    ) -> Result<()> {
        let rows = std::mem::take(&mut report.results);
        let changes = report.changes.as_ref().map(|it| changes(it, &rows)).transpose()?;
        let text = changes.unwrap_or_default() + &summary(&report) + ending;
        self.print(&report, &rows, &text, self.path.as_ref().filter(|_| may_save), failure)
    }

    /// Reports which rows are final, and fails unless all are paid.
    pub fn collection(&self, mut report: Collection, are_all_paid: bool) -> Result<()> {
        let results = std::mem::take(&mut report.results);
        let Collection { rows, collected, uncollected, unpaid, unknown, unlisted, .. } = report;
        let summary = format!(
            "{}{}: {collected} collected, {uncollected} paid but not collected, \
             {unpaid} unpaid, {unknown} unknown.",
            not_listed(unlisted),
            counted(rows),
        );
        let failure = if unknown > 0 {
            let words = format!(
                "the state of {} cannot be known now; if `history` shows them as waiting, finish the payout \
                 or `cancel` it, and otherwise try again later",
                counted(unknown)
            );
            Some(because(Code::Unavailable, words))
        } else if unpaid > 0 {
            Some(because(
                Code::PayoutStopped,
                format!("the payout has not paid {}", counted(unpaid)),
            ))
        } else {
            let words = "the payout is unfinished; give its file to see which rows are unpaid";
            (!are_all_paid).then(|| because(Code::PayoutStopped, words))
        };
        self.print(&report, &results, &summary, self.path.as_ref(), failure.as_ref())?;
        failure.map_or(Ok(()), Err)
    }

    fn print(
        &self,
        totals: impl Serialize,
        rows: &[RowResult],
        summary: &str,
        path: Option<&Destination>,
        failure: Option<&Error>,
    ) -> Result<()> {
        let saved = (path.map_or(Ok(()), |path| self.save(rows, path)))
            .context("cannot write the results; the same command writes them again")
            .map_err(unless_coded(Code::Unavailable));
        let failure = failure.or(saved.as_ref().err());
        let listed = if path.is_none() { rows } else { &[] };
        let widen = |(result, cells): (_, &'s [String])| WideRow {
            result,
            columns: self.columns.iter().zip(cells).collect(),
        };
        let results = rows.iter().zip(self.other_cells()).map(widen).collect();
        let text = self.listing(listed)? + summary;
        print_before(failure, self.format, &Widened { totals, results }, text)?;
        saved
    }

    /// Those of each row in turn, and none without a file.
    fn other_cells(&self) -> impl Iterator<Item = &'s [String]> + use<'s> {
        let rows = self.sheet.into_iter().flat_map(Sheet::rows);
        rows.map(|row| &row.other_cells[..]).chain(std::iter::repeat(&[][..]))
    }

    fn listing(&self, rows: &[RowResult]) -> Result<String> {
        let mut text = String::new();
        for RowResult { row, address, amount, memo, status, .. } in
            rows.iter().filter(|_| !self.format.json)
        {
            let memo = shown(memo);
            writeln!(text, "row {row:<6} {:<12} {amount:>14}  {address}  {memo}", status.name())?;
        }
        Ok(text)
    }

    fn save(&self, rows: &[RowResult], path: &Destination) -> Result<()> {
        let mut writer = csv::Writer::from_writer(Vec::new());
        let others = self.columns.iter().map(|name| inert(name));
        writer.write_record(COLUMNS.map(str::to_owned).into_iter().chain(others))?;
        for (it, other_cells) in rows.iter().zip(self.other_cells()) {
            let key = it.key.map(|key| key.to_string()).unwrap_or_default();
            let (row, address, amount) = (it.row.to_string(), it.to.clone(), it.amount.to_string());
            let ours = [row, address, amount, inert(&it.memo), it.status.name().to_owned(), key];
            let others = other_cells.iter().map(|cell| inert(cell));
            let others = others.chain(std::iter::repeat(String::new())).take(self.columns.len());
            writer.write_record(ours.into_iter().chain(others))?;
        }
        path.write_csv(&writer.into_inner()?, Readers::Owner)
    }
}

fn counted(rows: usize) -> String {
    format!("{rows} {}", if rows == 1 { "row" } else { "rows" })
}

fn shown(memo: &str) -> String {
    if memo.is_empty() { "no memo".to_owned() } else { format!("{memo:?}") }
}

fn changes(Changes { dropped, added, .. }: &Changes, rows: &[RowResult]) -> Result<String> {
    let mut text = String::new();
    for Dropped { address, amount, memo, .. } in dropped {
        let known = address.zip(memo.as_deref()).map(|(to, memo)| format!("{to}  {}", shown(memo)));
        let whose = known.unwrap_or_else(|| "a row of an earlier release".to_owned());
        writeln!(text, "{:<23} {amount:>14}  {whose}", "drop")?;
    }
    for RowResult { row, address, amount, memo, .. } in rows {
        if added.binary_search(row).is_ok() {
            writeln!(text, "add row {row:<15} {amount:>14}  {address}  {}", shown(memo))?;
        }
    }
    writeln!(text, "The amendment drops {} and adds {}.", counted(dropped.len()), added.len())?;
    Ok(text)
}

fn not_listed(rows: usize) -> String {
    match rows {
        0 => String::new(),
        _ => format!("Only its file can list {} that an earlier release booked.\n", counted(rows)),
    }
}

fn summary(report: &Report) -> String {
    let Report { rows, total, paid, already_paid, unpaid, unpaid_total, spendable, .. } = report;
    let (rows, unlisted) = (counted(*rows), not_listed(report.unlisted));
    format!(
        "{unlisted}{rows}, {total} tokens: {paid} paid now, {already_paid} paid before, {unpaid} to pay \
         ({unpaid_total} tokens).\nSpendable: {spendable} tokens"
    )
}

fn usable(path: &Path, payout_file: Option<&Path>, directory: &Directory) -> Result<Destination> {
    if let Ok(path) = path.canonicalize() {
        let is_csv = path.extension().is_some_and(|it| it.eq_ignore_ascii_case("csv"));
        let is_ours = path.is_file() && path.starts_with(directory.path().canonicalize()?);
        ensure!(is_csv || !is_ours, "it is one of the wallet's own files");
    }
    Destination::check(path, payout_file.map(|it| (it, "payout file")).as_slice())
}
