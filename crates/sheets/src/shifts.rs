//! A row with a stray separator that also leaves out its last cell is as wide as a good one. Only what its
//! cells hold can show that they have moved.

use crate::headings::is_of_words;
use crate::record::Record;
use crate::widths::Columns;

/// What the rows of one file are like.
pub struct Shifts {
    columns: Columns,
    delimiter: char,
    /// For each column, whether at least half of the rows have a number there.
    has_numbers: Vec<bool>,
    has_dates: Vec<bool>,
    /// Whether words belong there, by its name or by a row whose cells cannot have moved.
    holds_words: Vec<bool>,
    /// Some row spells out that its last cell is empty, as a spreadsheet does.
    keeps_empty_cells: bool,
}

impl Shifts {
    pub fn of(header: &Record, rows: &[Record], columns: Columns, delimiter: char) -> Self {
        let [has_numbers, has_dates] = [is_number, is_date].map(|is_such| {
            let mut counts = vec![0; columns.count];
            for row in rows {
                counts
                    .iter_mut()
                    .zip(row.iter())
                    .for_each(|(n, it)| *n += usize::from(is_such(it)));
            }
            counts.into_iter().map(|count| 2 * count >= rows.len()).collect()
        });
        let keeps_empty_cells = rows.iter().any(|it| it.get(columns.count - 1) == Some(""));
        let holds_words = header.iter().map(is_of_words).collect();
        let mut shifts =
            Self { columns, delimiter, has_numbers, has_dates, holds_words, keeps_empty_cells };
        for row in rows {
            if shifts.later_number(row).is_none() {
                shifts
                    .holds_words
                    .iter_mut()
                    .zip(row.iter())
                    .for_each(|(is, it)| *is |= has_words(it));
            }
        }
        shifts
    }

    pub fn check(&self, row: &Record) -> Result<(), String> {
        let Columns { address, amount, memo, .. } = self.columns;
        let advice = "put any text that has a separator in quotation marks, or else";
        if let Some(other) = self.other_amount(row) {
            return Err(format!(
                "the amount may be {} or {other}; {advice} the amount, or move its column beside the \
                 address",
                row.cell(amount)
            ));
        }
        let texts = address.max(amount) + 1;
        match memo {
            Some(memo)
                if reads_on(row, texts, memo) && row.runs_on(texts, memo, self.delimiter) =>
            {
                Err(format!("the memo {:?} may be another cell; {advice} the memo", row.cell(memo)))
            }
            _ => Ok(()),
        }
    }

    /// A number after the amount, if some text before that could have pushed the true one there.
    fn later_number<'a>(&self, row: &'a Record) -> Option<&'a str> {
        let Columns { address, amount, .. } = self.columns;
        let other =
            (amount + 1..row.len()).map(|column| row.cell(column)).find(|it| is_number(it))?;
        (amount > address + 1 && row.runs_on(address + 1, amount, self.delimiter)).then_some(other)
    }

    /// The same, if there is a sign that it has, or if nothing shows that a second text before the amount is in its place.
    fn other_amount<'a>(&self, row: &'a Record) -> Option<&'a str> {
        let Columns { address, amount, memo, .. } = self.columns;
        let (texts, next) = (address + 1, amount + 1);
        let other = self.later_number(row)?;
        let has_numbers = |column: usize| self.has_numbers.get(column) == Some(&true);
        let has_text = |column: usize| !row.cell(column).is_empty() && !is_number(row.cell(column));
        let is_out_of_place = |column: usize| {
            let cell = row.cell(column);
            has_text(column) && has_numbers(column)
                || !cell.is_empty() && !is_date(cell) && self.has_dates.get(column) == Some(&true)
        };
        let has_stranger = (texts + 1..amount).any(is_out_of_place);
        let is_fraction = row.cell(next).contains(['.', ',']);
        let has_odd_number = is_number(row.cell(next))
            && match has_numbers(next) {
                false => is_fraction || !self.keeps_empty_cells,
                // All rows may have moved alike, and an order's number has no decimals.
                true => {
                    is_fraction && memo == Some(next) && amount > texts + 1 && has_text(amount - 1)
                }
            };
        // A name that is cut leaves two texts, and pushes the last one into the next column.
        let later_words = (texts..amount).filter(|column| has_words(row.cell(*column))).skip(1);
        let is_in_doubt = later_words.last().is_some_and(|column| !self.holds_words[column]);
        (reads_on(row, texts, amount) || has_stranger || has_odd_number || is_in_doubt)
            .then_some(other)
    }
}

/// Whether a cell after `first` and up to `last` begins with a space, as the rest of `Acme, Inc` does. A spreadsheet
/// pads its numbers at both ends.
fn reads_on(row: &Record, first: usize, last: usize) -> bool {
    let is_padded = |cell: &str| cell.ends_with(' ') && is_number(cell);
    let is_spaced =
        |column| row.get(column).is_some_and(|it| it.starts_with(' ') && !is_padded(it));
    (first + 1..=last).any(|it| is_spaced(it) && !is_spaced(it - 1) && !row.cell(it).is_empty())
}

fn has_words(cell: &str) -> bool {
    cell.contains(char::is_alphabetic)
}

fn is_number(cell: &str) -> bool {
    is_figures(cell) && !is_date(cell)
}

fn is_date(cell: &str) -> bool {
    is_figures(cell)
        && matches!(Vec::from_iter(cell.split('.'))[..], [_, month, _] if month.len() < 3)
}

fn is_figures(cell: &str) -> bool {
    cell.contains(|it: char| it.is_ascii_digit())
        && cell.chars().all(|it| it.is_ascii_digit() || it.is_whitespace() || ".,'’".contains(it))
}
