//! A separator in an unquoted memo cuts it, and the rest passes for the next column.

use std::collections::HashMap;

use crate::record::Record;
use crate::widths::Columns;

/// Excel may give each block of so many rows a width of its own.
const ROWS_PER_BLOCK: u64 = 16;

/// How the rows of one file show a cut memo.
pub struct Memos {
    columns: Columns,
    delimiter: char,
    /// A row of any other width may have a cell too many. `None` if the widths are a spreadsheet's.
    plain_width: Option<usize>,
}

impl Memos {
    /// None of the `rows` is blank.
    pub fn of(header: &Record, rows: &[Record], columns: Columns, delimiter: char) -> Self {
        let (mut blocks, mut breaks) = (HashMap::new(), 0);
        let has_even_blocks = [header].into_iter().chain(rows).all(|record| {
            let block = (record.line - 1 - breaks) / ROWS_PER_BLOCK;
            breaks += record.count_breaks() as u64;
            *blocks.entry(block).or_insert(record.len()) == record.len()
        });
        let widths = || rows.iter().map(Record::len);
        // Some programs end every row but the header with a separator.
        let are_closed = rows.len() > 1 && widths().all(|it| it == columns.count + 1);
        let is_typed = !has_even_blocks && !are_closed;
        // Once a typist leaves out cells, no width says anything.
        let plain_width = if widths().any(|it| it < columns.count) { 0 } else { columns.count };
        Self { columns, delimiter, plain_width: is_typed.then_some(plain_width) }
    }

    pub fn check(&self, record: &Record) -> Result<(), String> {
        let Columns { address, amount, memo, count } = self.columns;
        let column = memo.filter(|it| *it > address.max(amount) && it + 1 < count);
        let Some((memo, next)) = column.and_then(|it| record.get(it).zip(record.get(it + 1)))
        else {
            return Ok(());
        };
        let reads_on = next.starts_with(' ') && !memo.starts_with(' ');
        let is_odd = self.plain_width.is_some_and(|it| it != record.len());
        if !(reads_on || is_odd) || memo.trim().is_empty() || next.trim().is_empty() {
            return Ok(());
        }
        let joined = format!("{memo}{}{next}", self.delimiter);
        if record.source.lines().any(|line| line.contains(&joined)) {
            return Err(format!(
                "the memo may be {:?} or {:?}; put it in quotation marks",
                memo.trim(),
                joined.trim()
            ));
        }
        Ok(())
    }
}
