//! The rows of a CSV text. Each is bounded while it is read, and takes memory only for what it has itself.

use anyhow::{Result, anyhow};
use csv_core::{ReadRecordResult, ReaderBuilder};

/// The most cells of a row, and the most bytes in them. A spreadsheet has 16,384 columns.
const MAX_ROW: usize = 65_000;
const _: () = assert!(MAX_ROW <= u16::MAX as usize);

pub struct Record<'a> {
    /// The line on which it starts, from 1.
    pub line: u64,
    /// As the file has it, with its line break.
    pub source: &'a str,
    text: Box<str>,
    /// Where each cell ends in `text`, but for the empty ones at the end.
    ends: Box<[u16]>,
    width: usize,
}

impl Record<'_> {
    pub fn len(&self) -> usize {
        self.width
    }

    pub fn get(&self, column: usize) -> Option<&str> {
        let end_of = |at: usize| self.ends.get(at).map_or(self.text.len(), |it| usize::from(*it));
        let start = column.checked_sub(1).map_or(0, end_of);
        (column < self.width).then(|| &self.text[start..end_of(column)])
    }

    /// Trimmed, and empty if the row ends before it.
    pub fn cell(&self, column: usize) -> &str {
        self.get(column).unwrap_or_default().trim()
    }

    pub fn iter(&self) -> impl Iterator<Item = &str> {
        (0..self.width).filter_map(|column| self.get(column))
    }

    /// How many line breaks its cells have.
    pub fn count_breaks(&self) -> usize {
        self.text.matches('\n').count()
    }

    pub fn is_blank(&self) -> bool {
        self.text.trim().is_empty()
    }

    /// Whether no quotation mark parts the cells from `first` to `last`, so that they may be one text.
    pub fn runs_on(&self, first: usize, last: usize, delimiter: char) -> bool {
        let cells = Vec::from_iter((first..=last).filter_map(|column| self.get(column)));
        self.source.contains(&cells.join(&delimiter.to_string()))
    }
}

/// The lines of `text` end with line feeds alone. Stop at the first error.
pub fn records(mut text: &str, delimiter: u8) -> impl Iterator<Item = Result<Record<'_>>> {
    let mut reader = ReaderBuilder::new().delimiter(delimiter).build();
    let (mut cells, mut ends, mut next_line) = (vec![0; MAX_ROW + 1], vec![0; MAX_ROW + 1], 1);
    // The reader would drop a byte order mark from whichever row it gets first.
    text = text.strip_prefix('\u{feff}').unwrap_or(text);
    reader.read_record(b"\n", &mut cells, &mut ends);
    std::iter::from_fn(move || {
        let row = text.trim_start_matches('\n');
        let line = next_line + (text.len() - row.len()) as u64;
        let (mut read, mut bytes, mut width) = (0, 0, 0);
        loop {
            let (result, more, more_bytes, more_cells) = reader.read_record(
                &row.as_bytes()[read..],
                &mut cells[bytes..],
                &mut ends[width..],
            );
            (read, bytes, width) = (read + more, bytes + more_bytes, width + more_cells);
            match result {
                _ if bytes.max(width) > MAX_ROW => {
                    return Some(Err(anyhow!(
                        "row {line} has over {MAX_ROW} cells or bytes; is a quotation mark not closed?"
                    )));
                }
                ReadRecordResult::End => return None,
                ReadRecordResult::Record => break,
                _ => {}
            }
        }
        let source;
        (source, text) = row.split_at(read);
        next_line = line + source.matches('\n').count() as u64;
        let ends = ends[..width].iter().take_while(|end| **end < bytes).map(|end| *end as u16);
        let text = str::from_utf8(&cells[..bytes]).expect("only ASCII was taken out").into();
        Some(Ok(Record { line, source, text, ends: ends.collect(), width }))
    })
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn the_cells_are_those_of_a_plain_csv_reader(text in "[,\"\n aé\u{feff}]{0,24}") {
            let mut plain = csv::ReaderBuilder::new();
            let plain = plain.has_headers(false).flexible(true).from_reader(text.as_bytes());
            let plain = Vec::from_iter(plain.into_records().map(Result::unwrap));
            let ours = Vec::from_iter(records(&text, b',').map(Result::unwrap));
            prop_assert_eq!(
                Vec::from_iter(ours.iter().map(|it| Vec::from_iter(it.iter()))),
                Vec::from_iter(plain.iter().map(|it| Vec::from_iter(it.iter())))
            );
        }
    }

    #[test]
    fn a_row_is_read_up_to_its_limits_and_no_further() {
        for (row, more) in [(",".repeat(MAX_ROW - 1), ","), ("a".repeat(MAX_ROW), "a")] {
            for end in ["", "\n"] {
                let is_read =
                    |more| records(&format!("{row}{more}{end}"), b',').all(|it| it.is_ok());
                assert!(is_read("") && !is_read(more));
            }
        }
    }
}
