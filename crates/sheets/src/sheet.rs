//! Reads a payout file, whichever spreadsheet saved it.

use std::collections::BTreeSet;

use anyhow::{Context, Result, bail, ensure};
use rayon::prelude::*;
use thistle_money::text::shortened;
use thistle_money::{Amount, Counted, NetworkId, PaymentUri, WalletAddress};
use thistle_wallet::payout::{self, Problems, Status};
use thistle_wallet::{Payee, Recipient};

use crate::cells::{inert, may_be_escaped};
use crate::form;
use crate::headings::resembles_memo;
use crate::memos::Memos;
use crate::numbers::{Convention, DecimalMark, are_ungrouped, is_padded};
use crate::record::{Record, records};
use crate::shifts::Shifts;
use crate::widths::{Columns, OddWidths};

/// Titles and notes may stand above the header, but not without end.
const MAX_ROWS_ABOVE_HEADER: usize = 50;
/// Each is repeated in every row of the results.
const MAX_OTHER_COLUMNS: usize = 256;
/// With its results, a row takes 2 to 3 KB of memory.
const MAX_ROWS: usize = 1_000_000;
/// Rows times other columns.
const MAX_OTHER_CELLS: usize = 10_000_000;
/// Rows are checked so many at a time, and only the problems of the first bad ones are kept.
const ROWS_AT_ONCE: usize = 1024;
/// A problem may quote a whole cell.
const MAX_PROBLEM_BYTES: usize = 600;
/// An address is over twice as long, and no word of a title comes near.
const ADDRESS_LIKE_LETTERS: usize = 48;
/// What shows that a file was made from a payout's results.
const RESULT_COLUMNS: [&str; 3] = ["row", "status", "key"];
const STATUSES: [Status; 7] = {
    use Status::{AlreadyPaid, Collected, Committed, Paid, Uncollected, Unknown, Unpaid};
    [Unpaid, Unknown, Paid, AlreadyPaid, Uncollected, Collected, Committed]
};

/// The checked rows of a payout. There is at least one, and their sum is an amount.
#[derive(Clone, Debug)]
pub struct Sheet {
    rows: Vec<Row>,
    other_columns: Vec<String>,
}

/// A row that a program gives.
#[derive(Clone, Debug, PartialEq, Eq, serde::Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Line {
    /// An address, or a payment request that `amount` and `memo` do not contradict.
    pub to: String,
    /// What it is paid.
    pub amount: Amount,
    /// Words for the recipient.
    pub memo: Option<String>,
}

/// One payment of the file.
#[derive(Clone, Debug)]
#[non_exhaustive]
pub struct Row {
    /// The line on which it starts, from 1.
    pub line: u64,
    /// Who is paid.
    pub address: WalletAddress,
    /// What they get.
    pub amount: Amount,
    /// Its own, or its payment request's.
    pub memo: String,
    /// When its payment request runs out, in seconds since 1970.
    pub expires: Option<u64>,
    /// What its address cell said.
    request: PaymentUri,
    counted: Counted,
    /// One for each of [`Sheet::other_columns`], as far as the row goes.
    pub other_cells: Vec<String>,
}

impl Row {
    fn new(
        line: u64,
        (request, counted): (PaymentUri, Counted),
        amount: Amount,
        memo: &str,
        network: NetworkId,
    ) -> Result<Row, String> {
        let memo = request.memo_for(amount, memo).map_err(|error| error.to_string())?;
        let PaymentUri { address, expires, .. } = request;
        let recipient = Recipient { payee: Payee::Address(address), amount, memo };
        recipient.check(network).map_err(|error| error.to_string())?;
        let memo = recipient.memo;
        Ok(Row { line, address, amount, memo, expires, request, counted, other_cells: Vec::new() })
    }
}

impl Sheet {
    /// Every payment in a CSV file, or an error that names the bad rows. `mark` is needed only if the
    /// file leaves it open.
    ///
    /// Checking an address takes two curve multiplications, so async code reads a long file on a thread
    /// that may block.
    pub fn read(bytes: &[u8], network: NetworkId, mark: Option<DecimalMark>) -> Result<Sheet> {
        read(bytes, network, mark, true)
    }

    /// Like [`Sheet::read`], but it keeps no [other columns](Sheet::other_columns), which may take far more
    /// memory than the payments.
    pub fn read_payments(
        bytes: &[u8],
        network: NetworkId,
        mark: Option<DecimalMark>,
    ) -> Result<Sheet> {
        read(bytes, network, mark, false)
    }

    /// Like [`Sheet::read`], for rows that are in no file. They count from 1.
    pub fn of(lines: &[Line], network: NetworkId) -> Result<Sheet> {
        ensure!(!lines.is_empty(), "it has no rows");
        ensure!(lines.len() <= MAX_ROWS, "it has over {MAX_ROWS} rows; split it");
        let check = |index: usize| {
            let Line { to, amount, memo } = &lines[index];
            let (line, memo) = (index as u64 + 1, memo.as_deref().unwrap_or_default());
            let request = PaymentUri::parse(to, network).map_err(|error| error.to_string());
            let request = request.map(|it| (it, Counted::in_request(to)));
            (line, request.and_then(|request| Row::new(line, request, *amount, memo, network)))
        };
        Self::gather(lines.len(), check, Vec::new())
    }

    /// `read` gives each row's line, and what it says.
    fn gather(
        all: usize,
        read: impl Fn(usize) -> (u64, Result<Row, String>) + Sync,
        other_columns: Vec<String>,
    ) -> Result<Sheet> {
        let (mut rows, mut problems) = (Vec::new(), Vec::new());
        for first in (0..all).step_by(ROWS_AT_ONCE) {
            let some = (first..all.min(first + ROWS_AT_ONCE)).into_par_iter().map(&read);
            for (line, result) in some.collect::<Vec<_>>() {
                match result {
                    Ok(row) => rows.push(row),
                    Err(_) if problems.len() >= ROWS_AT_ONCE => {
                        problems.push((line, String::new()))
                    }
                    Err(problem) => problems.push((line, shortened(&problem, MAX_PROBLEM_BYTES))),
                }
            }
        }
        if let count @ 1.. = problems.len() {
            bail!("{count} of its {all} rows cannot be paid:\n{}", Problems::of(problems));
        }
        Amount::checked_sum(rows.iter().map(|row| row.amount))
            .context("the amounts add up to more money than can exist")?;
        Ok(Sheet { rows, other_columns })
    }

    /// In the order of their lines.
    pub fn rows(&self) -> &[Row] {
        &self.rows
    }

    /// The names of the columns that mean nothing to a payout.
    pub fn other_columns(&self) -> &[String] {
        &self.other_columns
    }

    /// The rows as a wallet takes them.
    pub fn payments(&self) -> Vec<payout::Row> {
        let payment = |row: &Row| {
            let Row { line, address, amount, .. } = *row;
            let (memo, request) = (row.memo.clone(), payout::Request::of(&row.request));
            payout::Row { line, address, amount, memo, request, counted: row.counted.clone() }
        };
        self.rows.iter().map(payment).collect()
    }
}

struct Layout<'a> {
    delimiter: u8,
    /// Records up to and including the header.
    skipped: usize,
    header: Record<'a>,
    /// The fewest cells of any row. A spreadsheet gives all rows the same number.
    narrowest: usize,
    odd_widths: OddWidths,
    address: usize,
    amount: usize,
    memo: Option<usize>,
    /// Where the decimals of an unquoted `1,5` would land unnoticed.
    unnamed_after_amount: Option<usize>,
    /// It has a column that results add.
    may_be_of_results: bool,
    /// The column of that name, if it has all those of results.
    status: Option<usize>,
}

impl Layout<'_> {
    /// A row of results whose status is in its place has no stray separator before that.
    fn has_status(&self, record: &Record) -> bool {
        let last_paid = self.address.max(self.amount).max(self.memo.unwrap_or(0));
        let status = self.status.filter(|it| *it > last_paid).map(|it| record.cell(it));
        STATUSES.iter().any(|it| Some(it.name()) == status)
    }
}

/// With a line feed for each line break, since the CSV reader counts no others.
fn text_of(bytes: &[u8]) -> String {
    let mut text = encoding_rs::UTF_8.decode(bytes).0.into_owned().into_bytes();
    let mut follows_return = false;
    text.retain_mut(|byte| {
        let is_second_half = follows_return && *byte == b'\n';
        follows_return = *byte == b'\r';
        *byte = if follows_return { b'\n' } else { *byte };
        !is_second_half
    });
    text.shrink_to_fit();
    String::from_utf8(text).expect("only ASCII has changed")
}

/// The rows under the header that are not blank.
fn rows_of<'a>(text: &'a str, layout: &Layout) -> Result<Vec<Record<'a>>> {
    let (mut records, mut rows) = (records(text, layout.delimiter), Vec::new());
    records.by_ref().take(layout.skipped).try_for_each(|title| ensure_title(&title?))?;
    for row in records {
        let row = row?;
        if !row.is_blank() || form::check(row.source, layout.delimiter.into()).is_err() {
            ensure!(rows.len() < MAX_ROWS, "it has over {MAX_ROWS} rows; split it");
            rows.push(row);
        }
    }
    ensure_well_formed(layout, &rows)?;
    ensure!(!rows.is_empty(), "it has a header but no payments");
    Ok(rows)
}

fn read(
    bytes: &[u8],
    network: NetworkId,
    mark: Option<DecimalMark>,
    keeps_others: bool,
) -> Result<Sheet> {
    let text = text_of(bytes);
    let mut layout = find_header(&text)?;
    let records = rows_of(&text, &layout)?;
    let Layout { address, amount, memo, .. } = layout;
    let columns = Columns { count: layout.header.len(), address, amount, memo };
    let memos = Memos::of(&layout.header, &records, columns, layout.delimiter.into());
    let shifts = Shifts::of(&layout.header, &records, columns, layout.delimiter.into());
    layout.narrowest = records.iter().map(Record::len).fold(layout.narrowest, usize::min);
    layout.odd_widths = OddWidths::of(&records, columns);
    let mut others = other_columns(&layout, &records)?;
    ensure_no_memo_is_ignored(&layout, &others, &records)?;
    others.retain(|_| keeps_others);
    ensure!(
        others.len() * records.len() <= MAX_OTHER_CELLS,
        "its other columns have over {MAX_OTHER_CELLS} cells; delete some"
    );

    let amounts = records.iter().map(|record| record.cell(layout.amount));
    let are_results = layout.status.is_some() && !amounts.clone().any(is_padded);
    let is_usual = layout.delimiter == b',' && (are_results || are_ungrouped(amounts.clone()));
    let usual = is_usual.then_some(DecimalMark::Point);
    let convention = Convention::of(mark, amounts, usual);
    let read = |index: usize| {
        let record = &records[index];
        let check = |row| match layout.has_status(record) {
            true => Ok(row),
            false => memos.check(record).and_then(|()| shifts.check(record)).map(|()| row),
        };
        (record.line, read_row(record, &layout, &others, &convention, network).and_then(check))
    };
    let name = |column: usize| match layout.header.cell(column) {
        "" => format!("column {}", column + 1),
        name => name.to_owned(),
    };
    Sheet::gather(records.len(), read, others.iter().copied().map(name).collect())
}

/// An exchange credits a deposit by its memo, so one that goes without may be lost.
fn ensure_no_memo_is_ignored(layout: &Layout, others: &[usize], records: &[Record]) -> Result<()> {
    let is_filled = |column: usize| records.iter().any(|it| !it.cell(column).is_empty());
    let filled = others.iter().copied().filter(|column| is_filled(*column));
    let mut names = filled.map(|column| layout.header.cell(column));
    match names.find(|name| resembles_memo(name)) {
        Some(name) if !layout.memo.is_some_and(is_filled) => bail!(
            "row {} has a column \"{}\", whose cells would NOT be sent as memos. To send them, \
             retype its name as just \"memo\". Otherwise give it a name unlike that",
            layout.header.line,
            shortened(&name.escape_default().to_string(), MAX_PROBLEM_BYTES)
        ),
        _ => Ok(()),
    }
}

/// Refuses what the reader would make sense of by guessing.
fn ensure_well_formed(layout: &Layout, records: &[Record]) -> Result<()> {
    let rows = || records.iter().filter(|it| !it.is_blank());
    let is_numbered = rows().all(|row| form::begins_with_number_sign(row.source));
    let check = |index: usize, record: &Record| {
        let is_ended = form::check(record.source, layout.delimiter.into())?;
        if index == 0 {
            Ok(())
        } else if !is_numbered && form::looks_commented_out(record.source) {
            Err("it looks commented out; delete it, or to pay it put its first cell in quotation \
                 marks"
                .to_owned())
        } else if !is_ended && looks_cut_off(record, layout, rows()) {
            ensure_no_stray_quote(record, layout)?;
            Err("the file may be cut off in it; if it is whole, end it with a line break"
                .to_owned())
        } else {
            Ok(())
        }
    };
    let problems = [&layout.header].into_iter().chain(records).enumerate();
    let problems = problems.filter_map(|(at, it)| Some((it.line, check(at, it).err()?)));
    let problems: Vec<_> = problems.collect();
    ensure!(problems.is_empty(), "some of its rows are malformed:\n{}", Problems::of(problems));
    Ok(())
}

/// Many programs end the last row without a line break, so that alone shows nothing.
fn looks_cut_off<'a>(
    last: &Record,
    layout: &Layout,
    rows: impl Iterator<Item = &'a Record<'a>>,
) -> bool {
    // A typist leaves out empty cells, so it takes longer rows to show that some are missing.
    let (longer, others): (Vec<_>, Vec<_>) = rows.partition(|row| row.len() > last.len());
    let is_shortest = others.len() == 1 && !longer.is_empty();
    let lacks_cells = layout.header.iter().skip(last.len()).any(|name| !name.trim().is_empty());
    let ends_in_amount = last.len() == layout.amount + 1;
    is_shortest && lacks_cells || ends_in_amount && last.cell(layout.amount).ends_with(['.', ','])
}

/// Sorting a sheet can move its header down among the rows. But a title may name the treasury's own
/// address and a total, so a row up there is neither skipped nor paid.
fn ensure_title(record: &Record) -> Result<()> {
    ensure!(
        address_like_words(record).next().is_none(),
        "row {} has an address, but is above the header; move the header to the top, and delete \
         the row if it is not a payment",
        record.line
    );
    Ok(())
}

/// Mistyped addresses count too.
fn address_like_words<'a>(record: &'a Record) -> impl Iterator<Item = &'a str> {
    let words = record.iter().flat_map(|cell| cell.split(|it: char| !it.is_ascii_alphanumeric()));
    words.filter(|word| {
        word.len() >= ADDRESS_LIKE_LETTERS || word.to_ascii_lowercase().starts_with("thistle1")
    })
}

/// The columns that the results repeat: those that have a name or a value.
fn other_columns(layout: &Layout, records: &[Record]) -> Result<Vec<usize>> {
    let mut used = BTreeSet::new();
    for record in records.iter().chain([&layout.header]) {
        let columns = 0..record.len().min(layout.header.len());
        used.extend(columns.filter(|column| !record.cell(*column).is_empty()));
    }
    used.retain(|it| {
        ![Some(layout.address), Some(layout.amount), layout.memo].contains(&Some(*it))
    });
    ensure!(
        used.len() <= MAX_OTHER_COLUMNS,
        "it has over {MAX_OTHER_COLUMNS} other columns; delete some"
    );
    Ok(used.into_iter().collect())
}

fn find_header(text: &str) -> Result<Layout<'_>> {
    let mut oversized = None;
    for delimiter in *b",;\t|" {
        let candidates = records(text, delimiter).take(MAX_ROWS_ABOVE_HEADER + 1);
        for (index, record) in candidates.enumerate() {
            let Ok(record) = record.map_err(|error| oversized = Some(error)) else { break };
            let line = record.line;
            let column = |name: &str| -> Result<Option<usize>> {
                let mut found =
                    (0..record.len()).filter(|at| record.cell(*at).eq_ignore_ascii_case(name));
                let first = found.next();
                ensure!(found.next().is_none(), "row {line} has two {name:?} columns; rename one");
                Ok(first)
            };
            if let (Some(address), Some(amount)) = (column("address")?, column("amount")?) {
                let (skipped, memo) = (index + 1, column("memo")?);
                let unnamed_after_amount = Some(amount + 1)
                    .filter(|next| delimiter == b',' && record.cell(*next).is_empty());
                let may_be_of_results = record.iter().any(|it| RESULT_COLUMNS.contains(&it.trim()));
                let place = |name: &str| record.iter().position(|it| it == name);
                return Ok(Layout {
                    may_be_of_results,
                    status: place("status")
                        .filter(|_| RESULT_COLUMNS.iter().all(|it| place(it).is_some())),
                    delimiter,
                    skipped,
                    narrowest: record.len(),
                    odd_widths: OddWidths::default(),
                    header: record,
                    address,
                    amount,
                    memo,
                    unnamed_after_amount,
                });
            }
        }
    }
    oversized.map_or(Ok(()), Err)?;
    bail!(
        "it has no header row with the columns \"address\" and \"amount\" in its first \
         {MAX_ROWS_ABOVE_HEADER} rows; add one, or move it to the top"
    )
}

fn read_row(
    record: &Record,
    layout: &Layout,
    others: &[usize],
    convention: &Convention,
    network: NetworkId,
) -> Result<Row, String> {
    let mut unnamed = (layout.header.len()..record.len()).chain(layout.unnamed_after_amount);
    if unnamed.any(|column| !record.cell(column).is_empty()) {
        return Err("it has more cells than the header; is a comma in the amount unquoted?".into());
    }
    let may_have_moved = !layout.has_status(record);
    if may_have_moved {
        ensure_amount_is_whole(record, layout, convention)?;
    }
    ensure_no_stray_quote(record, layout)?;
    if may_have_moved {
        layout.odd_widths.check(record)?;
    }
    let request = PaymentUri::parse(record.cell(layout.address), network);
    let request = request.map_err(|error| error.to_string())?;
    let counted = Counted::in_request(record.cell(layout.address));
    let amount = convention.read_beside(record.cell(layout.amount), request.amount)?;
    let memo = layout.memo.map_or("", |column| record.cell(column));
    if memo.contains(char::REPLACEMENT_CHARACTER) {
        return Err("the memo is not UTF-8; save the file as \"CSV UTF-8\"".into());
    }
    // The results repeat a request's memo, in a cell that cannot hold every text as it is.
    let memo = if memo == inert(&request.memo).trim() { "" } else { memo };
    if may_be_escaped(memo) && layout.may_be_of_results {
        return Err(
            "the memo has an apostrophe that the results may have put before a sign; take the \
                    row from the first file, or if it is meant, delete the results' own columns"
                .into(),
        );
    }
    let others = others.iter().take_while(|column| **column < record.len());
    let other_cells = others.map(|column| record.cell(*column).to_owned()).collect();
    Ok(Row { other_cells, ..Row::new(record.line, (request, counted), amount, memo, network)? })
}

/// A typist leaves out empty cells, so the rest of `1,500` can land in a named column. It would also
/// move an address that stands further right, which cannot pass unseen.
fn ensure_amount_is_whole(
    record: &Record,
    layout: &Layout,
    convention: &Convention,
) -> Result<(), String> {
    let (amount, next) = (record.cell(layout.amount), record.cell(layout.amount + 1));
    if layout.delimiter != b',' || layout.address > layout.amount || next.is_empty() {
        return Ok(());
    }
    let joined = format!("{amount},{next}");
    let is_longer = record.len() > layout.narrowest
        && amount.bytes().all(|it| it.is_ascii_digit())
        && next.bytes().all(|it| it.is_ascii_digit() || it == b'.');
    if is_longer || convention.admits(&joined) {
        return Err(format!(
            "the amount may be {amount} or \"{joined}\"; put it all in quotation marks, or write \
             it with decimals, as in 100.0"
        ));
    }
    Ok(())
}

/// A stray quote makes one cell of all up to the next. Rows would go unpaid in silence, or another
/// column be taken for the amount.
fn ensure_no_stray_quote(record: &Record, layout: &Layout) -> Result<(), String> {
    let is_hex = |word: &str| word.bytes().all(|it| it.is_ascii_hexdigit());
    if record.count_breaks() > 0 && address_like_words(record).filter(|it| !is_hex(it)).count() > 1
    {
        return Err("a quotation mark is not closed, so later rows are inside this one".into());
    }
    let mut between = record.iter().take(layout.amount).skip(layout.address);
    if record.len() < layout.header.len()
        && between.any(|cell| cell.contains(char::from(layout.delimiter)))
    {
        return Err("a quotation mark may have joined two cells; give the row all its cells".into());
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use thistle_crypto::Hash;
    use thistle_wallet::{Seed, address_of};

    use super::*;

    const NETWORK: NetworkId = NetworkId(Hash([1; 32]));

    /// Each `@` stands for an address.
    fn fill(text: &str) -> String {
        text.replace('@', &address_of(&Seed([2; 32]), NETWORK).to_string())
    }

    fn rows(bytes: &[u8]) -> Result<Vec<(u64, u64)>, String> {
        let rows = Sheet::read(bytes, NETWORK, None).map_err(|error| error.to_string())?;
        Ok(rows.rows.iter().map(|row| (row.line, row.amount.0)).collect())
    }

    #[test]
    fn every_spreadsheets_dialect_gives_the_same_amounts() {
        for (text, lines) in [
            ("address,amount\n@,1.5\n@,2", [2, 3]),
            ("\u{feff}Name;AMOUNT; Address \r\nAda;1,5;@\r\n;;\r\n\r\nBob;2;@\r\n", [2, 5]),
            ("sep=;\nMarch, final\n\namount;address\n1.5;@\n2;@\n", [5, 6]),
            ("address\tamount\tmemo\r@\t1,5\t\"two\rlines\"\r@\t2\r", [2, 4]),
            ("\"address\",\"amount\"\n\" @\",\"1,5\",\n@,2,,\n", [2, 3]),
        ] {
            let expected = Ok(vec![(lines[0], 1_500_000), (lines[1], 2_000_000)]);
            assert_eq!(rows(fill(text).as_bytes()), expected, "{text:?}");
        }
        let utf16: Vec<_> = fill("\u{feff}address\tamount\n@\t3")
            .encode_utf16()
            .flat_map(u16::to_le_bytes)
            .collect();
        assert_eq!(rows(&utf16), Ok(vec![(2, 3_000_000)]));
    }

    #[test]
    fn a_doubtful_file_is_refused_with_its_row() {
        for (text, cause) in [
            ("@,1\n", "no header row"),
            ("address,amount\n", "no payments"),
            ("March\nada,@,1\nname,address,amount\nzoe,@,2", "row 2 has an address, but is above"),
            ("x@x;1\naddress;amount\n@;2", "row 1 has an address, but is above"),
            ("address,amount,Amount\n@,1,2", "two \"amount\" columns"),
            ("address,amount\n@,1\n\n@,1,5", "row 4: it has more cells"),
            ("address,amount,\n@,1,5", "row 2: it has more cells"),
            ("address,amount,memo\n@,2\n@,1,500", "row 3: the amount may be"),
            ("address,amount,memo\n@,1,5,", "row 2: the amount may be"),
            ("address;amount\n@;1.234", "row 2: the amount \"1.234\" could mean"),
            ("address,amount\n@,1\n@x,1", "row 3: the address is mistyped"),
            ("address,amount\n@,1\nTotal,1", "row 3: this is not a Thistle address"),
            ("address,amount,name\n@,1,\"Ada\n@,2,Bob\n", "row 2: a quotation mark"),
        ] {
            let error = rows(fill(text).as_bytes()).unwrap_err();
            assert!(error.contains(cause), "{text:?}: {error}");
        }
    }

    #[test]
    fn a_deposit_request_brings_its_memo_and_is_never_paid_without_it() {
        let address = address_of(&Seed([2; 32]), NETWORK);
        let request = |amount| PaymentUri { address, amount, memo: "a, b".into(), expires: None };
        let (any, two) = (request(None), request(Some(Amount(2_000_000))));
        let text = format!("address,amount,memo\n{any},1,\n{any},1,\"a, b\"\n{two},2,\n");
        let sheet = Sheet::read(text.as_bytes(), NETWORK, None).unwrap();
        assert_eq!(Vec::from_iter(sheet.rows.iter().map(|row| &row.memo[..])), ["a, b"; 3]);
        assert_refused(&format!("address,amount,memo\n{any},1,March"), "a memo of its own");
        assert_refused(&format!("address,amount\n{two},3"), "asks for 2 tokens, not 3");
        let cut = any.to_string().replace("%20b", "");
        assert_refused(&format!("address,amount\n{cut},3"), "row 2: the request has been cut");
    }

    #[test]
    fn results_are_read_again_whatever_memo_a_request_has() {
        let address = address_of(&Seed([2; 32]), NETWORK);
        for memo in ["=1+1", "-5", "'=x", " lead", "trail "] {
            let request = PaymentUri { address, amount: None, memo: memo.into(), expires: None };
            let text = format!("address,amount,memo,status\n{request},1,{},unpaid\n", inert(memo));
            assert_eq!(Sheet::read(text.as_bytes(), NETWORK, None).unwrap().rows[0].memo, memo);
        }
    }

    #[track_caller]
    fn assert_refused(text: &str, cause: &str) {
        let error = rows(fill(text).as_bytes()).expect_err("it was read");
        assert!(error.contains(cause), "{text:?}: {error}");
    }

    #[test]
    fn a_column_that_is_nearly_the_memo_is_not_ignored() {
        for name in [
            "Memo/Tag",
            "memo (optional)",
            "memo\u{200b}",
            "me\u{ad}mo",
            "PaymentMemo",
            "deposit_memo_id",
            "Memos",
            "Mémo",
            "ＭＥＭＯ",
            "мемо",
            "mmeo",
            "Destination Tag",
        ] {
            assert_refused(&format!("address,amount,{name}\n@,1,a7\n"), "NOT be sent as memos");
        }
        assert_refused("address,amount,memo,memo 2\n@,1,,a7\n", "column \"memo 2\"");
        for text in [
            "address,amount,memory_gb,name,note\n@,1,a,b,c\n",
            "address,amount,memo,internal memo\n@,1,a,b\n",
            "address,amount,memo (optional)\n@,1,\n",
        ] {
            assert_eq!(rows(fill(text).as_bytes()), Ok(vec![(2, 1_000_000)]));
        }
    }

    #[test]
    fn a_stray_quote_in_any_column_is_refused() {
        for text in [
            "name,address,amount\n\"Ada,@,10\n\"Bo\",@,20\nCy,@,30",
            "team\taddress\tamount\n\"\t@\t20\n\"\t@\t30",
            "amount,name,address\n10,\"Ada,@\n20,\"Bo\",@",
            "address;team;site;amount;hours\n@;\";\";10;40",
        ] {
            assert_refused(text, "row 2: a quotation mark");
        }
    }

    #[test]
    fn a_row_that_is_not_whole_csv_is_refused() {
        for (rows, cause) in [
            ("a,@,\"1\"5,x\n", "closes before the end"),
            ("a,@,\"1\" 500,x\n", "closes before the end"),
            ("a,@,\"\"5,x\n", "closes before the end"),
            ("a,@,1,\"Mar\"ch\n", "closes before the end"),
            ("a,@,\"12", "never closed"),
            ("a,@,\"12\n", "never closed"),
            ("a,@,1,\"say \"\"", "never closed"),
            ("\"", "never closed"),
            ("a,@,12", "may be cut off"),
            ("a,@,1,Ma\0\0\0", "zero bytes"),
            ("#a,@,1,x\n", "commented out"),
            (" // a,@,1,x\n", "commented out"),
            ("#17,@,1,x\n", "commented out"),
        ] {
            for delimiter in [",", ";", "\t", "|"] {
                let text = format!("name,address,amount,memo\nz,@,1,x\n\n{rows}");
                assert_refused(&text.replace(',', delimiter), "row 4: ");
                assert_refused(&text.replace(',', delimiter), cause);
            }
        }
        assert_refused("address,amount\n@,1\n@,12.", "row 3: the file may be cut off");
        assert_refused("address,\"amo\"unt\n@,1\n", "row 1: a quotation mark");
    }

    #[test]
    fn rows_that_only_resemble_broken_ones_are_read() {
        for text in [
            "name,address,amount\n\"#Ada\",@,\"1\" \n\"\"\"Bo\"\", Jr\",@,\"2\"",
            "order,address,amount\n#17,@,1\n#18,@,2\n",
            "#,address,amount\n5\" disk,@,1\n,@,2",
            "address,amount,memo\n@,1\n@,2",
            "address,amount,memo\n@,1,#a\n@,2\n",
        ] {
            let expected = Ok(vec![(2, 1_000_000), (3, 2_000_000)]);
            assert_eq!(rows(fill(text).as_bytes()), expected, "{text:?}");
        }
    }

    #[test]
    fn a_file_cut_anywhere_after_its_first_row_pays_no_other_amount() {
        for text in [
            "address,amount,memo\n@,125.5,a\n@,375.25,b\n",
            "\"address\";\"amount\"\n\"@\";\"125,5\"\n\"@\";\"375,25\"\n",
        ] {
            let (text, whole) = (fill(text), [(2, 125_500_000), (3, 375_250_000)]);
            assert_eq!(rows(text.as_bytes()).unwrap(), whole);
            for end in text.trim_end().rfind('\n').unwrap()..text.len() {
                let read = rows(&text.as_bytes()[..end]).unwrap_or_default();
                assert!(whole.starts_with(&read), "{:?}", &text[..end]);
            }
        }
    }

    #[test]
    fn a_stray_separator_moves_no_other_cell_into_the_amount_or_the_memo() {
        for delimiter in [",", ";", "\t", "|"] {
            let file = |text: &str| text.replace(',', delimiter);
            let uptimes = |rows| file(&format!("address,name,uptime,amount,memo\n{rows}\n"));
            for (text, cause) in [
                (uptimes("@,Ada,98.7,10.5,\n@,Acme, Inc,99.5,12.5,"), "row 3: it has 6 cells"),
                (uptimes("@,Acme, Inc,99.5,12.5,"), "row 2: it has 6 cells"),
                (uptimes("@,Ada,98.7,10.5\n@,Acme, Inc,99.5,12.5"), "row 2: it has 4 cells"),
                (uptimes("@,Ada,98.7,10.5,7.5\n@,99.5,12.5,8.5"), "row 3: it has 4 cells"),
                (file("address,amount,name,memo\n@,1.5,Acme, Inc,\n"), "row 2: it has 5 cells"),
            ] {
                assert_refused(&text, cause);
            }
            for text in [uptimes("@,\"Acme, Inc\",99.5,12.5,"), uptimes("@,Acme,99.5,12.5")] {
                assert_eq!(rows(fill(&text).as_bytes()), Ok(vec![(2, 12_500_000)]), "{text:?}");
            }
        }
    }

    #[test]
    fn a_stray_separator_in_a_row_that_lacks_its_last_cell_is_refused() {
        for delimiter in [",", ";", "\t", "|"] {
            let file = |(header, good): (&str, &str), count, odd: &str| {
                format!("address,{header}\n{}@,{odd}\n", format!("@,{good}\n").repeat(count))
                    .replace(',', delimiter)
            };
            let uptimes = ("name,uptime,amount,memo", "Ada,98.5,10.5,March");
            let (tags, names) =
                ((uptimes.0, "Ada,98.5,10.5,4711"), ("name,amount,memo", "Ada,10.5,March"));
            let refs = ("name,ref,amount,memo", "Ada,A7,10.5,");
            let dates = ("name,date,ref,amount,memo", "Ada,31.01.2027,A7,10.5,");
            for (text, cause) in [
                (
                    file(uptimes, 30, "Acme, Inc,99.5,12.5"),
                    "row 32: the amount may be 99.5 or 12.5",
                ),
                (file(uptimes, 30, "Node 1,2,99.5,12"), "row 32: the amount may be"),
                (file(tags, 30, "Acme,Inc,99.5,12"), "row 32: the amount may be"),
                (file(tags, 0, "Acme, Inc,99.5,12"), "row 2: the amount may be"),
                (file(tags, 0, "Acme,Inc,99.5,12.5"), "row 2: the amount may be"),
                (file(names, 30, "Studio,54,12"), "row 32: the amount may be"),
                (file(refs, 2, "Acme, Inc ,1001,12"), "row 4: the amount may be 1001 or 12"),
                (file(dates, 2, "Acme,Inc,31.01.2027,1001,12"), "row 4: the amount may be"),
                (file(dates, 2, "Studio,54,31.01.2027,1001,12"), "row 4: the amount may be"),
                (
                    file(("amount,name,memo", "1.5,Ada,March"), 3, "1.5,Acme, Inc"),
                    "row 5: the memo",
                ),
            ] {
                assert_refused(&text, cause);
            }
            for text in [
                file(uptimes, 30, "\"Acme, Inc\",99.5,12.5,"),
                file(uptimes, 30, "Acme,99.5,\"12.5\",4711"),
                file(tags, 30, "Acme,99.5,12.5,4712"),
                file((uptimes.0, "Ada,98.5,10.5,"), 30, "Acme,99.5,12.5,4711"),
                file(("first,last,amount,memo", "Ada,King,10.5,4711"), 3, "Bo,Li,12.5,4712"),
            ] {
                let read = rows(fill(&text).as_bytes()).expect(&text);
                assert_eq!(read.last().unwrap().1, 12_500_000);
            }
        }
    }

    #[test]
    fn padded_amounts_and_dates_are_no_sign_of_that() {
        for text in [
            "address,name,amount,memo\n@,Ada, 12.50 ,1001\n@,Bo, 12.50 ,1002\n",
            "address;name;surname;amount;memo\n@;Ada;King;12.50;31.01.2027\n@;Bo;Li;12.50;31.01.2027\n",
        ] {
            assert_eq!(rows(fill(text).as_bytes()), Ok(vec![(2, 12_500_000), (3, 12_500_000)]));
        }
    }

    #[test]
    fn nor_is_one_read_that_looks_just_like_a_good_file() {
        let read = rows(fill("address,name,uptime,amount,memo\n@,Acme,Inc,99.5,12\n").as_bytes());
        assert!(read.is_err(), "the uptime is paid");
    }

    #[test]
    fn words_before_the_amount_are_in_doubt_until_their_heading_or_another_row_shows_their_place() {
        for delimiter in [",", ";", "\t", "|"] {
            let file = |text: &str| format!("address,{text}\n").replace(',', delimiter);
            for text in [
                "name,uptime,amount,memo\n@,King,Ada,99,12\n@,Li,Bo,98,13",
                "name,uptime,hours,amount,memo\n@,Acme,Inc,99.5,40,12",
                "name,rate,amount,hours\n@,Acme,Inc,99.5,12",
                "name,hours last month,amount,memo\n@,Acme,Inc,99.5,12",
            ] {
                assert_refused(&file(text), "row 2: the amount may be");
            }
            for text in [
                "Vorname,Nachname,amount,memo\n@,Ada,King,12.5,4711",
                "name,guild,amount,memo\n@,Ada,Smiths,12.5,4711\n@,Bo,Bakers,1.5,",
                "name,guild,amount,memo\n@,Ada,Smiths,\"12.5\",4711",
                "name,day,amount,memo\n@,Ada,2027-01-31,12.5,4711",
            ] {
                assert_eq!(rows(fill(&file(text)).as_bytes()).expect(text)[0].1, 12_500_000);
            }
        }
    }

    #[test]
    fn an_empty_last_cell_does_not_show_that_other_rows_are_in_place() {
        let rows = "@,King,Ada,99.5,12\n@,Li,Bo,98.5,13\n@,Acme,97.5,14,\n";
        let text = format!("address,name,uptime,amount,memo\n{rows}");
        assert_refused(&text, "row 2: the amount may be 99.5 or 12");
    }

    #[test]
    fn one_text_before_the_amount_is_in_no_doubt() {
        for text in [
            "address,id,who,amount,hours\n@,17,Ada,12.5,40\n",
            "address,id,created,amount,fee\n@,17,2027-01-05T10:00:00Z,12.5,1\n",
            "address,id,day,who,hours,amount,memo\n@,17,2027-01-05,Ada,40,12.5,4711\n",
        ] {
            assert_eq!(rows(fill(text).as_bytes()), Ok(vec![(2, 12_500_000)]), "{text}");
        }
    }

    #[test]
    fn a_second_text_is_in_place_only_under_a_heading_that_takes_no_numbers() {
        let file = |heading| format!("address,name,{heading},amount,invoice\n@,Ada,X,3.0,4711\n");
        for heading in ["currency", "Email Address", "payee"] {
            assert_eq!(rows(fill(&file(heading)).as_bytes()), Ok(vec![(2, 3_000_000)]));
        }
        assert_refused(&file("month"), "row 2: the amount may be 3.0 or 4711");
    }

    #[test]
    #[should_panic(expected = "the uptime is paid")] // Known bug: comma-in-a-name-pays-another-column
    fn a_name_that_ends_in_a_separator_and_a_number_moves_no_cell_unseen() {
        let read = rows(fill("address,name,uptime,amount,memo\n@,Node 1,2,99.5,12\n").as_bytes());
        assert!(read.is_err(), "the uptime is paid");
    }

    #[test]
    #[should_panic(expected = "the uptime is paid")] // Known bug: comma-in-a-name-pays-another-column
    fn nor_does_one_that_begins_with_a_number_and_a_separator() {
        let read = rows(fill("address,name,uptime,amount,memo\n@,1,Acme,99.5,12\n").as_bytes());
        assert!(read.is_err(), "the uptime is paid");
    }

    #[test]
    #[should_panic(expected = "the uptime is paid")] // Known bug: comma-in-a-name-pays-another-column
    fn nor_does_a_word_in_a_column_of_numbers_hide_that_other_rows_have_moved() {
        let text = "address,name,uptime,amount,memo\n@,King,Ada,99.5,12\n@,Acme,none,14,\n";
        assert!(rows(fill(text).as_bytes()).is_err(), "the uptime is paid");
    }

    #[test]
    fn results_are_read_whatever_numbers_their_memos_are() {
        for memo in ["88", "482", "48211", "1234567890", "5.25"] {
            let text = format!(
                "row,address,amount,memo,status,key,note\n2,@,250,{memo},unpaid,, x\n3,@,1,a,paid\n"
            );
            assert_eq!(rows(fill(&text).as_bytes()), Ok(vec![(2, 250_000_000), (3, 1_000_000)]));
        }
        assert_refused("row,address,amount,memo,status,key\n2,@,1,500,,unpaid\n", "may be 1 or");
    }

    #[test]
    fn a_refusal_names_the_row_with_the_stray_separator() {
        let (good, stray) = ("@,Ada,98.7,10.5\n", "@,Acme, Inc,99.5,12.5\n");
        let file = |rows: String| format!("address,name,uptime,amount,memo\n{rows}");
        let one = file(good.repeat(30) + stray);
        assert_refused(
            &one,
            "1 of its 31 rows cannot be paid:\n  row 32: it has 5 cells, and row 2",
        );
        assert_refused(&file(stray.repeat(30) + good), "row 2: the amount may be 99.5 or 12.5");
        let cut = "address,amount,memo,note\n@,1.5,Invoice 16,\n@,2.5,Invoices 17, 18,\n";
        assert_refused(cut, "row 3: it has 5 cells");
    }

    #[test]
    fn a_memo_that_may_go_on_in_a_named_column_is_refused() {
        for delimiter in [",", ";", "\t", "|"] {
            let file =
                |rows: &str| format!("address,amount,memo,note\n{rows}\n").replace(',', delimiter);
            for rows in [
                "@,2.5,Invoices 17, 18",
                "@,2.5,Invoices 17, 18,",
                "@,2.5,Invoices 17,18,",
                "@,2.5,Invoices 17,18\n@,1.5,Invoice 16",
                "@,2.5,Invoices 17, 18\n@,1.5,Invoice 16,late",
                "@,2.5,March, 2027,\n@,1.5,March, 2027,",
            ] {
                assert_refused(&file(rows), "row 2: the memo may be");
            }
            let blocks = "@,2.5,\"two\nlines\",\n".to_owned()
                + &"@,2.5,March,new\n".repeat(14)
                + "@,2.5,March";
            for text in [
                "@,2.5,March,new\n@,1.5,March,",
                "@,2.5,March,new,\n@,1.5,March,,",
                "@, 2.5, March, new",
                "@,2.5,\"Invoice 17\", 18\n@,1.5,Invoice 16",
                "@,2.5,,new\n@,1.5",
                &blocks,
            ] {
                rows(fill(&file(text)).as_bytes()).expect(text);
            }
        }
    }

    #[test]
    #[should_panic(expected = "the memo is cut")] // Known bug: stray-separator-blames-the-good-rows
    fn nor_is_one_cut_whose_row_has_the_headers_width() {
        let read = rows(fill("address,amount,memo,note\n@,2.5,Invoices 17,18\n").as_bytes());
        assert!(read.is_err(), "the memo is cut");
    }

    #[test]
    fn widths_that_leave_one_reading_are_read() {
        for text in [
            "address;name;amount\n@;Ada;2,5;\n@;Bo;2,5;\n",
            "address;name;amount;memo\n@;Ada;2,5;March 2027;\n@;Bo;2,5;;\n",
            "address,name,amount,note\n@,Ada,2.5,new\n@,Bo,2.5\n",
            "address,name,amount,note\n@,Ada,2.5,\n@,Bo,2.5\n",
            "address,amount,memo\n@,2.5,March,\n@,2.5,March\n",
        ] {
            let expected = Ok(vec![(2, 2_500_000), (3, 2_500_000)]);
            assert_eq!(rows(fill(text).as_bytes()), expected, "{text:?}");
        }
        let file = |rows| format!("address,name,uptime,amount\n{rows}\n");
        assert_refused(&file("@,Ada,98.7,10.5\n@,Acme, Inc,99.5,"), "row 3: it has 5 cells");
        assert_refused("address,amount,name,memo\n@,1.5,Acme, Inc,\n", "and the header has 4");
    }

    #[test]
    fn a_file_whose_every_point_may_separate_thousands_is_refused() {
        assert_refused("address,amount\n@,1.234\n@,12.345\n", "row 2: the amount");
        assert_refused("address,amount,status\n@,1.125,due\n", "--decimal");
        assert_refused("row,address,amount,memo,status,key\n2,@,1.500,,unpaid,\n", "--decimal");
    }

    #[test]
    fn three_decimals_are_read_in_results_and_beside_a_request_for_them() {
        for text in [
            "row,address,amount,memo,status,key\n2,@,1.125,,unpaid,\n",
            "row,address,amount,memo,status,key\n2,@,1.125,,unpaid,\n3,@,200,,unpaid,\n",
            "address,amount\nthistle:@?amount=1.125,1.125\n",
            "address;amount\nthistle:@?amount=1.125;1,125\n",
        ] {
            assert_eq!(rows(fill(text).as_bytes()).unwrap()[0], (2, 1_125_000), "{text:?}");
        }
    }

    #[test]
    fn a_memo_that_the_results_have_escaped_is_not_paid() {
        let results = "row,address,amount,memo,status,key\n2,@,1,";
        for memo in ["-x7Kq2_9", "+4915112345678", "a; =1"] {
            let escaped = crate::inert(memo);
            assert_refused(&format!("{results}{escaped},unpaid,\n"), "row 2: the memo");
            rows(fill(&format!("{results}{memo},unpaid,\n")).as_bytes()).unwrap();
            rows(fill(&format!("address,amount,memo\n@,1,{escaped}\n")).as_bytes()).unwrap();
        }
    }

    #[test]
    fn a_point_that_may_separate_thousands_is_not_taken_for_a_decimal_one() {
        for amounts in ["@,1.500\n@,200", "@,1.234\n@,200", "@,1.500\n@,2.000", "@,1.500"] {
            assert_refused(&format!("address,amount\n{amounts}\n"), "row 2: the amount");
        }
        for amounts in ["@,1.1250", "@,1.125\n@,200\n@,2.5", "@,1.125\n@,2000"] {
            let text = fill(&format!("address,amount\n{amounts}\n"));
            assert_eq!(rows(text.as_bytes()).unwrap()[0], (2, 1_125_000), "{amounts}");
        }
    }

    #[test]
    fn two_kinds_of_thousands_separator_make_no_number() {
        assert_refused("address,amount\n@,12.500 000", "row 2: the amount");
        assert_refused("address;amount\n@;12,500 000", "row 2: the amount");
    }

    #[test]
    fn an_amount_that_may_go_on_in_the_next_cell_is_refused() {
        for row in ["@,1,500", "@,12,50", "@,1,500.25", "@,1.234,5", "@,1,500\n@,2.5,x"] {
            assert_refused(&format!("address,amount,memo\n{row}"), "row 2: the amount may be");
        }
        for text in [
            "address,amount,memo\n@,1.0,500",
            "address,amount,memo\n@,1,42\n@,2.5,43",
            "address;amount;memo\n@;1;500",
            "amount,memo,address\n1,500,@",
        ] {
            assert_eq!(rows(fill(text).as_bytes()).unwrap()[0], (2, 1_000_000), "{text:?}");
        }
    }

    proptest! {
        #[test]
        fn stray_quotes_change_no_payment_unnoticed(
            columns in Just(vec![0, 1, 2, 3, 4]).prop_shuffle(),
            delimiter in prop::sample::select(vec![",", ";", "\t"]),
            strays in prop::collection::vec((0..4usize, 0..5usize, any::<bool>()), 1..4),
        ) {
            let mut table = [
                ["address", "amount", "name", "hours", "memo"],
                ["@", "1.5", "Ada", "40", "a"],
                ["@", "2.5", "\"Bo\"", "41", "b"],
                ["@", "3.5", "", "42", ""],
            ]
            .map(|row| row.map(str::to_owned));
            for (row, column, is_before) in strays {
                let cell = &mut table[row][column];
                cell.insert(if is_before { 0 } else { cell.len() }, '"');
            }
            let line = |row: [String; 5]| {
                columns.iter().map(|at| &row[*at][..]).collect::<Vec<_>>().join(delimiter)
            };
            let text = table.map(line).join("\n");
            if let Ok(rows) = rows(fill(&text).as_bytes()) {
                prop_assert_eq!(rows, [(2, 1_500_000), (3, 2_500_000), (4, 3_500_000)], "{}", text);
            }
        }
    }
}
